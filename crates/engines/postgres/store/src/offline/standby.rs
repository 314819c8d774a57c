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
pub const STUCK_AFTER: Duration = Duration::from_secs(30 * 60);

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

    /// Waits until it has replayed everything up to `lsn`. Fails if it exits, or if its replay is stuck.
    pub fn wait_for_replay(&self, lsn: Lsn) -> Result<(), Error> {
        let lacks_wal = || format!("it needs the WAL up to {lsn}");
        self.wait_until(STUCK_AFTER, || (self.replayed() >= lsn).then_some(()).ok_or_else(lacks_wal))
    }

    /// Waits until it admits sessions. Fails if it exits, or if its replay stands still for `patience`.
    ///
    /// Only more WAL may help. An open transaction can have locked a catalog, or have too many subtransactions to be listed.
    pub fn wait_for_sessions(&self, patience: Duration) -> Result<(), Error> {
        let refused = |error| format!("it admits no session: {error}");
        self.wait_until(patience, || self.server.any_session().map(drop).map_err(refused))
    }

    fn wait_until(&self, patience: Duration, check: impl Fn() -> Result<(), String>) -> Result<(), Error> {
        let (mut reached, mut since) = (Lsn(0), Instant::now());
        while let Err(why) = check() {
            self.check_running()?;
            if self.replayed() != reached {
                (reached, since) = (self.replayed(), Instant::now());
            } else if since.elapsed() > patience {
                return Err(Error::Refused(format!("PostgreSQL's recovery is stuck at {reached}: {why}")));
            }
            std::thread::sleep(LOOK_EVERY);
        }
        Ok(())
    }

    /// Fails if it has exited.
    pub fn check_running(&self) -> Result<(), Error> {
        self.exit.get().map_or(Ok(()), |fault| Err(Error::Refused(fault.to_string())))
    }

    fn replayed(&self) -> Lsn {
        self.server.memory().replayed.get()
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
