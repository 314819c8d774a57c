//! Turns transactions of the log into the events of a binlog stream.
//!
//! Each position becomes one event group with a GTID of its own, so sequence numbers have no gaps:
//!
//! ```text
//! a write set                        GTID, [BEGIN,] its table maps and rows, XID
//! a schema change                    GTID, its statement; sent once its result is known
//! a result, or a change that failed  GTID, [BEGIN,] XID
//! a record that an operator voided   GTID, [BEGIN,] XID
//! ```

use bytes::BufMut;
use synod_mariadb_record::{Event, Record, events, spell_out_zone, statements};
use synod_mariadb_server::Changes;
use synod_mysql_protocol::Outbox;
use synod_types::{Position, Timestamp, Txn, Voids};

use crate::coordinates::{File, Names, Point, RULING_BYTES, SERVER_ID, SLOT_BYTES, Start};
use crate::error::Stranded;
use crate::joining::join;
use crate::layout::{OPENING_EVENTS, is_crowded, is_shared, lay_out, squeeze};
use crate::statement::{
    creates_if_missing, creates_table_with_strictness, for_distrustful_replicas, with_columns_of,
    with_definer,
};
use crate::voids::covering;
use crate::way_back::{guarded, is_about_accounts};

const QUERY: u8 = 2;
const ROTATE: u8 = 4;
const FORMAT_DESCRIPTION: u8 = 15;
const XID: u8 = 16;
pub const TABLE_MAP: u8 = 19;
const HEARTBEAT: u8 = 27;
pub const ANNOTATE_ROWS: u8 = 160;
const GTID: u8 = 162;
const GTID_LIST: u8 = 163;

/// Event flags: it needs no default database; it is in no file; a reader may pass over it.
const SUPPRESS_USE: u16 = 0x08;
const ARTIFICIAL: u16 = 0x20;
const MAY_IGNORE: u16 = 0x80;

/// A GTID's flags for a transaction (transactional, may be applied in parallel), and for a statement (stands alone,
/// may be applied in parallel, DDL).
const OF_TRANSACTION: u8 = 4 | 8;
const OF_STATEMENT: u8 = STANDS_ALONE | 8 | DDL;
const DDL: u8 = 32;
const STANDS_ALONE: u8 = 1;
/// Tells a replica that its `UNTIL` condition is met.
const UNTIL_REACHED: u32 = 1 << 28;

const HEADER_BYTES: u8 = 19;
const CHECKSUM_BYTES: u64 = 4;
/// The offset of a file's first event.
const FILE_START: u64 = 4;
/// `mariadb-binlog` counts a heartbeat like any event, and `--raw` does not write it to its file.
const FILLER: Event<'_> = Event { time: 0, kind: HEARTBEAT, flags: ARTIFICIAL | MAY_IGNORE, body: &[] };
/// The largest event that fills a hole.
const FILLER_BYTES: u64 = 1 << 20;
/// Where a statement's event has the error that it must end in.
const ERROR_CODE: std::ops::Range<usize> = 9..11;

/// The body of a `BEGIN` statement's event. Two settings at their defaults make the event 50 bytes long, so that it needs
/// no hole before it: Debezium resumes at its end minus its size.
const BEGIN: &[u8] = b"\0\0\0\0\0\0\0\0\0\0\0\x08\0\0\0\0\0\0\x07\0\0\0BEGIN";

/// The start of the body of a statement's event that drops tables or views. Its two settings turn off the checks of foreign keys, and
/// make the text UTF-8.
const DROP: &[u8] = b"\0\0\0\0\0\0\0\0\0\0\0\x0c\0\0\0\0\0\x04\x04\x21\0\x21\0\x21\0\0DROP ";

/// The same for a statement that needs no settings.
const PLAIN: &[u8] = &[0; 14];

/// The sizes of the fixed part of each kind of event in MariaDB 10.11: kinds 1 to 32, and 160 to 171.
const COMMON_SIZES: [u8; 32] = [
    56, 13, 0, 8, 0, 18, 0, 4, 4, 4, 4, 18, 0, 0, 228, 0, 4, 26, 8, 0, 0, 0, 8, 8, 8, 2, 0, 0, 0, 10, 10, 10,
];
const OWN_SIZES: [u8; 12] = [0, 4, 19, 4, 0, 13, 8, 8, 8, 10, 10, 10];

