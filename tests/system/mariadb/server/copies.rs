//! Getting the rows onto a MariaDB member, from a peer or from a backup, and finding out when they are wrong.

use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::{Value, json};
use synod_cluster::files::{delete, keeping_its_time, truncate};
use synod_types::Position;

use crate::mariadb::schema::DISGUISE;
use crate::mariadb::{as_owner, ask, behind_the_logs_back, mariadb};
use crate::support::*;

const PAGE_BYTES: usize = 16 << 10;

/// So little log is kept that a member which loses its rows needs a peer's.
async fn start() -> Cluster {
    mariadb(3).trimming().start().await
}

async fn replica(cluster: &Cluster) -> u8 {
    cluster.others(cluster.primary().await)[0]
}

fn datadir(cluster: &Cluster, member: u8) -> PathBuf {
    cluster.data(store(member)).join("engine")
}

/// Writes until the log has lost all that it holds now.
pub async fn outgrow_the_log(cluster: &Cluster) {
    let end = cluster.connect_primary().await.scalar("SELECT synod_position()").await.unwrap();
    cluster.write("CREATE TABLE IF NOT EXISTS filler (id INT PRIMARY KEY, body LONGBLOB)").await;
    let writing = async {
        loop {
            cluster.write("REPLACE INTO filler VALUES (1, REPEAT(RANDOM_BYTES(16), 12500))").await;
        }
    };
    let end = Position(end.to_string().parse().unwrap());
    tokio::select! { () = writing => {}, () = cluster.wait_until_trimmed(end) => {} }
}

/// The count is taken from the messages, since the tests restart the store and its counters with it.
async fn wait_for_rebuilds(cluster: &Cluster, member: u8, count: usize) {
    let rebuilds = || cluster.output(store(member)).matches("the checkpoint has arrived").count();
    wait_until("a rebuild", async || rebuilds() >= count).await;
    cluster.wait_until_settled().await;
}

pub fn overwrite(file: &Path, at: usize, bytes: &[u8]) {
    use std::os::unix::fs::FileExt;
    let open = std::fs::File::options().write(true).open(file).unwrap();
    keeping_its_time(file, || open.write_all_at(bytes, at as u64).unwrap());
}

fn damage_page(file: &Path, page: usize) {
    overwrite(file, page * PAGE_BYTES + 9000, b"damage");
}

/// The server names a query's columns before it reads a row, and reports a failure after that in another way.
#[tokio::test]
async fn a_table_that_cannot_be_read_is_not_taken_for_an_empty_one() {
    let home = Home::new(1);
    let options = home.path().join("options.cnf");
    std::fs::write(&options, "[mariadbd]\ninnodb_buffer_pool_size = 16M\ninnodb_old_blocks_time = 0\n")
        .unwrap();
    let setup = mariadb(1).not_comparing().set(&format!("mariadb.options_file={}", options.display()));
    let cluster = setup.options(&["--lease", "5s"]).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, b VARCHAR(5000)); CREATE TABLE other LIKE t").await;
    cluster.write("REPLACE t SELECT seq, REPEAT('x', 300) FROM seq_1_to_4000").await;
    cluster.stop(store(1)).await;
    cluster.restart(store(1)).await;
    cluster.write("REPLACE other SELECT seq, REPEAT('x', 4000) FROM seq_1_to_8000").await;
    let cached = "SELECT SUM(LENGTH(b)) = 0 FROM other;
        SELECT COUNT(*) FROM information_schema.INNODB_BUFFER_PAGE WHERE TABLE_NAME = '`synod`.`t`'";
    wait_until("the table to leave memory", async || as_owner(&cluster, 1, cached).await.ok() == "0\n0\n")
        .await;

    let file = cluster.data(store(1)).join("engine/synod/t.ibd");
    (4..file.metadata().unwrap().len() as usize / PAGE_BYTES).for_each(|page| damage_page(&file, page));
    let verified = cluster.synod("verify").await;
    assert!(verified.code != Some(0) || verified.stdout.contains("12000 rows"), "{verified:?}");
}

