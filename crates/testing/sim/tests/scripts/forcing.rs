//! A forced recovery founds a generation, and the members that it gave up never meet it.

use std::time::Duration;

use synod_paxos::{Config, Core, Event, Halt, Message, Output, Role};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE};
use synod_types::{Entry, Epoch, Generation, Member, MemberId, Position, Record, Recovered, Recovery};

const SINCE_1970: Duration = Duration::from_secs(2_000_000_000);

/// The first step of a recovery, as the command takes it. The oracle is told what is lost.
pub fn enter(cluster: &mut Cluster, kept: &[MemberId]) -> Generation {
    let survivors = Vec::from_iter(kept.iter().map(|&member| cluster.core(member).survivor(Vec::new())));
    let best = survivors.iter().max_by_key(|it| (it.log.epoch(), it.log.slot)).unwrap();
    let (keep, in_doubt) = (survivors.iter().map(|it| it.node).collect(), best.unchosen.clone());
    let (give_up, safe, flushed, stores_ahead) = Default::default();
    let recovery = Recovery { source: kept[0], keep, in_doubt, give_up, safe, flushed, stores_ahead };
    let generation = recovery.generation(&survivors, Generation(0), SINCE_1970);
    cluster.oracle.force(&best.log, &recovery, generation);
    kept.iter().for_each(|&member| cluster.enter(member, generation));
    generation
}

/// A whole recovery, led by the first of `kept`.
fn force(cluster: &mut Cluster, kept: &[MemberId]) {
    let generation = enter(cluster, kept);
    cluster.force(kept[0], kept);
    cluster.settle(kept);
    assert_eq!(cluster.core(kept[0]).base().membership.generation(), generation);
}

fn has_lost_entries(cluster: &mut Cluster, member: MemberId) -> bool {
    let is_loss = |it: &Output| {
        matches!(it, Output::Event(Event::Cut { .. }) | Output::Skipped { .. } | Output::Halt(_))
    };
    cluster.machine(member).outputs.iter().any(is_loss)
}

fn leader_among(cluster: &Cluster, members: &[MemberId]) -> Option<MemberId> {
    members.iter().copied().find(|&member| cluster.role(member) == Role::Leader)
}

#[test]
fn a_recovery_removes_and_revokes_the_others_and_raises_the_level() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    force(&mut cluster, &[D, E]);
    let forced = &cluster.core(D).base().membership;
    assert_eq!(Vec::from_iter(forced.members().iter().map(|it| it.id)), [D, E]);
    assert_eq!((forced.revoked().iter().count(), forced.level()), (3, Generation::LEVEL));
}

/// No member can prevent this: those that were given up see just what they would if the kept ones had died. Each side
/// then has the only copies of commits that it has acknowledged.
#[test]
fn members_that_were_never_powered_off_go_on_apart_and_neither_side_loses_anything() {
    for (size, kept, strays) in [(3, &[B][..], &[A, C][..]), (5, &[D, E], &[A, B, C])] {
        for (restarts, has_rebooted) in [(false, false), (true, false), (true, true)] {
            let case = format!("{kept:?} of {size}, restarts: {restarts}, reboots: {has_rebooted}");
            let mut cluster = Cluster::led_by_a(size, Cluster::config());
            force(&mut cluster, kept);
            cluster.elect(kept[0], kept);
            cluster.append(kept[0]);
            cluster.settle(kept);
            let (paid, everyone) = (cluster.core(kept[0]).base().tip, cluster.members());

            // The others pay twice, so that their log is the longer.
            cluster.sends_probes = true;
            cluster.run_for(3 * LEASE, &everyone);
            let stray = leader_among(&cluster, strays).expect(&case);
            for _ in 0..2 {
                cluster.append(stray);
            }
            for &member in kept.iter().filter(|_| restarts) {
                cluster.machine(member).disk.verified = !has_rebooted;
                cluster.restart(member);
                cluster.machine(member).core.vouch();
            }
            cluster.run_for(5 * LEASE, &everyone);

            assert_eq!(cluster.core(leader_among(&cluster, kept).expect(&case)).base().tip, paid, "{case}");
            assert_eq!(cluster.oracle.former().unwrap().base().tip.position, Position(2), "{case}");
            assert!(
                strays.iter().all(|&member| paid.id.epoch.is_forced_since(cluster.core(member).promised()))
            );
            assert!(everyone.into_iter().all(|member| !has_lost_entries(&mut cluster, member)), "{case}");
        }
    }
}

