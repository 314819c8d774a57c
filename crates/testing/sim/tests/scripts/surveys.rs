//! Surveys that last while other disks are repaired and lost.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use synod_paxos::{Change, Role};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE};
use synod_types::{Incarnation, Level, MemberId, NodeId, Recovered, Witness};

fn five_at_the_newest_level() -> Cluster {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    cluster.step(A, |core, now| core.change_membership(now, Change::Raise(Level::NEWEST))).unwrap();
    cluster.run_for(2 * LEASE, &[A, B, C, D, E]);
    cluster
}

/// A, B and C choose a payment. No more than two of them are ever forgetful at once, but each is when it answers B.
fn repair_one_disk_and_lose_another(mut cluster: Cluster, is_emptied: bool) {
    let [old_a, old_b, old_c] =
        [A, B, C].map(|it| Recovered { verified: false, ..cluster.machine(it).disk.clone() });
    let payment = cluster.append(A);
    cluster.settle(&[A, B, C]);
    assert_eq!(cluster.committed(), payment);

    // A crashes before it has told anybody how far B and C had got.
    cluster.restart(A);
    cluster.start_on(B, old_b);
    cluster.start_on(C, old_c);
    [C, D, E].into_iter().for_each(|peer| cluster.round_trip(B, peer));
    cluster.settle(&[A, C, D, E]);
    assert_eq!(cluster.role(C), Role::Follower);
    assert_eq!(cluster.core(C).status(cluster.now).tip.position, payment);

    match is_emptied {
        true => cluster.start_empty(A),
        false => cluster.start_on(A, old_a),
    }
    cluster.run_for(LEASE / 2, &[A, B, D, E]);
    cluster.campaign(D);
    cluster.settle(&[B, D, E]);
    assert_eq!(cluster.core(B).awaited(), Some(vec![C]));

    cluster.run_for(LEASE / 2, &[A, B, C, D, E]);
    cluster.elect(D, &[B, D, E]);
    assert_eq!(cluster.core(D).status(cluster.now).tip.position, payment);
}

#[test]
fn the_answers_of_everybody_do_not_suffice_if_one_disk_was_repaired_before_another_was_lost() {
    for is_emptied in [false, true] {
        repair_one_disk_and_lose_another(five_at_the_newest_level(), is_emptied);
    }
}

#[test]
fn nor_do_they_before_the_upgrade_is_finished() {
    repair_one_disk_and_lose_another(Cluster::led_by_a(5, Cluster::config()), false);
}

/// Each must hear that the others know of every new boot and disk, though they reach each other only through it.
#[test]
fn a_survey_ends_after_a_power_cut_to_all_that_cost_two_disks() {
    let mut cluster = five_at_the_newest_level();
    for member in [A, B, C] {
        cluster.machine(member).disk.verified = false;
        cluster.restart(member);
    }
    [D, E].into_iter().for_each(|member| cluster.start_empty(member));
    for _ in 0..2 {
        [B, C, D, E].into_iter().for_each(|peer| cluster.round_trip(A, peer));
        cluster.now += LEASE / 5;
        cluster.poll(A);
    }
    assert_eq!(cluster.core(A).awaited(), None);
}

fn reboot(cluster: &mut Cluster, member: MemberId) {
    cluster.machine(member).disk.verified = false;
    cluster.restart(member);
}

/// D answers before it can know of E's boot, and goes down again.
#[test]
fn a_member_that_answered_too_early_is_named_until_it_returns_or_an_operator_vouches() {
    for vouches in [false, true] {
        let mut cluster = five_at_the_newest_level();
        [A, B, C, D].into_iter().for_each(|member| reboot(&mut cluster, member));
        cluster.run_for(LEASE, &[A, B, C, D]);
        assert_eq!(cluster.core(A).awaited(), Some(vec![E]));
        reboot(&mut cluster, E);
        cluster.run_for(LEASE, &[A, B, C, E]);
        for member in [A, B, C, E] {
            assert_eq!(cluster.core(member).awaited(), Some(vec![D]));
        }
        if vouches {
            [A, B, C].into_iter().for_each(|member| cluster.step(member, |core, _| core.vouch()));
            cluster.run_for(LEASE, &[A, B, C, E]);
        } else {
            reboot(&mut cluster, D);
            cluster.run_for(LEASE, &[A, B, C, D, E]);
        }
        assert_eq!([A, B, C, E].map(|member| cluster.core(member).awaited()), [const { None }; 4]);
        cluster.elect(A, &[A, B, C, E]);
    }
}

