//! An established connection.

use std::io;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::{Identity, Receiver, Sender};

/// rustls asks for 4 KiB at a time; a buffer beneath it turns that into one system call a batch.
const SOCKET_BUFFER_BYTES: usize = 128 << 10;

/// The kernel probes a silent connection after this long, and gives up five seconds later.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(5))
    .with_interval(Duration::from_secs(1))
    .with_retries(5);

/// A connection whose other end is known. The socket closes when both halves are dropped.
pub struct Connection {
    /// Who is at the other end.
    pub peer: Identity,
    /// The half that reads.
    pub receiver: Receiver,
    /// The half that writes.
    pub sender: Sender,
}

pub(crate) type ReadHalf = Box<dyn AsyncRead + Send + Sync + Unpin>;
pub(crate) type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;

pub(crate) fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

/// Makes the kernel end the connection once sent bytes have gone unacknowledged for `patience`.
pub(crate) fn set_patience(socket: &TcpStream, patience: Duration) -> io::Result<()> {
    SockRef::from(socket).set_tcp_user_timeout(Some(patience))
}

pub(crate) fn buffered(socket: TcpStream) -> BufReader<TcpStream> {
    BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket)
}

pub(crate) fn split_plain(socket: TcpStream) -> (ReadHalf, WriteHalf) {
    let (read, write) = socket.into_split();
    (Box::new(read), Box::new(write))
}

pub(crate) fn split_tls(stream: TlsStream<BufReader<TcpStream>>) -> (ReadHalf, WriteHalf) {
    let (read, write) = tokio::io::split(stream);
    (Box::new(read), Box::new(write))
}
