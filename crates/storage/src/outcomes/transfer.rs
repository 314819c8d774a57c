//! Hands outcomes from one log node to another, a page at a time.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use synod_segments::{Point, Span};
use synod_types::{Epoch, TxnId};

use super::page::Outline;
use super::{Outcomes, Page, Summary};

impl Outcomes {
    /// What a peer lacks whose outcomes are complete up to `after`. Reading it all is a scrub.
    pub fn snapshot(self: &Arc<Self>, after: Point) -> Snapshot {
        let state = self.state.lock();
        Snapshot {
            outcomes: self.clone(),
            summary: state.summary,
            on_disk: state
                .outlines
                .iter()
                .rev()
                .filter(|outline| outline.span.through > after)
                .cloned()
                .collect(),
            in_memory: state.in_memory().cloned().collect(),
        }
    }

    /// Starts to take over what a peer has beyond the point reached here.
    pub fn adoption(self: &Arc<Self>) -> Adoption {
        let state = self.state.lock();
        Adoption { outcomes: self.clone(), after: state.summary.through, losses: state.losses }
    }
}

/// The outcomes at one moment, to be read a page at a time.
pub struct Snapshot {
    outcomes: Arc<Outcomes>,
    summary: Summary,
    on_disk: Vec<Outline>,
    in_memory: Vec<Page>,
}

impl Snapshot {
    /// How complete the pages are. It holds only once all are read, since one may prove damaged.
    pub fn summary(&self) -> Summary {
        self.summary
    }

    /// The next page, or `None` after the last.
    pub fn next_page(&mut self) -> io::Result<Option<Page>> {
        while let Some(outline) = self.on_disk.pop() {
            match self.outcomes.read_page(&outline)? {
                Some(page) => return Ok(Some(page)),
                None => self.summary.through = self.summary.through.min(outline.span.after),
            }
        }
        Ok(self.in_memory.pop())
    }
}

/// The receiving end of a [`Snapshot`]. Abandoning it midway is harmless.
pub struct Adoption {
    outcomes: Arc<Outcomes>,
    after: Point,
    losses: u64,
}

impl Adoption {
    /// The point to ask the peer's snapshot from.
    pub fn after(&self) -> Point {
        self.after
    }

    /// Adds one of the snapshot's pages.
    pub fn add_page(&self, page: Page, now: Duration) -> io::Result<()> {
        self.outcomes.add_page(&mut self.outcomes.saving.lock(), page, now.as_secs())
    }

    /// Takes over the snapshot's summary, after all its pages, unless a page was lost meanwhile.
    pub fn finish(self, summary: Summary) {
        let mut state = self.outcomes.state.lock();
        if state.losses == self.losses && summary.through > self.after {
            state.summary.forgotten = state.summary.forgotten.max(summary.forgotten);
            state.cover(Span { after: self.after, through: summary.through });
        }
    }

    /// Goes on to `through` without the IDs in between, which nobody can supply and whose epochs are
    /// at most `epoch`. From then on no ID of those epochs is called absent.
    pub fn give_up(self, through: Point, epoch: Epoch) {
        self.finish(Summary { through, forgotten: Some(TxnId { epoch, number: u64::MAX }) });
    }
}
