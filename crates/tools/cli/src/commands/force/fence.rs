//! The fence of a forced recovery: the members that it gives up must be off.
//!
//! They know nothing of the recovery. If enough of them run, they serve whoever knows only them. A member that has rebooted
//! waits to hear from the other voters, so one power-off keeps them from that for good, if any of those voters was kept.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use synod_types::{Addresses, MemberId};
use tokio::io::AsyncReadExt;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::ANSWER_WITHIN;
use crate::remote::list;

/// How soon a proxy hangs up if nothing is behind it.
const HANG_UP_WITHIN: Duration = Duration::from_secs(1);

/// Fails unless the operator has named all that the recovery would `give_up` as `fenced`, and none that it would `keep`.
pub fn check_names(fenced: &[MemberId], keep: &[MemberId], give_up: &[MemberId]) -> Result<()> {
    if let Some(member) = fenced.iter().find(|member| keep.contains(member)) {
        bail!(
            "nothing was changed: member {member} answers, so it is not fenced. Power it off, or leave it out of --fenced"
        );
    }
    ensure!(
        give_up.iter().all(|member| fenced.contains(member)),
        "nothing was changed: power off {}, and then repeat with --fenced {}",
        list(give_up),
        Vec::from_iter(give_up.iter().map(MemberId::to_string)).join(",")
    );
    Ok(())
}

/// Fails if a process holds any port of these members.
pub async fn check_ports(members: BTreeMap<MemberId, Addresses>) -> Result<()> {
    let mut probes = JoinSet::new();
    for (member, Addresses { log, store, sql }) in members {
        for address in [log, store, sql] {
            probes.spawn(async move { is_held(&address).await.then_some((member, address)) });
        }
    }
    if let Some((member, address)) = probes.join_all().await.into_iter().flatten().min() {
        bail!(
            "nothing was changed: member {member} would be given up, but {address} still answers. Power it off first"
        );
    }
    Ok(())
}

/// A frozen process counts, since it may wake. Its kernel takes the connection, and then nothing happens.
async fn is_held(address: &str) -> bool {
    // A slow name server must not make a member seem to be off.
    let _ = synod_net::look_up(address).await;
    let Ok(Ok(mut stream)) = timeout(ANSWER_WITHIN, synod_net::connect(address)).await else { return false };
    !matches!(timeout(HANG_UP_WITHIN, stream.read_u8()).await, Ok(Err(_)))
}
