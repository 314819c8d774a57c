//! The named scenarios, at full size. `synod load` supplies the peak rate, while the recorded workload runs beside it.

mod failover;
mod load;
mod pipeline;
mod returning;
mod stale;
mod steady;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context as _, Result};

use crate::cluster::{Cluster, Rig};
use crate::history::Member;
use crate::report::Summary;
use crate::trial::Trial;
use crate::workload::{Context, Mix, WRITE_PATIENCE};

pub use self::failover::{Failure, failover};
pub use self::returning::returning_primary;
pub use self::stale::stale_primary;
pub use self::steady::steady;

/// The default lease period, which every scenario keeps.
const LEASE: Duration = Duration::from_secs(1);

/// What all scenarios have in common.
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
        let title = format!("{name}, {} members, beside {} payments a second", self.rig.members, self.rate);
        Trial { title, dir: &self.out.join(name), rig: self.rig.clone(), mix, seed: 0 }.conduct(play)
    }
}

fn primary(context: &Context) -> Result<Member> {
    context.target.primary(WRITE_PATIENCE).context("the cluster has no primary")
}
