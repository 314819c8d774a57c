//! Making the rows of one position from an archive, in a scratch folder and outside any cluster.
//!
//! `synod restore` founds a cluster with them. `synod backup verify` and `prune` make them in the same way and throw
//! them away, so whatever those take for restorable has been restored.

use std::fmt;
use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use synod_backup::{Archive, Backup, Inventory, RestorePlan};
use synod_config::{Config, EngineKind, Ports, Setting};
use synod_runtime::{Moment, RowSums};
use synod_types::{Epoch, Position, Txn};
use tokio::sync::mpsc;

use super::Usage;
use crate::engines::{Options, RecordKind, Store, driver};
use crate::layout::{Folder, FoundingRows, Plan};

/// How many batches wait for the engine. Each has about 256 KiB, or else one large transaction.
const QUEUED_BATCHES: usize = 4;

/// Makes rows from one archive.
#[derive(Clone)]
pub struct Replayer<'a> {
    pub inventory: &'a Inventory,
    /// The scratch folders are made in this one.
    folder: Folder,
    /// The configuration of the cluster that the rows are for.
    pub template: Config,
}

/// The rows of one position, and the configuration that a cluster with them must have.
pub struct Replayed {
    pub rows: FoundingRows,
    pub template: Config,
    /// The server's options that came with the backup, unless the operator has named others.
    pub options: Option<Options>,
    pub trial: Trial,
}

/// What a replay has shown.
pub struct Trial {
    /// The position that it has reached, not counting the result of a schema change that it was asked to end with.
    pub position: Position,
    /// The sums of the backup's own rows, and of those at the end, if they were asked for and could be had.
    pub start: Option<RowSums>,
    pub end: Option<RowSums>,
}

impl Replayed {
    /// Throws the rows away.
    pub fn into_trial(self) -> Trial {
        self.trial
    }
}

/// The context of an error that may be the backup's fault, so that another backup could do better.
#[derive(Debug)]
pub struct Unusable(String);

impl Unusable {
    pub fn of(backup: &Backup) -> Self {
        Self(format!("backup {}", backup.name()))
    }
}

impl fmt::Display for Unusable {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the restore from {} has failed", self.0)
    }
}

/// The options of a command that restores on trial.
#[derive(clap::Args)]
pub struct TrialOptions {
    /// The folder in which to restore on trial. It needs room for one copy of the rows
    #[arg(long, value_name = "DIR", env = "TMPDIR", default_value = "/var/tmp")]
    scratch: PathBuf,
    /// Change a key for the engine that replays, such as store.memory=4GiB; may be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<Setting>,
}

impl TrialOptions {
    pub fn replayer<'a>(&self, inventory: &'a Inventory) -> Result<Replayer<'a>> {
        ensure!(
            !is_within(&self.scratch, inventory.archive())?,
            Usage("--scratch must not lie within the archive's folder".into())
        );
        // Nothing listens on these ports.
        let plan = Plan {
            engine: engine_of(inventory)?,
            settings: self.settings.clone(),
            ..Plan::local(1, Ports(4400))
        };
        Ok(Replayer::new(inventory, Folder::new(&self.scratch), plan.draft()?.template))
    }
}

pub fn engine_of(inventory: &Inventory) -> Result<EngineKind> {
    inventory.catalog.engine.parse().map_err(|_| anyhow!("the archive is of an unknown engine"))
}

/// Whether `path`, which need not exist yet, is the archive's folder or lies within it.
pub fn is_within(path: &Path, archive: &Archive) -> Result<bool> {
    let Some(folder) = archive.folder() else { return Ok(false) };
    let path = std::path::absolute(path)?;
    let existing = path.ancestors().find_map(|ancestor| ancestor.canonicalize().ok());
    Ok(existing.is_some_and(|existing| existing.starts_with(folder)))
}

impl<'a> Replayer<'a> {
    pub fn new(inventory: &'a Inventory, folder: Folder, template: Config) -> Self {
        Self { inventory, folder, template }
    }

    /// Plans to restore `position` from `backup`, or the position next to it if that is in the middle of a schema change.
    ///
    /// An engine may log a schema change before it runs, and its result next. Only the result tells whether to run it: it
    /// may have been denied. So the result is included, or else the change is left out too: if its result is not archived, or
    /// if the position `is_a_limit`.
    pub async fn plan(&self, backup: &Backup, position: Position, is_a_limit: bool) -> Result<RestorePlan> {
        let inventory = self.inventory;
        let plan = inventory.plan(backup, position)?;
        if (position == backup.position && !is_a_limit) || !self.is_amid_a_change(position).await? {
            return Ok(plan);
        }
        if !is_a_limit {
            if position < inventory.reach_of(backup) {
                return Ok(inventory.plan(backup, position.next())?);
            }
            tracing::warn!(
                "the schema change at position {position} is left out: the archive lacks its result"
            );
        }
        inventory.plan(backup, position.previous()).context(Unusable::of(backup))
    }

    /// Whether the archive has a schema change at `position` whose result comes next.
    async fn is_amid_a_change(&self, position: Position) -> Result<bool> {
        let engine = driver(self.template.engine);
        let is_schema_change = |txn: Txn<'_>| engine.kind_of(txn.payload) == RecordKind::Announcement;
        Ok(engine.announces_schema_changes()
            && self.inventory.look_at(position, is_schema_change).await? == Some(true))
    }

