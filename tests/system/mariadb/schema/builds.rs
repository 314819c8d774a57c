//! Long changes of a table, which all members build while the log goes on.

use std::cell::OnceCell;

use synod_mariadb_record::Record;
use synod_mysql_protocol::client::Connection;
use synod_types::Position;

use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::operations::backup::Place;
use crate::support::*;

/// With this, even a small table's change is built beside the log.
const PATIENT: &str = "SET max_statement_time = 3600";

/// Nobody can work out `v` for all rows of `slow` within a test.
const SLOW_TABLE: &str = "CREATE TABLE parent (id INT PRIMARY KEY); INSERT parent VALUES (1), (2), (3);
    CREATE TABLE other (id INT AUTO_INCREMENT PRIMARY KEY);
    CREATE TABLE slow (id INT AUTO_INCREMENT PRIMARY KEY, parent INT REFERENCES parent (id));
    INSERT slow SELECT 10000 + seq, 1 FROM seq_1_to_20000;
    ALTER TABLE slow ADD v CHAR(64) AS (SHA2(REPEAT(parent, 9000000), 256)) VIRTUAL";
const ENDLESS_INDEX: &str = "ALTER TABLE slow ADD INDEX (v)";
const ENDLESS_COPY: &str = "ALTER TABLE slow ADD CHECK (v <> '')";

/// How many of a member's threads run an `ALTER TABLE`.
async fn alterations(cluster: &Cluster, member: u8) -> String {
    let count = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE INFO LIKE 'ALTER%'";
    as_owner(cluster, member, count).await.stdout.trim().into()
}

/// Sends `change`, and returns once all members are building it. Also gives the session's number.
async fn begin(cluster: &Cluster, change: &str) -> (Connection, String) {
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut session = cluster.connect(primary).await;
    let number = ask(&mut session, "SELECT CONNECTION_ID()").await;
    session.query(PATIENT).await.unwrap();
    session.send(change);
    session.flush().await.unwrap();
    wait_for_alterations(cluster, "1").await;
    (session, number)
}

async fn wait_for_alterations(cluster: &Cluster, count: &str) {
    for member in cluster.members() {
        let what = format!("member {member} to run {count} changes");
        wait_until(&what, async || alterations(cluster, member).await == count).await;
    }
}

async fn answer(mut session: Connection) -> Option<u16> {
    session.receive().await.unwrap().error.map(|error| error.code)
}

async fn definition(cluster: &Cluster, member: u8, table: &str) -> String {
    cluster.wait_until_settled().await;
    let shown = cluster.connect(member).await.query(format!("SHOW CREATE TABLE {table}")).await;
    let text = shown.unwrap().text().remove(0).remove(1);
    text.split("AUTO_INCREMENT=").next().unwrap().into()
}

#[tokio::test]
async fn each_kind_of_build_takes_effect_beside_payments_on_all_members_and_in_a_restore() {
    let (cluster, place) = (mariadb(3).options(&["--lease", "5s"]).start().await, Place::folder());
    // The memos fill InnoDB's log of a rebuild quickly.
    let payments = cluster.pay_with(4, 7000).await;
    let mut session = cluster.connect_primary().await;
    let child = "CREATE TABLE entries (id INT PRIMARY KEY, payment BIGINT REFERENCES payments (id));
        INSERT entries VALUES (1, NULL)";
    session.query(format!("{PATIENT}; {child}")).await.unwrap();
    place.back_up(&cluster).await;
    let changes = [
        "CREATE INDEX a ON payments (memo(20))",
        "ALTER TABLE payments ADD UNIQUE b (memo(9), id), FORCE",
        "ALTER TABLE entries ADD at DATETIME(6) DEFAULT NOW(6), ALGORITHM = COPY",
        "ALTER TABLE entries DROP FOREIGN KEY entries_ibfk_1, ADD CONSTRAINT k FOREIGN KEY (payment) REFERENCES payments (id)",
        "ALTER TABLE accounts ADD INDEX c (balance), LOCK = SHARED",
        "ALTER TABLE accounts MODIFY balance DECIMAL(30) NOT NULL",
    ];
    for change in changes {
        session.query(change).await.unwrap_or_else(|error| panic!("{change}: {error}"));
        payments.wait_for_more(5).await;
    }
    let ledger = payments.finish().await;
    ledger.check(&cluster).await;
    let output = String::from_iter(cluster.members().into_iter().map(|it| cluster.output(store(it))));
    assert_eq!(output.matches("is being built beside the log").count(), changes.len());
    assert!(!output.contains("has failed here"), "a replica has lost its build");
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;

    let _archiver = place.follow(&cluster).await;
    place.catch_up(&cluster).await;
    let restored = place.restore(1, "").await;
    ledger.check_member(&restored, 1).await;
    for table in ["payments", "entries", "accounts"] {
        assert_eq!(definition(&restored, 1, table).await, definition(&cluster, 1, table).await);
    }
}

