//! Connects to another process.
//!
//! TCP backs off exponentially, so after a long partition it would leave a link dead for about as long again.
//! Two things prevent that. A connection can be given a TCP *user timeout*, after which it fails and is
//! dialled anew. And a dial starts fresh connection attempts at a steady pace, instead of waiting for the
//! kernel to repeat the first.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use synod_types::MemberId;
use tokio::net::TcpStream;
use tokio::task::JoinSet;

use crate::{Connection, Credentials, Error, Identity, Purpose, connection, handshake, look_up};

/// How often a dial starts a new attempt: a tenth of the default lease. Earlier attempts stay alive, so a
/// slower link still connects.
pub(crate) const ATTEMPT_EVERY: Duration = Duration::from_millis(100);

/// Calls `address` (`host:port`), where `member`, or else any member, must be listening.
///
/// With `user_timeout`, the connection fails once sent bytes have waited that long to be taken. Leave it out
/// where the other end may rightly stop reading. The dial itself gives up five seconds after the name is found.
pub async fn dial<P: Purpose>(
    credentials: &Credentials,
    address: &str,
    member: Option<MemberId>,
    purpose: &P,
    user_timeout: Option<Duration>,
) -> Result<Connection, Error> {
    let addresses = resolve(credentials, address).await?;
    let call = async {
        let socket = keep_connecting(&addresses).await?;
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
    let found = look_up(address)
        .await
        .map_err(|error| Error::Setup(format!("`{address}` is not a usable host:port ({error})")))?;
    if credentials.tls().is_none() && !found.iter().all(|address| address.ip().is_loopback()) {
        return Err(Error::Setup(format!(
            "{address} is beyond loopback, which needs TLS; `synod init` makes the certificates"
        )));
    }
    Ok(found)
}

/// A plain connection to `address` (`host:port`), which neither a slow lookup nor one dead address of several holds up.
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    connect_to_any(look_up(address).await?).await
}

/// Tries the next address whenever an attempt has failed or is slow. It fails once all have.
async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    // On a busy thread each further task delays the result, and `keep_connecting` opens more connections meanwhile.
    if let [only] = addresses[..] {
        return TcpStream::connect(only).await;
    }
    let (mut untried, mut attempts) = (addresses.into_iter(), JoinSet::new());
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    loop {
        attempts.extend(untried.next().map(TcpStream::connect));
        match tokio::time::timeout(ATTEMPT_EVERY, attempts.join_next()).await {
            Ok(None) => return Err(failure),
            Ok(Some(attempt)) => match attempt? {
                Ok(socket) => return Ok(socket),
                Err(error) => failure = error,
            },
            Err(_) => {}
        }
    }
}

async fn keep_connecting(addresses: &[SocketAddr]) -> Result<TcpStream, Error> {
    let mut attempts = JoinSet::new();
    loop {
        attempts.spawn(connect_to_any(addresses.to_vec()));
        if let Ok(Some(first)) = tokio::time::timeout(ATTEMPT_EVERY, attempts.join_next()).await {
            return Ok(first.map_err(|_| Error::Closed)??);
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn an_address_that_drops_packets_does_not_hide_the_next() {
        // A listener whose queue is full drops every further call.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        let (dead, live) = (socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").await.unwrap());
        let addresses = [&dead, &live].map(|it| it.local_addr().unwrap());
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();
        let reached = tokio::time::timeout(Duration::from_secs(60), connect_to_any(addresses.into())).await;
        assert_eq!(reached.unwrap().unwrap().peer_addr().unwrap(), addresses[1]);
    }
}