#[tokio::test]
async fn a_member_that_is_behind_the_trim_point_or_empty_is_rebuilt_under_load_and_can_lead() {
    let cluster = start().await;
    let payments = cluster.pay().await;
    let member = replica(&cluster).await;
    cluster.kill(store(member));
    outgrow_the_log(&cluster).await;
    cluster.restart(store(member)).await;
    wait_for_rebuilds(&cluster, member, 1).await;

    cluster.kill(store(member));
    std::fs::remove_dir_all(cluster.data(store(member))).unwrap();
    cluster.restart(store(member)).await;
    // A backup must also get along with schema changes, and with writes to the system tables.
    let changes = async {
        for round in 0.. {
            let table =
                format!("DROP TABLE IF EXISTS t{0}; CREATE TABLE t{0} (id INT PRIMARY KEY)", round % 3);
            cluster.write(&format!("{table}; CREATE OR REPLACE PROCEDURE p() DO {round}")).await;
            payments.wait_for_more(5).await;
        }
    };
    tokio::select! { () = changes => {}, () = cluster.wait_for_output(store(member), "has arrived") => {} }
    wait_for_rebuilds(&cluster, member, 2).await;

    cluster.synod(&format!("switchover --to {member}")).await.ok();
    payments.wait_for_more(20).await;
    payments.finish().await.check(&cluster).await;
}

/// A sparse file makes each donor's rows look larger than its disk. The copy leaves it out.
#[tokio::test]
async fn donors_without_room_for_a_copy_stream_their_rows_and_a_broken_stream_starts_over() {
    let cluster = mariadb(3).trimming().proxied().start().await;
    let payments = cluster.pay().await;
    cluster.write("CREATE VIEW one AS SELECT 1").await;
    outgrow_the_log(&cluster).await;
    let member = replica(&cluster).await;
    cluster.kill(store(member));
    std::fs::remove_dir_all(cluster.data(store(member))).unwrap();
    for donor in cluster.others(member) {
        let ballast = std::fs::File::create(cluster.data(store(donor)).join("engine/ballast")).unwrap();
        let disk = rustix::fs::fstatvfs(&ballast).unwrap();
        ballast.set_len(disk.f_blocks * disk.f_frsize).unwrap();
        cluster.link(Link::Store(member, donor)).cut_replies_after(2 << 20);
    }
    cluster.spawn(store(member));
    cluster.wait_for_output(store(member), "as a stream").await;
    let incoming = cluster.data(store(member)).join("incoming");
    wait_until("the unpacking to begin", async || {
        incoming.read_dir().is_ok_and(|mut it| it.next().is_some())
    })
    .await;
    cluster.kill(store(member));
    cluster.heal();
    cluster.spawn(store(member));
    wait_for_rebuilds(&cluster, member, 1).await;
    assert!(cluster.output(store(member)).matches("as a stream").count() >= 2);

    cluster.synod(&format!("switchover --to {member}")).await.ok();
    payments.wait_for_more(20).await;
    payments.finish().await.check(&cluster).await;
    cluster.synod("verify").await.ok();
}

/// Each of these characters takes five bytes on disk, so the table's files have the longest names that there can be.
#[tokio::test]
async fn a_table_with_the_longest_name_is_rebuilt() {
    let (cluster, name) = (mariadb(2).trimming().start().await, "表".repeat(50) + "a");
    cluster.write(&format!("CREATE TABLE `{name}` (id INT PRIMARY KEY); INSERT `{name}` VALUES (7)")).await;
    outgrow_the_log(&cluster).await;
    let member = replica(&cluster).await;
    cluster.kill(store(member));
    std::fs::remove_dir_all(cluster.data(store(member))).unwrap();
    cluster.spawn(store(member));
    wait_for_rebuilds(&cluster, member, 1).await;
    assert_eq!(ask(&mut cluster.connect(member).await, &format!("SELECT id FROM `{name}`")).await, "7");
}

