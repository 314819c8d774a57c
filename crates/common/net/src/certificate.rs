//! What a certificate says, apart from its keys.

use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use ring::digest::{SHA256, digest};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use synod_types::Serial;

use crate::Error;
use crate::error::unusable;

/// An X.509 serial number is this byte, the two halves of a [`Serial`], and eight random bytes.
const SERIAL_TAG: u8 = 1;

/// Tells a cluster's authorities apart while one replaces another. It is a digest of the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuthorityId(u64);

impl AuthorityId {
    fn of(name: &x509_parser::x509::X509Name<'_>) -> Self {
        Self(u64::from_be_bytes(*digest(&SHA256, name.as_raw()).as_ref().first_chunk().expect("32 bytes")))
    }
}

impl fmt::Display for AuthorityId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// The fields of a certificate that matter for revocation and rotation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateInfo {
    /// Its place among its holder's certificates.
    pub serial: Serial,
    /// When it stops opening new connections.
    pub expires: SystemTime,
    /// Who signed it. An authority signs its own.
    pub issuer: AuthorityId,
}

impl CertificateInfo {
    /// Reads the first certificate in a PEM text. Nothing is verified.
    pub fn from_pem(pem: &str) -> Result<Self, Error> {
        Self::of(&CertificateDer::from_pem_slice(pem.as_bytes()).map_err(unusable("certificate"))?)
    }

    pub(crate) fn of(certificate: &CertificateDer<'_>) -> Result<Self, Error> {
        let (_, parsed) =
            x509_parser::parse_x509_certificate(certificate).map_err(unusable("certificate"))?;
        let seconds = parsed.validity().not_after.timestamp().try_into().unwrap_or(0);
        Ok(Self {
            serial: decode_serial(parsed.raw_serial()).unwrap_or_default(),
            expires: UNIX_EPOCH + Duration::from_secs(seconds),
            issuer: AuthorityId::of(parsed.issuer()),
        })
    }
}

/// The certificate that a process uses now, and the authorities that it trusts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateStatus {
    /// The process's own certificate. The expiry is its issuer's, if that comes first.
    pub own: CertificateInfo,
    /// The trusted authorities. There is more than one only while the authority is being replaced.
    pub trusted: Vec<AuthorityId>,
}

pub(crate) fn encode_serial(serial: Serial, random: [u8; 8]) -> Vec<u8> {
    [&[SERIAL_TAG][..], &serial.generation.to_be_bytes(), &serial.renewal.to_be_bytes(), &random].concat()
}

fn decode_serial(bytes: &[u8]) -> Option<Serial> {
    let [SERIAL_TAG, a, b, c, d, e, f, g, h, ..] = <[u8; 17]>::try_from(bytes).ok()? else { return None };
    Some(Serial { generation: u32::from_be_bytes([a, b, c, d]), renewal: u32::from_be_bytes([e, f, g, h]) })
}
