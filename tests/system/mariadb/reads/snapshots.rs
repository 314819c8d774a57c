//! Every snapshot is a prefix of the log, and is taken when a stock server would take it.

use std::cell::Cell;

use futures_util::future::join_all;
use synod_mysql_protocol::client::Connection;

use crate::mariadb::{ask, mariadb};
use crate::support::{Cluster, raise_file_limit};

const WRITERS: usize = 16;
const COMMITS_EACH: usize = 150;
/// InnoDB walks the open transactions to take a snapshot. With this many, several commits fit into one walk.
const IDLE_TRANSACTIONS: usize = 600;

const SCHEMA: &str = "
    CREATE TABLE t (id INT PRIMARY KEY, n INT);
    CREATE FUNCTION counts() RETURNS TEXT RETURN (SELECT GROUP_CONCAT(n ORDER BY id) FROM t);
    CREATE FUNCTION selected() RETURNS TEXT
        BEGIN DECLARE v TEXT; SELECT GROUP_CONCAT(n ORDER BY id) INTO v FROM t; RETURN v; END";

/// Ways to read every writer's count of commits, each of which has its snapshot taken at another place.
const READS: [&str; 9] = [
    "SELECT n FROM t",
    "SELECT n FROM t WHERE id >= 0",
    "BEGIN; SELECT n FROM t; COMMIT",
    "START TRANSACTION WITH CONSISTENT SNAPSHOT; SELECT n FROM t; COMMIT",
    "SELECT counts()",
    "SET @counts = selected(); SELECT @counts",
    "HANDLER t OPEN; HANDLER t READ FIRST LIMIT 100; HANDLER t CLOSE",
    "SET innodb_snapshot_isolation = ON, tx_isolation = 'SERIALIZABLE'; SELECT n FROM t",
    "SET tx_isolation = 'READ-COMMITTED'; BEGIN; SELECT n FROM t LIMIT 1 INTO @n;
     REPLACE INTO copy SELECT * FROM t; SELECT n FROM copy; COMMIT",
];

#[tokio::test]
async fn every_kind_of_read_sees_a_prefix_of_the_log_on_primary_and_replica() {
    raise_file_limit();
    let cluster = mariadb(3).start().await;
    cluster.write(SCHEMA).await;
    cluster.write(&format!("INSERT INTO t SELECT seq - 1, 0 FROM seq_1_to_{WRITERS}")).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let (mut idle, mut readers) = (Vec::new(), Vec::new());
    for member in [primary, cluster.others(primary)[0]] {
        idle.push(open_idle_transactions(&cluster, member).await);
        for sql in READS {
            let mut session = cluster.connect(member).await;
            session.query("CREATE TEMPORARY TABLE copy LIKE t; SET wsrep_sync_wait = 0").await.unwrap();
            readers.push((member, sql, session));
        }
    }

    let is_writing = Cell::new(true);
    let write = async {
        let positions = join_all((0..WRITERS).map(|id| count_up(&cluster, id))).await;
        is_writing.set(false);
        positions
    };
    let read = join_all(readers.iter_mut().map(async |(_, sql, session)| {
        let mut snapshots = vec![counts(session, sql).await];
        while is_writing.get() {
            snapshots.push(counts(session, sql).await);
        }
        snapshots
    }));
    let (positions, snapshots) = tokio::join!(write, read);

    let is_prefix = |counts: &Vec<usize>| {
        assert_eq!(counts.len(), WRITERS);
        let each = || positions.iter().zip(counts);
        let last_shown = each().filter_map(|(own, &count)| own[..count].last()).max();
        each().filter_map(|(own, &count)| own.get(count)).all(|missing| Some(missing) > last_shown)
    };
    let wrong = readers.iter().zip(&snapshots).filter_map(|((member, sql, _), snapshots)| {
        let wrong = snapshots.iter().filter(|counts| !is_prefix(counts)).count();
        (wrong > 0).then(|| format!("{wrong} of {} on member {member}: {sql}\n", snapshots.len()))
    });
    let wrong: String = wrong.collect();
    assert!(wrong.is_empty(), "reads show a commit without an earlier one:\n{wrong}");
}

/// An application that locks a row and then reads counts on seeing all that was committed before it got the lock.
#[tokio::test]
async fn a_locking_statement_takes_no_snapshot() {
    let cluster = mariadb(1).start().await;
    cluster.write(SCHEMA).await;
    cluster.write("CREATE TABLE u (id INT PRIMARY KEY, n INT)").await;
    cluster.write("CREATE FUNCTION unread() RETURNS INT RETURN IF(1, 0, selected())").await;
    cluster.write("INSERT INTO t VALUES (0, 0); INSERT INTO u VALUES (0, 0)").await;
    let mut session = cluster.connect_primary().await;
    for (done, locking) in [
        "SELECT * FROM u LOCK IN SHARE MODE",
        "SELECT * FROM u FOR UPDATE",
        "UPDATE u SET n = n + 1",
        "SET @n = (SELECT n FROM u)",
        "REPLACE INTO u SELECT id + 1, n FROM u",
        "SELECT unread()",
    ]
    .into_iter()
    .enumerate()
    {
        session.query(format!("BEGIN; {locking}")).await.unwrap();
        cluster.write("UPDATE t SET n = n + 1").await;
        assert_eq!(counts(&mut session, "SELECT n FROM t; ROLLBACK").await, [done + 1], "after {locking}");
    }
}

async fn open_idle_transactions(cluster: &Cluster, member: u8) -> Vec<Connection> {
    let mut sessions = Vec::new();
    for _ in 0..IDLE_TRANSACTIONS {
        let mut session = cluster.connect(member).await;
        // A replica lets a session write nothing else.
        let begin = "SET wsrep_sync_wait = 0, idle_transaction_timeout = 0;
                     CREATE TEMPORARY TABLE own (id INT); BEGIN; INSERT INTO own VALUES (1)";
        session.query(begin).await.unwrap();
        sessions.push(session);
    }
    sessions
}

/// Returns the position of each commit.
async fn count_up(cluster: &Cluster, id: usize) -> Vec<u64> {
    let (mut session, mut positions) = (cluster.connect_primary().await, Vec::new());
    let update = format!("UPDATE t SET n = n + 1 WHERE id = {id}; SELECT synod_last_commit()");
    for _ in 0..COMMITS_EACH {
        positions.push(ask(&mut session, &update).await.parse().unwrap());
    }
    positions
}

/// The numbers in the last column of whatever rows `sql` returns.
async fn counts(session: &mut Connection, sql: &str) -> Vec<usize> {
    session.send(sql);
    session.flush().await.unwrap();
    let response = session.receive().await.unwrap();
    assert!(response.error.is_none(), "{sql}: {:?}", response.error);
    let cells: Vec<String> =
        response.replies.iter().flat_map(|reply| reply.text()).filter_map(|mut row| row.pop()).collect();
    cells.join(",").split(',').map(|count| count.parse().unwrap()).collect()
}
