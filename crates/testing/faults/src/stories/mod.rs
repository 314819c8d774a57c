//! Faults with one known right answer, for the promises that the seeded runs do not put to the test.
//!
//! The cluster runs as a user's would: `synod up` starts it and brings back what was killed, with no shim and no
//! supervisor. `synod load` pays throughout. [`faults`] has the stories with one or two clients, and [`races`] those
//! with many. In the control the faults are left out, and every check that rests on one must fail.

mod client;
mod faults;
mod positions;
mod races;
mod record;
mod stage;

use std::fs::{self, File};
use std::path::Path;
use std::process::Child;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use synod_cluster::{Setup, wait_until};

use self::client::ROUTER;
use self::stage::Stage;
use crate::trial::prepare_folder;

const LOAD: &str = "load --router --quiet --rate 2000 --connections 32 --accounts 10000 --duration 1h";
/// How long the load gets to read its payments back.
const LOAD_PATIENCE: Duration = Duration::from_secs(120);

/// A story that can be played again and again while the load runs.
#[derive(Clone, Copy)]
pub struct Story {
    /// As it is given on the command line.
    pub name: &'static str,
    play: fn(&Stage, &mut StdRng) -> Result<()>,
}

/// The stories with one or two clients.
pub const STORIES: [Story; 6] = [
    Story { name: "majority-frozen", play: faults::majority_frozen },
    Story { name: "primary-frozen", play: faults::primary_frozen },
    Story { name: "lookup-before-commit", play: faults::lookup_before_commit },
    Story { name: "largest-transaction-killed", play: faults::largest_transaction_killed },
    Story { name: "schema-change-killed", play: faults::schema_change_killed },
    Story { name: "started-at-once", play: faults::started_at_once },
];

/// The stories in which many clients race a fault.
pub const RACES: [Story; 4] = [
    Story { name: "commit-then-read", play: races::commit_then_read },
    Story { name: "commits-interrupted", play: races::commits_interrupted },
    Story { name: "range-refunds", play: races::range_refunds },
    Story { name: "certificates-replaced", play: races::certificates_replaced },
];

/// What to play.
pub struct Programme {
    /// Each is played once a round, in an order that the seed draws.
    pub stories: Vec<Story>,
    /// How many rounds.
    pub rounds: usize,
    /// Also draws the victims and the moments.
    pub seed: u64,
    /// Leaves the faults out, as a control.
    pub harmless: bool,
}

/// Plays a programme on a new cluster in `dir`, prints the verdicts, and says whether they are as they should be.
pub fn play(programme: &Programme, setup: Setup, dir: &Path) -> Result<bool> {
    prepare_folder(dir)?;
    let dir = dir.canonicalize()?;
    let stage = Stage::create(setup, &dir, programme.harmless)?;
    let finished = play_watched(&stage, programme, &dir);
    let passed = stage.record.conclude(programme.harmless);
    println!("{} faults. The record is in {}", stage.faults(), dir.display());
    drop(stage);
    finished?;
    if passed {
        fs::remove_dir_all(dir.join("cluster"))?;
    }
    Ok(passed)
}

fn play_watched(stage: &Stage, programme: &Programme, dir: &Path) -> Result<()> {
    let (mut rng, stopped) = (StdRng::seed_from_u64(programme.seed), &AtomicBool::new(false));
    stage.must(&["up"])?;
    stage.client(ROUTER)?.value("CREATE TABLE marks (id BIGINT PRIMARY KEY)")?;
    stage.client(ROUTER)?.value("CREATE TABLE holds (id BIGINT PRIMARY KEY, amount INT)")?;
    std::thread::scope(|scope| {
        let _stop = SetOnDrop(stopped);
        for member in stage.members() {
            scope.spawn(move || positions::watch(stage, member, stopped));
        }
        play_under_load(stage, programme, &dir.join("load.out"), &mut rng)?;
        faults::idle_primary_deposed(stage)?;
        faults::majority_lost(stage, &mut rng)?;
        verify(stage)
    })
}

fn play_under_load(stage: &Stage, programme: &Programme, output: &Path, rng: &mut StdRng) -> Result<()> {
    let (mut command, file) = (stage.target.command(&Vec::from_iter(LOAD.split(' '))), File::create(output)?);
    let mut load = KillOnDrop(command.stdout(file.try_clone()?).stderr(file).spawn()?);
    // It makes its accounts first.
    sleep(Duration::from_secs(2));
    for _ in 0..programme.rounds {
        let mut stories = programme.stories.clone();
        stories.shuffle(rng);
        for story in stories {
            println!("{}", story.name);
            (story.play)(stage, rng)?;
            verify(stage)?;
        }
    }
    // SAFETY: a plain system call. The child is not reaped, so the ID is still its own.
    unsafe { libc::kill(load.0.id() as i32, libc::SIGINT) };
    wait_until(LOAD_PATIENCE, Duration::from_millis(10), || !matches!(load.0.try_wait(), Ok(None)));
    let (status, report) = (load.0.try_wait()?, fs::read_to_string(output)?);
    println!("{report}");
    let found_all = status.is_some_and(|status| status.success());
    stage.record.require("the load finds all its payments", found_all, (status, report));
    Ok(())
}

fn verify(stage: &Stage) -> Result<()> {
    stage.heal()?;
    let verified = stage.run(&["verify"])?;
    stage.record.require("verify passes, also while writes go on", verified.success, verified);
    Ok(())
}

/// Tells threads to stop, however their scope is left.
struct SetOnDrop<'a>(&'a AtomicBool);

impl Drop for SetOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

struct KillOnDrop(Child);

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
