//! The appliers, which commit the chosen records that no session of this member commits.

pub mod before_images;
pub mod fulltext;
pub mod queue;
pub mod read_ahead;
mod regrouping;
pub mod replay;
mod table_keys;
mod table_maps;

use std::borrow::Cow;
use std::cell::{Cell, RefCell};

use synod_mariadb_record::Record;
use synod_mariadb_server::Stamp;
use synod_runtime::Fault;
use synod_telemetry::Histogram;
use synod_types::{Position, Tip};
use wsrep::{Applier, Flags, Gtid, Thread};

use crate::apply::queue::{Entry, Job, Queue};
use crate::apply::read_ahead::ReadAhead;
use crate::catalog::Catalog;
use crate::client_error;
use crate::commit::order::Order;
use crate::commit::turn::Turns;
use crate::legacy::children;
use crate::maintenance::inspect;
use crate::park::block_on;
use crate::process::Process;

/// The parts of the provider that the appliers work with.
pub struct Parts<'a> {
    pub queue: &'a Queue,
    pub read_ahead: &'a ReadAhead,
    pub order: &'a Order,
    pub turns: Turns<'a>,
    pub catalog: Catalog<'a>,
    pub process: &'a Process,
    /// How many transactions were applied as one.
    pub merged: &'a Histogram,
    pub is_replaying: bool,
    /// Looks for a damaged file, and reports that as the fault.
    pub scrub_now: fn(),
}

/// What the applier is about to commit. The server's calls name only the last position.
enum Turn {
    /// Write sets that follow `previous`.
    WriteSets { previous: Position, tip: Tip, is_regrouped: bool },
    /// Write sets that have been rolled back, and will be applied again.
    Withdrawn { has_left_order: bool },
    /// Something that the caller has waited for, and will show to readers, itself. It ends with this error.
    Alone(Vec<u8>),
}

/// How the events of a job are arranged.
#[derive(Clone, Copy)]
enum Form {
    AsLogged,
    /// `pause` has an offset in them, and the position that is waited for there.
    Regrouped {
        pause: Option<(usize, Position)>,
    },
}

thread_local! {
    static TURN: RefCell<Option<Turn>> = const { RefCell::new(None) };
    /// Whether the server has chosen this applier as the victim of a deadlock, in its current attempt.
    static IS_VICTIM: Cell<bool> = const { Cell::new(false) };
    /// Whether that attempt has met an error that points to a damaged file.
    static HAS_MET_DAMAGE: Cell<bool> = const { Cell::new(false) };
    /// Whether the last call of [`alone`] has failed on a full disk.
    static HAS_LACKED_ROOM: Cell<bool> = const { Cell::new(false) };
    /// The first error that the server has raised in the last call of [`alone`].
    static FIRST_ERROR: Cell<Option<u32>> = const { Cell::new(None) };
}

/// The server is raising this error on the current thread.
pub fn note_error(code: u32) {
    FIRST_ERROR.set(FIRST_ERROR.get().or(Some(code)));
    if code == client_error::ABORTED {
        IS_VICTIM.set(true);
    }
    if inspect::is_sign_of_damage(code) {
        HAS_MET_DAMAGE.set(true);
    }
}

pub fn has_lacked_room() -> bool {
    HAS_LACKED_ROOM.get()
}

pub fn gtid(tip: Tip) -> Gtid {
    Gtid { uuid: Stamp::of(tip).uuid, seqno: tip.position.0 }
}

/// When a chosen transaction fails, the server rolls it back, and enters the order to store its position all the
/// same. That would hide the gap for ever, so such a thread never gets in, unless it stores nothing and tries again.
pub fn enter(parts: &Parts, thread: &Thread, position: Position) {
    read_ahead::end();
    let mut turn = TURN.take().expect("only what is chosen enters the commit order");
    match turn {
        Turn::WriteSets { is_regrouped, .. }
            if IS_VICTIM.get() || (is_regrouped && !thread.is_committing() && !HAS_MET_DAMAGE.get()) =>
        {
            turn = Turn::Withdrawn { has_left_order: false };
            assert!(!thread.is_committing(), "the victim of a deadlock rolls back");
            thread.withhold_position();
            // The server's `wsrep_dump_rbr_buf_with_header` has left the events in its working directory.
            let _ = std::fs::remove_file(format!("GRA_{}_{position}_v2.log", thread.connection()));
        }
        Turn::WriteSets { previous, .. } => {
            parts.order.wait_for_turn(previous);
            if !thread.is_committing() || before_images::difference().is_some() {
                cannot_apply(parts, previous, position);
            }
            assert!(!wsrep::has_missed_pause(), "the server has applied rows before their turn");
            parts.turns.before_commit();
        }
        Turn::Withdrawn { .. } => unreachable!("an attempt enters the commit order once"),
        Turn::Alone(_) => {}
    }
    TURN.set(Some(turn));
}

