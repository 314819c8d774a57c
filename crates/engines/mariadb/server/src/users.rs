//! The SQL that each start runs: it makes the users in the member's configuration, and Synod's functions.
//!
//! None of it is replicated, since each member has its own configuration. Statements about accounts are, and a restart
//! that undid one would leave this member differing from the others. So an account is touched only if its entry has
//! changed since it was last applied. The server reads one statement a line.

use synod_config::{Access, Config};

use crate::programs::LIBRARY;

/// An attribute that marks the accounts which came from the configuration.
const MARK: &str = "'$.synod_configured'";

/// The entry that was last applied for each configured user. It is not kept in the account, which can be dropped or renamed.
const APPLIED: &str = "mysql.synod_users";

/// Its one row sums up the entries that the log has last had, if it has had any.
pub const LOGGED_USERS: &str = "mysql.synod_logged_users";

/// The accounts that an old statement has made here, and that may have been configured users on its primary. In hexadecimal.
pub const DOUBTFUL_USERS: &str = "mysql.synod_doubtful_users";

/// Its one row says when a start last changed the users here, in microseconds since 1970. New rows count as a change.
pub const CHANGE_OF_USERS: &str = "mysql.synod_change_of_users";

/// The users that were dropped here for want of an entry. The log does not have that, so a backup must show it.
const FORMER: &str = "mysql.synod_former_users";

const SESSION: &str = "SET SESSION wsrep_on = OFF, sql_log_bin = OFF, sql_mode = '', NAMES utf8mb4";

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
    accounts_script(config, owner) + &String::from_iter(functions().map(|statement| statement + ";\n"))
}

/// The same without the functions, which need the library.
pub(crate) fn accounts_script(config: &Config, owner: &str) -> String {
    let name = quote(owner);
    let owner = format!("{name}@'localhost'");
    let mut statements = vec![
        SESSION.into(),
        applied_table(),
        format!(
            "CREATE TABLE IF NOT EXISTS {FORMER} (name VARCHAR(128) PRIMARY KEY) ENGINE = Aria TRANSACTIONAL = 1 \
             COLLATE utf8mb3_bin"
        ),
        format!("CREATE TABLE IF NOT EXISTS {DOUBTFUL_USERS} (name TEXT) ENGINE = Aria TRANSACTIONAL = 1"),
        format!(
            "CREATE TABLE IF NOT EXISTS {CHANGE_OF_USERS} (id INT PRIMARY KEY, time BIGINT) ENGINE = Aria TRANSACTIONAL = 1"
        ),
        // If an earlier build has run on these rows, nobody knows what its log has.
        format!(
            "CREATE TABLE IF NOT EXISTS {LOGGED_USERS} (id INT PRIMARY KEY, entries TEXT) ENGINE = Aria TRANSACTIONAL = 1 \
             SELECT 1 AS id, '' AS entries FROM {APPLIED} LIMIT 1"
        ),
        // A build without that table makes all of these accounts anew, with its own rights. Only it leaves the owner's so bare.
        format!(
            "UPDATE {APPLIED} SET entry = '' WHERE EXISTS (SELECT 1 FROM mysql.global_priv WHERE Host = 'localhost' \
             AND User = {name} AND JSON_VALUE(Priv, '$.plugin') = 'unix_socket' AND NOT JSON_EXISTS(Priv, '$.account_locked'))"
        ),
        format!("CREATE USER IF NOT EXISTS {owner} IDENTIFIED VIA unix_socket"),
        format!(
            "ALTER USER {owner} IDENTIFIED VIA unix_socket REQUIRE NONE PASSWORD EXPIRE NEVER ACCOUNT UNLOCK"
        ),
        format!("GRANT ALL ON *.* TO {owner} WITH GRANT OPTION"),
        format!("UPDATE {APPLIED} SET is_listed = FALSE"),
    ];
    if config.founded_at.is_none() {
        // New rows give `root` an empty list of further methods, which 4d1d0fb took away. A member that is rebuilt from the log
        // has it, so all should. Rows that 0f3f3aec has run on stay as they are, since its members may still compare them. That
        // release made the table of logged users.
        let add = format!(
            "UPDATE mysql.global_priv SET Priv = JSON_INSERT(Priv, '$.auth_or', JSON_ARRAY(JSON_OBJECT())) \
             WHERE Host = 'localhost' AND User = 'root' AND User = {name} AND NOT EXISTS (SELECT 1 FROM \
             information_schema.TABLES WHERE TABLE_SCHEMA = 'mysql' AND CONCAT('mysql.', TABLE_NAME) = '{LOGGED_USERS}')"
        );
        statements.insert(1, add);
    }
    let entries = entries(config);
    statements.push(note_change(&entries));
    statements.extend(entries.iter().map(Entry::apply_if_changed));
    statements.push(format!("REPLACE INTO {FORMER} SELECT name FROM {APPLIED} WHERE NOT is_listed"));
    statements.push(format!(
        "BEGIN NOT ATOMIC FOR former IN (SELECT name FROM {APPLIED} WHERE NOT is_listed) \
         DO EXECUTE IMMEDIATE CONCAT('DROP USER IF EXISTS ', QUOTE(former.name)); END FOR; END"
    ));
    statements.push(format!("DELETE FROM {APPLIED} WHERE NOT is_listed"));
    statements.into_iter().map(|statement| statement + ";\n").collect()
}

