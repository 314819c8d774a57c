//! A schema change aborts an idle transaction, and the client's next request is one that its driver makes by itself.

use synod_mysql_protocol::client::Connection;

use crate::mariadb::{ask, error_of, mariadb};
use crate::support::{Cluster, wait_until};

const TEXT: u8 = 3;
const PREPARE: u8 = 22;
const EXECUTE: u8 = 23;
const VALUE_AHEAD: u8 = 24;
/// Executes the statement that was prepared last, once and without a cursor.
const THE_LAST: &[u8] = b"\xff\xff\xff\xff\0\x01\0\0\0";
const DEBIT: &str = "UPDATE account SET balance = balance - 10 WHERE id = 1";
const CREDIT: &str = "UPDATE account SET balance = balance + 10 WHERE id = 2";

async fn bank() -> Cluster {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE account (id INT PRIMARY KEY, balance INT, note TEXT)").await;
    cluster.write("INSERT account VALUES (1, 100, ''), (2, 100, '')").await;
    cluster
}

async fn lose_a_debit(cluster: &Cluster, session: &mut Connection, opening: &str) {
    session.query(format!("{opening}; {DEBIT}")).await.unwrap();
    cluster.write("ALTER TABLE account FORCE").await;
}

async fn rows(cluster: &Cluster) -> String {
    ask(&mut cluster.connect(1).await, "SELECT GROUP_CONCAT(balance, note ORDER BY id) FROM account").await
}

#[tokio::test]
async fn half_a_payment_does_not_commit_after_an_error_that_drivers_hide() {
    let cluster = bank().await;
    let requests = [
        (PREPARE, CREDIT),
        (2, "synod"),
        (9, ""),
        (14, ""),
        // A batch, whose types would be lost.
        (250, ""),
        (TEXT, "SHOW WARNINGS"),
        (TEXT, "RELEASE SAVEPOINT a"),
        (TEXT, "/* ping */ SELECT 1"),
        (TEXT, "SELECT DATABASE()"),
        (TEXT, "SELECT 1 FROM DUAL"),
        (TEXT, "SELECT 1 FROM information_schema.engines"),
        (TEXT, "SELECT param_list, returns FROM mysql.proc WHERE name = 'credit'"),
        (TEXT, "ROLLBACK TO SAVEPOINT a"),
        (TEXT, "SET max_statement_time = 0"),
    ];
    for (opening, (command, text)) in
        ["BEGIN", "SET autocommit = 0"].iter().flat_map(|it| requests.map(|to| (it, to)))
    {
        let mut session = cluster.connect(1).await;
        let used = session.prepare(DEBIT).await.unwrap();
        lose_a_debit(&cluster, &mut session, opening).await;
        session.close_statement(used);
        session.send_command(command, text.as_bytes());
        let _ = (session.flush().await, session.read_packet().await);
        let answer = session.query(format!("{CREDIT}; COMMIT")).await;
        assert!(answer.is_err(), "{opening}, then {command} {text}");
        assert_eq!(rows(&cluster).await, "100,100");
    }
}

