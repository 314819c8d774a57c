//! Where the outcomes of a hole come from, and when they are given up.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use synod_segments::{Point, Span};
use synod_storage::Spans;
use synod_types::Outcome::{Aborted, Committed, Forgotten, Pending};
use synod_types::{Epoch, Outcome};

use super::cluster::*;
use crate::{Request, Response, outcomes};

/// Bits in two rows of a page, which its parity cannot mend.
const BEYOND_REPAIR: [u64; 2] = [300, 812];
const FIRST: Epoch = Epoch(11);
const NEXT: Epoch = Epoch(22);

/// The hole lies in the first epoch, which ends at position 30.
const HOLED: &[(u64, u64)] = &[(0, 10), (20, 40)];

/// What the node says of a transaction in the hole, of a refused one of the same epoch, and of a
/// refused one of the `next` epoch.
fn verdicts(node: &Node, next: Epoch) -> [Outcome; 3] {
    [node.outcome(FIRST, 15, 30), node.outcome(FIRST, 99, 30), node.outcome(next, 99, 40)]
}

fn two_epochs(voters: u8) -> Cluster {
    Cluster::new(Log::of(voters).then(NEXT, 10))
}

/// Its store may have every row. But if the members that have the outcomes of the hole were removed
/// now, nobody could ever say which of those transactions committed.
#[test]
fn a_node_that_skipped_is_no_copy_until_it_has_saved_the_outcomes_of_the_hole() {
    let a = two_epochs(3).add(A, &[(20, 20)]);
    let shared = &a.history.0;
    let covered_after = || {
        shared.publish();
        a.covers_after()
    };
    assert_eq!(covered_after(), None);

    shared.outcomes.begin_repair().give_up(shared.files.holes()[0], Some(FIRST));
    assert_eq!(covered_after(), None);
    outcomes::save(shared).unwrap();
    assert_eq!(covered_after(), Some(20));
}

/// A member that has every outcome up to `through`, and has trimmed the entries of the hole.
fn start_trimmed(cluster: &mut Cluster, through: u64) -> Node {
    let b = cluster.start(B, &[(0, through)]);
    b.allow_trimming(through, through);
    cluster.run_for(3 * SECOND);
    assert!(b.holds()[0].0 > 20);
    b
}

#[test]
fn outcomes_are_taken_from_a_peer_that_has_trimmed_their_entries_and_are_saved_at_once() {
    let mut cluster = two_epochs(3);
    let _b = start_trimmed(&mut cluster, 40);
    let a = cluster.start(A, HOLED);
    cluster.run_for(SECOND / 2);
    assert_eq!(verdicts(&a, NEXT), [Committed, Aborted, Aborted]);
    assert_eq!(a.covers_after(), Some(20));
}

#[test]
fn a_peer_that_is_a_moment_ahead_is_waited_for() {
    let mut cluster = two_epochs(2);
    let _b = start_trimmed(&mut cluster, 40);
    let mut a = cluster.start(A, &[(0, 10), (20, 39)]);
    cluster.run_for(SECOND / 2);
    assert_eq!(a.outcome(FIRST, 15, 30), Pending);
    a.extend(&cluster.log, (39, 40));
    cluster.run_for(SECOND / 5);
    assert_eq!(a.outcome(FIRST, 15, 30), Committed);
}

#[test]
fn a_peer_that_stays_ahead_is_passed_over_but_its_outcomes_are_not_given_up() {
    let mut cluster = two_epochs(3);
    let _b = start_trimmed(&mut cluster, 40);
    let a = cluster.start(A, &[(0, 10), (20, 39)]);
    cluster.run_for(10 * SECOND);
    assert_eq!(a.covers_after(), None);
    cluster.add(C, HOLED);
    cluster.run_for(10 * SECOND);
    assert_eq!(a.outcome(FIRST, 15, 30), Pending);

    let _c = cluster.add(C, &[(0, 39)]);
    a.allow_trimming(39, 39);
    cluster.run_for(5 * SECOND);
    assert_eq!(a.outcome(FIRST, 15, 30), Committed);
}

#[test]
fn outcomes_are_given_up_only_when_every_member_has_said_that_it_lacks_them() {
    let mut cluster = Cluster::new(Log::of(3).then(NEXT, 10).with_learner(D));
    let a = cluster.start(A, HOLED);
    cluster.run_for(10 * SECOND);
    assert_eq!((verdicts(&a, NEXT), a.covers_after()), ([Pending; 3], None));
    assert!(cluster.take_dials().len() < 150, "it pauses between attempts");

    // Once a majority lacks them they no longer hold up a vote, since no other disk could do better.
    for member in [B, C] {
        cluster.add(member, HOLED);
        cluster.run_for(10 * SECOND);
        assert_eq!((verdicts(&a, NEXT), a.covers_after()), ([Pending; 3], Some(20)));
    }

    a.tell(|consensus| consensus.leader = None);
    cluster.add(D, HOLED);
    cluster.run_for(10 * SECOND);
    assert_eq!(verdicts(&a, NEXT), [Pending; 3]);
    a.tell(|consensus| consensus.leader = Some(B));
    cluster.run_for(2 * SECOND);
    assert_eq!(verdicts(&a, NEXT), [Forgotten, Forgotten, Aborted]);
}

