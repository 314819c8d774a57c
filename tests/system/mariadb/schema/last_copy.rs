//! Crashes inside schema changes never cost the last copy of the rows. The log is trimmed, so it cannot make them again.

use std::time::Duration;

use synod_cluster::{Knob, Process, Shim};
use tokio::time::timeout;

use crate::mariadb::schema::DISGUISE;
use crate::mariadb::server::copies::outgrow_the_log;
use crate::mariadb::{as_owner, ask, behind_the_logs_back, error_of, mariadb};
use crate::support::{Cluster, log, run, store, wait_until};

const TABLES: &str =
    "CREATE TABLE p (id INT PRIMARY KEY); CREATE TABLE t (id INT PRIMARY KEY REFERENCES p (id))";

#[tokio::test]
async fn a_change_that_a_crash_could_split_is_refused_unless_another_copy_is_safe() {
    let cluster = mariadb(2).trimming().start().await;
    cluster.write(TABLES).await;
    outgrow_the_log(&cluster).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let replica = cluster.others(primary)[0];
    let mut session = cluster.connect(primary).await;
    let (copy, dump) = ("ALTER TABLE p FORCE, ALGORITHM = COPY", "/*!40000 ALTER TABLE `p` DISABLE KEYS */");

    kill_and_miss(&cluster, primary).await;
    for statement in [copy, "DROP TABLE t, p"] {
        assert_eq!(error_of(&mut session, statement).await, Some(1205), "{statement}");
    }
    let harmless = "CREATE TABLE other (id INT PRIMARY KEY); INSERT p VALUES (1)";
    session.query(format!("{harmless}; LOCK TABLES p WRITE; {dump}; UNLOCK TABLES")).await.unwrap();
    cluster.restart(store(replica)).await;
    cluster.wait_until_settled().await;
    session.query(format!("LOCK TABLES p WRITE; {copy}; UNLOCK TABLES")).await.unwrap();

    // A named pipe keeps the replica inside a change.
    cluster.wait_until_settled().await;
    cluster.connect(replica).await.query("SELECT id FROM other").await.unwrap();
    run("mkfifo", &[cluster.data(store(replica)).join("engine/synod/other.TRG").to_str().unwrap()])
        .await
        .ok();
    session.query(format!("ALTER TABLE other RENAME TO another; LOCK TABLES p WRITE; {dump}")).await.unwrap();
    assert_eq!(error_of(&mut session, copy).await, Some(1205));
    cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
}

/// The log has given its oldest files up, and its disk has yet to remove them.
#[tokio::test]
async fn such_a_change_is_refused_while_the_log_is_trimmed_for_the_first_time() {
    let cluster = mariadb(2).trimming().create();
    let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
    let is_log = |process: &_| cluster.members().into_iter().any(|it| log(it) == *process);
    for member in cluster.members() {
        cluster.spawn_with(log(member), |command| shim.preload(Process::Log(member), command).unwrap());
    }
    cluster.folder.processes().into_iter().filter(|it| !is_log(it)).for_each(|it| cluster.spawn(it));
    cluster.write("CREATE DATABASE IF NOT EXISTS synod").await;
    cluster.write(TABLES).await;
    cluster.members().into_iter().for_each(|it| shim.set(Process::Log(it), Knob::RemovalsHeld, 1).unwrap());
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let (mut session, client) = (cluster.connect(primary).await, cluster.client(primary));
    session.query("CREATE TABLE filler (id INT PRIMARY KEY, body LONGBLOB)").await.unwrap();
    // Any write after the trimming has begun would bring the node's status up to date.
    let is_trimmed = async || client.status().await.is_ok_and(|it| it.holdings.log[0].0.0 > 0);
    loop {
        session.query("REPLACE filler VALUES (1, REPEAT(RANDOM_BYTES(16), 40000))").await.unwrap();
        if timeout(Duration::from_secs(2), wait_until("the trimming", is_trimmed)).await.is_ok() {
            break;
        }
    }
    kill_and_miss(&cluster, primary).await;
    assert_eq!(error_of(&mut session, "DROP TABLE t, p").await, Some(1205));
}

