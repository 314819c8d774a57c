//! One cluster's life: made, disturbed under the workload, judged, and cleared away unless it is evidence.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use synod_cluster::{Check, Cluster, MEMBER_NUMBERS, Process, Rig, Verdicts};

use crate::dialect;
use crate::promise::Promise;
use crate::rebuilds;
use crate::recorder::Recorder;
use crate::report::{self, Summary};
use crate::workload::{self, Context, Mix};

/// Marks a folder as the harness's own, and so as safe to clear.
const TAG_FILE: &str = ".synod-faults";

/// What to run, and where.
pub struct Trial<'a> {
    /// Heads the plot.
    pub title: String,
    /// Where the results go.
    pub dir: &'a Path,
    /// The cluster.
    pub rig: Rig,
    /// The clients.
    pub mix: Mix,
    /// For the clients' choices.
    pub seed: u64,
}

impl Trial<'_> {
    /// Runs the trial. If a promise is broken or the trial cannot finish, the history and the members' folders stay.
    pub fn conduct(&self, disturb: impl FnOnce(&Cluster, &Context) -> Result<()>) -> Result<Summary> {
        prepare_folder(self.dir)?;
        let dir = self.dir.canonicalize()?;
        let recorder = Arc::new(Recorder::default());
        recorder.say(&format!("{}: {:?}", self.title, self.rig));
        let setup = dialect::of(self.rig.setup.engine).suit_to_workload(self.rig.setup.clone(), &dir)?;
        let cluster = Cluster::create(&Rig { setup, ..self.rig }, &dir, recorded_by(recorder.clone()))?;
        let context = Context::new(cluster.target.clone(), recorder.clone());
        let finished = workload::record(&context, self.mix, self.seed, || disturb(&cluster, &context));
        let had_fault = !recorder.history().injections.is_empty();
        for member in MEMBER_NUMBERS {
            if let Err(why) = rebuilds::judge(&cluster.supervisor.output(Process::Store(member)), had_fault) {
                recorder.observe(Promise::SameRows, Err(format!("member {member} {why}")));
            }
        }
        drop(cluster);

        let history = recorder.history();
        let summary = report::publish(&history, &self.title, &dir)?;
        if summary.passed() && finished.is_ok() {
            std::fs::remove_dir_all(dir.join("cluster"))?;
        } else {
            report::save(&history, &dir)?;
        }
        finished.with_context(|| format!("the run could not finish. So far:\n{summary}"))?;
        Ok(summary)
    }
}

fn recorded_by(recorder: Arc<Recorder>) -> Verdicts {
    Box::new(move |check, result| {
        let promise = match check {
            Check::Stops => Promise::Recovers,
            Check::NoCrash => Promise::NoCrash,
        };
        recorder.observe(promise, result);
    })
}

/// Makes an empty folder for results, clearing only what an earlier run left.
pub fn prepare_folder(dir: &Path) -> Result<()> {
    if dir.join(TAG_FILE).exists() {
        std::fs::remove_dir_all(dir)?;
    }
    std::fs::create_dir_all(dir)?;
    ensure!(dir.read_dir()?.next().is_none(), "{} holds other files; choose another --out", dir.display());
    Ok(std::fs::write(dir.join(TAG_FILE), "")?)
}
