//! Copies outcomes from one log node to another, a page at a time.
//!
//! The sender makes an [`Export`], and sends its header, its pages and last its completeness. The receiver
//! begins a [`GapRepair`] and turns it into an [`Import`]. It calls no ID absent on the sender's word until
//! it has every page, so a transfer that breaks off does no harm.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_segments::Span;
use synod_types::{Epoch, TxnId};

use super::anchor::Anchor;
use super::page::PageSummary;
use super::{Completeness, Outcomes, Page};
use crate::Spans;

impl Outcomes {
    /// Exports what is known of the `wanted` entries. Each page is checked as it is read, so the scrubber uses
    /// this too.
    pub fn export(self: &Arc<Self>, wanted: &Spans) -> Export {
        let state = self.state.lock();
        let covered = state.completeness.covered.within(wanted);
        Export {
            outcomes: self.clone(),
            header: ExportHeader { anchor: state.anchor, clock: state.clock },
            on_disk: state.summaries.iter().rev().filter(|it| covered.overlaps(it.span)).cloned().collect(),
            in_memory: state.in_memory().filter(|page| covered.overlaps(page.span)).cloned().collect(),
            completeness: Completeness { covered, forgotten: state.completeness.forgotten },
        }
    }

    /// Starts an attempt to get the outcomes that are missing here.
    pub fn begin_repair(self: &Arc<Self>) -> GapRepair {
        GapRepair { outcomes: self.clone(), losses: self.losses() }
    }
}

/// What the receiver of an [`Export`] must know before its pages.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ExportHeader {
    anchor: Anchor,
    /// The sender's clock, which gives each page's age.
    clock: Duration,
}

/// The outcomes at one moment, to be read a page at a time.
pub struct Export {
    outcomes: Arc<Outcomes>,
    header: ExportHeader,
    completeness: Completeness,
    on_disk: Vec<PageSummary>,
    in_memory: Vec<Page>,
}

impl Export {
    /// The header, which is sent before the pages.
    pub fn header(&self) -> ExportHeader {
        self.header
    }

    /// How complete the pages are. Ask only after the last page, since a damaged one leaves a gap.
    pub fn completeness(&self) -> Completeness {
        self.completeness.clone()
    }

    /// The next page, or `None` after the last.
    pub fn next_page(&mut self) -> io::Result<Option<Page>> {
        while let Some(summary) = self.on_disk.pop() {
            match self.outcomes.read_page(&summary)? {
                Some(page) => return Ok(Some(page)),
                None => self.completeness.covered.remove(summary.span),
            }
        }
        Ok(self.in_memory.pop())
    }
}

/// An attempt to close a gap in the outcomes, by importing a peer's or else by giving the missing ones up.
pub struct GapRepair {
    outcomes: Arc<Outcomes>,
    losses: u64,
}

impl GapRepair {
    /// Whether this node's log has every entry from which the export has IDs. It soon will if the peer is a
    /// little ahead, and never if the peer holds entries that a forced recovery gave up.
    pub fn can_import(&self, header: ExportHeader) -> bool {
        header.anchor.is_chosen_in(&self.outcomes.history)
    }

    /// Starts to receive the export that begins with `header`, if it [can](Self::can_import).
    pub fn import(self, header: ExportHeader) -> Option<Import> {
        self.can_import(header).then(|| {
            self.draw_on(header.anchor);
            Import { repair: self, header }
        })
    }

    /// Closes `gap`, which must be part of this node's history, without its IDs. `last` is the epoch of its last
    /// transaction, if it has any, so no skipped ID has a higher one. From then on, an unknown ID of that epoch
    /// or an earlier one is reported as forgotten, and never as absent.
    pub fn give_up(self, gap: Span, last: Option<Epoch>) {
        let (slot, epoch) = self.outcomes.history.last_chosen();
        assert!(gap.through.index <= slot.0, "outcomes never run ahead of the log");
        assert_eq!(last.is_some(), gap.through.key > gap.after.key, "only transactions can be forgotten");
        self.draw_on(Anchor { slot, epoch });
        let forgotten = last.map(|epoch| TxnId { epoch, number: u64::MAX });
        self.finish(Completeness { covered: Spans::from_iter([gap]), forgotten });
    }

    fn draw_on(&self, anchor: Anchor) {
        let mut state = self.outcomes.state.lock();
        state.anchor = state.anchor.max(anchor);
    }

    fn finish(self, completeness: Completeness) {
        let mut state = self.outcomes.state.lock();
        if state.losses == self.losses
            && !completeness.covered.without(&state.completeness.covered).is_empty()
        {
            state.completeness.forgotten = state.completeness.forgotten.max(completeness.forgotten);
            completeness.covered.iter().for_each(|span| state.cover(span));
        }
    }
}

/// The receiving end of an [`Export`]. Abandoning it midway is harmless.
pub struct Import {
    repair: GapRepair,
    header: ExportHeader,
}

impl Import {
    /// Adds one of the export's pages, which keeps its age. `now` is as for [`Outcomes::save`].
    pub fn add_page(&self, page: Page, now: Duration) -> io::Result<()> {
        let outcomes = &self.repair.outcomes;
        let saving = &mut *outcomes.saving.lock();
        // Each of the two clocks is rounded down to a second, and the page must not seem older than it is.
        let age = match page.closed_at {
            0 => 0,
            closed_at => self.header.clock.as_secs().saturating_sub(closed_at).saturating_sub(2),
        };
        let closed_at = saving.clock.advance(now).as_secs().saturating_sub(age).max(1);
        outcomes.add_page(saving, page, closed_at)
    }

    /// Takes over the export's completeness. Call it after the last page. It does nothing if a page here has
    /// proved damaged meanwhile.
    pub fn finish(self, completeness: Completeness) {
        self.repair.finish(completeness);
    }
}
