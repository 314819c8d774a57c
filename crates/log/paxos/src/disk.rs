//! Tracks the writes that are outstanding, so that the node reports only what is durable.
//!
//! Every promise and acknowledgement rests on one value, the durable [`Mark`]. A mark is attached to
//! the newest write and takes effect when that write is synced. Marks carry their epoch, so a sync that
//! completes after a newer leader replaced the entries acknowledges none of the new ones.

use std::collections::VecDeque;
use std::time::Duration;

use synod_types::planted::{self, Bug};
use synod_types::{Entry, Mark, Write};

use crate::{Output, Time};

/// Names a write. Later writes have higher IDs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId(pub u64);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Unsynced {
    id: WriteId,
    mark: Mark,
    bytes: usize,
    /// When it was output, if it has been.
    began: Option<Time>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Disk {
    /// The writes that the next poll will output.
    queued: Vec<(WriteId, Write)>,
    unsynced: VecDeque<Unsynced>,
    unsynced_bytes: usize,
    issued: WriteId,
    synced: WriteId,
    durable: Mark,
    /// When the disk last finished something, or had nothing to do.
    moved_at: Time,
}

impl Disk {
    pub fn new(durable: Mark, now: Time) -> Self {
        let (issued, synced) = Default::default();
        Self {
            queued: Vec::new(),
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
            issued,
            synced,
            durable,
            moved_at: now,
        }
    }

    pub fn durable(&self) -> Mark {
        self.durable
    }

    pub fn has_synced(&self, id: WriteId) -> bool {
        id <= self.synced
    }

    pub fn last_write(&self) -> WriteId {
        self.issued
    }

    pub fn is_idle(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub fn unsynced_bytes(&self) -> usize {
        self.unsynced_bytes
    }

    pub fn moved_at(&self) -> Time {
        self.moved_at
    }

    /// How long the oldest unsynced write has been under way.
    pub fn waited(&self, now: Time) -> Duration {
        self.unsynced.front().and_then(|write| write.began).map_or(Duration::ZERO, |began| now - began)
    }

    pub fn write(&mut self, write: Write) -> WriteId {
        self.issued.0 += 1;
        let mark = self.unsynced.back().map_or(self.durable, |last| last.mark);
        self.unsynced.push_back(Unsynced { id: self.issued, mark, bytes: 0, began: None });
        self.queued.push((self.issued, write));
        self.issued
    }

    /// Entries appended between two polls share one write.
    pub fn append(&mut self, entry: Entry) {
        let bytes = entry.bytes();
        match self.queued.last_mut() {
            Some((_, Write::Append(entries))) => entries.push(entry),
            _ => drop(self.write(Write::Append(vec![entry]))),
        }
        self.unsynced.back_mut().expect("a queued write is unsynced").bytes += bytes;
        self.unsynced_bytes += bytes;
    }

    /// Makes `mark` the durable mark as soon as everything written so far is synced.
    pub fn mark_when_synced(&mut self, mark: Mark) {
        let newest = self.unsynced.back().map_or(self.durable, |last| last.mark);
        assert!(mark >= newest || planted::is_on(Bug::NoEpochCheck), "a disk's mark never goes back");
        match self.unsynced.back_mut() {
            Some(last) => last.mark = mark,
            None => self.durable = mark,
        }
        if planted::is_on(Bug::AckBeforeFsync) && mark.promised == self.durable.promised {
            self.durable = mark;
        }
    }

    pub fn handle_synced(&mut self, now: Time, id: WriteId) {
        assert!(id <= self.issued, "only a write that was issued can be synced");
        while let Some(write) = self.unsynced.pop_front_if(|write| write.id <= id) {
            (self.synced, self.durable, self.moved_at) = (write.id, write.mark, now);
            self.unsynced_bytes -= write.bytes;
        }
    }

    pub fn poll(&mut self, now: Time, out: &mut Vec<Output>) {
        if self.unsynced.len() == self.queued.len() {
            self.moved_at = now;
        }
        self.unsynced.iter_mut().rev().take(self.queued.len()).for_each(|write| write.began = Some(now));
        out.extend(self.queued.drain(..).map(|(id, write)| Output::Write { id, write }));
    }
}
