//! Changing who belongs and who votes.

use synod_paxos::{Change, ChangeRefused, Role};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE};
use synod_types::MemberId;

fn remove(cluster: &mut Cluster, leader: MemberId, member: MemberId) -> Result<(), ChangeRefused> {
    cluster.step(leader, |core, now| core.change_membership(now, Change::Remove(member)))
}

/// Two leaders that each remove one member end up two apart, with majorities that do not meet. This
/// is the bug that was found in Raft's single-server changes in 2015.
#[test]
fn a_change_waits_for_the_leaders_epoch_record() {
    let mut cluster = Cluster::led_by_a(4, Cluster::config());
    remove(&mut cluster, A, D).unwrap();
    cluster.in_flight.clear();

    // B is elected by C and D, but only D gets its epoch record. Those two would be a majority of B, C and D.
    cluster.campaign(B);
    cluster.round_trip(B, C);
    cluster.round_trip(B, D);
    cluster.settle(&[B, D]);
    let answer = remove(&mut cluster, B, A);
    cluster.settle(&[B, D]);

    // A and C are a majority of A, B and C. They choose other entries for the same slots.
    cluster.elect(A, &[A, C]);
    assert_eq!(answer, Err(ChangeRefused::Busy));
}

/// With two changes under way, the newest membership is two apart from the one that others know.
#[test]
fn a_change_waits_for_the_one_before_it() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    remove(&mut cluster, A, E).unwrap();
    let answer = remove(&mut cluster, A, D);

    // A and B would be a majority of A, B and C, while C, D and E are one of all five.
    cluster.settle(&[A, B]);
    cluster.elect(C, &[C, D, E]);
    assert_eq!(answer, Err(ChangeRefused::Busy));
}

#[test]
fn a_change_that_would_stop_the_cluster_is_refused() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    assert_eq!(remove(&mut cluster, A, A), Err(ChangeRefused::IsLeader));
    cluster.run_for(LEASE, &[A, B]);
    assert_eq!(remove(&mut cluster, A, B), Err(ChangeRefused::NoMajority));
}

#[test]
fn a_new_disk_gets_no_vote_until_it_has_filled_its_history_and_accepted_what_is_chosen() {
    for is_stalled in [false, true] {
        let mut cluster = Cluster::led_by_a(3, Cluster::config());
        let has_vote = |cluster: &Cluster| cluster.core(A).membership().is_voter(cluster.core(B).node());
        cluster.start_empty(B);
        cluster.run_for(LEASE / 5, &[A, B, C]);
        cluster.stall_disk(B, is_stalled);
        cluster.append(A);
        cluster.run_for(LEASE / 5, &[A, B, C]);
        if is_stalled {
            cluster.fill(B);
        }
        cluster.run_for(LEASE, &[A, B, C]);
        assert!(cluster.core(A).membership().get(B).unwrap().vote.is_some() && !has_vote(&cluster));

        cluster.fill(B);
        cluster.stall_disk(B, false);
        cluster.run_for(LEASE, &[A, B, C]);
        assert!(has_vote(&cluster));
    }
}

#[test]
fn a_forced_epoch_waits_for_every_member_kept_and_leaves_only_them_a_vote() {
    let mut cluster = Cluster::led_by_a(5, Cluster::config());
    let payment = cluster.append(A);
    cluster.settle(&[A, C, D]);
    cluster.now += LEASE;

    let kept = [B, C].map(|member| cluster.core(member).node());
    crate::forcing::enter(&mut cluster, &[B, C]);
    cluster.force(B, &[B, C]);
    cluster.now += LEASE / 2;
    cluster.poll(B);
    assert_eq!(cluster.role(B), Role::Candidate);
    cluster.round_trip(B, C);
    cluster.round_trip(B, C);
    assert!(cluster.core(B).membership().voters().eq(kept));
    assert_eq!(cluster.core(B).status(cluster.now).tip.position, payment);
}