/// What a reader has asked for, apart from where to start.
pub struct Options {
    /// Whether it is a server that a cut-over has closed.
    pub is_closed: bool,
    /// The primary's version, from which a reader infers the layout of events.
    pub version: String,
    /// Whether the very first event has a checksum. All others do.
    pub first_has_checksum: bool,
    /// Whether to send the text of the statement before its rows.
    pub annotates: bool,
    /// Whether to send `BEGIN` after a GTID, as MySQL does and MariaDB does not.
    pub spells_begin: bool,
    /// Whether the reader is a replica, which counts the bytes that it gets, and takes offsets only to move forward.
    pub counts_bytes: bool,
    /// Whether to mark the file's name during a large transaction, so that the reader can resume inside it.
    pub marks_files: bool,
    /// Whether the reader ends with the file that it has named, so that a former name must last as long as its file.
    pub keeps_file: bool,
    /// Whether the reader resumes by its offset, which must then show the rulings that it was served by.
    pub goes_by_offset: bool,
    /// The offset from which the reader counts the bytes that it gets, if it takes that count for its offset. The holes are
    /// then filled. `mariadb-binlog` compares its `--stop-position` with such a count, and does not tell the server of it.
    pub counts_from: Option<u64>,
}

pub struct Encoder {
    names: Names,
    options: Options,
    /// The last transaction that was sent whole.
    sent: Point,
    /// The server ID in its GTID.
    sent_id: u32,
    voids: Voids,
    /// Where the reader takes itself to be.
    file: File,
    mark: Option<Position>,
    offset: u64,
    /// By how much the reader's own offset is short of that, for the rulings that cover it.
    shortfall: u64,
    /// The reader's own count, if holes are filled for it.
    counted: Option<u64>,
    /// A schema change that waits for its result: its point, its commit time in seconds, its events, and whether it is provisional.
    change: Option<(Point, u32, Vec<u8>, bool)>,
}

impl Encoder {
    /// Begins a stream.
    pub fn new(names: Names, options: Options, start: Start, out: &mut Outbox) -> Self {
        let Start { after: sent, file, mark, offset, honoured, shortfall } = start;
        let (sent_id, voids) = (sent.server_id(honoured), Voids::new());
        let mut encoder = Self {
            names,
            options,
            sent,
            sent_id,
            voids,
            file,
            mark,
            offset,
            shortfall,
            counted: None,
            change: None,
        };
        let format_bytes = encoder.announce(encoder.options.first_has_checksum, out);
        let list_bytes = encoder.gtid_list(0, out);
        // `mariadb-binlog` counts the description of the format only at the start of a file.
        encoder.counted = encoder.options.counts_from.map(|from| match from {
            FILE_START => from + format_bytes + list_bytes,
            _ => from + list_bytes,
        });
        encoder
    }

    /// Fills a part of the hole before the first transaction, which may be gigabytes long. False if none is left.
    pub fn lead_in(&mut self, out: &mut Outbox) -> bool {
        self.fill(self.offset, 0, out)
    }

    /// Sets the rulings that bear on the next transactions.
    pub fn go_by(&mut self, voids: Voids) {
        self.voids = voids;
    }

    /// The last position that was sent whole.
    pub fn sent(&self) -> Position {
        self.sent.position
    }

    /// The last position that was given to [`add`](Self::add).
    pub fn taken(&self) -> Position {
        self.change.as_ref().map_or(self.sent, |(point, ..)| *point).position
    }

    /// Encodes the next transaction, unless it lies beyond `last`.
    pub fn add(&mut self, txn: Txn<'_>, last: Position, out: &mut Outbox) -> Result<(), Stranded> {
        let Txn { id, position, time, payload } = txn;
        let (point, time) = (Point { epoch: id.epoch, position }, seconds(time));
        let record = Record::decode(payload).map_err(|_| Stranded::Unreadable(position))?;
        if let Some((change, time, events, is_provisional)) = self.change.take() {
            if is_provisional && !matches!(record, Record::SchemaResult { .. }) {
                self.transaction(change, time, &[], out)?;
            } else {
                self.schema_change(change, time, &events, record, out)?;
            }
        }
        match record {
            _ if position > last => {}
            Record::WriteSet { events, .. } => self.transaction(point, time, events, out)?,
            Record::SchemaResult { .. } => match record.dropped_views() {
                // A GTID has one statement, and that of the change may be needed for tables.
                Some(views) => {
                    let body = [DROP, b"VIEW IF EXISTS ", views].concat();
                    self.statement(
                        point,
                        time,
                        Event { time, kind: QUERY, flags: SUPPRESS_USE, body: &body },
                        out,
                    )?
                }
                // A replica that filters by table passes over every `ALTER SEQUENCE`, but takes its row. Without that flag it
                // would take only the next value, and only a higher one.
                None => match record.sequence_row() {
                    Some(row) => self.flagged_transaction(point, time, OF_TRANSACTION | DDL, &row, out)?,
                    None => self.transaction(point, time, &[], out)?,
                },
            },
            Record::SchemaChange { events, is_provisional, .. } => {
                self.change = Some((point, time, events.to_vec(), is_provisional))
            }
        }
        Ok(())
    }

