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
use synod_types::{ClusterId, Epoch, Generation, Identity, Revocations, Serial};
use tokio::signal::unix::{SignalKind, signal};
use tracing::{info, warn};

use crate::generation::{self, Current};
use crate::socket::{Socket, WeakSocket};
use crate::tls::Tls;
use crate::{CertificateInfo, CertificateStatus, Error, revocation_list};

/// A process's cluster, generation and identity, and the means to prove who it is. Clones share all changes.
#[derive(Clone)]
pub struct Credentials {
    cluster: ClusterId,
    identity: Identity,
    /// This is `None` without TLS.
    trust: Option<Arc<Mutex<Trust>>>,
    current: Arc<Mutex<Current>>,
    /// See [`across_generations`](Self::across_generations).
    pub(crate) crosses_generations: bool,
}

struct Trust {
    tls: Arc<Tls>,
    /// The CA file, the certificate and the key, if that is where they came from.
    files: Option<[PathBuf; 3]>,
    revoked: Revocations,
    connections: Vec<(Identity, CertificateInfo, WeakSocket)>,
}

impl Credentials {
    /// Credentials that prove nothing, and therefore work on loopback only.
    pub fn plaintext(cluster: ClusterId, identity: Identity) -> Self {
        Self { cluster, identity, trust: None, current: Arc::default(), crosses_generations: false }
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
        let (tls, revoked) = read(cluster, identity, &files)?;
        let credentials = Self::new(cluster, identity, tls, Some(files));
        credentials.revoke(&revoked);
        Ok(credentials)
    }

    /// As [`from_files`](Self::from_files) if the three are given, and otherwise [`plaintext`](Self::plaintext). They
    /// belong to the [generation] that is recorded in `folder`, the folder of the process's configuration file.
    pub fn load(
        cluster: ClusterId,
        identity: Identity,
        files: Option<[&Path; 3]>,
        folder: Option<&Path>,
    ) -> Result<Self, Error> {
        let credentials = match files {
            Some([authority, certificate, key]) => {
                Self::from_files(cluster, identity, authority, certificate, key)?
            }
            None => Self::plaintext(cluster, identity),
        };
        credentials.current.lock().file = folder.map(|folder| generation::file_in(folder, cluster));
        credentials.reload_generation()?;
        Ok(credentials)
    }

    fn new(cluster: ClusterId, identity: Identity, tls: Tls, files: Option<[PathBuf; 3]>) -> Self {
        let trust =
            Trust { tls: Arc::new(tls), files, revoked: Revocations::default(), connections: Vec::new() };
        Self { trust: Some(Arc::new(Mutex::new(trust))), ..Self::plaintext(cluster, identity) }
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

    /// The only generation that they talk to.
    pub fn generation(&self) -> Generation {
        self.current.lock().generation
    }

    /// The file that names their generation, if they came from a folder. It need not exist.
    pub fn generation_file(&self) -> Option<PathBuf> {
        self.current.lock().file.clone()
    }

    /// Moves on to `generation` if that is later, and cuts every connection that was made before.
    pub fn advance_to(&self, generation: Generation) {
        self.current.lock().advance_to(generation);
    }

    /// The epoch of the last recovery below level 4 that their [files record](generation::forced_epoch_beside), or 0.
    pub fn forced_epoch(&self) -> Epoch {
        self.current.lock().forced_epoch
    }

    /// Moves on to the generation and the forced epoch that the files name by now.
    pub fn reload_generation(&self) -> Result<(), Error> {
        if let Some(authority) = self.authority_file() {
            let recorded = Epoch(generation::read_number(&generation::forced_epoch_beside(&authority))?);
            let mut current = self.current.lock();
            current.forced_epoch = current.forced_epoch.max(recorded);
        }
        self.generation_file()
            .map_or(Ok(()), |file| generation::read(&file).map(|named| self.advance_to(named)))
    }

    /// What an operator must know about a process of generation `theirs`, which is not this one's.
    pub fn explain_generation(&self, theirs: Generation) -> String {
        self.current.lock().explain(theirs)
    }

    /// Credentials that reach members of any generation, if they are an administrator's. They are only for forcing a
    /// recovery, which moves members from one generation to the next, and may find them in several.
    pub fn across_generations(&self) -> Self {
        Self { crosses_generations: self.identity == Identity::Admin, ..self.clone() }
    }

    /// Lets in a peer of this generation, which has `shown` that certificate.
    pub(crate) fn admit_generation(
        &self,
        theirs: Generation,
        shown: Option<Serial>,
        socket: &Socket,
    ) -> Result<(), Error> {
        let mut current = self.current.lock();
        match current.admits(theirs, socket) {
            true => Ok(()),
            false => Err(Error::OtherGeneration { theirs, shown, explanation: current.explain(theirs) }),
        }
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
        let (tls, revoked) = read(self.cluster, self.identity, &files)?;
        let mut trust = trust.lock();
        trust.tls = Arc::new(tls);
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
        invalid.for_each(|(.., socket)| socket.cut("the other end's certificate is no longer valid"));
    }
}

fn read(cluster: ClusterId, identity: Identity, files: &[PathBuf; 3]) -> Result<(Tls, Revocations), Error> {
    let [ca, cert, key] = files.each_ref().map(|path| {
        std::fs::read_to_string(path)
            .map_err(|error| Error::Setup(format!("cannot read {}: {error}", path.display())))
    });
    let tls = Tls::new(cluster, identity, [&ca?, &cert?, &key?])?;
    tls.check_own()?;
    let revoked = revocation_list::read(&revocation_list::beside(&files[0]))?;
    Ok((tls, revoked))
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
