//! Temporary: switches and counters in the file `TRACE`, which `bench/trial` sets and reads while the server runs.
#![allow(clippy::all, clippy::undocumented_unsafe_blocks)]
use std::cell::Cell;
use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const WORDS: usize = 4096;
static FILE: LazyLock<Option<&'static [AtomicU64; WORDS]>> = LazyLock::new(|| {
    let file = std::fs::File::options().read(true).write(true).open(std::env::var("TRACE").ok()?).ok()?;
    Some(unsafe { &*libc::mmap(std::ptr::null_mut(), WORDS * 8, 3, libc::MAP_SHARED, file.as_raw_fd(), 0).cast() })
});
thread_local! {
    static LAST: Cell<(usize, u64)> = const { Cell::new((9, 0)) };
    static CPU: Cell<u64> = const { Cell::new(0) };
}

pub fn is_on(bit: u64) -> bool {
    FILE.is_some_and(|it| it[0].load(Relaxed) & bit != 0)
}

fn clock(id: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(id, &mut time) };
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

pub fn now() -> u64 {
    clock(libc::CLOCK_MONOTONIC)
}

pub fn add(kind: usize, micros: u64) {
    if let Some(file) = FILE.filter(|_| is_on(1)) {
        file[16 + kind * 16].fetch_add(micros, Relaxed);
        file[17 + kind * 16].fetch_add(1, Relaxed);
    }
}

/// 0 received, 1 has its turn, 2 first executes, 3 has executed, 4 has committed. Kind 5 is the CPU time from 3 to 4.
pub fn stage(stage: usize) {
    let (last, then) = LAST.get();
    if !is_on(1) || (stage != 0 && stage != last + 1) {
        return;
    }
    LAST.set((stage, now()));
    match stage {
        0 => return,
        3 if is_on(2) => CPU.set(clock(libc::CLOCK_THREAD_CPUTIME_ID)),
        4 if is_on(2) => add(5, clock(libc::CLOCK_THREAD_CPUTIME_ID) - CPU.get()),
        _ => {}
    }
    add(stage, LAST.get().1 - then);
}

pub fn on_request() {
    thread_local! { static SET: Cell<(bool, bool)> = const { Cell::new((false, false)) }; }
    let (bits, shared) = (FILE.map_or(0, |it| it[0].load(Relaxed)), &crate::store::memory().trial);
    if shared.load(Relaxed) != bits {
        shared.store(bits, Relaxed);
    }
    let want = (is_on(64), is_on(128));
    if SET.replace(want) != want {
        unsafe {
            let mut it = std::mem::zeroed::<libc::sched_attr>();
            it.size = size_of::<libc::sched_attr>() as u32;
            it.sched_policy = if want.0 { libc::SCHED_BATCH } else { libc::SCHED_OTHER } as u32;
            it.sched_runtime = if want.1 { 0 } else { 300_000 };
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const it, 0);
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn setsid() -> i32 {
    unsafe { if is_on(256) { libc::setpgid(0, 0) } else { libc::syscall(libc::SYS_setsid) as i32 } }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn kill(pid: i32, signal: i32) -> i32 {
    if signal == libc::SIGURG && crate::session::visibility::is_committing() && is_on(32) {
        return 0;
    }
    unsafe { libc::syscall(libc::SYS_kill, pid, signal) as i32 }
}
