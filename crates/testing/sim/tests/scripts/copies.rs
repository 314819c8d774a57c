//! A vote is not a copy: what changes of voters, and trimming, have to wait for.

use std::collections::VecDeque;

use synod_paxos::{Change, ChangeRefused, Retention, StoreReport};
use synod_sim::script::{A, B, C, Cluster, D, E, LEASE, TICK};
use synod_types::{ArchiveState, MemberId, Position};

const ALL: [MemberId; 5] = [A, B, C, D, E];

/// A cluster in which every member has three transactions in its log, and no store has flushed any.
fn with_three_commits(size: u8) -> Cluster {
    let mut cluster = Cluster::led_by_a(size, Cluster::config());
    for _ in 0..3 {
        cluster.append(A);
    }
    flush(&mut cluster, &ALL[..size.into()], 0);
    cluster.run_for(LEASE / 5, &ALL[..size.into()]);
    cluster
}

/// These members' stores have applied all three transactions, and flushed so many of them.
fn flush(cluster: &mut Cluster, members: &[MemberId], count: u64) {
    let (applied, flushed) = (Position(3), Position(count));
    for &member in members {
        cluster.machine(member).store =
            Some(StoreReport { stands: true, applied, flushed, needed: flushed, is_full: false });
    }
}

fn remove(cluster: &mut Cluster, member: MemberId) -> Result<(), ChangeRefused> {
    cluster.step(A, |core, now| core.change_membership(now, Change::Remove(member)))
}

fn voters(cluster: &Cluster) -> usize {
    cluster.core(A).membership().voters().count()
}

/// A commits without a break for two periods, with B next to it and C three heartbeats away.
/// In the second period `order` is given to A at every tick.
fn commit_with_c_far_away(cluster: &mut Cluster, order: Option<Change>) {
    let (end, mut on_the_way) = (cluster.now + 2 * LEASE, VecDeque::new());
    while cluster.now < end {
        cluster.now += TICK;
        cluster.step(A, |core, now| core.renew(now, core.promised())).unwrap();
        if let Some(order) = order.clone().filter(|_| cluster.now + LEASE > end) {
            cluster.step(A, |core, now| core.change_membership(now, order)).ok();
        }
        cluster.append(A);
        cluster.round_trip(A, B);
        let now = cluster.now;
        on_the_way.push_back((now + LEASE * 3 / 20, cluster.intercept(A, C)));
        cluster.receive(C, on_the_way.pop_front_if(|(at, _)| *at <= now).unwrap_or_default().1);
        cluster.deliver(C, A);
    }
}

#[test]
fn a_distant_voter_counts_as_a_copy_under_load() {
    let mut cluster = with_three_commits(3);
    let order = Change::Remove(B);
    commit_with_c_far_away(&mut cluster, Some(order.clone()));
    assert!(order.is_made_in(&cluster.core(A).base().membership));
}

#[test]
fn a_distant_new_disk_gets_its_vote_under_load() {
    let mut cluster = with_three_commits(3);
    cluster.start_empty(C);
    cluster.fill(C);
    commit_with_c_far_away(&mut cluster, None);
    assert!(cluster.core(A).membership().is_voter(cluster.core(C).node()));
}

#[test]
fn a_new_disk_gets_no_vote_while_it_has_holes_that_no_majority_of_stores_covers() {
    let mut cluster = with_three_commits(3);
    cluster.start_empty(C);
    cluster.machine(C).log_after = Some(Position(2));
    cluster.run_for(LEASE, &[A, B, C]);
    assert!(!cluster.core(A).membership().is_voter(cluster.core(C).node()));

    flush(&mut cluster, &[A, B], 2);
    cluster.run_for(LEASE, &[A, B, C]);
    assert!(cluster.core(A).membership().is_voter(cluster.core(C).node()));
}

#[test]
fn a_removal_waits_for_stores_to_flush_what_their_logs_lack() {
    let mut cluster = with_three_commits(5);
    for member in [D, E] {
        cluster.machine(member).log_after = Some(Position(2));
    }
    cluster.run_for(LEASE / 5, &ALL);
    assert_eq!(remove(&mut cluster, B), Err(ChangeRefused::TooFewCopies));
    cluster.run_for(LEASE / 5, &ALL);
    assert_eq!(voters(&cluster), 5);

    flush(&mut cluster, &[D], 2);
    cluster.run_for(LEASE / 5, &ALL);
    assert_eq!(voters(&cluster), 4);
}

