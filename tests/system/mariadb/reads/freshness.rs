//! Nothing that a member says is older than it claims: at a login, after a failed request, or beside a position.

use std::time::Duration;

use synod_mysql_protocol::client::Connection;

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::{as_owner, ask, mariadb};
use crate::support::{Cluster, store, wait_until};

/// Runs `work` while `member` commits nothing, and then lets it go on.
async fn holding_commits<T>(cluster: &Cluster, member: u8, work: impl Future<Output = T>) -> T {
    let holder = "SELECT ID FROM information_schema.PROCESSLIST WHERE INFO = 'DO SLEEP(600)'";
    let hold = as_owner(cluster, member, "BACKUP STAGE START; BACKUP STAGE BLOCK_DDL; DO SLEEP(600)");
    let work = async {
        let mut id = String::new();
        wait_until("the hold", async || {
            id = as_owner(cluster, member, &format!("SET wsrep_sync_wait = 0; {holder}")).await.ok();
            !id.trim().is_empty()
        })
        .await;
        let result = work.await;
        as_owner(cluster, member, &format!("KILL {id}")).await.ok();
        result
    };
    tokio::join!(hold, work).1
}

async fn log_in(cluster: &Cluster, member: u8, database: &str) -> Result<(), Option<u16>> {
    Connection::open(&cluster.options(member).database(database)).await.map(drop).map_err(|it| it.code())
}

#[tokio::test]
async fn a_replica_that_is_behind_denies_no_database_and_no_function() {
    let cluster = mariadb(3).start().await;
    let replica = cluster.others(cluster.primary().await)[0];
    let (mut setter, mut mover) = (cluster.connect(replica).await, cluster.connect(replica).await);
    cluster.write("CREATE FUNCTION seven() RETURNS INT RETURN 6").await;
    assert_eq!(ask(&mut setter, "SELECT seven()").await, "6");
    let behind = async {
        cluster.write("CREATE DATABASE shop; CREATE OR REPLACE FUNCTION seven() RETURNS INT RETURN 7").await;
        let set =
            async { setter.query("SET sql_select_limit = seven()").await.err().and_then(|it| it.code()) };
        let enter = async {
            mover.send_command(synod_mysql_protocol::command::INIT_DB, b"shop");
            mover.flush().await.unwrap();
            mover.receive().await.unwrap().error.map(|it| it.code)
        };
        tokio::join!(log_in(&cluster, replica, "shop"), set, enter)
    };
    assert_eq!(holding_commits(&cluster, replica, behind).await, (Err(Some(1040)), Some(1205), Some(1040)));
    assert_eq!(ask(&mut setter, "SET sql_select_limit = seven(); SELECT @@sql_select_limit").await, "7");
    assert_eq!(log_in(&cluster, replica, "shop").await, Ok(()));
    assert_eq!(log_in(&cluster, replica, "nowhere").await, Err(Some(1049)));
}

#[tokio::test]
async fn a_replica_that_is_behind_denies_no_table_to_a_session_that_was_reset() {
    let cluster = mariadb(3).start().await;
    let replica = cluster.others(cluster.primary().await)[0];
    let (mut preparer, mut shower) = (cluster.connect(replica).await, cluster.connect(replica).await);
    preparer.reset().await.unwrap();
    shower.reset().await.unwrap();
    let behind = async {
        cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
        let prepare = async { preparer.prepare("SELECT id FROM t").await.err().and_then(|it| it.code()) };
        let show = async { shower.query("SHOW TABLE STATUS").await.err().and_then(|it| it.code()) };
        tokio::join!(prepare, show)
    };
    assert_eq!(holding_commits(&cluster, replica, behind).await, (Some(1205), Some(1205)));
    preparer.prepare("SELECT id FROM t").await.unwrap();
    assert_eq!(ask(&mut shower, "SHOW TABLE STATUS").await, "t");
}

