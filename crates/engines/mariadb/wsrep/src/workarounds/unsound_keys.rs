//! Keeps reads away from a key whose entries do not fit the rows.
//!
//! The key is marked as MyISAM's are by `DISABLE KEYS`, so the optimizer passes over it. That is only in the server's memory.

use std::ffi::c_uint;
use std::ptr::null_mut;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::Thread;
use crate::sys::abi::Opaque;
use crate::sys::layout::{SHARE_KEYS_IN_USE_WORD, share_of};
use crate::sys::symbols::symbols;

const NOT_SUPPORTED: u32 = 1235;

/// Tries that place out.
pub(crate) fn prove() -> Result<(), String> {
    let mut share = [0_u64; 4 * SHARE_KEYS_IN_USE_WORD];
    share[SHARE_KEYS_IN_USE_WORD] = 5;
    // SAFETY: this only reads two sets of keys from the share.
    let usable = unsafe { (symbols().usable_keys)(share.as_mut_ptr().cast(), null_mut()) };
    if usable == 5 {
        Ok(())
    } else {
        Err("it lists a table's keys otherwise than the releases that Synod knows".into())
    }
}

/// # Safety
/// `table` must be a `TABLE`, which begins with its share, and must outlive the result.
unsafe fn keys_in_use<'a>(table: Opaque) -> &'a AtomicU64 {
    // SAFETY: the caller vouches for it.
    unsafe { AtomicU64::from_ptr(share_of(table).cast::<u64>().add(SHARE_KEYS_IN_USE_WORD)) }
}

/// # Safety
/// `table` must be a `TABLE` that this thread is opening.
pub(crate) unsafe fn disable(table: Opaque, keys: u64) {
    // SAFETY: the caller vouches for it.
    unsafe { keys_in_use(table) }.fetch_and(!keys, Relaxed);
}

/// Fails a `HANDLER` that names such a key, since no optimizer has a say in that.
///
/// # Safety
/// `table` must be an open `TABLE` of this thread's.
pub(crate) unsafe fn may_read(table: Opaque, key: c_uint) -> bool {
    // SAFETY: the caller vouches for it.
    let is_disabled =
        (!unsafe { keys_in_use(table) }.load(Relaxed)).checked_shr(key).is_some_and(|it| it & 1 != 0);
    if is_disabled && Thread::current().is_reading_handler() {
        Thread::current()
            .raise(NOT_SUPPORTED, "this key could show rows twice; drop it, as `synod check` says");
        return false;
    }
    true
}