#[test]
fn a_removal_that_nobody_asks_for_any_more_lapses() {
    let mut cluster = with_three_commits(3);
    cluster.machine(C).log_after = Some(Position(2));
    cluster.run_for(LEASE / 5, &[A, B, C]);
    assert_eq!(remove(&mut cluster, B), Err(ChangeRefused::TooFewCopies));
    cluster.run_for(LEASE * 2, &[A, B, C]);
    cluster.fill(C);
    cluster.run_for(LEASE, &[A, B, C]);
    assert_eq!(voters(&cluster), 3);
}

/// D and E have whole logs and empty stores. Leave to trim those logs is on its way to them.
#[test]
fn a_log_that_may_be_trimmed_at_any_moment_is_no_copy() {
    let mut cluster = with_three_commits(5);
    flush(&mut cluster, &[A, B, C], 3);
    cluster.run_for(LEASE * 3 / 10, &[A, B, C]);
    assert_eq!(cluster.core(A).retention().flushed, Position(3));
    assert_eq!(remove(&mut cluster, B), Err(ChangeRefused::TooFewCopies));
}

/// Otherwise the stores that the removal waits for might never be seen level with the trimming.
#[test]
fn trimming_waits_for_the_stores_that_a_removal_waits_for() {
    let mut cluster = with_three_commits(5);
    flush(&mut cluster, &[A, B, C], 1);
    cluster.run_for(LEASE / 4, &ALL);
    assert_eq!(remove(&mut cluster, B), Err(ChangeRefused::TooFewCopies));
    flush(&mut cluster, &[A, B, C], 3);
    cluster.run_for(LEASE / 4, &ALL);

    flush(&mut cluster, &[D], 1);
    cluster.run_for(LEASE / 4, &ALL);
    assert_eq!(voters(&cluster), 4);
}

/// The latest commit is on A, B and C alone. Without B, and after the loss of one more, it could be
/// on one of three.
#[test]
fn a_removal_lets_the_remaining_logs_draw_level_and_holds_commits_up_only_briefly() {
    let mut cluster = with_three_commits(5);
    let latest = cluster.append(A);
    cluster.settle(&[A, B, C]);
    assert_eq!((remove(&mut cluster, B), voters(&cluster)), (Ok(()), 5));
    let next = cluster.append(A);
    cluster.settle(&[A, B, C]);
    assert_eq!(cluster.committed(), latest);

    cluster.run_for(LEASE * 3 / 20, &[A, B, C]);
    assert_eq!((cluster.committed(), voters(&cluster)), (next, 5));
    cluster.run_for(LEASE / 4, &ALL);
    assert_eq!(voters(&cluster), 4);
}

#[test]
fn a_late_acknowledgement_does_not_hide_a_hole() {
    let mut cluster = with_three_commits(3);
    cluster.append(A);
    cluster.deliver(A, C);
    let late = cluster.intercept(C, A);
    assert!(!late.is_empty());
    cluster.machine(C).log_after = Some(Position(4));
    cluster.run_for(LEASE / 5, &[A, B, C]);
    cluster.receive(A, late);
    assert_eq!(remove(&mut cluster, B), Err(ChangeRefused::TooFewCopies));
}

#[test]
fn a_store_that_has_gone_silent_is_no_copy_and_allows_no_trimming() {
    let mut cluster = with_three_commits(3);
    flush(&mut cluster, &[A, C], 3);
    cluster.run_for(LEASE / 4, &[A, B, C]);
    cluster.machine(C).store = None;
    cluster.run_for(LEASE, &[A, B, C]);
    assert_eq!(cluster.core(A).retention().flushed, Position(0));
    assert_eq!(remove(&mut cluster, B), Err(ChangeRefused::TooFewCopies));
}

#[test]
fn until_a_change_is_chosen_trimming_goes_by_the_old_voters_too() {
    let mut cluster = with_three_commits(4);
    flush(&mut cluster, &[A, B], 3);
    cluster.run_for(LEASE / 4, &[A, B, C, D]);
    for member in [B, C] {
        cluster.stall_disk(member, true);
    }
    remove(&mut cluster, D).unwrap();
    cluster.run_for(LEASE / 4, &[A, B, C, D]);
    assert_eq!(cluster.core(A).retention().flushed, Position(0));

    cluster.stall_disk(B, false);
    cluster.run_for(LEASE / 4, &[A, B, C, D]);
    assert_eq!(cluster.core(A).retention().flushed, Position(3));
}

