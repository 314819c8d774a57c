//! Refuses a database whose folder would take the place of a file in the data directory. No other statement makes a folder there.

use synod_mariadb_audit::is_reserved_database;
use wsrep::Thread;

use crate::failure::Failure;

/// `names` are as the server has parsed them, so the spelling makes no difference.
pub fn check(thread: &Thread, names: &[&[u8]]) -> Result<(), Failure> {
    let is_reserved = |name: &&[u8]| is_reserved_database(&String::from_utf8_lossy(name));
    if thread.is_creating_database() && names.first().is_none_or(is_reserved) {
        return Err(Failure::unrepeatable(
            "a file of the server's or of a backup's has that name; choose another",
        ));
    }
    Ok(())
}
