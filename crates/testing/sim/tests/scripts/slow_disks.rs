//! What a follower with a slow disk has in its queue, since its next promise waits for all of that.

use synod_paxos::{Output, Role};
use synod_sim::script::{A, B, C, Cluster, LEASE};
use synod_types::{Entry, MemberId, Write};

/// For one of C's syncs, which takes so many periods, the log grows by 16 MB a period. Returns what C was asked to do.
fn one_sync(cluster: &mut Cluster, periods: u32) -> Vec<Output> {
    cluster.stall_disk(C, true);
    grow(cluster, periods, &[A, B, C]);
    cluster.stall_disk(C, false);
    std::mem::take(&mut cluster.machine(C).outputs)
}

fn grow(cluster: &mut Cluster, periods: u32, among: &[MemberId]) {
    (0..periods * 20).for_each(|_| one_commit(cluster, among));
}

fn one_commit(cluster: &mut Cluster, among: &[MemberId]) {
    let batch = cluster.sequence(A, &vec![0; 800_000]);
    cluster.step(A, |core, now| core.append(now, batch)).expect("the append is taken");
    cluster.run_for(LEASE / 20, among);
}

fn skips(outputs: &[Output]) -> usize {
    writes(outputs).filter(|write| matches!(write, Write::Skip { .. })).count()
}

fn writes(outputs: &[Output]) -> impl Iterator<Item = &Write> {
    outputs.iter().filter_map(|it| if let Output::Write { write, .. } = it { Some(write) } else { None })
}

/// A skip takes ten syncs, and a save three.
#[test]
fn a_follower_whose_syncs_are_slow_keeps_up_without_skips_and_seldom_saves() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    let outputs: Vec<_> = (0..9).flat_map(|_| one_sync(&mut cluster, 1)).collect();
    assert!(!writes(&outputs).any(|write| matches!(write, Write::Skip { .. })), "it has skipped");
    let saves = writes(&outputs).filter(|write| matches!(write, Write::Save(_))).count();
    assert!(saves <= 3, "{saves} saves");
}

#[test]
fn a_follower_whose_disk_takes_a_megabyte_a_second_is_sent_no_more_than_a_few_seconds_of_that() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    one_sync(&mut cluster, 8);
    let outputs = one_sync(&mut cluster, 1);
    let appended =
        writes(&outputs).filter_map(|it| if let Write::Append(all) = it { Some(all) } else { None });
    let bytes: usize = appended.flatten().map(Entry::bytes).sum();
    assert!((1..6_000_000).contains(&bytes), "{bytes} bytes");
}

/// Starting a file takes six syncs in a row, in which the log grows by more than the leader keeps in memory.
#[test]
fn a_follower_that_has_kept_up_with_slow_syncs_does_not_skip_after_a_long_one() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    for (periods, then_idle) in [(1, LEASE / 4), (1, LEASE / 4), (1, 2 * LEASE), (5, LEASE / 4)] {
        cluster.stall_disk(C, true);
        grow(&mut cluster, periods, &[A, B, C]);
        cluster.run_for(then_idle, &[A, B, C]);
        cluster.stall_disk(C, false);
    }
    cluster.run_for(LEASE / 5, &[A, B, C]);
    assert_eq!(cluster.core(C).base(), cluster.core(A).base());
    assert_eq!(skips(&cluster.machine(C).outputs), 0);
}

/// Its next promise would wait for both.
#[test]
fn a_follower_is_not_made_to_skip_again_while_its_disk_has_a_queue() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.stall_disk(C, true);
    for _ in 0..2 {
        grow(&mut cluster, 3, &[A, B]);
        cluster.run_for(LEASE / 5, &[A, B, C]);
    }
    assert_eq!(skips(&cluster.machine(C).outputs), 1);

    cluster.stall_disk(C, false);
    cluster.run_for(LEASE / 5, &[A, B, C]);
    assert_eq!(cluster.core(C).base(), cluster.core(A).base());
}

/// C lacks a few entries that are chosen. Its promise takes three periods, in which nothing else happens at B.
#[test]
fn a_slow_election_does_not_make_the_slow_voter_skip_as_well() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.append(A);
    cluster.run_for(LEASE / 10, &[A, B]);
    cluster.stall_disk(C, true);
    cluster.campaign(B);
    cluster.run_for(3 * LEASE, &[B, C]);
    cluster.stall_disk(C, false);
    cluster.run_for(LEASE / 10, &[B, C]);
    assert_eq!((cluster.role(B), cluster.core(C).base()), (Role::Leader, cluster.core(B).base()));
    assert_eq!(skips(&cluster.machine(C).outputs), 0);
}

/// C's disk makes rounds as a real one does. A round with a skip outlasts the leader's memory, and any other is quick.
#[test]
fn a_follower_whose_skips_are_slow_does_not_skip_for_ever() {
    let mut cluster = Cluster::led_by_a(3, Cluster::config());
    cluster.stall_disk(C, true);
    grow(&mut cluster, 4, &[A, B, C]);
    let mut rounds = Vec::new();
    for _ in 0..8 {
        let outputs = std::mem::take(&mut cluster.machine(C).outputs);
        let id = |it: &Output| if let Output::Write { id, .. } = it { Some(*id) } else { None };
        let (last, has_skip) = (outputs.iter().filter_map(id).next_back(), skips(&outputs) > 0);
        match has_skip {
            true => grow(&mut cluster, 4, &[A, B, C]),
            false => (0..8).for_each(|_| one_commit(&mut cluster, &[A, B, C])),
        }
        last.into_iter().for_each(|last| cluster.step(C, |core, now| core.handle_synced(now, last)));
        cluster.settle(&[A, B, C]);
        rounds.push(has_skip);
    }
    assert!(rounds.contains(&true) && !rounds[5..].contains(&true), "{rounds:?}");
}
