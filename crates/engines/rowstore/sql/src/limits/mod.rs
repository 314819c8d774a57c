//! What keeps one session from taking the store away from the others.
//!
//! - Each session has one [`Control`], through which it is *interrupted*: by `KILL`, by a deadline,
//!   or because its client has gone. A statement is cancelled by dropping it wherever it waits.
//! - All sessions share one budget of bytes. Whatever holds memory holds a [`Charge`] for it.
//! - All computing is done in [steps](work), which are metered. One that turns out to be long moves
//!   to a thread of its own, and one that panics costs only its session.
//!
//! A payment pays for this with a few uncontended locks and additions. It sets no timer and shares
//! no counter: a watchdog in [`Sessions`] looks for those who are overdue.

mod control;
mod memory;
mod sessions;
pub mod work;

use std::time::Duration;

pub use control::{ClientSocket, Control, Interrupt, ProcessListRow};
pub use memory::Charge;
pub use sessions::{Registration, Sessions};

/// The bounds that a store sets on its sessions.
#[derive(Clone, Debug)]
pub struct Limits {
    /// The longest that a statement may take.
    pub statement_timeout: Duration,
    /// The longest that a client may stay silent in an open transaction.
    pub idle_transaction_timeout: Duration,
    /// What all sessions together may hold, beyond a little each.
    pub memory_bytes: usize,
    /// How many cores long computations may keep busy between them.
    pub long_step_cores: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            statement_timeout: Duration::from_secs(300),
            idle_transaction_timeout: Duration::from_secs(60),
            memory_bytes: 1 << 30,
            long_step_cores: 1,
        }
    }
}
