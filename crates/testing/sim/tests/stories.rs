//! Short stories on a simulated cluster, each named for the promise it protects.
//! Their times are simulated, so they are exact and do not depend on the machine.

use std::time::Duration;

use synod_sim::Verdict;
use synod_sim::simulation::DiskFault::{Copied, Empty, Overwritten, RolledBack};
use synod_sim::simulation::{Fault, LEASE, Plan, World};
use synod_types::{MemberId, MemberKind, Outcome, TxnId};

const FOR_GOOD: Duration = Duration::from_secs(1000);
const AT_ONCE: Duration = Duration::ZERO;

/// A cluster that is committing, and its members with the primary first.
fn start<const N: usize>() -> Result<(World, [MemberId; N]), String> {
    let mut world = World::new(Plan::calm(N as u8));
    world.run_for(2 * LEASE)?;
    let mut members = world.members();
    members.sort_by_key(|&member| Some(member) != world.primary());
    Ok((world, members.try_into().expect("no spares")))
}

fn commits_within(world: &mut World, limit: Duration) -> Verdict {
    let before = world.oracle.base().tip.position;
    world.run_until("a commit", limit, |world| world.oracle.base().tip.position > before)
}

fn fails_over_within(world: &mut World, limit: Duration) -> Verdict {
    let old = world.oracle.base().epoch();
    world.run_until("a new primary's commit", limit, |world| world.oracle.base().tip.id.epoch > old)
}

fn stays_stopped(world: &mut World) -> Verdict {
    let before = world.oracle.base().slot;
    world.run_for(10 * LEASE)?;
    assert_eq!(world.oracle.base().slot, before, "the cluster went on");
    Ok(())
}

#[test]
fn writes_resume_within_one_period_however_the_primary_fails() -> Verdict {
    use Fault::*;
    for fault in [PowerCut(FOR_GOOD), Pause(FOR_GOOD, false), Isolate(FOR_GOOD), FreezeDatabase(FOR_GOOD)] {
        let (mut world, [primary, ..]) = start::<5>()?;
        world.inject(primary, fault)?;
        fails_over_within(&mut world, LEASE)?;
    }
    Ok(())
}

#[test]
fn a_death_that_is_seen_is_not_waited_out() -> Verdict {
    for fault in [Fault::Kill(FOR_GOOD), Fault::KillDatabase(FOR_GOOD)] {
        let (mut world, [primary, ..]) = start::<3>()?;
        world.inject(primary, fault)?;
        fails_over_within(&mut world, LEASE / 5)?;
    }
    Ok(())
}

#[test]
fn a_leader_that_can_send_but_not_hear_lets_go() -> Verdict {
    let (mut world, [a, b, c]) = start()?;
    world.inject(b, Fault::CutTo(a, FOR_GOOD))?;
    world.inject(c, Fault::CutTo(a, FOR_GOOD))?;
    fails_over_within(&mut world, LEASE)
}

/// A deaf machine gets no TCP acknowledgements either, so its connections soon stop sending.
#[test]
fn a_deaf_leader_is_replaced_in_time_though_its_release_never_arrives() -> Verdict {
    let (mut world, [a, b, c]) = start()?;
    world.inject(b, Fault::CutTo(a, FOR_GOOD))?;
    world.inject(c, Fault::CutTo(a, FOR_GOOD))?;
    world.run_for(LEASE * 2 / 5)?;
    world.inject(a, Fault::Isolate(FOR_GOOD))?;
    fails_over_within(&mut world, LEASE * 3 / 5)
}

#[test]
fn a_primary_that_wakes_after_its_lease_is_refused() -> Verdict {
    let (mut world, [a, _, _]) = start()?;
    // Its clock stands still too, so it wakes believing that its lease is live.
    world.inject(a, Fault::Isolate(5 * LEASE / 2))?;
    world.inject(a, Fault::Pause(2 * LEASE, true))?;
    world.run_until("its transactions to be refused", 4 * LEASE, |world| world.counts.refused > 0)
}

