//! Collects the old server's events into what the cluster commits as one transaction.
//!
//! Many small transactions share one, so that they need only one round of the log. One is split only if the cluster
//! refuses it for its size, which the old server does not limit.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;

use crate::mark::{Mark, note_doubtful_batch};
use crate::runs::{ENDS_STATEMENT, Runs, TABLE_ID_BYTES};
use crate::sequences::{Sequences, Steps};
use crate::statement::Statement;
use crate::stream::{Event, FORMAT_DESCRIPTION};
use crate::{Error, Place, whole};

pub const QUERY: u8 = 2;
const ROTATE: u8 = 4;
const COMMIT: u8 = 16;
pub const TABLE_MAP: u8 = 19;
const INSERTED_ROWS: u8 = 23;
pub const ROWS: std::ops::RangeInclusive<u8> = INSERTED_ROWS..=25;
const INCIDENT: u8 = 26;
pub const HEARTBEAT: u8 = 27;
pub const ANNOTATION: u8 = 160;
const GTID: u8 = 162;
/// Events that change nothing: a stop, the text of a statement whose rows follow, a checkpoint, a list of GTIDs, and the start
/// of encryption.
const REMARKS: [u8; 5] = [3, ANNOTATION, 161, 163, 164];
/// Those that only a statement which is logged as text needs: its variables, and the file of a `LOAD DATA`.
const CONTEXT: [u8; 6] = [5, 9, 13, 14, 17, 18];

// Flags of a GTID event.
const HAS_NO_COMMIT: u8 = 1;
const HAS_GROUP_ID: u8 = 2;
const IS_SCHEMA_CHANGE: u8 = 32;
const IS_XA: u8 = 64 | 128;
/// Among its further flags: it starts an `ALTER` of two phases, or rolls one back. The one that commits it has the statement too.
const IS_UNFINISHED: u8 = 2 | 8;

/// Flags of a rows event: `foreign_key_checks` and `unique_checks` are off.
const UNCHECKED: u8 = 2 | 4;

/// A batch takes no further transaction once it has this many bytes.
const FULL_BYTES: usize = 128 << 10;
/// A request takes no further rows at this many, and nor does a part of a transaction that is split.
const PART_BYTES: usize = 1 << 20;

const AS_TEXT: &str = "it is logged as a statement, so some session's binlog_format is not ROW";
const MALFORMED: &str = "one of its events is malformed";

/// One of the old server's transactions.
struct Transaction {
    gtid: String,
    flags: u8,
    is_skipped: bool,
}

/// What has been read and not yet sent.
pub struct Batch<'a> {
    /// The mark that the cluster has once it has applied this.
    pub mark: Mark,
    /// How far the stream has been read. Only remarks lie between the mark and here, unless a transaction is open.
    pub read: Place,
    /// How many transactions end in it.
    pub transactions: u64,
    /// When the last one was logged.
    pub time: u32,
    /// The cluster's, which the caller must renew after a schema change.
    pub sequences: Sequences,
    /// Where a transaction begins that is too large for the cluster.
    pub oversized: Option<Place>,
    skipped: &'a [Place],
    open: Option<Transaction>,
    /// A format description that the session has not had yet.
    format: Vec<u8>,
    /// The events of each request that is full, and those of the last.
    parts: Vec<Vec<u8>>,
    runs: Runs,
    is_doubtful: bool,
    /// The table maps of the current statement.
    maps: Vec<Event>,
    /// The ID and the name of each sequence that it maps.
    mapped_sequences: Vec<(Vec<u8>, String)>,
    steps: Steps,
}

impl<'a> Batch<'a> {
    pub fn after(mark: &Mark, skipped: &'a [Place], sequences: Sequences) -> Self {
        Self {
            mark: mark.clone(),
            read: mark.place.clone(),
            transactions: 0,
            time: 0,
            skipped,
            open: None,
            format: Vec::new(),
            oversized: None,
            parts: Vec::new(),
            runs: Runs::default(),
            is_doubtful: false,
            maps: Vec::new(),
            sequences,
            mapped_sequences: Vec::new(),
            steps: Steps::default(),
        }
    }

    /// Whether it ends inside a transaction.
    pub fn is_open(&self) -> bool {
        self.open.is_some()
    }

