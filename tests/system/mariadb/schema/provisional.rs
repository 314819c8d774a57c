//! No applier runs a schema change that has no result, and nobody sees one.

use synod_config::{Access, User};
use synod_mariadb_server::Marker;
use synod_mysql_protocol::client::{Connection, Options};
use synod_runtime::Verdict;
use synod_types::Position;

use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::operations::backup::Place;
use crate::operations::runbook::disputes::wait_for_dispute;
use crate::support::*;

/// What the owner makes. A statement that got through would make or name something with `loot` in it.
const OBJECTS: &str =
    "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE gate LIKE t; CREATE TABLE mysql.secret LIKE t;
    CREATE TABLE parts (id INT PRIMARY KEY) PARTITION BY RANGE (id)
        (PARTITION p0 VALUES LESS THAN (10), PARTITION p1 VALUES LESS THAN (20));
    INSERT mysql.secret VALUES (25); CREATE ROLE dba; CREATE USER clerk; GRANT dba TO clerk;
    CREATE EVENT e ON SCHEDULE EVERY 1 DAY DISABLE DO DO 1; CREATE PROCEDURE mysql.p() DO 1";

/// One statement of each kind that is logged as text, for which a read-write user lacks the right. The server checks
/// that only after it has logged some of them.
const DENIED: &str = "CREATE DEFINER = clerk TRIGGER loot BEFORE INSERT ON t FOR EACH ROW DO 1
    CREATE DEFINER = clerk VIEW loot AS SELECT 1
    ALTER TABLE t RENAME TO mysql.loot
    ALTER TABLE parts CONVERT PARTITION p0 TO TABLE mysql.loot
    ALTER TABLE parts CONVERT TABLE mysql.secret TO PARTITION loot VALUES LESS THAN (30)
    ALTER EVENT e RENAME TO mysql.loot
    GRANT dba TO synod
    REVOKE dba FROM clerk
    GRANT PROXY ON synod TO loot IDENTIFIED BY 'x'
    CREATE TABLE mysql.loot (id INT PRIMARY KEY)
    CREATE INDEX loot ON mysql.secret (id)
    DROP INDEX `PRIMARY` ON mysql.secret
    ALTER TABLE mysql.secret ADD loot INT
    RENAME TABLE mysql.secret TO loot
    TRUNCATE mysql.secret
    DROP TABLE mysql.secret
    CREATE SEQUENCE mysql.loot NOCACHE
    ALTER SEQUENCE mysql.secret RESTART
    DROP SEQUENCE mysql.secret
    ANALYZE TABLE mysql.secret
    OPTIMIZE TABLE mysql.secret
    REPAIR TABLE mysql.secret
    FLUSH PRIVILEGES
    CREATE OR REPLACE DATABASE mysql
    ALTER DATABASE mysql COMMENT 'loot'
    DROP DATABASE mysql
    DROP VIEW mysql.user
    DROP TRIGGER mysql.loot
    CREATE DEFINER = clerk PROCEDURE loot() DO 1
    CREATE DEFINER = clerk FUNCTION loot() RETURNS INT RETURN 1
    CREATE DEFINER = clerk EVENT loot ON SCHEDULE EVERY 1 DAY DO DO 1
    DROP PROCEDURE mysql.p
    DROP EVENT mysql.loot
    CREATE USER loot
    ALTER USER clerk ACCOUNT LOCK
    RENAME USER clerk TO loot
    DROP USER clerk
    CREATE ROLE loot
    DROP ROLE dba
    SET PASSWORD FOR clerk = PASSWORD('loot')
    SET DEFAULT ROLE dba FOR clerk
    GRANT ALL ON *.* TO synod
    GRANT SELECT ON mysql.secret TO synod
    REVOKE ALL, GRANT OPTION FROM clerk
    CREATE FUNCTION loot RETURNS INTEGER SONAME 'libsynod_wsrep.so'
    INSTALL SONAME 'ha_blackhole'
    UNINSTALL SONAME 'ha_blackhole'
    CREATE SERVER loot FOREIGN DATA WRAPPER mysql OPTIONS (HOST 'loot')
    DROP SERVER loot";

