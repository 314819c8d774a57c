//! Nobody gets into a log node who does not belong, and nothing that arrives harms it.

use synod_client::protocol::{Call, ToStore};
use synod_client::{Client, Credentials, Identity};
use synod_net::{Authority, Connection, Error, Purpose, frame};
use synod_types::{ClusterId, Level, MemberId, Position};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::*;

const TWO: Identity = Identity::Member(MemberId::new(2));

/// To vote, to fetch, to take the lease, to append, to subscribe, to watch and to ask.
const CALLS: [Call; 8] = [
    Call::Peer { bulk: false },
    Call::Peer { bulk: true },
    Call::History,
    Call::Attach { reads: Some(Level::NEWEST), process: None },
    Call::Append { attachment: 0 },
    Call::Subscribe { after: Position(0) },
    Call::Watch,
    Call::Ask,
];

async fn call(cluster: &Cluster, credentials: &Credentials, call: Call) -> Result<Connection, Error> {
    synod_net::dial(credentials, &cluster.config(1).store.log, None, &call, None).await
}

async fn allowed_calls(cluster: &Cluster, credentials: &Credentials) -> Vec<Call> {
    let mut allowed = Vec::new();
    for tried in CALLS {
        allowed.extend(call(cluster, credentials, tried).await.map(|_| tried));
    }
    allowed
}

#[tokio::test]
async fn a_stranger_can_do_nothing_and_each_certificate_only_its_own_job() {
    let cluster = patient_logs(3).await;
    let config = cluster.config(1);
    let trusted = std::fs::read_to_string(config.tls.unwrap().ca).unwrap();
    // The same cluster ID and the same names, from another authority.
    let forger = Authority::generate(config.cluster).unwrap();
    for identity in [Identity::Member(config.member), TWO, Identity::Admin] {
        let forged = forger.issue(identity, &Default::default()).unwrap();
        for stranger in [
            Credentials::plaintext(config.cluster, identity),
            Authority::generate(ClusterId(1)).unwrap().credentials(identity).unwrap(),
            Credentials::from_pem(config.cluster, identity, &trusted, &forged.certificate, &forged.key)
                .unwrap(),
        ] {
            assert_eq!(allowed_calls(&cluster, &stranger).await, [], "{stranger:?}");
        }
    }
    cluster.wait_for_output(log(1), "refused a connection").await;

    let router: synod_config::RouterConfig =
        synod_config::ConfigFile::load(cluster.folder.router_file()).unwrap();
    let files = router.tls.unwrap();
    let router =
        Credentials::from_files(config.cluster, Identity::Router, &files.ca, &files.cert, &files.key)
            .unwrap();
    assert_eq!(allowed_calls(&cluster, &router).await, [Call::Watch]);
    assert_eq!(allowed_calls(&cluster, &cluster.remote().credentials).await, CALLS[5..]);
    assert_eq!(allowed_calls(&cluster, &cluster.credentials(2)).await, [&CALLS[..3], &CALLS[5..]].concat());
    assert_eq!(allowed_calls(&cluster, &cluster.credentials(1)).await, CALLS[3..]);
}

#[tokio::test]
async fn connections_that_hang_before_logging_in_starve_nobody() {
    let cluster = Cluster::of(3).set("lease=10s").create();
    cluster.restart(log(1)).await;
    let mut hanging = Vec::new();
    for _ in 0..400 {
        hanging.push(TcpStream::connect(cluster.config(1).log.listen).await.unwrap());
    }
    cluster.restart(log(2)).await;
    cluster.client(1).status().await.unwrap();
    let engine = Engine::attach(&cluster, 1).await;
    let (lease, mut chain) = engine.acquire().await;
    engine.commit(&lease, &mut chain, 1).await;
}

/// A plaintext connection that has logged in as member 2's log node, by hand.
async fn raw_peer(cluster: &Cluster) -> TcpStream {
    let config = cluster.config(1);
    let mut bytes = [&b"synod\0"[..], &[frame::VERSION, 0]].concat();
    frame::encode(&(Call::PROTOCOL, config.cluster, TWO), &mut bytes);
    frame::encode(&Call::Peer { bulk: true }, &mut bytes);
    let mut stream = TcpStream::connect(config.log.listen).await.unwrap();
    stream.write_all(&bytes).await.unwrap();
    stream
}

/// Sends `bytes`, and waits until the log node hangs up and has said why.
async fn provoke(cluster: &Cluster, mut stream: TcpStream, bytes: &[u8], complaint: &str) {
    stream.write_all(bytes).await.unwrap();
    stream.shutdown().await.unwrap();
    // A reset is as good a way to hang up as any.
    let _ = tokio::time::timeout(PATIENCE, stream.read_to_end(&mut Vec::new())).await.unwrap();
    cluster.wait_for_output(log(1), complaint).await;
}

