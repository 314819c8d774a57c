//! A chosen transaction commits in InnoDB, or the process ends, whichever of its writes and syncs fails.

use synod_cluster::{Knob, Process, Shim};
use synod_mysql_protocol::client::Connection;

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::rules::foreign_keys::inherit;
use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::support::{Cluster, eventually, store, wait_until};

const VICTIM: u8 = 2;
const STATE: &str = "SELECT CONCAT(balance, ' ', (SELECT COUNT(*) FROM payment)) FROM account";

struct Scene {
    cluster: Cluster,
    shim: Shim,
    /// How many payments the log has.
    paid: u32,
}

impl Scene {
    async fn start() -> Self {
        let cluster = mariadb(2).create();
        let options = cluster.folder.path().join("own.cnf");
        // With this, InnoDB too writes and syncs within the commit, and not a second later.
        std::fs::write(&options, "[mariadbd]\ninnodb_flush_log_at_trx_commit = 1\n").unwrap();
        cluster.edit(VICTIM, |config| config.mariadb.options_file = Some(options));
        let shim = Shim::install(&cluster.folder.path().join("shim"), 0, None).unwrap();
        let others = cluster.folder.processes().into_iter().filter(|process| *process != store(VICTIM));
        others.for_each(|process| cluster.spawn(process));
        let scene = Self { cluster, shim, paid: 0 };
        scene.revive();
        scene.cluster.write("CREATE DATABASE IF NOT EXISTS synod").await;
        let schema = "CREATE TABLE IF NOT EXISTS account (id INT PRIMARY KEY, balance INT);
            CREATE TABLE IF NOT EXISTS payment (id INT PRIMARY KEY, memo LONGTEXT); REPLACE account VALUES (1, 0)";
        scene.cluster.write(schema).await;
        scene
    }

    fn revive(&self) {
        if self.cluster.pid(store(VICTIM)).is_none() {
            let preload = |command: &mut _| self.shim.preload(Process::Store(VICTIM), command).unwrap();
            self.cluster.spawn_with(store(VICTIM), preload);
        }
    }

    /// What a strong read on the member gives, once it serves.
    async fn read(&self, member: u8, sql: &str) -> String {
        eventually(sql, async || {
            self.revive();
            let options = self.cluster.options(member);
            let mut session = Connection::open(&options).await.ok()?;
            Some(session.scalar(sql).await.ok()?.to_string()).filter(|answer| answer != "pending")
        })
        .await
    }

    /// Pays on `primary`, and fails the victim's write or sync of this number. Says whether there were that many.
    async fn pay(&mut self, primary: u8, savepoint: &str, operation: i32) -> bool {
        let cluster = &self.cluster;
        let (mut session, id) = eventually("the primary to take a transaction", async || {
            self.revive();
            if cluster.status().await.primary?.get() != primary {
                cluster.synod(&format!("switchover --to {primary}")).await;
            }
            let options = cluster.options(primary);
            let mut session = Connection::open(&options).await.ok()?;
            let id = session.scalar("BEGIN; SELECT synod_txn_id()").await.ok()?.to_string();
            Some((session, id))
        })
        .await;
        let mut reader = cluster.connect(VICTIM).await;
        // The memo is too long for the server's cache of row changes, which then goes to a file.
        let payment = format!(
            "UPDATE account SET balance = balance + 1; {savepoint}
             INSERT payment SELECT balance, REPEAT('x', 40000) FROM account; COMMIT"
        );
        self.shim.set(Process::Store(VICTIM), Knob::FailureIn, operation).unwrap();
        let answer = session.query(payment).await;
        let seen = reader.scalar(STATE).await;
        // Readers see a commit before InnoDB has written it. This waits for that, unless the server has ended.
        as_owner(cluster, VICTIM, "SET wsrep_on = OFF; FLUSH LOCAL ENGINE LOGS").await;
        let has_failed = self.shim.get(Process::Store(VICTIM), Knob::FailureIn).unwrap() <= 0;
        self.shim.set(Process::Store(VICTIM), Knob::FailureIn, 0).unwrap();
        drop(session);

        let status = self.read(1, &format!("SELECT synod_txn_status('{id}')")).await;
        let story = format!("operation {operation}, `{savepoint}`: {answer:?}, and {status}");
        eprintln!("{story}");
        let is_paid = status == "committed";
        let is_in_doubt = answer.as_ref().is_err_and(|error| matches!(error.code(), None | Some(1180)));
        assert!(is_in_doubt || answer.is_ok() == is_paid, "{story}");
        self.paid += u32::from(is_paid);
        let due = format!("{0} {0}", self.paid);
        assert!(
            answer.is_err() || seen.as_ref().map_or(true, |it| it.to_string() == due),
            "{story}: {seen:?}"
        );
        for member in cluster.members() {
            assert_eq!(self.read(member, STATE).await, due, "member {member}, {story}");
        }
        has_failed
    }

