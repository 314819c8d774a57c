//! Promises, and adopting the highest log.

use synod_paxos::{Config, Core, Message, Role};
use synod_sim::script::{A, B, C, Cluster, LEASE};

#[test]
fn a_promise_is_not_sent_before_it_is_durable() {
    let mut cluster = Cluster::new(3, Cluster::config());
    cluster.stall_disk(B, true);
    cluster.campaign(A);
    cluster.deliver(A, B);
    assert_eq!(cluster.intercept(B, A), []);

    cluster.stall_disk(B, false);
    cluster.deliver(B, A);
    assert_eq!(cluster.role(A), Role::Leader);
}

/// The candidate's own promise is part of its majority. If it led first and then lost that promise
/// in a power cut, it could help an older leader to commit behind the new epoch's back.
#[test]
fn a_candidate_does_not_lead_before_its_own_promise_is_durable() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.stall_disk(B, true);
    cluster.campaign(B);
    cluster.round_trip(B, C);
    assert_eq!(cluster.role(B), Role::Candidate);

    cluster.stall_disk(B, false);
    assert_eq!(cluster.role(B), Role::Leader);
}

/// Two leaders of one epoch could write different entries that nobody can tell apart.
#[test]
fn an_epoch_is_not_won_twice_by_a_member_that_has_forgotten_it() {
    let mut cluster = Cluster::new(3, Cluster::config());
    let backup = cluster.machine(A).disk.clone();
    cluster.campaign(A);
    let prepare = cluster.intercept(A, B);
    cluster.receive(B, prepare.clone());
    cluster.deliver(B, A);
    assert_eq!(cluster.role(A), Role::Leader);
    cluster.in_flight.clear();

    // A's disk goes back, B has seen nothing that would expose it, and A thinks of the same epoch.
    cluster.start_on(A, backup);
    cluster.step(A, Core::campaign);
    cluster.round_trip(A, B);
    assert_eq!(cluster.role(A), Role::Candidate);

    // Nor is a copy of the first request answered again.
    cluster.receive(B, prepare);
    assert!(cluster.intercept(B, A).iter().all(|sent| !matches!(sent.message, Message::Promise { .. })));
}

/// The candidate would adopt a log that ends in a later epoch than the one it is about to open.
#[test]
fn a_fetch_is_not_served_after_a_higher_promise() {
    // Nothing chosen stays in memory, so that a fetch is answered with a base.
    let mut cluster = Cluster::led_by_a(3, Config { window_bytes: 0, ..Cluster::config() });
    cluster.append(A);
    cluster.settle(&[A, B]);

    // C lacks that commit, and asks B for it. The request is held up.
    cluster.campaign(C);
    cluster.round_trip(C, B);
    let fetch = cluster.intercept(C, B);
    assert!(matches!(&fetch[..], [sent] if matches!(sent.message, Message::Fetch { .. })));

    cluster.elect(B, &[A, B]);
    cluster.run_for(LEASE / 10, &[A, B]);

    cluster.receive(B, fetch);
    cluster.deliver(B, C);
    assert_eq!(cluster.role(C), Role::Candidate);
}
