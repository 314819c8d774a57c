//! A gap in the outcomes costs no more than the outcomes that were in it, and is owned up to.

use std::time::Duration;

use synod_types::Epoch;
use synod_types::Outcome::{Aborted, Committed, Forgotten};

use super::cluster::*;

/// Bits in two rows of a page, which its parity cannot mend.
const BEYOND_REPAIR: [u64; 2] = [300, 812];
const FIRST: Epoch = Epoch(11);
const NEXT: Epoch = Epoch(22);

/// Starts [`A`], which has closed a page of outcomes at position 30, has gone on in the `next` epoch up to 60,
/// and has trimmed nearly all of that. Then it finds the page damaged.
fn lose_the_first_page(cluster: &mut Cluster, next: Epoch) -> Node {
    let mut a = cluster.start(A, &[(0, 30)]);
    cluster.run_for(300 * SECOND);
    cluster.log = cluster.log.clone().then(next, 30);
    a.extend(&cluster.log, (30, 60));
    a.allow_trimming(60, 60);
    cluster.run_for(10 * SECOND);
    assert!(a.holds()[0].0 > 50);
    BEYOND_REPAIR.iter().for_each(|&bit| a.disk.flip_bit("outcomes-00000001", bit));
    assert_ne!(a.outcome(FIRST, 15, 30), Committed);
    cluster.run_for(10 * SECOND);
    a
}

#[test]
fn the_survivor_of_a_forced_recovery_keeps_the_outcomes_that_follow_a_damaged_page() {
    let forced = FIRST.forced_for(A, Duration::ZERO);
    let mut cluster = Cluster::new(Log::of(1).with_learner(B));
    let a = lose_the_first_page(&mut cluster, forced);
    assert_eq!(a.outcome(FIRST, 15, 30), Forgotten);
    assert_eq!([40, 99].map(|number| a.outcome(forced, number, 60)), [Committed, Aborted]);
}

#[test]
fn the_outcomes_beyond_a_gap_outlast_a_restart_and_are_passed_on_to_a_new_member() {
    let mut cluster = Cluster::new(Log::of(1).with_learner(B));
    let mut a = lose_the_first_page(&mut cluster, NEXT);
    cluster.restart(&mut a);
    let b = cluster.start(B, &[(60, 60)]);
    cluster.run_for(10 * SECOND);
    for node in [a, b] {
        assert_eq!(node.outcome(FIRST, 15, 30), Forgotten);
        assert_eq!([40, 99].map(|number| node.outcome(NEXT, number, 60)), [Committed, Aborted]);
    }
}

#[test]
fn entries_beyond_a_gap_are_not_trimmed_before_their_outcomes_are_saved() {
    let mut cluster = Cluster::new(Log::of(1).then(NEXT, 30).with_learner(B));
    cluster.settings.retention_budget = 0;
    let mut a = cluster.start(A, &[(0, 10), (20, 60)]);
    a.allow_trimming(60, 60);
    cluster.run_for(10 * SECOND);
    assert!(a.holds()[0].0 > 50);
    cluster.restart(&mut a);
    assert_eq!(a.outcome(NEXT, 40, 60), Committed);
}

#[test]
fn a_gap_that_holds_no_transaction_costs_no_outcome_and_waits_for_no_peer() {
    let mut cluster = Cluster::new(Log::of(3));
    let mut a = cluster.start(A, &[(0, 30)]);
    a.skip_to(&cluster.log.clone().then(NEXT, 0).then(Epoch(33), 0), 30);
    cluster.run_for(5 * SECOND);
    assert_eq!([FIRST, NEXT].map(|epoch| a.outcome(epoch, 99, 30)), [Aborted; 2]);
    assert_eq!(a.covers_after(), Some(30));
}

#[test]
fn an_epoch_that_has_only_its_record_in_a_gap_is_not_forgotten_with_it() {
    let mut cluster = Cluster::new(Log::of(1).then(NEXT, 10));
    let a = cluster.start(A, &[(0, 10), (30, 40)]);
    cluster.run_for(SECOND);
    assert_eq!([a.outcome(FIRST, 15, 30), a.outcome(NEXT, 99, 40)], [Forgotten, Aborted]);
}

/// If it did, it would get its vote back, and the disk that has those outcomes might be the next to go.
#[test]
fn a_node_does_not_count_as_a_copy_while_damage_may_hide_a_gap_in_its_outcomes() {
    let mut cluster = Cluster::new(Log::of(3));
    let mut a = cluster.add(A, &[(0, 30)]);
    let (name, bytes) = a.disk.files().into_iter().find(|(_, bytes)| *bytes > 2000).unwrap();
    a.disk.flip_bit(&name, 8 * bytes / 3);
    cluster.restart(&mut a);
    for _ in 0..300 {
        assert_eq!(a.covers_after(), None);
        cluster.run_for(SECOND / 100);
    }
    let _b = cluster.add(B, &[(0, 30)]);
    cluster.run_for(5 * SECOND);
    assert_eq!(a.covers_after(), Some(0));
}

/// Each round of questions waits seconds for the member that is gone, and votes wait for the last gap.
#[test]
fn the_gaps_that_a_forced_recovery_left_are_given_up_together() {
    let forced = FIRST.forced_for(A, Duration::ZERO);
    let mut cluster = Cluster::new(Log::of(1).then(forced, 10).with_learner(B));
    cluster.world.lock().frozen.push(B);
    let a = cluster.start(A, &[(0, 3), (4, 7), (8, 11), (12, 15), (16, 19), (20, 40)]);
    cluster.run_for(10 * SECOND);
    assert_eq!((a.outcome(forced, 99, 40), a.covers_after()), (Aborted, Some(20)));
}

/// Each dial waits two seconds. A forced recovery may leave six such members, and votes wait for the gap.
#[test]
fn a_member_that_is_gone_is_waited_for_only_once_before_a_gap_is_given_up() {
    let forced = FIRST.forced_for(A, Duration::ZERO);
    let mut cluster = Cluster::new(Log::of(1).then(forced, 10).with_learner(B));
    cluster.world.lock().frozen.push(B);
    let a = cluster.start(A, &[(0, 3), (20, 40)]);
    cluster.run_for(3 * SECOND);
    assert_eq!(a.outcome(forced, 99, 40), Aborted);
}

#[test]
fn what_a_peer_s_log_still_holds_of_a_gap_is_not_given_up_with_the_rest() {
    let mut cluster = Cluster::new(Log::of(2));
    let (a, _b) = (cluster.start(A, &[(20, 30)]), cluster.add(B, &[(10, 30)]));
    a.allow_trimming(20, 20);
    cluster.run_for(5 * SECOND);
    assert_eq!([5, 15].map(|number| a.outcome(FIRST, number, 30)), [Forgotten, Committed]);
}
