//! Who is ready to take over, and for whom the primary slows down.

use synod_paxos::{Change, Config, Output, StoreReport};
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::{MemberId, Pace, Position, Preference};

fn store_at(applied: u64) -> Option<StoreReport> {
    Some(StoreReport { stands: true, applied: Position(applied), ..StoreReport::default() })
}

/// A leads, and neither replica has applied any of the ten transactions that were chosen two periods ago.
fn outrun() -> Cluster {
    let mut cluster = Cluster::led_by_a(3, Config::new(LEASE));
    for _ in 0..10 {
        cluster.append(A);
    }
    cluster.run_for(2 * LEASE, &[A, B, C]);
    cluster
}

/// Gives the stores these reports, and returns the position of the one that then paces A.
fn pace_after(cluster: &mut Cluster, stores: &[(MemberId, Option<StoreReport>)]) -> Option<u64> {
    for &(member, store) in stores {
        cluster.machine(member).store = store;
    }
    cluster.run_for(LEASE / 5, &[A, B, C]);
    cluster.core(A).pace(cluster.now).map(|pace| pace.applied().expect("no store is busy").0)
}

#[test]
fn a_store_is_ready_by_the_age_of_its_backlog_and_not_by_its_length() {
    let mut cluster = outrun();
    for _ in 0..1000 {
        cluster.append(A);
    }
    pace_after(&mut cluster, &[(B, store_at(9)), (C, store_at(10))]);
    let readiness = cluster.core(A).readiness(cluster.now);
    let [_, (B, b), (C, c)] = readiness[..] else { panic!("{readiness:?}") };
    assert!(!b.is_ready && b.lag > 2 * LEASE, "{b:?}");
    assert!(c.is_ready && c.lag <= LEASE / 5, "{c:?}");
}

#[test]
fn the_best_replica_that_advances_paces_the_primary_however_far_behind_it_is() {
    let mut cluster = outrun();
    assert_eq!(pace_after(&mut cluster, &[]), None);
    assert_eq!(pace_after(&mut cluster, &[(B, store_at(1)), (C, store_at(5))]), Some(5));

    let while_c_is_stuck = [2, 3, 3, 3, 4].map(|applied| pace_after(&mut cluster, &[(B, store_at(applied))]));
    assert_eq!(while_c_is_stuck.last(), Some(&Some(4)));
    cluster.run_for(2 * LEASE, &[A, B, C]);
    assert_eq!(cluster.core(A).pace(cluster.now), Some(Pace::Busy));
    cluster.run_for(60 * LEASE, &[A, B, C]);
    assert_eq!(cluster.core(A).pace(cluster.now), None);
}

#[test]
fn replicas_whose_stores_have_paused_slow_the_primary_for_a_few_periods() {
    let mut cluster = outrun();
    assert_eq!(pace_after(&mut cluster, &[(B, store_at(1))]), Some(1));
    for member in [B, C] {
        cluster.machine(member).store = None;
    }
    for pace in [Some(Pace::Busy), Some(Pace::Busy), Some(Pace::Busy), None] {
        cluster.run_for(LEASE, &[A, B, C]);
        assert_eq!(cluster.core(A).pace(cluster.now), pace);
    }
}

#[test]
fn a_replica_that_is_silent_being_rebuilt_or_barred_paces_nobody() {
    let mut cluster = outrun();
    assert_eq!(pace_after(&mut cluster, &[(B, store_at(1))]), Some(1));
    let rebuilding = store_at(2).map(|store| StoreReport { needed: Position(10), ..store });
    assert_eq!(pace_after(&mut cluster, &[(B, rebuilding)]), None);

    assert_eq!(pace_after(&mut cluster, &[(B, store_at(3))]), Some(3));
    cluster.machine(B).store = None;
    cluster.step(B, |core, now| core.handle_store(now, None));
    assert_eq!(pace_after(&mut cluster, &[]), None);

    bar(&mut cluster, C);
    assert_eq!(pace_after(&mut cluster, &[(C, store_at(1))]), None);
}

#[test]
fn a_barred_replica_that_keeps_up_spares_the_primary_from_waiting_for_a_slow_one() {
    let mut cluster = outrun();
    bar(&mut cluster, C);
    assert_eq!(pace_after(&mut cluster, &[(B, store_at(1))]), Some(1));
    assert_eq!(pace_after(&mut cluster, &[(B, store_at(2)), (C, store_at(10))]), None);
    assert_eq!(cluster.core(A).successor(cluster.now), Some(C));
}

fn bar(cluster: &mut Cluster, member: MemberId) {
    let bar = Change::Prefer(member, Preference::Barred);
    cluster.step(A, |core, now| core.change_membership(now, bar)).unwrap();
    cluster.settle(&[A, B, C]);
}

/// B is cut off for a minute, and its store has applied none of that. C's store is little more than a second behind.
/// A crashes just after the partition has healed. A store keeps its lease for as long as it advances, so writes then
/// wait until B's has applied the whole minute.
#[test]
fn a_member_that_is_a_minute_behind_is_not_granted_the_lease() {
    let mut cluster = Cluster::led_by_a(3, Config::new(LEASE));
    for _ in 0..600 {
        let applied = Position(cluster.append(A).0.saturating_sub(11));
        cluster.run_for(LEASE / 10, &[A, C]);
        cluster.machine(C).store = Some(StoreReport { stands: true, applied, ..StoreReport::default() });
    }
    cluster.run_for(LEASE / 5, &[A, B, C]);
    let (by_leader, own) =
        (cluster.core(A).readiness(cluster.now)[1], cluster.core(B).readiness(cluster.now)[0]);

    cluster.sends_probes = true;
    for member in [B, C] {
        cluster.step(member, |core, now| core.handle_peer_down(now, A));
    }
    cluster.run_for(LEASE / 2, &[B, C]);
    let is_granted = cluster.machine(B).outputs.iter().any(|output| matches!(output, Output::Granted { .. }));
    assert!(!is_granted, "its leader measured {by_leader:?}, and it measured {own:?}");
}

/// B hears every heartbeat, but gets only its entries ever later. Its store applies all that it gets.
#[test]
fn a_member_whose_entries_come_late_knows_that_it_is_behind() {
    let mut cluster = Cluster::led_by_a(3, Config::new(LEASE));
    let mut on_the_way = std::collections::VecDeque::new();
    for number in 0..50 {
        cluster.append(A);
        cluster.now += LEASE / 10;
        cluster.step(A, |core, now| core.renew(now, core.promised())).unwrap();
        cluster.round_trip(A, C);
        let (bulk, control): (Vec<_>, _) =
            cluster.intercept(A, B).into_iter().partition(|it| it.message.is_bulk());
        on_the_way.extend(bulk);
        cluster.receive(B, control);
        if number % 2 == 0 {
            cluster.receive(B, on_the_way.pop_front());
        }
        cluster.machine(B).store = store_at(cluster.core(B).base().tip.position.0);
        cluster.deliver(B, A);
    }
    cluster.poll(B);
    let (_, own) = cluster.core(B).readiness(cluster.now)[0];
    assert!(!own.is_ready, "{own:?}");
}
