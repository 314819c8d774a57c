//! What may happen to a candidate while it fetches the highest log.

use synod_paxos::{Change, Config, Envelope, Message, Role};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE};
use synod_types::{MemberId, Position, Recovered};

fn tip(cluster: &Cluster, member: MemberId) -> Position {
    cluster.core(member).status(cluster.now).tip.position
}

/// Each fetch brings one entry.
fn in_small_slices(size: u8) -> Cluster {
    Cluster::led_by_a(size, Config { in_flight_bytes: 1, ..Cluster::config() })
}

/// Only A's disk goes back. It then ends in an entry that was never chosen, for which C would cut a payment.
#[test]
fn nothing_is_fetched_from_a_disk_that_has_gone_back_since_its_promise() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.in_flight.clear();
    let old_disk = Recovered { verified: false, ..cluster.machine(A).disk.clone() };
    cluster.elect(C, &[B, C]);
    cluster.run_for(LEASE / 5, &[A, B, C]);
    let payment = cluster.append(C);
    cluster.settle(&[A, C]);
    assert_eq!(cluster.committed(), payment);

    // C crashes, and so forgets what is chosen, and an entry that A has.
    cluster.stall_disk(C, true);
    cluster.append(C);
    cluster.settle(&[A, C]);
    cluster.restart(C);
    cluster.campaign(C);
    cluster.round_trip(C, A);
    let fetch = cluster.intercept(C, A);
    assert!(matches!(&fetch[..], [sent] if matches!(sent.message, Message::Fetch { .. })));

    // A hears that its disk is old, and answers under a new identity, which nobody distrusts.
    cluster.start_on(A, old_disk);
    cluster.settle(&[A, C]);
    cluster.receive(A, fetch);
    cluster.deliver(A, C);
    cluster.elect(B, &[B, C]);
    assert_eq!(tip(&cluster, B), payment);
}

/// A's old disk has the same promise and a longer log, so no witness accuses it, and it keeps its identity.
#[test]
fn a_survey_fetches_nothing_from_a_disk_that_has_gone_back_unnoticed_since_its_answer() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    for _ in 0..5 {
        cluster.append(A);
    }
    cluster.in_flight.clear();
    cluster.campaign(C);
    cluster.deliver(C, A);
    let old_disk = Recovered { verified: false, ..cluster.machine(A).disk.clone() };
    cluster.settle(&[B, C]);
    cluster.run_for(LEASE / 5, &[A, B, C]);
    let payment = cluster.append(C);
    cluster.settle(&[A, C]);
    assert_eq!(cluster.committed(), payment);

    // C's machine reboots, and so forgets what is chosen, and an entry that A has.
    cluster.stall_disk(C, true);
    cluster.append(C);
    cluster.settle(&[A, C]);
    cluster.machine(C).disk.verified = false;
    cluster.restart(C);
    [A, B].into_iter().for_each(|peer| cluster.round_trip(C, peer));
    let fetch = cluster.intercept(C, A);
    assert!(matches!(&fetch[..], [sent] if matches!(sent.message, Message::Fetch { .. })));

    cluster.start_on(A, old_disk);
    cluster.receive(A, fetch);
    cluster.deliver(A, C);
    cluster.run_for(2 * LEASE, &[A, B, C]);
    cluster.elect(B, &[A, B, C]);
    assert_eq!(tip(&cluster, B), payment);
}

/// A's old disk takes over its own forgotten promise in a survey, and starts again before it has the log. So it
/// seems to have forgotten nothing.
#[test]
fn a_candidate_fetches_nothing_from_an_old_disk_that_has_learned_its_promise_again() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    cluster.append(A);
    cluster.in_flight.clear();
    let old_disk = Recovered { verified: false, ..cluster.machine(A).disk.clone() };
    cluster.elect(C, &[B, C, D, E]);
    let payment = cluster.append(C);
    cluster.settle(&[A, C, D]);
    assert_eq!(cluster.committed(), payment);

    cluster.stall_disk(C, true);
    cluster.append(C);
    cluster.settle(&[A, C]);
    cluster.restart(C);
    cluster.campaign(C);
    [A, B].into_iter().for_each(|voter| cluster.round_trip(C, voter));
    let fetch = cluster.intercept(C, A);
    assert!(matches!(&fetch[..], [sent] if matches!(sent.message, Message::Fetch { .. })));

    cluster.start_on(A, old_disk);
    [B, D, E].into_iter().for_each(|peer| cluster.round_trip(A, peer));
    assert_eq!(cluster.core(A).promised(), cluster.core(C).promised());
    cluster.in_flight.clear();
    cluster.restart(A);
    cluster.receive(A, fetch);
    cluster.deliver(A, C);
    cluster.elect(B, &[B, C, E]);
    assert_eq!(tip(&cluster, B), payment);
}

