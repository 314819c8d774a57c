//! Replicas parse a schema change as they run it. The primary may have parsed it long before, and under other settings.

use crate::mariadb::accounts::rights::{assert_members_agree, assert_refused};
use crate::mariadb::mariadb;
use crate::support::{Cluster, store};

/// Two members, with a table `t`.
pub async fn start() -> Cluster {
    let cluster = mariadb(2).start().await;
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, v INT)").await;
    cluster
}

/// Each request, in a session of its own, must get 1235 and log nothing.
pub async fn assert_all_refused(cluster: &Cluster, requests: &[&str]) {
    for request in requests {
        assert_refused(cluster, &cluster.router_options(), request, 1235).await;
    }
}

const CAST: &str = "ALTER TABLE t ADD w VARCHAR(11) AS (CAST(v AS CHAR))";
const UTF8: &str = "ALTER TABLE t ADD n TEXT CHARSET utf8";
const STAMP: &str = "ALTER TABLE t ADD s TIMESTAMP";
const REAL: &str = "ALTER TABLE t ADD r REAL";
const HOURLY: &str =
    "CREATE TABLE h (id INT KEY) WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME INTERVAL 1 HOUR";

#[tokio::test]
async fn a_prepared_change_runs_only_under_the_settings_of_its_preparation() {
    let cluster = start().await;
    let implicit = "explicit_defaults_for_timestamp";
    let refused: [&str; _] = [
        &format!("PREPARE s FROM '{CAST}'; SET collation_connection = latin1_bin; EXECUTE s"),
        &format!("PREPARE s FROM '{CAST}'; SET NAMES utf8mb4 COLLATE utf8mb4_bin; EXECUTE s"),
        &format!("SET old_mode = ''; PREPARE s FROM '{UTF8}'; SET old_mode = DEFAULT; EXECUTE s"),
        &format!("SET STATEMENT old_mode = '' FOR PREPARE s FROM '{UTF8}'; EXECUTE s"),
        &format!("SET {implicit} = 0; PREPARE s FROM '{STAMP}'; SET {implicit} = 1; EXECUTE s"),
        &format!(
            "BEGIN NOT ATOMIC PREPARE s FROM '{CAST}'; END; SET collation_connection = latin1_bin; EXECUTE s"
        ),
        // The parser works out when the first partition begins.
        &format!("SET timestamp = 1700000000; PREPARE s FROM '{HOURLY}'; SET timestamp = 0; EXECUTE s"),
    ];
    assert_all_refused(&cluster, &refused).await;
    let allowed = format!(
        "PREPARE s FROM '{CAST}'; SET @own = @@collation_connection, collation_connection = latin1_bin;
         PREPARE u FROM '{UTF8}'; EXECUTE u; SET collation_connection = @own, time_zone = '+03:00'; EXECUTE s;
         PREPARE s FROM 'ALTER TABLE t FORCE'; EXECUTE s; EXECUTE s; EXECUTE IMMEDIATE '{HOURLY}'"
    );
    cluster.write(&allowed).await;
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn a_change_in_a_program_runs_only_under_the_settings_in_which_that_was_parsed() {
    let cluster = start().await;
    let programs = format!(
        "SET sql_mode = REAL_AS_FLOAT; CREATE PROCEDURE floats() SET sql_mode = ''; SET sql_mode = DEFAULT;
         CREATE PROCEDURE outer_one() BEGIN CALL floats(); SET sql_mode = REAL_AS_FLOAT; {REAL}; END;
         CREATE PROCEDURE named(go INT) IF go THEN {UTF8}; END IF; CREATE PROCEDURE stamped(go INT) IF go THEN {STAMP}; END IF;
         CREATE PROCEDURE collated() BEGIN SET collation_connection = latin1_bin; {CAST}; END;
         CREATE PROCEDURE hourly() {HOURLY}; SET sql_mode = ANSI; CREATE FUNCTION one() RETURNS INT RETURN 1"
    );
    cluster.write(&programs).await;
    let block = |change| format!("BEGIN NOT ATOMIC {change}; END");
    let refused: [&str; _] = [
        &format!("SET STATEMENT sql_mode = REAL_AS_FLOAT FOR {}", block(REAL)),
        &format!("DO 0; /*!SET STATEMENT sql_mode = REAL_AS_FLOAT FOR*/ IF TRUE THEN {REAL}; END IF"),
        &format!("EXECUTE IMMEDIATE 'SET STATEMENT sql_mode = REAL_AS_FLOAT FOR {}'", block(REAL)),
        &format!("PREPARE s FROM '{}'; SET sql_mode = REAL_AS_FLOAT; EXECUTE s", block(REAL)),
        &format!("PREPARE s FROM '{}'; SET collation_connection = latin1_bin; EXECUTE s", block(CAST)),
        &format!("SET old_mode = ''; BEGIN NOT ATOMIC SET old_mode = DEFAULT; {UTF8}; END"),
        "CALL outer_one()",
        "CALL collated()",
        "CALL hourly()",
        "SET old_mode = ''; CALL named(0); SET old_mode = DEFAULT; CALL named(1)",
        "SET STATEMENT explicit_defaults_for_timestamp = 0 FOR CALL stamped(0); CALL stamped(1)",
    ];
    assert_all_refused(&cluster, &refused).await;
    let allowed = format!(
        "SET NAMES latin1, sql_mode = '', time_zone = '+03:00'; CALL named(one()); CALL stamped(1);
         BEGIN NOT ATOMIC CALL floats(); SET sql_mode = ANSI; SET sql_mode = ''; {REAL}; END;
         PREPARE s FROM '{}'; EXECUTE s;
         SET STATEMENT sql_mode = REAL_AS_FLOAT FOR BEGIN NOT ATOMIC EXECUTE IMMEDIATE 'ALTER TABLE t ADD f REAL'; END",
        block(CAST)
    );
    cluster.write(&allowed).await;
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn a_partitions_bound_is_logged_only_as_the_parser_has_worked_it_out() {
    let cluster = start().await;
    let table = |bound: &str| {
        format!(
            "CREATE TABLE p (id INT KEY) PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN ({bound}))"
        )
    };
    let (zoned, east) = (table("UNIX_TIMESTAMP('2020-01-01')"), "SET time_zone = '+05:00'");
    let added = "ALTER TABLE l ADD PARTITION (PARTITION b VALUES IN (2, (3) + UNIX_TIMESTAMP('2020-01-01')))";
    let setup = format!(
        "CREATE PROCEDURE zoned(go INT) IF go THEN {zoned}; END IF;
         CREATE TABLE l (id INT KEY) PARTITION BY LIST (id) (PARTITION a VALUES IN (1))"
    );
    cluster.write(&setup).await;
    let prepare = |text: &str| format!("PREPARE s FROM \"{text}\"");
    let refused: [&str; _] = [
        &format!("{}; {east}; EXECUTE s", prepare(&zoned)),
        &format!("{}; {east}; EXECUTE s", prepare(added)),
        &format!("SET STATEMENT time_zone = '+05:00' FOR {}; EXECUTE s", prepare(&zoned)),
        &format!("{}; {east}; EXECUTE s", prepare(&format!("BEGIN NOT ATOMIC {zoned}; END"))),
        &format!("BEGIN NOT ATOMIC {east}; {zoned}; END"),
        &format!("CALL zoned(0); {east}; CALL zoned(1)"),
        // A time of day gets the date of the parsing.
        &format!(
            "SET timestamp = 1700000000; {}; SET timestamp = 0; EXECUTE s",
            prepare(&table("YEAR(TIME '01:00')"))
        ),
        &format!(
            "SET default_week_format = 3; {}; SET default_week_format = DEFAULT; EXECUTE s",
            prepare(&table("EXTRACT(WEEK FROM '2021-01-01')"))
        ),
    ];
    assert_all_refused(&cluster, &refused).await;
    let allowed = format!(
        "{east}; {}; EXECUTE s; {aside} p1; EXECUTE s; {aside} p2; CALL zoned(1); BEGIN NOT ATOMIC {added}; END; {aside} p3;
         {}; SET time_zone = '-03:00'; EXECUTE s; {aside} p4; EXECUTE IMMEDIATE \"{zoned}\"",
        prepare(&zoned),
        prepare(&table("TO_DAYS('2020-01-01') + 1")),
        aside = "RENAME TABLE p TO",
    );
    cluster.write(&allowed).await;
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn no_table_is_altered_without_explicit_defaults_for_timestamps() {
    let cluster = start().await;
    let off = "SET explicit_defaults_for_timestamp = 0";
    cluster.write("CREATE TABLE u (id INT KEY, c INT, d TIMESTAMP NOT NULL, KEY i (c))").await;
    for change in
        ["ALTER TABLE u ADD x INT", "DROP INDEX i ON u", "CREATE INDEX j ON u (d)", "OPTIMIZE TABLE u"]
    {
        let prepared = format!("EXECUTE IMMEDIATE '{change}'");
        let setting = format!("SET STATEMENT explicit_defaults_for_timestamp = 0 FOR {prepared}");
        assert_all_refused(&cluster, &[&format!("{off}; {change}"), &setting]).await;
    }
    cluster
        .write(&format!("{off}; CREATE TABLE old (id INT KEY, d TIMESTAMP); CREATE TABLE twin LIKE u"))
        .await;
    assert_members_agree(&cluster).await;
}

#[tokio::test]
async fn a_dump_loads_though_an_options_file_turns_explicit_defaults_off() {
    let cluster = mariadb(1).start().await;
    let file = cluster.folder.path().join("own.cnf");
    cluster.edit(1, |config| config.mariadb.options_file = Some(file.clone()));
    let dump = "SET explicit_defaults_for_timestamp = 1; DROP TABLE IF EXISTS u; CREATE TABLE u (id INT KEY, d TIMESTAMP NOT NULL);
        SET explicit_defaults_for_timestamp = DEFAULT; LOCK TABLES `u` WRITE; /*!40000 ALTER TABLE `u` DISABLE KEYS */;
        INSERT u VALUES (1, NOW()); /*!40000 ALTER TABLE `u` ENABLE KEYS */; UNLOCK TABLES; SHOW CREATE TABLE u";
    // A copy would define the table anew.
    for (algorithm, expected) in [("DEFAULT", Ok(true)), ("COPY", Err(Some(1235)))] {
        let options =
            format!("[mysqld]\nexplicit_defaults_for_timestamp = 0\nalter_algorithm = {algorithm}\n");
        std::fs::write(&file, options).unwrap();
        cluster.stop(store(1)).await;
        cluster.restart(store(1)).await;
        cluster.wait_until_settled().await;
        let answer = cluster.connect_primary().await.query(dump).await.map_err(|it| it.code());
        assert_eq!(answer.map(|it| it.text()[0][1].contains("`d` timestamp NOT NULL,")), expected);
    }
}

#[tokio::test]
async fn no_spelling_hides_a_parameter_or_a_variable() {
    let cluster = start().await;
    cluster.write("CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DO 1").await;
    let oracle = |change: &str| format!("SET sql_mode = ORACLE; EXECUTE IMMEDIATE '{change}' USING 5");
    let every = |name: &str| {
        format!(
            "BEGIN NOT ATOMIC DECLARE {name} INT DEFAULT 5; ALTER EVENT e ON SCHEDULE EVERY {name} DAY; END"
        )
    };
    let blank = |before: &str, after: &str| {
        format!("SET NAMES latin1; EXECUTE IMMEDIATE CONCAT('{before}', _latin1 x'a0', '{after}')")
    };
    let refused: [&str; _] = [
        &oracle("ALTER TABLE t ADD b INT DEFAULT :1"),
        &oracle("ALTER TABLE t ADD b INT DEFAULT :name"),
        &oracle("ALTER EVENT e ON SCHEDULE EVERY :1 DAY"),
        &oracle("ALTER TABLE t /*M! ADD b INT DEFAULT :1 */"),
        "EXECUTE IMMEDIATE 'ALTER TABLE t /*M!100100 ADD b INT DEFAULT ? */' USING 5",
        &HOURLY.replace("INTERVAL 1 HOUR", "/*M! INTERVAL @@port SECOND */"),
        "ALTER EVENT e /*M! ON SCHEDULE EVERY @@port DAY */",
        &every("`n`"),
        &every("x"),
        &every("1n"),
        "EXECUTE IMMEDIATE \"ALTER TABLE t --\x7f'\n ADD b INT DEFAULT ? --\x7f'\n\" USING 5",
        &blank(HOURLY.strip_suffix(" INTERVAL 1 HOUR").unwrap(), "INTERVAL @@port SECOND"),
        &blank("ALTER TABLE t", "NOWAIT ADD b INT"),
    ];
    assert_all_refused(&cluster, &refused).await;
    let allowed = "BEGIN NOT ATOMIC ALTER EVENT e DISABLE; EXECUTE IMMEDIATE 'ALTER EVENT e ON SCHEDULE EVERY 2 DAY'; END;
        SET sql_mode = ORACLE; EXECUTE IMMEDIATE 'CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW BEGIN :NEW.v := 1; END'";
    cluster.write(allowed).await;
    assert_members_agree(&cluster).await;
}
