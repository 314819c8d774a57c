//! Orderly stops while no voter is to spare, and the starts that follow them.

use synod_paxos::{Change, Core};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE};
use synod_types::{Level, MemberId, Recovered};

fn at_the_newest_level(size: u8) -> Cluster {
    let mut cluster = Cluster::led_by_a(size, Cluster::config());
    cluster.step(A, |core, now| core.change_membership(now, Change::Raise(Level::NEWEST))).unwrap();
    cluster.run_for(2 * LEASE, &cluster.members());
    cluster
}

/// Stops the member while it reaches only `among`. Returns its disk, as a reboot finds it.
fn stop(cluster: &mut Cluster, member: MemberId, among: &[MemberId]) -> Recovered {
    cluster.step(member, Core::stop);
    cluster.run_for(LEASE / 5, among);
    assert!(cluster.core(member).has_stopped());
    snapshot(cluster, member)
}

fn snapshot(cluster: &mut Cluster, member: MemberId) -> Recovered {
    Recovered { verified: false, ..cluster.machine(member).disk.clone() }
}

/// Whether the member has its vote after a while in which it reaches only `among`.
fn votes(cluster: &mut Cluster, member: MemberId, among: &[MemberId]) -> bool {
    cluster.run_for(LEASE / 5, among);
    let core = cluster.core(member);
    core.awaited().is_none() && core.membership().is_voter(core.node())
}

#[test]
fn a_bare_majority_reboots_in_turn_and_goes_on() {
    for (size, up) in [(3, &[A, B][..]), (4, &[A, B, C]), (5, &[A, B, C])] {
        let mut cluster = at_the_newest_level(size);
        for &member in up.iter().chain(up) {
            let disk = stop(&mut cluster, member, up);
            cluster.start_on(member, disk);
            assert!(votes(&mut cluster, member, up));
            cluster.elect(member, up);
            let payment = cluster.append(member);
            cluster.settle(up);
            assert_eq!(cluster.committed(), payment);
        }
    }
}

#[test]
fn no_token_is_kept_if_a_voter_is_to_spare_or_all_stop_together() {
    let mut cluster = at_the_newest_level(3);
    assert_eq!(stop(&mut cluster, B, &[A, B, C]).durable.orderly_stop, None);

    cluster.step(C, Core::stop);
    cluster.round_trip(C, A);
    cluster.step(A, Core::stop);
    cluster.run_for(2 * LEASE, &[A, C]);
    for member in [A, C] {
        assert!(cluster.core(member).has_stopped() && cluster.core(member).token_issuers().is_empty());
    }
}

#[test]
fn no_token_is_kept_from_a_primary_that_only_stays_to_hand_over() {
    let mut cluster = at_the_newest_level(3);
    cluster.step(B, Core::stop);
    cluster.round_trip(B, A);
    cluster.step(A, |core, _| core.expect_stop());
    cluster.run_for(2 * LEASE, &[A, B]);
    assert!(cluster.core(B).has_stopped() && cluster.core(B).token_issuers().is_empty());
}

#[test]
fn no_token_is_asked_for_before_the_upgrade_is_finished() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.step(B, Core::stop);
    assert!(cluster.core(B).has_stopped() && cluster.in_flight.is_empty());
}

#[test]
fn a_disk_from_before_the_stop_does_not_vote_even_with_the_state_from_after_it() {
    for has_state in [false, true] {
        let mut cluster = at_the_newest_level(3);
        let mut old = snapshot(&mut cluster, B);
        cluster.append(A);
        cluster.round_trip(A, B);
        let current = stop(&mut cluster, B, &[B, C]);
        if has_state {
            old.durable = current.durable;
        }
        cluster.start_on(B, old);
        assert!(!votes(&mut cluster, B, &[B, C]));
    }
}

/// C sees the first start and none of its votes, so no witness can expose the second.
#[test]
fn a_copy_from_after_the_stop_does_not_vote_once_the_disk_has_started() {
    let mut cluster = at_the_newest_level(3);
    let copy = stop(&mut cluster, B, &[B, C]);
    cluster.restart(B);
    assert!(votes(&mut cluster, B, &[B, C]));
    cluster.elect(A, &[A, B]);
    let payment = cluster.append(A);
    cluster.settle(&[A, B]);
    assert_eq!(cluster.committed(), payment);

    cluster.start_on(B, copy);
    assert!(!votes(&mut cluster, B, &[B, C]));
    assert_eq!(cluster.core(B).awaited(), Some(vec![A]));
}

