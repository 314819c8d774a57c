//! The MySQL protocol at its edges: strangers, bad packets, large ones, and clients that vanish.

use std::time::{Duration, Instant};

use rand::{Rng, SeedableRng, rngs::StdRng};
use synod_mysql_protocol::client::{Connection, Error, Options, Tls};
use synod_mysql_protocol::{
    AuthSwitch, Challenge, Done, Greeting, Inbox, Login, MAX_PACKET_BYTES, NATIVE_PASSWORD, Outbox,
    ServerError, Stream, Value, capability, command,
};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;

use crate::support::*;

/// One member, and a session on it that has made the table `t` with the row (1, 'one').
async fn with_table(setup: Setup) -> (Cluster, Connection) {
    let cluster = setup.start().await;
    let mut session = cluster.connect_primary().await;
    let table = "CREATE TABLE t (id BIGINT PRIMARY KEY, v LONGBLOB); INSERT INTO t VALUES (1, 'one')";
    session.query(table).await.unwrap();
    (cluster, session)
}

fn authority(cluster: &Cluster) -> Tls {
    Tls::trusting(&std::fs::read(cluster.config(1).tls.unwrap().ca).unwrap()).unwrap()
}

async fn assert_unchanged(session: &mut Connection) {
    assert_eq!(session.query("SELECT * FROM t").await.unwrap().text(), [["1", "one"]]);
}

fn code<T: std::fmt::Debug>(outcome: Result<T, Error>) -> u16 {
    outcome.unwrap_err().code().expect("the connection broke")
}

async fn code_of(session: &mut Connection, command: u8, body: &[u8]) -> u16 {
    session.send_command(command, body);
    code(session.receive().await.unwrap().last())
}

/// A client that sends whatever packets it is told to.
pub struct Raw {
    stream: Stream,
    inbox: Inbox,
    outbox: Outbox,
    challenge: Option<Challenge>,
}

impl Raw {
    pub async fn connect(options: &Options) -> (Self, Greeting) {
        let stream = Stream::Plain(TcpStream::connect(&options.address).await.unwrap());
        let mut raw = Self { stream, inbox: Inbox::new(1 << 20), outbox: Outbox::default(), challenge: None };
        let greeting = Greeting::decode(&raw.receive().await.unwrap()).unwrap();
        raw.challenge = Some(greeting.challenge);
        (raw, greeting)
    }

    async fn logged_in(options: &Options) -> Self {
        let (mut raw, greeting) = Self::connect(options).await;
        let (user, database, method) = (USER.into(), Some(DATABASE.into()), NATIVE_PASSWORD.into());
        let proof = greeting.challenge.proof(PASSWORD);
        let mut login = Vec::new();
        Login { capabilities: capability::USUAL, user, proof, database, method }.encode(&mut login);
        assert_eq!(raw.reply(&login).await.unwrap()[0], Done::OK);
        raw
    }

    /// The next packet, or the number of the error that it is; 0 if the connection was closed.
    pub async fn receive(&mut self) -> Result<Vec<u8>, u16> {
        loop {
            let Some(packet) = self.inbox.next_packet().unwrap() else {
                self.stream.receive(&mut self.inbox).await.map_err(|_| 0u16)?;
                continue;
            };
            self.outbox.set_sequence(packet.next_sequence);
            return match packet.payload[0] {
                ServerError::MARKER => Err(ServerError::decode(&packet.payload).unwrap().code),
                _ => Ok(packet.payload.into()),
            };
        }
    }

    pub async fn reply(&mut self, payload: &[u8]) -> Result<Vec<u8>, u16> {
        self.outbox.packet(|out| out.extend(payload));
        self.stream.send(&mut self.outbox).await.unwrap();
        self.receive().await
    }

    pub async fn request(&mut self, payload: &[u8]) -> Result<Vec<u8>, u16> {
        self.outbox.set_sequence(0);
        self.reply(payload).await
    }

