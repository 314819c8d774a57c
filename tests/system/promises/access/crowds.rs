//! Routers and strangers in any number take nothing that members and administrators need.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use synod_client::Client;
use synod_mysql_protocol::client::{Connection, Options, Tls};
use synod_mysql_protocol::{Login, Outbox, capability};
use synod_net::frame;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use super::*;

#[tokio::test]
async fn five_thousand_routers_lock_nobody_out() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay().await;
    let limit = crate::support::raise_file_limit();
    // A log node gives routers half of its descriptors at most.
    let count = limit.map_or(5_000, |descriptors| (descriptors / 3).min(5_000));

    let router = credentials_in(&cluster, Identity::Router, "tls/router");
    let client = Client::new(router, cluster.config(1).log.listen.to_string());
    let mut routers = Vec::new();
    for _ in 0..count {
        routers.push(client.watch());
        if routers.len() % 50 == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    let all_know = async |primary: u8| {
        let knows = |view: &synod_client::View| view.primary.is_some_and(|id| id.get() == primary);
        let all = async || routers.iter().all(|view| view.borrow().as_ref().is_some_and(knows));
        wait_until("every router to know the primary", all).await;
    };
    all_know(cluster.primary().await).await;

    cluster.restart(store(1)).await;
    cluster.wait_until_settled().await;
    let next = if cluster.primary().await == 1 { 2 } else { 1 };
    cluster.synod(&format!("switchover --to {next}")).await.ok();
    all_know(next).await;
    payments.wait_for_more(50).await;
    payments.finish().await.check(&cluster).await;
}

