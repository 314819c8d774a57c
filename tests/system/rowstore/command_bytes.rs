//! Whatever a user sends after logging in, a member answers or hangs up, and goes on.

use synod_mysql_protocol::client::Connection;

use crate::mariadb::mariadb;
use crate::support::{Cluster, PATIENCE, store};

const PING: u8 = 14;
/// The protocol has no answer to a piece of a parameter, or to the closing of a statement.
const UNANSWERED: [u8; 2] = [24, 25];

async fn send_every_command(cluster: Cluster) {
    let mut bystander = cluster.connect(1).await;
    let junk = Vec::from_iter((0..300u32).map(|place| (place * 151 + 77) as u8));
    for command in 0..=u8::MAX {
        for shape in 0..7 {
            let session = Connection::open(&cluster.options(1)).await;
            let mut session = session.unwrap_or_else(|error| panic!("before command {command}: {error}"));
            let statement = session.prepare("SELECT ?").await.unwrap().id.to_le_bytes();
            let body = match shape {
                0 => vec![],
                1 => vec![0],
                2 => vec![0xff; 3],
                3 => vec![0xff; 64],
                4 => junk.clone(),
                // These name a statement that exists. To command 12 they would name somebody's session.
                _ if command == 12 => vec![0; shape],
                5 => statement.to_vec(),
                _ => [&statement[..], &junk].concat(),
            };
            session.send_command(command, &body);
            if UNANSWERED.contains(&command) {
                session.send_command(PING, &[]);
            }
            let ended = tokio::time::timeout(PATIENCE, session.read_packet()).await;
            assert!(ended.is_ok(), "command {command} with {body:?} hangs");
            assert!(bystander.ping().await.is_ok(), "command {command} with {body:?} has ended the member");
        }
    }
    bystander.query("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)").await.unwrap();
    assert!(!cluster.output(store(1)).contains("got signal"));
}

#[tokio::test]
async fn no_command_ends_or_hangs_the_row_store() {
    send_every_command(Cluster::of(1).start().await).await;
}

#[tokio::test]
async fn no_command_ends_or_hangs_mariadb() {
    send_every_command(mariadb(1).start().await).await;
}
