//! What members do when they learn of a forced recovery.

use std::time::Duration;

use synod_paxos::{Config, Core, Event, Fork, Halt, Message, Output, Role};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE, TICK};
use synod_types::{Base, Epoch, MemberId, Position, Recovered, Recovery, Slot};

const SINCE_1970: Duration = Duration::from_secs(2_000_000_000);

/// A has an entry that B lacks, and B is forced to go on alone.
fn forced_without_a(has_rebooted: bool) -> Cluster {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    for member in [A, B, C] {
        cluster.machine(member).disk.verified = !has_rebooted;
    }
    cluster.append(A);
    cluster.in_flight.clear();
    cluster.restart(B);
    force_b_alone(&mut cluster);
    cluster
}

fn force_b_alone(cluster: &mut Cluster) {
    cluster.now += LEASE;
    let survivor = cluster.core(B).survivor(Vec::new());
    let recovery = Recovery::plan(std::slice::from_ref(&survivor)).unwrap();
    cluster.oracle.force(&survivor.log, &recovery);
    [A, C].into_iter().for_each(|member| cluster.oracle.expect_stale(member));
    cluster.step(B, |core, now| core.force(now, recovery.keep, SINCE_1970));
    assert!(cluster.core(B).has_joined_leader());
}

fn is_given_up(cluster: &mut Cluster, member: MemberId) -> bool {
    cluster.machine(member).outputs.iter().any(|output| matches!(output, Output::Halt(Halt::GivenUp { .. })))
}

/// That entry may be the only copy of an acknowledged commit.
#[test]
fn a_member_that_holds_more_than_was_kept_stops_and_cuts_nothing_and_the_others_join() {
    for has_rebooted in [false, true] {
        let mut cluster = forced_without_a(has_rebooted);
        for member in [A, C] {
            cluster.restart(member);
            assert!(!cluster.core(member).has_joined_leader());
            cluster.run_for(LEASE / 5, &[member, B]);
        }
        assert_eq!([A, C].map(|member| is_given_up(&mut cluster, member)), [true, false]);
        assert_eq!([A, C].map(|member| cluster.core(member).has_joined_leader()), [false, true]);
        assert_eq!(cluster.core(A).survivor(Vec::new()).log.tip.position, Position(1));
    }
}

#[test]
fn a_member_that_was_given_up_cuts_nothing_even_once_the_recovery_has_left_the_epoch_table() {
    let mut cluster = forced_without_a(false);
    for _ in 0..=Base::EPOCHS_KEPT {
        cluster.elect(B, &[B]);
    }
    cluster.run_for(LEASE * 2, &[B]);
    cluster.restart(B);
    cluster.elect(B, &[B]);
    cluster.restart(A);
    cluster.run_for(LEASE / 5, &[A, B]);
    assert!(is_given_up(&mut cluster, A));
}

/// Positions mean other transactions in the forced log, so what its stores have flushed says nothing of A's.
#[test]
fn a_member_that_was_given_up_takes_no_permission_to_trim_from_a_heartbeat() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.run_for(LEASE / 2, &[A, C]);
    force_b_alone(&mut cluster);
    cluster.run_for(LEASE, &[B]);
    let flushed = cluster.append(B);
    cluster.machine(B).store.as_mut().unwrap().flushed = flushed;
    cluster.run_for(LEASE / 2, &[B]);
    assert_eq!(
        (cluster.core(B).retention().flushed, cluster.core(A).base().tip.position),
        (flushed, flushed)
    );

    // Heartbeats and entries travel on different connections.
    cluster.now += LEASE / 5;
    cluster.poll(B);
    let mut heartbeats = cluster.intercept(B, A);
    heartbeats.retain(|envelope| matches!(envelope.message, Message::Heartbeat(_)));
    cluster.receive(A, heartbeats);
    assert_eq!(cluster.core(A).promised(), cluster.core(B).promised());
    assert_eq!(cluster.core(A).retention().flushed, Position(0));
}

