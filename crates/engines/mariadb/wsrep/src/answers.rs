//! Sees each answer as the server sends it, and can replace an error that has not been sent.
//!
//! No interface tells a plugin exactly when a request is over, or with which error. But all that a session sends goes through
//! one function pointer in its `Vio`, with or without TLS, and this module puts itself there.

use std::cell::Cell;
use std::sync::OnceLock;

use crate::abi::Opaque;
use crate::symbols::symbols;
use crate::{Event, Thread, audit, guarded};

pub(crate) type Write = unsafe extern "C" fn(Opaque, *const u8, usize) -> isize;

/// A `Vio` has more words than this, and `write` is among these.
const TRANSPORT_WORDS: usize = 48;

/// Where a `Diagnostics_area` has its error's number, and its message.
const NUMBER_OFFSET: usize = 8;
const MESSAGE_OFFSET: usize = 26;

/// The provider's [`may_answer`](crate::Provider::may_answer).
pub(crate) static JUDGE: OnceLock<fn(&Thread) -> bool> = OnceLock::new();

thread_local! {
    /// The `Vio` of this thread's session. A shutdown writes to that from another thread.
    static WATCHED: Cell<Opaque> = const { Cell::new(std::ptr::null_mut()) };
}

/// Begins to watch the answers of a session that has just logged in, on its own thread.
pub(crate) fn watch(thread: &Thread) {
    let Some(transport) = thread.network().map(|it| it.transport).filter(|it| !it.is_null()) else {
        assert_eq!(thread.connection(), 0, "a session's network state is as in MariaDB 10.11");
        return;
    };
    let pairs: [(Write, Write); 2] =
        [(symbols().vio_write, write_plain), (symbols().vio_ssl_write, write_tls)];
    // SAFETY: the words are within the `Vio`, and one is replaced only if it holds a function of the same type.
    let is_replaced = pairs.into_iter().any(|(own, ours)| unsafe {
        let mut words = (0..TRANSPORT_WORDS).map(|place| transport.cast::<usize>().add(place));
        words.find(|&word| *word == own as usize).map(|word| word.write(ours as usize)).is_some()
    });
    assert!(is_replaced, "a session writes with `vio_write` or `vio_ssl_write`");
    WATCHED.set(transport);
}

unsafe extern "C" fn write_plain(transport: Opaque, bytes: *const u8, length: usize) -> isize {
    // SAFETY: the server's arguments are passed on.
    guarded(|| send(transport, || unsafe { (symbols().vio_write)(transport, bytes, length) }))
}

unsafe extern "C" fn write_tls(transport: Opaque, bytes: *const u8, length: usize) -> isize {
    // SAFETY: the server's arguments are passed on.
    guarded(|| send(transport, || unsafe { (symbols().vio_ssl_write)(transport, bytes, length) }))
}

fn send(transport: Opaque, write: impl FnOnce() -> isize) -> isize {
    let session = Thread::current_if_any().filter(|_| WATCHED.get() == transport);
    // A preparation commits nothing. It is answered while the statement is the current one, which would seem to have run.
    let is_last = |thread: &Thread| thread.has_answered() && !thread.is_in_prepare_request();
    let Some(thread) = session.filter(is_last) else { return write() };
    if !JUDGE.get().expect("the provider is loaded first")(&thread) {
        // The server closes a connection to which it cannot write.
        set_errno(libc::EPIPE);
        return -1;
    }
    let written = write();
    // The server reports the end of any other request itself.
    if thread.error() != 0 || thread.is_interrupted() {
        let errno = std::io::Error::last_os_error().raw_os_error().unwrap_or_default();
        audit::tell(&thread, Event::StatementEnded { failed: thread.error() != 0, ends_request: true });
        set_errno(errno);
    }
    written
}

fn set_errno(number: i32) {
    // SAFETY: each thread has its own.
    unsafe { *libc::__errno_location() = number };
}

impl Thread {
    /// Takes back the error with which the current statement has failed, so that another can be [raised](Self::raise).
    pub fn forget_error(&self) {
        if self.error() == 0 {
            return;
        }
        // SAFETY: the message lies in the `Diagnostics_area`, whose start is checked by the error's number.
        unsafe {
            let area = (symbols().thd_get_error_message)(self.0).byte_sub(MESSAGE_OFFSET);
            let number = area.byte_add(NUMBER_OFFSET).cast::<u32>().read_unaligned();
            assert_eq!(number, self.error(), "a statement's outcome is kept as in MariaDB 10.11");
            (symbols().reset_outcome)(area);
        }
    }
}
