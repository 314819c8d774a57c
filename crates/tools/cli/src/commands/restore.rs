//! `synod restore`.
//!
//! A backup is fetched into a scratch folder, and the engine applies the archived log to it, outside any cluster. Then
//! a new cluster is founded with those rows. It shares neither its ID nor its certificates with the old one, and its
//! files are written last, so a restore that fails leaves nothing that could be started.

use std::path::{Path, PathBuf};
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use chrono::DateTime;
use synod_backup::{Inventory, Point, RestorePlan};
use synod_config::{Config, ConfigFile, EngineKind, Ports};
use synod_mariadb_record::Record;
use synod_mariadb_server::{Founding, Launcher};
use synod_rowstore::RowStore;
use synod_runtime::{Engine, engine_folder};
use synod_telemetry::logging;
use synod_types::{Batch, MemberId, Position, Timestamp, Tip, Txn, TxnId};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::backup::Source;
use super::options::{ClusterOptions, parse_ports};
use super::{Usage, init, up};
use crate::layout::{Folder, FoundingRows, Host, Plan};
use crate::system;

/// How many batches wait for the engine. Each has about 256 KiB, or else one large transaction.
const QUEUED_BATCHES: usize = 4;

#[derive(clap::Args)]
#[command(
    after_help = "Example:\n  synod restore --from /backups/ledger --dir restored --before 21-4711 --port 4500"
)]
pub struct Args {
    #[command(flatten)]
    from: Source,
    /// The folder for the new cluster
    #[arg(long, value_name = "NEW")]
    dir: PathBuf,
    /// Restore up to and including this position [default: all that the place holds]
    #[arg(long, value_name = "N", group = "point")]
    position: Option<u64>,
    /// Restore what was committed at or before this time, such as 2027-01-04T19:30:00Z; in UTC if it names no zone
    #[arg(long, value_name = "T", group = "point", value_parser = parse_time)]
    time: Option<Timestamp>,
    /// Restore all that comes before this transaction
    #[arg(long, value_name = "ID", group = "point")]
    before: Option<TxnId>,
    /// Start from this backup, as `synod backup list` names it [default: the closest]
    #[arg(long, value_name = "NAME")]
    backup: Option<String>,
    /// How many members the cluster has on this machine, as for `synod up`
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=9))]
    members: u8,
    /// Lay it out for these machines instead, as `synod init` does
    #[arg(long, alias = "host", value_name = "HOST,...", value_delimiter = ',', conflicts_with_all = ["members", "no_tls"])]
    hosts: Vec<Host>,
    /// Names under which SQL clients reach a router, to be put in the members' certificates
    #[arg(long = "alias", value_name = "HOST,...", value_delimiter = ',')]
    aliases: Vec<Host>,
    /// The first of the 50 ports to use
    #[arg(long, default_value = "4400", value_parser = parse_ports)]
    port: Ports,
    /// Make no certificates, and encrypt nothing
    #[arg(long)]
    no_tls: bool,
    #[command(flatten)]
    options: ClusterOptions,
}

pub async fn run(args: Args) -> Result<()> {
    logging::init();
    ensure!(args.hosts.len() <= MemberId::MAX.into(), Usage("give at most 9 --hosts".into()));
    let inventory = Inventory::read(args.from.archive().await?).await?;
    let engine =
        inventory.catalog.engine.parse().map_err(|_| anyhow!("the archive is of an unknown engine"))?;
    let (folder, plan) = (Folder::new(&args.dir), args.plan(engine, inventory.catalog.database.clone()));
    let mut draft = folder.draft(&plan)?;
    ensure!(draft.template.engine == engine, Usage(format!("the archive can be restored only on {engine}")));

    let restore = plan_restore(&inventory, engine, &args).await?;
    let last_epoch = inventory.catalog.witnesses().map(|tip| tip.id.epoch).max().unwrap_or_default();
    draft.template.founded_at = Some(restore.position.max(Position(1)));
    draft.template.founding_epoch = Some(last_epoch.restored_at(SystemTime::UNIX_EPOCH.elapsed()?));
    let rows = make_rows(&folder, &draft.template, &restore).await?;
    folder.write_cluster(&plan, draft, Some(rows))?;

    let last = inventory
        .look_at(restore.position, |txn| format!(" (transaction {}, committed at {})", txn.id, txn.time));
    say!("Restored up to position {}{}.", restore.position, last.await.ok().flatten().unwrap_or_default());
    if !args.hosts.is_empty() {
        return init::explain(&folder, &plan);
    }
    up::found(&folder)?;
    if let Err(taken) = up::check_free(&plan) {
        eprintln!("note: for now it {taken}, or stop what is using that one");
    }
    say!("It is a new cluster, with certificates and users of its own; `synod up --dir {folder}` starts it.");
    Ok(())
}

impl Args {
    fn plan(&self, engine: EngineKind, database: Option<String>) -> Plan {
        let local = Plan::local(self.members, self.port);
        self.options.apply_to(Plan {
            hosts: if self.hosts.is_empty() { local.hosts.clone() } else { self.hosts.clone() },
            aliases: self.aliases.clone(),
            tls: !self.no_tls,
            engine,
            database: database.unwrap_or(local.database.clone()),
            ..local
        })
    }

