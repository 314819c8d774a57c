//! Entries that are older than both the epoch table and a forced recovery. The table cannot tell whether the
//! recovery gave them up, so they are taken only from a peer that has followed it.

use std::time::Duration;

use synod_types::{Entry, Epoch, Outcome, Position};

use super::cluster::*;

/// The hole lies in the last epoch before the recovery.
const HOLED: &[(u64, u64)] = &[(0, 32), (55, 59)];

/// A log that was forced at position 40, and whose table has no row from before that.
fn forced_log() -> Log {
    let mut log = Log::of(2).then(Epoch(21), 10).then(Epoch(21).forced_for(A, Duration::ZERO), 20);
    log.epochs_kept = 1;
    log
}

/// What a subscriber gets from the start of the hole.
fn read(cluster: &mut Cluster, node: &Node) -> Option<Entry> {
    let read = cluster.within(5 * SECOND, node.history.reader().read(Position(32)))?;
    Some(read.unwrap().remove(0))
}

#[test]
fn a_peer_that_was_given_up_supplies_none_even_before_consensus_has_told_of_the_recovery() {
    let mut cluster = Cluster::new(Log::of(2).then(Epoch(22), 10));
    let (_b, before) = (cluster.add(B, &[(0, 40)]), cluster.log.base_at(30));
    cluster.log = forced_log();
    let a = cluster.start(A, HOLED);
    for chosen in [cluster.log.base_at(59), before] {
        a.tell(|consensus| consensus.chosen = chosen);
        assert_eq!(read(&mut cluster, &a), None);
        assert_eq!(a.holds(), HOLED);
    }
}

#[test]
fn a_subscriber_gets_them_from_a_peer_that_has_followed_the_recovery() {
    let mut cluster = Cluster::new(forced_log());
    let (a, _b) = (cluster.add(A, HOLED), cluster.add(B, &[(0, 59)]));
    let entry = read(&mut cluster, &a).expect("the peer has the entry");
    assert_eq!((entry.epoch, entry.position), (Epoch(21), Position(33)));
}

/// Under load that is how a peer always is.
#[test]
fn they_are_filled_in_from_a_peer_whose_last_entry_is_not_chosen_yet() {
    let mut cluster = Cluster::new(forced_log());
    let (a, mut b) = (cluster.start(A, HOLED), cluster.add(B, &[(0, 59)]));
    b.accept(cluster.log.entries.last().unwrap());
    cluster.run_for(5 * SECOND);
    assert_eq!(a.holds(), [(0, 59)]);
}

#[test]
fn no_outcome_is_taken_from_a_peer_that_was_given_up() {
    let mut cluster = Cluster::new(Log::of(2).then(Epoch(22), 10));
    let b = cluster.start(B, &[(0, 40)]);
    cluster.run_for(SECOND);
    assert_eq!(b.outcome(Epoch(22), 35, 40), Outcome::Committed);
    cluster.log = forced_log();
    let a = cluster.start(A, HOLED);
    cluster.run_for(5 * SECOND);
    assert_ne!(a.outcome(Epoch(22), 35, 40), Outcome::Committed);
}
