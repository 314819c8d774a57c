//! The command line of the simulator and the model checker.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use synod_sim::model::{self, Bounds};
use synod_sim::simulation;

/// Looks for a schedule that breaks Synod's Paxos core.
#[derive(Parser)]
struct Args {
    #[command(subcommand)]
    command: Command,
    /// How many threads to use [default: one a core].
    #[arg(long, global = true)]
    threads: Option<usize>,
    /// Turn on a deliberate bug.
    // It shows that the checks can fail, and is off because a run is then meant to. Use it as `make planted` does,
    // after a change to them. Five of the bugs are caught within a few dozen seeds. See journal/checking-the-core.md.
    #[cfg(feature = "planted")]
    #[arg(long, global = true, value_parser = planted::parse)]
    plant: Option<synod_types::planted::Bug>,
}

#[derive(Subcommand)]
enum Command {
    /// Simulate many seeds, and stop at the first that fails.
    Run {
        /// How many.
        #[arg(long, default_value_t = 2000)]
        seeds: u64,
        /// The first of them.
        #[arg(long, default_value_t = 0)]
        from: u64,
    },
    /// Show one seed step by step.
    Replay { seed: u64 },
    /// Explore every state within some bounds.
    Model(Bounds),
    /// List the bugs that can be planted.
    #[cfg(feature = "planted")]
    Bugs,
}

#[cfg(feature = "planted")]
mod planted {
    use strum::VariantArray;
    use synod_types::planted::Bug;

    pub fn parse(name: &str) -> Result<Bug, String> {
        let found = Bug::VARIANTS.iter().find(|bug| format!("{bug:?}") == name);
        found.copied().ok_or(format!("choose one of {:?}", Bug::VARIANTS))
    }

    pub fn list() {
        Bug::VARIANTS.iter().for_each(|bug| println!("{bug:?}"));
    }
}

impl Args {
    fn replay_command(&self, seed: u64) -> String {
        #[cfg(feature = "planted")]
        if let Some(bug) = self.plant {
            return format!(
                "cargo run --profile planted --features planted -p synod-sim -- replay {seed} --plant {bug:?}"
            );
        }
        simulation::replay_command(seed)
    }
}

fn main() -> ExitCode {
    let args = Args::parse();
    #[cfg(feature = "planted")]
    args.plant.into_iter().for_each(synod_types::planted::plant);
    let threads =
        args.threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from)).max(1);
    let started = Instant::now();
    let result = match args.command {
        Command::Run { seeds, from } => simulation::run_many(from..from.saturating_add(seeds), threads)
            .map(|counts| format!("{seeds} seeds from {from}: {counts:?}"))
            .map_err(|(seed, why)| format!("{why}\nreplay it with: {}", args.replay_command(seed))),
        Command::Replay { seed } => simulation::run(seed, true).map(|counts| format!("{counts:?}")),
        Command::Model(bounds) => {
            model::check(bounds, threads).map(|explored| format!("{bounds:?}: {explored:?}"))
        }
        #[cfg(feature = "planted")]
        Command::Bugs => {
            planted::list();
            return ExitCode::SUCCESS;
        }
    };
    match result {
        Ok(summary) => {
            println!("passed in {:.1} s: {summary}", started.elapsed().as_secs_f64());
            ExitCode::SUCCESS
        }
        Err(why) => {
            println!("FAILED: {why}");
            ExitCode::FAILURE
        }
    }
}