#[tokio::test]
async fn half_a_payment_does_not_commit_after_a_query_that_reads_none_of_the_programs_tables() {
    let cluster = bank().await;
    let (debit, credit) =
        (DEBIT.replace("account", "synod.account"), CREDIT.replace("account", "synod.account"));
    let mut wrong = Vec::new();
    for (setting, query) in [
        ("DO 0", "SELECT * FROM performance_schema.threads"),
        ("DO 0", "SELECT * FROM `sys`.version"),
        ("DO 0", "SELECT * FROM (SELECT 1) one"),
        ("DO 0", "SELECT * FROM ((SELECT * FROM information_schema.engines)) engines"),
        ("DO 0", "SELECT * FROM { OJ information_schema.engines }"),
        ("DO 0", "SELECT * FROM (VALUES (1)) one"),
        ("DO 0", "WITH one AS (SELECT 1), two (n) AS (SELECT * FROM one) SELECT * FROM two"),
        ("DO 0", "SELECT EXTRACT(YEAR FROM CURRENT_DATE)"),
        ("DO 0", "SELECT * FROM JSON_TABLE('[1]', '$[*]' COLUMNS (n INT PATH '$')) one"),
        ("SET sql_mode = ANSI_QUOTES", "SELECT * FROM \"information_schema\".engines"),
        ("USE information_schema", "SELECT * FROM engines"),
    ] {
        let mut session = cluster.connect(1).await;
        session.query(format!("{setting}; BEGIN; {debit}")).await.unwrap();
        cluster.write("ALTER TABLE account FORCE").await;
        let _ = session.query(query).await;
        if session.query(format!("{credit}; COMMIT")).await.is_ok() {
            wrong.push(query);
        }
    }
    assert_eq!((wrong, &*rows(&cluster).await), (vec![], "100,100"));
}

#[tokio::test]
async fn half_a_payment_does_not_commit_after_an_abort_within_a_query_of_the_servers_state() {
    let cluster = bank().await;
    let (mut session, mut changer) = (cluster.connect(1).await, cluster.connect(1).await);
    session.query(format!("BEGIN; {DEBIT}")).await.unwrap();
    let change = async {
        let sleepers = "SELECT COUNT(*) FROM information_schema.processlist WHERE state = 'User sleep'";
        wait_until("the query to pause", async || ask(&mut changer, sleepers).await == "1").await;
        changer.query("ALTER TABLE account FORCE").await.unwrap();
    };
    let _ =
        tokio::join!(session.query("SELECT COUNT(*), SLEEP(999) FROM performance_schema.threads"), change);
    let answer = session.query(format!("{CREDIT}; COMMIT")).await;
    assert_eq!((answer.is_ok(), &*rows(&cluster).await), (false, "100,100"));
}

#[tokio::test]
async fn a_programs_own_statement_hears_of_the_abort_and_keeps_its_session() {
    let cluster = bank().await;
    let mut session = cluster.connect(1).await;
    let credit = session.prepare(CREDIT).await.unwrap();
    for next in [
        CREDIT,
        "/* why */ select id\nfrom account",
        "(SELECT 1 FROM account)",
        "SELECT * FROM (SELECT id FROM `synod`.account) ids",
        "SELECT 1 FROM (account a JOIN account b)",
        "WITH ids AS (SELECT id FROM account) SELECT * FROM ids",
        "SELECT EXTRACT(YEAR FROM NOW()) FROM account",
        "SELECT COUNT(*), account.id FROM account GROUP BY id WITH ROLLUP",
        "SAVEPOINT a",
        "COMMIT",
    ] {
        lose_a_debit(&cluster, &mut session, "BEGIN").await;
        assert_eq!(error_of(&mut session, next).await, Some(1213), "{next}");
    }
    lose_a_debit(&cluster, &mut session, "BEGIN").await;
    assert_eq!(session.execute(credit, &[]).await.err().and_then(|it| it.code()), Some(1213));
    session.query(format!("BEGIN; {DEBIT}; {CREDIT}; COMMIT")).await.unwrap();
    assert_eq!(rows(&cluster).await, "90,110");
}

/// The server answers a fetch after an abort as if no transaction had been open.
#[tokio::test]
async fn half_a_payment_does_not_commit_after_a_fetch_and_a_preparation() {
    const FETCH: u8 = 28;
    const END: u8 = 0xfe;
    let cluster = bank().await;
    let mut session = cluster.connect(1).await;
    session.query("BEGIN").await.unwrap();
    session.prepare("SELECT id FROM account").await.unwrap();
    session.send_command(EXECUTE, b"\xff\xff\xff\xff\x01\x01\0\0\0");
    while session.read_packet().await.unwrap()[0] != END {}
    lose_a_debit(&cluster, &mut session, "DO 0").await;
    session.send_command(FETCH, b"\xff\xff\xff\xff\x01\0\0\0");
    while session.read_packet().await.is_ok_and(|packet| packet[0] < END) {}
    let _ = session.prepare(CREDIT).await;
    assert!(session.query(format!("{CREDIT}; COMMIT")).await.is_err());
    assert_eq!(rows(&cluster).await, "100,100");
}

