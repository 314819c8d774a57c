//! Who may see the page.

use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, HOST, WWW_AUTHENTICATE};
use axum::http::uri::Authority;
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use ring::hmac;
use ring::rand::SystemRandom;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::TlsAcceptor;

use crate::Error;

/// A user and a password for HTTP's basic authentication. They are kept as a MAC, which is compared in
/// constant time.
#[derive(Clone)]
pub struct Login(Arc<(hmac::Key, hmac::Tag)>);

impl Login {
    /// Guessing is not slowed, since that would let a stranger lock operators out during an incident. The
    /// password must be too long to guess instead.
    pub(crate) const SHORTEST: usize = 16;

    /// Refuses a short password.
    pub fn new(user: &str, password: &str) -> Result<Self, Error> {
        if password.chars().count() < Self::SHORTEST {
            return Err(Error::WeakPassword);
        }
        let key = hmac::Key::generate(hmac::HMAC_SHA256, &SystemRandom::new()).expect("Linux has randomness");
        let tag = hmac::sign(&key, format!("{user}:{password}").as_bytes());
        Ok(Self(Arc::new((key, tag))))
    }

    fn matches(&self, header: &HeaderValue) -> bool {
        let (key, tag) = &*self.0;
        let given = header.as_bytes().strip_prefix(b"Basic ").and_then(|it| BASE64_STANDARD.decode(it).ok());
        given.is_some_and(|given| hmac::verify(key, &given, tag.as_ref()).is_ok())
    }
}

/// A certificate to serve HTTPS with.
pub struct Tls(pub(crate) TlsAcceptor);

impl Tls {
    /// Reads a chain and its key, both in PEM.
    pub fn load(cert: &Path, key: &Path) -> Result<Self, Error> {
        let unusable = |file: &Path, error: &dyn ToString| Error::Tls(file.into(), error.to_string());
        let chain = CertificateDer::pem_file_iter(cert).and_then(Iterator::collect);
        let chain = chain.map_err(|error| unusable(cert, &error))?;
        // The parser's own error can quote the key.
        let key =
            PrivateKeyDer::from_pem_file(key).map_err(|_| unusable(key, &"it holds no key in PEM form"))?;
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds quickly everywhere")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .and_then(|config| config.with_no_client_auth().with_single_cert(chain, key));
        Ok(Self(Arc::new(config.map_err(|error| unusable(cert, &error))?).into()))
    }
}

/// Demands the login if there is one.
///
/// Without one, the request must name a loopback host. Any web site can point its own name at 127.0.0.1, and so
/// read this port through the operator's browser (DNS rebinding), but its requests still carry its name.
pub(crate) async fn guard(State(login): State<Option<Login>>, request: Request, next: Next) -> Response {
    let headers = request.headers();
    match login {
        Some(login) if !headers.get(AUTHORIZATION).is_some_and(|given| login.matches(given)) => {
            let challenge = [(WWW_AUTHENTICATE, r#"Basic realm="Synod", charset="UTF-8""#)];
            (StatusCode::UNAUTHORIZED, challenge, "log in first\n").into_response()
        }
        None if !headers.get(HOST).is_some_and(names_loopback) => {
            (StatusCode::FORBIDDEN, "without a login, this is served only as localhost\n").into_response()
        }
        _ => next.run(request).await,
    }
}

/// The port does not matter, so that an SSH tunnel works.
fn names_loopback(header: &HeaderValue) -> bool {
    let Ok(authority) = Authority::try_from(header.as_bytes()) else { return false };
    let host = authority.host().trim_matches(['[', ']']);
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_that_no_stranger_can_own_count_as_loopback() {
        let counts = |host| names_loopback(&HeaderValue::from_static(host));
        assert!(["localhost", "LocalHost:80", "127.0.0.1:4399", "[::1]:9"].into_iter().all(counts));
        let strangers =
            ["", "localhost.example", "127.0.0.1.example", "localhost@example", "10.0.0.1", "0.0.0.0"];
        assert!(!strangers.into_iter().any(counts));
    }
}
