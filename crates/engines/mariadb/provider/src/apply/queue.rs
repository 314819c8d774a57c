//! Chosen transactions that wait for an applier.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use synod_mariadb_record::{self as record, Draft, Record};
use synod_runtime::Fault;
use synod_types::{Batch, Position, Tip};
use tokio::sync::Notify;
use wsrep::Flags;

use crate::apply::regrouping::{Place, Window};
use crate::commit::order::Order;
use crate::park::RECHECK_PERIOD;
use crate::schema::outcome::Ending;

/// The subscription waits while this much is queued. It is a few tenths of a second of payments, which is also what
/// a server that shuts down still applies.
const MAX_BYTES: usize = 8 << 20;

/// Consecutive write sets are applied as one transaction, up to these limits. That saves their commits, and the
/// hand-over of the commit order between them.
const MAX_MERGED: usize = 64;
const MAX_MERGED_BYTES: usize = 256 << 10;

/// A small job costs far more for each write set. So after a job of this many, which no lone client causes, the next is
/// *gathered*: it waits until it is full, or for this long.
const BUSY_JOB: usize = 4;
const GATHERING: Duration = Duration::from_millis(2);

/// A record that has been checked.
#[derive(Clone)]
pub struct Entry {
    /// The position before it. Only in a replay may one entry stand for several.
    pub after: Position,
    pub tip: Tip,
    pub payload: Bytes,
    /// What it said, if it is a result that an operator has voided.
    pub overruled: Option<Ending>,
}

impl Entry {
    /// The transactions of `batch` that follow `known`. Those that are void only store their position.
    pub fn all_after(
        known: Tip,
        batch: &Batch,
        is_void: impl Fn(Position) -> bool,
    ) -> Result<Vec<Self>, Fault> {
        let (old, new) = batch.split(known.position);
        let meets_at = old.map_or(batch.after(), |old| old.through());
        if meets_at.position >= known.position && !meets_at.is_same_chain(known) {
            return Err(Fault::Diverged(format!(
                "the log does not continue them at position {}",
                known.position
            )));
        }
        let Some(new) = new else { return Ok(Vec::new()) };
        let (mut entries, mut tip) = (Vec::new(), new.after());
        for txn in new.txns() {
            tip = tip.then(txn.id, txn.time, txn.payload);
            if is_void(txn.position) {
                // The result of no schema change is the one kind of record that changes nothing.
                let nothing = Bytes::copy_from_slice(Draft::default().schema_result(Position(0), 0, false));
                let said =
                    Record::decode(txn.payload).ok().and_then(|it| ending_of(txn.position.previous(), it));
                entries.push(Self { overruled: said, ..Self::new(tip, nothing) });
                continue;
            }
            Record::decode(txn.payload).map_err(|error| match error {
                record::Error::Foreign => {
                    Fault::Incompatible(format!("{error}: is `engine` the same everywhere?"))
                }
                _ => Fault::Incompatible(error.to_string()),
            })?;
            entries.push(Self::new(tip, new.body().slice_ref(txn.payload)));
        }
        Ok(entries)
    }

    fn new(tip: Tip, payload: Bytes) -> Self {
        Self { after: tip.position.previous(), tip, payload, overruled: None }
    }

    pub fn record(&self) -> Record<'_> {
        Record::decode(&self.payload).expect("it was checked before it was queued")
    }

    pub fn is_plain(&self) -> bool {
        matches!(self.record(), Record::WriteSet { flags, .. } if flags == Flags::PLAIN.0)
    }

    fn is_schema_change(&self) -> bool {
        matches!(self.record(), Record::SchemaChange { .. })
    }
}

/// How the schema change at `position` has ended, if `record` is its result.
fn ending_of(position: Position, record: Record<'_>) -> Option<Ending> {
    match record {
        Record::SchemaResult { change, error, is_void, digest, .. } if change == position => {
            Some(Ending { error, is_void, digest })
        }
        _ => None,
    }
}

