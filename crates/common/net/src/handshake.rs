//! How two ends learn whether they belong together.
//!
//! 1. Each sends a fixed preamble in the clear, so that a wrong port, version or TLS setting gets
//!    a plain explanation instead of a TLS alert.
//! 2. Unless both are without TLS: the caller answers the [pre-authentication](crate::preauth) challenge,
//!    which came with the listener's preamble, and goes straight on to TLS.
//! 3. The caller sends a [`Hello`] and its [`Purpose`]; the listener answers with its own `Hello`
//!    or a refusal.
//! 4. Each checks that the other is of its own [generation](crate::generation), and otherwise hangs up. This comes
//!    last, so that the caller learns the listener's generation, and who says so.

use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::{CertificateDer, ServerName};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use synod_types::codec::{Added, Reader};
use synod_types::{ClusterId, Generation, Serial};
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio_rustls::TlsStream;

use crate::connection::WriteHalf;
use crate::frame::{self, MAX_BODY_BYTES, VERSION};
use crate::preauth::{self, Challenge, Queue, Response};
use crate::socket::Socket;
use crate::tls::{ANY_MEMBER, Tls, names};
use crate::{Caller, CertificateInfo, Connection, Credentials, Error, Identity, Receiver, Sender};

/// rustls asks for 4 KiB at a time; a buffer beneath it turns that into one system call a batch.
/// Routers, which are many and are sent no batches, do without.
const SOCKET_BUFFER_BYTES: usize = 128 << 10;

const MAGIC: &[u8; 6] = b"synod\0";

/// The most that either end may send before it is let in.
const HELLO_BYTES: usize = 4 << 10;

/// Why a caller connects. Each kind of port has an enum of its own.
pub trait Purpose: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The port's protocol and version, such as `log/1`. Two ends that differ in it cannot talk at all,
    /// so a message changes as `docs/reference/formats.md` says instead.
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
    /// A build that does not say is in generation 0, and does not check the other end's.
    #[serde(default, with = "Added::<654>")]
    generation: Option<Generation>,
    /// See [`Credentials::across_generations`].
    #[serde(default, with = "Added::<655>")]
    crosses_generations: bool,
}

impl Hello {
    fn of<P: Purpose>(credentials: &Credentials) -> Self {
        let (cluster, identity) = (credentials.cluster(), credentials.identity());
        let (generation, crosses_generations) =
            (Some(credentials.generation()), credentials.crosses_generations);
        Self { protocol: P::PROTOCOL.into(), cluster, identity, generation, crosses_generations }
    }

    /// Checks what the other end claims against ourselves.
    fn check(&self, ours: &Hello) -> Result<(), String> {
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
        if self.generation.is_none() && ours.generation > Some(Generation(0)) && !ours.crosses_generations {
            return Err(
                "a recovery has been forced, and one end's release is too old for that; upgrade it".into()
            );
        }
        Ok(())
    }
}

/// An accepted stream that has finished the cheap steps before TLS.
pub(crate) struct Greeted {
    pub queue: Queue,
    stream: TcpStream,
    tls: Option<Arc<Tls>>,
}

/// A stream after step 2. With TLS the other end has always shown a certificate of our authority.
struct Secured {
    socket: Socket,
    receiver: Receiver,
    write: WriteHalf,
    certificate: Option<CertificateDer<'static>>,
}

/// How long the whole handshake may take. It can be generous enough for a slow link, since a stalled attempt
/// blocks no other.
pub(crate) const TIME_LIMIT: Duration = Duration::from_secs(5);

pub(crate) async fn call<P: Purpose>(
    mut stream: TcpStream,
    credentials: &Credentials,
    purpose: &P,
) -> Result<Connection, Error> {
    let tls = credentials.tls();
    exchange_preambles(&mut stream, tls.is_some(), &[]).await?;
    let mut secured = match tls {
        None => Secured::plain(stream),
        Some(tls) => {
            let mut challenge = Challenge::default();
            stream.read_exact(&mut challenge).await.map_err(|_| Error::Closed)?;
            stream.write_all(&tls.secret.respond(&challenge)).await?;
            let (socket, name) =
                (Socket::new(stream), ServerName::try_from(ANY_MEMBER).expect("a valid name"));
            let buffered = buffered(&socket, credentials.identity() != Identity::Router);
            Secured::tls(socket, tls.connector.connect(name, buffered).await.map(TlsStream::from))?
        }
    };
    let (ours, mut frames) = (Hello::of::<P>(credentials), Vec::new());
    frame::encode(&ours, &mut frames);
    frame::encode(purpose, &mut frames);
    secured.send(&frames).await?;
    let theirs = secured.receiver.recv::<Result<Hello, String>>().await?.map_err(Error::Refused)?;
    let serial = secured.identify(&theirs, &ours, credentials).map_err(Error::Refused)?;
    if !ours.crosses_generations {
        let generation = theirs.generation.unwrap_or_default();
        let admitted = credentials.admit_generation(generation, serial, &secured.socket);
        // A store follows its own log node into a new generation, and gets through when it calls again.
        if theirs.identity == ours.identity {
            credentials.advance_to(generation);
        }
        admitted?;
    }
    let Secured { mut receiver, write, .. } = secured;
    receiver.limit = MAX_BODY_BYTES;
    if !matches!(ours.identity, Identity::Member(_)) {
        receiver.reader = Reader::Observer;
    }
    Ok(Connection { peer: theirs.identity, serial, receiver, sender: Sender::new(write) })
}