/// PyMySQL reconnects in silence if its ping fails in any way, and would commit the rest.
#[tokio::test]
async fn a_ping_succeeds_as_before_the_abort_and_the_next_statement_hears_of_that() {
    async fn ping(session: &mut Connection) -> Vec<u8> {
        session.send_command(14, b"");
        session.flush().await.unwrap();
        let mut answer = session.read_packet().await.unwrap().to_vec();
        // The server's flags for how the last statement has used indexes.
        answer[3] &= !0x30;
        answer
    }
    let cluster = bank().await;
    for opening in ["BEGIN", "SET autocommit = 0", "SET sql_mode = 'ANSI,NO_BACKSLASH_ESCAPES'; BEGIN"] {
        let mut session = cluster.connect(1).await;
        for next in [CREDIT, "COMMIT"] {
            session.query(format!("{opening}; {DEBIT}")).await.unwrap();
            let usual = ping(&mut session).await;
            cluster.write("ALTER TABLE account FORCE").await;
            for _ in 0..2 {
                assert_eq!(ping(&mut session).await, usual, "{opening}");
            }
            assert_eq!(error_of(&mut session, next).await, Some(1213), "{opening}, then {next}");
            session.query("ROLLBACK").await.unwrap();
        }
    }
    assert_eq!(rows(&cluster).await, "100,100");
}

#[tokio::test]
async fn an_execution_behind_a_dropped_preparation_does_not_run_the_statement_before() {
    let cluster = bank().await;
    let mut session = cluster.connect(1).await;
    session.prepare(DEBIT).await.unwrap();
    lose_a_debit(&cluster, &mut session, "BEGIN").await;
    session.send_command(PREPARE, CREDIT.as_bytes());
    session.send_command(EXECUTE, THE_LAST);
    let _ = (session.flush().await, session.read_packet().await, session.read_packet().await);
    assert_eq!(rows(&cluster).await, "100,100");
}

#[tokio::test]
async fn a_value_that_was_sent_ahead_of_a_dropped_execution_is_not_stored_twice() {
    let cluster = bank().await;
    let mut session = cluster.connect(1).await;
    session.prepare("UPDATE account SET note = ? WHERE id = 2").await.unwrap();
    lose_a_debit(&cluster, &mut session, "BEGIN").await;
    let mut is_stored = false;
    for _ in 0..2 {
        session.send_command(VALUE_AHEAD, b"\xff\xff\xff\xff\0\0paid");
        // The one parameter is not NULL, and is a BLOB.
        session.send_command(EXECUTE, &[THE_LAST, b"\0\x01\xfc\0"].concat());
        let _ = session.flush().await;
        is_stored = session.read_packet().await.is_ok_and(|answer| answer[0] == 0);
    }
    assert_eq!(rows(&cluster).await, if is_stored { "100,100paid" } else { "100,100" });
}

#[tokio::test]
async fn a_refresh_inside_a_transaction_commits_nothing_and_crashes_nobody() {
    const REFRESH: u8 = 7;
    const TABLES: u8 = 4;
    let cluster = bank().await;
    for opening in ["BEGIN", "SET autocommit = 0"] {
        let mut session = cluster.connect(1).await;
        session.query(format!("{opening}; {DEBIT}")).await.unwrap();
        session.send_command(REFRESH, &[TABLES]);
        let _ = (session.flush().await, session.read_packet().await);
        assert!(session.query(format!("{CREDIT}; COMMIT")).await.is_err(), "{opening}");
        assert_eq!(rows(&cluster).await, "100,100");
    }
}
