//! Fails a statement whose expression is too deep to go through, where the server would overflow its stack.
//!
//! `Item::walk` is recursive and never looks at the stack. The parser calls it for a column's expressions, before any plugin
//! hears of a statement that is being prepared. So the method tables of the expressions that can nest get a `walk` that counts.

use std::cell::Cell;
use std::ffi::c_ulong;
use std::sync::OnceLock;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::methods::{self, Walk};
use crate::sys::process::guarded;
use crate::sys::symbols::address;
use crate::sys::vtable::{methods_of, replace_everywhere};

/// A class for each `walk` that calls others without bound, and what takes its place. All functions share the first.
const CLASSES: [(&str, Walk); 5] = [
    ("Item_func_plus", walk::<0>),
    ("Item_cond_and", walk::<1>),
    ("Item_row", walk::<2>),
    ("Item_func_like", walk::<3>),
    ("Item_func_nullif", walk::<4>),
];

/// A level may have this many bytes of the stack. Evaluating one takes more, so whatever works is let through.
const BYTES_PER_LEVEL: usize = 256;

const ER_STACK_OVERRUN_NEED_MORE: u32 = 1436;

/// The server's own methods, and the most levels.
static OWN: OnceLock<([Walk; 5], usize)> = OnceLock::new();

thread_local! {
    static DEPTH: Cell<usize> = const { Cell::new(0) };
}

/// Replaces the methods.
///
/// # Safety
/// No other thread may be running SQL.
pub(crate) unsafe fn install() -> Result<(), String> {
    let slot = methods::WALK.find()?;
    let mut own = [slot.current(); CLASSES.len()];
    // SAFETY: all expressions have one base, that variable is a `ulong`, and the caller vouches for the threads.
    unsafe {
        for (own, (class, _)) in own.iter_mut().zip(CLASSES) {
            *own = slot.read(methods_of(class)?);
        }
        let stack = address("my_thread_stack_size")?.cast::<c_ulong>().read() as usize;
        let _ = OWN.set((own, stack / BYTES_PER_LEVEL));
        replace_everywhere(&Vec::from_iter(own.into_iter().zip(CLASSES).map(|(own, (_, ours))| [own, ours])))
    }
}

unsafe extern "C" fn walk<const CLASS: usize>(
    item: Opaque,
    method: usize,
    offset: usize,
    enters_subqueries: bool,
    argument: Opaque,
) -> bool {
    let Some((own, _)) = OWN.get().filter(|(_, limit)| DEPTH.get() < *limit) else { return refuse() };
    DEPTH.set(DEPTH.get() + 1);
    // SAFETY: the server's arguments are passed on.
    let has_ended = unsafe { own[CLASS](item, method, offset, enters_subqueries, argument) };
    DEPTH.set(DEPTH.get() - 1);
    has_ended
}

/// It is apart, so that it adds nothing to the stack that each level takes.
#[cold]
#[inline(never)]
fn refuse() -> bool {
    if let Some(thread) = Thread::current_if_any() {
        let why = "an expression is nested too deeply; group its terms in parentheses, or split it";
        guarded(|| thread.raise(ER_STACK_OVERRUN_NEED_MORE, why));
    }
    true
}
