//! Changing who belongs and who votes.

use synod_paxos::{Change, ChangeRefused};
use synod_sim::script::{A, B, C, Cluster, D, E};
use synod_types::{MemberId, Slot};

fn remove(cluster: &mut Cluster, leader: MemberId, member: MemberId) -> Result<Slot, ChangeRefused> {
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