/// Notes the time unless just these entries were last applied. It comes before the change, which a crash may interrupt.
fn note_change(entries: &[Entry]) -> String {
    let rows =
        Vec::from_iter(entries.iter().map(|it| format!("({}, {})", quote(it.name), quote(&it.text()))));
    let (count, rows) = (rows.len(), rows.join(", "));
    format!(
        "REPLACE INTO {CHANGE_OF_USERS} SELECT 1, @@timestamp * 1000000 FROM {APPLIED} \
         HAVING COUNT(*) <> {count} OR COUNT(IF((name, entry) IN ({rows}), 1, NULL)) <> {count}"
    )
}

/// The script for a server that replays, which leaves the accounts alone.
pub(crate) fn functions_script() -> String {
    [SESSION.into(), applied_table()]
        .into_iter()
        .chain(functions())
        .map(|statement| statement + ";\n")
        .collect()
}

fn functions() -> impl Iterator<Item = String> {
    let create =
        |(name, kind)| format!("CREATE OR REPLACE FUNCTION {name} RETURNS {kind} SONAME '{LIBRARY}'");
    let sum = format!("CREATE OR REPLACE AGGREGATE FUNCTION synod_sum RETURNS STRING SONAME '{LIBRARY}'");
    FUNCTIONS.into_iter().map(create).chain([sum])
}

/// Rows from before this table have only the marks.
fn applied_table() -> String {
    format!(
        "CREATE TABLE IF NOT EXISTS {APPLIED} (name VARCHAR(128) PRIMARY KEY, entry TEXT, is_listed BOOL) \
         ENGINE = Aria TRANSACTIONAL = 1 COLLATE utf8mb3_bin \
         SELECT User AS name, '' AS entry FROM mysql.global_priv WHERE Host = '%' AND JSON_EXISTS(Priv, {MARK})"
    )
}

/// What a start would do to the account `name` if that had another entry. These are plain statements, since a session inside
/// the server runs no block.
pub fn reapply_entry(config: &Config, name: &str) -> Vec<String> {
    match entries(config).into_iter().find(|entry| entry.name == name) {
        Some(entry) => [entry.steps(), vec![entry.record()]].concat(),
        None => vec![
            format!("REPLACE INTO {FORMER} VALUES ({})", quote(name)),
            format!("DROP USER IF EXISTS {}@'%'", quote(name)),
            format!("DELETE FROM {APPLIED} WHERE name = {}", quote(name)),
        ],
    }
}

/// What follows `FROM` for the notes of dropped users whose names a logged statement has given to an account again. A user keeps
/// its entry until it has been dropped.
pub fn outdated_former_users() -> String {
    format!(
        "{FORMER} WHERE name IN (SELECT User FROM mysql.global_priv WHERE Host = '%') \
         AND name NOT IN (SELECT name FROM {APPLIED})"
    )
}

