//! Tells the provider when InnoDB takes a snapshot, which no interface of the server does.
//!
//! InnoDB takes a transaction's snapshot deep inside its first plain read of a row, and only if it has none. It also
//! has a function that takes one on request. So this module calls that function just before such a read, inside
//! [`Provider::take_snapshot`](crate::Provider::take_snapshot), and InnoDB then finds its work done.
//!
//! To see the read coming, it gives each InnoDB table that the server opens a copy of its C++ method table, in which
//! some methods lead here first, as a subclass would. There is one copy for each [`Mode`], so a table's mode takes no
//! memory of its own. None of the server's code is changed.
//!
//! The rules for the mode follow InnoDB's. If they were to miss a plain read, InnoDB would take that snapshot
//! unguarded. If they took a locking read for a plain one, the transaction's snapshot would be older than usual.
//! They do so for a `SELECT` that reads the row of a sequence, which looks like any other table from here.

use std::cell::Cell;
use std::ffi::{c_char, c_int, c_uint, c_ulong};
use std::mem::{transmute, zeroed};
use std::ptr::null_mut;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicPtr};

use crate::innodb::changes::{self, Change};
use crate::innodb::{cascades, children, generated, old_rows};
use crate::schema::alarm;
use crate::schema::table_cache::release;
use crate::server::fields::Fields;
use crate::server::thread::Isolation;
use crate::sys::abi::{Opaque, StorageEngine};
use crate::sys::symbols::{address, symbols};
use crate::workarounds::skip_locked;
use crate::{Pass, Sql, Thread, guarded};

const INNODB: c_int = 12;

// What the server's parser wants of a table.
const IGNORE: c_int = -1;
const READ: c_int = 2;
const READ_HIGH_PRIORITY: c_int = 4;
const READ_NO_INSERT: c_int = 5;

const END_OF_FILE: c_int = 137;
/// The provider has told the client why.
const FAILED: c_int = 168;
const PREPARE_FOR_RENAME: c_int = 42;

/// The words before a method table's first method, which describe the class.
pub(crate) const HEADER: usize = 2;

/// How an open table is read.
#[derive(Clone, Copy, PartialEq)]
enum Mode {
    /// Under row locks, or not at all.
    Locking,
    /// From the snapshot, but only in the current `SELECT` of a stored program or under `LOCK TABLES`.
    PlainForNow,
    /// From the snapshot, until the table is unlocked.
    Plain,
}

/// Lists the methods that lead here, each with the name of the same method of the Aria engine. InnoDB's own are not
/// exported, but a method has the same place in every engine's table. One that Aria lacks is so many places after another.
macro_rules! methods {
    ($($name:ident = $aria:literal $(+ $after:literal)?: fn($($argument:ty),*) -> $result:ty,)*) => {
        /// InnoDB's own.
        #[expect(dead_code, reason = "`table_cache` calls the one that all engines share")]
        struct Methods {
            $($name: unsafe extern "C" fn(Opaque, $($argument),*) -> $result,)*
        }

        const ARIA_METHODS: &[(&str, usize)] = &[$(($aria, 0 $(+ $after)?)),*];

        /// Puts ours into `table` at `places`, which are in the order above, and returns those that were there.
        unsafe fn exchange(table: &mut [usize], places: &[usize]) -> Methods {
            let mut places = places.iter();
            Methods { $($name: {
                let ours: unsafe extern "C" fn(Opaque, $($argument),*) -> $result = $name;
                let own = std::mem::replace(&mut table[*places.next().expect("each has one")], ours as usize);
                // SAFETY: the mangled name of Aria's method vouches for the arguments.
                unsafe { transmute::<usize, unsafe extern "C" fn(Opaque, $($argument),*) -> $result>(own) }
            },)* }
        }
    };
}

