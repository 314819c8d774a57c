//! A database with no data: it follows, reports and renews by itself, and the test does the rest.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use synod_client::{Attachment, Client, Event, Lease, Report, Reporter};
use synod_types::{Batch, BatchBuilder, Epoch, Position, Tip, TurnedAway, TxnId};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::support::*;

/// What an engine has heard of its latest lease.
#[derive(Default)]
pub struct PrimaryTerm {
    pub lease: Option<Lease>,
    pub chosen: Position,
    pub has_ended: bool,
    pub closed_at: Option<Position>,
    /// Each send that added nothing: how many transactions it held, and why.
    pub turned_away: Vec<(u64, TurnedAway)>,
    /// The highest position that the test has sequenced, for answering fences.
    pub sequenced: Position,
    pub fenced: Vec<TxnId>,
}

pub struct Engine {
    pub client: Client,
    pub term: watch::Sender<PrimaryTerm>,
    /// What its subscription has delivered.
    pub applied: Arc<Mutex<Vec<TxnId>>>,
    reporter: Reporter,
    is_frozen: watch::Sender<bool>,
    _tasks: JoinSet<()>,
}

impl Engine {
    pub async fn attach(cluster: &Cluster, member: u8) -> Self {
        let client = cluster.client(member);
        let attachment = eventually("an attachment", async || client.attach().await.ok()).await;
        let (term, applied, is_frozen) =
            (watch::Sender::default(), Arc::default(), watch::Sender::new(false));
        let (reporter, mut tasks) = (attachment.reporter(), JoinSet::new());
        tasks.spawn(follow(client.clone(), Arc::clone(&applied)));
        tasks.spawn(listen(attachment, term.clone(), Arc::clone(&applied), is_frozen.subscribe()));
        Self { client, term, applied, reporter, is_frozen, _tasks: tasks }
    }

    pub fn stand(&self) {
        self.term.send_replace(PrimaryTerm::default());
        self.reporter.stand(true);
    }

    /// Stands, and waits for the lease.
    pub async fn acquire(&self) -> (Lease, Chain) {
        self.stand();
        self.granted().await
    }

    pub async fn granted(&self) -> (Lease, Chain) {
        let lease = self.wait_for("the lease", |term| term.lease.clone()).await;
        let chain = Chain::new(lease.epoch(), lease.tip());
        (lease, chain)
    }

    /// Appends `count` more transactions as one batch, and waits until they are chosen.
    pub async fn commit(&self, lease: &Lease, chain: &mut Chain, count: u64) {
        lease.append(chain.next(count)).unwrap();
        self.wait_until_chosen(chain.end()).await;
    }

    pub async fn wait_until_chosen(&self, position: Position) {
        self.wait_for("a commit", |term| (term.chosen >= position).then_some(())).await;
    }

    /// Sends one batch, and returns why it was turned away.
    pub async fn refusal_of(&self, lease: &Lease, batch: &Batch) -> TurnedAway {
        let earlier = self.term.borrow().turned_away.len();
        lease.append_unordered(batch).unwrap();
        self.wait_for("a refusal", |term| Some(term.turned_away.get(earlier)?.1)).await
    }

    pub async fn wait_for<T>(&self, what: &str, find: impl Fn(&PrimaryTerm) -> Option<T>) -> T {
        let mut term = self.term.subscribe();
        let found = tokio::time::timeout(PATIENCE, term.wait_for(|term| find(term).is_some())).await;
        find(&found.unwrap_or_else(|_| panic!("waited in vain for {what}")).unwrap()).unwrap()
    }

    /// While frozen it neither reads from nor writes to its attachment, which stays open: to the log
    /// node, that is a stopped process.
    pub fn set_frozen(&self, is_frozen: bool) {
        self.is_frozen.send_replace(is_frozen);
    }
}