#[test]
fn neither_a_stall_nor_a_half_cut_follower_deposes_the_primary() -> Verdict {
    let (mut world, [a, b, c]) = start()?;
    let epoch = world.oracle.base().epoch();
    for member in [a, b, c] {
        world.inject(member, Fault::Pause(LEASE * 3 / 10, false))?;
        world.run_for(LEASE)?;
    }
    world.inject(a, Fault::CutTo(c, 5 * LEASE))?;
    world.run_for(7 * LEASE)?;
    commits_within(&mut world, LEASE)?;
    assert_eq!(world.oracle.base().epoch(), epoch);
    Ok(())
}

/// The followers must hear of the renewal between the two stalls, or they count them as one.
#[test]
fn a_stall_of_the_store_and_then_of_its_log_node_is_survived() -> Verdict {
    for phase in 0..20 {
        let (mut world, [a, _, _]) = start()?;
        let epoch = world.oracle.base().epoch();
        world.run_for(LEASE * phase / 200)?;
        world.inject(a, Fault::FreezeDatabase(LEASE * 3 / 10))?;
        world.run_for(LEASE * 36 / 100)?;
        world.inject(a, Fault::Pause(LEASE * 3 / 10, false))?;
        world.run_for(2 * LEASE)?;
        assert_eq!(world.oracle.base().epoch(), epoch, "phase {phase}");
    }
    Ok(())
}

#[test]
fn a_switchover_goes_to_the_member_named() -> Verdict {
    let (mut world, [a, .., e]) = start::<5>()?;
    world.inject(a, Fault::Switchover(e))?;
    fails_over_within(&mut world, LEASE / 10)?;
    assert_eq!(world.primary(), Some(e));
    Ok(())
}

/// Commits that only A and B hold; then A is down, and B is back with a disk that lacks them.
fn lose_the_second_copy(loss: Fault) -> Verdict {
    let (mut world, [a, b, c]) = start()?;
    world.inject(c, Fault::Isolate(LEASE))?;
    world.inject(b, Fault::BackUp)?;
    world.run_for(LEASE / 2)?;
    world.inject(a, Fault::PowerCut(FOR_GOOD))?;
    world.inject(b, loss)?;
    stays_stopped(&mut world)?;

    world.heal(&[a, b, c]);
    world.run_until("B to vote again", 5 * LEASE, World::everyone_votes)?;
    commits_within(&mut world, 5 * LEASE)
}

#[test]
fn the_cluster_waits_for_the_last_copy_of_a_commit() -> Verdict {
    for disk in [Empty, Copied, Overwritten, RolledBack] {
        lose_the_second_copy(Fault::LoseDisk(disk, AT_ONCE))?;
        lose_the_second_copy(Fault::SwapDisk(disk, AT_ONCE))?;
    }
    Ok(())
}

/// B's first machine still has a receipt that fits the backup, however often B is restarted there.
#[test]
fn a_machine_cannot_vouch_for_a_disk_that_was_used_elsewhere_and_rolled_back() -> Verdict {
    let (mut world, [a, b, c]) = start()?;
    world.inject(b, Fault::Move(AT_ONCE))?;
    world.run_until("B's survey", LEASE, |world| world.core(b).is_some_and(|b| b.awaited().is_none()))?;
    world.inject(c, Fault::Isolate(3 * LEASE))?;
    world.run_for(LEASE)?;
    world.inject(a, Fault::PowerCut(FOR_GOOD))?;
    world.inject(b, Fault::LoseDisk(RolledBack, AT_ONCE))?;
    for _ in 0..3 {
        world.run_for(LEASE / 10)?;
        assert_eq!(world.core(b).expect("it runs").awaited(), None, "the receipt fits");
        world.inject(b, Fault::Kill(AT_ONCE))?;
    }
    stays_stopped(&mut world)?;
    assert_eq!(world.counts.old_disks_exposed, 1);

    world.heal(&[a, b, c]);
    world.run_until("B to vote again", 5 * LEASE, World::everyone_votes)
}