methods! {
    open = "_ZN8ha_maria4openEPKcij": fn(*const c_char, c_int, c_uint) -> c_int,
    destroy = "_ZN8ha_mariaD0Ev": fn() -> (),
    store_lock = "_ZN8ha_maria10store_lockEP3THDPP16st_thr_lock_data13thr_lock_type": fn(Opaque, Opaque, c_int) -> Opaque,
    external_lock = "_ZN8ha_maria13external_lockEP3THDi": fn(Opaque, c_int) -> c_int,
    start_statement = "_ZN8ha_maria10start_stmtEP3THD13thr_lock_type": fn(Opaque, c_int) -> c_int,
    clone = "_ZN8ha_maria5cloneEPKcP11st_mem_root": fn(*const c_char, Opaque) -> Opaque,
    fetch_row = "_ZN8ha_maria7rnd_posEPhS0_": fn(*mut u8, Opaque) -> c_int,
    start_index_read = "_ZN8ha_maria10index_initEjb": fn(c_uint, bool) -> c_int,
    start_scan = "_ZN8ha_maria8rnd_initEb": fn(bool) -> c_int,
    scan_next = "_ZN8ha_maria8rnd_nextEPh": fn(Opaque) -> c_int,
    seek = "_ZN8ha_maria14index_read_mapEPhPKhm16ha_rkey_function": fn(Opaque, Opaque, c_ulong, c_int) -> c_int,
    seek_last = "_ZN8ha_maria19index_read_last_mapEPhPKhm": fn(Opaque, Opaque, c_ulong) -> c_int,
    read_first = "_ZN8ha_maria11index_firstEPh": fn(Opaque) -> c_int,
    read_last = "_ZN8ha_maria10index_lastEPh": fn(Opaque) -> c_int,
    read_next = "_ZN8ha_maria10index_nextEPh": fn(Opaque) -> c_int,
    read_previous = "_ZN8ha_maria10index_prevEPh": fn(Opaque) -> c_int,
    read_same = "_ZN8ha_maria15index_next_sameEPhPKhj": fn(Opaque, Opaque, c_uint) -> c_int,
    search = "_ZN8ha_maria11ft_init_extEjjP6String": fn(c_uint, c_uint, Opaque) -> Opaque,
    read_match = "_ZN8ha_maria7ft_readEPh": fn(Opaque) -> c_int,
    insert_row = "_ZN8ha_maria9write_rowEPKh": fn(Opaque) -> c_int,
    update_row = "_ZN8ha_maria10update_rowEPKhS1_": fn(Opaque, Opaque) -> c_int,
    delete_row = "_ZN8ha_maria10delete_rowEPKh": fn(Opaque) -> c_int,
    create = "_ZN8ha_maria6createEPKcP5TABLEP14HA_CREATE_INFO": fn(*const c_char, Opaque, Opaque) -> c_int,
    rename = "_ZN8ha_maria12rename_tableEPKcS1_": fn(*const c_char, *const c_char) -> c_int,
    hint = "_ZN8ha_maria5extraE17ha_extra_function": fn(c_int) -> c_int,
    list_children = "_ZN8ha_maria20indexes_are_disabledEv" + 7: fn(Opaque, Opaque) -> c_int,
    release = "_ZN7handler10unbind_psiEv": fn() -> (),
    plan_alter = "_ZN7handler32check_if_supported_inplace_alterEP5TABLEP18Alter_inplace_info": fn(Opaque, Opaque) -> c_int,
}

/// The provider's function, which runs its argument and gives a position.
pub(crate) type Guard = fn(&Thread, &mut dyn FnMut()) -> u64;

struct Hooks {
    guard: Guard,
    /// InnoDB's description of itself, and a copy from before we changed it.
    engine: AtomicPtr<StorageEngine>,
    innodb: StorageEngine,
    places: Vec<usize>,
    /// The words in a method table.
    length: usize,
}

struct Subclass {
    own: Methods,
    /// By [`Mode`].
    tables: [Vec<usize>; 3],
}

static HOOKS: OnceLock<Hooks> = OnceLock::new();
/// Made from the first table that is opened.
static SUBCLASS: OnceLock<Subclass> = OnceLock::new();
/// Whether the server has shown that the function which we take for InnoDB's way to a snapshot is that. Until then we
/// never call it.
static IS_PROVEN: AtomicBool = AtomicBool::new(false);

thread_local! {
    /// Whether the thread has asked for a snapshot since it last locked or unlocked a table, or began a statement.
    /// InnoDB drops one at no other time.
    static HAS_SNAPSHOT: Cell<bool> = const { Cell::new(false) };
    /// The position of the snapshot that the thread has now.
    static POSITION: Cell<Option<u64>> = const { Cell::new(None) };
    /// Whether the thread has locked a table for plain reads, and unlocked none since.
    static WILL_READ: Cell<bool> = const { Cell::new(false) };
    /// Whether the thread has come through [`take_snapshot`].
    static HAS_TAKEN: Cell<bool> = const { Cell::new(false) };
}

