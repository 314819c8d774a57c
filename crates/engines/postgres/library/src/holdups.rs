//! Finds what keeps writes from getting as far as their commits. The store sees only those that are in the WAL.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use crate::ffi::server;
use crate::store;

/// The longest pause within a run of refused logins.
const PAUSE: Duration = Duration::from_secs(3);

/// What the tap has seen since the last commit.
#[derive(Default)]
pub struct Holdups {
    locked_since: Option<Instant>,
    /// The first and the last login of such a run.
    refused: Option<(Instant, Instant)>,
    refused_logins: u64,
}

impl Holdups {
    /// Looks again, and tells the store.
    pub fn look(&mut self) {
        let (memory, now) = (store::memory(), Instant::now());
        if memory.has_committed.swap(0, SeqCst) != 0 || server::is_in_recovery() {
            (self.locked_since, self.refused) = (None, None);
        }
        self.locked_since = server::has_waiting_writer().then(|| self.locked_since.unwrap_or(now));
        self.refused = self.refused.filter(|&(_, last)| now - last < PAUSE);
        if std::mem::replace(&mut self.refused_logins, memory.refused_logins.load(SeqCst))
            != self.refused_logins
        {
            self.refused = Some((self.refused.map_or(now, |(first, _)| first), now));
        }
        memory.locked_ms.store(self.locked_since.map_or(0, |since| (now - since).as_millis() as u64), SeqCst);
        memory
            .crowded_ms
            .store(self.refused.map_or(0, |(first, last)| (last - first).as_millis() as u64), SeqCst);
    }
}

/// A session has committed a write. Most calls only read, so that sessions do not contend for the flag.
pub fn note_commit() {
    if store::memory().has_committed.load(SeqCst) == 0 {
        store::memory().has_committed.store(1, SeqCst);
    }
}