    async fn change_user(&mut self, password: &str) -> Result<Vec<u8>, u16> {
        let request =
            [&[command::CHANGE_USER], USER.as_bytes(), b"\0\0", DATABASE.as_bytes(), b"\0"].concat();
        let AuthSwitch(challenge) = AuthSwitch::decode(&self.request(&request).await?).unwrap();
        assert_eq!(Some(challenge), self.challenge, "MariaDB's client library would answer the greeting's");
        self.reply(&challenge.proof(password)).await
    }
}

#[tokio::test]
async fn a_stranger_is_told_why_and_changes_nothing() {
    let (cluster, mut session) = with_table(Cluster::of(1)).await;
    let options = cluster.router_options();
    for (user, password) in [(USER, "wrong"), (USER, ""), ("nobody", PASSWORD), ("", "")] {
        assert_eq!(code(Connection::open(&Options::new(&options.address, user, password)).await), 1045);
    }
    assert_eq!(code(Connection::open(&options.clone().database("nowhere")).await), 1049);

    for (first_packet, error) in [(&b"\x03DELETE FROM t"[..], 1043), (&[0; 40], 1043), (&[7; 20_000], 1153)] {
        let (mut raw, _) = Raw::connect(&options).await;
        assert_eq!(raw.reply(first_packet).await, Err(error));
        assert_eq!(raw.receive().await, Err(0));
    }
    assert_unchanged(&mut session).await;
}

#[tokio::test]
async fn tls_can_be_required_and_is_checked_against_the_authority() {
    let cluster = Cluster::of(1).set("store.require_tls=true").create();
    cluster.restart_member(1).await;
    let options = Options { database: None, ..cluster.options(1) };
    let trusting = |cluster: &Cluster| options.clone().tls(authority(cluster));

    eventually("a login over TLS", async || Connection::open(&trusting(&cluster)).await.ok()).await;
    assert_eq!(code(Connection::open(&options).await), 3159);
    assert!(matches!(Connection::open(&trusting(&Cluster::of(1).create())).await, Err(Error::Io(_))));
}

#[tokio::test]
async fn up_and_load_use_tls_where_it_is_required() {
    let cluster = Cluster::of(1).set("store.require_tls=true").create();
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    let options = Options { database: None, ..cluster.router_options() }.tls(authority(&cluster));
    eventually("a login over TLS", async || Connection::open(&options).await.ok()).await;
    cluster.synod("up").await.ok();
    Connection::open(&cluster.options(1).tls(authority(&cluster))).await.unwrap();
    cluster.synod("load --accounts 10 --connections 1 --rate 10 --duration 1s").await.ok();
}

#[tokio::test]
async fn a_bad_request_gets_its_error_and_the_session_goes_on() {
    let (cluster, mut session) = with_table(Cluster::of(1)).await;
    let delete = session.prepare("DELETE FROM t WHERE id = ?").await.unwrap();
    let execute = |values: &[u8]| [&delete.id.to_le_bytes()[..], &[0, 1, 0, 0, 0], values].concat();

    assert_eq!(code(session.query("DELETE FROM t WHERE").await), 1064);
    assert_eq!(code(session.query(b"DELETE FROM t \xff\xfe").await), 1300);
    assert_eq!(code(session.query("DELETE FROM t WHERE id IN (SELECT 1)").await), 1235);
    assert_eq!(code(session.query("").await), 1065);
    assert_eq!(code(session.prepare("DELETE FROM missing").await), 1146);
    assert_eq!(code_of(&mut session, 0x63, b"").await, 1047);
    assert_eq!(code_of(&mut session, command::STMT_EXECUTE, &[1, 0]).await, 1835);
    assert_eq!(code_of(&mut session, command::STMT_EXECUTE, &execute(&[0, 0])).await, 1210);
    assert_eq!(code_of(&mut session, command::STMT_EXECUTE, &execute(&[0, 1, 8, 0, 1])).await, 1210);
    assert_eq!(code_of(&mut session, command::STMT_RESET, &[9; 4]).await, 1243);
    session.close_statement(delete);
    assert_eq!(code(session.execute(delete, &[1.into()]).await), 1243);
    assert_eq!(Raw::logged_in(&cluster.router_options()).await.request(b"").await, Err(1835));

    assert_unchanged(&mut session).await;
}