pub(crate) fn is_proven() -> bool {
    IS_PROVEN.load(Relaxed)
}

/// Tries the guard on snapshots, which rests on things that a release of the server may change without notice. Call it
/// before the server is [ready](crate::Server::set_ready).
pub fn prove_snapshots(sql: &mut Sql) -> Result<(), String> {
    let mut expect = |statement: &str, takes_one: bool| {
        HAS_TAKEN.set(false);
        sql.query(statement).map_err(|error| error.to_string())?;
        let why = || format!("it runs `{statement}` otherwise than the releases that Synod knows");
        (HAS_TAKEN.get() == takes_one).then_some(()).ok_or_else(why)
    };
    expect("SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ", false)?;
    expect("START TRANSACTION WITH CONSISTENT SNAPSHOT", true)?;
    IS_PROVEN.store(true, Relaxed);
    expect("COMMIT", false)?;
    expect("SELECT * FROM mysql.wsrep_cluster", true)?;
    expect("SELECT * FROM mysql.wsrep_cluster WHERE cluster_uuid = ''", true)?;
    expect("SELECT * FROM mysql.wsrep_cluster LOCK IN SHARE MODE", false)
}

/// # Safety
/// The server must have started InnoDB, and have no thread that opens tables yet.
pub(crate) unsafe fn install(guard: Guard) -> Result<(), String> {
    let aria = words_of("_ZTV8ha_maria")?;
    let places = ARIA_METHODS.iter().map(|(name, after)| Ok(place_in(aria, name)? + after));
    let places = places.collect::<Result<_, String>>()?;
    // `list_children` lies between these two, so it is where it was while they are as far apart.
    let before = place_in(aria, "_ZN8ha_maria20indexes_are_disabledEv")?;
    if place_in(aria, "_ZNK8ha_maria11index_flagsEjjb")? != before + 18 {
        return Err("its engines have other methods for foreign keys than those of MariaDB 10.11".into());
    }
    generated::install()?;
    // SAFETY: the caller vouches for the same, and the engines are still as the server has made them.
    unsafe { crate::workarounds::ranges::install() }?;
    // SAFETY: no thread runs a statement before tables can be opened.
    unsafe {
        crate::workarounds::reopening::install().and_then(|()| crate::workarounds::hazards::install())
    }?;
    // SAFETY: as above.
    unsafe { crate::workarounds::sequences::install().and_then(|()| crate::workarounds::plans::install()) }?;
    // SAFETY: as above.
    unsafe { crate::workarounds::between::install().and_then(|()| crate::workarounds::extremes::install()) }?;
    // SAFETY: as above.
    unsafe {
        crate::workarounds::equalities::install().and_then(|()| crate::workarounds::bounds::install())
    }?;
    // SAFETY: as above.
    unsafe {
        crate::schema::temporary::install().and_then(|()| crate::schema::sequence_defaults::install())
    }?;
    // SAFETY: as above.
    unsafe { crate::session::returning::install().and_then(|()| crate::session::cleared::install()) }?;
    // SAFETY: as above.
    unsafe { crate::workarounds::lookups::install() }?;
    crate::files::unread::install()?;
    crate::schema::uncached::prove()?;
    crate::workarounds::unsound_keys::prove()?;
    crate::fulltext::matches::install()?;
    // SAFETY: no thread runs a stored program before tables can be opened. Both replace one method, and the second calls the first.
    unsafe { crate::workarounds::row_types::install().and_then(|()| crate::schema::programs::install()) }?;
    // SAFETY: nor does one run a prepared statement.
    unsafe { crate::schema::parsing::install() }?;
    // SAFETY: a built-in engine's description lives as long as the process, and no other thread is using it.
    let (engine, found) = unsafe {
        let engine = (symbols().find_engine)(null_mut(), INNODB);
        (engine, engine.as_mut().filter(|it| it.is_laid_out_as_innodb()))
    };
    let innodb = found.ok_or("its InnoDB is not that of MariaDB 10.11")?;
    // InnoDB's class adds no virtual methods to those of all engines.
    let hooks = Hooks {
        guard,
        engine: engine.into(),
        innodb: *innodb,
        places,
        length: words_of("_ZTV7handler")?.len(),
    };
    HOOKS.set(hooks).map_err(|_| "it is loaded already")?;
    // SAFETY: no thread runs a statement before tables can be opened.
    unsafe { crate::session::interruptions::install() }?;
    innodb.open_table = Some(open_table);
    innodb.take_snapshot = Some(take_snapshot);
    innodb.interrupt = Some(crate::session::interruptions::interrupt);
    innodb.abort = Some(crate::session::interruptions::abort);
    innodb.store_position = Some(crate::innodb::retry::store_position);
    crate::innodb::xa::install(innodb);
    // SAFETY: the binlog is a built-in engine too.
    changes::install(innodb, unsafe { &mut *symbols().binlog_hton.load(Relaxed).cast() });
    // SAFETY: the caller vouches for the same.
    unsafe { crate::schema::definition::install(innodb) }
}

