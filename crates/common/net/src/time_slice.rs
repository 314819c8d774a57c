//! Getting a core sooner, without any privilege.

use std::time::Duration;

/// Asks for short turns on a core, for this thread and all that it starts. They get no more CPU by it.
///
/// Linux often wakes a thread on a busy core though others are idle, and by default lets whoever runs there
/// go on for milliseconds. If the woken thread was to poll the sockets, every client waits that long.
/// Kernels before 6.12 ignore the request.
pub fn shorten_time_slice(slice: Duration) {
    // SAFETY: the structure is all integers, and both calls get its address and its true size.
    unsafe {
        let (mut settings, size) = (std::mem::zeroed::<libc::sched_attr>(), size_of::<libc::sched_attr>());
        let is_known = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut settings, size, 0) == 0;
        if is_known && settings.sched_policy == libc::SCHED_OTHER as u32 {
            settings.sched_runtime = slice.as_nanos() as u64;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const settings, 0);
        }
    }
}