#[tokio::test]
async fn the_log_goes_on_during_a_build_until_that_is_cancelled() {
    let (cluster, place) = (mariadb(3).options(&["--lease", "5s"]).start().await, Place::folder());
    let mut other = cluster.connect_primary().await;
    other.query(format!("{SLOW_TABLE}; SET lock_wait_timeout = 1")).await.unwrap();
    let before = definition(&cluster, 1, "slow").await;
    for (change, error_of_write) in [(ENDLESS_INDEX, None), (ENDLESS_COPY, Some(1205))] {
        let (session, number) = begin(&cluster, change).await;
        other.query("INSERT other VALUES ()").await.unwrap();
        for write in ["INSERT slow (parent) VALUES (2)", "DELETE FROM parent WHERE id = 3"] {
            assert_eq!(other.query(write).await.err().and_then(|it| it.code()), error_of_write, "{write}");
        }
        assert_eq!(error_of(&mut other, "DROP TABLE other").await, Some(1205));
        // This compares the members too.
        place.back_up(&cluster).await;
        other.query(format!("KILL QUERY {number}")).await.unwrap();
        assert_eq!(answer(session).await, Some(1317));
        wait_for_alterations(&cluster, "0").await;
    }
    let duplicates = format!("{PATIENT}; ALTER TABLE slow ADD UNIQUE (parent)");
    assert_eq!(error_of(&mut other, &duplicates).await, Some(1062));
    let restored = place.restore(1, "").await;
    for cluster in [&cluster, &restored] {
        let keys = "SELECT COUNT(*) FROM information_schema.INNODB_SYS_FOREIGN";
        for member in cluster.members() {
            assert_eq!(definition(cluster, member, "slow").await, before);
            assert_eq!(as_owner(cluster, member, keys).await.ok().trim(), "1");
        }
    }
}