#[tokio::test]
async fn a_write_whose_parameters_are_refused_spends_its_id() {
    let (_cluster, mut session) = with_table(Cluster::of(1)).await;
    for (sql, is_spent) in [("DELETE FROM t WHERE id = ?", true), ("SELECT ?", false)] {
        let statement = session.prepare(sql).await.unwrap();
        let id = session.query("SELECT synod_txn_id()").await.unwrap().text();
        let execute = [&statement.id.to_le_bytes()[..], &[0, 1, 0, 0, 0], &[0, 1, 8, 0, 1]].concat();
        assert_eq!(code_of(&mut session, command::STMT_EXECUTE, &execute).await, 1210);
        assert_eq!(session.query("SELECT synod_txn_id()").await.unwrap().text() != id, is_spent, "{sql}");
    }
}

#[tokio::test]
async fn random_packets_harm_nothing() {
    let (cluster, mut session) = with_table(Cluster::of(1)).await;
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..200 {
        let mut vandal = Connection::open(&cluster.options(1)).await.unwrap();
        vandal.prepare("SELECT ?, ? FROM t WHERE id = ?").await.unwrap();
        for _ in 0..50 {
            // Mostly aimed at the statement just prepared, with bytes that are often valid types.
            let mut body = if random.random_bool(0.8) { vec![1, 0, 0, 0] } else { Vec::new() };
            body.extend((0..random.random_range(0..60)).map(|_| random.random_range(-10..17) as u8));
            let command = if random.random() { command::STMT_EXECUTE } else { random.random_range(2..0x20) };
            vandal.send_command(command, &body);
        }
        vandal.send_command(command::QUIT, &[]);
        vandal.flush().await.unwrap();
        tokio::time::timeout(PATIENCE, vandal.closed()).await.unwrap();
    }
    assert_unchanged(&mut session).await;
}

#[tokio::test]
async fn pipelined_requests_are_answered_in_order_and_each_stops_at_its_first_error() {
    let (cluster, mut session) = with_table(Cluster::of(1)).await;
    for id in 2..200 {
        session.send(format!(
            "INSERT INTO t (id) VALUES ({id}); SELECT MAX(id) FROM t; SELECT nothing; DELETE FROM t"
        ));
    }
    let mut last_position = None;
    for id in 2..200 {
        let response = session.receive().await.unwrap();
        let [insert, select] = &response.replies[..] else { panic!("{response:?}") };
        assert_eq!((&select.rows[0][0], response.error.unwrap().code), (&Value::Int(id), 1054));
        assert!(insert.position > last_position && select.position == insert.position);
        last_position = insert.position;
    }

    let mut raw = Raw::logged_in(&cluster.router_options()).await;
    raw.request(&[command::SET_OPTION, 1, 0]).await.unwrap();
    assert_eq!(raw.request(b"\x03BEGIN; ROLLBACK").await, Err(1064));
}

#[tokio::test]
async fn packets_of_many_frames_pass_both_ways_up_to_the_limit() {
    let (cluster, _) = with_table(Cluster::of(1).set("store.memory=1GiB")).await;
    let options = cluster.router_options().tls(authority(&cluster));
    let mut session = Connection::open(&options).await.unwrap();
    let insert = session.prepare("INSERT INTO t VALUES (?, ?)").await.unwrap();

    // The first makes a row that fills one frame exactly.
    for (id, bytes) in [(2, 0xff_ffff - 4), (3, 63 << 20)] {
        let value = Value::Bytes((0..bytes).map(|at| (at % 251) as u8).collect());
        session.execute(insert, &[id.into(), value.clone()]).await.unwrap();
        assert!(session.scalar(format!("SELECT v FROM t WHERE id = {id}")).await.unwrap() == value);
    }
    let padded = |bytes: usize| format!("SELECT 1{}", " ".repeat(bytes - 8));
    assert_eq!(session.scalar(padded(64 << 20)).await.unwrap(), Value::Int(1));
    assert_eq!(code(session.query(padded(MAX_PACKET_BYTES)).await), 1153);
}