/// What one applier is to commit next: one record, or consecutive write sets.
pub struct Job {
    pub entries: Vec<Entry>,
    /// For a schema change, how it ended on the primary, if that is known.
    pub ending: Option<Ending>,
    /// What its result said, if an operator has voided that.
    pub overruled: Option<Ending>,
    /// The configured users that its result has, if any.
    pub users: Vec<u8>,
    /// Whether another epoch's record follows it.
    pub ends_epoch: bool,
    /// It may begin only when all before it has been committed.
    pub is_apart: bool,
    /// Is `None` unless its rows may be regrouped.
    pub place: Option<Place>,
}

pub struct Queue {
    state: Mutex<State>,
    has_work: Condvar,
    has_room: Notify,
}

struct State {
    entries: VecDeque<Entry>,
    bytes: usize,
    /// The last chosen transaction that an applier or a session has been given.
    tip: Tip,
    /// Up to here, transactions are applied one at a time.
    apart_through: Position,
    /// The schema change that a session of this member runs, or is about to. Appliers stop before it.
    own_change: Option<Position>,
    /// The last schema change that was [released](Queue::release_change), until an applier has it.
    released: Option<Position>,
    window: Window,
    gather_until: Instant,
    is_closed: bool,
}

impl Queue {
    pub fn new(tip: Tip) -> Self {
        let state = State {
            entries: VecDeque::new(),
            bytes: 0,
            tip,
            apart_through: Position(0),
            own_change: None,
            released: None,
            window: Window::default(),
            gather_until: Instant::now(),
            is_closed: false,
        };
        Self { state: Mutex::new(state), has_work: Condvar::new(), has_room: Notify::new() }
    }

    pub fn bytes(&self) -> usize {
        self.state.lock().bytes
    }

    /// The last record that it was given.
    pub fn tip(&self) -> Tip {
        self.state.lock().tip
    }

    pub async fn wait_for_room(&self) {
        while self.bytes() > MAX_BYTES {
            self.has_room.notified().await;
        }
    }

    /// Queues what is new in `batch`. Returns the position of its last transaction, if that is a schema change.
    pub fn add(&self, batch: &Batch) -> Result<Option<Position>, Fault> {
        let known = self.state.lock().tip;
        let entries = Entry::all_after(known, batch, |_| false)?;
        let schema_change = entries.last().filter(|it| it.is_schema_change()).map(|it| it.tip.position);
        self.push(entries);
        Ok(schema_change)
    }

    /// Queues a batch of void transactions, unless it has them.
    pub fn add_void(&self, batch: &Batch) -> Result<(), Fault> {
        let known = self.state.lock().tip;
        self.push(Entry::all_after(known, batch, |_| true)?);
        Ok(())
    }

    /// Has the transactions up to `position` applied one at a time.
    pub fn keep_apart_through(&self, position: Position) {
        let mut state = self.state.lock();
        state.apart_through = state.apart_through.max(position);
    }

    /// Queues entries that continue it.
    pub fn push(&self, entries: impl IntoIterator<Item = Entry>) {
        let mut state = self.state.lock();
        // An applier has heard of those that were there, and comes back when the time is up.
        let is_known = !state.entries.is_empty();
        entries.into_iter().for_each(|entry| state.push(entry));
        if !(is_known && state.is_gathering()) {
            self.has_work.notify_one();
        }
    }

    /// Notes chosen transactions of this member's own. Sessions commit those that have no payload here. A schema change
    /// has one, but is its session's until [`Queue::end_own_change`].
    pub fn add_own(&self, chosen: impl Iterator<Item = (Tip, Option<Bytes>)>) {
        let mut state = self.state.lock();
        for (tip, payload) in chosen {
            state.tip = tip;
            if let Some(payload) = payload {
                let entry = Entry::new(tip, payload);
                if entry.is_schema_change() {
                    state.own_change = Some(tip.position);
                }
                state.push(entry);
                self.has_work.notify_one();
            }
        }
    }

