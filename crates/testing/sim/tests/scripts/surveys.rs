//! Surveys that last while other disks are repaired and lost.

use synod_paxos::{Change, Role};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE};
use synod_types::{Level, Recovered};

fn five_at_the_newest_level() -> Cluster {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    cluster.step(A, |core, now| core.change_membership(now, Change::Raise(Level::NEWEST))).unwrap();
    cluster.run_for(2 * LEASE, &[A, B, C, D, E]);
    cluster
}

/// A, B and C choose a payment. No more than two of them are ever forgetful at once, but each is when it answers B.
#[test]
fn the_answers_of_everybody_do_not_suffice_if_one_disk_was_repaired_before_another_was_lost() {
    for is_emptied in [false, true] {
        let mut cluster = five_at_the_newest_level();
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
