//! What would behave otherwise once an ordinary server's database is adopted: its settings, plugins, accounts and events.

use std::collections::HashMap;
use std::io;

use synod_config::Config;
use synod_mariadb_audit::{Session, obstacles_to_following, texts};

use crate::adopt::PRIVILEGED;
use crate::settings;

/// Gives the server's time zone, unless it is UTC all year.
const OTHER_ZONE: &str = "SELECT IF(@@GLOBAL.time_zone = 'SYSTEM', @@system_time_zone, @@GLOBAL.time_zone) FROM \
    (SELECT UTC_TIMESTAMP() AS moment UNION SELECT UTC_TIMESTAMP() + INTERVAL 6 MONTH) AS seasons \
    WHERE CONVERT_TZ(moment, '+00:00', @@GLOBAL.time_zone) <> moment LIMIT 1";

/// Each variable's name, its value, its stock value, and whether somebody has set it. The server does not know that of
/// options such as `transaction_isolation`, so a changed value counts too, unless the server itself adjusts it.
const VARIABLES: &str = "SELECT LOWER(variable_name), global_value, default_value,
    global_value_origin NOT IN ('COMPILE-TIME', 'AUTO') OR (global_value_origin <> 'AUTO' AND default_value NOT IN ('', global_value)
        AND variable_name NOT RLIKE '^INNODB_|SQL_BIG_SELECTS')
    FROM information_schema.system_variables
    WHERE variable_scope <> 'SESSION ONLY' ORDER BY 1";

/// The variables that members set otherwise than a stock server, and that a client can notice.
const NOTICED: [&str; 7] = [
    "character_set_server",
    "idle_transaction_timeout",
    "innodb_autoinc_lock_mode",
    "log_bin_trust_function_creators",
    "max_allowed_packet",
    "secure_file_priv",
    "skip_name_resolve",
];

/// How the names of those begin that only say where a server is, how it is replicated, or how it makes a commit durable. The
/// time zone has a warning of its own.
const PLUMBING: &str = "basedir bind_address binlog_ character_sets_dir datadir gtid_ innodb_flush_log_at_trx_commit \
    lc_messages_dir log_basename log_bin log_error log_slave_updates pid_file plugin_dir port relay_log report_ server_id slave_ socket \
    ssl_ sync_binlog time_zone tmpdir wsrep_";

/// For each kind of thing: what it is called, the query that names those that are affected, and what happens to them.
const AFFECTED: [(&str, &str, &str); 5] = [
    (
        "plugin",
        "SELECT plugin_name FROM information_schema.plugins
         WHERE plugin_library IS NOT NULL AND plugin_name NOT IN (SELECT name FROM mysql.plugin)",
        "members load it only if `mariadb.options_file` has it in plugin_load_add",
    ),
    (
        "account",
        "SELECT CONCAT(QUOTE(User), '@', QUOTE(Host)) FROM mysql.global_priv WHERE Host NOT IN ('', '%') AND User <> 'mariadb.sys'",
        "it is tied to a host, but members resolve no names, and see the router's address",
    ),
    (
        "account",
        "SELECT CONCAT(QUOTE(User), '@', QUOTE(Host)) FROM mysql.global_priv WHERE JSON_VALUE(Priv, '$.ssl_type') > 1",
        "it needs a client's certificate, whose authority members know only if `mariadb.options_file` sets ssl_ca",
    ),
    ("account", PRIVILEGED, "it could bypass the log, so keep it from applications"),
    (
        "event",
        "SELECT CONCAT(db, '.', name) FROM mysql.event WHERE status = 'ENABLED'",
        "it will be disabled; run ALTER EVENT ... ENABLE once the cluster takes writes",
    ),
];

/// One line for each thing of the server's that would behave otherwise on a member with `config`.
pub fn changes_of_behaviour(sql: &mut dyn Session, config: &Config) -> io::Result<Vec<String>> {
    let mut lines = changed_settings(sql, config)?;
    for [zone] in texts(sql, OTHER_ZONE)? {
        lines.push(format!(
            "the server's time zone is {zone}, and a member's is UTC. Unless `mariadb.options_file` sets `default_time_zone`, \
             NOW() and every TIMESTAMP will read otherwise, and adoption refuses an index that was computed from one."
        ));
    }
    for (kind, query, effect) in AFFECTED {
        match texts(sql, query) {
            Ok(names) => lines.extend(names.iter().map(|[name]| format!("{kind} {name}: {effect}"))),
            Err(error) => lines.push(format!("not every {kind} could be checked: {error}")),
        }
    }
    let obstacles = obstacles_to_following(sql)?;
    lines.extend(obstacles.iter().map(|it| format!("it cannot be adopted with --follow: {it}")));
    Ok(lines)
}

fn changed_settings(sql: &mut dyn Session, config: &Config) -> io::Result<Vec<String>> {
    let file = settings::option_file(config, "store".as_ref(), "");
    let members = HashMap::<_, _>::from_iter(file.lines().filter_map(|line| line.split_once(" = ")));
    let normal = |value: &str| match value.to_uppercase() {
        value if value == "ON" => "1".into(),
        value if value == "OFF" => "0".into(),
        value => value,
    };
    let mut lines = Vec::new();
    for [name, value, stock, is_set] in texts(sql, VARIABLES)? {
        let is_plumbing = PLUMBING.split_whitespace().any(|start| name.starts_with(start));
        let ours = match &*name {
            // It follows from `character_set_server`.
            "collation_server" => "utf8mb4_general_ci",
            name => members.get(name).copied().unwrap_or(&stock),
        };
        let may_matter =
            NOTICED.contains(&&*name) || name == "collation_server" || (is_set == "1" && !is_plumbing);
        if may_matter && normal(&value) != normal(ours) {
            let advice = match settings::objection(&format!("{name}={value}")) {
                Some(why) => format!("that cannot be changed, since {why}"),
                None if name == "secure_file_priv" => {
                    "do not keep it, since an account with FILE could read a member's key; move the files instead".into()
                }
                None => "to keep it, set it in `mariadb.options_file`".into(),
            };
            lines.push(format!("setting {name}: it is `{value}`, and `{ours}` on a member; {advice}"));
        }
    }
    Ok(lines)
}