    /// The session is done with the schema change at `position`. Unless it `has_run` it, that is now an applier's job.
    pub fn end_own_change(&self, position: Position, has_run: bool) {
        let mut state = self.state.lock();
        state.own_change = None;
        // A closed queue has dropped it already.
        if has_run && state.entries.front().is_some_and(|first| first.tip.position == position) {
            state.pop(1);
        }
        self.has_work.notify_one();
        self.has_room.notify_one();
    }

    /// Gives the schema change at `position` to an applier, though nothing follows it.
    pub fn release_change(&self, position: Position) {
        self.state.lock().released = Some(position);
        self.has_work.notify_one();
    }

    /// A hold has ended, for which an applier may be waiting.
    pub fn wake(&self) {
        let _state = self.state.lock();
        self.has_work.notify_one();
    }

    /// The schema change that is all that is queued, unless this member is running it.
    pub fn lone_change(&self) -> Option<Tip> {
        let state = self.state.lock();
        let is_alone = state.entries.len() == 1 && state.own_change.or(state.released).is_none();
        state.entries.front().filter(|it| is_alone && it.is_schema_change()).map(|it| it.tip)
    }

    /// Waits for a job and claims its positions. Returns `None` once the queue is closed and empty.
    ///
    /// A schema change is given out only when something follows it. So it runs on the primary first, with its sender's
    /// rights.
    pub fn take(&self, order: &Order) -> Option<Job> {
        let mut state = self.state.lock();
        loop {
            let Some(first) = state.entries.front() else {
                if state.is_closed {
                    return None;
                }
                self.has_work.wait(&mut state);
                continue;
            };
            if state.is_gathering() {
                let until = state.gather_until;
                self.has_work.wait_until(&mut state, until);
                continue;
            }
            let position = first.after.next();
            let is_last_change =
                first.is_schema_change() && state.entries.len() == 1 && state.released != Some(position);
            let is_early = state.own_change == Some(position) || is_last_change;
            let last = state.entries[state.mergeable() - 1].tip.position;
            match (!is_early).then(|| order.try_claim(position, last)).flatten() {
                None => drop(self.has_work.wait_for(&mut state, RECHECK_PERIOD)),
                Some(last) => {
                    let count = state.entries.iter().take_while(|entry| entry.tip.position <= last).count();
                    let mut job = state.pop(count);
                    state.released = None;
                    if count >= BUSY_JOB {
                        state.gather_until = Instant::now() + GATHERING;
                    }
                    let first = &job.entries[0];
                    if first.is_plain() && !job.is_apart && first.payload.len() <= MAX_MERGED_BYTES {
                        job.place = Some(state.window.add(first.after, last, order.position()));
                    }
                    if !state.entries.is_empty() {
                        self.has_work.notify_one();
                    }
                    self.has_room.notify_one();
                    return Some(job);
                }
            }
        }
    }

    /// Lets the appliers finish. They begin no further schema change, since that could take hours.
    pub fn close(&self) {
        let mut state = self.state.lock();
        let kept = state.entries.iter().take_while(|entry| !entry.is_schema_change()).count();
        state.entries.truncate(kept);
        state.is_closed = true;
        self.has_work.notify_all();
    }

    /// Drops what no applier has begun, which the log still has. Returns whether there was any.
    pub fn clear(&self) -> bool {
        let dropped = std::mem::take(&mut self.state.lock().entries);
        self.has_work.notify_all();
        !dropped.is_empty()
    }
}

impl State {
    fn push(&mut self, entry: Entry) {
        (self.tip, self.bytes) = (entry.tip, self.bytes + entry.payload.len());
        self.entries.push_back(entry);
    }

    fn is_gathering(&self) -> bool {
        self.entries.len() < MAX_MERGED && Instant::now() < self.gather_until
    }

