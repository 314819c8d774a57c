//! A thread beside the tap that shows the store that the server runs. The store renews its lease only while it does.
//!
//! It waits for no lock and for no other process, so load does not stop it. A freeze of the server or of its postmaster does.

use std::time::Duration;

use crate::store;

/// It is well below the shortest lease.
const PULSE_EVERY: Duration = Duration::from_millis(25);

/// Must be called while the server's signals are blocked, so that their handlers never run on the new thread.
pub fn start() {
    let postmaster = format!("/proc/{}/stat", std::os::unix::process::parent_id());
    std::thread::spawn(move || {
        loop {
            if !is_stopped(&std::fs::read_to_string(&postmaster).unwrap_or_default()) {
                store::memory().give_pulse();
            }
            std::thread::sleep(PULSE_EVERY);
        }
    });
}

/// Whether a process is stopped by a signal or by a debugger. Its state follows its name, which is in brackets.
fn is_stopped(stat: &str) -> bool {
    stat.rsplit_once(") ").is_some_and(|(_, state)| state.starts_with(['T', 't']))
}
