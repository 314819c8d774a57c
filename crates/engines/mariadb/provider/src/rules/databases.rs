//! Refuses a database whose folder would take the place of a file in the data directory, or could not be copied.
//! No other statement makes a folder there.

use synod_mariadb_audit::objection_to_database;
use wsrep::Thread;

use crate::client_error::ClientError;

/// `names` are as the server has parsed them, so the spelling makes no difference.
pub fn check(thread: &Thread, names: &[&[u8]]) -> Result<(), ClientError> {
    if thread.is_creating_database() || thread.is_altering_database() {
        thread.with_query(|text| check_length(text, &thread.dialect()[1]))?;
    }
    let objection = match names.first() {
        _ if !thread.is_creating_database() => None,
        Some(name) => objection_to_database(&String::from_utf8_lossy(name)),
        None => Some("Synod cannot find the database's name"),
    };
    objection.map_or(Ok(()), |why| Err(ClientError::unrepeatable(&format!("{why}; choose another"))))
}

/// The server limits a comment to this many characters, and then copies it into room for this many bytes of UTF-8.
fn check_length(statement: &[u8], character_set: &str) -> Result<(), ClientError> {
    const ROOM: usize = 1024;
    // In `swe7`, some bytes below 128 are other letters.
    let is_ascii = statement.is_ascii() && character_set != "swe7";
    let growth = if character_set.starts_with("utf8") { 1 } else { 3 };
    if !is_ascii && statement.len() * growth > ROOM {
        return Err(ClientError::unrepeatable(
            "a database's comment of over 1,024 bytes crashes the server; shorten it",
        ));
    }
    Ok(())
}
