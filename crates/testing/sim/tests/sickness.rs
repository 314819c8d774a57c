//! Stories of members that are alive and slow, and of an operator's wishes, on 3 members and on 5.
//! Their times are simulated, so they are exact and do not depend on the machine.

use std::time::Duration;

use synod_paxos::Change;
use synod_sim::Verdict;
use synod_sim::simulation::Sickness::{self, *};
use synod_sim::simulation::{Fault, LEASE, Plan, World};
use synod_types::{MemberId, Preference, Symptom};

const FOR_GOOD: Duration = Duration::from_secs(10_000);
const SLOW_SYNC: Duration = Duration::from_millis(400);

const SICKNESSES: [(Sickness, Symptom); 6] = [
    (Delay(Duration::from_millis(200)), Symptom::Network),
    (Delay(Duration::from_millis(350)), Symptom::Network),
    (ThinLink(12_000), Symptom::Network),
    (Starved, Symptom::Cpu),
    (SlowLogDisk(SLOW_SYNC), Symptom::LogDisk),
    (SlowStoreDisk(SLOW_SYNC), Symptom::StoreDisk),
];

/// Plays a story on a cluster of each size that is committing. It gets the members, the primary first.
fn play(story: impl Fn(&mut World, &[MemberId]) -> Verdict) -> Verdict {
    [3, 5].into_iter().try_for_each(|size| {
        let mut world = World::new(Plan::calm(size));
        world.run_for(2 * LEASE)?;
        let mut members = world.members();
        members.sort_by_key(|&member| Some(member) != world.primary());
        story(&mut world, &members).map_err(|why| format!("with {size} members: {why}"))
    })
}

fn with_each_sickness(story: impl Fn(&mut World, &[MemberId], Sickness, Symptom) -> Verdict) -> Verdict {
    SICKNESSES.into_iter().try_for_each(|(sickness, symptom)| {
        play(|world, members| story(world, members, sickness, symptom))
            .map_err(|why| format!("{sickness:?} {why}"))
    })
}

/// Waits for a new primary's first commit, and says who that is.
fn next_primary(world: &mut World, limit: Duration) -> Result<MemberId, String> {
    let old = world.oracle.base().epoch();
    world.run_until("a new primary's commit", limit, |world| world.oracle.base().tip.id.epoch > old)?;
    Ok(world.primary().expect("it has committed"))
}

fn keeps_its_primary(world: &mut World, periods: u32) -> Verdict {
    let began = world.now;
    let before = world.oracle.base().epoch();
    while world.now < began + periods * LEASE {
        world.run_for(LEASE / 10)?;
        if world.oracle.base().epoch() != before {
            return Err(format!("the primary changed after {:?}: {:?}", world.now - began, world.counts));
        }
    }
    Ok(())
}

fn sick_members(world: &World) -> Vec<(MemberId, Symptom)> {
    world.primary().and_then(|primary| world.core(primary)).expect("there is a primary").sick_members().into()
}

fn order(world: &mut World, change: Change) -> Verdict {
    world.order(change.clone())?;
    world.run_until("the change", LEASE, |world| change.is_made_in(&world.oracle.base().membership))
}

#[test]
fn a_sick_primary_hands_over_and_is_named_for_as_long_as_it_is_sick() -> Verdict {
    with_each_sickness(|world, members, sickness, symptom| {
        let began = world.now;
        world.sicken(members[0], sickness, FOR_GOOD);
        assert_ne!(next_primary(world, 3 * LEASE)?, members[0]);
        println!("{sickness:?}, {} members: {:?}", members.len(), world.now - began);
        keeps_its_primary(world, 2)?;
        assert_eq!((world.counts.handovers, sick_members(world)), (1, vec![(members[0], symptom)]));
        // This simulator's thin link limits only what a member sends, and a follower sends little.
        if !matches!(sickness, ThinLink(_)) {
            keeps_its_primary(world, 30)?;
            assert_eq!(sick_members(world).iter().map(|it| it.0).collect::<Vec<_>>(), [members[0]]);
        }
        Ok(())
    })
}

