//! What members do when they learn of a forced recovery.

use std::time::Duration;

use synod_paxos::{Halt, Output};
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::{MemberId, Position, Recovery};

/// A has an entry that B lacks, and B is forced to go on alone.
fn forced_without_a(has_rebooted: bool) -> Cluster {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    for member in [A, B, C] {
        cluster.machine(member).disk.verified = !has_rebooted;
    }
    cluster.append(A);
    cluster.in_flight.clear();
    cluster.restart(B);
    cluster.now += LEASE;

    let survivor = cluster.core(B).survivor(Vec::new());
    let recovery = Recovery::plan(std::slice::from_ref(&survivor)).unwrap();
    cluster.oracle.force(&survivor.log, &recovery);
    [A, C].into_iter().for_each(|member| cluster.oracle.expect_stale(member));
    cluster.step(B, |core, now| core.force(now, recovery.keep, Duration::from_secs(2_000_000_000)));
    assert!(cluster.core(B).has_joined_leader());
    cluster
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