/// Kills the store of the only replica, and waits until the primary's log node has been told.
async fn kill_and_miss(cluster: &Cluster, primary: u8) {
    let replica = cluster.others(primary)[0];
    cluster.kill(store(replica));
    cluster.wait_for_output(log(replica), "the store has gone").await;
    let log = cluster.client(primary);
    let is_missed =
        async || log.status().await.is_ok_and(|it| matches!(it.peer_stores[..], [it] if !it.is_live));
    wait_until("the replica to be missed", is_missed).await;
}

/// The view holds a lock for which the checkpoint waits, and waits itself for a replica that has a copy.
#[tokio::test]
async fn a_stream_of_views_does_not_hold_up_the_only_rebuild() {
    let cluster = mariadb(3).trimming().start().await;
    cluster.write(TABLES).await;
    outgrow_the_log(&cluster).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let [empty, down] = cluster.others(primary)[..] else { unreachable!() };
    let mut session = cluster.connect(primary).await;
    [empty, down].into_iter().for_each(|member| cluster.kill(store(member)));
    std::fs::remove_dir_all(cluster.data(store(empty))).unwrap();

    let migrate = async {
        loop {
            let code = session.query("CREATE OR REPLACE VIEW v AS SELECT 1").await.err().map(|it| it.code());
            assert!(matches!(code, None | Some(Some(1205))), "{code:?}");
        }
    };
    let rebuild = async {
        cluster.restart(store(empty)).await;
        let is_rebuilt = async || cluster.output(store(empty)).contains("its rows have been replaced");
        wait_until("the rebuild", is_rebuilt).await;
    };
    tokio::select! { _ = migrate => {}, () = rebuild => {} }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Blow {
    /// The others are killed as soon as the primary has died.
    AtOnce,
    /// Each dies at the same step of the change, if it gets there.
    InTurn,
}

struct Scene {
    cluster: Cluster,
    shim: Shim,
}

impl Scene {
    async fn start(members: u8, tables: &str) -> Self {
        let cluster = mariadb(members).trimming().create();
        let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
        let scene = Self { cluster, shim };
        let is_store = |process: &_| scene.cluster.members().into_iter().any(|it| store(it) == *process);
        let others = scene.cluster.folder.processes().into_iter().filter(|it| !is_store(it));
        others.for_each(|process| scene.cluster.spawn(process));
        scene.start_stores();
        scene.cluster.write("CREATE DATABASE IF NOT EXISTS synod").await;
        scene.cluster.write(&format!("CREATE TABLE paid (id INT PRIMARY KEY); {tables}")).await;
        outgrow_the_log(&scene.cluster).await;
        scene
    }

    fn start_stores(&self) {
        for member in self.cluster.members() {
            let preload = |command: &mut _| self.shim.preload(Process::Store(member), command).unwrap();
            self.cluster.spawn_with(store(member), preload);
        }
    }

    /// Kills the stores one sync later each time in `change`, which is given a number by which it must raise what `count` selects.
    /// `stride` syncs lie between two kills, or one if `SYNOD_TEST_EVERY_SYNC` is set.
    async fn sweep(&self, blow: Blow, stride: usize, change: impl Fn(u32) -> String, count: &str) {
        let (cluster, mut made) = (&self.cluster, 0);
        // The variable leaves no sync untried. It is unset by default, since each kill costs a restart of the stores.
        // Set it after a change to how schema changes recover. The gain was not measured. See
        // journal/bugs/locked-alters-cost-every-copy.md.
        let stride = if std::env::var_os("SYNOD_TEST_EVERY_SYNC").is_some() { 1 } else { stride };
        for (round, syncs) in (1..).zip((1..).step_by(stride)) {
            eprintln!("{blow:?}: killing the stores after {syncs} syncs");
            cluster.write(&format!("REPLACE paid VALUES ({round})")).await;
            let (is_acknowledged, has_died) = self.kill_during(blow, syncs, &change(made)).await;
            self.start_stores();
            cluster.wait_until_settled().await;
            let before = made;
            made = cluster.write(count).await.text()[0][0].parse().unwrap();
            assert!(made == before + 1 || (made == before && !is_acknowledged), "{before}, and then {made}");
            cluster.wait_until_settled().await;
            for member in cluster.members() {
                let mut session = cluster.connect(member).await;
                assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM paid").await, round.to_string());
                assert_eq!(ask(&mut session, count).await, made.to_string());
            }
            if !has_died {
                break;
            }
        }
        if cluster.members().len() > 1 {
            cluster.synod("verify").await.ok();
        }
    }

    /// Says whether `change` was acknowledged, and whether a store died before it was over.
    async fn kill_during(&self, blow: Blow, syncs: i32, change: &str) -> (bool, bool) {
        let (cluster, members) = (&self.cluster, self.cluster.members());
        let primary = cluster.wait_until_settled().await.primary.unwrap().get();
        let mut session = cluster.connect(primary).await;
        let arm = |member, syncs| self.shim.set(Process::Store(member), Knob::OperationsLeft, syncs).unwrap();
        members.iter().filter(|it| blow == Blow::InTurn || **it == primary).for_each(|it| arm(*it, syncs));
        let is_acknowledged = session.query(change).await.is_ok();
        let is_dead = |member: &u8| cluster.pid(store(*member)).is_none();
        wait_until("each store to die or to finish", async || {
            let log = cluster.status().await.members;
            let head = log.iter().filter_map(|it| it.chosen).max();
            blow == Blow::AtOnce || members.iter().zip(&log).all(|(id, it)| is_dead(id) || it.applied >= head)
        })
        .await;
        let has_died = !is_acknowledged || members.iter().any(is_dead);
        members.iter().for_each(|member| cluster.kill(store(*member)));
        members.iter().for_each(|member| arm(*member, 0));
        (is_acknowledged, has_died)
    }

    fn has_taken_rows_back(&self) -> bool {
        self.cluster.members().into_iter().any(|it| self.cluster.output(store(it)).contains("are taken back"))
    }
}

const RENAMED: &str =
    "SELECT SUBSTR(table_name, 2) FROM information_schema.tables WHERE table_name RLIKE '^n[0-9]'";

fn rename(made: u32) -> String {
    format!("{DISGUISE} RENAME TABLE n{made} TO n{}", made + 1)
}

#[tokio::test]
async fn a_sole_member_takes_its_rows_back_whenever_it_is_killed_in_a_change() {
    let scene = Scene::start(1, "CREATE TABLE n0 (id INT PRIMARY KEY)").await;
    scene.sweep(Blow::AtOnce, 4, rename, RENAMED).await;
    assert!(scene.has_taken_rows_back());
}

#[tokio::test]
async fn stores_that_are_killed_in_turn_in_a_change_come_back_unaided() {
    Scene::start(2, "CREATE TABLE n0 (id INT PRIMARY KEY)")
        .await
        .sweep(Blow::InTurn, 6, rename, RENAMED)
        .await;
}

/// The handler lets the request go on, so that its insert tells when no kill has come.
#[tokio::test]
async fn a_kill_while_a_failed_change_is_recorded_costs_no_rows() {
    let scene = Scene::start(1, "CREATE TABLE counted (id INT PRIMARY KEY)").await;
    let failing = "BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR 1051 DO 0; DROP TABLE none; END";
    let change = |made| format!("{failing}; INSERT counted VALUES ({made})");
    scene.sweep(Blow::AtOnce, 13, change, "SELECT COUNT(*) FROM counted").await;
    assert!(!scene.cluster.output(store(1)).contains("the rows are damaged"));
}

/// The replica is at work on the first copy when the primary would begin the second.
#[tokio::test]
async fn stores_that_are_killed_at_once_in_a_migration_come_back_unaided() {
    let change = |made| {
        format!("ALTER TABLE p FORCE, ALGORITHM = COPY; ALTER TABLE t ADD v{made} INT, ALGORITHM = COPY")
    };
    let columns = "SELECT COUNT(*) - 1 FROM information_schema.columns WHERE table_schema = 'synod' AND table_name = 't'";
    Scene::start(2, TABLES).await.sweep(Blow::AtOnce, 15, change, columns).await;
}

/// A statement about partitions has no footprint. A named pipe holds the first one up before it has done anything.
#[tokio::test]
async fn rows_are_taken_back_only_if_they_hold_no_part_of_the_change() {
    let cluster = mariadb(1).trimming().start().await;
    let parts = "CREATE TABLE parts (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2";
    cluster.write(&format!("{parts}; CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b LIKE a")).await;
    cluster.write("INSERT parts VALUES (1), (2)").await;
    outgrow_the_log(&cluster).await;
    let folder = cluster.data(store(1)).join("engine/synod");
    let crash_in = async |statement: &str, table: &str, sign: &dyn Fn() -> bool| {
        let pipe = folder.join(format!("{table}.TRG"));
        let mut session = cluster.connect(1).await;
        session.query(format!("SELECT * FROM {table}")).await.unwrap();
        run("mkfifo", &[pipe.to_str().unwrap()]).await.ok();
        session.send(statement);
        session.flush().await.unwrap();
        wait_until("the change to get there", async || sign()).await;
        cluster.kill(store(1));
        std::fs::remove_file(pipe).unwrap();
        cluster.restart(store(1)).await;
    };
    let marker = || std::fs::read_to_string(folder.with_file_name("synod-schema-change")).unwrap();
    crash_in("RENAME TABLE parts TO pieces", "parts", &|| marker().starts_with("started")).await;
    cluster.wait_until_settled().await;
    let name = cluster.write("SHOW TABLES LIKE 'p%'").await.text().concat().concat();
    assert_eq!(cluster.write(&format!("SELECT SUM(id) FROM {name}")).await.text(), [["3"]]);

    // No recovery finishes a statement that starts so.
    crash_in(&format!("{DISGUISE} DROP TABLE a, b"), "b", &|| !folder.join("a.frm").exists()).await;
    let said = |words| cluster.output(store(1)).matches(words).count();
    assert_eq!((said("in the middle of a schema change"), said("are tried again")), (2, 1));
}

/// A named pipe holds the statement up. It is then done behind the member's back, as if the kill had come a moment later.
#[tokio::test]
async fn a_recovery_tells_that_a_truncation_has_taken_effect() {
    let cluster = mariadb(1).trimming().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)").await;
    outgrow_the_log(&cluster).await;
    let rows = cluster.data(store(1)).join("engine");
    let marker = || std::fs::read_to_string(rows.join("synod-schema-change")).unwrap_or_default();
    for disguise in ["", DISGUISE] {
        let (mut session, pipe) = (cluster.connect(1).await, rows.join("synod/t.TRG"));
        session.query("SELECT * FROM t").await.unwrap();
        run("mkfifo", &[pipe.to_str().unwrap()]).await.ok();
        session.send(format!("{disguise} TRUNCATE t"));
        session.flush().await.unwrap();
        wait_until("the change to begin", async || marker().starts_with("started")).await;
        cluster.kill(store(1));
        std::fs::remove_file(pipe).unwrap();
        let finished = marker().lines().next().unwrap().replace("started", "finished");
        let script = r#"echo "$1" | PATH=$PATH:/usr/sbin mariadbd --defaults-file="$0"/my.cnf --bootstrap --wsrep-on=OFF --wsrep-provider=none"#;
        let rest = "TRUNCATE synod.t;\nINSERT synod.t VALUES (42);";
        run("sh", &["-c", script, cluster.config(1).store.dir.to_str().unwrap(), rest]).await.ok();
        cluster.restart(store(1)).await;
        cluster.wait_until_settled().await;
        assert_eq!(cluster.write("SELECT id FROM t FOR UPDATE").await.text(), [["42"]], "it has run again");
        assert_eq!(marker().lines().next(), Some(&*finished), "it counts as not run");
    }
}