    async fn sweep(mut self, primary: u8) {
        for savepoint in ["SAVEPOINT s;", ""] {
            let mut operation = 1;
            while self.pay(primary, savepoint, operation).await {
                operation += 1;
            }
            assert!(operation > 1, "nothing has failed");
        }
        // The last payment was built on all of the others.
        let mut session = self.cluster.connect(1).await;
        assert_eq!(ask(&mut session, "SELECT MAX(id) FROM payment").await, self.paid.to_string());
    }
}

#[tokio::test]
async fn a_primary_loses_no_commit_whichever_write_or_sync_fails() {
    Scene::start().await.sweep(VICTIM).await;
}

#[tokio::test]
async fn a_replica_loses_no_commit_whichever_write_or_sync_fails() {
    Scene::start().await.sweep(1).await;
}

/// With two members no vote could settle a dispute, so it would stop all writes.
#[tokio::test]
async fn a_replica_whose_disk_fails_in_a_schema_change_starts_no_dispute() {
    let scene = Scene::start().await;
    let Scene { cluster, shim, .. } = &scene;
    cluster.synod(&format!("member bar {VICTIM}")).await.ok();
    for operation in 1.. {
        scene.read(VICTIM, STATE).await;
        wait_until("member 1 to lead", async || cluster.primary().await == 1).await;
        shim.set(Process::Store(VICTIM), Knob::FailureIn, operation).unwrap();
        cluster.write(&format!("CREATE TABLE IF NOT EXISTS t{operation} (id INT PRIMARY KEY)")).await;
        assert_eq!(scene.read(VICTIM, &format!("SELECT COUNT(*) FROM t{operation}")).await, "0");
        let has_failed = shim.get(Process::Store(VICTIM), Knob::FailureIn).unwrap() <= 0;
        shim.set(Process::Store(VICTIM), Knob::FailureIn, 0).unwrap();
        if !has_failed {
            assert!(
                !cluster.output(store(VICTIM)).contains("diverged"),
                "only an operator could take those rows back"
            );
            return assert!(operation > 1, "nothing has failed");
        }
    }
}

/// Has the server open the table `t` anew, while its file `name` is a link to itself. That fails as a disk does.
/// Returns what puts the file back.
async fn hide(cluster: &Cluster, name: &str) -> impl FnOnce() + use<> {
    let file = cluster.data(store(1)).join("engine/synod").join(name);
    let (kept, link) = (cluster.folder.path().join("kept"), cluster.folder.path().join("link"));
    std::fs::copy(&file, &kept).unwrap();
    std::os::unix::fs::symlink(name, &link).unwrap();
    std::fs::rename(link, &file).unwrap();
    as_owner(cluster, 1, "FLUSH LOCAL TABLES t").await.ok();
    move || std::fs::rename(kept, file).unwrap()
}

#[tokio::test]
async fn a_table_whose_definition_cannot_be_opened_is_not_called_missing() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)").await;
    let mut session = cluster.connect(1).await;
    let put_back = hide(&cluster, "t.frm").await;
    assert_eq!(error_of(&mut session, "SELECT id FROM t").await, Some(1040));
    assert_eq!(error_of(&mut session, "SELECT id FROM missing").await, Some(1146));
    put_back();
    assert_eq!(ask(&mut session, "SELECT id FROM t").await, "1");
}

#[tokio::test]
async fn nor_is_it_when_its_columns_are_listed() {
    let cluster = mariadb(1).not_comparing().start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE names (name VARCHAR(64) PRIMARY KEY);
        CREATE VIEW v AS SELECT id FROM t";
    cluster.write(schema).await;
    let mut session = cluster.connect(1).await;
    let put_back = hide(&cluster, "t.frm").await;
    let mut wrong = Vec::new();
    for sql in [
        "DESCRIBE t",
        "SHOW INDEX FROM t",
        "SHOW CREATE TABLE t",
        "SHOW TABLE STATUS",
        "SELECT * FROM v",
        "PREPARE s FROM 'SELECT * FROM v'",
        "CREATE TEMPORARY TABLE copy LIKE t",
        "SELECT * FROM information_schema.TABLES WHERE TABLE_SCHEMA = 'synod' AND TABLE_NAME = 't'",
        "SELECT COUNT(*) FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = 'synod'",
        "INSERT names SELECT DISTINCT TABLE_NAME FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = 'synod'",
        "BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR 1146 INSERT names VALUES ('missing'); DO (SELECT id FROM t); END",
    ] {
        let error = session.query(sql).await.err().and_then(|it| it.code());
        wrong.extend((error != Some(1040)).then_some((sql, error)));
    }
    put_back();
    assert_eq!(wrong, []);
    assert_eq!(ask(&mut session, "DESCRIBE t").await, "id");
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM names").await, "0");
}

