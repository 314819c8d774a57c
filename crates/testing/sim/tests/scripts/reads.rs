//! Strong reads.

use synod_paxos::Output;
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

#[test]
fn any_number_of_reads_take_two_rounds_at_most_and_wait_for_no_timer() {
    for reads in 1..5 {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        for _ in 0..reads {
            cluster.read(B);
        }
        let requests = cluster.intercept(B, A);
        cluster.receive(A, requests.clone());
        // Late copies of the first request must not take the place of the last.
        cluster.receive(A, [requests[0].clone(), requests[0].clone()]);

        cluster.round_trip(A, C);
        cluster.round_trip(A, C);
        cluster.deliver(A, B);
        assert!(!cluster.oracle.is_reading(B), "{reads} reads");
    }
}

#[test]
fn a_lost_request_is_sent_again_after_a_while_and_an_answered_one_is_not() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.read(B);
    cluster.in_flight.clear();
    cluster.poll(B);
    assert_eq!(cluster.intercept(B, A), []);

    let due = cluster.core(B).next_timeout(cluster.now);
    assert!(due <= cluster.now + LEASE / 20);
    cluster.now = due;
    cluster.poll(B);
    cluster.settle(&[A, B, C]);
    assert!(!cluster.oracle.is_reading(B));

    cluster.now += LEASE / 20;
    cluster.poll(B);
    assert_eq!(cluster.intercept(B, A), []);
}

#[test]
fn a_late_answer_does_not_take_the_confirmed_position_back() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.read(B);
    cluster.deliver(B, A);
    cluster.round_trip(A, C);
    let late = cluster.intercept(A, B);
    cluster.receive(B, late.clone());
    cluster.receive(B, late.clone());

    cluster.append(A);
    cluster.settle(&[A, B, C]);
    cluster.read(B);
    cluster.settle(&[A, B, C]);
    cluster.receive(B, late);
    let confirmed = cluster.machine(B).outputs.iter().filter_map(|output| match output {
        Output::Confirmed { position, .. } => Some(position.0),
        _ => None,
    });
    assert_eq!(confirmed.collect::<Vec<_>>(), [0, 1]);
}
