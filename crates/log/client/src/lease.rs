//! The primary's lease, which is its right to append. Batches reach the log in order of position,
//! whichever threads append them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use synod_types::{Batch, Epoch, Position, Tip};

use crate::attachment::Links;
use crate::protocol::FromStore;
use crate::{Detached, Reporter};

/// [`Lease::room`] waits while more than this many bytes are unsent. That is a few milliseconds of appends.
const MAX_UNSENT_BYTES: usize = 1 << 20;

/// One epoch's lease. Cheap to clone; its methods write to the socket from the calling thread,
/// whichever that is, and never wait. What comes of them is told by [`Event`](crate::Event)s.
#[derive(Clone, Debug)]
pub struct Lease {
    reporter: Reporter,
    epoch: Epoch,
    tip: Tip,
    reorder: Arc<Mutex<ReorderBuffer>>,
}

#[derive(Debug)]
struct ReorderBuffer {
    sent: Position,
    /// Batches that were appended before their predecessors, by the position that they follow.
    early: BTreeMap<Position, Batch>,
}

impl Lease {
    /// How many times in a lease period to call [`renew`](Self::renew). An idle primary may call it half as
    /// often.
    pub const RENEWALS_PER_PERIOD: u32 = 20;

    pub(crate) fn new(reporter: Reporter, epoch: Epoch, tip: Tip) -> Self {
        let reorder = ReorderBuffer { sent: tip.position, early: BTreeMap::new() };
        Self { reporter, epoch, tip, reorder: Arc::new(Mutex::new(reorder)) }
    }

    /// The epoch of all its transaction IDs.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// What the log ended with at the grant, all of it chosen. Apply up to it before taking
    /// writes; the first batch follows it.
    pub fn tip(&self) -> Tip {
        self.tip
    }

    /// Keeps the lease. Call it from the commit path, not from a timer thread of its own, so that
    /// a database that is stuck loses the lease.
    pub fn renew(&self) {
        self.reporter.tell_if_heard(FromStore::Renew(self.epoch));
    }

    /// Gives the lease up, so that another member can take over at once.
    pub fn release(&self) {
        self.reporter.tell(FromStore::Release(self.epoch));
    }

    /// Appends a batch, without waiting for earlier ones to be chosen.
    ///
    /// It never needs sending again: a batch that comes too early is held until its turn, and an overloaded
    /// log reads more slowly instead of turning it away. Bound what you have in flight, or wait for
    /// [`room`](Self::room).
    ///
    /// After `Ok`, [`Attachment::next`](crate::Attachment::next) tells what became of the batch, or that the
    /// connection has failed. If the attachment has been dropped, nobody could be told, so this fails.
    pub fn append(&self, batch: Batch) -> Result<(), Detached> {
        let links = self.links()?;
        let mut reorder = self.reorder.lock();
        if batch.after().position > reorder.sent {
            reorder.hold(batch);
            return Ok(());
        }
        let mut next = Some(batch);
        while let Some(batch) = next {
            links.appends.queue(&batch);
            reorder.sent = reorder.sent.max(batch.through().position);
            next = reorder.take_due();
        }
        links.sent.store(reorder.sent.0, Relaxed);
        links.appends.flush();
        Ok(())
    }

    /// Sends a batch at once, whatever it follows. This is for testing the log's own append check.
    #[cfg(feature = "unordered-appends")]
    pub fn append_unordered(&self, batch: &Batch) -> Result<(), Detached> {
        self.links().map(|links| links.appends.post(batch))
    }

    /// Waits until the log has taken most of what was appended, or the connection has ended.
    pub async fn room(&self) {
        if let Ok(links) = self.links() {
            // A failure is ignored here, because `Attachment::next` reports it.
            let _ = links.appends.drain_to(MAX_UNSENT_BYTES).await;
        }
    }

    fn links(&self) -> Result<Arc<Links>, Detached> {
        self.reporter.0.upgrade().ok_or(Detached)
    }
}

impl ReorderBuffer {
    fn hold(&mut self, batch: Batch) {
        let after = batch.after().position;
        if self.early.get(&after).is_none_or(|held| held.count() < batch.count()) {
            self.early.insert(after, batch);
        }
    }

    fn take_due(&mut self) -> Option<Batch> {
        self.early.first_entry().filter(|first| *first.key() <= self.sent).map(|first| first.remove())
    }
}
