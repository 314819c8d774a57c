//! A session's network state, and the request that lies in its buffer.

use std::ffi::{CStr, c_int};
use std::ptr::{null, null_mut};
use std::sync::LazyLock;

use crate::Thread;
use crate::server::thread::EXECUTION;
use crate::sys::abi::{Connection, Opaque, StatusVariable};
use crate::sys::symbols::symbols;

type Show = unsafe extern "C" fn(Opaque, *mut StatusVariable, Opaque, Opaque, c_int) -> c_int;

/// The server has no call that gives a session's socket. But the function behind the status variable `Compression` gives
/// the address of a field in the session's [`Connection`].
static SHOW_COMPRESSION: LazyLock<Option<Show>> = LazyLock::new(|| {
    // SAFETY: the list never changes, its names are C strings, and it ends with an entry that has none.
    unsafe {
        let all = (0..).map(|index| &*(symbols().status_vars.as_ptr().cast::<StatusVariable>()).add(index));
        all.take_while(|it| !it.name.is_null())
            .find(|it| CStr::from_ptr(it.name) == c"Compression" && it.kind == StatusVariable::COMPUTED)
            .map(|it| std::mem::transmute::<Opaque, Show>(it.value))
    }
});

impl Thread {
    /// A copy of the session's network state, if that can be found.
    pub(crate) fn network(&self) -> Option<Connection> {
        self.find_network().map(|(_, connection)| connection)
    }

    /// The same, after its address.
    pub(crate) fn find_network(&self) -> Option<(Opaque, Connection)> {
        let mut shown = StatusVariable { name: null(), value: null_mut(), kind: 0 };
        // SAFETY: the function uses only its first two arguments. What is read lies within the server's large object for
        // the thread even if the layout is another, and then the check of `thread` fails.
        let (start, connection) = unsafe {
            (*SHOW_COMPRESSION)?(self.0, &mut shown, null_mut(), null_mut(), 0);
            let start = shown.value.byte_sub(std::mem::offset_of!(Connection, is_compressed));
            (start, start.cast::<Connection>().read_unaligned())
        };
        (connection.thread == self.0).then_some((start, connection))
    }

    /// Whether the client's next request, or the end of its connection, is waiting in the socket.
    pub fn has_input(&self) -> bool {
        self.network().is_none_or(|network| {
            let mut socket = libc::pollfd { fd: network.socket, events: libc::POLLIN, revents: 0 };
            // SAFETY: the list has one entry.
            unsafe { libc::poll(&mut socket, 1, 0) != 0 }
        })
    }

    /// Gives `read` the command of the current request, and its text if it has any.
    ///
    /// The server drops a request that finds its transaction aborted. That one is known only until its answer is written.
    pub fn with_request<T>(&self, read: impl FnOnce(u8, &[u8]) -> T) -> T {
        let Some(network) = self.network().filter(|_| self.is_idle() && !self.has_answered()) else {
            return self.with_query(|text| read(self.request() as u8, text));
        };
        let length = network.buffer_end.addr().saturating_sub(network.request.addr());
        // SAFETY: both addresses lie in the session's buffer, which only this thread changes. A NUL follows the request.
        let mut bytes = (0..length).map(|place| unsafe { network.request.add(place).read() });
        let command = bytes.next().unwrap_or_default();
        read(command, &Vec::from_iter(bytes.take_while(|&byte| byte != 0)))
    }

    /// Whether its request executes a prepared statement, and asks for a cursor. It is known until an answer is written.
    pub fn asks_for_cursor(&self) -> bool {
        /// After the command and the statement's number.
        const FLAGS: usize = 5;
        let is_execution = self.request() == EXECUTION;
        // SAFETY: the server has checked that the request is longer than that, and only this thread changes its buffer.
        is_execution && self.network().is_some_and(|it| unsafe { it.request.add(FLAGS).read() } & 1 != 0)
    }
}
