//! Running SQL inside the server, from a thread of our own.

use std::ffi::{CStr, c_ulong};
use std::ptr::null_mut;

use crate::Server;
use crate::sys::abi::{Opaque, slice};
use crate::sys::symbols::symbols;

/// A statement failed.
#[derive(Clone, Debug, thiserror::Error)]
#[error("error {code}: {message}")]
pub struct SqlError {
    /// The server's number for it.
    pub code: u32,
    /// Its text.
    pub message: String,
}

/// A session with every privilege, whose changes **are not replicated**. It stays on the thread that opened it,
/// and must be dropped before the server has finished shutting down.
pub struct Sql(Opaque);

impl Sql {
    /// Opens a session for `work`, on a new thread. The server must have [started](Server::has_started).
    pub fn spawn<T: Send + 'static>(
        server: &Server,
        name: &str,
        work: impl FnOnce(&mut Self) -> T + Send + 'static,
    ) -> std::io::Result<std::thread::JoinHandle<T>> {
        std::thread::Builder::new().name(name.into()).spawn(Self::task(server, work))
    }

    /// The same as a task for some thread of our own, which must have no other session while it runs that.
    pub fn task<T, W: FnOnce(&mut Self) -> T>(server: &Server, work: W) -> impl FnOnce() -> T + use<T, W> {
        assert!(server.has_started(), "SQL needs a server that has started");
        || {
            // SAFETY: the server does not know this thread, or no longer, and `drop` undoes this.
            assert_eq!(unsafe { (symbols().my_thread_init)() }, 0, "out of memory");
            work(&mut Self(connect()))
        }
    }

    /// Starts a new session in place of this one. The server's `loc_advanced_command` frees what it took for a statement
    /// only when the session ends, so one that lasts must call this now and then.
    pub fn reopen(&mut self) {
        // SAFETY: the client is open, and another takes its place.
        unsafe { (symbols().sql_service_handler.close)(self.0) };
        self.0 = connect();
    }

    /// Runs one statement, and returns all of its rows. `None` is NULL.
    pub fn query(&mut self, statement: &str) -> Result<Vec<Vec<Option<Vec<u8>>>>, SqlError> {
        self.query_bytes(statement.as_bytes())
    }

    /// The same, for a statement in the session's character set.
    pub fn query_bytes(&mut self, statement: &[u8]) -> Result<Vec<Vec<Option<Vec<u8>>>>, SqlError> {
        // The server gives these statements no new numbers, so an earlier error would pass for this one's.
        crate::session::cleared::end_statement(true);
        let service = symbols().sql_service_handler;
        // SAFETY: the client is open. A row has a pointer and a length for each column, and is copied before the
        // result is freed.
        unsafe {
            let error = || {
                let message = CStr::from_ptr((service.error_text)(self.0)).to_string_lossy().into();
                SqlError { code: (service.error_number)(self.0), message }
            };
            if (service.query)(self.0, statement.as_ptr(), statement.len() as c_ulong) != 0 {
                return Err(error());
            }
            let result = (service.store_result)(self.0);
            if result.is_null() {
                // A query that fails after it has named its columns says so only here.
                return if (service.error_number)(self.0) == 0 { Ok(Vec::new()) } else { Err(error()) };
            }
            let columns = (service.columns)(result) as usize;
            let next_row = || Some((service.next_row)(result)).filter(|row| !row.is_null());
            let rows = std::iter::from_fn(next_row).map(|row| {
                let cells = slice(row, columns).iter().zip(slice((service.lengths)(result), columns));
                cells
                    .map(|(&at, &length)| (!at.is_null()).then(|| slice(at, length as usize).into()))
                    .collect()
            });
            let rows = rows.collect();
            (service.free_result)(result);
            Ok(rows)
        }
    }

    /// Runs one statement, and returns all of its cells as text, row by row. NULL is empty.
    pub fn cells(&mut self, statement: &str) -> Result<Vec<String>, SqlError> {
        let cells = self.query(statement)?.into_iter().flatten();
        Ok(cells.map(|cell| String::from_utf8_lossy(&cell.unwrap_or_default()).into()).collect())
    }
}

/// Opens a client, on a thread that the server knows.
fn connect() -> Opaque {
    let service = symbols().sql_service_handler;
    // SAFETY: the first call makes the client that the second connects.
    unsafe {
        let client = (service.init)(null_mut());
        assert!(!client.is_null() && !(service.connect_locally)(client).is_null(), "out of memory");
        client
    }
}

impl Drop for Sql {
    fn drop(&mut self) {
        // SAFETY: the client is open, and this thread has no other.
        unsafe {
            (symbols().sql_service_handler.close)(self.0);
            (symbols().my_thread_end)();
        }
    }
}
