//! Holds each row that an applier is about to update or delete against the before image in the log.
//!
//! So a difference between two members stops at the row's next change, instead of spreading or being overwritten.

use std::cell::RefCell;
use std::collections::{HashMap, HashSet};

use synod_mariadb_record::{BeforeImages, Malformed};
use synod_runtime::Fault;
use synod_types::Position;

use crate::catalog::Catalog;
use crate::process::Process;

/// The columns that are not generated, for the tables about which an applier has had to ask. A before image's other
/// values say nothing of the stored row: InnoDB has no virtual ones, and earlier builds computed stored ones afresh.
#[derive(Default)]
struct PlainColumns {
    /// The last schema change before they were read.
    last_change: Position,
    tables: HashMap<[String; 2], HashSet<String>>,
}

thread_local! {
    static COLUMNS: RefCell<PlainColumns> = RefCell::default();
    static DIFFERENCE: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// Runs `apply`, which applies the write sets in `events`, and says whether that worked. It does not if a row is not
/// as its before image says.
pub fn check(catalog: Catalog, process: &Process, events: &[u8], apply: impl FnOnce() -> bool) -> bool {
    DIFFERENCE.set(None);
    let mut images = BeforeImages::of(events);
    let mut is_expected = |row: &[u8]| {
        let difference = compare(catalog, process, &mut images, row)
            .unwrap_or_else(|Malformed| Some("a row here has other columns than its before image".into()));
        let is_same = difference.is_none();
        if !is_same {
            DIFFERENCE.set(difference);
        }
        is_same
    };
    let has_worked = wsrep::checking_rows(&mut is_expected, apply);
    if has_worked && let Ok(Some(image)) = images.next_image() {
        tracing::error!(
            "this is a bug in Synod: {} was changed without a look at its before image",
            image.row()
        );
    }
    has_worked
}

/// How a row differed in this thread's current or last [`check`], if one did.
pub fn difference() -> Option<String> {
    DIFFERENCE.with_borrow(Clone::clone)
}

/// Describes the first difference between `row` and the next of `images`.
fn compare(
    catalog: Catalog,
    process: &Process,
    images: &mut BeforeImages<'_>,
    row: &[u8],
) -> Result<Option<String>, Malformed> {
    let image = images.next_image()?.ok_or(Malformed)?;
    for difference in image.differences(row)? {
        let column = difference.column;
        if is_plain(catalog, process, image.table(), column) {
            let (row, stored, logged) = (image.row(), difference.stored, difference.logged);
            return Ok(Some(format!("{row} has {column} = {stored} here, and had {logged} on the primary")));
        }
    }
    Ok(None)
}

fn is_plain(catalog: Catalog, process: &Process, table: [&str; 2], column: &str) -> bool {
    let read = |table: &[String; 2]| {
        catalog.plain_columns(table.clone()).unwrap_or_else(|error| {
            process.fail(Fault::Disk(format!("cannot read a table's columns: {error}")))
        })
    };
    COLUMNS.with_borrow_mut(|known| {
        let last_change = catalog.last_change();
        if known.last_change != last_change {
            *known = PlainColumns { last_change, tables: HashMap::new() };
        }
        known.tables.entry(table.map(String::from)).or_insert_with_key(read).contains(column)
    })
}