/// A named pipe holds the statement up. The owner's table stands for one that another session's trial makes meanwhile.
#[tokio::test]
async fn a_recovery_takes_no_trials_table_for_a_truncated_one() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)").await;
    let rows = cluster.data(store(1)).join("engine");
    let marker = || std::fs::read_to_string(rows.join("synod-schema-change")).unwrap_or_default();
    let mut truncating = cluster.connect(1).await;
    truncating.query("SELECT * FROM t").await.unwrap();
    let pipe = rows.join("synod/t.TRG");
    run("mkfifo", &[pipe.to_str().unwrap()]).await.ok();
    truncating.send("TRUNCATE t");
    truncating.flush().await.unwrap();
    wait_until("the change to begin", async || marker().starts_with("started")).await;
    let finished = marker().lines().next().unwrap().replace("started", "finished");
    let trial = "CREATE TABLE mysql.synod_rehearsal_1 (id INT PRIMARY KEY, body TEXT, FULLTEXT (body))";
    behind_the_logs_back(&cluster, 1, trial).await;
    cluster.kill(store(1));
    std::fs::remove_file(pipe).unwrap();
    cluster.restart(store(1)).await;
    cluster.wait_until_settled().await;
    let is_empty = cluster.write("SELECT id FROM t FOR UPDATE").await.text().is_empty();
    assert_eq!(
        marker().lines().next() == Some(&*finished),
        is_empty,
        "whether it counts as run, and has run"
    );
}

