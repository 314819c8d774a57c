//! What a session is told: Synod's functions, its errors, and its end.

use synod_mysql_protocol::Greeting;
use synod_mysql_protocol::client::{Connection, Options};
use tokio::net::{TcpListener, TcpStream};

use crate::mariadb::{ask, error_of, mariadb};
use crate::support::{eventually, log, store, wait_until};

#[tokio::test]
async fn ids_positions_and_roles_are_as_on_the_stand_in() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let primary = cluster.primary().await;
    let mut session = cluster.connect(primary).await;
    let mut replica = cluster.connect(cluster.others(primary)[0]).await;
    let role = "SELECT CONCAT(synod_role(), @@read_only + 0)";
    assert_eq!([ask(&mut session, role).await, ask(&mut replica, role).await], ["primary0", "replica1"]);
    for write in ["INSERT INTO t VALUES (9)", "DROP TABLE t", "SELECT synod_txn_id()"] {
        let error = replica.query(write).await.err().unwrap();
        let names_primary = error.to_string().contains(&format!("member {primary} is"));
        assert!(error.code() == Some(1290) && names_primary, "{write}: {error}");
    }

    let committed = ask(&mut session, "SELECT synod_txn_id()").await;
    assert_eq!(ask(&mut session, "ROLLBACK; BEGIN; SELECT synod_txn_id()").await, committed);
    let position = ask(&mut session, "INSERT INTO t VALUES (1); COMMIT; SELECT synod_last_commit()").await;
    assert_eq!(ask(&mut replica, &format!("SELECT synod_wait({position}, 60000)")).await, position);
    assert_eq!(ask(&mut replica, "SELECT synod_position()").await, position);
    assert_eq!(error_of(&mut replica, &format!("SELECT synod_wait({position} + 1, 10)")).await, Some(1205));

    // Each way of ending a transaction spends its ID, so the commit after it goes under another.
    let mut spent = Vec::new();
    for (row, ending) in (10..).zip([
        "BEGIN; INSERT INTO t VALUES (2); ROLLBACK",
        "BEGIN; COMMIT",
        "INSERT INTO t VALUES (1)",
        "",
    ]) {
        spent.push(ask(&mut session, "SELECT synod_txn_id()").await);
        match ending {
            "" => session.reset().await.unwrap(),
            ending => drop(session.query(ending).await),
        }
        session.query(format!("INSERT INTO t VALUES ({row})")).await.unwrap();
    }
    let fenced = ask(&mut session, "BEGIN; INSERT INTO t VALUES (3); SELECT synod_txn_id()").await;
    let status = |id| format!("SELECT synod_txn_status('{id}')");
    assert_eq!(ask(&mut replica, &status(&committed)).await, "committed");
    for id in spent.iter().chain([&fenced]) {
        assert_eq!(ask(&mut replica, &status(id)).await, "aborted", "{id} of {spent:?}");
    }
    assert!(session.query("COMMIT").await.is_err());
    session.closed().await;
    assert_eq!(ask(&mut replica, "SELECT GROUP_CONCAT(id ORDER BY id) FROM t").await, "1,10,11,12,13");
}

