//! The provider's entry points. Each turns the server's arguments into safe values, and calls the [`Provider`].
//!
//! They are all `unsafe` for one reason: the caller must be the server, passing what the interface prescribes.
//! The first argument of each is the table itself, which is not needed.

use std::any::Any;
use std::ffi::{c_char, c_int};
use std::ptr::null_mut;
use std::sync::OnceLock;

use crate::innodb::{chosen, transaction};
use crate::plugin::install;
use crate::server::provider::{Calls, connect_hooks};
use crate::sys::abi::{self, Buffer, Handle, Key, OK, Opaque, Placement, Status, slice};
use crate::sys::process::guarded;
use crate::{Applier, Flags, Gtid, Provider, Refusal, Server, Thread};

static PROVIDER: OnceLock<(Server, Box<dyn Any + Send + Sync>)> = OnceLock::new();

fn provider<P: Provider>() -> &'static P {
    PROVIDER.get().and_then(|(_, provider)| provider.downcast_ref()).expect("the provider is loaded first")
}

#[unsafe(export_name = "wsrep_interface_version")]
static INTERFACE_VERSION: &[u8; 3] = b"26\0";

/// The server refuses a provider without this service, which decides who may join. That is up to the log.
#[unsafe(no_mangle)]
extern "C" fn wsrep_init_allowlist_service_v1(_: Opaque) -> c_int {
    0
}

#[unsafe(no_mangle)]
extern "C" fn wsrep_deinit_allowlist_service_v1() {}

/// Makes the library a wsrep provider and an audit plugin, with this [`Provider`] behind both.
#[macro_export]
macro_rules! export_provider {
    ($provider:ty) => {
        /// Fills in the server's table of a provider's functions.
        ///
        /// # Safety
        /// Only the server's loader may call it.
        #[unsafe(no_mangle)]
        pub unsafe extern "C" fn wsrep_loader(table: *mut std::ffi::c_void) -> std::ffi::c_int {
            // SAFETY: the loader passes its table.
            unsafe { $crate::load::<$provider>(table) }
        }
    };
}

/// # Safety
/// `table` must be the one that the server's loader passed.
pub unsafe fn load<P: Provider>(table: Opaque) -> c_int {
    macro_rules! words {
        ($($word:expr),* $(,)?) => { [$($word as *const ()),*] };
    }
    // A function that ignores all of its arguments can stand in for any other under the C calling convention.
    let entries: abi::Table = words![
        c"26".as_ptr(),
        init::<P>,
        capabilities,
        ignore, // Set options.
        options,
        ignore, // Set the encryption key.
        connect::<P>,
        disconnect::<P>,
        run_applier::<P>,
        ignore, // Assign a read view.
        certify::<P>,
        enter_commit_order::<P>,
        leave_commit_order::<P>,
        release::<P>,
        replay,
        abort::<P>,
        ignore, // Roll back a streamed transaction.
        append_key::<P>,
        append_data::<P>,
        wait_for_latest::<P>,
        last_committed::<P>,
        ignore, // Free a connection.
        begin_schema_change::<P>,
        end_schema_change::<P>,
        refuse, // Collect a write set that was ordered elsewhere.
        refuse, // Commit one.
        ignore, // A state transfer was sent.
        ignore, // One was received.
        refuse, // Ask for a snapshot.
        statistics,
        ignore, // Free the statistics.
        ignore, // Reset them.
        pause::<P>,
        resume::<P>,
        refuse, // Leave flow control, before a pause. After that the server would refuse schema changes, and not let them wait.
        ignore, // Join it again.
        refuse, // Take a named lock.
        refuse, // Release one.
        ignore, // Ask whether one is taken.
        c"Synod".as_ptr(),
        concat!(env!("CARGO_PKG_VERSION"), "\0").as_ptr(),
        c"Synod".as_ptr(),
        ignore, // Free the provider.
    ];
    // SAFETY: the table has room for these entries.
    unsafe { table.cast::<abi::Table>().write(entries) };
    0
}

extern "C" fn ignore() -> Status {
    OK
}

extern "C" fn refuse() -> Status {
    abi::NOT_IMPLEMENTED
}

extern "C" fn capabilities() -> u32 {
    abi::CAPABILITIES
}

extern "C" fn options() -> *mut c_char {
    // SAFETY: the argument is a C string. The server frees the copy.
    unsafe { libc::strdup(c"".as_ptr()) }
}

/// An empty list: the store's metrics port has the statistics.
extern "C" fn statistics() -> *const [usize; 3] {
    &[0; 3]
}

extern "C" fn replay() -> Status {
    guarded(|| unreachable!("only a certified transaction is replayed, and none of those is ever aborted"))
}

