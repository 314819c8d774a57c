//! Sees each answer as the server sends it, and can replace an error that has not been sent.
//!
//! No interface tells a plugin exactly when a request is over, or with which error. But all that a session sends goes through
//! one function pointer in its `Vio`, with or without TLS, and this module puts itself there.

use std::cell::{Cell, RefCell};
use std::ffi::{CString, c_char};
use std::ptr::null_mut;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use crate::server::provider::{calls, tell};
use crate::server::thread::AUTOCOMMIT_OFF;
use crate::session::cleared;
use crate::sys::abi::Opaque;
use crate::sys::layout::{
    OUTCOME_INSERT_ID, OUTCOME_MESSAGE, OUTCOME_NUMBER, OUTCOME_STATE, OUTCOME_STATUS, TRANSPORT_WORDS, field,
};
use crate::sys::process::guarded;
use crate::sys::structures::Write;
use crate::sys::symbols::symbols;
use crate::{Event, Sql, Thread};

/// No more of a request's answers are collected than this.
const MAX_COLLECTED_BYTES: usize = 4 << 10;

/// The server's `DA_OK`, `DA_EOF` and `DA_OK_BULK`.
const OK: u32 = 1;
const END_OF_ROWS: u32 = 2;
const OK_OF_BATCH: u32 = 3;

thread_local! {
    /// Whether the current request's answers wait for its last, and those that do.
    static IS_COLLECTING: Cell<bool> = const { Cell::new(false) };
    static COLLECTED: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
    /// Whether one of those has an insert ID.
    static HAS_COLLECTED_ID: Cell<bool> = const { Cell::new(false) };
    /// The `Vio` of this thread's session. A shutdown writes to that from another thread.
    static WATCHED: Cell<Opaque> = const { Cell::new(std::ptr::null_mut()) };
    /// Whether the current request has had its last answer.
    static IS_ANSWERED: Cell<bool> = const { Cell::new(false) };
    /// The bytes in the part of an answer that is being judged, as it was before any compression.
    static JUDGED_BYTES: Cell<usize> = const { Cell::new(0) };
    /// The packet to send in place of the answer that is being judged.
    static STAND_IN: Cell<Option<Vec<u8>>> = const { Cell::new(None) };
    static GREETING_FLAGS: Cell<u16> = const { Cell::new(0) };
    /// What a [`Progress`] has shown during and after the statement of [`prove_progress`].
    static PROBED: Cell<Option<[bool; 2]>> = const { Cell::new(None) };
}

/// Begins to watch the answers of a session that has just logged in, on its own thread.
pub(crate) fn watch(thread: &Thread) {
    let Some(transport) = thread.network().map(|it| it.transport).filter(|it| !it.is_null()) else {
        assert_eq!(thread.connection(), 0, "a session's network state is as in MariaDB 10.11");
        return;
    };
    let pairs: [(Write, Write); 2] =
        [(symbols().vio_write, write_plain), (symbols().vio_ssl_write, write_tls)];
    // SAFETY: that is the session's `Vio`.
    let is_replaced = pairs.into_iter().any(|(own, ours)| unsafe { replace_function(transport, own, ours) });
    assert!(is_replaced, "a session writes with `vio_write` or `vio_ssl_write`");
    WATCHED.set(transport);
    IS_COLLECTING.set(false);
    COLLECTED.take();
}

/// # Safety
/// `transport` must be the `Vio` of this thread's session.
unsafe fn replace_function(transport: Opaque, old: Write, new: Write) -> bool {
    // SAFETY: the words are within the `Vio`, and one is replaced only if it holds a function of the same type.
    unsafe {
        let mut words = (0..TRANSPORT_WORDS).map(|place| transport.cast::<usize>().add(place));
        words.find(|&word| *word == old as usize).map(|word| word.write(new as usize)).is_some()
    }
}

/// Has the greeting, which must be the next thing that is written, carry these flags in its status.
///
/// # Safety
/// `transport` must be the `Vio` of this thread's session.
pub(crate) unsafe fn greet_with(transport: Opaque, flags: u16) {
    GREETING_FLAGS.set(flags);
    // SAFETY: the caller vouches for it.
    unsafe { replace_function(transport, symbols().vio_write, write_greeting) };
}