/// The backup has the identity that later got the vote, and knows of no members to ask.
#[test]
fn a_disk_that_goes_back_to_before_it_caught_up_does_not_vote() -> Verdict {
    let (mut world, [_, b, _]) = start()?;
    world.inject(b, Fault::Isolate(LEASE))?;
    world.inject(b, Fault::LoseDisk(Empty, AT_ONCE))?;
    world.run_for(LEASE / 2)?;
    world.inject(b, Fault::BackUp)?;
    world.run_until("B to vote", 5 * LEASE, World::everyone_votes)?;
    world.inject(b, Fault::Isolate(2 * LEASE))?;
    world.inject(b, Fault::LoseDisk(RolledBack, AT_ONCE))?;
    world.run_for(LEASE)?;
    assert!(world.core(b).expect("it runs").awaited().is_some());
    world.run_until("B to vote again", 5 * LEASE, World::everyone_votes)
}

#[test]
fn disks_that_all_go_back_under_running_machines_stop_the_cluster() -> Verdict {
    for disk in [Overwritten, RolledBack] {
        let (mut world, members) = start::<3>()?;
        members.iter().try_for_each(|&member| world.inject(member, Fault::BackUp))?;
        world.run_for(LEASE / 2)?;
        members.iter().try_for_each(|&member| world.inject(member, Fault::SwapDisk(disk, AT_ONCE)))?;
        stays_stopped(&mut world)?;
    }
    Ok(())
}

#[test]
fn with_a_member_down_a_restart_costs_a_moment_and_a_reboot_waits_for_that_member() -> Verdict {
    let (mut world, [a, b, c]) = start()?;
    world.inject(c, Fault::PowerCut(FOR_GOOD))?;
    world.inject(a, Fault::Kill(AT_ONCE))?;
    world.inject(b, Fault::Kill(AT_ONCE))?;
    fails_over_within(&mut world, LEASE)?;

    world.inject(b, Fault::PowerCut(AT_ONCE))?;
    world.run_for(LEASE)?;
    // Restarting it is no way round the wait.
    world.inject(b, Fault::Kill(AT_ONCE))?;
    stays_stopped(&mut world)?;
    assert_eq!(world.core(b).expect("it runs").awaited(), Some(vec![c]));
    world.heal(&[a, b, c]);
    fails_over_within(&mut world, 2 * LEASE)
}

#[test]
fn five_members_go_on_with_one_down_and_one_rebooted() -> Verdict {
    let (mut world, [a, b, ..]) = start::<5>()?;
    world.inject(a, Fault::PowerCut(FOR_GOOD))?;
    world.inject(b, Fault::PowerCut(AT_ONCE))?;
    fails_over_within(&mut world, LEASE)?;
    world.run_for(LEASE / 2)?;
    assert_eq!(world.core(b).expect("it runs").awaited(), None);
    Ok(())
}

#[test]
fn a_cluster_comes_back_by_itself_after_a_power_cut_everywhere() -> Verdict {
    let (mut world, members) = start::<5>()?;
    members.iter().try_for_each(|&member| world.inject(member, Fault::PowerCut(AT_ONCE)))?;
    fails_over_within(&mut world, LEASE)
}

/// Two of five is a minority. Neither may take the other's word for what it has forgotten.
#[test]
fn two_disks_that_go_back_together_do_not_vouch_for_each_other() -> Verdict {
    let (mut world, [a, b, c, d, e]) = start()?;
    for (behind, forgetful) in [(d, b), (e, c)] {
        world.inject(behind, Fault::Isolate(LEASE))?;
        world.inject(forgetful, Fault::BackUp)?;
    }
    world.run_for(LEASE / 2)?;
    world.inject(a, Fault::PowerCut(FOR_GOOD))?;
    world.inject(b, Fault::LoseDisk(RolledBack, AT_ONCE))?;
    world.inject(c, Fault::LoseDisk(RolledBack, AT_ONCE))?;
    stays_stopped(&mut world)?;

    world.heal(&[a, b, c, d, e]);
    world.run_until("B and C to vote again", 5 * LEASE, World::everyone_votes)
}

