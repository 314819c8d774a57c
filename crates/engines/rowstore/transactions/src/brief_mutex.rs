//! A lock for what every commit holds, and none for more than a few microseconds.
//!
//! An ordinary lock gives up spinning almost at once, and a thread that sleeps takes tens of microseconds to
//! wake. A commit waits for the sequencer while it holds the latches of hot rows, so one sleeper would put
//! other threads to sleep behind it, and they in turn others.

use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

/// A holder that takes longer than this has probably lost its core, and then spinning only wastes another.
const SPIN: Duration = Duration::from_micros(50);

#[derive(Default)]
pub(crate) struct BriefMutex<T>(Mutex<T>);

impl<T> BriefMutex<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.try_lock().unwrap_or_else(|| self.wait())
    }

    #[cold]
    fn wait(&self) -> MutexGuard<'_, T> {
        let began = Instant::now();
        while began.elapsed() < SPIN {
            std::hint::spin_loop();
            if let Some(guard) = self.0.try_lock() {
                return guard;
            }
        }
        self.0.lock()
    }
}
