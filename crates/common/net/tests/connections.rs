//! Who gets in, and what arrives.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_net::{
    Authority, CertificateOptions, Connection, Credentials, Error, Identity, Listener, Purpose, dial,
};
use synod_telemetry::Metrics;
use synod_types::{ClusterId, MemberId};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

const CLUSTER: ClusterId = ClusterId(7);
const ONE: Identity = Identity::Member(MemberId::new(1));
const TWO: Identity = Identity::Member(MemberId::new(2));

#[derive(Serialize, Deserialize)]
struct Echo;

impl Purpose for Echo {
    const PROTOCOL: &'static str = "echo/1";

    fn permits(&self, caller: Identity, _: Identity) -> bool {
        caller != Identity::Router
    }
}

async fn echo_server(credentials: Credentials) -> String {
    let mut listener = Listener::<Echo>::bind(&credentials, "127.0.0.1:0", &Metrics::new()).await.unwrap();
    let address = listener.address().to_string();
    tokio::spawn(async move {
        loop {
            let mut connection = listener.accept().await.0.into_connection();
            tokio::spawn(async move {
                while let Ok(text) = connection.receiver.recv::<String>().await {
                    connection.sender.send(&text).await.unwrap();
                }
            });
        }
    });
    address
}

async fn call(credentials: &Credentials, address: &str) -> Result<Connection, Error> {
    dial(credentials, address, None, &Echo, None).await
}

async fn refusal(credentials: &Credentials, address: &str) -> String {
    call(credentials, address).await.err().expect("was let in").to_string()
}

#[tokio::test]
async fn messages_of_any_size_arrive_in_order_with_and_without_tls() {
    let authority = Authority::generate(CLUSTER).unwrap();
    let tls = [ONE, TWO].map(|identity| authority.credentials(identity).unwrap());
    let plain = [ONE, TWO].map(|identity| Credentials::plaintext(CLUSTER, identity));
    for [server, client] in [tls, plain] {
        let Connection { peer, mut receiver, sender, .. } =
            call(&client, &echo_server(server).await).await.unwrap();
        assert_eq!(peer, ONE);
        let texts = [0, 1, 20 << 20, 70_000, 3].map(|size| "x".repeat(size));
        std::thread::scope(|scope| drop(scope.spawn(|| texts.iter().for_each(|text| sender.post(text)))));
        for text in &texts {
            assert!(receiver.recv::<String>().await.unwrap() == *text);
        }
        drop(sender);
        assert!(matches!(receiver.recv::<String>().await, Err(Error::Closed)));
    }
}

#[tokio::test]
async fn a_large_message_keeps_its_place_though_other_threads_handle_it() {
    let address = echo_server(Credentials::plaintext(CLUSTER, ONE)).await;
    let Connection { mut receiver, sender, .. } =
        call(&Credentials::plaintext(CLUSTER, TWO), &address).await.unwrap();
    let texts = [1, 30 << 20, 2, 3, 3 << 20, 4 << 20, 5].map(|size| "x".repeat(size));
    texts.iter().for_each(|text| sender.queue_sized(text.clone(), text.len()));
    assert!(sender.backlog() >= texts.iter().map(String::len).sum());
    sender.flush();
    for text in texts {
        let echo: String;
        (receiver, echo) = receiver.recv_aside(&tokio::runtime::Handle::current()).await.unwrap();
        assert!(echo == text);
    }
    assert_eq!(sender.backlog(), 0);
}