    /// How many entries the next job can have.
    fn mergeable(&self) -> usize {
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            bytes += entry.payload.len();
            entry.tip.position > self.apart_through && entry.is_plain() && bytes <= MAX_MERGED_BYTES
        };
        self.entries.iter().take(MAX_MERGED).take_while(fits).count().max(1)
    }

    fn pop(&mut self, count: usize) -> Job {
        let entries: Vec<Entry> = self.entries.drain(..count).collect();
        self.bytes -= entries.iter().map(|entry| entry.payload.len()).sum::<usize>();
        let ending = self.entries.front().and_then(|next| ending_of(entries[0].tip.position, next.record()));
        let overruled = self.entries.front().and_then(|next| next.overruled);
        let is_apart = entries[0].tip.position <= self.apart_through;
        let ends_epoch =
            self.entries.front().is_some_and(|next| next.tip.id.epoch != entries[0].tip.id.epoch);
        let users = match ending.and(self.entries.front()).map(Entry::record) {
            Some(Record::SchemaResult { users, .. }) => users.to_vec(),
            _ => Vec::new(),
        };
        Job { entries, ending, overruled, users, ends_epoch, is_apart, place: None }
    }
}

#[cfg(test)]
mod tests {
    use synod_types::{BatchBuilder, Epoch};

    use super::*;

    /// A batch with a write set for each `w`, a schema change for `c`, and its result for `r`.
    fn batch(kinds: &str) -> Batch {
        let mut builder = BatchBuilder::new(Epoch(11), Tip::default());
        for (number, kind) in (1..).zip(kinds.chars()) {
            let mut draft = Draft::default();
            let payload = match kind {
                'w' => draft.write_set(Position(0), Flags::PLAIN.0),
                'c' => draft.provisional_change(Flags::SCHEMA_CHANGE.0),
                _ => draft.schema_result(Position(number - 1), 1050, false),
            };
            builder.push(number, payload);
        }
        builder.take().unwrap()
    }

    #[test]
    fn write_sets_merge_up_to_a_schema_change_and_nothing_is_queued_twice() {
        let (queue, order) = (Queue::new(Tip::default()), Order::new(Tip::default()));
        assert_eq!(queue.add(&batch("wwwc")), Ok(Some(Position(4))));
        assert_eq!(queue.add(&batch("ww")), Ok(None));
        assert_eq!(queue.add(&batch("wwwcrww")), Ok(None));
        order.note_chosen(Position(7));
        let next =
            || queue.take(&order).map(|job| (job.entries.len(), job.ending.map(|it| it.error))).unwrap();
        assert_eq!([next(), next(), next(), next()], [(3, None), (1, Some(1050)), (1, None), (2, None)]);
    }

    #[test]
    fn a_job_is_gathered_only_after_a_busy_one_and_never_for_ever() {
        let (queue, order) = (Queue::new(Tip::default()), Order::new(Tip::default()));
        order.note_chosen(Position(u64::MAX));
        let mut kinds = String::new();
        let mut job_of = |count: usize| {
            kinds += &"w".repeat(count);
            queue.add(&batch(&kinds)).unwrap();
            assert_eq!(queue.take(&order).unwrap().entries.len(), count);
        };
        job_of(BUSY_JOB - 1);
        assert!(!queue.state.lock().is_gathering());
        let began = Instant::now();
        job_of(BUSY_JOB);
        job_of(1);
        assert!(began.elapsed() >= GATHERING);
        queue.state.lock().gather_until = began + Duration::from_secs(1 << 30);
        job_of(MAX_MERGED);
    }

    #[test]
    fn a_batch_from_another_history_is_a_divergence() {
        let queue = Queue::new(batch("ww").through());
        assert!(matches!(queue.add(&batch("wcr")), Err(Fault::Diverged(_))));
        assert!(matches!(queue.add(&batch("wwww").split(Position(3)).1.unwrap()), Err(Fault::Diverged(_))));
    }
}
