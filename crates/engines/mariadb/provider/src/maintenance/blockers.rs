//! Frees a schema change or an applier that waits for a session. All writes wait behind it, so it must never wait for long.
//!
//! The server aborts a transaction whose lock is in the way. But that frees nothing if the session has `LOCK TABLES` or the
//! like, writes to a client that does not read, or has a transaction that wsrep does not know of. So this looks at the wait
//! itself, asks the server who is in the way, and does more the longer that lasts:
//!
//! 1. It closes those sessions.
//! 2. The server notices a `KILL` only between rows, and rolls back at its own pace. So a session's change gives up with 1205.
//! 3. An applier cannot give up. The server is restarted, since nothing else ends such a session. If the applier is in a schema
//!    change, its wait is failed first, so that the restart does not leave the change half done.
//!
//! While the cluster has no primary, the first session that is in the way has all closed at once, and all waits count together.
//! A failover is then held up for a bounded time, however many sessions take turns.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use synod_types::Position;
use wsrep::{Sql, SqlError};

use crate::session::shared::Session;
use crate::state::ProviderState;

/// After this long, the sessions that are in the way are closed.
pub const EVICT_AFTER: Duration = Duration::from_secs(1);
/// After this long the wait is ended.
pub const LIMIT: Duration = Duration::from_secs(4);
/// After this long a schema change has all closed, if it waits for a lock whose holder the server does not name.
const EVICT_ALL_AFTER: Duration = Duration::from_secs(5);
/// After this long the server is restarted for a session's change that waits in InnoDB, and so cannot give up either.
const LAST_LIMIT: Duration = Duration::from_secs(7);
/// After this long in all, the wait is ended for a failover.
pub const FAILOVER_LIMIT: Duration = Duration::from_secs(2);

/// The most that counts between two looks. A process that was frozen has given its sessions no time to end.
pub const MAX_STEP: Duration = Duration::from_millis(1100);
/// InnoDB brings its list of waits up to date only if nobody has read it for a tenth of a second.
pub const ROW_POLL: Duration = Duration::from_millis(250);

/// The state of a thread that waits for other sessions to close a table.
const WAITING_FOR_FLUSH: &str = "Waiting for table flush";
const WRITING: &str = "Writing to net";

/// Pairs of a connection that waits in InnoDB and one that is in its way. All transactions that have written nothing have the
/// same number, so any of those that has a lock is taken for the holder.
const ROW_WAITS: &str = "SELECT DISTINCT waiter.trx_mysql_thread_id, holder.trx_mysql_thread_id \
    FROM information_schema.INNODB_LOCK_WAITS \
    JOIN information_schema.INNODB_TRX AS waiter ON waiter.trx_requested_lock_id = requested_lock_id \
    JOIN information_schema.INNODB_TRX AS holder ON holder.trx_id = blocking_trx_id AND holder.trx_lock_structs > 0";

pub fn read_row_waits(sql: &mut Sql) -> Result<Vec<[u64; 2]>, SqlError> {
    let cells = Vec::from_iter(sql.cells(ROW_WAITS)?.iter().map(|it| it.parse().unwrap_or_default()));
    Ok(cells.as_chunks().0.into())
}

#[derive(Default)]
pub struct Blockers {
    /// When the last look was, and where the commit order stood.
    last: Option<(Instant, Position)>,
    /// For how long the log has been waiting for some connection, and for each.
    waited: Option<Duration>,
    held: BTreeMap<u64, Duration>,
    /// For how long clients' sessions have held up the log since the lease became vacant, if it is.
    in_failover: Option<Duration>,
    /// Whether the change at this position has had a wait ended. `OPTIMIZE` then goes on to its next table, and waits no more.
    has_timed_out: bool,
    /// For how long the log has been showing a state of waiting at this position.
    shown: Option<Duration>,
    /// For how long the session that changes the schema has been writing to its client, in all.
    written: Duration,
    /// The read-only users' connections that were in a writer's way in the last round.
    readers: Vec<u64>,
    /// The last result of [`ROW_WAITS`].
    row_waits: Option<(Instant, Vec<[u64; 2]>)>,
    /// The schema change that runs, when it was first seen, and at what age it next has the unused tables closed.
    change: Option<(Position, Instant, Duration)>,
}

