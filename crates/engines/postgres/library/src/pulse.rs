//! A thread beside the tap that shows the store that the server runs. The store renews its lease only while it does.
//!
//! It waits for no lock and for no other process, so load does not stop it. A freeze of the server or of its postmaster does.
//! It also kills a postmaster that hangs, and so lets nobody log in. The store then starts the server again.

use std::os::unix::process::parent_id;
use std::time::Duration;

use crate::ffi::{process, server};
use crate::store;

/// It is well below the shortest lease.
const PULSE_EVERY: Duration = Duration::from_millis(25);
const ASK_EVERY_PULSES: u64 = 20;
/// How long the postmaster may sleep or compute without answering. Time in which it waits for a core does not count.
const PRIMARY_HANGS_AFTER: Duration = Duration::from_secs(4);
/// No write waits for a standby, and a stall of the disks should not restart them all.
const STANDBY_HANGS_AFTER: Duration = Duration::from_secs(30);
/// The unit of time in `/proc`.
const TICK: Duration = Duration::from_millis(10);

/// Must be called while the server's signals are blocked, so that their handlers never run on the new thread.
pub fn start() {
    let postmaster = parent_id();
    std::thread::spawn(move || {
        let (mut unanswered, mut used) = (Duration::ZERO, Duration::ZERO);
        for pulse in (0..).take_while(|_| parent_id() == postmaster) {
            let (state, used_now) = look_at(postmaster).unwrap_or(('R', used));
            if !matches!(state, 'T' | 't') {
                store::memory().give_pulse();
            }
            unanswered += used_now.saturating_sub(std::mem::replace(&mut used, used_now));
            unanswered += if state == 'R' { Duration::ZERO } else { PULSE_EVERY };
            if pulse % ASK_EVERY_PULSES == 0 {
                let is_primary = store::memory().epoch().is_some();
                if server::ask_postmaster() {
                    unanswered = Duration::ZERO;
                } else if unanswered > if is_primary { PRIMARY_HANGS_AFTER } else { STANDBY_HANGS_AFTER } {
                    eprintln!("FATAL:  the postmaster has not answered for {unanswered:.1?}, and is killed");
                    // If even that does not end it, the pulse has stopped.
                    return process::kill(postmaster);
                }
            }
            std::thread::sleep(PULSE_EVERY);
        }
    });
}

/// The state of a process, and the CPU time that it has used. They follow its name, which is in brackets.
fn look_at(pid: u32) -> Option<(char, Duration)> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let fields = stat.rsplit_once(") ")?.1;
    let ticks: Option<u32> = fields.split(' ').skip(11).take(2).map(|it| it.parse::<u32>().ok()).sum();
    Some((fields.chars().next()?, TICK * ticks?))
}
