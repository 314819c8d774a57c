//! Shows the provider where the long middle of an `ALTER TABLE` begins and ends.
//!
//! In that *build* InnoDB fills a new index, a new table or a copy. Nothing of it is visible or survives a crash, and a failure
//! undoes all of it. The statement takes effect only afterwards, when the server swaps the result in.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, CString, c_int};
use std::io;
use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::JoinHandle;
use std::time::Duration;

use crate::schema::row_log;
use crate::server::provider::allows;
use crate::server::waits::context_of;
use crate::sys::abi::Opaque;
use crate::sys::engines::FAILED;
use crate::sys::symbols::symbols;
use crate::{Build, Method, NewTable, Sql, Step, Thread};

// The hints that enclose a copy. `ALTER IGNORE` sends no first one.
const BEGIN_COPY: c_int = 51;
const END_COPY: c_int = 26;
/// The server has locked the table against everybody, and is about to swap.
pub(crate) const PREPARE_FOR_RENAME: c_int = 42;

// The server's numbers for metadata locks.
const OF_TABLE: c_int = 2;
const AGAINST_CHANGES: c_int = 5;
const READ_ONLY: c_int = 6;
const AGAINST_WRITES: c_int = 7;
const AGAINST_READS: c_int = 8;
const FOR_TRANSACTION: c_int = 1;

const WATCH_PERIOD: Duration = Duration::from_millis(20);

thread_local! {
    /// The statement that has last shown InnoDB an altered table, that table, and how InnoDB will make it.
    static PLAN: RefCell<Option<(u64, NewTable, Method)>> = const { RefCell::new(None) };
    /// The handler of the copy that the thread is filling.
    static COPY: Cell<Option<Opaque>> = const { Cell::new(None) };
    /// That of a copy whose end the provider has refused.
    static REFUSED_COPY: Cell<Option<Opaque>> = const { Cell::new(None) };
    /// Is `Some` during [`prove_builds`], and then takes each hint with its handler.
    static HINTS: RefCell<Option<Vec<(Opaque, c_int)>>> = const { RefCell::new(None) };
    /// Whether that has found the numbers for locks to be right.
    static KNOWS_LOCKS: Cell<bool> = const { Cell::new(false) };
}

/// Tries out the numbers for hints and locks. Call it after [`prove_waits`](crate::prove_waits).
///
/// No temporary table gets `PREPARE_FOR_RENAME`, but the server numbers its hints in a row, and that one lies between the others.
pub fn prove_builds(sql: &mut Sql) -> Result<(), String> {
    let mut run = |statement| sql.query(statement).map(drop).map_err(|error| error.to_string());
    run("CREATE TEMPORARY TABLE mysql.synod_copy ENGINE = InnoDB SELECT 1 AS a")?;
    HINTS.set(Some(Vec::new()));
    let copied = run("ALTER TABLE mysql.synod_copy ADD b INT, ALGORITHM = COPY");
    let hints = HINTS.take().unwrap_or_default();
    copied.and(run("DROP TEMPORARY TABLE mysql.synod_copy"))?;
    let mut rest = hints.into_iter().skip_while(|it| it.1 != BEGIN_COPY);
    if !rest.next().is_some_and(|(copy, _)| rest.any(|it| it == (copy, END_COPY))) {
        return Err("it tells InnoDB of a copy otherwise than the releases that Synod knows".into());
    }
    if !KNOWS_LOCKS.take() {
        return Err("it numbers its metadata locks otherwise than the releases that Synod knows".into());
    }
    Ok(())
}

