//! A power cut just after a member has been removed.

use synod_paxos::Change;
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE};

/// Only the leader knows that the removal is chosen. The others' logs are as long as its own, or longer.
#[test]
fn nobody_waits_for_a_member_whose_removal_was_chosen_just_before_a_power_cut() {
    for is_longer in [false, true] {
        let (mut cluster, rest) = (Cluster::led_by_a(5, Cluster::config()), [A, B, C, D]);
        cluster.run_for(2 * LEASE, &rest);
        cluster.step(A, |core, now| core.change_membership(now, Change::Remove(E))).unwrap();
        cluster.settle(&rest);
        assert!(cluster.core(A).base().membership.get(E).is_none());
        if is_longer {
            cluster.stall_disk(A, true);
            cluster.append(A);
            // The news that the removal is chosen has not reached the others' disks.
            for (_, sent) in &mut cluster.in_flight {
                if let synod_paxos::Message::Accept(accept) = &mut sent.message {
                    accept.chosen = accept.chosen.previous();
                }
            }
            [B, C, D].into_iter().for_each(|member| cluster.deliver(A, member));
        }
        cluster.in_flight.clear();
        for member in rest {
            cluster.machine(member).disk.verified = false;
            cluster.restart(member);
        }
        cluster.run_for(2 * LEASE, &rest);
        assert_eq!(rest.map(|member| cluster.core(member).awaited()), [const { None }; 4]);
    }
}