#[tokio::test]
async fn bad_frames_each_get_a_clear_error_and_do_no_harm() {
    let cluster = Cluster::of(3).set("lease=10s").no_tls().start_logs().await;
    let engine = Engine::attach(&cluster, 1).await;
    let (lease, mut chain) = engine.acquire().await;
    engine.commit(&lease, &mut chain, 10).await;

    let stream = TcpStream::connect(cluster.config(1).log.listen).await.unwrap();
    provoke(&cluster, stream, b"GET / HTTP/1.1\r\n\r\n", "does not speak Synod's protocol").await;
    let mut whole = Vec::new();
    frame::encode(&vec![u8::MAX; 100], &mut whole);
    provoke(&cluster, raw_peer(&cluster).await, &[0x5a; 64], "checksum does not match").await;
    provoke(&cluster, raw_peer(&cluster).await, &whole[..50], "in the middle of a frame").await;
    provoke(&cluster, raw_peer(&cluster).await, &whole, "no valid message").await;

    let asker = call(&cluster, &cluster.credentials(2), Call::Ask).await.unwrap();
    asker.sender.post(&"x".repeat(1 << 20));
    cluster.wait_for_output(log(1), "but the limit here is").await;

    let foreign = Client::new(Credentials::plaintext(ClusterId(1), TWO), cluster.config(1).store.log);
    assert!(foreign.status().await.unwrap_err().to_string().contains("different clusters"));

    engine.commit(&lease, &mut chain, 10).await;
    assert_logs_are(&cluster, &chain.ids(chain.end())).await;
}

#[tokio::test]
async fn a_folder_is_neither_shared_nor_created_twice_nor_taken_for_another() {
    let cluster = patient_logs(3).await;
    let engine = Engine::attach(&cluster, 1).await;
    let (lease, mut chain) = engine.acquire().await;
    engine.commit(&lease, &mut chain, 10).await;
    let own = cluster.config(3).log.dir;
    let [second, third] = [2, 3].map(|member| cluster.folder.member_file(MemberId::new(member)));

    cluster.kill(log(3));
    cluster.edit(3, |config| config.log.dir = cluster.data(log(2)));
    synod(&format!("log --config {}", third.display())).await.fails(1, "in use by another log node");
    cluster.kill(log(2));
    synod(&format!("log --config {}", third.display())).await.fails(1, "belongs to member 2");
    synod(&format!("log --create --config {}", second.display())).await.fails(1, "not empty");

    cluster.edit(3, |config| config.log.dir = own);
    cluster.restart(log(2)).await;
    cluster.restart(log(3)).await;
    assert_logs_are(&cluster, &chain.ids(chain.end())).await;
}

#[tokio::test]
async fn only_an_administrator_gives_orders() {
    let cluster = patient_logs(3).await;
    let engine = Engine::attach(&cluster, 1).await;
    let _lease = engine.acquire().await;
    let [one, three, four] = [1, 3, 4].map(MemberId::new);
    for asked in [1, 2] {
        let member = Client::new(cluster.credentials(2), cluster.config(asked).store.log);
        for answer in [
            member.add_member(four, Default::default()).await,
            member.remove_member(three).await,
            member.switchover(Some(one)).await,
            member.enter(synod_types::Generation(9_000_011)).await,
            member.force(synod_types::Generation(9_000_011), vec![one]).await,
        ] {
            assert!(answer.unwrap_err().to_string().contains("only an administrator"));
        }
    }
    // A follower sends the administrator on to the leader, which sees the certificate for itself.
    assert!(cluster.admin(2).remove_member(three).await.unwrap().membership.get(three).is_none());
}

/// The store attaches here before any leader has raised the level, and then once more.
#[tokio::test]
async fn a_store_that_is_too_old_for_the_level_gets_no_more_of_the_log() {
    let cluster = Cluster::of(3).set("lease=10s").create();
    for config in cluster.members().into_iter().map(|member| cluster.config(member)) {
        std::fs::remove_dir_all(&config.log.dir).unwrap();
        synod_node::create_at(&config, Level(2)).unwrap();
    }
    cluster.restart(log(1)).await;
    let attach = async || {
        let mut store =
            call(&cluster, &cluster.credentials(1), Call::Attach { reads: Some(Level(2)), process: None })
                .await
                .unwrap();
        (store.receiver.recv::<ToStore>().await.ok(), store)
    };
    let (answer, store) = attach().await;
    assert!(matches!(answer, Some(ToStore::Attached { .. })));
    let mut subscription = cluster.client(1).subscribe(Position(0)).await.unwrap();

    for member in [2, 3] {
        cluster.restart(log(member)).await;
    }
    let engine = Engine::attach(&cluster, 2).await;
    let (lease, mut chain) = engine.acquire().await;
    engine.commit(&lease, &mut chain, 1).await;
    assert!(subscription.next().await.is_err(), "the store is still fed");
    drop(store);
    assert_eq!(attach().await.0, None);
    cluster.wait_for_output(log(1), "needs format level 3, and it reads up to 2").await;
}
