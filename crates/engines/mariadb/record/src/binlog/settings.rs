//! Reads and changes the session's settings that are logged with a statement.

use super::cursor::Cursor;
use super::{CHECKSUM_BYTES, FORMAT_DESCRIPTION, HEADER_BYTES, QUERY};

/// Where an event has its length.
const LENGTH: std::ops::Range<usize> = 9..13;
/// Where a statement's event has the length of its session settings, which follow.
const SETTINGS_LENGTH: std::ops::Range<usize> = HEADER_BYTES + 11..HEADER_BYTES + 13;
/// The settings that hold the microseconds, in three bytes, and the time zone's name, after its length.
const MICROSECONDS: u8 = 128;
const TIME_ZONE: u8 = 5;
/// The first setting that the server writes, which has four bytes, and one of its bits.
const OPTIONS: u8 = 0;
const NO_FOREIGN_KEY_CHECKS: u32 = 1 << 26;
/// The others that it writes before the time zone.
const SQL_MODE: u8 = 1;
const AUTO_INCREMENT: u8 = 3;
const CHARACTER_SETS: u8 = 4;
const CATALOG: u8 = 6;
/// Those that follow the time zone, up to the sender's account.
const LOCALE: u8 = 7;
const DATABASE_COLLATION: u8 = 8;
const UPDATED_TABLES: u8 = 9;
const SENDER: u8 = 11;

/// The length of the first of these settings, if it is one that comes before the sender.
fn first_length(settings: &[u8]) -> Option<usize> {
    match *settings {
        [LOCALE | DATABASE_COLLATION, ..] => Some(3),
        [MICROSECONDS, ..] => Some(4),
        [OPTIONS | AUTO_INCREMENT, ..] => Some(5),
        [CHARACTER_SETS, ..] => Some(7),
        [SQL_MODE | UPDATED_TABLES, ..] => Some(9),
        [CATALOG | TIME_ZONE, length, ..] => Some(2 + usize::from(length)),
        _ => None,
    }
}

/// What follows `code` among the settings of the last statement.
fn find_setting(events: &[u8], code: u8) -> Option<Cursor<'_>> {
    let body = super::events(events).flatten().filter(|event| event.kind == QUERY).last()?.body;
    let mut settings = Cursor(body.get(SETTINGS_LENGTH.start - HEADER_BYTES..)?).counted(2)?;
    while *settings.first()? != code {
        settings = settings.get(first_length(settings)?..)?;
    }
    Some(Cursor(&settings[1..]))
}

/// Whether the last statement is logged with the account that has sent it.
pub fn has_sender(events: &[u8]) -> bool {
    find_setting(events, SENDER).is_some()
}

/// The server's numbers for the last statement's `character_set_client`, `collation_connection` and `collation_server`.
pub fn collations(events: &[u8]) -> Option<[u32; 3]> {
    let mut numbers = find_setting(events, CHARACTER_SETS)?;
    Some([numbers.little(2)?, numbers.little(2)?, numbers.little(2)?].map(|it| it as u32))
}

/// The same events, with `microseconds` and `zone` added to each statement's time. The server logs those only for a
/// statement that has used them, and it logs a schema change before it has run. `NOW(6)` and the meaning of a
/// `TIMESTAMP` would then differ between members.
pub fn with_clock(events: &[u8], microseconds: u32, zone: &[u8]) -> Option<Vec<u8>> {
    let [low, middle, high, _] = microseconds.to_le_bytes();
    let added = [&[MICROSECONDS, low, middle, high, TIME_ZONE, zone.len().try_into().ok()?], zone].concat();
    change_settings(events, |settings| Some([&added, settings].concat()))
}

/// Has the `body` of a statement's event from [`with_clock`] name UTC in place of `SYSTEM`. They are the same on a member, but
/// not on a binlog reader's machine.
///
/// The server names the zone once more if the request has used it before, as a procedure may have, and a reader takes the last.
pub fn spell_out_zone(body: &mut [u8]) -> Option<()> {
    let length = Cursor(body.get(SETTINGS_LENGTH.start - HEADER_BYTES..)?).little(2)? as usize;
    let mut settings = body.get_mut(SETTINGS_LENGTH.end - HEADER_BYTES..)?.get_mut(..length)?;
    loop {
        let Some(bytes) = first_length(settings) else { return Some(()) };
        if let [TIME_ZONE, _, zone @ ..] = settings.split_off_mut(..bytes)?
            && zone == b"SYSTEM"
        {
            zone.copy_from_slice(b"+00:00");
        }
    }
}

/// The same events, as from a session that has turned `foreign_key_checks` off.
pub fn without_foreign_key_checks(events: &[u8]) -> Option<Vec<u8>> {
    change_settings(events, |settings| {
        let clock_bytes = match settings {
            [MICROSECONDS, _, _, _, TIME_ZONE, zone_bytes, ..] => 6 + usize::from(*zone_bytes),
            _ => 0,
        };
        let (clock, [OPTIONS, rest @ ..]) = settings.split_at_checked(clock_bytes)? else { return None };
        let (options, rest) = rest.split_first_chunk()?;
        let options = u32::from_le_bytes(*options) | NO_FOREIGN_KEY_CHECKS;
        Some([clock, &[OPTIONS], &options.to_le_bytes(), rest].concat())
    })
}

/// The same events, with another text for their last statement.
pub fn with_text(events: &[u8], text: &[u8]) -> Option<Vec<u8>> {
    let mut old = super::statements(events).into_iter();
    let changed = change_statements(events, |event| {
        let start = event.len().checked_sub(old.next()?.1.len())?;
        if old.len() == 0 {
            event.splice(start.., text.iter().copied());
        }
        Some(())
    })?;
    super::statements(&changed).pop().is_some_and(|(_, it)| it == text).then_some(changed)
}

fn change_settings(events: &[u8], change: impl Fn(&[u8]) -> Option<Vec<u8>>) -> Option<Vec<u8>> {
    change_statements(events, |event| {
        let start = SETTINGS_LENGTH.end;
        let place = start..start + Cursor(event.get(SETTINGS_LENGTH)?).little(2)? as usize;
        let settings = change(event.get(place.clone())?)?;
        event[SETTINGS_LENGTH].copy_from_slice(&u16::try_from(settings.len()).ok()?.to_le_bytes());
        event.splice(place, settings);
        Some(())
    })
}

/// Gives `change` each statement's event without its checksum.
fn change_statements(
    mut events: &[u8],
    mut change: impl FnMut(&mut Vec<u8>) -> Option<()>,
) -> Option<Vec<u8>> {
    let (mut changed, mut has_checksums) = (Vec::new(), false);
    while !events.is_empty() {
        let length = Cursor(events.get(LENGTH)?).little(4)? as usize;
        let mut event = events.split_off(..length.max(HEADER_BYTES))?.to_vec();
        match event[4] {
            FORMAT_DESCRIPTION => has_checksums = *event.iter().nth_back(CHECKSUM_BYTES)? != 0,
            QUERY => {
                let trailer = if has_checksums { CHECKSUM_BYTES } else { 0 };
                event.truncate(event.len() - trailer);
                change(&mut event)?;
                let length = (event.len() + trailer) as u32;
                event.get_mut(LENGTH)?.copy_from_slice(&length.to_le_bytes());
                if has_checksums {
                    event.extend(crc32fast::hash(&event).to_le_bytes());
                }
            }
            _ => {}
        }
        changed.append(&mut event);
    }
    Some(changed)
}
