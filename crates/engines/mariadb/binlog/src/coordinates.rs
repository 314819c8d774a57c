//! How GTIDs, file names and offsets stand for places in the log.
//!
//! ```text
//! GTID    1590861807-1000000022-40003                  the cluster, the epoch, the position
//! file    synod-00c0ffee00c0ffee.990000220000000002    the cluster, 99, the epoch, (position - 1) / 20,000
//! offset  300000 to 400000                             the transaction's slot in that file
//! ```
//!
//! No file exists, and an offset counts no bytes before its transaction. It could not, since the bytes before may
//! have been trimmed. Each transaction has a slot of the same size instead, and readers accept the holes.
//! Both forms name the epoch, so neither can be mistaken for a transaction that took the same position after a forced
//! recovery.
//!
//! Names rise with the log, both as text and by their numbers, and [`layout`](crate::layout) keeps each event's offset
//! inside its slot. Only a replica's own count runs over a slot. While a replica reads such a transaction, the file's
//! name ends in a mark, such as `-40003`. It orders files by the digits after the dot, and so takes that for the same file.
//!
//! Readers may have saved a *former* name, which has no 99 and no leading zeros, and stands for 40,000 positions.
//!
//! A transaction that rulings [cover](crate::voids) ends short of its slot's end, by ten for each that the stream knew.

use synod_client::Outline;
use synod_types::{ClusterId, Epoch, Position, Rulings};

use crate::error::Stranded;

/// The size of a slot.
pub const SLOT_BYTES: u64 = 100_000;
/// This keeps offsets below 2^31, since some readers hold them in a signed integer.
const SLOTS_PER_FILE: u64 = 20_000;
const SLOTS_PER_FORMER_FILE: u64 = 40_000;

/// How far a transaction ends short of its slot's end for each ruling. It keeps the last digit.
pub const RULING_BYTES: u64 = 10;

/// A file's number is its epoch, followed by this many decimal places for its index, so it rises with the log.
const INDEXES: u64 = 10_000_000_000;
/// The number has room for this many epochs. Higher digits, which only a forced recovery brings, go before the dot.
const EPOCHS: u64 = 1_000_000;
/// Numbers count from here. So they all have 18 digits, fit a signed integer, and sort above nearly all former ones as text.
const FIRST_NUMBER: u64 = 99 * EPOCHS * INDEXES;

/// The server ID of events that belong to no transaction. Those of the others lie above it, so that no replica with an ordinary ID
/// skips them as its own.
pub const SERVER_ID: u32 = 1_000_000_000;
/// A prime, so that the round epochs of forced recoveries get different IDs.
const SERVER_IDS: u64 = 999_999_937;
/// The same for the IDs of positions that a ruling [covers](crate::voids). Each count of rulings has so many, above the others.
const COVERED_IDS: u64 = 1_000_003;

/// The place in the stream just after one transaction. The default is the beginning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Point {
    pub epoch: Epoch,
    pub position: Position,
}

impl Point {
    /// The point after `position` in the log that `outline` describes.
    pub fn at(position: Position, outline: &Outline) -> Result<Self, Stranded> {
        match outline.epoch_at(position) {
            Some(epoch) => Ok(Self { epoch, position }),
            None if position > outline.head => Err(Stranded::Ahead { wanted: position, head: outline.head }),
            None => {
                let known = outline.epochs.first().map_or(outline.head, |start| start.after).next();
                Err(Stranded::Trimmed { wanted: position, first: known.max(outline.trimmed.next()) })
            }
        }
    }

    /// Its server ID, for a reader that is served by so many of the rulings that cover it.
    pub fn server_id(self, honoured: usize) -> u32 {
        match honoured.min(Rulings::MAX_RECORDS) as u64 {
            0 => SERVER_ID + (self.epoch.0 % SERVER_IDS) as u32,
            count => 2 * SERVER_ID + ((count - 1) * COVERED_IDS + self.epoch.0 % COVERED_IDS) as u32,
        }
    }

    pub fn file(self) -> File {
        File { epoch: self.epoch, index: self.position.previous().0 / SLOTS_PER_FILE, is_former: false }
    }

    /// The end of the transaction's slot.
    pub fn offset(self) -> u64 {
        self.file().offset_of(self)
    }
}

/// The transactions of one epoch among a fixed run of positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct File {
    epoch: Epoch,
    index: u64,
    pub is_former: bool,
}

impl File {
    fn slots(self) -> u64 {
        if self.is_former { SLOTS_PER_FORMER_FILE } else { SLOTS_PER_FILE }
    }

    pub fn holds(self, point: Point) -> bool {
        point.epoch == self.epoch && point.position.previous().0 / self.slots() == self.index
    }