/// On a link that loses packets, TCP backs off for a second or two now and then. An alert needs an unbroken stretch.
#[test]
fn a_sick_member_stays_named_through_a_short_silence_and_is_down_after_a_long_one() -> Verdict {
    play(|world, members| {
        world.sicken(members[0], Delay(LEASE / 5), FOR_GOOD);
        next_primary(world, 3 * LEASE)?;
        keeps_its_primary(world, 1)?;
        world.inject(members[0], Fault::Isolate(FOR_GOOD))?;
        keeps_its_primary(world, 2)?;
        assert_eq!(sick_members(world), [(members[0], Symptom::Network)]);
        keeps_its_primary(world, 2)?;
        assert_eq!(sick_members(world), []);
        Ok(())
    })
}

#[test]
fn nothing_happens_when_everybody_is_as_sick() -> Verdict {
    with_each_sickness(|world, members, sickness, _| {
        // A round trip of two such delays is longer than a leader goes on without a majority.
        if sickness == Delay(Duration::from_millis(350)) {
            return Ok(());
        }
        members.iter().for_each(|&member| world.sicken(member, sickness, FOR_GOOD));
        keeps_its_primary(world, 30)
    })
}

/// In the end one slice takes longer to arrive than a leader waits on a link that seems dead.
#[test]
fn a_network_that_is_congested_for_everybody_causes_no_failover() -> Verdict {
    play(|world, members| {
        [(4000, 3), (1500, 10), (700, 20)].into_iter().try_for_each(|(rate, periods)| {
            members.iter().for_each(|&member| world.sicken(member, ThinLink(rate), FOR_GOOD));
            keeps_its_primary(world, periods)
        })
    })
}

/// The very first slow slice takes longer than a leader waits on a link that seems dead.
#[test]
fn a_network_that_is_suddenly_congested_for_everybody_causes_no_failover() -> Verdict {
    play(|world, members| {
        let before = world.counts.candidacies;
        members.iter().for_each(|&member| world.sicken(member, ThinLink(700), FOR_GOOD));
        keeps_its_primary(world, 10)?;
        assert_eq!(world.counts.candidacies, before);
        Ok(())
    })
}

#[test]
fn a_primary_whose_entries_stop_arriving_is_replaced_within_a_period_and_named() -> Verdict {
    play(|world, members| {
        let began = world.now;
        world.sicken(members[0], ThinLink(1), FOR_GOOD);
        assert_ne!(next_primary(world, LEASE)?, members[0]);
        println!("{} members: {:?}", members.len(), world.now - began);
        keeps_its_primary(world, 2)?;
        assert_eq!(sick_members(world), [(members[0], Symptom::Network)]);
        Ok(())
    })
}

/// Its store may release the lease before the next heartbeat, and the election must know whom to avoid.
#[test]
fn a_sick_primary_names_itself_as_soon_as_it_begins_to_hand_over() -> Verdict {
    play(|world, members| {
        world.sicken(members[0], ThinLink(12_000), FOR_GOOD);
        world.run_until("a handover", 3 * LEASE, |world| world.counts.handovers > 0)?;
        assert!(sick_members(world).contains(&(members[0], Symptom::Network)));
        Ok(())
    })
}

/// The old primary has the highest log, and its promise comes before those of the other voters.
#[test]
fn a_successor_does_not_fetch_over_the_link_that_made_the_primary_sick() -> Verdict {
    play(|world, members| {
        let (before, slow) = (world.counts.candidacies, SlowLogDisk(Duration::from_millis(10)));
        members[2..].iter().for_each(|&member| world.sicken(member, slow, FOR_GOOD));
        world.sicken(members[0], ThinLink(1), FOR_GOOD);
        next_primary(world, LEASE)?;
        assert_eq!(world.counts.candidacies - before, 1);
        Ok(())
    })
}