/// Only A holds a payment: B has been rolled back across a reboot, and C never had it. The operator
/// is told that forcing has failed, and may well bring A back instead.
#[test]
fn a_force_that_fails_does_not_excuse_a_disk_from_its_survey() {
    for (source, other) in [(B, C), (C, B)] {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        let backup = Recovered { verified: false, ..cluster.machine(B).disk.clone() };
        let payment = cluster.append(A);
        cluster.settle(&[A, B]);
        cluster.start_on(B, backup);
        cluster.now += LEASE;

        let kept = [B, C].map(|member| cluster.core(member).node());
        cluster.step(source, |core, now| core.force(now, kept.into(), SINCE_1970));
        cluster.deliver(source, other);
        cluster.run_for(3 * LEASE, &[source]);

        for restarts in [false, true] {
            if restarts {
                cluster.restart(B);
            }
            cluster.step(C, Core::campaign);
            cluster.run_for(2 * LEASE, &[B, C]);
            assert_eq!(cluster.core(B).awaited(), Some(vec![A]));
        }
        cluster.sends_probes = true;
        cluster.run_for(5 * LEASE, &[A, B, C]);
        assert!(cluster.core(C).has_joined_leader());
        assert_eq!(cluster.core(C).base().tip.position, payment);
    }
}

/// The operator took B's disk as it was. If C could still expose it, the only voter would give up its vote.
#[test]
fn what_a_member_remembers_from_before_the_recovery_does_not_expose_a_disk_that_was_kept() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let (backup, identity) = (cluster.machine(B).disk.clone(), cluster.core(B).node());
    cluster.append(A);
    cluster.settle(&[A, B]);

    // C lacks the payment, but a heartbeat tells it how far B has got.
    cluster.now += LEASE / 10;
    cluster.poll(A);
    cluster.deliver(A, C);
    cluster.in_flight.clear();

    cluster.start_on(B, backup);
    force_b_alone(&mut cluster);
    cluster.run_for(LEASE / 2, &[B, C]);
    assert_eq!(cluster.core(B).node(), identity);
    assert!(cluster.core(C).has_joined_leader());
}

#[test]
fn word_from_the_forced_leader_ends_a_kept_member_s_survey_once() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    cluster.machine(C).disk.verified = false;
    cluster.restart(C);
    cluster.in_flight.clear();
    let survivors = [C, B].map(|member| cluster.core(member).survivor(Vec::new()));
    assert_eq!(survivors.each_ref().map(|survivor| survivor.is_waiting), [true, false]);
    let recovery = Recovery::plan(&survivors).unwrap();
    cluster.oracle.force(&survivors[1].log, &recovery);
    cluster.step(B, |core, now| core.force(now, recovery.keep, SINCE_1970));
    let prepare = cluster.intercept(B, C);
    cluster.receive(C, prepare.clone());
    cluster.deliver(C, B);
    assert!(cluster.core(C).awaited().is_some());
    let word = cluster.intercept(B, C);
    cluster.receive(C, word.clone());
    assert_eq!(cluster.core(C).awaited(), None);

    // The operator has not vouched for whatever disk it finds at its next reboot.
    cluster.machine(C).disk.verified = false;
    cluster.restart(C);
    cluster.receive(C, [prepare, word].concat());
    assert!(cluster.core(C).awaited().is_some());
}

/// C takes part in a recovery, and loses power before it has saved that the forced epoch is chosen. So
/// its chosen log is from before the recovery, and only its unchosen entries show that it was kept.
#[test]
fn a_member_that_was_kept_rejoins_even_once_the_recovery_has_left_the_epoch_table() {
    for elections in 1..=4 {
        let mut cluster = Cluster::led_by_a(3, Config { epochs_kept: 3, ..Cluster::config() });
        cluster.run_for(LEASE, &[A, B, C]);
        let (voters, now) = ([A, B, C].map(|member| cluster.core(member).node()), cluster.now);
        for member in [A, B, C] {
            cluster.step(member, |core, _| core.handle_peer_down(now, A));
        }
        cluster.step(B, |core, now| core.force(now, voters.into(), SINCE_1970));
        cluster.settle(&[A, B, C]);
        cluster.restart(C);
        let log = cluster.core(C).survivor(Vec::new()).log;
        assert!(log.epoch().is_forced_since(cluster.core(C).base().epoch()));

        (0..elections).for_each(|_| cluster.elect(B, &[A, B]));
        cluster.run_for(LEASE * 3, &[A, B]);
        cluster.run_for(LEASE / 2, &[A, B, C]);
        assert!(cluster.core(C).has_joined_leader(), "after {elections} elections");
    }
}

