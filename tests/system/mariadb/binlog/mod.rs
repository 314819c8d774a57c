//! Stock binlog readers at the cluster's one address.

mod debezium;
mod large;
mod positions;
mod refusals;
mod replicas;
mod statements;
mod tap;
mod voids;

use std::collections::HashMap;
use std::path::PathBuf;
use std::process::Stdio;

use synod_mysql_protocol::client::{Connection, Options};
use synod_types::Identity;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use super::{ask, error_of, mariadb};
use crate::operations::runbook::document::Section;
use crate::support::*;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../..");
const READER: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/system/mariadb/binlog/with_mysql_replication.py");

async fn connect(cluster: &Cluster) -> Connection {
    let options = Options::new(cluster.ports.binlog(), USER, PASSWORD).database(DATABASE);
    eventually("the binlog server", async || Connection::open(&options).await.ok()).await
}

/// A Python that has `mysql-replication`.
async fn python_with_readers() -> String {
    let packages = ["binlog-readers", "mysql-replication==1.0.17", "PyMySQL==1.2.4"];
    format!("{}/bin/python", run(&format!("{ROOT}/scripts/venv"), &packages).await.ok().trim())
}

fn authority(cluster: &Cluster) -> PathBuf {
    cluster.folder.tls_folder(Identity::Binlog).join("ca.pem")
}

/// The one command in a section of the documentation, for this cluster.
fn documented(cluster: &Cluster, user: &str, heading: &str) -> String {
    let [block] = Section::on_the_binlog(heading).blocks();
    let login = format!("-h 127.0.0.1 -P {} -u {user} -p{PASSWORD}", cluster.ports.binlog().port());
    let command = block.concat().replace("-h ledger.example -P 4420 -u warehouse", &login);
    command.replace("ca.pem", authority(cluster).to_str().unwrap()).replace("ledger", DATABASE)
}

fn spawn(script: &str) -> Child {
    Command::new("sh")
        .args(["-c", &format!("exec {script}")])
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap()
}

/// An ordinary server that replicates from the cluster.
struct Replica {
    server: OrdinaryServer,
    session: Connection,
}

impl Replica {
    /// Seeds one as the documentation says.
    async fn seed(cluster: &Cluster, by_gtid: bool) -> Self {
        Self::seed_as(cluster, USER, by_gtid).await
    }

    async fn seed_as(cluster: &Cluster, user: &str, by_gtid: bool) -> Self {
        // Its sessions show times as the cluster's do, but its machine is elsewhere.
        let settings =
            format!("SET GLOBAL time_zone = '+00:00', GLOBAL server_id = {}", 2 + u8::from(by_gtid));
        let server = OrdinaryServer::start_in(Some("JST-9"), &settings).await;
        let file = server.datadir().join("seed.sql").display().to_string();
        let port = server.options().address.replace("127.0.0.1:", "");
        let dump = documented(cluster, user, "Seeding a replica").replace("seed.sql", &file);
        run(
            "sh",
            &["-c", &format!("{dump} && mariadb --no-defaults -h 127.0.0.1 -P {port} -u root < {file}")],
        )
        .await
        .ok();

        let dump = std::fs::read_to_string(file).unwrap();
        let line =
            |start| dump.lines().find(|line| line.starts_with(start)).unwrap().trim_start_matches("-- ");
        let source = Section::on_the_binlog("Seeding a replica")
            .code("sql")
            .replace("ledger.example", "127.0.0.1")
            .replace("4420", &cluster.ports.binlog().port().to_string())
            .replace("warehouse", user)
            .replace("'...'", &format!("'{PASSWORD}', MASTER_HEARTBEAT_PERIOD = 0.05"))
            .replace("ca.pem", authority(cluster).to_str().unwrap());
        let start = if by_gtid {
            format!("{} {source}", line("-- SET GLOBAL gtid_slave_pos"))
        } else {
            let coordinates =
                line("-- CHANGE MASTER TO MASTER_LOG_FILE").trim_start_matches("CHANGE MASTER TO ");
            source.replace("MASTER_USE_GTID = slave_pos;", coordinates)
        };
        let mut session = server.connect().await;
        session.query(format!("USE {DATABASE}; {}", start.trim_end())).await.unwrap();
        let mut replica = Self { server, session };
        assert_eq!(replica.status().await["Using_Gtid"] == "No", !by_gtid);
        replica
    }

    async fn status(&mut self) -> HashMap<String, String> {
        let status = self.session.query("SHOW SLAVE STATUS").await.unwrap();
        status.columns.iter().map(|column| column.name.clone()).zip(status.text().remove(0)).collect()
    }

    /// Waits until it has applied all that the cluster has now.
    async fn catch_up(&mut self, cluster: &Cluster) {
        let end = eventually("the end of the binlog", async || {
            Some(connect(cluster).await.query("SHOW MASTER STATUS").await.ok()?.text().remove(0))
        })
        .await;
        wait_until("the replica to catch up", async || {
            let status = self.status().await;
            assert!(
                status["Slave_IO_Running"] != "No" && status["Slave_SQL_Running"] == "Yes",
                "{status:#?}"
            );
            let wait = format!("SELECT MASTER_POS_WAIT('{}', {}, 1)", end[0], end[1]);
            ask(&mut self.session, &wait).await.parse::<u64>().is_ok()
        })
        .await;
    }
}

