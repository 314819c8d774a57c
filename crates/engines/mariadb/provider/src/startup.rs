//! How the provider comes up inside the server, and how it stops.

use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use synod_config::{Config, ConfigFile};
use synod_mariadb_server::{BINARY_VARIABLE, CONFIG_VARIABLE, Feed, Marker, VoidChanges};
use synod_runtime::{Role, Runtime};
use synod_telemetry::{Metrics, logging};
use synod_types::{Numbering, Position, Timestamp, Tip};
use tokio::sync::SetOnce;
use wsrep::{Fence, Server, Sql};

use crate::accounts::configured;
use crate::accounts::logins::Logins;
use crate::apply::queue::Queue;
use crate::apply::read_ahead::ReadAhead;
use crate::apply::{fulltext, replay};
use crate::commit::order::Order;
use crate::commit::sequences::Caches;
use crate::commit::turn::HAS_BATCH;
use crate::commit::victims::Victims;
use crate::engine::MariaDb;
use crate::maintenance::inspect::{self, Inspections};
use crate::maintenance::sql_thread::{SqlThread, flush_redo};
use crate::park::{POLL, WAIT, Wakers, block_on, wait_up_to};
use crate::process::{Process, exit, exit_on_panic, stop_at_once};
use crate::reads;
use crate::reads::snapshots::Snapshots;
use crate::schema::Schema;
use crate::session::shared::{Session, Sessions};
use crate::standing::Standing;
use crate::state::{Counters, ProviderState};

/// Sets the member up, for rows that end at `tip`.
pub fn load(server: Server, tip: Tip) -> Result<&'static ProviderState, String> {
    logging::init();
    exit_on_panic();
    let variable = |name| std::env::var_os(name).map(PathBuf::from).ok_or("start it with `synod store`");
    let paths = [variable(BINARY_VARIABLE)?, variable(CONFIG_VARIABLE)?];
    wsrep::prove_preloading()?;
    let config = Config::load(&paths[1]).map_err(|error| error.to_string())?;
    let numbering = Numbering::begin(config.member, Timestamp::now());
    server.number_from(numbering.first_connection, numbering.first_statement);
    let runs_events = server.hold_event_scheduler();
    let marker = Marker::read(".".as_ref()).map_err(|error| error.to_string())?;
    let feed = Feed::of_this_server().map_err(|error| error.to_string())?;
    let mut tasks = tokio::runtime::Builder::new_multi_thread();
    let tasks = tasks.worker_threads(2).thread_name("synod-worker").enable_all().build();
    let metrics = Metrics::new();
    let counter = |name, help| metrics.counter(&format!("synod_mariadb_{name}_total"), help);
    let provider = ProviderState {
        process: Process::new(server.clone(), paths),
        standing: Standing::new(config.member),
        read_ahead: ReadAhead::new(server.clone(), config.store.memory, &metrics),
        config,
        server,
        order: Order::new(tip),
        pauses: RwLock::default(),
        is_paused_as_replica: AtomicBool::new(false),
        started_at: tip.position,
        snapshots: Snapshots::default(),
        is_ready: AtomicBool::new(false),
        wakers: Wakers::start().map_err(|error| error.to_string())?,
        queue: Queue::new(tip),
        schema: Schema::new(marker),
        void_changes: VoidChanges::read(".".as_ref()).map_err(|error| error.to_string())?.0.into(),
        sequences: Caches::default(),
        rounds: Default::default(),
        writers: Default::default(),
        sessions: Sessions::default(),
        logins: Logins::new(&metrics),
        victims: Victims::default(),
        sql_thread: SqlThread::new(tip.position),
        inspections: Inspections::new().map_err(|error| error.to_string())?,
        counters: Counters {
            merged: metrics.sizes("synod_mariadb_merged_transactions", "Transactions applied as one"),
            schema_changes: counter("schema_changes", "Schema changes run"),
            approvals: counter("approvals", "Schema changes that a successor was allowed to finish"),
            aborted: counter("aborted_transactions", "Open transactions aborted by a schema change or KILL"),
            refused_write_sets: counter(
                "refused_write_sets",
                "Transactions rolled back because their write sets were not what InnoDB had changed",
            ),
            evicted: counter("evicted_sessions", "Sessions closed because their locks held up the log"),
            snapshot_waits: counter(
                "snapshot_waits",
                "Commits that slept until a reader had taken its snapshot",
            ),
            restored_settings: counter("restored_settings", "Global variables found changed, and put back"),
        },
        tasks: tasks.map_err(|error| error.to_string())?,

        joined: SetOnce::new(),
        closed: SetOnce::new(),
        runs_events,
        is_replaying: feed.is_some(),
        feed: Mutex::new(feed),
        metrics,

        is_proven: false.into(),
        is_stopped: false.into(),
    };
    provider.install()?;
    wsrep::set_fence(fence()).map_err(|error| error.to_string())?;
    wsrep::restart_at_old_pages(|why| ProviderState::get().process.restart(why));
    // Payments are refused at the reserve, and slowed just before. So a query must leave as much again.
    let reserve = ProviderState::get().config.store.disk_reserve;
    wsrep::limit_scratch_files(move |total, free| {
        free < 2 * synod_types::DiskSpace::new(total, free, reserve).reserve
    });
    synod_mariadb_server::start_pulse().map_err(|error| error.to_string())?;
    wsrep::at_exit(note_stop);
    Ok(ProviderState::get())
}

