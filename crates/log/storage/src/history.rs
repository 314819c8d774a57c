//! The chosen entries on disk: read by slot or position, filled, scrubbed and trimmed.
//!
//! No entry is returned unless it passes its record's checksum, its batch's running checksum and
//! the epoch table. One that fails becomes a hole. Nothing here makes the writer wait for I/O.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use synod_segments::{Folder, Found, Patch, Reader, Seek, SegmentInfo, Segments, Space, Span};
use synod_types::{Base, ClusterId, Entry, Epoch, Position, Slot};

use crate::Outcomes;
use crate::point::{self, FOUNDING, span_of};

/// A handle on the chosen entries. Clones share them.
#[derive(Clone)]
pub struct HistoryFiles(Arc<Shared>);

struct Shared {
    folder: Arc<dyn Folder>,
    cluster: ClusterId,
    segments: Segments,
    /// The saved base's slot. Entries after it are needed for a restart, and so are never trimmed.
    saved: AtomicU64,
    chosen: AtomicU64,
    /// An epoch is added here before `chosen` covers its slots, so a reader must load `chosen` first.
    epochs: Mutex<Arc<Epochs>>,
}

/// Where each epoch of the chosen log starts, as far back as the saved base remembers.
#[derive(Clone, Default)]
struct Epochs(Vec<(Slot, Epoch)>);

impl Epochs {
    /// Whether `entry` is the one that was chosen in its slot. The caller knows that the slot is chosen.
    ///
    /// If the slot is older than the table, all that can be checked is that the entry's epoch is older too.
    /// It was checked in full when it was first written, here or on a peer. But a forced recovery may have given
    /// it up since, so what comes from a peer must pass [`HistoryFiles::keep_shared`] too.
    fn fits(&self, entry: &Entry) -> bool {
        self.at(entry.slot).map_or_else(|oldest| entry.epoch < oldest, |epoch| entry.epoch == epoch)
    }

    /// Answers the same question as [`Base::shares_chosen`], from this copy of the table.
    fn shares_chosen(&self, slot: Slot, epoch: Epoch) -> bool {
        self.at(slot)
            .map_or_else(|oldest| epoch < oldest && !oldest.is_forced_since(epoch), |own| own == epoch)
    }

    /// Returns the epoch of a slot. If the table no longer reaches back that far, the error is the oldest
    /// epoch that it still has.
    fn at(&self, slot: Slot) -> Result<Epoch, Epoch> {
        let started = self.0.partition_point(|&(start, _)| start <= slot);
        match (self.0[..started].last(), self.0.first()) {
            (Some(&(_, epoch)), _) => Ok(epoch),
            (None, Some(&(_, oldest))) if slot > Base::FOUNDING_SLOT => Err(oldest),
            (None, _) => Ok(Epoch(0)),
        }
    }
}

impl HistoryFiles {
    pub(crate) fn new(folder: Arc<dyn Folder>, cluster: ClusterId, segments: Segments, base: &Base) -> Self {
        let (saved, chosen, epochs) = Default::default();
        let history = Self(Arc::new(Shared { folder, cluster, segments, saved, chosen, epochs }));
        history.restart_from(base);
        history
    }

    /// Restarts history from `base`, after an opening or a skip. The base must already be saved.
    pub(crate) fn restart_from(&self, base: &Base) {
        let starts = base.epochs.iter().map(|start| (start.slot, start.epoch));
        *self.0.epochs.lock() = Arc::new(Epochs(starts.collect()));
        self.extend_to(base.slot, []);
        self.set_saved(base);
    }

    /// Extends history to the slot `chosen`. `epochs` are the epoch records among the new slots.
    pub(crate) fn extend_to(&self, chosen: Slot, epochs: impl IntoIterator<Item = (Slot, Epoch)>) {
        for start in epochs {
            Arc::make_mut(&mut self.0.epochs.lock()).0.push(start);
        }
        self.0.chosen.fetch_max(chosen.0, Ordering::Release);
    }

