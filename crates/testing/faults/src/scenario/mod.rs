//! The named scenarios, each played under the recorded workload. In those at full size, `synod load` adds the peak rate.

mod clock;
mod failover;
mod full;
mod held_up;
mod load;
mod outrun;
mod payers;
mod pipeline;
mod returning;
mod rollback;
mod shrink;
mod sick;
mod stale;
mod steady;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use synod_cluster::{Cluster, Rig, wait_until};

use crate::history::Member;
use crate::report::Summary;
use crate::trial::Trial;
use crate::workload::{Context, HEALTH_PATIENCE, Mix, WRITE_PATIENCE};

pub use self::clock::wrong_clock;
pub use self::failover::{Failure, failover};
pub use self::full::full_disks;
pub use self::held_up::held_up;
pub use self::outrun::{Upset, outrun};
pub use self::returning::returning_primary;
pub use self::rollback::unseen_rollback;
pub use self::shrink::shrink;
pub use self::sick::{
    Control, Sickness, crowded_overload, no_better_primary, overload, sick_primary, slow_follower,
};
pub use self::stale::stale_primary;
pub use self::steady::steady;

/// The default lease period, which every scenario keeps.
const LEASE: Duration = Duration::from_secs(1);

/// What all scenarios have in common.
#[derive(Clone)]
pub struct Stage {
    /// The cluster.
    pub rig: Rig,
    /// Payments a second.
    pub rate: u64,
    /// The folder in which each trial gets its own.
    pub out: PathBuf,
}

impl Stage {
    fn trial(
        &self,
        name: &str,
        mix: Mix,
        play: impl FnOnce(&Cluster, &Context) -> Result<()>,
    ) -> Result<Summary> {
        let title = format!("{name}, {} members", self.rig.setup.members);
        Trial { title, dir: &self.out.join(name), rig: self.rig.clone(), mix, seed: 0 }.conduct(play)
    }

    /// The same, with these settings.
    fn with(mut self, settings: &[&str]) -> Stage {
        self.rig.setup = settings.iter().fold(self.rig.setup, |setup, setting| setup.set(setting));
        self
    }

    /// The same, with room for so many further sessions.
    fn with_sessions(&self, count: usize) -> Stage {
        let settings = crate::dialect::of(self.rig.setup.engine).allow_sessions(count);
        self.clone().with(&Vec::from_iter(settings.iter().map(String::as_str)))
    }

    /// The same, with a file system for each member.
    fn with_images(mut self) -> Stage {
        self.rig.images = true;
        self
    }
}

/// Waits until a log that keeps little has been trimmed beyond all that it holds now.
fn outgrow_retention(context: &Context) -> Result<()> {
    const TRANSACTIONS: u64 = 10_000;
    let enough = context.recorder.highest_acknowledged() + TRANSACTIONS;
    let grown = || context.recorder.highest_acknowledged() >= enough;
    ensure!(wait_until(HEALTH_PATIENCE, Duration::from_millis(50), grown), "the log hardly grows");
    Ok(())
}

fn primary(context: &Context) -> Result<Member> {
    context.target.primary(WRITE_PATIENCE).context("the cluster has no primary")
}