#[test]
fn members_that_were_powered_off_wait_for_the_kept_ones_for_ever() {
    for (size, kept, strays) in
        [(3, &[B][..], &[A, C][..]), (5, &[D, E], &[A, B, C]), (5, &[E], &[A, B, C, D])]
    {
        let mut cluster = Cluster::led_by_a(size, Cluster::config());
        force(&mut cluster, kept);
        for &member in strays {
            cluster.machine(member).disk.verified = false;
            cluster.restart(member);
        }
        cluster.sends_probes = true;
        cluster.run_for(10 * LEASE, &cluster.members());
        assert!(strays.iter().all(|&member| cluster.core(member).awaited().as_deref() == Some(kept)));
    }
}

#[test]
fn a_member_says_nothing_more_once_it_is_told_to_enter_and_halts_only_when_that_is_saved() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let generation = Generation::after(cluster.core(B).promised(), B, SINCE_1970);
    cluster.stall_disk(B, true);
    cluster.machine(B).outputs.clear();
    cluster.step(B, |core, now| core.enter(now, generation));
    cluster.run_for(LEASE / 2, &[A, B, C]);
    assert!(cluster.machine(B).outputs.iter().all(|it| matches!(it, Output::Write { .. })));
    cluster.stall_disk(B, false);
    assert_eq!(cluster.machine(B).outputs.last(), Some(&Output::Halt(Halt::NewGeneration(generation))));
    cluster.restart(B);
    assert_eq!(cluster.core(B).generation(), generation);
}

/// Otherwise those of the kept members that lack the forced log could go on beside those that have it.
#[test]
fn a_majority_of_the_old_voters_wins_no_election_in_the_new_generation() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    enter(&mut cluster, &[B, C]);
    cluster.sends_probes = true;
    cluster.run_for(5 * LEASE, &[B, C]);
    assert_eq!(leader_among(&cluster, &[B, C]), None);
    force(&mut cluster, &[B, C]);
}

/// Only A holds a payment: B has been rolled back across a reboot, and C never had it. The operator is told that forcing
/// has failed, and brings A back before trying again.
#[test]
fn a_force_that_fails_does_not_excuse_a_disk_from_its_survey() {
    for (source, other) in [(B, C), (C, B)] {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        let backup = Recovered { verified: false, ..cluster.machine(B).disk.clone() };
        let payment = cluster.append(A);
        cluster.settle(&[A, B]);
        cluster.start_on(B, backup);
        let whole = cluster.oracle.clone();

        enter(&mut cluster, &[B, C]);
        cluster.force(source, &[B, C]);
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
        // A may expose B's disk, which spoils one more attempt.
        for _ in 0..2 {
            if !cluster.core(A).has_joined_leader() || cluster.core(A).generation() == Generation(0) {
                cluster.oracle = whole.clone();
                enter(&mut cluster, &[A, B, C]);
                cluster.force(A, &[A, B, C]);
                cluster.settle(&[A, B, C]);
            }
        }
        cluster.run_for(LEASE / 2, &[A, B, C]);
        assert!(cluster.core(C).has_joined_leader());
        assert_eq!(cluster.core(C).base().tip.position, payment);
    }
}

/// The operator took B's disk as it was. If C could still expose it, one of two voters would give up its vote.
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
    let remembered = cluster.core(C).clone();

    cluster.start_on(B, backup);
    assert!(remembered.would_distrust(cluster.core(B)));
    force(&mut cluster, &[B]);
    assert!(!remembered.would_distrust(cluster.core(B)));
    assert_eq!(cluster.core(B).node(), identity);
}

