//! A log is written, cut, crashed and damaged as the input says, on a simulated disk, and opened
//! again. Whatever was done to its files, it never returns a record that was not appended there.
//! While they are unharmed, it also keeps every synced record and brings back none that was cut.

#![no_main]

use std::sync::Arc;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use synod_segments::{Folder, Found, Log, Options, Point, Seek, SimDisk};

const OPTIONS: Options = Options { owner: 7, segment_bytes: 2048 };

#[derive(Arbitrary, Debug)]
enum Step<'a> {
    Append {
        length: u16,
    },
    Flush,
    Sync,
    Cut {
        records: u8,
    },
    /// The disk stops after this many more operations.
    FailAfter(u8),
    Restart {
        power_lost: bool,
        harm: Vec<(u8, Harm<'a>)>,
    },
}

/// Done to one file while the log is closed.
#[derive(Arbitrary, Debug)]
enum Harm<'a> {
    Flip {
        bit: u16,
    },
    Truncate {
        size: u16,
    },
    Delete,
    Overwrite {
        at: u16,
        bytes: &'a [u8],
    },
    /// A write that went to the wrong place: its checksums are all good.
    Misdirect {
        source: u8,
        from: u16,
        to: u16,
        length: u16,
    },
}

fuzz_target!(|input: (u8, Vec<Step<'_>>)| {
    let disk = SimDisk::new(input.0.into());
    let log = Log::open(Arc::new(disk.clone()), OPTIONS).ok();
    let mut world = World { disk, log, appended: Vec::new(), held: Vec::new(), synced: 0, harmed: false };
    for step in input.1 {
        world.take(step);
    }
    world.restart(true, &[]);
});

struct World {
    disk: SimDisk,
    /// `None` after an error, until the next restart.
    log: Option<Log>,
    /// Every payload ever appended, with its index.
    appended: Vec<(u64, Vec<u8>)>,
    /// The payloads that the log should hold now, and how many of them are synced.
    held: Vec<Vec<u8>>,
    synced: usize,
    harmed: bool,
}

impl World {
    fn take(&mut self, step: Step<'_>) {
        let result = match (step, &mut self.log) {
            (Step::Restart { power_lost, harm }, _) => return self.restart(power_lost, &harm),
            (_, None) => return,
            (Step::FailAfter(operations), _) => return self.disk.fail_after(operations.into()),
            (Step::Append { length }, Some(log)) => {
                let index = log.end().index + 1;
                let payload =
                    (self.appended.len() as u32).to_le_bytes().repeat(1 + usize::from(length) % 400);
                self.appended.push((index, payload.clone()));
                self.held.push(payload.clone());
                log.append(index, &payload)
            }
            (Step::Flush, Some(log)) => log.flush(),
            (Step::Sync, Some(log)) => log.sync().map(|()| self.synced = self.held.len()),
            (Step::Cut { records }, Some(log)) => {
                let keep = log.end().index.saturating_sub(u64::from(records % 8));
                self.synced = self.synced.min(keep as usize);
                log.cut(Point { index: keep, key: keep }).map(|()| self.held.truncate(keep as usize))
            }
        };
        if result.is_err() {
            self.log = None;
        }
    }

    fn restart(&mut self, power_lost: bool, harm: &[(u8, Harm<'_>)]) {
        if power_lost {
            self.disk.crash()
        } else {
            self.disk.kill()
        }
        self.log = None;
        harm.iter().for_each(|(file, harm)| self.inflict(*file, harm));
        match Log::open(Arc::new(self.disk.clone()), OPTIONS) {
            Ok(log) => {
                self.check(&log);
                self.log = Some(log);
            }
            Err(error) => assert!(self.harmed, "an unharmed log does not open: {error}"),
        }
    }

    fn inflict(&mut self, file: u8, harm: &Harm<'_>) {
        let files = self.disk.files();
        let pick = |choice: u8| files.get(usize::from(choice) % files.len().max(1));
        let Some((name, size)) = pick(file) else { return };
        let open = |name| self.disk.open(name).unwrap().unwrap();
        let write = |at: u16, bytes: &[u8]| open(name).write_at(bytes, u64::from(at) % (size + 1)).unwrap();
        match *harm {
            Harm::Flip { bit } => self.disk.flip_bit(name, u64::from(bit) % (8 * size + 1)),
            Harm::Truncate { size: shorter } => self.disk.truncate(name, u64::from(shorter) % (size + 1)),
            Harm::Delete => self.disk.delete(name),
            Harm::Overwrite { at, bytes } => write(at, bytes),
            Harm::Misdirect { source, from, to, length } => {
                let source = open(&pick(source).unwrap().0).read_all().unwrap();
                let bytes = &source[usize::from(from) % (source.len() + 1)..];
                write(to, &bytes[..bytes.len().min(length.into())]);
            }
        }
        self.harmed = true;
    }

    fn check(&mut self, log: &Log) {
        let end = log.end().index as usize;
        assert!(self.harmed || (self.synced..=self.held.len()).contains(&end), "the log ends at {end}");
        assert!(end <= self.appended.len(), "the log ends beyond all that was ever appended");
        let mut reader = log.segments().reader();
        for index in 1..=end as u64 {
            let payload = match reader.read(Seek::Index(index), index, 1) {
                Ok(Found::Records(records)) => records[0].payload.to_vec(),
                other => {
                    assert!(self.harmed, "record {index} of an unharmed log: {other:?}");
                    continue;
                }
            };
            assert!(self.harmed || payload == self.held[index as usize - 1], "record {index} came back");
            assert!(self.appended.contains(&(index, payload)), "record {index} was never appended");
        }
        self.held.resize(end, Vec::new());
        self.synced = end;
    }
}
