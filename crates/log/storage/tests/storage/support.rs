//! A model of what a folder should hold, and ways to look at what it does.

use std::sync::Arc;

use synod_segments::{Seek, SimDisk};
use synod_storage::{Error, HistoryFiles, Opened, Options, Read, Storage};
use synod_types::*;

pub const MEMBER: MemberId = MemberId::new(1);
pub const OPTIONS: Options = Options {
    cluster: ClusterId(77),
    member: MEMBER,
    segment_bytes: 3000,
    generation: synod_types::Generation(0),
};
pub const FRESH: Incarnation = Incarnation(99);

pub fn founding() -> Base {
    // Long enough for the state to take several sectors, so that a write of it can be torn.
    let addresses = Addresses { log: "a".repeat(700), ..Addresses::default() };
    Base::founding(Membership::founding([(MEMBER, addresses)]))
}

pub fn created(seed: u64) -> SimDisk {
    let disk = SimDisk::new(seed);
    Storage::create(Arc::new(disk.clone()), &OPTIONS, founding()).unwrap();
    disk
}

pub fn try_open(disk: &SimDisk) -> Result<Opened, Error> {
    Storage::open(Arc::new(disk.clone()), &OPTIONS, FRESH)
}

pub fn open(disk: &SimDisk) -> Opened {
    try_open(disk).unwrap()
}

pub fn epoch_record(end: &Base, epoch: Epoch) -> Entry {
    Entry {
        slot: end.slot.next(),
        epoch,
        position: end.tip.position,
        record: Record::Epoch { previous: end.epoch(), primary: None, nonce: 0 },
    }
}

pub fn batch(end: &Base, numbers: impl IntoIterator<Item = u64>, payload: &[u8]) -> Entry {
    let mut builder = BatchBuilder::new(end.epoch(), end.tip);
    for number in numbers {
        builder.push(number, payload);
    }
    let (position, record) = (builder.tip().position, Record::Batch(builder.take().unwrap()));
    Entry { slot: end.slot.next(), epoch: end.epoch(), position, record }
}

/// A whole log, from slot 2.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Chain(pub Vec<Entry>);

impl Chain {
    /// An epoch record, then batches of two transactions, through slot `last`.
    pub fn through(last: u64) -> Self {
        let mut end = founding();
        let entries = (2..=last).map(|slot| {
            let entry = match slot {
                2 => epoch_record(&end, Epoch(11)),
                _ => batch(&end, [2 * slot, 2 * slot + 1], &[slot as u8; 100]),
            };
            end.advance(&entry);
            entry
        });
        Self(entries.collect())
    }

    pub fn end(&self) -> u64 {
        self.0.len() as u64 + 1
    }

    pub fn between(&self, after: u64, through: u64) -> Vec<Entry> {
        self.0[after as usize - 1..through as usize - 1].to_vec()
    }

    pub fn base_at(&self, slot: u64) -> Base {
        let mut base = founding();
        self.0[..slot as usize - 1].iter().for_each(|entry| base.advance(entry));
        base
    }

    pub fn durable_at(&self, slot: u64) -> Box<Durable> {
        Box::new(Durable {
            promised: Epoch(11),
            ..Durable::new(MEMBER, Incarnation::FOUNDING, self.base_at(slot))
        })
    }

    /// A folder that holds all of it, with the base at `chosen`, and whose process has gone.
    pub fn on_disk(&self, chosen: u64) -> SimDisk {
        let disk = created(0);
        let mut storage = open(&disk).storage;
        storage.write(&Write::Append(self.0.clone())).unwrap();
        storage.write(&Write::Save(self.durable_at(chosen))).unwrap();
        storage.sync().unwrap();
        disk
    }
}

/// The entry in each slot of history, from slot 2; `None` at a hole.
pub fn read_all(history: &HistoryFiles) -> Vec<Option<Entry>> {
    let mut reader = history.reader();
    let read = |slot| match reader.read(Seek::Index(slot), 1).unwrap() {
        Read::Entries(entries) => Some(entries[0].clone()),
        Read::Hole => None,
        Read::End => panic!("slot {slot} is history"),
    };
    (2..=history.chosen().0).map(read).collect()
}

/// The slots that history lacks. All others must hold `chain`'s entries.
pub fn missing(history: &HistoryFiles, chain: &Chain) -> Vec<u64> {
    let lacks = |(found, entry): &(Option<Entry>, &Entry)| {
        found.as_ref().inspect(|found| assert_eq!(found, entry)).is_none()
    };
    read_all(history).into_iter().zip(&chain.0).filter(lacks).map(|(_, entry)| entry.slot.0).collect()
}
