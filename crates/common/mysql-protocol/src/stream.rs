//! A connection's socket. MySQL starts in the clear and may switch to TLS after the greeting.

use std::io;
use std::mem::MaybeUninit;

use socket2::SockRef;
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::{Inbox, Outbox, hang_up};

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

    /// Writes all of `outbox` and empties it. If it is cancelled, the next call carries on.
    pub async fn send(&mut self, outbox: &mut Outbox) -> io::Result<()> {
        match self {
            _ if outbox.bytes().is_empty() => {}
            Self::Plain(socket) => write_rest(socket, outbox).await?,
            Self::Tls(socket) => write_rest(socket, outbox).await?,
        }
        outbox.clear();
        Ok(())
    }

    /// Whether the kernel holds bytes that were not read yet, whatever the runtime has noticed.
    pub fn has_unread(&self) -> bool {
        SockRef::from(self.socket()).peek(&mut [MaybeUninit::uninit()]).is_ok_and(|bytes| bytes > 0)
    }

    /// The socket beneath any encryption.
    pub fn socket(&self) -> &TcpStream {
        match self {
            Self::Plain(socket) => socket,
            Self::Tls(socket) => socket.get_ref().0,
        }
    }

    /// Closes the connection in a way that lets the other end read all that was sent.
    pub async fn hang_up(self) {
        match self {
            Self::Plain(socket) => hang_up(socket).await,
            Self::Tls(socket) => hang_up(socket).await,
        }
    }
}

async fn write_rest(socket: &mut (impl AsyncWrite + Unpin), outbox: &mut Outbox) -> io::Result<()> {
    while outbox.sent < outbox.bytes().len() {
        match socket.write(&outbox.bytes()[outbox.sent..]).await? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            written => outbox.sent += written,
        }
    }
    socket.flush().await
}