/// Schema changes, also some that fail in part or in whole, and a transaction that is far larger than its slot.
async fn vary(cluster: &Cluster) {
    let mut session = cluster.connect_primary().await;
    let changes = "CREATE TABLE notes (id INT PRIMARY KEY, text LONGTEXT); CREATE TABLE spare LIKE notes;
        INSERT INTO notes SELECT seq, REPEAT(seq, 3000) FROM seq_1_to_200;
        ALTER TABLE notes ADD written DATETIME(6) DEFAULT NOW(6); DELETE FROM notes WHERE id % 3 = 0";
    session.query(changes).await.unwrap();
    assert_eq!(error_of(&mut session, "CREATE TABLE notes (failed INT PRIMARY KEY)").await, Some(1050));
    assert_eq!(error_of(&mut session, "DROP TABLE spare, missing").await, Some(1180));
}

async fn contents(session: &mut Connection) -> Vec<Vec<Vec<String>>> {
    let all = "SHOW TABLES; SELECT * FROM accounts; SELECT * FROM payments; SELECT id, MD5(text), written FROM notes";
    let response = session.query_all(all).await.unwrap();
    assert_eq!(response.error, None);
    response.replies.iter().map(|reply| reply.text()).collect()
}

#[tokio::test]
async fn stock_readers_get_each_transaction_once_through_a_failover_and_a_change_of_members() {
    let python = python_with_readers().await;
    let cluster = mariadb(3).start().await;
    let status: serde_json::Value = serde_json::from_str(&cluster.synod("status --json").await.ok()).unwrap();
    assert_eq!(status["binlog"], cluster.ports.binlog().to_string());

    let payments = cluster.pay_with(2, 0).await;
    let first_file = ask(&mut connect(&cluster).await, "SHOW BINARY LOGS").await;
    let (by_gtid, by_file) = tokio::join!(Replica::seed(&cluster, true), Replica::seed(&cluster, false));
    let mut replicas = [by_gtid, by_file];
    let (port, authority) = (cluster.ports.binlog().port(), authority(&cluster));
    let python = spawn(&format!("{python} {READER} {port} {USER} {PASSWORD} {}", authority.display()));
    vary(&cluster).await;
    for replica in &mut replicas {
        replica.catch_up(&cluster).await;
    }

    // The others resume wherever this finds them. `mariadb-binlog` never reconnects, so it begins afterwards.
    cluster.restart(Process::Binlog).await;
    let print = documented(&cluster, USER, "Other readers")
        .replace("synod-00c0ffee00c0ffee.990000110000000000", &first_file);
    let mut printer = spawn(&print);
    let mut printed = BufReader::new(printer.stdout.take().unwrap()).lines();
    while !printed.next_line().await.unwrap().expect("it has failed").contains("Start: binlog") {}

    let old = cluster.primary().await;
    cluster.kill_member(old);
    cluster.primary_other_than(old).await;
    payments.wait_for_more(50).await;
    cluster.synod(&format!("member replace {old}")).await.ok();
    cluster.synod("switchover --to 4").await.ok();
    payments.wait_for_more(50).await;
    let ledger = payments.finish().await;
    let mut session = cluster.connect_primary().await;
    let last = ask(&mut session, "INSERT INTO payments VALUES (0, 'last'); SELECT synod_last_commit()").await;

    for replica in &mut replicas {
        replica.catch_up(&cluster).await;
        assert!(contents(&mut replica.session).await == contents(&mut session).await);
    }
    let read = timeout(PATIENCE, python.wait_with_output()).await.unwrap().unwrap().stdout;
    let read: Vec<i64> =
        String::from_utf8(read).unwrap().split_whitespace().map(|id| id.parse().unwrap()).collect();
    let log = cluster.synod("tail").await.ok();
    let lines = log.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let changes = lines.flat_map(|line| line["changes"].as_array().unwrap().clone());
    let paid = changes.filter(|change| change["table"] == "synod.payments");
    assert_eq!(read, Vec::from_iter(paid.map(|change| change["after"]["id"].as_i64().unwrap())));
    assert!(ledger.acknowledged.is_subset(&read.into_iter().collect()));

    for position in 1..=last.parse().unwrap() {
        let sequence_number: u64 = loop {
            let line = timeout(PATIENCE, printed.next_line()).await.unwrap().unwrap().expect("it has ended");
            assert!(!line.contains("failed INT"), "a statement that changed nothing was sent");
            if let Some((_, rest)) = line.split_once("SET @@session.gtid_seq_no=") {
                break rest.split('*').next().unwrap().parse().unwrap();
            }
        };
        assert_eq!(sequence_number, position);
    }
}

#[tokio::test]
async fn a_snapshot_under_load_is_exactly_at_its_position() {
    let cluster = mariadb(1).start().await;
    let _payments = cluster.pay_with(8, 0).await;
    let mut session = connect(&cluster).await;
    // Each position from here on is one payment, so the two numbers must keep their distance.
    let mut distance = async || {
        session.query("START TRANSACTION WITH CONSISTENT SNAPSHOT").await.unwrap();
        let gtid = ask(&mut session, "SELECT @@gtid_binlog_pos").await;
        let count: u64 = ask(&mut session, "SELECT COUNT(*) FROM payments").await.parse().unwrap();
        gtid.rsplit('-').next().unwrap().parse::<u64>().unwrap() - count
    };
    let first = distance().await;
    for _ in 0..100 {
        assert_eq!(distance().await, first);
    }
}