/// A's log is the highest. B cuts an entry of its own for a part of it, and then turns to C, which has more of it.
#[test]
fn a_candidate_that_turns_to_another_log_after_a_cut_gets_all_that_is_chosen() {
    let mut cluster = in_small_slices(3);
    cluster.elect(B, &[A, B, C]);
    cluster.append(B);
    cluster.in_flight.clear();
    cluster.elect(A, &[A, C]);
    let [.., payment] = [(); 3].map(|()| cluster.append(A));
    cluster.settle(&[A, C]);
    assert_eq!(cluster.committed(), payment);
    cluster.append(A);
    cluster.in_flight.clear();
    cluster.restart(A);

    for slices in 0..4 {
        let mut cluster = cluster.clone();
        cluster.campaign(B);
        (0..=slices).for_each(|_| cluster.round_trip(B, A));
        cluster.deliver(B, A);
        let late = cluster.intercept(A, B);
        assert!(matches!(&late[..], [sent] if matches!(sent.message, Message::Fetched { .. })));
        cluster.round_trip(B, C);
        let before = tip(&cluster, B);
        cluster.receive(B, late);
        assert_eq!((cluster.role(B), tip(&cluster, B)), (Role::Candidate, before), "{slices} slices");
        cluster.settle(&[B, C]);
        assert_eq!((cluster.role(B), tip(&cluster, B)), (Role::Leader, payment), "{slices} slices");
    }
}

/// B and C are a majority of the first three voters. But the payment was chosen by A, D and E, of five.
#[test]
fn a_candidate_that_has_fetched_a_change_of_members_needs_a_majority_of_those() {
    let mut cluster = in_small_slices(3);
    for (new, among) in [(D, &[A, B, C, D][..]), (E, &[A, C, D, E])] {
        cluster.start_empty(new);
        cluster
            .step(A, |core, now| core.change_membership(now, Change::Add(new, Default::default())))
            .unwrap();
        cluster.run_for(LEASE / 5, among);
        cluster.fill(new);
        cluster.run_for(LEASE / 5, &among.iter().copied().filter(|&it| it != B).collect::<Vec<_>>());
    }
    assert_eq!([A, B].map(|it| cluster.core(it).membership().voters().count()), [5, 3]);
    let payment = cluster.append(A);
    cluster.settle(&[A, D, E]);
    assert_eq!(cluster.committed(), payment);
    cluster.restart(A);

    for slices in 0..4 {
        let mut cluster = cluster.clone();
        cluster.campaign(B);
        cluster.round_trip(B, C);
        (0..=slices).for_each(|_| cluster.round_trip(B, A));
        cluster.intercept(B, A);
        cluster.round_trip(B, C);
        assert_eq!(cluster.role(B), Role::Candidate, "{slices} slices");
        cluster.settle(&[B, C, D]);
        assert_eq!((cluster.role(B), tip(&cluster, B)), (Role::Leader, payment), "{slices} slices");
    }
}

/// Its own promise is a part of the second majority too.
#[test]
fn a_candidate_that_needs_no_fetch_after_all_still_waits_for_its_own_promise() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.in_flight.clear();
    cluster.restart(A);
    cluster.stall_disk(B, true);
    cluster.campaign(B);
    [A, C].into_iter().for_each(|voter| cluster.round_trip(B, voter));
    assert_eq!(cluster.role(B), Role::Candidate);
    cluster.stall_disk(B, false);
    assert_eq!(cluster.role(B), Role::Leader);
}

/// C surveys, and takes `taken` of A's entries that are never chosen. The next slice is late by more than a lease
/// period. Meanwhile A has cut those entries, and a second attempt has brought C the base in their place.
fn a_slice_of_an_earlier_attempt_arrives(taken: usize, has_echo: bool) {
    let mut cluster =
        Cluster::led_by_a(5, Config { in_flight_bytes: 1, window_bytes: 0, ..Cluster::config() });
    for _ in 0..=taken {
        cluster.append(A);
    }
    cluster.in_flight.clear();
    cluster.campaign(B);
    [D, E].into_iter().for_each(|voter| cluster.round_trip(B, voter));
    cluster.in_flight.clear();
    cluster.machine(C).disk.verified = false;
    cluster.restart(C);
    [A, D, E].into_iter().for_each(|peer| cluster.round_trip(C, peer));
    (0..taken).for_each(|_| cluster.round_trip(C, A));
    cluster.deliver(C, A);
    let mut late = cluster.intercept(A, C);
    let [Envelope { message: Message::Fetched { asked_at, .. }, .. }] = &mut late[..] else {
        panic!("{late:?}")
    };
    asked_at.take_if(|_| !has_echo);

    cluster.run_for(LEASE * 11 / 10, &[A, B, D, E]);
    for _ in 0..3 {
        cluster.append(B);
    }
    cluster.deliver(B, A);
    for _ in 0..2 {
        cluster.intercept(B, D);
        cluster.round_trip(A, B);
    }
    cluster.in_flight.clear();
    cluster.poll(C);
    [A, D, E].into_iter().for_each(|peer| cluster.round_trip(C, peer));
    cluster.round_trip(C, A);
    assert_eq!(cluster.role(C), Role::Surveying);

    cluster.receive(C, late);
    cluster.run_for(2 * LEASE, &[A, B, C, D, E]);
    assert_eq!(cluster.role(C), Role::Follower);
}

#[test]
fn a_late_slice_that_starts_below_the_chosen_point_halts_nobody() {
    a_slice_of_an_earlier_attempt_arrives(0, true);
    a_slice_of_an_earlier_attempt_arrives(0, false);
}

/// But for its echo, this slice looks just like that of a log which contradicts the last chosen entry.
#[test]
fn a_late_slice_that_starts_at_the_chosen_point_halts_nobody() {
    a_slice_of_an_earlier_attempt_arrives(1, true);
}
