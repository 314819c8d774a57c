//! The chosen WAL that the standby may yet ask for, and how far it has replayed that.
//!
//! The standby gets only whole records. It asks from the start of a segment, so the backlog reaches back that far.

use std::collections::VecDeque;

use bytes::Bytes;
use synod_postgres_shared::Lsn;
use synod_runtime::Fault;
use synod_types::Batch;

use crate::progress::{Mark, Progress};
use crate::wal::{Ending, Entry, Timeline};

/// What the standby has last said of itself.
#[derive(Clone, Copy)]
pub struct Report {
    /// The timeline that it was receiving.
    pub timeline: u32,
    pub flushed: Lsn,
    pub replayed: Lsn,
}

pub struct Backlog {
    /// Each begins where the last ends, and ends with a record or with a page. The last ends at `received.lsn`.
    chunks: VecDeque<(Lsn, Bytes)>,
    /// The start of a record whose end has not been chosen yet.
    parts: Vec<Bytes>,
    /// The last entry.
    received: Mark,
    /// The last entry of each batch that is not applied, and whether that is a part.
    unapplied: VecDeque<(Mark, bool)>,
    report: Option<Report>,
}

impl Backlog {
    /// Goes on after `mark`, up to which `earlier` holds the WAL.
    pub fn new(mark: Mark, earlier: Vec<u8>) -> Self {
        let chunks = [(Lsn(mark.lsn.0 - earlier.len() as u64), earlier.into())].into();
        Self { chunks, parts: Vec::new(), received: mark, unapplied: [(mark, false)].into(), report: None }
    }

    pub fn received(&self) -> Mark {
        self.received
    }

    /// How far the standby's `pg_wal` is durable.
    pub fn flushed(&self) -> Lsn {
        self.report.map_or(Lsn(0), |report| report.flushed)
    }

    pub fn is_applied(&self) -> bool {
        self.unapplied.is_empty()
    }

    pub fn unreplayed_bytes(&self) -> u64 {
        let replayed = self.report.map_or(self.chunks[0].0, |report| report.replayed);
        self.received.lsn.0.saturating_sub(replayed.0)
    }

    /// What `batch` adds to the entries so far.
    pub fn new_part_of(&self, batch: &Batch) -> Result<Option<Batch>, Fault> {
        match batch.split(self.received.tip.position) {
            (_, Some(new)) if new.after() != self.received.tip => Err(Fault::Diverged(format!(
                "the log does not go on from their position {}",
                self.received.tip.position
            ))),
            (_, new) => Ok(new),
        }
    }

    /// The timeline that the next batch begins, if it does. That must be saved before the batch is pushed.
    pub fn timeline_begun_by(&self, batch: &Batch) -> Result<Option<Timeline>, Fault> {
        let Entry { timeline: number, start, .. } =
            Entry::decode(batch.txns().next().expect("no batch is empty").payload)?;
        Ok((number != self.received.timeline).then_some(Timeline { number, epoch: batch.epoch(), start }))
    }

    /// Adds the next batch.
    pub fn push(&mut self, batch: &Batch, progress: &Progress) -> Result<(), Fault> {
        assert_eq!(batch.after(), self.received.tip, "one task applies");
        for txn in batch.txns() {
            let entry = Entry::decode(txn.payload)?;
            if entry.timeline != self.received.timeline {
                // The last primary was lost in the middle of a record.
                self.parts.clear();
                self.received.timeline = entry.timeline;
            }
            let expected = self.received.lsn + self.parts.iter().map(|part| part.len() as u64).sum();
            if entry.start != expected {
                return Err(Fault::Diverged(format!(
                    "their WAL ends at {expected}, and the log's goes on at {}",
                    entry.start
                )));
            }
            self.parts.push(batch.body().slice_ref(entry.wal));
            let zeros = entry.end() - (entry.start + entry.wal.len() as u64);
            self.parts.extend((zeros > 0).then(|| vec![0; zeros as usize].into()));
            if entry.ending != Ending::Part {
                for bytes in self.parts.drain(..) {
                    let start = self.received.lsn;
                    self.received.lsn = start + bytes.len() as u64;
                    self.chunks.push_back((start, bytes));
                }
            }
            progress.note(txn.position, self.received.lsn);
        }
        self.received.tip = batch.through();
        self.unapplied.push_back((self.received, !self.parts.is_empty()));
        self.advance(progress)
    }

    pub fn take_report(&mut self, report: Report, progress: &Progress) -> Result<(), Fault> {
        self.report = Some(report);
        self.advance(progress)
    }

    fn advance(&mut self, progress: &Progress) -> Result<(), Fault> {
        let Some(Report { timeline, flushed, replayed }) = self.report else { return Ok(()) };
        // That can only be WAL which a forced recovery has given up.
        if let Some(next) = progress.timelines(|all| all.after(timeline)).filter(|next| replayed > next.start)
        {
            return Err(Fault::Diverged(format!(
                "they reach {replayed} on timeline {timeline}, which ends at {}",
                next.start
            )));
        }
        // A server that has restarted can be ahead of the store. Only the log can show that its WAL is the right one.
        if replayed <= self.received.lsn {
            while let Some((mark, is_part)) = self.unapplied.pop_front_if(|(mark, _)| mark.lsn <= replayed) {
                progress.apply(mark, is_part);
            }
        }
        let needed = Lsn(flushed.min(replayed).0.saturating_sub(1)).segment_start();
        while self.chunks.get(1).is_some_and(|(next, _)| *next <= needed) {
            self.chunks.pop_front();
        }
        Ok(())
    }

    /// The WAL from `from` on, until it is `enough` bytes or reaches `limit`. Gives `None` if that is not held any more.
    pub fn read(&self, from: Lsn, limit: Lsn, enough: usize) -> Option<Vec<u8>> {
        let first = self.chunks.partition_point(|(start, _)| *start <= from).checked_sub(1)?;
        let mut wal = Vec::new();
        for (start, bytes) in self.chunks.range(first..) {
            if wal.len() >= enough || from.max(*start) >= limit {
                break;
            }
            let offset = |lsn: Lsn| (lsn.0.saturating_sub(start.0) as usize).min(bytes.len());
            wal.extend_from_slice(&bytes[offset(from)..offset(limit)]);
        }
        Some(wal)
    }
}

#[cfg(test)]
mod tests;
