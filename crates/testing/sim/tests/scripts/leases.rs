//! Who holds the lease, who knows it, and who gets it next.

use synod_paxos::{Config, Output, Reason, Role, StoreReport};
use synod_sim::script::{A, B, C, Cluster, D, LEASE, TICK};
use synod_types::{MemberId, Position, TurnedAway};

fn primary_at(cluster: &Cluster, member: MemberId) -> Option<MemberId> {
    cluster.core(member).primary(cluster.now).map(|(_, primary)| primary)
}

fn store_at(applied: u64) -> Option<StoreReport> {
    Some(StoreReport { stands: true, applied: Position(applied), ..StoreReport::default() })
}

#[test]
fn a_lease_that_is_not_renewed_ends_for_good() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let epoch = cluster.core(A).promised();
    cluster.machine(A).store = None;
    cluster.run_for(LEASE / 2, &[A, B, C]);
    assert_eq!([A, B].map(|member| primary_at(&cluster, member)), [Some(A); 2]);

    // The lease is over by the clock, before any poll has noticed.
    cluster.now += LEASE / 5;
    assert_eq!([A, B].map(|member| primary_at(&cluster, member)), [None; 2]);
    assert_eq!(cluster.step(A, |core, now| core.renew(now, epoch)), Err(TurnedAway::LeaseLapsed));
    assert!(cluster.machine(A).outputs.contains(&Output::LeaseEnded { epoch, reason: Reason::NotRenewed }));
}

#[test]
fn an_earlier_epochs_primary_can_neither_renew_nor_release_the_lease() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let earlier = cluster.core(A).promised();
    cluster.elect(A, &[A, B, C]);
    let answer = cluster.step(A, |core, now| core.renew(now, earlier));
    assert!(matches!(answer, Err(TurnedAway::NotPrimary { .. })));
    cluster.step(A, |core, now| core.release(now, earlier));
    cluster.append(A);
}

#[test]
fn an_overtaken_heartbeat_does_not_bring_a_released_lease_back() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.now += LEASE / 10;
    cluster.poll(A);
    let overtaken = cluster.intercept(A, B);
    cluster.step(A, |core, now| core.release(now, core.promised()));
    cluster.deliver(A, B);

    cluster.receive(B, overtaken);
    assert_eq!(primary_at(&cluster, B), None);
}

#[test]
fn nobody_is_called_primary_until_its_epoch_record_is_chosen() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.campaign(A);
    cluster.round_trip(A, B);
    cluster.deliver(A, B);
    assert_eq!([A, B].map(|member| primary_at(&cluster, member)), [None; 2]);
}

#[test]
fn a_store_that_is_unwilling_silent_or_far_behind_is_not_granted_the_lease() {
    for store in [Some(StoreReport { stands: false, ..store_at(2).unwrap() }), None, store_at(0)] {
        let mut cluster = Cluster::led_by_a(3, Config { ready_lag: LEASE / 2, ..Cluster::config() });
        cluster.append(A);
        cluster.append(A);
        cluster.machine(B).store = store_at(2);
        cluster.poll(B);
        cluster.machine(B).store = store;
        cluster.run_for(LEASE, &[A, B, C]);

        cluster.elect(B, &[B, C]);
        assert_eq!(cluster.oracle.base().epochs.last().unwrap().primary, None, "{store:?}");
    }
}

#[test]
fn a_store_that_goes_away_during_the_election_is_not_granted_the_lease() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.campaign(B);
    cluster.machine(B).store = None;
    cluster.step(B, |core, now| core.handle_store(now, None));
    cluster.settle(&[B, C]);
    assert_eq!((cluster.role(B), cluster.oracle.base().epochs.last().unwrap().primary), (Role::Leader, None));
}

#[test]
fn the_successor_is_the_live_voter_whose_store_is_furthest_on() {
    let mut cluster = Cluster::led_by_a(4, Cluster::config());
    for (member, applied) in [(B, 1), (C, 2), (D, 3)] {
        cluster.append(A);
        cluster.machine(member).store = store_at(applied);
    }
    cluster.run_for(LEASE / 5, &[A, B, C, D]);
    assert_eq!(cluster.core(A).successor(cluster.now), Some(D));

    cluster.run_for(LEASE, &[A, B, C]);
    let (core, now) = (cluster.core(A), cluster.now);
    assert_eq!(core.successor(now), Some(C));
    assert_eq!(core.standbys(now).collect::<Vec<_>>(), [(B, Position(1)), (C, Position(2))]);
    assert!(!cluster.step(A, |core, now| core.prefer(now, D)));
    assert!(cluster.step(A, |core, now| core.prefer(now, B)));
    assert_eq!(cluster.core(A).successor(now), Some(B));
}

#[test]
fn a_follower_that_was_cut_off_stops_standing_when_it_hears_the_primary_again() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    while cluster.role(C) != Role::Candidate {
        cluster.run_for(TICK, &[A, B]);
        cluster.poll(C);
    }
    cluster.run_for(LEASE / 10, &[A, B, C]);
    assert_eq!((cluster.role(C), primary_at(&cluster, C)), (Role::Follower, Some(A)));
}

#[test]
fn a_leader_resigns_only_for_a_promise_above_its_own() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    let late = cluster.intercept(A, B);
    cluster.elect(A, &[A, B, C]);

    // B answers the late message with its promise, which is A's own new epoch.
    cluster.receive(B, late);
    cluster.deliver(B, A);
    assert_eq!(cluster.role(A), Role::Leader);

    let promised = cluster.core(A).promised();
    cluster.elect(B, &[B, C]);
    cluster.append(A);
    cluster.round_trip(A, C);
    assert_eq!((cluster.role(A), cluster.core(A).promised()), (Role::Follower, promised));
}

/// The answers go to the real member, so the former machine surveys for ever.
#[test]
fn a_former_machine_with_the_leaders_number_does_not_end_its_lease_and_a_reboot_of_the_leader_does() {
    for is_former in [true, false] {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        let mut elsewhere = cluster.clone();
        let disk = &mut elsewhere.machine(A).disk;
        disk.verified = false;
        disk.durable.node.incarnation.0 += u64::from(is_former);
        elsewhere.restart(A);
        cluster.receive(B, elsewhere.intercept(A, B));
        assert_eq!(cluster.core(B).primary(cluster.now).is_some(), is_former);
    }
}