/// A and B hold a transaction that was never chosen. C tries to force a recovery with D, whose answer is lost.
#[test]
fn a_force_that_fails_costs_nobody_its_log() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    cluster.append(A);
    cluster.settle(&[A, B]);
    cluster.now += LEASE;
    let kept = [C, D].map(|member| cluster.core(member).node());
    cluster.step(C, |core, now| core.force(now, kept.into(), SINCE_1970));
    cluster.deliver(C, D);
    cluster.run_for(3 * LEASE, &[C]);

    cluster.sends_probes = true;
    cluster.run_for(3 * LEASE, &[C, D, E]);
    assert!(cluster.core(E).has_joined_leader());
    cluster.run_for(LEASE / 2, &[A, B, C, D, E]);
    for member in [A, B] {
        assert!(!is_given_up(&mut cluster, member) && cluster.core(member).has_joined_leader());
    }
}

/// A and C have gone on by themselves. B comes back and deposes A, and its answers to the probes that follow are late.
#[test]
fn members_that_were_given_up_do_not_outbid_the_recovery_that_they_hear_of() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    force_b_alone(&mut cluster);
    let forced = cluster.core(B).promised();
    cluster.in_flight.clear();
    // The oracle knows of only one cluster.
    (cluster.sends_probes, cluster.has_liar) = (true, true);
    cluster.poll(A);
    cluster.round_trip(A, B);
    assert!(!cluster.core(A).has_joined_leader());

    cluster.run_for(3 * LEASE, &[A, C]);
    for member in [A, C] {
        assert!(cluster.core(member).promised() < forced, "member {member} outranks the recovery");
    }
    cluster.run_for(LEASE, &[A, B, C]);
    assert!([A, C].iter().all(|&member| cluster.core(member).promised() >= forced));
    assert_eq!(cluster.core(B).membership().voters().count(), 1);
}

/// D has promised the epoch of a force that failed, and its answers to probes come only after the others' have elected.
#[test]
fn a_member_that_has_promised_a_failed_force_is_led_again_though_it_answers_late() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    cluster.now += LEASE;
    let kept = [C, D].map(|member| cluster.core(member).node());
    cluster.step(C, |core, now| core.force(now, kept.into(), SINCE_1970));
    cluster.deliver(C, D);
    cluster.in_flight.clear();
    let tried = cluster.core(D).promised();

    cluster.sends_probes = true;
    for _ in 0..100 {
        cluster.now += LEASE / 20;
        for member in [A, B, E] {
            let _ = cluster.step(member, |core, now| core.renew(now, core.promised()));
        }
        while !cluster.in_flight.is_empty() {
            let next = cluster.in_flight.iter().position(|(_, sent)| sent.from.node.member != D);
            let (to, envelope) = cluster.in_flight.remove(next.unwrap_or(0));
            cluster.receive(to, (to != C).then_some(envelope));
        }
    }
    assert!(cluster.core(A).promised() > tried && cluster.core(D).has_joined_leader());
}

/// The first of `kept` is forced, and commits a payment. `lagging` gets a heartbeat, and the log only if `has_log`. The
/// members that hold the payment are then down for a while. Returns whether a leader has it once they are back.
fn keeps_its_payment(size: u8, kept: &[MemberId], lagging: MemberId, has_log: bool) -> bool {
    let mut cluster = Cluster::led_by_a(size, Cluster::config());
    // The oracle knows of only one cluster.
    cluster.has_liar = true;
    cluster.now += LEASE;
    let (source, voters) = (kept[0], kept.iter().map(|&member| cluster.core(member).node()).collect());
    let holders: Vec<_> = kept.iter().copied().filter(|&member| member != lagging).collect();
    cluster.step(source, |core, now| core.force(now, voters, SINCE_1970));
    kept[1..].iter().for_each(|&member| cluster.round_trip(source, member));
    cluster.settle(&holders);
    cluster.elect(source, &holders);
    let payment = cluster.append(source);
    cluster.settle(&holders);
    assert_eq!(cluster.core(source).base().tip.position, payment);
    cluster.now += LEASE / 5;
    cluster.poll(source);
    let mut heartbeats = cluster.intercept(source, lagging);
    heartbeats.retain(|envelope| matches!(envelope.message, Message::Heartbeat(_)));
    cluster.receive(lagging, heartbeats);
    assert_eq!(cluster.core(lagging).promised(), cluster.core(source).promised());
    if has_log {
        cluster.run_for(LEASE, &[holders.as_slice(), &[lagging]].concat());
    }

    cluster.sends_probes = true;
    let everyone = cluster.members();
    let others: Vec<_> = everyone.iter().copied().filter(|member| !holders.contains(member)).collect();
    cluster.run_for(5 * LEASE, &others);
    holders.iter().for_each(|&member| cluster.restart(member));
    cluster.run_for(5 * LEASE, &everyone);
    let has_payment = |member| cluster.core(member).base().tip.position == payment;
    everyone.into_iter().any(|member| cluster.role(member) == Role::Leader && has_payment(member))
}