    /// The end of the slot of a transaction that it holds.
    pub fn offset_of(self, point: Point) -> u64 {
        (point.position.0 - self.index * self.slots() + 1) * SLOT_BYTES
    }
}

/// The last point of each file that the log has some of, and of the newest file in any case.
pub fn file_ends(outline: &Outline) -> Vec<Point> {
    let first = outline.trimmed.next().min(outline.head);
    let ends = outline.spans().filter(|(_, span)| *span.end() >= first).flat_map(|(epoch, span)| {
        let index = |position| Point { epoch, position }.file().index;
        let end = *span.end();
        (index(first.max(*span.start()))..=index(end))
            .map(move |index| Point { epoch, position: end.min(Position((index + 1) * SLOTS_PER_FILE)) })
    });
    ends.chain((outline.head == Position(0)).then(Point::default)).collect()
}

/// A `SELECT` of `columns`, each an expression and its name. They can use the `gtid`, the `server` ID, the `file` and the
/// `place` in it of the session's position on the primary. That may lie beyond the outline's head, in its last epoch.
pub fn select_by_position(names: Names, outline: &Outline, columns: &[(&str, &str)]) -> String {
    // A session's position is in its primary's epoch, or is the last before that.
    let latest = outline.epochs.last().map(|start| (start.epoch, start.after));
    let earlier = Vec::from_iter(outline.spans().map(|(epoch, span)| (epoch, span.start().previous())));
    let epochs = Vec::from_iter(latest.into_iter().chain(earlier.into_iter().rev().take(2)));
    let by_epoch = |value: &dyn Fn(Point) -> String| {
        let case = |&(epoch, after)| {
            format!("WHEN p > {after} THEN {} ", value(Point { epoch, ..Point::default() }))
        };
        format!(
            "CASE WHEN p = 0 THEN {} {}END",
            value(Point::default()),
            String::from_iter(epochs.iter().map(case))
        )
    };
    let index = format!("((GREATEST(p, 1) - 1) DIV {SLOTS_PER_FILE})");
    let file = |first: Point| {
        let name = names.file(first.file());
        let (stem, number) = name.split_once('.').expect("a name has a number");
        format!("CONCAT('{stem}.', {number} + {index})")
    };
    let column = |&(value, name): &(&str, &str)| {
        let server = by_epoch(&|first| first.server_id(0).to_string());
        let value = match value {
            "gtid" => format!("IF(p = 0, '', CONCAT('{}-', {server}, '-', p))", names.domain()),
            "server" => server,
            "file" => by_epoch(&file),
            "place" => format!("(p - {index} * {SLOTS_PER_FILE} + 1) * {SLOT_BYTES}"),
            other => other.into(),
        };
        format!("{value} AS {name}")
    };
    // The limit has the function called once.
    let columns = Vec::from_iter(columns.iter().map(column)).join(", ");
    format!("SELECT {columns} FROM (SELECT synod_position() AS p LIMIT 1) AS synod")
}

/// Whether a replica's `offset` lies in its own transaction's slot. The last digit tells: 0 between transactions, and 2 between two
/// events inside their slot. Events that run over end in neither, and only the mark says whose they are.
pub fn is_resumable(offset: u64) -> bool {
    matches!(offset % 10, 0 | 2)
}

/// Where a stream begins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Start {
    /// The last transaction that the reader has all of.
    pub after: Point,
    /// The file that the reader takes itself to be in.
    pub file: File,
    /// The position that its name for that file is marked with.
    pub mark: Option<Position>,
    /// Its offset there, which may lie inside the next transaction.
    pub offset: u64,
    /// How many of the rulings that cover `after` it is known to have been served by.
    pub honoured: usize,
    /// By how much the offset that it has named is short of `offset`, to show that.
    pub shortfall: u64,
}

impl From<Point> for Start {
    fn from(after: Point) -> Self {
        Self { after, file: after.file(), mark: None, offset: after.offset(), honoured: 0, shortfall: 0 }
    }
}

/// Spells and reads the coordinates of one cluster.
#[derive(Clone, Copy)]
pub struct Names(pub ClusterId);

impl Names {
    /// The GTID domain. It is never 0, which is every ordinary server's, and fits a signed integer.
    pub fn domain(self) -> u32 {
        1 + (self.0.0 % i32::MAX as u64) as u32
    }

    /// The GTID state at `point`, which is empty at the beginning.
    pub fn gtid(self, point: Point) -> String {
        match point.position {
            Position(0) => String::new(),
            position => format!("{}-{}-{position}", self.domain(), point.server_id(0)),
        }
    }

