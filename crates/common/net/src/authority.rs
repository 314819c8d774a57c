//! A cluster's own certificate authority.
//!
//! Its key is needed only to issue certificates, and belongs on no member.

use std::time::{Duration, SystemTime};

use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData,
};
use ring::digest::{SHA256, digest};
use synod_types::{ClusterId, Serial};

use crate::certificate::encode_serial;
use crate::error::{unusable, unusable_key};
use crate::preauth::{Secret, random};
use crate::tls::{ANY_MEMBER, dns_name};
use crate::{AuthorityId, CertificateInfo, Credentials, Error, Identity, sql_certificate};

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);
const AUTHORITY_LIFETIME: Duration = YEAR.saturating_mul(10);

/// A certificate and its private key, both in PEM.
#[derive(Clone)]
pub struct Certificate {
    /// The certificate.
    pub certificate: String,
    /// The private key. Keep it from other users' eyes.
    pub key: String,
}

/// What to put in a new certificate, besides its holder's identity.
///
/// It is valid from 1975 on, so a clock that has been set back locks nobody out.
#[derive(Clone, Debug)]
pub struct CertificateOptions {
    /// DNS names or IP addresses, so that it can serve SQL clients that check the host they called.
    pub hosts: Vec<String>,
    /// Its place among its holder's certificates.
    pub serial: Serial,
    /// How long it is valid from now on, unless the authority expires first.
    pub lifetime: Duration,
}

impl Default for CertificateOptions {
    fn default() -> Self {
        Self { hosts: Vec::new(), serial: Serial::default(), lifetime: YEAR }
    }
}

/// Issues the certificates of one cluster.
pub struct Authority {
    cluster: ClusterId,
    own: Certificate,
    details: CertificateInfo,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// A new authority, with a fresh key.
    pub fn generate(cluster: ClusterId) -> Result<Self, Error> {
        let key = new_key()?;
        let certificate = authority_params(cluster, &key).self_signed(&key).map_err(unusable("new CA"))?;
        Self::load(cluster, Certificate { certificate: certificate.pem(), key: key.serialize_pem() })
    }

    /// The authority whose [`own`](Self::own) certificate and key were saved earlier.
    pub fn load(cluster: ClusterId, own: Certificate) -> Result<Self, Error> {
        let key = KeyPair::from_pem(&own.key).map_err(unusable_key("CA key"))?;
        let (params, details) =
            (authority_params(cluster, &key), CertificateInfo::from_pem(&own.certificate)?);
        if CertificateInfo::of(params.self_signed(&key).map_err(unusable_key("CA key"))?.der())?.issuer
            != details.issuer
        {
            return Err(Error::Setup(format!(
                "the authority's key and certificate are not a pair of cluster {cluster}; \
                 `synod cert new-authority` makes one"
            )));
        }
        Ok(Self { cluster, own, details, issuer: Issuer::new(params, key) })
    }

    /// The CA certificate, which every process needs, and its key, which none does.
    pub fn own(&self) -> &Certificate {
        &self.own
    }

    /// What the certificates that it issues name as their issuer.
    pub fn id(&self) -> AuthorityId {
        self.details.issuer
    }

    /// A certificate for `identity`, with a fresh key. A member's key comes with its [`sql_certificate`].
    pub fn issue(&self, identity: Identity, options: &CertificateOptions) -> Result<Certificate, Error> {
        if let Some(host) = options.hosts.iter().find(|host| is_identity(host)) {
            return Err(Error::Setup(format!("`{host}` cannot be a host: names in .synod are identities")));
        }
        let mut names = vec![dns_name(identity, self.cluster)];
        names.extend(matches!(identity, Identity::Member(_)).then(|| ANY_MEMBER.to_string()));
        names.extend_from_slice(&options.hosts);
        let (name, both) = (dns_name(identity, self.cluster), vec![ServerAuth, ClientAuth]);
        let (certificate, key) = self.sign(name, names, both, options)?;
        let mut key =
            key.serialize_pem() + &Secret::issue(self.issuer.key().serialized_der(), identity).to_pem();
        if let Identity::Member(member) = identity {
            let name = format!("SQL of member {member} of Synod cluster {}", self.cluster);
            let (certificate, own_key) = self.sign(name, options.hosts.clone(), vec![ServerAuth], options)?;
            key += &sql_certificate::to_pem(certificate.der(), own_key.serialized_der());
        }
        Ok(Certificate { certificate: certificate.pem(), key })
    }

    fn sign(
        &self,
        common_name: String,
        names: Vec<String>,
        purposes: Vec<ExtendedKeyUsagePurpose>,
        options: &CertificateOptions,
    ) -> Result<(rcgen::Certificate, KeyPair), Error> {
        let mut params = CertificateParams::new(names).map_err(unusable("host name"))?;
        params.distinguished_name.push(DnType::CommonName, common_name);
        params.serial_number = Some(encode_serial(options.serial, random()).into());
        let expires = SystemTime::now() + options.lifetime.min(AUTHORITY_LIFETIME);
        params.not_after = expires.min(self.details.expires).into();
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages = purposes;
        let key = new_key()?;
        Ok((params.signed_by(&key, &self.issuer).map_err(unusable_key("CA key"))?, key))
    }

    /// Credentials with a newly issued certificate that never touches a disk.
    pub fn credentials(&self, identity: Identity) -> Result<Credentials, Error> {
        let Certificate { certificate, key } = self.issue(identity, &CertificateOptions::default())?;
        Credentials::from_pem(self.cluster, identity, &self.own.certificate, &certificate, &key)
    }
}

impl CertificateOptions {
    /// The options for a certificate that replaces the one in `pem`: the same hosts, and the next serial.
    pub fn renewing(pem: &str) -> Result<Self, Error> {
        use x509_parser::extensions::GeneralName;
        let (_, block) = x509_parser::pem::parse_x509_pem(pem.as_bytes()).map_err(unusable("certificate"))?;
        let parsed = block.parse_x509().map_err(unusable("certificate"))?;
        let names = parsed.subject_alternative_name().map_err(unusable("certificate"))?;
        let host = |name: &GeneralName<'_>| match *name {
            GeneralName::DNSName(name) if !is_identity(name) => Some(name.to_string()),
            GeneralName::IPAddress(bytes) => {
                let v4 = <[u8; 4]>::try_from(bytes).map(std::net::IpAddr::from);
                Some(v4.or_else(|_| <[u8; 16]>::try_from(bytes).map(Into::into)).ok()?.to_string())
            }
            _ => None,
        };
        let hosts = names.iter().flat_map(|names| &names.value.general_names).filter_map(host).collect();
        Ok(Self { hosts, serial: CertificateInfo::from_pem(pem)?.serial.renewed(), ..Self::default() })
    }
}

fn is_identity(name: &str) -> bool {
    name.to_ascii_lowercase().ends_with(".synod")
}

/// Makes a key. The library's default of P-384 is not used, because each end of a handshake would take 4
/// ms of CPU.
fn new_key() -> Result<KeyPair, Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).map_err(unusable("new key"))
}

/// The name includes a digest of the key, so that two authorities of one cluster never share it.
fn authority_params(cluster: ClusterId, key: &KeyPair) -> CertificateParams {
    let digest =
        u64::from_be_bytes(*digest(&SHA256, key.der_bytes()).as_ref().first_chunk().expect("32 bytes"));
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, format!("Synod cluster {cluster} {digest:016x}"));
    params.not_after = (SystemTime::now() + AUTHORITY_LIFETIME).into();
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}
