//! Which transactions were chosen, kept long after their entries are trimmed.
//!
//! Every ID in here is chosen in this node's own log (see [`anchor`]), so sets of IDs from any source can be
//! merged in any order. Saying that an ID is *absent* needs more care, and rests on one [`Completeness`]:
//! every ID chosen in the entries that it covers is in some page, unless it is no higher than the highest ID
//! that has expired.
//!
//! New IDs go into one open page in memory. A full page is written to disk and leaves only a small summary in
//! memory, so memory hardly grows with the commit rate. If a page is damaged beyond repair, its entries are
//! no longer covered, and their IDs are gathered again from history or from a peer.

mod anchor;
mod clock;
mod files;
mod page;
mod parity;
mod transfer;

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use synod_segments::{Folder, Point, Span};
use synod_types::{Base, ClusterId, Entry, Position, TxnId};

use crate::point::end_of;
use crate::{FOUNDING, HistoryFiles, Spans, span_of};
use anchor::Anchor;
use clock::UptimeClock;
use files::{Files, Index};
pub use page::Page;
use page::PageSummary;
pub use transfer::{Export, ExportHeader, GapRepair, Import};

/// The number of IDs at which a page is full. A lookup reads a page or two, each of about 128 KiB at worst,
/// and a day at 30,000 commits a second takes 2,500 pages.
const PAGE_IDS: u64 = 1 << 20;

/// A page that fills slowly is closed after the retention divided by this, so that its IDs too expire about
/// on time.
const PAGES_PER_RETENTION: u64 = 24;

/// The most indexes that wait for the log's base to be saved. That can take a second, in which trimming asks
/// for five saves. Beyond this many, a new index replaces the newest one that waits.
const MAX_PENDING_INDEXES: usize = 8;

/// What is known of one transaction ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup {
    /// It was chosen.
    Committed,
    /// It may have been among those that have expired.
    Forgotten,
    /// It is not among the chosen transactions up to this position.
    Absent {
        /// The last position ruled out.
        through: Position,
    },
}

/// How complete a collection of pages is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completeness {
    /// Every ID chosen in these entries is in a page, or has expired.
    pub covered: Spans,
    /// No expired ID is higher.
    pub forgotten: Option<TxnId>,
}

/// The outcomes of one log node. [`record`](Self::record) and the getters return at once; the other methods
/// may wait for the disk.
pub struct Outcomes {
    files: Files,
    history: HistoryFiles,
    /// This lock is never held across I/O, because the commit path takes it.
    state: Mutex<State>,
    /// This lock is held while files are written or removed.
    saving: Mutex<Saving>,
}

#[derive(Default)]
struct State {
    anchor: Anchor,
    completeness: Completeness,
    open: Option<Page>,
    /// A page that has been closed, and is kept here until its file is written.
    closing: Option<Arc<Page>>,
    summaries: Vec<PageSummary>,
    saved: Spans,
    /// How many pages have proved damaged.
    losses: u64,
    /// The numbers of those among them that their parity mends at each reading.
    mended: BTreeSet<u64>,
    /// The reading of the clock at the last save.
    clock: Duration,
    /// How often pages have expired.
    expiries: u64,
    changed: bool,
}

struct Saving {
    clock: UptimeClock,
    last_number: u64,
    /// When a save first saw the open page.
    open_since: Option<u64>,
    /// The indexes that cannot be written until the log's saved base has caught up with them, oldest first.
    waiting: Vec<PendingIndex>,
    /// The number of expiries whose files have been removed.
    swept: u64,
}

/// An index that is ready to be written, with the counters as they stood when it was made.
struct PendingIndex {
    index: Index,
    losses: u64,
    expiries: u64,
}

impl Outcomes {
    /// Writes the first outcomes of a log that is [founded with rows](Base::founding_at). No member ever knew
    /// the IDs of those transactions, so they start out as forgotten. Otherwise every member would have to be
    /// asked for them before any later ID could be called aborted.
    pub(crate) fn create(folder: Arc<dyn Folder>, cluster: ClusterId, base: &Base) -> io::Result<()> {
        let (slot, epoch) = (base.slot, base.epoch());
        let covered = Spans::from_iter([Span { after: FOUNDING, through: end_of(base) }]);
        let completeness = Completeness { covered, forgotten: Some(TxnId { epoch, number: u64::MAX }) };
        Files { folder, cluster }.write_index(&Index {
            anchor: Anchor { slot, epoch },
            completeness,
            ..Index::default()
        })
    }

