//! A replay on MariaDB runs whatever the cluster could log.

use std::fs;

use synod_config::{Access, User};
use synod_mysql_protocol::client::{Connection, Options};

use super::{Place, end_of_log, scalar};
use crate::mariadb::accounts::configured_users::wait_until_users_are_logged;
use crate::mariadb::as_owner;
use crate::support::*;

/// The first decides how statements end, the second whether the rows can be read, and the others are secrets.
const OPTIONS: &str = "[mariadbd]
lower_case_table_names = 1
innodb_page_size = 8k
loose_file_key_management_filekey = open-sesame
loose-s3-secret-key = open-sesame
";

/// What a user sends who was configured only after the backup.
const BY_THE_NEW_USER: [&str; 20] = [
    "ALTER EVENT daily ENABLE",
    "CREATE EVENT hourly ON SCHEDULE EVERY 1 HOUR DO SELECT 1",
    "ALTER EVENT hourly RENAME TO often",
    "DROP EVENT daily",
    "CREATE FUNCTION twice (n INT) RETURNS INT DETERMINISTIC RETURN 2 * n",
    "CREATE PROCEDURE add_row (n INT) INSERT INTO t VALUES (n, 0)",
    "CREATE TRIGGER doubles BEFORE INSERT ON T FOR EACH ROW SET NEW.v = twice(NEW.id)",
    "CREATE VIEW inner_view AS SELECT id, twice(v) AS w FROM t",
    "CREATE VIEW outer_view AS SELECT SUM(w) AS total, synod_role() AS role FROM inner_view",
    "CREATE SEQUENCE numbers NOCACHE",
    "CALL add_row(NEXTVAL(numbers))",
    "SELECT NEXTVAL(numbers)",
    "ALTER SEQUENCE numbers INCREMENT BY 5 NOCACHE",
    "SET sql_mode = ORACLE",
    "CREATE PACKAGE tools AS FUNCTION one RETURN INT; END",
    "CREATE PACKAGE BODY tools AS FUNCTION one RETURN INT AS BEGIN RETURN 1; END; END",
    "SET sql_mode = DEFAULT",
    "INSERT INTO t VALUES (LENGTH(AES_ENCRYPT('card', 'a-key-in-the-text')), 0)",
    "OPTIMIZE TABLE t",
    "DROP PROCEDURE add_row",
];

/// What a user sends who could only read at the time of the backup.
const BY_THE_PROMOTED_USER: &str = "
    CREATE FUNCTION thrice (n INT) RETURNS INT DETERMINISTIC RETURN 3 * n;
    CREATE VIEW tripled AS SELECT thrice(v) AS w FROM t";

/// These are logged, and then fail or are denied.
const FAILING: [&str; 5] = [
    "CREATE TABLE T (id INT PRIMARY KEY)",
    "ALTER TABLE t ADD v INT",
    "CREATE VIEW inner_view AS SELECT * FROM outer_view",
    "DROP EVENT never",
    "CREATE DEFINER = root@localhost TRIGGER denied BEFORE DELETE ON t FOR EACH ROW DO 1",
];

const BY_THE_OWNER: &str = "
    CREATE ROLE clerks;
    GRANT SELECT ON synod.* TO clerks;
    CREATE USER eve IDENTIFIED BY 'secret';
    GRANT clerks TO eve;
    CREATE DEFINER = eve VIEW of_eve AS SELECT 1 AS one;
    SET DEFAULT ROLE clerks FOR eve";

/// What the two clusters are compared by.
const DEFINED: &str = "
    SELECT * FROM t; SELECT * FROM numbers;
    SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = 'synod' ORDER BY 1;
    SELECT trigger_name, definer FROM information_schema.triggers ORDER BY 1;
    SELECT name, type, body FROM mysql.proc WHERE db = 'synod' ORDER BY 1, 2;
    SELECT name, interval_field FROM mysql.event ORDER BY 1;
    SELECT user, plugin, is_role, default_role FROM mysql.user WHERE user IN ('eve', 'clerks', 'late') ORDER BY 1;
    SHOW GRANTS FOR eve";

