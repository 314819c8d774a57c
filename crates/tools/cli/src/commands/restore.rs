//! `synod restore`.
//!
//! The rows are [replayed](super::replay) in a scratch folder, and a new cluster is founded with them. It shares neither
//! its ID nor its certificates with the old one, and its files are written last, so a restore that fails leaves nothing
//! that could be started.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use chrono::DateTime;
use synod_backup::{Backup, Inventory, Point, Standing};
use synod_config::{EngineKind, Ports};
use synod_telemetry::logging;
use synod_types::{MemberId, Position, Timestamp, TxnId};

use super::backup::Source;
use super::options::{ClusterOptions, parse_ports};
use super::replay::{Replayed, Replayer, Unusable, engine_of, is_within};
use super::{Usage, init, up};
use crate::engines::driver;
use crate::layout::{Folder, Host, Plan};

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
    /// Start from this backup, as `synod backup list` names it [default: the closest that is sound]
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
    // It saves payments about 0.1 ms and 2%. It is off because any user of the machine can then pose as a member. Use
    // it only to measure or debug on loopback. See journal/log-node.md.
    #[arg(long)]
    no_tls: bool,
    #[command(flatten)]
    options: ClusterOptions,
}

pub async fn run(args: Args) -> Result<()> {
    logging::init();
    ensure!(args.hosts.len() <= MemberId::MAX.into(), Usage("give at most 9 --hosts".into()));
    let inventory = Inventory::read(args.from.archive().await?).await?;
    check_apart(&args, &inventory)?;
    for problem in &inventory.problems {
        tracing::warn!("{problem}");
    }
    let engine = engine_of(&inventory)?;
    let (folder, plan) = (Folder::new(&args.dir), args.plan(engine, inventory.catalog.database.clone()));
    folder.remove_unfinished()?;
    let mut draft = folder.draft(&plan)?;
    ensure!(draft.template.engine == engine, Usage(format!("the archive can be restored only on {engine}")));

    let replayer = Replayer::new(&inventory, folder.clone(), draft.template.clone());
    let (backup, replayed) = replay(&args, &inventory, &replayer).await?;
    let position = replayed.trial.position;
    if args.is_a_limit() {
        check_no_early_effect(&replayer, backup, &replayed).await.with_context(|| {
            format!("restore an earlier point, or take this one as it is with --position {position}")
        })?;
    }
    draft.template = replayed.template;
    if let Some(options) = replayed.options {
        folder.give_options(&mut draft.template, &options)?;
    }
    folder.write_cluster(&plan, draft, Some(replayed.rows))?;

    let last =
        inventory.look_at(position, |txn| format!(" (transaction {}, committed at {})", txn.id, txn.time));
    say!("Restored up to position {position}{}.", last.await.ok().flatten().unwrap_or_default());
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

    /// Whether nothing may show of what committed after the point.
    fn is_a_limit(&self) -> bool {
        self.before.is_some() || self.time.is_some()
    }

    fn point(&self) -> Point {
        let position = self.position.map(Position).map(Point::Position);
        position.or(self.time.map(Point::Time)).or(self.before.map(Point::Before)).unwrap_or(Point::Latest)
    }
}

/// Whoever is done with a restored cluster deletes its folder, and whoever retires an archive deletes that.
fn check_apart(args: &Args, inventory: &Inventory) -> Result<()> {
    let archive = inventory.archive();
    let holds_archive = match (args.dir.canonicalize(), archive.folder()) {
        (Ok(dir), Some(archive)) => archive.starts_with(dir),
        _ => false,
    };
    ensure!(
        !holds_archive && !is_within(&args.dir, archive)?,
        Usage("--dir must neither lie within the archive's folder nor hold it".into())
    );
    Ok(())
}

/// Fails if the rows show an effect of the transaction that follows them. Only a replay of that tells its effect from one that
/// another statement has left, which the cluster had at that point too.
async fn check_no_early_effect(replayer: &Replayer<'_>, backup: &Backup, replayed: &Replayed) -> Result<()> {
    let effects_in = |it: &Replayed| driver(it.template.engine).early_effects(&it.rows.dir, &it.template);
    let effects = effects_in(replayed)?;
    if effects.is_empty() {
        return Ok(());
    }
    let begun = format!("{} had begun by then", effects.join(" and "));
    let next = replayer.try_out(backup, replayed.trial.position.next(), &[]).await.context(begun.clone())?;
    let left = effects_in(&next)?;
    ensure!(effects.iter().all(|it| left.contains(it)), begun);
    tracing::warn!("{begun}, and is as unfinished here as it was in the cluster");
    Ok(())
}

/// Makes the rows from the closest backup that turns out to be sound. Returns that with them.
async fn replay<'a>(
    args: &Args,
    inventory: &'a Inventory,
    replayer: &Replayer<'_>,
) -> Result<(&'a Backup, Replayed)> {
    let position = inventory.locate(args.point()).await?;
    let backups = match &args.backup {
        Some(name) => vec![inventory.backup(name)?],
        None => inventory.backups_for(position)?,
    };
    let replay_from = async |backup| {
        let plan = replayer.plan(backup, position, args.is_a_limit()).await?;
        let replayed = match args.backup {
            Some(_) => replayer.run(&plan, &[]).await?,
            None => replayer.run_witnessed(&plan).await?,
        };
        tell_standing(backup, plan.position);
        Ok::<_, anyhow::Error>((backup, replayed))
    };
    let (last, better) = backups.split_last().expect("there is at least one");
    for backup in better {
        match replay_from(backup).await {
            Err(error) if error.is::<Unusable>() => tracing::warn!("{error:#}; trying another backup"),
            done => return done,
        }
    }
    replay_from(last).await
}

fn tell_standing(backup: &Backup, position: Position) {
    let (name, advice) = (backup.name(), "`synod backup verify` compares it with its neighbours");
    match backup.standing {
        _ if backup.is_trusted_at(position) => {}
        Standing::Suspect => {
            tracing::warn!("backup {name} may have wrong rows: {}. {advice}", Backup::SUSPECT)
        }
        _ => eprintln!(
            "note: backup {name} has the rows of one member, and no other has confirmed them; {advice}"
        ),
    }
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