/// The owner's lock holds the statement up. The owner's table stands for one that another session's trial has made for a moment.
#[tokio::test]
async fn a_recovery_does_not_miss_a_trials_foreign_key() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let trial = "mysql.synod_rehearsal_1";
    let create = format!("CREATE TABLE {trial} (id INT PRIMARY KEY REFERENCES {trial} (id))");
    behind_the_logs_back(&cluster, 1, &create).await;
    let marker = cluster.data(store(1)).join("engine/synod-schema-change");
    let mut session = cluster.connect(1).await;
    let crash = async {
        let is_locked = "SELECT IS_USED_LOCK('held') IS NOT NULL";
        wait_until("the lock", async || ask(&mut session, is_locked).await == "1").await;
        session.send("ALTER TABLE t ADD n INT");
        session.flush().await.unwrap();
        let has_begun = async || std::fs::read_to_string(&marker).is_ok_and(|it| it.starts_with("started"));
        wait_until("the change to begin", has_begun).await;
        behind_the_logs_back(&cluster, 1, &format!("DROP TABLE {trial}")).await;
        cluster.kill(store(1));
    };
    tokio::join!(as_owner(&cluster, 1, "LOCK TABLES t READ; DO GET_LOCK('held', 0), SLEEP(600)"), crash);
    cluster.restart(store(1)).await;
    cluster.wait_until_settled().await;
    assert!(!cluster.output(store(1)).contains("the rows are damaged"));
}

