//! Puts this process ahead of a crowd of threads that share its cores.
//!
//! Unless the kernel groups threads by service, a log node beside 500 runnable sessions gets a 500th of a core. Its heartbeats
//! are then too late to keep the lease. The priority is not high all the time, since a node that polls would starve its neighbours.

use std::sync::LazyLock;

use rustix::process::{Pid, getpriority_process, setpriority_process};

/// Each of the process's threads then weighs as much as 28 others.
const NICE_STEPS: i32 = 15;

static USUAL_NICE: LazyLock<i32> =
    LazyLock::new(|| getpriority_process(None).expect("a thread may ask for its own priority"));

/// Holds the process at a higher priority until it is dropped. That takes root or `LimitNICE`, and does nothing without.
pub struct RaisedPriority(());

impl RaisedPriority {
    pub fn new() -> Self {
        set_nice(*USUAL_NICE - NICE_STEPS);
        Self(())
    }
}

impl Drop for RaisedPriority {
    fn drop(&mut self) {
        set_nice(*USUAL_NICE);
    }
}

/// Linux keeps the value for each thread. A new thread inherits it.
fn set_nice(nice: i32) {
    let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten();
    for thread in threads.filter_map(|it| Pid::from_raw(it.ok()?.file_name().to_str()?.parse().ok()?)) {
        setpriority_process(Some(thread), nice).ok();
    }
}
