use synod_types::{BatchBuilder, Epoch, Position, Tip};

use super::*;
use crate::folder::saved::Saved;
use crate::wal::Timelines;

const START: u64 = 1000;

struct Replica {
    backlog: Backlog,
    progress: Progress,
    _dir: tempfile::TempDir,
}

impl Replica {
    fn new() -> Self {
        let (dir, mark) =
            (tempfile::tempdir().unwrap(), Mark { tip: Tip::default(), lsn: Lsn(START), timeline: 1 });
        let progress =
            Progress::new(dir.path().into(), Saved { mark, timelines: Timelines::first(Epoch(1)), tried: 0 });
        Self { backlog: Backlog::new(mark, vec![0; START as usize]), progress, _dir: dir }
    }

    fn receive(&mut self, timeline: u32, start: u64, ending: Ending, wal: &[u8]) -> Result<(), Fault> {
        let mut builder = BatchBuilder::new(Epoch(timeline.into()), self.backlog.received().tip);
        builder.push(start, &Entry { timeline, start: Lsn(start), ending, wal }.encode());
        let batch = builder.take().unwrap();
        self.backlog.timeline_begun_by(&batch)?.map(|it| self.progress.save_timeline(it)).transpose()?;
        self.backlog.push(&batch, &self.progress)
    }

    fn report(&mut self, timeline: u32, lsn: u64) -> Result<(), Fault> {
        self.backlog.take_report(Report { timeline, flushed: Lsn(lsn), replayed: Lsn(lsn) }, &self.progress)
    }

    fn offered(&self) -> Vec<u8> {
        self.backlog.read(Lsn(START), Lsn(u64::MAX), usize::MAX).unwrap()
    }
}

#[test]
fn parts_are_held_back_and_count_as_applied_but_never_as_flushed() {
    let mut replica = Replica::new();
    replica.report(1, START).unwrap();
    replica.receive(1, START, Ending::Part, b"half").unwrap();
    replica.progress.save_flushed(Lsn(START)).unwrap();
    assert_eq!((replica.progress.applied().position, replica.progress.flushed()), (Position(1), Position(0)));
    assert_eq!(replica.offered(), b"");
    replica.receive(1, START + 4, Ending::Record, b"rest").unwrap();
    assert_eq!(replica.offered(), b"halfrest");
}

#[test]
fn the_next_timeline_drops_the_parts_of_an_unfinished_record() {
    let mut replica = Replica::new();
    replica.receive(1, START, Ending::Part, b"lost").unwrap();
    replica.receive(2, START, Ending::Record, b"next").unwrap();
    assert_eq!(replica.offered(), b"next");
    assert!(matches!(replica.receive(2, START + 8, Ending::Record, b"gap"), Err(Fault::Diverged(_))));
}

#[test]
fn a_standby_with_wal_that_the_log_has_given_up_never_counts_as_caught_up() {
    let mut replica = Replica::new();
    replica.report(1, START + 8).unwrap();
    replica.receive(1, START, Ending::Record, b"kept").unwrap();
    assert_eq!(replica.progress.applied().position, Position(0));
    let next = replica.receive(2, START + 4, Ending::Record, b"others");
    assert!(matches!(next, Err(Fault::Diverged(_))), "{next:?}");
    assert_eq!(replica.progress.applied().position, Position(0));
}