/// Knocks without the secret and asks for TLS, again and again, and hangs on whenever it is given a turn.
async fn flood(address: SocketAddr, attempts: Arc<AtomicU64>) {
    let preauth = [&b"synod\0"[..], &[frame::VERSION, 1], &[0; 32], b"\x16\x03\x01"].concat();
    loop {
        let Ok(mut stream) = TcpStream::connect(address).await else { continue };
        let _ = stream.write_all(&preauth).await;
        let _ = stream.read_to_end(&mut Vec::new()).await;
        attempts.fetch_add(1, Relaxed);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn a_flood_of_strangers_gets_fifty_handshakes_a_second_and_delays_no_member() {
    let cluster = Cluster::start().await;
    let payments = cluster.pay().await;
    let (began, attempts, mut strangers) = (Instant::now(), Arc::new(AtomicU64::new(0)), JoinSet::new());
    for address in [cluster.config(1).log.listen, cluster.config(1).store.listen] {
        (0..400).for_each(|_| drop(strangers.spawn(flood(address, attempts.clone()))));
    }
    wait_until("the flood", async || attempts.load(Relaxed) > 2_000).await;

    let member = cluster.credentials(2);
    for _ in 0..10 {
        assert_eq!(open_ports(&cluster, &member, 1).await.len(), 8);
    }
    for process in [log(1), store(1)] {
        let count = async |name: &str, callers: &str| {
            cluster.metric(process, &format!("synod_handshakes_{name}{{callers=\"{callers}\"}}")).await
        };
        assert_eq!(count("shed_total", "members").await, 0.0);
        assert!(count("shed_total", "strangers").await > 0.0);
        // Turns are given out up to two seconds ahead.
        let served = count("total", "strangers").await;
        assert!(served <= 50.0 * (began.elapsed().as_secs_f64() + 2.0) + 1.0, "{served} handshakes");
    }
    payments.finish().await.check(&cluster).await;
}

/// How often a process's thread of that name has gone to sleep, and its niceness.
fn thread_named(cluster: &Cluster, process: Process, name: &str) -> (u64, i32) {
    let threads = std::fs::read_dir(format!("/proc/{}/task", cluster.pid(process).unwrap().as_raw_nonzero()));
    let read = |thread: &Path, file| std::fs::read_to_string(thread.join(file)).unwrap_or_default();
    let thread =
        threads.unwrap().map(|it| it.unwrap().path()).find(|it| read(it, "comm").trim() == name).unwrap();
    let (status, stat) = (read(&thread, "status"), read(&thread, "stat"));
    let sleeps = status.lines().find_map(|line| line.strip_prefix("voluntary_ctxt_switches:")).unwrap();
    (sleeps.trim().parse().unwrap(), stat.split(' ').nth(18).unwrap().parse().unwrap())
}

#[tokio::test]
async fn handshakes_of_sql_clients_run_on_a_thread_that_gives_way_to_payments() {
    let cluster = Cluster::of(1).start().await;
    let (before, niceness) = thread_named(&cluster, store(1), "sql-handshakes");
    assert!(niceness == 19 || niceness > thread_named(&cluster, store(1), "worker").1);
    assert!(logs_in_trusting(&cluster, &cluster.folder.path().join("tls/admin/ca.pem")).await);
    // On a busy machine a thread that gives way may take a while to get back to sleep.
    let has_worked = async || thread_named(&cluster, store(1), "sql-handshakes").0 > before;
    wait_until("that thread to have worked", has_worked).await;
}

/// Asks a MySQL port for TLS again and again, and each time hangs up after `patience`.
async fn sql_flood(address: SocketAddr, patience: Duration) {
    let mut request = Outbox::default();
    request.set_sequence(1);
    request.packet(|out| Login::encode_preamble(capability::USUAL | capability::SSL, out));
    loop {
        let ask = async {
            let mut stream = TcpStream::connect(address).await?;
            stream.read_u8().await?;
            stream.write_all(&[request.bytes(), b"\x16\x03\x01"].concat()).await?;
            stream.read_to_end(&mut Vec::new()).await
        };
        let _ = tokio::join!(tokio::time::timeout(patience, ask), tokio::time::sleep(patience));
    }
}

#[tokio::test]
async fn a_flood_through_a_router_gets_200_handshakes_a_second_and_that_routers_clients_still_log_in() {
    let cluster = Cluster::of(1).start().await;
    let (began, mut strangers) = (Instant::now(), JoinSet::new());
    for patience in [100, 1000].map(Duration::from_millis) {
        (0..100).for_each(|_| drop(strangers.spawn(sql_flood(cluster.ports.router(), patience))));
    }
    let handshakes = async || cluster.metric(store(1), "synod_sql_handshakes_total").await;
    wait_until("the flood", async || handshakes().await > 400.0).await;

    for _ in 0..3 {
        assert!(logs_in_trusting(&cluster, &cluster.folder.path().join("tls/admin/ca.pem")).await);
    }
    // The first 64 need not wait, and the three that succeeded do not count.
    let (served, seconds) = (handshakes().await, began.elapsed().as_secs_f64());
    assert!(served <= 200.0 * seconds + 64.0 + 3.0, "{served} handshakes in {seconds} s");
}

/// A restarted store has seen no login from the router's address, so it cannot tell that from any other.
#[tokio::test]
async fn a_router_whose_address_is_blocked_for_a_flood_still_gets_its_clients_in() {
    let cluster = Cluster::of(1).start().await;
    cluster.restart(store(1)).await;
    let mut strangers = JoinSet::new();
    for _ in 0..100 {
        strangers.spawn(sql_flood(cluster.ports.router(), Duration::from_millis(50)));
    }
    // The store listens before it has this metric.
    let name = "synod_flood_blocks_total{port=\"sql\"}";
    wait_until("a block", async || {
        cluster.get(store(1), "/metrics").await.1.contains(name) && cluster.metric(store(1), name).await > 0.0
    })
    .await;

    let ca = cluster.folder.path().join("tls/admin/ca.pem");
    wait_until("a login", async || logs_in_trusting(&cluster, &ca).await).await;
}

async fn connect_from_elsewhere(address: SocketAddr) -> std::io::Result<TcpStream> {
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.bind(([127, 0, 0, 66], 0).into())?;
    socket.connect(address).await
}

/// Gives wrong passwords for the application's user from an address of its own, and waits for each answer.
async fn guess(router: SocketAddr, greeted: Arc<AtomicU64>) {
    let mut login = Outbox::default();
    login.set_sequence(1);
    login.packet(|out| {
        Login::encode_preamble(capability::USUAL, out);
        out.extend([USER.as_bytes(), b"\0\x14", &[7; 20], b"mysql_native_password\0"].concat());
    });
    loop {
        let attempt = async {
            let mut stream = connect_from_elsewhere(router).await?;
            stream.read_u8().await?;
            stream.write_all(login.bytes()).await?;
            greeted.fetch_add(1, Relaxed);
            stream.read_to_end(&mut Vec::new()).await
        };
        let _ = tokio::join!(attempt, tokio::time::sleep(Duration::from_millis(100)));
    }
}

for_each_engine!(a_crowd_that_guesses_passwords_through_a_router_keeps_no_other_address_out);
async fn a_crowd_that_guesses_passwords_through_a_router_keeps_no_other_address_out(engine: Engine) {
    crate::support::raise_file_limit();
    let cluster = engine.cluster(1).start().await;
    let (greeted, mut strangers) = (Arc::new(AtomicU64::new(0)), JoinSet::new());
    (0..800).for_each(|_| drop(strangers.spawn(guess(cluster.ports.router(), greeted.clone()))));
    wait_until("the crowd", async || greeted.load(Relaxed) >= 800).await;
    let denied = async || cluster.metric(store(1), "synod_sql_denied_logins_total").await;
    let before = denied().await;
    Connection::open(&cluster.router_options()).await.unwrap();
    assert!(denied().await - before < 400.0, "the login has waited behind the crowd");
    wait_until("the guesses to be checked", async || denied().await > before).await;
}

for_each_engine!(nor_does_one_that_guesses_within_tls);
async fn nor_does_one_that_guesses_within_tls(engine: Engine) {
    crate::support::raise_file_limit();
    let cluster = engine.cluster(1).start().await;
    let ca = std::fs::read(cluster.folder.path().join("tls/admin/ca.pem")).unwrap();
    let right = cluster.router_options().tls(Tls::trusting(&ca).unwrap());
    let wrong = Options { password: "guess".into(), ..right.clone() };
    assert_eq!(Connection::open(&wrong).await.unwrap_err().code(), Some(1045));
    let mut tasks = JoinSet::new();
    for wrong in vec![wrong; 800] {
        tasks.spawn(async move {
            loop {
                let _ =
                    tokio::join!(Connection::open(&wrong), tokio::time::sleep(Duration::from_millis(100)));
            }
        });
    }
    let denied = async || cluster.metric(store(1), "synod_sql_denied_logins_total").await;
    wait_until("the crowd", async || denied().await > 300.0).await;

    let (relay, router) =
        (tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap(), cluster.ports.router());
    let right = Options { address: relay.local_addr().unwrap().to_string(), ..right };
    tasks.spawn(async move {
        let (mut client, mut router) =
            (relay.accept().await.unwrap().0, connect_from_elsewhere(router).await.unwrap());
        let _ = tokio::io::copy_bidirectional(&mut client, &mut router).await;
    });
    let before = denied().await;
    Connection::open(&right).await.unwrap();
    assert!(denied().await - before < 400.0, "the login has waited behind the crowd");
}
