//! Reading a store's checkpoint for a backup.
//!
//! Unlike a peer, a backup asks for one range at a time. So it sets the pace, and it resumes without the store
//! having to read again what it has sent.

use bytes::Bytes;
use synod_net::{Connection, Credentials, dial};
use synod_types::MemberId;

use super::{CHUNK_BYTES, Manifest, Request, TransferError, receive};
use crate::port::protocol::Call;

/// A connection over which one checkpoint is read. It needs an administrator's credentials.
///
/// The store keeps the checkpoint, and the log after it, until it is told to [`finish`](Self::finish) or has
/// heard nothing for some hours. That outlasts a restart of either end.
pub struct Download {
    connection: Connection,
    manifest: Manifest,
}

impl Download {
    /// The most bytes that one [`read`](Self::read) may ask for.
    pub const MAX_READ_BYTES: u64 = CHUNK_BYTES as u64;

    /// Opens the checkpoint with the ID `resume`, or else a new one, on the store at `address`. A store keeps one
    /// checkpoint for each `place`.
    pub async fn open(
        credentials: &Credentials,
        (member, address): (MemberId, &str),
        place: u64,
        resume: Option<u64>,
    ) -> Result<Self, TransferError> {
        let mut connection = dial(credentials, address, Some(member), &Call::Backup { place }, None).await?;
        connection.sender.post(&Request::Open { resume });
        let manifest = receive(&mut connection).await?;
        Ok(Self { connection, manifest })
    }

    /// What the checkpoint consists of.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Exactly `length` bytes of the manifest's file number `index`.
    pub async fn read(&mut self, index: usize, offset: u64, length: u64) -> Result<Bytes, TransferError> {
        assert!(length <= Self::MAX_READ_BYTES, "a read fits in one message");
        self.connection.sender.post(&Request::Range { index, offset, length });
        let bytes: Bytes = receive(&mut self.connection).await?;
        if bytes.len() as u64 != length {
            return Err(TransferError::Declined("it sent another range than was asked for".into()));
        }
        Ok(bytes)
    }

    /// Has the store delete the checkpoint. If it does not hear this, the checkpoint expires.
    pub async fn finish(mut self) {
        self.connection.sender.post(&Request::Done);
        // The store hangs up when it has done so.
        let _ = receive::<()>(&mut self.connection).await;
    }
}
