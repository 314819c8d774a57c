//! Reads the chosen log, as a replica does.

use std::time::Duration;

use synod_net::Connection;
use synod_types::{Batch, Position, Tip, Voids};
use tokio::time::error::Elapsed;
use tokio::time::timeout;

use crate::protocol::{Call, Delivery};
use crate::{Client, Error};

/// Every chosen transaction after some position, in order, with no gaps and no duplicates.
///
/// It has a connection of its own and no queue: a reader that pauses just slows the sender, and
/// holds nobody else up. After an error, subscribe again from [`position`](Self::position).
pub struct Subscription {
    connection: Connection,
    position: Position,
    /// Where the last batch ended. It is `None` until the first has arrived.
    tip: Option<Tip>,
    chosen: Position,
    voids: Voids,
}

impl Client {
    /// Subscribes to the transactions that follow `after`; 0 for all.
    pub async fn subscribe(&self, after: Position) -> Result<Subscription, Error> {
        let connection = self.0.endpoint.dial(Call::Subscribe { after }, None).await?;
        Ok(Subscription { connection, position: after, tip: None, chosen: Position(0), voids: Voids::new() })
    }
}

impl Subscription {
    /// The next batch, as soon as it is chosen. Safe to cancel.
    pub async fn next(&mut self) -> Result<Batch, Error> {
        loop {
            if let Some(batch) = self.next_or_ruling().await? {
                return Ok(batch);
            }
        }
    }

    /// The next batch, or `None` if the [voids](Self::voids) are sent first, which need not be more. Safe to cancel.
    pub async fn next_or_ruling(&mut self) -> Result<Option<Batch>, Error> {
        let delivery = self.connection.receiver.recv().await?;
        self.check(delivery)
    }

    /// As [`next_or_ruling`](Self::next_or_ruling), but gives up after a period of `silence` in which no byte has come.
    /// A limit on the whole batch would never let a large one through a thin link.
    pub async fn next_unless_silent(
        &mut self,
        silence: Duration,
    ) -> Result<Result<Option<Batch>, Error>, Elapsed> {
        loop {
            let before = self.arrived();
            let next = timeout(silence, self.next_or_ruling()).await;
            if next.is_ok() || self.arrived() == before {
                return next;
            }
        }
    }

    /// How many bytes have arrived of what is not yet delivered.
    pub fn arrived(&self) -> usize {
        self.connection.receiver.buffered()
    }

    /// The next batch, if it has arrived already.
    pub fn try_next(&mut self) -> Result<Option<Batch>, Error> {
        while let Some(delivery) = self.connection.receiver.try_recv()? {
            if let Some(batch) = self.check(delivery)? {
                return Ok(Some(batch));
            }
        }
        Ok(None)
    }

    /// The last position delivered.
    pub fn position(&self) -> Position {
        self.position
    }

    /// How far the log node knew the log to be chosen when it sent the last batch.
    pub fn chosen(&self) -> Position {
        self.chosen
    }

    /// The records that the log node has said are void, which includes every ruling that was chosen before the last
    /// batch. A void record is delivered like any other, and must change no row.
    pub fn voids(&self) -> &Voids {
        &self.voids
    }

    fn check(&mut self, delivery: Delivery) -> Result<Option<Batch>, Error> {
        let (batch, chosen) = match delivery {
            Delivery::Batch { batch, chosen } => (batch, chosen),
            Delivery::Trimmed { oldest } => return Err(Error::Trimmed { oldest }),
            Delivery::Voids(voids) => {
                self.voids = voids;
                return Ok(None);
            }
        };
        if batch.after().position != self.position || self.tip.is_some_and(|tip| tip != batch.after()) {
            let reason = format!("it sent a batch that does not follow position {}", self.position);
            return Err(Error::Disconnected(reason));
        }
        (self.position, self.tip, self.chosen) = (batch.through().position, Some(batch.through()), chosen);
        Ok(Some(batch))
    }
}
