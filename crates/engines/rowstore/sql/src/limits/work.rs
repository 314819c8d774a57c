//! Runs and meters *steps*: the pieces of a statement that only compute, and neither wait nor touch anything
//! shared.
//!
//! Parsing, planning, evaluating a row and sorting are steps. How long one takes cannot be told
//! beforehand: ten kilobytes of SQL can copy gigabytes of one row. So a step is first tried on the
//! SQL thread, and says as it goes what it [spends](spend). If it uses up the session's time slice it
//! is abandoned, and run again from the start on a thread of its own. There it takes turns with other
//! long steps at a few cores, and stops when its session is interrupted or the budget runs out.
//!
//! So a step must be harmless to abandon and repeat. For the same reason a panic inside one can have
//! broken nothing but its own session, and is caught.

use std::cell::{Cell, RefCell};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use tokio::runtime::{Handle, RuntimeFlavor};
use tokio::sync::OwnedSemaphorePermit;

use super::memory::SMALL_BYTES;
use super::{Charge, Control};
use crate::error::{Error, Result};

/// The cost of visiting one node of a tree, or one item of a list. The unit is about what it takes
/// to copy a byte.
pub const NODE: usize = 32;

/// What a session may spend before it gives way to others: a millisecond or less.
const TIME_SLICE: usize = 1 << 20;

/// What a long step may spend before it looks for an interrupt and lets the next have its core.
const LONG_TIME_SLICE: usize = 4 * TIME_SLICE;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    /// This thread is in no step.
    Outside,
    Trying,
    Abandoned,
    Long,
}

struct Meter {
    mode: Cell<Mode>,
    left: Cell<usize>,
    allocated: Cell<usize>,
}

/// What a step has while it is on a thread of its own.
struct Long {
    session: Arc<Control>,
    core: Option<OwnedSemaphorePermit>,
    charge: Charge,
    /// Why the step was told to stop. It is kept here in case the step ignores the error.
    stopped: Option<Error>,
}

thread_local! {
    static METER: Meter = const {
        Meter { mode: Cell::new(Mode::Outside), left: Cell::new(TIME_SLICE), allocated: Cell::new(0) }
    };
    static LONG: RefCell<Option<Long>> = const { RefCell::new(None) };
}

/// For a panic hook: whether a panic on this thread will be caught, and cost only one session.
pub fn is_panic_contained() -> bool {
    METER.with(|meter| meter.mode.get() != Mode::Outside)
}

pub(super) fn begin_time_slice() {
    METER.with(|meter| meter.left.set(TIME_SLICE));
}

/// Notes `units` of work. An error means that the step must stop.
#[inline]
pub fn spend(units: usize) -> Result<()> {
    let paid = METER.with(|meter| meter.left.get().checked_sub(units).map(|left| meter.left.set(left)));
    paid.map_or_else(end_time_slice, Ok)
}

/// Notes that the step is about to take `bytes` of memory, and to fill them.
#[inline]
pub fn allocate(bytes: usize) -> Result<()> {
    METER.with(|meter| meter.allocated.set(meter.allocated.get().saturating_add(bytes)));
    spend(bytes)
}

#[cold]
fn end_time_slice() -> Result<()> {
    METER.with(|meter| match meter.mode.get() {
        Mode::Outside => Ok(()),
        Mode::Trying | Mode::Abandoned => {
            meter.mode.set(Mode::Abandoned);
            meter.left.set(0);
            Err(Error::interrupted())
        }
        Mode::Long => LONG.with_borrow_mut(|long| {
            let long = long.as_mut().expect("a long step is set up before it runs");
            let paused = long.stopped.take().map_or_else(|| long.pause(meter.allocated.get()), Err);
            meter.left.set(if paused.is_ok() { LONG_TIME_SLICE } else { 0 });
            paused.inspect_err(|error| long.stopped = Some(error.clone()))
        }),
    })
}