/// All that those would change, as the owner sees it.
async fn state(cluster: &Cluster, member: u8) -> String {
    let all = "SELECT TABLE_SCHEMA, TABLE_NAME, COLUMN_NAME, COLUMN_KEY FROM information_schema.COLUMNS
            WHERE TABLE_SCHEMA IN ('synod', 'mysql') ORDER BY 1, 2, 3;
        SHOW CREATE TABLE parts; SHOW CREATE TABLE mysql.secret; SHOW CREATE DATABASE mysql; SELECT * FROM mysql.secret;
        SELECT TRIGGER_NAME FROM information_schema.TRIGGERS; SELECT db, name FROM mysql.event;
        SELECT db, name FROM mysql.proc; SELECT name FROM mysql.func; SELECT * FROM mysql.plugin; SELECT * FROM mysql.servers;
        SELECT User, Role FROM mysql.roles_mapping ORDER BY 1, 2;
        SHOW CREATE USER clerk; SHOW GRANTS FOR clerk; SELECT COUNT(*) FROM mysql.tables_priv WHERE User = 'synod';
        SELECT User, Super_priv FROM mysql.user WHERE User <> 'reader' ORDER BY 1, 2";
    wait_until("a strong read", async || {
        cluster.connect(member).await.query("SELECT id FROM gate").await.is_ok()
    })
    .await;
    // The member may change its role meanwhile, and lets no session in while it does.
    let look = async || {
        Some(as_owner(cluster, member, all).await)
            .filter(|it| !["ERROR 1040", "ERROR 1290"].iter().any(|code| it.stderr.contains(code)))
    };
    eventually("the member to serve", look).await.ok()
}

pub async fn position(session: &mut Connection) -> u64 {
    ask(session, "SELECT synod_position()").await.parse().unwrap()
}

/// Has the primary log `sql`, and get no further. A named pipe holds it where it marks the change as begun.
pub async fn hold(cluster: &Cluster, primary: u8, mut session: Connection, sql: &str) -> Connection {
    let change = Position(position(&mut session).await + 1);
    run("mkfifo", &[pipe(cluster, primary).to_str().unwrap()]).await.ok();
    session.send(sql);
    session.flush().await.unwrap();
    cluster
        .wait_for("the change to be chosen", |it| it.members.iter().all(|it| it.chosen >= Some(change)))
        .await;
    session
}

pub async fn approvals(cluster: &Cluster, member: u8) -> f64 {
    cluster.metric(store(member), "synod_mariadb_approvals_total").await
}

pub fn pipe(cluster: &Cluster, member: u8) -> std::path::PathBuf {
    cluster.data(store(member)).join("engine/synod-schema-change.draft")
}

pub async fn status_of(cluster: &Cluster, member: u8, id: &str) -> String {
    let question = format!("SELECT synod_txn_status('{id}')");
    let answer =
        async || Some(cluster.connect(member).await.query(&question).await.ok()?.text().remove(0).remove(0));
    eventually("an outcome", async || answer().await.filter(|it| it != "pending")).await
}

/// All that a binlog reader gets.
async fn binlog(cluster: &Cluster) -> Run {
    let port = cluster.ports.binlog().port();
    let login = format!("--no-defaults -h 127.0.0.1 -P {port} -u {USER} -p{PASSWORD}");
    let script = format!(
        "mariadb-binlog {login} -R --to-last-log $(mariadb {login} -N -e 'SHOW BINARY LOGS' | head -n 1 | cut -f 1)"
    );
    run("sh", &["-c", &script]).await
}