fn fence() -> Fence {
    Fence {
        mark: || if crate::planted::is_on("no-fence") { 0 } else { ProviderState::get().order.exposed().0 },
        wait_as_client: |mark| ProviderState::get().order.wait_until_chosen(Position(mark)),
        wait: |mark| {
            let order = &ProviderState::get().order;
            if !order.is_chosen(Position(mark)) {
                // The session whose turn it is may be waiting for this write, and has yet to tell of its batch.
                HAS_BATCH.notify_one();
                block_on(order.until_chosen(Position(mark)));
            }
        },
    }
}

/// Runs the store, from the moment at which the server has started.
pub async fn run(provider: &'static ProviderState) {
    let mut told_to_stop = None;
    while !provider.server.has_started() || !provider.joined.initialized() {
        // A SIGTERM that comes while the server starts its appliers can leave it waiting for them for ever.
        if provider.server.is_shutting_down()
            && told_to_stop.get_or_insert_with(Instant::now).elapsed() > WAIT
        {
            exit(&"the server was stopped while it started");
        }
        if provider.is_stopped() {
            return drop(provider.standing.started.set(None));
        }
        tokio::time::sleep(POLL).await;
    }
    // Members have the same `server_id`, and often the same second of their start. Another ID would disable their events.
    provider.server.set_short_uuid_series(provider.config.member.get());
    if let Err(why) = in_session(provider, "synod-probe", |sql| {
        wsrep::return_text(sql, "synod_role()")?;
        wsrep::prove_snapshots(sql)?;
        wsrep::prove_definitions(sql)?;
        wsrep::prove_progress(sql)?;
        wsrep::prove_waits()?;
        wsrep::prove_builds(sql)?;
        wsrep::prove_events()?;
        wsrep::prove_generated_columns(sql)?;
        wsrep::prove_ranges(sql)?;
        wsrep::prove_comparisons(sql)?;
        wsrep::find_fields(sql)?;
        wsrep::prove_row_checks(sql)?;
        wsrep::prove_sight(sql)?;
        wsrep::prove_fence(sql, |sql| flush_redo(sql).map_err(|error| error.to_string()))
    }) {
        exit(&format!("Synod cannot start in MariaDB {}: {why}", provider.server.release()));
    }
    let check_users = |sql: &mut Sql| configured::check_applied(sql, &provider.config);
    if !provider.is_replaying
        && let Err(why) = in_session(provider, "synod-accounts", check_users)
    {
        exit(&format!("cannot apply the [[users]]: {why}"));
    }
    if !provider.is_replaying {
        // Logins wait for the proofs, and so none is judged before this.
        provider.schema.roster.read_doubts(provider);
    }
    provider.is_proven.store(true, SeqCst);
    if let Err(why) = in_session(provider, "synod-fulltext", |sql| fulltext::mend(&provider.server, sql)) {
        exit(&format!("cannot list the FULLTEXT indexes: {why}"));
    }
    let feed = provider.feed.lock().take();
    if let Some(feed) = feed {
        let _ = provider.standing.started.set(None);
        return replay::run(provider, feed).await.unwrap_or_else(|error| exit(&error));
    }
    show_metrics(provider);
    let release = provider.server.release();
    if let Err(why) = crate::runners::start(provider.config.mariadb.runners, &release, &provider.metrics) {
        tracing::info!("there are no runners, because {why}");
    }
    provider.sql_thread.start(provider).unwrap_or_else(|error| exit(&error));
    let started = Runtime::start(&provider.config, provider.metrics.clone()).await;
    let _ = provider.standing.started.set(Some(started.unwrap_or_else(|error| exit(&error))));
    let runtime = provider.standing.runtime().expect("it has just been set");
    tokio::spawn(reads::confirm_rounds(provider, runtime));
    tokio::spawn(crate::admission::expire_permits());
    tokio::spawn(inspect::scrub_on_suspicion(provider));
    tokio::spawn(inspect::follow_unreadable_tables(provider));
    tokio::spawn(inspect::follow_catalog(provider));
    tokio::spawn(inspect::follow_definitions(provider));
    tokio::spawn(follow_roles(provider, runtime));
    if provider.runs_events {
        tokio::spawn(crate::maintenance::scheduler::follow_role(provider, runtime));
    }
    exit(&runtime.failed().await)
}

