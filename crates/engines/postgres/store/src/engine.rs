//! The server as the runtime sees it.

use std::future::pending;
use std::io::{self, Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use rustix::net::{Shutdown, shutdown};
use synod_config::Config;
use synod_postgres_shared::Door;
use synod_runtime::{Closed, Engine, EngineReport, Fault, Holdup, HoldupCause, NoBinlog, Streaming};
use synod_types::{Batch, Epoch, Position, Tip};

use crate::damage::scrub;
use crate::folder::{checkpoint, holds_rows, stream};
use crate::instance::Instance;
use crate::pages::Pages;
use crate::primary::WalTerm;
use crate::{Error, Programs, replica};

/// A member's PostgreSQL server.
#[derive(Clone)]
pub struct Postgres(State);

#[derive(Clone)]
enum State {
    /// There are no rows, and the log alone cannot make any: it begins after the founding. So the runtime fetches a
    /// checkpoint. Meanwhile the SQL port is held, and hangs up on every client.
    Empty(Arc<TcpListener>),
    Running(Arc<Instance>),
}

impl Postgres {
    pub(crate) fn of(instance: Arc<Instance>) -> Self {
        Self(State::Running(instance))
    }

    pub(crate) fn instance(&self) -> Option<&Arc<Instance>> {
        match &self.0 {
            State::Empty(_) => None,
            State::Running(instance) => Some(instance),
        }
    }

    fn open_empty(config: &Config) -> Result<Self, Error> {
        Programs::find(config, None)?;
        let cannot =
            |error| Error::Refused(format!("cannot listen for SQL on {}: {error}", config.store.sql));
        let port = Arc::new(TcpListener::bind(config.store.sql).map_err(cannot)?);
        let held = port.clone();
        std::thread::Builder::new().name("sql port".into()).spawn(move || while held.accept().is_ok() {})?;
        Ok(Self(State::Empty(port)))
    }
}

impl Engine for Postgres {
    const NAME: &str = "postgres";

    type Term = WalTerm;
    type Writer = ();
    type Snapshot = Pages;
    type Binlog = NoBinlog;

    fn open(dir: &Path, config: &Config) -> Result<Self, Fault> {
        if holds_rows(dir) {
            Ok(Self::of(Instance::start(dir, config, &[])?))
        } else {
            Ok(Self::open_empty(config)?)
        }
    }

    fn server_version(&self) -> Option<String> {
        Some(self.instance()?.programs.release.clone())
    }

    fn close(&self) -> Result<(), Fault> {
        match &self.0 {
            State::Empty(port) => {
                // This frees the port, and wakes the thread. It fails only if it has been done before.
                let _ = shutdown(port, Shutdown::Both);
                Ok(())
            }
            State::Running(instance) => instance.close(),
        }
    }

    async fn apply(&self, batch: Batch) -> Result<(), Fault> {
        let not_founded = || {
            Fault::Refused("this cluster was not founded with a PostgreSQL database: correct `engine`".into())
        };
        replica::apply(self.instance().ok_or_else(not_founded)?, batch).await
    }

    async fn skip(&self, batch: Batch) -> Result<(), Fault> {
        Err(Fault::Refused(format!(
            "position {} is void, but PostgreSQL cannot pass over WAL",
            batch.through().position
        )))
    }

    fn applied(&self) -> Tip {
        self.instance().map(|it| it.progress.applied()).unwrap_or_default()
    }

    async fn wait_applied(&self, position: Position) -> Result<(), Closed> {
        let Some(instance) = self.instance() else { return pending().await };
        instance.progress.wait_applied(position).await
    }

    fn flushed(&self) -> Position {
        self.instance().map(|it| it.progress.flushed()).unwrap_or_default()
    }

    async fn failed(&self) -> Fault {
        let Some(instance) = self.instance() else { return pending().await };
        instance.failed().await
    }

    fn is_responsive(&self) -> bool {
        self.instance().is_none_or(|it| it.is_responsive())
    }

    fn has_pulse(&self) -> bool {
        self.instance().is_none_or(|it| it.server.memory().take_pulse())
    }

    fn report(&self) -> EngineReport {
        let Some(memory) = self.instance().map(|it| it.server.memory()) else {
            return EngineReport::default();
        };
        let after = |ms: &AtomicU64, cause| Holdup::after(Duration::from_millis(ms.load(SeqCst)), cause);
        EngineReport {
            holdup: after(&memory.locked_ms, HoldupCause::Lock)
                .or(after(&memory.crowded_ms, HoldupCause::Connections)),
            refuses_logins: matches!(memory.door(), Door::Replica(_))
                && memory.takes_logins.load(SeqCst) == 0,
            ..EngineReport::default()
        }
    }

    fn promote(&self, epoch: Epoch, tip: Tip) -> (WalTerm, ()) {
        let instance = self.instance().expect("a store without rows reaches no position");
        (WalTerm::begin(instance.clone(), epoch, tip), ())
    }

    fn checkpoint(&self, dir: &Path) -> io::Result<Position> {
        let instance = self.instance().ok_or(io::ErrorKind::NotFound)?;
        synod_runtime::check_room_for_copy(
            &instance.server.data.path(),
            self.stream_bytes(),
            instance.disk_reserve,
        )?;
        checkpoint::make(instance, dir).map_err(io::Error::other)
    }

    fn streaming(&self) -> Option<&dyn Streaming> {
        Some(self)
    }

    fn snapshot_at(&self, position: Position) -> impl Future<Output = io::Result<Option<Pages>>> + use<> {
        let engine = self.clone();
        async move {
            engine.wait_applied(position).await.map_err(io::Error::other)?;
            Ok(engine.instance().cloned().map(Pages::of_member))
        }
    }

    fn scrub(&self, pace: &mut dyn FnMut(u64) -> bool) -> io::Result<()> {
        self.instance().map_or(Ok(()), |instance| scrub::run(instance, pace))
    }
}

impl Streaming for Postgres {
    fn stream_bytes(&self) -> u64 {
        let bytes = |path: &Path| synod_runtime::size_of_tree(path, std::fs::Metadata::len);
        let data = self.instance().map(|it| &it.server.data);
        data.map_or(0, |data| bytes(&data.path()).saturating_sub(bytes(&data.join("pg_wal"))))
    }

    fn send(&self, sink: &mut (dyn Write + Send)) -> io::Result<()> {
        stream::send(self.instance().ok_or(io::ErrorKind::NotFound)?, sink).map_err(io::Error::other)
    }

    fn unpack(&self, stream: &mut dyn Read, dir: &Path) -> io::Result<Position> {
        stream::unpack(stream, dir).map_err(io::Error::other)
    }

    /// The stream has everything.
    fn supplement(&self, dir: &Path, position: Position) -> io::Result<Position> {
        std::fs::create_dir(dir).map(|()| position)
    }
}