#[test]
fn word_from_the_forced_leader_ends_a_kept_member_s_survey_once() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    cluster.machine(C).disk.verified = false;
    cluster.restart(C);
    let survivors = [C, B].map(|member| cluster.core(member).survivor(Vec::new()));
    assert_eq!(survivors.each_ref().map(|survivor| survivor.is_waiting), [true, false]);
    enter(&mut cluster, &[B, C]);
    cluster.in_flight.clear();
    cluster.force(B, &[B, C]);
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
        force(&mut cluster, &[B, A, C]);
        cluster.restart(C);
        let log = cluster.core(C).survivor(Vec::new()).log;
        assert!(log.epoch().is_forced_since(cluster.core(C).base().epoch()));

        (0..elections).for_each(|_| cluster.elect(B, &[A, B]));
        cluster.run_for(LEASE * 3, &[A, B]);
        cluster.run_for(LEASE / 2, &[A, B, C]);
        assert!(cluster.core(C).has_joined_leader(), "after {elections} elections");
    }
}

/// A and B hold a transaction that is not yet chosen. C tries to force a recovery with D, whose answer is lost.
#[test]
fn a_force_that_fails_costs_nobody_its_log() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    let payment = cluster.append(A);
    cluster.settle(&[A, B]);
    cluster.now += LEASE;
    enter(&mut cluster, &[C, D]);
    cluster.force(C, &[C, D]);
    cluster.deliver(C, D);
    cluster.run_for(3 * LEASE, &[C]);

    cluster.sends_probes = true;
    cluster.run_for(3 * LEASE, &[A, B, C, D, E]);
    assert!([A, B, E].iter().all(|&member| cluster.core(member).base().tip.position == payment));
    assert!(cluster.members().into_iter().all(|member| !has_lost_entries(&mut cluster, member)));
}

/// E has promised the forced epoch, and has got none of its log.
#[test]
fn a_kept_member_without_the_forced_log_does_not_help_the_others_to_outbid_it() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    enter(&mut cluster, &[C, D, E]);
    cluster.force(C, &[C, D, E]);
    [D, E].into_iter().for_each(|member| cluster.round_trip(C, member));
    cluster.settle(&[C, D]);
    cluster.elect(C, &[C, D]);
    let payment = cluster.append(C);
    cluster.settle(&[C, D]);
    cluster.now += LEASE / 5;
    cluster.poll(C);
    let mut heartbeats = cluster.intercept(C, E);
    heartbeats.retain(|envelope| matches!(envelope.message, Message::Heartbeat(_)));
    cluster.receive(E, heartbeats);
    assert_eq!(cluster.core(E).promised(), cluster.core(C).promised());

    cluster.sends_probes = true;
    cluster.run_for(5 * LEASE, &[A, B, E]);
    assert_eq!(cluster.oracle.former().unwrap().base().tip.position, Position(0));
    assert_eq!(leader_among(&cluster, &[B, E]), None);
    [C, D].into_iter().for_each(|member| cluster.restart(member));
    cluster.run_for(5 * LEASE, &[A, B, C, D, E]);
    assert!([C, D, E].iter().all(|&member| cluster.core(member).base().tip.position == payment));
}

/// Gives B the log that a recovery below level 4 has left, and returns its epoch. The `others` stay, without votes.
fn force_b_as_before_level_4(cluster: &mut Cluster, others: &[MemberId]) -> Epoch {
    // The oracle knows nothing of these entries.
    cluster.has_liar = true;
    let Recovered { durable, entries, .. } = &mut cluster.machine(B).disk;
    entries.drain(..).for_each(|entry| durable.base.advance(&entry));
    let learner = |id| Member { id, vote: None, addresses: Default::default() };
    let membership = others.iter().fold(durable.base.membership.clone(), |it, &id| it.with(learner(id)));
    assert!(membership.level() < Generation::LEVEL);
    let epoch = Epoch(11).forced_for(B, SINCE_1970);
    for record in [
        Record::Epoch { previous: durable.base.epoch(), primary: None, nonce: 0 },
        Record::Membership(membership),
    ] {
        durable.base.advance(&Entry { slot: durable.base.slot.next(), epoch, position: Position(0), record });
    }
    epoch
}