#[test]
fn a_rollback_is_exposed_by_a_member_that_only_heard_of_it() -> Verdict {
    let (mut world, [a, b, c]) = start()?;
    world.inject(b, Fault::BackUp)?;
    world.run_for(LEASE / 2)?;
    world.inject(a, Fault::PowerCut(FOR_GOOD))?;
    world.inject(b, Fault::LoseDisk(RolledBack, AT_ONCE))?;
    world.run_for(LEASE / 10)?;
    stays_stopped(&mut world)?;
    assert_eq!(world.counts.old_disks_exposed, 1);

    world.heal(&[a, b, c]);
    world.run_until("B to vote again", 5 * LEASE, World::everyone_votes)
}

#[test]
fn a_reboot_does_not_wait_for_a_disk_that_is_gone() -> Verdict {
    let (mut world, [a, b, _]) = start()?;
    world.inject(a, Fault::PowerCut(AT_ONCE))?;
    world.inject(b, Fault::LoseDisk(Empty, AT_ONCE))?;
    fails_over_within(&mut world, 5 * LEASE)?;
    world.run_until("B to vote again", 5 * LEASE, World::everyone_votes)
}

#[test]
fn the_cluster_grows_and_shrinks_though_its_primary_dies_midway() -> Verdict {
    let mut world = World::new(Plan::calm(3).with_spares(2));
    world.run_for(2 * LEASE)?;
    for (number, voters) in [(4, 4), (5, 5), (4, 4), (5, 3)] {
        while world.oracle.base().membership.voters().count() != voters {
            let primary = world.primary().expect("a primary");
            world.inject(primary, Fault::Toggle(MemberId::new(number)))?;
            world.run_for(LEASE / 1000)?;
            world.inject(primary, Fault::PowerCut(LEASE))?;
            world.run_for(3 * LEASE)?;
            assert!(world.now < 100 * LEASE, "no progress");
        }
    }
    commits_within(&mut world, LEASE)
}

#[test]
fn a_cluster_that_is_founded_with_rows_settles_ids_though_a_founder_never_starts() -> Verdict {
    let mut world = World::new(Plan::calm(3).inheriting(500));
    world.run_for(AT_ONCE)?;
    world.inject(MemberId::new(3), Fault::PowerCut(FOR_GOOD))?;
    commits_within(&mut world, 5 * LEASE)?;
    let primary = world.primary().expect("it commits");
    let never_used = TxnId { number: u64::MAX, ..world.oracle.base().tip.id };
    world.inject(primary, Fault::Kill(LEASE / 10))?;
    fails_over_within(&mut world, 5 * LEASE)?;
    world.run_for(3 * LEASE)?;
    assert_eq!(world.look_up(primary, never_used)?, Outcome::Aborted);
    Ok(())
}

/// Only one store is left, so no change of voters has the usual number of copies.
#[test]
fn three_stores_and_two_log_only_members_mend_the_loss_of_two_stores_and_their_logs() -> Verdict {
    use MemberKind::{Full, LogOnly};
    let mut world = World::new(Plan::calm(5).laid_out(&[Full, Full, Full, LogOnly, LogOnly]));
    world.run_for(2 * LEASE)?;
    for member in [1, 2].map(MemberId::new) {
        world.inject(member, Fault::LoseStore(LEASE))?;
        world.inject(member, Fault::LoseDisk(Empty, LEASE))?;
    }
    world.run_until("both to vote again", 20 * LEASE, |world| world.counts.votes_given == 2)?;
    commits_within(&mut world, LEASE)
}

#[test]
fn standbys_make_no_majority_and_are_not_missed() -> Verdict {
    use MemberKind::{Full, Standby};
    let mut world = World::new(Plan::calm(4).laid_out(&[Full, Full, Standby, Standby]));
    world.run_for(2 * LEASE)?;
    world.inject(MemberId::new(1), Fault::PowerCut(12 * LEASE))?;
    world.run_for(LEASE)?;
    stays_stopped(&mut world)?;
    // The survey of an even number of voters waits for learners, but not for standbys.
    [3, 4].into_iter().try_for_each(|id| world.inject(MemberId::new(id), Fault::PowerCut(FOR_GOOD)))?;
    commits_within(&mut world, 5 * LEASE)
}
