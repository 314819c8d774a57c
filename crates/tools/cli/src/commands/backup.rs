//! `synod backup`.

use std::time::Duration;

use anyhow::{Result, bail};
use serde_json::json;
use synod_backup::{Archive, Backup, Inventory, Keep, Place, Standing};
use synod_config::units;
use synod_telemetry::logging;

use super::replay::TrialOptions;
use super::{Target, backup_verify};
use crate::system;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Take a full backup from a replica, or finish the one that was interrupted
    ///
    /// It then compares all rows of that member with the others', and exits with 1 unless that confirms the backup.
    Create {
        #[command(flatten)]
        to: Destination,
        /// The most bytes to read from the replica in a second
        #[arg(long, value_name = "SIZE", default_value = "100MiB", value_parser = parse_rate)]
        rate: u64,
        /// Leave the backup unconfirmed. A restore then needs another witness, or its name
        // It saves reading all rows on every voter, which was not measured, and lets the command succeed while no second
        // member can be compared, as during a dispute. It is off because the backup may have a wrong row of its member. Use it
        // then, or where the continuous comparison will vouch. See journal/bugs/restore-has-an-unnoticed-wrong-row.md.
        #[arg(long)]
        no_compare: bool,
    },
    /// Archive the chosen log until stopped, going on from what the place holds
    ///
    /// From then on the cluster keeps its log for this archive, up to `log.retention_budget`, even while this
    /// is not running. `synod backup release` ends that.
    Follow {
        #[command(flatten)]
        to: Destination,
        /// The longest that a transaction waits before it is written to the place
        #[arg(long, value_name = "PERIOD", default_value = "1s", value_parser = parse_interval)]
        interval: Duration,
    },
    /// Show the backups, the archived log, and the positions that they cover
    ///
    /// It reads only the catalog, and exits with 1 if a file that this counts is missing.
    List {
        #[command(flatten)]
        from: Source,
        /// Print one line of JSON
        #[arg(long)]
        json: bool,
    },
    /// Restore each backup into a scratch folder, read all of its pages, and replay the log on it
    ///
    /// Prints the positions that were restored so. Exits with 1, and says why, if a file is missing or damaged, if a
    /// restore fails, if there is no backup, or if the log has a gap after the newest.
    Verify(backup_verify::Args),
    /// Drop old backups, and the log that only they need. The newest backup always stays
    ///
    /// No backup is dropped until the oldest that stays has been restored into a scratch folder.
    Prune {
        #[command(flatten)]
        from: Source,
        /// Keep every point in this much of the past restorable
        #[arg(long, value_name = "PERIOD", default_value = "7d", value_parser = humantime::parse_duration)]
        keep_for: Duration,
        /// Keep the newest N backups instead, and all that follows them
        #[arg(long, value_name = "N", conflicts_with = "keep_for", value_parser = clap::value_parser!(u32).range(1..))]
        keep: Option<u32>,
        #[command(flatten)]
        trial: TrialOptions,
    },
    /// Have the cluster forget an archive, and keep no more log for it. Its files stay
    ///
    /// Stop its `synod backup follow` first.
    Release(Destination),
}

#[derive(clap::Args)]
pub struct Destination {
    #[command(flatten)]
    target: Target,
    /// A folder, or s3://BUCKET/PREFIX with the usual AWS_ variables; one for each cluster
    #[arg(long, value_name = "PLACE")]
    to: String,
}

#[derive(clap::Args)]
pub struct Source {
    /// A folder, or s3://BUCKET/PREFIX with the usual AWS_ variables
    #[arg(long, value_name = "PLACE")]
    from: String,
}

impl Source {
    pub async fn archive(&self) -> Result<Archive> {
        Ok(Archive::open(Place::open(&self.from)?).await?)
    }
}

