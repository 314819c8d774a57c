//! What `synod status` says about disks that are filling.

use serde::{Deserialize, Serialize};
use synod_runtime::Throttling;
use synod_types::DiskSpace;

use super::{MemberReport, PolledMember};

/// A member's two disks, which may be the same one.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Disks {
    /// Its log node's.
    pub log: Option<DiskSpace>,
    /// Its store's.
    pub store: Option<DiskSpace>,
    /// Set while it is a primary that holds writes back, for its own disks or for a majority's.
    pub throttling: Option<Throttling>,
}

impl Disks {
    pub(super) fn of(seen: &PolledMember) -> Self {
        let store = seen.store.as_ref().ok();
        Self {
            log: seen.log.as_ref().ok().and_then(|log| log.history.disk),
            store: store.and_then(|store| store.disk),
            throttling: store.and_then(|store| store.throttling),
        }
    }

    /// Whether either has nothing left but its reserve.
    pub(super) fn is_full(&self) -> bool {
        [self.log, self.store].into_iter().flatten().any(|disk| disk.headroom().is_used_up())
    }
}

/// What is being done to writes, which disks are to blame, and why if that is known.
pub(super) fn advice(members: &[MemberReport]) -> Vec<String> {
    let throttling = members.iter().find_map(|member| member.disks.throttling);
    let mut lines = Vec::from_iter(throttling.map(|throttling| match throttling {
        Throttling::Slowed => "Writes are slowed: a disk is nearly full.".to_string(),
        Throttling::Refused => "No writes: a disk is full. They resume as soon as it has room.".to_string(),
    }));

    let named = |member: &MemberReport| {
        [(member.id, "log node", member.disks.log), (member.id, "store", member.disks.store)]
    };
    let disks = members.iter().flat_map(named).filter_map(|(id, process, disk)| Some((id, process, disk?)));
    // While writes are only slowed no disk is full yet, so the fullest are named.
    let fullest = disks.clone().map(|(_, _, disk)| disk.headroom()).min().filter(|_| throttling.is_some());
    for (id, process, disk) in disks {
        if disk.headroom().is_used_up() || Some(disk.headroom()) == fullest {
            let pending = match disk.pending >> 20 {
                0 => String::new(),
                pending => format!(", needs {pending} MiB to finish writing its rows"),
            };
            lines.push(format!(
                "Member {id}'s {process} has only {} MiB of disk left{pending}, and keeps {} MiB in reserve. Make \
                 room there.",
                disk.free >> 20,
                disk.reserve >> 20
            ));
        }
    }

    let voters = members.iter().filter(|member| member.voter);
    let (stores, voters) =
        (voters.clone().filter(|member| member.store_error.is_none()).count(), voters.count());
    if stores <= voters / 2 && members.iter().any(|member| member.role == super::Role::Primary) {
        lines.push(format!(
            "Only {stores} of {voters} voters' stores answer, so the logs cannot be trimmed, and grow until \
             writes are refused."
        ));
    }
    lines
}