    pub(crate) fn set_saved(&self, base: &Base) {
        self.0.saved.store(base.slot.0, Ordering::Release);
        if let Some(oldest) = base.horizon() {
            Arc::make_mut(&mut self.0.epochs.lock()).0.retain(|&(start, _)| start >= oldest.slot);
        }
    }

    fn epochs(&self) -> Arc<Epochs> {
        self.0.epochs.lock().clone()
    }

    /// Opens the outcomes that are kept in the same folder. Call it once.
    pub fn open_outcomes(&self) -> io::Result<Outcomes> {
        Outcomes::open(self.0.folder.clone(), self.0.cluster, self.clone())
    }

    /// Whether the entry that `epoch` wrote in `slot` is part of this node's history, even if its file is
    /// missing.
    pub fn includes(&self, slot: Slot, epoch: Epoch) -> bool {
        slot <= self.chosen() && self.epochs().shares_chosen(slot, epoch)
    }

    /// Cuts `entries`, which come from a peer, at the first that is not sure to be part of this node's history.
    /// `peer` is that peer's [last chosen entry](Self::last_chosen), as of when it read them or later.
    ///
    /// The epoch table settles this, except for an entry that is older than both the table and a forced recovery.
    /// Such an entry is ours if all that the peer has chosen is: either the peer has followed every recovery
    /// that this node has, or its last chosen entry is in this history.
    pub fn keep_shared(&self, entries: &mut Vec<Entry>, peer: (Slot, Epoch)) {
        let (chosen, epochs) = (self.chosen(), self.epochs());
        let includes = |(slot, epoch)| slot <= chosen && epochs.shares_chosen(slot, epoch);
        let newest = epochs.0.last().map_or(Epoch(0), |&(_, epoch)| epoch);
        let is_peer_ours = !newest.is_forced_since(peer.1) || includes(peer);
        let is_ours = |entry: &&Entry| {
            includes((entry.slot, entry.epoch))
                || (is_peer_ours && entry.slot <= chosen && epochs.fits(entry))
        };
        entries.truncate(entries.iter().take_while(is_ours).count());
    }

    /// Whether `entries`, which are consecutive and of this history's epochs, fail to continue the transactions
    /// that the files hold just before them. Where the files hold none, they are taken to continue them.
    pub fn is_broken_by(&self, entries: &[Entry]) -> io::Result<bool> {
        let Some(first) = entries.first().filter(|first| first.slot.previous() > Base::FOUNDING_SLOT) else {
            return Ok(false);
        };
        let (mut reader, last) = (self.reader(), first.slot.previous());
        let mut read = |from| match reader.read_through(from, last, 1)? {
            Read::Entries(own) => io::Result::Ok(own.into_iter().next()),
            Read::Hole | Read::End => Ok(None),
        };
        let Some(before) = read(Seek::Index(last.0))? else { return Ok(false) };
        if before.position.0 != span_of(first).after.key {
            return Ok(true);
        }
        let Some(theirs) = entries.iter().find_map(Entry::batch).filter(|_| before.position > Position(0))
        else {
            return Ok(false);
        };
        let own = read(Seek::Key(before.position.0))?;
        Ok(own.as_ref().and_then(Entry::batch).is_some_and(|own| own.through() != theirs.after()))
    }

    /// The slot and the epoch of the last entry of history.
    pub fn last_chosen(&self) -> (Slot, Epoch) {
        let slot = self.chosen();
        // The table has that slot, unless a skip has replaced it this very moment. Epoch 0 vouches for nothing.
        (slot, self.epochs().at(slot).unwrap_or(Epoch(0)))
    }

    /// The last slot that is still history after a crash.
    pub(crate) fn saved(&self) -> Slot {
        Slot(self.0.saved.load(Ordering::Acquire))
    }

    /// The last slot of history.
    pub fn chosen(&self) -> Slot {
        Slot(self.0.chosen.load(Ordering::Acquire))
    }