#[tokio::test]
async fn no_failover_waits_for_a_build_and_no_crash_in_one_costs_the_rows() {
    let cluster = mariadb(3).options(&["--lease", "3s"]).start().await;
    cluster.connect_primary().await.query(SLOW_TABLE).await.unwrap();
    let before = definition(&cluster, 1, "slow").await;
    let write = "INSERT slow (parent) VALUES (2)";

    let (session, _) = begin(&cluster, ENDLESS_INDEX).await;
    cluster.synod("switchover").await.ok();
    assert_eq!(answer(session).await, Some(1290));
    cluster.write(write).await;
    wait_for_alterations(&cluster, "0").await;

    let _session = begin(&cluster, ENDLESS_COPY).await;
    let primary = cluster.primary().await;
    cluster.kill(store(primary));
    cluster.write(write).await;
    cluster.spawn(store(primary));
    wait_for_alterations(&cluster, "0").await;

    let _session = begin(&cluster, ENDLESS_INDEX).await;
    cluster.write(write).await;
    cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
    cluster.members().into_iter().for_each(|member| cluster.spawn(store(member)));
    cluster.write("DELETE FROM parent WHERE id = 3").await;
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    for member in cluster.members() {
        assert_eq!(definition(&cluster, member, "slow").await, before);
    }
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn a_replica_that_has_lost_its_build_runs_the_whole_statement() {
    let cluster = mariadb(3).options(&["--lease", "5s"]).start().await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let [loser, laggard] = cluster.others(primary)[..] else { unreachable!() };
    let mut session = cluster.connect(primary).await;
    let table = "CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT t SELECT seq, seq FROM seq_1_to_1000";
    session.query(format!("{PATIENT}; {table}")).await.unwrap();
    // The owner's lock keeps one replica from its build, and the primary waits for that.
    let mut watcher = cluster.connect(laggard).await;
    watcher.query("SELECT id FROM t; SET wsrep_sync_wait = 0; DO GET_LOCK('go', 0)").await.unwrap();
    let hold = "LOCK TABLES t READ; DO GET_LOCK('held', 0), GET_LOCK('go', 600)";
    let locking = as_owner(&cluster, laggard, hold);
    let changing = async {
        wait_until("the lock", async || ask(&mut watcher, "SELECT IS_FREE_LOCK('held')").await == "0").await;
        session.send("ALTER TABLE t ADD UNIQUE (v), ADD at DATETIME(6) DEFAULT NOW(6), FORCE");
        session.flush().await.unwrap();
        wait_until("the build", async || alterations(&cluster, loser).await == "1").await;
        let position =
            cluster.engine(primary).commit(&mut cluster.connect(primary).await, "UPDATE t SET v = -v").await;
        let flushed = async || cluster.metric(store(loser), "synod_store_flushed_position").await;
        wait_until("the update to be flushed", async || flushed().await >= position as f64).await;
        cluster.restart(store(loser)).await;
        drop(watcher);
    };
    tokio::join!(locking, changing);
    assert_eq!(answer(session).await, None);
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    assert!(definition(&cluster, loser, "t").await.contains("UNIQUE"));
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn a_build_does_not_wait_for_a_standby() {
    let cluster = mariadb(2).options(&["--lease", "5s", "--standbys", "1"]).start().await;
    let mut session = cluster.connect_primary().await;
    let table = "CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT t SELECT seq, seq FROM seq_1_to_1000";
    session.query(format!("{PATIENT}; {table}")).await.unwrap();
    cluster.wait_until_settled().await;
    cluster.freeze(log(3));
    let change = session.query("ALTER TABLE t ADD UNIQUE (v), FORCE");
    tokio::time::timeout(PATIENCE / 2, change).await.expect("it waits for the standby").unwrap();
    cluster.wake(log(3));
    assert!(definition(&cluster, 3, "t").await.contains("UNIQUE"));
}

/// `pt-online-schema-change` sends this after it has swapped the parent. If it were undone, the key would stay on the old table.
#[tokio::test]
async fn a_large_copy_that_replaces_a_foreign_key_does_not_give_way_to_writers() {
    let cluster = mariadb(1).options(&["--lease", "5s"]).start().await;
    let (mut session, mut writer) = (cluster.connect(1).await, cluster.connect(1).await);
    let more = "INSERT slow SELECT 100000 + seq, 1 FROM seq_1_to_280000; ALTER TABLE";
    session.query(SLOW_TABLE.replace("ALTER TABLE", more)).await.unwrap();
    let number = ask(&mut session, "SELECT CONNECTION_ID()").await;
    let key = "DROP FOREIGN KEY slow_ibfk_1, ADD CONSTRAINT k FOREIGN KEY (parent) REFERENCES parent (id)";
    session.send(format!("{ENDLESS_COPY}, {key}"));
    session.flush().await.unwrap();
    cluster.wait_for_output(store(1), "is being built beside the log").await;
    let write = "SET lock_wait_timeout = 2; INSERT other VALUES (); INSERT slow (parent) VALUES (2)";
    assert!(writer.query(write).await.is_err());
    writer.query(format!("KILL QUERY {number}")).await.unwrap();
    assert_eq!(answer(session).await, Some(1317));
}

/// The owner's lock stands for a starved primary: the change takes time, and none of the processor's.
#[tokio::test]
async fn a_small_tables_change_is_undone_by_the_clock_too() {
    let cluster = mariadb(1).options(&["--lease", "5s"]).start().await;
    let mut session = cluster.connect(1).await;
    session.query("CREATE TABLE t (id INT PRIMARY KEY)").await.unwrap();
    let locking = as_owner(&cluster, 1, "LOCK TABLES t READ; DO GET_LOCK('held', 0), SLEEP(60)");
    let changing = async {
        wait_until("the lock", async || ask(&mut session, "SELECT IS_FREE_LOCK('held')").await == "0").await;
        assert_eq!(error_of(&mut session, "ALTER TABLE t FORCE").await, Some(1969));
        as_owner(&cluster, 1, "KILL IS_USED_LOCK('held')").await.ok();
    };
    tokio::join!(locking, changing);
}

#[tokio::test]
async fn no_session_can_let_a_change_that_is_not_built_outlast_a_failover() {
    let cluster = mariadb(2).options(&["--lease", "5s"]).start().await;
    let mut session = cluster.connect_primary().await;
    session.query(format!("{SLOW_TABLE}; SET max_statement_time = 3600")).await.unwrap();
    let error = session.query(format!("{ENDLESS_COPY}, LOCK = EXCLUSIVE")).await.unwrap_err();
    assert!(error.code() == Some(1969) && error.to_string().contains("plain ALTER TABLE"), "{error}");
    cluster.synod("verify").await.ok();
}

/// Appliers would merge the three updates of each swap into two, between which the rows have one value.
#[tokio::test]
async fn a_unique_key_is_built_while_rows_swap_its_values() {
    let cluster = mariadb(3).options(&["--lease", "5s"]).start().await;
    let (mut session, mut writer) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let table = "CREATE TABLE t (id INT PRIMARY KEY, A INT NOT NULL, b INT NOT NULL);
        INSERT t SELECT seq, seq, seq FROM seq_1_to_20000";
    session.query(format!("{PATIENT}; {table}")).await.unwrap();
    let rebuild = "MODIFY b INT NOT NULL FIRST, DROP PRIMARY KEY, ADD PRIMARY KEY (b)";
    for (column, change) in [("a", "ADD UNIQUE (a)"), ("b", rebuild)] {
        cluster.wait_until_settled().await;
        let swap = "BEGIN; UPDATE t SET $ = -$ WHERE id = 1; UPDATE t SET $ = 3 - $ WHERE id = 2;
            UPDATE t SET $ = 3 + $ WHERE id = 1; COMMIT";
        let outcome = OnceCell::new();
        let changing =
            async { outcome.set(session.query(format!("ALTER TABLE t {change}")).await.map(drop)) };
        let swapping = async {
            while outcome.get().is_none() {
                if let Err(error) = writer.query(swap.replace('$', column)).await {
                    assert_eq!(error.code(), Some(1213), "{error}");
                }
            }
        };
        tokio::join!(changing, swapping).0.unwrap();
        outcome.into_inner().unwrap().unwrap_or_else(|error| panic!("{change}: {error}"));
    }
    cluster.synod("verify").await.ok();
    for member in cluster.members() {
        assert!(
            !cluster.output(store(member)).contains("Duplicate entry"),
            "member {member} has lost a build"
        );
    }
}

/// No write set names the values of a key that does not exist yet, so nothing else keeps these updates in their order.
#[tokio::test]
async fn writes_to_a_table_wait_for_each_other_while_it_gains_a_unique_key() {
    let cluster = mariadb(2).options(&["--lease", "5s"]).start().await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let (mut session, mut writer) = (cluster.connect(primary).await, cluster.connect(primary).await);
    let tables = "CREATE TABLE slow (id INT PRIMARY KEY, k INT); CREATE TABLE other LIKE slow;
        INSERT slow VALUES (1, 1), (2, 1000000); INSERT other SELECT * FROM slow";
    session.query(format!("{tables}; {PATIENT}")).await.unwrap();
    let mut are_ordered = async |table: &str| {
        let update = |id| format!("UPDATE {table} SET k = k + 1 WHERE id = {id}");
        let both = format!("{}; {}; SELECT synod_position()", update(1), update(2));
        let last = Position(ask(&mut writer, &both).await.parse().unwrap());
        let batch = cluster.admin(primary).subscribe(last.previous()).await.unwrap().next().await.unwrap();
        let payload = batch.txns().find(|it| it.position == last).unwrap().payload;
        matches!(Record::decode(payload), Ok(Record::WriteSet { depends_on, .. }) if depends_on == last.previous())
    };
    let writing = async {
        session.send("ALTER TABLE slow ADD UNIQUE (k)");
        session.flush().await.unwrap();
        cluster.wait_for_output(store(primary), "is being built").await;
        while are_ordered("other").await {}
        assert!(are_ordered("slow").await);
    };
    keeping_from_build(&cluster, cluster.others(primary)[0], writing).await;
    assert_eq!(answer(session).await, None);
}

/// The server takes no lock on `near` or `slow` for this deletion, which reaches them as an update.
#[tokio::test]
async fn no_cascade_reaches_a_build_that_allows_no_writes() {
    let cluster = mariadb(2).options(&["--lease", "5s"]).start().await;
    let mut writer = cluster.connect_primary().await;
    let tables = "CREATE TABLE root (id INT PRIMARY KEY); INSERT root VALUES (1);
        CREATE TABLE far (id INT PRIMARY KEY, k INT UNIQUE REFERENCES root (id) ON DELETE SET NULL); INSERT far VALUES (1, 1);
        CREATE TABLE near (id INT PRIMARY KEY, k INT UNIQUE REFERENCES far (k) ON UPDATE CASCADE); INSERT near VALUES (1, 1);
        CREATE TABLE slow (id INT PRIMARY KEY, k INT REFERENCES near (k) ON UPDATE CASCADE); INSERT slow VALUES (1, 1);
        SET lock_wait_timeout = 1";
    writer.query(tables).await.unwrap();
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let changes = ["FORCE, LOCK = SHARED", "ADD INDEX (k, id), LOCK = SHARED", "FORCE, ALGORITHM = COPY"];
    for (earlier, change) in changes.into_iter().enumerate() {
        let mut session = cluster.connect(primary).await;
        session.query(PATIENT).await.unwrap();
        let deleting = async {
            session.send(format!("ALTER TABLE slow {change}"));
            session.flush().await.unwrap();
            let builds = || cluster.output(store(primary)).matches("is being built").count();
            wait_until("the build", async || builds() > earlier).await;
            assert_eq!(error_of(&mut writer, "DELETE FROM root").await, Some(1205), "{change}");
        };
        keeping_from_build(&cluster, cluster.others(primary)[0], deleting).await;
        assert_eq!(answer(session).await, None);
    }
    writer.query("DELETE FROM root").await.unwrap();
    assert_eq!(ask(&mut writer, "SELECT COUNT(k) FROM slow").await, "0");
    cluster.synod("verify").await.ok();
}

/// Runs `work` while the owner's lock keeps a replica from building the table `slow`. It would close anybody else's session.
async fn keeping_from_build(cluster: &Cluster, replica: u8, work: impl Future<Output = ()>) {
    let owner = async |sql: &str| as_owner(cluster, replica, sql).await;
    cluster.connect(replica).await.query("SELECT id FROM slow").await.unwrap();
    let working = async {
        wait_until("the lock", async || owner("SELECT IS_FREE_LOCK('held')").await.stdout.trim() == "0")
            .await;
        work.await;
        owner("SET wsrep_sync_wait = 0; KILL IS_USED_LOCK('held'); DO GET_LOCK('held', 600), RELEASE_LOCK('held')").await.ok();
    };
    tokio::join!(owner("LOCK TABLES slow WRITE; DO GET_LOCK('held', 600), SLEEP(600)"), working);
}

#[tokio::test]
async fn a_standby_has_no_say_in_when_a_build_takes_effect() {
    let cluster = mariadb(2).options(&["--lease", "5s", "--standbys", "1"]).start().await;
    let mut session = cluster.connect_primary().await;
    session.query("CREATE TABLE slow (id INT PRIMARY KEY, k INT); INSERT slow VALUES (1, 1)").await.unwrap();
    cluster.wait_until_settled().await;
    let change = "SET max_statement_time = 60; ALTER TABLE slow ADD UNIQUE (k)";
    keeping_from_build(&cluster, 3, async { drop(session.query(change).await.unwrap()) }).await;
    assert!(definition(&cluster, 3, "slow").await.contains("UNIQUE"));
    assert!([1, 2].iter().any(|&member| cluster.output(store(member)).contains("is being built")));
}

/// The snapshot keeps the deleted row in the primary's table, which a replica would have purged.
#[tokio::test]
async fn a_table_whose_rows_are_all_deleted_needs_no_build() {
    let cluster = mariadb(1).options(&["--lease", "5s"]).start().await;
    let (mut session, mut reader) = (cluster.connect(1).await, cluster.connect(1).await);
    session
        .query("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE u LIKE t; INSERT t VALUES (1)")
        .await
        .unwrap();
    reader.query("BEGIN; SELECT * FROM u").await.unwrap();
    session.query(format!("{PATIENT}; DELETE FROM t; ALTER TABLE t FORCE")).await.unwrap();
    assert!(!cluster.output(store(1)).contains("is being built"));
}