pub fn leave(turns: Turns, position: Position, error: &[u8]) {
    match TURN.take().expect("it has entered the commit order") {
        Turn::Withdrawn { .. } => TURN.set(Some(Turn::Withdrawn { has_left_order: true })),
        Turn::WriteSets { previous, tip, .. } => {
            assert_eq!(tip.position, position, "a thread commits what it was given");
            turns.after_commit(previous, tip);
        }
        Turn::Alone(_) => TURN.set(Some(Turn::Alone(error.into()))),
    }
}

/// Applies jobs until the queue is closed. Schema changes and their results go to `apply_schema_job`.
pub fn run(parts: &Parts, applier: &Applier, apply_schema_job: impl Fn(Job)) {
    while let Some(job) = parts.queue.take(parts.order) {
        let first = &job.entries[0];
        if job.is_apart {
            block_on(parts.order.reached(first.after));
        }
        match first.record() {
            Record::WriteSet { flags, .. } if flags == Flags::NOTHING.0 => {
                block_on(parts.order.reached(first.tip.position.previous()));
                skip(parts, applier, first.tip);
            }
            Record::WriteSet { flags, .. } => apply_write_sets(parts, applier, job, Flags(flags)),
            Record::SchemaChange { .. } | Record::SchemaResult { .. } => apply_schema_job(job),
        }
    }
}

/// Stores a position, and changes nothing else.
pub fn skip(parts: &Parts, applier: &Applier, tip: Tip) {
    if alone(applier, tip, Flags::NOTHING, &[]).is_err() {
        parts.process.fail(Fault::Disk(format!("the server could not store position {}", tip.position)));
    }
    parts.order.advance(tip.position.previous(), tip);
}

fn apply_write_sets(parts: &Parts, applier: &Applier, job: Job, flags: Flags) {
    let entries = &job.entries[..];
    // A transaction names only the last one that it conflicts with. If that is in this job, it may also
    // conflict with any before the job.
    let needed = entries.iter().map(|entry| write_set(entry).0).fold(Position(0), Position::max);
    let needed = needed.min(entries[0].after);
    let write_sets = entries.iter().map(|entry| write_set(entry).1);
    if let Some([early, late]) =
        job.place.and_then(|it| it.regroup(parts.order, parts.catalog, write_sets, needed))
    {
        let pause = (!late.is_empty()).then_some((early.len(), needed));
        if apply_as_one(parts, applier, entries, flags, &[early, late].concat(), Form::Regrouped { pause }) {
            return;
        }
    }
    block_on(parts.order.reached(needed));
    let mut rest = entries;
    while !rest.is_empty() {
        let first = rest.iter().position(|entry| fulltext::are_changed_by(parts.catalog, write_set(entry).1));
        // InnoDB indexes a row's words only at the commit, and loses them if the row has got a lower key by then.
        let merged = rest.split_off(..=first.unwrap_or(rest.len() - 1)).expect("it is that long");
        if first.is_some() {
            // It must also number documents in the order of their commits. A write set with a cascade has waited like this already.
            block_on(parts.order.reached(merged[0].after));
        }
        let mut events = Cow::Borrowed(write_set(&merged[0]).1);
        for entry in &merged[1..] {
            events.to_mut().extend_from_slice(write_set(entry).1);
        }
        apply_as_one(parts, applier, merged, flags, &events, Form::AsLogged);
    }
}

/// The position that it depends on, and its events.
fn write_set(entry: &Entry) -> (Position, &[u8]) {
    let Record::WriteSet { depends_on, events, .. } = entry.record() else {
        unreachable!("only these merge")
    };
    (depends_on, events)
}

