//! Committing what is chosen: the appliers, and each thread's turn in the commit order.

pub mod before_images;
pub mod fulltext;
pub mod queue;
pub mod replay;

use std::borrow::Cow;
use std::cell::{Cell, RefCell};

use synod_mariadb_record::Record;
use synod_mariadb_server::Stamp;
use synod_runtime::Fault;
use synod_types::{Position, Tip};
use wsrep::{Applier, Flags, Gtid, Thread};

use crate::apply::queue::{Entry, Job};
use crate::maintenance::inspect;
use crate::park::block_on;
use crate::schema::outcome::Ending;
use crate::state::ProviderState;
use crate::{client_error, schema};

/// What the thread is about to commit. The server's calls name only the last position.
enum Turn {
    /// A session's own transaction.
    Session(Tip),
    /// Write sets that follow `previous`.
    WriteSets { previous: Position, tip: Tip },
    /// Something that the caller has waited for, and will show to readers, itself. It ends with this error.
    Alone(Vec<u8>),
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

/// The current session is about to commit `tip`.
pub fn expect_turn(tip: Tip) {
    TURN.set(Some(Turn::Session(tip)));
}

/// When a chosen transaction fails, the server rolls it back, and enters the order to store its position all the
/// same. That would hide the gap for ever, so such a thread never gets in, unless it stores nothing and tries again.
pub fn enter(provider: &ProviderState, thread: &Thread, position: Position) {
    TURN.with_borrow(|turn| match turn.as_ref().expect("only what is chosen enters the commit order") {
        Turn::Session(_) if !thread.is_committing() => {
            provider.process.restart(&format!("the server rolled back position {position}, which is chosen"))
        }
        Turn::Session(_) => {
            provider.order.wait_for_turn(position.previous());
            provider.order.claim(position);
            wait_for_snapshots(provider);
        }
        Turn::WriteSets { .. } if IS_VICTIM.get() => {
            assert!(!thread.is_committing(), "the victim of a deadlock rolls back");
            thread.withhold_position();
            // The server's `wsrep_dump_rbr_buf_with_header` has left the events in its working directory.
            let _ = std::fs::remove_file(format!("GRA_{}_{position}_v2.log", thread.connection()));
        }
        Turn::WriteSets { previous, .. } => {
            provider.order.wait_for_turn(*previous);
            if !thread.is_committing() || before_images::difference().is_some() {
                cannot_apply(provider, *previous, position);
            }
            wait_for_snapshots(provider);
        }
        Turn::Alone(_) => {}
    });
}

fn wait_for_snapshots(provider: &ProviderState) {
    if provider.snapshots.before_commit() {
        provider.counters.snapshot_waits.inc();
    }
}

pub fn leave(provider: &ProviderState, position: Position, error: &[u8]) {
    let (previous, tip) = match TURN.take().expect("it has entered the commit order") {
        Turn::Session(tip) => (tip.position.previous(), tip),
        Turn::WriteSets { .. } if IS_VICTIM.get() => return,
        Turn::WriteSets { previous, tip } => (previous, tip),
        Turn::Alone(_) => return TURN.set(Some(Turn::Alone(error.into()))),
    };
    assert_eq!(tip.position, position, "a thread commits what it was given");
    provider.snapshots.after_commit(|| provider.order.advance(previous, tip));
}

/// Applies jobs until the queue is closed.
pub fn run(provider: &ProviderState, applier: &Applier) {
    while let Some(Job { entries, ending, overruled, users, ends_epoch, is_apart }) =
        provider.queue.take(&provider.order)
    {
        if is_apart {
            block_on(provider.order.reached(entries[0].after));
        }
        let tip = entries[0].tip;
        match entries[0].record() {
            Record::WriteSet { flags, .. } if flags == Flags::NOTHING.0 => {
                block_on(provider.order.reached(tip.position.previous()));
                schema::replica::skip(provider, applier, tip);
            }
            Record::WriteSet { flags, .. } => apply_write_sets(provider, applier, &entries, Flags(flags)),
            Record::SchemaChange { is_provisional, .. }
                if ending.is_some_and(|it| it.is_void)
                    || (is_provisional && ending.or(overruled).is_none_or(|it| it.is_void)) =>
            {
                schema::replica::leave_out(provider, applier, tip, overruled.is_some(), ends_epoch)
            }
            Record::SchemaChange { events, is_provisional, .. } => {
                // A restore has the entries of its backup, which are no later than the statement's.
                let is_replayed = !is_provisional
                    && !provider.is_replaying
                    && schema::is_old(provider, tip)
                    && crate::accounts::roster::is_about_accounts(&schema::statement_of(events));
                if !is_provisional {
                    crate::accounts::roster::note_old_change(provider, is_replayed.then_some(tip.time));
                }
                schema::replica::apply_change(provider, applier, tip, events, ending, &users)
            }
            Record::SchemaResult { change, error, is_void, digest, users, .. } => {
                schema::replica::apply_result(
                    provider,
                    applier,
                    tip,
                    change,
                    Ending { error, is_void, digest },
                    users,
                )
            }
        }
    }
}

fn apply_write_sets(provider: &ProviderState, applier: &Applier, entries: &[Entry], flags: Flags) {
    // A transaction names only the last one that it conflicts with. If that is in this job, it may also
    // conflict with any before the job.
    let needed = entries.iter().map(|entry| write_set(entry).0).fold(Position(0), Position::max);
    block_on(provider.order.reached(needed.min(entries[0].after)));
    let mut rest = entries;
    while !rest.is_empty() {
        let first = rest.iter().position(|entry| fulltext::are_changed_by(provider, write_set(entry).1));
        // InnoDB indexes a row's words only at the commit, and loses them if the row has got a lower key by then.
        let merged = rest.split_off(..=first.unwrap_or(rest.len() - 1)).expect("it is that long");
        if first.is_some() {
            // It must also number documents in the order of their commits. A write set with a cascade has waited like this already.
            block_on(provider.order.reached(merged[0].after));
        }
        apply_as_one(provider, applier, merged, flags);
    }
}

/// The position that it depends on, and its events.
fn write_set(entry: &Entry) -> (Position, &[u8]) {
    let Record::WriteSet { depends_on, events, .. } = entry.record() else {
        unreachable!("only these merge")
    };
    (depends_on, events)
}

fn apply_as_one(provider: &ProviderState, applier: &Applier, entries: &[Entry], flags: Flags) {
    let (previous, tip) = (entries[0].after, entries[entries.len() - 1].tip);
    let mut merged = Cow::Borrowed(write_set(&entries[0]).1);
    for entry in &entries[1..] {
        merged.to_mut().extend_from_slice(write_set(entry).1);
    }
    crate::legacy::children::prepare_to_apply(provider.catalog(), &merged);
    loop {
        TURN.set(Some(Turn::WriteSets { previous, tip }));
        IS_VICTIM.set(false);
        HAS_MET_DAMAGE.set(false);
        wsrep::take_lack_of_room();
        let attempt = || applier.apply(gtid(tip), flags, &merged) && !IS_VICTIM.get();
        let has_worked = before_images::check(provider, &merged, attempt);
        let has_left_order = TURN.take().is_none();
        if has_worked && has_left_order {
            break;
        }
        // A reader's `LOCK TABLES` can deadlock with an applier, and always wins. That says nothing against the rows.
        if !IS_VICTIM.get() || !has_left_order {
            cannot_apply(provider, previous, tip.position);
        }
        tracing::info!("position {} lost a deadlock, and is applied again", previous.next());
    }
    provider.counters.merged.observe(entries.len() as u64);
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

fn cannot_apply(provider: &ProviderState, previous: Position, last: Position) -> ! {
    let position = previous.next();
    // That says nothing against these rows.
    if wsrep::take_lack_of_room() && !provider.is_replaying {
        provider.process.fail(Fault::Full(format!("the rows of positions {position} to {last} do not fit")));
    }
    if HAS_MET_DAMAGE.get() {
        inspect::scrub_now(ProviderState::get());
    }
    let why = before_images::difference().unwrap_or_else(|| {
        format!("the server could not apply positions {position} to {last}; its messages say why")
    });
    provider.process.fail(Fault::Mismatch { position, why, is_of_void_change: false })
}
