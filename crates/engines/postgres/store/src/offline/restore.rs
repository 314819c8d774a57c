//! Taking a backup to a later position, and leaving it as a server leaves its files when it stops in good order.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use futures_util::FutureExt;
use synod_config::Config;
use synod_runtime::{Fault, Moment};
use synod_types::{Batch, Position, Tip};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::standby::{LOOK_EVERY, Standby};
use crate::damage::{census, scrub};
use crate::folder::open_folder::OpenFolder;
use crate::folder::pg_wal::PgWal;
use crate::folder::saved::Saved;
use crate::folder::{DATA, major_version};
use crate::instance::Instance;
use crate::pages::Pages;
use crate::server::tools;
use crate::{Error, Postgres, Programs};

/// A standby of recovered rows admits sessions at once, unless a prepared transaction has locked a catalog.
const WAIT_FOR_SESSIONS: Duration = Duration::from_secs(30);

/// Applies `batches` to the rows in `dir`, checks all their pages, and returns the tip that they have reached. The rows are
/// then ready for [`found`](crate::found).
pub async fn replay(
    dir: PathBuf,
    config: Config,
    voids: BTreeSet<Position>,
    batches: mpsc::Receiver<Batch>,
) -> Result<Tip, Fault> {
    let tasks = tokio::runtime::Handle::current();
    let restore = move || {
        // A standby that admits sessions would stop wherever the WAL raises `max_connections`.
        let instance = Instance::start(&dir, &config, &["--listen_addresses=", "--hot_standby=off"])?;
        let reached = tasks.block_on(async {
            let reached = synod_runtime::replay(&Postgres::of(instance.clone()), &voids, batches).await?;
            while instance.progress.flushed() < instance.progress.last_whole().tip.position {
                if let Ok(fault) = tokio::time::timeout(LOOK_EVERY, instance.failed()).await {
                    return Err(fault);
                }
            }
            Ok(reached)
        });
        let reached = instance.close().and(reached)?;
        settle(&dir, &config)?;
        Ok(reached)
    };
    spawn_blocking(restore).await.expect("a restore does not panic")
}

/// Recovers the rows in `dir` from their own WAL, and checks all their pages. Returns the last tip that was saved. Blocks.
pub fn settle(dir: &Path, config: &Config) -> Result<Tip, Error> {
    let (programs, end) = read_out(dir, config)?;
    tools::run_alone_in(&programs, dir, Some(config), "template0", "")?;
    let (saved, data) = (Saved::load(dir)?, OpenFolder::open(&dir.join(DATA))?);
    let control = tools::control_data(&programs, &data)?;
    if control.checkpoint < end || control.timeline != saved.timelines.last().number {
        return Err(Error::Damaged(format!(
            "recovery has ended at {}, and not at {end}",
            control.checkpoint
        )));
    }
    tools::checksums(&programs, &data, "--check")?;
    if Moment::End.is_asked(config) {
        sum(&programs, dir, config)?;
    }
    Ok(saved.mark.tip)
}

/// Each `DROP DATABASE` that has begun in the settled rows in `dir`. The server gives the database up before it commits. Blocks.
pub fn unfinished_drops(dir: &Path, config: &Config) -> Result<Vec<String>, Error> {
    const LIST: &str = "synod-drops";
    let programs = Programs::find(config, Some(major_version(dir)?))?;
    let copy = format!(
        "COPY (SELECT 'DROP DATABASE ' || quote_ident(datname) FROM pg_database WHERE datconnlimit = -2) \
         TO '/proc/self/cwd/{LIST}';\n"
    );
    tools::run_alone_in(&programs, dir, Some(config), "template0", &copy)?;
    let file = dir.join(DATA).join(LIST);
    let drops = String::from_utf8_lossy(&std::fs::read(&file)?).lines().map(String::from).collect();
    std::fs::remove_file(file)?;
    Ok(drops)
}

/// Only recovered rows can always be summed. Before that, an open transaction can hold a lock, or keep a standby from admitting sessions.
fn sum(programs: &Programs, dir: &Path, config: &Config) -> Result<(), Error> {
    let standby = Standby::start(programs, dir, config, &|_| {})?;
    let summing = Moment::End.answer(config, async || {
        standby.wait_for_sessions(WAIT_FOR_SESSIONS).map_err(std::io::Error::other)?;
        Ok(Some(Pages::at_rest(standby.server.clone())))
    });
    summing.now_or_never().expect("it waits only for the snapshot");
    standby.shut_down();
    Ok(())
}

/// Has a standby replay all WAL that the rows have. Returns where the WAL ends.
fn read_out(dir: &Path, config: &Config) -> Result<(Programs, synod_postgres_shared::Lsn), Error> {
    let programs = Programs::find(config, Some(major_version(dir)?))?;
    programs.account.give_tree(&dir.join(DATA))?;
    let (data, saved) = (OpenFolder::open(&dir.join(DATA))?, Saved::load(dir)?);
    let control = tools::control_data(&programs, &data)?;
    census::discard_if_outdated(dir)?;
    census::prepare(&data, programs.account, control.redo)?;
    let end = PgWal::of(&data)?.keep_chosen(&saved, control.checkpoint)?;
    let standby = Standby::start(&programs, dir, config, &|_| {})?;
    standby.wait_for_replay(end)?;
    standby.shut_down();
    // The notes go no further, and a blank or old page passes its checksum.
    scrub::check_at_rest(&data)?;
    Ok((programs, end))
}