/// Where a method table has the method of this name.
pub(crate) fn place_in(table: &[usize], name: &str) -> Result<usize, String> {
    let method = address(name)? as usize;
    let found: Vec<usize> = (0..table.len()).filter(|&place| table[place] == method).collect();
    match found[..] {
        [place] => Ok(place),
        // A class has two destructors, which may be one function. `delete` calls the second.
        [_, place] if name.ends_with("D0Ev") => Ok(place),
        _ => Err(format!("`{name}` is not one virtual method")),
    }
}

/// The contents of an exported method table.
pub(crate) fn words_of(name: &str) -> Result<&'static [usize], String> {
    let bytes = bytes_of(name)?;
    // SAFETY: a method table consists of words.
    Ok(unsafe { std::slice::from_raw_parts(bytes.as_ptr().cast(), bytes.len() / size_of::<usize>()) })
}

/// Those of an exported method table or function.
pub(crate) fn bytes_of(name: &str) -> Result<&'static [u8], String> {
    const SYMBOL_ENTRY: c_int = 1;
    let (start, mut entry) = (address(name)?, null_mut());
    // SAFETY: the loader describes a symbol that it has just found, and a method table changes only before any SQL runs.
    unsafe {
        libc::dladdr1(start, &mut zeroed(), &mut entry, SYMBOL_ENTRY);
        let entry = entry.cast::<libc::Elf64_Sym>().as_ref().ok_or(format!("`{name}` has no size"))?;
        Ok(std::slice::from_raw_parts(start.cast(), entry.st_size as usize))
    }
}

/// The method table of the engine that has this number, as far as all engines share it. Most are not exported.
///
/// # Safety
/// The server must have started its engines, and nothing may stand in for that one yet.
pub(crate) unsafe fn methods_of_engine(number: c_int) -> Result<Option<&'static [usize]>, String> {
    // This is more than a `MEM_ROOT` takes. It keeps one handler, which is made only to show its methods.
    let memory: Opaque = vec![0usize; 64].leak().as_mut_ptr().cast();
    // SAFETY: the server makes a handler without a table in the same way. Its first word points past the header of its method table.
    unsafe {
        (symbols().init_alloc_root)(0, memory, 4096, 0, 0);
        let engine = (symbols().find_engine)(null_mut(), number);
        let Some(make) = engine.as_ref().and_then(|it| it.open_table) else { return Ok(None) };
        let handler = make(engine, null_mut(), memory).cast::<*const usize>();
        let methods = handler.as_ref().ok_or("one of its engines cannot open tables")?.sub(HEADER);
        Ok(Some(std::slice::from_raw_parts(methods, words_of("_ZTV7handler")?.len())))
    }
}

/// Puts `method` at `place` in one of the server's own method tables, which the loader has made read-only.
///
/// # Safety
/// It must take the same arguments as the method that is there, and no thread may be using the table.
pub(crate) unsafe fn replace_method(table: &[usize], place: usize, method: usize) -> Result<(), String> {
    let word = std::ptr::with_exposed_provenance_mut::<usize>((&raw const table[place]).addr());
    // SAFETY: the caller vouches for the word, and its page is left as it was found.
    unsafe {
        let page = word.map_addr(|at| at - at % libc::sysconf(libc::_SC_PAGESIZE) as usize).cast();
        if libc::mprotect(page, 1, libc::PROT_READ | libc::PROT_WRITE) != 0 {
            return Err(format!("its method tables cannot be written: {}", std::io::Error::last_os_error()));
        }
        word.write_volatile(method);
        libc::mprotect(page, 1, libc::PROT_READ);
    }
    Ok(())
}