#[test]
fn a_member_that_was_given_up_and_has_only_a_heartbeat_of_the_recovery_does_not_outbid_it() {
    assert!(keeps_its_payment(3, &[B], C, true), "even with the log");
    assert!(keeps_its_payment(3, &[B], C, false), "the recovery has lost its payment");
}

#[test]
fn a_kept_member_without_the_forced_log_does_not_help_the_others_to_outbid_it() {
    assert!(keeps_its_payment(5, &[C, D, E], E, true), "even with the log");
    assert!(keeps_its_payment(5, &[C, D, E], E, false), "the recovery has lost its payment");
}

/// The first of `kept` is forced, and commits a payment if `has_paid`. `lagging` gets only a heartbeat, and then elects a
/// leader with the members that were given up, which commits one. Returns the holders of the forced log too.
fn with_a_rival(size: u8, kept: &[MemberId], lagging: MemberId, has_paid: bool) -> (Cluster, Vec<MemberId>) {
    let mut cluster = Cluster::led_by_a(size, Cluster::config());
    // The oracle knows of only one cluster.
    cluster.has_liar = true;
    cluster.now += LEASE;
    let (source, voters) = (kept[0], kept.iter().map(|&member| cluster.core(member).node()).collect());
    let holders: Vec<_> = kept.iter().copied().filter(|&member| member != lagging).collect();
    cluster.step(source, |core, now| core.force(now, voters, SINCE_1970));
    kept[1..].iter().for_each(|&member| cluster.round_trip(source, member));
    cluster.settle(&holders);
    cluster.elect(source, &holders);
    if has_paid {
        cluster.append(source);
        cluster.settle(&holders);
    }
    cluster.now += LEASE / 5;
    cluster.poll(source);
    let mut heartbeats = cluster.intercept(source, lagging);
    heartbeats.retain(|envelope| matches!(envelope.message, Message::Heartbeat(_)));
    cluster.receive(lagging, heartbeats);

    let others: Vec<_> = cluster.members().into_iter().filter(|member| !holders.contains(member)).collect();
    cluster.now += LEASE;
    cluster.elect(lagging, &others);
    cluster.append(lagging);
    cluster.run_for(LEASE, &others);
    assert!(cluster.core(lagging).promised() > cluster.core(source).promised());
    cluster.sends_probes = true;
    (cluster, holders)
}

fn has_cut(cluster: &mut Cluster, member: MemberId) -> bool {
    let is_cut =
        |output: &Output| matches!(output, Output::Event(Event::Cut { .. }) | Output::Skipped { .. });
    cluster.machine(member).outputs.iter().any(is_cut)
}

