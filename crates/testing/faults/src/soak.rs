//! Many seeds side by side, each in a process of its own, with their results added up.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use parking_lot::Mutex;
use synod_cluster::command::end_with_thread;

use crate::report::{SUMMARY_FILE, Summary};

/// The total, and the seeds that broke a promise or could not finish.
#[derive(Default)]
pub struct Soak {
    /// Of all runs that got as far as a verdict.
    pub total: Summary,
    /// In order of failure.
    pub failed: Vec<u64>,
}

/// Runs `command(seed)` for each seed, `jobs` at a time. Each must leave its results in `out/seed-N`.
pub fn soak(seeds: &[u64], jobs: usize, out: &Path, command: impl Fn(u64) -> Command + Sync) -> Result<Soak> {
    let soak = Mutex::new(Soak::default());
    side_by_side(seeds, jobs, out, command, |seed, passed, transcript| {
        let summary: Summary = match fs::read(out.join(format!("seed-{seed}")).join(SUMMARY_FILE)) {
            Ok(json) => serde_json::from_slice(&json)?,
            Err(_) => Summary::default(),
        };
        let mut soak = soak.lock();
        soak.total.absorb(&summary);
        let faults: u64 = summary.faults.values().sum();
        if passed {
            println!("seed {seed}: every promise held through {faults} faults");
        } else {
            println!("seed {seed}: FAILED {:?}; see {}", summary.verdicts.broken(), transcript.display());
            soak.failed.push(seed);
        }
        Ok(())
    })?;
    Ok(soak.into_inner())
}

/// Runs `command(seed)` for each seed, `jobs` at a time. `ended` hears whether it passed, and where its output is.
pub fn side_by_side(
    seeds: &[u64],
    jobs: usize,
    out: &Path,
    command: impl Fn(u64) -> Command + Sync,
    ended: impl Fn(u64, bool, &Path) -> Result<()> + Sync,
) -> Result<()> {
    fs::create_dir_all(out)?;
    let queue = Mutex::new(seeds.iter());
    let work = || {
        while let Some(&seed) = { queue.lock().next() } {
            let transcript = out.join(format!("seed-{seed}.txt"));
            ended(seed, run_one(command(seed), &transcript)?, &transcript)?;
        }
        anyhow::Ok(())
    };
    std::thread::scope(|scope| {
        let workers: Vec<_> = (0..jobs).map(|_| scope.spawn(work)).collect();
        workers.into_iter().try_for_each(|worker| worker.join().expect("workers do not panic"))
    })
}

fn run_one(mut command: Command, transcript: &Path) -> Result<bool> {
    let file = File::create(transcript)?;
    end_with_thread(command.stdout(file.try_clone()?).stderr(file));
    Ok(command.status()?.success())
}
