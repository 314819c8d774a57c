//! How two ends learn whether they belong together.
//!
//! 1. Each sends a fixed preamble in the clear, so that a wrong port, version or TLS setting gets
//!    a plain explanation instead of a TLS alert.
//! 2. TLS, unless both are without it.
//! 3. The caller sends a [`Hello`] and its [`Purpose`]; the listener answers with its own `Hello`
//!    or a refusal.

use std::time::Duration;

use rustls::pki_types::{CertificateDer, ServerName};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use synod_types::ClusterId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::connection::{buffered, split_plain, split_tls};
use crate::credentials::{ANY_MEMBER, names};
use crate::frame::{MAX_BODY_BYTES, VERSION};
use crate::{Connection, Credentials, Error, Identity, Receiver, Sender};

const MAGIC: &[u8; 6] = b"synod\0";

/// The most that either end may send before it is let in.
const HELLO_BYTES: usize = 4 << 10;

/// Why a caller connects. Each kind of port has an enum of its own.
pub trait Purpose: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The port's protocol and version, such as `log/1`. Raise it when any message changes.
    const PROTOCOL: &'static str;

    /// Whether `caller` may connect to `listener` for this purpose.
    fn permits(&self, caller: Identity, listener: Identity) -> bool;

    /// The largest message that the listener takes from such a caller.
    fn request_limit(&self) -> usize {
        MAX_BODY_BYTES
    }
}

#[derive(Serialize, Deserialize)]
struct Hello {
    protocol: String,
    cluster: ClusterId,
    identity: Identity,
}

impl Hello {
    fn of<P: Purpose>(credentials: &Credentials) -> Self {
        let (cluster, identity) = (credentials.cluster(), credentials.identity());
        Self { protocol: P::PROTOCOL.into(), cluster, identity }
    }

    /// Checks what the other end claims against ourselves, and against its certificate.
    fn check(&self, ours: &Hello, certificate: Option<&CertificateDer<'_>>) -> Result<(), String> {
        if self.protocol != ours.protocol {
            return Err(format!(
                "one end speaks {:?} and the other {:?}; check the port, and the versions of both",
                self.protocol, ours.protocol
            ));
        }
        if self.cluster != ours.cluster {
            return Err(format!(
                "the two ends belong to different clusters, {} and {}; check the address",
                self.cluster, ours.cluster
            ));
        }
        if certificate.is_some_and(|certificate| !names(certificate, self.identity, self.cluster)) {
            return Err(format!("the certificate shown was not issued to {}", self.identity));
        }
        Ok(())
    }
}

/// A stream after step 2. With TLS the other end has always shown a certificate of our authority.
struct Secured {
    receiver: Receiver,
    sender: Sender,
    certificate: Option<CertificateDer<'static>>,
}

#[derive(Clone, Copy)]
enum Side {
    Caller,
    Listener,
}

/// How long the steps may take in all: ample for a slow link, since a stalled attempt blocks no other.
pub(crate) const TIME_LIMIT: Duration = Duration::from_secs(5);

pub(crate) async fn call<P: Purpose>(
    socket: TcpStream,
    credentials: &Credentials,
    purpose: &P,
) -> Result<Connection, Error> {
    let Secured { mut receiver, sender, certificate } = secure(socket, credentials, Side::Caller).await?;
    let ours = Hello::of::<P>(credentials);
    sender.queue(&ours);
    sender.post(purpose);
    let theirs = receiver.recv::<Result<Hello, String>>().await?.map_err(Error::Refused)?;
    theirs.check(&ours, certificate.as_ref()).map_err(Error::Refused)?;
    receiver.limit = MAX_BODY_BYTES;
    Ok(Connection { peer: theirs.identity, receiver, sender })
}

pub(crate) async fn answer<P: Purpose>(
    socket: TcpStream,
    credentials: &Credentials,
) -> Result<(Connection, P), Error> {
    let Secured { mut receiver, sender, certificate } = secure(socket, credentials, Side::Listener).await?;
    let refuse = |reason: String| {
        sender.post(&Err::<Hello, _>(&reason));
        Error::Refused(reason)
    };
    let (ours, theirs) = (Hello::of::<P>(credentials), receiver.recv::<Hello>().await?);
    theirs.check(&ours, certificate.as_ref()).map_err(refuse)?;
    let purpose: P = receiver.recv().await?;
    if !purpose.permits(theirs.identity, ours.identity) {
        return Err(refuse(format!("{} may not ask that of {}", theirs.identity, ours.identity)));
    }
    sender.post(&Ok::<_, String>(ours));
    receiver.limit = purpose.request_limit();
    Ok((Connection { peer: theirs.identity, receiver, sender }, purpose))
}

async fn secure(mut socket: TcpStream, credentials: &Credentials, side: Side) -> Result<Secured, Error> {
    exchange_preambles(&mut socket, credentials.tls.is_some()).await?;
    let ((read, write), certificate) = match &credentials.tls {
        None => (split_plain(socket), None),
        Some(tls) => {
            let name = ServerName::try_from(ANY_MEMBER).expect("a valid name");
            let stream = match side {
                Side::Caller => tls.connector.connect(name, buffered(socket)).await.map(TlsStream::from),
                Side::Listener => tls.acceptor.accept(buffered(socket)).await.map(TlsStream::from),
            };
            let stream = stream.map_err(explain_tls_failure)?;
            let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first).cloned();
            let certificate = certificate.ok_or_else(|| Error::Refused("no certificate was shown".into()))?;
            (split_tls(stream), Some(certificate))
        }
    };
    Ok(Secured { receiver: Receiver::new(read, HELLO_BYTES), sender: Sender::new(write), certificate })
}

fn explain_tls_failure(error: std::io::Error) -> Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref::<rustls::Error>()) {
        Some(cause) => {
            Error::Refused(format!("TLS failed ({cause}); both ends need certificates of the same cluster"))
        }
        None => error.into(),
    }
}

async fn exchange_preambles(socket: &mut TcpStream, tls: bool) -> Result<(), Error> {
    socket.write_all(&[&MAGIC[..], &[VERSION, tls.into()]].concat()).await?;
    let mut theirs = [0; MAGIC.len() + 2];
    socket.read_exact(&mut theirs).await.map_err(|_| Error::Closed)?;
    let [magic @ .., version, their_tls] = theirs;
    let problem = if &magic != MAGIC {
        "the other end does not speak Synod's protocol; check the address".into()
    } else if version != VERSION {
        format!("the other end speaks format version {version}, this build {VERSION}; upgrade the older")
    } else if their_tls != u8::from(tls) {
        "one end uses TLS and the other does not; give both their certificates".into()
    } else {
        return Ok(());
    };
    Err(Error::Refused(problem))
}
