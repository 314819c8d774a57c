//! Entries are the last source of their outcomes, so trimming waits for those.

use synod_types::Position;

use super::cluster::*;

const HOLED: &[(u64, u64)] = &[(0, 10), (12, 30)];

/// The first position in its files, once all of them have been flushed and so much time has passed.
fn trimmed_to(cluster: &mut Cluster, node: &Node) -> u64 {
    node.allow_trimming(30, 30);
    cluster.run_for(5 * SECOND);
    node.holds()[0].0
}

#[test]
fn trimming_saves_the_outcomes_and_does_not_wait_for_their_next_save() {
    let mut cluster = Cluster::new(Log::of(1));
    let a = cluster.start(A, &[(0, 30)]);
    a.allow_trimming(30, 30);
    cluster.run_for(SECOND * 3 / 2);
    a.allow_trimming(30, 30);
    cluster.run_for(SECOND * 3 / 10);
    let (after, _) = a.holds()[0];
    assert!(after > 20);
    assert_eq!(a.history.status().trimmed, Position(after));
}

#[test]
fn trimming_passes_missing_outcomes_only_over_budget_and_once_a_majority_lacks_them() {
    for (budget, peers, passes) in [(u64::MAX, &[B][..], false), (0, &[], false), (0, &[B], true)] {
        let mut cluster = Cluster::new(Log::of(3));
        cluster.settings.retention_budget = budget;
        let a = cluster.start(A, HOLED);
        for &peer in peers {
            cluster.add(peer, HOLED);
        }
        trimmed_to(&mut cluster, &a);
        assert_eq!(a.holds()[0].0 > 12, passes, "with a budget of {budget} and {peers:?}");
    }
}

/// A new leader allows no trimming at first, and a member that returns may need old entries again.
#[test]
fn what_has_been_trimmed_is_not_fetched_back() {
    let mut cluster = Cluster::new(Log::of(2));
    let (a, _b) = (cluster.start(A, &[(0, 30)]), cluster.add(B, &[(0, 30)]));
    let after = trimmed_to(&mut cluster, &a);
    a.allow_trimming(0, 0);
    cluster.run_for(5 * SECOND);
    assert_eq!((a.holds(), a.history.status().missing), (vec![(after, 30)], 0));
    assert_eq!(cluster.take_dials(), []);
}

#[test]
fn spares_are_zeroed_and_then_given_up_by_a_log_that_is_quiet_or_short_of_room() {
    for is_short_of_room in [false, true] {
        let mut cluster = Cluster::new(Log::of(1));
        let a = cluster.start(A, &[(0, 30)]);
        trimmed_to(&mut cluster, &a);
        let spares = || a.disk.files().iter().filter(|(name, _)| name.starts_with("spare-")).count();
        assert!(spares() > 0 && !a.history.0.files.has_spares_to_zero());
        if is_short_of_room {
            a.disk.set_capacity(Some(a.disk.files().iter().map(|(_, bytes)| bytes).sum()));
            cluster.run_for(5 * SECOND);
            assert!(a.history.spare_bytes() <= synod_segments::Folder::space(&a.disk).unwrap().free);
        } else {
            cluster.run_for(65 * SECOND);
            assert_eq!(spares(), 0);
        }
    }
}