unsafe extern "C" fn init<P: Provider>(_: Opaque, setup: &abi::Setup) -> Status {
    guarded(|| {
        // SAFETY: the server always passes a position, which is negative if it has none.
        let abi::Gtid { uuid, seqno } = unsafe { *setup.recovered };
        let recovered = u64::try_from(seqno).ok().map(|seqno| Gtid { uuid, seqno });
        let server = Server::new(*setup);
        // SAFETY: the server loads its provider before it has run any SQL.
        let prepared = unsafe { install::before_engines() };
        let loaded = prepared.and_then(|()| P::load(server.clone(), recovered));
        let kept = loaded.and_then(|provider| {
            PROVIDER.set((server, Box::new(provider))).map_err(|_| "it is loaded already".into())
        });
        if let Err(why) = kept {
            eprintln!("error: Synod cannot start in this server: {why}");
            return abi::NODE_FAILED;
        }
        // SAFETY: the server loads its provider once, before it has run any SQL.
        unsafe { crate::plugin::text::reserve(P::TEXT_FUNCTIONS) };
        connect_hooks(Calls {
            check_step: |thread, step| provider::<P>().check_step(thread, step),
            observe: |thread, event| provider::<P>().observe(thread, event),
            observe_locking: |thread, step| provider::<P>().observe_locking(thread, step),
            take_snapshot: |thread, take| provider::<P>().take_snapshot(thread, take),
            log_sequence_step: |thread, table, image, write| {
                provider::<P>().log_sequence_step(thread, table, image, write)
            },
            may_answer: |thread| provider::<P>().may_answer(thread),
            before_last_ok: |thread| provider::<P>().before_last_ok(thread),
            may_send: |thread, is_last| provider::<P>().may_send(thread, is_last),
            awaits_end: |thread| provider::<P>().awaits_end(thread),
            greet: |thread| provider::<P>().greet(thread),
            check_login: |thread, is_right| provider::<P>().check_login(thread, is_right),
        });
        OK
    })
}

extern "C" fn connect<P: Provider>() -> Status {
    guarded(|| provider::<P>().connect());
    OK
}

extern "C" fn disconnect<P: Provider>() -> Status {
    guarded(|| provider::<P>().disconnect());
    OK
}

unsafe extern "C" fn run_applier<P: Provider>(_: Opaque, context: Opaque) -> Status {
    guarded(|| {
        let (server, _) = PROVIDER.get().expect("the provider is loaded first");
        crate::server::waits::watch(&Thread::current(), false);
        provider::<P>().run_applier(&Applier::new(server.clone(), context));
        crate::server::waits::unwatch(&Thread::current());
    });
    OK
}

/// The transaction's write set, which is made at its first use and freed in [`release`].
unsafe fn write_set<P: Provider>(handle: &mut Handle) -> &mut P::WriteSet {
    if handle.state.is_null() {
        handle.state = Box::into_raw(Box::<P::WriteSet>::default()).cast();
    }
    // SAFETY: only this function stores anything there, and one thread at a time runs a transaction.
    unsafe { &mut *handle.state.cast() }
}

unsafe extern "C" fn append_key<P: Provider>(
    _: Opaque,
    handle: &mut Handle,
    keys: *const Key,
    count: usize,
    kind: c_int,
) -> Status {
    // SAFETY: the server passes `count` keys, each with its parts.
    guarded(|| unsafe {
        for key in slice(keys, count) {
            let parts = slice(key.parts, key.count);
            let is_write = kind >= abi::FIRST_WRITING_KEY;
            if is_write && let [database, table, ..] = parts {
                crate::innodb::cascades::note_key(database.bytes(), table.bytes());
            }
            P::append_key(
                &Thread::current(),
                write_set::<P>(handle),
                parts.iter().map(|part| part.bytes()),
                is_write,
            );
        }
    });
    OK
}

unsafe extern "C" fn append_data<P: Provider>(
    _: Opaque,
    handle: &mut Handle,
    pieces: *const Buffer,
    count: usize,
    kind: c_int,
) -> Status {
    // SAFETY: the server passes `count` buffers.
    guarded(|| unsafe {
        for piece in slice(pieces, count).iter().filter(|_| kind == abi::ORDERED_DATA) {
            P::append_data(write_set::<P>(handle), piece.bytes());
        }
    });
    OK
}

/// Records a decision where the server looks for it. A refusal must leave no position behind, or the server
/// would store that position.
fn place(placement: &mut Placement, decision: Result<Gtid, Refusal>, refused: Status) -> Status {
    placement.gtid = decision.map_or(abi::Gtid::NONE, Into::into);
    placement.depends_on = -1;
    decision.map_or(refused, |_| OK)
}

unsafe extern "C" fn certify<P: Provider>(
    _: Opaque,
    connection: u64,
    handle: &mut Handle,
    flags: u32,
    placement: &mut Placement,
) -> Status {
    guarded(|| {
        let transaction = handle.transaction;
        (placement.origin, placement.transaction, placement.connection) =
            (Server::ID, transaction, connection);
        // SAFETY: the handle is the server's.
        let write_set = unsafe { write_set::<P>(handle) };
        let decision = provider::<P>().certify(&Thread::current(), transaction, write_set, Flags(flags));
        if decision.is_ok() {
            transaction::note_certified();
            chosen::expect_commit(&Thread::current());
        }
        place(placement, decision, abi::TRANSACTION_FAILED)
    })
}

