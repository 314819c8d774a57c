//! Runs the first statements of a request in another order, or else the whole request as it came.
//!
//! The statements change places in the server's copy of the request, before it is parsed. While they run, the session is on
//! *trial*: it waits for no lock inside InnoDB, so it cannot be part of a deadlock there. If each of them changes a row without a
//! warning, their OKs are put in the client's order, and the request goes on as if nothing had happened.
//!
//! Otherwise the trial is *withdrawn*. Nothing has been sent or committed by then. Its answers are dropped, and the server is given
//! a `ROLLBACK` and then the client's own text, as if the client had sent those.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::ffi::CStr;
use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use crate::Thread;
use crate::server::variable::SESSION;
use crate::session::answers::{IS_COLLECTING, replace_function};
use crate::sys::abi::{Buffer, Opaque};
use crate::sys::process::guarded;
use crate::sys::structures::Write;
use crate::sys::symbols::symbols;
use crate::workarounds::skip_locked::change_timeout;

/// A trial has at most so many statements, so that their OKs can be collected.
pub const MAX_REORDERED: usize = 32;

/// The request is copied, and must fit one packet.
const MAX_REQUEST_BYTES: usize = 64 << 10;

/// A `ROLLBACK` fails if it has to report an abort, or is killed. After so many, the connection is closed.
const MAX_ROLLBACKS: u8 = 4;

const INTERRUPTED: u32 = 1317;
const TABLE_HAS_CHANGED: u32 = 1412;
const HEADER_BYTES: usize = 4;
const TEXT_REQUEST: u8 = 3;

/// What the provider wants tried.
pub struct Reordering {
    /// Where each of the request's first statements is, with its semicolon. They lie side by side from its start, and another follows them.
    pub statements: Vec<Range<usize>>,
    /// Their numbers, in the order in which they are to run.
    pub order: Vec<usize>,
    /// Whether the tables are still as the provider has found them. It is asked once a statement has opened its own.
    pub is_current: Box<dyn Fn() -> bool>,
    /// Hears what becomes of the trial.
    pub observe: fn(&Thread, TrialEvent),
}

/// What becomes of a trial.
pub enum TrialEvent {
    /// Its last statement has succeeded, and the server has yet to report that statement's end.
    Succeeded,
    /// The `ROLLBACK` is next.
    Withdrawn,
    /// That is over, and the client's own request is next.
    RolledBack,
}

struct Trial {
    plan: Reordering,
    request: Vec<u8>,
    /// The server's copy of that.
    text: *mut u8,
    /// How many statements have succeeded.
    done: usize,
    /// The session's `innodb_lock_wait_timeout`, once that has been set to 0.
    timeout: Option<u32>,
    /// Whether the request's later answers are to be collected too.
    was_collecting: bool,
    is_killed: bool,
}

enum Stage {
    Trying(Trial),
    RollingBack {
        trial: Trial,
        tries: u8,
    },
    /// The request runs as it came. It may still owe its client the error of a `KILL QUERY`.
    Repeating {
        is_killed: bool,
        observe: fn(&Thread, TrialEvent),
    },
}

/// What is to become of an answer.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Fate {
    Sent,
    Dropped,
    /// The connection must be closed.
    Refused,
}

thread_local! {
    static STAGE: RefCell<Option<Stage>> = const { RefCell::new(None) };
    /// What the server reads next in place of its client's bytes, and its own function for reading.
    static INPUT: RefCell<Option<(VecDeque<u8>, Write)>> = const { RefCell::new(None) };
}

