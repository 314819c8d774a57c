//! Members that come back with an empty or an old disk.

use synod_paxos::{Change, Core, Envelope, MatchHint, Message, Output, Role};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE};
use synod_types::{MemberId, Recovered, Write};

/// The former disk still has its vote, and may turn up again without the entry.
#[test]
fn a_new_disks_acknowledgement_does_not_count_for_the_former_disk() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let former = cluster.machine(B).disk.clone();
    cluster.start_empty(B);
    let payment = cluster.append(A);
    cluster.settle(&[A, B]);
    assert_eq!(cluster.core(B).status(cluster.now).tip.position, payment);

    cluster.start_on(B, former);
    cluster.elect(C, &[B, C]);
    assert!(cluster.committed() < payment);
}

/// Nothing is wrong with a promise when it arrives. It is the next one that shows the disk to be old.
#[test]
fn a_promise_stops_counting_once_its_disk_is_exposed_as_old() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    let backup = cluster.machine(B).disk.clone();
    let payment = cluster.append(A);
    cluster.settle(&[A, B, D]);
    assert_eq!(cluster.committed(), payment);

    // C lacks the payment, but a heartbeat tells it how far B has got. E hears nothing.
    cluster.now += LEASE / 10;
    cluster.poll(A);
    cluster.deliver(A, C);
    cluster.in_flight.clear();

    cluster.start_on(B, backup);
    cluster.campaign(E);
    cluster.round_trip(E, B);
    cluster.round_trip(E, C);
    assert_eq!(cluster.role(E), Role::Candidate);
}

/// A boot that peers had seen and the disk had not would look like a disk that has gone back.
#[test]
fn a_node_neither_hears_nor_speaks_until_its_boot_is_saved() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    let disk = cluster.machine(B).disk.clone();
    let mut core = Core::new(Cluster::config(), disk, 99, cluster.now);
    let before = core.status(cluster.now);
    cluster.intercept(A, B).into_iter().for_each(|sent| core.handle_message(cluster.now, sent));
    core.campaign(cluster.now);

    let mut outputs = Vec::new();
    core.poll(cluster.now + 10 * LEASE, &mut outputs);
    assert!(matches!(outputs[..], [Output::Write { write: Write::Save(_), .. }]), "{outputs:?}");
    assert_eq!(core.status(cluster.now), before);
}

/// It is either a late message or an old disk, and nobody can tell which.
#[test]
fn an_acknowledgement_from_an_earlier_boot_is_not_counted() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let backup = cluster.machine(B).disk.clone();
    let payment = cluster.append(A);
    cluster.deliver(A, B);
    let forgotten = cluster.intercept(B, A);

    cluster.start_on(B, backup);
    cluster.read(A);
    cluster.round_trip(A, B);
    cluster.receive(A, forgotten);
    assert!(cluster.committed() < payment);
}

/// It has no vote, so that it is not among the witnesses which every heartbeat carries.
#[test]
fn a_learner_whose_disk_has_gone_back_is_told_so_and_takes_a_new_identity() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.start_empty(B);
    cluster.run_for(LEASE / 5, &[A, B, C]);
    let (backup, identity) = (cluster.machine(B).disk.clone(), cluster.core(B).node());
    cluster.append(A);
    cluster.settle(&[A, B, C]);

    cluster.start_on(B, backup);
    cluster.step(B, Core::campaign);
    cluster.round_trip(B, A);
    assert_ne!(cluster.core(B).node(), identity);
}

/// Otherwise a member that is replaced often enough would wipe out what is known of the others.
#[test]
fn a_voter_is_remembered_however_many_other_disks_come_and_go() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    let (backup, identity) = (cluster.machine(B).disk.clone(), cluster.core(B).node());
    cluster.append(A);
    cluster.settle(&[A, B, C]);
    for _ in 0..50 {
        cluster.start_empty(E);
        cluster.read(A);
        cluster.settle(&[A, C, D, E]);
    }

    cluster.start_on(B, backup);
    cluster.step(B, Core::campaign);
    cluster.round_trip(B, A);
    assert_ne!(cluster.core(B).node(), identity);
}

