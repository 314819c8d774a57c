//! Looking the server over from the inside: the snapshots by which members are compared, the scrub, and the catalog.

use std::any::Any;
use std::collections::{BTreeMap, HashSet};
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use ::synod_mariadb_audit as audit;
use parking_lot::{Mutex, RwLock};
use synod_mariadb_audit::{QueryError, Row, Rows, Session};
use synod_mariadb_server::{find_damaged_definition, outdated_former_users};
use synod_runtime::{Fault, Sequences};
use synod_types::Position;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{Notify, oneshot};
use wsrep::{Server, Sql, SqlError, Uncached};

use crate::commit::conflicts::Tables;
use crate::park::{WAIT, block_on_unless};
use crate::state::ProviderState;

/// The errors that a statement gets for a damaged or missing file.
const SIGNS_OF_DAMAGE: [u32; 8] = [1030, 1033, 1034, 1696, 1712, 1812, 1877, 1932];

/// The server's `ER_WARN_I_S_SKIPPED_TABLE`.
const TABLE_SKIPPED: &str = "1684";

/// A scrub on suspicion pauses this long after each MiB, and the next waits this long after it. Any client can
/// raise those errors at will.
const URGENT_PAUSE: Duration = Duration::from_millis(4);
const SUSPICION_REST: Duration = Duration::from_secs(60);

/// How soon a primary reads the catalog after a schema change. A migration of many steps costs one reading in this time.
const CATALOG_REST: Duration = Duration::from_millis(500);

/// After all tables have been tried, the next try waits this long, and this many times as long as that took.
const TRYING_REST: Duration = Duration::from_secs(2);
const TRYING_REST_FACTOR: u32 = 20;

pub fn is_sign_of_damage(code: u32) -> bool {
    SIGNS_OF_DAMAGE.contains(&code)
}

pub struct Inspections {
    suspicion: Notify,
    failed_read: Notify,
    /// The tables on which reads failed when they were last tried, each with the error.
    pub unreadable: Mutex<BTreeMap<String, String>>,
    /// Shared by the threads that have a session open.
    sessions: RwLock<()>,
    /// Held while a scrub has InnoDB write its pages, which nothing interrupts.
    writing: Mutex<()>,
    /// Its blocking threads serve the snapshots, and never end. A new thread for each would take another of glibc's
    /// arenas in turn, and every arena would keep the megabytes that a comparison has used and freed there.
    snapshot_threads: Runtime,
}

impl Inspections {
    pub fn new() -> io::Result<Self> {
        let mut threads = Builder::new_current_thread();
        let snapshot_threads =
            threads.thread_name("synod-verify").thread_keep_alive(Duration::MAX).build()?;
        Ok(Self {
            suspicion: Notify::new(),
            failed_read: Notify::new(),
            unreadable: Mutex::default(),
            sessions: RwLock::default(),
            writing: Mutex::default(),
            snapshot_threads,
        })
    }

    /// Something has failed with this error. If that points to damage, the files are scrubbed at once.
    pub fn note_error(&self, code: u32) {
        if is_sign_of_damage(code) {
            self.suspect_damage();
        }
        if audit::UNREADABLE.contains(&code) {
            self.failed_read.notify_one();
        }
    }

    pub fn suspect_damage(&self) {
        self.suspicion.notify_one();
    }

    /// Waits for the open sessions, which end once the runtime has closed the engine.
    pub fn join(&self) {
        // The server would free what that session uses, and has to write the same pages anyway.
        drop(self.writing.lock());
        drop(self.sessions.try_write_for(WAIT));
    }
}

struct Local<'a>(&'a mut Sql);

impl Session for Local<'_> {
    fn query(&mut self, statement: &str) -> Result<Vec<Row>, QueryError> {
        let failed = |error: SqlError| QueryError { code: error.code, message: error.message };
        let rows = self.0.query(statement).map_err(failed)?;
        // `information_schema` leaves out what another session has locked, with only a warning. That need not be for a
        // logged change: `CREATE OR REPLACE VIEW` locks its view first.
        if statement.contains("information_schema") {
            let warnings = self.0.cells("SHOW WARNINGS").map_err(failed)?;
            if let Some([.., message]) =
                warnings.as_chunks::<3>().0.iter().find(|[_, code, _]| code == TABLE_SKIPPED)
            {
                return Err(QueryError { code: 0, message: message.clone() });
            }
        }
        Ok(rows)
    }

    fn bypass_caches(&mut self) -> Box<dyn Any> {
        Box::new(Uncached::begin())
    }
}

