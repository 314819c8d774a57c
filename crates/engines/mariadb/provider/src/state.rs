//! The one member that a server is: its parts, its start and its end.

use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use synod_config::{Config, ConfigFile};
use synod_mariadb_server::{BINARY_VARIABLE, CONFIG_VARIABLE, Feed, Marker, VoidChanges, stop_preloading};
use synod_runtime::{Admission, Fault, Role, Runtime};
use synod_telemetry::{Counter, Histogram, Metrics, logging};
use synod_types::{Numbering, Position, Timestamp, Tip, TxnId};
use tokio::sync::SetOnce;
use wsrep::{Lending, Server, Sql, Thread};

use crate::accounts::logins::Logins;
use crate::apply::queue::Queue;
use crate::apply::replay;
use crate::client_error::{self, ClientError};
use crate::commit::committer::{self, Committer};
use crate::commit::order::{Hold, Order};
use crate::commit::permits::{PERMITS, Permits};
use crate::commit::sequencer::Sequencer;
use crate::commit::sequences::Caches;
use crate::commit::victims::Victims;
use crate::engine::MariaDb;
use crate::maintenance::inspect::{self, Inspections};
use crate::maintenance::sql_thread::SqlThread;
use crate::park::{self, block_on};
use crate::reads::snapshots::Snapshots;
use crate::reads::{self, Reads};
use crate::schema::Schema;
use crate::session::{self, Session, Sessions};

/// How long a session waits for the log: for a strong read, a lookup, or the verdict on a deposed primary's commit.
pub const WAIT: Duration = Duration::from_secs(5);
/// For the few waits that nothing signals, all of them at a start, a stop or a change of primary.
const POLL: Duration = Duration::from_millis(2);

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
    is_ready: AtomicBool,
    pub committer: Committer,
    /// `None` if each session commits on its own thread.
    pub lending: Option<Lending>,
    pub queue: Queue,
    pub schema: Schema,
    /// The schema changes that are void because they lost their primary.
    pub void_changes: Mutex<Vec<TxnId>>,
    pub sequences: Caches,
    pub reads: Reads,
    pub sessions: Sessions,
    pub logins: Logins,
    pub permits: Permits,
    pub victims: Victims,
    pub sql_thread: SqlThread,
    pub inspections: Inspections,
    pub counters: Counters,
    /// Runs the store's ports, and the sessions' questions to the log.
    pub tasks: tokio::runtime::Runtime,
    pub fault: SetOnce<Fault>,
    /// Set when the server has accepted the position of its rows.
    pub joined: SetOnce<()>,
    /// Set when the runtime has let go of the rows.
    pub closed: SetOnce<()>,
    /// Whether the server replays an archive for `synod restore`, and so belongs to no cluster.
    pub is_replaying: bool,
    /// Where that archive comes from, until the replay begins.
    feed: Mutex<Option<Feed>>,
    metrics: Metrics,
    /// `None` if the server replays, or was stopped before the runtime had started.
    runtime: SetOnce<Option<Runtime<MariaDb>>>,
    /// Whether the library has tried out the server's insides, and made its functions return text.
    is_proven: AtomicBool,
    is_stopped: AtomicBool,
    /// The `synod` binary and the configuration file.
    paths: [PathBuf; 2],
}

pub struct Counters {
    pub merged: Histogram,
    pub schema_changes: Counter,
    pub aborted: Counter,
    pub refused_write_sets: Counter,
    pub evicted: Counter,
    pub restored_settings: Counter,
    pub snapshot_waits: Counter,
}

