//! The TLS configuration of a process, built from its three PEM files. A reload builds a new one.

use std::sync::Arc;

use rustls::client::Resumption;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use synod_types::{ClusterId, Identity};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::error::{unusable, unusable_key};
use crate::preauth::Secret;
use crate::{CertificateInfo, CertificateStatus, Error};

/// The name that all members' certificates share, and that callers ask TLS for.
pub(crate) const ANY_MEMBER: &str = "member.synod";

pub(crate) struct Tls {
    pub connector: TlsConnector,
    pub acceptor: TlsAcceptor,
    pub secret: Secret,
    pub status: CertificateStatus,
    pub own: Arc<CertifiedKey>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl Tls {
    pub fn new(cluster: ClusterId, identity: Identity, [ca, cert, key]: [&str; 3]) -> Result<Self, Error> {
        let certificate = CertificateDer::from_pem_slice(cert.as_bytes()).map_err(unusable("certificate"))?;
        if !names(&certificate, identity, cluster) {
            return Err(Error::Setup(format!(
                "the certificate was not issued to {identity} of cluster {cluster}; use the one that was"
            )));
        }
        let mut status = CertificateStatus { own: CertificateInfo::of(&certificate)?, trusted: Vec::new() };
        let mut roots = RootCertStore::empty();
        for authority in CertificateDer::pem_slice_iter(ca.as_bytes()) {
            let authority = authority.map_err(unusable("CA file"))?;
            let CertificateInfo { issuer, expires, .. } = CertificateInfo::of(&authority)?;
            if issuer == status.own.issuer {
                status.own.expires = status.own.expires.min(expires);
            }
            status.trusted.push(issuer);
            roots.add(authority).map_err(unusable("CA file"))?;
        }

        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds quickly everywhere")]
        let (provider, roots) = (Arc::new(rustls::crypto::ring::default_provider()), Arc::new(roots));
        let private = PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(unusable_key("private key"))?;
        let own = CertifiedKey::from_der(vec![certificate], private, &provider);
        let own = Arc::new(own.map_err(unusable("private key"))?);
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone())
            .build()
            .map_err(unusable("CA file"))?;
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring has TLS 1.3")
            .with_client_cert_verifier(verifier.clone())
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(own.clone())));
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("ring has TLS 1.3")
            .with_root_certificates(roots)
            .with_client_cert_resolver(Arc::new(SingleCertAndKey::from(own.clone())));
        // Session resumption is off. Connections are long-lived, and each must show its certificate afresh.
        (server.send_tls13_tickets, client.resumption) = (0, Resumption::disabled());
        let (connector, acceptor) = (Arc::new(client).into(), Arc::new(server).into());
        Ok(Self { connector, acceptor, secret: Secret::from_pem(key), status, own, verifier })
    }

    /// Fails unless a peer with the same CA file would accept this certificate now.
    pub fn check_own(&self) -> Result<(), Error> {
        let verdict = self.verifier.verify_client_cert(&self.own.cert[0], &[], UnixTime::now());
        verdict.map(drop).map_err(|error| {
            Error::Setup(format!("the certificate is not valid ({error}); `synod cert renew` issues another"))
        })
    }
}

/// The name under which a certificate carries its holder's identity and cluster.
pub(crate) fn dns_name(identity: Identity, cluster: ClusterId) -> String {
    match identity {
        Identity::Member(id) => format!("member-{id}.{cluster}.synod"),
        Identity::Admin => format!("admin.{cluster}.synod"),
        Identity::Router => format!("router.{cluster}.synod"),
        Identity::Binlog => format!("binlog.{cluster}.synod"),
    }
}

/// Whether `certificate` was issued to that identity. Who signed it is for TLS to check.
pub(crate) fn names(certificate: &CertificateDer<'_>, identity: Identity, cluster: ClusterId) -> bool {
    let name = ServerName::try_from(dns_name(identity, cluster)).expect("identities have valid names");
    ParsedCertificate::try_from(certificate)
        .and_then(|parsed| rustls::client::verify_server_name(&parsed, &name))
        .is_ok()
}
