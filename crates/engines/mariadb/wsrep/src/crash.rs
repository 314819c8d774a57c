//! Tells the provider that the server is crashing, on the thread that has crashed.

use std::ffi::c_int;
use std::mem::zeroed;
use std::ptr::null_mut;
use std::sync::OnceLock;

use crate::{Thread, guarded};

/// The provider may take this long. The thread may have crashed with a lock that the provider needs, such as the allocator's.
const PATIENCE_SECONDS: i64 = 3;

/// The provider's [`before_crash`](crate::Provider::before_crash).
pub(crate) static LISTENER: OnceLock<fn(&Thread)> = OnceLock::new();

/// The server calls this in its handler for fatal signals and nowhere else, before it prints the stack.
#[unsafe(no_mangle)]
extern "C" fn wsrep_node_isolation_mode_set_v1(_mode: c_int) -> c_int {
    if let Some(listener) = LISTENER.get()
        && let Some(thread) = Thread::current_if_any()
    {
        or_die(|| guarded(|| listener(&thread)));
    }
    0
}

/// Runs `work`, and has the kernel kill the process if that takes too long.
fn or_die(work: impl FnOnce()) {
    // SAFETY: both structures may be all zeros, and none of these calls allocates or locks.
    unsafe {
        let (mut event, mut time): (libc::sigevent, libc::itimerspec) = (zeroed(), zeroed());
        (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_SIGNAL, libc::SIGKILL);
        time.it_value.tv_sec = PATIENCE_SECONDS;
        let mut timer = null_mut();
        if libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer) == 0 {
            libc::timer_settime(timer, 0, &time, null_mut());
            work();
            libc::timer_delete(timer);
        }
    }
}