    /// Makes a new reader, which keeps its own place in the files.
    pub fn reader(&self) -> HistoryReader {
        HistoryReader { history: self.clone(), reader: self.0.segments.reader() }
    }

    /// Starts one pass over all that history holds now.
    pub fn scrubber(&self) -> Scrubber {
        let reader = HistoryReader { history: self.clone(), reader: self.0.segments.reader().uncached() };
        Scrubber { reader, next: Base::FOUNDING_SLOT.next(), last: self.chosen() }
    }

    /// Starts one pass over the files that hold anything beyond `position`.
    pub fn scrubber_after(&self, position: Position) -> Scrubber {
        let first = self.held().into_iter().find(|span| span.through.key > position.0);
        let next = first.map_or(self.chosen(), |span| Slot(span.after.max(FOUNDING).index)).next();
        Scrubber { next, ..self.scrubber() }
    }

    /// Makes a writer that puts entries from a peer into a hole.
    pub fn filler(&self) -> Filler {
        Filler { history: self.clone(), patch: None }
    }

    /// The spans that are known to be missing, in order. The first is usually the part that has been trimmed.
    pub fn holes(&self) -> Vec<Span> {
        let chosen = self.chosen().0;
        let holes =
            self.0.segments.holes().into_iter().map(|hole| Span { after: hole.after.max(FOUNDING), ..hole });
        holes.filter(|hole| !hole.is_empty() && hole.after.index < chosen).collect()
    }

    /// The positions that the files hold, as pairs `(after, through)`: each stretch begins just after the
    /// first and includes the second. Nothing beyond `chosen` is listed, since the entries there may yet be
    /// cut.
    pub fn positions(&self, chosen: Position) -> Vec<(Position, Position)> {
        let mut stretches: Vec<(Position, Position)> = Vec::new();
        for span in self.held() {
            let (after, through) = (Position(span.after.key), chosen.min(Position(span.through.key)));
            match stretches.last_mut() {
                Some((_, end)) if after <= *end => *end = through.max(*end),
                _ if after < through => stretches.push((after, through)),
                _ => {}
            }
        }
        stretches
    }

    /// The span of each file, less any damage found so far. The last may reach beyond what is chosen.
    pub fn held(&self) -> Vec<Span> {
        self.0.segments.held()
    }

    /// The files of entries, oldest first.
    pub fn files(&self) -> Vec<SegmentInfo> {
        self.0.segments.list()
    }

    /// The size and the free space of the disk that holds the files.
    pub fn space(&self) -> io::Result<Space> {
        self.0.folder.space()
    }

    /// The damage found since the last call, each with its file's name.
    pub fn take_damage(&self) -> Vec<(String, Span)> {
        self.0.segments.take_damage()
    }

    /// Removes whole files of entries up to `through`, or up to the saved base if that is lower.
    pub fn trim(&self, through: Slot) -> io::Result<()> {
        self.0.segments.trim(through.0.min(self.0.saved.load(Ordering::Acquire)))
    }

    /// The size of the trimmed files that are kept for reuse.
    pub fn spare_bytes(&self) -> u64 {
        self.0.segments.spare_bytes()
    }

    /// See [`Segments::set_spare_budget`].
    pub fn set_spare_budget(&self, bytes: u64) -> io::Result<()> {
        self.0.segments.set_spare_budget(bytes)
    }

    /// See [`Segments::save_bandwidth`].
    pub fn save_bandwidth(&self, saves: bool) {
        self.0.segments.save_bandwidth(saves);
    }

    /// Whether [`zero_spares`](Self::zero_spares) has work to do.
    pub fn has_spares_to_zero(&self) -> bool {
        self.0.segments.has_spares_to_zero()
    }

    /// See [`Segments::zero_spares`].
    pub fn zero_spares(&self) -> io::Result<()> {
        self.0.segments.zero_spares()
    }
}

