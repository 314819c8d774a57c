//! A cluster's own certificate authority.
//!
//! Its key is needed only to issue certificates, and need not be on any member. Certificates do
//! not expire: a date that passes unnoticed would stop a healthy cluster.

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use synod_types::ClusterId;

use crate::credentials::{ANY_MEMBER, dns_name, unusable};
use crate::{Credentials, Error, Identity};

/// A certificate and its private key, both in PEM.
#[derive(Clone)]
pub struct Certificate {
    /// The certificate.
    pub certificate: String,
    /// The private key. Keep it from other users' eyes.
    pub key: String,
}

/// Issues the certificates of one cluster.
pub struct Authority {
    cluster: ClusterId,
    own: Certificate,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// A new authority, with a fresh key.
    pub fn generate(cluster: ClusterId) -> Result<Self, Error> {
        let key = new_key()?;
        let certificate = authority_params(cluster).self_signed(&key).map_err(unusable("new CA"))?;
        Self::load(cluster, Certificate { certificate: certificate.pem(), key: key.serialize_pem() })
    }

    /// The authority whose [`own`](Self::own) certificate and key were saved earlier.
    pub fn load(cluster: ClusterId, own: Certificate) -> Result<Self, Error> {
        let key = KeyPair::from_pem(&own.key).map_err(unusable("CA key"))?;
        Ok(Self { cluster, own, issuer: Issuer::new(authority_params(cluster), key) })
    }

    /// The CA certificate, which every process needs, and its key, which none does.
    pub fn own(&self) -> &Certificate {
        &self.own
    }

    /// A certificate for `identity`. It also names `hosts` (DNS names or IP addresses), so that
    /// it can serve SQL clients that check the host they called.
    pub fn issue(&self, identity: Identity, hosts: &[String]) -> Result<Certificate, Error> {
        if let Some(host) = hosts.iter().find(|host| host.to_ascii_lowercase().ends_with(".synod")) {
            return Err(Error::Setup(format!("`{host}` cannot be a host: names in .synod are identities")));
        }
        let mut names = vec![dns_name(identity, self.cluster)];
        names.extend(matches!(identity, Identity::Member(_)).then(|| ANY_MEMBER.to_string()));
        names.extend_from_slice(hosts);
        let mut params = CertificateParams::new(names).map_err(unusable("host name"))?;
        params.distinguished_name.push(DnType::CommonName, dns_name(identity, self.cluster));
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = new_key()?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(unusable("CA key"))?;
        Ok(Certificate { certificate: certificate.pem(), key: key.serialize_pem() })
    }

    /// Credentials with a newly issued certificate that never touches a disk.
    pub fn credentials(&self, identity: Identity) -> Result<Credentials, Error> {
        let Certificate { certificate, key } = self.issue(identity, &[])?;
        Credentials::from_pem(self.cluster, identity, &self.own.certificate, &certificate, &key)
    }
}

/// Not the library's default of P-384, with which each end of a handshake takes 4 ms of CPU.
fn new_key() -> Result<KeyPair, Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(unusable("new key"))
}

fn authority_params(cluster: ClusterId) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Synod cluster {cluster}"));
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}
