//! Refuses a database whose folder would take the place of a file in the data directory, or could not be copied.
//! No other statement makes a folder there.

use synod_mariadb_audit::objection_to_database;
use wsrep::Thread;

use crate::failure::Failure;

/// `names` are as the server has parsed them, so the spelling makes no difference.
pub fn check(thread: &Thread, names: &[&[u8]]) -> Result<(), Failure> {
    let objection = match names.first() {
        _ if !thread.is_creating_database() => None,
        Some(name) => objection_to_database(&String::from_utf8_lossy(name)),
        None => Some("Synod cannot find the database's name"),
    };
    objection.map_or(Ok(()), |why| Err(Failure::unrepeatable(&format!("{why}; choose another"))))
}
