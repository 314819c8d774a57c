//! A timer for pacing what is sent.
//!
//! Tokio's timers tick in milliseconds. Pacing by them would send bursts, and add half a millisecond to every
//! wait; a kernel timer is good to some tens of microseconds.

use std::io;
use std::os::fd::OwnedFd;
use std::time::Instant;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Times one wait at a time.
pub struct Timer {
    timer: AsyncFd<OwnedFd>,
    /// Setting a timer is costly on a virtual machine, so a wait that is taken up again does not repeat it.
    set_for: Option<Instant>,
}

impl Timer {
    /// Must be called inside a Tokio runtime.
    pub fn new() -> io::Result<Self> {
        let timer =
            timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: the descriptor is owned by the `AsyncFd`, and is never replaced or closed before it.
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Self { timer, set_for: None })
    }

    /// Returns once `deadline` has passed. Safe to cancel.
    pub async fn sleep_until(&mut self, deadline: Instant) -> io::Result<()> {
        // What wakes it may be the expiry of an earlier wait, which was cancelled.
        while let Some(left) = deadline.checked_duration_since(Instant::now()).filter(|left| !left.is_zero())
        {
            if self.set_for != Some(deadline) {
                let it_value = Timespec::try_from(left).map_err(io::Error::other)?;
                let setting = Itimerspec { it_value, it_interval: Timespec::default() };
                timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &setting)?;
                self.set_for = Some(deadline);
            }
            // Setting the timer again forgets this expiry, so it need not be read.
            self.timer.readable().await?.clear_ready();
            self.set_for = None;
        }
        Ok(())
    }
}