async fn follow(client: Client, applied: Arc<Mutex<Vec<TxnId>>>) {
    loop {
        let position = Position(applied.lock().len() as u64);
        if let Ok(mut subscription) = client.subscribe(position).await {
            while let Ok(batch) = subscription.next().await {
                let ids: Vec<_> = check(&batch).collect();
                applied.lock().extend(ids);
            }
        }
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

async fn listen(
    mut attachment: Attachment,
    term: watch::Sender<PrimaryTerm>,
    applied: Arc<Mutex<Vec<TxnId>>>,
    mut is_frozen: watch::Receiver<bool>,
) {
    let reporter = attachment.reporter();
    let mut due = tokio::time::interval(attachment.period() / Lease::RENEWALS_PER_PERIOD);
    while is_frozen.wait_for(|is_frozen| !is_frozen).await.is_ok() {
        tokio::select! {
            biased;
            _ = is_frozen.changed() => {}
            _ = due.tick() => {
                reporter.report(Report { applied: Position(applied.lock().len() as u64), ..Report::default() });
                term.borrow().lease.iter().for_each(Lease::renew);
            }
            event = attachment.next() => match event {
                Ok(event) => term.send_modify(|term| term.hear(event)),
                Err(_) => return term.send_modify(|term| term.has_ended = true),
            },
        }
    }
}

impl PrimaryTerm {
    fn hear(&mut self, event: Event) {
        let epoch = self.lease.as_ref().map(Lease::epoch);
        match event {
            Event::Granted(lease) => {
                *self = Self { chosen: lease.tip().position, lease: Some(lease), ..Self::default() }
            }
            Event::Chosen { epoch: its, through, .. } if epoch == Some(its) => self.chosen = through,
            Event::LeaseEnded { epoch: its } if epoch == Some(its) => self.has_ended = true,
            Event::Closed { epoch: its, at } if epoch == Some(its) => self.closed_at = Some(at),
            Event::TurnedAway { after, through, reason, .. } => {
                self.turned_away.push((through.since(after), reason))
            }
            Event::HandOver { .. } => self.lease.iter().for_each(Lease::release),
            Event::Fence(fence) => {
                self.fenced.push(fence.id());
                fence.answer(self.sequenced);
            }
            _ => {}
        }
    }
}

/// One epoch's transactions, numbered from 1, which can be batched in any way and any number of times.
pub struct Chain {
    epoch: Epoch,
    /// The tip before the first transaction, and after each.
    tips: Vec<Tip>,
}

impl Chain {
    pub fn new(epoch: Epoch, after: Tip) -> Self {
        Self { epoch, tips: vec![after] }
    }

    pub fn tip(&self) -> Tip {
        self.tips[self.tips.len() - 1]
    }

    pub fn end(&self) -> Position {
        self.tip().position
    }

    /// Sequences `count` more.
    pub fn next(&mut self, count: u64) -> Batch {
        let mut builder = BatchBuilder::new(self.epoch, self.tip());
        for number in (self.tips.len() as u64..).take(count as usize) {
            self.tips.push(builder.push(number, &payload(TxnId { epoch: self.epoch, number })));
        }
        builder.take().unwrap()
    }

    /// The transactions between two positions, batched anew.
    pub fn again(&self, after: Position, through: Position) -> Batch {
        let [first, last] = [after, through].map(|position| position.since(self.tips[0].position) as usize);
        let mut builder = BatchBuilder::new(self.epoch, self.tips[first]);
        for tip in &self.tips[first + 1..=last] {
            builder.push(tip.id.number, &payload(tip.id));
        }
        builder.take().unwrap()
    }

    /// The IDs up to a position.
    pub fn ids(&self, through: Position) -> Vec<TxnId> {
        self.tips[1..].iter().take_while(|tip| tip.position <= through).map(|tip| tip.id).collect()
    }
}

fn payload(id: TxnId) -> Vec<u8> {
    [id.epoch.0.to_le_bytes(), id.number.to_le_bytes()].as_flattened().repeat(16)
}

/// A batch's IDs, after checking that each came with its own payload.
pub fn check(batch: &Batch) -> impl Iterator<Item = TxnId> {
    batch.txns().inspect(|txn| assert_eq!(txn.payload, payload(txn.id))).map(|txn| txn.id)
}