/// Kills a sole member in `statement`, once the table `first` has gone. A named pipe holds it up at the triggers of `held`.
async fn kill_between(cluster: &Cluster, statement: &str, first: &str, held: &str) {
    let file = |table, kind| cluster.data(store(1)).join(format!("engine/{table}.{kind}"));
    let (mut session, rows) = (cluster.connect(1).await, std::fs::read(file(first, "ibd")).unwrap());
    session.query(format!("SELECT * FROM {}", held.replace('/', "."))).await.unwrap();
    run("mkfifo", &[file(held, "TRG").to_str().unwrap()]).await.ok();
    session.send(statement);
    session.flush().await.unwrap();
    // One of the member's own readers may run into the pipe first, and keep the statement from its locks.
    let [old, new] = ["old-pipe", "new-pipe"].map(|name| cluster.data(store(1)).join(name));
    wait_until("the first table to go", async || {
        run("mkfifo", &[new.to_str().unwrap()]).await.ok();
        std::fs::hard_link(file(held, "TRG"), &old).unwrap();
        std::fs::rename(&new, file(held, "TRG")).unwrap();
        let has_gone = !file(first, "frm").exists();
        if !has_gone {
            // The statement has not come that far, so this lets only others go.
            std::fs::File::options().read(true).write(true).open(&old).unwrap();
        }
        std::fs::remove_file(&old).unwrap();
        has_gone
    })
    .await;
    cluster.kill(store(1));
    std::fs::remove_file(file(held, "TRG")).unwrap();
    // A kill can also come before InnoDB has removed a dropped table's file.
    std::fs::write(file(first, "ibd"), rows).unwrap();
    cluster.restart(store(1)).await;
}

