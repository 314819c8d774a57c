//! A connection's socket. MySQL starts in the clear and may switch to TLS after the greeting.

use std::io;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::{Inbox, Outbox};

/// A socket, with or without TLS.
#[derive(Debug)]
pub enum Stream {
    /// In the clear.
    Plain(TcpStream),
    /// Encrypted.
    Tls(Box<TlsStream<TcpStream>>),
}

impl Stream {
    /// Reads once into `inbox`. The end of the stream is an error. Safe to cancel.
    pub async fn receive(&mut self, inbox: &mut Inbox) -> io::Result<()> {
        let read = match self {
            Self::Plain(socket) => socket.read_buf(inbox.space()).await?,
            Self::Tls(socket) => socket.read_buf(inbox.space()).await?,
        };
        match read {
            0 => Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the other end closed the connection")),
            _ => Ok(()),
        }
    }

    /// Writes all of `outbox` and empties it. Cancelling this leaves the stream unusable.
    pub async fn send(&mut self, outbox: &mut Outbox) -> io::Result<()> {
        match self {
            _ if outbox.bytes().is_empty() => {}
            Self::Plain(socket) => socket.write_all(outbox.bytes()).await?,
            Self::Tls(socket) => {
                socket.write_all(outbox.bytes()).await?;
                socket.flush().await?;
            }
        }
        outbox.clear();
        Ok(())
    }

    /// Tells the other end that nothing more will be sent.
    pub async fn finish(&mut self) -> io::Result<()> {
        match self {
            Self::Plain(socket) => socket.shutdown().await,
            Self::Tls(socket) => socket.shutdown().await,
        }
    }

    /// The socket underneath.
    pub fn socket(&self) -> &TcpStream {
        match self {
            Self::Plain(socket) => socket,
            Self::Tls(socket) => socket.get_ref().0,
        }
    }
}