async fn error_of_field_list(session: &mut Connection, table: &str) -> Option<u16> {
    session.send_command(synod_mysql_protocol::command::FIELD_LIST, format!("{table}\0").as_bytes());
    session.flush().await.unwrap();
    session.receive().await.unwrap().error.map(|it| it.code)
}

#[tokio::test]
async fn a_replica_that_is_behind_denies_no_table_to_a_list_of_fields() {
    let cluster = mariadb(3).start().await;
    let replica = cluster.others(cluster.primary().await)[0];
    let mut session = cluster.connect(replica).await;
    let behind = async {
        cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
        error_of_field_list(&mut session, "t").await
    };
    assert_eq!(holding_commits(&cluster, replica, behind).await, Some(1040));
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t").await, "0");
    assert_eq!(error_of_field_list(&mut session, "missing").await, Some(1146));
}

/// The number of columns that are listed, or the error, which is `None` for a closed connection.
async fn list_fields(session: &mut Connection, table: &str) -> Result<usize, Option<u16>> {
    session.send_command(synod_mysql_protocol::command::FIELD_LIST, format!("{table}\0").as_bytes());
    session.flush().await.unwrap();
    let mut columns = 0;
    while session.read_packet().await.map_err(|it| it.code())?[0] != 0xfe {
        columns += 1;
    }
    Ok(columns)
}

#[tokio::test]
async fn a_replica_that_is_behind_has_no_former_column_in_a_list_of_fields() {
    let cluster = mariadb(3).start().await;
    let replica = cluster.others(cluster.primary().await)[0];
    let (mut session, mut wide_session) = (cluster.connect(replica).await, cluster.connect(replica).await);
    let mut local = cluster.connect(replica).await;
    // The server sends a part of so long a list while it has the table open.
    let many = String::from_iter((0..400).map(|number| format!("a_column_with_a_long_name_{number} INT, ")));
    cluster.write(&format!("CREATE TABLE wide (gone INT, {many} id INT PRIMARY KEY)")).await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, gone INT)").await;
    play(&mut local, "SELECT * FROM t | SET wsrep_sync_wait = 0").await;
    let behind = async {
        cluster.write("ALTER TABLE t DROP gone; ALTER TABLE wide DROP gone").await;
        tokio::join!(
            list_fields(&mut session, "t"),
            list_fields(&mut wide_session, "wide"),
            list_fields(&mut local, "t")
        )
    };
    assert_eq!(holding_commits(&cluster, replica, behind).await, (Err(Some(1040)), Err(None), Ok(2)));
    assert_eq!(ask(&mut session, "SELECT COUNT(*) FROM t").await, "0");
    assert_eq!(list_fields(&mut session, "t").await, Ok(1));
    assert_eq!(list_fields(&mut session, "wide").await, Ok(401));

    // This time the replica catches up while the former list waits to be sent.
    let behind = async {
        cluster.write("ALTER TABLE t ADD new INT").await;
        let list = tokio::spawn(async move { list_fields(&mut session, "t").await });
        let lists = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE COMMAND = 'Field List'";
        wait_until("the request", async || list.is_finished() || ask(&mut local, lists).await == "1").await;
        Some(list)
    };
    let list = holding_commits(&cluster, replica, behind).await.unwrap().await.unwrap();
    assert!(matches!(list, Ok(2) | Err(Some(1040))), "{list:?}");
}

