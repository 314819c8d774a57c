//! A database's attachment to its own log node, through which it reports its progress, stands for primary and
//! hears about its lease and its commits.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use synod_net::{BusyPoll, Receiver, Sender};
use synod_types::{CommitClock, Epoch, Headroom, Level, Pace, Position, Symptom, TurnedAway, TxnId};
use tokio::sync::watch;

use crate::protocol::{Call, FromStore, ToStore};
use crate::{Client, Error, Lease, ProcessId, Report};

/// Reports and renewals are dropped beyond this backlog: the log node has stopped reading, and
/// later ones say more than these would.
const MAX_CONTROL_BACKLOG: usize = 64 << 10;

/// The timeout of the control connection. The log node is near and always reads it, so this need only
/// leave room for lost packets.
const USER_TIMEOUT: Duration = Duration::from_secs(2);

/// What the log node tells its database.
///
/// For each epoch the order is: `Granted`, then perhaps `HandOver`, then `LeaseEnded`, then
/// `Closed`. `Chosen` may come at any time between the first and the last. `Closed` never comes if
/// the epoch is [forgotten](Error::Forgotten) by the time that the log node learns of a later one.
#[derive(Debug)]
pub enum Event {
    /// This database is the primary, and no longer [stands](Reporter::stand).
    Granted(Lease),
    /// Everything up to a position is committed. Also sent when only `pace` has changed.
    Chosen {
        /// The lease's epoch.
        epoch: Epoch,
        /// The last position chosen.
        through: Position,
        /// It is set while no replica keeps up. Write more slowly than the best one applies, or a failover will have
        /// to wait ever longer for it.
        pace: Option<Pace>,
    },
    /// The log did not take a batch. That does not decide the outcome of its transactions: wait for `Closed`.
    TurnedAway {
        /// The batch's epoch.
        epoch: Epoch,
        /// The position before its first transaction.
        after: Position,
        /// The position of its last.
        through: Position,
        /// Why the log did not take it.
        reason: TurnedAway,
    },
    /// Somebody wants to know the outcome of a transaction of the open epoch.
    Fence(Fence),
    /// A switchover has begun. Sequence nothing more, wait until everything is chosen, and then call
    /// [`Lease::release`].
    HandOver {
        /// The lease's epoch.
        epoch: Epoch,
    },
    /// The lease has expired or was released, and cannot be renewed. The outcome of transactions that are not
    /// yet chosen is unknown until `Closed`.
    LeaseEnded {
        /// The lease's epoch.
        epoch: Epoch,
    },
    /// The epoch is closed. Its transactions up to `at` are committed, and all the others are refused.
    Closed {
        /// The lease's epoch.
        epoch: Epoch,
        /// Its last position.
        at: Position,
    },
}

/// A demand to make sure that one transaction ID is not sequenced from now on.
///
/// If it is left unanswered, whoever asked for the outcome hears "pending" until the transaction is chosen or
/// the epoch closes.
#[derive(Debug)]
pub struct Fence {
    question: u64,
    id: TxnId,
    user: Option<String>,
    reporter: Reporter,
}

impl Fence {
    /// The ID in question. It may be one that has not been handed out yet.
    pub fn id(&self) -> TxnId {
        self.id
    }

    /// The database's user who asks, or `None` for an administrator. If the transaction is still open
    /// and belongs to another user, leave the fence unanswered.
    pub fn user(&self) -> Option<&str> {
        self.user.as_deref()
    }

    /// Promises that the ID either has a position of at most `sequenced_by`, or never will have
    /// one. The last position sequenced so far is always right.
    pub fn answer(self, sequenced_by: Position) {
        self.reporter.tell(FromStore::Fenced { question: self.question, sequenced_by });
    }
}

/// A database's connection to its own log node, which accepts only one at a time.
///
/// When it is dropped, or its process dies, any lease is released at once. It never reconnects:
/// after an error the lease is gone, so rejoin and attach again.
pub struct Attachment {
    events: Receiver,
    links: Arc<Links>,
    period: Duration,
    headroom: Headroom,
    clock: CommitClock,
    heard_at: Instant,
    /// The last position that the log node has said to be chosen.
    chosen: Position,
    busy_poll: BusyPoll,
}

