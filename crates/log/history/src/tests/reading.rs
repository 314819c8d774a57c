//! A store reads across a hole. Telling it that the entries are gone makes it rebuild itself.

use std::time::Duration;

use synod_types::{Epoch, Position};

use super::cluster::*;
use crate::Trimmed;

const WHOLE: &[(u64, u64)] = &[(0, 30)];
const HOLED: &[(u64, u64)] = &[(0, 10), (20, 30)];
const GONE: Option<Result<u64, Trimmed>> = Some(Err(Trimmed { oldest: Position(20) }));

/// Reads from the start of the hole, and returns the last position that it got.
fn read(cluster: &mut Cluster, node: &Node, limit: Duration) -> Option<Result<u64, Trimmed>> {
    let read = cluster.within(limit, node.history.reader().read(Position(10)))?;
    Some(read.map(|entries| entries.last().unwrap().position.0))
}

#[test]
fn entries_that_every_peer_lacks_are_gone_at_once() {
    let mut cluster = Cluster::new(Log::of(3));
    let [a, ..] = [A, B, C].map(|member| cluster.add(member, HOLED));
    assert_eq!(read(&mut cluster, &a, SECOND), GONE);
}

#[test]
fn a_silent_peer_is_waited_for_briefly_if_a_majority_lacks_the_entries() {
    let mut cluster = Cluster::new(Log::of(3));
    let [a, _b] = [A, B].map(|member| cluster.add(member, HOLED));
    assert_eq!(read(&mut cluster, &a, 4 * SECOND), GONE);
    assert_eq!(read(&mut cluster, &a, 2 * SECOND), None);
}

#[test]
fn half_of_the_voters_are_no_majority_even_with_a_learner() {
    let mut cluster = Cluster::new(Log::of(2).with_learner(C));
    let [a, _c] = [A, C].map(|member| cluster.add(member, HOLED));
    assert_eq!(read(&mut cluster, &a, 10 * SECOND), None);
}

#[test]
fn a_peer_that_has_not_got_that_far_does_not_lack_the_entries() {
    let mut cluster = Cluster::new(Log::of(3));
    let a = cluster.add(A, HOLED);
    let _behind = [B, C].map(|member| cluster.add(member, &[(0, 5)]));
    assert_eq!(read(&mut cluster, &a, 10 * SECOND), None);
}

#[test]
fn nothing_is_called_gone_by_a_node_that_may_not_know_every_peer() {
    let mut cluster = Cluster::new(Log::of(3));
    let [a, b, _c] = [A, B, C].map(|member| cluster.add(member, HOLED));
    a.tell(|consensus| consensus.leader = None);
    b.tell(|consensus| consensus.peers.truncate(1));
    for node in [a, b] {
        assert_eq!(read(&mut cluster, &node, 10 * SECOND), None);
    }
}

#[test]
fn the_leader_is_asked_late_and_a_silent_peer_last() {
    let mut cluster = Cluster::new(Log::of(4));
    let (a, _b, _d) = (cluster.add(A, HOLED), cluster.add(B, WHOLE), cluster.add(D, HOLED));
    cluster.world.lock().frozen.push(C);
    assert!(read(&mut cluster, &a, 3 * SECOND).is_some_and(|read| read.is_ok()));
    assert_eq!(cluster.take_dials(), [C, D, B]);
    assert!(read(&mut cluster, &a, SECOND).is_some_and(|read| read.is_ok()));
    assert_eq!(cluster.take_dials(), [D, B]);
}

#[test]
fn the_timeout_grows_until_a_slow_link_gets_through_and_then_starts_afresh() {
    let mut cluster = Cluster::new(Log::of(2));
    let (a, _b) = (cluster.add(A, HOLED), cluster.add(B, WHOLE));
    cluster.world.lock().latency = 7 * SECOND;
    for _ in 0..2 {
        assert!(read(&mut cluster, &a, 20 * SECOND).is_some_and(|read| read.is_ok()));
        assert_eq!(cluster.take_requests().len(), 3);
    }
}

#[test]
fn entries_that_a_forced_recovery_gave_up_are_not_read_from_a_peer() {
    let mut cluster = Cluster::new(Log::of(2).then(Epoch(22), 10));
    let _b = cluster.add(B, &[(0, 40)]);
    cluster.log = Log::of(2).then(Epoch(11).forced_for(A, Duration::ZERO), 10);
    let a = cluster.add(A, &[(0, 10), (35, 40)]);
    let mut reader = a.history.reader();
    let mut after = Position(10);
    while let Some(read) = cluster.within(10 * SECOND, reader.read(after)) {
        after = read.unwrap().last().unwrap().position;
    }
    assert_eq!(after, Position(30));
}
