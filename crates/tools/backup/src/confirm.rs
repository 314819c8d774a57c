//! Confirming a new backup at once, by comparing all rows of its member with the other voters'.
//!
//! The rows have moved on since the checkpoint. But a wrong row stays wrong: a record that meets it does not fit, and that
//! costs the member its rows. Only a schema change can remove it unnoticed, so one of those in between confirms nothing.

use std::time::Duration;

use synod_remote::{ClusterPoll, Remote};
use synod_runtime::{Difference, Lineages, Role, verify_logged};
use synod_types::MemberId;
use tokio::time::{Instant, sleep};

use crate::cluster::{self, Complaints, RETRY_AFTER};
use crate::standing::{self, Standing};
use crate::{Archive, Backup, Error, Place, Result};

/// How long failures are put up with, from the first one on. It covers a failover, and the restart of a store.
const GIVE_UP_AFTER: Duration = Duration::from_secs(30);

/// Succeeds once the catalog in `place` calls `backup` confirmed. This reads all rows on every voter that is up.
pub async fn confirm(remote: &Remote, place: Place, backup: &Backup) -> Result<()> {
    let archive = Archive::open(place).await?;
    let (mut complaints, mut first_failure) = (Complaints::default(), None);
    loop {
        match attempt(remote, &archive, backup).await {
            Ok(()) => return Ok(()),
            Err(error)
                if error.is_transient()
                    && first_failure.get_or_insert_with(Instant::now).elapsed() < GIVE_UP_AFTER =>
            {
                complaints.note(&error)
            }
            Err(error) => return Err(Error::Unconfirmed { backup: backup.name(), why: error.to_string() }),
        }
        sleep(RETRY_AFTER).await;
    }
}

async fn attempt(remote: &Remote, archive: &Archive, backup: &Backup) -> Result<()> {
    let Some(poll) = poll_unless_confirmed(remote, archive, backup).await? else { return Ok(()) };
    let voters =
        Vec::from_iter(cluster::best_log_node(&poll)?.1.view.membership.voters().map(|it| it.member));
    // A sole voter's rows are what clients read, so there is nothing that could be more right.
    if voters != [backup.member] {
        if let Some(Difference { subject, .. }) = compare(remote, &poll, backup, &voters).await? {
            standing::enter(archive, &[(backup.name(), Standing::Suspect)]).await?;
            let member = backup.member;
            return Err(Error::Refused(format!(
                "no other member has what member {member} has in {subject}; see `synod verify`"
            )));
        }
        let Some(poll) = poll_unless_confirmed(remote, archive, backup).await? else { return Ok(()) };
        check_unchanged(&poll, backup)?;
    }
    standing::enter(archive, &[(backup.name(), Standing::Confirmed)]).await.map(drop)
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

/// Fails unless the backup's member still has the same rows, and no table has been rewritten since.
fn check_unchanged(poll: &ClusterPoll, backup: &Backup) -> Result<()> {
    let Some(store) = standing::source_store(backup, poll) else {
        return Err(Error::unreachable(format!(
            "member {} does not show that it has the same rows",
            backup.member
        )));
    };
    if standing::is_free_of_rewrites(backup, store, poll) {
        return Ok(());
    }
    Err(Error::Refused(
        "since its rows were copied, a schema change may have dropped, emptied or rewritten a table, or no store can rule \
         that out"
            .into(),
    ))
}

/// Gives `None` if enough of the `voters` have the same rows as the backup's member, and a difference if none has. A member
/// that is wrong itself is left out, and the rest are compared again.
async fn compare(
    remote: &Remote,
    poll: &ClusterPoll,
    backup: &Backup,
    voters: &[MemberId],
) -> Result<Option<Difference>> {
    // It would be a waste to read all rows otherwise.
    check_unchanged(poll, backup)?;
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
        tracing::info!("comparing the rows of {} members, to confirm the backup", stores.len());
        let compared = verify_logged(&remote.credentials, &stores).await.map_err(Error::unreachable)?;
        let Some(difference) = compared.difference else { return Ok(None) };
        let version = |member| difference.versions.iter().find(|it| it.0 == member).map(|it| &it.1);
        let before = stores.len();
        stores.retain(|(member, _)| version(*member) == version(backup.member));
        if stores.len() == 1 || stores.len() == before {
            return Ok(Some(difference));
        }
        tracing::warn!("another member differs in {}; see `synod verify`", difference.subject);
    }
}
