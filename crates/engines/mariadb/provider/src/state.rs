//! All the parts of the provider. The commit path, the appliers and the rules are given only those that they use.

use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::{Mutex, RwLock};
use synod_config::Config;
use synod_mariadb_server::Feed;
use synod_runtime::{Role, Runtime};
use synod_telemetry::{Counter, Histogram, Metrics};
use synod_types::{Position, TxnId};
use tokio::sync::SetOnce;
use wsrep::Server;

use crate::accounts::logins::Logins;
use crate::apply::queue::Queue;
use crate::apply::read_ahead::ReadAhead;
use crate::catalog::Catalog;
use crate::commit::order::{Hold, Order};
use crate::commit::sequences::Caches;
use crate::commit::turn::Turns;
use crate::commit::victims::Victims;
use crate::maintenance::inspect::{self, Inspections};
use crate::maintenance::sql_thread::SqlThread;
use crate::park::{Wakers, wait_up_to};
use crate::process::Process;
use crate::reads::rounds::Rounds;
use crate::reads::snapshots::Snapshots;
use crate::schema::Schema;
use crate::session::shared::Sessions;
use crate::session::writers::Writers;
use crate::standing::Standing;
use crate::{apply, commit};

static STATE: OnceLock<ProviderState> = OnceLock::new();

pub struct ProviderState {
    pub config: Config,
    pub server: Server,
    pub order: Order,
    /// The holds of those who copy the rows. A schema change reads this from before it is logged until it has its claim.
    pub pauses: RwLock<Vec<Hold<'static>>>,
    /// Whether a copy of the rows holds the order, and began to while this member was not the primary.
    pub is_paused_as_replica: AtomicBool,
    /// Where the rows stood when this process began.
    pub started_at: Position,
    pub snapshots: Snapshots,
    /// Whether the server lets clients read tables yet.
    pub is_ready: AtomicBool,
    pub wakers: Wakers,
    pub queue: Queue,
    pub read_ahead: ReadAhead,
    pub schema: Schema,
    /// The schema changes that are void because they lost their primary.
    pub void_changes: Mutex<Vec<TxnId>>,
    pub sequences: Caches,
    pub rounds: Rounds,
    pub writers: Writers,
    pub sessions: Sessions,
    pub logins: Logins,
    pub victims: Victims,
    pub sql_thread: SqlThread,
    pub inspections: Inspections,
    pub counters: Counters,
    /// Runs the store's ports, and the sessions' questions to the log.
    pub tasks: tokio::runtime::Runtime,
    pub process: Process,
    pub standing: Standing,
    /// Set when the server has accepted the position of its rows.
    pub joined: SetOnce<()>,
    /// Set when the runtime has let go of the rows.
    pub closed: SetOnce<()>,
    /// Whether the server replays an archive for `synod restore`, and so belongs to no cluster.
    pub is_replaying: bool,
    /// Whether the operator's options turn the event scheduler on.
    pub runs_events: bool,
    /// Where that archive comes from, until the replay begins.
    pub feed: Mutex<Option<Feed>>,
    pub metrics: Metrics,
    /// Whether the library has tried out the server's insides, and made its functions return text.
    pub is_proven: AtomicBool,
    pub is_stopped: AtomicBool,
}

pub struct Counters {
    pub merged: Histogram,
    pub schema_changes: Counter,
    pub aborted: Counter,
    pub refused_write_sets: Counter,
    pub evicted: Counter,
    pub restored_settings: Counter,
    pub approvals: Counter,
    pub snapshot_waits: Counter,
}

impl ProviderState {
    /// Makes this the state that [`Self::get`] returns.
    pub fn install(self) -> Result<(), &'static str> {
        STATE.set(self).map_err(|_| "it is loaded already")
    }

    pub fn get() -> &'static Self {
        STATE.get().expect("the provider is loaded first")
    }

    pub fn catalog(&self) -> Catalog<'_> {
        Catalog::new(&self.server, &self.order, &self.schema, &self.standing)
    }

    pub fn commit_parts(&'static self) -> commit::Parts {
        commit::Parts {
            order: &self.order,
            wakers: &self.wakers,
            start_over: || commit::way_back::begin(Self::get()),
            sessions: &self.sessions,
            victims: &self.victims,
            queue: &self.queue,
            schema: &self.schema,
            catalog: self.catalog(),
            standing: &self.standing,
            server: &self.server,
            sql_thread: &self.sql_thread,
            tasks: &self.tasks,
        }
    }

    pub fn turns(&self) -> Turns<'_> {
        Turns {
            order: &self.order,
            snapshots: &self.snapshots,
            snapshot_waits: &self.counters.snapshot_waits,
            process: &self.process,
        }
    }

    pub fn apply_parts(&self) -> apply::Parts<'_> {
        apply::Parts {
            read_ahead: &self.read_ahead,
            queue: &self.queue,
            order: &self.order,
            turns: self.turns(),
            catalog: self.catalog(),
            process: &self.process,
            merged: &self.counters.merged,
            is_replaying: self.is_replaying,
            scrub_now: || inspect::scrub_now(Self::get()),
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(SeqCst)
    }

    /// The role to tell a client. The first comes a moment before the server is ready, so this waits for that.
    pub fn shown_role(&self) -> Role {
        let role = || self.standing.runtime().map_or(Role::Recovering, Runtime::role);
        if role() == Role::Recovering {
            return Role::Recovering;
        }
        wait_up_to(self.config.lease, || self.is_ready.load(SeqCst));
        role()
    }

    /// The appliers also run out of work when the rows are being replaced, and the server must not hear of that.
    pub fn wait_until_stopped(&self) {
        wait_up_to(Duration::MAX, || self.is_stopped());
    }

    /// The server lets clients in a moment before the library is ready for their statements.
    pub fn wait_until_proven(&self) {
        wait_up_to(Duration::MAX, || self.is_proven.load(SeqCst) || self.server.is_shutting_down());
    }
}
