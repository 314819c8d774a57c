//! Walks the server's own lists of session variables and SQL modes. Under each, a migration is refused or leaves the
//! members alike.

use std::collections::BTreeSet;

use crate::mariadb::accounts::rights::assert_members_agree;
use crate::mariadb::schema::parsing::start;
use crate::support::{Cluster, store};

/// Each has much that settings can bear on. A replica checks the definition that each leaves, and each row that it changes.
const STEPS: [&str; 7] = [
    "CREATE TABLE w (id INT AUTO_INCREMENT PRIMARY KEY, r REAL, s TIMESTAMP, c CHAR(9) CHARSET utf8 DEFAULT 'é',
     z TEXT COMPRESSED, g VARCHAR(40) AS (CAST(r AS CHAR)), CHECK (r >= 0), KEY (c))",
    "INSERT INTO w (r, s, z) VALUES (1e0 / 3, '2020-01-05 01:02:03.9', REPEAT('z', 200)), (2, NOW(6), 'z')",
    "ALTER TABLE w ADD made DATETIME DEFAULT NOW(6), ADD t TIMESTAMP DEFAULT '2020-01-05',
     ADD n VARCHAR(99) DEFAULT (CONCAT(7 / 3, 0 || 1, NOT 1 BETWEEN -5 AND 5, c, '', DATE_FORMAT(s, '%M %H'), CAST(TIME '01:02' AS DATETIME)))",
    "ALTER TABLE w MODIFY s DATETIME, MODIFY c VARCHAR(9), MODIFY r DECIMAL(9, 2)",
    "UPDATE w SET r = r + 1, z = CONCAT(r, c)",
    "CREATE VIEW v$ AS SELECT id / 3 AS third, 'é' || '' AS e, CAST(id AS CHAR) AS c, WEEK(NOW()) AS wk FROM t",
    "CREATE PROCEDURE p$(r REAL) COMMENT 'é' BEGIN END",
];

/// Other values for the variables whose values the server does not list.
const TEXTS: [(&str, &str); 12] = [
    ("character_set_", "'latin1'"),
    ("collation_", "'utf8mb4_bin'"),
    ("lc_", "'de_DE'"),
    ("time_zone", "'+05:30'"),
    ("timestamp", "1700000000.9"),
    ("storage_engine", "'Aria'"),
    ("default_storage_engine", "'Aria'"),
    ("default_tmp_storage_engine", "'Aria'"),
    ("enforce_storage_engine", "'Aria'"),
    ("system_versioning_asof", "'2020-01-01'"),
    ("session_track_system_variables", "'*'"),
    ("default_master_connection", "'other'"),
];

/// An ordinary user cannot set these, or cannot then make a table.
const REFUSED: &str = "alter_algorithm binlog_alter_two_phase binlog_annotate_row_events \
    binlog_direct_non_transactional_updates binlog_format binlog_row_image column_compression_threshold \
    column_compression_zlib_level column_compression_zlib_strategy column_compression_zlib_wrap default_regex_flags \
    default_storage_engine default_week_format div_precision_increment enforce_storage_engine gtid_domain_id \
    gtid_seq_no innodb_compression_default innodb_default_encryption_key_id innodb_ft_enable_stopword \
    innodb_ft_user_stopword_table innodb_strict_mode innodb_tmpdir keep_files_on_create log_disabled_statements \
    max_allowed_packet max_session_mem_used max_user_connections net_buffer_length old old_alter_table old_mode \
    old_passwords pseudo_thread_id query_cache_type server_id sql_log_bin sql_log_off sql_quote_show_create \
    standard_compliant_cte storage_engine system_versioning_alter_history system_versioning_asof tx_read_only \
    updatable_views_with_limit wsrep_gtid_seq_no wsrep_on wsrep_osu_method wsrep_trx_fragment_size \
    wsrep_trx_fragment_unit";

