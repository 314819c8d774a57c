//! Keeps a range over 32 parts of an index from crashing the server, whatever the table's engine.
//!
//! To estimate a range, the optimizer walks its intervals with a stack that is one entry short. It has the table's engine do that.
//! So that method leads here, and the intervals of the last part are hidden meanwhile. The search itself has them all.
//!
//! It also keeps a range over an index with parts in both directions from missing rows. The server narrows an interval's ends by the
//! parts that follow, and takes the wrong end of one whose direction is not that of the part before. So in such a search, nothing
//! follows an interval that has more than one value. The `WHERE` is tested on each row anyway.
//!
//! And it drops a loose scan over an interval that has both `NULL` and values, which would take `NULL` for the least of those.

use std::cell::Cell;
use std::ffi::{c_int, c_uint};
use std::ptr::null_mut;

use crate::sys::abi::Opaque;
use crate::sys::hook::{EngineHook, Hook};
use crate::sys::layout::{
    INTERVAL_ENDS, INTERVAL_IS_NULLABLE, INTERVAL_KIND, INTERVAL_NEIGHBOURS, INTERVAL_NEXT_PART,
    INTERVAL_OPEN_ENDS, INTERVAL_PART, LOOSE_START, PART_BYTES, PART_FLAGS, PART_LENGTH, PLAN_INDEX,
    PLAN_START, SEARCH_INDEXES, WALK_START, WALKER_STEP, field,
};
use crate::sys::methods::{self, Estimate, ListRanges};
use crate::sys::process::guarded;
use crate::sys::symbols::symbols;
use crate::{Sql, Thread};

const DESCENDING: u8 = 128;
const NO_UPPER_END: u8 = 2;
const KEY_RANGE: c_int = 3;
/// The walk has room for this many.
const MOST_PARTS: u8 = 31;
const NOT_SUPPORTED: u32 = 1235;

/// The numbers of `MEMORY`, MyISAM, `MERGE`, InnoDB, partitions and Aria, each with what stands in for its method.
const ENGINES: [(c_int, Estimate); 6] = [
    (6, estimate::<0>),
    (9, estimate::<1>),
    (10, estimate::<2>),
    (12, estimate::<3>),
    (20, estimate::<4>),
    (42, estimate::<5>),
];

static ESTIMATE: EngineHook<Estimate, { ENGINES.len() }> = EngineHook::new(methods::ESTIMATE_RANGES);
static LIST: Hook<ListRanges> = Hook::new(methods::LIST_RANGES);
static LOOSE_LIST: Hook<ListRanges> = Hook::new(methods::LIST_LOOSE_RANGES);

thread_local! {
    /// Is `Some` during [`prove_ranges`], and then counts the intervals that lead to the second part.
    static PROOF: Cell<Option<usize>> = const { Cell::new(None) };
}

/// # Safety
/// The server must have started its engines, and have no thread that opens tables yet. Nothing may stand in for an engine yet.
pub(crate) unsafe fn install() -> Result<(), String> {
    // SAFETY: the caller vouches for the engines and the threads.
    unsafe {
        ESTIMATE.install(ENGINES)?;
        LIST.install(list)?;
        LOOSE_LIST.install(list_loosely)
    }
}

/// Tries out that the intervals of a range are found.
pub fn prove_ranges(sql: &mut Sql) -> Result<(), String> {
    let mut run = |statement: &str| {
        sql.query(&statement.replace("$t", "mysql.synod_ranges")).map_err(|error| error.to_string())
    };
    run("CREATE TEMPORARY TABLE $t (a INT, b INT, PRIMARY KEY (a, b)) ENGINE = InnoDB")?;
    PROOF.set(Some(0));
    let result = run("SELECT 1 FROM $t WHERE a IN (1, 3, 5) AND b > 7");
    let found = PROOF.take();
    result.and_then(|_| run("DROP TEMPORARY TABLE $t"))?;
    run("CREATE TEMPORARY TABLE $t (a INT, b INT, c INT, PRIMARY KEY (a, b DESC, c)) ENGINE = InnoDB")?;
    run("INSERT INTO $t VALUES (0, 4, 1), (0, 5, 1)")?;
    let rows = run("SELECT 1 FROM $t FORCE INDEX (PRIMARY) WHERE a <= 0 AND b IN (4, 5) AND c >= 0")?;
    run("DROP TEMPORARY TABLE $t")?;
    run("CREATE TEMPORARY TABLE $t (a INT, b INT, KEY (a, b)) ENGINE = InnoDB")?;
    run(&format!("INSERT INTO $t VALUES (0, NULL){}", ", (0, 1)".repeat(200)))?;
    let least = run("SELECT MIN(b) AS m FROM $t WHERE b IS NULL OR b IS NOT NULL GROUP BY a HAVING m = 1")?;
    run("DROP TEMPORARY TABLE $t")?;
    if found != Some(3) || rows.len() != 2 || least.len() != 1 {
        return Err("it describes a range otherwise than the releases that Synod knows".into());
    }
    Ok(())
}

/// The intervals that lead on to one beyond the first `parts`, each with that one.
///
/// # Safety
/// `start` must be a `SEL_ARG` of this thread's.
unsafe fn links_beyond(start: Opaque, parts: u8) -> Vec<[Opaque; 2]> {
    // SAFETY: the caller vouches for it.
    unsafe { first_links(start, |_, next| field::<u8>(next, INTERVAL_PART) >= parts) }
}