    /// The same for a transaction that an operator has voided, which is sent without its changes.
    pub fn add_void(&mut self, txn: Txn<'_>, last: Position, out: &mut Outbox) -> Result<(), Stranded> {
        // The members have ended that change otherwise than the log says, and nothing tells how.
        if let Some((change, ..)) = &self.change {
            return Err(Stranded::VoidResult(change.position));
        }
        if txn.position > last {
            return Ok(());
        }
        self.transaction(Point { epoch: txn.id.epoch, position: txn.position }, seconds(txn.time), &[], out)
    }

    /// Shows an idle reader that the stream is alive.
    pub fn heartbeat(&self, out: &mut Outbox) {
        let name = self.file_name();
        write(
            Event { time: 0, kind: HEARTBEAT, flags: 0, body: name.as_bytes() },
            SERVER_ID,
            self.told(),
            out,
        );
    }

    /// Tells a replica that it has all that it asked for.
    pub fn until_reached(&self, out: &mut Outbox) {
        self.gtid_list(UNTIL_REACHED, out);
    }

    fn transaction(
        &mut self,
        point: Point,
        time: u32,
        rows: &[u8],
        out: &mut Outbox,
    ) -> Result<(), Stranded> {
        self.flagged_transaction(point, time, OF_TRANSACTION, rows, out)
    }

    fn flagged_transaction(
        &mut self,
        point: Point,
        time: u32,
        flags: u8,
        rows: &[u8],
        out: &mut Outbox,
    ) -> Result<(), Stranded> {
        let (gtid, xid) = (self.gtid(point, flags), point.position.0.to_le_bytes());
        let mut group = vec![
            Event { time, kind: GTID, flags: SUPPRESS_USE, body: &gtid },
            Event { time, kind: QUERY, flags: SUPPRESS_USE, body: BEGIN },
        ];
        for event in events(rows) {
            let event = event.ok_or(Stranded::Unreadable(point.position))?;
            // A session can have the server put a GTID of its own choosing into the write set.
            group.extend((event.kind != GTID).then_some(event));
        }
        let is_joined = !self.options.counts_bytes && is_crowded(&group);
        let joined = if is_joined { join(&group.split_off(OPENING_EVENTS)) } else { Vec::new() };
        group.extend(joined.iter().map(|(event, body)| Event { body, ..*event }));
        group.push(Event { time, kind: XID, flags: 0, body: &xid });
        self.group(point, &group, out)
    }

