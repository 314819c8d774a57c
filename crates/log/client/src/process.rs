//! What Linux tells of a store's process. A log node on the same machine can see by it that a silent store still runs.

use serde::{Deserialize, Serialize};

/// Names a process. The time tells it from one that has the same number on another machine, or in another namespace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessId {
    number: u32,
    started_at: u64,
}

/// How a process is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ProcessState {
    /// Whether a signal or a debugger has stopped it.
    pub is_stopped: bool,
    /// How many threads it has.
    pub threads: u64,
    /// The CPU time of all of them, in the kernel's ticks.
    pub ticks: u64,
}

impl ProcessId {
    pub(crate) fn own() -> Option<Self> {
        Some(read_stat(std::process::id())?.0)
    }

    /// Its state, if it can be seen from here.
    pub fn state(self) -> Option<ProcessState> {
        read_stat(self.number).filter(|(id, _)| *id == self).map(|(_, state)| state)
    }
}

/// The fields are numbered as in proc_pid_stat(5). The second is a name, which may hold anything.
fn read_stat(number: u32) -> Option<(ProcessId, ProcessState)> {
    let text = std::fs::read_to_string(format!("/proc/{number}/stat")).ok()?;
    let from_third = Vec::from_iter(text.rsplit_once(')')?.1.split_whitespace());
    let field = |index: usize| from_third.get(index - 3)?.parse::<u64>().ok();
    let is_stopped = from_third.first()?.eq_ignore_ascii_case("T");
    let state = ProcessState { is_stopped, threads: field(20)?, ticks: field(14)? + field(15)? };
    Some((ProcessId { number, started_at: field(22)? }, state))
}