fn hooks() -> &'static Hooks {
    HOOKS.get().expect("nothing leads here before it is set")
}

/// InnoDB's description of itself, as the server has it.
pub(crate) fn engine() -> *mut StorageEngine {
    hooks().engine.load(Relaxed)
}

/// The same, with InnoDB's own functions.
pub(crate) fn innodb() -> &'static StorageEngine {
    &hooks().innodb
}

fn subclass() -> &'static Subclass {
    SUBCLASS.get().expect("nothing leads here before it is set")
}

/// An open table of InnoDB's, lent for one call. Its first word points to its methods.
struct Table(*mut *const usize);

impl Table {
    fn mode(&self) -> Mode {
        // SAFETY: the table is alive, and this thread's.
        let methods = unsafe { *self.0 };
        let is_current = |&mode: &Mode| subclass().tables[mode as usize][HEADER..].as_ptr() == methods;
        [Mode::Plain, Mode::PlainForNow].into_iter().find(is_current).unwrap_or(Mode::Locking)
    }

    fn set_mode(&self, mode: Mode) {
        // SAFETY: as above, and each copy has all of InnoDB's methods.
        unsafe { *self.0 = subclass().tables[mode as usize][HEADER..].as_ptr() }
    }

    fn prepare_read(&self) {
        if self.mode() != Mode::Locking {
            guarded(|| ensure_snapshot(&Thread::current()));
        }
    }
}

impl Thread {
    /// The position of the snapshot that its transaction has, or that its statement is about to take.
    pub fn snapshot_position(&self) -> Option<u64> {
        if WILL_READ.get() {
            ensure_snapshot(self);
        }
        POSITION.get()
    }

    /// Its transaction has been aborted, which another thread may have done.
    pub fn forget_snapshot(&self) {
        forget_position();
    }
}

/// InnoDB's transaction is over, and with it its snapshot.
pub(crate) fn forget_position() {
    POSITION.set(None);
}

/// The server commits or rolls back a statement, or the whole transaction.
///
/// Below `REPEATABLE READ`, InnoDB drops the snapshot as it unlocks its last table. That may be well before the statement has
/// worked out its columns from the rows, so the position lasts until here.
pub(crate) fn note_end(thread: &Thread, is_whole: bool) {
    let is_for_one_statement = thread.isolation() < Isolation::RepeatableRead && !thread.has_locked_tables();
    if is_whole || thread.is_autocommitting() || is_for_one_statement {
        forget_position();
    }
}

/// Returns the result of `call`, and a position that any snapshot which that has taken includes.
fn under_guard<T>(call: impl Fn() -> T) -> (T, u64) {
    let mut result = None;
    let position = (hooks().guard)(&Thread::current(), &mut || result = Some(call()));
    (result.expect("the provider runs what it is given"), position)
}

fn ensure_snapshot(thread: &Thread) {
    if is_proven() && !HAS_SNAPSHOT.replace(true) && thread.isolation() != Isolation::ReadUncommitted {
        // SAFETY: InnoDB gets its own description, and the current thread.
        unsafe { take_noted(hooks().engine.load(Relaxed), thread.0) };
    }
}

/// # Safety
/// The arguments must be InnoDB's description, and the current thread.
unsafe fn take_noted(engine: *mut StorageEngine, thread: Opaque) -> c_int {
    // SAFETY: the caller vouches for them.
    let own = || unsafe { hooks().innodb.take_snapshot.expect("it was checked")(engine, thread) };
    HAS_TAKEN.set(true);
    let (error, position) = under_guard(own);
    POSITION.set(POSITION.get().or(Some(position)));
    error
}

// The rest is called by the server, and passes the server's arguments on to InnoDB's function for the same purpose.
// That is why each is safe.

