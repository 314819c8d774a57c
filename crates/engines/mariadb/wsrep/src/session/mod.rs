//! Keeps what a client is told true to what has happened.

pub(crate) mod answers;
pub(crate) mod batches;
pub(crate) mod cleared;
pub(crate) mod clock;
pub(crate) mod gtids;
pub(crate) mod interruptions;
pub(crate) mod locking_reads;
pub(crate) mod logins;
pub(crate) mod returning;
pub(crate) mod status;
pub(crate) mod switch;
