//! What the store on member A is told, while a script drives the cores.

use std::time::Duration;

use synod_client::protocol::Call;
use synod_net::{Credentials, Identity, Listener, Receiver, dial};
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::ClusterId;

use super::*;

const REPORT: Report =
    Report { applied: Position(0), flushed: Position(0), needed: Position(1), is_full: false, reserve: 0 };

/// A cluster whose primary is A, A's `AttachedStore`, and the store's end of the connection.
struct Story {
    cluster: Cluster,
    attached: AttachedStore,
    store: Receiver,
    epoch: Epoch,
}

impl Story {
    async fn attached() -> Self {
        let credentials = Credentials::plaintext(ClusterId(1), Identity::Member(A));
        let mut listener =
            Listener::<Call>::bind(&credentials, "127.0.0.1:0", &synod_telemetry::Metrics::new())
                .await
                .unwrap();
        let address = listener.address().to_string();
        let (store, (node, _)) = tokio::join!(
            dial(&credentials, &address, None, &Call::Attach { reads: None, process: None }, None),
            listener.accept()
        );
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        // From here on only `attached` speaks for A's store.
        cluster.machine(A).store = None;
        let (attached, epoch) = (
            AttachedStore::new(1, synod_types::Level::NEWEST, node.into_connection().sender, cluster.now),
            cluster.core(A).promised(),
        );
        Self { cluster, attached, store: store.unwrap().receiver, epoch }
    }

    async fn granted() -> Self {
        let mut story = Self::attached().await;
        let (epoch, tip) = (story.epoch, Tip::default());
        story.says(FromStore::Report(REPORT));
        story.cluster.step(A, |core, now| story.attached.grant(core, now, epoch, tip));
        let granted = [ToStore::Headroom(Headroom::UNLIMITED), ToStore::Granted { epoch, tip }];
        assert_eq!(story.told().await[..2], granted);
        story
    }

    fn says(&mut self, message: FromStore) {
        self.cluster.step(A, |core, now| self.attached.handle(core, now, message));
    }

    fn append(&mut self) -> Result<(), TurnedAway> {
        let batch = self.cluster.sequence(A, b"a payment");
        self.cluster.step(A, |core, now| self.attached.append(core, now, &batch))
    }

    /// All that the store is told since the last call.
    async fn told(&mut self) -> Vec<ToStore> {
        const END: ToStore = ToStore::Attached { attachment: 0, lease: Duration::ZERO };
        self.attached.bring_up_to_date(self.cluster.core(A), self.cluster.now);
        self.attached.sender.post(&END);
        let mut told = Vec::new();
        loop {
            match self.store.recv().await.unwrap() {
                END => return told,
                message => told.push(message),
            }
        }
    }

    fn has_primary(&self) -> bool {
        self.cluster.core(A).primary(self.cluster.now).is_some()
    }

    fn stands(&self) -> bool {
        self.cluster.core(A).status(self.cluster.now).store.report.stands
    }
}

/// The store acknowledges whatever it has sequenced up to the position that it is told. The new
/// primary's transactions have the same positions as the ones that were refused.
#[tokio::test]
async fn a_deposed_primary_is_told_of_no_position_beyond_its_own_epoch() {
    let mut story = Story::granted().await;
    story.append().unwrap();
    story.cluster.settle(&[A, B, C]);
    story.append().unwrap();

    story.cluster.elect(B, &[B, C]);
    story.cluster.append(B);
    story.cluster.run_for(LEASE / 5, &[A, B, C]);
    assert_eq!(story.cluster.core(A).base().tip.position, Position(2));

    let (epoch, at) = (story.epoch, Position(1));
    let chosen = ToStore::Chosen { epoch, through: at, successor_applied: None, pace: None };
    assert_eq!(story.told().await, [chosen, ToStore::LeaseEnded { epoch }, ToStore::Closed { epoch, at }]);
    assert_eq!(story.told().await, []);
}

#[tokio::test]
async fn the_primary_is_told_once_of_each_chosen_position() {
    let mut story = Story::granted().await;
    story.append().unwrap();
    assert_eq!(story.told().await, []);
    story.cluster.settle(&[A, B, C]);
    assert!(matches!(story.told().await[..], [ToStore::Chosen { through: Position(1), .. }]));
    assert_eq!(story.told().await, []);
}

