//! What one log node asks of another's history, and the asking end of that connection.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use synod_client::protocol::Call;
use synod_net::{Connection, Error, dial};
use synod_segments::{Point, Seek};
use synod_storage::{Page, Summary};
use synod_types::{MemberId, Slot};
use tokio::time::timeout;

use super::Shared;

/// A peer that is frozen costs this much before the next is tried.
const PATIENCE: Duration = Duration::from_secs(2);

/// Patience doubles at each timeout, up to about two minutes, in case it is the link that is slow.
const MAX_DOUBLINGS: u32 = 6;

/// Requests are answered in order. They are part of the protocol that [`Call`] names and versions.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Answered by the spans that the peer holds.
    Inventory,
    /// Answered by a [`synod_storage::Read`].
    Entries { from: Seek, last: Slot },
    /// Answered by [`Part`]s, up to a summary.
    Outcomes { after: Point },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Part {
    Page(Page),
    Summary(Summary),
}

/// A connection to a peer. After an error it is of no more use.
pub struct Peer {
    pub member: MemberId,
    connection: Connection,
    shared: Arc<Shared>,
}

impl Peer {
    pub async fn dial(shared: &Arc<Shared>, (member, address): &(MemberId, String)) -> Result<Self, Error> {
        let call = dial(&shared.credentials, address, Some(*member), &Call::History, None);
        let connection = timeout(PATIENCE, call).await.map_err(|_| Error::TimedOut)??;
        Ok(Self { member: *member, connection, shared: shared.clone() })
    }

    pub async fn ask<T: DeserializeOwned>(&mut self, request: Request) -> Result<T, Error> {
        self.connection.sender.post(&request);
        self.receive().await
    }

    pub async fn receive<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        let timeouts = &self.shared.timeouts;
        let patience = PATIENCE * (1 << timeouts.load(Relaxed).min(MAX_DOUBLINGS));
        let Ok(answer) = timeout(patience, self.connection.receiver.recv()).await else {
            timeouts.fetch_add(1, Relaxed);
            return Err(Error::TimedOut);
        };
        answer
    }

    /// Notes that entries got through, so that patience starts afresh.
    pub fn note_progress(&self) {
        self.shared.timeouts.store(0, Relaxed);
    }
}
