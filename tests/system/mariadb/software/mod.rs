//! Other people's software, unchanged, through the router and across a failover.
//!
//! The three programs beside this file keep the shop of `shop.sql`, each with its own framework. A program prints
//! `ready` and then serves customers 0, 1, 2 and so on, trying each again until it commits. A customer has two orders,
//! and customers 2, 5, 8 and so on delete the one before them. When a line arrives, the program prints how many it
//! has served, and ends.

use std::process::Stdio;

use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::{ask, error_of, mariadb};
use crate::operations::runbook::document::Section;
use crate::rowstore::clients::{CONNECTOR_J, PYTHON};
use crate::support::*;

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/system/mariadb/software");
const SHOP: &str = include_str!("shop.sql");

fn spawn(line: &str) -> Child {
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().unwrap());
    command.args(words).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap()
}

/// Waits until `program`, the only writer, has committed some more.
async fn wait_for_commits(cluster: &Cluster, program: &mut Child) {
    let mut session = cluster.connect_primary().await;
    let mut position = async || session.scalar("SELECT synod_position()").await.unwrap().as_i64().unwrap();
    let goal = position().await + 50;
    wait_until("more commits", async || {
        assert_eq!(program.try_wait().unwrap(), None, "the program has ended");
        position().await >= goal
    })
    .await;
}

/// Kills the primary's machine, and brings it back as a replica.
async fn fail_over(cluster: &Cluster) {
    let old = cluster.primary().await;
    cluster.kill_member(old);
    cluster.primary_other_than(old).await;
    cluster.restart_member(old).await;
}

/// The members are the same, and not because one has been rebuilt.
async fn verify(cluster: &Cluster) {
    super::schema::assert_no_rows_were_replaced(cluster, &cluster.members()).await;
    cluster.synod("verify").await.ok();
}

async fn keep_shop(cluster: &Cluster, command: &str) {
    let mut program = spawn(&format!("{command} {} {USER} {PASSWORD} {DATABASE}", cluster.ports.0));
    let mut lines = BufReader::new(program.stdout.take().unwrap()).lines();
    let mut next_line = async || {
        timeout(PATIENCE, lines.next_line()).await.unwrap().unwrap().expect("the program has failed")
    };
    assert_eq!(next_line().await, "ready");
    wait_for_commits(cluster, &mut program).await;
    fail_over(cluster).await;
    wait_for_commits(cluster, &mut program).await;
    program.stdin.as_mut().unwrap().write_all(b"\n").await.unwrap();
    let served: u32 = next_line().await.parse().unwrap();

    let remaining = (0..served).filter(|number| number % 3 != 1 || number + 1 == served);
    let expected: Vec<_> =
        remaining.map(|number| [format!("{number}@example.com 1815-12-10 2 crème")]).collect();
    let books = "SELECT CONCAT_WS(' ', email, born, orders, JSON_VALUE(details, '$.item')) \
                 FROM orders LEFT JOIN customers ON customers.id = customer_id \
                 WHERE JSON_VALUE(details, '$.item') != 'tea' ORDER BY orders.id";
    verify(cluster).await;
    for member in cluster.members() {
        assert_eq!(cluster.connect(member).await.query(books).await.unwrap().text(), expected);
    }
}

#[tokio::test]
async fn django_migrates_and_keeps_its_models() {
    keep_shop(&mariadb(3).start().await, &format!("{PYTHON} -B {HERE}/with_django.py")).await;
}

#[tokio::test]
async fn sqlalchemy() {
    keep_shop(&mariadb(3).start().await, &format!("{PYTHON} {HERE}/with_sqlalchemy.py")).await;
}

#[tokio::test]
async fn connector_j() {
    let cluster = mariadb(3).start().await;
    cluster.write(SHOP).await;
    keep_shop(&cluster, &format!("java -cp {CONNECTOR_J} {HERE}/Shop.java")).await;
}

#[tokio::test]
async fn sysbench_oltp_read_write() {
    let cluster = mariadb(3).start().await;
    let sysbench = format!(
        "sysbench oltp_read_write --mysql-host=127.0.0.1 --mysql-port={} --mysql-user={USER} \
         --mysql-password={PASSWORD} --mysql-db={DATABASE} --tables=2 --table-size=2000",
        cluster.ports.0
    );
    run("sh", &["-c", &format!("{sysbench} prepare")]).await.ok();
    // sysbench 1.0.20 crashes if it is told to reconnect, to any server. So the failover ends it, and it is run again.
    let mut program = spawn(&format!("{sysbench} --threads=4 --time=600 run"));
    wait_for_commits(&cluster, &mut program).await;
    fail_over(&cluster).await;
    let said = timeout(PATIENCE, program.wait_with_output()).await.unwrap().unwrap().stdout;
    assert!(String::from_utf8_lossy(&said).contains("FATAL"), "{}", said.escape_ascii());
    run("sh", &["-c", &format!("{sysbench} --threads=4 --time=0 --events=200 run")]).await.ok();

    // Each transaction deletes a row and inserts it again.
    let rows = "SELECT (SELECT COUNT(*) FROM sbtest1) + (SELECT COUNT(*) FROM sbtest2)";
    assert_eq!(ask(&mut cluster.connect_primary().await, rows).await, "4000");
    verify(&cluster).await;
}

