//! Who a process is, how it proves that, and whom it believes.
//!
//! A certificate carries its holder's [`Identity`] and cluster as a DNS name, such as
//! `member-2.00c0ffee00c0ffee.synod`. Each end checks the name that the other claims against the
//! certificate it showed, so a member cannot pose as another member, nor a router as an admin.
//!
//! Every connection, dialled or accepted, is recorded here. When a certificate is revoked or an
//! authority is dropped, the connections that rest on it are cut, so no server has to remember a
//! check. Expiry cuts nothing: a date that passes unnoticed should not stop a healthy cluster at once.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use parking_lot::Mutex;
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use synod_telemetry::Metrics;
use synod_types::{ClusterId, Epoch, Identity, Revocations, Serial};
use tokio::signal::unix::{SignalKind, signal};
use tracing::{info, warn};

use crate::socket::{Socket, WeakSocket};
use crate::tls::Tls;
use crate::{CertificateInfo, CertificateStatus, Error, revocation_list};

/// A process's cluster, its identity and the means to prove both. Clones share all changes.
#[derive(Clone)]
pub struct Credentials {
    cluster: ClusterId,
    identity: Identity,
    /// This is `None` without TLS.
    trust: Option<Arc<Mutex<Trust>>>,
}

struct Trust {
    tls: Arc<Tls>,
    /// The CA file, the certificate and the key, if that is where they came from.
    files: Option<[PathBuf; 3]>,
    revoked: Revocations,
    forced: Epoch,
    connections: Vec<(Identity, CertificateInfo, WeakSocket)>,
}

impl Credentials {
    /// Credentials that prove nothing, and therefore work on loopback only.
    pub fn plaintext(cluster: ClusterId, identity: Identity) -> Self {
        Self { cluster, identity, trust: None }
    }

    /// Credentials for mutual TLS: the certificates of the cluster's authorities, and this
    /// process's certificate and private key.
    pub fn from_pem(
        cluster: ClusterId,
        identity: Identity,
        authority: &str,
        certificate: &str,
        key: &str,
    ) -> Result<Self, Error> {
        Ok(Self::new(cluster, identity, Tls::new(cluster, identity, [authority, certificate, key])?, None))
    }

    /// As [`from_pem`](Self::from_pem), from three files and the [`revocation_list`] beside the first.
    /// The certificate must be valid now.
    pub fn from_files(
        cluster: ClusterId,
        identity: Identity,
        authority: &Path,
        certificate: &Path,
        key: &Path,
    ) -> Result<Self, Error> {
        let files = [authority, certificate, key].map(PathBuf::from);
        let (tls, revoked, forced) = read(cluster, identity, &files)?;
        let credentials = Self::new(cluster, identity, tls, Some(files));
        credentials.revoke(&revoked);
        credentials.trust.iter().for_each(|trust| trust.lock().forced = forced);
        Ok(credentials)
    }

    /// As [`from_files`](Self::from_files) if the three are given, and otherwise [`plaintext`](Self::plaintext).
    pub fn load(cluster: ClusterId, identity: Identity, files: Option<[&Path; 3]>) -> Result<Self, Error> {
        match files {
            Some([authority, certificate, key]) => {
                Self::from_files(cluster, identity, authority, certificate, key)
            }
            None => Ok(Self::plaintext(cluster, identity)),
        }
    }

    fn new(cluster: ClusterId, identity: Identity, tls: Tls, files: Option<[PathBuf; 3]>) -> Self {
        let trust = Trust {
            tls: Arc::new(tls),
            files,
            revoked: Revocations::default(),
            forced: Epoch(0),
            connections: Vec::new(),
        };
        Self { cluster, identity, trust: Some(Arc::new(Mutex::new(trust))) }
    }

    /// The cluster they belong to.
    pub fn cluster(&self) -> ClusterId {
        self.cluster
    }

    /// Whose they are.
    pub fn identity(&self) -> Identity {
        self.identity
    }

    /// The certificate in use, unless there is no TLS.
    pub fn status(&self) -> Option<CertificateStatus> {
        Some(self.tls()?.status.clone())
    }

    /// Refuses these certificates from now on, and cuts the connections that were made with them.
    /// Those revoked before stay so, for `revoked` may come from a log or a file that is out of date.
    pub fn revoke(&self, revoked: &Revocations) {
        let Some(mut trust) = self.trust.as_ref().map(|trust| trust.lock()) else { return };
        let all = trust.revoked.union(revoked);
        if trust.revoked != all {
            trust.revoked = all;
            trust.cut_invalid();
        }
    }

    /// All that is known to be revoked.
    pub fn revoked(&self) -> Revocations {
        self.trust.as_ref().map(|trust| trust.lock().revoked.clone()).unwrap_or_default()
    }

    /// The epoch of the last forced recovery that the files record, or 0.
    pub fn forced(&self) -> Epoch {
        self.trust.as_ref().map(|trust| trust.lock().forced).unwrap_or_default()
    }

    /// The CA file, if they came from files.
    pub fn authority_file(&self) -> Option<PathBuf> {
        Some(self.trust.as_ref()?.lock().files.as_ref()?[0].clone())
    }