    pub fn is_full(&self) -> bool {
        let limit = match &self.oversized {
            _ if !self.is_open() => FULL_BYTES,
            Some(place) if *place == self.mark.place => PART_BYTES,
            _ => whole::MAX_BYTES,
        };
        self.parts.iter().map(Vec::len).sum::<usize>() + self.runs.bytes() >= limit
    }

    /// Takes the next event. If it is a schema change, the caller must send the batch, run that, and then [`pass`](Self::pass) it.
    pub fn add(&mut self, event: &Event) -> Result<Option<Statement>, Error> {
        let body = event.body();
        match event.kind() {
            HEARTBEAT => return Ok(None),
            ROTATE => return self.rotate(body).map(|()| None),
            FORMAT_DESCRIPTION => event.append_to(&mut self.format),
            _ if self.is_open() && event.end() < self.read.offset => {
                return Err(Error::Refused(format!(
                    "{} has over 4 GiB; adopt a newer backup",
                    self.read.file
                )));
            }
            _ => {}
        }
        self.read.offset = self.read.offset.max(event.end());
        let is_wanted = event.end() > self.mark.applied && self.open.as_ref().is_none_or(|it| !it.is_skipped);
        self.is_doubtful |= is_wanted && event.is_after_rollback;
        match event.kind() {
            kind if kind == FORMAT_DESCRIPTION || REMARKS.contains(&kind) => {}
            GTID => self.begin(event)?,
            COMMIT => self.commit(),
            QUERY => return self.add_statement(event, is_wanted),
            TABLE_MAP => self.add_map(event, is_wanted)?,
            kind if ROWS.contains(&kind) => self.add_rows(event, is_wanted)?,
            _ if !is_wanted => {}
            kind if CONTEXT.contains(&kind) => return Err(self.stuck(AS_TEXT)),
            INCIDENT => {
                return Err(Error::Refused(format!(
                    "the binlog says that it lacks changes before {}; adopt a newer backup",
                    self.read
                )));
            }
            kind => {
                return Err(
                    self.stuck(&format!("it has an event of type {kind}, which is compressed or unknown"))
                );
            }
        }
        Ok(None)
    }

    /// Moves beyond the statement that was read last.
    pub fn pass(&mut self) {
        (self.mark.applied, self.mark.sent) = (self.mark.applied.max(self.read.offset), String::new());
        if self.open.as_ref().is_some_and(|it| it.flags & HAS_NO_COMMIT != 0) {
            self.commit();
        }
    }

    /// Empties it, and gives the requests that apply it to a cluster that is at `stored`.
    ///
    /// A `BINLOG` must end its request. The server's answer to it says that no more answers follow, even if some do.
    pub fn take_requests(&mut self, stored: &Mark) -> Vec<String> {
        self.transactions = 0;
        let binlog =
            |bytes: Vec<u8>| (!bytes.is_empty()).then(|| format!("BINLOG '{}'", STANDARD.encode(bytes)));
        let mut parts = self.parts.drain(..).chain([self.runs.take()]).filter_map(binlog);
        let mut first = vec!["BEGIN".into(), stored.move_to(&self.mark)];
        first.extend(std::mem::take(&mut self.is_doubtful).then(note_doubtful_batch));
        first.extend(self.steps.take().chain(parts.next()));
        let format = binlog(std::mem::take(&mut self.format));
        format.into_iter().chain([first.join("; ")]).chain(parts).chain(["COMMIT".into()]).collect()
    }

    fn rotate(&mut self, body: &[u8]) -> Result<(), Error> {
        let (offset, file) = body.split_first_chunk().ok_or_else(|| self.stuck(MALFORMED))?;
        let place =
            Place { file: String::from_utf8_lossy(file).into(), offset: u64::from_le_bytes(*offset) as u32 };
        if place.file == self.read.file {
            return Ok(());
        }
        if self.open.take_if(|it| it.is_skipped).is_none() && self.is_open() {
            return Err(self.stuck("its file ends before it does"));
        }
        // The mark goes along, so that the old server may purge the last file even if nothing more is written.
        (self.mark.applied, self.mark.place, self.read) = (place.offset, place.clone(), place);
        Ok(())
    }