    pub fn file(self, File { epoch: Epoch(epoch), index, is_former }: File) -> String {
        // An underscore sorts above the dot, which a name without an era has in its place.
        let (separator, first) = if is_former { ('-', 0) } else { ('_', FIRST_NUMBER) };
        let era = if epoch < EPOCHS { String::new() } else { format!("{separator}{:010}", epoch / EPOCHS) };
        format!("synod-{}{era}.{:06}", self.0, first + epoch % EPOCHS * INDEXES + index)
    }

    pub fn marked_file(self, file: File, mark: Option<Position>) -> String {
        self.file(file) + &mark.map_or(String::new(), |position| format!("-{position}"))
    }

    /// The server ID and the position that a list of GTIDs has for this cluster.
    pub fn find_gtid(self, state: &str) -> Option<(u32, Position)> {
        state.split(',').find_map(|gtid| {
            let (server, position) =
                gtid.trim().strip_prefix(&format!("{}-", self.domain()))?.split_once('-')?;
            Some((server.parse().ok()?, Position(position.parse().ok()?)))
        })
    }

    /// Where a reader with these GTIDs goes on. Other domains are ignored, but one that has only others has come to
    /// the wrong cluster.
    pub fn start_by_gtid(self, state: &str, outline: &Outline) -> Result<Start, Stranded> {
        if state.trim().is_empty() {
            return Ok(Point::default().into());
        }
        let (server, position) = self.find_gtid(state).ok_or_else(|| Stranded::Foreign(state.into()))?;
        let after = Point::at(position, outline)?;
        let honoured = (0..=Rulings::MAX_RECORDS)
            .find(|&count| position == Position(0) || after.server_id(count) == server);
        Ok(Start { honoured: honoured.ok_or(Stranded::GivenUp(position))?, ..after.into() })
    }

    /// Where a reader at this file and offset goes on. No name means the very beginning, not the oldest that is kept.
    pub fn start_by_file(self, name: &str, offset: u64, outline: &Outline) -> Result<Start, Stranded> {
        if name.is_empty() {
            return Ok(Point::default().into());
        }
        let foreign = || Stranded::Foreign(format!("{name}:{offset}"));
        let (file, mark) = self.parse_file(name).ok_or_else(foreign)?;
        let before = Position(file.index * file.slots());
        let gap = offset.next_multiple_of(SLOT_BYTES) - offset;
        let is_short = offset > SLOT_BYTES
            && gap.is_multiple_of(RULING_BYTES)
            && gap / RULING_BYTES <= Rulings::MAX_RECORDS as u64;
        let shortfall = if is_short { gap } else { 0 };
        let (offset, honoured) = (offset + shortfall, (shortfall / RULING_BYTES) as usize);
        let (after, offset) = if offset < SLOT_BYTES {
            // An epoch's first file begins in the middle of its run of positions.
            let own = outline.spans().find(|(epoch, _)| *epoch == file.epoch);
            let after = own.map_or(before, |(_, span)| before.max(span.start().previous()));
            (after, (after.since(before) + 1) * SLOT_BYTES)
        } else if !is_resumable(offset) && (mark.is_some() || file.is_former) {
            (mark.ok_or(Stranded::Inside(offset))?.previous(), offset)
        } else if offset <= (file.slots() + 1) * SLOT_BYTES {
            // A mark counts for nothing here: a replica with parallel apply may keep an old one.
            (Position(before.0 + offset / SLOT_BYTES - 1), offset)
        } else {
            return Err(foreign());
        };
        let after = Point::at(after, outline)?;
        // A reader that compares names as text would take all that follows for the past.
        if file.is_former && name > self.file(after.file()).as_str() {
            return Err(Stranded::Renamed { file: self.file(after.file()), offset: after.offset() });
        }
        let is_after_own = file.holds(after) && offset == file.offset_of(after);
        let is_before_own = || {
            let next = Point::at(after.position.next(), outline);
            next.is_ok_and(|next| file.holds(next))
        };
        (is_after_own || is_before_own())
            .then_some(Start { after, file, mark, offset, honoured, shortfall })
            .ok_or(Stranded::GivenUp(after.position))
    }

    fn parse_file(self, name: &str) -> Option<(File, Option<Position>)> {
        let (stem, number) = name.strip_prefix(&format!("synod-{}", self.0))?.split_once('.')?;
        let era: u64 = if stem.is_empty() { 0 } else { stem.strip_prefix(['-', '_'])?.parse().ok()? };
        let (number, mark) = match number.split_once('-') {
            Some((number, mark)) => (number, Some(Position(mark.parse().ok()?))),
            None => (number, None),
        };
        let number: u64 = number.parse().ok()?;
        let epoch = Epoch(era.checked_mul(EPOCHS)?.checked_add(number / INDEXES % EPOCHS)?);
        let file = File { epoch, index: number % INDEXES, is_former: number < FIRST_NUMBER };
        (self.marked_file(file, mark) == name).then_some((file, mark))
    }
}

