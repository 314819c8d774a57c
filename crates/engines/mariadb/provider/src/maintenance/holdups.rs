//! Finds what keeps writes from getting as far as their commits. The runtime sees only those that have been sequenced.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use synod_runtime::{Holdup, HoldupCause, Role};
use synod_types::Position;
use wsrep::{Sql, SqlError};

use crate::park::wait_up_to;
use crate::state::ProviderState;

/// Looks are a second apart, so a cause that is this old has been seen twice, and has begun less than 3 s ago.
const REPORT_AFTER: Duration = Duration::from_millis(1500);

/// The search for a waiter stops all of InnoDB's locking for a moment. It is left out if anything commits within this time,
/// since its finding would then be void.
const STANDSTILL: Duration = Duration::from_millis(20);

const SETTINGS: &str =
    "SELECT @@global.read_only <> 0 OR @@global.wsrep_reject_queries <> 'NONE', @@global.max_connections";

/// A write that waits for a table, for a backup's or a global read lock, or for a row. A plain read may wait as it likes.
const WAITING: &str = "SELECT 1 FROM information_schema.PROCESSLIST \
    WHERE STATE LIKE 'Waiting for %lock' AND USER <> 'system user' \
    AND (INFO NOT RLIKE '(?i)^[[:space:]]*(SELECT|SHOW)' OR INFO RLIKE '(?i)FOR[[:space:]]+UPDATE') \
    UNION SELECT 1 FROM information_schema.INNODB_TRX WHERE trx_state = 'LOCK WAIT'";

#[derive(Default)]
pub struct Holdups(Mutex<Option<Seen>>);

#[derive(Clone, Copy)]
struct Seen {
    cause: HoldupCause,
    /// Nothing has been committed beyond this since.
    position: Position,
    since: Instant,
}

impl Seen {
    /// A setting stops ordinary users, whatever the owner commits meanwhile.
    fn lasts_at(&self, position: Position) -> bool {
        self.position == position || self.cause == HoldupCause::Setting
    }
}

impl Holdups {
    /// What holds up writes, if the last commit is at `position`.
    pub fn current(&self, position: Position) -> Option<Holdup> {
        let seen =
            self.0.lock().filter(|seen| seen.lasts_at(position) && seen.since.elapsed() >= REPORT_AFTER)?;
        Holdup::after(seen.since.elapsed(), seen.cause)
    }

    pub fn look(&self, provider: &ProviderState, sql: &mut Sql) -> Result<(), SqlError> {
        let position = provider.order.position();
        let is_primary = provider.standing.runtime().is_some_and(|runtime| runtime.role() == Role::Primary);
        let cause = if is_primary { find_cause(provider, sql)? } else { None };
        let mut seen = self.0.lock();
        let earlier = seen.filter(|seen| Some(seen.cause) == cause && seen.lasts_at(position));
        *seen = earlier.or(cause.map(|cause| Seen { cause, position, since: Instant::now() }));
        Ok(())
    }
}

fn find_cause(provider: &ProviderState, sql: &mut Sql) -> Result<Option<HoldupCause>, SqlError> {
    let settings = sql.cells(SETTINGS)?;
    let limit = settings[1].parse().unwrap_or(usize::MAX).min(provider.config.store.max_connections);
    let stands_still = || {
        let position = provider.order.position();
        wait_up_to(STANDSTILL, || provider.order.position() != position);
        provider.order.position() == position
    };
    // That query needs a temporary file. A full disk must not end the SQL thread's round, and with it the primary's term.
    let mut has_waiter = || sql.query(WAITING).is_ok_and(|rows| !rows.is_empty());
    Ok(if settings[0] == "1" {
        Some(HoldupCause::Setting)
    } else if !provider.sessions.matching(|it| it.is_busy()).is_empty() && stands_still() && has_waiter() {
        Some(HoldupCause::Lock)
    } else {
        // The last hundredth may be kept for administrators.
        (provider.sessions.count() >= (limit - limit.div_ceil(100)).max(1))
            .then_some(HoldupCause::Connections)
    })
}