    fn begin(&mut self, event: &Event) -> Result<(), Error> {
        let read = || {
            let (number, rest) = event.body().split_first_chunk()?;
            let (domain, rest) = rest.split_first_chunk()?;
            let gtid =
                format!("{}-{}-{}", u32::from_le_bytes(*domain), event.server(), u64::from_le_bytes(*number));
            let flags = *rest.first()?;
            let further = rest.get(if flags & HAS_GROUP_ID == 0 { 1 } else { 9 });
            Some((gtid, flags, flags & IS_XA == 0 && further.is_some_and(|it| it & IS_UNFINISHED != 0)))
        };
        let (gtid, flags, is_unfinished) =
            read().filter(|_| !self.is_open()).ok_or_else(|| self.stuck(MALFORMED))?;
        let is_skipped = is_unfinished || self.skipped.contains(&self.mark.place);
        if flags & IS_XA != 0 && !is_skipped {
            return Err(self.stuck("it is an XA transaction"));
        }
        (self.open, self.time) = (Some(Transaction { gtid, flags, is_skipped }), event.time());
        self.maps.clear();
        self.mapped_sequences.clear();
        Ok(())
    }

    fn commit(&mut self) {
        if let Some(Transaction { gtid, .. }) = self.open.take() {
            self.mark =
                Mark { place: self.read.clone(), applied: self.read.offset, gtid, sent: String::new() };
            self.transactions += 1;
        }
    }

    fn add_statement(&mut self, event: &Event, is_wanted: bool) -> Result<Option<Statement>, Error> {
        let statement = Statement::decode(event).ok_or_else(|| self.stuck(MALFORMED))?;
        let flags = self.open.as_ref().ok_or_else(|| self.stuck(MALFORMED))?.flags;
        match &statement.text[..] {
            b"COMMIT" => self.commit(),
            b"ROLLBACK" if !is_wanted || self.mark.is_whole() => self.commit(),
            _ if !is_wanted => self.pass(),
            text if text.starts_with(b"ROLLBACK") => {
                return Err(
                    self.stuck("it has rolled back too many rows, or to a savepoint that has an unusual name or may be a trigger's")
                );
            }
            _ if flags & (HAS_NO_COMMIT | IS_SCHEMA_CHANGE) == 0 => return Err(self.stuck(AS_TEXT)),
            _ => return statement.obstacle.map_or(Ok(Some(statement)), |why| Err(self.stuck(why))),
        }
        Ok(None)
    }

    fn add_map(&mut self, event: &Event, is_wanted: bool) -> Result<(), Error> {
        let mut map = Vec::new();
        event.append_to(&mut map);
        let table = synod_mariadb_record::tables(&map).next().ok_or_else(|| self.stuck(MALFORMED))?;
        // Those are not InnoDB's, so only the primary would get their rows.
        if is_wanted && matches!(table[0], b"mysql" | b"sys") {
            return Err(self.stuck("it writes rows of the server's own tables"));
        }
        if let Some(name) = self.sequences.find(table) {
            self.mapped_sequences.push((event.body()[..TABLE_ID_BYTES].into(), name));
        } else {
            self.maps.push(event.clone());
        }
        Ok(())
    }

    fn add_rows(&mut self, event: &Event, is_wanted: bool) -> Result<(), Error> {
        let body = event.body();
        let flags = *body.get(TABLE_ID_BYTES).ok_or_else(|| self.stuck(MALFORMED))?;
        if is_wanted {
            if let Some((_, name)) = self.mapped_sequences.iter().find(|(id, _)| body.starts_with(id)) {
                self.steps.add(name, body).ok_or_else(|| self.stuck(MALFORMED))?;
            } else {
                self.is_doubtful |= event.kind() == INSERTED_ROWS && flags & UNCHECKED == UNCHECKED;
                self.runs.add(&self.maps, event);
                if self.runs.bytes() >= PART_BYTES {
                    self.parts.push(self.runs.take());
                }
            }
            self.mark.applied = event.end();
        }
        if flags & ENDS_STATEMENT != 0 {
            self.maps.clear();
            self.mapped_sequences.clear();
        }
        Ok(())
    }

    fn stuck(&self, why: &str) -> Error {
        Error::Stuck { place: self.mark.place.clone(), why: why.into() }
    }
}