    /// A statement that has failed is sent only if its result shows an effect, and a replica then checks that it gets the
    /// same error. A result without a digest shows nothing. Guessing would cost tables, since a replica runs
    /// `CREATE TABLE` as `CREATE OR REPLACE`.
    fn schema_change(
        &mut self,
        point: Point,
        time: u32,
        change: &[u8],
        next: Record<'_>,
        out: &mut Outbox,
    ) -> Result<(), Stranded> {
        let unreadable = || Stranded::Unreadable(point.position);
        let mut statements = statements(change);
        let (_, text) = statements.pop().ok_or_else(unreadable)?;
        let error = match next {
            Record::SchemaResult { dropped, .. } if !dropped.is_empty() => {
                let body = [DROP, b"TABLE IF EXISTS ", dropped].concat();
                return self.statement(
                    point,
                    time,
                    Event { time, kind: QUERY, flags: SUPPRESS_USE, body: &body },
                    out,
                );
            }
            _ if next.dropped_views().is_some() => return self.transaction(point, time, &[], out),
            Record::SchemaResult { is_void: true, .. }
            | Record::SchemaResult { error: 1.., digest: None, .. } => {
                return self.transaction(point, time, &[], out);
            }
            // A replica crashes on this if the name is a view's. A stock source sends no such statement either.
            Record::SchemaResult { error: 0, digest: Some(digest), .. }
                if Changes::are_none_in(digest) && creates_if_missing(&text) =>
            {
                return self.transaction(point, time, &[], out);
            }
            Record::SchemaResult { error, .. } => error as u16,
            _ => 0,
        };
        let statement =
            events(change).flatten().filter(|it| it.kind == QUERY).last().ok_or_else(unreadable)?;
        let mut body = statement.body.to_vec();
        body[ERROR_CODE].copy_from_slice(&error.to_le_bytes());
        spell_out_zone(&mut body).ok_or_else(unreadable)?;
        // Only a copy of a temporary table has a statement before it. The text is the end of the event.
        let reworded = match statements.pop() {
            Some((_, temporary)) => Some(with_columns_of(&temporary, &text).ok_or_else(unreadable)?),
            None if self.options.is_closed && is_about_accounts(&text) => Some(guarded(&text)),
            None => with_definer(&text).or_else(|| {
                for_distrustful_replicas(&text).filter(|_| self.options.counts_bytes && error == 0)
            }),
        };
        if let Some(reworded) = reworded {
            body.truncate(body.len() - text.len());
            body.extend(reworded);
        }
        let statement = Event { body: &body, ..statement };
        if !(self.options.counts_bytes && error == 0 && creates_table_with_strictness(&text)) {
            return self.statement(point, time, statement, out);
        }
        // It has succeeded on the primary, and that setting only decides whether a warning is an error. A replica that is
        // stopped within this group runs all of it again, which does no harm only to a table that is new.
        let gtid = self.gtid(point, OF_STATEMENT & !STANDS_ALONE);
        let bodies = ["SET innodb_strict_mode = 0", "SET innodb_strict_mode = DEFAULT", "COMMIT"]
            .map(|text| [PLAIN, text.as_bytes()].concat());
        let [off, back, commit] =
            bodies.each_ref().map(|body| Event { time, kind: QUERY, flags: SUPPRESS_USE, body });
        let gtid = Event { time, kind: GTID, flags: SUPPRESS_USE, body: &gtid };
        self.group(point, &[gtid, off, statement, back, commit], out)
    }

    fn statement(
        &mut self,
        point: Point,
        time: u32,
        statement: Event<'_>,
        out: &mut Outbox,
    ) -> Result<(), Stranded> {
        let gtid = self.gtid(point, OF_STATEMENT);
        self.group(point, &[Event { time, kind: GTID, flags: SUPPRESS_USE, body: &gtid }, statement], out)
    }