/// The server's way to `START TRANSACTION WITH CONSISTENT SNAPSHOT`.
unsafe extern "C" fn take_snapshot(engine: *mut StorageEngine, thread: Opaque) -> c_int {
    guarded(|| {
        // SAFETY: see above.
        let error = unsafe { take_noted(engine, thread) };
        // At these levels the next statement takes another.
        if Thread::current().isolation() < Isolation::RepeatableRead {
            forget_position();
        }
        error
    })
}

unsafe extern "C" fn open_table(engine: *mut StorageEngine, share: Opaque, memory: Opaque) -> Opaque {
    guarded(|| {
        let Hooks { innodb, places, length, .. } = hooks();
        // SAFETY: see above.
        let table = unsafe { innodb.open_table.expect("it was checked")(engine, share, memory) };
        if !table.is_null() {
            // SAFETY: a new table points past the header of InnoDB's method table, which has this length at least.
            SUBCLASS.get_or_init(|| unsafe {
                let start = table.cast::<*const usize>().read().sub(HEADER);
                let mut copy = std::slice::from_raw_parts(start, *length).to_vec();
                Subclass { own: exchange(&mut copy, places), tables: [copy.clone(), copy.clone(), copy] }
            });
            Table(table.cast()).set_mode(Mode::Locking);
            if !share.is_null() {
                // SAFETY: see above.
                unsafe { generated::begin_opening(share) };
            }
        }
        table
    })
}

unsafe extern "C" fn open(table: Opaque, path: *const c_char, mode: c_int, flags: c_uint) -> c_int {
    // SAFETY: see above. The server has told the handler its `TABLE`.
    guarded(|| unsafe {
        generated::end_opening();
        generated::watch(Fields::table_of(table));
        if !crate::schema::table_cache::may_open(table) {
            return FAILED;
        }
        crate::fulltext::numbering::opening(table, || (subclass().own.open)(table, path, mode, flags))
    })
}

unsafe extern "C" fn destroy(table: Opaque) {
    generated::end_opening();
    crate::schema::sequence_defaults::forget(table);
    // SAFETY: see above.
    unsafe { (subclass().own.destroy)(table) }
}

/// A statement says what it wants of a table.
unsafe extern "C" fn store_lock(table: Opaque, thread: Opaque, locks: Opaque, wanted: c_int) -> Opaque {
    guarded(|| {
        // SAFETY: see above.
        let (thread, own) =
            unsafe { (Thread::new(thread), || (subclass().own.store_lock)(table, thread, locks, wanted)) };
        // This asks for nothing, and may come from a thread that does not own the table.
        if wanted == IGNORE {
            return own();
        }
        crate::session::locking_reads::without_implied_locks(&thread, || {
            let is_plain = match thread.is_selecting() {
                true => [READ, READ_HIGH_PRIORITY].contains(&wanted) && !thread.is_locking_tables(),
                false => [READ, READ_NO_INSERT].contains(&wanted) && thread.reads_sources_without_locks(),
            };
            Table(table.cast()).set_mode(if is_plain { Mode::Plain } else { Mode::Locking });
            // With `innodb_snapshot_isolation`, InnoDB takes the snapshot already here. `FLUSH` may wait here.
            let is_guarded = thread.isolation() == Isolation::Serializable && !thread.is_flushing();
            let (rest, position) = if is_guarded { under_guard(own) } else { (own(), 0) };
            if is_guarded
                && thread.is_selecting()
                && thread.is_autocommitting()
                && thread.has_snapshot_isolation()
            {
                POSITION.set(POSITION.get().or(Some(position)));
            }
            skip_locked::note_lock(&thread, wanted);
            crate::session::locking_reads::note_lock(&thread, wanted);
            crate::workarounds::reopening::note_lock();
            rest
        })
    })
}

