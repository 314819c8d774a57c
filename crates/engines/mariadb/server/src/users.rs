//! The SQL that each start runs: it makes the users in the member's configuration, and Synod's functions.
//!
//! None of it is replicated, since each member has its own configuration. The server reads one statement a line.

use synod_config::{Access, Config};

use crate::programs::LIBRARY;

/// An attribute that marks the accounts which came from the configuration, so that one which has been removed from
/// there is dropped.
const MARK: &str = "'$.synod_configured'";

const SESSION: &str =
    "SET SESSION wsrep_on = OFF, sql_log_bin = OFF, sql_mode = '', character_set_client = utf8mb4";

const FUNCTIONS: [(&str, &str); 7] = [
    ("synod_last_commit", "INTEGER"),
    ("synod_position", "INTEGER"),
    ("synod_role", "STRING"),
    ("synod_snapshot", "INTEGER"),
    ("synod_txn_id", "STRING"),
    ("synod_txn_status", "STRING"),
    ("synod_wait", "INTEGER"),
];

/// The script for a server that the system user `owner` runs.
pub(crate) fn script(config: &Config, owner: &str) -> String {
    let owner = format!("{}@'localhost'", quote(owner));
    let mut statements = vec![
        SESSION.into(),
        format!("CREATE OR REPLACE USER {owner} IDENTIFIED VIA unix_socket"),
        format!("GRANT ALL ON *.* TO {owner} WITH GRANT OPTION"),
        format!(
            "BEGIN NOT ATOMIC FOR marked IN (SELECT User FROM mysql.global_priv WHERE JSON_EXISTS(Priv, {MARK})) \
             DO EXECUTE IMMEDIATE CONCAT('DROP USER IF EXISTS ', QUOTE(marked.User)); END FOR; END"
        ),
    ];
    for user in &config.users {
        statements.extend(account(&user.name, &String::from(user.password_hash), user.access, user.binlog));
    }
    if config.users.is_empty() {
        // The configuration allows this only on loopback. The empty name matches every other.
        statements.extend(account("", "", Access::Admin, true));
    }
    statements.extend(functions());
    statements.into_iter().map(|statement| statement + ";\n").collect()
}

/// The script for a server that replays, which makes the functions alone.
pub(crate) fn functions_script() -> String {
    [SESSION.into()].into_iter().chain(functions()).map(|statement| statement + ";\n").collect()
}

fn functions() -> impl Iterator<Item = String> {
    let create =
        |(name, kind)| format!("CREATE OR REPLACE FUNCTION {name} RETURNS {kind} SONAME '{LIBRARY}'");
    let sum = format!("CREATE OR REPLACE AGGREGATE FUNCTION synod_sum RETURNS STRING SONAME '{LIBRARY}'");
    FUNCTIONS.into_iter().map(create).chain([sum])
}

/// Rights are given on all databases by a pattern, and not globally, because a more exact entry can then take
/// away the `mysql` database. Whoever can write there can give themselves SUPER, and so bypass the log.
fn account(name: &str, password_hash: &str, access: Access, reads_binlog: bool) -> Vec<String> {
    let name = quote(name);
    let user = format!("{name}@'%'");
    let rights = if access == Access::ReadOnly { "SELECT, SHOW VIEW" } else { "ALL" };
    let mut statements = vec![
        format!("CREATE OR REPLACE USER {user} IDENTIFIED BY PASSWORD '{password_hash}'"),
        format!(
            "UPDATE mysql.global_priv SET Priv = JSON_SET(Priv, {MARK}, 1) WHERE Host = '%' AND User = {name}"
        ),
        format!("GRANT {rights} ON `%`.* TO {user}"),
        format!("GRANT SHOW VIEW ON mysql.* TO {user}"),
    ];
    if access == Access::Admin {
        statements.push(format!("GRANT PROCESS, CONNECTION ADMIN ON *.* TO {user}"));
    }
    if reads_binlog {
        statements.push(format!("GRANT REPLICATION SLAVE ON *.* TO {user}"));
    }
    statements
}

fn quote(text: &str) -> String {
    format!("'{}'", text.replace('\\', r"\\").replace('\'', "''").replace('\n', r"\n"))
}
