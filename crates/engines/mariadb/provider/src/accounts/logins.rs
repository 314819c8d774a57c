//! Keeps strangers and greedy users from locking anybody out, and slows those who guess passwords, as the row store does.
//!
//! The server counts a connection from the moment at which it is accepted, whoever's it is. So its own limit is higher, and
//! sessions are counted here, once their passwords are right.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use synod_config::Access;
use synod_mariadb_server::settings::room_for_logins;
use synod_runtime::Role;
use synod_telemetry::{Counter, Metrics};
use tokio::sync::Semaphore;
use wsrep::{Event, Thread};

use crate::client_error::{self, ClientError};
use crate::park::block_on_unless;
use crate::state::ProviderState;
use crate::{reads, session};

/// The server's errors for a wrong name or password.
const DENIALS: [u32; 2] = [1045, 1698];
const DELAY: Duration = Duration::from_millis(500);
/// A stranger must not be able to fill the disk, or push other lines out of the log's queue.
const LINES_A_SECOND: u32 = 10;

/// A hundred wrong passwords a second, for each name and address. Those are hashed into so many queues, with a secret seed.
const GUESSES: usize = 10;
const GUESS_PERIOD: Duration = Duration::from_millis(100);
const QUEUES: usize = 1024;

/// How long a login may take, and how long once half of the room for logins is taken.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
const CROWDED_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Logins {
    seats: Mutex<Seats>,
    /// The users that have had another password or other rights for a moment, and the first connection that may log in as each.
    barred: Mutex<HashMap<String, u64>>,
    /// The same for all users, after this member has been [in doubt](crate::accounts::roster) of its accounts.
    all_barred: AtomicU64,
    queues: Vec<Arc<Semaphore>>,
    hasher: RandomState,
    denied: Counter,
    /// When the current second began, and the denials in it.
    recent: Mutex<(Instant, u32)>,
    /// When an applier last ended a schema change, which may have been about an account.
    changed: Mutex<Option<Instant>>,
}

/// The sessions that came over TCP.
#[derive(Default)]
struct Seats {
    taken: HashMap<u64, Access>,
    read_only: usize,
    admins: usize,
}

impl Seats {
    fn take(&mut self, connection: u64, access: Access) {
        self.taken.insert(connection, access);
        self.read_only += usize::from(access == Access::ReadOnly);
        self.admins += usize::from(access == Access::Admin);
    }

    fn leave(&mut self, connection: u64) -> Option<Access> {
        let access = self.taken.remove(&connection)?;
        self.read_only -= usize::from(access == Access::ReadOnly);
        self.admins -= usize::from(access == Access::Admin);
        Some(access)
    }
}

impl Logins {
    pub fn new(metrics: &Metrics) -> Self {
        Self {
            seats: Mutex::default(),
            barred: Mutex::default(),
            all_barred: 0.into(),
            queues: (0..QUEUES).map(|_| Semaphore::new(GUESSES).into()).collect(),
            hasher: RandomState::new(),
            denied: metrics.counter("synod_sql_denied_logins_total", "Wrong names or passwords"),
            recent: Mutex::new((Instant::now(), 0)),
            changed: Mutex::default(),
        }
    }

    /// A right password queues like a wrong one, since a guesser would otherwise take any delay for a no.
    pub fn check(
        &self,
        provider: &ProviderState,
        thread: &Thread,
        is_right: bool,
    ) -> Result<(), ClientError> {
        let key = self.hasher.hash_one((thread.user(), thread.address()));
        let turn = self.queues[key as usize % QUEUES].clone().acquire_owned();
        let is_over = || (thread.is_interrupted() || thread.has_lost_client()).then(ClientError::interrupted);
        let turn = block_on_unless(turn, is_over)?;
        if is_right && thread.is_changing_user() && !provider.standing.is_primary() {
            reads::logins::catch_up(provider, thread);
        }
        if is_right && session::with(thread, |local| local.is_dismissed()) {
            return Err(ClientError::dismissed());
        } else if is_right {
            return self.seat(provider, thread);
        }
        provider.tasks.spawn(async move {
            tokio::time::sleep(GUESS_PERIOD).await;
            drop(turn);
        });
        Ok(())
    }

    /// Keeps these users from logging in, while an applier gives them what [the primary had](crate::accounts::configured).
    pub fn bar(&self, users: impl Iterator<Item = String>) {
        self.barred.lock().extend(users.map(|user| (user, u64::MAX)));
    }

    /// Ends that for new connections. An older one may have been shown the other account, and finish its login later.
    pub fn admit_from(&self, connection: u64) {
        self.barred.lock().values_mut().filter(|it| **it == u64::MAX).for_each(|it| *it = connection);
    }

    /// Keeps every connection before that one from logging in.
    pub fn admit_all_from(&self, connection: u64) {
        self.all_barred.store(connection, SeqCst);
    }

