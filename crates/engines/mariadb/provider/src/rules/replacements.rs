//! Refuses a `CREATE OR REPLACE` of a table or a sequence that exists.
//!
//! The server drops the old one before it makes the new one. If it then fails, as on a full disk, a statement that has ended in
//! an error has destroyed rows. Appliers still run such a statement, since an earlier release may have logged it.

use std::io::ErrorKind;
use std::path::Path;

use synod_mariadb_server::tokens;
use wsrep::Thread;

use crate::client_error::{self, ClientError};
use crate::rules::expressions::is_listed;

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

/// The server drops a temporary table before it finds that the engine of its replacement is refused.
pub fn check_temporary(thread: &Thread) -> Result<(), ClientError> {
    let names_other_engine = |text: &[u8]| {
        let mut words = tokens(text).take_while(|it| !is_listed("; select", it)).filter(|it| it != b"=");
        let is_other = |name: &[u8]| {
            let name = Vec::from_iter(name.iter().copied().filter(|it| !b"`'\"".contains(it)));
            is_listed("aria csv heap memory merge mrg_myisam myisam", &name)
        };
        ["create", "or", "replace", "temporary"]
            .iter()
            .all(|it| words.next().is_some_and(|word| is_listed(it, word)))
            && Vec::from_iter(words).windows(2).any(|it| is_listed("engine", it[0]) && is_other(it[1]))
    };
    if thread.is_replicated() && thread.with_query(names_other_engine) {
        return Err(ClientError::new(crate::client_error::NOT_SUPPORTED, wsrep::ONLY_INNODB));
    }
    Ok(())
}