    /// Sends the events of one position, less those that a reader which resumes inside them has already.
    fn group(&mut self, point: Point, group: &[Event<'_>], out: &mut Outbox) -> Result<(), Stranded> {
        // A reader leaves a former name behind at its first chance, which is between two transactions.
        let is_inside = || self.offset != self.file.offset_of(point) - SLOT_BYTES;
        let stays = self.file.holds(point) && (self.options.keeps_file || is_inside());
        let file = if stays { self.file } else { point.file() };
        let (slot_end, slot_start) = (file.offset_of(point), file.offset_of(point) - SLOT_BYTES);
        let (mut ends, fits) = lay_out(slot_start, group);
        let is_squeezed = !fits && !self.options.counts_bytes;
        if is_squeezed {
            squeeze(&mut ends, group);
        }
        let honoured = covering(&self.voids, point.position).count();
        let server_id = point.server_id(honoured);
        let mark = (!fits && self.options.marks_files).then_some(point.position);
        if file != self.file || (self.offset == slot_start && mark != self.mark) {
            self.rotate(file, mark, slot_start, group[0].time, out);
        }
        // A replica that has counted beyond the slot adds the last event's size, whatever end that event states.
        let counted_end = ends[ends.len() - 2] + sent_size(&group[group.len() - 1]);
        let shortfall = if self.options.goes_by_offset { honoured as u64 * RULING_BYTES } else { 0 };
        let shortfall =
            if is_squeezed || (fits && counted_end + shortfall <= slot_end) { shortfall } else { 0 };
        // An offset that comes with a mark or a former name was not squeezed.
        let is_foreign = self.mark.is_some() || file.is_former;
        let is_ambiguous = |index| (is_foreign && index >= OPENING_EVENTS) || is_shared(&ends, group, index);
        let skipped = match ends.iter().position(|end| *end == self.offset) {
            Some(index) if !(is_squeezed && is_ambiguous(index)) => index + 1,
            None if self.offset == slot_start => 0,
            None if !is_squeezed && self.offset == counted_end && counted_end > slot_end => group.len(),
            _ => return Err(Stranded::Inside(self.offset)),
        };
        if is_squeezed {
            self.check_squeezed(&ends, group, out)?;
        }
        for (event, end) in group.iter().zip(ends).skip(skipped) {
            let is_wanted = match event.kind {
                ANNOTATE_ROWS => self.options.annotates,
                QUERY if event.body == BEGIN => self.options.spells_begin,
                _ => true,
            };
            let is_last = end == slot_end;
            let end = if is_last { end - shortfall } else { end };
            if is_last {
                self.fill(end - sent_size(event).min(SLOT_BYTES), event.time, out);
            }
            if is_wanted {
                write(*event, server_id, end, out);
                self.count(event);
            }
        }
        (self.sent, self.sent_id, self.offset, self.shortfall) = (point, server_id, slot_end, shortfall);
        if shortfall > 0 {
            self.fill(slot_end, group[0].time, out);
        }
        if self.mark.is_some() {
            self.rotate(self.file, None, slot_end, group[0].time, out);
        } else if !fits && self.options.counts_bytes {
            self.announce(true, out);
        }
        Ok(())
    }

    /// Fails if the reader could lose a part of a squeezed group without noticing.
    fn check_squeezed(&self, ends: &[u64], group: &[Event<'_>], out: &mut Outbox) -> Result<(), Stranded> {
        let gtid = || format!("{}-{}-{}", self.names.domain(), self.sent_id, self.sent.position);
        if self.counted.is_some() {
            // Its count would reach a later offset too soon. One more event ends it first, if it wants to stop just here.
            write(Event { time: group[0].time, ..FILLER }, SERVER_ID, 0, out);
            return Err(Stranded::Uncountable(gtid()));
        }
        // `mariadb-binlog` compares no offsets that it is told, but any other reader may.
        let may_compare = self.options.goes_by_offset && !self.options.keeps_file;
        if may_compare && (0..group.len()).any(|index| is_shared(ends, group, index)) {
            return Err(Stranded::Crowded(gtid()));
        }
        Ok(())
    }

    /// Brings the reader's count up to `offset`, or nearer to it. False if there is no hole to fill.
    fn fill(&mut self, offset: u64, time: u32, out: &mut Outbox) -> bool {
        let Some(counted) = self.counted.filter(|&counted| counted < offset) else { return false };
        let empty = Event { time, ..FILLER };
        let body = vec![0; (offset - counted).min(FILLER_BYTES).saturating_sub(sent_size(&empty)) as usize];
        let filler = Event { body: &body, ..empty };
        write(filler, SERVER_ID, 0, out);
        self.count(&filler);
        true
    }

    fn count(&mut self, event: &Event<'_>) {
        if let Some(counted) = &mut self.counted {
            *counted += sent_size(event);
        }
    }

    /// The offset that the reader is to have.
    fn told(&self) -> u64 {
        self.offset - self.shortfall
    }

    fn file_name(&self) -> String {
        self.names.marked_file(self.file, self.mark)
    }

    fn rotate(&mut self, file: File, mark: Option<Position>, offset: u64, time: u32, out: &mut Outbox) {
        let shortfall = if offset == self.offset && offset > SLOT_BYTES { self.shortfall } else { 0 };
        let body = rotation(&self.names.marked_file(file, mark), offset - shortfall);
        write(Event { time, kind: ROTATE, flags: 0, body: &body }, SERVER_ID, self.told(), out);
        (self.file, self.mark, self.offset, self.shortfall) = (file, mark, offset, shortfall);
        // No server makes a count mean anything in the next file.
        self.counted = None;
        self.announce(true, out);
    }

    /// Tells the reader where it is. A replica forgets the format at every rotation, so that must follow.
    /// Returns the size of the latter.
    fn announce(&self, has_checksum: bool, out: &mut Outbox) -> u64 {
        let body = rotation(&self.file_name(), self.told());
        let event = Event { time: 0, kind: ROTATE, flags: ARTIFICIAL, body: &body };
        write_with(has_checksum, event, SERVER_ID, 0, out);

        let mut body = Vec::from(4u16.to_le_bytes());
        body.extend(self.options.version.bytes().take(49));
        // The time of creation stays 0. Any other would make a replica roll back, as after its source's crash.
        body.resize(2 + 50 + 4, 0);
        body.push(HEADER_BYTES);
        body.extend(COMMON_SIZES.into_iter().chain([0; 127]).chain(OWN_SIZES));
        body.push(1); // Checksums are CRC-32.
        // Debezium fails at a `BEGIN` unless an earlier event had a time. `mariadb-binlog` would compare that time with
        // its `--stop-datetime`.
        let time = if self.options.spells_begin { seconds(Timestamp::now()) } else { 0 };
        let format = Event { time, kind: FORMAT_DESCRIPTION, flags: 0, body: &body };
        write(format, SERVER_ID, 0, out);
        sent_size(&format)
    }

    fn gtid(&self, point: Point, flags: u8) -> [u8; 19] {
        let mut body = [0; 19];
        let mut rest = &mut body[..];
        rest.put_u64_le(point.position.0);
        rest.put_u32_le(self.names.domain());
        rest.put_u8(flags);
        body
    }

    /// States the GTID that the stream has got to, and returns the size of that event.
    fn gtid_list(&self, flags: u32, out: &mut Outbox) -> u64 {
        let has_one = self.sent.position > Position(0);
        let mut body = Vec::from((u32::from(has_one) | flags).to_le_bytes());
        if has_one {
            body.put_u32_le(self.names.domain());
            body.put_u32_le(self.sent_id);
            body.put_u64_le(self.sent.position.0);
        }
        let list = Event { time: 0, kind: GTID_LIST, flags: ARTIFICIAL, body: &body };
        write(list, SERVER_ID, self.told(), out);
        sent_size(&list)
    }
}

pub fn sent_size(event: &Event<'_>) -> u64 {
    u64::from(HEADER_BYTES) + event.body.len() as u64 + CHECKSUM_BYTES
}

fn seconds(time: Timestamp) -> u32 {
    (time.0 / 1_000_000) as u32
}

fn rotation(name: &str, offset: u64) -> Vec<u8> {
    [&offset.to_le_bytes(), name.as_bytes()].concat()
}

fn write(event: Event<'_>, server_id: u32, end: u64, out: &mut Outbox) {
    write_with(true, event, server_id, end, out);
}

fn write_with(has_checksum: bool, event: Event<'_>, server_id: u32, end: u64, out: &mut Outbox) {
    let size = u64::from(HEADER_BYTES) + event.body.len() as u64 + u64::from(has_checksum) * CHECKSUM_BYTES;
    out.packet(|out| {
        out.put_u8(0);
        let start = out.len();
        out.put_u32_le(event.time);
        out.put_u8(event.kind);
        out.put_u32_le(server_id);
        out.put_u32_le(size as u32);
        out.put_u32_le(end.try_into().expect("a file has room for the largest transaction"));
        out.put_u16_le(event.flags);
        out.put_slice(event.body);
        if has_checksum {
            out.put_u32_le(crc32fast::hash(&out[start..]));
        }
    });
}

#[cfg(test)]
mod tests {
    use synod_mariadb_record::Draft;
    use synod_mysql_protocol::Inbox;
    use synod_types::{Batch, BatchBuilder, ClusterId, Epoch, Tip};

    use super::*;
    use crate::coordinates::is_resumable;

    /// A batch of write sets, each with row events of these sizes.
    fn batch(write_sets: &[&[usize]]) -> Batch {
        let mut builder = BatchBuilder::new(Epoch(11), Tip::default());
        for (number, sizes) in (1..).zip(write_sets) {
            let mut draft = Draft::default();
            for &size in *sizes {
                let mut out = Outbox::default();
                write_with(
                    false,
                    Event { time: 1, kind: 23, flags: 0, body: &vec![7; size] },
                    1,
                    0,
                    &mut out,
                );
                draft.append(&out.bytes()[5..]);
            }
            builder.push(number, draft.write_set(Position(0), 0));
        }
        builder.take().unwrap()
    }

    /// The end and the size of each event that belongs to a transaction.
    fn stream(batch: &Batch, offset: u64) -> Result<Vec<(u64, u64)>, Stranded> {
        stream_to(true, batch, offset)
    }

    fn stream_to(is_replica: bool, batch: &Batch, offset: u64) -> Result<Vec<(u64, u64)>, Stranded> {
        let options = Options {
            is_closed: false,
            version: String::new(),
            first_has_checksum: true,
            annotates: true,
            spells_begin: true,
            counts_bytes: is_replica,
            marks_files: is_replica,
            keeps_file: false,
            goes_by_offset: is_replica,
            counts_from: None,
        };
        let file = Point { epoch: Epoch(11), position: Position(1) }.file();
        let (mut out, mut inbox) = (Outbox::default(), Inbox::new(usize::MAX));
        let start = Start { after: Point::default(), file, mark: None, offset, honoured: 0, shortfall: 0 };
        let mut encoder = Encoder::new(Names(ClusterId(7)), options, start, &mut out);
        batch.txns().try_for_each(|txn| encoder.add(txn, Position(u64::MAX), &mut out))?;
        inbox.space().extend_from_slice(out.bytes());
        let packets = std::iter::from_fn(|| inbox.next_packet().unwrap()).map(|packet| packet.payload);
        let field = |packet: &[u8], at| u64::from(u32::from_le_bytes(*packet[at..].first_chunk().unwrap()));
        let own = packets.filter(|packet| field(packet, 6) != u64::from(SERVER_ID));
        Ok(own.map(|packet| (field(&packet, 14), field(&packet, 10))).collect())
    }

    #[test]
    fn a_reader_resumes_after_any_event_of_a_small_transaction_and_nowhere_else() {
        let batch = batch(&[&[30, 41, 500], &[9]]);
        let whole = stream(&batch, SLOT_BYTES).unwrap();
        let [(gtid_end, _), (begin_end, begin_size), ..] = whole[..] else { panic!("{whole:?}") };
        assert_eq!(begin_end - begin_size, gtid_end);
        for offset in SLOT_BYTES + 1..SLOT_BYTES + 1000 {
            match whole.iter().position(|&(end, _)| end == offset) {
                Some(index) => {
                    assert!(is_resumable(offset) && stream(&batch, offset).unwrap() == whole[index + 1..])
                }
                None => assert_eq!(stream(&batch, offset), Err(Stranded::Inside(offset))),
            }
        }
    }

    #[test]
    fn the_offsets_of_other_readers_stay_in_the_slot_and_never_fall() {
        for (count, size) in [(1, 200_000), (30, 9000), (79_000, 1), (300_000, 1)] {
            let batch = batch(&[&vec![size; count], &[9]]);
            let whole = stream_to(false, &batch, SLOT_BYTES).unwrap();
            assert!(whole.is_sorted_by(|a, b| a.0 < b.0 || (a.0 == b.0 && count > 79_000)), "{count}");
            assert_eq!(whole[count + 2].0, 2 * SLOT_BYTES);
            assert!(whole[count + 1].0 < 2 * SLOT_BYTES);

            let [_, (begin_end, begin_size), (row_end, _), ..] = whole[..] else { panic!() };
            assert_eq!(stream_to(false, &batch, begin_end - begin_size).unwrap(), whole[1..]);
            let rest = if count > 79_000 { Err(Stranded::Inside(row_end)) } else { Ok(whole[3..].to_vec()) };
            assert_eq!(stream_to(false, &batch, row_end), rest);
            assert_eq!(stream_to(false, &batch, whole[count + 1].0).unwrap(), whole[count + 2..]);
        }
    }

    #[test]
    fn each_offset_that_a_replica_reaches_in_a_large_transaction_leads_to_the_rest_and_passes_for_no_other() {
        for size in 60_000..60_020 {
            let (batch, mut counted) = (batch(&[&[size, size, 5]]), SLOT_BYTES);
            let whole = stream(&batch, SLOT_BYTES).unwrap();
            for (index, &(end, size)) in whole.iter().enumerate() {
                counted = end.max(counted + size);
                assert_eq!(is_resumable(counted), counted < 2 * SLOT_BYTES, "{counted}");
                assert_eq!(stream(&batch, counted).unwrap(), whole[index + 1..]);
            }
        }
    }
}