#[test]
fn neither_a_receipt_nor_an_operator_lets_a_disk_vote_while_a_copy_could_spend_its_token() {
    for has_receipt in [false, true] {
        let mut cluster = at_the_newest_level(3);
        let disk = stop(&mut cluster, B, &[B, C]);
        cluster.start_on(B, Recovered { verified: has_receipt, ..disk });
        // The duty outlasts a further restart.
        cluster.restart(B);
        cluster.step(B, |core, _| core.vouch());
        assert!(!votes(&mut cluster, B, &[A, B]));
        cluster.step(B, |core, _| core.handle_fenced(C));
        assert!(votes(&mut cluster, B, &[A, B]));
    }
}

#[test]
fn an_issuer_that_has_restarted_frees_a_restart_but_not_a_reboot() {
    for has_receipt in [false, true] {
        let mut cluster = at_the_newest_level(3);
        let disk = stop(&mut cluster, B, &[A, B]);
        cluster.restart(A);
        cluster.start_on(B, Recovered { verified: has_receipt, ..disk });
        assert_eq!(votes(&mut cluster, B, &[A, B]), has_receipt);
    }
}

/// Otherwise two starts could each spend one.
#[test]
fn a_reboot_needs_every_token_back() {
    let mut cluster = at_the_newest_level(5);
    let disk = stop(&mut cluster, B, &[A, B, C]);
    cluster.start_on(B, disk);
    assert!(!votes(&mut cluster, B, &[A, B, D]));
    assert!(votes(&mut cluster, B, &[B, C]));
}

/// An older disk of B could now finish a survey with C, D and E, and A would never hear of it.
#[test]
fn a_change_of_voters_cancels_a_token() {
    let mut cluster = at_the_newest_level(3);
    let disk = stop(&mut cluster, B, &[A, B]);
    for newcomer in [D, E] {
        cluster.start_empty(newcomer);
        let up = Vec::from_iter(cluster.members().into_iter().filter(|&member| member != B));
        cluster.run_for(LEASE / 5, &up);
        let addition = Change::Add(newcomer, Default::default());
        cluster.step(A, |core, now| core.change_membership(now, addition)).unwrap();
        cluster.fill(newcomer);
        cluster.run_for(2 * LEASE, &up);
    }
    assert_eq!(cluster.core(A).membership().voters().count(), 5);
    cluster.start_on(B, disk);
    assert!(!votes(&mut cluster, B, &[A, B]));
}

/// The disk moves to another machine, and its copy returns to the first, which still has the receipt. No witness would
/// expose the copy, if each start could go on with another issuer.
#[test]
fn a_receipt_or_an_operator_needs_every_token_spent() {
    for has_receipt in [false, true] {
        let mut cluster = at_the_newest_level(5);
        let disk = stop(&mut cluster, B, &[A, B, C]);
        cluster.start_on(B, Recovered { verified: has_receipt, ..disk });
        cluster.step(B, |core, _| core.vouch());
        assert!(!votes(&mut cluster, B, &[A, B, D]));
        assert!(votes(&mut cluster, B, &[B, C]));
    }
}

/// A stops before it has answered B's survey. If B gave it a token, each would wait for the other to vote first.
#[test]
fn two_restarts_that_overlap_do_not_wait_for_each_other() {
    let mut cluster = at_the_newest_level(3);
    stop(&mut cluster, B, &[A, B]);
    cluster.restart(B);
    cluster.run_for(LEASE / 5, &[B]);
    cluster.step(A, Core::stop);
    cluster.run_for(2 * LEASE, &[A, B]);
    assert!(cluster.core(A).has_stopped());
    cluster.restart(A);
    assert!(votes(&mut cluster, A, &[A, B]) && votes(&mut cluster, B, &[A, B]));
}

#[test]
fn one_of_two_voters_reboots_beside_a_learner_that_never_ran_but_only_once_from_one_disk() {
    let mut cluster = at_the_newest_level(2);
    assert_eq!(stop(&mut at_the_newest_level(2), B, &[A, B]).durable.orderly_stop, None);
    cluster.step(A, |core, now| core.change_membership(now, Change::Add(C, Default::default()))).unwrap();
    cluster.run_for(LEASE, &[A, B]);
    let disk = stop(&mut cluster, B, &[A, B]);
    cluster.start_on(B, disk.clone());
    assert!(votes(&mut cluster, B, &[A, B]));
    // A copy that is exposed may earn a vote as a new disk.
    let former = disk.durable.node;
    cluster.start_on(B, disk);
    assert!(!votes(&mut cluster, B, &[A, B]) || cluster.core(B).node() != former);
}
