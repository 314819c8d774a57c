//! Finishes what the server's recovery leaves undone of a table's renaming.
//!
//! A table's triggers are in its `.TRG` file, and each trigger has a `.TRN` file that names the table. The server moves the first
//! and then rewrites the others. Its recovery looks only at the first.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use crate::definitions;

/// Gives a line for each trigger: the path of its `.TRN` without the extension, a tab, and its table's name in hexadecimal.
/// The server reads these from the `.TRG` files.
pub(crate) const LIST: &str = "SELECT CONCAT(CAST(CONVERT(trigger_schema USING filename) AS BINARY), '/', \
    CAST(CONVERT(trigger_name USING filename) AS BINARY)), HEX(event_object_table) FROM information_schema.triggers";

/// Whether the data directory `dir` has any trigger.
pub(crate) fn exist(dir: &Path) -> io::Result<bool> {
    Ok(definitions::find(dir, |name| name.ends_with(b".TRG"))?.iter().any(|path| path.is_file()))
}

/// Removes the files that the server was writing when it stopped. They would keep their database from being dropped.
pub(crate) fn remove_drafts(dir: &Path) -> io::Result<()> {
    let is_draft = |name: &[u8]| [b".TRN~", b".TRG~", b".frm~"].iter().any(|end| name.ends_with(*end));
    definitions::find(dir, is_draft)?.iter().try_for_each(fs::remove_file)
}

/// Durably makes each `.TRN` in `dir` agree with `list`, which [`LIST`] has given.
pub(crate) fn mend(dir: &Path, list: &str) -> io::Result<()> {
    for (trigger, table) in list.lines().filter_map(|line| line.split_once('\t')) {
        let (path, text) = (dir.join(format!("{trigger}.TRN")), file_for(table));
        if fs::read(&path).is_ok_and(|found| found == text) {
            continue;
        }
        let draft = path.with_extension("TRN~");
        let mut file = File::create(&draft)?;
        file.write_all(&text)?;
        file.sync_all()?;
        fs::rename(&draft, &path)?;
        File::open(path.parent().expect("it lies in a database"))?.sync_all()?;
    }
    Ok(())
}

fn file_for(table: &str) -> Vec<u8> {
    let mut text = b"TYPE=TRIGGERNAME\ntrigger_table=".to_vec();
    for byte in
        (0..table.len()).step_by(2).filter_map(|at| u8::from_str_radix(table.get(at..at + 2)?, 16).ok())
    {
        match byte {
            b'\\' | b'\'' => text.extend([b'\\', byte]),
            b'\n' => text.extend(b"\\n"),
            26 => text.extend(b"\\z"),
            _ => text.push(byte),
        }
    }
    text.push(b'\n');
    text
}