#[cfg(test)]
mod tests {
    use synod_types::{EpochStart, Slot};

    use super::*;

    const NAMES: Names = Names(ClusterId(0x00c0_ffee_00c0_ffee));
    const FORCED: u64 = 31_000_000_000_012;

    fn outline(epochs: &[(u64, u64)], head: u64) -> Outline {
        let start = |&(epoch, after)| EpochStart {
            epoch: Epoch(epoch),
            slot: Slot(0),
            after: Position(after),
            primary: None,
            nonce: 0,
        };
        Outline { head: Position(head), trimmed: Position(0), epochs: epochs.iter().map(start).collect() }
    }

    /// Where a reader that stopped at `point` goes on, by GTID and by file.
    fn resumed(point: Point, names: Names, log: &Outline) -> [Result<Point, Stranded>; 2] {
        let by_file = names.start_by_file(&NAMES.file(point.file()), point.offset(), log);
        [names.start_by_gtid(&NAMES.gtid(point), log), by_file].map(|start| Ok(start?.after))
    }

    #[test]
    fn both_forms_lead_back_to_every_point_and_rise_with_the_log() {
        let widths = [(99, 9), (101, 10), (999, 11), (1001, 12), (999_999, 40_000), (1_000_001, 40_001)];
        let log = outline(&[&[(11, 0), (22, 7)][..], &widths, &[(FORCED, 80_003)]].concat(), 80_010);
        let (mut last, mut last_text) = ((String::new(), 0, 0), String::new());
        for position in 0..=log.head.0 {
            let point = Point::at(Position(position), &log).unwrap();
            assert_eq!(resumed(point, NAMES, &log), [Ok(point), Ok(point)]);
            let name = NAMES.file(point.file());
            let (stem, number) = name.split_once('.').unwrap();
            let place = (stem.to_string(), number.parse::<i64>().unwrap(), point.offset());
            assert!(place > last && place.2 < 1 << 31, "{place:?} follows {last:?}");
            assert!(name >= last_text, "{name} follows {last_text}");
            (last, last_text) = (place, name);
        }
    }

    #[test]
    fn each_listed_file_begins_where_the_one_before_ends() {
        let log = outline(&[(11, 0), (22, 7), (33, 40_000)], 80_010);
        let ends = file_ends(&log);
        let begins =
            |end: &Point| NAMES.start_by_file(&NAMES.file(end.file()), 4, &log).unwrap().after.position.0;
        assert_eq!(Vec::from_iter(ends.iter().map(begins)), [0, 7, 20_000, 40_000, 60_000, 80_000]);
        assert_eq!(
            Vec::from_iter(ends.iter().map(|end| end.position.0)),
            [7, 20_000, 40_000, 60_000, 80_000, 80_010]
        );
    }

    #[test]
    fn a_former_name_leads_to_its_point_unless_later_names_would_sort_below_it() {
        let log = outline(&[(11, 0), (22, 7), (991, 80_000), (FORCED, 80_003)], 80_010);
        let start = |end: &str, offset| {
            NAMES
                .start_by_file(&format!("synod-00c0ffee00c0ffee{end}"), offset, &log)
                .map(|it| it.after.position.0)
        };
        assert_eq!(start(".110000000000", 4), Ok(0));
        assert_eq!(start(".220000000000", 4_000_100_000), Ok(40_000));
        assert_eq!(start(".220000000001", 3_000_000_052), Ok(69_999));
        assert_eq!(start(".220000000001-40003", 900_001), Ok(40_002));
        assert_eq!(start("-0031000000.120000000002", 600_000), Ok(80_005));
        let file = "synod-00c0ffee00c0ffee.990009910000000004".into();
        assert_eq!(start(".9910000000002", 300_000), Err(Stranded::Renamed { file, offset: 300_000 }));
    }

    #[test]
    fn a_point_of_another_history_is_refused_in_both_forms() {
        let lost = |epoch, position| Point { epoch: Epoch(epoch), position: Position(position) };
        let given_up = |position| [(); 2].map(|()| Err(Stranded::GivenUp(Position(position))));
        // The survivor's own epoch 11 reaches further than that of the members which were given up.
        let forced = outline(&[(11, 0), (FORCED, 10)], 20);
        assert_eq!(resumed(lost(22, 9), NAMES, &forced), given_up(9));
        assert_eq!(resumed(lost(11, 11), NAMES, &forced), given_up(11));
        let ahead = || Err(Stranded::Ahead { wanted: Position(21), head: Position(20) });
        assert_eq!(resumed(lost(22, 21), NAMES, &forced), [ahead(), ahead()]);
        for found in resumed(lost(11, 5), Names(ClusterId(7)), &forced) {
            assert!(matches!(found, Err(Stranded::Foreign(_))), "{found:?}");
        }
    }
}
