//! Which transactions were chosen, kept long after their entries are trimmed.
//!
//! Every ID in here is chosen in this node's own log (see [`anchor`]), so sets from any source and in
//! any order can simply be added up.
//! What needs care is saying that an ID is *absent*, and one [`Completeness`] carries all of that: every
//! ID up to its point is in some page, unless it is no higher than the highest that has expired.
//!
//! New IDs go into one open page in memory. Full pages go to disk and leave only an outline, so
//! memory does not grow with the rate. A page that turns out damaged moves the point back to before
//! it, and the IDs are gathered again, from history or from a peer.

mod anchor;
mod clock;
mod files;
mod page;
mod transfer;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use synod_segments::{Folder, Point, Span};
use synod_types::{ClusterId, Entry, Position, TxnId};

use crate::{FOUNDING, HistoryFiles, span_of};
use anchor::Anchor;
use clock::UptimeClock;
use files::{Files, Index};
pub use page::Page;
use page::PageSummary;
pub use transfer::{Export, ExportHeader, GapRepair, Import};

/// A lookup reads a page or two, of about 128 KiB at worst. A day at 30,000/s is 2,500 pages.
const PAGE_IDS: u64 = 1 << 20;

/// A quiet page is closed after this part of the retention, so that it too expires about on time.
const PAGES_PER_RETENTION: u64 = 24;

/// Trimming asks for a save five times in the second that may pass between two saves of the log's base.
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completeness {
    /// Every ID chosen up to here is in a page, or has expired.
    pub through: Point,
    /// No expired ID is higher.
    pub forgotten: Option<TxnId>,
}

impl Default for Completeness {
    fn default() -> Self {
        Self { through: FOUNDING, forgotten: None }
    }
}

/// The outcomes of one log node. Only [`record`](Self::record) and the getters never touch the disk.
pub struct Outcomes {
    files: Files,
    history: HistoryFiles,
    /// Never held across I/O: the commit path takes it.
    state: Mutex<State>,
    /// Held while pages are written or removed.
    saving: Mutex<Saving>,
}

#[derive(Default)]
struct State {
    anchor: Anchor,
    completeness: Completeness,
    /// A run recorded beyond a gap. `completeness` advances over it once the gap has closed.
    ahead: Option<Span>,
    open: Option<Page>,
    /// The former open page, until its file is written.
    closing: Option<Arc<Page>>,
    summaries: Vec<PageSummary>,
    saved: Point,
    /// How many pages have proved damaged.
    losses: u64,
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
    /// What was to be saved earlier, but had to wait for the log. The oldest comes first.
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
            completeness,
            open,
            summaries,
            clock,
            saved: completeness.through,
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

    /// How far they are complete.
    pub fn through(&self) -> Point {
        self.state.lock().completeness.through
    }

    /// How many pages have proved damaged since they were opened.
    pub fn losses(&self) -> u64 {
        self.state.lock().losses
    }

    /// How far they are complete on disk, and so how far history may be trimmed.
    pub fn saved(&self) -> Point {
        self.state.lock().saved
    }

    /// Adds a chosen entry. Entries may repeat, and may jump ahead of some that come later.
    pub fn record(&self, entry: &Entry) {
        let (span, state) = (span_of(entry), &mut *self.state.lock());
        if span.through <= state.completeness.through {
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
        let (completeness, summaries) = {
            let state = self.state.lock();
            if state.in_memory().any(|page| page.contains(id)) {
                return Ok(Lookup::Committed);
            }
            let summaries = state.summaries.iter().filter(|summary| summary.may_contain(id));
            (state.completeness, summaries.cloned().collect::<Vec<_>>())
        };
        let mut through = completeness.through;
        for summary in &summaries {
            match self.read_page(summary)? {
                Some(page) if page.contains(id) => return Ok(Lookup::Committed),
                Some(_) => {}
                None => through = through.min(summary.span.after),
            }
        }
        Ok(match completeness.forgotten {
            Some(highest) if id <= highest => Lookup::Forgotten,
            _ => Lookup::Absent { through: Position(through.key) },
        })
    }

    /// Lets pages older than `retention` expire, and makes the rest durable, as far as the log is.
    /// `now` is this process's monotonic time, from any origin: only the time between two calls counts.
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
            (state.pending(saving), state.losses)
        };
        // Under load the log's saved base is always a little behind, so drafts queue up, and the
        // newest that the log has caught up with is written.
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
        state.saved = index.completeness.through.min(state.completeness.through);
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
        let page = self.files.read_page(summary)?;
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
        let through = &mut self.completeness.through;
        match &mut self.ahead {
            _ if span.after <= *through => *through = span.through.max(*through),
            Some(ahead) if span.after == ahead.through => ahead.through = span.through,
            Some(ahead) if span.after < ahead.through => {}
            ahead => *ahead = Some(span),
        }
        if let Some(ahead) = self.ahead.take_if(|ahead| ahead.after <= *through) {
            *through = ahead.through.max(*through);
        }
        self.changed = true;
    }

    /// While there are pages the clock is saved too, or an idle node's restarts would keep them young.
    fn set_clock(&mut self, clock: Duration) {
        self.changed |= clock > self.clock && (self.open.is_some() || !self.summaries.is_empty());
        self.clock = clock;
    }

    fn pending(&self, saving: &Saving) -> PendingIndex {
        let Self { anchor, completeness, clock, losses, expiries, .. } = *self;
        let Saving { last_number, open_since, .. } = *saving;
        let (summaries, open) = (self.summaries.clone(), self.open.clone());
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

    /// A page that has merely expired since it was looked up is no loss.
    fn lose(&mut self, page: &PageSummary) {
        if let Some(at) = self.summaries.iter().position(|summary| summary.number == page.number) {
            self.summaries.remove(at);
            self.completeness.through = self.completeness.through.min(page.span.after);
            self.saved = self.saved.min(page.span.after);
            (self.ahead, self.losses, self.changed) = (None, self.losses + 1, true);
        }
    }
}