#[tokio::test]
async fn every_kind_of_statement_is_replayed_with_the_clusters_options_and_without_its_newer_users() {
    let place = Place::folder();
    let options = place.dir.path().join("options.cnf");
    fs::write(&options, OPTIONS).unwrap();
    let setup = Cluster::of(1).options(&["--engine", "mariadb"]);
    let cluster = setup.set(&format!("mariadb.options_file={}", options.display())).start().await;
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, v INT)").await;
    cluster.write("CREATE OR REPLACE EVENT daily ON SCHEDULE EVERY 1 DAY DO SELECT 1").await;
    let configure = async |change: fn(&mut Vec<User>)| {
        cluster.edit(1, |config| change(&mut config.users));
        cluster.stop(store(1)).await;
        cluster.restart(store(1)).await;
        cluster.wait_until_settled().await;
    };
    cluster.write("CREATE OR REPLACE EVENT untouched ON SCHEDULE EVERY 1 DAY DO SELECT 1").await;
    configure(|users| users.insert(0, User { access: Access::ReadOnly, ..User::new("promoted", "old") }))
        .await;
    // This one's time has passed before the replay starts.
    let past =
        "SET timestamp = 1700000000; CREATE EVENT once ON SCHEDULE AT NOW() + INTERVAL 1 DAY DO SELECT 1";
    as_owner(&cluster, 1, past).await.ok();
    place.back_up(&cluster).await;
    let first = end_of_log(&cluster).await.next();
    cluster.write("DROP EVENT once").await;

    configure(|users| {
        users[0].access = Access::ReadWrite;
        users.push(User::new("late", "old"));
    })
    .await;
    let log_in = async |name| {
        let options = Options::new(cluster.config(1).store.sql, name, "old").database(DATABASE);
        Connection::open(&options).await.unwrap()
    };
    let mut late = log_in("late").await;
    for statement in BY_THE_NEW_USER {
        late.query(statement).await.unwrap_or_else(|error| panic!("{statement}: {error}"));
    }
    for statement in FAILING {
        late.query(statement).await.expect_err(statement);
    }
    as_owner(&cluster, 1, BY_THE_OWNER).await.ok();
    log_in("promoted").await.query(BY_THE_PROMOTED_USER).await.unwrap();
    as_owner(&cluster, 1, "SET PASSWORD FOR late = PASSWORD('new')").await.ok();
    as_owner(&cluster, 1, "GRANT INSERT ON synod.t TO late; GRANT clerks TO late").await.ok();
    cluster.write("REPLACE INTO t VALUES (100, 0)").await;
    wait_until_users_are_logged(&cluster, configure(|users| drop(users.pop()))).await;
    place.follow(&cluster).await.stop().await;
    let end = end_of_log(&cluster).await;

    let verified = place.synod("backup verify --from PLACE --set store.memory=64MiB").await;
    assert!(!verified.stderr.contains("check the accounts that it names"), "{verified:?}");
    assert!(verified.ok().contains(&format!("Restorable: positions {} to {end}.", first.previous())));
    fs::remove_file(&options).unwrap();
    let restored = place.restore(1, "").await;
    assert_eq!(as_owner(&restored, 1, DEFINED).await.ok(), as_owner(&cluster, 1, DEFINED).await.ok());
    assert_eq!(scalar(&restored, "SELECT COUNT(*) FROM T").await, "3", "the options are in force");
    let running = "SELECT COUNT(*) FROM information_schema.events WHERE status = 'ENABLED'";
    assert_eq!(scalar(&restored, running).await, "0");

    let carried = fs::read_to_string(restored.config(1).mariadb.options_file.unwrap()).unwrap();
    assert!(!carried.contains("open-sesame"), "{carried}");
    let mut log = cluster.admin(1).subscribe(first.previous()).await.unwrap();
    while log.position() < end {
        let batch = log.next().await.unwrap();
        assert!(!String::from_utf8_lossy(batch.body()).contains("a-key-in-the-text"));
    }
}

/// Its pages are sound, so only the log that follows can show it.
#[tokio::test]
async fn a_backup_of_a_wrong_row_is_not_restorable_and_costs_no_other() {
    let (cluster, place) = (Cluster::of(1).options(&["--engine", "mariadb"]).start().await, Place::folder());
    cluster
        .write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, v INT); REPLACE INTO t VALUES (1, 100)")
        .await;
    place.back_up(&cluster).await;
    let good = end_of_log(&cluster).await;
    cluster.write("REPLACE INTO t VALUES (2, 0)").await;
    as_owner(&cluster, 1, "SET wsrep_on = OFF, sql_log_bin = OFF; UPDATE t SET v = 7 WHERE id = 1")
        .await
        .ok();
    place.back_up(&cluster).await;
    as_owner(&cluster, 1, "SET wsrep_on = OFF, sql_log_bin = OFF; UPDATE t SET v = 100 WHERE id = 1")
        .await
        .ok();
    cluster.write("UPDATE t SET v = 60 WHERE id = 1").await;
    place.follow(&cluster).await.stop().await;
    let end = end_of_log(&cluster).await;

    let said = place.synod("backup verify --from PLACE").await.fails(1, "v = 7").stdout;
    assert!(said.contains(&format!("Restorable: positions {good} to {end}.")), "{said}");
    place.synod("backup prune --from PLACE --keep 1").await.fails(1, "nothing was pruned");
    assert_eq!(scalar(&place.restore(1, "").await, "SELECT SUM(v) FROM t").await, "60");
}