    /// Half of a primary's sessions are kept from read-only users, and a hundredth from all but administrators.
    fn seat(&self, provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
        provider.wait_until_proven();
        let (users, name, limit) =
            (&provider.config.users, thread.user(), provider.config.store.max_connections);
        // A first number that is yet to be given is from before the numbers started over.
        let bars = |&first: &u64| {
            first == u64::MAX || (thread.connection() < first && first <= provider.server.next_connection())
        };
        if bars(&self.all_barred.load(SeqCst)) {
            let why = "this member may have old passwords until a primary has logged its users; try again";
            return Err(ClientError::new(client_error::UNAVAILABLE, why));
        }
        // The empty name matches every other.
        let is_barred = |name| self.barred.lock().get(name).is_some_and(bars);
        if is_barred(name.as_str()) || is_barred("") {
            let why = "this member was applying a statement about that user; connect again";
            return Err(ClientError::new(client_error::UNAVAILABLE, why));
        }
        let otherwise = if users.is_empty() { Access::Admin } else { Access::ReadWrite };
        let access = users.iter().find(|user| user.name == name).map_or(otherwise, |user| user.access);
        let is_replica = provider.standing.runtime().is_some_and(|runtime| runtime.role() == Role::Replica);
        let mut seats = self.seats.lock();
        let former = seats.leave(thread.connection());
        let has_room = seats.taken.len() < limit
            && (access == Access::Admin
                || seats.taken.len() - seats.admins < (limit - limit.div_ceil(100)).max(1))
            && (access != Access::ReadOnly || is_replica || seats.read_only < limit.div_ceil(2));
        if let Some(access) = has_room.then_some(access).or(former) {
            seats.take(thread.connection(), access);
        }
        let why = "Too many connections; close some, or raise store.max_connections";
        if has_room { Ok(()) } else { Err(ClientError::new(client_error::UNAVAILABLE, why)) }
    }

    pub fn observe(&self, provider: &ProviderState, thread: &Thread, event: Event) {
        match event {
            Event::Failing(code)
                if DENIALS.contains(&code) && thread.is_logging_in() && thread.is_remote() =>
            {
                self.deny(provider, thread)
            }
            // An account with another method of logging in has had its answer already.
            Event::Connected if thread.is_remote() => {
                let is_seated = self.seats.lock().taken.contains_key(&thread.connection());
                if !is_seated && self.seat(provider, thread).is_err() {
                    session::with(thread, |local| local.session.evict());
                    provider.sql_thread.wake();
                }
            }
            Event::Disconnected => drop(self.seats.lock().leave(thread.connection())),
            _ => {}
        }
    }

    /// An applier has run a schema change, and the commit order has yet to pass it.
    pub fn note_change(&self) {
        *self.changed.lock() = Some(Instant::now());
    }

    /// Whether the server has judged a login by every acknowledged account. The name plays no part in that, so it tells a
    /// stranger nothing. Nor does the wait give one a place for longer than a silent client has it.
    fn had_all_accounts(&self, provider: &ProviderState, thread: &Thread) -> bool {
        let is_primary =
            provider.standing.runtime().is_some_and(|it| it.role() == Role::Primary && it.is_current());
        !provider.schema.roster.is_in_doubt()
            && (is_primary || reads::confirm_within(provider, thread, CROWDED_TIMEOUT).is_ok())
            && thread.login_began().is_none_or(|began| *self.changed.lock() < Some(began))
    }

    /// Counts and logs a failed login, and returns when its client may be told.
    fn deny(&self, provider: &ProviderState, thread: &Thread) {
        self.denied.inc();
        let mut recent = self.recent.lock();
        if recent.0.elapsed() >= Duration::from_secs(1) {
            *recent = (Instant::now(), 0);
        }
        recent.1 += 1;
        if recent.1 <= LINES_A_SECOND {
            let (user, host) = (String::from_iter(thread.user().chars().take(64)), thread.address());
            tracing::warn!(
                "login denied for user {user:?} from {host} ({} denied so far)",
                self.denied.get()
            );
        }
        drop(recent);
        let began = Instant::now();
        if thread.wants_strong_reads()
            && !thread.has_lost_client()
            && !self.had_all_accounts(provider, thread)
        {
            let why = "this member cannot tell yet whether that name and password are right; try again, or use another member";
            thread.raise(client_error::UNAVAILABLE, why);
        }
        // A guesser that hangs up must not leave a thread and a connection behind.
        let is_over = || (began.elapsed() >= DELAY || thread.has_lost_client()).then_some(());
        let _ = block_on_unless(std::future::pending::<()>(), is_over);
    }
}

/// The server's own limit is on each read, so a client could draw its login out.
pub fn end_slow_ones() {
    wsrep::end_slow_logins(
        |count| if count >= room_for_logins() / 2 { CROWDED_TIMEOUT } else { LOGIN_TIMEOUT },
    );
}
