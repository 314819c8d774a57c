//! Connecting and logging in.

use std::io;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::{Connection, Error, read_packet};
use crate::{
    AuthSwitch, Done, Greeting, Inbox, Login, Malformed, NATIVE_PASSWORD, Outbox, Stream, capability, status,
};

/// A row may hold several values that are each as large as a request. This is MySQL's own limit.
const MAX_ROW_BYTES: usize = 1 << 30;

/// Where to connect, and as whom.
#[derive(Clone)]
pub struct Options {
    /// `host:port`.
    pub address: String,
    /// The user's name.
    pub user: String,
    /// The user's password.
    pub password: String,
    /// The database to start in.
    pub database: Option<String>,
    /// If given, the connection is encrypted or fails.
    // Off unless given, since it needs an authority to trust. Give it if the network is not trusted, or the server
    // requires TLS. The gain was not measured. See journal/defaults.md.
    pub tls: Option<Tls>,
}

impl Options {
    /// Options for a connection without TLS, and with no database chosen.
    pub fn new(address: impl ToString, user: &str, password: &str) -> Self {
        let (address, user, password) = (address.to_string(), user.into(), password.into());
        Self { address, user, password, database: None, tls: None }
    }

    /// Starts in the database `name`.
    pub fn database(self, name: &str) -> Self {
        Self { database: Some(name.into()), ..self }
    }

    /// Insists on TLS.
    pub fn tls(self, tls: Tls) -> Self {
        Self { tls: Some(tls), ..self }
    }
}

/// Which servers to trust.
#[derive(Clone, Debug)]
pub struct Tls(pub Arc<ClientConfig>);

impl Tls {
    /// Trusts servers whose certificate names the host dialled and is signed by an authority in `pem`.
    pub fn trusting(pem: &[u8]) -> io::Result<Self> {
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(pem) {
            roots.add(certificate.map_err(io::Error::other)?).map_err(io::Error::other)?;
        }
        if roots.is_empty() {
            return Err(io::Error::other("it holds no certificate in PEM form"));
        }
        #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
        let builder = ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into());
        let builder = builder.with_safe_default_protocol_versions().map_err(io::Error::other)?;
        Ok(Self(builder.with_root_certificates(roots).with_no_client_auth().into()))
    }

    /// Encrypts a connection to `address` whose server has just been asked for TLS.
    pub async fn start(&self, address: &str, stream: Stream) -> io::Result<Stream> {
        let Stream::Plain(socket) = stream else { return Ok(stream) };
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let socket = TlsConnector::from(self.0.clone()).connect(name, socket).await?;
        Ok(Stream::Tls(Box::new(socket.into())))
    }
}

impl Connection {
    /// Connects and logs in.
    pub async fn open(options: &Options) -> Result<Self, Error> {
        let socket = TcpStream::connect(&options.address).await?;
        crate::tune(&socket)?;
        let mut stream = Stream::Plain(socket);
        let (mut inbox, mut outbox) = (Inbox::new(MAX_ROW_BYTES), Outbox::default());

        let greeting = Greeting::decode(&read_packet(&mut stream, &mut inbox, &mut outbox).await?)?;
        if greeting.capabilities & capability::DEPRECATE_EOF == 0 {
            return Err(Malformed("the server is older than MySQL 5.7 and MariaDB 10.2").into());
        }
        let mut capabilities = capability::USUAL;
        if let Some(tls) = &options.tls {
            // Bytes that came in the clear must never pass for part of the encrypted session.
            if greeting.capabilities & capability::SSL == 0 || inbox.pending() > 0 {
                return Err(io::Error::other("the server does not offer TLS").into());
            }
            capabilities |= capability::SSL;
            outbox.packet(|out| Login::encode_preamble(capabilities, out));
            stream.send(&mut outbox).await?;
            stream = tls.start(&options.address, stream).await?;
        }

        let mut connection = Self { stream, inbox, outbox, greeting, status: status::AUTOCOMMIT };
        connection.log_in(options, capabilities).await?;
        Ok(connection)
    }

    async fn log_in(&mut self, options: &Options, capabilities: u32) -> Result<(), Error> {
        let login = Login {
            capabilities,
            user: options.user.clone(),
            proof: self.greeting.challenge.proof(&options.password),
            database: options.database.clone(),
            method: NATIVE_PASSWORD.into(),
        };
        self.outbox.packet(|out| login.encode(out));
        let mut answer = self.read_packet().await?;
        if answer.first() != Some(&Done::OK) {
            let AuthSwitch(challenge) = AuthSwitch::decode(&answer)?;
            self.outbox.packet(|out| out.extend(challenge.proof(&options.password)));
            answer = self.read_packet().await?;
        }
        self.status = Done::decode(&answer)?.status;
        Ok(())
    }
}
