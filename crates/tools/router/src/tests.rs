//! The router against stand-in stores, with the route set by hand.

use std::net::SocketAddr;

use synod_mysql_protocol::client::{Connection, Options};
use synod_mysql_protocol::{Challenge, Greeting, Outbox, capability};
use synod_types::{Epoch, MemberId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::*;
use crate::protocol::{LoginAnswer, MySql, Refusal};

const A: MemberId = MemberId::new(1);
const B: MemberId = MemberId::new(2);

struct Scene {
    address: SocketAddr,
    route: watch::Sender<Route>,
}

impl Scene {
    fn with_lease(lease: Duration) -> Self {
        Self::speaking(MySql, lease)
    }

    fn speaking(protocol: impl Protocol, lease: Duration) -> Self {
        let listener = ClientListener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (address, (route, routes)) = (listener.address().unwrap(), watch::channel(Route::default()));
        tokio::spawn(
            Router::new(protocol, routes, lease, 10, &Metrics::new()).serve(Port::Primary, listener),
        );
        Self { address, route }
    }

    async fn elect(&self, member: MemberId, epoch: u64) -> TcpListener {
        let store = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let primary = Some((member, store.local_addr().unwrap().to_string()));
        self.route.send_replace(Route { epoch: Epoch(epoch), primary, ..Route::default() });
        store
    }

    /// The client's end and the store's end of a session that has logged in.
    async fn session(&self, store: &TcpListener) -> (TcpStream, TcpStream) {
        let mut client = TcpStream::connect(self.address).await.unwrap();
        let (mut server, greeting) = greet(store, Greeting::PRIMARY).await;
        expect(&mut client, &greeting).await;
        say(&mut client, &mut server, b"\x05\0\0\x01login").await;
        say(&mut server, &mut client, b"ok").await;
        (client, server)
    }
}

async fn greet(store: &TcpListener, role: &str) -> (TcpStream, Vec<u8>) {
    let (version, challenge) = (format!("8.0.0{role}"), Challenge::random());
    let mut outbox = Outbox::default();
    outbox.packet(|out| {
        Greeting { version, connection_id: 1, capabilities: capability::USUAL, challenge }.encode(out)
    });
    let (mut server, _) = store.accept().await.unwrap();
    server.write_all(outbox.bytes()).await.unwrap();
    (server, outbox.bytes().to_vec())
}

async fn expect(socket: &mut TcpStream, bytes: &[u8]) {
    let mut heard = vec![0; bytes.len()];
    socket.read_exact(&mut heard).await.unwrap();
    assert!(heard == bytes);
}

async fn say(from: &mut TcpStream, to: &mut TcpStream, bytes: &[u8]) {
    tokio::join!(async { from.write_all(bytes).await.unwrap() }, expect(to, bytes));
}

async fn rest(mut socket: TcpStream) -> Vec<u8> {
    let mut rest = Vec::new();
    socket.read_to_end(&mut rest).await.unwrap();
    rest
}

#[tokio::test]
async fn bytes_pass_unchanged_and_a_client_that_leaves_is_seen_to() {
    let scene = Scene::with_lease(Duration::from_secs(60));
    let (mut client, mut server) = scene.session(&scene.elect(A, 11).await).await;
    let bulk: Vec<u8> = (0..10_000_000).map(|at| (at % 251) as u8).collect();
    say(&mut client, &mut server, &bulk).await;
    say(&mut server, &mut client, &bulk).await;

    drop(client);
    assert_eq!(rest(server).await, b"");
}

#[tokio::test]
async fn a_client_that_leaves_without_a_word_is_not_taken_for_a_refused_one() {
    let mut listener = ClientListener::bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let (address, (route, routes)) = (listener.address().unwrap(), watch::channel(Route::default()));
    let router = Router::new(MySql, routes, Duration::from_secs(60), 10, &Metrics::new());
    let relay = async {
        let (client, _, login) = listener.accept().await;
        router.clone().relay(Port::Primary, client, login).await;
    };
    let leave = async {
        let scene = Scene { address, route: route.clone() };
        let (client, server) = scene.session(&scene.elect(A, 11).await).await;
        drop(client);
        rest(server).await;
    };
    tokio::join!(relay, leave);
    assert!(!router.gate.suspects(address.ip()));
}

#[tokio::test]
async fn a_client_is_held_past_a_frozen_store_and_a_replica() {
    let scene = Scene::with_lease(Duration::from_secs(60));
    let frozen = scene.elect(A, 11).await;
    let mut client = TcpStream::connect(scene.address).await.unwrap();
    let _never_greeted = frozen.accept().await.unwrap();

    let successor = scene.elect(B, 22).await;
    let _still_a_replica = greet(&successor, "").await;
    let (_server, greeting) = greet(&successor, Greeting::PRIMARY).await;

    expect(&mut client, &greeting).await;
}

/// Greets as MariaDB does, whose operator can set any `version`.
async fn greet_as_mariadb(store: &TcpListener, version: &str, is_read_only: bool) -> (TcpStream, Vec<u8>) {
    let (capabilities, status) = ([0xfe, 0xf7], [2, u8::from(is_read_only) << 5]);
    let payload = [b"\x0a", version.as_bytes(), b"\0", &[1; 13], &capabilities, &[1], &status, &[1; 40]];
    let mut outbox = Outbox::default();
    outbox.packet(|out| out.extend(payload.concat()));
    let (mut server, _) = store.accept().await.unwrap();
    server.write_all(outbox.bytes()).await.unwrap();
    (server, outbox.bytes().to_vec())
}

#[tokio::test]
async fn a_client_is_held_past_a_mariadb_replica_whatever_its_version_says() {
    for version in ["10.11-MariaDB", "8.0.36-primary", "8.0.36"] {
        let scene = Scene::with_lease(Duration::from_secs(60));
        let store = scene.elect(A, 11).await;
        let mut client = TcpStream::connect(scene.address).await.unwrap();
        let (replica, _) = greet_as_mariadb(&store, version, true).await;

        tokio::select! {
            _ = client.read_u8() => panic!("the replica's greeting was relayed: {version}"),
            _ = rest(replica) => {}
        }
        let (_server, greeting) = greet_as_mariadb(&store, version, false).await;
        expect(&mut client, &greeting).await;
    }
}

/// A protocol of lines, in which the client speaks first, and only member B is ever primary.
struct ClientFirst;

impl Protocol for ClientFirst {
    async fn probe(&self, member: MemberId, store: TcpStream) -> Option<(TcpStream, Vec<u8>)> {
        (member == B).then_some((store, Vec::new()))
    }

    async fn refuse(&self, client: &mut TcpStream, why: Refusal) -> std::io::Result<Option<Vec<u8>>> {
        while client.read_u8().await? != b'\n' {}
        client.write_all(why.message().as_bytes()).await.map(|()| None)
    }

    fn is_whole_request(&self, _: usize, bytes: &[u8]) -> bool {
        bytes.contains(&b'\n')
    }

    fn read_answer(&self, _: usize, answer: &[u8]) -> LoginAnswer {
        if answer == b"more" { LoginAnswer::AsksAgain } else { LoginAnswer::Final }
    }
}

#[tokio::test]
async fn a_client_that_speaks_first_is_held_until_there_is_a_primary_or_else_refused() {
    let scene = Scene::speaking(ClientFirst, Duration::from_secs(60));
    let replica = scene.elect(A, 11).await;
    let mut client = TcpStream::connect(scene.address).await.unwrap();
    client.write_all(b"hello\n").await.unwrap();
    assert_eq!(rest(replica.accept().await.unwrap().0).await, b"");

    let (mut server, _) = scene.elect(B, 22).await.accept().await.unwrap();
    expect(&mut server, b"hello\n").await;
    for answer in [&b"more"[..], b"more", b"welcome"] {
        say(&mut server, &mut client, answer).await;
        say(&mut client, &mut server, b"next\n").await;
    }

    let scene = Scene::speaking(ClientFirst, Duration::from_millis(100));
    let mut client = TcpStream::connect(scene.address).await.unwrap();
    client.write_all(b"hello\n").await.unwrap();
    assert_eq!(rest(client).await, Refusal::NoPrimary.message().as_bytes());
}

#[tokio::test]
async fn without_a_primary_a_client_gets_a_mysql_error() {
    let scene = Scene::with_lease(Duration::from_millis(100));
    let refusal = Connection::open(&Options::new(scene.address, "root", "")).await.unwrap_err();
    assert_eq!(refusal.code(), Some(1040), "{refusal}");
}

#[tokio::test]
async fn a_deposed_primary_may_answer_before_its_silence_ends_the_session() {
    let scene = Scene::with_lease(Duration::from_secs(40));
    let (mut client, mut server) = scene.session(&scene.elect(A, 11).await).await;
    say(&mut client, &mut server, b"COMMIT").await;

    scene.elect(B, 22).await;
    tokio::time::sleep(Duration::from_millis(20)).await;
    server.write_all(b"1290").await.unwrap();

    assert_eq!(rest(client).await, b"1290");
}

#[tokio::test]
async fn a_member_that_turns_out_to_be_removed_gets_no_time_to_answer() {
    let scene = Scene::with_lease(Duration::from_secs(400));
    let (client, _server) = scene.session(&scene.elect(A, 9_000_001).await).await;
    scene.route.send_replace(Route { highest: Some(Epoch(22)), ..Route::default() });
    assert_eq!(tokio::time::timeout(Duration::from_secs(4), rest(client)).await.unwrap(), b"");
}
