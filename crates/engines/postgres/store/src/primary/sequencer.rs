//! Turns pieces of WAL into entries, and works out how far the server may take its WAL for chosen.

use std::collections::VecDeque;
use std::time::Duration;

use synod_postgres_shared::Lsn;
use synod_types::{Batch, BatchBuilder, CommitClock, Position, Throttle, Tip};

use crate::progress::{Mark, Progress};
use crate::wal::{Ending, Entry, Piece, Timeline};

/// No piece is added to a batch of this size. The tap then waits, and with it the server once its buffers are full.
const FULL_BATCH_BYTES: usize = 2 << 20;

pub struct Sequencer {
    timeline: Timeline,
    batches: BatchBuilder,
    pub clock: CommitClock,
    throttle: Throttle,
    was_throttled: bool,
    /// The entries that are not chosen, and whether each is a part.
    unchosen: VecDeque<(Mark, bool)>,
    /// Where the last whole record ends among those that are sequenced, and among those that are chosen.
    sequenced_end: Lsn,
    chosen_end: Lsn,
    /// Every record that ends at or before this is sequenced.
    pub tapped: Lsn,
    /// The server may use its new timeline only once a restart would keep that.
    pub is_timeline_saved: bool,
    pub is_deposed: bool,
}

impl Sequencer {
    pub fn new(timeline: Timeline, tip: Tip) -> Self {
        Self {
            timeline,
            batches: BatchBuilder::new(timeline.epoch, tip),
            clock: CommitClock::default(),
            throttle: Throttle::default(),
            was_throttled: false,
            unchosen: VecDeque::new(),
            sequenced_end: timeline.start,
            chosen_end: timeline.start,
            tapped: timeline.start,
            is_timeline_saved: false,
            is_deposed: false,
        }
    }

    pub fn sequenced(&self) -> Position {
        self.batches.tip().position
    }

    pub fn sequenced_end(&self) -> Lsn {
        self.sequenced_end
    }

    /// Whether the next piece must wait.
    pub fn is_full(&mut self) -> bool {
        self.was_throttled |= self.throttle.is_holding_back();
        self.batches.bytes() >= FULL_BATCH_BYTES || self.throttle.is_holding_back()
    }

    pub fn push(&mut self, piece: &Piece, number: u64) {
        assert!(!self.is_deposed, "a deposed primary sequences nothing");
        let entry = Entry {
            timeline: self.timeline.number,
            start: piece.start,
            ending: piece.ending,
            wal: &piece.wal,
        };
        let is_part = piece.ending == Ending::Part;
        if !is_part {
            self.sequenced_end = entry.end();
        }
        // WAL that exists cannot be refused. On a full disk, the library refuses commits before they write any.
        let _ = self.throttle.admit(piece.wal.len());
        self.batches.set_time(self.clock.now());
        let tip = self.batches.push(number, &entry.encode());
        self.unchosen
            .push_back((Mark { tip, lsn: self.sequenced_end, timeline: self.timeline.number }, is_part));
    }

    pub fn take_batch(&mut self) -> Option<Batch> {
        self.batches.take()
    }

    /// Returns whether any piece was held back since the last call.
    pub fn refill(&mut self, headroom: u64, elapsed: Duration) -> bool {
        self.throttle.refill(headroom, elapsed);
        std::mem::take(&mut self.was_throttled)
    }

    pub fn choose(&mut self, through: Position, progress: &Progress) {
        assert!(through <= self.sequenced(), "the log chooses only what was sequenced");
        let chosen =
            std::iter::from_fn(|| self.unchosen.pop_front_if(|(mark, _)| mark.tip.position <= through));
        if let Some((mark, is_part)) =
            chosen.inspect(|(mark, _)| progress.note(mark.tip.position, mark.lsn)).last()
        {
            self.chosen_end = mark.lsn;
            progress.apply(mark, is_part);
        }
    }

    /// Whether the log has chosen a record of the new timeline.
    pub fn has_chosen_timeline(&self) -> bool {
        self.chosen_end > self.timeline.start
    }

    /// Every record that ends at or before this is chosen.
    ///
    /// While nothing is in flight, it reaches into the record that the server is still inserting. The server can then write
    /// the start of that and reuse the buffers, without which a record that is larger than they are could never become whole.
    pub fn safe(&self) -> Lsn {
        match (self.is_timeline_saved, self.unchosen.is_empty()) {
            (false, _) => self.timeline.start,
            (true, false) => self.chosen_end,
            (true, true) => self.chosen_end.max(self.tapped),
        }
    }
}
