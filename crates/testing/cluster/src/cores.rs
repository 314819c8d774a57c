//! Busy neighbours: threads that do nothing but compete with a process for its core.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libc::{cpu_set_t, pid_t};

use crate::Undo;

/// Confines processes to one core, beside so many threads that never sleep. `nth` counts back from the last core that
/// the harness may use.
pub(crate) fn crowd(pids: Vec<pid_t>, nth: usize, neighbours: usize) -> Undo<'static> {
    let all = own_cores();
    let one = only(all.iter().rev().cycle().nth(nth).copied());
    let is_over = Arc::new(AtomicBool::new(false));
    for _ in 0..neighbours {
        let is_over = is_over.clone();
        std::thread::spawn(move || {
            confine_thread(0, &one);
            while !is_over.load(Relaxed) {}
        });
    }
    pids.iter().for_each(|&pid| confine(pid, &one));
    Undo::new(move || {
        is_over.store(true, Relaxed);
        pids.iter().for_each(|&pid| confine(pid, &only(all.iter().copied())));
    })
}

fn own_cores() -> Vec<usize> {
    let mut set = only([]);
    // SAFETY: the set is as large as the call is told, and each index lies within it.
    unsafe {
        libc::sched_getaffinity(0, size_of::<cpu_set_t>(), &mut set);
        (0..libc::CPU_SETSIZE as usize).filter(|&core| libc::CPU_ISSET(core, &set)).collect()
    }
}

fn only(cores: impl IntoIterator<Item = usize>) -> cpu_set_t {
    // SAFETY: all zeros are the empty set, and `CPU_SET` checks its index.
    unsafe {
        let mut set = std::mem::zeroed();
        cores.into_iter().for_each(|core| libc::CPU_SET(core, &mut set));
        set
    }
}

fn confine(pid: pid_t, cores: &cpu_set_t) {
    let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten();
    for thread in threads.filter_map(|thread| thread.ok()?.file_name().to_str()?.parse().ok()) {
        confine_thread(thread, cores);
    }
}

/// Thread 0 is the caller. The call fails only for a thread that has ended.
fn confine_thread(thread: pid_t, cores: &cpu_set_t) {
    // SAFETY: the set is as large as the call is told.
    unsafe { libc::sched_setaffinity(thread, size_of::<cpu_set_t>(), cores) };
}
