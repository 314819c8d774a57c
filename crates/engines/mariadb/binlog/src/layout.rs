//! Where each event of a transaction is said to end.
//!
//! The events of a transaction that fits its slot lie there with their true sizes. Those of a larger one are [squeezed](squeeze)
//! into it, since readers compare offsets with each other and with the binlog's end. Only a replica is told their true sizes,
//! because it adds up the bytes whatever it is told.

use synod_mariadb_record::Event;
use synod_types::Rulings;

use crate::coordinates::{RULING_BYTES, SLOT_BYTES, is_resumable};
use crate::events::{ANNOTATE_ROWS, TABLE_MAP, sent_size};

/// The GTID and the `BEGIN` are never squeezed, since Debezium resumes between them.
pub const OPENING_EVENTS: usize = 2;
/// The events that only introduce rows. It does no harm to get one twice.
const PREFACES: [u8; 2] = [ANNOTATE_ROWS, TABLE_MAP];
/// Squeezed events end before this place in their slot. The rest is for the last one, whose end shows the rulings.
const SQUEEZED_BYTES: u64 = SLOT_BYTES - RULING_BYTES * Rulings::MAX_RECORDS as u64 - 1;
/// Fewer events than this always get an offset each.
const CROWD: usize = 79_000;

/// The offset at which each event of a group ends, and whether they fit their slot. The last ends with the slot.
pub fn lay_out(slot_start: u64, group: &[Event<'_>]) -> (Vec<u64>, bool) {
    // Each event is preceded by a hole of less than ten bytes, which gives its end the right last digit.
    let fits = group.iter().map(|event| sent_size(event) + 9).sum::<u64>() < SLOT_BYTES;
    let (mut ends, mut end, slot_end) =
        (Vec::with_capacity(group.len()), slot_start, slot_start + SLOT_BYTES);
    for pair in group.windows(2) {
        end += sent_size(&pair[0]);
        // A replica adds the size of the last event itself, so beyond the slot that sum must not look resumable either.
        let has_room =
            end + 9 + if ends.len() + 2 == group.len() { sent_size(&pair[1]) } else { 0 } < slot_end;
        let suits = |end: u64| match has_room {
            true => end % 10 == 2,
            false => !is_resumable(end) && !is_resumable(end + sent_size(&pair[1])),
        };
        while !suits(end) {
            end += 1;
        }
        ends.push(end);
    }
    ends.push(slot_end);
    (ends, fits)
}

/// Whether a group has so many events besides its annotations that some would share an offset.
pub fn is_crowded(group: &[Event<'_>]) -> bool {
    group.iter().filter(|it| it.kind != ANNOTATE_ROWS).count() >= CROWD
}

/// Moves the `ends` of a group that does not fit into its slot. Each event ends beyond the one before, while there are offsets
/// for all. Otherwise the annotations go without, then the table maps, and at last neighbours with rows share an offset.
pub fn squeeze(ends: &mut [u64], group: &[Event<'_>]) {
    let last = group.len() - 1;
    let Some(inner) = group.get(OPENING_EVENTS..last) else { return };
    let first = ends[OPENING_EVENTS - 1];
    let room = ends[last] - SLOT_BYTES + SQUEEZED_BYTES - first;
    let count = |left_out: &[u8]| inner.iter().filter(|it| !left_out.contains(&it.kind)).count() as u64;
    let choices = [0, 1].map(|kinds| &PREFACES[..kinds]);
    let left_out = choices.into_iter().find(|it| count(it) < room).unwrap_or(&PREFACES);
    let (steps, mut step) = (count(left_out).max(1), 0);
    for (event, end) in inner.iter().zip(&mut ends[OPENING_EVENTS..]) {
        step += u64::from(!left_out.contains(&event.kind));
        *end = first + 1 + step * (room - 1) / steps;
    }
}

/// Whether a later event with rows shares the end of the one at `index`. That offset does not say which rows a reader has.
pub fn is_shared(ends: &[u64], group: &[Event<'_>], index: usize) -> bool {
    let mut sharing = group.iter().zip(ends).skip(index + 1).take_while(|(_, end)| **end == ends[index]);
    sharing.any(|(event, _)| !PREFACES.contains(&event.kind))
}