#[tokio::test]
async fn long_data_serves_one_execution_unless_it_is_reset() {
    let (_cluster, mut session) = with_table(Cluster::of(1)).await;
    let echo = session.prepare("SELECT ?").await.unwrap();
    let piece = |parameter, text: &[u8]| [&echo.id.to_le_bytes()[..], &[parameter, 0], text].concat();
    let echoed = async |session: &mut Connection| {
        session.execute(echo, &["inline".into()]).await.map(|reply| reply.text())
    };

    session.send_command(command::STMT_SEND_LONG_DATA, &piece(0, b"in "));
    session.send_command(command::STMT_SEND_LONG_DATA, &piece(0, b"pieces"));
    assert_eq!(echoed(&mut session).await.unwrap(), [["in pieces"]]);
    assert_eq!(echoed(&mut session).await.unwrap(), [["inline"]]);

    session.send_command(command::STMT_SEND_LONG_DATA, &piece(1, b"no such parameter"));
    assert_eq!(code(echoed(&mut session).await), 1210);

    session.send_command(command::STMT_SEND_LONG_DATA, &piece(0, b"withdrawn"));
    session.send_command(command::STMT_RESET, &echo.id.to_le_bytes());
    session.receive().await.unwrap().last().unwrap();
    assert_eq!(echoed(&mut session).await.unwrap(), [["inline"]]);
}

#[tokio::test]
async fn every_way_of_ending_a_session_rolls_back_and_frees_its_locks() {
    let (cluster, mut session) = with_table(Cluster::of(1)).await;
    let options = cluster.router_options();
    let holding_the_lock = async || {
        let mut raw = Raw::logged_in(&options).await;
        raw.request(b"\x03BEGIN").await.unwrap();
        raw.request(b"\x03UPDATE t SET v = 'spoilt' WHERE id = 1").await.unwrap();
        raw
    };
    session.query("SET synod_wait_ms = 60000").await.unwrap();
    let mut assert_free = async || {
        assert_eq!(session.query("SELECT v FROM t WHERE id = 1 FOR UPDATE").await.unwrap().text(), [["one"]]);
    };

    drop(holding_the_lock().await);
    assert_free().await;

    let Raw { stream: Stream::Plain(mut socket), .. } = holding_the_lock().await else { unreachable!() };
    socket.write_all(b"\x08\0\0\0\x03COMMIT").await.unwrap(); // One byte short.
    drop(socket);
    assert_free().await;

    let mut raw = holding_the_lock().await;
    raw.request(&[command::RESET_CONNECTION]).await.unwrap();
    assert_free().await;

    let mut raw = holding_the_lock().await;
    raw.change_user(PASSWORD).await.unwrap();
    assert_free().await;
    raw.request(b"\x03DELETE FROM t WHERE id = 2").await.unwrap();

    let mut raw = holding_the_lock().await;
    assert_eq!((raw.change_user("wrong").await, raw.receive().await), (Err(1045), Err(0)));
    assert_free().await;
}