/// The same for the first link on each way that is wanted.
unsafe fn first_links(start: Opaque, is_wanted: impl Fn(Opaque, Opaque) -> bool) -> Vec<[Opaque; 2]> {
    // SAFETY: the caller vouches for the first. The links of an interval are null, or lead to another `SEL_ARG`.
    unsafe {
        let is_interval = |it: &Opaque| !it.is_null() && field::<c_int>(*it, INTERVAL_KIND) == KEY_RANGE;
        let (mut found, mut trees) = (Vec::new(), Vec::from_iter(Some(start).filter(is_interval)));
        while !trees.is_empty() {
            for root in std::mem::take(&mut trees) {
                let [after, before] = INTERVAL_NEIGHBOURS.map(|way| {
                    std::iter::successors(Some(root), move |&it| Some(field(it, way)).filter(is_interval))
                });
                for interval in after.chain(before.skip(1)) {
                    match Some(field(interval, INTERVAL_NEXT_PART)).filter(is_interval) {
                        Some(next) if is_wanted(interval, next) => found.push([interval, next]),
                        next => trees.extend(next),
                    }
                }
            }
            // Many intervals share what follows them.
            trees.sort_unstable();
            trees.dedup();
        }
        found
    }
}

unsafe extern "C" fn estimate<const ENGINE: usize>(
    handler: Opaque,
    index: c_uint,
    walker: Opaque,
    walk: Opaque,
    ranges: c_uint,
    buffer_size: Opaque,
    flags: Opaque,
    cost: Opaque,
) -> u64 {
    // SAFETY: the engine's own method gets the server's arguments. The walker's function shows what it walks.
    guarded(|| unsafe {
        let mut links = Vec::new();
        if field::<*mut u8>(walker, WALKER_STEP) == symbols().next_range.as_ptr() {
            let start = field(walk, WALK_START);
            PROOF.set(PROOF.get().map(|_| links_beyond(start, 1).len()));
            links = links_beyond(start, MOST_PARTS);
        }
        links.iter().for_each(|&[from, _]| link(from, null_mut()));
        let own = ESTIMATE.own(ENGINE);
        let rows = own(handler, index, walker, walk, ranges, buffer_size, flags, cost);
        // The optimizer's trace would walk them again by itself. It goes on even if a stored program has turned it off.
        if !links.is_empty()
            && (crate::schema::programs::HAS_RUN.get() || Thread::current().traces_optimizer())
        {
            let why = "a range over 32 columns can crash the server under optimizer_trace, or beside a stored program; do without those";
            Thread::current().raise(NOT_SUPPORTED, why);
        } else {
            links.iter().for_each(|&[from, to]| link(from, to));
        }
        rows
    })
}

unsafe fn link(from: Opaque, to: Opaque) {
    // SAFETY: the caller vouches that the first is an interval of this thread's.
    unsafe { from.byte_add(INTERVAL_NEXT_PART).cast::<Opaque>().write(to) }
}

/// Whether an interval has one value, by the server's own test. It relies on the order of the rows in a range of such intervals.
unsafe fn is_point(interval: Opaque, length: u16) -> bool {
    // SAFETY: the caller vouches for the interval, and that its ends have that length unless they are open or `NULL`.
    unsafe {
        let value = |end| (!is_null(interval, end)).then(|| std::slice::from_raw_parts(end, length.into()));
        let [least, most] = field::<[*const u8; 2]>(interval, INTERVAL_ENDS);
        field::<[u8; 2]>(interval, INTERVAL_OPEN_ENDS) == [0; 2] && value(least) == value(most)
    }
}

unsafe fn is_null(interval: Opaque, end: *const u8) -> bool {
    // SAFETY: the caller vouches that this is an end which the interval has.
    unsafe { field::<u8>(interval, INTERVAL_IS_NULLABLE) != 0 && *end != 0 }
}

unsafe extern "C" fn list(plan: Opaque, search: Opaque, reads_rows: bool, memory: Opaque) -> Opaque {
    // SAFETY: the server's own method gets the server's arguments, and the intervals are left as they were found.
    guarded(|| unsafe {
        let (start, index) = (field(plan, PLAN_START), field::<c_uint>(plan, PLAN_INDEX) as usize);
        let parts = field(search, SEARCH_INDEXES + index * size_of::<Opaque>());
        let place = |it| usize::from(field::<u8>(it, INTERVAL_PART)) * PART_BYTES;
        let direction = |it| field::<u8>(parts, place(it) + PART_FLAGS) & DESCENDING;
        let mut links = first_links(start, |interval, next| direction(interval) != direction(next));
        if !links.is_empty() {
            links = first_links(start, |it, _| !is_point(it, field(parts, place(it) + PART_LENGTH)));
        }
        links.iter().for_each(|&[from, _]| link(from, null_mut()));
        let ranges = LIST.own()(plan, search, reads_rows, memory);
        links.iter().for_each(|&[from, to]| link(from, to));
        ranges
    })
}

/// The server reads all rows if this gives null.
unsafe extern "C" fn list_loosely(plan: Opaque, search: Opaque, reads_rows: bool, memory: Opaque) -> Opaque {
    // SAFETY: the server's own method gets the server's arguments. A plan has an interval there, or null.
    guarded(|| unsafe {
        let has_all = |it: Opaque| {
            field::<c_int>(it, INTERVAL_KIND) == KEY_RANGE
                && field::<[u8; 2]>(it, INTERVAL_OPEN_ENDS) == [0, NO_UPPER_END]
                && is_null(it, field(it, INTERVAL_ENDS))
        };
        if crate::workarounds::bounds::has_rounded() {
            return null_mut();
        }
        let start: Opaque = field(plan, LOOSE_START);
        if !start.is_null() && (has_all(start) || !first_links(start, |_, next| has_all(next)).is_empty()) {
            return null_mut();
        }
        LOOSE_LIST.own()(plan, search, reads_rows, memory)
    })
}