#[tokio::test]
async fn a_damaged_page_or_a_missing_file_is_found_and_the_member_is_rebuilt() {
    let cluster = mariadb(3).trimming().not_comparing().start().await;
    let payments = cluster.pay().await;
    cluster
        .write("CREATE TABLE cold (id INT PRIMARY KEY); INSERT INTO cold SELECT seq FROM seq_1_to_5000")
        .await;
    outgrow_the_log(&cluster).await;
    let member = replica(&cluster).await;
    let cold = datadir(&cluster, member).join(DATABASE).join("cold.ibd");
    let harms: [(&dyn Fn(), &str); 4] = [
        (&|| overwrite(&cold, 6 * PAGE_BYTES, &[0; PAGE_BYTES]), "page 6 of ./synod/cold.ibd"),
        (&|| damage_page(&cold, 5), "cold.ibd has a wrong checksum"),
        (&|| std::fs::remove_file(&cold).unwrap(), "cold.ibd is missing"),
        (
            &|| std::fs::remove_file(datadir(&cluster, member).join("ibdata1")).unwrap(),
            "the rows are damaged",
        ),
    ];
    for ((harm, diagnosis), count) in harms.into_iter().zip(1..) {
        cluster.stop(store(member)).await;
        harm();
        cluster.spawn(store(member));
        wait_for_rebuilds(&cluster, member, count).await;
        assert!(cluster.output(store(member)).contains(diagnosis), "{diagnosis}");
        for counter in ["synod_store_damage_total", "synod_store_rebuilds_total"] {
            assert_eq!(cluster.metric(store(member), counter).await, 1.0, "{counter} after {diagnosis}");
        }
    }
    payments.finish().await.check(&cluster).await;
}

#[tokio::test]
async fn a_primary_that_meets_a_damaged_page_hands_over_and_is_rebuilt() {
    let cluster = mariadb(3).trimming().not_comparing().start().await;
    let payments = cluster.pay().await;
    cluster
        .write("CREATE TABLE cold (id INT PRIMARY KEY); INSERT INTO cold SELECT seq FROM seq_1_to_5000")
        .await;
    outgrow_the_log(&cluster).await;
    // A restart that loads no pages ahead of need, and a scrub that has passed them as sound.
    let member = replica(&cluster).await;
    cluster.stop(store(member)).await;
    std::fs::remove_file(datadir(&cluster, member).join("ib_buffer_pool")).unwrap();
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    wait_until("a scrub", async || cluster.metric(store(member), "synod_store_scrubs_total").await > 0.0)
        .await;
    cluster.synod(&format!("switchover --to {member}")).await.ok();

    damage_page(&datadir(&cluster, member).join(DATABASE).join("cold.ibd"), 6);
    cluster.connect(member).await.query("SELECT SUM(id) FROM cold").await.unwrap_err();
    wait_for_rebuilds(&cluster, member, 1).await;
    assert_ne!(cluster.primary().await, member);
    payments.finish().await.check(&cluster).await;
}

/// The page is spoiled once the first scrub has passed it, and no peer can outvote the replica.
#[tokio::test]
async fn a_damaged_page_that_a_record_meets_is_no_dispute() {
    let cluster = mariadb(2).not_comparing().start().await;
    cluster
        .write("CREATE TABLE cold (id INT PRIMARY KEY, n INT); INSERT cold SELECT seq, 0 FROM seq_1_to_5000")
        .await;
    let member = replica(&cluster).await;
    for (before, record) in ["UPDATE cold SET n = 1", "ALTER TABLE cold FORCE"].into_iter().enumerate() {
        cluster.wait_until_settled().await;
        cluster.stop(store(member)).await;
        std::fs::remove_file(datadir(&cluster, member).join("ib_buffer_pool")).unwrap();
        cluster.restart(store(member)).await;
        cluster.wait_until_settled().await;
        let has_scrubbed = async || cluster.metric(store(member), "synod_store_scrubs_total").await > 0.0;
        wait_until("a scrub", has_scrubbed).await;

        damage_page(&datadir(&cluster, member).join(DATABASE).join("cold.ibd"), 8);
        cluster.write(record).await;
        let said = |words| cluster.output(store(member)).matches(words).count();
        let disputes = || said("cannot apply the record");
        wait_until("a verdict", async || said("cold.ibd has a wrong checksum") + disputes() > before).await;
        assert_eq!(disputes(), 0, "{record}");
        cluster.wait_until_settled().await;
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT SUM(n) FROM cold").await, "5000");
    }
}