impl Long {
    fn pause(&mut self, allocated: usize) -> Result<()> {
        // The semaphore is fair, so this goes to the back of the queue.
        if self.core.take().is_some() {
            let cores = self.session.shared.long_step_cores.clone();
            self.core = Handle::current().block_on(cores.acquire_owned()).ok();
        }
        self.session.check()?;
        self.charge.resize(allocated)
    }
}

/// Runs a step whose result takes no memory to speak of.
pub async fn step<T>(work: impl FnMut() -> Result<T>) -> Result<T> {
    build(work).await.map(|(result, _)| result)
}

/// Runs a step, and charges for what it allocated. Keep the charge for as long as the result.
pub async fn build<T>(mut work: impl FnMut() -> Result<T>) -> Result<(T, Charge)> {
    if METER.with(|meter| meter.left.get()) < TIME_SLICE / 2 {
        tokio::task::yield_now().await;
        begin_time_slice();
    }
    match attempt(Mode::Trying, &mut work) {
        Some((result, allocated)) => {
            let (result, mut charge) = (result?, Charge::uncounted(allocated));
            if allocated > SMALL_BYTES {
                charge.resize(allocated)?;
            }
            Ok((result, charge))
        }
        None => Box::pin(build_on_own_thread(work)).await,
    }
}

/// Gives the result and the bytes allocated, unless the step was abandoned.
#[inline]
fn attempt<T>(mode: Mode, work: &mut impl FnMut() -> Result<T>) -> Option<(Result<T>, usize)> {
    METER.with(|meter| {
        meter.mode.set(mode);
        meter.allocated.set(0);
    });
    let result = catch_unwind(AssertUnwindSafe(work));
    let (mode, allocated) = METER.with(|meter| (meter.mode.replace(Mode::Outside), meter.allocated.get()));
    match result {
        Ok(_) if mode == Mode::Abandoned => None,
        Ok(result) => Some((result, allocated)),
        Err(_) => Some((Err(panicked()), 0)),
    }
}

#[cold]
fn panicked() -> Error {
    Control::current().inspect(|session| session.shared.panics.inc());
    Error::internal("the statement met a bug, which the store's log describes")
}

async fn build_on_own_thread<T>(mut work: impl FnMut() -> Result<T>) -> Result<(T, Charge)> {
    let session = Control::current().expect("steps are run only for a request");
    let _thread = session.shared.long_step_threads.acquire().await;
    // A runtime with a single thread, as in a test, cannot give that thread up to a long step.
    let has_threads = Handle::current().runtime_flavor() == RuntimeFlavor::MultiThread;
    let core = session.shared.long_step_cores.clone().acquire_owned().await.ok().filter(|_| has_threads);
    let run = || {
        let charge = Charge::to(session.clone());
        LONG.set(Some(Long { session: session.clone(), core, charge, stopped: None }));
        let (result, allocated) = attempt(Mode::Long, &mut work).expect("a long step is not abandoned");
        let Long { mut charge, stopped, .. } = LONG.take().expect("it was set just now");
        // The session has had its turn, so its next step begins by giving way.
        METER.with(|meter| meter.left.set(0));
        let result = stopped.map_or(result, Err)?;
        charge.resize(allocated).map(|()| (result, charge))
    };
    if has_threads { tokio::task::block_in_place(run) } else { run() }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use synod_telemetry::Metrics;

    use super::*;
    use crate::{Limits, Login, Sessions};

    #[tokio::test(flavor = "multi_thread")]
    async fn a_panic_is_contained_inside_a_step_short_or_long_and_nowhere_else() {
        let session = Sessions::new(Limits::default(), &Metrics::new()).register(Login::default());
        let request = pin!(async {
            for units in [0, 10 * TIME_SLICE] {
                assert_eq!(step(|| spend(units).map(|()| is_panic_contained())).await, Ok(true));
                let failed = step(|| spend(units).map(|()| panic!("a bug"))).await;
                assert_eq!(failed.map_err(|error| error.code), Err::<(), _>(Error::INTERNAL));
                assert!(!is_panic_contained());
            }
        });
        session.control.clone().serve(b"", request).await;
    }
}
