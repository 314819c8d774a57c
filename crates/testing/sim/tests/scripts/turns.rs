//! Who stands when. No answer depends on this, but the time without a primary does.

use synod_paxos::{Change, Config, Core, Event, Output, Role, StoreReport};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE};
use synod_types::MemberId;

/// A's log node dies and is seen to. Returns who then stands within `LEASE / 4`.
fn who_stands_without_a(cluster: &mut Cluster, among: &[MemberId]) -> Vec<MemberId> {
    cluster.sends_probes = true;
    for &member in among {
        cluster.machine(member).outputs.clear();
        cluster.step(member, |core, now| core.handle_peer_down(now, A));
    }
    cluster.run_for(LEASE / 4, among);
    let stands = |output: &Output| matches!(output, Output::Event(Event::Standing { .. }));
    among.iter().copied().filter(|&member| cluster.machine(member).outputs.iter().any(stands)).collect()
}

fn with_successor(size: u8, config: Config, successor: MemberId) -> Cluster {
    let mut cluster = Cluster::led_by_a(size, config);
    assert!(cluster.step(A, |core, now| core.prefer(now, successor)));
    cluster.run_for(LEASE / 5, &cluster.members());
    cluster
}

#[test]
fn the_successor_stands_first_and_then_the_lowest_number_and_the_last_leader_last() {
    let cluster = || with_successor(5, Cluster::config(), D);
    assert_eq!(who_stands_without_a(&mut cluster(), &[E, D, C, B]), [D]);
    assert_eq!(who_stands_without_a(&mut cluster(), &[E, C, B]), [B]);

    let mut cluster = cluster();
    cluster.step(A, |core, now| core.release(now, core.promised()));
    assert_eq!(who_stands_without_a(&mut cluster, &[A, E, C]), [C]);
}

#[test]
fn a_member_whose_disk_is_busy_does_not_stand() {
    let mut cluster = with_successor(5, Cluster::config(), B);
    cluster.stall_disk(B, true);
    cluster.append(A);
    cluster.deliver(A, B);
    assert_eq!(who_stands_without_a(&mut cluster, &[B, C, D, E]), [C]);
}

#[test]
fn a_member_that_learns_how_far_behind_its_store_is_lets_another_stand() {
    let mut cluster = with_successor(3, Config { ready_lag: LEASE / 10, ..Cluster::config() }, B);
    let [.., last] = [(); 3].map(|()| cluster.append(A));
    cluster.machine(C).store = Some(StoreReport { stands: true, applied: last, ..StoreReport::default() });
    cluster.run_for(LEASE / 100, &[A, C]);

    cluster.sends_probes = true;
    cluster.step(B, |core, now| core.handle_peer_down(now, A));
    cluster.step(C, |core, now| core.handle_peer_down(now, A));
    cluster.round_trip(B, C);
    assert_eq!(cluster.role(B), Role::Follower);
    assert_eq!(who_stands_without_a(&mut cluster, &[B, C]), [C]);
}

#[test]
fn a_candidate_asks_the_voters_that_only_a_newer_log_names() {
    let mut cluster = with_successor(3, Cluster::config(), C);
    cluster.start_empty(D);
    cluster.step(A, |core, now| core.change_membership(now, Change::Add(D, Default::default()))).unwrap();
    cluster.run_for(LEASE / 5, &[A, B, D]);
    cluster.fill(D);
    cluster.run_for(LEASE / 5, &[A, B, D]);
    assert_eq!(cluster.core(B).membership().voters().count(), 4);

    for member in [B, D] {
        cluster.machine(member).store = Some(StoreReport::default());
    }
    assert_eq!(who_stands_without_a(&mut cluster, &[B, C, D]), [C]);
    assert_eq!(cluster.role(C), Role::Leader);
}

#[test]
fn of_two_that_prepare_at_once_the_higher_goes_on() {
    let mut cluster = Cluster::new(3, Cluster::config());
    cluster.campaign(A);
    cluster.campaign(B);
    cluster.settle(&[A, B]);
    assert_eq!([A, B].map(|member| cluster.role(member)), [Role::Follower, Role::Leader]);
}

#[test]
fn a_member_that_hears_a_live_primary_answers_no_candidate() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.sends_probes = true;
    cluster.step(B, |core, now| core.handle_peer_down(now, A));
    cluster.step(B, Core::campaign);
    assert_eq!(cluster.in_flight.iter().filter(|(to, _)| *to == C).count(), 2, "a probe and a prepare");
    cluster.deliver(B, C);
    assert_eq!(cluster.intercept(C, B), []);
}

#[test]
fn a_candidate_without_a_majority_probes_again_when_it_is_woken() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.sends_probes = true;
    cluster.step(B, |core, now| core.handle_peer_down(now, A));
    cluster.in_flight.clear();

    let due = cluster.core(B).next_timeout(cluster.now);
    assert!(due <= cluster.now + LEASE / 20);
    cluster.now = due;
    cluster.poll(B);
    assert_eq!(cluster.intercept(B, C).len(), 1);
}

/// Each failed election doubles the wait before the next, until one gives a leader.
#[test]
fn past_failures_do_not_delay_the_next_failover() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    (0..5).for_each(|_| cluster.campaign(B));
    cluster.in_flight.clear();
    cluster.elect(A, &[A, B, C]);
    cluster.run_for(LEASE / 5, &[A, B, C]);
    assert_eq!(who_stands_without_a(&mut cluster, &[B, C]), [B]);
}

#[test]
fn a_candidate_with_a_ready_store_does_not_give_way_to_a_vacant_epoch() {
    let mut cluster = Cluster::new(3, Cluster::config());
    cluster.machine(A).store = Some(StoreReport::default());
    cluster.elect(A, &[A, B, C]);
    cluster.now += LEASE / 5;
    cluster.poll(A);
    cluster.campaign(B);
    cluster.deliver(A, B);
    assert_eq!(cluster.role(B), Role::Candidate);
}

/// B's turn is long past, as is that of a member which has not heard the leader. A probe of its own would reach C
/// ahead of its promise, be granted, and let it outbid C.
#[test]
fn a_member_does_not_stand_between_saving_a_promise_and_sending_it() {
    let mut cluster = with_successor(3, Cluster::config(), C);
    cluster.sends_probes = true;
    cluster.run_for(2 * LEASE, &[A, C]);
    cluster.poll(B);
    cluster.in_flight.clear();
    cluster.stall_disk(C, true);
    cluster.campaign(C);
    cluster.settle(&[B, C]);
    cluster.stall_disk(C, false);
    cluster.settle(&[B, C]);
    assert_eq!([B, C].map(|member| cluster.role(member)), [Role::Follower, Role::Leader]);
}