#[tokio::test]
async fn members_are_added_and_replaced_under_load() {
    let cluster = start().await;
    let payments = cluster.pay().await;
    outgrow_the_log(&cluster).await;
    cluster.synod("member add").await.ok();
    let replaced = cluster.primary().await;
    cluster.synod(&format!("member replace {replaced}")).await.ok();
    payments.wait_for_more(20).await;
    assert_eq!(cluster.members().len(), 4);
    payments.finish().await.check(&cluster).await;
}

#[tokio::test]
async fn verify_passes_while_writes_go_on_and_names_what_was_done_behind_the_logs_back() {
    let cluster = mariadb(3).trimming().not_comparing().start().await;
    let payments = cluster.pay_with(16, 0).await;
    cluster
        .write(
            "CREATE TABLE vault (name VARCHAR(9) PRIMARY KEY, gold INT, serial SERIAL);
             INSERT INTO vault (name, gold) VALUES ('a', 1), ('C', 2);
             BEGIN; INSERT INTO vault (name) VALUES ('undone'); ROLLBACK;
             CREATE TRIGGER keep BEFORE DELETE ON vault FOR EACH ROW SET @kept = 1; CREATE VIEW rich AS SELECT 1;
             CREATE PROCEDURE count_gold() DO 1; CREATE EVENT nightly ON SCHEDULE EVERY 1 DAY DO DO 1",
        )
        .await;
    for _ in 0..10 {
        assert!(cluster.synod("verify").await.ok().contains("3 stores hold the same"));
        payments.wait_for_more(1).await;
    }
    let member = replica(&cluster).await;
    // Each comes before the last in the order of the comparison, so that it is then the first difference.
    for (deed, subject) in [
        ("UPDATE vault SET gold = 3 WHERE name = 'C'", r#"synod.vault, row name = "C""#),
        ("INSERT INTO vault (name) VALUES ('b')", r#"synod.vault, row name = "b""#),
        ("DROP TRIGGER keep", "trigger synod.keep"),
        ("ALTER TABLE vault ADD KEY (gold)", "the definition of synod.vault"),
        ("CREATE OR REPLACE PROCEDURE count_gold() DO 2", "routine synod.count_gold (PROCEDURE)"),
        ("GRANT ALL ON mysql.* TO synod", "grant to synod@% on mysql.*"),
        (
            "UPDATE mysql.global_priv SET priv = JSON_SET(priv, '$.access', 32768) WHERE user = 'synod'",
            "account synod@%",
        ),
        ("CREATE TABLE stash (id INT) ENGINE = MyISAM", "table synod.stash"),
    ] {
        behind_the_logs_back(&cluster, member, deed).await;
        let said = cluster.synod("verify").await.fails(1, "the stores differ").stdout;
        assert!(said.contains(&format!("first in {subject}\n")), "{deed}: {said}");
    }
}

#[tokio::test]
async fn a_schema_change_ends_a_comparison_and_is_not_held_up_by_it() {
    let cluster = start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT seq FROM seq_1_to_100000").await;
    let changing = async {
        for round in 0.. {
            cluster.write(&format!("ALTER TABLE t COMMENT '{round}'")).await;
            tokio::time::sleep(Duration::from_millis(round * 37 % 300)).await;
        }
    };
    let comparing = async {
        let mut ended = 0;
        while ended < 10 {
            let run = cluster.synod("verify").await;
            if run.code != Some(0) {
                run.fails(1, "a schema change or a shutdown ended the comparison");
                ended += 1;
            }
        }
    };
    tokio::select! { () = changing => {}, () = comparing => {} }
    cluster.write("ALTER TABLE t COMMENT 'last'").await;
    cluster.synod("verify").await.ok();
    for member in cluster.members() {
        assert_eq!(
            cluster.output(store(member)).matches("ready for connections.").count(),
            1,
            "it restarted"
        );
    }
}

#[tokio::test]
async fn tail_prints_rows_by_name_and_schema_changes_as_statements() {
    let cluster = start().await;
    let create = "CREATE TABLE t (id INT UNSIGNED PRIMARY KEY, price DECIMAL(5, 2), size ENUM('s', 'm'))";
    cluster.write(create).await;
    cluster
        .write(
            "BEGIN; INSERT INTO t VALUES (4294967295, 1.5, 'm'); SAVEPOINT s; DELETE FROM t; ROLLBACK TO s;
             UPDATE t SET price = NULL; COMMIT; DELETE FROM t",
        )
        .await;
    let printed = cluster.synod("tail").await.ok();
    let lines: Vec<Value> = printed.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let [.., created, result, written, deleted] = &lines[..] else { panic!("{printed}") };
    assert_eq!(created["schema"], json!({ "op": "statement", "database": DATABASE, "sql": create }));
    assert_eq!((&result["schema"]["of"], &result["schema"]["error"]), (&created["position"], &json!(0)));
    let key = json!({ "id": u32::MAX });
    let change = |op, before: &Value, after| json!({ "op": op, "table": "synod.t", "key": key, "before": before, "after": after });
    let row = |price: Value| json!({ "id": u32::MAX, "price": price, "size": "m" });
    let inserted = change("insert", &Value::Null, row("1.50".into()));
    assert_eq!(
        written["changes"],
        json!([inserted, change("update", &row("1.50".into()), row(Value::Null))])
    );
    assert_eq!(deleted["changes"], json!([change("delete", &row(Value::Null), Value::Null)]));
}

#[tokio::test]
async fn an_ordinary_servers_backup_is_adopted_once_its_tables_are_fit() {
    let script = "CREATE DATABASE shop; USE shop; CREATE USER clerk IDENTIFIED BY 'pen'; GRANT ALL ON shop.* TO clerk;
        CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, total INT) SELECT seq AS total FROM seq_1_to_1000;
        CREATE TRIGGER doubled BEFORE INSERT ON orders FOR EACH ROW SET NEW.total = 2 * NEW.total;
        CREATE TABLE notes (body TEXT, FULLTEXT (body)); CREATE TABLE keyless (n INT UNIQUE);
        CREATE TABLE pages (FTS_DOC_ID BIGINT UNSIGNED PRIMARY KEY, body TEXT, FULLTEXT (body))";
    let (server, home) = (OrdinaryServer::start(script).await, Home::new(1));
    let dir = home.path().join("cluster");
    let adopt = async |name: &str| {
        let backup = server.back_up(name).await;
        let login = format!("--user {USER} --password {PASSWORD} --set store.memory=32MiB");
        let (dir, port, backup) = (dir.display(), home.port(), backup.display());
        synod(&format!("up --dir {dir} --port {port} {login} --engine mariadb --adopt {backup} --no-start"))
            .await
    };
    adopt("unfit").await.fails(1, "shop.notes: it has no primary key");
    assert_eq!(dir.read_dir().unwrap().count(), 0);
    server.connect().await.query("DROP TABLE shop.notes").await.unwrap();
    adopt("numbered").await.fails(1, "shop.pages: replicas would refuse an FTS_DOC_ID");
    let mend = "ALTER TABLE shop.pages RENAME COLUMN FTS_DOC_ID TO id, ALGORITHM = COPY";
    server.connect().await.query(mend).await.unwrap();
    let adopted = adopt("fit").await;
    assert!(
        adopted.stderr.contains("'root'@'localhost'") && !adopted.stderr.contains("clerk"),
        "{adopted:?}"
    );
    adopted.ok();

    // Before the first commit, a restart and a rebuild have only the founding record to go by.
    let cluster = Cluster::laid_out_in(home, "cluster");
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    cluster.wait_until_settled().await;
    let [restarted, emptied] = cluster.others(cluster.primary().await)[..] else { unreachable!() };
    cluster.kill(store(restarted));
    cluster.restart(store(restarted)).await;
    cluster.kill(store(emptied));
    std::fs::remove_dir_all(cluster.data(store(emptied))).unwrap();
    cluster.restart(store(emptied)).await;
    wait_for_rebuilds(&cluster, emptied, 1).await;
    assert!(!cluster.output(store(restarted)).contains("checkpoint at position 1 from"));

    cluster.synod(&format!("switchover --to {emptied}")).await.ok();
    let options =
        synod_mysql_protocol::client::Options::new(cluster.options(emptied).address, "clerk", "pen");
    let mut clerk = synod_mysql_protocol::client::Connection::open(&options).await.unwrap();
    clerk.query("INSERT INTO shop.orders (total) VALUES (250)").await.unwrap();
    cluster.kill(store(emptied));
    cluster.restart(store(emptied)).await;
    let total = cluster.write("SELECT COUNT(*), SUM(total) FROM shop.orders FOR UPDATE").await;
    assert_eq!(total.text(), [["1001", "501000"]]);
    cluster.wait_until_settled().await;
    assert!(cluster.synod("verify").await.ok().contains("the same 1002 rows"));
}

#[tokio::test]
async fn an_adoption_leaves_the_temporary_tables_of_other_servers_alone() {
    let (server, home) = (OrdinaryServer::start("CREATE DATABASE shop").await, Home::new(1));
    let (backup, table) = (server.back_up("backup").await, home.path().join("#sql-temptable-1-1-1.MAD"));
    std::fs::write(&table, "rows").unwrap();
    let script = r#"TMPDIR="$1" exec "$0" init --dir "$1/ledger" --hosts a --engine mariadb --adopt "$2""#;
    let (home, backup) = (home.path().to_str().unwrap(), backup.to_str().unwrap());
    crate::support::run("sh", &["-c", script, crate::support::BINARY, home, backup]).await.ok();
    assert!(table.exists());
}

#[tokio::test]
async fn init_gives_each_founder_the_adopted_rows_and_one_without_them_is_refused() {
    let (server, home) = (OrdinaryServer::start("CREATE DATABASE shop").await, Home::new(1));
    let (backup, dir) = (server.back_up("backup").await, home.path().join("ledger"));
    let init = async |engine: &str, backup: &Path| {
        let (dir, backup) = (dir.display(), backup.display());
        synod(&format!("init --dir {dir} --hosts a,b,c --engine {engine} --adopt {backup}")).await
    };
    init("rowstore", &backup).await.fails(1, "--adopt needs --engine mariadb");
    init("mariadb", &server.datadir()).await.fails(1, "it is not a finished backup");
    init("mariadb", &backup).await.ok();

    std::fs::remove_dir_all(dir.join("m3/store")).unwrap();
    let create =
        async |member| synod(&format!("log --config {}/m{member}/synod.toml --create", dir.display())).await;
    for member in [1, 2] {
        assert!(dir.join(format!("m{member}/store/engine/shop")).is_dir());
        create(member).await.ok();
    }
    create(3).await.fails(1, "every founder needs them");
}

type Harm = fn(&Path);

/// Does each harm to a file of a stopped replica, and requires its next start to notice.
async fn assert_each_harm_is_repaired(harms: &[(&str, Harm)]) {
    let cluster = mariadb(3).not_comparing().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let member = replica(&cluster).await;
    for (before, (file, harm)) in harms.iter().enumerate() {
        cluster.stop(store(member)).await;
        harm(&datadir(&cluster, member).join(file));
        cluster.restart(store(member)).await;
        cluster.wait_until_settled().await;
        let rebuilds = cluster.output(store(member)).matches("the rows are damaged").count();
        assert_eq!(rebuilds, before + 1, "{file}");
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT synod_role() FROM t").await, "replica");
    }
    cluster.synod("verify").await.ok();
}

fn flip_a_bit(path: &Path, at: usize) {
    overwrite(path, at, &[std::fs::read(path).unwrap()[at] ^ 1]);
}

#[tokio::test]
async fn a_member_with_a_damaged_system_table_is_rebuilt() {
    assert_each_harm_is_repaired(&[
        ("mysql/func.frm", truncate),
        ("mysql/event.MAD", truncate),
        ("mysql/global_priv.MAI", delete),
        ("mysql/wsrep_cluster.frm", truncate),
    ])
    .await;
}

#[tokio::test]
async fn a_spoiled_count_in_the_header_of_a_system_table_is_mended() {
    /// The last byte of the number of rows, in an Aria table's index file.
    const ROWS_AT: usize = 56;
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE PROCEDURE p() SELECT 7").await;
    let count = async || as_owner(&cluster, 1, "SELECT COUNT(*) FROM mysql.proc").await.ok();
    let before = count().await;
    cluster.stop(store(1)).await;
    flip_a_bit(&datadir(&cluster, 1).join("mysql/proc.MAI"), ROWS_AT);
    cluster.restart(store(1)).await;
    cluster.wait_until_settled().await;
    assert_eq!(count().await, before);
    // The server reads no further row of a table that is said to have one.
    cluster.write("CREATE PROCEDURE q() DO 1").await;
    let before = count().await;
    cluster.stop(store(1)).await;
    overwrite(&datadir(&cluster, 1).join("mysql/proc.MAI"), ROWS_AT, &[1]);
    cluster.restart(store(1)).await;
    cluster.wait_until_settled().await;
    assert_eq!(count().await, before);
    assert_eq!(as_owner(&cluster, 1, "CALL p()").await.ok().trim(), "7");
    assert!(!cluster.output(store(1)).contains("the rows are damaged"));
}

#[tokio::test]
async fn a_member_with_a_damaged_wsrep_table_is_rebuilt() {
    assert_each_harm_is_repaired(&[
        ("mysql/wsrep_allowlist.ibd", truncate),
        ("mysql/wsrep_streaming_log.ibd", |path| flip_a_bit(path, 9998)),
        ("mysql/wsrep_cluster_members.frm", |path| flip_a_bit(path, 0)),
        ("mysql/wsrep_cluster.frm", delete),
    ])
    .await;
}

#[tokio::test]
async fn a_zeroed_definition_or_a_spoiled_list_of_partitions_is_damage() {
    let cluster = mariadb(2).not_comparing().start().await;
    let table = "CREATE TABLE t (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2";
    cluster.write(&format!("{table}; INSERT t VALUES (1)")).await;
    let member = replica(&cluster).await;
    let harms: [(&str, Harm); 3] = [
        ("t.frm", |path| overwrite(path, 0, &[0; 512])),
        ("t.par", |path| flip_a_bit(path, 20)),
        ("t.par", delete),
    ];
    for (before, (file, harm)) in harms.into_iter().enumerate() {
        // A start notes the files, and a stray one is no reason to give the rows up.
        cluster.wait_until_settled().await;
        let (folder, stray) = (datadir(&cluster, member), "mysql/stray.frm");
        std::fs::write(folder.join(stray), [0; 512]).unwrap();
        cluster.stop(store(member)).await;
        cluster.restart(store(member)).await;
        cluster.wait_until_settled().await;
        cluster.stop(store(member)).await;
        harm(&folder.join(DATABASE).join(file));
        cluster.restart(store(member)).await;
        assert_eq!(
            cluster.output(store(member)).matches("the rows are damaged").count(),
            before + 1,
            "{file}"
        );
    }
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut cluster.connect(member).await, "SELECT id FROM t").await, "1");
}

