//! Carries out plans inside a store transaction.
//!
//! Nothing here decides when a reply may be sent, or what a failure does to the transaction: that
//! is the session's work. All computing is done in [steps](crate::limits::work), so every loop over
//! rows gives way to other sessions as it goes.

mod find;
mod lock;
mod output;
mod write;

pub use find::read_rows;
pub use lock::{lock_rows, values_of};
pub use output::Output;
pub use write::{Counts, known_keys, write};

use synod_transactions::Error as StoreError;

use crate::Error;

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        match error {
            // An unknown outcome without an ID is that of another transaction, whose rows this one saw.
            // This one was never sequenced, so it is not committed.
            StoreError::NotPrimary | StoreError::Unknown(None) => Self::not_primary("it is safe to retry"),
            StoreError::Unknown(Some(id)) => Self::outcome_unknown(id),
            StoreError::Deadlock => Self::deadlock(),
            StoreError::Conflict => Self::conflict(),
            StoreError::LockTimeout => Self::lock_timeout(),
            StoreError::Overloaded => Self::overloaded(),
            StoreError::DiskFull => Self::disk_full(),
            StoreError::Disputed => Self::disputed(),
            StoreError::Fenced => Self::fenced(),
            StoreError::TooLarge => Self::transaction_too_large(),
            StoreError::TableChanged => Self::table_changed(),
            StoreError::NoSuchTable(name) => Self::no_such_table(name),
            StoreError::NoSuchDatabase(name) => Self::unknown_database(&name),
            StoreError::TableExists(name) => Self::table_exists(&name),
            StoreError::DatabaseExists(name) => Self::database_exists(&name),
            StoreError::BadSchema(why) => Self::unsupported(why),
            StoreError::KeyTooLong => Self::key_too_long(),
            StoreError::Closed => Self::recovering(),
            // Once a commit is sequenced, the session turns every failure into 1180 instead.
            StoreError::Fault(fault) => Self::store_failed(fault),
            other => Self::internal(other),
        }
    }
}

#[cfg(test)]
mod tests {
    use synod_transactions::Fault;

    use super::*;

    #[test]
    fn a_failed_disk_is_reported_as_nothing_done() {
        assert_eq!(Error::from(StoreError::Fault(Fault::Disk("input/output error".into()))).code, 1040);
    }
}