pub(crate) struct Links {
    control: Sender,
    pub appends: Sender,
    /// The last position that has been sent on `appends`.
    pub sent: AtomicU64,
    is_rehearsing: watch::Sender<bool>,
}

/// Sends reports for an [`Attachment`] from any thread, without waiting. It does nothing once the attachment
/// has been dropped.
#[derive(Clone, Debug)]
pub struct Reporter(pub(crate) Weak<Links>);

impl Client {
    /// Attaches as this log node's database. That takes the credentials of the node's own member.
    pub async fn attach(&self) -> Result<Attachment, Error> {
        let call = Call::Attach { reads: Some(Level::NEWEST), process: ProcessId::own() };
        let mut control = self.0.endpoint.dial(call, Some(USER_TIMEOUT)).await?;
        let (attachment, period) = match control.receiver.recv().await? {
            ToStore::Attached { attachment, lease } => (attachment, lease),
            ToStore::AlreadyAttached => return Err(Error::AlreadyAttached),
            ToStore::Contradicted => return Err(Error::Contradicted),
            _ => return Err(Error::unexpected_answer()),
        };
        let appends = self.0.endpoint.dial(Call::Append { attachment }, None).await?;
        let links = Arc::new(Links {
            control: control.sender,
            appends: appends.sender,
            sent: AtomicU64::new(0),
            is_rehearsing: watch::Sender::new(false),
        });
        Ok(Attachment {
            events: control.receiver,
            links,
            period,
            headroom: Headroom::UNLIMITED,
            clock: CommitClock::default(),
            heard_at: Instant::now(),
            chosen: Position(0),
            busy_poll: BusyPoll::default(),
        })
    }
}

impl Attachment {
    /// The lease period.
    pub fn period(&self) -> Duration {
        self.period
    }

    /// How much more the log's disks can take, as of the last event read. A primary should slow
    /// down as this shrinks and refuse writes once it is used up, or the log nodes will stop.
    pub fn headroom(&self) -> Headroom {
        self.headroom
    }

    /// The clock for commit times, as of the last event read. It is set before a lease is granted, and again
    /// every second while that is held.
    pub fn clock(&self) -> CommitClock {
        self.clock
    }

    /// When the log node's last message was read. It answers each renewal that counts.
    pub fn heard_at(&self) -> Instant {
        self.heard_at
    }

    /// A handle for reporting and standing.
    pub fn reporter(&self) -> Reporter {
        Reporter(Arc::downgrade(&self.links))
    }

    /// Stands for primary and waits for the lease, sending `report` regularly meanwhile. Other events are
    /// discarded, so wait until any earlier lease is [closed](Event::Closed) before calling this. If the call
    /// is cancelled, the database still stands.
    pub async fn acquire(&mut self, mut report: impl FnMut() -> Report) -> Result<Lease, Error> {
        let reporter = self.reporter();
        let mut due = tokio::time::interval(self.period / Reporter::REPORTS_PER_PERIOD);
        reporter.report(report());
        reporter.stand(true);
        loop {
            tokio::select! {
                _ = due.tick() => reporter.report(report()),
                event = self.next() => if let Event::Granted(lease) = event? {
                    return Ok(lease);
                },
            }
        }
    }

    /// The next event, read straight from the socket. Keep calling it. Safe to cancel.
    ///
    /// While rounds come back to back it [polls](BusyPoll) instead of sleeping, which helps only on a
    /// single-threaded runtime.
    pub async fn next(&mut self) -> Result<Event, Error> {
        loop {
            let message = tokio::select! {
                biased;
                message = self.events.recv() => message?,
                never = self.busy_poll.window().keep_awake() => match never {},
            };
            if let Some(event) = self.event_of(message)? {
                return Ok(event);
            }
        }
    }

