//! A build on an applier: [step 2](super), and the swap of step 3.

use std::cell::RefCell;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc;
use std::time::Duration;

use synod_runtime::Fault;
use synod_types::Tip;
use wsrep::{Applier, Build, Flags, Thread, Uncached, Yielding};

use crate::apply;
use crate::client_error::{self, ClientError};
use crate::park::wait_up_to;
use crate::schema::builds::{Current, Stage, Verdict, parents};
use crate::state::ProviderState;

/// How far this applier's statement has got.
enum Builder {
    /// Nothing else commits yet.
    Starting {
        first: Tip,
        _uncached: Uncached,
    },
    Building {
        _yielding: Yielding,
    },
    Ending,
}

thread_local! {
    static BUILDER: RefCell<Option<Builder>> = const { RefCell::new(None) };
}

pub fn is_builder() -> bool {
    BUILDER.with_borrow(Option::is_some)
}

fn unneeded() -> ClientError {
    ClientError::new(client_error::INTERRUPTED, "this build is given up, which harms nothing")
}

/// Runs the statement whose `first` record has its turn, and returns when it has been swapped in or discarded. The commit order
/// goes on meanwhile. Returns false if it has not, since no build could begin.
pub fn run(provider: &ProviderState, applier: &Applier, first: Tip, events: &[u8]) -> bool {
    let (schema, position) = (&provider.schema, first.position);
    let is_own = first.id.epoch.proposer() == Some(provider.config.member);
    if is_own || provider.is_replaying || !schema.builds.has_spare_applier() {
        return false;
    }
    schema.builds.clear_before(position);
    schema.builds.begin(first, events);
    // The statement needs the table to itself for a moment, so readers must give way as for any change.
    schema.last_begun.store(position.0, SeqCst);
    schema.is_known_to_succeed.store(true, SeqCst);
    BUILDER.set(Some(Builder::Starting { first, _uncached: Uncached::begin() }));
    let errors = apply::alone(applier, first, Flags::SCHEMA_CHANGE, events).err().unwrap_or_default();
    let has_begun = !matches!(BUILDER.take(), Some(Builder::Starting { .. }));
    applier.thread().forget_interruption();
    // The server dumps the events of a failed statement into its working directory.
    let _ = std::fs::remove_file(format!("GRA_{}_{position}_v2.log", applier.thread().connection()));
    if !has_begun {
        schema.is_known_to_succeed.store(false, SeqCst);
    }
    let ended = schema.builds.current.lock().take().expect("only its own thread ends a build");
    // The next primary's first write can push a build aside before that has noticed the new epoch.
    let is_overtaken =
        errors.last() == Some(&client_error::INTERRUPTED) && provider.queue.tip().id.epoch > first.id.epoch;
    let is_unneeded = is_overtaken || matches!(ended.verdict, Verdict::Discard);
    match ended.verdict {
        Verdict::Swap(waiter) => waiter.send(errors).expect("the other applier waits"),
        _ if errors.is_empty() => {
            let why = format!(
                "the schema change at position {position} has needed no build here, and has run too early"
            );
            provider.process.fail(Fault::Diverged(why))
        }
        _ if is_unneeded => tracing::info!("the build of position {position} is discarded"),
        _ => tracing::warn!("the build of position {position} has failed here with {errors:?}"),
    }
    has_begun
}

/// Lets the commit order go on.
pub fn begin(provider: &'static ProviderState, thread: &Thread, build: Build) -> Result<(), ClientError> {
    let first = BUILDER.with_borrow(|builder| match builder {
        Some(Builder::Starting { first, .. }) if build.allows_reads => Ok(*first),
        _ => Err(unneeded()),
    })?;
    // Writes go on as soon as the primary has given up, and this build may have yet to notice.
    if !parents::lock(provider, thread, build)? {
        return Err(unneeded());
    }
    let yielding = Yielding::begin(thread, || is_discarded(provider)).map_err(|_| unneeded())?;
    BUILDER.set(Some(Builder::Building { _yielding: yielding }));
    provider.schema.is_known_to_succeed.store(false, SeqCst);
    wsrep::store_position(apply::gtid(first));
    provider.order.advance(first.position.previous(), first);
    Ok(())
}

/// Also discards it, if no second record can come any more.
fn is_discarded(provider: &ProviderState) -> bool {
    let epoch = provider.order.tip().id.epoch;
    let is_primary = provider.standing.is_primary() && !provider.schema.takeover.is_running();
    let is_over = is_primary || provider.closed.initialized() || provider.server.is_shutting_down();
    provider.schema.builds.with(|current| {
        if matches!(current.verdict, Verdict::Open) && (is_over || epoch > current.first.id.epoch) {
            current.verdict = Verdict::Discard;
        }
        matches!(current.verdict, Verdict::Discard)
    })
}

/// Keeps a rebuild from its end until the second record has come.
pub fn follow(provider: &ProviderState, thread: &Thread, is_behind: &dyn Fn() -> bool) {
    let builds = &provider.schema.builds;
    builds.with(|it| it.stage = Stage::Following);
    let has_verdict = || builds.with(|it| !matches!(it.verdict, Verdict::Open));
    wait_up_to(Duration::MAX, || has_verdict() || thread.is_interrupted() || is_behind());
}

/// Waits for the log's verdict.
pub fn end(provider: &ProviderState, thread: &Thread, has_failed: bool) -> Result<(), ClientError> {
    let builds = &provider.schema.builds;
    // An interrupted expression yields NULL without an error.
    let is_spoiled = || has_failed || thread.is_interrupted();
    let must_swap = || check_swap(provider).is_ok();
    if !is_spoiled() {
        builds.with(|it| it.stage = Stage::Ready);
        wait_up_to(Duration::MAX, || must_swap() || is_spoiled());
    }
    BUILDER.set(Some(Builder::Ending));
    if is_spoiled() {
        builds.with(|it| it.stage = Stage::Failed);
        return Err(unneeded());
    }
    Ok(())
}

pub fn check_swap(provider: &ProviderState) -> Result<(), ClientError> {
    provider
        .schema
        .builds
        .with(|it| matches!(it.verdict, Verdict::Swap(_)))
        .then_some(())
        .ok_or_else(unneeded)
}

/// The change at `tip` has its turn. Waits until this member's build of it is ready, or until there is no build.
pub fn prepare_for(provider: &ProviderState, tip: Tip, events: &[u8]) {
    let builds = &provider.schema.builds;
    let is_its_own = |it: &&mut Current| {
        matches!(it.verdict, Verdict::Open) && it.first.id.epoch == tip.id.epoch && it.events == events
    };
    if builds.current.lock().as_mut().filter(is_its_own).map(|it| it.verdict = Verdict::Needed).is_none() {
        builds.clear_before(tip.position);
    }
    wait_up_to(Duration::MAX, || builds.current.lock().as_ref().is_none_or(|it| it.stage == Stage::Ready));
}

/// Has the build that [`prepare_for`] has found take effect, and gives its statement's errors.
pub fn swap(provider: &ProviderState) -> Option<Vec<u32>> {
    let (send, errors) = mpsc::channel();
    let mut current = provider.schema.builds.current.lock();
    current.as_mut().filter(|it| matches!(it.verdict, Verdict::Needed))?.verdict = Verdict::Swap(send);
    drop(current);
    errors.recv().ok()
}