/// Each side has the only copies of commits that it has acknowledged.
#[test]
fn a_rival_of_the_recovery_is_given_up_and_neither_side_cuts_anything() {
    for (size, kept, lagging) in [(3, &[B][..], C), (5, &[D, E], A), (5, &[C, D, E], E)] {
        for (restarts, has_rebooted) in [(false, false), (true, false), (true, true)] {
            let case = format!("{kept:?} of {size}, restarts: {restarts}, reboots: {has_rebooted}");
            let (mut cluster, holders) = with_a_rival(size, kept, lagging, true);
            let (paid, mut running) = (cluster.core(kept[0]).base().tip, cluster.members());
            for &member in holders.iter().filter(|_| restarts) {
                cluster.machine(member).disk.verified = !has_rebooted;
                cluster.restart(member);
                cluster.machine(member).core.vouch();
            }
            for _ in 0..10_000 {
                cluster.run_for(TICK, &running);
                running.retain(|&member| !is_given_up(&mut cluster, member));
            }
            assert_eq!(running, holders, "{case}");
            assert!(cluster.members().into_iter().all(|member| !has_cut(&mut cluster, member)), "{case}");
            let leader = holders.into_iter().find(|&member| cluster.role(member) == Role::Leader);
            assert_eq!(cluster.core(leader.expect(&case)).base().tip, paid, "{case}");
        }
    }
}

/// An open bug: whoever knows nothing of the recovery follows the higher epoch, sees a log that lacks the recovery's commits, and
/// loses its own.
#[test]
#[should_panic(expected = "the rival has committed")]
fn a_rival_commits_nothing_while_the_holders_of_the_recovery_are_down() {
    let (cluster, _) = with_a_rival(3, &[B], C, true);
    assert_eq!(cluster.core(C).base().tip.position, Position(0), "the rival has committed");
}

/// Such a build lists every epoch that has skipped eras as a fork.
#[test]
fn a_rival_of_an_earlier_build_does_not_stop_the_recovery() {
    let (mut cluster, _) = with_a_rival(3, &[B], C, true);
    let (skip, mut slices) = (Fork { epoch: cluster.core(C).promised(), from: (Epoch(11), Slot(2)) }, 0);
    for _ in 0..5 {
        cluster.now += LEASE / 5;
        cluster.poll(C);
        let mut sent = cluster.intercept(C, B);
        for envelope in &mut sent {
            if let Message::Accept(accept) = &mut envelope.message {
                accept.slice.forks.push(skip);
                slices += 1;
            }
        }
        cluster.receive(B, sent);
        cluster.deliver(B, C);
    }
    assert!(slices > 0);
    assert!(!cluster.machine(B).outputs.iter().any(|output| matches!(output, Output::Halt(_))));
    assert!(!has_cut(&mut cluster, B));
}

/// The operator has forced the rival while no holder answered. E has not saved that the first recovery's entries are chosen.
#[test]
fn a_holder_of_the_recovery_cuts_nothing_when_its_rival_is_forced() {
    let (mut cluster, _) = with_a_rival(5, &[D, E], A, true);
    cluster.restart(E);
    assert_eq!(cluster.core(E).base().tip.position, Position(0));
    cluster.now += LEASE;
    let kept = vec![cluster.core(A).node()];
    cluster.step(A, |core, now| core.force(now, kept, SINCE_1970));
    for _ in 0..1000 {
        if !is_given_up(&mut cluster, E) {
            cluster.run_for(TICK, &[A, E]);
        }
    }
    assert!(!has_cut(&mut cluster, E), "the only copy of a commit is gone");
    assert!(is_given_up(&mut cluster, E));
}

/// The operator may have been told that this force had failed.
#[test]
fn a_recovery_that_has_committed_nothing_does_not_stop_its_rival() {
    let (mut cluster, _) = with_a_rival(3, &[B], C, false);
    cluster.restart(B);
    cluster.run_for(5 * LEASE, &[A, B, C]);
    assert!([A, C].into_iter().all(|member| !is_given_up(&mut cluster, member)));
    assert_eq!(cluster.role(C), Role::Leader);
}

#[test]
fn a_holder_of_the_recovery_takes_no_permission_to_trim_from_a_rival_s_heartbeat() {
    let (mut cluster, _) = with_a_rival(5, &[D, E], A, true);
    cluster.now += LEASE / 5;
    cluster.poll(A);
    let mut heartbeats = cluster.intercept(A, D);
    heartbeats.retain(|envelope| matches!(envelope.message, Message::Heartbeat(_)));
    let Message::Heartbeat(heartbeat) = &mut heartbeats[0].message else { unreachable!() };
    heartbeat.retention.flushed = Position(1);
    cluster.receive(D, heartbeats);
    assert_eq!(cluster.core(D).promised(), cluster.core(A).promised());
    assert_eq!(cluster.core(D).retention().flushed, Position(0));
}
