//! Logs that hold different entries in one slot of one epoch, which takes more lost disks than are promised.

use synod_paxos::{Change, Core, Halt, Message, Output};
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::{Level, MemberId, Membership, Recovered};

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

/// A opens the same epoch twice, as it may after a majority of the disks has gone back. C has chosen `first`
/// payments in the first of them, and has restarted, so that none is in its memory. A and B have chosen `second` others.
fn opened_twice(first: usize, second: usize) -> Cluster {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.step(A, |core, now| core.change_membership(now, Change::Raise(Level::NEWEST))).unwrap();
    cluster.run_for(3 * LEASE, &[A, B, C]);
    cluster.has_liar = true;
    let snapshots = [A, B].map(|member| (member, cluster.machine(member).disk.clone()));
    for (payments, payload, up) in [(first, b"one", &[A, B, C][..]), (second, b"two", &[A, B])] {
        snapshots.iter().for_each(|(member, disk)| cluster.start_on(*member, disk.clone()));
        cluster.step(A, Core::campaign);
        cluster.settle(&[A, B]);
        for _ in 0..payments {
            let batch = cluster.sequence(A, payload);
            cluster.step(A, |core, now| core.append(now, batch)).expect("the append is taken");
        }
        cluster.run_for(3 * LEASE, up);
        assert_eq!(cluster.core(A).promised(), cluster.core(C).promised());
    }
    // Its witnesses would expose the two disks, but only until those have booted again and got further.
    cluster.machine(C).disk.durable.witnesses.clear();
    cluster.restart(C);
    cluster
}

/// The entries that follow its own may be trimmed, so that no checksum would ever be compared.
#[test]
fn a_follower_stops_before_it_skips_ahead_in_an_epoch_that_was_opened_twice() {
    for has_ended in [false, true] {
        let mut cluster = opened_twice(1, 3);
        if has_ended {
            cluster.elect(B, &[A, B]);
            cluster.run_for(3 * LEASE, &[A, B]);
        }
        cluster.run_for(LEASE / 2, &[A, B, C]);
        assert_halts_and_chooses_nothing(&mut cluster, C);
        assert!(!cluster.machine(C).outputs.iter().any(|output| matches!(output, Output::Skipped { .. })));
    }
}

/// It would acknowledge the leader's next entries, since it has others in their slots.
#[test]
fn a_follower_that_is_further_in_an_epoch_that_was_opened_twice_stops() {
    let mut cluster = opened_twice(3, 1);
    cluster.run_for(LEASE / 2, &[A, B, C]);
    assert_halts_and_chooses_nothing(&mut cluster, C);
}

/// A member of an older build may still run below that level, and would misread what a store of this one writes.
#[test]
fn a_leader_raises_an_old_level_before_it_grants_a_lease() {
    let mut cluster = Cluster::new(3, Cluster::config());
    for member in [A, B, C] {
        let mut disk = cluster.machine(member).disk.clone();
        disk.durable.base.membership = Membership::founding([A, B, C].map(|it| (it, Default::default())));
        cluster.start_on(member, disk);
    }
    cluster.has_liar = true;
    cluster.settle(&[A, B, C]);
    cluster.step(A, Core::campaign);
    let is_granted = |cluster: &mut Cluster| {
        cluster.machine(A).outputs.iter().any(|it| matches!(it, Output::Granted { .. }))
    };
    while !is_granted(&mut cluster) {
        let (to, envelope) = cluster.in_flight.remove(0);
        cluster.receive(to, [envelope]);
    }
    assert_eq!(cluster.core(A).base().membership.level(), Level::SERVED);
    cluster.run_for(LEASE, &[A, B, C]);
    for member in [B, C] {
        assert_eq!(cluster.core(member).base().membership.level(), Level::SERVED);
    }
}