/// A statement begins or ends its use of a table.
unsafe extern "C" fn external_lock(table: Opaque, thread: Opaque, lock: c_int) -> c_int {
    guarded(|| {
        // SAFETY: see above.
        let own = || unsafe { (subclass().own.external_lock)(table, thread, lock) };
        // SAFETY: see above.
        let thread = unsafe { Thread::new(thread) };
        if lock != libc::F_UNLCK && crate::schema::sequence_defaults::refuse_use(&thread, table) {
            return FAILED;
        }
        if lock != libc::F_UNLCK && !crate::session::locking_reads::is_allowed(&thread) {
            return FAILED;
        }
        // SAFETY: see above.
        if lock != libc::F_UNLCK && unsafe { crate::workarounds::hazards::refuse_lock(&thread, table) } {
            return changes::FAILED;
        }
        if lock != libc::F_UNLCK {
            // SAFETY: see above.
            unsafe { crate::fulltext::numbering::raise(table) };
        }
        let error = if lock == libc::F_UNLCK { changes::unlock_table(Thread(thread.0), own) } else { own() };
        HAS_SNAPSHOT.set(false);
        let is_reading = error == 0 && lock == libc::F_RDLCK;
        if is_reading && thread.is_reading_handler() {
            // `HANDLER ... READ` may go on with a scan that an earlier statement started.
            ensure_snapshot(&thread);
        } else if !is_reading
            || (thread.isolation() == Isolation::Serializable && !thread.is_autocommitting())
        {
            Table(table.cast()).set_mode(Mode::Locking);
        }
        WILL_READ
            .set(lock != libc::F_UNLCK && (WILL_READ.get() || Table(table.cast()).mode() == Mode::Plain));
        error
    })
}

/// A statement uses a table that is locked already, for a stored program or by `LOCK TABLES`.
unsafe extern "C" fn start_statement(table: Opaque, thread: Opaque, wanted: c_int) -> c_int {
    guarded(|| {
        // SAFETY: see above.
        let (thread, own) =
            unsafe { (Thread::new(thread), || (subclass().own.start_statement)(table, thread, wanted)) };
        if crate::schema::sequence_defaults::refuse_use(&thread, table) {
            return FAILED;
        }
        let table = Table(table.cast());
        // InnoDB takes a snapshot here if a write to a temporary table follows a plain `SELECT` from it.
        let error =
            if table.mode() == Mode::PlainForNow && wanted != READ { under_guard(own).0 } else { own() };
        HAS_SNAPSHOT.set(false);
        if table.mode() != Mode::Plain {
            let is_plain =
                thread.is_selecting() && wanted == READ && thread.isolation() != Isolation::Serializable;
            table.set_mode(if is_plain { Mode::PlainForNow } else { Mode::Locking });
            // A stored function's caller unlocks the table as it ends.
            WILL_READ.set(WILL_READ.get() || (is_plain && !thread.has_locked_tables()));
        }
        error
    })
}

/// A statement makes a table, or the copy of one that it alters.
unsafe extern "C" fn create(table: Opaque, path: *const c_char, new: Opaque, options: Opaque) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        generated::end_opening();
        crate::schema::definition::create(new, options, || (subclass().own.create)(table, path, new, options))
    })
}

/// A statement renames a table, or the copy of one that it alters.
unsafe extern "C" fn rename(table: Opaque, from: *const c_char, to: *const c_char) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        let paths = [from, to].map(|it| std::ffi::CStr::from_ptr(it));
        crate::schema::definition::rename(paths, || (subclass().own.rename)(table, from, to))
    })
}

/// An `ALTER TABLE` asks whether it can do without a copy.
unsafe extern "C" fn plan_alter(table: Opaque, new: Opaque, plan: Opaque) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        generated::end_opening();
        // InnoDB fills a new index through this table, which is never opened.
        generated::watch(new);
        crate::schema::definition::plan_alter(new, plan, || (subclass().own.plan_alter)(table, new, plan))
    })
}

/// A statement needs a second cursor on a table.
unsafe extern "C" fn clone(table: Opaque, name: *const c_char, memory: Opaque) -> Opaque {
    // SAFETY: see above.
    let second = unsafe { (subclass().own.clone)(table, name, memory) };
    if !second.is_null() {
        Table(second.cast()).set_mode(Table(table.cast()).mode());
        guarded(|| crate::workarounds::hazards::note_clone(&Thread::current()));
    }
    second
}

/// A statement or an applier fetches a row by its place.
unsafe extern "C" fn fetch_row(table: Opaque, record: *mut u8, place: Opaque) -> c_int {
    // SAFETY: see above. InnoDB has filled the record unless it gives an error.
    guarded(|| unsafe {
        cascades::note_read(table);
        match old_rows::read(table, record.cast(), || (subclass().own.fetch_row)(table, record, place)) {
            0 => crate::innodb::images::after_fetch(table, record),
            error => error,
        }
    })
}