impl Blockers {
    /// Looks whether the log is held up, and acts if it has been for long enough.
    pub fn look(&mut self, provider: &ProviderState, sql: &mut Sql) -> Result<(), SqlError> {
        let position = provider.order.position();
        let last = self.last.replace((Instant::now(), position));
        let step = last.map_or(Duration::ZERO, |(then, _)| then.elapsed().min(MAX_STEP));
        let has_moved = last.is_none_or(|(_, before)| before != position);
        if has_moved || provider.order.is_quiet() {
            (self.shown, self.written, self.has_timed_out) = (None, Duration::ZERO, false);
            self.held.clear();
        }
        if provider.order.is_quiet() {
            (self.waited, self.in_failover) = (None, None);
            provider.schema.set_needs_tables(None);
            return Ok(());
        }
        let is_changing_schema = provider.schema.last_begun() > position;
        if is_changing_schema {
            self.close_unused_tables(position.next(), sql);
        }
        let waits = wsrep::waits();
        let waiters = Vec::from_iter(waits.iter().map(|(waiter, _)| *waiter));
        let mut holders = Vec::from_iter(waits.into_iter().flat_map(|(_, it)| it).map(|it| (it, "table")));
        // This takes all of InnoDB's locks for a moment, which a primary that commits is spared.
        if !has_moved || !provider.standing.is_primary() {
            let rows = self.row_waits(sql)?.iter().filter(|[waiter, _]| waiters.contains(waiter));
            holders.extend(rows.map(|&[_, holder]| (holder, "row")));
        }
        holders.retain(|(holder, _)| !waiters.contains(holder));
        self.free(provider, &holders, step);
        self.read_states(provider, sql, is_changing_schema.then(|| position.next()), step)
    }

    /// Closes a read-only user's session whose row locks have been in anybody's way for a round. No statement is known that
    /// gets it any, but InnoDB takes locks for many reasons.
    pub fn look_at_readers(&mut self, provider: &ProviderState, sql: &mut Sql) -> Result<(), SqlError> {
        let mut readers = provider.sessions.matching(Session::is_reader);
        if !readers.is_empty() {
            let waits = self.row_waits(sql)?;
            readers.retain(|reader| waits.iter().any(|&[_, holder]| holder == reader.connection));
        }
        for reader in readers.iter().filter(|it| self.readers.contains(&it.connection)) {
            evict(provider, reader, "a read-only user's row lock holds up a writer");
        }
        self.readers = readers.iter().map(|it| it.connection).collect();
        Ok(())
    }

    /// Whether the last look found somebody in the way, or a failover that waits for the appliers.
    pub fn is_waiting(&self) -> bool {
        self.waited.is_some() || self.in_failover.is_some()
    }

    fn row_waits(&mut self, sql: &mut Sql) -> Result<&[[u64; 2]], SqlError> {
        if self.row_waits.as_ref().is_none_or(|(then, _)| then.elapsed() >= ROW_POLL) {
            let waits = read_row_waits(sql)?;
            self.row_waits = Some((Instant::now(), waits));
        }
        Ok(self.row_waits.as_ref().map_or(&[], |(_, waits)| waits))
    }