/// On such a link TCP now and then backs off for longer than a follower counts as live.
#[test]
fn a_primary_that_loses_packets_hands_over_though_its_followers_fall_silent_by_turns() -> Verdict {
    play(|world, members| {
        world.sicken(members[0], Lossy, FOR_GOOD);
        let halves: Vec<_> = members[1..].chunks(members.len() / 2).collect();
        for half in halves.iter().cycle().take(3) {
            half.iter().try_for_each(|&to| world.inject(members[0], Fault::CutTo(to, LEASE * 11 / 20)))?;
            world.run_for(LEASE * 9 / 10)?;
        }
        assert_ne!(world.primary(), Some(members[0]));
        assert_eq!(world.counts.handovers, 1);
        Ok(())
    })
}

/// The first rehearsal begins long before the primary can be called sick.
#[test]
fn a_primary_that_is_slow_at_times_hands_over_once_it_is_slow_all_the_time() -> Verdict {
    play(|world, members| {
        for _ in 0..5 {
            world.sicken(members[0], Delay(LEASE / 10), LEASE * 7 / 20);
            keeps_its_primary(world, 1)?;
        }
        world.sicken(members[0], Delay(LEASE / 5), FOR_GOOD);
        assert_ne!(next_primary(world, 3 * LEASE)?, members[0]);
        Ok(())
    })
}

#[test]
fn a_primary_that_cannot_hear_one_follower_hands_over_to_a_member_that_can() -> Verdict {
    play(|world, members| {
        world.inject(members[1], Fault::CutTo(members[0], FOR_GOOD))?;
        assert!(members[2..].contains(&next_primary(world, 3 * LEASE)?));
        keeps_its_primary(world, 2)?;
        assert_eq!(sick_members(world), [(members[0], Symptom::Network)]);
        keeps_its_primary(world, 30)
    })
}

/// One such follower would be to blame itself.
#[test]
fn a_primary_that_two_of_four_followers_cannot_hear_hands_over() -> Verdict {
    let mut world = World::new(Plan::calm(5));
    world.run_for(2 * LEASE)?;
    let primary = world.primary().expect("there is a primary");
    for member in world.members().into_iter().filter(|&member| member != primary).take(2) {
        world.inject(primary, Fault::CutTo(member, FOR_GOOD))?;
    }
    assert_ne!(next_primary(&mut world, 3 * LEASE)?, primary);
    Ok(())
}

#[test]
fn a_primary_that_cannot_hear_one_follower_does_not_hand_over_to_a_barred_member() -> Verdict {
    play(|world, members| {
        members[2..]
            .iter()
            .try_for_each(|&member| order(world, Change::Prefer(member, Preference::Barred)))?;
        world.inject(members[1], Fault::CutTo(members[0], FOR_GOOD))?;
        keeps_its_primary(world, 10)
    })
}

#[test]
fn a_partition_that_heals_last_on_the_link_to_the_primary_causes_no_failover() -> Verdict {
    play(|world, members| {
        world.inject(members[1], Fault::Isolate(5 * LEASE))?;
        world.inject(members[1], Fault::CutTo(members[0], 6 * LEASE))?;
        keeps_its_primary(world, 10)
    })
}

/// The followers that it hears are no majority, and the other one cannot say that it is well.
#[test]
fn a_sick_primary_hands_over_though_its_messages_do_not_reach_one_follower() -> Verdict {
    play(|world, members| {
        for &member in &members[1..=members.len() / 2] {
            world.inject(members[0], Fault::CutTo(member, FOR_GOOD))?;
        }
        world.sicken(members[0], SlowLogDisk(SLOW_SYNC), FOR_GOOD);
        assert_ne!(next_primary(world, 3 * LEASE)?, members[0]);
        Ok(())
    })
}

/// A known issue. The link may be cut at any moment before the handover.
#[test]
#[should_panic(expected = "the primary changed")]
fn a_follower_that_cannot_hear_a_sick_primary_causes_no_second_handover() {
    for tenths in 0..16 {
        let story = |world: &mut World, members: &[MemberId]| {
            world.sicken(members[0], Delay(Duration::from_millis(350)), FOR_GOOD);
            world.run_for(tenths * LEASE / 10)?;
            if world.primary() != Some(members[0]) {
                return Ok(());
            }
            world.inject(members[0], Fault::CutTo(members[1], FOR_GOOD))?;
            next_primary(world, 10 * LEASE)?;
            keeps_its_primary(world, 6)
        };
        play(story).unwrap();
    }
}

