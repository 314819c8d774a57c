//! Gives a logged statement the exact time at which it began, and its time zone.

use super::cursor::Cursor;
use super::{CHECKSUM_BYTES, FORMAT_DESCRIPTION, HEADER_BYTES, QUERY};

/// Where an event has its length.
const LENGTH: std::ops::Range<usize> = 9..13;
/// Where a statement's event has the length of its session settings, which follow.
const SETTINGS_LENGTH: std::ops::Range<usize> = HEADER_BYTES + 11..HEADER_BYTES + 13;
/// The settings that hold the microseconds, in three bytes, and the time zone's name, after its length.
const MICROSECONDS: u8 = 128;
const TIME_ZONE: u8 = 5;

/// The same events, with `microseconds` and `zone` added to each statement's time. The server logs those only for a
/// statement that has used them, and it logs a schema change before it has run. `NOW(6)` and the meaning of a
/// `TIMESTAMP` would then differ between members.
pub fn with_clock(mut events: &[u8], microseconds: u32, zone: &[u8]) -> Option<Vec<u8>> {
    let [low, middle, high, _] = microseconds.to_le_bytes();
    let added = [&[MICROSECONDS, low, middle, high, TIME_ZONE, zone.len().try_into().ok()?], zone].concat();
    let (mut exact, mut has_checksums) = (Vec::new(), false);
    while !events.is_empty() {
        let length = Cursor(events.get(LENGTH)?).little(4)? as usize;
        let mut event = events.split_off(..length.max(HEADER_BYTES))?.to_vec();
        match event[4] {
            FORMAT_DESCRIPTION => has_checksums = *event.iter().nth_back(CHECKSUM_BYTES)? != 0,
            QUERY => {
                let settings = Cursor(event.get(SETTINGS_LENGTH)?).little(2)? as usize + added.len();
                event.splice(SETTINGS_LENGTH.end..SETTINGS_LENGTH.end, added.iter().copied());
                event[SETTINGS_LENGTH].copy_from_slice(&u16::try_from(settings).ok()?.to_le_bytes());
                event[LENGTH].copy_from_slice(&((length + added.len()) as u32).to_le_bytes());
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
