//! Refuses a `CREATE OR REPLACE` of a table or a sequence that exists.
//!
//! The server drops the old one before it makes the new one. If it then fails, as on a full disk, a statement that has ended in
//! an error has destroyed rows. Appliers still run such a statement, since an earlier release may have logged it.

use std::io::ErrorKind;
use std::path::Path;

use crate::client_error::{self, ClientError};

/// `names` are those that the server has offered with the statement. The first is that of the new table.
pub fn check(names: &[Vec<&[u8]>]) -> Result<(), ClientError> {
    let table = names.first().and_then(|first| <[&[u8]; 2]>::try_from(&first[..]).ok());
    if table.is_some_and(is_free) {
        return Ok(());
    }
    Err(ClientError::new(
        client_error::NOT_SUPPORTED,
        "CREATE OR REPLACE could lose the table or sequence that has this name; DROP it and CREATE it, or make a new one and \
         swap the two with RENAME TABLE",
    ))
}

/// Whether surely nothing has this name. The server's working directory is its data directory.
fn is_free(table: [&[u8]; 2]) -> bool {
    let file = wsrep::file_name(table) + ".frm";
    // The question mark stands for a character of the real name.
    !file.contains('?')
        && Path::new(&file).symlink_metadata().is_err_and(|it| it.kind() == ErrorKind::NotFound)
}
