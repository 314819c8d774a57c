//! Copies outcomes from one log node to another, a page at a time.
//!
//! The sender makes an [`Export`], and sends its header, its pages and last its completeness. The receiver
//! begins a [`GapRepair`] and turns it into an [`Import`]. It calls no ID absent on the sender's word until
//! it has every page, so a transfer that breaks off does no harm.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_segments::{Point, Span};
use synod_types::{Epoch, Slot, TxnId};

use super::anchor::Anchor;
use super::page::PageSummary;
use super::{Completeness, Outcomes, Page};

impl Outcomes {
    /// Exports the pages that a peer needs if its own outcomes are complete up to `after`. Each page is
    /// checked as it is read, so the scrubber uses this too.
    pub fn export(self: &Arc<Self>, after: Point) -> Export {
        let state = self.state.lock();
        Export {
            outcomes: self.clone(),
            header: ExportHeader { anchor: state.anchor, clock: state.clock },
            completeness: state.completeness,
            on_disk: state
                .summaries
                .iter()
                .rev()
                .filter(|summary| summary.span.through > after)
                .cloned()
                .collect(),
            in_memory: state.in_memory().cloned().collect(),
        }
    }

    /// Starts an attempt to get the outcomes that are missing here.
    pub fn begin_repair(self: &Arc<Self>) -> GapRepair {
        let state = self.state.lock();
        GapRepair { outcomes: self.clone(), after: state.completeness.through, losses: state.losses }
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

    /// How complete the pages are. Ask only after the last page, since a damaged one moves the answer back.
    pub fn completeness(&self) -> Completeness {
        self.completeness
    }

    /// The next page, or `None` after the last.
    pub fn next_page(&mut self) -> io::Result<Option<Page>> {
        while let Some(summary) = self.on_disk.pop() {
            match self.outcomes.read_page(&summary)? {
                Some(page) => return Ok(Some(page)),
                None => self.completeness.through = self.completeness.through.min(summary.span.after),
            }
        }
        Ok(self.in_memory.pop())
    }
}

/// An attempt to close a gap in the outcomes, by importing a peer's or else by giving the missing ones up.
pub struct GapRepair {
    outcomes: Arc<Outcomes>,
    after: Point,
    losses: u64,
}

impl GapRepair {
    /// The point after which the peer should export.
    pub fn after(&self) -> Point {
        self.after
    }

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

    /// Skips ahead to `through`, because nobody can supply the IDs in between. `epoch` is the epoch of that
    /// slot, so no skipped ID has a higher one. From then on, an unknown ID of that epoch or an earlier one
    /// is reported as forgotten, and never as absent.
    pub fn give_up(self, through: Point, epoch: Epoch) {
        self.draw_on(Anchor { slot: Slot(through.index), epoch });
        // A gap that held only epoch records and member changes has cost no outcome.
        let forgotten = (through.key > self.after.key).then_some(TxnId { epoch, number: u64::MAX });
        self.finish(Completeness { through, forgotten });
    }

    fn draw_on(&self, anchor: Anchor) {
        let mut state = self.outcomes.state.lock();
        state.anchor = state.anchor.max(anchor);
    }

    fn finish(self, completeness: Completeness) {
        let mut state = self.outcomes.state.lock();
        if state.losses == self.losses && completeness.through > self.after {
            state.completeness.forgotten = state.completeness.forgotten.max(completeness.forgotten);
            state.cover(Span { after: self.after, through: completeness.through });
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