pub fn in_session<T: Send + 'static>(
    provider: &'static ProviderState,
    name: &str,
    work: impl FnOnce(&mut dyn Session) -> T + Send + 'static,
) -> io::Result<std::thread::JoinHandle<T>> {
    std::thread::Builder::new().name(name.into()).spawn(session_task(provider, work)?)
}

fn session_task<T>(
    provider: &'static ProviderState,
    work: impl FnOnce(&mut dyn Session) -> T,
) -> io::Result<impl FnOnce() -> T> {
    if provider.closed.initialized() {
        return Err(io::Error::other(synod_runtime::Closed));
    }
    Ok(Sql::task(&provider.server, move |sql| {
        let _open = provider.inspections.sessions.read();
        work(&mut Local(sql))
    }))
}

/// Reads the plain columns of a table for an applier, which goes on after the engine has been closed.
pub fn plain_columns(server: &Server, [database, table]: [String; 2]) -> io::Result<HashSet<String>> {
    let read = move |sql: &mut Sql| audit::plain_columns(&mut Local(sql), &database, &table);
    Sql::spawn(server, "synod-columns", read)?.join().expect("a panic ends the process")
}

/// Holds the commit order at `position` just long enough to begin a transaction. A thread of its own does that,
/// so commits never wait for a caller that is slow to look at the result.
pub fn snapshot_at(
    provider: &'static ProviderState,
    position: Position,
) -> impl Future<Output = io::Result<Option<Rows>>> + use<> {
    let (deliver, delivered) = oneshot::channel();
    let started = provider.order.hold(Some(position)).map(|hold| {
        let serve = session_task(provider, move |sql| {
            let is_unwanted = || (deliver.is_closed() || provider.closed.initialized()).then_some(());
            if let Err(error) = audit::prepare_session(sql) {
                return drop(deliver.send(Err(error)));
            }
            if block_on_unless(provider.order.shown(position), is_unwanted).is_err() {
                return;
            }
            // Two members that have replayed the same old accounts would outvote the one that has the right ones.
            let begun = if provider.schema.roster.is_in_doubt() && !provider.is_replaying {
                Err(io::Error::other("it may have old accounts until the primary has logged its own"))
            } else {
                audit::begin_snapshot(sql)
            };
            drop(hold);
            if block_on_unless(provider.order.reached(position), is_unwanted).is_err() {
                return;
            }
            let is_undisturbed =
                || provider.schema.last_begun() <= position && !provider.closed.initialized();
            match begun {
                Ok(()) => audit::serve_snapshot(
                    sql,
                    &is_undisturbed,
                    &|names| read_sequences(provider, names),
                    |rows| drop(deliver.send(Ok(rows))),
                ),
                Err(error) => drop(deliver.send(Err(error))),
            }
        });
        serve.map(|serve| provider.inspections.snapshot_threads.spawn_blocking(serve))
    });
    async move {
        let Some(_task) = started.transpose()? else { return Ok(None) };
        delivered.await.map_err(|_| io::Error::other(synod_runtime::Closed))?.map(Some)
    }
}

/// The caller's own session keeps the server open meanwhile.
fn read_sequences(provider: &ProviderState, names: Vec<[String; 2]>) -> io::Result<Sequences> {
    let read = move |sql: &mut Sql| audit::states_of(&mut Local(sql), &names);
    let states =
        Sql::spawn(&provider.server, "synod-states", read)?.join().expect("a panic ends the process")?;
    let through = provider.order.exposed().max(provider.order.chosen());
    Ok(Sequences { states, through, last_change: provider.schema.last_begun() })
}

/// Looks for a missing file and then for a damaged page, and reports the first as the member's fault.
pub fn scrub(provider: &'static ProviderState, pace: &mut dyn FnMut(u64) -> bool) -> io::Result<()> {
    // The server's working directory is its data directory, even after the runtime has set that aside.
    let datadir = Path::new(".");
    check_definitions(provider);
    let look = move |sql: &mut dyn Session| {
        let position = provider.order.position();
        let missing = audit::find_missing_file(sql, datadir);
        // Files come and go during a schema change. The next scrub will look again.
        if provider.schema.last_begun() <= position { missing } else { Ok(None) }
    };
    let mut flush = || {
        let _held = provider.inspections.writing.lock();
        let writing = in_session(provider, "synod-scrub", |sql| {
            audit::write_pages(sql, &|| provider.closed.initialized())
        });
        writing?.join().expect("a panic ends the process")
    };
    let damage = match in_session(provider, "synod-scrub", look)?.join().expect("a panic ends the process")? {
        Some(file) => Some(format!("{file} is missing")),
        None => audit::find_damaged_page(datadir, pace, &mut flush)?
            .map(|page| format!("{page} has a wrong checksum")),
    };
    if let Some(why) = damage {
        let _ = provider.process.fault.set(Fault::Corrupt(why));
    }
    Ok(())
}