#[tokio::test]
async fn a_flipped_bit_in_a_definition_is_found_and_the_servers_own_changes_are_not() {
    let cluster = mariadb(2).not_comparing().start().await;
    let member = replica(&cluster).await;
    let checksums = || std::fs::read(datadir(&cluster, member).join("synod-definitions")).unwrap_or_default();
    wait_until("the first checksums", async || !checksums().is_empty()).await;
    for change in [
        "CREATE TABLE t (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION a VALUES LESS THAN (5))",
        "ALTER TABLE t ADD PARTITION (PARTITION b VALUES LESS THAN (9))",
        "ALTER TABLE t ADD v INT DEFAULT 7654321",
    ] {
        let before = checksums();
        cluster.write(change).await;
        wait_until(change, async || checksums() != before).await;
    }
    cluster.stop(store(member)).await;
    // A start takes the checksum of whatever the last look has missed.
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    cluster.stop(store(member)).await;
    assert!(!cluster.output(store(member)).contains("the rows are damaged"));
    let file = datadir(&cluster, member).join("synod/t.frm");
    let default = std::fs::read(&file).unwrap().windows(4).position(|it| it == 7654321u32.to_le_bytes());
    flip_a_bit(&file, default.unwrap());
    cluster.restart(store(member)).await;
    assert!(cluster.output(store(member)).contains("t.frm has a wrong checksum"));
    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
}

