//! What keeps a running member from recovering by itself.
//!
//! A member that is behind usually catches up with no help, and status says so. It must not say so
//! of one that waits for something which may never come.

use serde::{Deserialize, Serialize};
use synod_client::Status;
use synod_types::MemberId;

use super::{ClusterPoll, PolledMember};

/// Why a member whose log node answers may stay as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// No log node leads, so nobody sends it entries or gives it a vote.
    NoLeader,
    /// The leader does not hear from it, or what the leader sends does not arrive.
    CutOff,
    /// Its store needs a checkpoint, and has asked every peer in vain.
    NoDonor,
    /// The checkpoint that its store needs does not fit on its disk.
    NoRoom,
    /// Every log has been trimmed beyond the checkpoint that its store is copying.
    CheckpointOutrun,
    /// Its store has stopped at a record that it cannot apply.
    Mismatch,
    /// A peer's log contradicts its own, so it has stopped.
    Contradicted,
}

impl Obstacle {
    pub(super) fn of(id: MemberId, seen: &PolledMember, poll: &ClusterPoll) -> Option<Self> {
        if seen.is_contradicted {
            return Some(Self::Contradicted);
        }
        let (log, store) = (seen.log.as_ref().ok()?, seen.store.as_ref().ok());
        let logs = || poll.0.values().filter_map(|seen| seen.log.as_ref().ok());
        let leads = |log: &&Status| log.leader == Some(log.node.member);
        match logs().filter(leads).max_by_key(|leader| leader.promised) {
            Some(leader) if leader.node.member != id && !leader.followers.contains(&id) => {
                return Some(Self::CutOff);
            }
            // A leader that only this command cannot reach still shows in its followers' views.
            None if logs().all(|log| log.view.primary.is_none()) => return Some(Self::NoLeader),
            _ => {}
        }
        if store?.lacks_donor {
            return Some(Self::NoDonor);
        }
        if store?.lacks_room {
            return Some(Self::NoRoom);
        }
        if store?.mismatch.is_some() && store?.rebuild.is_none() {
            return Some(Self::Mismatch);
        }
        let needed = log.store?.needed;
        let is_outrun = store?.rebuild.is_some() && logs().all(|log| log.history.trimmed > needed);
        is_outrun.then_some(Self::CheckpointOutrun)
    }

    /// What to do about it, unless that concerns the whole cluster.
    pub fn advice(self, id: MemberId) -> Option<String> {
        Some(match self {
            Self::NoLeader => return None,
            Self::Mismatch => {
                format!("Member {id} serves nothing, and keeps its rows, until that is settled.")
            }
            Self::CutOff => format!(
                "Member {id} is cut off from the leader. If that lasts, check the network and the addresses \
                 between them, and its log node's messages."
            ),
            Self::Contradicted => format!(
                "Member {id}'s log contradicts a peer's, so it has stopped voting and serving. Acknowledged \
                 commits may be on only one of the two. Nothing was deleted. See \"Logs that contradict each \
                 other\" in the runbook."
            ),
            Self::NoDonor => format!(
                "Member {id}'s store needs a checkpoint, and no member has sent it one. Another store must be \
                 serving, and reachable from it; its messages say what each answered, and what to do if its \
                 own rows are a copy and no better ones are left."
            ),
            Self::NoRoom => format!(
                "Member {id}'s store has no room for a checkpoint beside its old rows. Make room on its disk; \
                 its messages say how much it needs."
            ),
            Self::CheckpointOutrun => format!(
                "Member {id} is copying a checkpoint that the logs have been trimmed beyond, so it will have \
                 to start over. Raise `log.retention_budget`, or make room on the logs' disks."
            ),
        })
    }
}
