//! Bringing a ruling to every archive. A restore asks no cluster, so it knows only what its place has been told.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use synod_remote::ArchiveReport;
use tokio::time::{Instant, sleep, timeout};

use super::ANSWER_WITHIN;
use crate::remote::Remote;

/// For writing to one place, and then for the archivers of those that are out of this command's reach.
const PATIENCE: Duration = Duration::from_secs(10);
const POLL_EVERY: Duration = Duration::from_millis(250);

/// Fails if an archive is known to lack a ruling afterwards.
pub async fn tell(remote: &Remote) -> Result<()> {
    let unsure = async || {
        let mut archives = ArchiveReport::all(remote.poll(ANSWER_WITHIN).await.best_log_node()?.1);
        archives.retain(|it| it.lacks_void);
        Ok::<_, anyhow::Error>(archives)
    };
    let mut missed = BTreeMap::new();
    for ArchiveReport { place, .. } in unsure().await? {
        let told = timeout(PATIENCE, synod_backup::tell_of_voids(remote, &place)).await;
        match told.map_or(Err("it is too slow".into()), |told| told.map_err(|error| error.to_string())) {
            Ok(()) => say!("The archive in {place} has the ruling."),
            Err(why) => drop(missed.insert(place, why)),
        }
    }
    let deadline = Instant::now() + PATIENCE;
    while !missed.is_empty() {
        if Instant::now() > deadline {
            let complaints = Vec::from_iter(missed.iter().map(|(place, why)| complaint(place, why)));
            bail!("the ruling stands, but {}", complaints.join("; and "));
        }
        sleep(POLL_EVERY).await;
        let lacking = unsure().await?;
        missed.retain(|place, _| lacking.iter().any(|it| it.place == *place));
    }
    Ok(())
}

fn complaint(place: &str, why: &str) -> String {
    format!(
        "the archive in {place} could not be told ({why}). Restore nothing from it until `synod backup follow` or \
         `synod backup create` has run there"
    )
}