#[tokio::test]
async fn hanging_logins_take_nobodys_place() {
    // Four ordinary sessions, and the one that is kept for an administrator.
    let (cluster, mut first) = with_table(Cluster::of(1).set("store.max_connections=5")).await;
    let mut hanging = Vec::new();
    for options in [cluster.router_options(), cluster.options(1)] {
        for _ in 0..200 {
            hanging.push(Raw::connect(&options).await);
        }
    }

    let mut others =
        vec![cluster.connect_primary().await, cluster.connect_primary().await, cluster.connect(1).await];
    assert_eq!(code(Connection::open(&cluster.options(1)).await), 1040);
    others.pop();
    assert_unchanged(&mut cluster.connect(1).await).await;

    for (mut raw, _) in hanging {
        assert_eq!(tokio::time::timeout(PATIENCE, raw.receive()).await, Ok(Err(0)));
    }
    assert_unchanged(&mut first).await;
}

#[tokio::test]
async fn a_client_that_does_not_read_holds_back_its_result_and_nobody_else() {
    let (cluster, mut session) = with_table(Cluster::of(1)).await;
    let insert = session.prepare("INSERT INTO t VALUES (?, ?)").await.unwrap();
    for id in 2..=100 {
        session.execute(insert, &[id.into(), vec![b'v'; 100_000].into()]).await.unwrap();
    }
    let resident = async || cluster.metric(store(1), "process_resident_memory_bytes").await;
    let before = resident().await;

    let mut slow = cluster.connect_primary().await;
    slow.send(format!("SELECT id{} FROM t", ", v".repeat(50))); // 500 MB.
    slow.flush().await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;

    assert_eq!(session.query("DELETE FROM t WHERE id = 1").await.unwrap().affected_rows, 1);
    assert!(resident().await < before + 200e6);
    drop(slow);
    wait_until("the session to end", async || cluster.metric(store(1), "synod_sql_sessions").await == 1.0)
        .await;
}

#[tokio::test]
async fn a_primary_without_a_quorum_sends_none_of_the_rows_that_a_request_has_locked() {
    let (cluster, _session) = with_table(Cluster::of(3)).await;
    let primary = cluster.primary().await;
    let rests =
        ["COMMIT", "ROLLBACK", "UPDATE t SET v = 'x' WHERE id = 1", "INSERT INTO t (id) VALUES (9); COMMIT"];
    let mut requests = Vec::new();
    for (id, rest) in rests.into_iter().enumerate() {
        let sql = format!(
            "SET synod_wait_ms = 100; BEGIN; SELECT COUNT(*) FROM t WHERE id = {id} FOR UPDATE; {rest}"
        );
        requests.push((cluster.connect(primary).await, sql));
    }
    cluster.others(primary).into_iter().for_each(|member| cluster.freeze_member(member));
    let ask = |(mut session, sql): (Connection, String)| async move {
        let answer = session.query_each(&sql, |row| panic!("{sql} showed {row:?}")).await;
        assert!(matches!(answer.unwrap_err().code(), Some(1180 | 1205 | 1290)), "{sql}");
    };
    tokio::task::JoinSet::from_iter(requests.into_iter().map(ask)).join_all().await;
}

/// The kernel sends by itself what has been held back for 200 ms, so an attempt counts only if it is quicker than that.
#[tokio::test]
async fn mariadb_sends_the_answers_to_a_whole_transaction_together_as_soon_as_it_ends() {
    let (cluster, _) = with_table(Cluster::of(1).options(&["--engine", "mariadb"])).await;
    for (statement, answers) in [("DELETE FROM t WHERE id = 2", 4), ("INSERT INTO t VALUES (1, '')", 3)] {
        let sql = format!("BEGIN; UPDATE t SET v = CONCAT(v, SLEEP(0.01)); {statement}; COMMIT");
        wait_until("the answers come together", async || {
            let mut raw = Raw::logged_in(&cluster.options(1)).await;
            let began = Instant::now();
            raw.request(&[&[command::QUERY], sql.as_bytes()].concat()).await.unwrap();
            let received = 1 + std::iter::from_fn(|| raw.inbox.next_packet().unwrap().map(drop)).count();
            received == answers && began.elapsed() < Duration::from_millis(200)
        })
        .await;
    }
}
