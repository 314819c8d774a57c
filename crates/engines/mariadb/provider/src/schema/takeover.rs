//! Lets the next primary finish a schema change whose own primary is lost, so that this one keeps its rows.
//!
//! Nobody can take a change back, and a member that holds a void one is rebuilt. So before a change takes effect, and once the
//! server has checked its sender's rights, the primary sends the other stores an [`Approval`]. A successor that has one runs the
//! change and logs its result, where it would otherwise void it. A primary that reaches nobody undoes the change.
//!
//! Statements about accounts, events and plugins get no approval, nor do routines with a `DEFINER` or statements about partitions.
//! The server checks some of their rights late, and offers no step between that and their effect. A change that a crash could split
//! gets one only while a third store has the rows, since the primary may already have lost its own in that way.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::Mutex;
use synod_mariadb_server::tokens;
use synod_runtime::Approval;
use synod_types::{Level, Tip};
use wsrep::{Step, Subject, Thread};

use crate::client_error::{self, ClientError};
use crate::commit::sequencer::Sequencer;
use crate::park::{WAIT, block_on_unless, wait_up_to};
use crate::schema::outcome::Ending;
use crate::schema::{many_tables, primary};
use crate::state::ProviderState;

/// A store of an earlier release does not know the call.
const LEVEL: Level = Level(4);

/// A failover waits for the successor's run. So a change that has taken longer than this gets no approval.
/// Nor does one that drops or renames [many tables](many_tables::FEW).
const LONGEST: Duration = Duration::from_secs(4);

/// The term that has begun with such a change, until an applier has run that.
#[derive(Default)]
pub struct Takeover {
    term: Mutex<Option<Arc<Sequencer>>>,
    /// Whether there is one. Every request looks at this.
    is_running: AtomicBool,
}

fn says(thread: &Thread, word: &str) -> bool {
    thread.with_query(|query| tokens(query).any(|it| it.eq_ignore_ascii_case(word.as_bytes())))
}

/// Approves the chosen change at `tip` before it begins, if the server checks all rights of such a statement before it offers that.
pub fn approve_at_start(
    provider: &'static ProviderState,
    thread: &Thread,
    tip: Tip,
    events: &[u8],
    names: &[Vec<&[u8]>],
) -> Result<(), ClientError> {
    let is_checked = match thread.subject() {
        Some(Subject::Tables) => many_tables::is_bulk(thread),
        Some(Subject::Database) => true,
        Some(Subject::ViewOrTrigger) => thread.is_dropping_view() || thread.is_dropping_trigger(),
        Some(Subject::StoredProgram) => !thread.is_about_event() && !says(thread, "definer"),
        _ => false,
    };
    if !is_checked {
        return Ok(());
    }
    let is_safe = provider.schema.pacing.has_third_copy() || primary::is_safe(provider, events);
    approve(provider, thread, tip, is_safe && many_tables::count(thread, names) <= many_tables::FEW)
}

/// Approves the running change, if `step` is the last at which it can be undone. The server has checked all rights by then.
pub fn approve_before(
    provider: &'static ProviderState,
    thread: &Thread,
    step: Step,
) -> Result<(), ClientError> {
    let is_last = match step {
        Step::Defining(table) => table.original.is_none(),
        Step::Swapping | Step::Renaming(_) => thread.is_altering_table() || thread.is_dropping_index(),
        Step::WritingText => thread.subject() == Some(Subject::ViewOrTrigger),
        _ => false,
    };
    if !is_last || provider.schema.connection() != Some(thread.connection()) {
        return Ok(());
    }
    let (change, began, verdict) =
        primary::running(&provider.schema, |it| (it.tip, it.began, it.approval.clone()));
    // The server passes over some refusals, and takes some of these steps to undo a statement that it has denied.
    if verdict.is_some() || thread.error() != 0 {
        return verdict.unwrap_or(Ok(()));
    }
    let is_safe = provider.schema.pacing.has_third_copy() || provider.schema.last_at_risk() < change.position;
    let is_fit =
        is_safe && began.elapsed() <= LONGEST && !(thread.is_altering_table() && says(thread, "partition"));
    let verdict = approve(provider, thread, change, is_fit);
    provider.schema.running.lock().as_mut().expect("it is this thread's").approval = Some(verdict.clone());
    verdict
}

