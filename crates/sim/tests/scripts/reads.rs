//! Strong reads.

use synod_sim::script::{A, B, C, Cluster, LEASE};

/// Its acknowledgements show only that the leader led at some time before the read began.
#[test]
fn a_read_does_not_ride_on_a_round_that_began_before_it() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.now += LEASE / 10;
    cluster.poll(A);
    cluster.deliver(A, B);
    let acks = cluster.intercept(B, A);

    cluster.elect(B, &[B, C]);
    cluster.append(B);
    cluster.settle(&[B, C]);

    cluster.read(A);
    cluster.receive(A, acks);
    assert!(cluster.oracle.is_reading(A));
}

/// Until then the leader does not know that the entries it inherited were acknowledged.
#[test]
fn a_read_waits_for_the_leaders_epoch_record() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.settle(&[A, B, C]);

    // C answers B's heartbeats, but its disk does not take B's epoch record.
    cluster.campaign(B);
    cluster.round_trip(B, C);
    cluster.stall_disk(C, true);
    cluster.read(B);
    cluster.run_for(LEASE / 5, &[B, C]);
    assert!(cluster.oracle.is_reading(B));

    cluster.stall_disk(C, false);
    cluster.settle(&[B, C]);
    assert!(!cluster.oracle.is_reading(B));
}
