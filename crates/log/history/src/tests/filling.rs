//! Which holes are filled, in what order, and how hard the peers are pressed for them.

use std::time::Duration;

use synod_segments::Seek;
use synod_types::{Entry, Epoch, Slot};

use super::cluster::*;
use crate::Request;

const WHOLE: &[(u64, u64)] = &[(0, 30)];
const HOLED: &[(u64, u64)] = &[(0, 10), (20, 30)];

/// How many rounds of filling have got an answer since the last call.
fn rounds(cluster: &Cluster) -> usize {
    cluster.take_requests().iter().filter(|request| matches!(request, Request::Inventory)).count()
}

#[test]
fn a_hole_is_filled_from_several_peers_that_each_have_a_part() {
    let mut cluster = Cluster::new(Log::of(3));
    let a = cluster.start(A, HOLED);
    let _peers = (cluster.add(B, &[(0, 15)]), cluster.add(C, &[(15, 30)]));
    cluster.run_for(SECOND);
    assert_eq!(a.holds(), WHOLE);
    let missing: usize = Log::of(3).entries[11..=20].iter().map(Entry::bytes).sum();
    assert_eq!(cluster.world.lock().bytes_filled, missing as u64);
    assert_eq!(rounds(&cluster), 3);
}

#[test]
fn first_comes_what_a_vote_waits_for_then_what_stores_need_and_then_the_newest_of_the_rest() {
    let mut cluster = Cluster::new(Log::of(2));
    cluster.settings.retention_minimum = u64::MAX;
    let _b = cluster.add(B, WHOLE);
    // The holes are single transactions, at 4, 8 and so on up to 24.
    let a = cluster.start(A, &[(0, 3), (4, 7), (8, 11), (12, 15), (16, 19), (20, 23), (24, 30)]);
    a.allow_trimming(16, 8);
    cluster.run_for(SECOND);
    let filled = cluster.take_requests().into_iter().filter_map(|request| match request {
        Request::Entries { from: Seek::Index(slot), last } if last == Slot(slot) => Some(slot - 2),
        _ => None,
    });
    assert_eq!(filled.collect::<Vec<_>>(), [20, 24, 12, 16, 8, 4]);
}

#[test]
fn a_hole_that_nobody_can_fill_is_tried_each_second_if_a_vote_may_wait_for_it_and_else_seldom() {
    for (flushed, attempts) in [(19, 40..=60), (20, 5..=7)] {
        let mut cluster = Cluster::new(Log::of(2));
        let (a, _b) = (cluster.start(A, HOLED), cluster.add(B, HOLED));
        cluster.run_for(SECOND);
        // Consensus has news all the time, so that the node is never idle.
        let mut rounds_in = |seconds| {
            for _ in 0..10 * seconds {
                a.allow_trimming(flushed, 0);
                cluster.run_for(SECOND / 10);
            }
            rounds(&cluster)
        };
        rounds_in(30);
        let in_a_minute = rounds_in(60);
        assert!(attempts.contains(&in_a_minute), "{in_a_minute} attempts");
    }
}

#[test]
fn a_hole_counts_as_missing_until_stores_have_flushed_it_and_a_peer_has_said_that_it_lacks_it() {
    let mut cluster = Cluster::new(Log::of(2));
    let mut a = cluster.start(A, HOLED);
    let missing = |cluster: &mut Cluster, node: &Node, flushed| {
        node.allow_trimming(flushed, 12);
        cluster.run_for(15 * SECOND);
        node.history.status().missing
    };
    assert_eq!(missing(&mut cluster, &a, 20), 8);
    cluster.add(B, HOLED);
    assert_eq!(missing(&mut cluster, &a, 19), 8);
    assert_eq!(missing(&mut cluster, &a, 20), 0);

    // Nobody has been asked about this one.
    cluster.world.lock().reachable.remove(&B);
    a.extend(&cluster.log.clone().then(Epoch(22), 10), (35, 40));
    assert_eq!(missing(&mut cluster, &a, 40), 5);
}

#[test]
fn a_hole_that_nobody_needs_stays() {
    let mut cluster = Cluster::new(Log::of(2));
    let (a, _b) = (cluster.start(A, &[(20, 30)]), cluster.add(B, WHOLE));
    a.allow_trimming(20, 20);
    cluster.run_for(5 * SECOND);
    assert_eq!((a.holds(), a.history.status().missing, rounds(&cluster)), (vec![(20, 30)], 0, 0));
}

#[test]
fn filling_waits_for_room_on_the_disk() {
    let mut cluster = Cluster::new(Log::of(2));
    cluster.settings.disk_reserve = u64::MAX;
    let (a, _b) = (cluster.start(A, HOLED), cluster.add(B, WHOLE));
    let used: u64 = a.disk.files().iter().map(|(_, bytes)| bytes).sum();
    a.disk.set_capacity(Some(used + used / 20));
    cluster.run_for(5 * SECOND);
    assert_eq!(a.holds(), HOLED);
    a.disk.set_capacity(None);
    cluster.run_for(5 * SECOND);
    assert_eq!(a.holds(), WHOLE);
}

#[test]
fn entries_that_a_forced_recovery_gave_up_fill_no_hole() {
    let mut cluster = Cluster::new(Log::of(3).then(Epoch(22), 10));
    let _c = cluster.add(C, &[(0, 40)]);
    cluster.log = Log::of(3).then(Epoch(11).forced_for(A, Duration::ZERO), 10);
    let a = cluster.start(A, &[(0, 32), (35, 40)]);
    cluster.run_for(5 * SECOND);
    assert_eq!(a.holds(), [(0, 32), (35, 40)]);
    cluster.add(B, &[(0, 40)]);
    cluster.run_for(5 * SECOND);
    assert_eq!(a.holds(), [(0, 40)]);
}

#[test]
fn damage_that_nobody_reads_is_found_and_repaired() {
    let mut cluster = Cluster::new(Log::of(2));
    let (a, _b) = (cluster.start(A, WHOLE), cluster.add(B, WHOLE));
    cluster.run_for(5 * SECOND);
    let (name, bytes) = a.disk.files().into_iter().find(|(_, bytes)| *bytes > 2000).unwrap();
    a.disk.flip_bit(&name, 8 * bytes / 3);
    cluster.run_for(40 * SECOND);
    let world = cluster.world.lock();
    assert_eq!((world.damage, world.bytes_filled > 0), (1, true));
    assert_eq!(a.holds(), WHOLE);
}

#[test]
fn a_disk_that_fails_while_it_is_filled_is_not_taken_for_a_peer_s_fault() {
    let mut cluster = Cluster::new(Log::of(2));
    let (a, _b) = (cluster.add(A, HOLED), cluster.add(B, WHOLE));
    a.disk.fail_after(0);
    assert!(cluster.within(SECOND, a.history.run()).is_some());
}

#[test]
fn a_scrub_rests_far_longer_than_it_reads_but_a_small_log_does_not_wait_out_the_interval() {
    let mut cluster = Cluster::new(Log::of(1));
    let a = cluster.start(A, WHOLE);
    let reads_in = |seconds| {
        let before = a.disk.bytes_read();
        cluster.run_for(seconds * SECOND);
        a.disk.bytes_read() > before
    };
    assert_eq!([40, 100, 1000].map(reads_in), [true, false, true]);
}