/// It is back before its lease has run out at the others.
#[test]
fn a_primary_that_reboots_quickly_does_not_take_the_lease_again() -> Verdict {
    play(|world, members| {
        world.inject(members[0], Fault::PowerCut(LEASE / 10))?;
        assert_ne!(next_primary(world, LEASE)?, members[0]);
        Ok(())
    })
}

#[test]
fn a_primary_that_waits_for_its_store_and_its_network_by_turns_hands_over() -> Verdict {
    play(|world, members| {
        for _ in 0..3 {
            world.inject(members[0], Fault::FreezeDatabase(LEASE * 3 / 10))?;
            world.run_for(LEASE / 2)?;
            world.sicken(members[0], Delay(LEASE / 10), LEASE / 4);
            world.run_for(LEASE / 2)?;
        }
        assert_ne!(world.primary(), Some(members[0]));
        assert_eq!(world.counts.handovers, 1);
        Ok(())
    })
}

#[test]
fn nothing_happens_when_no_healthy_majority_would_remain() -> Verdict {
    with_each_sickness(|world, members, sickness, _| {
        for &member in &members[1..=members.len() / 2] {
            world.inject(member, Fault::Kill(FOR_GOOD))?;
        }
        world.sicken(members[0], sickness, FOR_GOOD);
        keeps_its_primary(world, 30)
    })
}

#[test]
fn a_sick_follower_causes_no_failover_and_is_passed_over_in_one() -> Verdict {
    with_each_sickness(|world, members, sickness, _| {
        // It would be the successor, since it has the lowest number. It is preferred on top of that.
        world.sicken(members[1], sickness, FOR_GOOD);
        keeps_its_primary(world, 3)?;
        if !matches!(sickness, ThinLink(_)) {
            order(world, Change::Prefer(members[1], Preference::Preferred))?;
            keeps_its_primary(world, 20)?;
            world.inject(members[0], Fault::Kill(FOR_GOOD))?;
            assert_ne!(next_primary(world, 4 * LEASE)?, members[1]);
        }
        Ok(())
    })
}

/// The first is on probation, but is well, and so is part of the majority that would do better than the second.
#[test]
fn a_second_primary_that_falls_sick_of_something_else_hands_over_too() -> Verdict {
    let (slow_store, delay) = (SlowStoreDisk(SLOW_SYNC), Delay(LEASE / 5));
    let cases = [(slow_store, delay, 3), (delay, Starved, 3), (delay, ThinLink(1), 1)];
    cases.into_iter().try_for_each(|(first, second, periods)| {
        play(|world, members| {
            world.sicken(members[0], first, 3 * LEASE);
            let successor = next_primary(world, 3 * LEASE)?;
            keeps_its_primary(world, 5)?;
            world.sicken(successor, second, FOR_GOOD);
            assert!(![members[0], successor].contains(&next_primary(world, periods * LEASE)?));
            Ok(())
        })
    })
}

/// The follower is not named, since a sick primary spoils the comparison. It would do better than the primary, too.
#[test]
fn a_sick_primary_hands_over_to_a_healthy_member_and_not_to_one_that_is_less_sick() -> Verdict {
    [Delay(Duration::from_millis(350)), SlowLogDisk(SLOW_SYNC)].into_iter().try_for_each(|sickness| {
        play(|world, members| {
            world.sicken(members[0], sickness, FOR_GOOD);
            world.sicken(members[1], SlowStoreDisk(SLOW_SYNC), FOR_GOOD);
            assert!(members[2..].contains(&next_primary(world, 3 * LEASE)?));
            Ok(())
        })
    })
}

#[test]
fn a_failover_waits_for_a_slow_disk_only_if_it_must_and_takes_one_election() -> Verdict {
    play(|world, members| {
        world.sicken(members[1], SlowLogDisk(SLOW_SYNC), FOR_GOOD);
        world.run_for(3 * LEASE)?;
        let before = world.counts.candidacies;
        world.inject(members[0], Fault::Kill(FOR_GOOD))?;
        // The sync under way, the promise, the epoch record and the first commit.
        next_primary(world, LEASE / 5 + if members.len() == 3 { 4 * SLOW_SYNC } else { Duration::ZERO })?;
        assert_eq!(world.counts.candidacies - before, 1);
        Ok(())
    })
}