/// Fills the member's table of witnesses with disks that are long gone, out of `former` in all.
fn crowd(cluster: &mut Cluster, member: MemberId, former: u64, random: &mut SmallRng) {
    let witnesses = &mut cluster.machine(member).disk.durable.witnesses;
    let Some(&model) = witnesses.first() else { return };
    let mut numbers: Vec<_> = (1000..1000 + former).collect();
    numbers.shuffle(random);
    for nonce in numbers {
        let node = NodeId { member: MemberId::new(1 + (nonce % 7) as u8), incarnation: Incarnation(nonce) };
        if witnesses.len() < 32 && witnesses.iter().all(|known| known.node != node) {
            witnesses.push(Witness { node, boot: 1, nonce, surveyed: 0, ..model });
        }
    }
    witnesses.shuffle(random);
}

/// The members return in any order, some more than once, and up to two on an empty or an old disk.
#[test]
fn every_survey_ends_after_a_power_cut_to_all() {
    let five = five_at_the_newest_level();
    let mut stuck = Vec::new();
    for seed in 0..400 {
        let (mut cluster, random) = (five.clone(), &mut SmallRng::seed_from_u64(seed));
        let mut all = cluster.members();
        let mut disks: Vec<_> = all.iter().map(|&it| (it, cluster.machine(it).disk.clone())).collect();
        disks.shuffle(random);
        disks.truncate(random.random_range(0..=2));
        // Four voters, with E a learner, or removed, or on its way out.
        match seed % 4 {
            0 => {}
            1 => {
                cluster.start_empty(E);
                cluster.run_for(LEASE / 2, &all);
                disks.retain(|&(member, _)| member != E);
                disks.truncate(1);
            }
            kind => {
                cluster.step(A, |core, now| core.change_membership(now, Change::Remove(E))).unwrap();
                cluster.run_for(if kind == 2 { 2 * LEASE } else { LEASE / 1000 }, &all);
            }
        }
        cluster.append(A);
        cluster.settle(&all[..random.random_range(1..=5)]);

        let former = [0, 26, 30, 60][random.random_range(0..4)];
        all.shuffle(random);
        for (up, &member) in all.iter().enumerate() {
            match disks.iter().find(|(lost, _)| *lost == member) {
                Some(_) if random.random() => cluster.start_empty(member),
                Some((_, old)) => cluster.start_on(member, Recovered { verified: false, ..old.clone() }),
                None => {
                    crowd(&mut cluster, member, former, random);
                    reboot(&mut cluster, member);
                }
            }
            cluster.run_for(LEASE * random.random_range(0..30) / 100, &all[..=up]);
            if random.random() {
                reboot(&mut cluster, all[random.random_range(0..=up)]);
            }
        }
        // An empty disk knows nobody to ask until it is spoken to, which a removed member never is.
        cluster.sends_probes = true;
        cluster.run_for(3 * LEASE, &all);
        all.retain(|&member| member != E || seed % 4 < 2);
        let awaited: Vec<_> = all.iter().map(|&member| cluster.core(member).awaited()).collect();
        if awaited.iter().any(Option::is_some) {
            stuck.push((seed, former, awaited));
        }
    }
    assert!(stuck.is_empty(), "{} stuck: {stuck:?}", stuck.len());
}

/// If C lacks the payment too, the disks are just those of a cluster that never made it, and such a cluster must go on.
#[test]
fn a_majority_of_restored_disks_waits_for_the_rest_and_loses_only_what_no_disk_holds() {
    for holders in [&[A, B, C][..], &[A, B]] {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        let (backups, unpaid) =
            ([A, B].map(|member| cluster.machine(member).disk.clone()), cluster.oracle.clone());
        let payment = cluster.append(A);
        cluster.settle(holders);
        assert_eq!(cluster.committed(), payment);
        let survives = holders.contains(&C);
        if !survives {
            cluster.oracle = unpaid;
        }
        for (member, backup) in [A, B].into_iter().zip(backups) {
            cluster.start_on(member, synod_types::Recovered { verified: false, ..backup });
        }

        cluster.sends_probes = true;
        cluster.run_for(5 * LEASE, &[A, B]);
        assert!([A, B].iter().all(|&member| cluster.core(member).awaited() == Some(vec![C])));
        cluster.run_for(5 * LEASE, &[A, B, C]);
        for member in [A, B, C] {
            assert!(cluster.core(member).has_joined_leader());
            assert_eq!(cluster.core(member).base().tip.position == payment, survives);
        }
    }
}