/// No store serves below level 3, and a leader that was created at it raises nothing.
#[test]
fn a_founder_that_was_created_below_level_3_learns_it_from_a_leader_that_was_not() {
    let mut cluster = Cluster::new(3, Cluster::config());
    let founders = Membership::founding([A, B, C].map(|it| (it, Default::default()))).raised_to(Level(2));
    let mut disk = cluster.machine(B).disk.clone();
    disk.durable.base.membership = founders.clone();
    cluster.start_on(B, disk);
    cluster.has_liar = true;
    cluster.settle(&[A, B, C]);
    cluster.elect(A, &[A, B, C]);
    cluster.run_for(LEASE, &[A, B, C]);
    assert_eq!(cluster.core(B).base().membership.level(), Level::SERVED);

    // 0f3f3aec has followed that leader, and stayed at level 2.
    let Recovered { durable, entries, .. } = &mut cluster.machine(B).disk;
    entries.drain(..).for_each(|entry| durable.base.advance(&entry));
    durable.base.membership = founders;
    cluster.restart(B);
    assert_eq!(cluster.core(B).base().membership.level(), Level::SERVED);
}

/// Each founder writes its own first state, at the newest level of the build that it then has.
#[test]
fn founders_that_were_created_at_different_levels_follow_each_other() {
    let mut cluster = Cluster::new(3, Cluster::config());
    for (member, level) in [(A, 3), (B, 2), (C, 2)] {
        let mut disk = cluster.machine(member).disk.clone();
        disk.durable.base.membership =
            Membership::founding([A, B, C].map(|it| (it, Default::default()))).raised_to(Level(level));
        cluster.start_on(member, disk);
    }
    cluster.has_liar = true;
    cluster.settle(&[A, B, C]);
    cluster.step(A, Core::campaign);
    cluster.run_for(3 * LEASE, &[A, B]);
    assert_eq!(cluster.core(B).base().epoch(), cluster.core(A).promised(), "B refuses the epoch record");

    // C has missed all that, and skips to B's base.
    cluster.restart(B);
    cluster.run_for(2 * LEASE, &[B]);
    cluster.step(B, Core::campaign);
    cluster.run_for(LEASE, &[B, C]);
    assert_eq!(cluster.core(C).base().epoch(), cluster.core(B).promised(), "C refuses the base");
}

/// It hears no leader while it surveys, so only the log that it fetches can show the difference.
#[test]
fn a_rebooted_member_stops_if_the_log_that_it_fetches_contradicts_what_it_has_chosen() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let mut other_world = cluster.clone();
    other_world.append(A);
    other_world.run_for(3 * LEASE, &[A, B, C]);
    let mut disk = other_world.machine(C).disk.clone();
    disk.verified = false;
    disk.durable.witnesses.clear();

    cluster.has_liar = true;
    cluster.elect(B, &[A, B]);
    cluster.append(B);
    cluster.start_on(C, disk);
    cluster.run_for(LEASE, &[A, B, C]);
    assert!(
        cluster.machine(C).outputs.iter().any(|output| matches!(output, Output::Halt(Halt::Diverged { .. })))
    );
}

/// A describes its log to C, and has another when C's request arrives. That one ends in an entry that was never chosen.
#[test]
fn a_rebooted_member_does_not_stop_for_a_log_that_has_gone_back_since_it_was_described() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.in_flight.clear();
    let old_disk = cluster.machine(A).disk.clone();
    cluster.elect(B, &[B, C]);
    cluster.run_for(3 * LEASE, &[A, B, C]);
    let mut disk = cluster.machine(C).disk.clone();
    disk.verified = false;
    cluster.elect(A, &[A, B]);
    cluster.in_flight.clear();
    cluster.append(A);
    cluster.in_flight.clear();

    cluster.start_on(C, disk);
    cluster.round_trip(C, A);
    cluster.round_trip(C, B);
    let fetch = cluster.intercept(C, A);
    assert!(fetch.iter().any(|it| matches!(it.message, Message::Fetch { .. })));
    cluster.start_on(A, Recovered { verified: false, ..old_disk });
    cluster.settle(&[A, B]);
    cluster.receive(A, fetch);
    cluster.deliver(A, C);
    cluster.run_for(5 * LEASE, &[A, B, C]);
    assert!(cluster.core(C).awaited().is_none(), "the survey has not ended");
}
