//! Members that come back with an empty or an old disk.

use synod_paxos::Role;
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE};

/// The former disk still has its vote, and may turn up again without the entry.
#[test]
fn a_new_disks_acknowledgement_does_not_count_for_the_former_disk() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let former = cluster.machine(B).disk.clone();
    cluster.start_empty(B);
    let payment = cluster.append(A);
    cluster.settle(&[A, B]);
    assert_eq!(cluster.core(B).status(cluster.now).tip.position, payment);

    cluster.start_on(B, former);
    cluster.elect(C, &[B, C]);
    assert!(cluster.committed() < payment);
}

/// Nothing is wrong with a promise when it arrives. It is the next one that shows the disk to be old.
#[test]
fn a_promise_stops_counting_once_its_disk_is_exposed_as_old() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    let backup = cluster.machine(B).disk.clone();
    let payment = cluster.append(A);
    cluster.settle(&[A, B, D]);
    assert_eq!(cluster.committed(), payment);

    // C lacks the payment, but a heartbeat tells it how far B has got. E hears nothing.
    cluster.now += LEASE / 10;
    cluster.poll(A);
    cluster.deliver(A, C);
    cluster.in_flight.clear();

    cluster.start_on(B, backup);
    cluster.campaign(E);
    cluster.round_trip(E, B);
    cluster.round_trip(E, C);
    assert_eq!(cluster.role(E), Role::Candidate);
}