#[tokio::test]
async fn strangers_are_told_why_they_stay_outside() {
    let authority = Authority::generate(CLUSTER).unwrap();
    let address = echo_server(authority.credentials(ONE).unwrap()).await;

    assert!(refusal(&Credentials::plaintext(CLUSTER, TWO), &address).await.contains("uses TLS"));
    assert!(refusal(&authority.credentials(Identity::Router).unwrap(), &address).await.contains("may not"));

    // This one trusts the server, so it is the server that has to notice.
    let forged = Authority::generate(CLUSTER).unwrap().issue(TWO, &CertificateOptions::default()).unwrap();
    let trusted = &authority.own().certificate;
    let forger = Credentials::from_pem(CLUSTER, TWO, trusted, &forged.certificate, &forged.key).unwrap();
    assert!(call(&forger, &address).await.is_err());

    let wrong =
        dial(&authority.credentials(TWO).unwrap(), &address, Some(MemberId::new(3)), &Echo, None).await;
    assert!(wrong.err().unwrap().to_string().contains("not member 3"));

    let address = echo_server(Credentials::plaintext(CLUSTER, ONE)).await;
    assert!(
        refusal(&Credentials::plaintext(ClusterId(8), TWO), &address).await.contains("different clusters")
    );
}

#[tokio::test]
async fn a_saved_authority_issues_certificates_that_the_cluster_trusts() {
    let authority = Authority::generate(CLUSTER).unwrap();
    let address = echo_server(authority.credentials(ONE).unwrap()).await;
    let later = Authority::load(CLUSTER, authority.own().clone()).unwrap();
    call(&later.credentials(Identity::Admin).unwrap(), &address).await.unwrap();
}

#[tokio::test]
async fn plaintext_stays_on_loopback() {
    let credentials = Credentials::plaintext(CLUSTER, ONE);
    let refused = Listener::<Echo>::bind(&credentials, "0.0.0.0:0", &Metrics::new()).await.err().unwrap();
    assert!(refused.to_string().contains("needs TLS"));
    assert!(refusal(&credentials, "192.0.2.1:1").await.contains("needs TLS"));
}

#[tokio::test]
async fn connections_that_hang_before_logging_in_starve_nobody() {
    let authority = Authority::generate(CLUSTER).unwrap();
    let address = echo_server(authority.credentials(ONE).unwrap()).await;
    let mut hanging = Vec::new();
    for _ in 0..400 {
        hanging.push(TcpStream::connect(&address).await.unwrap());
    }
    // Sooner than the hanging ones time out.
    let credentials = authority.credentials(TWO).unwrap();
    tokio::time::timeout(Duration::from_secs(4), call(&credentials, &address)).await.unwrap().unwrap();
}

/// Pre-authentication takes a round trip, in which a flood can open more connections than may be pending.
#[tokio::test]
async fn a_flood_does_not_push_out_a_distant_member_before_its_preauth() {
    let authority = Authority::generate(CLUSTER).unwrap();
    let address = echo_server(authority.credentials(ONE).unwrap()).await;
    let mut long_link = TcpStream::connect(&address).await.unwrap();
    let mut flood = Vec::new();
    for _ in 0..600 {
        let stranger = TcpSocket::new_v4().unwrap();
        stranger.bind("127.0.0.2:0".parse().unwrap()).unwrap();
        flood.push(stranger.connect(address.parse().unwrap()).await.unwrap());
    }
    flood.last().unwrap().readable().await.unwrap();

    let near_end = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let through = near_end.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        tokio::io::copy_bidirectional(&mut near_end.accept().await?.0, &mut long_link).await
    });
    call(&authority.credentials(TWO).unwrap(), &through).await.unwrap();
}

/// The member has not called before, so nothing tells its address from the flood's, which is the same.
#[tokio::test]
async fn a_flooding_address_is_blocked_but_a_member_at_that_address_gets_in() {
    let authority = Authority::generate(CLUSTER).unwrap();
    let address = echo_server(authority.credentials(ONE).unwrap()).await;
    let is_answered = async |address: &str| {
        let attempt = tokio::time::timeout(Duration::from_millis(200), TcpStream::connect(address)).await;
        // A reset leaves no port in TIME_WAIT.
        attempt.map(|stream| stream.unwrap().set_zero_linger().unwrap()).is_ok()
    };
    let mut flood = tokio::task::JoinSet::new();
    for address in vec![address.clone(); 200] {
        flood.spawn(async move {
            loop {
                is_answered(&address).await;
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        });
    }
    let blocked = async {
        while is_answered(&address).await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(20), blocked).await.expect("the flood was never blocked");
    call(&authority.credentials(TWO).unwrap(), &address).await.unwrap();
}