/// Sends the approval if the change `is_fit` for a successor. If no store has one then, a majority must confirm that no failover has
/// begun. After a failure the change must not take effect here, though a successor may yet run it.
fn approve(
    provider: &'static ProviderState,
    thread: &Thread,
    change: Tip,
    is_fit: bool,
) -> Result<(), ClientError> {
    let runtime = provider.standing.runtime().expect("it is the primary");
    let is_sent = is_fit && provider.catalog().has_level(LEVEL);
    let approval = Approval { change, needs_build: provider.schema.builds.is_running() };
    let mut asking = provider.tasks.spawn(async move {
        (is_sent && runtime.approve(&provider.config, approval).await)
            || runtime.confirm_in_epoch().await.1 == change.id.epoch
    });
    let answer = block_on_unless(&mut asking, || provider.standing.sequencer_for(thread).err());
    asking.abort();
    provider.counters.approvals.add(is_sent.into());
    let may_go_on = answer.is_ok_and(|it| it.expect("asking does not panic"));
    may_go_on.then_some(()).ok_or_else(|| ClientError::unknown_outcome(change.id))
}

/// Has an applier run the change at `tip`, with which the log ends as `term` begins. Returns false if it must be voided instead.
pub fn begin(provider: &ProviderState, term: &Arc<Sequencer>, tip: Tip) -> bool {
    let schema = &provider.schema;
    let is_built = schema.builds.report().is_some_and(|build| build.is_ready);
    // A change that was approved at its start may have turned out to be long. The failover itself gets two lease periods.
    let lifetime = LONGEST + 2 * provider.config.lease;
    let approval = provider.standing.runtime().and_then(|runtime| runtime.take_approval(tip, lifetime));
    if approval.is_none_or(|it| it.needs_build && !is_built) {
        return false;
    }
    tracing::info!("position {} is a schema change that has lost its primary, and is run here", tip.position);
    term.inherit_schema_change(tip.position);
    *schema.takeover.term.lock() = Some(term.clone());
    schema.takeover.is_running.store(true, SeqCst);
    schema.reply_gate.inherit(tip.position);
    provider.queue.release_change(tip.position);
    true
}

impl Takeover {
    pub fn is_running(&self) -> bool {
        self.is_running.load(SeqCst)
    }

    /// Whether the thread may have been interrupted because the change needs its locks. It must then not wait for the change.
    pub fn may_wait_for(&self, thread: &Thread) -> bool {
        self.is_running() && thread.is_interrupted()
    }

    /// Keeps the new term's requests from taking any lock before the change has ended.
    pub fn before_request(&self, thread: &Thread) -> Result<(), ClientError> {
        if !self.is_running() || !thread.is_remote() {
            return Ok(());
        }
        wait_up_to(WAIT, || !self.is_running() || self.may_wait_for(thread));
        let why = "the new primary is finishing a schema change; try again";
        if self.is_running() { Err(ClientError::new(client_error::TIMED_OUT, why)) } else { Ok(()) }
    }
}

/// An applier is done with the change at `tip`. Logs its result, if that was left to this member and the term still lasts.
pub fn end(provider: &ProviderState, tip: Tip) {
    let takeover = &provider.schema.takeover;
    let Some(term) = takeover.term.lock().take() else { return };
    let ending = provider.schema.outcome_at(tip.position).map_or(Ending::GIVEN_UP, |it| it.ending());
    term.relink(None);
    term.finish_schema_change(tip.position, ending, false);
    takeover.is_running.store(false, SeqCst);
}
