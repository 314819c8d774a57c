//! Deliberate bugs, which show that the system tests would notice the loss of a defence.

use std::time::{Duration, Instant};

use synod_postgres_shared::Lsn;

use crate::store;

#[cfg(all(feature = "planted", not(debug_assertions)))]
compile_error!("planted bugs cannot be part of a release build; use `--profile planted`");

/// Whether this build has the `planted` feature, and `SYNOD_PLANTED` names `bug`.
pub fn is_on(bug: &str) -> bool {
    cfg!(feature = "planted") && std::env::var_os("SYNOD_PLANTED").is_some_and(|name| name == bug)
}

/// What is left of the barrier in the bug `no-barrier`: the WAL is written after a second, chosen or not. With no wait at all
/// the server would reuse its buffers before the tap has read them, and no cluster would last until the test has begun.
pub fn wait_briefly(lsn: Lsn) {
    let began = Instant::now();
    store::memory().want(lsn);
    while store::memory().chosen() < lsn && began.elapsed() < Duration::from_secs(1) {
        std::thread::sleep(Duration::from_millis(1));
    }
}
