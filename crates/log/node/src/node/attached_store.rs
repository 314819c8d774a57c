//! The store that is attached to this log node: its reports, its lease, and what it has been told.
//!
//! This is where a commit's answer starts back: `bring_up_to_date` tells the primary how far its
//! transactions are chosen, and, after a failover, where its epoch was closed. (The runtime does not
//! wait for the latter. It asks all log nodes, in case this one is what failed.)
//!
//! A lease belongs to one attachment. A store that attaches later is another run, so it can neither
//! renew nor append in an earlier one's epoch, even if it knows the number.

use std::collections::HashMap;
use std::time::Duration;

use synod_client::Report;
use synod_client::protocol::{FromStore, ToStore};
use synod_net::Sender;
use synod_paxos::{Core, StoreReport, Time};
use synod_types::{
    Batch, Closing, Epoch, Headroom, Level, Pace, Position, Timestamp, Tip, TurnedAway, TxnId,
};
use tokio::sync::oneshot;

/// A store that leaves this many bytes unread is taken to be frozen. It is then sent no fences,
/// refusals or notices that a later one replaces. A grant, the end of a lease and the closing of an
/// epoch are always sent, since there is at most one of each for every time that the store stands.
const MAX_BACKLOG: usize = 4 << 20;

/// How often a primary is told the cluster's time.
const TELL_TIME_EVERY: Duration = Duration::from_secs(1);

/// An older store would not understand [`ToStore::Rehearse`].
const REHEARSES_FROM: Level = Level(4);

pub struct AttachedStore {
    /// Names this attachment to the connection that carries its batches.
    pub number: u64,
    /// The newest format level that it reads.
    pub reads: Level,
    pub heard_at: Time,
    /// When it was last granted its lease, or renewed it.
    pub renewed_at: Time,
    /// Until when it counts as overloaded, because this node has had to renew for it.
    pub crowded_until: Time,
    sender: Sender,
    report: Option<Report>,
    stands: bool,
    is_rehearsing: bool,
    told_time_at: Time,
    term: Option<PrimaryTerm>,
    fences: HashMap<u64, oneshot::Sender<Position>>,
    fences_sent: u64,
}

/// The store's term as primary, from the grant of a lease until its epoch is closed.
struct PrimaryTerm {
    epoch: Epoch,
    has_ended: bool,
    /// The chosen position and the pace, as last told.
    told: (Position, Option<Pace>),
    /// The headroom, as last told.
    headroom: Option<Headroom>,
}

impl AttachedStore {
    pub fn new(number: u64, reads: Level, sender: Sender, now: Time) -> Self {
        Self {
            number,
            reads,
            heard_at: now,
            renewed_at: now,
            crowded_until: now,
            sender,
            report: None,
            stands: false,
            is_rehearsing: false,
            told_time_at: now,
            term: None,
            fences: HashMap::new(),
            fences_sent: 0,
        }
    }

    pub fn report(&self) -> Option<Report> {
        self.report
    }

    /// The epoch whose lease it holds.
    pub fn lease(&self) -> Option<Epoch> {
        self.term.as_ref().filter(|term| !term.has_ended).map(|term| term.epoch)
    }

    pub fn handle(&mut self, core: &mut Core, now: Time, message: FromStore) {
        self.heard_at = now;
        match message {
            FromStore::Report(report) => {
                self.report = Some(report);
                self.tell_core(core, now);
            }
            FromStore::Stand(stands) => {
                self.stands = stands && self.lease().is_none();
                self.tell_core(core, now);
            }
            // A renewal that comes too late needs no answer, because the store is sent `LeaseEnded`
            // anyway.
            FromStore::Renew(epoch) if self.lease() == Some(epoch) => {
                self.renewed_at = now;
                if core.renew(now, epoch).is_ok() {
                    // It is told the headroom again, and so knows that this node still runs.
                    self.term.iter_mut().for_each(|term| term.headroom = None);
                    self.tell_headroom(core.headroom(now));
                }
            }
            FromStore::Release(epoch) if self.lease() == Some(epoch) => core.release(now, epoch),
            FromStore::Renew(_) | FromStore::Release(_) => {}
            FromStore::Waited(symptom, time) => core.handle_store_delay(now, symptom, time),
            FromStore::Fenced { question, sequenced_by } => {
                self.fences.remove(&question).map(|asker| asker.send(sequenced_by));
            }
        }
    }

    pub fn append(&self, core: &mut Core, now: Time, batch: &Batch) -> Result<(), TurnedAway> {
        match &self.term {
            Some(term) if term.epoch == batch.epoch() => core.append(now, batch.clone()),
            _ => Err(TurnedAway::NotPrimary { primary: core.primary(now).map(|(_, member)| member) }),
        }
    }

    pub fn turn_away(&self, batch: &Batch, reason: TurnedAway) {
        let (after, through) = (batch.after().position, batch.through().position);
        self.send_unless_backlogged(&ToStore::TurnedAway { epoch: batch.epoch(), after, through, reason });
    }

