//! What a holder of a genuine certificate can and cannot do with one message.

use std::time::Duration;

use synod_client::protocol::Question;
use synod_net::Connection;
use synod_paxos::{Envelope, Message};
use synod_types::{Epoch, Incarnation, Mark, MemberId, NodeId, TxnId, Witness};

use super::*;

/// A connection to member 1's log node, with member 2's certificate.
async fn call_log(cluster: &Cluster, call: Call) -> Connection {
    dial(&cluster.credentials(2), &cluster.config(1).log.listen.to_string(), None, &call, None).await.unwrap()
}

/// Tells a leader to resign, in the name of a disk of `member`'s that nobody has seen before.
fn outranked(member: u8, promised: Epoch) -> Envelope {
    let node = NodeId { member: MemberId::new(member), incarnation: Incarnation(777) };
    let from = Witness {
        node,
        boot: 1,
        nonce: 1,
        surveyed: 0,
        began: Mark::default(),
        reached: Mark::default(),
        old: false,
    };
    Envelope { from, witnesses: Vec::new(), message: Message::Preempted { promised } }
}

/// Member 1 is primary, and nothing but a message would change that.
async fn led_by_one() -> (Cluster, Epoch) {
    let cluster = Cluster::of(3).set("lease=10s").start().await;
    cluster.synod("switchover --to 1").await.ok();
    let epoch = cluster.status().await.epoch;
    (cluster, epoch)
}

#[tokio::test]
async fn a_peer_cannot_write_in_anothers_name() {
    let (cluster, epoch) = led_by_one().await;
    let peer = call_log(&cluster, Call::Peer { bulk: false }).await;
    peer.sender.post(&outranked(3, epoch.next_for(MemberId::new(3))));
    let (is_refused, is_obeyed) =
        ("member 2 wrote in another's name", &format!("no longer leading epoch {epoch}:"));
    let said = |words: &str| cluster.output(log(1)).contains(words);
    wait_until("the message to arrive", async || said(is_refused) || said(is_obeyed)).await;
    assert!(!said(is_obeyed));

    // In its own name the same message is obeyed.
    let peer = call_log(&cluster, Call::Peer { bulk: false }).await;
    peer.sender.post(&outranked(2, epoch.next_for(MemberId::new(2))));
    cluster.wait_for_output(log(1), is_obeyed).await;
}

#[tokio::test]
async fn the_largest_numbers_do_no_harm_at_either_port() {
    const MAX: u64 = u64::MAX;
    let (cluster, epoch) = led_by_one().await;
    let payments = cluster.pay().await;

    let peer = call_log(&cluster, Call::Peer { bulk: false }).await;
    peer.sender.post(&outranked(2, Epoch(MAX - 3)));
    cluster.wait_for_output(log(1), "implausibly far ahead").await;

    let _subscription = call_log(&cluster, Call::Subscribe { after: Position(MAX) }).await;
    let asker = call_log(&cluster, Call::Ask).await;
    for epoch in [epoch, Epoch(MAX), Epoch(0)] {
        let (id, wait) = (TxnId { epoch, number: MAX }, Duration::MAX);
        for question in [Question::ClosedAt { epoch, wait }, Question::Outcome { id, user: None, wait }] {
            asker.sender.post(&(MAX, question));
        }
    }

    // The requests for history, rows and checkpoints are private types. Each is a tag and a few numbers
    // or tags, so every such sequence is sent, and the ones that do not decode only end their connection.
    let (member, store) = (cluster.credentials(2), cluster.config(1).store.listen.to_string());
    for (tag, length) in (0..4).flat_map(|tag| (1..=4).map(move |length| (tag, length))) {
        for first in [0, 1, MAX] {
            let request = [tag, first, MAX, MAX, MAX];
            let call_store = async |call| dial(&member, &store, None, &call, None).await.unwrap();
            let (verify, fetch) =
                (call_store(StoreCall::Verify).await, call_store(StoreCall::Checkpoint).await);
            // "Read" must follow "open", which is the first kind of request, with no transfer to resume.
            if tag == 1 && length == 2 {
                fetch.sender.post(&(0u8, None::<u64>));
            }
            for mut connection in [call_log(&cluster, Call::History).await, verify, fetch] {
                let [tag, a, b, c, d] = request;
                match length {
                    1 => connection.sender.post(&(tag, a)),
                    2 => connection.sender.post(&(tag, a, b)),
                    3 => connection.sender.post(&(tag, a, b, c)),
                    _ => connection.sender.post(&(tag, a, b, c, d)),
                }
                drop(connection.sender);
                connection.receiver.recv::<()>().await.ok();
            }
        }
    }

    payments.wait_for_more(50).await;
    payments.finish().await.check(&cluster).await;
    assert_eq!(cluster.status().await.epoch, epoch);
}