pub async fn run(command: Command) -> Result<()> {
    logging::init();
    match command {
        Command::Create { to: Destination { target, to }, rate, no_compare } => {
            let backup =
                synod_backup::create(&target.remote()?, Place::create(&to)?, rate, !no_compare).await?;
            let (name, position, member) = (backup.name(), backup.position, backup.member);
            say!("Backup {name} is whole: {}, from member {member}, at position {position}.", size(&backup));
            if let Some(from) = backup.confirmed_from {
                say!(
                    "The members have confirmed it from position {} on, and the place has the log up to there.",
                    from.position
                );
            }
        }
        Command::Follow { to: Destination { target, to }, interval } => {
            synod_backup::follow(&target.remote()?, Place::create(&to)?, interval, system::termination()?)
                .await?;
        }
        Command::List { from, json } => {
            let mut inventory = Inventory::read(from.archive().await?).await?;
            inventory.list_backups().await?;
            say!("{}", if json { to_json(&inventory) } else { describe(&inventory) });
            if let Some(first) = inventory.problems.first() {
                bail!("the archive is not whole (problems: {}): {first}", inventory.problems.len());
            }
        }
        Command::Verify(args) => backup_verify::run(args).await?,
        Command::Prune { from, keep_for, keep, trial } => {
            let keep = keep.map_or(Keep::Window(keep_for), |count| Keep::Backups(count as usize));
            let archive = from.archive().await?;
            let restore = async |inventory: &Inventory, backup: &Backup, position| {
                trial.replayer(inventory)?.prove(backup, position).await
            };
            let pruned = synod_backup::prune(&archive, keep, restore).await?;
            let held = Inventory::read(archive).await?.describe_coverage();
            say!("Backups dropped: {}. Files deleted: {}. Now {held}.", pruned.backups, pruned.files);
        }
        Command::Release(Destination { target, to }) => {
            synod_backup::release(&target.remote()?, &to).await?;
            say!("The cluster keeps no more log for {to}. Its files are left as they are.");
        }
    }
    Ok(())
}

pub const GAP: &str = "The log has a gap after the newest backup: run `synod backup create`.";

fn describe(inventory: &Inventory) -> String {
    let (archive, catalog) = (inventory.archive(), &inventory.catalog);
    let mut lines = vec![format!("Cluster {}, on {}.\n", archive.cluster(), catalog.engine)];
    for backup in &catalog.backups {
        let (name, position, taken_at) = (backup.name(), backup.position, backup.taken_at);
        let note = match catalog.void_in(backup) {
            _ if !backup.is_whole => "; unfinished".into(),
            Some(void) => format!("; of no use, since it holds position {void}, which is void"),
            None if backup.is_borne_out => "; borne out by a replay".into(),
            None if backup.standing == Standing::Suspect => format!("; suspect, since {}", Backup::SUSPECT),
            None if backup.standing == Standing::Unconfirmed => "; unconfirmed".into(),
            None => backup
                .confirmed_from
                .map(|it| format!("; confirmed from position {} on", it.position))
                .unwrap_or_default(),
        };
        lines.push(format!(
            "backup  {name}: position {position}, taken at {taken_at}, {}{note}",
            size(backup)
        ));
    }
    for (after, last) in catalog.log.iter().filter_map(|stretch| Some((stretch.after, stretch.last?))) {
        lines.push(format!(
            "log     positions {} to {}, the last committed at {}",
            after.next(),
            last.position,
            last.time
        ));
    }
    lines.extend(inventory.problems.iter().map(|problem| format!("Problem: {problem}")));
    lines.push(format!("\nSo {}.", inventory.describe_coverage()));
    lines.extend(catalog.has_gap().then(|| GAP.into()));
    lines.join("\n")
}

fn to_json(inventory: &Inventory) -> String {
    let (archive, catalog) = (inventory.archive(), &inventory.catalog);
    let backups = catalog.backups.iter().map(|it| {
        let taken_at = it.taken_at.to_string();
        json!({"name": it.name(), "position": it.position, "taken_at": taken_at, "bytes": it.bytes, "whole": it.is_whole, "holds_void": catalog.void_in(it), "standing": it.standing, "borne_out": it.is_borne_out, "confirmed_from": it.confirmed_from.map(|from| from.position)})
    });
    let log = catalog.log.iter().filter_map(|it| {
        Some(json!({"first": it.after.next(), "last": it.last?.position, "last_time": it.last?.time.to_string()}))
    });
    let coverage = inventory.coverage();
    let covered = coverage.ranges().iter().map(|it| json!({"first": it.start(), "last": it.end()}));
    let listing = json!({
        "cluster": archive.cluster().to_string(),
        "engine": catalog.engine,
        "backups": Vec::from_iter(backups),
        "log": Vec::from_iter(log),
        "covered": Vec::from_iter(covered),
        "problems": Vec::from_iter(inventory.problems.iter().map(ToString::to_string)),
        "has_gap": catalog.has_gap(),
    });
    listing.to_string()
}

fn size(backup: &Backup) -> String {
    format!("{} MiB", backup.bytes.div_ceil(1 << 20))
}

fn parse_rate(text: &str) -> Result<u64, String> {
    Some(units::parse_size(text)?).filter(|&rate| rate >= 1 << 20).ok_or("give at least 1MiB".into())
}

fn parse_interval(text: &str) -> Result<Duration, String> {
    let allowed = Duration::from_millis(10)..=Duration::from_secs(60);
    Some(units::parse_duration(text)?)
        .filter(|it| allowed.contains(it))
        .ok_or("choose from 10ms to 60s".into())
}