#[tokio::test]
async fn a_denied_statement_takes_effect_nowhere_even_if_its_primary_is_lost_before_its_result() {
    let (cluster, place) = (mariadb(3).create(), Place::folder());
    for member in cluster.members() {
        let reader = User { access: Access::ReadOnly, ..User::new("reader", PASSWORD) };
        cluster.edit(member, |config| config.users.push(reader));
    }
    cluster.synod("up").await.ok();
    cluster.write("CREATE DATABASE IF NOT EXISTS synod").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    as_owner(&cluster, primary, OBJECTS).await.ok();
    let before = state(&cluster, primary).await;
    place.back_up(&cluster).await;
    let _archiver = place.follow(&cluster).await;

    let (mut logged, approved) = (Vec::new(), approvals(&cluster, primary).await);
    for user in [USER, "reader"] {
        let mut session =
            Connection::open(&Options { user: user.into(), ..cluster.options(primary) }).await.unwrap();
        for sql in DENIED.lines().map(str::trim) {
            let start = position(&mut session).await;
            assert!(error_of(&mut session, sql).await.is_some(), "{sql}");
            // The others never reach the log, so no failover can matter to them.
            if position(&mut session).await > start && !logged.iter().any(|(_, it)| *it == sql) {
                logged.push((user, sql));
            }
        }
    }
    assert_eq!(approvals(&cluster, primary).await, approved, "a successor could have run one");
    assert!(logged.len() >= 2, "the server now checks nearly all of them first: {logged:?}");

    for (user, sql) in logged {
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        let mut session =
            Connection::open(&Options { user: user.into(), ..cluster.options(primary) }).await.unwrap();
        let id = ask(&mut session, "SELECT synod_txn_id()").await;
        let _held = hold(&cluster, primary, session, sql).await;
        cluster.kill(store(primary));
        std::fs::remove_file(pipe(&cluster, primary)).unwrap();
        let status = status_of(&cluster, cluster.others(primary)[0], &id).await;
        cluster.write("REPLACE gate VALUES (1)").await;
        cluster.spawn(store(primary));
        assert_eq!(state(&cluster, cluster.primary().await).await, before, "{sql}");
        assert_eq!([status, status_of(&cluster, primary, &id).await], ["void"; 2], "{sql}");
        assert_eq!(cluster.synod(&format!("txn {id}")).await.ok().trim(), "void", "{sql}");
    }

    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    for member in cluster.members() {
        assert_eq!(state(&cluster, member).await, before, "member {member}");
    }
    cluster.write("CREATE DATABASE last").await;
    let stream = binlog(&cluster).await.ok();
    assert!(stream.contains("CREATE DATABASE last"));
    assert!(!["loot", "dba TO synod", "REVOKE dba"].iter().any(|it| stream.contains(it)), "{stream}");
    place.catch_up(&cluster).await;
    assert_eq!(state(&place.restore(1, "").await, 1).await, before, "the restore");
}

/// Asks the command about a void change before and after the log is trimmed. Returns the change's ID.
async fn ask_about_a_void_change(cluster: &Cluster) -> String {
    cluster.write("CREATE TABLE filling (id INT AUTO_INCREMENT PRIMARY KEY, memo LONGBLOB)").await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut session = cluster.connect(primary).await;
    let kept = ask(&mut session, "SELECT synod_txn_id()").await;
    session.query("CREATE TABLE kept (id INT PRIMARY KEY)").await.unwrap();
    let (lost, change) = (ask(&mut session, "SELECT synod_txn_id()").await, position(&mut session).await + 1);
    let _held = hold(cluster, primary, session, "CREATE TABLE lost (id INT PRIMARY KEY)").await;
    let outcome = async |id: &str, wait: &str| cluster.synod(&format!("txn {id} --wait {wait}")).await.stdout;
    assert_eq!(outcome(&lost, "1s").await, "pending\n");
    cluster.kill(store(primary));
    std::fs::remove_file(pipe(cluster, primary)).unwrap();
    cluster.spawn(store(primary));
    cluster.write("INSERT filling VALUES ()").await;
    assert_eq!([outcome(&kept, "60s").await, outcome(&lost, "60s").await], ["committed\n", "void\n"]);

    for member in cluster.members() {
        wait_until("the log to be trimmed", async || {
            cluster.write("INSERT filling (memo) VALUES (REPEAT('x', 200000))").await;
            let mut log = cluster.admin(member).subscribe(Position(change)).await.unwrap();
            matches!(log.next().await, Err(synod_client::Error::Trimmed { .. }))
        })
        .await;
    }
    cluster.wait_until_settled().await;
    assert_eq!([outcome(&kept, "60s").await, outcome(&lost, "60s").await], ["committed\n", "void\n"]);
    lost
}

#[tokio::test]
async fn the_command_knows_a_void_change_before_and_after_the_log_is_trimmed() {
    let cluster = mariadb(3).trimming().start().await;
    let id = ask_about_a_void_change(&cluster).await;
    cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
    assert_eq!(
        cluster.synod(&format!("txn {id} --wait 1s")).await.stdout,
        "pending\n",
        "with no store to ask"
    );
}

