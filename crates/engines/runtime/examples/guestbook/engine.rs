//! A whole engine. Its database is a list of lines, and line N is the transaction at position N.
//!
//! It lives in memory, and writes a file only to make a checkpoint.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, io};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use synod_config::Config;
use synod_runtime::{
    Closed, Engine, Fault, NoBinlog, RangeDigest, RowRange, Sample, Snapshot, TableList, Term,
};
use synod_types::{Batch, BatchBuilder, CommitClock, Epoch, Position, Tip, TxnId, codec};
use tokio::sync::{Notify, watch};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Lines are refused while this much waits to be sent.
const MAX_QUEUED_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct Guestbook {
    chosen: watch::Sender<Chosen>,
    /// The position of the checkpoint that it was opened on. Nothing later is on disk.
    flushed: Position,
}

#[derive(Default, Serialize, Deserialize)]
struct Chosen {
    lines: Vec<String>,
    tip: Tip,
}

impl Guestbook {
    pub fn lines(&self) -> Vec<String> {
        self.chosen.borrow().lines.clone()
    }

    /// Shows a chosen batch to readers, on the primary and on replicas alike.
    fn show(&self, batch: &Batch) -> Result<(), Fault> {
        if batch.after() != self.applied() {
            return Err(Fault::Diverged("a batch does not follow the last line".into()));
        }
        self.chosen.send_modify(|chosen| {
            chosen.lines.extend(batch.txns().map(|txn| String::from_utf8_lossy(txn.payload).into()));
            chosen.tip = batch.through();
        });
        Ok(())
    }
}

impl Engine for Guestbook {
    const NAME: &str = "guestbook";

    type Term = GuestbookTerm;
    type Writer = Writer;
    type Snapshot = Lines;
    type Binlog = NoBinlog;

    fn open(dir: &Path, _: &Config) -> Result<Self, Fault> {
        let chosen: Chosen = match fs::read(dir.join("lines")) {
            Ok(bytes) => codec::decode(&bytes).map_err(|error| Fault::Corrupt(error.to_string()))?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => Chosen::default(),
            Err(error) => return Err(Fault::Disk(error.to_string())),
        };
        Ok(Self { flushed: chosen.tip.position, chosen: watch::Sender::new(chosen) })
    }

    fn close(&self) -> Result<(), Fault> {
        Ok(())
    }

    async fn apply(&self, batch: Batch) -> Result<(), Fault> {
        self.show(&batch)
    }

    /// A void line is left blank, so that each line still has its position.
    async fn skip(&self, batch: Batch) -> Result<(), Fault> {
        if batch.after() != self.applied() {
            return Err(Fault::Diverged("a batch does not follow the last line".into()));
        }
        self.chosen.send_modify(|chosen| {
            chosen.lines.push(String::new());
            chosen.tip = batch.through();
        });
        Ok(())
    }

    fn applied(&self) -> Tip {
        self.chosen.borrow().tip
    }

    async fn wait_applied(&self, position: Position) -> Result<(), Closed> {
        let mut chosen = self.chosen.subscribe();
        chosen.wait_for(|chosen| chosen.tip.position >= position).await.map(drop).map_err(|_| Closed)
    }

    fn flushed(&self) -> Position {
        self.flushed
    }

    async fn failed(&self) -> Fault {
        std::future::pending().await
    }

    fn promote(&self, epoch: Epoch, tip: Tip) -> (GuestbookTerm, Writer) {
        let (committed, acknowledged) = watch::channel(self.position());
        let batches = BatchBuilder::new(epoch, tip);
        let sequencer = Sequencer {
            batches,
            clock: CommitClock::default(),
            in_flight: VecDeque::new(),
            is_deposed: false,
            is_full: false,
            is_disputed: false,
        };
        let writer =
            Writer { sequencer: Arc::new(Mutex::new(sequencer)), queued: Arc::default(), acknowledged };
        (GuestbookTerm { book: self.clone(), writer: writer.clone(), committed }, writer)
    }

    fn checkpoint(&self, dir: &Path) -> io::Result<Position> {
        let position = self.position();
        let bytes = codec::encode(&*self.chosen.borrow());
        fs::create_dir(dir)?;
        fs::write(dir.join("lines"), bytes)?;
        fs::File::open(dir.join("lines"))?.sync_all().map(|()| position)
    }

    /// Lines are only ever added, so the snapshot can be cut from any later state.
    fn snapshot_at(&self, position: Position) -> impl Future<Output = io::Result<Option<Lines>>> + use<> {
        let book = self.clone();
        async move {
            book.wait_applied(position).await.map_err(io::Error::other)?;
            Ok(Some(Lines(book.chosen.borrow().lines[..position.0 as usize].into())))
        }
    }
}

/// What the commit lock guards.
pub struct Sequencer {
    batches: BatchBuilder,
    clock: CommitClock,
    in_flight: VecDeque<Batch>,
    is_deposed: bool,
    is_full: bool,
    is_disputed: bool,
}