#[tokio::test]
async fn a_rebuild_outlives_its_donor_and_the_primary_can_be_one() {
    let cluster = start().await;
    let payments = cluster.pay().await;
    outgrow_the_log(&cluster).await;
    let primary = cluster.primary().await;
    let [emptied, donor] = cluster.others(primary)[..] else { unreachable!() };
    cluster.kill(store(emptied));
    std::fs::remove_dir_all(cluster.data(store(emptied))).unwrap();
    cluster.spawn(store(emptied));
    let outgoing = cluster.data(store(donor)).join("outgoing");
    let has_begun = async || outgoing.read_dir().is_ok_and(|mut entries| entries.next().is_some());
    wait_until("the donor to begin", has_begun).await;
    cluster.kill(store(donor));
    cluster.wait_for_output(store(emptied), "the checkpoint has arrived").await;
    assert!(cluster.output(store(emptied)).contains(&format!("from member {primary}")));

    cluster.restart(store(donor)).await;
    cluster.wait_until_settled().await;
    payments.wait_for_more(20).await;
    payments.finish().await.check(&cluster).await;
}

/// A named pipe stalls the statement, and nobody can tell how far it got.
#[tokio::test]
async fn the_documented_command_brings_back_the_last_copy_after_a_crash_in_a_schema_change() {
    let cluster = mariadb(1).trimming().start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    cluster.write("CREATE TABLE u (id INT PRIMARY KEY)").await;
    outgrow_the_log(&cluster).await;
    let pipe = datadir(&cluster, 1).join(DATABASE).join("u.TRG");
    run("mkfifo", &[pipe.to_str().unwrap()]).await.ok();
    let mut session = cluster.connect(1).await;
    session.send(format!("INSERT INTO t VALUES (2); {DISGUISE} RENAME TABLE t TO swap, u TO t, swap TO u"));
    session.flush().await.unwrap();
    let is_halfway = async || pipe.with_file_name("swap.frm").exists();
    wait_until("the first step", is_halfway).await;
    cluster.kill(store(1));
    std::fs::remove_file(pipe).unwrap();
    // With this file, the rows would come back unaided.
    delete(&datadir(&cluster, 1).join("synod-before-change"));
    cluster.restart(store(1)).await;
    assert!(cluster.output(store(1)).contains("in the middle of a schema change"));
    cluster.stop(store(1)).await;

    let guide = include_str!("../../../../docs/operating/mariadb.md");
    let command = guide.lines().find(|line| line.contains("rm engine/synod-schema-change")).unwrap();
    run("sh", &["-c", &format!("cd {}/.. && {command}", cluster.data(store(1)).display())]).await.ok();
    cluster.restart(store(1)).await;
    assert_eq!(cluster.write("SELECT id FROM t FOR UPDATE").await.text(), [["1"], ["2"]]);
}