impl Thread {
    /// Whether the request that is about to be parsed would find the session as it is now, after a trial and a `ROLLBACK`.
    pub fn can_reorder(&self) -> bool {
        const NAMES: [&str; 4] =
            ["tx_isolation", "completion_type", "session_track_transaction_info", "tx_read_only"];
        const LEVELS: [&CStr; 4] =
            [c"READ-UNCOMMITTED", c"READ-COMMITTED", c"REPEATABLE-READ", c"SERIALIZABLE"];
        static VARIABLES: OnceLock<[usize; 4]> = OnceLock::new();
        let (server, no_prefix) = (symbols(), Buffer { start: std::ptr::null(), length: 0 });
        // SAFETY: built-in variables live as long as the process. The first three of these are given as C strings, and the last is a
        // byte. Only the current thread changes its session's values.
        let is_ordinary = unsafe {
            let find = |name: &str| {
                let variable = (server.find_variable)(self.0, name.as_ptr(), name.len(), false);
                assert!(!variable.is_null(), "MariaDB 10.11 has `{name}`");
                variable as usize
            };
            let read = |variable| (server.variable_value)(variable as Opaque, self.0, SESSION, &no_prefix);
            let [isolation, completion, tracking, reads_only] =
                VARIABLES.get_or_init(|| NAMES.map(find)).map(read);
            // A `ROLLBACK` ends what `SET TRANSACTION` has said.
            CStr::from_ptr(isolation.cast()) == LEVELS[self.isolation() as usize]
                && CStr::from_ptr(completion.cast()) == c"NO_CHAIN"
                && CStr::from_ptr(tracking.cast()) == c"OFF"
                && (*reads_only, (server.thd_tx_is_read_only)(self.0)) == (0, 0)
        };
        is_ordinary
            && STAGE.with_borrow(Option::is_none)
            && self.is_replicated()
            && !(self.transaction().is_some() || self.has_begun() || self.is_interrupted() || self.error() != 0)
            && !(self.has_locked_tables() || self.has_temporary_tables())
            && self.with_query(<[u8]>::len) <= MAX_REQUEST_BYTES
            && self.has_listener()
            && self.network().is_some_and(|it| it.is_compressed == 0)
            // An account with an hourly limit would be charged for both runs. The server says only whether there is one.
            && server.mqh_used.load(Relaxed) == 0
            // The general log is to show what clients have sent.
            && server.opt_log.load(Relaxed) == 0
    }

    /// Begins a trial. The thread must [be able to](Self::can_reorder), and none of the statements may commit.
    pub fn reorder(&self, plan: Reordering) {
        assert!(plan.order.len() == plan.statements.len() && plan.order.len() <= MAX_REORDERED);
        // SAFETY: a `Thread` is alive for as long as it is lent.
        let text = unsafe { (*(symbols().thd_query_string)(self.0)).start.cast_mut() };
        let request = self.with_query(<[u8]>::to_vec);
        let was_collecting = IS_COLLECTING.replace(true);
        let trial = Trial { plan, request, text, done: 0, timeout: None, was_collecting, is_killed: false };
        for (place, &number) in trial.plan.order.iter().enumerate() {
            trial.overwrite(place, &trial.request[trial.plan.statements[number].clone()]);
        }
        STAGE.set(Some(Stage::Trying(trial)));
    }

    /// Whether its statement is part of a trial.
    pub fn is_reordered(&self) -> bool {
        STAGE.with_borrow(|stage| matches!(stage, Some(Stage::Trying(_))))
    }
}

/// The thread's session has ended, or it has a new one.
pub(crate) fn forget() {
    STAGE.take();
    INPUT.take();
}

/// A statement has opened its tables, and has done nothing else yet. Returns false, with an error, if it must not run.
pub(crate) fn may_lock_table(thread: &Thread) -> bool {
    let objection = STAGE.with_borrow_mut(|stage| match stage {
        Some(Stage::Trying(trial)) => {
            trial.timeout.get_or_insert_with(|| change_timeout(thread, |_| 0));
            (!(trial.plan.is_current)()).then_some((TABLE_HAS_CHANGED, "the schema has changed"))
        }
        Some(Stage::Repeating { is_killed: true, .. }) => {
            Some((INTERRUPTED, "Query execution was interrupted"))
        }
        _ => None,
    });
    objection.inspect(|&(code, message)| thread.raise(code, message)).is_none()
}

/// Whether it is a trial that keeps the thread's statement from waiting in InnoDB, and not its client.
pub(crate) fn would_wait() -> bool {
    STAGE.with_borrow(|stage| matches!(stage, Some(Stage::Trying(Trial { timeout: Some(1..), .. }))))
}

/// The thread's statement is failing or has ended. The server forgets a `KILL QUERY` with the request that it has hit.
pub(crate) fn note_kill(thread: &Thread) {
    STAGE.with_borrow_mut(|stage| {
        if let Some(Stage::Trying(trial) | Stage::RollingBack { trial, .. }) = stage {
            // A schema change interrupts its victim in the same way.
            trial.is_killed |=
                [thread.interruption(), thread.error()].contains(&INTERRUPTED) && !thread.is_aborted();
        }
    });
}

/// A statement's `answer` has been added to those that are `collected`, and the next statement is about to be parsed.
pub(crate) fn note_answer(thread: &Thread, answer: &[u8], collected: &mut Vec<u8>) {
    STAGE.with_borrow_mut(|stage| {
        let Some(Stage::Trying(trial)) = stage else { return };
        if changed_rows(answer).is_none_or(|rows| rows == 0 && thread.is_writing()) {
            // The next statement now has an error of syntax.
            return trial.overwrite(trial.done + 1, b")");
        }
        trial.done += 1;
        if trial.done == trial.plan.order.len() {
            *collected = in_clients_order(collected, &trial.plan.order);
            trial.restore_timeout(thread);
            IS_COLLECTING.set(trial.was_collecting);
            (trial.plan.observe)(thread, TrialEvent::Succeeded);
            *stage = None;
        }
    });
}