#[tokio::test]
async fn a_request_that_has_committed_never_ends_in_an_error_that_denies_it() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let old = cluster.primary().await;
    let mut sessions = Vec::new();
    for _ in 0..4 {
        sessions.push(cluster.connect(old).await);
    }
    let [gate, split, whole, idle] = &mut sessions[..] else { unreachable!() };

    // An earlier request's commit has no bearing on a later one's error, however that request ended.
    let late = "SELECT synod_wait(1 << 40, 0)";
    assert_eq!(error_of(whole, &format!("INSERT INTO t VALUES (1); {late}")).await, Some(1180));
    assert_eq!(error_of(whole, late).await, Some(1205));
    let insert = whole.prepare("INSERT INTO t VALUES (2)").await.unwrap();
    whole.execute(insert, &[]).await.unwrap();
    assert_eq!(error_of(whole, late).await, Some(1205));
    let wait = whole.prepare(late).await.unwrap();
    whole.query("PREPARE again FROM 'INSERT INTO t VALUES (2)'").await.unwrap();
    for (statement, error) in [("again", 1062), ("missing", 1243)] {
        let request = format!("INSERT INTO t VALUES (9); DELETE FROM t WHERE id = 9; EXECUTE {statement}");
        assert_eq!(error_of(whole, &request).await, Some(error));
        assert_eq!(error_of(whole, late).await, Some(1205));
        assert_eq!(error_of(whole, &request).await, Some(error));
        assert_eq!(whole.execute(wait, &[]).await.err().unwrap().code(), Some(1205));
    }

    // Both requests wait at a lock, which is freed when its idle holder is closed at the switchover.
    let id = ask(split, "SELECT synod_txn_id()").await;
    gate.query("DO GET_LOCK('a', 0), GET_LOCK('b', 0)").await.unwrap();
    split.send("INSERT INTO t VALUES (3); DO GET_LOCK('a', 60); INSERT INTO t VALUES (4)");
    whole.send("BEGIN; INSERT INTO t VALUES (5); DO GET_LOCK('b', 60); COMMIT; INSERT INTO t VALUES (6)");
    tokio::try_join!(split.flush(), whole.flush()).unwrap();
    let waiting = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE STATE = 'User lock'";
    wait_until("both to wait", async || ask(idle, waiting).await == "2").await;
    cluster.synod("switchover").await.ok();

    let error = split.receive().await.unwrap().error.unwrap();
    assert!(error.code == 1180 && error.message.contains(&id), "{error}");
    assert_eq!(whole.receive().await.unwrap().error.unwrap().code, 1290);
    for session in &mut sessions {
        session.closed().await;
    }
    let mut session = cluster.connect(old).await;
    assert_eq!(ask(&mut session, "SELECT GROUP_CONCAT(id ORDER BY id) FROM t").await, "1,2,3");
}

#[tokio::test]
async fn show_is_a_strong_read_unless_it_is_about_the_server_itself() {
    let cluster = mariadb(2).start().await;
    let primary = cluster.primary().await;
    let mut session = cluster.connect(primary).await;
    let mut replica = cluster.connect(cluster.others(primary)[0]).await;
    // A replica begins a schema change at about the time that its client is answered.
    for table in 0..10 {
        session.query(format!("CREATE TABLE t{table} (id INT PRIMARY KEY)")).await.unwrap();
        assert_eq!(ask(&mut replica, &format!("SHOW CREATE TABLE t{table}")).await, format!("t{table}"));
    }
    cluster.kill_member(primary);
    assert_eq!(ask(&mut replica, "SHOW GLOBAL STATUS LIKE 'Uptime'").await, "Uptime");
    assert_eq!(ask(&mut replica, "SHOW VARIABLES LIKE 'read_only'").await, "read_only");
}

#[tokio::test]
async fn a_session_that_was_opened_during_recovery_ends_with_that_or_if_unused_with_the_role_that_follows() {
    let cluster = mariadb(3).start().await;
    let member = cluster.others(cluster.primary().await)[0];
    cluster.kill_member(member);
    cluster.restart(store(member)).await;
    let mut session =
        eventually("a session", async || Connection::open(&cluster.options(member)).await.ok()).await;
    assert_eq!(ask(&mut session, "SELECT synod_role()").await, "recovering");
    let mut unused = Connection::open(&cluster.options(member)).await.unwrap();
    cluster.restart(log(member)).await;
    session.closed().await;
    cluster.wait_until_settled().await;
    assert_eq!(ask(&mut unused, "SELECT synod_role()").await, "replica");
    cluster.synod(&format!("switchover --to {member}")).await.ok();
    wait_until("the session to end", async || unused.query("SELECT synod_role()").await.is_err()).await;
}