/// The name and the entry of each user, as the script leaves them on record if it runs to its end.
pub fn recorded_entries(config: &Config) -> Vec<(String, String)> {
    entries(config).iter().map(|entry| (entry.name.into(), entry.text())).collect()
}

/// One configured user.
struct Entry<'a> {
    name: &'a str,
    password_hash: String,
    rights: Vec<&'static str>,
}

fn entries(config: &Config) -> Vec<Entry<'_>> {
    if config.users.is_empty() {
        // The configuration allows this only on loopback. The empty name matches every other.
        return vec![Entry { name: "", password_hash: String::new(), rights: rights(Access::Admin, true) }];
    }
    let entries = config.users.iter().map(|user| Entry {
        name: &user.name,
        password_hash: user.password_hash.into(),
        rights: rights(user.access, user.binlog),
    });
    entries.collect()
}

impl Entry<'_> {
    /// A new entry replaces an adopted account of its name.
    fn apply_if_changed(&self) -> String {
        let (name, entry, steps) = (quote(self.name), quote(&self.text()), self.steps().join("; "));
        format!(
            "BEGIN NOT ATOMIC DECLARE applied TEXT DEFAULT (SELECT entry FROM {APPLIED} WHERE name = {name}); \
             IF applied IS NULL THEN DROP USER IF EXISTS {name}@'%'; END IF; \
             IF NOT (applied <=> {entry}) THEN {steps}; END IF; {}; END",
            self.record()
        )
    }

    /// Sets the password and the rights that entries give, and keeps whatever else the account was granted.
    fn steps(&self) -> Vec<String> {
        let name = quote(self.name);
        let user = format!("{name}@'%'");
        let mut steps = vec![
            // A password policy refuses any statement with a hash, and any without a password. It lets this method pass.
            format!("CREATE USER IF NOT EXISTS {user} IDENTIFIED VIA unix_socket"),
            format!("ALTER USER {user} IDENTIFIED VIA unix_socket"),
            format!(
                "UPDATE mysql.global_priv SET Priv = JSON_SET(Priv, '$.plugin', 'mysql_native_password', \
                 '$.authentication_string', '{}', {MARK}, 1) WHERE Host = '%' AND User = {name}",
                self.password_hash
            ),
            "FLUSH PRIVILEGES".into(),
        ];
        for right in rights(Access::Admin, true) {
            // The server refuses to revoke what was never granted.
            steps.extend([format!("GRANT {right} TO {user}"), format!("REVOKE {right} FROM {user}")]);
        }
        steps.extend(self.rights.iter().map(|right| format!("GRANT {right} TO {user}")));
        steps
    }

    fn record(&self) -> String {
        let (name, entry) = (quote(self.name), quote(&self.text()));
        format!("REPLACE INTO {APPLIED} (name, entry, is_listed) VALUES ({name}, {entry}, TRUE)")
    }

    fn text(&self) -> String {
        format!("{}, {}", self.password_hash, self.rights.join(", "))
    }
}

/// Rights are given on all databases by a pattern, and not globally, because a more exact entry can then take
/// away the `mysql` database. Whoever can write there can give themselves SUPER, and so bypass the log.
fn rights(access: Access, reads_binlog: bool) -> Vec<&'static str> {
    let mut rights = match access {
        Access::ReadOnly => vec!["SELECT, SHOW VIEW ON `%`.*"],
        Access::ReadWrite => vec!["ALL ON `%`.*"],
        Access::Admin => vec!["ALL ON `%`.*", "PROCESS, CONNECTION ADMIN ON *.*"],
    };
    rights.push("SHOW VIEW ON mysql.*");
    if reads_binlog {
        // A dump leaves out in silence the routines, triggers and events that its user lacks these for. The provider
        // keeps a read-only user from changing any.
        rights.extend(["REPLICATION SLAVE ON *.*", "SELECT ON mysql.proc", "TRIGGER, EVENT ON `%`.*"]);
    }
    rights
}

fn quote(text: &str) -> String {
    format!("'{}'", text.replace('\\', r"\\").replace('\'', "''").replace('\n', r"\n"))
}
