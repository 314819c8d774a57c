//! Reads chosen entries from wherever they are: these files, or else a peer's.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use synod_segments::{Seek, Span};
use synod_storage::{HistoryReader, Read};
use synod_types::{Entry, MemberId, Position, Slot};

use crate::host::blocking_with;
use crate::peer::PeerConnection;
use crate::{Host, READ_BYTES, Shared, TICK};

/// How long to wait for an entry that is chosen but not yet in the files. It gets there within about
/// one fsync.
const WRITE_DELAY: Duration = Duration::from_millis(5);

/// How long to wait for a silent peer when all the others lack the entries. After that the subscriber is told
/// to start from a checkpoint.
const SILENT_PEER_TIMEOUT: Duration = Duration::from_secs(3);

/// No log node can supply the entries asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trimmed {
    /// The lowest later position that a subscription can start after.
    pub oldest: Position,
}

/// What the peers have of a hole.
pub(crate) enum Fetched {
    Entries(Vec<Entry>),
    /// Every peer lacks it.
    Nowhere,
    /// A majority of the voters lacks it, and the others cannot say. A majority can always rebuild the
    /// database, so one of their stores has it.
    Unlikely,
    /// Too few peers have answered to tell.
    Unknown,
}

/// Reads chosen entries for one subscription. A read that continues where the last one stopped needs no seek
/// and no new connection.
pub struct Reader<H: Host> {
    shared: Arc<Shared<H>>,
    /// The readers are taken out of their fields while in use, so that a cancelled read leaves nothing
    /// half done.
    local: Option<HistoryReader>,
    peer: Option<PeerConnection<H>>,
}

impl<H: Host> Reader<H> {
    pub(crate) fn new(shared: Arc<Shared<H>>) -> Self {
        Self { shared, local: None, peer: None }
    }

    /// Reads about a megabyte of chosen entries, starting with the one that holds the position after `after`.
    /// It waits for as long as some node may still supply them. Safe to cancel.
    pub async fn read(&mut self, after: Position) -> Result<Vec<Entry>, Trimmed> {
        let (from, started) = (Seek::Key(after.next().0), self.shared.host.now());
        loop {
            match self.read_local(from).await {
                Ok(Read::Entries(entries)) => return Ok(entries),
                Ok(Read::End) => {
                    self.shared.host.sleep(WRITE_DELAY).await;
                    continue;
                }
                Ok(Read::Hole) => {}
                Err(error) => tracing::warn!(%error, "cannot read the log"),
            }
            let fetched = self.fetch(from, &[]).await;
            match (fetched, self.hole_at(from)) {
                (Fetched::Entries(entries), _) => return Ok(entries),
                (Fetched::Nowhere, Some(hole)) => return Err(Trimmed { oldest: Position(hole.through.key) }),
                (Fetched::Unlikely, Some(hole))
                    if self.shared.host.now() - started >= SILENT_PEER_TIMEOUT =>
                {
                    return Err(Trimmed { oldest: Position(hole.through.key) });
                }
                _ => self.shared.host.sleep(TICK).await,
            }
        }
    }

    pub(crate) fn hole_at(&self, from: Seek) -> Option<Span> {
        self.shared.files.holes().into_iter().find(|hole| hole.covers(from))
    }

    pub(crate) async fn read_local(&mut self, from: Seek) -> io::Result<Read> {
        let local = self.local.take().unwrap_or_else(|| self.shared.files.reader());
        let (local, read) =
            blocking_with(&self.shared.host, local, move |local| local.read(from, READ_BYTES)).await?;
        self.local = Some(local);
        Ok(read)
    }

    /// Asks the peer that last had entries, and then each in turn but the `silent` ones.
    pub(crate) async fn fetch(&mut self, from: Seek, silent: &[MemberId]) -> Fetched {
        if let Some(peer) = self.peer.take()
            && let Read::Entries(entries) = self.ask(peer, from).await
        {
            return Fetched::Entries(entries);
        }
        let (is_everyone, peers, mut lacking) =
            (self.shared.knows_every_peer(), self.shared.peers(), Vec::new());
        for address in peers.iter().filter(|(member, _)| !silent.contains(member)) {
            let Some(peer) = PeerConnection::dial(&self.shared, address).await else { continue };
            match self.ask(peer, from).await {
                Read::Entries(entries) => return Fetched::Entries(entries),
                Read::Hole => lacking.push(address.0),
                Read::End => {}
            }
        }
        match is_everyone {
            true if lacking.len() == peers.len() => Fetched::Nowhere,
            true if self.shared.is_majority_with(&lacking) => Fetched::Unlikely,
            _ => Fetched::Unknown,
        }
    }

    /// Asks one peer for entries, and keeps the connection if it has them.
    async fn ask(&mut self, mut peer: PeerConnection<H>, from: Seek) -> Read {
        let read = peer.entries(from, Slot(u64::MAX)).await;
        self.peer = matches!(read, Read::Entries(_)).then_some(peer);
        read
    }
}
