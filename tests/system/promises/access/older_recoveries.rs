//! A recovery that 0f3f3aec forced has founded no generation. The file `forced-epoch` keeps routers and commands on its side.

use std::fs;
use std::sync::Arc;

use synod_config::{AdminConfig, Peer, RouterConfig};
use synod_segments::RealFolder;
use synod_storage::{Options, Storage};
use synod_types::{Base, Entry, Epoch, Generation, Level, MemberId, Position, Record};

use super::strays::{TABLE, assert_no_route, is_primary, operator, pay};
use super::*;

const FORCED: Epoch = Epoch(9_000_000_011);

/// Does what that release's command and its operator did.
fn record(cluster: &Cluster, epoch: Epoch) {
    for holder in [Identity::Admin, Identity::Router] {
        fs::write(cluster.folder.tls_folder(holder).join("forced-epoch"), format!("{epoch}\n")).unwrap();
    }
}

/// These members know nothing of the recovery, just as those that it gave up.
#[tokio::test]
async fn nobody_is_led_back_to_members_that_an_earlier_release_gave_up() {
    let cluster = Cluster::start().await;
    cluster.write(TABLE).await;
    let id = pay(&cluster, 1).await;
    record(&cluster, FORCED);
    cluster.restart(Process::Router).await;
    operator(&cluster, &format!("txn {id}")).await.fails(1, "knows nothing of the recovery");
    cluster.wait_for_output(Process::Router, "knows nothing of the recovery").await;
    assert_no_route(&cluster).await;
}

/// A sole member at level 3, whose log has opened these epochs. The router is not started.
async fn with_epochs(epochs: &[Epoch]) -> Cluster {
    let cluster = Cluster::of(1).create();
    let config = cluster.config(1);
    let founders = config.founders.iter().map(|it| (it.id, it.addresses()));
    let mut base = Base::founding(synod_types::Membership::founding(founders).raised_to(Level(3)));
    for &epoch in epochs {
        let record = Record::Epoch { previous: base.epoch(), primary: None, nonce: 0 };
        base.advance(&Entry { slot: base.slot.next(), epoch, position: Position(0), record });
    }
    fs::remove_dir_all(&config.log.dir).unwrap();
    let (member, segment_bytes) = (config.member, config.log.segment_size);
    let options = Options { cluster: config.cluster, member, segment_bytes, generation: Generation(0) };
    Storage::create(Arc::new(RealFolder::open(&config.log.dir).unwrap()), &options, base).unwrap();

    cluster.restart_member(1).await;
    let options = synod_mysql_protocol::client::Options { database: None, ..cluster.options(1) };
    let creates = async || {
        let mut session = synod_mysql_protocol::client::Connection::open(&options).await.ok()?;
        session.query("CREATE DATABASE IF NOT EXISTS synod").await.ok()
    };
    eventually("a write", creates).await;
    assert!(is_primary(&cluster, 1).await);
    cluster
}

/// The member's log is what that release's command leaves, whether the operator ran it or the keeper of a removed member.
#[tokio::test]
async fn a_member_that_an_earlier_release_forced_to_vote_alone_is_believed_only_with_the_record() {
    let cluster = with_epochs(&[FORCED]).await;
    let silent = Peer::local(MemberId::new(2), cluster.ports);
    let (router, admin) = (cluster.folder.router_file(), cluster.folder.admin_file());
    synod::layout::edit(&router, |it: &mut RouterConfig| it.peers.push(silent.clone())).unwrap();
    synod::layout::edit(&admin, |it: &mut AdminConfig| it.peers.push(silent)).unwrap();
    cluster.restart(Process::Router).await;
    operator(&cluster, "txn 11-1").await.fails(1, "forced-epoch");
    cluster.wait_for_output(Process::Router, "forced-epoch").await;
    assert_no_route(&cluster).await;

    record(&cluster, FORCED);
    cluster.write(TABLE).await;
    let id = pay(&cluster, 1).await;
    assert!(operator(&cluster, &format!("txn {id}")).await.ok().contains("committed"));
}

/// This is the log of members that were given up, once one of them has promised the recovery's epoch.
#[tokio::test]
async fn nobody_follows_members_that_have_outbid_an_earlier_release_s_recovery() {
    let cluster = with_epochs(&[Epoch(11), Epoch(FORCED.0 + 20)]).await;
    record(&cluster, FORCED);
    cluster.restart(Process::Router).await;
    operator(&cluster, "txn 11-1").await.fails(1, "has gone on without the recovery");
    cluster.wait_for_output(Process::Router, "has gone on without the recovery").await;
    assert_no_route(&cluster).await;
}