/// Takes a lock in the middle of a statement, and has the server name what each number stands for.
fn knows_locks(thread: &Thread) -> bool {
    let (server, names) = (symbols(), ["mysql", "synod_lock"].map(String::from));
    let (mut request, mut duration) = (request_for(&names), 0);
    if !lock_against_writes(thread, &names, Duration::ZERO) || !has_lock(thread, &names, READ_ONLY) {
        return false;
    }
    let expected = [
        (AGAINST_CHANGES, c"MDL_SHARED_UPGRADABLE"),
        (READ_ONLY, c"MDL_SHARED_READ_ONLY"),
        (AGAINST_WRITES, c"MDL_SHARED_NO_WRITE"),
        (AGAINST_READS, c"MDL_SHARED_NO_READ_WRITE"),
    ];
    // SAFETY: the thread has this lock, and so its ticket. A name is a `LEX_STRING`, which begins with its C string.
    unsafe {
        let ticket = (server.find_ticket)(context_of(thread), request.as_mut_ptr().cast(), &mut duration);
        expected.iter().all(|&(lock, name)| CStr::from_ptr(*(server.lock_name)(ticket, lock)) == name)
    }
}

/// The current statement will make `table`. Without a `method`, InnoDB reads no rows for that.
pub(crate) fn note_plan(table: NewTable, method: Option<Method>) {
    let method = method.filter(|_| table.original.is_some());
    PLAN.set(method.map(|method| (Thread::current().statement(), table, method)));
}

/// Gives `None` if the current statement has no build, and otherwise whether that may begin.
fn begin() -> Option<bool> {
    let thread = Thread::current();
    let plan = PLAN.with_borrow(Clone::clone);
    let (_, table, method) = plan.filter(|it| it.0 == thread.statement() && thread.is_changing_schema())?;
    let has = |lock| has_lock(&thread, &table.name, lock);
    let allows_reads = has(AGAINST_CHANGES) && !has(AGAINST_READS);
    let allows_writes = allows_reads && !has(AGAINST_WRITES);
    Some(allows(Step::BeginningBuild(Build { table: &table, method, allows_reads, allows_writes })))
}

/// Stands in for InnoDB's `inplace_alter_table`, which `own` calls. Both return true for a failure.
pub(crate) fn in_place(own: impl FnOnce() -> bool) -> bool {
    match begin() {
        None => own(),
        Some(false) => true,
        Some(true) => {
            row_log::set_rebuilding(PLAN.with_borrow(|plan| matches!(plan, Some((.., Method::Rebuild)))));
            let has_failed = own();
            row_log::set_rebuilding(false);
            !allows(Step::EndingBuild { has_failed }) || has_failed
        }
    }
}

/// Stands in for InnoDB's `extra`, which `own` calls.
pub(crate) fn hint(handler: Opaque, what: c_int, own: impl FnOnce() -> c_int) -> c_int {
    let is_proving = HINTS.with_borrow_mut(|it| it.as_mut().map(|it| it.push((handler, what))).is_some());
    match what {
        BEGIN_COPY if is_proving => KNOWS_LOCKS.set(knows_locks(&Thread::current())),
        BEGIN_COPY => match begin() {
            Some(true) => COPY.set(Some(handler)),
            // The server ignores the answer to this hint, but looks for an interruption at each row.
            Some(false) => Thread::current().interrupt(),
            None => {}
        },
        END_COPY if COPY.get() == Some(handler) => {
            COPY.set(None);
            let has_failed = Thread::current().error() != 0;
            REFUSED_COPY.set(Some(handler).filter(|_| !allows(Step::EndingBuild { has_failed })));
        }
        PREPARE_FOR_RENAME if Thread::current().is_changing_schema() && !allows(Step::Swapping) => {
            return FAILED;
        }
        _ => {}
    }
    own()
}

/// The thread is unlocking a table. Returns whether that must fail, which is how a refused copy is stopped.
pub(crate) fn fails_unlock(handler: Opaque) -> bool {
    let lacks_end = COPY.get() == Some(handler);
    if lacks_end {
        COPY.set(None);
        allows(Step::EndingBuild { has_failed: true });
    }
    lacks_end || (REFUSED_COPY.get() == Some(handler) && REFUSED_COPY.take().is_some())
}

