//! Logs that hold different entries in one slot of one epoch, which takes more lost disks than are promised.

use synod_paxos::{Halt, Output};
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::MemberId;

/// A and B have chosen one payment in the slot where C has accepted another, of the same epoch.
fn forked() -> Cluster {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let mut other_world = cluster.clone();
    let batch = other_world.sequence(A, b"another payment");
    other_world.step(A, |core, now| core.append(now, batch)).expect("the append is taken");
    cluster.has_liar = true;
    cluster.receive(C, other_world.intercept(A, C));
    cluster.in_flight.clear();
    cluster.append(A);
    cluster.deliver(A, B);
    cluster.deliver(B, A);
    cluster
}

#[track_caller]
fn assert_halts_and_chooses_nothing(cluster: &mut Cluster, member: MemberId) {
    let outputs = &cluster.machine(member).outputs;
    let halt = outputs.iter().position(|output| matches!(output, Output::Halt(Halt::Differs { .. })));
    let before = &outputs[..halt.expect("the difference goes unnoticed")];
    assert!(!before.iter().any(|output| matches!(output, Output::Chosen(entry) if entry.batch().is_some())));
}

#[test]
fn a_follower_that_is_sent_the_other_entry_stops() {
    let mut cluster = forked();
    cluster.deliver(A, C);
    assert_halts_and_chooses_nothing(&mut cluster, C);
}

/// An epoch record names no checksum, so nothing in the entries would show the difference.
#[test]
fn a_follower_stops_before_it_accepts_a_new_epoch_on_top_of_the_other_entry() {
    let mut cluster = forked();
    cluster.in_flight.clear();
    cluster.elect(B, &[A, B, C]);
    assert_halts_and_chooses_nothing(&mut cluster, C);
    assert!(cluster.core(C).status(cluster.now).last_epoch < cluster.core(B).promised());
}

#[test]
fn a_candidate_stops_before_it_adopts_what_follows_the_other_entry() {
    let mut cluster = forked();
    cluster.in_flight.clear();
    cluster.elect(B, &[A, B]);
    cluster.campaign(C);
    cluster.settle(&[A, B, C]);
    assert_halts_and_chooses_nothing(&mut cluster, C);
}

/// The leader has dropped the entry from memory, and sends only its base, which has the same position.
#[test]
fn a_follower_stops_before_it_skips_past_the_other_entry() {
    let mut cluster = forked();
    cluster.in_flight.clear();
    cluster.elect(B, &[A, B]);
    cluster.run_for(3 * LEASE, &[A, B]);
    cluster.run_for(LEASE / 2, &[A, B, C]);
    assert_halts_and_chooses_nothing(&mut cluster, C);
}
