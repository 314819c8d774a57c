//! A standby that the log does not feed, and that only the store can log in to.

use std::os::unix::net::UnixListener;
use std::path::Path;
use std::process::Command;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use synod_config::Config;
use synod_postgres_shared::{Door, Inheritance, Lsn};
use synod_runtime::Fault;

use crate::folder::DATA;
use crate::folder::open_folder::OpenFolder;
use crate::server::{Lock, RunFolder, Server};
use crate::{Error, Programs};

pub const LOOK_EVERY: Duration = Duration::from_millis(50);
/// Syncing a large data directory, or replaying the copy of a database, can take minutes.
const STUCK_AFTER: Duration = Duration::from_secs(30 * 60);

/// It is stopped when this is dropped. All its methods block.
pub struct Standby {
    pub server: Arc<Server>,
    exit: Arc<OnceLock<Fault>>,
    /// The tap connects as the server starts, though it has nothing to send before a promotion.
    _tap: UnixListener,
}

impl Standby {
    /// It replays what is in `pg_wal`, and no more unless `adjust` gives it a source.
    pub fn start(
        programs: &Programs,
        dir: &Path,
        config: &Config,
        adjust: &dyn Fn(&mut Command),
    ) -> Result<Self, Error> {
        let lock = Lock::take(&Server::lock_file(dir))?;
        programs.account.give_tree(&dir.join(DATA))?;
        let (data, run) =
            (OpenFolder::open(&dir.join(DATA))?, RunFolder::create(&dir.with_extension("run"), programs)?);
        let (exit, _tap) = (Arc::new(OnceLock::new()), run.listen(Inheritance::TAP_SOCKET)?);
        let for_exit = exit.clone();
        let adjust = |it: &mut Command| adjust(it.args(["--listen_addresses=", "--primary_conninfo="]));
        let on_exit = move |fault| drop(for_exit.set(fault));
        let server = Arc::new(Server::start(programs, config, (dir, data, run, lock), &adjust, on_exit)?);
        server.memory().set_door(Door::Replica(0));
        Ok(Self { server, exit, _tap })
    }

    /// Waits until it admits sessions, and shows everything up to `lsn`. Fails if it exits, or if its replay is stuck.
    pub fn wait_for(&self, lsn: Lsn) -> Result<(), Error> {
        let question = format!("SELECT pg_last_wal_replay_lsn() >= '{lsn}'");
        let ask = || Ok::<bool, Error>(self.server.any_session()?.query_one(&question, &[])?.get(0));
        let (mut reached, mut since) = (Lsn(0), Instant::now());
        while !ask().unwrap_or(false) {
            if let Some(fault) = self.exit.get() {
                return Err(Error::Refused(fault.to_string()));
            }
            let replayed = self.server.memory().replayed.get();
            if replayed != reached {
                (reached, since) = (replayed, Instant::now());
            } else if since.elapsed() > STUCK_AFTER {
                let why =
                    ask().map_or_else(|error| error.to_string(), |_| format!("it needs the WAL up to {lsn}"));
                return Err(Error::Refused(format!("PostgreSQL's recovery is stuck at {reached}: {why}")));
            }
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(())
    }

    /// Has it write out its pages and note how far it has got, and then stop.
    pub fn shut_down(self) {
        self.server.signal(Signal::INT);
        self.exit.wait();
    }
}

impl Drop for Standby {
    fn drop(&mut self) {
        // Whoever uses the folder next waits for its lock.
        let _ = self.server.stop();
    }
}