/// The primary cannot read a table of the server's, so it cannot tell that the statement has changed none.
#[tokio::test]
async fn a_denial_is_void_even_if_the_primary_cannot_tell_what_it_has_changed() {
    let cluster = mariadb(3).start().await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    as_owner(&cluster, primary, OBJECTS).await.ok();
    let before = state(&cluster, primary).await;
    std::fs::write(cluster.data(store(primary)).join("engine/mysql/servers.frm"), "").unwrap();
    as_owner(&cluster, primary, "FLUSH LOCAL TABLES mysql.servers").await.ok();
    let denied = "ALTER EVENT e RENAME TO mysql.loot";
    error_of(&mut cluster.connect(primary).await, denied).await;
    for member in cluster.others(primary) {
        assert_eq!(state(&cluster, member).await, before, "member {member}");
    }
}

/// Keeps the primary's approvals from the other stores, so that a change which loses it is void.
pub fn withhold_approvals(cluster: &Cluster, primary: u8) {
    cluster.others(primary).into_iter().for_each(|other| cluster.link(Link::Store(primary, other)).cut());
}

/// The primary is cut off inside a `RENAME`, and finishes it afterwards. Returns the change's ID and position.
async fn finish_too_late(cluster: &Cluster, primary: u8) -> (String, Position) {
    let (mut session, mut reader) = (cluster.connect(primary).await, cluster.connect(primary).await);
    let mut watcher = cluster.connect(primary).await;
    let change = Position(position(&mut session).await + 1);
    let id = ask(&mut session, "SELECT synod_txn_id()").await;
    watcher.query("DO GET_LOCK('go', 0)").await.unwrap();
    let locking =
        as_owner(cluster, primary, "LOCK TABLES t READ; DO GET_LOCK('held', 0), GET_LOCK('go', 60)");
    let cutting = async {
        wait_until("the lock", async || ask(&mut watcher, "SELECT IS_FREE_LOCK('held')").await == "0").await;
        // The change locks the new name first. So the read is confirmed now, and goes on as soon as the change has ended.
        session.send("RENAME TABLE t TO moved");
        session.flush().await.unwrap();
        let peek = "SET STATEMENT lock_wait_timeout = 0 FOR SELECT * FROM moved";
        wait_until("the change's lock", async || error_of(&mut watcher, peek).await == Some(1205)).await;
        reader.send("SELECT COUNT(*) FROM moved");
        reader.flush().await.unwrap();
        let waiting = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE STATE LIKE '%metadata lock' AND INFO LIKE 'SELECT%'";
        wait_until("the read to wait", async || ask(&mut watcher, waiting).await == "1").await;
        cluster.isolate(primary);
        drop(watcher);
    };
    tokio::join!(locking, cutting);
    let answer = reader.receive().await.ok().map(|it| it.error.map(|error| error.code));
    assert_ne!(answer, Some(None), "a strong read has seen the change");
    let answer = session.receive().await.ok().map(|it| it.error.map(|error| error.code));
    assert!(matches!(answer, None | Some(Some(1180))), "{answer:?}");
    let weak = session.query("SET STATEMENT wsrep_sync_wait = 0 FOR SELECT COUNT(*) FROM moved").await;
    assert!(weak.is_err(), "the sender has seen its change");
    (id, change)
}

const TABLES: &str = "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE gate LIKE t; INSERT t VALUES (1)";

#[tokio::test]
async fn no_strong_read_sees_a_change_that_is_then_void_and_its_primary_is_rebuilt() {
    let cluster = mariadb(3).proxied().start().await;
    cluster.write(TABLES).await;
    let holder = cluster.wait_until_settled().await.primary.unwrap().get();
    withhold_approvals(&cluster, holder);
    let (id, _) = finish_too_late(&cluster, holder).await;
    let heir = cluster.primary_other_than(holder).await;
    cluster.write("REPLACE t VALUES (2)").await;
    // One store that is past the result is enough.
    let third = cluster.others(holder).into_iter().find(|&it| it != heir).unwrap();
    cluster.kill(store(third));
    cluster.heal();
    cluster.wait_for_output(store(holder), "rebuilding them").await;
    cluster.spawn(store(third));
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT COUNT(*) FROM t").await, "2");
        assert_eq!(status_of(&cluster, member, &id).await, "void");
    }
    cluster.synod("verify").await.ok();
}