    /// Asks the primary to promise that it will not sequence `id` from now on. The channel closes
    /// unanswered if the store does not hold the lease of that ID's epoch, or is not reading.
    pub fn fence(&mut self, id: TxnId, user: Option<String>) -> oneshot::Receiver<Position> {
        let (answer, answered) = oneshot::channel();
        self.fences_sent += 1;
        if self.lease() == Some(id.epoch)
            && self.send_unless_backlogged(&ToStore::Fence { question: self.fences_sent, id, user })
        {
            // A store need not answer, so the fences whose askers have given up are swept out now and
            // then.
            if self.fences_sent.is_multiple_of(1024) {
                self.fences.retain(|_, asker| !asker.is_closed());
            }
            self.fences.insert(self.fences_sent, answer);
        }
        answered
    }

    pub fn ask_to_hand_over(&self) {
        if let Some(epoch) = self.lease() {
            self.send_unless_backlogged(&ToStore::HandOver { epoch });
        }
    }

    pub(super) fn grant(&mut self, core: &mut Core, now: Time, epoch: Epoch, tip: Tip) {
        // This epoch's record has closed any earlier term, and the store must hear of that first.
        self.bring_up_to_date(core, now);
        self.term = Some(PrimaryTerm { epoch, has_ended: false, told: (tip.position, None), headroom: None });
        (self.stands, self.renewed_at) = (false, now);
        self.tell_core(core, now);
        self.tell_headroom(core.headroom(now));
        self.sender.queue(&ToStore::Granted { epoch, tip });
    }

    /// Tells a primary how much more the log's disks can take, if that has changed.
    pub(super) fn tell_headroom(&mut self, headroom: Headroom) {
        let is_news = self.term.as_ref().is_some_and(|term| term.headroom != Some(headroom));
        if is_news && self.send_unless_backlogged(&ToStore::Headroom(headroom)) {
            self.term.iter_mut().for_each(|term| term.headroom = Some(headroom));
        }
    }

    pub(super) fn tell_to_rehearse(&mut self, is_on: bool) {
        let is_news = is_on != self.is_rehearsing && self.reads >= REHEARSES_FROM;
        if is_news && self.send_unless_backlogged(&ToStore::Rehearse(is_on)) {
            self.is_rehearsing = is_on;
        }
    }

    /// Whether it is the primary, and has not been told the time lately.
    pub(super) fn needs_time(&self, now: Time) -> bool {
        self.lease().is_some() && now >= self.told_time_at + TELL_TIME_EVERY
    }

    /// Tells the store the cluster's time of day, for its commit times.
    pub(super) fn tell_time(&mut self, now: Time, time: Timestamp) {
        self.told_time_at = now;
        self.send_unless_backlogged(&ToStore::Time(time));
    }

    pub(super) fn end_lease(&mut self, epoch: Epoch) {
        if let Some(term) = self.term.as_mut().filter(|term| term.epoch == epoch && !term.has_ended) {
            term.has_ended = true;
            self.fences.clear();
            self.sender.queue(&ToStore::LeaseEnded { epoch });
        }
    }

    /// Tells the store what has become of its transactions, and sends all that is queued.
    pub(super) fn bring_up_to_date(&mut self, core: &Core, now: Time) {
        if let Some(PrimaryTerm { epoch, told, .. }) = self.term {
            let closed = match core.base().closing(epoch) {
                Closing::Open => None,
                Closing::At(position) => Some(position),
                // This node skipped to a base that no longer says where the epoch ended, so it can give
                // no verdict.
                Closing::Forgotten => {
                    self.end_lease(epoch);
                    self.term = None;
                    return self.sender.flush();
                }
            };
            let news = (closed.unwrap_or(core.base().tip.position), core.pace(now));
            if news != told
                && self.send_unless_backlogged(&ToStore::Chosen {
                    epoch,
                    through: news.0,
                    successor_applied: news.1.and_then(Pace::applied),
                    pace: news.1,
                })
            {
                self.term.iter_mut().for_each(|term| term.told = news);
            }
            if let Some(at) = closed {
                self.end_lease(epoch);
                self.term = None;
                self.sender.queue(&ToStore::Closed { epoch, at });
            }
        }
        self.sender.flush();
    }

    fn tell_core(&self, core: &mut Core, now: Time) {
        if let Some(Report { applied, flushed, needed, is_full, .. }) = self.report {
            core.handle_store(
                now,
                Some(StoreReport { stands: self.stands, applied, flushed, needed, is_full }),
            );
        }
    }

    fn send_unless_backlogged(&self, message: &ToStore) -> bool {
        let has_room = self.sender.backlog() < MAX_BACKLOG;
        if has_room {
            self.sender.queue(message);
        }
        has_room
    }
}

#[cfg(test)]
mod tests;
