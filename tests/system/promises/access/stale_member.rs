//! What a removed member can do to one that was down during the removal, and has not been deployed to since.

use std::time::Duration;

use synod_client::protocol::Question;
use synod_client::{Client, Error};
use synod_paxos::{Envelope, Heartbeat, LeaseState, Message};
use synod_types::{Epoch, Incarnation, Mark, MemberId, NodeId, Witness};
use tokio::time::timeout;

use super::removal::{THREE, withhold_revocations};
use super::*;

/// Member 5 is stopped, and knows nothing of the removal of member 3.
struct Missed {
    cluster: Cluster,
    payments: Payments,
    /// Member 3's certificate.
    former: Credentials,
    /// A position that was chosen before the removal, and after member 5 had stopped.
    removed_after: Position,
}

impl Missed {
    async fn new(setup: Setup) -> Self {
        let cluster = setup.start().await;
        // The chosen point is saved lazily, but with every promise. So member 5 will have a log to give out.
        let has_chosen = async || cluster.admin(5).status().await.is_ok_and(|it| it.chosen > Position(0));
        wait_until("member 5 to learn of a commit", has_chosen).await;
        cluster.synod("switchover --to 2").await.ok();
        cluster.wait_until_settled().await;
        cluster.synod("switchover --to 1").await.ok();
        let (payments, former) = (cluster.pay().await, credentials_in(&cluster, THREE, "m3/tls"));
        cluster.wait_until_settled().await;
        [store(5), log(5)].into_iter().for_each(|process| cluster.kill(process));
        let removed_after = cluster.admin(1).status().await.unwrap().chosen;
        cluster.synod("member remove 3").await.ok();
        wait_until_shut_out(&cluster, &former, &[1, 2, 4]).await;
        withhold_revocations(&cluster, Identity::Member(MemberId::new(5)));
        Self { cluster, payments, former, removed_after }
    }

    fn log_address(&self) -> String {
        self.cluster.config(5).log.listen.to_string()
    }

    /// Sends one message as member 3, and gives the connection, unless the call is refused.
    async fn send(&self, message: Message) -> Option<synod_net::Connection> {
        let call = Call::Peer { bulk: false };
        let peer = dial(&self.former, &self.log_address(), None, &call, None).await.ok()?;
        let node = NodeId { member: MemberId::new(3), incarnation: Incarnation(777) };
        let (began, reached) = (Mark::default(), Mark::default());
        let from = Witness { node, boot: 1, nonce: 1, surveyed: 0, began, reached, old: false };
        peer.sender.post(&Envelope { from, witnesses: Vec::new(), message });
        Some(peer)
    }

    /// An epoch of member 3's that is above all that member 5 has promised.
    async fn later_epoch(&self) -> Epoch {
        let now = self.cluster.admin(1).status().await.unwrap().promised;
        (0..100).fold(now, |epoch, _| epoch.next_for(MemberId::new(3)))
    }
}

fn heartbeat(epoch: Epoch) -> Message {
    let (chosen, retention) = Default::default();
    Message::Heartbeat(Heartbeat {
        sick: Vec::new(),
        rehearse: None,
        is_starved: false,
        unheard: Vec::new(),
        stand_back: Vec::new(),
        epoch,
        round: 1,
        chosen,
        lease: LeaseState::Vacant,
        successor: None,
        retention,
    })
}

#[tokio::test]
async fn a_member_that_starts_asks_its_peers_who_was_removed_before_it_listens_to_any() {
    // It waits half a lease period for their answers, and a busy machine must not make it give up.
    let missed = Missed::new(Cluster::of(5).set("lease=4s")).await;
    let (cluster, epoch) = (&missed.cluster, missed.later_epoch().await);
    cluster.spawn(log(5));
    let mut calls = Vec::new();
    let has_caught_up = wait_until("member 5 to hear of the removal", async || {
        let status = cluster.admin(5).status().await;
        status.is_ok_and(|status| status.view.membership.get(MemberId::new(3)).is_none())
    });
    let pester = async {
        loop {
            calls.extend(missed.send(heartbeat(epoch)).await);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        () = has_caught_up => {}
        () = pester => {}
    }
    assert!(cluster.admin(5).status().await.unwrap().promised < epoch, "it followed the removed member");
    cluster.restart(store(5)).await;
    missed.payments.finish().await.check(cluster).await;
}

/// This is the limit that docs/guarantees.md states. Such a member sees just what it would see if member 3
/// had not been removed and the others were dead.
#[tokio::test]
async fn a_member_that_reaches_no_other_takes_a_removed_one_for_present() {
    let missed = Missed::new(Cluster::of(5).proxied()).await;
    let (cluster, former) = (&missed.cluster, &missed.former);
    [1, 2, 4].into_iter().for_each(|other| cluster.cut(5, other));
    cluster.restart_member(5).await;
    let client = Client::new(former.clone(), missed.log_address());

    // It takes no orders from it.
    let keep = vec![MemberId::new(5)];
    let refusals = [
        client.remove_member(MemberId::new(1)).await.err(),
        client
            .ask(&Question::Force {
                generation: synod_types::Generation(9_000_011),
                keep,
                revoked: Default::default(),
            })
            .await
            .err(),
    ];
    assert!(refusals.iter().all(|it| matches!(it, Some(Error::NotAdministrator(THREE)))), "{refusals:?}");

    // It gives it no rows, since its store has not caught up. "Open" and "take" are the first requests.
    let address = cluster.config(5).store.listen.to_string();
    for call in [StoreCall::Checkpoint, StoreCall::Verify] {
        let mut asker = dial(former, &address, None, &call, None).await.unwrap();
        asker.sender.post(&(0u8, 0u8));
        let answer = asker.receiver.recv::<Result<(u8, u64), String>>().await;
        assert!(!matches!(answer, Ok(Ok(_))), "{call:?} gave {answer:?}");
    }

    // It gives it the log, which ends before the removal.
    let mut subscription = client.subscribe(Position(0)).await.unwrap();
    subscription.next().await.unwrap();
    assert!(client.status().await.unwrap().chosen <= missed.removed_after);

    // It gives it its vote, and follows it as a leader. That makes no majority, so payments go on.
    let epoch = missed.later_epoch().await;
    eventually("its promise", async || {
        let _call = missed.send(Message::Prepare { epoch, vacant: false, forced: false }).await?;
        let promised = async || client.status().await.unwrap().promised == epoch;
        timeout(Duration::from_millis(200), wait_until("its promise", promised)).await.ok()
    })
    .await;
    let _call = missed.send(heartbeat(epoch)).await.unwrap();
    let follows = async || client.status().await.unwrap().leader == Some(MemberId::new(3));
    wait_until("it to follow the removed member", follows).await;
    missed.payments.wait_for_more(20).await;

    cluster.heal();
    wait_until_shut_out(cluster, former, &[5]).await;
    missed.payments.finish().await.check(cluster).await;
}
