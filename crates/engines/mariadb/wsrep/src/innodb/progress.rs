//! Shows an applier's caller how far InnoDB has got with a write set, and whether it has had to wait for the disk.

use std::cell::Cell;
use std::ffi::c_void;
use std::mem::MaybeUninit;
use std::ptr::NonNull;

/// The unit of the kernel's count of what a thread has read.
const BLOCK_BYTES: u64 = 512;

thread_local! {
    /// Points to the first argument of the call of [`counting_changes`] that is under way.
    static COUNTER: Cell<Option<NonNull<c_void>>> = const { Cell::new(None) };
}

/// Runs `work`, and calls `count` each time that this thread is about to insert, update or delete a row meanwhile.
pub fn counting_changes<T>(mut count: &mut dyn FnMut(), work: impl FnOnce() -> T) -> T {
    struct Forget;
    impl Drop for Forget {
        fn drop(&mut self) {
            COUNTER.set(None);
        }
    }
    COUNTER.set(Some(NonNull::from(&mut count).cast()));
    let _forget = Forget;
    work()
}

pub(crate) fn note_change() {
    let Some(pointer) = COUNTER.take() else { return };
    // SAFETY: the pointer is set only while `counting_changes` holds the function. It is out of the cell now, so nothing
    // else can borrow that.
    unsafe { pointer.cast::<&mut dyn FnMut()>().as_mut()() };
    COUNTER.set(Some(pointer));
}

/// What the current thread has ever read from a disk, without what the page cache had. InnoDB reads a missing page on the
/// thread that needs it.
pub fn bytes_read_from_disk() -> u64 {
    bytes_read_by(libc::RUSAGE_THREAD)
}

/// The same for all of the server's threads together.
pub fn bytes_read_by_server() -> u64 {
    bytes_read_by(libc::RUSAGE_SELF)
}

fn bytes_read_by(who: libc::c_int) -> u64 {
    let mut usage = MaybeUninit::<libc::rusage>::zeroed();
    // SAFETY: there is room for the answer, and zeros are a valid one.
    let usage = unsafe {
        libc::getrusage(who, usage.as_mut_ptr());
        usage.assume_init()
    };
    usage.ru_inblock.cast_unsigned() * BLOCK_BYTES
}