    /// The next event, if it has arrived already.
    pub fn try_next(&mut self) -> Result<Option<Event>, Error> {
        while let Some(message) = self.events.try_recv()? {
            if let Some(event) = self.event_of(message)? {
                return Ok(Some(event));
            }
        }
        Ok(None)
    }

    fn event_of(&mut self, message: ToStore) -> Result<Option<Event>, Error> {
        self.heard_at = Instant::now();
        Ok(Some(match message {
            ToStore::Headroom(headroom) => {
                self.headroom = headroom;
                return Ok(None);
            }
            ToStore::Rehearse(is_on) => {
                self.links.is_rehearsing.send_replace(is_on);
                return Ok(None);
            }
            ToStore::Time(time) => {
                self.clock = CommitClock::agreeing_with(time);
                return Ok(None);
            }
            ToStore::Granted { epoch, tip } => Event::Granted(Lease::new(self.reporter(), epoch, tip)),
            ToStore::Chosen { epoch, through, pace, .. } => {
                if std::mem::replace(&mut self.chosen, through) < through {
                    self.busy_poll.note_round(Instant::now(), self.links.sent.load(Relaxed) > through.0);
                }
                Event::Chosen { epoch, through, pace }
            }
            ToStore::TurnedAway { epoch, after, through, reason } => {
                Event::TurnedAway { epoch, after, through, reason }
            }
            ToStore::Fence { question, id, user } => {
                Event::Fence(Fence { question, id, user, reporter: self.reporter() })
            }
            ToStore::HandOver { epoch } => Event::HandOver { epoch },
            ToStore::LeaseEnded { epoch } => Event::LeaseEnded { epoch },
            ToStore::Closed { epoch, at } => Event::Closed { epoch, at },
            ToStore::Attached { .. } | ToStore::AlreadyAttached | ToStore::Contradicted => {
                return Err(Error::unexpected_answer());
            }
        }))
    }
}

impl Reporter {
    /// The least number of times in each lease period to call [`report`](Self::report), even when
    /// nothing changes.
    pub const REPORTS_PER_PERIOD: u32 = 5;

    /// Tells the log node how far this database has got. One that falls silent is not elected.
    pub fn report(&self, report: Report) {
        self.tell_if_heard(FromStore::Report(report));
    }

    /// Says that this database has waited so long for its [CPU](Symptom::Cpu) or its
    /// [disk](Symptom::StoreDisk), whether or not the wait is over. A primary that does so most of the time is
    /// asked to hand over, if its peers do not. So report only waits that a replica would have too.
    pub fn waited(&self, symptom: Symptom, time: Duration) {
        self.tell_if_heard(FromStore::Waited(symptom, time));
    }

    /// Whether the primary is starved of CPU, as of the last event read. This database should then keep a core partly busy
    /// and report its [waits](Self::waited), so that it is handed the lease only if it would do better.
    pub fn is_rehearsing(&self) -> bool {
        self.0.upgrade().is_some_and(|links| *links.is_rehearsing.borrow())
    }

    /// Returns once that is so. If the attachment is dropped, it never does.
    pub async fn until_rehearsing(&self) {
        let flag = self.0.upgrade().map(|links| links.is_rehearsing.subscribe());
        if let Some(mut flag) = flag
            && flag.wait_for(|is_on| *is_on).await.is_ok()
        {
            return;
        }
        std::future::pending().await
    }

    /// Offers this database as the next primary, or withdraws the offer. A grant uses the offer up, so
    /// stand again after rejoining. A grant may already be on its way when the offer is withdrawn;
    /// release the lease in that case.
    pub fn stand(&self, stands: bool) {
        self.tell(FromStore::Stand(stands));
    }

    pub(crate) fn tell(&self, message: FromStore) {
        if let Some(links) = self.0.upgrade() {
            links.control.post(&message);
        }
    }

    pub(crate) fn tell_if_heard(&self, message: FromStore) {
        if let Some(links) = self.0.upgrade().filter(|links| links.control.backlog() < MAX_CONTROL_BACKLOG) {
            links.control.post(&message);
        }
    }
}
