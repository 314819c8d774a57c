//! Histories on simulated disks and simulated time. What consensus would tell them is set by hand.

use std::collections::BTreeMap;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use parking_lot::Mutex;
use synod_paxos::Retention;
use synod_segments::SimDisk;
use synod_storage::{Options, Storage};
use synod_types::*;

use crate::{ConsensusView, History, Host, Link, Request, Response, Session, Settings};

pub const A: MemberId = MemberId::new(1);
pub const B: MemberId = MemberId::new(2);
pub const C: MemberId = MemberId::new(3);
pub const D: MemberId = MemberId::new(4);

pub const SECOND: Duration = Duration::from_secs(1);

/// The time between two polls. Disk work, a dial and a request each take one.
const STEP: Duration = Duration::from_millis(10);

/// A chosen log, with one transaction in each batch. A transaction's number is its position.
#[derive(Clone)]
pub struct Log {
    founding: Base,
    pub entries: Vec<Entry>,
    /// How many rows the epoch table keeps.
    pub epochs_kept: usize,
}

impl Log {
    /// So many voters, and 30 transactions in the first epoch.
    pub fn of(voters: u8) -> Self {
        let founders = (1..=voters).map(|number| (MemberId::new(number), Addresses::default()));
        let founding = Base::founding(Membership::founding(founders));
        Self { founding, entries: Vec::new(), epochs_kept: Base::EPOCHS_KEPT }.then(Epoch(11), 30)
    }

    /// Opens `epoch`, and adds so many transactions.
    pub fn then(mut self, epoch: Epoch, count: u64) -> Self {
        let mut end = self.base_at(u64::MAX);
        let mut batch = BatchBuilder::new(epoch, end.tip);
        let mut records =
            vec![(end.tip.position, Record::Epoch { previous: end.epoch(), primary: None, nonce: 0 })];
        for _ in 0..count {
            let position = batch.push(batch.tip().position.next().0, &[0; 1000]).position;
            records.push((position, Record::Batch(batch.take().unwrap())));
        }
        for (position, record) in records {
            let entry = Entry { slot: end.slot.next(), epoch, position, record };
            end.advance(&entry);
            self.entries.push(entry);
        }
        self
    }

    /// Adds a founding member that has no vote.
    pub fn with_learner(mut self, id: MemberId) -> Self {
        let learner = Member { id, vote: None, addresses: Addresses::default() };
        self.founding.membership = self.founding.membership.with(learner);
        self
    }

    pub fn base_at(&self, position: u64) -> Base {
        let mut base = self.founding.clone();
        let entries = self.entries.iter().take_while(|entry| entry.position.0 <= position);
        entries.for_each(|entry| base.advance(entry));
        base.forget_epochs(self.epochs_kept, base.tip.position);
        base
    }
}

/// What the nodes share, and what they have been seen to do.
#[derive(Default)]
pub struct World {
    pub now: Duration,
    /// A dial to any other member fails at once.
    pub reachable: BTreeMap<MemberId, History<Machine>>,
    /// A dial to these members is never answered.
    pub frozen: Vec<MemberId>,
    /// How much longer than a step each request takes.
    pub latency: Duration,
    /// Whom [`A`] has dialled.
    pub dials: Vec<MemberId>,
    /// What [`A`] has asked.
    pub requests: Vec<Request>,
    pub damage: u64,
    pub bytes_filled: u64,
}

#[derive(Clone)]
pub struct Machine {
    member: MemberId,
    world: Arc<Mutex<World>>,
}

pub struct Connection(Machine, Session);

impl Link for Connection {
    async fn ask(&mut self, request: Request) -> Option<Response> {
        let Self(machine, session) = self;
        machine.world.lock().requests.extend((machine.member == A).then(|| request.clone()));
        let latency = machine.world.lock().latency;
        machine.sleep(STEP + latency).await;
        session.answer(request).ok()
    }
}

impl Host for Machine {
    type Link = Connection;

    fn now(&self) -> Duration {
        self.world.lock().now
    }

    async fn sleep(&self, time: Duration) {
        let until = self.now().saturating_add(time);
        poll_fn(|_| if self.now() >= until { Poll::Ready(()) } else { Poll::Pending }).await;
    }

    async fn blocking<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.sleep(STEP).await;
        work()
    }

    async fn dial(&self, member: MemberId, _: &str) -> Option<Connection> {
        self.world.lock().dials.extend((self.member == A).then_some(member));
        self.sleep(STEP).await;
        if self.world.lock().frozen.contains(&member) {
            return pending().await;
        }
        Some(Connection(self.clone(), self.world.lock().reachable.get(&member)?.session()))
    }

    fn count_damage(&self) {
        self.world.lock().damage += 1;
    }

    fn count_filled(&self, bytes: u64) {
        self.world.lock().bytes_filled += bytes;
    }
}

pub struct Node {
    pub history: History<Machine>,
    pub disk: SimDisk,
    storage: Storage,
}

impl Node {
    /// Changes what consensus has told it.
    pub fn tell(&self, change: impl FnOnce(&mut ConsensusView)) {
        self.history.0.consensus.send_modify(change);
    }

    /// The stores of a majority have `flushed` so much, and no member needs anything up to `needed`.
    pub fn allow_trimming(&self, flushed: u64, needed: u64) {
        let retention = Retention { flushed: Position(flushed), needed: Position(needed) };
        self.tell(|consensus| (consensus.retention, consensus.in_stores) = (retention, retention.flushed));
    }

    /// The stretches of positions in its files.
    pub fn holds(&self) -> Vec<(u64, u64)> {
        let stretches = self.history.positions(Position(u64::MAX));
        stretches.into_iter().map(|(after, through)| (after.0, through.0)).collect()
    }

