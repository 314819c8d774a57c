//! Carries out the core's writes, in order, with the crash contract of [`Write`].

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::Arc;

use synod_segments::{Folder, FolderLock, Log, Point};
use synod_types::{
    Base, ClusterId, Durable, Entry, Epoch, Generation, Incarnation, MemberId, Record, Slot, Write,
};

use crate::point::{self, end_of, span_of};
use crate::receipt::{Receipt, Receipts, StateVersion};
use crate::state::{FoundState, StateFiles};
use crate::{Error, HistoryFiles, Outcomes};

/// The name of an empty marker file, which earlier releases left. A folder that has it takes a new incarnation when it is opened.
pub(crate) const REVOKED: &str = "revoked";

/// Whose folder it is, and how it is kept.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// A folder of any other cluster is refused.
    pub cluster: ClusterId,
    /// A folder of any other member is refused.
    pub member: MemberId,
    /// The size of one file of entries, which is the unit of trimming.
    pub segment_bytes: u64,
    /// A folder without a log joins this generation, and a log of an earlier one is refused.
    pub generation: Generation,
}

impl Options {
    pub(crate) fn open_log(&self, folder: Arc<dyn Folder>) -> io::Result<Log> {
        Log::open(
            folder,
            synod_segments::Options { owner: self.cluster.0, segment_bytes: self.segment_bytes },
        )
    }
}

/// The writing end of a log node's folder. After one error, every later call fails too.
pub struct Storage {
    log: Log,
    state: StateFiles,
    /// What the state files hold.
    saved: StateVersion,
    receipts: Receipts,
    /// Until the disk is verified it gets no receipt, so that a restart cannot cut a survey short.
    verified: bool,
    history: HistoryFiles,
    /// The saved base's point and epoch, then each later entry's: all the places where the log may be cut.
    points: VecDeque<(Point, Epoch)>,
    /// The epoch records that are written but not yet marked as chosen.
    epochs: Vec<(Slot, Epoch)>,
    failed: bool,
    _lock: FolderLock,
}

impl Storage {
    /// Writes the state of a founding member, which votes from the start. The folder must be empty.
    pub fn create(folder: Arc<dyn Folder>, options: &Options, base: Base) -> Result<(), Error> {
        let _lock = lock(&*folder)?;
        if !folder.list()?.is_empty() {
            return Err(Error::NotEmpty { folder: folder.to_string() });
        }
        options.open_log(folder.clone())?.skip(Point::default(), end_of(&base))?;
        if base.slot > Base::FOUNDING_SLOT {
            Outcomes::create(folder.clone(), options.cluster, &base)?;
        }
        let mut state = FoundState::read(&*folder)?.take_over(&*folder, options.cluster)?;
        let end = (base.slot, base.epoch());
        let state = state.save(&Durable::new(options.member, Incarnation::FOUNDING, base), None)?;
        Ok(Receipts::open(&*folder, options).put(Some(Receipt { state, end }))?)
    }

    pub(crate) fn new(
        log: Log,
        state: StateFiles,
        saved: StateVersion,
        receipts: Receipts,
        history: HistoryFiles,
        base: &Base,
        lock: FolderLock,
    ) -> Self {
        let (points, epochs) = ([(end_of(base), base.epoch())].into(), Vec::new());
        Self {
            log,
            state,
            saved,
            receipts,
            verified: false,
            history,
            points,
            epochs,
            failed: false,
            _lock: lock,
        }
    }

    /// Whether the folder would open as [verified](synod_types::Recovered::verified) after the next
    /// sync, if only the process were restarted.
    pub fn is_verified(&self) -> bool {
        self.verified
    }

    /// Why the folder will never open as verified on this machine, if that is so.
    pub fn receipt_error(&self) -> Option<&io::Error> {
        self.receipts.error()
    }

    /// The chosen entries, for other threads.
    pub fn history(&self) -> HistoryFiles {
        self.history.clone()
    }

    /// Carries out one change. It is sure to be durable only after the next [`sync`](Self::sync).
    pub fn write(&mut self, write: &Write) -> Result<(), Error> {
        self.attempt(|storage| match write {
            Write::Append(entries) => storage.append(entries),
            Write::Cut { after } => storage.cut(*after),
            Write::Save(durable) => storage.save(durable),
            Write::Skip { keep, durable } => storage.skip(*keep, durable),
            Write::Verified => {
                storage.verified = true;
                storage.sync_log()
            }
        })
    }

