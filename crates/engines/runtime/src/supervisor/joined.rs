//! Joining the batches that a replica is behind by.
//!
//! A batch holds what the primary sequenced in a fraction of a millisecond. An engine that has to wait for something once
//! a batch, such as the rows that it checks, could never catch up in steps so small.

use synod_client::{Error, Subscription};
use synod_types::{Batch, Voids};

const MAX_JOINED_BYTES: usize = 256 << 10;

pub(super) struct Joined {
    subscription: Subscription,
    /// The batch that did not fit with the last ones.
    left_over: Option<Batch>,
}

impl Joined {
    pub fn new(subscription: Subscription) -> Self {
        Self { subscription, left_over: None }
    }

    /// Waits for the next batch, and joins to it those that need no waiting for.
    pub async fn next(&mut self) -> Result<Batch, Error> {
        let first = match self.left_over.take() {
            Some(batch) => batch,
            None => self.subscription.next().await?,
        };
        let (epoch, mut bytes, mut batches) = (first.epoch(), first.body().len(), vec![first]);
        while bytes < MAX_JOINED_BYTES {
            let batch = tokio::select! {
                biased;
                batch = self.subscription.next() => batch?,
                () = std::future::ready(()) => break,
            };
            bytes += batch.body().len();
            if bytes > MAX_JOINED_BYTES || batch.epoch() != epoch {
                self.left_over = Some(batch);
                break;
            }
            batches.push(batch);
        }
        Ok(Batch::join(&batches).expect("there is a first"))
    }

    /// As [`Subscription::voids`].
    pub fn voids(&self) -> &Voids {
        self.subscription.voids()
    }
}