/// Also notes the checksums of new definitions. It fails if a file goes meanwhile, and is then repeated anyway.
fn check_definitions(provider: &ProviderState) {
    if let Ok(Some(why)) = find_damaged_definition(".".as_ref(), true) {
        let _ = provider.process.fault.set(Fault::Corrupt(why));
    }
}

/// Such a note would excuse the loss of the new account, when one backup is compared with another.
fn forget_former_users(provider: &'static ProviderState) {
    let forget = |sql: &mut dyn Session| {
        let notes = outdated_former_users();
        sql.query(crate::accounts::configured::SESSION)?;
        if sql.query(&format!("SELECT 1 FROM {notes}"))?.is_empty() {
            return Ok(Vec::new());
        }
        sql.query(&format!("DELETE FROM {notes}"))
    };
    // After a failure, the next change or start tries again.
    if let Ok(session) = in_session(provider, "synod-accounts", forget) {
        let _ = session.join().expect("a panic ends the process");
    }
}

/// Checks the definitions soon after each schema change, so that later damage to a new one shows.
pub async fn follow_definitions(provider: &'static ProviderState) {
    let mut checked = None;
    while !provider.closed.initialized() {
        let change = provider.schema.last_begun();
        if change <= provider.order.position() && checked.replace(change) != Some(change) {
            let look = move || {
                check_definitions(provider);
                crate::schema::rewrites::look_for_cascades(provider, change);
                forget_former_users(provider);
            };
            let _ = tokio::task::spawn_blocking(look).await;
        }
        tokio::time::sleep(CATALOG_REST).await;
    }
}

/// Scrubs whenever there is reason to. An error alone proves nothing, so it never sets the rows aside.
pub async fn scrub_on_suspicion(provider: &'static ProviderState) {
    loop {
        provider.inspections.suspicion.notified().await;
        let _ = tokio::task::spawn_blocking(move || scrub_now(provider)).await;
        tokio::time::sleep(SUSPICION_REST).await;
    }
}

/// Only a member's first fault counts. So an applier that has met a sign of damage calls this before it blames the record.
pub fn scrub_now(provider: &'static ProviderState) {
    let mut pace = |_| {
        std::thread::sleep(URGENT_PAUSE);
        !provider.closed.initialized()
    };
    if let Err(error) = scrub(provider, &mut pace) {
        tracing::warn!("the scrub stopped early: {error}");
    }
}

/// Tries every table at the start, whenever a statement's error points to an unreadable one, and for as long as there is one.
pub async fn follow_unreadable_tables(provider: &'static ProviderState) {
    let try_tables = move || {
        in_session(provider, "synod-tables", audit::try_each_table)?.join().expect("a panic ends the process")
    };
    while !provider.closed.initialized() {
        let (began, position) = (Instant::now(), provider.order.position());
        let tried = tokio::task::spawn_blocking(try_tables).await.expect("a panic ends the process");
        // Tables come and go during a schema change.
        let found = tried.ok().filter(|_| provider.schema.last_begun() <= position);
        let is_all_well = found.as_ref().is_some_and(BTreeMap::is_empty);
        if let Some(found) = found {
            *provider.inspections.unreadable.lock() = found;
        }
        tokio::time::sleep(TRYING_REST + began.elapsed() * TRYING_REST_FACTOR).await;
        if is_all_well {
            provider.inspections.failed_read.notified().await;
        }
    }
}

/// Keeps a primary's conflict table informed of the tables' keys. Until it is, replicas apply more slowly, and more cascades are refused.
pub async fn follow_catalog(provider: &'static ProviderState) {
    let read = move || {
        let gaining = provider.schema.builds.table_with_new_unique_key();
        in_session(provider, "synod-catalog", move |sql| {
            let mut exact = audit::tables_with_exact_keys(sql)?;
            exact.retain(|table| Some(table) != gaining.as_ref());
            let tables = Tables::new(&exact, &audit::parents_of_silent_children(sql)?);
            let tables = tables.with_children(&audit::referenced_columns(sql)?);
            audit::children_of_many_parents(sql)
                .map(|children| tables.with_children_of_many_parents(&children))
        })?
        .join()
        .expect("a panic ends the process")
    };
    while !provider.closed.initialized() {
        let sequencer =
            provider.standing.runtime().and_then(|runtime| runtime.admit().ok()?.primary().cloned());
        if let Some(sequencer) = sequencer
            && let Ok(Err(error)) = tokio::task::spawn_blocking(move || sequencer.read_catalog(read)).await
        {
            tracing::warn!("cannot read the tables' keys: {error}");
        }
        tokio::time::sleep(CATALOG_REST).await;
    }
}
