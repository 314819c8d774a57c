//! What taking a backup and archiving the log both ask of the cluster.

use std::time::Duration;

use synod_client::{Client, Identity, Status};
use synod_remote::{ANSWER_WITHIN, ClusterPoll, Remote};
use synod_types::{ArchiveState, Position, Tip};
use tokio::time::timeout;

use crate::{Archive, Catalog, Error, Place, Result};

/// The pause after a failure that may pass.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(250);

/// A log node that says nothing for this long may be frozen or cut off, so another is looked for.
pub(crate) const SILENCE: Duration = Duration::from_secs(3);

/// How long an order is repeated. It covers a failover or two.
pub(crate) const ORDER_WITHIN: Duration = Duration::from_secs(30);

/// Opens the cluster's archive in `place`, or begins one.
pub(crate) async fn open_archive(remote: &Remote, place: Place) -> Result<Archive> {
    if remote.credentials.identity() != Identity::Admin {
        return Err(synod_client::Error::NotAdministrator(remote.credentials.identity()).into());
    }
    let name = place.name().to_owned();
    let first = async || {
        let poll = remote.poll(ANSWER_WITHIN).await;
        // A new archive under the same name would let the cluster trim what the real one lacks.
        if best_log_node(&poll)?.1.view.membership.archives().contains_key(&name) {
            return Err(Error::Emptied(name));
        }
        let engine = poll.members().find_map(|(_, seen)| Some(seen.store.as_ref().ok()?.engine.clone()));
        let engine = engine.ok_or_else(|| Error::unreachable("no store answers; `synod status` says why"))?;
        Ok(Catalog {
            engine,
            database: remote.login.as_ref().map(|it| it.database.clone()),
            ..Catalog::default()
        })
    };
    let archive = Archive::open_or_begin(place, remote.credentials.cluster(), first).await?;
    archive.place.fill_reserve();
    Ok(archive)
}

pub(crate) async fn poll(remote: &Remote) -> Result<ClusterPoll> {
    Ok(remote.poll(synod_remote::ANSWER_WITHIN).await)
}

pub(crate) fn best_log_node(poll: &ClusterPoll) -> Result<(&Client, &Status)> {
    poll.best_log_node().map_err(Error::unreachable)
}

/// Waits for a log node's answer, but not for ever.
pub(crate) async fn ask<T>(question: impl Future<Output = Result<T, synod_client::Error>>) -> Result<T> {
    let silent = |_| Error::unreachable("a log node gives no answer, or has no majority");
    Ok(timeout(SILENCE, question).await.map_err(silent)??)
}

/// Fails if the place holds less of the log than the cluster was told, as a snapshot of it does.
pub(crate) async fn check_place(poll: &ClusterPoll, archive: &Archive) -> Result<()> {
    let place = archive.place.name();
    let known = best_log_node(poll)?.1.view.membership.archives().get(place);
    let Some(reported) = known.and_then(|known| known.archived) else { return Ok(()) };
    // The catalog is read after the poll, so an archiver that goes on meanwhile cannot make it look behind.
    if archive.catalog().await?.archived() < Some(reported) {
        return Err(Error::Behind { place: place.into(), reported });
    }
    Ok(())
}

/// Fails unless the cluster's log passes through all of `tips`, as far as its epoch table and its length can tell.
/// Its running checksum is compared later, wherever the archive and the log meet.
pub(crate) async fn check_history(poll: &ClusterPoll, tips: impl Iterator<Item = Tip>) -> Result<()> {
    let (log, status) = best_log_node(poll)?;
    for tip in tips {
        let is_given_up = ask(async {
            match log.has_given_up(tip, status.view.epoch).await {
                Err(synod_client::Error::Forgotten { .. }) => Ok(false),
                known => known,
            }
        });
        if is_given_up.await? || (status.chosen < tip.position && confirm(poll).await? < tip.position) {
            return Err(Error::Forked(tip.position));
        }
    }
    Ok(())
}

