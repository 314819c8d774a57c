//! All the sessions of a store, and the watchdog that enforces their deadlines.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use synod_telemetry::{Counter, Metrics};
use tokio::sync::{Notify, Semaphore};

use super::{Control, Interrupt, Limits, ProcessListRow};
use crate::Login;
use crate::error::{Error, Result};
use crate::plan::PlanCache;

/// How often the watchdog looks, and so how late it may be.
const WATCH_EVERY: Duration = Duration::from_millis(200);

/// Long steps beyond this many wait for a thread. The runtime has 512 for all that blocks.
const LONG_STEP_THREADS: usize = 64;

/// The sessions of one store. Cloning is cheap.
#[derive(Clone)]
pub struct Sessions(Arc<Registry>);

struct Registry {
    shared: Arc<SharedLimits>,
    plans: PlanCache,
    /// The open sessions, in order of arrival.
    open: Mutex<BTreeMap<u64, Arc<Control>>>,
    arrivals: AtomicU64,
    /// Wakes the watchdog, which sleeps while there is no session.
    arrived: Notify,
}

/// What sessions share.
pub(super) struct SharedLimits {
    pub limits: Limits,
    /// How much of the budget is in use.
    pub drawn_bytes: AtomicUsize,
    pub memory_refusals: Counter,
    pub long_step_threads: Semaphore,
    pub long_step_cores: Arc<Semaphore>,
    pub panics: Counter,
    interrupts: [Counter; Interrupt::ALL.len()],
}

impl SharedLimits {
    pub fn note_interrupt(&self, Login { connection_id, user, host, .. }: &Login, why: Interrupt) {
        self.interrupts[why as usize].inc();
        tracing::info!("interrupting session {connection_id} of {user:?} from {host}: {}", why.name());
    }
}

/// Keeps a session among the [`Sessions`].
pub struct Registration {
    pub sessions: Sessions,
    pub control: Arc<Control>,
    number: u64,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.sessions.0.open.lock().remove(&self.number);
    }
}

impl Sessions {
    /// Starts with no sessions. Deadlines are enforced only while [`watch`](Self::watch) runs.
    pub fn new(limits: Limits, metrics: &Metrics) -> Self {
        let interrupts = |why: Interrupt| {
            let help = "Statements and sessions that were told to stop";
            metrics.labelled("cause", why.name()).counter("synod_sql_interrupts_total", help)
        };
        let shared = Arc::new(SharedLimits {
            drawn_bytes: AtomicUsize::new(0),
            memory_refusals: metrics
                .counter("synod_sql_memory_refusals_total", "Requests refused for want of session memory"),
            long_step_threads: Semaphore::new(LONG_STEP_THREADS),
            long_step_cores: Arc::new(Semaphore::new(limits.long_step_cores.max(1))),
            panics: metrics
                .counter("synod_sql_panics_total", "Sessions closed because a statement met a bug"),
            interrupts: Interrupt::ALL.map(interrupts),
            limits,
        });
        let measured = shared.clone();
        metrics.computed("synod_sql_memory_bytes", "Bytes in use of store.session_memory", move || {
            measured.drawn_bytes.load(Relaxed) as f64
        });
        let (open, arrivals, arrived) = Default::default();
        Self(Arc::new(Registry { shared, plans: PlanCache::new(metrics), open, arrivals, arrived }))
    }

    /// Interrupts the sessions that are overdue or have lost their clients. Never returns.
    pub async fn watch(&self) {
        loop {
            if self.0.open.lock().is_empty() {
                self.0.arrived.notified().await;
            }
            tokio::time::sleep(WATCH_EVERY).await;
            let now = Instant::now();
            self.0.open.lock().values().for_each(|session| session.interrupt_if_overdue(now));
        }
    }

    pub(crate) fn plans(&self) -> &PlanCache {
        &self.0.plans
    }

    pub(crate) fn register(&self, login: Login) -> Registration {
        let control = Arc::new(Control::new(login, self.0.shared.clone()));
        let number = self.0.arrivals.fetch_add(1, Relaxed);
        self.0.open.lock().insert(number, control.clone());
        self.0.arrived.notify_one();
        Registration { sessions: self.clone(), control, number }
    }

    /// The sessions that `asker` may see.
    pub(crate) fn list(&self, asker: &Login) -> Vec<ProcessListRow> {
        let open: Vec<_> = self.0.open.lock().values().cloned().collect();
        open.iter().filter(|session| asker.has_say_over(&session.login)).map(|it| it.process()).collect()
    }

    pub(crate) fn kill(&self, asker: &Login, id: u64, how: Interrupt) -> Result<()> {
        let open = self.0.open.lock();
        match open.values().rfind(|session| u64::from(session.login.connection_id) == id) {
            None => return Err(Error::unknown_session(id)),
            Some(session) if !asker.has_say_over(&session.login) => return Err(Error::not_owner(id)),
            Some(session) => session.interrupt(how),
        }
        Ok(())
    }
}