#[tokio::test]
async fn a_member_that_is_being_rebuilt_denies_no_database_and_gives_text() {
    const BINARY: u16 = 63;
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE DATABASE shop; CREATE TABLE shop.t (id INT PRIMARY KEY)").await;
    let mut writer = cluster.connect_primary().await;
    let id = ask(&mut writer, "BEGIN; INSERT shop.t VALUES (1); SELECT synod_txn_id()").await;
    writer.query("COMMIT").await.unwrap();
    let member = cluster.others(cluster.primary().await)[0];
    cluster.kill_member(member);
    std::fs::remove_dir_all(cluster.data(store(member))).unwrap();
    // Without its log node, the store gets no rows.
    cluster.spawn(store(member));
    let mut anywhere = cluster.options(member);
    anywhere.database = None;
    let mut session = loop {
        match Connection::open(&anywhere).await {
            Ok(session) => break session,
            Err(_) => tokio::time::sleep(Duration::from_millis(1)).await,
        }
    };
    let kind = session.query("SELECT synod_role()").await.unwrap().columns[0].collation;
    assert_eq!(log_in(&cluster, member, "shop").await, Err(Some(1040)));
    assert_ne!(kind, BINARY);
    for question in [
        "SHOW DATABASES LIKE 'shop'",
        "SET STATEMENT wsrep_sync_wait = 0 FOR SELECT COUNT(*) FROM shop.t",
        &format!("SELECT synod_txn_status('{id}')"),
    ] {
        match session.query(question).await {
            Ok(answer) => assert_eq!(answer.text(), [["pending"]], "{question}"),
            Err(error) => assert!(matches!(error.code(), Some(1040 | 1205)), "{question}: {error}"),
        }
    }
}

/// Such a request asks the majority only at its end, and must not have taken a snapshot by then.
#[tokio::test]
async fn a_transaction_that_outlasts_a_failed_request_of_writes_sees_what_was_committed_before_it() {
    let cluster = mariadb(3).options(&["--lease", "10s"]).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t VALUES (1, 0); CREATE TABLE paid (id SERIAL PRIMARY KEY);
        CREATE TABLE other (id INT PRIMARY KEY); CREATE SEQUENCE s NOCACHE; DO NEXTVAL(s);
        CREATE FUNCTION one() RETURNS INT RETURN (SELECT COUNT(*) FROM other)";
    cluster.write(schema).await;
    let primary = cluster.primary().await;
    let mut witness = cluster.connect(cluster.others(primary)[0]).await;
    let mut stale = Vec::new();
    for (round, (setting, write)) in [
        ("innodb_snapshot_isolation = ON", "UPDATE t SET n = n + 1"),
        ("innodb_snapshot_isolation = ON, tx_isolation = 'SERIALIZABLE'", "UPDATE t SET n = n + 1"),
        ("innodb_snapshot_isolation = ON", "UPDATE t SET n = one() + (SELECT COUNT(*) FROM s)"),
        ("innodb_snapshot_isolation = OFF", "UPDATE t SET n = NEXTVAL(s)"),
    ]
    .into_iter()
    .enumerate()
    {
        let (mut payer, mut session) = (cluster.connect(primary).await, cluster.connect(primary).await);
        session.query(format!("SET {setting}")).await.unwrap();
        let (id, count) = (ask(&mut session, "SELECT CONNECTION_ID()").await, (round + 1).to_string());
        let asleep = format!(
            "SET wsrep_sync_wait = 0; DO SLEEP(0.2); SELECT COUNT(*) FROM information_schema.PROCESSLIST \
             WHERE ID = {id} AND COMMAND = 'Query'"
        );
        holding_commits(&cluster, primary, async {
            payer.send("INSERT paid VALUES ()");
            payer.flush().await.unwrap();
            wait_until("the commit", async || ask(&mut witness, "SELECT COUNT(*) FROM paid").await == count)
                .await;
            session.send(format!("BEGIN; {write}; INSERT t VALUES (1, 0); COMMIT"));
            session.flush().await.unwrap();
            wait_until("the wait", async || as_owner(&cluster, primary, &asleep).await.ok().trim() == "1")
                .await;
        })
        .await;
        assert_eq!(session.receive().await.unwrap().error.map(|it| it.code), Some(1062));
        // This reads the snapshot at every level.
        let seen = session.query("HANDLER paid OPEN; HANDLER paid READ `PRIMARY` FIRST LIMIT 9").await;
        let seen = seen.map(|it| it.rows.len().to_string());
        if seen.as_ref().ok() != Some(&count) {
            stale.push(format!("{setting}, {write}: {seen:?}"));
        }
        session.close().await.unwrap();
    }
    assert_eq!(stale, [""; 0]);
}

