//! One simulated file: what reads see, what the platter holds, and the writes in between.

use rand::Rng;

use crate::FileIdentity;

const SECTOR: usize = 512;

#[derive(Clone, Debug)]
enum Change {
    Write { offset: usize, bytes: Vec<u8> },
    Resize(usize),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Inode {
    pub identity: FileIdentity,
    pub cached: Vec<u8>,
    durable: Vec<u8>,
    unsynced: Vec<Change>,
}

impl Inode {
    pub fn new(identity: FileIdentity, bytes: Vec<u8>) -> Self {
        Self { identity, cached: bytes.clone(), durable: bytes, unsynced: Vec::new() }
    }

    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        put(&mut self.cached, offset, bytes);
        self.unsynced.push(Change::Write { offset, bytes: bytes.to_vec() });
    }

    pub fn resize(&mut self, size: usize) {
        self.cached.resize(size, 0);
        self.unsynced.push(Change::Resize(size));
    }

    pub fn sync(&mut self) {
        for change in self.unsynced.drain(..) {
            match change {
                Change::Write { offset, bytes } => put(&mut self.durable, offset, &bytes),
                Change::Resize(size) => self.durable.resize(size, 0),
            }
        }
    }

    /// Fails a sync as Linux does: the dirty pages stay readable, but no later sync will write them.
    pub fn fail_sync(&mut self) {
        self.unsynced.retain(|change| matches!(change, Change::Resize(_)));
    }

    /// Each unsynced sector reaches the platter with probability `luck`, whatever the others do.
    pub fn lose_power(&mut self, random: &mut impl Rng, luck: f64) {
        for change in self.unsynced.drain(..) {
            match change {
                Change::Resize(size) if random.random_bool(luck) => self.durable.resize(size, 0),
                Change::Resize(_) => {}
                Change::Write { mut offset, bytes } => {
                    let mut rest = &bytes[..];
                    while !rest.is_empty() {
                        let (sector, later) = rest.split_at(rest.len().min(SECTOR - offset % SECTOR));
                        if random.random_bool(luck) {
                            put(&mut self.durable, offset, sector);
                        }
                        (offset, rest) = (offset + sector.len(), later);
                    }
                }
            }
        }
        self.cached.clone_from(&self.durable);
    }

    /// Alters the cache and the platter alike, behind the file system's back.
    pub fn tamper(&mut self, alter: impl Fn(&mut Vec<u8>)) {
        self.sync();
        alter(&mut self.cached);
        alter(&mut self.durable);
    }
}

fn put(file: &mut Vec<u8>, offset: usize, bytes: &[u8]) {
    if file.len() < offset + bytes.len() {
        file.resize(offset + bytes.len(), 0);
    }
    file[offset..][..bytes.len()].copy_from_slice(bytes);
}