    pub(crate) fn open(
        folder: Arc<dyn Folder>,
        cluster: ClusterId,
        history: HistoryFiles,
    ) -> io::Result<Self> {
        let files = Files { folder, cluster };
        // The last process may have died between renaming the index and making that durable.
        files.folder.sync()?;
        let mut index = files.read_index()?;
        if !index.anchor.is_chosen_in(&history) {
            index = Index::default();
            files.write_index(&index)?;
        }
        let Index { anchor, completeness, summaries, open, last_number, clock, open_since } = index;
        files.keep_only(&summaries, u64::MAX)?;
        let state = State {
            anchor,
            saved: completeness.covered.clone(),
            completeness,
            open,
            summaries,
            clock,
            ..State::default()
        };
        let saving = Saving {
            clock: UptimeClock::resume(clock),
            last_number,
            open_since,
            waiting: Vec::new(),
            swept: 0,
        };
        Ok(Self { files, history, state: state.into(), saving: saving.into() })
    }

    /// The point in the log up to which no chosen ID is missing.
    pub fn through(&self) -> Point {
        self.state.lock().completeness.covered.unbroken_through()
    }

    /// How many pages have proved damaged since the outcomes were opened.
    pub fn losses(&self) -> u64 {
        self.state.lock().losses
    }

    /// The entries whose IDs are known.
    pub fn covered(&self) -> Spans {
        self.state.lock().completeness.covered.clone()
    }

    /// The entries whose IDs are on disk, and which may therefore be trimmed.
    pub fn saved(&self) -> Spans {
        self.state.lock().saved.clone()
    }

    /// Adds the IDs of a chosen entry. An entry may be recorded twice, and before earlier ones.
    pub fn record(&self, entry: &Entry) {
        let (span, state) = (span_of(entry), &mut *self.state.lock());
        if state.completeness.covered.contains(span) {
            return;
        }
        if entry.batch().is_some() {
            state.open.get_or_insert_with(|| Page::new(span)).add(entry);
        }
        state.anchor = state.anchor.max(Anchor { slot: entry.slot, epoch: entry.epoch });
        state.cover(span);
    }

    /// Whether a transaction was chosen.
    pub fn lookup(&self, id: TxnId) -> io::Result<Lookup> {
        let (mut through, forgotten, summaries) = {
            let state = self.state.lock();
            if state.in_memory().any(|page| page.contains(id)) {
                return Ok(Lookup::Committed);
            }
            let summaries = state.summaries.iter().filter(|summary| summary.may_contain(id));
            let Completeness { covered, forgotten } = &state.completeness;
            (covered.unbroken_through(), *forgotten, summaries.cloned().collect::<Vec<_>>())
        };
        for summary in &summaries {
            match self.read_page(summary)? {
                Some(page) if page.contains(id) => return Ok(Lookup::Committed),
                Some(_) => {}
                None => through = through.min(summary.span.after),
            }
        }
        Ok(match forgotten {
            Some(highest) if id.original() <= highest => Lookup::Forgotten,
            _ => Lookup::Absent { through: Position(through.key) },
        })
    }

    /// Lets pages older than `retention` expire, and makes the rest durable, but never beyond the log's saved
    /// base. `now` is this process's monotonic time, from any origin: only the time between two calls counts.
    pub fn save(&self, now: Duration, retention: Duration) -> io::Result<()> {
        let saving = &mut *self.saving.lock();
        let clock = saving.clock.advance(now);
        let (now, retention) = (clock.as_secs(), retention.as_secs());
        self.close_if_due(saving, now, retention / PAGES_PER_RETENTION)?;
        let (fresh, losses) = {
            let mut state = self.state.lock();
            state.set_clock(clock);
            state.expire(now.saturating_sub(retention));
            if !std::mem::take(&mut state.changed) && saving.waiting.is_empty() {
                return Ok(());
            }
            (state.pending_index(saving), state.losses)
        };
        // Under load the log's saved base is always a little behind, so indexes queue up, and the newest that
        // the log has caught up with is written.
        saving.waiting.retain(|pending| pending.losses == losses);
        saving.waiting.truncate(MAX_PENDING_INDEXES - 1);
        saving.waiting.push(fresh);
        let ready =
            saving.waiting.extract_if(.., |pending| pending.index.anchor.is_saved_in(&self.history)).last();
        ready.map_or(Ok(()), |pending| self.write(saving, pending))
    }