/// Commits `events` for all of `entries`. Returns false if they are regrouped, and have failed and been rolled back.
///
/// The primary has only shown that the rows fit as they were logged. A merged update can exceed a limit of InnoDB's that none
/// of its steps did. The job's footprint covers both forms, so later jobs need not know which one is applied.
fn apply_as_one(
    parts: &Parts,
    applier: &Applier,
    entries: &[Entry],
    flags: Flags,
    events: &[u8],
    form: Form,
) -> bool {
    let (previous, tip) = (entries[0].after, entries[entries.len() - 1].tip);
    if let Some(why) = table_maps::difference(parts.catalog, entries.iter().map(|entry| write_set(entry).1)) {
        parts.order.wait_for_turn(previous);
        parts.process.fail(Fault::Mismatch { position: previous.next(), why, is_of_void_change: false });
    }
    children::prepare_to_apply(parts.catalog, events);
    loop {
        TURN.set(Some(Turn::WriteSets {
            previous,
            tip,
            is_regrouped: matches!(form, Form::Regrouped { .. }),
        }));
        IS_VICTIM.set(false);
        HAS_MET_DAMAGE.set(false);
        wsrep::take_lack_of_room();
        // The server reports success after a rollback too.
        let apply = || applier.apply(gtid(tip), flags, events) && TURN.with_borrow(Option::is_none);
        let attempt = || match form {
            Form::Regrouped { pause: Some((offset, needed)) } => {
                wsrep::pausing_at(offset, &|| block_on(parts.order.reached(needed)), apply)
            }
            _ => apply(),
        };
        let checked = || before_images::check(parts.catalog, parts.process, events, attempt);
        let has_worked = parts.read_ahead.during(parts.catalog, events, checked);
        let (first, last) = (previous.next(), tip.position);
        match TURN.take() {
            None if has_worked => break,
            // A reader's `LOCK TABLES` can deadlock with an applier, and always wins. That says nothing against the rows.
            Some(Turn::Withdrawn { has_left_order: true }) if IS_VICTIM.get() => {
                tracing::info!("position {first} lost a deadlock, and is applied again");
            }
            Some(Turn::Withdrawn { has_left_order: true }) => {
                tracing::warn!("could not apply positions {first} to {last} regrouped, so they go as logged");
                return false;
            }
            _ => cannot_apply(parts, previous, last),
        }
    }
    parts.merged.observe(entries.len() as u64);
    true
}

/// Applies something while nothing else commits, and leaves it to the caller to advance the order. A failure gives the
/// numbers of its warnings and errors, of which the last is the one that a client would have got.
pub fn alone(applier: &Applier, tip: Tip, flags: Flags, events: &[u8]) -> Result<(), Vec<u32>> {
    FIRST_ERROR.set(None);
    HAS_LACKED_ROOM.set(false);
    wsrep::take_lack_of_room();
    TURN.set(Some(Turn::Alone(Vec::new())));
    let has_worked = applier.apply(gtid(tip), flags, events);
    let Some(Turn::Alone(error)) = TURN.take() else { unreachable!("nothing else has run on this thread") };
    if has_worked && error.is_empty() {
        return Ok(());
    }
    let mut numbers = error_numbers(&error);
    HAS_LACKED_ROOM.set(wsrep::take_lack_of_room() || client_error::is_about_room(&numbers, &error));
    numbers.sort_by_key(|&number| Some(number) == FIRST_ERROR.get());
    Err(numbers)
}

/// The numbers in an applier's description of a failure, which lists warnings too. There is at least one.
fn error_numbers(description: &[u8]) -> Vec<u32> {
    const UNKNOWN_ERROR: u32 = 1105;
    let description = String::from_utf8_lossy(description);
    let numbers = description.split(';').filter_map(|part| part.rsplit_once("Error_code: ")?.1.parse().ok());
    Some(numbers.collect::<Vec<_>>()).filter(|numbers| !numbers.is_empty()).unwrap_or(vec![UNKNOWN_ERROR])
}

fn cannot_apply(parts: &Parts, previous: Position, last: Position) -> ! {
    let position = previous.next();
    // That says nothing against these rows.
    if wsrep::take_lack_of_room() && !parts.is_replaying {
        parts.process.fail(Fault::Full(format!("the rows of positions {position} to {last} do not fit")));
    }
    if HAS_MET_DAMAGE.get() {
        (parts.scrub_now)();
    }
    let why = before_images::difference().unwrap_or_else(|| {
        format!("the server could not apply positions {position} to {last}; its messages say why")
    });
    parts.process.fail(Fault::Mismatch { position, why, is_of_void_change: false })
}