unsafe extern "C" fn write_greeting(transport: Opaque, bytes: *const u8, length: usize) -> isize {
    const HEADER_BYTES: usize = 4;
    /// From the end of the version to the status.
    const STATUS: usize = 17;
    // SAFETY: the server's arguments are passed on, with a copy of its bytes.
    guarded(|| unsafe {
        replace_function(transport, write_greeting, symbols().vio_write);
        let mut packet = crate::sys::abi::slice(bytes, length).to_vec();
        let version_end = (HEADER_BYTES..length).find(|&at| packet[at] == 0);
        let status = packet.iter_mut().skip(version_end.map_or(length, |end| end + STATUS));
        status.zip(GREETING_FLAGS.get().to_le_bytes()).for_each(|(byte, flags)| *byte |= flags);
        (symbols().vio_write)(transport, packet.as_ptr(), length)
    })
}

unsafe extern "C" fn write_plain(transport: Opaque, bytes: *const u8, length: usize) -> isize {
    // SAFETY: the server's arguments are passed on.
    guarded(|| unsafe { send(symbols().vio_write, transport, bytes, length) })
}

unsafe extern "C" fn write_tls(transport: Opaque, bytes: *const u8, length: usize) -> isize {
    // SAFETY: the server's arguments are passed on.
    guarded(|| unsafe { send(symbols().vio_ssl_write, transport, bytes, length) })
}

/// # Safety
/// `own` must be the function of `transport`, and that many bytes must be readable.
unsafe fn send(own: Write, transport: Opaque, bytes: *const u8, length: usize) -> isize {
    // SAFETY: the caller vouches for them.
    let write = || unsafe { own(transport, bytes, length) };
    let Some(thread) = Thread::current_if_any().filter(|_| WATCHED.get() == transport) else {
        return write();
    };
    // A preparation commits nothing. It is answered while the statement is the current one, which would seem to have run.
    let is_last = thread.has_answered() && !thread.is_in_prepare_request();
    IS_ANSWERED.set(IS_ANSWERED.get() || thread.has_answered());
    // SAFETY: the caller vouches for them.
    let answer = unsafe { crate::sys::abi::slice(bytes, length) };
    let mut collected = COLLECTED.take();
    HAS_COLLECTED_ID.set(HAS_COLLECTED_ID.get() && !collected.is_empty());
    let has_room = collected.len() + length <= MAX_COLLECTED_BYTES;
    if IS_COLLECTING.get() && !is_last && has_room {
        HAS_COLLECTED_ID.set(thread.tells_insert_id());
        collected.extend(answer);
        COLLECTED.set(collected);
        return length as isize;
    }
    IS_COLLECTING.set(IS_COLLECTING.get() && !is_last);
    JUDGED_BYTES.set(plain_length(&thread, answer));
    let may_send = (calls().may_send)(&thread, is_last) && (!is_last || (calls().may_answer)(&thread));
    let write_whole = |mut rest: &[u8]| {
        while !rest.is_empty() {
            // SAFETY: the length is that of the bytes.
            let Ok(count @ 1..) = usize::try_from(unsafe { own(transport, rest.as_ptr(), rest.len()) })
            else {
                return None;
            };
            rest = &rest[count..];
        }
        Some(length as isize)
    };
    let written = match STAND_IN.take() {
        _ if !may_send => None,
        Some(stand_in) => write_whole(&stand_in),
        None if collected.is_empty() => Some(write()),
        None => {
            collected.extend(answer);
            write_whole(&collected)
        }
    };
    collected.clear();
    COLLECTED.set(collected);
    let Some(written) = written else {
        // The server closes a connection to which it cannot write.
        set_errno(libc::EPIPE);
        return -1;
    };
    // The server reports the end of any other request itself.
    if is_last && (thread.error() != 0 || thread.is_interrupted()) {
        let errno = std::io::Error::last_os_error().raw_os_error().unwrap_or_default();
        tell(&thread, Event::StatementEnded { failed: thread.error() != 0, ends_request: true });
        cleared::end_statement(true);
        set_errno(errno);
    }
    written
}

/// The header of a compressed packet ends with its plain length, or with 0 if its body was left as it was.
fn plain_length(thread: &Thread, answer: &[u8]) -> usize {
    let is_compressed = thread.network().is_some_and(|it| it.is_compressed != 0);
    match answer.split_first_chunk().filter(|_| is_compressed) {
        None => answer.len(),
        Some(([_, _, _, _, 0, 0, 0], body)) => body.len(),
        Some((&[.., low, middle, high], _)) => u32::from_le_bytes([low, middle, high, 0]) as usize,
    }
}