/// `sql` waits for the owner's lock until its primary has been cut off, and then succeeds. Returns its ID.
async fn succeed_too_late(cluster: &Cluster, holder: u8, sql: &str) -> String {
    withhold_approvals(cluster, holder);
    let (mut session, mut watcher) = (cluster.connect(holder).await, cluster.connect(holder).await);
    let change = Position(position(&mut session).await + 1);
    let id = ask(&mut session, "SELECT synod_txn_id()").await;
    let marker = || Marker::read(&cluster.data(store(holder)).join("engine")).unwrap();
    let finished = async || cluster.metric(store(holder), "synod_mariadb_schema_changes_total").await;
    let before = finished().await;
    watcher.query("DO GET_LOCK('go', 0)").await.unwrap();
    let locking = as_owner(cluster, holder, "LOCK TABLES t READ; DO GET_LOCK('held', 0), GET_LOCK('go', 60)");
    let cutting = async {
        wait_until("the lock", async || ask(&mut watcher, "SELECT IS_FREE_LOCK('held')").await == "0").await;
        session.send(sql);
        session.flush().await.unwrap();
        wait_until("the change to begin", async || marker() == Some(Marker::Started(change))).await;
        cluster.isolate(holder);
        drop(watcher);
    };
    tokio::join!(locking, cutting);
    assert!(!session.receive().await.is_ok_and(|it| it.error.is_none()), "{sql} was acknowledged");
    let has_succeeded = async || matches!(marker(), Some(Marker::Finished(at, errors, ..)) if at == change && errors.is_empty());
    wait_until("the change to succeed", has_succeeded).await;
    wait_until("its position to be durable", async || finished().await > before).await;
    cluster.primary_other_than(holder).await;
    cluster.write("REPLACE gate VALUES (1)").await;
    id
}

#[tokio::test]
async fn a_primary_keeps_its_rows_if_its_void_change_has_changed_nothing() {
    let cluster = mariadb(3).proxied().start().await;
    cluster.write(TABLES).await;
    // The last one changes no definition either, but it does change rows.
    for (sql, crashes, is_idle) in [
        ("OPTIMIZE TABLE t", false, true),
        ("OPTIMIZE TABLE t", true, true),
        ("DROP VIEW IF EXISTS t", false, true),
        ("TRUNCATE t", false, false),
    ] {
        let holder = cluster.wait_until_settled().await.primary.unwrap().get();
        let id = succeed_too_late(&cluster, holder, sql).await;
        if crashes {
            cluster.kill(store(holder));
            cluster.spawn(store(holder));
        }
        cluster.heal();
        cluster.wait_until_settled().await;
        assert_eq!(!cluster.output(store(holder)).contains("rebuilding them"), is_idle, "{sql}");
        for member in cluster.members() {
            assert_eq!(status_of(&cluster, member, &id).await, "void", "{sql}");
            assert_eq!(ask(&mut cluster.connect(member).await, "SELECT COUNT(*) FROM t").await, "1");
        }
    }
    cluster.synod("verify").await.ok();
}

/// No digest shows such a table. The setting is put back within a second, so it may take several tries to make one.
#[tokio::test]
async fn a_new_table_without_a_file_of_its_own_counts_as_a_change() {
    let cluster = mariadb(1).start().await;
    cluster.write(TABLES).await;
    let rows = cluster.data(store(1)).join("engine");
    let making =
        "DROP TABLE IF EXISTS made; SET GLOBAL innodb_file_per_table = OFF; CREATE TABLE made LIKE t";
    wait_until("a table without a file", async || {
        as_owner(&cluster, 1, making).await.ok();
        !rows.join("synod/made.ibd").exists()
    })
    .await;
    let marker = Marker::read(&rows).unwrap();
    assert!(
        matches!(marker, Some(Marker::Finished(.., None))),
        "it would be kept if it were void: {marker:?}"
    );
}