/// The server reports no statement for the opening of a cursor.
#[tokio::test]
async fn a_cursor_in_the_trigger_of_a_lone_write_sees_what_was_committed_before_it() {
    let cluster = mariadb(3).options(&["--lease", "10s"]).start().await;
    let schema =
        "CREATE TABLE paid (id INT PRIMARY KEY); CREATE TABLE receipt (id INT PRIMARY KEY, seen INT)";
    let look = "FOR it IN (SELECT COUNT(*) n FROM paid) DO SET NEW.seen = it.n; END FOR";
    cluster.write(schema).await;
    cluster.write(&format!("CREATE TRIGGER look BEFORE INSERT ON receipt FOR EACH ROW {look}")).await;
    let primary = cluster.primary().await;
    let mut witness = cluster.connect(cluster.others(primary)[0]).await;
    let (mut payer, mut clerk) = (cluster.connect(primary).await, cluster.connect(primary).await);
    let id = ask(&mut clerk, "SELECT CONNECTION_ID()").await;
    let asleep = format!(
        "SET wsrep_sync_wait = 0; DO SLEEP(0.2); SELECT COUNT(*) FROM information_schema.PROCESSLIST \
         WHERE ID = {id} AND COMMAND = 'Query'"
    );
    holding_commits(&cluster, primary, async {
        payer.send("INSERT paid VALUES (1)");
        payer.flush().await.unwrap();
        wait_until("the commit", async || ask(&mut witness, "SELECT COUNT(*) FROM paid").await == "1").await;
        clerk.send("INSERT receipt VALUES (1, NULL)");
        clerk.flush().await.unwrap();
        wait_until("the wait", async || as_owner(&cluster, primary, &asleep).await.ok().trim() == "1").await;
    })
    .await;
    assert_eq!(clerk.receive().await.unwrap().error.map(|it| it.code), None);
    assert_eq!(ask(&mut witness, "SELECT seen FROM receipt").await, "1");
}

/// `query` must give 0. A busy machine may hold a commit up for a second, and the member then says to try again.
async fn assert_no_lead(reader: &mut Connection, query: &str) {
    let began = std::time::Instant::now();
    loop {
        match reader.query(query).await {
            Err(error)
                if error.to_string().contains("beside a slow commit") && began.elapsed().as_secs() < 60 =>
            {
                tokio::time::sleep(Duration::from_millis(20)).await
            }
            answer => return assert_eq!(answer.expect(query).text()[0][0], "0", "{query}"),
        }
    }
}

#[tokio::test]
async fn a_read_reports_the_position_of_its_own_snapshot() {
    let cluster = mariadb(3).start().await;
    let mut writer = cluster.connect_primary().await;
    writer.query("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t VALUES (1, 0)").await.unwrap();
    let start = ask(&mut writer, "SELECT synod_last_commit()").await;
    let replica = cluster.others(cluster.primary().await)[0];
    let (mut reader, mut waiter) = (cluster.connect(replica).await, cluster.connect(replica).await);
    let lead = format!("SELECT synod_position() - {start} - n FROM t");
    let add = "UPDATE t SET n = n + 1";
    for opening in [
        "BEGIN | SELECT * FROM t",
        "SET autocommit = 0 | SAVEPOINT s | SELECT * FROM t | ROLLBACK TO s",
        "SELECT * FROM t | COMMIT AND CHAIN",
        "START TRANSACTION WITH CONSISTENT SNAPSHOT",
        "SET TRANSACTION ISOLATION LEVEL READ COMMITTED | BEGIN | SELECT * FROM t",
    ] {
        play(&mut reader, opening).await;
        let position = ask(&mut writer, &format!("{add}; SELECT synod_last_commit()")).await;
        waiter.query(format!("DO synod_wait({position}, 60000)")).await.unwrap();
        assert_eq!(ask(&mut reader, &lead).await, "0", "{opening}");
        reader.query("COMMIT").await.expect(opening);
    }

    reader.query("SET autocommit = 1, wsrep_sync_wait = 0").await.unwrap();
    let write = async {
        loop {
            writer.query(add).await.unwrap();
        }
    };
    let read = async {
        let before_rows = format!("SELECT synod_position() - {start} - SLEEP(0.001) - (SELECT n FROM t)");
        for _ in 0..500 {
            assert_no_lead(&mut reader, &lead).await;
            assert_no_lead(&mut reader, &before_rows).await;
        }
    };
    tokio::select! { () = write => {}, () = read => {} }
}

