//! Lets the log go on during a long `ALTER TABLE`: all members build the new index or table at once, beside the log.
//!
//! 1. The statement begins like any [schema change](super). Once the server has checked it and is about to read the rows, the
//!    primary logs the void result [`Ending::BUILDING`], and commits go on.
//! 2. At that result each replica begins the same statement on one applier, while the others go on. It stops before the swap.
//! 3. When the replicas are ready, the primary logs the statement again, as an ordinary schema change. A member that has built it
//!    only swaps. Any other runs the whole statement, as a restore and a binlog reader do.
//!
//! So a build is only a cache, and the log alone says what the rows are. A crash or a new primary discards it. If it fails on the
//! primary, that logs a second void result for the first record.
//!
//! There is one build at a time, and no other schema change runs meanwhile.

mod parents;
pub mod primary;
mod readiness;
pub mod replica;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::Sender;
use std::time::Duration;

use parking_lot::Mutex;
use synod_mariadb_server::Indexes;
use synod_runtime::SchemaBuild;
use synod_types::{Level, Position, Tip};
use wsrep::{NewTable, Step, Thread};

use crate::client_error::ClientError;
use crate::park::wait_up_to;
#[cfg(doc)]
use crate::schema::outcome::Ending;
use crate::state::ProviderState;

/// A member of an earlier release would not build, and so would stand still for the whole statement.
pub const LEVEL: Level = Level(4);

#[derive(Default)]
pub struct Builds {
    current: Mutex<Option<Current>>,
    /// What the last build to begin makes of its table.
    table: Mutex<Option<NewTable>>,
    appliers: AtomicUsize,
}

/// This member's build, until its statement has ended.
struct Current {
    /// The statement's first record.
    first: Tip,
    events: Vec<u8>,
    stage: Stage,
    verdict: Verdict,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Building,
    /// It only applies what is being written, and can be ready at any moment.
    Following,
    Ready,
    /// The server is undoing it.
    Failed,
}

/// What the log has said of a build.
enum Verdict {
    Open,
    /// The second record has come, and waits for the build.
    Needed,
    /// The statement is to take effect, and to send its errors here.
    Swap(Sender<Vec<u32>>),
    Discard,
}

impl Builds {
    pub fn note_applier(&self) {
        self.appliers.fetch_add(1, SeqCst);
    }

    /// A replica's build occupies one applier.
    fn has_spare_applier(&self) -> bool {
        self.appliers.load(SeqCst) > 1
    }

    pub fn is_running(&self) -> bool {
        self.current.lock().is_some()
    }

    /// The table that is being built, as it will be.
    pub fn table(&self) -> Option<NewTable> {
        self.is_running().then(|| self.table.lock().clone())?
    }

    /// The name of the table that is being built, if that may gain a unique key. No write set names the values of that key yet.
    pub fn table_with_new_unique_key(&self) -> Option<[String; 2]> {
        self.report()
            .and(self.table())
            .filter(|table| keeps_unique_keys(table) != Some(true))
            .map(|table| table.name)
    }

    pub fn report(&self) -> Option<SchemaBuild> {
        let current = self.current.lock();
        let current = current.as_ref().filter(|it| it.stage != Stage::Failed)?;
        Some(SchemaBuild { change: current.first.position, is_ready: current.stage != Stage::Building })
    }

    /// Has a build given up, if it began before `position`.
    pub fn discard_before(&self, position: Position) {
        if let Some(current) = self.current.lock().as_mut().filter(|it| it.first.position < position) {
            current.verdict = Verdict::Discard;
        }
    }

    /// The same, and waits until its statement has ended and freed its locks.
    fn clear_before(&self, position: Position) {
        self.discard_before(position);
        let is_clear = || self.current.lock().as_ref().is_none_or(|it| it.first.position >= position);
        wait_up_to(Duration::MAX, is_clear);
    }

    fn begin(&self, first: Tip, events: &[u8]) {
        let new = Current { first, events: events.into(), stage: Stage::Building, verdict: Verdict::Open };
        assert!(self.current.lock().replace(new).is_none(), "there is one build at a time");
    }

    fn with<T>(&self, work: impl FnOnce(&mut Current) -> T) -> T {
        work(self.current.lock().as_mut().expect("a build has begun"))
    }
}

/// The table as it is, and as it will be.
fn definitions(table: &NewTable) -> Option<(Indexes, Indexes)> {
    let present = Indexes::parse(&std::fs::read(table.original.as_ref()?.with_extension("frm")).ok()?)?;
    Some((present, Indexes::parse(&table.definition)?))
}

/// Whether each unique key that the table will have covers the columns of one that it has.
fn keeps_unique_keys(table: &NewTable) -> Option<bool> {
    let (present, planned) = definitions(table)?;
    let is_implied = |key: Vec<usize>| {
        let names =
            Vec::from_iter(key.iter().filter_map(|&it| Some(table.former_names.get(it)?.to_lowercase())));
        let places = present.places(&names);
        present.unique_keys().any(|old| old.iter().all(|it| places.contains(it)))
    };
    Some(planned.are_unique_keys_whole() && planned.unique_keys().all(is_implied))
}

/// Judges the steps with which a build begins, ends and takes effect.
pub fn check_step(provider: &'static ProviderState, thread: &Thread, step: Step) -> Result<(), ClientError> {
    if let Step::BeginningBuild(build) = step {
        *provider.schema.builds.table.lock() = Some(build.table.clone());
    }
    match (step, replica::is_builder()) {
        (Step::BeginningBuild(build), true) => replica::begin(provider, thread, build),
        (Step::BeginningBuild(build), false) => primary::begin(provider, thread, build),
        (Step::FinishingRebuild { is_behind }, true) => {
            replica::follow(provider, thread, is_behind);
            Ok(())
        }
        (Step::FinishingRebuild { is_behind }, false) => primary::follow(provider, thread, is_behind),
        (Step::EndingBuild { has_failed }, true) => replica::end(provider, thread, has_failed),
        (Step::EndingBuild { has_failed }, false) => primary::end(provider, thread, has_failed),
        (Step::Swapping, true) => replica::check_swap(provider),
        (Step::Swapping, false) => primary::check_swap(provider, thread),
        _ => unreachable!("no other step is a build's"),
    }
}
