//! Writes the events for one step of a sequence, as the server would.

use super::{ENDS_STATEMENT, TABLE_ID_BYTES, TABLE_MAP, WRITE_ROWS};

/// An ID means something only within its statement. The server counts its own up from 1.
const TABLE_ID: [u8; TABLE_ID_BYTES] = [0, 0, 0, 0x7f, 0, 0];

const COLUMNS: [&str; 8] = [
    "next_not_cached_value",
    "minimum_value",
    "maximum_value",
    "start_value",
    "increment",
    "cache_size",
    "cycle_option",
    "cycle_count",
];
/// All are `BIGINT NOT NULL`, but for one `TINYINT`.
const TYPES: [u8; 8] = [8, 8, 8, 8, 8, 8, 1, 8];
const IMAGE_BYTES: usize = 1 + 7 * 8 + 1;

/// The optional field which says that `cache_size` and `cycle_option` are unsigned, and the number of that for names.
const SIGNEDNESS: [u8; 3] = [1, 1, 0b110];
const NAMES: u8 = 4;

/// The write set that gives a sequence this row, or `None` if it is not a sequence's row. `table` and `image` are as
/// [`Version::new`](super::Version::new) takes them, and `time` is in seconds since 1970.
pub fn sequence_step(table: &[u8], image: &[u8], time: u32) -> Option<Vec<u8>> {
    if image.len() != IMAGE_BYTES {
        return None;
    }
    let mut map = [&TABLE_ID[..], &[1, 0]].concat();
    for name in table.split_inclusive(|&byte| byte == 0) {
        map.push(u8::try_from(name.len() - 1).ok()?);
        map.extend(name);
    }
    map.push(TYPES.len() as u8);
    map.extend(TYPES);
    // The types have no parameters, and no column may be NULL.
    map.extend([0, 0]);
    map.extend(SIGNEDNESS);
    let names = COLUMNS.map(|name| [&[name.len() as u8], name.as_bytes()].concat()).concat();
    map.extend([NAMES, names.len() as u8]);
    map.extend(names);

    let flags = (ENDS_STATEMENT as u16).to_le_bytes();
    let rows = [&TABLE_ID[..], &flags, &[TYPES.len() as u8, 0xff], image].concat();
    Some([super::encode(time, TABLE_MAP, &map), super::encode(time, WRITE_ROWS, &rows)].concat())
}