/// The listener's steps before TLS.
pub(crate) async fn greet(mut stream: TcpStream, credentials: &Credentials) -> Result<Greeted, Error> {
    let Some(tls) = credentials.tls() else {
        exchange_preambles(&mut stream, false, &[]).await?;
        return Ok(Greeted { queue: Queue::Members, stream, tls: None });
    };
    let (challenge, mut response): (Challenge, _) = (preauth::random(), Response::default());
    exchange_preambles(&mut stream, true, &challenge).await?;
    stream.read_exact(&mut response).await.map_err(|_| Error::Closed)?;
    Ok(Greeted { queue: tls.secret.judge(&challenge, &response), stream, tls: Some(tls) })
}

/// The listener's remaining steps. `permit` says whether that caller may open one more connection.
pub(crate) async fn answer<P: Purpose>(
    Greeted { queue, stream, tls }: Greeted,
    credentials: &Credentials,
    permit: impl Fn(Identity) -> Result<OwnedSemaphorePermit, String>,
) -> Result<(Caller, P), Error> {
    let mut secured = match tls {
        None => Secured::plain(stream),
        Some(tls) => {
            let socket = Socket::new(stream);
            let buffered = buffered(&socket, queue != Queue::Routers);
            Secured::tls(socket, tls.acceptor.accept(buffered).await.map(TlsStream::from))?
        }
    };
    let (ours, theirs) = (Hello::of::<P>(credentials), secured.receiver.recv::<Hello>().await?);
    let verdict = match secured.identify(&theirs, &ours, credentials) {
        Ok(serial) => match secured.receiver.recv_or_skip::<P, ()>().await? {
            Ok(purpose) if purpose.permits(theirs.identity, ours.identity) => {
                permit(theirs.identity).map(|permit| (serial, purpose, permit))
            }
            Ok(_) => Err(format!("{} may not ask that of {}", theirs.identity, ours.identity)),
            Err(()) => Err(format!("{} runs a release that is too old for this kind of call", ours.identity)),
        },
        Err(reason) => Err(reason),
    };
    let mut reply = Vec::new();
    frame::encode(&verdict.as_ref().map(|_| &ours), &mut reply);
    let sent = secured.send(&reply).await;
    let (serial, purpose, permit) = verdict.map_err(Error::Refused)?;
    sent?;
    if !(theirs.crosses_generations && theirs.identity == Identity::Admin) {
        credentials.admit_generation(theirs.generation.unwrap_or_default(), serial, &secured.socket)?;
    }

    let Secured { socket, mut receiver, write, .. } = secured;
    socket.hold(permit);
    receiver.limit = purpose.request_limit();
    Ok((Caller { identity: theirs.identity, serial, socket, receiver, write }, purpose))
}

fn buffered(socket: &Socket, carries_batches: bool) -> BufReader<Socket> {
    BufReader::with_capacity(if carries_batches { SOCKET_BUFFER_BYTES } else { 1 }, socket.clone())
}

impl Secured {
    fn plain(stream: TcpStream) -> Self {
        let socket = Socket::new(stream);
        let receiver = Receiver::new(Box::new(socket.clone()), HELLO_BYTES);
        Self { receiver, write: Box::new(socket.clone()), socket, certificate: None }
    }

    fn tls(socket: Socket, stream: std::io::Result<TlsStream<BufReader<Socket>>>) -> Result<Self, Error> {
        let stream = stream.map_err(explain_tls_failure)?;
        // With no intermediates, the issuer that a certificate names is the authority that signed it.
        let Some([certificate]) = stream.get_ref().1.peer_certificates() else {
            return Err(Error::Refused("exactly one certificate must be shown".into()));
        };
        let certificate = Some(certificate.clone());
        let (read, write) = tokio::io::split(stream);
        let receiver = Receiver::new(Box::new(read), HELLO_BYTES);
        Ok(Self { socket, receiver, write: Box::new(write), certificate })
    }

    /// Checks the other end's claim against its certificate, and that against the revocations.
    fn identify(
        &self,
        theirs: &Hello,
        ours: &Hello,
        credentials: &Credentials,
    ) -> Result<Option<Serial>, String> {
        theirs.check(ours)?;
        let Some(certificate) = &self.certificate else { return Ok(None) };
        if !names(certificate, theirs.identity, theirs.cluster) {
            return Err(format!("the certificate shown was not issued to {}", theirs.identity));
        }
        let shown = CertificateInfo::of(certificate).map_err(|error| error.to_string())?;
        credentials.admit(theirs.identity, shown, &self.socket)?;
        Ok(Some(shown.serial))
    }

    async fn send(&mut self, frames: &[u8]) -> std::io::Result<()> {
        self.write.write_all(frames).await?;
        self.write.flush().await
    }
}

fn explain_tls_failure(error: std::io::Error) -> Error {
    match error.get_ref().and_then(|inner| inner.downcast_ref::<rustls::Error>()) {
        Some(cause) => Error::Refused(format!(
            "TLS failed ({cause}); both ends need unexpired certificates of the same cluster"
        )),
        None => error.into(),
    }
}

async fn exchange_preambles(socket: &mut TcpStream, tls: bool, challenge: &[u8]) -> Result<(), Error> {
    socket.write_all(&[&MAGIC[..], &[VERSION, tls.into()], challenge].concat()).await?;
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