    /// What it says of a transaction of a closed epoch, which ended at `last_chance`.
    pub fn outcome(&self, epoch: Epoch, number: u64, last_chance: u64) -> Outcome {
        self.history.outcome(TxnId { epoch, number }, Some(Position(last_chance))).unwrap()
    }

    /// The position after which it tells consensus that it has everything.
    pub fn covers_after(&self) -> Option<u64> {
        self.history.0.state.borrow().coverage.after.map(|after| after.0)
    }

    /// Writes an entry that is not chosen yet.
    pub fn accept(&mut self, entry: &Entry) {
        self.storage.write(&Write::Append(vec![entry.clone()])).unwrap();
        self.storage.sync().unwrap();
    }

    /// Its files come to hold this stretch of `log` too, by a skip if it does not follow on.
    pub fn extend(&mut self, log: &Log, (after, through): (u64, u64)) {
        let files = self.storage.history();
        if after > self.history.0.consensus.borrow().chosen.tip.position.0 {
            self.skip_to(log, after);
        }
        let is_new = |entry: &&Entry| entry.slot > files.chosen() && entry.position.0 <= through;
        for entry in log.entries.iter().filter(is_new) {
            self.accept(entry);
        }
        self.storage.write(&Write::Save(self.durable(log, through))).unwrap();
        self.tell(|consensus| consensus.chosen = log.base_at(through));
    }

    /// Skips to the last entry of `log` that is at `position`.
    pub fn skip_to(&mut self, log: &Log, position: u64) {
        let keep = self.storage.history().chosen();
        self.storage.write(&Write::Skip { keep, durable: self.durable(log, position) }).unwrap();
        self.tell(|consensus| consensus.chosen = log.base_at(position));
    }

    fn durable(&self, log: &Log, position: u64) -> Box<Durable> {
        Box::new(Durable::new(self.history.0.host.member, Incarnation::FOUNDING, log.base_at(position)))
    }
}

pub struct Cluster {
    /// These two are what the next node is given.
    pub log: Log,
    pub settings: Settings,
    pub world: Arc<Mutex<World>>,
    work: Vec<Pin<Box<dyn Future<Output = io::Error>>>>,
}

impl Cluster {
    /// A cluster whose members are all down.
    pub fn new(log: Log) -> Self {
        let settings = Settings {
            retention_minimum: 0,
            retention_budget: u64::MAX,
            disk_reserve: 0,
            outcome_retention: 3600 * SECOND,
            scrub_interval: 3600 * SECOND,
        };
        Self { log, settings, world: Arc::default(), work: Vec::new() }
    }

    /// Brings up a member that holds these stretches of positions, and follows [`B`]. It answers its
    /// peers, but does no work of its own, so its holes stay and it has no outcomes.
    pub fn add(&mut self, member: MemberId, holds: &[(u64, u64)]) -> Node {
        let (disk, founding) = (SimDisk::new(0), self.log.founding.clone());
        let options = Options {
            cluster: ClusterId(1),
            member,
            segment_bytes: 4096,
            generation: synod_types::Generation(0),
        };
        Storage::create(Arc::new(disk.clone()), &options, founding.clone()).unwrap();
        let storage = Storage::open(Arc::new(disk.clone()), &options, Incarnation(2)).unwrap().storage;
        let members = founding.membership.members().iter().map(|member| member.id);
        let peers = members.filter(|&id| id != member).map(|id| (id, String::new())).collect();
        let machine = Machine { member, world: self.world.clone() };
        let history = History::open(machine, self.settings, storage.history()).unwrap();
        history.0.has_joined.store(true, Relaxed);
        self.world.lock().reachable.insert(member, history.clone());

        let mut node = Node { history, disk, storage };
        node.tell(|consensus| {
            *consensus =
                ConsensusView { chosen: founding, leader: Some(B), peers, ..ConsensusView::default() }
        });
        holds.iter().for_each(|&stretch| node.extend(&self.log, stretch));
        node
    }

    /// Brings up a member that also does its background work.
    pub fn start(&mut self, member: MemberId, holds: &[(u64, u64)]) -> Node {
        let node = self.add(member, holds);
        self.work.push(Box::pin(node.history.clone().run()));
        node
    }

    /// Opens a member's history afresh, and begins its background work. No other member may have any.
    pub fn restart(&mut self, node: &mut Node) {
        let (machine, consensus) = (node.history.0.host.clone(), node.history.0.consensus.borrow().clone());
        node.history = History::open(machine.clone(), self.settings, node.storage.history()).unwrap();
        node.history.0.has_joined.store(true, Relaxed);
        node.tell(|view| *view = consensus);
        self.world.lock().reachable.insert(machine.member, node.history.clone());
        self.work = vec![Box::pin(node.history.clone().run())];
    }

    /// Lets time pass until `future` is done, or for `limit`.
    pub fn within<T>(&mut self, limit: Duration, future: impl Future<Output = T>) -> Option<T> {
        let (mut future, context) = (pin!(future), &mut Context::from_waker(Waker::noop()));
        for _ in 0..limit.as_millis() / STEP.as_millis() {
            self.world.lock().now += STEP;
            for work in &mut self.work {
                assert!(work.as_mut().poll(context).is_pending(), "a disk has failed");
            }
            if let Poll::Ready(done) = future.as_mut().poll(context) {
                return Some(done);
            }
        }
        None
    }

    pub fn run_for(&mut self, time: Duration) {
        self.within(time, pending::<()>());
    }

    /// Whom [`A`] has dialled since the last call.
    pub fn take_dials(&self) -> Vec<MemberId> {
        std::mem::take(&mut self.world.lock().dials)
    }

    /// What [`A`] has asked since the last call.
    pub fn take_requests(&self) -> Vec<Request> {
        std::mem::take(&mut self.world.lock().requests)
    }
}
