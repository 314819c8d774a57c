//! Lets other threads see what a session is doing, and interrupt it.
//!
//! An interrupt never gives a false answer about a commit. Whether the commit or the interrupt came first
//! is decided under one lock. If the interrupt did, nothing is sequenced. If the commit did, then an
//! interrupt of the statement leaves it to learn its outcome, and an interrupt of the session closes the
//! connection without a word, which every client must take as "outcome unknown".

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::memory::MemoryAccount;
use super::sessions::SharedLimits;
use super::work;
use crate::Login;
use crate::error::{Error, Result};

/// How much of a request `SHOW PROCESSLIST` shows.
const SHOWN_BYTES: usize = 200;

/// A client may close its half of the connection and still wait for its answers. So only a request
/// that has taken this long is cancelled for that.
const HALF_CLOSE_GRACE: Duration = Duration::from_secs(1);

/// A session that a lookup has aborted gets this long to say so itself. Then it is ended, since a retry needs its locks.
const FENCED_GRACE: Duration = Duration::from_secs(1);

tokio::task_local! {
    /// The session whose request is being served.
    static CURRENT: Arc<Control>;
}

/// A session's connection, for other threads to use while the session is busy.
pub trait ClientSocket: Send + Sync {
    /// Whether the client has closed its end. This must not block.
    fn has_left(&self) -> bool;

    /// Breaks the connection, so that nothing more is received or sent.
    fn disconnect(&self);
}

/// Why a statement or a session is being stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interrupt {
    Deadline,
    KillQuery,
    KillConnection,
    ClientLeft,
    Idle,
}

impl Interrupt {
    pub(super) const ALL: [Self; 5] =
        [Self::Deadline, Self::KillQuery, Self::KillConnection, Self::ClientLeft, Self::Idle];

    pub(super) fn name(self) -> &'static str {
        match self {
            Self::Deadline => "deadline",
            Self::KillQuery => "kill_query",
            Self::KillConnection => "kill_connection",
            Self::ClientLeft => "client_left",
            Self::Idle => "idle",
        }
    }

    fn ends_session(self) -> bool {
        !matches!(self, Self::Deadline | Self::KillQuery)
    }
}

pub struct Control {
    pub login: Login,
    pub(super) shared: Arc<SharedLimits>,
    pub(super) account: MemoryAccount,
    activity: Mutex<Activity>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Idle,
    IdleInTransaction,
    Executing,
    /// A commit may have been sequenced, and its outcome is not known yet.
    Committing,
}

struct Activity {
    phase: Phase,
    /// When the current request began, or when the session became idle.
    since: Instant,
    /// When the current statement, or the idle period, times out.
    deadline: Instant,
    request: Vec<u8>,
    database: Option<String>,
    interrupt: Option<Interrupt>,
    /// Wakes the current statement.
    waker: Option<Waker>,
    peer: Option<Arc<dyn ClientSocket>>,
    /// Tells whether a lookup has aborted the session's last ID.
    is_fenced: Option<Box<dyn Fn() -> bool + Send>>,
    fenced_since: Option<Instant>,
}

/// One line of `SHOW PROCESSLIST`.
pub struct ProcessListRow {
    pub login: Login,
    pub database: Option<String>,
    pub state: &'static str,
    pub time: Duration,
    /// The start of its request, unless it is idle.
    pub request: Option<String>,
    pub memory_bytes: usize,
}

impl Activity {
    fn check(&self) -> Result<()> {
        match (self.interrupt, self.phase) {
            (None, _) | (Some(Interrupt::Deadline | Interrupt::KillQuery), Phase::Committing) => Ok(()),
            (Some(_), Phase::Committing) => Err(Error::killed_in_commit()),
            (Some(Interrupt::Deadline), _) => Err(Error::statement_timeout()),
            (Some(Interrupt::KillQuery), _) => Err(Error::interrupted()),
            (Some(_), _) => Err(Error::killed()),
        }
    }

    fn is_idle(&self) -> bool {
        matches!(self.phase, Phase::Idle | Phase::IdleInTransaction)
    }
}

impl Control {
    pub(super) fn new(login: Login, shared: Arc<SharedLimits>) -> Self {
        let now = Instant::now();
        let activity = Activity {
            phase: Phase::Executing,
            since: now,
            deadline: now + shared.limits.statement_timeout,
            request: Vec::new(),
            database: None,
            interrupt: None,
            waker: None,
            peer: None,
            is_fenced: None,
            fenced_since: None,
        };
        Self { login, shared, account: MemoryAccount::default(), activity: Mutex::new(activity) }
    }

    pub(super) fn current() -> Option<Arc<Self>> {
        CURRENT.try_with(Arc::clone).ok()
    }

    pub fn attach(&self, peer: Arc<dyn ClientSocket>) {
        self.activity.lock().peer = Some(peer);
    }

    /// The session has taken an ID, and is to be ended if that `is_fenced`.
    pub fn watch_fence(&self, is_fenced: impl Fn() -> bool + Send + 'static) {
        self.activity.lock().is_fenced = Some(Box::new(is_fenced));
    }

