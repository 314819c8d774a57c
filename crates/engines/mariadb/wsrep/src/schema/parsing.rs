//! Remembers the settings under which the server has parsed a statement that it runs later. The server itself does not.
//!
//! - A prepared statement is parsed just before its first `cleanup_stmt`, whose entry in its method table leads here.
//! - A routine is parsed after the server has locked `mysql.proc`. It has a mode and character sets of its own, which
//!   hold again when it starts. The other settings are those of the session that loads it.
//! - A block, such as `BEGIN NOT ATOMIC`, is parsed just before it starts, unless it is prepared.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;

use crate::Thread;
use crate::innodb::defaults;
use crate::server::search;
use crate::sys::abi::{Opaque, slice};
use crate::sys::hook::Hook;
use crate::sys::methods::{self, CleanUpPrepared};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;

/// `BEGIN NOT ATOMIC`, or an `IF` or a loop outside of a stored program.
const BLOCK: i32 = 142;
/// The option that `explicit_defaults_for_timestamp` sets.
const EXPLICIT_TIMESTAMPS: i64 = 1 << 24;

/// When the current statement was parsed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Parsing {
    /// As it began.
    Now,
    /// Earlier, and so at another time, but under the same settings as far as the parser goes.
    Earlier,
    /// Perhaps under other settings.
    Otherwise,
}

/// The settings that the parser reads.
#[derive(Clone, Copy, PartialEq)]
struct Dialect {
    mode: u64,
    character_sets: [u64; 2],
    /// Those that a routine does not keep.
    of_session: (u64, bool),
}

impl Dialect {
    fn of(thread: &Thread) -> Self {
        let [mode, client, connection, old_mode] = defaults::for_parsing(thread);
        let of_session = (old_mode, thread.has_explicit_timestamps());
        Self { mode, character_sets: [client, connection], of_session }
    }
}

/// The address of a time zone, which the server never frees. The parser reads that only for the bounds of partitions.
type Zone = u64;

/// One run of a stored program or a block.
#[derive(Clone, Copy)]
struct Run {
    /// An address in its frame of the stack, which grows downwards.
    place: usize,
    /// The one in which it has started.
    dialect: Dialect,
    zone: Zone,
    /// A block's text, which outlives the run.
    block: Option<(*const u8, usize)>,
}

#[derive(Default)]
struct Session {
    /// The prepared statements that may be schema changes, by their addresses. Each has the statement that prepared it.
    prepared: HashMap<usize, (Dialect, u64, Same<Zone>)>,
    /// Whether all of its blocks were prepared in one dialect, and all of its routines loaded under the same settings.
    blocks: Same<Dialect>,
    routines: Same<(u64, bool)>,
    /// Whether all of both were in one time zone.
    zones: Same<Zone>,
    runs: Vec<Run>,
}

#[derive(Default)]
enum Same<T> {
    #[default]
    Unseen,
    Always(T),
    Varied,
}

impl<T: PartialEq> Same<T> {
    fn note(&mut self, value: T) {
        *self = if self.allows(&value) { Self::Always(value) } else { Self::Varied };
    }

    fn allows(&self, value: &T) -> bool {
        matches!(self, Self::Unseen) || matches!(self, Self::Always(it) if it == value)
    }
}

thread_local! {
    static SESSION: RefCell<Session> = RefCell::default();
    /// The run whose instruction is being executed.
    static CURRENT: Cell<Option<Run>> = const { Cell::new(None) };
}

static CLEAN_UP: Hook<CleanUpPrepared> = Hook::new(methods::CLEAN_UP_PREPARED);

/// # Safety
/// No thread may be running a prepared statement yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: the caller vouches for the threads.
    unsafe { CLEAN_UP.install(clean_up) }
}

unsafe extern "C" fn clean_up(statement: Opaque, restores_settings: bool) -> bool {
    guarded(|| Thread::current_if_any().map(|thread| note_prepared(&thread)));
    // SAFETY: the server's own method gets the server's arguments.
    unsafe { CLEAN_UP.own()(statement, restores_settings) }
}