    /// Whether that certificate of `holder` is known to be revoked.
    pub fn is_revoked(&self, holder: Identity, serial: Serial) -> bool {
        self.trust.as_ref().is_some_and(|trust| serial < trust.lock().revoked.oldest_valid(holder))
    }

    /// Reads the files again, for all new connections. If they are unusable, nothing changes.
    pub fn reload(&self) -> Result<(), Error> {
        let Some(trust) = &self.trust else { return Ok(()) };
        let Some(files) = trust.lock().files.clone() else { return Ok(()) };
        let (tls, revoked, forced) = read(self.cluster, self.identity, &files)?;
        let mut trust = trust.lock();
        (trust.tls, trust.forced) = (Arc::new(tls), forced);
        trust.revoked = trust.revoked.union(&revoked);
        trust.cut_invalid();
        Ok(())
    }

    /// Reloads the credentials at every SIGHUP, and shows their expiry as a metric. Servers call this once,
    /// inside a Tokio runtime.
    pub fn maintain(&self, metrics: &Metrics) -> Result<(), Error> {
        let (Some(_), mut hangups) = (&self.trust, signal(SignalKind::hangup())?) else { return Ok(()) };
        let (measured, reloaded) = (self.clone(), self.clone());
        let help = "When the certificate in use, or its authority's, expires";
        metrics.computed("synod_certificate_expiry_timestamp_seconds", help, move || {
            let expires =
                measured.status().and_then(|status| status.own.expires.duration_since(UNIX_EPOCH).ok());
            expires.unwrap_or_default().as_secs_f64()
        });
        tokio::spawn(async move {
            while hangups.recv().await.is_some() {
                match reloaded.reload() {
                    Ok(()) => info!("reloaded the certificates"),
                    Err(error) => warn!("keeping the certificates in use: {error}"),
                }
            }
        });
        Ok(())
    }

    /// Shows the certificate in use to the clients of another TLS server in this process.
    pub fn server_certificate(&self) -> Option<Arc<dyn ResolvesServerCert>> {
        self.trust.is_some().then(|| Arc::new(self.clone()) as _)
    }

    pub(crate) fn tls(&self) -> Option<Arc<Tls>> {
        Some(self.trust.as_ref()?.lock().tls.clone())
    }

    /// Lets in a peer whose certificate TLS has verified, unless it is revoked. The connection is
    /// recorded, so that a later revocation can cut it.
    pub(crate) fn admit(
        &self,
        peer: Identity,
        shown: CertificateInfo,
        socket: &Socket,
    ) -> Result<(), String> {
        let Some(mut trust) = self.trust.as_ref().map(|trust| trust.lock()) else { return Ok(()) };
        trust.judge(peer, &shown)?;
        // A store's link to the log node on its own machine carries the lease, and is left alone when
        // their certificate is replaced. Whoever is on that machine has the new key as well.
        if peer == self.identity && socket.is_local() {
            return Ok(());
        }
        if trust.connections.len() == trust.connections.capacity() {
            trust.connections.retain(|(.., socket)| socket.is_open());
            let open = trust.connections.len();
            trust.connections.reserve(open);
        }
        trust.connections.push((peer, shown, socket.downgrade()));
        Ok(())
    }
}

impl Trust {
    fn judge(&self, peer: Identity, shown: &CertificateInfo) -> Result<(), String> {
        if shown.serial < self.revoked.oldest_valid(peer) {
            let removed = shown.serial.generation < self.revoked.oldest_valid(peer).generation;
            let why = if removed { "when that member was removed" } else { "by an administrator" };
            Err(format!("certificate {} of {peer} was revoked {why}", shown.serial))
        } else if !self.tls.status.trusted.contains(&shown.issuer) {
            Err(format!("the certificate of {peer} is from an authority that is no longer trusted"))
        } else {
            Ok(())
        }
    }

    fn cut_invalid(&self) {
        let invalid = self.connections.iter().filter(|(peer, shown, _)| self.judge(*peer, shown).is_err());
        invalid.for_each(|(.., socket)| socket.cut());
    }
}

fn read(
    cluster: ClusterId,
    identity: Identity,
    files: &[PathBuf; 3],
) -> Result<(Tls, Revocations, Epoch), Error> {
    let [ca, cert, key] = files.each_ref().map(|path| {
        std::fs::read_to_string(path)
            .map_err(|error| Error::Setup(format!("cannot read {}: {error}", path.display())))
    });
    let tls = Tls::new(cluster, identity, [&ca?, &cert?, &key?])?;
    tls.check_own()?;
    let revoked = revocation_list::read(&revocation_list::beside(&files[0]))?;
    Ok((tls, revoked, revocation_list::read_forced(&revocation_list::forced_beside(&files[0]))?))
}

impl ResolvesServerCert for Credentials {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.tls()?.own.clone())
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let proof = if self.trust.is_some() { "TLS" } else { "plaintext" };
        write!(f, "{} of cluster {} ({proof})", self.identity, self.cluster)
    }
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
            let listener = Listener::<Anything>::bind(&server, "127.0.0.1:0", &Metrics::new()).await.unwrap();
            let refused = dial(&client, &listener.address().to_string(), None, &Anything, None).await;
            assert!(refused.err().unwrap().to_string().contains("was not issued to"));
        }
    }
}