unsafe extern "C" fn enter_commit_order<P: Provider>(_: Opaque, _: Opaque, placement: &Placement) -> Status {
    guarded(|| {
        let thread = Thread::current();
        provider::<P>().enter_commit_order(&thread, placement.gtid.seqno as u64);
        crate::innodb::retry::note_entry(&thread);
        if thread.is_committing() {
            chosen::expect_commit(&thread);
        }
    });
    OK
}

unsafe extern "C" fn leave_commit_order<P: Provider>(
    _: Opaque,
    _: Opaque,
    placement: &Placement,
    error: Option<&Buffer>,
) -> Status {
    // SAFETY: the buffer is the server's.
    let error = error.map_or(&[][..], |error| unsafe { error.bytes() });
    guarded(|| {
        crate::innodb::retry::assert_nothing_withheld();
        chosen::before_leaving();
        crate::innodb::retry::store_missing_position(placement.gtid.seqno);
        provider::<P>().leave_commit_order(placement.gtid.seqno as u64, error);
    });
    OK
}

unsafe extern "C" fn release<P: Provider>(_: Opaque, handle: &mut Handle) -> Status {
    guarded(|| {
        let state = std::mem::replace(&mut handle.state, null_mut());
        if !state.is_null() {
            // SAFETY: `write_set` made it, and the only pointer to it has just been cleared.
            drop(unsafe { Box::<P::WriteSet>::from_raw(state.cast()) });
        }
        provider::<P>().release(&Thread::current(), handle.transaction);
    });
    OK
}

unsafe extern "C" fn abort<P: Provider>(_: Opaque, _: i64, victim: u64, victim_seqno: *mut i64) -> Status {
    // SAFETY: the server passes room for the answer.
    unsafe { victim_seqno.write(-1) };
    if guarded(|| provider::<P>().may_abort(victim)) { OK } else { abi::NOT_ALLOWED }
}

unsafe extern "C" fn begin_schema_change<P: Provider>(
    _: Opaque,
    connection: u64,
    keys: *const Key,
    key_count: usize,
    pieces: *const Buffer,
    count: usize,
    _flags: u32,
    placement: &mut Placement,
) -> Status {
    guarded(|| {
        // SAFETY: the server passes `count` buffers.
        let events: Vec<u8> =
            unsafe { slice(pieces, count).iter().flat_map(|it| it.bytes()).copied().collect() };
        (placement.origin, placement.transaction, placement.connection) = (Server::ID, u64::MAX, connection);
        let thread = Thread::current();
        // SAFETY: the server passes `key_count` keys, each with its parts.
        let names = Vec::from_iter(unsafe {
            let parts_of = |key: &Key| slice(key.parts, key.count).iter().map(|part| part.bytes()).collect();
            slice(keys, key_count).iter().map(parts_of)
        });
        let decision = provider::<P>().begin_schema_change(&thread, &events, &names);
        if decision.is_ok() {
            crate::server::waits::watch(&thread, true);
            crate::schema::stack::hold_back(&thread);
        }
        // After the two usual refusals the server sleeps for 300 ms, and after this one it does not.
        place(placement, decision, abi::NOT_ALLOWED)
    })
}

extern "C" fn end_schema_change<P: Provider>() -> Status {
    guarded(crate::schema::stack::give_back);
    guarded(|| crate::server::waits::unwatch(&Thread::current()));
    guarded(|| crate::schema::alarm::end_schema_change(|thread| provider::<P>().end_schema_change(thread)));
    OK
}

unsafe extern "C" fn wait_for_latest<P: Provider>(
    _: Opaque,
    target: *const abi::Gtid,
    _timeout: c_int,
    reached: *mut abi::Gtid,
) -> Status {
    if !target.is_null() {
        // The server waits for a given position only before it stores one without its rows, by which time
        // `enter_commit_order` has waited for the same.
        return OK;
    }
    let Ok(seqno) = guarded(|| provider::<P>().wait_for_latest(&Thread::current())) else {
        return abi::CONNECTION_FAILED;
    };
    if !reached.is_null() {
        // SAFETY: the server passes room for the answer.
        unsafe { reached.write(seqno.map_or(abi::Gtid::NONE, Server::gtid_at)) };
    }
    OK
}

unsafe extern "C" fn last_committed<P: Provider>(_: Opaque, gtid: *mut abi::Gtid) -> Status {
    // SAFETY: the server passes room for the answer.
    unsafe { gtid.write(Server::gtid_at(guarded(|| provider::<P>().last_committed()))) };
    OK
}

extern "C" fn pause<P: Provider>() -> i64 {
    guarded(|| provider::<P>().pause() as i64)
}

extern "C" fn resume<P: Provider>() -> Status {
    guarded(|| provider::<P>().resume());
    OK
}