    /// Takes the three steps for these connections, each of which comes with its kind of lock.
    fn free(&mut self, provider: &ProviderState, holders: &[(u64, &str)], step: Duration) {
        let longer = |before: Option<Duration>| before.map_or(Duration::ZERO, |it| it + step);
        self.held = holders.iter().map(|(it, _)| (*it, longer(self.held.get(it).copied()))).collect();
        self.waited =
            (!holders.is_empty()).then(|| if self.has_timed_out { LIMIT } else { longer(self.waited) });
        let sessions = provider.sessions.matching(|it| self.held.contains_key(&it.connection));
        let changer = provider.schema.connection();
        let is_held_by_client = sessions.iter().any(|it| it.is_remote);
        self.in_failover = (changer.is_none() && provider.standing.is_lease_open()).then(|| {
            self.in_failover.map_or(Duration::ZERO, |it| if is_held_by_client { it + step } else { it })
        });
        let Some(waited) = self.waited.filter(|&it| it >= EVICT_AFTER || self.in_failover.is_some()) else {
            return;
        };
        // A server that shuts down ends no session before the log has stopped waiting.
        for session in sessions.iter().filter(|it| it.is_remote || provider.server.is_shutting_down()) {
            let kind = holders.iter().find(|(it, _)| *it == session.connection).map_or("", |(_, kind)| kind);
            evict(provider, session, &format!("a {kind} lock holds up the log"));
            let (connection, user, held) =
                (session.connection, &session.user, self.held[&session.connection]);
            let is_overdue = match changer {
                None => held >= LIMIT || self.in_failover >= Some(FAILOVER_LIMIT),
                Some(_) => kind == "row" && held >= LAST_LIMIT,
            };
            if is_overdue {
                let why = format!("session {connection} of {user} holds up the log, and does not end");
                if held >= LAST_LIMIT || !provider.schema.restart_after_change(&why) {
                    provider.process.restart(&why);
                }
            }
        }
        // The others may hold what the log needs next, and finding each in turn would take a while.
        if self.in_failover.is_some() && is_held_by_client {
            for session in provider.sessions.matching(|it| it.is_remote) {
                evict(provider, &session, "a session's lock holds up a failover");
            }
        }
        // A backup is waited for, and so are the machine's owner and our own sessions, which have no number.
        if !sessions.iter().all(|it| it.is_remote) || self.held.contains_key(&0) {
            self.waited = Some(EVICT_AFTER);
        } else if let Some(changer) = changer.filter(|_| waited >= LIMIT) {
            wsrep::time_out_wait(changer);
            self.has_timed_out = true;
        }
    }

    /// Deals with the waits that only a thread's state shows, if the schema `change` at this position runs.
    fn read_states(
        &mut self,
        provider: &ProviderState,
        sql: &mut Sql,
        change: Option<Position>,
        step: Duration,
    ) -> Result<(), SqlError> {
        let changer = provider.schema.connection();
        let states = if change.is_some() { waiting_states(changer, sql)? } else { Vec::new() };
        let shows = |wanted: &str| states.iter().any(|state| state == wanted);
        // Other states of waiting stay on show after the wait is over.
        let surely_waits = states.iter().any(|state| state.ends_with(" lock")) || shows(WAITING_FOR_FLUSH);
        // `OPTIMIZE` leaves a table to be closed, and a session that waits to commit keeps its statement's tables open.
        provider.schema.set_needs_tables(change.filter(|_| self.shown.is_some() && shows(WAITING_FOR_FLUSH)));
        self.shown = surely_waits.then(|| self.shown.map_or(Duration::ZERO, |it| it + step));
        if self.shown >= Some(EVICT_ALL_AFTER) {
            for session in provider.sessions.matching(|it| it.is_remote && Some(it.connection) != changer) {
                evict(provider, &session, "a table lock holds up the log");
            }
        }
        // `ANALYZE` and its like send their rows while all writes wait.
        if let Some(changer) = changer.filter(|_| shows(WRITING)) {
            self.written += step.min(ROW_POLL);
            if self.written >= 2 * EVICT_AFTER {
                tracing::warn!("closing session {changer}: its schema change waits for it to read");
                wsrep::hang_up(changer);
            }
        }
        Ok(())
    }

    /// An aborted session can give up its lock before it gives back its table. The server then keeps that table for later
    /// statements, while `TDC_element::flush` waits for it to be closed. No state shows that wait, so this is done ever more
    /// rarely during any long change.
    fn close_unused_tables(&mut self, change: Position, sql: &mut Sql) {
        self.change.take_if(|(position, ..)| *position != change);
        let (_, began, due) = self.change.get_or_insert((change, Instant::now(), EVICT_AFTER));
        if began.elapsed() >= *due {
            *due *= 2;
            let _ = sql.query("FLUSH LOCAL TABLES");
        }
    }
}

pub fn evict(provider: &ProviderState, session: &Session, why: &str) {
    if !session.is_evicted() {
        tracing::warn!("closing session {} of {}: {why}", session.connection, session.user);
        session.evict();
        provider.counters.evicted.inc();
    }
}

/// The states of the appliers, and of the session that changes the schema, unless they wait for a backup.
fn waiting_states(changer: Option<u64>, sql: &mut Sql) -> Result<Vec<String>, SqlError> {
    sql.cells(&format!(
        "SELECT STATE FROM information_schema.PROCESSLIST \
         WHERE STATE NOT LIKE '%backup%' AND (USER = 'system user' OR ID = {})",
        changer.unwrap_or(u64::MAX)
    ))
}
