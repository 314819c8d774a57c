//! Who a process is, and how it proves that.
//!
//! A certificate carries its holder's [`Identity`] and cluster as a DNS name, such as
//! `member-2.00c0ffee00c0ffee.synod`. Each end checks the name that the other claims against the
//! certificate it showed, so a member cannot pose as another member, nor a router as an admin.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use synod_types::{ClusterId, Identity};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::Error;

/// The name under which a certificate carries its holder's identity and cluster.
pub(crate) fn dns_name(identity: Identity, cluster: ClusterId) -> String {
    match identity {
        Identity::Member(id) => format!("member-{id}.{cluster}.synod"),
        Identity::Admin => format!("admin.{cluster}.synod"),
        Identity::Router => format!("router.{cluster}.synod"),
    }
}

/// The name that all members' certificates share, and that callers ask TLS for.
pub(crate) const ANY_MEMBER: &str = "member.synod";

/// A process's cluster, its identity and the means to prove both. Cheap to clone.
#[derive(Clone)]
pub struct Credentials {
    cluster: ClusterId,
    identity: Identity,
    pub(crate) tls: Option<Tls>,
}

#[derive(Clone)]
pub(crate) struct Tls {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
}

impl Credentials {
    /// Credentials that prove nothing, and therefore work on loopback only.
    pub fn plaintext(cluster: ClusterId, identity: Identity) -> Self {
        Self { cluster, identity, tls: None }
    }

    /// Credentials for mutual TLS: the cluster's CA certificate, and this process's certificate
    /// and private key.
    pub fn from_pem(
        cluster: ClusterId,
        identity: Identity,
        authority: &str,
        certificate: &str,
        key: &str,
    ) -> Result<Self, Error> {
        let authority = CertificateDer::from_pem_slice(authority.as_bytes()).map_err(unusable("CA file"))?;
        let certificate =
            CertificateDer::from_pem_slice(certificate.as_bytes()).map_err(unusable("certificate"))?;
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(unusable("private key"))?;
        if !names(&certificate, identity, cluster) {
            return Err(Error::Setup(format!(
                "the certificate was not issued to {identity} of cluster {cluster}; use the one that was"
            )));
        }
        Ok(Self { cluster, identity, tls: Some(Tls::new(authority, certificate, key)?) })
    }

    /// As [`from_pem`](Self::from_pem), from three files.
    pub fn from_files(
        cluster: ClusterId,
        identity: Identity,
        authority: &Path,
        certificate: &Path,
        key: &Path,
    ) -> Result<Self, Error> {
        let read = |path: &Path| {
            std::fs::read_to_string(path)
                .map_err(|error| Error::Setup(format!("cannot read {}: {error}", path.display())))
        };
        Self::from_pem(cluster, identity, &read(authority)?, &read(certificate)?, &read(key)?)
    }

    /// The cluster they belong to.
    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// Whose they are.
    pub fn identity(&self) -> Identity {
        self.identity
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let proof = if self.tls.is_some() { "TLS" } else { "plaintext" };
        write!(f, "{} of cluster {} ({proof})", self.identity, self.cluster)
    }
}

impl Tls {
    fn new(
        authority: CertificateDer<'static>,
        certificate: CertificateDer<'static>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, Error> {
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds quickly everywhere")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut roots = RootCertStore::empty();
        roots.add(authority).map_err(unusable("CA file"))?;
        let roots = Arc::new(roots);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(unusable("CA file"))?;
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring has TLS 1.3")
            .with_client_cert_verifier(verifier)
            .with_single_cert(vec![certificate.clone()], key.clone_key())
            .map_err(unusable("private key"))?;
        // Connections are few and long-lived; each shows its certificate afresh.
        server.send_tls13_tickets = 0;
        let client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring has TLS 1.3")
            .with_root_certificates(roots)
            .with_client_auth_cert(vec![certificate], key)
            .map_err(unusable("private key"))?;
        Ok(Self { connector: Arc::new(client).into(), acceptor: Arc::new(server).into() })
    }
}

/// Whether `certificate` was issued to that identity. Who signed it is for TLS to check.
pub(crate) fn names(certificate: &CertificateDer<'_>, identity: Identity, cluster: ClusterId) -> bool {
    let name = ServerName::try_from(dns_name(identity, cluster)).expect("identities have valid names");
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| rustls::client::verify_server_name(&parsed, &name))
        .is_ok()
}

pub(crate) fn unusable<E: fmt::Display>(what: &'static str) -> impl Fn(E) -> Error {
    move |error| Error::Setup(format!("the {what} is unusable ({error}); `synod init` makes proper ones"))
}

#[cfg(test)]
mod tests {
    use serde::{Deserialize, Serialize};
    use synod_types::MemberId;

    use super::*;
    use crate::{Authority, Listener, Purpose, dial};

    #[derive(Serialize, Deserialize)]
    struct Anything;

    impl Purpose for Anything {
        const PROTOCOL: &'static str = "anything/1";

        fn permits(&self, _: Identity, _: Identity) -> bool {
            true
        }
    }

    #[tokio::test]
    async fn a_genuine_certificate_cannot_pose_as_somebody_else() {
        let authority = Authority::generate(ClusterId(7)).unwrap();
        let [one, two, three] = [1, 2, 3].map(|number| Identity::Member(MemberId::new(number)));
        let honest = |identity| authority.credentials(identity).unwrap();
        let posing = |real, identity| Credentials { identity, ..honest(real) };
        for (server, client) in [
            (honest(one), posing(two, three)),
            (honest(one), posing(Identity::Router, Identity::Admin)),
            (posing(two, one), honest(three)),
        ] {
            let listener = Listener::<Anything>::bind(&server, "127.0.0.1:0").await.unwrap();
            let refused = dial(&client, &listener.address().to_string(), None, &Anything, None).await;
            assert!(refused.err().unwrap().to_string().contains("was not issued to"));
        }
    }
}