/// A is still away, C has come back, and D has been added since and has yet to start.
#[test]
fn a_member_that_an_earlier_release_gave_up_is_removed_if_it_is_still_away() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.run_for(2 * LEASE, &[A, B, C]);
    let epoch = force_b_as_before_level_4(&mut cluster, &[A, C, D]);
    let witnesses = &mut cluster.machine(B).disk.durable.witnesses;
    witnesses.iter_mut().find(|seen| seen.node.member == C).unwrap().reached.promised = epoch;

    cluster.restart(B);
    cluster.elect(B, &[B]);
    cluster.run_for(2 * LEASE, &[B]);
    assert_eq!(Vec::from_iter(cluster.core(B).base().membership.members().iter().map(|it| it.id)), [B, C, D]);
}

/// A and C have acknowledged a payment, which C does not know to be chosen. B removes nobody, as a leader of 0f3f3aec would not.
#[test]
fn a_member_that_an_earlier_release_gave_up_keeps_what_the_recovery_lacks() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let payment = cluster.append(A);
    cluster.deliver(A, C);
    cluster.deliver(C, A);
    assert_eq!(cluster.core(A).base().tip.position, payment);
    cluster.in_flight.clear();
    force_b_as_before_level_4(&mut cluster, &[A, C]);
    cluster.machine(B).disk.durable.witnesses.clear();
    cluster.restart(B);
    cluster.elect(B, &[B]);
    let flushed = cluster.append(B);
    cluster.machine(B).store.as_mut().unwrap().flushed = flushed;

    for member in [A, C] {
        cluster.restart(member);
        cluster.run_for(2 * LEASE, &[B, member]);
        let outputs = &cluster.machine(member).outputs;
        let is_loss = |it: &Output| matches!(it, Output::Event(Event::Cut { .. }) | Output::Skipped { .. });
        assert!(!outputs.iter().any(is_loss), "member {member} has dropped the payment");
        assert!(outputs.iter().any(|it| matches!(it, Output::Halt(_))), "member {member} goes on");
        assert_eq!(cluster.core(B).retention().flushed, flushed);
        assert_eq!(cluster.core(member).retention().flushed, Position(0), "member {member} may trim it");
    }
}

/// A and C have gone on by themselves. B comes back and deposes A, and nothing else of it gets through.
#[test]
fn members_that_an_earlier_release_gave_up_do_not_outbid_the_recovery_that_they_hear_of() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let forced = force_b_as_before_level_4(&mut cluster, &[A, C]);
    cluster.machine(B).disk.durable.promised = forced;
    cluster.in_flight.clear();
    cluster.restart(B);
    cluster.now += LEASE / 5;
    cluster.poll(A);
    cluster.deliver(A, B);
    let mut answers = cluster.intercept(B, A);
    answers.retain(|it| matches!(it.message, Message::Preempted { .. }));
    cluster.receive(A, answers);
    cluster.sends_probes = true;
    assert!(!cluster.core(A).has_joined_leader());
    cluster.now += 2 * LEASE;
    cluster.step(A, Core::campaign);

    cluster.run_for(3 * LEASE, &[A, C]);
    assert!(leader_among(&cluster, &[A, C]).is_some());
    for member in [A, C] {
        assert!(cluster.core(member).promised() < forced, "member {member} outranks the recovery");
    }
}

/// D has promised the epoch of an earlier release's force that failed, and its answers to probes come only after the others' have elected.
#[test]
fn a_member_that_has_promised_a_failed_force_is_led_again_though_it_answers_late() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    cluster.now += LEASE;
    let tried = Epoch(11).forced_for(C, SINCE_1970);
    cluster.machine(D).disk.durable.promised = tried;
    cluster.restart(D);
    cluster.in_flight.clear();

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
