//! The TLS that SQL clients are offered. They prove who they are by password, not by certificate.

use std::sync::Arc;

use rustls::ServerConfig;
use synod_replica::Replica;
use tokio_rustls::TlsAcceptor;

/// It shows whichever certificate the member uses at the time, so a reload reaches SQL clients too.
pub fn acceptor(replica: &Replica) -> Option<TlsAcceptor> {
    #[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds without cmake")]
    let provider = rustls::crypto::ring::default_provider();
    let config = ServerConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()
        .expect("ring has TLS 1.2 and 1.3")
        .with_no_client_auth()
        .with_cert_resolver(replica.credentials()?.server_certificate()?);
    Some(Arc::new(config).into())
}
