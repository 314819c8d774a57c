//! The reading half of a connection. Memory follows the bytes that have arrived, never a length
//! that was merely announced.

use std::io;

use bytes::{Buf, BytesMut};
use serde::de::DeserializeOwned;
use synod_types::codec::{self, Reader, Unreadable};
use tokio::io::AsyncReadExt;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::Error;
use crate::connection::ReadHalf;
use crate::frame::{self, BadFrame};

/// The least room offered to one read: a TLS record.
const READ_BYTES: usize = 16 << 10;

/// A buffer that a large frame has grown beyond this size is freed once it is empty.
const KEEP_BYTES: usize = 4 << 20;

/// Reads messages.
pub struct Receiver {
    stream: ReadHalf,
    buffer: BytesMut,
    pub(crate) limit: usize,
    pub(crate) reader: Reader,
}

impl Receiver {
    pub(crate) fn new(stream: ReadHalf, limit: usize) -> Self {
        Self { stream, buffer: BytesMut::new(), limit, reader: Reader::default() }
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
        self.take(|reader, body| codec::decode_as(reader, body))
    }

    /// How many bytes have been read and not yet given out. It grows while a message is on its way.
    pub fn buffered(&self) -> usize {
        self.buffer.len()
    }

    /// As [`recv`](Self::recv), where a message of an unknown kind is no reason to end the connection, because
    /// a newer build may have sent it. Of such a message it gives only the `Start`.
    pub async fn recv_or_skip<T, Start>(&mut self) -> Result<Result<T, Start>, Error>
    where
        T: DeserializeOwned,
        Start: DeserializeOwned,
    {
        let decode = |reader, body: &[u8]| match codec::decode_as(reader, body) {
            Err(Unreadable::Malformed(_)) => codec::decode_start(body).map(Err),
            decoded => decoded.map(Ok),
        };
        loop {
            if let Some(message) = self.take(decode)? {
                return Ok(message);
            }
            self.fill().await?;
        }
    }

    fn take<T>(
        &mut self,
        decode: impl Fn(Reader, &[u8]) -> Result<T, Unreadable>,
    ) -> Result<Option<T>, Error> {
        let Some(body) = frame::body(&self.buffer, self.limit)? else { return Ok(None) };
        let size = frame::HEADER_BYTES + body.len();
        let message = decode(self.reader, body).map_err(BadFrame::from)?;
        self.buffer.advance(size);
        if size > KEEP_BYTES {
            self.buffer = BytesMut::from(&self.buffer[..]);
        }
        Ok(Some(message))
    }

    /// As [`recv`](Self::recv), but a [large](frame::LARGE_BYTES) message is read and decoded on
    /// another runtime, which is why the receiver is taken and given back.
    pub async fn recv_aside<T>(mut self, elsewhere: &Handle) -> Result<(Self, T), Error>
    where
        T: DeserializeOwned + Send + 'static,
    {
        let size = loop {
            match frame::size(&self.buffer, self.limit)? {
                Some(size) => break size,
                None => self.fill().await?,
            }
        };
        let receive = async move { self.recv().await.map(|message| (self, message)) };
        if size <= frame::LARGE_BYTES {
            return receive.await;
        }
        // A `JoinSet` aborts its task when dropped, so cancelling this call ends the task.
        let mut task = JoinSet::new();
        task.spawn_on(receive, elsewhere);
        task.join_next().await.and_then(Result::ok).unwrap_or(Err(Error::Closed))
    }

    async fn fill(&mut self) -> Result<(), Error> {
        self.buffer.reserve(READ_BYTES);
        match self.stream.read_buf(&mut self.buffer).await {
            Ok(1..) => Ok(()),
            // A process that dies sends no TLS `close_notify`. That is no error here, because a truncated
            // frame is noticed anyway.
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error.into()),
            _ if self.buffer.is_empty() => Err(Error::Closed),
            _ => Err(BadFrame::Truncated.into()),
        }
    }
}
