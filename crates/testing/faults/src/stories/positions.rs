//! A reader that holds the position which the protocol reports against the one in the row, whatever else is going on.
//!
//! It reads the packets itself, so that the check does not depend on what a client library makes of them. If the engine
//! reports no position in the protocol, only the one in the row is checked.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use synod_cluster::{Member, Position};

use super::stage::Stage;
use crate::dialect::mysql::{read_packet, send_query};
use crate::workload::session::{Extras, Failure};

const CLAIM: &str = "each read reports its position, never a lower";
const OK: u8 = 0;
const END_OF_ROWS: u8 = 0xfe;
const ERROR: u8 = 0xff;
const VARIABLE: &[u8] = b"synod_position";

/// Reads from one member until `stopped`, and logs in again whenever it has to.
pub fn watch(stage: &Stage, member: Member, stopped: &AtomicBool) {
    let mut highest = 0;
    while !stopped.load(Relaxed) {
        sleep(Duration::from_millis(50));
        let _ = match stage.dialect().behaviour().tracks_positions {
            true => watch_one_session(stage, member, &mut highest, stopped),
            false => watch_without_tracking(stage, member, &mut highest, stopped).map_err(io::Error::other),
        };
    }
}

fn watch_without_tracking(
    stage: &Stage,
    member: Member,
    highest: &mut Position,
    stopped: &AtomicBool,
) -> Result<(), Failure> {
    let mut session = stage.session(Some(member), Extras::default())?;
    session.query(stage.dialect().read_local())?;
    while !stopped.load(Relaxed) {
        sleep(Duration::from_millis(20));
        let shown = session.number("SELECT synod_position()")?;
        stage.record.require(CLAIM, shown >= *highest, (member, *highest, shown));
        *highest = shown;
    }
    Ok(())
}

fn watch_one_session(
    stage: &Stage,
    member: Member,
    highest: &mut Position,
    stopped: &AtomicBool,
) -> io::Result<()> {
    let extras = Extras { tracks_positions: true, ..Extras::default() };
    let mut socket =
        stage.session(Some(member), extras).map_err(io::Error::other)?.into_pipe()?.into_socket();
    while !stopped.load(Relaxed) {
        sleep(Duration::from_millis(20));
        send_query(&mut socket, "SELECT synod_position(), COUNT(*) FROM marks")?;
        let (mut row, mut end) = (Vec::new(), read_packet(&mut socket)?);
        let has_rows = end.first() != Some(&OK);
        while has_rows && !matches!(end.first(), Some(&(END_OF_ROWS | ERROR))) {
            row = std::mem::replace(&mut end, read_packet(&mut socket)?);
        }
        if end.first() == Some(&ERROR) {
            break;
        }
        let (shown, tracked) = (leading_number(&row), tracked_position(&end));
        let held = shown == tracked && shown >= Some(*highest);
        stage.record.require(CLAIM, held, (member, *highest, row, end));
        *highest = shown.unwrap_or(*highest);
    }
    Ok(())
}

fn tracked_position(packet: &[u8]) -> Option<Position> {
    let at = packet.windows(VARIABLE.len()).position(|window| window == VARIABLE)?;
    leading_number(&packet[at + VARIABLE.len()..])
}

/// Digits, after one byte that counts them.
fn leading_number(bytes: &[u8]) -> Option<Position> {
    let (&length, rest) = bytes.split_first()?;
    str::from_utf8(rest.get(..length.into())?).ok()?.parse().ok()
}
