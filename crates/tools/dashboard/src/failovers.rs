//! Makes one story of the log nodes' accounts of each failover.
//!
//! The former primary's own log node knows best why its lease ended. It is the worst judge of how long the
//! failover took, since it may have been frozen or cut off. The next primary's is the best, since it was there.

use std::collections::BTreeMap;

use serde::Serialize;
use synod_client::Failover;
use synod_types::{Epoch, MemberId, Timestamp};

/// How many failovers of a cluster are remembered. The oldest gives way.
const KEPT: usize = 32;

/// Each member's account, by the epoch that ended.
#[derive(Default)]
pub struct Failovers(BTreeMap<Epoch, BTreeMap<MemberId, Failover>>);

#[derive(Debug, PartialEq, Serialize)]
pub struct FailoverRow {
    at: Timestamp,
    from: MemberId,
    to: MemberId,
    epoch: Epoch,
    cause: String,
    gap_ms: f64,
    commit_gap_ms: Option<f64>,
}

impl Failovers {
    pub fn add(&mut self, witness: MemberId, account: Failover) {
        self.0.entry(account.from.1).or_default().insert(witness, account);
        if self.0.len() > KEPT {
            self.0.pop_first();
        }
    }

    pub fn newest_first(&self) -> impl Iterator<Item = FailoverRow> {
        self.0.values().rev().filter_map(merge)
    }
}

fn merge(accounts: &BTreeMap<MemberId, Failover>) -> Option<FailoverRow> {
    // A node that slept through several failovers saw them as one, so the earliest successor is the true one.
    let rank =
        |(witness, it): &(&MemberId, &Failover)| (it.to.1, **witness != it.to.0, **witness == it.from.0);
    let (_, best) = accounts.iter().min_by_key(rank)?;
    Some(FailoverRow {
        at: best.at,
        from: best.from.0,
        to: best.to.0,
        epoch: best.to.1,
        cause: accounts.get(&best.from.0).unwrap_or(best).cause.to_string(),
        gap_ms: best.gap.as_secs_f64() * 1e3,
        commit_gap_ms: best.commit_gap.map(|gap| gap.as_secs_f64() * 1e3),
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use synod_client::Cause;

    use super::*;

    #[test]
    fn the_cause_is_the_former_primarys_and_the_gap_is_the_next_ones() {
        let mut failovers = Failovers::default();
        let mut tell = |witness, to: u8, cause, seconds| {
            let [from, to] = [1, to].map(|member| (MemberId::new(member), Epoch(member.into())));
            let (at, gap) = (Timestamp(0), Duration::from_secs(seconds));
            failovers.add(MemberId::new(witness), Failover { from, to, at, cause, gap, commit_gap: None });
            let [row] = &failovers.newest_first().collect::<Vec<_>>()[..] else { panic!("there was one") };
            (row.cause.clone(), row.gap_ms)
        };
        assert_eq!(tell(2, 3, Cause::Expired, 2), (Cause::Expired.to_string(), 2e3));
        assert_eq!(tell(3, 3, Cause::Expired, 1), (Cause::Expired.to_string(), 1e3));
        // The former primary wakes a minute later, when member 4 has already taken over from member 3.
        assert_eq!(tell(1, 4, Cause::LogNodeStalled, 60), (Cause::LogNodeStalled.to_string(), 1e3));
    }
}