pub(crate) fn begin_statement() {
    IS_ANSWERED.set(false);
}

fn set_errno(number: i32) {
    // SAFETY: each thread has its own.
    unsafe { *libc::__errno_location() = number };
}

/// Lets other threads see whether a statement has ended. The server notes that before it releases the statement's locks.
/// It must be dropped before that statement's session ends.
pub struct Progress(&'static AtomicU32);

impl Progress {
    /// Whether the statement has succeeded or failed.
    pub fn has_ended(&self) -> bool {
        self.0.load(SeqCst) != 0
    }
}

/// Checks that a [`Progress`] shows a statement's end, and not before.
pub fn prove_progress(sql: &mut Sql) -> Result<(), String> {
    PROBED.set(Some([true, false]));
    let has_run = sql.query("SELECT COUNT(*) FROM mysql.db").is_ok();
    let is_right = PROBED.take() == Some([false, true]) && has_run;
    is_right.then_some(()).ok_or_else(|| "a statement's status is not where it is expected".into())
}

/// Looks on for [`prove_progress`]. The server reports a statement of our own sessions as begun only when it has ended.
pub(crate) fn probe(thread: &Thread, event: &Event) {
    match (PROBED.get(), event) {
        // Only the first table is the statement's own. A log's table is opened after its end.
        (Some([true, after]), Event::UsingTable { .. }) => {
            PROBED.set(Some([thread.progress().has_ended(), after]));
            crate::server::waits::find_context(thread);
        }
        (Some([during, _]), Event::Began) => PROBED.set(Some([during, thread.progress().has_ended()])),
        _ => {}
    }
}

impl Thread {
    /// Whether its answers go to a client. The server takes the transport away while it runs `init_connect`.
    pub fn has_listener(&self) -> bool {
        self.network().is_some_and(|it| !it.transport.is_null())
    }

    /// Has the current request's answers leave together with its last. The server would send each statement's OK by itself,
    /// while rows are locked, and each packet costs the kernel's whole TCP path and a wake-up of the client.
    pub fn collect_answers(&self) {
        IS_COLLECTING.set(true);
    }

    /// Whether the current statement has ended, with an OK or with its last row.
    pub fn has_succeeded(&self) -> bool {
        [OK, END_OF_ROWS].contains(&self.progress().0.load(SeqCst))
    }

    /// Whether it has ended with an OK, and so without rows.
    pub fn answers_with_ok(&self) -> bool {
        [OK, OK_OF_BATCH].contains(&self.progress().0.load(SeqCst))
    }

    /// From [`may_send`](crate::Provider::may_send): whether an OK with an insert ID is about to leave.
    pub fn tells_insert_id(&self) -> bool {
        // SAFETY: the number lies in the session's `Diagnostics_area`, just before the count of warnings and the status.
        let id = || unsafe { field::<u64>(self.outcome(), OUTCOME_INSERT_ID) };
        HAS_COLLECTED_ID.get() || (self.answers_with_ok() && id() != 0)
    }

    /// From [`may_send`](crate::Provider::may_send): whether the server is sending the statement's error and nothing with it.
    pub fn sends_only_error(&self) -> bool {
        /// The packet's header, the mark of an error, its number, and its SQLSTATE.
        const BYTES_BEFORE_MESSAGE: usize = 4 + 1 + 2 + 6;
        JUDGED_BYTES.get() <= BYTES_BEFORE_MESSAGE + self.message().len()
    }

    /// The request has ended with a `COMMIT` or a `ROLLBACK`. Says OK if that has succeeded and the session is about to be
    /// closed, as after `RELEASE`. With a replication library, the server answers no such session.
    pub fn answer_release(&self) {
        /// No rows, no insert ID, no transaction, and no warnings.
        const PACKET: [u8; 7] = [0; 7];
        // SAFETY: a `Thread` is alive for as long as it is lent.
        let is_released = !unsafe { (symbols().is_connection_alive)(self.0) };
        let has_succeeded = self.error() == 0 && self.progress().has_ended() && !self.has_written();
        if is_released
            && has_succeeded
            && !self.is_in_prepare_request()
            && !IS_ANSWERED.replace(true)
            && let Some((network, _)) = self.find_network()
        {
            // SAFETY: this is the session's own network state, through which the server sends each answer in this way.
            unsafe {
                (symbols().my_net_write)(network, PACKET.as_ptr(), PACKET.len());
                (symbols().net_flush)(network);
            }
        }
    }

    /// From [`may_send`](crate::Provider::may_send): replaces an answer of one packet with an OK which says that a transaction
    /// is open. Returns whether it can, which is not so with compression.
    pub fn answer_as_in_transaction(&self) -> bool {
        // Drivers keep these flags, and quote their values by the last two.
        let status: u16 = 1
            | u16::from(self.options() & AUTOCOMMIT_OFF == 0) << 1
            | u16::from(self.has_sql_mode(b"NO_BACKSLASH_ESCAPES")) << 9
            | u16::from(self.has_sql_mode(b"ANSI_QUOTES")) << 15;
        let [low, high] = status.to_le_bytes();
        // No rows, no insert ID, the status, and no warnings.
        self.replace_answer(&[0, 0, 0, low, high, 0, 0])
    }

    /// The same with an error of the connection, for an answer of which nothing has been sent.
    pub fn answer_with_error(&self, code: u32, message: &str) -> bool {
        self.replace_by_error(code, b"08004", message)
    }

    /// The same for the answer to a preparation, if that is so short that the server sends it in one piece.
    pub fn answer_preparation_with_error(&self, code: u32, message: &str) -> bool {
        // It sends a first piece only once its buffer is full, within which the request has lain.
        let buffer = self.network().map_or(0, |it| it.buffer_end.addr().saturating_sub(it.request.addr()));
        JUDGED_BYTES.get() < buffer && self.answer_with_error(code, message)
    }

    /// The same with an error that has been [raised](Self::raise) since the server wrote its answer.
    pub fn answer_with_raised_error(&self) -> bool {
        // SAFETY: the server has a static C string for any number.
        let state = unsafe { std::ffi::CStr::from_ptr((symbols().mysql_errno_to_sqlstate)(self.error())) };
        self.replace_by_error(self.error(), state.to_bytes(), &self.message())
    }

    fn replace_by_error(&self, code: u32, state: &[u8], message: &str) -> bool {
        self.replace_answer(&[&[0xff], &code.to_le_bytes()[..2], b"#", state, message.as_bytes()].concat())
    }

    fn replace_answer(&self, body: &[u8]) -> bool {
        let is_plain = self.network().is_some_and(|it| it.is_compressed == 0);
        // The header has the length, and the number of an answer's first packet.
        STAND_IN.set(is_plain.then(|| [&body.len().to_le_bytes()[..3], &[1], body].concat()));
        is_plain
    }

    /// That of the current statement.
    pub fn progress(&self) -> Progress {
        // SAFETY: the word lies in the session's `Diagnostics_area`, and the server writes it whole.
        unsafe { Progress(AtomicU32::from_ptr(self.outcome().byte_add(OUTCOME_STATUS).cast())) }
    }

    /// The session's `Diagnostics_area`.
    pub(super) fn outcome(&self) -> Opaque {
        // SAFETY: the message lies in it.
        unsafe { (symbols().thd_get_error_message)(self.0).byte_sub(OUTCOME_MESSAGE) }
    }

    /// Raises the error that the server has cleared last. That has left its SQLSTATE, which a `SIGNAL` chooses freely.
    pub(super) fn raise_again(&self, code: u32, message: &str) {
        // SAFETY: a SQLSTATE has five characters and a NUL.
        let state: [c_char; 6] = unsafe { field(self.outcome(), OUTCOME_STATE) };
        self.raise(code, message);
        // The provider may have put another error in its place.
        if self.error() == code {
            let message = CString::new(self.message()).expect("it was a C string");
            // SAFETY: the server copies both strings, and makes a condition from them if a handler needs one.
            unsafe {
                (symbols().set_error)(
                    self.outcome(),
                    code,
                    message.as_ptr(),
                    state.as_ptr(),
                    &null_mut(),
                    null_mut(),
                )
            }
        }
    }

    /// Takes back the error with which the current statement has failed, so that another can be [raised](Self::raise).
    pub fn forget_error(&self) {
        if self.error() == 0 {
            return;
        }
        // SAFETY: the message lies in the `Diagnostics_area`, whose start is checked by the error's number.
        unsafe {
            let area = self.outcome();
            let number = area.byte_add(OUTCOME_NUMBER).cast::<u32>().read_unaligned();
            assert_eq!(number, self.error(), "a statement's outcome is kept as in MariaDB 10.11");
            (symbols().reset_outcome)(area);
        }
    }
}
