//! Connects to another process.
//!
//! TCP backs off exponentially, so after a long partition it would leave a link dead for about as long again.
//! Two things prevent that. A connection can be given a TCP *user timeout*, after which it fails and is
//! dialled anew. And a dial starts fresh connection attempts at a steady pace, instead of waiting for the
//! kernel to repeat the first.

use std::net::SocketAddr;
use std::time::Duration;

use synod_types::MemberId;
use tokio::net::{TcpStream, lookup_host};
use tokio::task::JoinSet;

use crate::{Connection, Credentials, Error, Identity, Purpose, connection, handshake};

/// How often a dial starts a new attempt: a tenth of the default lease. Earlier attempts stay alive, so a
/// slower link still connects.
pub(crate) const ATTEMPT_EVERY: Duration = Duration::from_millis(100);

/// Calls `address` (`host:port`), where `member`, or else any member, must be listening.
///
/// With `user_timeout`, the connection fails once sent bytes have waited that long to be taken. Leave it out
/// where the other end may rightly stop reading. The dial itself gives up after five seconds.
pub async fn dial<P: Purpose>(
    credentials: &Credentials,
    address: &str,
    member: Option<MemberId>,
    purpose: &P,
    user_timeout: Option<Duration>,
) -> Result<Connection, Error> {
    let call = async {
        let socket = connect(&resolve(credentials, address).await?).await?;
        connection::tune(&socket)?;
        if let Some(user_timeout) = user_timeout {
            connection::set_user_timeout(&socket, user_timeout)?;
        }
        handshake::call(socket, credentials, purpose).await
    };
    let connection =
        tokio::time::timeout(handshake::TIME_LIMIT, call).await.map_err(|_| Error::TimedOut)??;
    match member {
        Some(member) if connection.peer != Identity::Member(member) => Err(Error::Refused(format!(
            "{address} is {}, not member {member}; check the addresses",
            connection.peer
        ))),
        _ => Ok(connection),
    }
}

/// Resolves `address`. Credentials without TLS are refused for anything but loopback.
pub(crate) async fn resolve(credentials: &Credentials, address: &str) -> Result<Vec<SocketAddr>, Error> {
    let found: Vec<_> = lookup_host(address)
        .await
        .map_err(|error| Error::Setup(format!("`{address}` is not a usable host:port ({error})")))?
        .collect();
    if credentials.tls().is_none() && !found.iter().all(|address| address.ip().is_loopback()) {
        return Err(Error::Setup(format!(
            "{address} is beyond loopback, which needs TLS; `synod init` makes the certificates"
        )));
    }
    Ok(found)
}

async fn connect(addresses: &[SocketAddr]) -> Result<TcpStream, Error> {
    let mut attempts = JoinSet::new();
    loop {
        let addresses = addresses.to_vec();
        attempts.spawn(async move { TcpStream::connect(&addresses[..]).await });
        if let Ok(Some(first)) = tokio::time::timeout(ATTEMPT_EVERY, attempts.join_next()).await {
            return Ok(first.map_err(|_| Error::Closed)??);
        }
    }
}