fn note_prepared(thread: &Thread) {
    if search::is_searching() {
        return search::note_preparation(Dialect::of(thread).mode);
    }
    let is_block = is_block(thread);
    let may_matter = is_block || thread.subject().is_some();
    let Some(address) = thread.prepared_statement().filter(|_| may_matter) else { return };
    let (dialect, zone) = (Dialect::of(thread), defaults::time_zone(thread));
    SESSION.with_borrow_mut(|session| match thread.is_preparing() {
        true if is_block => {
            session.blocks.note(dialect);
            session.zones.note(zone);
        }
        true => drop(session.prepared.insert(address, (dialect, thread.statement(), Same::Always(zone)))),
        // The server may have parsed it anew as it ran.
        false if session.prepared.get(&address).is_some_and(|it| it.0 != dialect) => {
            session.prepared.remove(&address);
        }
        false => session.prepared.get_mut(&address).into_iter().for_each(|it| it.2.note(zone)),
    });
}

fn is_block(thread: &Thread) -> bool {
    // SAFETY: a `Thread` is alive for as long as it is lent.
    unsafe { (symbols().thd_sql_command)(thread.0) == BLOCK }
}

/// The thread has locked `mysql.proc`.
pub(crate) fn note_routines(thread: &Thread) {
    SESSION.with_borrow_mut(|session| {
        session.routines.note(Dialect::of(thread).of_session);
        session.zones.note(defaults::time_zone(thread));
    });
}

/// The thread's session is new, or has been reset.
pub(crate) fn forget() {
    SESSION.take();
}

/// Runs an instruction of the program whose frame of the stack holds `place`.
pub(crate) fn run_instruction<T>(thread: &Thread, place: usize, execute: impl FnOnce() -> T) -> T {
    let end_inner_runs = |session: &mut Session| session.runs.retain(|it| it.place >= place);
    let run = SESSION.with_borrow_mut(|session| {
        end_inner_runs(session);
        session.runs.last().copied().filter(|it| it.place == place).unwrap_or_else(|| {
            // At a block's first instruction, the block is still the current statement.
            let block = is_block(thread).then(|| thread.with_query(|text| (text.as_ptr(), text.len())));
            let run = Run { place, dialect: Dialect::of(thread), zone: defaults::time_zone(thread), block };
            session.runs.push(run);
            run
        })
    });
    let outer = CURRENT.replace(Some(run));
    let result = execute();
    CURRENT.set(outer);
    SESSION.with_borrow_mut(end_inner_runs);
    result
}

impl Thread {
    /// When the current statement was parsed. It must have a [subject](Self::subject).
    pub fn parsing(&self) -> Parsing {
        let now = Dialect::of(self);
        SESSION.with_borrow(|session| match (self.prepared_statement(), CURRENT.get()) {
            (Some(address), _) => match session.prepared.get(&address) {
                Some(&(dialect, statement, _)) if dialect == now && statement == self.statement() => {
                    Parsing::Now
                }
                Some(&(dialect, ..)) if dialect == now => Parsing::Earlier,
                _ => Parsing::Otherwise,
            },
            (None, Some(run)) => {
                let has_started_alike = match run.block {
                    Some(_) => session.blocks.allows(&now),
                    None => session.routines.allows(&now.of_session),
                };
                if has_started_alike && run.dialect == now { Parsing::Earlier } else { Parsing::Otherwise }
            }
            (None, None) => Parsing::Now,
        })
    }

    /// Whether the current statement is known to have been parsed in the time zone that it has now.
    pub fn is_in_zone_of_parsing(&self) -> bool {
        let now = defaults::time_zone(self);
        SESSION.with_borrow(|session| match (self.prepared_statement(), CURRENT.get()) {
            (Some(address), _) => session.prepared.get(&address).is_some_and(|it| it.2.allows(&now)),
            (None, Some(run)) => run.zone == now && session.zones.allows(&now),
            (None, None) => true,
        })
    }

    /// Whether the current statement was parsed as a part of a stored program or a block, whose variables it may name.
    pub fn is_part_of_program(&self) -> bool {
        CURRENT.get().is_some() && self.prepared_statement().is_none()
    }

    /// If that is a block, gives `read` its text, with any `SET STATEMENT` before it.
    pub fn with_block<T>(&self, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        let (start, length) = CURRENT.get().filter(|_| self.is_part_of_program())?.block?;
        // SAFETY: the block is still running.
        Some(read(unsafe { slice(start, length) }))
    }

    /// Call this at the end of a statement that is not within another.
    pub fn leave_programs(&self) {
        SESSION.with_borrow_mut(|session| session.runs.clear());
    }

    /// Whether the current statement has `explicit_defaults_for_timestamp`.
    pub fn has_explicit_timestamps(&self) -> bool {
        self.options() & EXPLICIT_TIMESTAMPS != 0
    }
}