    fn write(
        &self,
        saving: &mut Saving,
        PendingIndex { mut index, expiries, .. }: PendingIndex,
    ) -> io::Result<()> {
        index.open.iter_mut().for_each(Page::compress);
        self.files.write_index(&index)?;
        if std::mem::replace(&mut saving.swept, expiries) != expiries {
            self.files.keep_only(&index.summaries, index.last_number)?;
        }
        let mut state = self.state.lock();
        state.saved = index.completeness.covered.within(&state.completeness.covered);
        Ok(())
    }

    fn close_if_due(&self, saving: &mut Saving, now: u64, max_age: u64) -> io::Result<()> {
        let closing = {
            let state = &mut *self.state.lock();
            let mut is_old = || now - *saving.open_since.get_or_insert(now) > max_age;
            let due = state.open.take_if(|page| page.count() >= PAGE_IDS || is_old());
            let Some(page) = due else { return Ok(()) };
            state.closing.insert(Arc::new(page)).clone()
        };
        saving.open_since = None;
        self.add_page(saving, Page::clone(&closing), now)?;
        self.state.lock().closing = None;
        Ok(())
    }

    fn add_page(&self, saving: &mut Saving, mut page: Page, closed_at: u64) -> io::Result<()> {
        page.closed_at = closed_at;
        page.compress();
        saving.last_number += 1;
        self.files.write_page(saving.last_number, &page)?;
        let summary = page.summary(saving.last_number);
        let mut state = self.state.lock();
        state.summaries.push(summary);
        state.changed = true;
        Ok(())
    }

    fn read_page(&self, summary: &PageSummary) -> io::Result<Option<Page>> {
        let page = self.files.read_page(summary, || {
            let mut state = self.state.lock();
            state.losses += u64::from(state.mended.insert(summary.number));
        })?;
        if page.is_none() {
            self.state.lock().lose(summary);
        }
        Ok(page)
    }
}

impl State {
    fn in_memory(&self) -> impl Iterator<Item = &Page> {
        self.open.iter().chain(self.closing.as_deref())
    }

    /// Notes that every ID of `span` is now in a page.
    fn cover(&mut self, span: Span) {
        self.completeness.covered.insert(span);
        self.changed = true;
    }

    /// Notes the clock's reading. While there are pages it must be saved even if nothing else has changed, or
    /// they would never expire on an idle node that restarts now and then.
    fn set_clock(&mut self, clock: Duration) {
        self.changed |= clock > self.clock && (self.open.is_some() || !self.summaries.is_empty());
        self.clock = clock;
    }

    fn pending_index(&self, saving: &Saving) -> PendingIndex {
        let Self { anchor, clock, losses, expiries, .. } = *self;
        let Saving { last_number, open_since, .. } = *saving;
        let (completeness, summaries, open) =
            (self.completeness.clone(), self.summaries.clone(), self.open.clone());
        let index = Index { anchor, completeness, summaries, open, last_number, clock, open_since };
        PendingIndex { index, losses, expiries }
    }

    /// Forgets the pages that were closed before `deadline`.
    fn expire(&mut self, deadline: u64) {
        let expired = self.summaries.extract_if(.., |summary| summary.closed_at < deadline);
        let highest = expired.map(|summary| summary.highest).max();
        self.completeness.forgotten = self.completeness.forgotten.max(highest);
        self.changed |= highest.is_some();
        self.expiries += u64::from(highest.is_some());
    }

    /// Drops a page that could not be read, which leaves a gap where its entries were. If the page has
    /// expired since the caller found it, nothing was lost.
    fn lose(&mut self, page: &PageSummary) {
        if let Some(at) = self.summaries.iter().position(|summary| summary.number == page.number) {
            self.summaries.remove(at);
            self.completeness.covered.remove(page.span);
            self.saved.remove(page.span);
            (self.losses, self.changed) = (self.losses + 1, true);
        }
    }
}