    /// Plans to reach the rows that `backup` has at `position` by the log alone. A backup that ends with a schema change has run
    /// it, which a replay does only if it gets the result too.
    pub async fn plan_from_founding(
        &self,
        backup: &Backup,
        position: Position,
    ) -> Result<Option<RestorePlan>> {
        let end = if self.is_amid_a_change(position).await? { position.next() } else { position };
        Ok(self.inventory.plan_from_founding(backup, end))
    }

    /// Fetches the backup, has the engine read all of its pages, and replays the log on it. The rows are `summed` on the way.
    pub async fn run(&self, plan: &RestorePlan, summed: &[Moment]) -> Result<Replayed> {
        if driver(self.template.engine).sums_before_replay() || !summed.contains(&Moment::Start) {
            return self.run_once(plan, summed).await;
        }
        let backup_alone = self.inventory.plan(&plan.backup, plan.backup.position)?;
        let start = self.run_once(&backup_alone, &[Moment::End]).await?.into_trial().end;
        let mut replayed = self.run_once(plan, summed).await?;
        replayed.trial.start = start;
        Ok(replayed)
    }

    async fn run_once(&self, plan: &RestorePlan, summed: &[Moment]) -> Result<Replayed> {
        let is_empty = plan.is_from_founding;
        let unusable = || if is_empty { Unusable("the founding".into()) } else { Unusable::of(&plan.backup) };
        let mut template = self.template.clone();
        template.founded_at = Some(plan.position.max(Position(1)));
        template.founding_epoch = Some(self.last_epoch().restored_at(SystemTime::UNIX_EPOCH.elapsed()?));

        let engine = driver(template.engine);
        // Their lack is no fault of the backup's, and should not show only once that has been fetched.
        engine.check_programs(&template)?;
        let scratch = self.folder.scratch()?;
        check_room(scratch.path(), &plan.backup)?;
        let dir = Store::rows_in(scratch.path(), &template);
        if !is_empty {
            match plan.fetch_rows(&dir).await {
                Err(error @ synod_backup::Error::Disk(_)) => return Err(error.into()),
                fetched => fetched.with_context(unusable)?,
            }
        }

        let options = engine.take_options(&dir, &template)?;
        let store = Store::in_scratch(scratch.path(), &template, options.as_ref())?;
        if is_empty {
            engine.create(&store)?;
        }
        summed.iter().try_for_each(|moment| moment.ask(&store.config))?;
        for position in &plan.voids {
            tracing::warn!("the record at position {position} is void, and is left out");
        }
        let began = Instant::now();
        let (sender, batches) = mpsc::channel(QUEUED_BATCHES);
        let send = async { plan.send_log(sender).await.context("cannot replay the log") };
        let apply = async { engine.replay(&store, &plan.voids, batches).await.with_context(unusable) };
        let (sent, reached) = tokio::try_join!(send, apply)?;
        if reached.position != plan.position || sent.is_some_and(|sent| !sent.is_same_chain(reached)) {
            let (reached, wanted) = (reached.position, plan.position);
            let error =
                anyhow!("the rows have reached position {reached}, and not the archive's position {wanted}");
            return Err(error.context(unusable()));
        }
        let count = plan.position.since(plan.backup.position);
        tracing::info!("replayed {count} transactions in {:.2} s", began.elapsed().as_secs_f64());
        let trial = Trial {
            position: plan.position,
            start: Moment::Start.sums(&store.config),
            end: Moment::End.sums(&store.config),
        };
        Ok(Replayed { rows: FoundingRows { dir, scratch }, template, options, trial })
    }

    /// Restores `position` from `backup`, on trial.
    pub async fn try_out(&self, backup: &Backup, position: Position, summed: &[Moment]) -> Result<Replayed> {
        let mut replayed = self.run(&self.plan(backup, position, false).await?, summed).await?;
        replayed.trial.position = replayed.trial.position.min(position);
        Ok(replayed)
    }

    /// Whether a trial of `backup` alone cannot fail for lack of room. A server's own files take less than its memory.
    pub fn has_ample_room(&self, backup: &Backup) -> Result<bool> {
        Ok(free_bytes(self.folder.scratch()?.path())? >= backup.bytes + self.template.store.memory)
    }

    fn last_epoch(&self) -> Epoch {
        self.inventory.catalog.witnesses().map(|tip| tip.id.epoch).max().unwrap_or_default()
    }
}

fn free_bytes(path: &Path) -> Result<u64> {
    let disk = rustix::fs::statvfs(path)?;
    Ok(disk.f_bavail * disk.f_frsize)
}

/// It is better to hear this now than after hours, from a disk that others use too.
fn check_room(scratch: &Path, backup: &Backup) -> Result<()> {
    let free = free_bytes(scratch)?;
    ensure!(
        free >= backup.bytes,
        "backup {} takes {} MiB, and the disk of {} has {} MiB free",
        backup.name(),
        backup.bytes >> 20,
        scratch.parent().unwrap_or(scratch).display(),
        free >> 20
    );
    Ok(())
}