#[tokio::test]
async fn a_later_statement_reports_the_position_of_its_transactions_snapshot() {
    let cluster = mariadb(3).start().await;
    let primary = cluster.primary().await;
    let mut writer = cluster.connect(primary).await;
    writer.query("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t VALUES (1, 0)").await.unwrap();
    let start = ask(&mut writer, "SELECT synod_last_commit()").await;
    let write = async {
        loop {
            writer.query("FOR i IN 1..100 DO UPDATE t SET n = n + 1; END FOR").await.unwrap();
        }
    };
    let read = async |member| {
        let mut reader = cluster.connect(member).await;
        reader.query("DO (SELECT n FROM t); SET wsrep_sync_wait = 0").await.unwrap();
        let lead = format!("BEGIN; SELECT n INTO @n FROM t; SELECT synod_position() - {start} - @n");
        for _ in 0..10_000 {
            assert_no_lead(&mut reader, &lead).await;
        }
    };
    let reads = async { tokio::join!(read(primary), read(cluster.others(primary)[0])) };
    tokio::select! { () = write => {}, _ = reads => {} }
}

#[tokio::test]
async fn a_lone_statement_gets_the_position_of_its_rows_however_it_reaches_the_function() {
    let cluster = mariadb(1).start().await;
    let (mut writer, mut reader) = (cluster.connect_primary().await, cluster.connect_primary().await);
    let schema =
        "CREATE TABLE t (id INT PRIMARY KEY, n INT); CREATE VIEW v AS SELECT synod_position() AS p, n FROM t;
        CREATE FUNCTION place() RETURNS BIGINT RETURN synod_position();
        CREATE FUNCTION gap() RETURNS BIGINT BEGIN
            DECLARE gap BIGINT; SELECT synod_position() - (SELECT MAX(n + 0) FROM t) INTO gap; RETURN gap;
        END;
        INSERT t VALUES (1, 0); SELECT synod_last_commit()";
    let start = ask(&mut writer, schema).await;
    let write = async {
        loop {
            writer.query("FOR i IN 1..100 DO UPDATE t SET n = n + 1; END FOR").await.unwrap();
        }
    };
    let through_view = format!("SELECT p - {start} - n FROM v");
    reader.query(format!("SET wsrep_sync_wait = 0; PREPARE s FROM '{through_view}'")).await.unwrap();
    let read = async {
        for lead in [
            &through_view,
            "EXECUTE s",
            &format!("SELECT place() - {start} - n FROM t"),
            &format!("SELECT gap() - {start}"),
            &format!("SET @lead = gap() - {start}; SELECT @lead"),
            &format!("SET @lead = ({through_view}); SELECT @lead"),
            &format!("SELECT synod_position() - {start} - n FROM t LOCK IN SHARE MODE"),
        ] {
            for _ in 0..2_000 {
                assert_no_lead(&mut reader, lead).await;
            }
        }
    };
    tokio::select! { () = write => {}, () = read => {} }
}

