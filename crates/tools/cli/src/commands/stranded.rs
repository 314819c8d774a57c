//! `synod member stranded`: the transactions that a forced recovery has left behind in an old member's log.
//!
//! It reads that log's files, and needs no old member to run. Those must stay off, since a majority of them would serve
//! whoever still knows them.

use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use serde_json::json;
use synod_client::Outline;
use synod_config::{Config, ConfigFile};
use synod_segments::RealFolder;
use synod_storage::{Options, Remains};
use synod_types::{Batch, Entry, Epoch, Generation, Position, Txn};

use super::Target;
use crate::engines::{Description, driver};

const READ_BYTES: usize = 1 << 20;
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// The synod.toml of a member that was given up, with its log's folder where that file says
    #[arg(value_name = "OLD")]
    old: PathBuf,
    #[command(flatten)]
    target: Target,
}

pub async fn run(args: Args) -> Result<()> {
    let (remote, config) = (args.target.remote()?, Config::load(&args.old)?);
    ensure!(config.cluster == remote.credentials.cluster(), "{} is of another cluster", args.old.display());
    let old = open(&config)?;
    let outline = remote.insist(TIMEOUT, async |log| log.outline().await).await?;
    let (after, is_whole) = last_shared(&old, &outline, config.founded_at.unwrap_or_default())?;
    let (mut describer, mut out) = (driver(config.engine).describer(), io::stdout().lock());
    let (member, mut count) = (config.member, 0);
    visit(&old, after.next()..=old.end(), |txn| {
        count += 1;
        let mut description = describer.describe(txn)?;
        if let Description::Needs(others) = description {
            visit(&old, others, |other| describer.learn(other))?;
            description = describer.describe(txn)?;
        }
        let line = match description {
            Description::Json(line) => line,
            Description::Needs(_) => {
                json!({ "position": txn.position, "id": txn.id.to_string(), "time": txn.time.to_string() })
            }
        };
        Ok(writeln!(out, "{line}")?)
    })?;
    ensure!(
        is_whole && old.is_end_certain(),
        "member {member}'s log is trimmed or damaged, so more than these {count} may be stranded: try another member's"
    );
    eprintln!(
        "Member {member}'s log has {count} transactions after position {after} that the cluster lacks."
    );
    Ok(())
}

fn open(config: &Config) -> Result<Remains> {
    let (dir, segment_bytes) = (&config.log.dir, config.log.segment_size);
    ensure!(dir.is_dir(), "there is no log in {}", dir.display());
    let options =
        Options { cluster: config.cluster, member: config.member, segment_bytes, generation: Generation(0) };
    Remains::open(Arc::new(RealFolder::open(dir)?), &options)
        .with_context(|| format!("cannot read {}; its log node must be stopped", dir.display()))
}

/// Walks back, past any hole, to the position before the first readable transaction that the cluster lacks. It also says
/// whether it has met no hole.
fn last_shared(old: &Remains, outline: &Outline, founded_at: Position) -> Result<(Position, bool)> {
    let (mut position, mut after, mut is_whole) = (old.end(), old.end(), true);
    while position > founded_at {
        let entries = old.read(position, 1)?;
        let Some(batch) = entries.iter().find_map(Entry::batch) else {
            (position, is_whole) = (old.before_hole(position), false);
            continue;
        };
        match last_of(batch.epoch(), outline)? {
            Some(last) if last >= position => break,
            Some(last) if last > batch.after().position => return Ok((last, is_whole)),
            _ => (position, after) = (batch.after().position, batch.after().position),
        }
    }
    Ok((after, is_whole))
}

/// The last position that `epoch` has in the cluster's log, if it has any.
fn last_of(epoch: Epoch, outline: &Outline) -> Result<Option<Position>> {
    if outline.epochs.first().is_none_or(|oldest| epoch < oldest.epoch) {
        bail!(
            "the cluster has had so many failovers since epoch {epoch} that it has forgotten where that ended"
        );
    }
    Ok(outline.spans().find(|(other, _)| *other == epoch).map(|(_, positions)| *positions.end()))
}

/// Shows `each` whatever the log has of these positions.
fn visit(
    old: &Remains,
    positions: RangeInclusive<Position>,
    mut each: impl FnMut(Txn<'_>) -> Result<()>,
) -> Result<()> {
    let (mut next, last) = (*positions.start(), old.end().min(*positions.end()));
    while next <= last {
        let (entries, wanted) = (old.read(next, READ_BYTES)?, next..=last);
        let txns = entries.iter().filter_map(Entry::batch).flat_map(Batch::txns);
        txns.filter(|txn| wanted.contains(&txn.position)).try_for_each(&mut each)?;
        next = entries.last().map_or(next, |entry| entry.position.max(next)).next();
    }
    Ok(())
}
