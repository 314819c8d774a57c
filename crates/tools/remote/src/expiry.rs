//! Warning of certificates that are about to expire.

use std::time::{Duration, SystemTime};

use synod_client::CertificateStatus;
use synod_types::MemberId;

use super::{ClusterPoll, Process};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// The same as the alert `SynodCertificateExpiring`.
const WARN_BEFORE: Duration = DAY.saturating_mul(30);

impl ClusterPoll {
    /// The processes of every member, each with the certificate that it uses, if it answered.
    pub fn certificates(&self) -> impl Iterator<Item = (MemberId, Process, Option<&CertificateStatus>)> {
        self.members().flat_map(|(id, seen)| {
            let log = seen.log.as_ref().ok().and_then(|log| log.certificate.as_ref());
            let store = seen.store.as_ref().ok().and_then(|store| store.certificate.as_ref());
            let store = self.kind(id).has_store().then_some((id, Process::Store(id), store));
            [(id, Process::Log(id), log)].into_iter().chain(store)
        })
    }
}

/// Names the first to expire among the members' certificates and the asker's, if that is soon.
pub(super) fn warning(poll: &ClusterPoll) -> Option<String> {
    let members =
        poll.certificates().filter_map(|(_, process, it)| Some((it?.own.expires, process.to_string())));
    let asker = poll.0.values().next().map(|seen| seen.client.credentials());
    let asker = asker.and_then(|it| Some((it.status()?.own.expires, it.identity().to_string())));
    let (expires, holder) = members.chain(asker).min()?;
    let left = expires.duration_since(SystemTime::now()).unwrap_or_default();
    (left < WARN_BEFORE).then(|| {
        format!(
            "The certificate of {holder} expires at {}, and opens no connection after that. Run `synod cert renew`.",
            humantime::format_rfc3339_seconds(expires)
        )
    })
}
