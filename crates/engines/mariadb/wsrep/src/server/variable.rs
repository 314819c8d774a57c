//! Reads the server's system variables, for a session and globally.

use std::ffi::CStr;
use std::ptr::null;
use std::sync::OnceLock;
use std::time::Duration;

use crate::Thread;
use crate::sys::abi::{Buffer, Opaque};
use crate::sys::symbols::symbols;

pub(crate) const SESSION: i32 = 1;
pub(crate) const GLOBAL: i32 = 2;

/// The variables that can be read. The server does not say how a value is stored, so the list is fixed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Variable {
    name: &'static str,
    storage: Storage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Storage {
    Bytes(usize),
    Text,
}

impl Variable {
    const SQL_MODE: Self = Self { name: "sql_mode", storage: Storage::Text };
    const TIME_ZONE: Self = Self { name: "time_zone", storage: Storage::Text };
    const CHARACTER_SET: Self = Self { name: "character_set_client", storage: Storage::Text };
    const ALGORITHM: Self = Self { name: "alter_algorithm", storage: Storage::Text };
    const TRACE: Self = Self { name: "optimizer_trace", storage: Storage::Text };
    const LOCK_WAIT: Self = Self { name: "lock_wait_timeout", storage: Storage::Bytes(8) };
    const ROW_LOCK_WAIT: Self = Self { name: "innodb_lock_wait_timeout", storage: Storage::Bytes(4) };
    const TIME_LIMIT: Self = Self { name: "max_statement_time", storage: Storage::Bytes(8) };

    fn read(self, thread: &Thread, scope: i32) -> Vec<u8> {
        let (server, no_prefix) = (symbols(), Buffer { start: null(), length: 0 });
        // SAFETY: the thread is the current one, and holds none of the server's locks on variables. The value is
        // stored as `storage` says, and is copied under the lock that guards it.
        unsafe {
            let variable = (server.find_variable)(thread.0, self.name.as_ptr(), self.name.len(), false);
            assert!(!variable.is_null(), "MariaDB 10.11 has `{}`", self.name);
            let lock = server.variables_lock.as_ptr().cast();
            libc::pthread_mutex_lock(lock);
            let at = (server.variable_value)(variable, thread.0, scope, &no_prefix);
            let value = match self.storage {
                _ if at.is_null() => Vec::new(),
                Storage::Bytes(length) => std::slice::from_raw_parts(at, length).into(),
                Storage::Text => CStr::from_ptr(at.cast()).to_bytes().into(),
            };
            libc::pthread_mutex_unlock(lock);
            value
        }
    }
}

impl Thread {
    /// Where the session keeps its own value of the built-in variable `name`.
    pub(crate) fn session_value(&self, name: &str) -> *mut u8 {
        let (server, no_prefix) = (symbols(), Buffer { start: null(), length: 0 });
        // SAFETY: a built-in variable lives as long as the process.
        unsafe {
            let variable = (server.find_variable)(self.0, name.as_ptr(), name.len(), false);
            assert!(!variable.is_null(), "MariaDB 10.11 has `{name}`");
            (server.variable_value)(variable, self.0, SESSION, &no_prefix).cast_mut()
        }
    }

    /// Whether the session's `wsrep_sync_wait` covers reads.
    pub fn wants_strong_reads(&self) -> bool {
        const NAME: &str = "wsrep_sync_wait";
        // A local read asks this for each table, so it takes none of the server's global locks.
        static VARIABLE: OnceLock<usize> = OnceLock::new();
        let (server, no_prefix) = (symbols(), Buffer { start: null(), length: 0 });
        // SAFETY: a built-in variable lives as long as the process. This one is a `uint`, and only the current thread
        // changes its session's value.
        let mask = unsafe {
            let find = || (server.find_variable)(self.0, NAME.as_ptr(), NAME.len(), false) as usize;
            let variable = *VARIABLE.get_or_init(find);
            assert_ne!(variable, 0, "MariaDB 10.11 has `{NAME}`");
            (server.variable_value)(variable as Opaque, self.0, SESSION, &no_prefix).cast::<u32>().read()
        };
        mask & 1 != 0
    }