/// Runs the steps after `setting`, and then each under `SET STATEMENT`. Says whether the first way has made a table.
async fn try_out(cluster: &Cluster, setting: &str, number: usize) -> bool {
    let mut has_made_table = false;
    let ways =
        [(format!("SET {setting}"), String::new()), ("DO 0".into(), format!("SET STATEMENT {setting} FOR"))];
    for (way, (first, prefix)) in ways.iter().enumerate() {
        let mut session = cluster.connect_primary().await;
        if session.query(first).await.is_err() {
            continue;
        }
        let mut plain = cluster.connect_primary().await;
        for (index, step) in STEPS.iter().enumerate() {
            let step = step.replace('$', &format!("{number}_{way}"));
            let is_done =
                session.query(format!("{prefix} {step}; COMMIT AND NO CHAIN NO RELEASE")).await.is_ok();
            has_made_table |= is_done && (way, index) == (0, 0);
            // Later steps need the table and its rows.
            if !is_done && index < 2 {
                plain.query(step).await.unwrap_or_else(|error| panic!("after {setting}: {error}"));
            }
        }
        drop(session);
        let last = plain.query("DELETE FROM w; DROP TABLE w").await;
        assert!(last.is_ok(), "writes have stopped by {setting}: {last:?}");
    }
    for member in cluster.members() {
        assert!(
            !cluster.output(store(member)).contains("cannot apply"),
            "member {member} has stopped by {setting}"
        );
    }
    has_made_table
}

async fn list(cluster: &Cluster, columns: &str, condition: &str) -> Vec<Vec<String>> {
    let query =
        format!("SELECT {columns} FROM information_schema.system_variables WHERE {condition} ORDER BY 1");
    cluster.write(&query).await.text()
}

#[tokio::test]
async fn each_session_variable_is_refused_or_leaves_the_members_alike() {
    let cluster = start().await;
    let columns =
        "LOWER(variable_name), variable_type, IFNULL(session_value, ''), IFNULL(numeric_min_value, ''),
        IFNULL(numeric_block_size, 1), IFNULL(enum_value_list, '')";
    let variables = list(&cluster, columns, "variable_scope <> 'GLOBAL' AND read_only = 'NO'").await;
    assert!(variables.len() > 150);
    let (mut refused, mut number) = (BTreeSet::new(), 0);
    for variable in &variables {
        let [name, kind, now, least, step, choices] = &variable[..] else { unreachable!() };
        let others =
            || choices.split(',').filter(|it| it != now && *it != "default").map(|it| format!("'{it}'"));
        let values: Vec<String> = match (TEXTS.iter().find(|it| name.starts_with(it.0)), kind.as_str()) {
            (Some((_, text)), _) => vec![text.to_string()],
            (_, "BOOLEAN" | "ENUM") => others().collect(),
            (_, "SET") => others().take(1).collect(),
            (_, "FLAGSET") => {
                vec!["'default'".into(), format!("'{}=off'", choices.split(',').next().unwrap())]
            }
            (_, "VARCHAR") => vec!["'/tmp'".into()],
            // The least value, unless that would end the session or its statements by the clock.
            _ if name.contains("_time") => vec!["600".into()],
            _ if now.parse::<f64>() == least.parse() => vec![format!("{least} + 2 * {step} + 1")],
            _ => vec![least.clone()],
        };
        for value in values {
            let value = cluster.write(&format!("SELECT {value}")).await.text().concat().concat();
            let value = if value.parse::<f64>().is_ok() { value } else { format!("'{value}'") };
            number += 1;
            if !try_out(&cluster, &format!("{name} = {value}"), number).await {
                refused.insert(name.as_str());
            }
        }
    }
    assert_members_agree(&cluster).await;
    assert_eq!(refused, BTreeSet::from_iter(REFUSED.split_whitespace()));
}

#[tokio::test]
async fn each_sql_mode_is_refused_or_leaves_the_members_alike() {
    let cluster = start().await;
    let modes = list(&cluster, "enum_value_list", "variable_name = 'sql_mode'").await.concat().concat();
    assert!(modes.split(',').count() >= 35);
    for (number, mode) in modes.split(',').enumerate() {
        let is_allowed = try_out(&cluster, &format!("sql_mode = '{mode}'"), number).await;
        assert_eq!(is_allowed, mode != "NO_DIR_IN_CREATE", "{mode}");
    }
    // The steps themselves are sound.
    for step in STEPS {
        cluster.write(&step.replace('$', "")).await;
    }
    assert_members_agree(&cluster).await;
}