#[tokio::test]
async fn a_dump_is_loaded_on_the_next_primary_and_dumps_the_same() {
    let cluster = mariadb(3).start().await;
    let contents = "INSERT INTO customers (email, born) SELECT seq, '2000-02-29' + INTERVAL seq DAY FROM seq_1_to_500;
        INSERT INTO orders (customer_id, details) SELECT 1 + seq % 500, JSON_OBJECT('n', seq, 'item', 'l''été \\\\ 🦀')
            FROM seq_1_to_2000;
        DELETE FROM customers WHERE id % 7 = 0;
        CREATE VIEW regulars AS SELECT email FROM customers WHERE orders > 3;
        CREATE FUNCTION age (born DATE) RETURNS INT RETURN YEAR(NOW()) - YEAR(born);
        CREATE SEQUENCE invoices NOCACHE; DO NEXTVAL(invoices)";
    cluster.write(&format!("{SHOP} {contents}")).await;
    let login = format!("--no-defaults -h127.0.0.1 -P{} -u{USER} -p{PASSWORD}", cluster.ports.0);
    let shell = async |script: String| run("sh", &["-c", &script]).await.ok();
    let dump = format!("mariadb-dump {login} --single-transaction --routines --skip-comments {DATABASE}");
    let first = shell(dump.clone()).await;
    assert!(first.contains("🦀") && first.contains("TRIGGER counted"), "{first}");
    let file = cluster.folder.path().join("dump.sql");
    std::fs::write(&file, &first).unwrap();

    cluster.write(&format!("DROP DATABASE {DATABASE}; CREATE DATABASE {DATABASE}")).await;
    fail_over(&cluster).await;
    cluster.connect_primary().await;
    shell(format!("mariadb {login} {DATABASE} < {}", file.display())).await;
    assert_eq!(shell(dump).await, first);
    verify(&cluster).await;
}

#[tokio::test]
async fn a_large_table_is_changed_under_load_as_the_documentation_says() {
    let cluster = mariadb(3).start().await;
    let payments = cluster.pay().await;
    // The payments that are checked have positive IDs. These give the tool something to copy meanwhile.
    cluster.write("INSERT INTO payments SELECT -CAST(seq AS SIGNED), 'old' FROM seq_1_to_20000").await;
    let [recipe] = Section::on_mariadb("Schema changes").blocks();
    let place = format!("h=127.0.0.1,P={},u={USER},p={PASSWORD},D={DATABASE}", cluster.ports.0);
    let recipe = recipe.concat().replace("--ask-pass", "--chunk-size 500");
    let recipe = recipe.replace("h=ledger.example,P=4400,u=synod,D=ledger", &place);

    // Only the new table has this column, so a row that is copied or written meanwhile shows when that was.
    let change = "ADD copied DATETIME(6) INVISIBLE DEFAULT NOW(6), ADD INDEX (memo(20))";
    let recipe = recipe.replace("MODIFY amount DECIMAL(20, 2)", change);
    run("sh", &["-c", &recipe]).await.ok();
    payments.wait_for_more(50).await;
    let ledger = payments.finish().await;
    let mut session = cluster.connect_primary().await;
    let amid_the_copy = "SELECT COUNT(*) FROM payments, \
        (SELECT MIN(copied) first, MAX(copied) last FROM payments WHERE id < 0) copy \
        WHERE id > 0 AND copied BETWEEN first AND last";
    assert_ne!(ask(&mut session, amid_the_copy).await, "0", "no payment was made while the rows were copied");
    assert!(session.query("SHOW CREATE TABLE payments").await.unwrap().text()[0][1].contains("KEY `memo`"));
    assert_eq!(session.query("DELETE FROM payments WHERE id < 0").await.unwrap().affected_rows, 20_000);
    verify(&cluster).await;
    ledger.check(&cluster).await;
}

#[tokio::test]
async fn copies_and_temporary_tables_need_name_no_key_but_an_unfit_table_is_refused() {
    let cluster = mariadb(2).start().await;
    let mut session = cluster.connect_primary().await;
    let accepted =
        "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2); CREATE TABLE copy LIKE t;
        CREATE TEMPORARY TABLE keyless (v INT AS (1)) SELECT id FROM t; BEGIN; DELETE FROM keyless; ROLLBACK;
        INSERT INTO copy SELECT id FROM keyless;
        CREATE TEMPORARY TABLE keyed LIKE t; CREATE TABLE kept LIKE keyed;
        ALTER TABLE t ADD n INT NOT NULL, DROP PRIMARY KEY, ADD PRIMARY KEY (id, n)";
    session.query(accepted).await.unwrap();
    for (statement, error) in [
        ("CREATE TABLE u (id INT UNIQUE KEY, v INT AS (id))", 1173),
        ("EXECUTE IMMEDIATE CONCAT('CREATE TABLE u ', '(id INT, v INT AS (id))')", 1173),
        ("CREATE TABLE u LIKE keyless", 1173),
        ("ALTER TABLE t DROP PRIMARY KEY, ADD v INT AS (id)", 1173),
        ("CREATE TEMPORARY TABLE volatile (id INT PRIMARY KEY) ENGINE = MEMORY", 1235),
        ("CREATE TABLE u LIKE `information_schema`.ENGINES", 1235),
        ("USE information_schema; CREATE TABLE synod.u (LIKE ENGINES)", 1235),
    ] {
        assert_eq!(error_of(&mut session, statement).await, Some(error), "{statement}");
    }
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM synod.copy").await, "2");
    verify(&cluster).await;
}
