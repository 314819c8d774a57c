//! How many more failures a cluster can take: of its votes, and of its data.
//!
//! The two differ, because a member may vote long before it holds a copy of the data. A member that
//! does not answer counts for nothing in either, since its disk may be gone.

use serde::{Deserialize, Serialize};
use synod_types::{Holdings, MemberId, NodeId};

use super::{ClusterPoll, MemberReport, Obstacle};

/// How many more members can be lost, whichever they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Margin {
    /// How many can be lost with a majority of the voters left. `None` if there is no majority now.
    pub votes: Option<usize>,
    /// How many can be lost with every commit still possible to rebuild. `None` if the members that
    /// answer may lack some already.
    pub data: Option<usize>,
}

impl Margin {
    /// `voters` is how many the membership has, those that do not answer included.
    pub(super) fn of(poll: &ClusterPoll, voters: usize, members: &[MemberReport]) -> Self {
        let is_heard = |member: &&MemberReport| {
            member.voter && member.log_error.is_none() && member.obstacle != Some(Obstacle::CutOff)
        };
        let majority = voters / 2 + 1;
        // A standby may lack the latest commits.
        let counts = |member: &&MemberReport| member.kind.may_vote();
        let held: Vec<_> =
            members.iter().filter(counts).filter_map(|member| holdings(poll, member)).collect();
        // However many copies there are, the very latest commit may be on only a majority.
        let data = Holdings::failures_survived(&held, poll.head()).map(|data| data.min(majority - 1));
        let data = data.filter(|_| knows_the_head(poll));
        Self { votes: members.iter().filter(is_heard).count().checked_sub(majority), data }
    }

    /// Whether the data survives fewer failures than so many voters are meant to.
    pub(super) fn is_short_of_copies(&self, voters: usize) -> bool {
        self.data.is_none_or(|data| data < voters.saturating_sub(1) / 2)
    }

    /// What to say about the data, if it is more at risk than the votes show.
    pub(super) fn advice(&self, members: &[MemberReport]) -> Option<String> {
        let named = |holds: fn(&MemberReport) -> bool| {
            list(&members.iter().filter(|member| holds(member)).map(|member| member.id).collect::<Vec<_>>())
        };
        let is_any_silent =
            members.iter().any(|member| member.log_error.is_some() || member.store_error.is_some());
        match self.data {
            None if is_any_silent => Some(format!(
                "DATA AT RISK: what answers may not add up to every commit. The rest may be on {}: start \
                 what is down, and erase nothing.",
                named(|member| member.log_error.is_some() || member.store_error.is_some())
            )),
            None => Some(
                "DATA MISSING: the members' logs and stores do not add up to every commit. Unless a store is \
                 just starting, look for the folder of a former member, and erase nothing."
                    .into(),
            ),
            Some(0) if members.len() > 1 => Some(match members.iter().any(|member| member.copy == Some(true)) {
                true => format!(
                    "No copy to spare: the data is whole only on {}, and one more failure can lose it.",
                    named(|member| member.copy == Some(true))
                ),
                false => "No copy to spare: no member has all the data, and one more failure can lose some.".into(),
            }),
            Some(_) => None,
        }
    }
}

impl std::fmt::Display for Margin {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let members = |count| match count {
            0 => "no more members".into(),
            1 => "1 more member".into(),
            _ => format!("{count} more members"),
        };
        match self.votes {
            Some(count) => write!(f, "It can lose {} and keep a majority. ", members(count))?,
            None => f.write_str("It has no majority. ")?,
        }
        match self.data {
            Some(count) => write!(f, "It can lose {} and keep all its data.", members(count)),
            None => f.write_str("The members that answer may not hold all its data."),
        }
    }
}

/// Beside log-only members, one store too few keeps every log from being trimmed.
pub(super) fn on_log_only(poll: &ClusterPoll, members: &[MemberReport]) -> Option<String> {
    let membership = poll.membership().filter(|membership| membership.has_log_only())?;
    let is_up = |member: &&MemberReport| member.log_error.is_none() && member.store_error.is_none();
    let stores = members.iter().filter(|member| member.kind.is_full() && member.voter).filter(is_up).count();
    let majority = membership.voters().count() / 2 + 1;
    (stores < majority).then(|| {
        format!(
            "No log is trimmed, since that takes {majority} voters with a running store. Start, replace or add a full \
             member before the logs' disks fill."
        )
    })
}

/// Whether that member alone could rebuild every commit. `None` if its log node does not answer, or too few others do to tell.
pub(super) fn holds_a_copy(poll: &ClusterPoll, member: &MemberReport) -> Option<bool> {
    let has_all_known = Holdings::rebuildable_through([&holdings(poll, member)?]) >= poll.head();
    (!has_all_known || knows_the_head(poll)).then_some(has_all_known)
}

/// Whether the voters that do not answer are too few to have chosen anything by themselves.
fn knows_the_head(poll: &ClusterPoll) -> bool {
    poll.membership().is_some_and(|membership| {
        let answers =
            |voter: &NodeId| poll.0.values().flat_map(|seen| &seen.log).any(|log| log.node == *voter);
        membership.voters().filter(|voter| !answers(voter)).count() <= membership.voters().count() / 2
    })
}

/// The members answer at slightly different moments. One that keeps up with the leader is taken to
/// have what was chosen in between. One whose disk is stuck answers the leader too, but what it lacks
/// is safe only for as long as no log has been trimmed beyond it.
fn holdings(poll: &ClusterPoll, member: &MemberReport) -> Option<Holdings> {
    let log = poll.0.get(&member.id)?.log.as_ref().ok()?;
    let mut holdings = log.holdings.clone();
    let is_following =
        log.leader.is_some() && !matches!(member.obstacle, Some(Obstacle::CutOff | Obstacle::NoLeader));
    let mut logs = poll.0.values().filter_map(|seen| seen.log.as_ref().ok());
    let is_left_behind = logs.any(|other| other.history.trimmed > log.chosen);
    if is_following && !is_left_behind && log.view.epoch == poll.epoch() && !member.disks.is_full() {
        holdings.log.push((log.history.whole_after, poll.head()));
    }
    Some(holdings)
}

/// Such as "member 1" or "members 1, 2".
pub fn list(members: &[MemberId]) -> String {
    let numbers: Vec<String> = members.iter().map(MemberId::to_string).collect();
    format!("member{} {}", if members.len() == 1 { "" } else { "s" }, numbers.join(", "))
}
