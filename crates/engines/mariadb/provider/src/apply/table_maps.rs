//! Holds the columns that a write set was written for against those that its tables have here.
//!
//! The server places values by their number. It refuses another type or size, and a table that it lacks. But it would drop a
//! value, put it in another column, or read it with another sign, character set or list of labels.

use std::cell::RefCell;
use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::MetadataExt;

use synod_mariadb_record::{LoggedColumn, TableMap};
use synod_mariadb_server::DefinedColumn;
use synod_types::Position;

use crate::catalog::Catalog;

/// An applier remembers no more maps than this.
const MAX_KNOWN: usize = 4096;

/// The maps that have fitted one version of the catalog.
#[derive(Default)]
struct Known {
    version: (Position, bool),
    files: HashMap<Vec<u8>, Definition>,
}

/// A table's file, and when it was last changed. That also shows a change which the log knows nothing of.
struct Definition {
    path: String,
    stamp: Option<(u64, i64, i64)>,
}

thread_local! {
    static KNOWN: RefCell<Known> = RefCell::default();
}

/// Describes the first table in `write_sets` that was defined otherwise on the primary. No schema change may lie between
/// the rows and them.
pub fn difference<'a>(catalog: Catalog, write_sets: impl Iterator<Item = &'a [u8]>) -> Option<String> {
    KNOWN.with_borrow_mut(|known| {
        let version = catalog.version();
        if known.version != version || known.files.len() > MAX_KNOWN {
            *known = Known { version, files: HashMap::new() };
        }
        let mut seen = Vec::new();
        for map in write_sets.flat_map(TableMap::all_in) {
            if seen.contains(&map.content()) {
                continue;
            }
            seen.push(map.content());
            if known.files.get(map.content()).is_some_and(|it| it.stamp == stamp_of(&it.path)) {
                continue;
            }
            let Some((names, logged)) = map.columns() else { continue };
            let path = wsrep::file_name(names.each_ref().map(String::as_bytes)) + ".frm";
            let (stamp, file) = (stamp_of(&path), fs::read(&path).unwrap_or_default());
            // The server reports a file that is missing, and the scrub one that is damaged.
            let Some(defined) = DefinedColumn::all_in(&file) else { continue };
            if let Some(difference) = compare(&defined, &logged) {
                return Some(format!("{} {difference}", names.join(".")));
            }
            known.files.insert(map.content().into(), Definition { path, stamp });
        }
        None
    })
}

fn stamp_of(path: &str) -> Option<(u64, i64, i64)> {
    fs::metadata(path).ok().map(|file| (file.ino(), file.ctime(), file.ctime_nsec()))
}

fn compare(defined: &[DefinedColumn], logged: &[LoggedColumn]) -> Option<String> {
    let defined = without_hashes(defined, |it| it.name);
    let logged = without_hashes(logged, |it| it.name.as_deref().unwrap_or_default().as_bytes());
    if defined.len() != logged.len() {
        return Some(format!("has {} columns here, and had {} on the primary", defined.len(), logged.len()));
    }
    defined.iter().zip(logged).find_map(|(here, there)| {
        let name = String::from_utf8_lossy(here.name);
        let logged_name = there.name.as_ref()?;
        let what = if name.to_lowercase() != logged_name.to_lowercase() {
            return Some(format!("has the column {name} here where the primary had {logged_name}"));
        } else if here.is_unsigned.is_some_and(|it| it != there.is_unsigned) {
            "sign"
        } else if here.collation.zip(there.collation).is_some_and(|(here, there)| here != there) {
            "collation"
        } else if here.labels.len() != there.labels.len()
            || !here.labels.iter().zip(&there.labels).all(is_same_label)
        {
            "list of values"
        } else {
            return None;
        };
        Some(format!("has another {what} for the column {name} here than on the primary"))
    })
}

/// The server keeps each long unique key in a hidden column after all others, which every member computes by itself.
fn without_hashes<T>(columns: &[T], name: impl Fn(&T) -> &[u8]) -> &[T] {
    let hashes = columns.iter().rev().take_while(|it| name(it).starts_with(b"DB_ROW_HASH_")).count();
    &columns[..columns.len() - hashes]
}

fn is_same_label((defined, logged): (&&[u8], &&[u8])) -> bool {
    let in_hexadecimal = || String::from_iter(logged.iter().map(|byte| format!("{byte:02x}")));
    defined == logged || defined.eq_ignore_ascii_case(in_hexadecimal().as_bytes())
}
