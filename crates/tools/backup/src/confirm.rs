//! Confirming a new backup at once, by comparing all rows of its member with the other voters'.
//!
//! The rows have moved on since the checkpoint. But the backup and the log lead to just those that the member has now, so the
//! comparison vouches for a restore of that position. It also vouches for earlier ones, back to the last schema change that
//! could have removed a wrong row: a transaction that meets such a row does not fit, and costs the member its rows.

use std::time::Duration;

use synod_remote::{ClusterPoll, Remote};
use synod_runtime::admin::StoreStatus;
use synod_runtime::{Difference, Lineages, Role, Sweep};
use synod_types::{MemberId, Position, Timestamp};
use tokio::time::{Instant, sleep};

use crate::cluster::{self, Complaints, RETRY_AFTER};
use crate::standing::{self, Standing};
use crate::{Archive, Backup, Error, Result, follow};

/// A comparison that gets no further is tried for as long as the backup has taken: at least for a failover or the restart of a
/// store, and at most for a reboot or a long migration. On MariaDB it advances only between schema changes.
const MIN_PATIENCE: Duration = Duration::from_secs(30);
const MAX_PATIENCE: Duration = Duration::from_secs(60 * 60);

/// Succeeds once the catalog calls `backup` confirmed. This reads all rows on every voter that is up.
pub(crate) async fn confirm(remote: &Remote, archive: &Archive, backup: &Backup) -> Result<()> {
    let (mut complaints, mut sweep, mut last_advance) =
        (Complaints::default(), Sweep::of(backup.member), None);
    let patience = Timestamp::now().since(backup.taken_at).clamp(MIN_PATIENCE, MAX_PATIENCE);
    loop {
        let Err(error) = attempt(remote, archive, backup, &mut sweep).await else { return Ok(()) };
        last_advance.take_if(|(steps, _)| *steps != sweep.steps());
        let (_, since) = last_advance.get_or_insert((sweep.steps(), Instant::now()));
        if !error.is_transient() || since.elapsed() >= patience {
            return Err(Error::Unconfirmed { backup: backup.name(), why: error.to_string() });
        }
        complaints.note(&error);
        sleep(RETRY_AFTER).await;
    }
}

async fn attempt(remote: &Remote, archive: &Archive, backup: &Backup, sweep: &mut Sweep) -> Result<()> {
    let Some(poll) = poll_unless_confirmed(remote, archive, backup).await? else { return Ok(()) };
    let voters = Vec::from_iter(cluster::best_log_node(&poll)?.1.view.membership.voting_stores());
    let mut from = None;
    // A sole voter's rows are what clients read, so there is nothing that could be more right.
    if voters != [backup.member] {
        let compared = match compare(remote, &poll, backup, &voters, sweep).await? {
            Ok(position) => position,
            Err(Difference { subject, .. }) => {
                standing::enter(archive, &[(backup.name(), (Standing::Suspect, None))]).await?;
                let member = backup.member;
                return Err(Error::Refused(format!(
                    "no other member has what member {member} has in {subject}; see `synod verify`"
                )));
            }
        };
        let Some(poll) = poll_unless_confirmed(remote, archive, backup).await? else { return Ok(()) };
        let tip = source_store(backup, &poll)?.tip;
        from = standing::after_rewrites(backup, compared, &poll);
        if let Some(from) = from {
            follow::archive_through(remote, archive, backup, from.position).await?;
            // After a forced recovery, the archive may have got other records than those that led to the compared rows.
            let poll = cluster::poll(remote).await?;
            cluster::check_history(&poll, [tip].into_iter()).await?;
            cluster::note_voids(&poll, archive, archive.catalog().await?).await?;
        }
    }
    let catalog = standing::enter(archive, &[(backup.name(), (Standing::Confirmed, from))]).await?;
    if catalog.backups.iter().any(|it| it.name() == backup.name() && it.standing == Standing::Unconfirmed) {
        return Err(Error::Refused("a record between its copy and the comparison is void".into()));
    }
    Ok(())
}

/// Fails if the backup has become suspect, as it does once its member's rows are replaced.
async fn poll_unless_confirmed(
    remote: &Remote,
    archive: &Archive,
    backup: &Backup,
) -> Result<Option<ClusterPoll>> {
    let poll = cluster::poll(remote).await?;
    let catalog = standing::note(&poll, archive, archive.catalog().await?).await?;
    match catalog.whole_backups().find(|it| it.name() == backup.name()).map(|it| it.standing) {
        Some(Standing::Confirmed) => Ok(None),
        Some(Standing::Unconfirmed) => Ok(Some(poll)),
        Some(Standing::Suspect) => Err(Error::Refused(Backup::SUSPECT.into())),
        None => Err(Error::UnknownBackup(backup.name())),
    }
}

/// Fails unless the backup's member still has the same rows.
fn source_store<'a>(backup: &Backup, poll: &'a ClusterPoll) -> Result<&'a StoreStatus> {
    let silent = || format!("member {} does not show that it has the same rows", backup.member);
    standing::source_store(backup, poll).ok_or_else(|| Error::unreachable(silent()))
}

/// Gives a position at which enough of the `voters` had the same rows as the backup's member, or a difference if none has. A
/// member that is wrong itself is left out, and the rest go on.
async fn compare(
    remote: &Remote,
    poll: &ClusterPoll,
    backup: &Backup,
    voters: &[MemberId],
    sweep: &mut Sweep,
) -> Result<Result<Position, Difference>> {
    let knows_versions = source_store(backup, poll)?.last_rewrite.is_some();
    let ready = poll.members().filter(|(id, _)| voters.contains(id) || *id == backup.member).filter_map(
        |(id, seen)| {
            Some((id, seen, seen.store.as_ref().ok().filter(|store| store.role != Role::Recovering)?))
        },
    );
    let (mut stores, mut lineages) = (Vec::new(), Lineages::default());
    for (id, seen, store) in ready {
        stores.push((id, seen.addresses.store.clone()));
        lineages.0.extend(store.lineage.clone().map(|lineage| (id, lineage)));
    }
    loop {
        let takes_part = |member: &MemberId| stores.iter().any(|(id, _)| id == member);
        let has_witness = stores.iter().any(|(other, _)| lineages.witnesses([backup.member, *other]) == 2);
        if !takes_part(&backup.member) || !(has_witness || voters.iter().all(takes_part)) {
            return Err(Error::unreachable(format!(
                "member {} and another that has come by its rows independently must both serve, and agree",
                backup.member
            )));
        }
        let compared =
            sweep.run(&remote.credentials, &stores, knows_versions).await.map_err(Error::unreachable)?;
        let Err(difference) = compared else { return Ok(compared) };
        let version = |member| difference.versions.iter().find(|it| it.0 == member).map(|it| &it.1);
        let before = stores.len();
        stores.retain(|(member, _)| version(*member) == version(backup.member));
        if stores.len() == 1 || stores.len() == before {
            return Ok(Err(difference));
        }
        tracing::warn!("another member differs in {}; see `synod verify`", difference.subject);
    }
}