/// What a node has seen of its peers must outlive its own restart, though the log stands still.
#[test]
fn what_is_seen_of_a_peer_is_saved_within_a_lease_period() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.run_for(3 * LEASE, &[A, B, C]);
    cluster.restart(B);
    cluster.run_for(LEASE * 11 / 10, &[A, B, C]);
    assert!(
        cluster.machine(A).disk.durable.witnesses.iter().any(|seen| (seen.node.member, seen.boot) == (B, 2))
    );
}

/// Two of the other four may both have missed a commit that this member helped to choose.
#[test]
fn after_a_reboot_a_member_neither_votes_nor_stands_until_most_others_have_answered() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    cluster.machine(B).disk.verified = false;
    cluster.restart(B);
    cluster.round_trip(B, D);
    cluster.round_trip(B, E);
    cluster.step(B, Core::campaign);
    assert_eq!(cluster.role(B), Role::Surveying);

    cluster.round_trip(B, C);
    assert_eq!(cluster.role(B), Role::Follower);
}

/// The process never restarts, so its boot is the same. Only how far it has got gives it away.
#[test]
fn a_machine_resumed_from_an_old_snapshot_is_exposed_by_a_peer_that_saw_it_further_on() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let (memory, disk) = (cluster.core(B).clone(), cluster.machine(B).disk.clone());
    cluster.append(A);
    cluster.settle(&[A, B]);

    // C lacks the payment, but a heartbeat tells it how far B has got.
    cluster.now += LEASE / 10;
    cluster.poll(A);
    cluster.deliver(A, C);
    cluster.in_flight.clear();

    (cluster.machine(B).core, cluster.machine(B).disk) = (memory.clone(), disk);
    cluster.campaign(C);
    cluster.settle(&[B, C]);
    assert_ne!(cluster.core(B).node(), memory.node());
    assert_eq!(cluster.role(C), Role::Candidate);
}

/// It has been seen to hold nothing that it lacks, but it may have promised anything in the boots between.
#[test]
fn a_disk_that_has_forgotten_a_boot_is_not_listened_to() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let backup = cluster.machine(B).disk.clone();
    cluster.restart(B);
    cluster.restart(B);
    cluster.run_for(LEASE / 2, &[A, B, C]);

    let promised = cluster.core(C).promised();
    cluster.start_on(B, backup);
    cluster.campaign(B);
    cluster.deliver(B, C);
    assert_eq!(cluster.core(C).promised(), promised);
}

/// Otherwise it could restart, forget the new boot, and vote without cancelling a vote that B has forgotten.
#[test]
fn a_survey_is_answered_only_once_the_new_boot_is_durably_witnessed() {
    for is_being_saved_already in [false, true] {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        cluster.run_for(LEASE, &[A, B, C]);
        cluster.stall_disk(C, true);
        cluster.machine(B).disk.verified = false;
        cluster.restart(B);
        let survey = cluster.intercept(B, C).remove(0);
        if is_being_saved_already {
            cluster.receive(C, [Envelope { message: Message::Testimony, ..survey.clone() }]);
            cluster.run_for(LEASE, &[C]);
        }
        cluster.receive(C, [survey.clone()]);
        assert_eq!(cluster.intercept(C, B), []);

        cluster.stall_disk(C, false);
        assert!(matches!(cluster.intercept(C, B)[..], [Envelope { message: Message::Surveyed { .. }, .. }]));
        assert!(cluster.machine(C).disk.durable.witnesses.iter().any(|seen| seen.nonce == survey.from.nonce));
    }
}