/// What a read of history found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Read {
    /// The entry asked for, and perhaps some that follow it.
    Entries(Vec<Entry>),
    /// It was trimmed, skipped, lost or damaged.
    Hole,
    /// It is not yet both chosen and written.
    End,
}

/// Reads chosen entries. A read that continues where the last one stopped needs no seek.
pub struct HistoryReader {
    history: HistoryFiles,
    reader: Reader,
}

impl HistoryReader {
    /// Reads about `max_bytes`, from the entry in a slot or the one that holds a position.
    pub fn read(&mut self, from: Seek, max_bytes: usize) -> io::Result<Read> {
        self.read_through(from, Slot(u64::MAX), max_bytes)
    }

    /// Like [`read`](Self::read), but returns nothing beyond the slot `last`.
    pub fn read_through(&mut self, from: Seek, last: Slot, max_bytes: usize) -> io::Result<Read> {
        let (last, epochs) = (last.min(self.history.chosen()), self.history.epochs());
        loop {
            let records = match self.reader.read(from, last.0, max_bytes)? {
                Found::Records(records) => records,
                Found::Hole => return Ok(Read::Hole),
                Found::End => return Ok(Read::End),
            };
            let decode = |record| point::decode(record).map(|entry| entry.filter(|it| epochs.fits(it)));
            let entries = records.iter().map_while(|record| decode(record).transpose());
            let entries = entries.collect::<io::Result<Vec<_>>>()?;
            if let Some(bad) = records.get(entries.len()) {
                self.reader.reject(bad.span);
            }
            if !entries.is_empty() {
                return Ok(Read::Entries(entries));
            }
        }
    }
}

/// Reads every entry from the disk itself, so that damage is found while peers can still repair it.
pub struct Scrubber {
    reader: HistoryReader,
    next: Slot,
    last: Slot,
}

impl Scrubber {
    /// Checks about `max_bytes` more, or steps over a hole. Returns whether there is more to do.
    pub fn step(&mut self, max_bytes: usize) -> io::Result<bool> {
        let from = Seek::Index(self.next.0);
        let reached = match self.reader.read_through(from, self.last, max_bytes)? {
            Read::Entries(entries) => entries.last().map(|entry| entry.slot),
            Read::Hole => {
                let hole = self.reader.history.holes().into_iter().find(|hole| hole.covers(from));
                hole.map(|hole| Slot(hole.through.index))
            }
            Read::End => Some(self.last),
        };
        self.next = reached.unwrap_or(self.next).next();
        Ok(self.next <= self.last)
    }
}

/// Writes chosen entries into holes. They become readable a file at a time; those of an unfinished
/// file are dropped with the filler.
pub struct Filler {
    history: HistoryFiles,
    patch: Option<Patch>,
}

impl Filler {
    /// Adds an entry. One that is not part of history fails with `InvalidInput`.
    pub fn push(&mut self, entry: &Entry) -> io::Result<()> {
        let span = span_of(entry);
        if span.after < FOUNDING || entry.slot > self.history.chosen() || !self.history.epochs().fits(entry) {
            let problem = format!("slot {} of epoch {} is not in this history", entry.slot, entry.epoch);
            return Err(io::Error::new(ErrorKind::InvalidInput, problem));
        }
        if self.patch.as_ref().is_some_and(|patch| patch.is_full() || patch.span().through != span.after) {
            self.finish()?;
        }
        let patch = match &mut self.patch {
            Some(patch) => patch,
            none => none.insert(self.history.0.segments.patch(span.after)?),
        };
        patch.append_with(span.through.key, |buffer| point::encode(entry, buffer))
    }

    /// Syncs the entries so far. Call it every few megabytes, so that a commit's fsync never queues behind a
    /// whole file.
    pub fn sync(&mut self) -> io::Result<()> {
        self.patch.as_mut().map_or(Ok(()), Patch::sync)
    }

    /// Makes every entry so far durable and readable.
    pub fn finish(&mut self) -> io::Result<()> {
        self.patch.take().map_or(Ok(()), Patch::finish)
    }
}