#[tokio::test]
async fn a_snapshot_that_is_taken_with_the_tables_locks_has_no_later_position() {
    let cluster = mariadb(1).start().await;
    let (mut writer, mut reader) = (cluster.connect_primary().await, cluster.connect_primary().await);
    writer.query("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t VALUES (1, 0)").await.unwrap();
    let start = ask(&mut writer, "SELECT synod_last_commit()").await;
    let write = async {
        loop {
            writer.query("FOR i IN 1..100 DO UPDATE t SET n = n + 1; END FOR").await.unwrap();
        }
    };
    let mode = "SET wsrep_sync_wait = 0, innodb_snapshot_isolation = ON, tx_isolation = 'SERIALIZABLE'";
    reader.query(mode).await.unwrap();
    let read = async {
        for _ in 0..5_000 {
            assert_no_lead(&mut reader, &format!("SELECT synod_position() - {start} - n FROM t")).await;
        }
    };
    tokio::select! { () = write => {}, () = read => {} }
}

#[tokio::test]
async fn a_primary_denies_a_wrong_password_beside_schema_changes() {
    let cluster = mariadb(1).start().await;
    let (mut writer, mut guesser) = (cluster.connect_primary().await, cluster.options(1));
    guesser.password = "wrong".into();
    let change = async {
        loop {
            writer.query("CREATE OR REPLACE VIEW v AS SELECT 1").await.unwrap();
        }
    };
    // These queue, so that their logins take a while.
    let guess = |login| async move { Connection::open(&login).await.unwrap_err().code() };
    let guesses = tokio::task::JoinSet::from_iter(vec![guesser; 50].into_iter().map(guess)).join_all();
    tokio::select! { () = change => {}, errors = guesses => assert_eq!(errors, [Some(1045); 50]) }
}

#[tokio::test]
async fn a_replica_commits_a_reader_that_has_a_snapshot_and_a_savepoint() {
    let cluster = mariadb(3).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let mut reader = cluster.connect(cluster.others(cluster.primary().await)[0]).await;
    for opening in ["START TRANSACTION WITH CONSISTENT SNAPSHOT", "BEGIN"] {
        play(&mut reader, &format!("{opening} | SAVEPOINT s | SELECT * FROM t | ROLLBACK TO s | COMMIT"))
            .await;
    }
}

#[tokio::test]
async fn a_replica_that_is_behind_denies_no_account() {
    let cluster = mariadb(3).start().await;
    let primary = cluster.primary().await;
    let replica = cluster.others(primary)[0];
    let mut clerk = cluster.options(replica);
    (clerk.user, clerk.password, clerk.database) = ("clerk".into(), "secret".into(), None);
    let (mut stranger, mut guesser) = (clerk.clone(), cluster.options(replica));
    (stranger.user, guesser.password) = ("nobody".into(), "wrong".into());
    let error = async |login| Connection::open(login).await.err().and_then(|it| it.code());
    let behind = async {
        as_owner(&cluster, primary, "CREATE USER clerk IDENTIFIED BY 'secret'").await.ok();
        [error(&clerk).await, error(&stranger).await, error(&guesser).await]
    };
    // All get the same answer, so it does not tell which accounts exist.
    assert_eq!(holding_commits(&cluster, replica, behind).await, [Some(1040); 3]);
    wait_until("the account", async || error(&clerk).await.is_none()).await;
    for login in [&stranger, &guesser] {
        wait_until("a denial", async || matches!(error(login).await, Some(1045 | 1698))).await;
    }
}

#[tokio::test]
async fn a_first_read_at_read_committed_has_its_own_position_after_a_consistent_start() {
    let cluster = mariadb(1).start().await;
    let (mut reader, mut writer) = (cluster.connect(1).await, cluster.connect(1).await);
    writer.query("CREATE TABLE t (id INT PRIMARY KEY)").await.unwrap();
    reader.query("SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED").await.unwrap();
    reader.query("START TRANSACTION WITH CONSISTENT SNAPSHOT").await.unwrap();
    let paid = ask(&mut writer, "INSERT t VALUES (1); SELECT synod_last_commit()").await;
    assert_eq!(ask(&mut reader, "SELECT synod_position() FROM t").await, paid);
}