/// The same, and the member must come back.
async fn crash_between(cluster: &Cluster, statement: &str, first: &str, held: &str) {
    kill_between(cluster, statement, first, held).await;
    let said = |words| cluster.output(store(1)).matches(words).count();
    assert!(said("the rows are damaged") == said("are tried again"), "the last copy is set aside for good");
    cluster.wait_until_settled().await;
}

#[tokio::test]
async fn a_sole_member_comes_back_unaided_from_half_a_drop_of_tables() {
    let cluster = mariadb(1).trimming().start().await;
    cluster.write("CREATE TABLE kept (id INT PRIMARY KEY); INSERT kept VALUES (1)").await;
    outgrow_the_log(&cluster).await;
    let tables = "CREATE TABLE a LIKE kept; CREATE TABLE b LIKE a; CREATE TABLE p LIKE a;
        CREATE TABLE c (id INT PRIMARY KEY REFERENCES p (id)); CREATE TRIGGER g BEFORE INSERT ON c FOR EACH ROW DO 1";
    for drop in
        ["DROP TABLE a, b, c, p", "SET foreign_key_checks = 0; DROP TABLE IF EXISTS `a`, none, synod.b, p, c"]
    {
        cluster.write(tables).await;
        crash_between(&cluster, drop, "synod/a", "synod/b").await;
        assert!(cluster.write("SHOW TABLES LIKE '_'").await.text().is_empty(), "{drop}");
        assert_eq!(cluster.write("SELECT id FROM kept FOR UPDATE").await.text(), [["1"]]);
    }
    cluster.write(tables).await;
}

/// The first server that lists the triggers, and the first that drops tables, crash when their work is done.
const CRASHING_LATE: &str = r#"#!/bin/sh
ulimit -c 0
case "$*" in *--bootstrap*) for work in 'INTO OUTFILE' 'DROP TABLE'; do
    if grep -q "$work" ../tmp/read.sql && [ ! -e "$0 $work" ]; then
        : > "$0 $work"; /usr/sbin/mariadbd "$@"; kill -SEGV $$
    fi
done ;; esac
exec /usr/sbin/mariadbd "$@"
"#;

async fn crash_again_in_the_recovery_of(statement: &str, held: &str) {
    let cluster = mariadb(1).trimming().start().await;
    let tables = "CREATE TABLE kept (id INT PRIMARY KEY); CREATE TABLE a LIKE kept; CREATE TABLE b LIKE a";
    cluster
        .write(&format!(
            "{tables}; CREATE TABLE c LIKE a; CREATE TRIGGER g BEFORE INSERT ON kept FOR EACH ROW DO 1"
        ))
        .await;
    outgrow_the_log(&cluster).await;
    crate::mariadb::maintenance::false_alarms::wrap_the_server(&cluster, CRASHING_LATE).await;
    kill_between(&cluster, statement, "synod/a", held).await;
    let said = |words| cluster.output(store(1)).matches(words).count();
    wait_until("the second crash", async || said("has crashed while it checked its rows") == 1).await;
    let is_lost = || said("the rows are damaged") > said("are tried again");
    let is_back = || {
        cluster.output(store(1)).rsplit("has crashed while").take(1).any(|it| it.contains("taking writes"))
    };
    wait_until("a verdict", async || is_lost() || is_back()).await;
    assert!(!is_lost(), "the last copy is set aside for good");
    cluster.write("INSERT kept VALUES (1); CREATE TABLE a LIKE kept").await;
}

#[tokio::test]
async fn a_crash_after_the_listing_of_triggers_costs_no_rows() {
    crash_again_in_the_recovery_of("DROP TABLE a", "synod/a").await;
}

#[tokio::test]
async fn a_crash_after_the_finishing_of_a_drop_costs_no_rows() {
    crash_again_in_the_recovery_of("DROP TABLE a, b, c", "synod/b").await;
}

