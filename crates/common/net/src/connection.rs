//! An established connection.

use std::io;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use synod_types::Serial;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

use crate::socket::Socket;
use crate::{Identity, Receiver, Sender};

/// The kernel probes a silent connection after this long, and gives up five seconds later.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(5))
    .with_interval(Duration::from_secs(1))
    .with_retries(5);

/// A connection whose other end is known. The socket closes when both halves are dropped.
pub struct Connection {
    /// Who is at the other end.
    pub peer: Identity,
    /// The serial of the certificate that it showed, unless there is no TLS.
    pub serial: Option<Serial>,
    /// The half that reads.
    pub receiver: Receiver,
    /// The half that writes.
    pub sender: Sender,
}

/// The other end of a finished handshake. Its connection does not belong to any runtime yet.
pub struct Caller {
    /// Who it is.
    pub identity: Identity,
    /// The serial of the certificate that it showed, unless there is no TLS.
    pub serial: Option<Serial>,
    pub(crate) socket: Socket,
    pub(crate) receiver: Receiver,
    pub(crate) write: WriteHalf,
}

impl Caller {
    /// Ends the connection once sent bytes have gone unacknowledged for `user_timeout`. Keepalive does not run while they wait.
    pub fn set_user_timeout(&self, user_timeout: Duration) -> io::Result<()> {
        self.socket.set_user_timeout(user_timeout)
    }

    /// The connection. The current runtime does all its I/O, so call this where it will be served.
    pub fn into_connection(self) -> Connection {
        self.socket.move_here();
        Connection {
            peer: self.identity,
            serial: self.serial,
            receiver: self.receiver,
            sender: Sender::new(self.write),
        }
    }
}

pub(crate) type ReadHalf = Box<dyn AsyncRead + Send + Sync + Unpin>;
pub(crate) type WriteHalf = Box<dyn AsyncWrite + Send + Unpin>;

pub(crate) fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    SockRef::from(socket).set_tcp_keepalive(&KEEPALIVE)
}

/// Makes the kernel end the connection once sent bytes have gone unacknowledged for `user_timeout`.
pub(crate) fn set_user_timeout(socket: &TcpStream, user_timeout: Duration) -> io::Result<()> {
    SockRef::from(socket).set_tcp_user_timeout(Some(user_timeout))
}
