//! Hands outcomes from one log node to another, a page at a time.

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
    /// What a peer lacks whose outcomes are complete up to `after`. Reading it all is a scrub.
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

    /// Starts to take over what a peer has beyond the point reached here.
    pub fn begin_repair(self: &Arc<Self>) -> GapRepair {
        let state = self.state.lock();
        GapRepair { outcomes: self.clone(), after: state.completeness.through, losses: state.losses }
    }
}

/// What the receiver of a [`Export`] must know before its pages.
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
    /// To be sent first.
    pub fn header(&self) -> ExportHeader {
        self.header
    }

    /// How complete the pages are. It holds only once all are read, since one may prove damaged.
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

/// An attempt to close a gap with what peers have.
pub struct GapRepair {
    outcomes: Arc<Outcomes>,
    after: Point,
    losses: u64,
}

impl GapRepair {
    /// The point to ask the peer's snapshot from.
    pub fn after(&self) -> Point {
        self.after
    }

    /// Whether this node's log has every entry that a snapshot draws on. It soon will if the peer is
    /// a little ahead, and never if the peer holds entries that a forced recovery gave up.
    pub fn can_import(&self, header: ExportHeader) -> bool {
        header.anchor.is_chosen_in(&self.outcomes.history)
    }

    /// Starts to receive the snapshot that begins with `header`, if it [can](Self::can_import).
    pub fn import(self, header: ExportHeader) -> Option<Import> {
        self.can_import(header).then(|| {
            self.draw_on(header.anchor);
            Import { repair: self, header }
        })
    }

    /// Goes on to `through` without the IDs in between, which nobody can supply and whose epochs are
    /// at most `epoch`, the epoch of that slot. From then on no ID of those epochs is called absent.
    pub fn give_up(self, through: Point, epoch: Epoch) {
        self.draw_on(Anchor { slot: Slot(through.index), epoch });
        self.finish(Completeness { through, forgotten: Some(TxnId { epoch, number: u64::MAX }) });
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

/// The receiving end of a [`Export`]. Abandoning it midway is harmless.
pub struct Import {
    repair: GapRepair,
    header: ExportHeader,
}

impl Import {
    /// Adds one of the snapshot's pages, which keeps its age. `now` is as for [`Outcomes::save`].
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

    /// Takes over the snapshot's completeness, after all its pages, unless a page was lost meanwhile.
    pub fn finish(self, completeness: Completeness) {
        self.repair.finish(completeness);
    }
}