/// B is a voter, but its log is from before E joined. Its promise must cancel E's all the same.
#[test]
fn a_forgotten_promise_is_cancelled_by_a_voter_that_does_not_know_the_member_yet() {
    let mut cluster = Cluster::led_by_a(4, Cluster::config());
    cluster.start_empty(E);
    cluster.fill(E);
    cluster.step(A, |core, now| core.change_membership(now, Change::Add(E, Default::default()))).unwrap();
    cluster.run_for(LEASE, &[A, C, D, E]);
    assert!(cluster.core(D).base().membership.is_voter(cluster.core(E).node()));

    let backup = Recovered { verified: false, ..cluster.machine(E).disk.clone() };
    cluster.campaign(D);
    cluster.round_trip(D, E);
    let late = cluster.intercept(D, B);
    cluster.in_flight.clear();
    cluster.start_on(E, backup);
    cluster.settle(&[A, B, C, E]);
    let payment = cluster.append(A);
    cluster.settle(&[A, C, E]);
    cluster.run_for(LEASE / 20, &[A, C, E]);
    assert_eq!(cluster.committed(), payment);

    cluster.receive(B, late);
    cluster.settle(&[B, D, E]);
    assert_eq!(cluster.role(D), Role::Candidate);
}

/// With the same identity the second copy would inherit the vote that the first has earned since.
#[test]
fn a_backup_that_is_restored_twice_takes_a_different_identity_each_time() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let (backup, original) = (cluster.machine(B).disk.clone(), cluster.core(B).node());
    cluster.append(A);
    cluster.settle(&[A, B, C]);
    let [first, second] = [(); 2].map(|()| {
        cluster.start_on(B, backup.clone());
        cluster.step(B, Core::campaign);
        cluster.round_trip(B, A);
        cluster.core(B).node()
    });
    assert!(first != original && second != original && first != second);
}

/// B has caught up and votes again, so C's disk may be lost. If a late message took B's vote then, A would be the
/// only voter left. It must not, though B has rebooted since and C has heard of neither boot.
#[test]
fn a_finished_survey_excuses_what_a_disk_forgot_before_it() {
    for reboots_again in [false, true] {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        cluster.elect(C, &[A, B, C]);
        let (backup, identity) = (cluster.machine(B).disk.clone(), cluster.core(B).node());
        cluster.append(C);
        cluster.deliver(C, B);
        let late = cluster.intercept(B, C);
        cluster.settle(&[A, C]);

        cluster.start_on(B, Recovered { verified: false, ..backup });
        let survey = cluster.in_flight.iter().map(|(_, sent)| sent.clone()).next().expect("B asks");
        cluster.settle(&[A, B, C]);
        assert_eq!((cluster.role(B), cluster.core(B).node()), (Role::Follower, identity));

        cluster.start_empty(C);
        cluster.receive(C, late.into_iter().chain([survey]));
        if reboots_again {
            cluster.in_flight.clear();
            cluster.machine(B).disk.verified = false;
            cluster.restart(B);
        }
        cluster.settle(&[A, B, C]);
        assert_eq!(cluster.core(B).node(), identity);
        cluster.elect(A, &[A, B, C]);
    }
}

/// A survey excuses only what came before it, and only the disk that made it.
#[test]
fn a_disk_that_goes_back_to_before_its_survey_is_exposed() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let identity = cluster.core(B).node();
    let backup = Recovered { verified: false, ..cluster.machine(B).disk.clone() };
    cluster.start_on(B, backup.clone());
    cluster.run_for(LEASE / 2, &[A, B, C]);
    assert_eq!((cluster.role(B), cluster.core(B).node()), (Role::Follower, identity));

    cluster.start_on(B, backup);
    cluster.round_trip(B, C);
    assert_ne!(cluster.core(B).node(), identity);
}

