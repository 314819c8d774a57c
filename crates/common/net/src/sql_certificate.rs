//! A member's second certificate, for a SQL server whose superusers can read its key.
//!
//! It names the member's hosts and no identity, and is good only for serving. So no process of the cluster accepts it. It
//! lies in the member's key file with its own key, and so is renewed and deployed with that.

use pem::{EncodeConfig, LineEnding, Pem};

use crate::Certificate;

/// Other readers of the key file pass over blocks with these labels.
const CERTIFICATE: &str = "SYNOD SQL SERVER";
const KEY: &str = "SYNOD SQL SERVER SECRET";

/// The one in a member's key file, unless that was issued without one.
pub fn from_pem(key_file: &str) -> Option<Certificate> {
    let blocks = pem::parse_many(key_file).ok()?;
    let relabel = |from, to| Some(encode(to, blocks.iter().find(|block| block.tag() == from)?.contents()));
    Some(Certificate { certificate: relabel(CERTIFICATE, "CERTIFICATE")?, key: relabel(KEY, "PRIVATE KEY")? })
}

pub(crate) fn to_pem(certificate: &[u8], key: &[u8]) -> String {
    encode(CERTIFICATE, certificate) + &encode(KEY, key)
}

fn encode(label: &str, contents: &[u8]) -> String {
    pem::encode_config(&Pem::new(label, contents), EncodeConfig::new().set_line_ending(LineEnding::LF))
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;
    use synod_types::{ClusterId, Identity, MemberId};

    use crate::{Authority, CertificateOptions, tls};

    #[test]
    fn it_names_the_hosts_and_proves_no_identity() {
        let (cluster, member) = (ClusterId(7), Identity::Member(MemberId::new(1)));
        let hosts = vec!["db1".to_owned(), "127.0.0.1".to_owned()];
        let options = CertificateOptions { hosts: hosts.clone(), ..Default::default() };
        let own = Authority::generate(cluster).unwrap().issue(member, &options).unwrap();
        let sql = super::from_pem(&own.key).unwrap();
        assert_eq!(CertificateOptions::renewing(&sql.certificate).unwrap().hosts, hosts);

        let certificate = CertificateDer::from_pem_slice(sql.certificate.as_bytes()).unwrap();
        assert!(!tls::names(&certificate, member, cluster));
        let (_, parsed) = x509_parser::parse_x509_certificate(&certificate).unwrap();
        let purposes = parsed.extended_key_usage().unwrap().unwrap().value;
        assert!(purposes.server_auth && !purposes.client_auth && !purposes.any);
        let [key] = &pem::parse_many(&sql.key).unwrap()[..] else {
            panic!("the server gets more than a key")
        };
        assert_ne!(*key, pem::parse(&own.key).unwrap());
    }
}