/// Enters in the catalog the void records that the cluster knows of. Call it only once the cluster's history is known
/// to be the archive's. It fails if the catalog has one that the cluster has not, since restores would leave that commit out.
pub(crate) async fn note_voids(poll: &ClusterPoll, archive: &Archive, catalog: Catalog) -> Result<Catalog> {
    let Ok((log, status)) = poll.best_log_node() else { return Ok(catalog) };
    if void_missing_from(status, &catalog).is_some() {
        // This node may only be behind. A leader that a majority has just confirmed is not.
        ask(log.confirm()).await?;
        let now = ask(log.status()).await?;
        if now.leader != Some(now.node.member) || now.view.epoch.proposer() != now.leader {
            return Err(Error::unreachable("no leader says which records are void"));
        } else if let Some(position) = void_missing_from(&now, &catalog) {
            return Err(Error::VoidGivenUp(position));
        }
    }
    let voids = &status.view.membership.rulings().voids;
    if voids.keys().all(|position| catalog.voids.contains(position)) {
        return Ok(catalog);
    }
    archive.update(|catalog| catalog.voids.extend(voids.keys())).await
}

fn void_missing_from(status: &Status, catalog: &Catalog) -> Option<Position> {
    let voids = &status.view.membership.rulings().voids;
    catalog.voids.iter().copied().find(|position| !voids.contains_key(position))
}

/// Tells the cluster of the backups and the voids in `catalog`. Whether the log is kept for this place is left to the archiver.
pub(crate) async fn report(remote: &Remote, archive: &Archive, catalog: &Catalog) -> Result<()> {
    let place = archive.place.name();
    let report = remote.insist(ORDER_WITHIN, async |log| {
        let membership = log.status().await?.view.membership;
        let known = membership.archives().get(place).copied().unwrap_or_default();
        let ArchiveState { backed_up_at, has_gap, voids, .. } = catalog.state();
        log.set_archive(place, Some(ArchiveState { backed_up_at, has_gap, voids, ..known })).await
    });
    report.await.map(drop).map_err(Error::unreachable)
}

/// Enters the cluster's void records in its archive in `place`, without waiting for an archiver.
pub async fn tell_of_voids(remote: &Remote, place: &str) -> Result<()> {
    let archive = Archive::open(Place::open(place)?).await?;
    let (found, expected) = (archive.cluster(), remote.credentials.cluster());
    if found != expected {
        return Err(Error::Foreign { place: place.into(), found, expected });
    }
    archive.place.check_owner()?;
    let (catalog, poll) = (archive.catalog().await?, poll(remote).await?);
    check_place(&poll, &archive).await?;
    check_history(&poll, catalog.witnesses()).await?;
    report(remote, &archive, &note_voids(&poll, &archive, catalog).await?).await
}

/// A position that covers every commit which has been acknowledged so far.
pub(crate) async fn confirm(poll: &ClusterPoll) -> Result<Position> {
    ask(best_log_node(poll)?.0.confirm()).await
}

/// Has the cluster forget the archive in `place`, and keep no more log for it. The place itself is not touched, and
/// need not exist any more.
pub async fn release(remote: &Remote, place: &str) -> Result<()> {
    let poll = remote.poll(ANSWER_WITHIN).await;
    let known = best_log_node(&poll)?.1.view.membership.archives();
    let Some(name) = [place.into(), Place::name_of(place)].into_iter().find(|name| known.contains_key(name))
    else {
        return Err(Error::Refused(format!(
            "the cluster has no archive in {place}; `synod status` lists its archives"
        )));
    };
    let released = remote.insist(ORDER_WITHIN, async |log| log.set_archive(&name, None).await).await;
    released.map(drop).map_err(Error::unreachable)
}

/// Logs a failure that is being retried, unless it is the same as the last.
#[derive(Default)]
pub(crate) struct Complaints(String);

impl Complaints {
    pub fn note(&mut self, error: &Error) {
        let complaint = error.to_string();
        if complaint != self.0 {
            tracing::warn!("{complaint}; trying again");
            self.0 = complaint;
        }
    }
}