#[test]
fn a_new_leader_allows_no_trimming_until_its_epoch_record_is_chosen() {
    let mut cluster = with_three_commits(3);
    cluster.campaign(B);
    cluster.round_trip(B, C);
    cluster.stall_disk(C, true);
    flush(&mut cluster, &[B, C], 3);
    cluster.run_for(LEASE / 4, &[B, C]);
    assert_eq!(cluster.core(B).retention().flushed, Position(0));

    cluster.stall_disk(C, false);
    cluster.run_for(LEASE / 4, &[B, C]);
    assert_eq!(cluster.core(B).retention().flushed, Position(3));
}

#[test]
fn a_follower_can_do_without_what_a_majority_of_stores_or_its_own_has_flushed() {
    let mut cluster = with_three_commits(3);
    flush(&mut cluster, &[A], 1);
    flush(&mut cluster, &[B], 2);
    cluster.run_for(LEASE / 2, &[A, B, C]);
    assert_eq!([B, C].map(|member| cluster.core(member).retention().flushed.0), [1, 1]);
    assert_eq!([B, C].map(|member| cluster.core(member).in_stores().0), [2, 1]);
}

#[test]
fn the_log_is_needed_from_where_the_slowest_member_needs_it() {
    for slowest in [A, B, C] {
        let mut cluster = with_three_commits(3);
        flush(&mut cluster, &[A, B, C], 3);
        flush(&mut cluster, &[slowest], 1);
        cluster.run_for(LEASE / 2, &[A, B, C]);
        assert_eq!(cluster.core(A).retention(), Retention { flushed: Position(3), needed: Position(1) });
    }
}

/// The rebuilding may take hours, and the disks would fill meanwhile.
#[test]
fn trimming_does_not_wait_for_a_store_that_is_being_rebuilt() {
    let mut cluster = with_three_commits(3);
    flush(&mut cluster, &[A, B], 3);
    cluster.machine(C).store = Some(StoreReport::default());
    cluster.run_for(LEASE / 2, &[A, B, C]);
    assert_eq!(remove(&mut cluster, B), Err(ChangeRefused::TooFewCopies));
    cluster.run_for(LEASE / 2, &[A, B, C]);
    assert_eq!(cluster.core(A).retention().flushed, Position(3));
}

#[test]
fn a_learner_is_removed_without_waiting_for_copies() {
    let mut cluster = with_three_commits(3);
    let add = Change::Add(D, Default::default());
    assert!(!add.is_made_in(cluster.core(A).membership()));
    cluster.step(A, |core, now| core.change_membership(now, add.clone())).unwrap();
    for member in [B, C] {
        cluster.machine(member).log_after = Some(Position(2));
    }
    cluster.run_for(LEASE / 5, &[A, B, C]);
    assert!(add.is_made_in(&cluster.core(A).base().membership));
    assert_eq!(remove(&mut cluster, D), Ok(()));
    assert!(Change::Remove(D).is_made_in(cluster.core(A).membership()));
}

#[test]
fn the_log_is_kept_for_an_archive_under_any_leader_until_that_is_released() {
    let mut cluster = with_three_commits(3);
    flush(&mut cluster, &[A, B, C], 3);
    let report = |cluster: &mut Cluster, leader, state| {
        let change = Change::Archive("/backups".into(), state);
        cluster.step(leader, |core, now| core.change_membership(now, change)).unwrap();
        cluster.run_for(LEASE / 5, &[A, B, C]);
    };
    let needed = |cluster: &Cluster| [A, B, C].map(|member| cluster.core(member).retention().needed.0);
    report(&mut cluster, A, Some(ArchiveState { archived: Some(Position(1)), ..ArchiveState::default() }));
    assert_eq!(needed(&cluster), [1; 3]);

    [A, B, C].into_iter().for_each(|member| cluster.restart(member));
    flush(&mut cluster, &[A, B, C], 3);
    cluster.elect(B, &[A, B, C]);
    cluster.run_for(LEASE / 5, &[A, B, C]);
    assert_eq!(needed(&cluster), [1; 3]);

    report(&mut cluster, B, None);
    assert_eq!(needed(&cluster), [3; 3]);
}