    /// Lets a file of entries pass its size by so many bytes. Starting the next one takes five syncs.
    pub fn allow_overrun(&mut self, bytes: u64) {
        self.log.allow_overrun(bytes);
    }

    /// Makes every write so far durable. It costs nothing if they already are.
    pub fn sync(&mut self) -> Result<(), Error> {
        self.attempt(Self::sync_log)
    }

    /// Makes the entries up to `slot` history, ahead of the next saved base. It does no I/O.
    ///
    /// Call it in order with the writes: a cut that is still queued leaves other entries there.
    pub fn mark_chosen(&mut self, slot: Slot) {
        if !self.failed {
            let chosen = slot.min(Slot(self.log.end().index));
            self.history.extend_to(chosen, self.epochs.extract_if(.., |&mut (start, _)| start <= chosen));
        }
    }

    fn attempt(&mut self, action: impl FnOnce(&mut Self) -> io::Result<()>) -> Result<(), Error> {
        if self.failed {
            return Err(Error::Disk(io::Error::other("an earlier write failed")));
        }
        Ok(action(self).inspect_err(|_| self.failed = true)?)
    }

    fn sync_log(&mut self) -> io::Result<()> {
        self.log.sync()?;
        self.put_receipt()
    }

    /// Records that the disk is up to date. Call it only when everything written so far is durable.
    fn put_receipt(&mut self) -> io::Result<()> {
        let receipt = Receipt { state: self.saved, end: self.end_at(self.points.len() - 1) };
        self.receipts.put(self.verified.then_some(receipt))
    }

    fn end_at(&self, offset: usize) -> (Slot, Epoch) {
        let (point, epoch) = self.points[offset];
        (Slot(point.index), epoch)
    }

    fn append(&mut self, entries: &[Entry]) -> io::Result<()> {
        for entry in entries {
            let span = span_of(entry);
            assert_eq!(span.after, self.log.end(), "an entry must follow the end of the log");
            self.log.append_with(span.through.key, |buffer| point::encode(entry, buffer))?;
            self.note(entry);
        }
        self.log.flush()
    }

    /// Updates `points` and `epochs` for an entry that is in the log.
    pub(crate) fn note(&mut self, entry: &Entry) {
        self.points.push_back((span_of(entry).through, entry.epoch));
        if let Record::Epoch { .. } = entry.record {
            self.epochs.push((entry.slot, entry.epoch));
        }
    }

    fn cut(&mut self, after: Slot) -> io::Result<()> {
        assert!(after >= self.history.chosen(), "a chosen entry is never cut");
        let kept = self.offset_of(after);
        if kept + 1 < self.points.len() {
            self.points.truncate(kept + 1);
            self.epochs.retain(|&(start, _)| start <= after);
            self.receipts.cut(self.end_at(kept))?;
            self.log.cut(self.points[kept].0)?;
        }
        Ok(())
    }

    fn save(&mut self, durable: &Durable) -> io::Result<()> {
        let covered = self.offset_of(durable.base.slot);
        assert_eq!(self.points[covered].0, end_of(&durable.base), "a base lies within the log");
        self.log.sync()?;
        self.log.check_tail()?;
        self.saved = self.state.save(durable, None)?;
        self.points.drain(..covered);
        self.mark_chosen(durable.base.slot);
        self.history.set_saved(&durable.base);
        self.put_receipt()
    }

    /// Skips ahead to the base of `durable`. The first save commits the skip, because opening the folder
    /// finishes one that is under way.
    fn skip(&mut self, keep: Slot, durable: &Durable) -> io::Result<()> {
        let kept = self.offset_of(keep);
        let (keep, resume) = (self.points[kept].0, end_of(&durable.base));
        self.log.sync()?;
        self.receipts.cut(self.end_at(kept))?;
        self.state.save(durable, Some(keep))?;
        self.log.skip(keep, resume)?;
        self.saved = self.state.save(durable, None)?;
        (self.points, self.epochs) = ([(resume, durable.base.epoch())].into(), Vec::new());
        self.history.restart_from(&durable.base);
        Ok(())
    }

    /// The index in `points` of the slot nearest to `slot`.
    fn offset_of(&self, slot: Slot) -> usize {
        (slot.since(Slot(self.points[0].0.index)) as usize).min(self.points.len() - 1)
    }
}

pub(crate) fn lock(folder: &dyn Folder) -> Result<FolderLock, Error> {
    folder.lock().map_err(|error| match error.kind() {
        ErrorKind::WouldBlock => Error::InUse { folder: folder.to_string() },
        _ => error.into(),
    })
}
