//! A checkpoint whose bulk never lies on the donor's disk. It cannot be resumed, so after a failure a donor with room makes a copy.
//!
//! The donor's engine writes a stream, and the recipient's unpacks it. The donor then makes an ordinary checkpoint of the
//! few files that are still missing, which the recipient adds to the same folder.

use std::io::{self, Read, Write};
use std::path::Path;

use bytes::{Buf, Bytes};
use synod_types::Position;
use tokio::sync::mpsc;

use super::CHUNK_BYTES;

/// What an engine supplies if its [checkpoints](crate::Engine::checkpoint) are whole copies. Every method blocks.
pub trait Streaming {
    /// About how long the stream will be.
    fn stream_bytes(&self) -> u64;

    /// Writes the stream on the donor. A stalled `sink` must not hold up commits for long.
    fn send(&self, sink: &mut (dyn Write + Send)) -> io::Result<()>;

    /// Makes a new, durable folder `dir` from the stream on the recipient, and returns the position of its rows.
    fn unpack(&self, stream: &mut dyn Read, dir: &Path) -> io::Result<Position>;

    /// Makes a new, durable folder `dir` on the donor, with the files that rows which were unpacked at `position` still lack.
    /// Returns the position of the whole.
    fn supplement(&self, dir: &Path, position: Position) -> io::Result<Position>;
}

/// Hands what an engine writes to the task that sends it.
pub(super) struct StreamWriter(pub mpsc::Sender<Bytes>);

impl Write for StreamWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let chunk = &bytes[..bytes.len().min(CHUNK_BYTES)];
        self.0.blocking_send(Bytes::copy_from_slice(chunk)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Gives an engine the chunks that arrive. `None` ends the stream, which is an error if it stops without that.
pub(super) struct StreamReader {
    chunks: mpsc::Receiver<Option<Bytes>>,
    unread: Option<Bytes>,
}

impl StreamReader {
    pub fn new(chunks: mpsc::Receiver<Option<Bytes>>) -> Self {
        Self { chunks, unread: Some(Bytes::new()) }
    }
}

impl Read for StreamReader {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while self.unread.as_ref().is_some_and(Bytes::is_empty) {
            self.unread = self.chunks.blocking_recv().ok_or(io::ErrorKind::UnexpectedEof)?;
        }
        self.unread.as_mut().map_or(Ok(0), |unread| unread.reader().read(into))
    }
}