#[tokio::test]
async fn no_trigger_and_no_database_that_cannot_be_looked_up_is_called_missing() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster
        .write("CREATE TABLE t (id INT PRIMARY KEY); CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW DO 0")
        .await;
    let mut session = cluster.connect(1).await;
    let put_back = hide(&cluster, "t.TRG").await;
    play(&mut session, "1040 SHOW TRIGGERS").await;
    put_back();
    assert_eq!(ask(&mut session, "SHOW TRIGGERS").await, "g");

    let folder = cluster.data(store(1)).join("engine/lost");
    std::os::unix::fs::symlink("lost", &folder).unwrap();
    play(&mut session, "1040 SELECT * FROM information_schema.TABLES WHERE TABLE_SCHEMA = 'lost'").await;
    play(&mut session, "1040 USE lost | 1040 SHOW TABLES FROM lost | 1049 USE missing").await;
    std::fs::remove_file(folder).unwrap();
}

/// The deletion would take the child's row out of its index.
#[tokio::test]
async fn no_row_passes_unjudged_while_the_foreign_keys_cannot_be_read() {
    let cluster = mariadb(1).not_comparing().start().await;
    let schema = "CREATE TABLE tag (name VARCHAR(9) PRIMARY KEY); INSERT tag VALUES ('word');
        CREATE TABLE t (id INT PRIMARY KEY, tag VARCHAR(9) REFERENCES tag (name) ON DELETE SET NULL, KEY (tag), FULLTEXT words (tag));
        INSERT t VALUES (1, 'word')";
    inherit(&cluster, schema).await;
    let mut session = cluster.connect(1).await;
    let put_back = hide(&cluster, "t.frm").await;
    play(&mut session, "1040 INSERT tag VALUES ('other')").await;
    put_back();
    play(&mut session, "1235 DELETE FROM tag | CREATE VIEW v AS SELECT 1").await;

    // A new session, such as the one that lists the keys, can then read no list.
    as_owner(&cluster, 1, "SET GLOBAL max_join_size = 1").await.ok();
    let answer = session.query("DELETE FROM tag").await;
    as_owner(&cluster, 1, "SET GLOBAL max_join_size = DEFAULT").await.ok();
    assert_eq!(answer.err().and_then(|it| it.code()), Some(1040));
    play(&mut cluster.connect_primary().await, "1235 DELETE FROM tag").await;
}

#[tokio::test]
async fn no_row_is_written_without_a_trigger_that_cannot_be_looked_up() {
    let cluster = mariadb(1).not_comparing().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); CREATE TABLE audit LIKE t").await;
    cluster.write("CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW INSERT audit VALUES (NEW.id)").await;
    let mut session = cluster.connect(1).await;
    let put_back = hide(&cluster, "t.TRG").await;
    let _ = session.query("INSERT t VALUES (1)").await;
    put_back();
    cluster.write("REPLACE t VALUES (2)").await;
    let unaudited = "SELECT COUNT(*) FROM t WHERE id NOT IN (SELECT id FROM audit)";
    assert_eq!(ask(&mut session, unaudited).await, "0");
}

/// The server cannot list such a folder either, but trying again would never help.
#[tokio::test]
async fn a_name_that_no_database_can_have_is_not_taken_for_a_failing_disk() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    play(&mut session, "SET NAMES utf8mb4").await;
    for name in ["ibdata1".into(), "名".repeat(60)] {
        let count = format!("SELECT COUNT(*) FROM information_schema.TABLES WHERE TABLE_SCHEMA = '{name}'");
        assert_eq!(ask(&mut session, &count).await, "0");
        play(&mut session, &format!("1018 SHOW TABLES FROM {name}")).await;
    }
}

/// The server goes on writing a table that it has open, whatever has become of the file.
#[tokio::test]
async fn a_damaged_definition_is_not_taken_for_one_without_rules_or_columns() {
    let cluster = mariadb(1).not_comparing().start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, words TEXT, FULLTEXT (words)); CREATE TABLE u (id INT PRIMARY KEY);
        SELECT * FROM t";
    cluster.write(schema).await;
    let files = ["t.frm", "u.frm"].map(|name| cluster.data(store(1)).join("engine/synod").join(name));
    let kept = files.each_ref().map(|file| std::fs::read(file).unwrap());
    // The scrub passes over a file this short. For a longer one it would take the member out of service at any moment.
    files.iter().for_each(|file| std::fs::write(file, [0; 80]).unwrap());
    as_owner(&cluster, 1, "FLUSH LOCAL TABLES u").await.ok();
    let mut session = cluster.connect(1).await;
    let columns =
        "SELECT * FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = 'synod' AND TABLE_NAME = 'u'";
    let mut errors = Vec::new();
    for sql in ["INSERT t VALUES (1, 'without its turn')", columns] {
        errors.push(session.query(sql).await.err().and_then(|it| it.code()));
    }
    assert_eq!(errors, [Some(1040); 2]);
    // That is the error which has the member look for damage.
    play(&mut session, "1033 SELECT * FROM u").await;
    files.iter().zip(kept).for_each(|(file, bytes)| std::fs::write(file, bytes).unwrap());
    play(&mut session, "INSERT t VALUES (1, 'in its turn')").await;
}