impl ProviderState {
    /// Sets the member up, for rows that end at `tip`.
    pub fn load(server: Server, tip: Tip) -> Result<&'static Self, String> {
        logging::init();
        exit_on_panic();
        let variable = |name| std::env::var_os(name).map(PathBuf::from).ok_or("start it with `synod store`");
        let paths = [variable(BINARY_VARIABLE)?, variable(CONFIG_VARIABLE)?];
        wsrep::prove_preloading()?;
        let config = Config::load(&paths[1]).map_err(|error| error.to_string())?;
        let numbering = Numbering::begin(config.member, Timestamp::now());
        server.number_from(numbering.first_connection, numbering.first_statement);
        let marker = Marker::read(".".as_ref()).map_err(|error| error.to_string())?;
        let feed = Feed::of_this_server().map_err(|error| error.to_string())?;
        let mut tasks = tokio::runtime::Builder::new_multi_thread();
        let tasks = tasks.worker_threads(2).thread_name("synod-worker").enable_all().build();
        let metrics = Metrics::new();
        let counter = |name, help| metrics.counter(&format!("synod_mariadb_{name}_total"), help);
        let lending =
            committer::lending(config.mariadb.commit_thread, &server.release()).inspect_err(|why| {
                tracing::info!("each session commits on its own thread, which is slower: {why}")
            });
        let provider = Self {
            lending: lending.ok(),
            permits: Permits::new(PERMITS),
            config,
            server,
            order: Order::new(tip),
            pauses: RwLock::default(),
            is_paused_as_replica: AtomicBool::new(false),
            started_at: tip.position,
            snapshots: Snapshots::default(),
            is_ready: AtomicBool::new(false),
            committer: Committer::start().map_err(|error| error.to_string())?,
            queue: Queue::new(tip),
            schema: Schema::new(marker),
            void_changes: VoidChanges::read(".".as_ref()).map_err(|error| error.to_string())?.0.into(),
            sequences: Caches::default(),
            reads: Reads::default(),
            sessions: Sessions::default(),
            logins: Logins::new(&metrics),
            victims: Victims::default(),
            sql_thread: SqlThread::new(tip.position),
            inspections: Inspections::new().map_err(|error| error.to_string())?,
            counters: Counters {
                merged: metrics.sizes("synod_mariadb_merged_transactions", "Transactions applied as one"),
                schema_changes: counter("schema_changes", "Schema changes run"),
                aborted: counter(
                    "aborted_transactions",
                    "Open transactions aborted by a schema change or KILL",
                ),
                refused_write_sets: counter(
                    "refused_write_sets",
                    "Transactions rolled back because their write sets were not what InnoDB had changed",
                ),
                evicted: counter("evicted_sessions", "Sessions closed because their locks held up the log"),
                snapshot_waits: counter(
                    "snapshot_waits",
                    "Commits that slept until a reader had taken its snapshot",
                ),
                restored_settings: counter(
                    "restored_settings",
                    "Global variables found changed, and put back",
                ),
            },
            tasks: tasks.map_err(|error| error.to_string())?,
            fault: SetOnce::new(),
            joined: SetOnce::new(),
            closed: SetOnce::new(),
            is_replaying: feed.is_some(),
            feed: Mutex::new(feed),
            metrics,
            runtime: SetOnce::new(),
            is_proven: false.into(),
            is_stopped: false.into(),
            paths,
        };
        STATE.set(provider).map_err(|_| "it is loaded already")?;
        synod_mariadb_server::start_pulse().map_err(|error| error.to_string())?;
        wsrep::at_exit(note_stop);
        Ok(Self::get())
    }

    pub fn get() -> &'static Self {
        STATE.get().expect("the provider is loaded first")
    }

    /// The runtime, once it has started.
    pub fn runtime(&self) -> Option<&Runtime<MariaDb>> {
        self.runtime.get()?.as_ref()
    }

    /// Whether another member holds the lease, as far as the local log node knows.
    pub fn follows_another(&self) -> bool {
        let holder = self.runtime().and_then(Runtime::lease_holder);
        holder.is_some_and(|(member, _)| member != self.config.member)
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(SeqCst)
    }

    /// Runs the store, from the moment at which the server has started.
    pub async fn run(&'static self) {
        let mut told_to_stop = None;
        while !self.server.has_started() || !self.joined.initialized() {
            // A SIGTERM that comes while the server starts its appliers can leave it waiting for them for ever.
            if self.server.is_shutting_down()
                && told_to_stop.get_or_insert_with(Instant::now).elapsed() > WAIT
            {
                exit(&"the server was stopped while it started");
            }
            if self.is_stopped() {
                return drop(self.runtime.set(None));
            }
            tokio::time::sleep(POLL).await;
        }
        // Members have the same `server_id`, and often the same second of their start. Another ID would disable their events.
        self.server.set_short_uuid_series(self.config.member.get());
        let proving = Sql::spawn(&self.server, "synod-probe", |sql| {
            wsrep::return_text(sql, "synod_role()")?;
            wsrep::prove_snapshots(sql)?;
            wsrep::prove_definitions(sql)?;
            wsrep::prove_progress(sql)?;
            wsrep::prove_waits()?;
            wsrep::prove_generated_columns(sql)?;
            wsrep::prove_ranges(sql)?;
            wsrep::prove_comparisons(sql)?;
            wsrep::find_fields(sql)?;
            wsrep::prove_row_checks(sql)
        });
        if let Err(why) =
            proving.unwrap_or_else(|error| exit(&error)).join().expect("a panic ends the process")
        {
            exit(&format!("Synod cannot start in MariaDB {}: {why}", self.server.release()));
        }
        if !self.is_replaying {
            let check = |sql: &mut Sql| crate::accounts::configured::check_applied(sql, &self.config);
            let checking = Sql::spawn(&self.server, "synod-accounts", check);
            if let Err(why) =
                checking.unwrap_or_else(|error| exit(&error)).join().expect("a panic ends the process")
            {
                exit(&format!("cannot apply the [[users]]: {why}"));
            }
        }
        self.is_proven.store(true, SeqCst);
        let mending =
            Sql::spawn(&self.server, "synod-fulltext", |sql| crate::apply::fulltext::mend(&self.server, sql));
        if let Err(why) =
            mending.unwrap_or_else(|error| exit(&error)).join().expect("a panic ends the process")
        {
            exit(&format!("cannot list the FULLTEXT indexes: {why}"));
        }
        let feed = self.feed.lock().take();
        if let Some(feed) = feed {
            let _ = self.runtime.set(None);
            return replay::run(self, feed).await.unwrap_or_else(|error| exit(&error));
        }
        self.show_metrics();
        self.schema.roster.read_doubts(self);
        self.sql_thread.start(self).unwrap_or_else(|error| exit(&error));
        let started = Runtime::start(&self.config, self.metrics.clone()).await;
        let _ = self.runtime.set(Some(started.unwrap_or_else(|error| exit(&error))));
        let runtime = self.runtime().expect("it has just been set");
        tokio::spawn(reads::confirm_rounds(self, runtime));
        tokio::spawn(self.permits.expire());
        tokio::spawn(inspect::scrub_on_suspicion(self));
        tokio::spawn(inspect::follow_unreadable_tables(self));
        tokio::spawn(inspect::follow_catalog(self));
        tokio::spawn(inspect::follow_definitions(self));
        tokio::spawn(self.follow_roles(runtime));
        exit(&runtime.failed().await)
    }

    /// The role to tell a client. The first comes a moment before the server is ready, so this waits for that.
    pub fn shown_role(&self) -> Role {
        let role = || self.runtime().map_or(Role::Recovering, Runtime::role);
        if role() == Role::Recovering {
            return Role::Recovering;
        }
        wait_up_to(self.config.lease, || self.is_ready.load(SeqCst));
        role()
    }

    async fn follow_roles(&self, runtime: &Runtime<MariaDb>) {
        let mut roles = runtime.watch_role();
        while roles.wait_for(|role| *role != Role::Recovering).await.is_ok() {
            let Ok(admission) = runtime.admit() else { continue };
            self.sessions.admit(&admission);
            if !self.is_ready.load(SeqCst) {
                self.server.set_ready();
                self.is_ready.store(true, SeqCst);
            }
            admission.ended().await;
            self.sql_thread.wake();
        }
    }

    fn show_metrics(&'static self) {
        let show = |name, help, read: fn(&Self) -> usize| {
            self.metrics.computed(name, help, move || read(self) as f64)
        };
        show("synod_mariadb_sessions", "Open sessions", |provider| provider.sessions.count());
        show("synod_mariadb_queued_bytes", "Chosen and waiting for an applier", |provider| {
            provider.queue.bytes()
        });
        show("synod_mariadb_schema_change_running", "1 while a schema change holds up writes", |provider| {
            provider.schema.running().is_some().into()
        });
    }

    /// Hands the lease over, and waits until all that has begun to commit has finished and been answered.
    pub fn stop(&'static self) {
        if !self.server.has_started() {
            self.is_stopped.store(true, SeqCst);
        }
        if let Some(runtime) = block_on(self.runtime.wait()) {
            self.tasks.block_on(runtime.shut_down()).unwrap_or_else(|error| exit(&error));
        }
        self.queue.close();
        self.tasks.spawn(self.exit_on_fault());
        let is_quiet = || self.order.is_quiet() && !self.fault.initialized();
        let has_answered = || self.sessions.matching(Session::is_owed_answer).is_empty();
        wait_up_to(Duration::MAX, is_quiet);
        wait_up_to(WAIT, has_answered);
        // A hold keeps work back for as long as its session likes, and the server ends no session before the appliers.
        if self.queue.clear() && !has_answered() {
            stop_at_once("a session waits behind commits that are held back");
        }
        wait_up_to(Duration::MAX, is_quiet);
        self.is_stopped.store(true, SeqCst);
        self.sql_thread.join();
        self.inspections.join();
        logging::flush();
    }

    /// The appliers also run out of work when the rows are being replaced, and the server must not hear of that.
    pub fn wait_until_stopped(&self) {
        wait_up_to(Duration::MAX, || self.is_stopped());
    }

    /// The thread that meets a fault never returns, and a server that shuts down would wait for it for ever.
    async fn exit_on_fault(&self) {
        match self.fault.wait().await {
            // The rows are whole up to there, and the next start tries the record again.
            Fault::Mismatch { position, .. } => {
                stop_at_once(&format!("an applier cannot finish position {position}"))
            }
            Fault::Full(why) => stop_at_once(why),
            fault => exit(fault),
        }
    }

    /// Reports that the rows cannot be used any more, and keeps the calling thread from making them worse.
    pub fn fail(&self, fault: Fault) -> ! {
        let _ = self.fault.set(fault);
        park::forever()
    }

    /// Starts over as `synod store`, under the same process ID. The rows are then recovered as after a crash.
    pub fn restart(&self, why: &str) -> ! {
        // The new program would know nothing of the signal.
        if self.server.is_shutting_down() {
            tracing::warn!("stopping at once, in place of a restart: {why}");
            logging::flush();
            wsrep::exit(0);
        }
        tracing::warn!("restarting the server: {why}");
        logging::flush();
        let [binary, config] = &self.paths;
        let mut command = Command::new(binary);
        stop_preloading(&mut command);
        let error = wsrep::replace_process(command.args(["store", "--config"]).arg(config).current_dir("/"));
        exit(&format!("cannot run {} ({error}); start the store again", binary.display()))
    }

    /// The server lets clients in a moment before the library is ready for their statements.
    pub fn wait_until_proven(&self) {
        wait_up_to(Duration::MAX, || self.is_proven.load(SeqCst) || self.server.is_shutting_down());
    }

    /// The term in which the thread's session may write.
    pub fn sequencer_for(&self, thread: &Thread) -> Result<Arc<Sequencer>, ClientError> {
        let admission = session::with(thread, |local| local.session.admission(self)).ok();
        let sequencer = admission.filter(|it| !it.is_over()).and_then(|it| it.primary().cloned());
        sequencer.ok_or_else(|| self.not_primary())
    }

    pub fn is_primary(&self) -> bool {
        self.runtime().is_some_and(|runtime| runtime.role() == Role::Primary)
    }

    pub fn not_primary(&self) -> ClientError {
        let primary = self.runtime().and_then(Runtime::primary).filter(|it| it.member != self.config.member);
        let hint = primary.map(|it| format!("; member {} is, at {}", it.member, it.sql)).unwrap_or_default();
        ClientError::new(
            client_error::NOT_PRIMARY,
            format!("nothing was committed: this is not the primary{hint}"),
        )
    }

    /// The error for a session whose role is over.
    pub fn role_changed(&self, admission: &Admission<MariaDb>) -> ClientError {
        match admission.primary() {
            Some(_) => self.not_primary(),
            None => {
                ClientError::new(client_error::UNAVAILABLE, "this member's role has changed; connect again")
            }
        }
    }
}

pub fn wait_up_to(limit: Duration, condition: impl Fn() -> bool) {
    let began = Instant::now();
    while !condition() && began.elapsed() < limit {
        std::thread::sleep(POLL);
    }
}

/// Lets the next start notice a file that was put back meanwhile.
extern "C" fn note_stop() {
    if let Err(error) = synod_mariadb_server::note_stop(&ProviderState::get().config.store.dir) {
        tracing::warn!("cannot note the times of the server's files: {error}");
        logging::flush();
    }
}

/// Ends a shutdown that would otherwise never end. The next start recovers the rows as after a crash.
fn stop_at_once(why: &str) -> ! {
    tracing::info!("stopping at once, since {why}");
    logging::flush();
    wsrep::exit(0)
}

/// Ends the process for a reason that only the operator can remove.
fn exit(why: &dyn std::fmt::Display) -> ! {
    tracing::error!("{why}");
    logging::flush();
    wsrep::exit(1)
}

/// A server that lived on without one of these threads might keep the lease and do nothing.
fn exit_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!("this is a bug in Synod: {panic}\n{}", std::backtrace::Backtrace::force_capture());
        logging::flush();
        wsrep::exit(wsrep::EXIT_BUG);
    }));
}