    fn point(&self) -> Point {
        let position = self.position.map(Position).map(Point::Position);
        position.or(self.time.map(Point::Time)).or(self.before.map(Point::Before)).unwrap_or(Point::Latest)
    }
}

async fn plan_restore(inventory: &Inventory, engine: EngineKind, args: &Args) -> Result<RestorePlan> {
    let (position, backup) = (inventory.locate(args.point()).await?, args.backup.as_deref());
    let plan = inventory.plan(position, backup)?;
    let is_schema_change =
        |txn: Txn<'_>| matches!(Record::decode(txn.payload), Ok(Record::SchemaChange { .. }));
    if engine != EngineKind::MariaDb
        || (position == plan.backup.position && args.before.is_none())
        || inventory.look_at(position, is_schema_change).await? != Some(true)
    {
        return Ok(plan);
    }
    // MariaDB logs a schema change before it runs, and its result next. Only that tells whether to run it: it may
    // have been denied. So the result is included, or else the change is left out too: if its result is not
    // archived, or is just what `--before` names.
    let has_result =
        args.before.is_none() && inventory.catalog.reach_of(&plan.backup).contains(&position.next());
    Ok(inventory.plan(if has_result { position.next() } else { position.previous() }, backup)?)
}

/// Makes the rows that a cluster configured like `template` is founded with.
async fn make_rows(folder: &Folder, template: &Config, restore: &RestorePlan) -> Result<FoundingRows> {
    let scratch = folder.scratch()?;
    let config_file = scratch.path().join("synod.toml");
    let mut alone = Config { tls: None, ..template.clone() };
    (alone.store.dir, alone.store.require_tls) = ("store".into(), false);
    alone.save(&config_file)?;
    let config = Config::load(&config_file)?;
    let dir = engine_folder(&config);
    restore.fetch_rows(&dir).await?;

    let (began, (sender, batches)) = (Instant::now(), mpsc::channel(QUEUED_BATCHES));
    let send = async { Ok(restore.send_log(sender).await?) };
    let apply = async {
        match config.engine {
            EngineKind::RowStore => replay_on_row_store(&config, batches).await,
            EngineKind::MariaDb => replay_on_mariadb(&config, &config_file, batches).await,
        }
    };
    let (sent, reached) = tokio::try_join!(send, apply).context("cannot replay the log")?;
    ensure!(
        reached.position == restore.position && sent.is_none_or(|sent| sent.is_same_chain(reached)),
        "the rows have reached position {}, and not the archive's position {}",
        reached.position,
        restore.position
    );
    let count = restore.position.since(restore.backup.position);
    tracing::info!("replayed {count} transactions in {:.2} s", began.elapsed().as_secs_f64());
    Ok(FoundingRows { dir, scratch })
}

/// Returns the tip that the rows had reached before they were given the new cluster's.
async fn replay_on_row_store(config: &Config, batches: mpsc::Receiver<Batch>) -> Result<Tip> {
    let dir = engine_folder(config);
    // The archive's checksums cannot show damage that the replica's files had already.
    RowStore::scrub_checkpoint(&dir, &mut |_| true)?;
    let store = RowStore::open(&dir, config)?;
    let reached = synod_runtime::replay(&store, batches).await?;
    let founding = config.founding_tip();
    ensure!(reached.position <= founding.position, "the backup lies beyond its position in the catalog");
    store.close_for_founding(founding)?;
    Ok(reached)
}

/// The same on MariaDB.
async fn replay_on_mariadb(
    config: &Config,
    config_file: &Path,
    mut batches: mpsc::Receiver<Batch>,
) -> Result<Tip> {
    let (config, config_file) = (config.clone(), config_file.to_owned());
    let replay = move || {
        let binary = &std::env::current_exe()?;
        let launcher =
            Launcher { config: &config, config_file: &config_file, binary, tie: system::die_with_parent };
        let reached = launcher.replay(std::iter::from_fn(|| batches.blocking_recv()))?;
        Founding::begin(&engine_folder(&config), config.founding_tip())?;
        Ok(reached)
    };
    spawn_blocking(replay).await?
}

/// `humantime` would read this too, but it passes over a zone that follows a fraction of a second.
fn parse_time(text: &str) -> Result<Timestamp, &'static str> {
    let time =
        DateTime::parse_from_rfc3339(text).or_else(|_| DateTime::parse_from_rfc3339(&format!("{text}Z")));
    let micros = time.ok().and_then(|time| time.timestamp_micros().try_into().ok());
    micros.map(Timestamp).ok_or("give a time such as 2027-01-04T19:30:00Z")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_time_is_in_utc_unless_it_names_its_zone() {
        for text in ["1970-01-01T00:00:01.5Z", "1970-01-01 00:00:01.500000", "1970-01-01T02:00:01.5+02:00"] {
            assert_eq!(parse_time(text), Ok(Timestamp(1_500_000)), "{text}");
        }
        for text in ["1970-01-01T03:00:01 CET", "1969-01-01T00:00:00Z", "yesterday"] {
            assert!(parse_time(text).is_err(), "{text}");
        }
    }
}
