//! The reading half of a connection. Memory follows the bytes that have arrived, never a length
//! that was merely announced.

use std::io;

use bytes::{Buf, BytesMut};
use serde::de::DeserializeOwned;
use tokio::io::AsyncReadExt;

use crate::Error;
use crate::connection::ReadHalf;
use crate::frame::{self, BadFrame};

/// The least room offered to one read: a TLS record.
const READ_BYTES: usize = 16 << 10;

/// A buffer that one large frame blew up beyond this is given back once it is drained.
const KEEP_BYTES: usize = 4 << 20;

/// Reads messages.
pub struct Receiver {
    stream: ReadHalf,
    buffer: BytesMut,
    pub(crate) limit: usize,
}

impl Receiver {
    pub(crate) fn new(stream: ReadHalf, limit: usize) -> Self {
        Self { stream, buffer: BytesMut::new(), limit }
    }

    /// The next message, or [`Error::Closed`] after the last. Safe to cancel.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        loop {
            if let Some(message) = self.try_recv()? {
                return Ok(message);
            }
            self.fill().await?;
        }
    }

    /// The next message, if it came with the last read. Lets a caller act once on many messages.
    pub fn try_recv<T: DeserializeOwned>(&mut self) -> Result<Option<T>, Error> {
        let Some((message, size)) = frame::decode(&self.buffer, self.limit)? else { return Ok(None) };
        self.buffer.advance(size);
        if size > KEEP_BYTES {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(Some(message))
    }

    async fn fill(&mut self) -> Result<(), Error> {
        self.buffer.reserve(READ_BYTES);
        match self.stream.read_buf(&mut self.buffer).await {
            Ok(1..) => Ok(()),
            // A process that dies says no TLS goodbye, and frames show truncation well enough.
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error.into()),
            _ if self.buffer.is_empty() => Err(Error::Closed),
            _ => Err(BadFrame::Truncated.into()),
        }
    }
}