#[tokio::test]
async fn a_later_attachment_cannot_use_an_earlier_ones_lease() {
    let mut story = Story::attached().await;
    assert_eq!(story.append(), Err(TurnedAway::NotPrimary { primary: Some(A) }));
    story.says(FromStore::Release(story.epoch));
    assert!(story.has_primary());

    story.cluster.run_for(LEASE / 2, &[A, B, C]);
    story.says(FromStore::Renew(story.epoch));
    story.cluster.run_for(LEASE / 2, &[A, B, C]);
    assert!(!story.has_primary());
}

#[tokio::test]
async fn a_store_cannot_append_in_an_epoch_that_it_was_not_granted() {
    let mut story = Story::granted().await;
    story.cluster.machine(A).store = Some(StoreReport { stands: true, ..StoreReport::default() });
    story.cluster.elect(A, &[A, B, C]);
    assert!(matches!(story.append(), Err(TurnedAway::NotPrimary { .. })));
}

#[tokio::test]
async fn the_lease_lasts_while_it_is_renewed_and_ends_when_it_is_released() {
    let mut story = Story::granted().await;
    for _ in 0..4 {
        story.cluster.run_for(LEASE / 2, &[A, B, C]);
        story.says(FromStore::Renew(story.epoch));
    }
    assert!(story.has_primary());
    story.says(FromStore::Release(story.epoch));
    assert!(!story.has_primary());
}

/// The store's health check goes by this, under a lease of any length.
#[tokio::test]
async fn a_renewal_is_answered_at_once() {
    let mut story = Story::granted().await;
    story.says(FromStore::Renew(story.epoch));
    assert!(story.told().await.contains(&ToStore::Headroom(Headroom::UNLIMITED)));
}

#[tokio::test]
async fn a_store_stands_only_while_it_holds_no_lease() {
    let mut story = Story::granted().await;
    story.says(FromStore::Stand(true));
    assert!(!story.stands());

    story.attached.end_lease(story.epoch);
    story.says(FromStore::Stand(true));
    assert!(story.stands());
    story.says(FromStore::Stand(false));
    assert!(!story.stands());
    assert_eq!(story.attached.report(), Some(REPORT));
}

/// Only the primary of an ID's epoch can say that the ID will never be sequenced.
#[tokio::test]
async fn a_fence_is_answered_by_the_holder_of_its_epoch_or_not_at_all() {
    let mut story = Story::granted().await;
    let (epoch, other) = (story.epoch, story.epoch.next_for(A));
    let mut foreign = story.attached.fence(TxnId { epoch: other, number: 1 }, None);
    let [mut first, mut second] = [1, 2].map(|number| story.attached.fence(TxnId { epoch, number }, None));
    let [ToStore::Fence { question, .. }, ToStore::Fence { .. }] = story.told().await[..] else {
        panic!("the store is asked about its own epoch's two IDs");
    };
    story.says(FromStore::Fenced { question, sequenced_by: Position(7) });
    assert_eq!(first.try_recv(), Ok(Position(7)));

    // Fences whose askers have given up are swept away, and those that are awaited stay.
    (0..2000).for_each(|number| drop(story.attached.fence(TxnId { epoch, number }, None)));
    story.told().await;
    story.attached.end_lease(other);
    assert_eq!(second.try_recv(), Err(oneshot::error::TryRecvError::Empty));
    story.attached.end_lease(epoch);
    story.attached.end_lease(epoch);
    assert_eq!(story.told().await, [ToStore::LeaseEnded { epoch }]);
    for dropped in [&mut foreign, &mut second] {
        assert_eq!(dropped.try_recv(), Err(oneshot::error::TryRecvError::Closed));
    }
}

#[tokio::test]
async fn the_store_hears_of_a_refusal_and_of_a_request_to_hand_over() {
    let mut story = Story::granted().await;
    let (epoch, reason, batch) = (story.epoch, TurnedAway::Overloaded, story.cluster.sequence(A, b""));
    story.attached.turn_away(&batch, reason);
    story.attached.ask_to_hand_over();
    let refusal = ToStore::TurnedAway { epoch, after: Position(0), through: Position(1), reason };
    assert_eq!(story.told().await, [refusal, ToStore::HandOver { epoch }]);
}
