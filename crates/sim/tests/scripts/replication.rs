//! Accepting entries, and calling them chosen.

use synod_paxos::{Config, Message, Role};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE};
use synod_types::Position;

#[test]
fn the_leader_counts_its_own_copy_only_once_it_is_durable() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.stall_disk(A, true);
    let payment = cluster.append(A);
    cluster.round_trip(A, B);
    assert!(cluster.committed() < payment);

    cluster.stall_disk(A, false);
    assert_eq!(cluster.committed(), payment);
}

/// The chosen point is a slot number, and the follower's entry in that slot may be another one.
#[test]
fn a_follower_takes_no_entry_for_chosen_until_it_has_matched_it() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.elect(B, &[B, C]);

    cluster.now += LEASE / 10;
    cluster.poll(B);
    let beats = cluster.intercept(B, A).into_iter().filter(|sent| matches!(sent.message, Message::Beat(_)));
    cluster.receive(A, beats);
    assert_eq!(cluster.core(A).leader(), Some(B));
    assert_eq!(cluster.core(A).base().tip.position, Position(0));
}

/// Figure 8 of the Raft paper.
#[test]
fn an_inherited_entry_is_not_chosen_until_the_epoch_record_behind_it_is() {
    // One entry a message, so that a follower can get the inherited entry and no more.
    let mut cluster = Cluster::led_by_a(3, Config { piece_bytes: 1, ..Cluster::config() });
    let payment = cluster.append(A);
    cluster.in_flight.clear();

    // C opens an epoch, whose record stays on its own disk.
    cluster.campaign(C);
    cluster.round_trip(C, B);
    cluster.in_flight.clear();

    // A opens a higher one. B gets the payment, and not the epoch record behind it.
    cluster.campaign(A);
    cluster.round_trip(A, B);
    assert_eq!(cluster.role(A), Role::Leader);
    cluster.round_trip(A, B);
    let resent = cluster.intercept(A, B);
    cluster.receive(B, resent.into_iter().take(1));
    cluster.deliver(B, A);
    assert_eq!(cluster.core(B).status(cluster.now).tip.position, payment);
    assert!(cluster.committed() < payment, "a majority holds it, and yet it may be overwritten");

    cluster.in_flight.clear();
    cluster.elect(C, &[B, C]);
    assert_eq!(cluster.core(B).status(cluster.now).tip.position, Position(0));
}

/// The follower may be one of the majority that chose them, and the others may be lost.
#[test]
fn a_skip_keeps_the_accepted_entries_that_the_base_bears_out() {
    let mut cluster = Cluster::led_by_a(5, Config { window_bytes: 0, ..Cluster::config() });
    let accepted = cluster.append(A);
    cluster.deliver(A, B);
    cluster.settle(&[A, C, D, E]);
    let missed = cluster.append(A);
    cluster.settle(&[A, C, D, E]);

    // B accepted the first, but never learns that it is chosen before the new leader's base arrives.
    cluster.run_for(LEASE / 10, &[A, C, D, E]);
    cluster.elect(C, &[B, C, D]);
    assert_eq!(cluster.core(B).base().tip.position, missed);
    let kept =
        |output: &_| matches!(output, synod_paxos::Output::Chosen(entry) if entry.position == accepted);
    assert!(cluster.machine(B).outputs.iter().any(kept));
}
