//! How far the server has got, in the log's terms.
//!
//! An entry is first *noted*, then *applied* once the server shows it, and then *flushed* once it is durable in `pg_wal` and
//! that has been saved. The same holds on a replica and on a primary, which notes and applies an entry when it is chosen.

use std::collections::VecDeque;
use std::path::PathBuf;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use synod_postgres_shared::Lsn;
use synod_runtime::{Closed, Fault};
use synod_types::{Position, Tip};
use tokio::sync::watch;

use crate::Error;
use crate::folder::saved::Saved;
use crate::wal::{Timeline, Timelines};

/// The LSNs of so many entries are remembered, in 8 MiB. That is half a minute at 30,000 commits a second.
const MOST_REMEMBERED: usize = 1 << 20;

/// An entry, and the place in the WAL that it stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub tip: Tip,
    /// Where the last whole record ends, in this entry or before it.
    pub lsn: Lsn,
    pub timeline: u32,
}

#[derive(Clone, Copy)]
struct Applied {
    tip: Tip,
    /// False while a server that has just started may show less than `tip`, or WAL that the log has not borne out.
    is_known: bool,
    is_closed: bool,
}

pub struct Progress {
    dir: PathBuf,
    applied: watch::Sender<Applied>,
    marks: Mutex<Marks>,
    /// What the file holds.
    saved: Mutex<Saved>,
    /// Held while the file is written. It is false once that may no longer happen.
    may_save: Mutex<bool>,
}

struct Marks {
    /// The LSN of each recent entry, from the position `first` on.
    lsns: VecDeque<Lsn>,
    first: Position,
    /// The last entry that this member has given to the log as its primary, or 0.
    proposed: Position,
    /// The last applied entry that is not a part of a record. Only there can a store begin again.
    last_whole: Mark,
    /// Such entries that are not flushed.
    unflushed: VecDeque<Mark>,
}

impl Progress {
    pub fn new(dir: PathBuf, saved: Saved) -> Self {
        let Saved { mark, .. } = saved;
        let marks = Marks {
            lsns: [mark.lsn].into(),
            first: mark.tip.position,
            proposed: Position(0),
            last_whole: mark,
            unflushed: VecDeque::new(),
        };
        let applied = watch::Sender::new(Applied { tip: mark.tip, is_known: false, is_closed: false });
        Self { dir, applied, marks: Mutex::new(marks), saved: Mutex::new(saved), may_save: Mutex::new(true) }
    }

    /// Notes the [`Mark::lsn`] of the next entry.
    pub fn note(&self, position: Position, lsn: Lsn) {
        let mut marks = self.marks.lock();
        assert_eq!(position.since(marks.first), marks.lsns.len() as u64, "entries are noted in order");
        if marks.lsns.len() == MOST_REMEMBERED {
            marks.lsns.pop_front();
            marks.first = marks.first.next();
        }
        marks.lsns.push_back(lsn);
    }

    pub fn propose(&self, position: Position) {
        self.marks.lock().proposed = position;
    }

    /// While this member is the primary, no other can have come further.
    pub fn proposed(&self) -> Position {
        self.marks.lock().proposed
    }

    /// The first entry that covers `lsn`. If that is forgotten, a later one stands in.
    pub fn position_of(&self, lsn: Lsn) -> Position {
        let marks = self.marks.lock();
        Position(marks.first.0 + marks.lsns.partition_point(|&end| end < lsn) as u64)
    }

    /// The last entry that `lsn` covers. If that is forgotten, a later one stands in.
    pub fn position_by(&self, lsn: Lsn) -> Position {
        let marks = self.marks.lock();
        Position(marks.first.0 + marks.lsns.partition_point(|&end| end <= lsn).saturating_sub(1) as u64)
    }

    /// The server shows everything up to `mark`, and nothing that is not in the log.
    pub fn apply(&self, mark: Mark, is_part: bool) {
        if !is_part {
            let mut marks = self.marks.lock();
            marks.last_whole = mark;
            marks.unflushed.push_back(mark);
        }
        self.applied.send_modify(|applied| {
            assert!(mark.tip.position >= applied.tip.position, "a server never goes backward while it runs");
            (applied.tip, applied.is_known) = (mark.tip, true);
        });
    }

    pub fn applied(&self) -> Tip {
        self.applied.borrow().tip
    }

    pub fn last_whole(&self) -> Mark {
        self.marks.lock().last_whole
    }

    pub async fn wait_applied(&self, position: Position) -> Result<(), Closed> {
        let mut applied = self.applied.subscribe();
        let ended = applied.wait_for(|it| it.is_closed || (it.is_known && it.tip.position >= position)).await;
        if ended.is_ok_and(|it| !it.is_closed) { Ok(()) } else { Err(Closed) }
    }

    pub fn saved(&self) -> Saved {
        self.saved.lock().clone()
    }

    pub fn flushed(&self) -> Position {
        self.saved.lock().mark.tip.position
    }

    pub fn timelines<T>(&self, look: impl FnOnce(&Timelines) -> T) -> T {
        look(&self.saved.lock().timelines)
    }

    /// Saves that `pg_wal` is durable up to `lsn`. Blocks.
    pub fn save_flushed(&self, lsn: Lsn) -> Result<(), Fault> {
        self.save(|saved| {
            let mut marks = self.marks.lock();
            let flushed = std::iter::from_fn(|| marks.unflushed.pop_front_if(|mark| mark.lsn <= lsn)).last();
            saved.mark = flushed.unwrap_or(saved.mark);
            Ok(())
        })
    }

    /// Saves that the log has chosen `timeline`. Blocks.
    pub fn save_timeline(&self, timeline: Timeline) -> Result<(), Fault> {
        self.save(|saved| {
            let why =
                || Fault::Diverged(format!("they know another timeline {} than the log's", timeline.number));
            saved.timelines.add(timeline).then_some(()).ok_or_else(why)
        })
    }

    fn save(&self, change: impl FnOnce(&mut Saved) -> Result<(), Fault>) -> Result<(), Fault> {
        let (may_save, mut saved) = (self.may_save.lock(), self.saved());
        if !*may_save {
            return Err(Fault::Restart("the engine is closed".into()));
        }
        change(&mut saved)?;
        if saved != *self.saved.lock() {
            saved.save(&self.dir).map_err(Error::from)?;
            *self.saved.lock() = saved;
        }
        Ok(())
    }

    /// Lets go of the folder, and ends all waits. Blocks.
    pub fn close(&self) {
        *self.may_save.lock() = false;
        self.applied.send_modify(|applied| applied.is_closed = true);
    }
}