#[tokio::test]
async fn a_wait_fails_if_the_session_would_still_read_older_rows() {
    let cluster = mariadb(1).start().await;
    let (mut reader, mut writer) = (cluster.connect(1).await, cluster.connect(1).await);
    let seen = ask(&mut writer, "CREATE TABLE t (id INT PRIMARY KEY); SELECT synod_position()").await;
    reader.query("SET autocommit = 0; SELECT * FROM t").await.unwrap();
    let paid = ask(&mut writer, "INSERT t VALUES (1); SELECT synod_last_commit()").await;
    reader.query(format!("SELECT synod_wait({seen}, 0)")).await.unwrap();
    let wait_and_read = format!("SELECT synod_wait({paid}, 5000); SELECT COUNT(*) FROM t");
    assert_eq!(reader.query(&wait_and_read).await.err().and_then(|it| it.code()), Some(1205));
    assert_eq!(ask(&mut reader, &format!("ROLLBACK; {wait_and_read}")).await, "1");
}

/// The server unlocks a table that it reads by a whole key before it works out the columns.
#[tokio::test]
async fn a_read_by_key_at_read_committed_keeps_its_position_until_it_ends() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT t VALUES (1, 0), (2, 0);
        CREATE FUNCTION position_now() RETURNS BIGINT RETURN synod_position()";
    cluster.write(schema).await;
    let pay = "UPDATE t SET n = n + 1; SELECT synod_last_commit()";
    let mut writer = cluster.connect(1).await;
    let start = ask(&mut writer, &format!("{pay} - 1")).await;
    let is_held_up = "SELECT COUNT(*) FROM information_schema.PROCESSLIST WHERE STATE = 'User lock'";
    for opening in ["DO 0", "BEGIN", "SET autocommit = 0"] {
        for (column, from, expected) in [
            ("synod_position() - START - a.n", "t a WHERE id = 1", Ok("0")),
            ("position_now() - START - a.n", "t a WHERE id = 1", Ok("0")),
            ("synod_position() - START - b.n", "t a, t b WHERE a.id = 1 AND b.n > 0 LIMIT 1", Ok("0")),
            ("synod_wait(START + a.n + 1, 60000)", "t a WHERE id = 1", Err(Some(1205))),
        ] {
            let mut reader = cluster.connect(1).await;
            play(&mut reader, &format!("SET tx_isolation = 'READ-COMMITTED' | {opening}")).await;
            writer.query("DO GET_LOCK('gate', 600)").await.unwrap();
            let column = column.replace("START", &start);
            let read = format!("SELECT GET_LOCK('gate', 600), {column} FROM {from}");
            let (answer, paid) = tokio::join!(reader.query(&read), async {
                let seen = async || ask(&mut cluster.connect(1).await, is_held_up).await == "1";
                wait_until("the read has its row", seen).await;
                let paid = ask(&mut writer, pay).await;
                writer.query("DO RELEASE_LOCK('gate')").await.unwrap();
                paid
            });
            let answer = answer.map(|it| it.text()[0][1].clone()).map_err(|it| it.code());
            assert_eq!(answer, expected.map(String::from), "{opening}: {read}");
            assert_eq!(ask(&mut reader, "SELECT synod_position()").await, paid, "{opening}: {read}");
        }
    }
}

#[tokio::test]
async fn synod_snapshot_gives_only_a_position_that_later_reads_will_have() {
    let cluster = mariadb(1).start().await;
    let (mut reader, mut writer) = (cluster.connect(1).await, cluster.connect(1).await);
    let seen = ask(&mut writer, "CREATE TABLE t (id INT PRIMARY KEY); SELECT synod_position()").await;
    reader.query("BEGIN; SELECT * FROM t").await.unwrap();
    writer.query("INSERT t VALUES (1)").await.unwrap();
    assert_eq!(ask(&mut reader, "SELECT synod_snapshot()").await, seen);
    for level in ["READ UNCOMMITTED", "READ COMMITTED", "SERIALIZABLE"] {
        let opening = format!("COMMIT | SET TRANSACTION ISOLATION LEVEL {level} | BEGIN");
        play(&mut reader, &format!("{opening} | 1235 SELECT synod_snapshot()")).await;
    }
}
