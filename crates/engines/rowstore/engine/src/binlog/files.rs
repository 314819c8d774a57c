//! The binlog's files: one record to a batch, keyed by its last position.
//!
//! A store rejoins before it leads again, so only the last epoch in the binlog can hold
//! transactions that were never agreed. Positions jump where other members were primary.

use std::io;
use std::sync::Arc;

use synod_segments::{Folder, Found, Log, Options, Point, Record, Seek};
use synod_telemetry::Counter;
use synod_types::{Batch, Epoch, Position, codec};

/// The first byte of every record.
const VERSION: u8 = 2;

/// How many files are kept even if everything in them is chosen: the tail, and the last full one.
const KEEP_FILES: usize = 2;

const READ_BYTES: usize = 1 << 20;

pub(crate) struct Files {
    folder: Arc<dyn Folder>,
    options: Options,
    log: Log,
    chosen: Position,
    damage: Counter,
}

impl Files {
    pub fn open(folder: Arc<dyn Folder>, options: Options, damage: Counter) -> io::Result<Self> {
        let log = Log::open(folder.clone(), options)?;
        Ok(Self { folder, options, log, chosen: Position(0), damage })
    }

    /// Reads the whole binlog, and returns the last epoch in which this store sequenced a transaction.
    ///
    /// A damaged binlog is emptied. That loses nothing: the log holds what was agreed, and the rest had to be
    /// discarded anyway.
    pub fn audit(&mut self) -> io::Result<Option<Epoch>> {
        self.log.flush()?;
        let oldest = self.log.segments().list().first().map_or(Point::default(), |file| file.span.after);
        let mut reader = self.log.segments().reader();
        let (mut next, mut last) = (oldest.index + 1, None);
        while let Found::Records(mut records) = reader.read(Seek::Index(next), u64::MAX, READ_BYTES)? {
            next += records.len() as u64;
            last = records.pop();
        }
        let is_whole = self.log.segments().take_damage().is_empty() && next > self.log.end().index;
        if !is_whole {
            tracing::warn!(
                "the binlog in {} is damaged; starting it afresh, since the log holds all that was agreed",
                self.folder
            );
            self.damage.inc();
            return self.empty().map(|()| None);
        }
        last.map(|record| Ok(decode(&record)?.epoch())).transpose()
    }

    /// Removes the transactions after `closed`, atomically and durably, and counts them.
    /// Call it after [`audit`](Self::audit), with where that epoch was closed.
    pub fn cut(&mut self, closed: Position) -> io::Result<u64> {
        let last = Position(self.log.end().key);
        self.chosen = closed;
        if last <= closed {
            return Ok(0);
        }
        let found = self.log.segments().reader().read(Seek::Key(closed.next().0), u64::MAX, 1)?;
        let Found::Records(records) = found else {
            // These transactions were trimmed because they were chosen, so a forced recovery must have given
            // them up since.
            return self.empty().map(|()| last.since(closed));
        };
        let first = decode(&records[0])?;
        let unagreed = last.since(closed.max(first.after().position));
        // This is logged before the cut, because after it no later start could tell how many there were.
        tracing::info!("discarding {unagreed} unagreed transactions of epoch {}", first.epoch());
        synod_telemetry::logging::flush();
        self.log.cut(records[0].span.after)?;
        if let (Some(agreed), _) = first.split(closed) {
            self.append(&agreed, closed)?;
            self.log.sync()?;
        }
        Ok(unagreed)
    }

    pub fn append(&mut self, batch: &Batch, chosen: Position) -> io::Result<()> {
        if batch.after().position.0 < self.log.end().key {
            // This happens only after `member force` has lost commits. The binlog then holds a chain that was
            // given up.
            self.empty()?;
        }
        self.chosen = chosen;
        self.log.append_with(batch.through().position.0, |buffer| {
            buffer.push(VERSION);
            codec::encode_into(batch, buffer);
        })
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.log.flush()
    }

    /// Makes everything durable, and trims old files that hold nothing unchosen.
    pub fn sync(&mut self) -> io::Result<()> {
        self.log.sync()?;
        let files = self.log.segments().list();
        let mut spare = files.iter().rev().skip(KEEP_FILES).map(|file| file.span.through);
        match spare.find(|end| end.key <= self.chosen.0) {
            Some(end) => self.log.segments().trim(end.index),
            None => Ok(()),
        }
    }

    /// Removes everything. A crash midway leaves a binlog that is damaged, or shorter: the next audit
    /// deals with either.
    pub fn empty(&mut self) -> io::Result<()> {
        self.folder.list()?.iter().try_for_each(|(name, _)| self.folder.remove(name))?;
        self.folder.sync()?;
        self.log = Log::open(self.folder.clone(), self.options)?;
        Ok(())
    }
}

fn decode(record: &Record) -> io::Result<Batch> {
    let batch = record.payload.strip_prefix(&[VERSION]).and_then(|body| codec::decode(body).ok());
    batch.ok_or_else(|| io::Error::new(io::ErrorKind::Unsupported, "the binlog is of an unknown format"))
}

#[cfg(test)]
mod tests;