#[test]
fn a_store_that_does_not_hand_over_loses_the_lease_though_it_renews() -> Verdict {
    play(|world, members| {
        world.ignores_handovers = true;
        world.sicken(members[0], SlowStoreDisk(SLOW_SYNC), FOR_GOOD);
        assert_ne!(next_primary(world, 3 * LEASE)?, members[0]);
        Ok(())
    })
}

#[test]
fn a_sickness_that_follows_the_primary_moves_it_ever_more_rarely() -> Verdict {
    play(|world, members| {
        let mut handovers = Vec::new();
        for _ in 0..2 {
            let before = world.counts.handovers;
            for _ in 0..300 {
                let primary = world.primary().expect("there is always one");
                world.sicken(primary, SlowStoreDisk(SLOW_SYNC), LEASE / 2);
                world.run_for(LEASE / 2)?;
            }
            handovers.push(world.counts.handovers - before);
        }
        println!("{} members: {handovers:?} handovers in each 150 periods", members.len());
        assert!(handovers[0] <= 10 && handovers[1] < handovers[0], "{handovers:?}");
        Ok(())
    })
}

#[test]
fn a_preferred_member_takes_over_and_takes_over_again_after_a_restart() -> Verdict {
    play(|world, members| {
        let preferred = members[2];
        order(world, Change::Prefer(preferred, Preference::Preferred))?;
        assert_eq!(next_primary(world, 6 * LEASE)?, preferred);
        keeps_its_primary(world, 20)?;
        world.inject(preferred, Fault::Kill(2 * LEASE))?;
        assert_ne!(next_primary(world, LEASE)?, preferred);
        keeps_its_primary(world, 5)?;
        assert_eq!(next_primary(world, 5 * LEASE)?, preferred);
        Ok(())
    })
}

/// Its store is well as a replica, and dies of a primary's load, as with too little memory.
#[test]
fn a_preferred_member_that_fails_whenever_it_leads_is_tried_ever_more_rarely() -> Verdict {
    play(|world, members| {
        let preferred = members[2];
        order(world, Change::Prefer(preferred, Preference::Preferred))?;
        let mut handovers = Vec::new();
        for _ in 0..2 {
            let before = world.counts.handovers;
            for _ in 0..300 {
                world.run_for(LEASE / 2)?;
                if world.primary() == Some(preferred) {
                    world.inject(preferred, Fault::Kill(LEASE))?;
                }
            }
            handovers.push(world.counts.handovers - before);
        }
        println!("{} members: {handovers:?} handovers in each 150 periods", members.len());
        assert!(handovers[0] <= 10 && handovers[1] < handovers[0], "{handovers:?}");
        Ok(())
    })
}

#[test]
fn a_barred_member_is_the_primary_only_while_nobody_else_can_be() -> Verdict {
    play(|world, members| {
        let (&allowed, barred) = members.split_last().expect("there are members");
        barred
            .iter()
            .rev()
            .try_for_each(|&member| order(world, Change::Prefer(member, Preference::Barred)))?;
        assert_eq!(next_primary(world, 6 * LEASE)?, allowed);
        world.inject(allowed, Fault::PowerCut(10 * LEASE))?;
        assert_ne!(next_primary(world, LEASE)?, allowed);
        keeps_its_primary(world, 10)?;
        assert_eq!(next_primary(world, 10 * LEASE)?, allowed);
        Ok(())
    })
}

#[test]
fn draining_bars_a_member_and_leaves_its_preference_for_afterwards() -> Verdict {
    play(|world, members| {
        order(world, Change::Prefer(members[0], Preference::Preferred))?;
        order(world, Change::Drain(members[0], true))?;
        assert_ne!(next_primary(world, 6 * LEASE)?, members[0]);
        keeps_its_primary(world, 20)?;
        order(world, Change::Drain(members[0], false))?;
        assert_eq!(next_primary(world, LEASE)?, members[0]);
        Ok(())
    })
}