/// A save takes two syncs of its own, and a promise that arrives meanwhile waits for both.
#[test]
fn a_slow_disk_spends_little_of_its_time_on_saves_that_can_wait() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let mut saves_in = |syncs| {
        cluster.machine(B).outputs.clear();
        for _ in 0..syncs {
            cluster.stall_disk(B, true);
            cluster.append(A);
            cluster.run_for(LEASE / 20, &[A, B, C]);
            cluster.stall_disk(B, false);
        }
        let is_save = |output: &&Output| matches!(output, Output::Write { write: Write::Save(_), .. });
        cluster.machine(B).outputs.iter().filter(is_save).count()
    };
    saves_in(40);
    assert!(matches!(saves_in(200), 1..=5));
}

/// B's new disk has the vote, so C's disk may be lost. If the leader moved the vote back to B's former disk then, A would
/// be the only voter left.
#[test]
fn a_late_answer_of_a_former_disk_does_not_take_the_vote_from_the_new_one() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.deliver(A, B);
    let late = cluster.intercept(B, A);
    cluster.settle(&[A, C]);

    cluster.start_empty(B);
    let new_disk = cluster.core(B).node();
    let before = loop {
        cluster.run_for(LEASE / 100, &[A, B, C]);
        cluster.fill(B);
        let membership = cluster.core(A).status(cluster.now).membership;
        if membership.is_voter(new_disk) {
            break membership;
        }
        assert!(cluster.now < synod_paxos::Time::ZERO + 10 * LEASE, "the new disk never got the vote");
    };

    cluster.receive(A, late);
    cluster.settle(&[A, C]);
    assert_eq!(cluster.core(A).status(cluster.now).membership, before);
}

/// If the learner got its vote first, the sole voter could crash without that record and go on alone. After a
/// rollback, its survey would then take the learner's log, with its two voters, for the last word.
#[test]
fn a_sole_voter_shows_nobody_a_second_vote_before_it_has_saved_that() {
    for is_fetched in [false, true] {
        let mut cluster = Cluster::led_by_a(1, Cluster::config());
        cluster.start_empty(B);
        cluster.step(A, |core, now| core.change_membership(now, Change::Add(B, Default::default()))).unwrap();
        cluster.run_for(LEASE, &[A, B]);
        let snapshot = Recovered { verified: false, ..cluster.machine(A).disk.clone() };

        cluster.stall_disk(A, true);
        cluster.fill(B);
        cluster.run_for(LEASE / 5, &[A, B]);
        assert_eq!(cluster.core(A).status(cluster.now).membership.voters().count(), 2);
        if is_fetched {
            let mut fetch = ack_of(&mut cluster, B);
            let (end, last_epoch) = (cluster.core(B).base().slot, cluster.core(B).base().epoch());
            let hint = MatchHint { agreed: end, end, last_epoch };
            fetch.message = Message::Fetch { epoch: last_epoch, hint, chosen: None };
            cluster.receive(A, [fetch]);
            let has_entries = |sent: &Envelope| matches!(&sent.message, Message::Fetched { slice, .. } if !slice.entries.is_empty());
            assert!(!cluster.intercept(A, B).iter().any(has_entries));
        }
        cluster.restart(A);
        cluster.in_flight.clear();

        // A is still the sole voter, and commits while B is cut off. Then its disk goes back.
        cluster.step(A, Core::campaign);
        assert_eq!(cluster.append(A), cluster.committed());
        cluster.in_flight.clear();
        cluster.has_liar = true;
        cluster.start_on(A, snapshot);
        cluster.sends_probes = true;
        cluster.run_for(5 * LEASE, &[A, B]);
        assert_eq!(
            cluster.role(A),
            Role::Surveying,
            "it goes on without the payment, and nobody has vouched"
        );
    }
}

/// The answer of `follower` to the next heartbeat of A.
fn ack_of(cluster: &mut Cluster, follower: MemberId) -> Envelope {
    cluster.now += LEASE / 10;
    cluster.poll(A);
    cluster.deliver(A, follower);
    cluster.intercept(follower, A).pop().expect("a heartbeat is answered")
}