#[test]
fn after_a_forced_recovery_only_the_voters_are_waited_for() {
    let forced = FIRST.forced_for(A, Duration::ZERO);
    let mut cluster = Cluster::new(Log::of(3).then(forced, 10).with_learner(D));
    let (a, _b) = (cluster.start(A, HOLED), cluster.add(B, HOLED));
    cluster.run_for(10 * SECOND);
    assert_eq!(verdicts(&a, forced), [Pending; 3]);
    cluster.add(C, HOLED);
    cluster.run_for(2 * SECOND);
    assert_eq!(verdicts(&a, forced), [Forgotten, Forgotten, Aborted]);
}

/// The member that is away may have those.
#[test]
fn a_forced_recovery_gives_up_no_outcome_from_after_it() {
    let forced = FIRST.forced_for(A, Duration::ZERO);
    let mut cluster = Cluster::new(Log::of(1).then(forced, 10).with_learner(B));
    let a = cluster.start(A, &[(0, 10), (35, 40)]);
    cluster.run_for(10 * SECOND);
    assert_eq!(verdicts(&a, forced), [Forgotten, Forgotten, Pending]);
}

#[test]
fn outcomes_of_an_epoch_that_the_table_has_dropped_are_given_up_with_all_such_epochs() {
    let mut cluster = two_epochs(1);
    let a = cluster.start(A, HOLED);
    a.tell(|consensus| drop(consensus.chosen.epochs.drain(..1)));
    cluster.run_for(SECOND);
    assert_eq!(verdicts(&a, NEXT), [Forgotten, Forgotten, Aborted]);
}

#[test]
fn new_outcomes_are_saved_within_seconds_and_an_idle_node_saves_once_a_minute() {
    let mut cluster = two_epochs(1);
    let a = cluster.start(A, &[(0, 40)]);
    cluster.run_for(SECOND);
    assert_eq!(a.history.0.outcomes.saved().unbroken_through().key, 0);
    cluster.run_for(4 * SECOND);
    assert_eq!(a.history.0.outcomes.saved().unbroken_through().key, 40);

    for _ in 0..2 {
        let operations = a.disk.operations();
        cluster.run_for(45 * SECOND);
        assert_eq!(a.disk.operations(), operations);
        cluster.run_for(20 * SECOND);
        assert!(a.disk.operations() > operations);
    }
}

#[test]
fn a_damaged_page_is_found_unasked_and_gathered_again_from_the_node_s_own_files() {
    let mut cluster = two_epochs(2);
    cluster.settings.scrub_interval = 60 * SECOND;
    let (a, _b) = (cluster.start(A, &[(0, 40)]), cluster.add(B, &[(0, 40)]));
    cluster.run_for(300 * SECOND);
    BEYOND_REPAIR.iter().for_each(|&bit| a.disk.flip_bit("outcomes-00000001", bit));
    cluster.run_for(120 * SECOND);
    assert_eq!(cluster.world.lock().damage, 1);
    assert_eq!(verdicts(&a, NEXT), [Committed, Aborted, Aborted]);
    assert_eq!(cluster.take_dials(), []);
}

#[test]
fn a_peer_that_has_got_no_further_sends_no_pages() {
    let mut cluster = two_epochs(1);
    let a = cluster.start(A, &[(0, 40)]);
    cluster.run_for(SECOND);
    let (mut session, after) = (a.history.session(), a.history.0.outcomes.through());
    let wanted = Spans::from_iter([Span { after, through: Point { index: 99, key: 99 } }]);
    let mut ask = || session.answer(Request::Outcomes { wanted: wanted.clone() }).unwrap();
    assert!(matches!([ask(), ask()], [Response::Header(_), Response::Completeness(_)]));
}

#[test]
fn a_transaction_is_committed_as_soon_as_it_is_chosen_but_only_on_a_node_that_has_joined_a_leader() {
    let mut cluster = two_epochs(1);
    let a = cluster.add(A, &[]);
    cluster.log.entries.iter().for_each(|entry| a.history.chosen(entry));
    assert_eq!(verdicts(&a, NEXT), [Committed, Aborted, Aborted]);
    a.history.0.has_joined.store(false, Relaxed);
    assert_eq!(verdicts(&a, NEXT), [Pending; 3]);
}