    /// The session's `innodb_snapshot_isolation`, which early releases lack. Call it once InnoDB has seen the session.
    pub(crate) fn has_snapshot_isolation(&self) -> bool {
        const NAME: &str = "innodb_snapshot_isolation";
        static VARIABLE: OnceLock<usize> = OnceLock::new();
        let (server, no_prefix) = (symbols(), Buffer { start: null(), length: 0 });
        // SAFETY: a built-in engine's variable lives as long as the process. This one is a byte, which only the current
        // thread changes. InnoDB has read it already, so the session has its own copy and no lock is needed.
        unsafe {
            let find = || (server.find_variable)(self.0, NAME.as_ptr(), NAME.len(), false) as usize;
            let variable = *VARIABLE.get_or_init(find);
            variable != 0
                && (server.variable_value)(variable as Opaque, self.0, SESSION, &no_prefix).read() != 0
        }
    }

    /// The session's `sql_mode` and its client's character set, which decide how a statement is parsed.
    pub fn dialect(&self) -> [String; 2] {
        [Variable::SQL_MODE, Variable::CHARACTER_SET]
            .map(|it| String::from_utf8_lossy(&it.read(self, SESSION)).into())
    }

    /// Whether the session's `sql_mode` has this word.
    pub fn has_sql_mode(&self, word: &[u8]) -> bool {
        Variable::SQL_MODE.read(self, SESSION).split(|&byte| byte == b',').any(|it| it == word)
    }

    /// The server's own `sql_mode`.
    pub fn global_mode(&self) -> String {
        String::from_utf8_lossy(&Variable::SQL_MODE.read(self, GLOBAL)).into()
    }

    /// Whether its `alter_algorithm` lets an `ALTER TABLE` do without a copy.
    pub fn may_alter_in_place(&self) -> bool {
        Variable::ALGORITHM.read(self, SESSION) != b"COPY"
    }

    /// Whether its `optimizer_trace` is on.
    pub(crate) fn traces_optimizer(&self) -> bool {
        Variable::TRACE.read(self, SESSION) != b"enabled=off"
    }

    /// The current statement's `lock_wait_timeout`.
    pub fn lock_wait_seconds(&self) -> u64 {
        Variable::LOCK_WAIT.read(self, SESSION).try_into().map_or(0, u64::from_ne_bytes)
    }

    /// Its `innodb_lock_wait_timeout`.
    pub fn row_lock_limit(&self) -> Duration {
        let seconds = Variable::ROW_LOCK_WAIT.read(self, SESSION).try_into().map_or(0, u32::from_ne_bytes);
        Duration::from_secs(seconds.into())
    }

    /// The name of the session's time zone.
    pub fn time_zone(&self) -> Vec<u8> {
        Variable::TIME_ZONE.read(self, SESSION)
    }

    /// Whether that is not the server's. A member's system is in UTC, which drivers and dumps name otherwise.
    pub fn has_own_time_zone(&self) -> bool {
        let zones = [SESSION, GLOBAL].map(|scope| Variable::TIME_ZONE.read(self, scope));
        zones[0] != zones[1] && !zones.iter().all(|it| matches!(&it[..], b"SYSTEM" | b"+00:00" | b"UTC"))
    }

    /// Whether the client sends its statements in UTF-8.
    pub fn speaks_utf8(&self) -> bool {
        Variable::CHARACTER_SET.read(self, SESSION).starts_with(b"utf8")
    }

    /// The current statement's `max_statement_time`, if it has one.
    pub fn time_limit(&self) -> Option<Duration> {
        let seconds = Variable::TIME_LIMIT.read(self, SESSION).try_into().map_or(0.0, f64::from_ne_bytes);
        Duration::try_from_secs_f64(seconds).ok().filter(|limit| !limit.is_zero())
    }
}
