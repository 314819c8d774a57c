//! Gives a logged statement the exact time at which it began.

use super::cursor::Cursor;
use super::{CHECKSUM_BYTES, FORMAT_DESCRIPTION, HEADER_BYTES, QUERY};

/// Where an event has its length.
const LENGTH: std::ops::Range<usize> = 9..13;
/// Where a statement's event has the length of its session settings, which follow.
const SETTINGS_LENGTH: std::ops::Range<usize> = HEADER_BYTES + 11..HEADER_BYTES + 13;
/// The setting that holds the microseconds, in three bytes.
const MICROSECONDS: u8 = 128;

/// The same events, with `microseconds` added to each statement's time. The server logs those only for a statement
/// that has used them, and it logs a schema change before it has run. `NOW(6)` would then differ between members.
pub fn with_microseconds(mut events: &[u8], microseconds: u32) -> Option<Vec<u8>> {
    let (mut exact, mut has_checksums) = (Vec::new(), false);
    while !events.is_empty() {
        let length = Cursor(events.get(LENGTH)?).little(4)? as usize;
        let mut event = events.split_off(..length.max(HEADER_BYTES))?.to_vec();
        match event[4] {
            FORMAT_DESCRIPTION => has_checksums = *event.iter().nth_back(CHECKSUM_BYTES)? != 0,
            QUERY => {
                let settings = Cursor(event.get(SETTINGS_LENGTH)?).little(2)? as u16;
                let [low, middle, high, _] = microseconds.to_le_bytes();
                event.splice(SETTINGS_LENGTH.end..SETTINGS_LENGTH.end, [MICROSECONDS, low, middle, high]);
                event[SETTINGS_LENGTH].copy_from_slice(&settings.checked_add(4)?.to_le_bytes());
                event[LENGTH].copy_from_slice(&(length as u32 + 4).to_le_bytes());
                if has_checksums {
                    let (body, checksum) = event.split_last_chunk_mut()?;
                    *checksum = crc32fast::hash(body).to_le_bytes();
                }
            }
            _ => {}
        }
        exact.append(&mut event);
    }
    Some(exact)
}