/// The call has committed, so its session is not closed until it is answered.
#[tokio::test]
async fn a_session_keeps_its_role_until_it_is_closed() {
    let cluster = mariadb(2).start().await;
    let script = "CREATE TABLE t (id INT PRIMARY KEY); CREATE PROCEDURE p() BEGIN DECLARE own TEXT; INSERT t VALUES (1);
        WHILE NOT @@read_only DO SET @turn = 1; END WHILE;
        SET own = IF(SLEEP(0.2), '', synod_role()); SIGNAL SQLSTATE '45000' SET MESSAGE_TEXT = own; END";
    cluster.write(script).await;
    cluster.wait_until_settled().await;
    let primary = cluster.primary().await;
    let (mut session, mut watcher) = (cluster.connect(primary).await, cluster.connect(primary).await);
    let (answer, ()) = tokio::join!(session.query("CALL p()"), async {
        wait_until("the row", async || ask(&mut watcher, "SELECT COUNT(*) FROM t").await == "1").await;
        cluster.wait_until_settled().await;
        cluster.synod("switchover").await.ok();
    });
    let error = answer.unwrap_err();
    assert!(error.code() == Some(1644) && error.to_string().contains("primary"), "{error}");
}

/// The router goes by the greeting.
#[tokio::test]
async fn a_greeting_tells_whether_its_session_is_a_primarys() {
    let cluster = mariadb(2).start().await;
    let primary = cluster.primary().await;
    let greeted_by = async |member| {
        let socket = TcpStream::connect(cluster.config(member).store.sql).await.unwrap();
        let mut packet = [0; 1024];
        let length = socket.peek(&mut packet).await.unwrap();
        (socket, Greeting::is_read_only(&packet[4..length]))
    };
    assert!(greeted_by(cluster.others(primary)[0]).await.1, "a replica greets as a primary");
    let (mut server, is_read_only) = greeted_by(primary).await;
    assert!(!is_read_only);

    cluster.synod("switchover").await.ok();
    let relay = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let login = Options { address: relay.local_addr().unwrap().to_string(), ..cluster.options(primary) };
    tokio::spawn(
        async move { tokio::io::copy_bidirectional(&mut relay.accept().await?.0, &mut server).await },
    );
    if let Ok(mut session) = Connection::open(&login).await {
        let roles = session.query("SELECT synod_role()").await.map(|it| it.text()).unwrap_or_default();
        assert!(roles.iter().flatten().all(|role| role == "primary"), "{roles:?}");
        session.closed().await;
    }
}

/// The primary has finished a change some time before its result is chosen.
#[tokio::test]
async fn no_strong_read_gives_a_position_below_an_earlier_one_while_the_schema_changes() {
    let cluster = mariadb(3).start().await;
    let primary = cluster.primary().await;
    let mut changer = cluster.connect(primary).await;
    let mut readers = [cluster.connect(primary).await, cluster.connect(cluster.others(primary)[0]).await];
    let migrate = async {
        for table in 0..40 {
            changer.query(format!("CREATE TABLE t{table} (id INT PRIMARY KEY)")).await.unwrap();
        }
    };
    let read = async {
        let mut highest = 0;
        for turn in 0.. {
            let position: u64 = ask(&mut readers[turn % 2], "SELECT synod_position()").await.parse().unwrap();
            assert!(position >= highest, "{position} came after {highest}");
            highest = position;
        }
    };
    tokio::select! {
        () = migrate => {}
        () = read => {}
    }
}

#[tokio::test]
async fn the_id_that_follows_an_abort_of_an_idle_transaction_is_the_one_that_commits() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let mut session = cluster.connect(1).await;
    session.query("BEGIN; INSERT INTO t VALUES (1)").await.unwrap();
    cluster.write("ALTER TABLE t FORCE").await;
    assert_eq!(error_of(&mut session, "COMMIT").await, Some(1213));
    let id = ask(&mut session, "SELECT synod_txn_id()").await;
    session.query("INSERT INTO t VALUES (1)").await.unwrap();
    assert_eq!(ask(&mut session, &format!("SELECT synod_txn_status('{id}')")).await, "committed");
}
