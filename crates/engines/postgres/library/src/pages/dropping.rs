//! The server gives up the syncs of a database before it removes its files, and makes a checkpoint in between. So a power cut can
//! take pages whose notes that checkpoint seems to cover. A mark has the next start forget all notes of that database.

use std::cell::Cell;
use std::fs::{self, File};
use std::io;

use synod_postgres_shared::page_notes::mark_of_drop;

use super::{data, noting};

thread_local! {
    static DATABASE: Cell<Option<u32>> = const { Cell::new(None) };
}

pub fn begin(database: u32) -> io::Result<()> {
    match File::create(mark_of_drop(data(), &folder_of(database))) {
        // Rows that still follow an adopted server have no folder of notes.
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        created => created?,
    };
    noting::sync_folder();
    DATABASE.set(Some(database));
    Ok(())
}

/// Whether this process has marked the database of the file at `path`.
pub fn covers(path: &str) -> bool {
    DATABASE.get().is_some_and(|database| path.starts_with(&format!("{}/", folder_of(database))))
}

/// The drop is over, or has failed.
pub fn end() {
    if let Some(database) = DATABASE.take() {
        noting::sync_folder();
        // A mark that is left only has the next start take the pages as it finds them.
        let _ = fs::remove_file(mark_of_drop(data(), &folder_of(database)));
    }
}

fn folder_of(database: u32) -> String {
    format!("base/{database}")
}
