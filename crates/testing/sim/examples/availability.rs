//! How long a cluster takes no writes when its members restart: `availability [SEEDS]`.
//!
//! Each seed is five simulated minutes. Now and then one machine is away for a minute, as for a
//! repair. Meanwhile the others restart, one at a time. The rates are far above real ones, so
//! the figures only compare one design with another. See `journal/old-disks.md`.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use synod_sim::simulation::{Fault, Plan, World};

const STEP: Duration = Duration::from_millis(100);
const STEPS: u32 = 3000;
const AWAY: Duration = Duration::from_secs(60);
const RESTART: Duration = Duration::from_secs(1);

/// The number of steps in which nothing was committed.
fn stalls(seed: u64, members: u8, most_away: usize, reboots: f64) -> Result<u32, String> {
    let (mut world, mut random) = (World::new(Plan::calm(members)), SmallRng::seed_from_u64(seed));
    world.run_for(2 * RESTART)?;
    let (mut away, mut stalls) = (Vec::new(), 0);
    for step in 0..STEPS {
        away.retain(|&(_, until)| until > world.now);
        if step % 100 == 0 {
            let mut present = world.members();
            present.retain(|member| away.iter().all(|(other, _)| other != member));
            let member = *present.choose(&mut random).expect("a majority is present");
            let (leaves, reboots) = (random.random_bool(0.1), random.random_bool(reboots));
            if leaves && away.len() < most_away {
                away.push((member, world.now + AWAY));
                world.inject(member, Fault::PowerCut(AWAY))?;
            } else {
                world
                    .inject(member, if reboots { Fault::PowerCut(RESTART) } else { Fault::Kill(RESTART) })?;
            }
        }
        let before = world.oracle.base().tip.position;
        world.run_for(STEP)?;
        stalls += u32::from(world.oracle.base().tip.position == before);
    }
    Ok(stalls)
}

fn main() -> Result<(), String> {
    let seeds = std::env::args().nth(1).map_or(Ok(100), |text| text.parse().map_err(|_| "bad SEEDS"))?;
    println!("members  most away  reboots among restarts  time without writes");
    for (members, most_away) in [(3, 0), (3, 1), (5, 1), (5, 2)] {
        for reboots in [0.0, 0.2, 1.0] {
            let stalled = (0..seeds).map(|seed| stalls(seed, members, most_away, reboots));
            let share = f64::from(stalled.sum::<Result<u32, _>>()?) / f64::from(STEPS) / seeds as f64;
            println!("{members:7}  {most_away:9}  {:21.0}%  {:18.2}%", 100.0 * reboots, 100.0 * share);
        }
    }
    Ok(())
}