fn c_names(names: &[String; 2]) -> [CString; 2] {
    names.each_ref().map(|name| CString::new(name.as_str()).unwrap_or_default())
}

/// Whether the thread has this lock on the table, or a stronger one.
fn has_lock(thread: &Thread, names: &[String; 2], lock: c_int) -> bool {
    let [database, table] = c_names(names);
    // SAFETY: the context is the current thread's, and the names are C strings.
    unsafe { (symbols().owns_lock)(context_of(thread), OF_TABLE, database.as_ptr(), table.as_ptr(), lock) }
}

/// An `MDL_request` to keep writers from a table. It has under 500 bytes.
fn request_for(names: &[String; 2]) -> Box<[usize; 256]> {
    let ([database, table], mut request) = (c_names(names), Box::new([0; 256]));
    let (place, database, table) = (request.as_mut_ptr().cast(), database.as_ptr(), table.as_ptr());
    // SAFETY: the server fills the request in, and copies the names.
    unsafe {
        (symbols().request_lock)(
            place,
            OF_TABLE,
            database,
            table,
            READ_ONLY,
            FOR_TRANSACTION,
            c"".as_ptr(),
            0,
        )
    };
    request
}

/// Keeps writers from a table until the thread's statement ends. Returns false if the server has raised an error instead.
pub fn lock_against_writes(thread: &Thread, names: &[String; 2], patience: Duration) -> bool {
    let mut request = request_for(names);
    // SAFETY: the server keeps no pointer to the request. The context is the current thread's.
    unsafe {
        !(symbols().acquire_lock)(context_of(thread), request.as_mut_ptr().cast(), patience.as_secs_f64())
    }
}

/// While there is one, the current thread's schema change has no priority. A `KILL` stops it, and so does an applier that needs
/// one of its locks. Otherwise the server would refuse the first, and answer the second by ending the process.
///
/// It must be dropped before the build's [end](Step::EndingBuild) returns.
pub struct Yielding {
    is_replicated: *mut u8,
    watcher: Option<(Sender<()>, JoinHandle<()>)>,
}

thread_local! {
    static IS_YIELDING: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Whether the current thread has a [`Yielding`].
pub(crate) fn is_yielding() -> bool {
    IS_YIELDING.get()
}

impl Yielding {
    /// Another thread asks `is_over` again and again, and interrupts the statement once that says yes. That replaces its time limit.
    pub fn begin(thread: &Thread, mut is_over: impl FnMut() -> bool + Send + 'static) -> io::Result<Self> {
        let ((stop, stopped), session) = (mpsc::channel(), thread.0 as usize);
        let watch = move || {
            while stopped.recv_timeout(WATCH_PERIOD) == Err(RecvTimeoutError::Timeout) {
                if is_over() {
                    // SAFETY: the session outlives its build, whose end waits for this thread.
                    unsafe { crate::schema::alarm::interrupt(session as Opaque) };
                    break;
                }
            }
        };
        crate::schema::alarm::lift_limit();
        thread.forget_interruption();
        let watcher = std::thread::Builder::new().name("synod-build".into()).spawn(watch)?;
        // The server gives priority only to a thread that has `wsrep_on`.
        let is_replicated = thread.session_value("wsrep_on");
        // SAFETY: that is one byte, which the server itself turns off in the same way.
        unsafe { is_replicated.write_volatile(0) };
        IS_YIELDING.set(true);
        Ok(Self { is_replicated, watcher: Some((stop, watcher)) })
    }
}

impl Drop for Yielding {
    fn drop(&mut self) {
        // SAFETY: the session outlives its build.
        unsafe { self.is_replicated.write_volatile(1) };
        IS_YIELDING.set(false);
        let (stop, watcher) = self.watcher.take().expect("it is dropped once");
        drop(stop);
        watcher.join().expect("a panic ends the process");
    }
}