impl Sequencer {
    /// Gives a line its position, which is also the number in its ID, unless it has to be refused.
    pub fn push(&mut self, line: &str) -> Option<Tip> {
        let has_room = !self.is_full && self.batches.bytes() + line.len() <= MAX_QUEUED_BYTES;
        let number = self.batches.tip().position.next().0;
        self.batches.set_time(self.clock.now());
        (has_room && !self.is_deposed && !self.is_disputed)
            .then(|| self.batches.push(number, line.as_bytes()))
    }
}

/// The sessions' side of a primary.
#[derive(Clone)]
pub struct Writer {
    pub sequencer: Arc<Mutex<Sequencer>>,
    queued: Arc<Notify>,
    acknowledged: watch::Receiver<Position>,
}

impl Writer {
    /// Commits a line. An error with an ID means that the term ended first: look its outcome up.
    pub async fn sign(&self, line: &str) -> Result<TxnId, Option<TxnId>> {
        let Tip { id, position, .. } = self.sequencer.lock().push(line).ok_or(None)?;
        self.queued.notify_one();
        self.acknowledged.clone().wait_for(|through| *through >= position).await.map_err(|_| Some(id))?;
        Ok(id)
    }
}

/// The runtime's side of a primary. Dropping it ends the wait of every line that is not acknowledged.
pub struct GuestbookTerm {
    book: Guestbook,
    writer: Writer,
    committed: watch::Sender<Position>,
}

impl Term for GuestbookTerm {
    fn sequenced(&self) -> Position {
        self.writer.sequencer.lock().batches.tip().position
    }

    fn take_batch(&self) -> Option<Batch> {
        let mut sequencer = self.writer.sequencer.lock();
        sequencer.batches.take().inspect(|batch| sequencer.in_flight.push_back(batch.clone()))
    }

    async fn next_batch(&self) -> Option<Batch> {
        loop {
            match self.take_batch() {
                None => self.writer.queued.notified().await,
                batch => return batch,
            }
        }
    }

    fn chosen(&self, through: Position) -> Result<(), Fault> {
        let in_flight = &mut self.writer.sequencer.lock().in_flight;
        while let Some(batch) = in_flight.pop_front_if(|batch| batch.after().position < through) {
            let (chosen, rest) = batch.split(through);
            chosen.map_or(Ok(()), |chosen| self.book.show(&chosen))?;
            rest.into_iter().for_each(|rest| in_flight.push_front(rest));
        }
        self.committed.send_replace(through);
        Ok(())
    }

    /// A number beyond the last may yet be used, so there is no answer about it.
    fn fence(&self, id: TxnId, _: Option<&str>) -> Option<Position> {
        Some(self.sequenced()).filter(|last| id.number <= last.0)
    }

    fn throttle(&self, headroom: u64, _: Duration) -> bool {
        std::mem::replace(&mut self.writer.sequencer.lock().is_full, headroom == 0)
    }

    fn set_disputed(&self, is_disputed: bool) {
        self.writer.sequencer.lock().is_disputed = is_disputed;
    }

    fn set_clock(&self, clock: CommitClock) {
        self.writer.sequencer.lock().clock = clock;
    }

    fn depose(&self) {
        self.writer.sequencer.lock().is_deposed = true;
    }

    fn settle(&self, last_chosen: Position) -> Result<u64, Fault> {
        self.chosen(last_chosen).map(|()| self.sequenced().since(last_chosen))
    }
}

/// To `synod verify` the guestbook is one table, whose keys are the line numbers.
#[derive(Clone)]
pub struct Lines(Arc<[String]>);

impl Lines {
    fn rows(&self, range: &RowRange) -> impl Iterator<Item = Sample> {
        let rows = (1u64..).zip(self.0.iter()).map(|(number, line)| Sample {
            key: number.to_be_bytes().into(),
            name: number.to_string(),
            row: line.clone(),
            is_local: false,
        });
        rows.filter(|row| Some(&row.key) > range.after.as_ref()).take(range.rows)
    }
}

impl Snapshot for Lines {
    fn tables(&self) -> io::Result<TableList> {
        Ok(TableList { tables: vec![("guestbook".into(), "lines".into())], ..TableList::default() })
    }

    fn digest(&self, range: &RowRange) -> io::Result<RangeDigest> {
        Ok(self.rows(range).fold(RangeDigest::default(), |digest, Sample { key, row, .. }| RangeDigest {
            parts: None,
            has_parts_as_stored: false,
            rows: digest.rows + 1,
            hash: xxh3_64_with_seed(row.as_bytes(), digest.hash),
            last: Some(key),
            bytes: digest.bytes + row.len() as u64,
        }))
    }

    fn first_row(&self, range: &RowRange) -> io::Result<Option<Sample>> {
        Ok(self.rows(range).next())
    }
}
