//! Temporary switches, so that both sides of two trade-offs can be measured with one binary.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// `SYNOD_TRIAL_DEPTH`: batches in flight; 1 is batching without pipelining.
pub static DEPTH: LazyLock<Option<usize>> =
    LazyLock::new(|| std::env::var("SYNOD_TRIAL_DEPTH").ok()?.parse().ok());

/// `SYNOD_TRIAL_SINGLE`: one consensus round for each transaction, one after the other.
pub static SINGLE: LazyLock<bool> = LazyLock::new(|| std::env::var_os("SYNOD_TRIAL_SINGLE").is_some());

/// `SYNOD_TRIAL_LEASE_READS`: a primary that a majority confirmed lately trusts its clock instead of
/// asking again. This can give stale reads.
pub static LEASE_READS: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("SYNOD_TRIAL_LEASE_READS").is_some());

/// Half of the default lease; followers stay loyal for three quarters.
pub const TRUST: Duration = Duration::from_millis(500);

/// When the last round that confirmed this store as primary began.
pub static CONFIRMED_AT: Mutex<Option<Instant>> = Mutex::new(None);