/// Answers on the owner's socket are not held back.
#[tokio::test]
async fn a_restarted_member_does_not_call_a_change_committed_that_has_no_result() {
    let cluster = mariadb(3).proxied().start().await;
    cluster.write(TABLES).await;
    let holder = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut session = cluster.connect(holder).await;
    let paid = ask(&mut session, "SELECT synod_txn_id()").await;
    session.query("INSERT t VALUES (2)").await.unwrap();
    let id = succeed_too_late(&cluster, holder, "TRUNCATE t").await;
    assert_eq!(status_of(&cluster, cluster.others(holder)[0], &id).await, "void");
    cluster.kill(store(holder));
    cluster.spawn(store(holder));
    let question =
        format!("SET wsrep_sync_wait = 0; SELECT synod_txn_status('{paid}'), synod_txn_status('{id}')");
    let answer = async || {
        Some(as_owner(&cluster, holder, &question).await).filter(|it| it.stdout.starts_with("committed"))
    };
    assert_eq!(eventually("an answer", answer).await.stdout, "committed\tpending\n");
}

#[tokio::test]
async fn a_primary_that_is_cut_off_in_a_change_keeps_its_rows() {
    let cluster = mariadb(3).proxied().start().await;
    cluster.write(TABLES).await;
    let holder = cluster.wait_until_settled().await.primary.unwrap().get();
    finish_too_late(&cluster, holder).await;
    cluster.primary_other_than(holder).await;
    cluster.write("REPLACE gate VALUES (1)").await;
    cluster.heal();
    cluster.wait_until_settled().await;
    assert!(
        !cluster.output(store(holder)).contains("rebuilding them"),
        "a cut link has cost the primary its rows"
    );
}

#[tokio::test]
async fn a_member_that_lags_copies_a_change_whose_void_result_is_overruled_and_does_not_run_it() {
    let cluster = mariadb(3).proxied().start().await;
    cluster.write(TABLES).await;
    let holder = cluster.wait_until_settled().await.primary.unwrap().get();
    let place = Place::folder();
    place.back_up(&cluster).await;
    let [heir, lagging] = cluster.others(holder)[..] else { unreachable!() };
    cluster.stop(store(lagging)).await;
    withhold_approvals(&cluster, holder);
    let (id, change) = finish_too_late(&cluster, holder).await;
    cluster.primary_other_than(holder).await;
    cluster.write("REPLACE gate VALUES (1)").await;
    let result = change.next();
    cluster
        .synod(&format!("dispute void {result} --without-dispute --yes"))
        .await
        .fails(1, "no store crashes on it");
    cluster.kill(store(heir));
    cluster.heal();
    wait_for_dispute(&cluster, result, |it| it.verdict == Verdict::Open).await;
    cluster.synod(&format!("dispute void {result} --yes")).await.ok();
    cluster.write("REPLACE moved VALUES (2)").await;

    [heir, lagging].into_iter().for_each(|member| cluster.spawn(store(member)));
    cluster.wait_until_settled().await;
    assert!(cluster.output(store(lagging)).contains("may not be run"));
    assert_eq!(ask(&mut cluster.connect(lagging).await, "SELECT COUNT(*) FROM moved").await, "2");
    cluster.synod("verify").await.ok();
    assert_eq!(cluster.synod(&format!("txn {id}")).await.ok(), "committed\n");
    assert_eq!(status_of(&cluster, heir, &id).await, "committed");

    // These have no rows to copy, so they stop.
    let stream = binlog(&cluster).await;
    assert!(
        stream.code != Some(0) && stream.stdout.contains("gate") && !stream.stdout.contains("moved"),
        "{stream:?}"
    );
    let _archiver = place.follow(&cluster).await;
    place.try_restore(1, "").await.1.fails(1, "may not be run");
}

#[tokio::test]
async fn a_planned_stop_in_a_stream_of_changes_costs_no_rows() {
    let cluster = mariadb(3).start().await;
    cluster.write(TABLES).await;
    for _ in 0..3 {
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        let mut session = cluster.connect(primary).await;
        let changes = async || cluster.metric(store(primary), "synod_mariadb_schema_changes_total").await;
        let enough = changes().await + 3.0;
        session.send("RENAME TABLE t TO swap, gate TO t, swap TO gate;".repeat(1000));
        session.flush().await.unwrap();
        wait_until("the stream to be under way", async || changes().await >= enough).await;
        assert!(cluster.stop(store(primary)).await.success());
        cluster.spawn(store(primary));
    }
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    assert!(
        cluster.members().into_iter().all(|it| !cluster.output(store(it)).contains("has taken effect here"))
    );
}