    /// Serves a request whose text is `sql`. Its steps and charges are this session's.
    pub fn serve<F: Future>(
        self: Arc<Self>,
        sql: &[u8],
        mut request: Pin<&mut F>,
    ) -> impl Future<Output = F::Output> {
        let (now, mut activity) = (Instant::now(), self.activity.lock());
        (activity.phase, activity.since) = (Phase::Executing, now);
        activity.deadline = now + self.shared.limits.statement_timeout;
        activity.interrupt.take_if(|interrupt| !interrupt.ends_session());
        activity.request.clear();
        activity.request.extend_from_slice(&sql[..sql.len().min(SHOWN_BYTES)]);
        drop(activity);
        CURRENT.scope(
            self,
            poll_fn(move |context| {
                work::begin_time_slice();
                request.as_mut().poll(context)
            }),
        )
    }

    /// Runs one statement of the request until it ends or is interrupted. It may ask for a shorter
    /// `timeout` than the store's.
    pub async fn run<T>(
        &self,
        timeout: Duration,
        mut statement: Pin<&mut impl Future<Output = Result<T>>>,
    ) -> Result<T> {
        {
            let mut activity = self.activity.lock();
            activity.phase = Phase::Executing;
            activity.deadline = Instant::now() + timeout.min(self.shared.limits.statement_timeout);
            activity.interrupt.take_if(|interrupt| *interrupt == Interrupt::Deadline);
            activity.check()?;
        }
        poll_fn(|context| {
            // The statement is polled before the interrupt is checked, because once it has given its
            // answer it is too late to fail it.
            if let Poll::Ready(result) = statement.as_mut().poll(context) {
                return Poll::Ready(result);
            }
            let mut activity = self.activity.lock();
            activity.check()?;
            if activity.waker.as_ref().is_none_or(|waker| !waker.will_wake(context.waker())) {
                activity.waker = Some(context.waker().clone());
            }
            Poll::Pending
        })
        .await
    }

    /// Fails if the statement is to stop.
    pub(super) fn check(&self) -> Result<()> {
        self.activity.lock().check()
    }

    /// Marks the start of a commit, unless the statement was interrupted first. A commit may be sequenced
    /// only after this has succeeded.
    pub fn begin_commit(&self) -> Result<()> {
        let mut activity = self.activity.lock();
        activity.check().map(|()| activity.phase = Phase::Committing)
    }

    /// The commit's outcome is known, so the statement can be interrupted again.
    pub fn end_commit(&self) {
        self.activity.lock().phase = Phase::Executing;
    }

    /// The session now waits for its client, for at most `timeout`.
    pub fn rest(&self, in_transaction: bool, mut timeout: Duration, database: &Option<String>) {
        if in_transaction {
            timeout = timeout.min(self.shared.limits.idle_transaction_timeout);
        }
        let (now, mut activity) = (Instant::now(), self.activity.lock());
        activity.phase = if in_transaction { Phase::IdleInTransaction } else { Phase::Idle };
        (activity.since, activity.deadline) = (now, now + timeout);
        activity.database.clone_from(database);
    }

    pub(super) fn interrupt(&self, why: Interrupt) {
        self.raise(&mut self.activity.lock(), why);
    }

    pub(super) fn interrupt_if_overdue(&self, now: Instant) {
        let mut activity = self.activity.lock();
        let is_slow = !activity.is_idle() && now >= activity.since + HALF_CLOSE_GRACE;
        let is_aborted = activity.is_fenced.as_ref().is_some_and(|is_fenced| is_fenced())
            && now >= *activity.fenced_since.get_or_insert(now) + FENCED_GRACE;
        let why = match activity.phase {
            _ if is_aborted => Interrupt::KillConnection,
            _ if is_slow && activity.peer.as_ref().is_some_and(|peer| peer.has_left()) => {
                Interrupt::ClientLeft
            }
            _ if now < activity.deadline => return,
            Phase::Idle | Phase::IdleInTransaction => Interrupt::Idle,
            Phase::Executing => Interrupt::Deadline,
            Phase::Committing => return,
        };
        self.raise(&mut activity, why);
    }

    fn raise(&self, activity: &mut Activity, why: Interrupt) {
        // The interrupts are declared from the weakest to the strongest.
        if activity.interrupt.is_some_and(|earlier| earlier.ends_session() || earlier as u8 >= why as u8) {
            return;
        }
        activity.interrupt = Some(why);
        self.shared.note_interrupt(&self.login, why);
        if let Some(peer) = activity.peer.as_ref().filter(|_| why.ends_session()) {
            peer.disconnect();
        }
        if let Some(waker) = activity.waker.take() {
            waker.wake();
        }
    }

    pub(super) fn process(&self) -> ProcessListRow {
        let activity = self.activity.lock();
        ProcessListRow {
            login: self.login.clone(),
            database: activity.database.clone(),
            state: match activity.phase {
                Phase::Idle => "",
                Phase::IdleInTransaction => "idle in transaction",
                Phase::Executing => "executing",
                Phase::Committing => "committing",
            },
            time: activity.since.elapsed(),
            request: (!activity.is_idle()).then(|| String::from_utf8_lossy(&activity.request).into_owned()),
            memory_bytes: self.account.bytes(),
        }
    }
}
