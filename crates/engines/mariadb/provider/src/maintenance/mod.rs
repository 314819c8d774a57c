//! The work that goes on beside the commits, on threads of its own.

pub mod blockers;
pub mod holdups;
pub mod inspect;
pub mod scheduler;
pub mod sql_thread;
