//! Reads and writes the head of a rows event whose images have all of their table's columns.

use super::cursor::{Cursor, bit};
use super::{ENDS_STATEMENT, UPDATE_ROWS};

/// A flag of a rows event. Any but this and the end of a statement says that a check was off, and must stay with its
/// own statement.
const HAS_WHOLE_ROWS: u64 = 8;

fn images_of_a_row(kind: u8) -> usize {
    if kind == UPDATE_ROWS { 2 } else { 1 }
}

/// Passes over what lies between the table's ID and the images. Gives `None` if a check was off, or a column is missing.
pub(super) fn skip_head(kind: u8, columns: usize, body: &mut Cursor<'_>) -> Option<()> {
    if body.little(2)? & !(ENDS_STATEMENT | HAS_WHOLE_ROWS) != 0 || body.packed()? != columns {
        return None;
    }
    for _ in 0..images_of_a_row(kind) {
        body.take(columns.div_ceil(8)).filter(|present| (0..columns).all(|it| bit(present, it)))?;
    }
    Some(())
}

/// All of an event's body but its images.
pub(super) fn head(table_id: &[u8], flags: u64, kind: u8, columns: usize) -> Vec<u8> {
    let columns = columns as u16;
    let count = match u8::try_from(columns) {
        Ok(count @ ..251) => vec![count],
        _ => [&[252][..], &columns.to_le_bytes()].concat(),
    };
    let present: Vec<u8> =
        (0..columns).step_by(8).map(|done| 0xff >> (done + 8).saturating_sub(columns)).collect();
    [table_id, &(flags as u16).to_le_bytes(), &count, &present.repeat(images_of_a_row(kind))].concat()
}