/// A scan reads a row.
unsafe extern "C" fn scan_next(table: Opaque, record: Opaque) -> c_int {
    guarded(|| {
        cascades::note_read(table);
        // SAFETY: see above.
        let error = unsafe { old_rows::read(table, record, || (subclass().own.scan_next)(table, record)) };
        if error == END_OF_FILE {
            alarm::end_pass(Pass::Scan);
        }
        error
    })
}

/// A statement says what it is about to do with a table.
unsafe extern "C" fn hint(table: Opaque, what: c_int) -> c_int {
    if what == PREPARE_FOR_RENAME {
        guarded(|| alarm::end_pass(Pass::Rebuild));
    }
    // SAFETY: see above.
    unsafe { (subclass().own.hint)(table, what) }
}

/// The server asks for the foreign keys that point to a table, so as to open the tables that a change may cascade into.
unsafe extern "C" fn list_children(table: Opaque, thread: Opaque, keys: Opaque) -> c_int {
    // SAFETY: see above. InnoDB has filled the list.
    guarded(|| unsafe {
        let error = (subclass().own.list_children)(table, thread, keys);
        children::adjust(&Thread::new(thread), keys);
        error
    })
}

/// A `MATCH` looks its words up.
unsafe extern "C" fn search(table: Opaque, flags: c_uint, key: c_uint, words: Opaque) -> Opaque {
    // SAFETY: see above.
    guarded(|| unsafe {
        crate::fulltext::searches::run(table, || (subclass().own.search)(table, flags, key, words))
    })
}

/// Defines the other methods that read a row.
macro_rules! readers {
    ($($name:ident($($argument:ident: $kind:ty),*) $(after $first:path)?;)*) => {$(
        unsafe extern "C" fn $name(table: Opaque, record: Opaque, $($argument: $kind),*) -> c_int {
            // SAFETY: see above.
            guarded(|| unsafe {
                $($first(table);)?
                cascades::note_read(table);
                old_rows::read(table, record, || (subclass().own.$name)(table, record, $($argument),*))
            })
        }
    )*};
}

readers! {
    seek(key: Opaque, parts: c_ulong, how: c_int);
    seek_last(key: Opaque, parts: c_ulong);
    read_first();
    read_last();
    read_next();
    read_previous();
    read_same(key: Opaque, length: c_uint);
    read_match() after crate::fulltext::matches::before_read;
}

unsafe extern "C" fn insert_row(table: Opaque, new: Opaque) -> c_int {
    // SAFETY: see above.
    unsafe { change_row(table, Change::Insert(new)) }
}

unsafe extern "C" fn update_row(table: Opaque, old: Opaque, new: Opaque) -> c_int {
    // SAFETY: see above.
    unsafe { change_row(table, Change::Update { old, new }) }
}

unsafe extern "C" fn delete_row(table: Opaque, old: Opaque) -> c_int {
    // SAFETY: see above.
    unsafe { change_row(table, Change::Delete(old)) }
}

unsafe fn change_row(table: Opaque, change: Change) -> c_int {
    // SAFETY: see above.
    guarded(|| unsafe {
        changes::change_row(table, change, |change| match change {
            Change::Insert(new) => (subclass().own.insert_row)(table, new),
            Change::Update { old, new } => (subclass().own.update_row)(table, old, new),
            Change::Delete(old) => (subclass().own.delete_row)(table, old),
        })
    })
}

unsafe extern "C" fn start_index_read(table: Opaque, index: c_uint, is_sorted: bool) -> c_int {
    // SAFETY: see above.
    if !guarded(|| unsafe {
        let open = Fields::table_of(table);
        changes::may_search(open) && crate::workarounds::unsound_keys::may_read(open, index)
    }) {
        return FAILED;
    }
    Table(table.cast()).prepare_read();
    // SAFETY: see above.
    unsafe { (subclass().own.start_index_read)(table, index, is_sorted) }
}

unsafe extern "C" fn start_scan(table: Opaque, is_sequential: bool) -> c_int {
    Table(table.cast()).prepare_read();
    // SAFETY: see above.
    guarded(|| unsafe { crate::schema::definition::before_scan(Fields::table_of(table)) });
    // SAFETY: see above.
    unsafe { (subclass().own.start_scan)(table, is_sequential) }
}