/// Runs a step of the start in a session of its own, and waits for it.
fn in_session<T: Send + 'static>(
    provider: &ProviderState,
    name: &str,
    work: impl FnOnce(&mut Sql) -> T + Send + 'static,
) -> T {
    let session = Sql::spawn(&provider.server, name, work).unwrap_or_else(|error| exit(&error));
    session.join().expect("a panic ends the process")
}

async fn follow_roles(provider: &ProviderState, runtime: &Runtime<MariaDb>) {
    let mut roles = runtime.watch_role();
    while roles.wait_for(|role| *role != Role::Recovering).await.is_ok() {
        let Ok(admission) = runtime.admit() else { continue };
        provider.sessions.admit(&admission);
        if !provider.is_ready.load(SeqCst) {
            provider.server.set_ready();
            provider.is_ready.store(true, SeqCst);
        }
        provider.sql_thread.wake();
        admission.ended().await;
        provider.sql_thread.wake();
    }
}

fn show_metrics(provider: &'static ProviderState) {
    let show = |name, help, read: fn(&ProviderState) -> usize| {
        provider.metrics.computed(name, help, move || read(provider) as f64)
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
pub fn stop(provider: &'static ProviderState) {
    if !provider.server.has_started() {
        provider.is_stopped.store(true, SeqCst);
    }
    if let Some(runtime) = block_on(provider.standing.started.wait()) {
        provider.tasks.block_on(runtime.shut_down()).unwrap_or_else(|error| exit(&error));
    }
    provider.queue.close();
    provider.tasks.spawn(provider.process.exit_on_fault());
    let is_quiet = || provider.order.is_quiet() && !provider.process.fault.initialized();
    let has_answered = || provider.sessions.matching(Session::is_owed_answer).is_empty();
    wait_up_to(Duration::MAX, is_quiet);
    wait_up_to(WAIT, has_answered);
    // A hold keeps work back for as long as its session likes, and the server ends no session before the appliers.
    if provider.queue.clear() && !has_answered() {
        stop_at_once("a session waits behind commits that are held back");
    }
    wait_up_to(Duration::MAX, is_quiet);
    provider.is_stopped.store(true, SeqCst);
    provider.sql_thread.join();
    provider.read_ahead.join();
    provider.inspections.join();
    logging::flush();
}

/// Lets the next start notice a file that was put back meanwhile.
extern "C" fn note_stop() {
    if let Err(error) = synod_mariadb_server::note_stop(&ProviderState::get().config.store.dir) {
        tracing::warn!("cannot note the times of the server's files: {error}");
        logging::flush();
    }
}