/// The server wants to send an answer through `transport`.
///
/// # Safety
/// That must be the `Vio` of this thread's session.
pub(crate) unsafe fn judge(thread: &Thread, transport: Opaque, is_last: bool) -> Fate {
    note_kill(thread);
    let (trial, tries) = match STAGE.take() {
        stage @ (None | Some(Stage::Repeating { .. })) => {
            STAGE.set(stage.filter(|_| !is_last));
            return Fate::Sent;
        }
        Some(Stage::Trying(mut trial)) => {
            trial.restore_timeout(thread);
            // Without an error, a kill has landed between two statements, which always ends the session.
            if !is_last || thread.error() == 0 {
                return Fate::Refused;
            }
            (trial.plan.observe)(thread, TrialEvent::Withdrawn);
            (trial, 0)
        }
        Some(Stage::RollingBack { trial, tries }) => (trial, tries),
    };
    let (next, stage) = match tries {
        1.. if thread.error() == 0 => {
            (trial.request, Stage::Repeating { is_killed: trial.is_killed, observe: trial.plan.observe })
        }
        MAX_ROLLBACKS => return Fate::Refused,
        _ => (b"ROLLBACK".into(), Stage::RollingBack { trial, tries: tries + 1 }),
    };
    STAGE.set(Some(stage));
    let server = symbols();
    // SAFETY: the caller vouches for the `Vio`.
    let is_in_use = |&own: &Write| unsafe { replace_function(transport, own, read_input) };
    let own = [server.vio_read_buff, server.vio_read, server.vio_ssl_read].into_iter().find(is_in_use);
    let packet = [&(next.len() + 1).to_le_bytes()[..3], &[0, TEXT_REQUEST], &next].concat();
    INPUT.set(Some((packet.into(), own.expect("a session reads with one of three functions"))));
    Fate::Dropped
}

unsafe extern "C" fn read_input(transport: Opaque, room: *const u8, length: usize) -> isize {
    guarded(|| {
        let (mut input, own) = INPUT.take().expect("nothing else leads here");
        let bytes = Vec::from_iter(input.drain(..length.min(input.len())));
        // SAFETY: the server has passed its `Vio`, and room for that many bytes.
        unsafe {
            room.cast_mut().copy_from(bytes.as_ptr(), bytes.len());
            if input.is_empty() {
                replace_function(transport, read_input, own);
                STAGE.with_borrow(|stage| {
                    if let Some(Stage::Repeating { observe, .. }) = stage {
                        observe(&Thread::current(), TrialEvent::RolledBack);
                    }
                });
            } else {
                INPUT.set(Some((input, own)));
            }
        }
        bytes.len() as isize
    })
}

impl Trial {
    /// Writes `text` where the statement is that runs after `count` others.
    fn overwrite(&self, count: usize, text: &[u8]) {
        let place: usize = self.plan.order[..count].iter().map(|&it| self.plan.statements[it].len()).sum();
        assert!(place + text.len() <= self.request.len());
        // SAFETY: the server's copy is on its heap until the request ends, and it has parsed none of these bytes. Another thread
        // may copy them for the process list, which then shows a mixture.
        unsafe { self.text.add(place).copy_from(text.as_ptr(), text.len()) }
    }

    fn restore_timeout(&mut self, thread: &Thread) {
        if let Some(seconds) = self.timeout.take() {
            change_timeout(thread, |_| seconds);
        }
    }
}

/// Gives `None` unless `answer` is one OK, which tells of no warning, no `AUTO_INCREMENT` value, and no change to the session.
fn changed_rows(answer: &[u8]) -> Option<u8> {
    const SESSION_HAS_CHANGED: u8 = 1 << 6;
    match *answer {
        [length, 0, 0, _, 0, rows @ ..251, 0, _, status, 0, 0, ..] => {
            (HEADER_BYTES + usize::from(length) == answer.len() && status & SESSION_HAS_CHANGED == 0)
                .then_some(rows)
        }
        _ => None,
    }
}

/// Sorts the OKs of a trial, and numbers their packets anew.
fn in_clients_order(mut answers: &[u8], order: &[usize]) -> Vec<u8> {
    let mut packets = [&[][..]; MAX_REORDERED];
    let mut sorted = Vec::with_capacity(2 * answers.len());
    for &number in order {
        (packets[number], answers) = answers.split_at(HEADER_BYTES + usize::from(answers[0]));
    }
    for (packet, number) in packets[..order.len()].iter().zip(1..) {
        sorted.extend([packet[0], 0, 0, number]);
        sorted.extend(&packet[HEADER_BYTES..]);
    }
    sorted
}