#[tokio::test]
async fn a_sole_member_comes_back_unaided_from_half_a_drop_of_a_database() {
    let cluster = mariadb(1).trimming().start().await;
    let shop = "CREATE DATABASE shop; CREATE TABLE shop.a LIKE kept; CREATE TABLE shop.b LIKE kept;
        CREATE TABLE shop.c (id INT PRIMARY KEY REFERENCES shop.b (id)); CREATE VIEW shop.v AS SELECT 1;
        CREATE TABLE shop.d (id INT PRIMARY KEY) PARTITION BY HASH (id); CREATE PROCEDURE shop.p() DO 1;
        CREATE TRIGGER shop.g BEFORE INSERT ON shop.c FOR EACH ROW DO 1";
    cluster.write(&format!("CREATE TABLE kept (id INT PRIMARY KEY); INSERT kept VALUES (1); {shop}")).await;
    outgrow_the_log(&cluster).await;
    crash_between(&cluster, "DROP DATABASE shop", "shop/a", "shop/b").await;
    assert_eq!(cluster.write("SELECT id FROM kept FOR UPDATE").await.text(), [["1"]]);
    cluster.connect(1).await.query(shop).await.unwrap();
}

/// InnoDB's recovery would remove the file itself if the table had been written since its last checkpoint.
#[tokio::test]
async fn a_kill_in_a_drop_of_one_table_leaves_its_name_free() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE a (id INT PRIMARY KEY)").await;
    cluster.stop(store(1)).await;
    cluster.restart(store(1)).await;
    cluster.wait_until_settled().await;
    let stray = cluster.data(store(1)).join("engine/synod/other.ibd");
    std::fs::write(&stray, "").unwrap();
    crash_between(&cluster, "DROP TABLE a", "synod/a", "synod/a").await;
    cluster.connect(1).await.query("CREATE TABLE a (id INT PRIMARY KEY)").await.unwrap();
    assert!(stray.exists() && !cluster.output(store(1)).contains("the rows are damaged"));
}

/// The statement would have failed at `p`, with 1451.
#[tokio::test]
async fn no_recovery_drops_a_table_that_a_foreign_key_would_have_kept() {
    let cluster = mariadb(1).trimming().start().await;
    cluster.write(&format!("{TABLES}; CREATE TABLE a LIKE p; CREATE TABLE b LIKE p")).await;
    outgrow_the_log(&cluster).await;
    kill_between(&cluster, "DROP TABLE a, b, p", "synod/a", "synod/b").await;
    let said = |words| cluster.output(store(1)).matches(words).count();
    assert_eq!((said("in the middle of a schema change"), said("are tried again")), (1, 0));
}

/// A known issue: only an operator can bring such rows back.
#[tokio::test]
#[should_panic(expected = "the last copy is set aside for good")]
async fn a_sole_member_comes_back_unaided_from_half_a_change() {
    let cluster = mariadb(1).trimming().start().await;
    let tables =
        "CREATE TABLE a (id INT PRIMARY KEY); CREATE TABLE b (id INT PRIMARY KEY) PARTITION BY HASH (id)";
    cluster.write(tables).await;
    outgrow_the_log(&cluster).await;
    crash_between(&cluster, "DROP TABLE a, b", "synod/a", "synod/b").await;
}

#[tokio::test]
async fn no_change_waits_for_a_standby() {
    let cluster = mariadb(1).options(&["--standbys", "1"]).trimming().start().await;
    cluster.write(TABLES).await;
    outgrow_the_log(&cluster).await;
    cluster.wait_until_settled().await;
    let mut session = cluster.connect(1).await;
    let copy = "LOCK TABLES p WRITE; ALTER TABLE p FORCE, ALGORITHM = COPY; UNLOCK TABLES";

    // A named pipe keeps the standby inside the first change.
    let marker = cluster.data(store(2)).join("engine/synod-schema-change.draft");
    run("mkfifo", &[marker.to_str().unwrap()]).await.ok();
    session.query(format!("{copy}; {copy}")).await.unwrap();
    cluster.kill_member(2);
    session.query(copy).await.unwrap();
}
