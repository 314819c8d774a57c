//! A disk in memory that does the worst that a real one may, the same way for the same seed.

mod files;
mod inode;

use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, ErrorKind};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{FileIdentity, MEMORY_BYTES};
use inode::Inode;

/// A simulated disk with one [`Folder`](super::Folder). Clones are handles to the same disk.
#[derive(Clone, Debug)]
pub struct SimDisk(Arc<Mutex<State>>, Arc<Mutex<Option<Interruption>>>);

/// What another thread does once so many more reads have been made.
struct Interruption {
    reads: u64,
    action: Box<dyn FnOnce() + Send>,
}

impl fmt::Debug for Interruption {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "an interruption after {} reads", self.reads)
    }
}

/// One atomic change to the folder. Each name is linked to an inode, or removed.
type Relink = Vec<(String, Option<u64>)>;

#[derive(Clone, Debug)]
struct State {
    random: SmallRng,
    inodes: BTreeMap<u64, Inode>,
    names: BTreeMap<String, u64>,
    durable_names: BTreeMap<String, u64>,
    unsynced_names: Vec<Relink>,
    /// Ticks for every new file, and serves as both the time and the next inode number.
    clock: u64,
    /// Counts crashes and kills. A file that was opened before the last of them can no longer be used.
    restarts: u64,
    lock: Weak<()>,
    operations: u64,
    bytes_read: u64,
    bytes_written: u64,
    fail_from: Option<u64>,
    capacity: Option<u64>,
    /// The memory of the machine that the disk is in.
    memory: [u8; MEMORY_BYTES],
}

impl SimDisk {
    /// An empty disk.
    pub fn new(seed: u64) -> Self {
        Self::holding(State {
            random: SmallRng::seed_from_u64(seed),
            inodes: BTreeMap::new(),
            names: BTreeMap::new(),
            durable_names: BTreeMap::new(),
            unsynced_names: Vec::new(),
            clock: 0,
            restarts: 0,
            lock: Weak::new(),
            operations: 0,
            bytes_read: 0,
            bytes_written: 0,
            fail_from: None,
            capacity: None,
            memory: [0; MEMORY_BYTES],
        })
    }

    fn holding(state: State) -> Self {
        Self(Arc::new(Mutex::new(state)), Arc::default())
    }

    /// Cuts the power. Any part of what was not synced may be lost: single sectors of a write, in any order,
    /// and single creations, renames and removals. The machine's memory is cleared, and the process ends as
    /// in [`kill`](Self::kill).
    pub fn crash(&self) {
        self.kill();
        let state = &mut *self.0.lock();
        for inode in state.inodes.values_mut() {
            let luck = draw_luck(&mut state.random);
            inode.lose_power(&mut state.random, luck);
        }
        let luck = draw_luck(&mut state.random);
        for relink in std::mem::take(&mut state.unsynced_names) {
            if state.random.random_bool(luck) {
                apply(&mut state.durable_names, &relink);
            }
        }
        state.names.clone_from(&state.durable_names);
        state.forget_unnamed();
        state.memory = [0; MEMORY_BYTES];
    }

    /// Puts this disk into the running machine that `other` is in, whose memory stays as it is.
    pub fn take_place_of(&self, other: &Self) {
        let memory = other.0.lock().memory;
        self.0.lock().memory = memory;
    }

    /// Ends the process but not the machine: unsynced writes stay visible, and stay unsynced.
    /// Open files die, the lock is released and a failure set by `fail_after` is over.
    pub fn kill(&self) {
        let mut state = self.0.lock();
        state.restarts += 1;
        state.lock = Weak::new();
        state.fail_from = None;
    }

    /// Lets that many more changes and syncs succeed, and fails all later ones until the next
    /// [`crash`](Self::crash) or [`kill`](Self::kill). This is how to crash in mid-call.
    pub fn fail_after(&self, operations: u64) {
        let mut state = self.0.lock();
        state.fail_from = Some(state.operations + operations);
    }

    /// Lets that many more reads pass, and runs `action` just before the next, as another thread might.
    pub fn before_read(&self, reads: u64, action: impl FnOnce() + Send + 'static) {
        *self.1.lock() = Some(Interruption { reads, action: Box::new(action) });
    }

    fn interrupt_if_due(&self) {
        let is_due = |it: &mut Interruption| it.reads.checked_sub(1).map(|left| it.reads = left).is_none();
        let due = self.1.lock().take_if(is_due);
        due.into_iter().for_each(|interruption| (interruption.action)());
    }

    /// How many changes and syncs have been asked for.
    pub fn operations(&self) -> u64 {
        self.0.lock().operations
    }

    /// How many bytes have been read.
    pub fn bytes_read(&self) -> u64 {
        self.0.lock().bytes_read
    }

    /// How many bytes have been written.
    pub fn bytes_written(&self) -> u64 {
        self.0.lock().bytes_written
    }

    /// Makes writes fail that would take the files beyond so many bytes in all.
    pub fn set_capacity(&self, bytes: Option<u64>) {
        self.0.lock().capacity = bytes;
    }

    /// An image of the device, as if the power had failed now. Nothing in it shows that it is a copy.
    pub fn snapshot(&self) -> Self {
        let image = Self::holding(self.0.lock().clone());
        image.crash();
        image
    }

    /// A copy made file by file, as by `cp -a`: the same bytes, with new identities.
    pub fn copy(&self) -> Self {
        let mut state = self.0.lock();
        let copy = Self::new(state.random.random());
        copy.0.lock().clock = state.clock;
        drop(state);
        copy.overwrite_with(self);
        copy
    }

    /// Copies `other`'s files over these, as `cp` does: those that exist keep their inodes.
    pub fn overwrite_with(&self, other: &Self) {
        let other = other.0.lock().clone();
        let mut state = self.0.lock();
        for (name, number) in &other.names {
            let target = state.names.get(name).copied().unwrap_or_else(|| state.create(name));
            let identity = state.inodes[&target].identity;
            state.inodes.insert(target, Inode::new(identity, other.inodes[number].cached.clone()));
        }
        state.sync_names();
    }

    /// Every file's name and size, in order of name.
    pub fn files(&self) -> Vec<(String, u64)> {
        let state = self.0.lock();
        let size = |number| state.inodes[number].cached.len() as u64;
        state.names.iter().map(|(name, number)| (name.clone(), size(number))).collect()
    }

    /// Flips one bit, counted from the start of the file, if the file reaches that far.
    pub fn flip_bit(&self, name: &str, bit: u64) {
        self.tamper(name, |bytes| {
            if let Some(byte) = bytes.get_mut((bit / 8) as usize) {
                *byte ^= 1 << (bit % 8);
            }
        });
    }

    /// Shortens a file, durably.
    pub fn truncate(&self, name: &str, size: u64) {
        self.tamper(name, |bytes| bytes.truncate(size as usize));
    }

    /// Removes a file, durably.
    pub fn delete(&self, name: &str) {
        let mut state = self.0.lock();
        state.relink(vec![(name.into(), None)]);
        state.sync_names();
    }

    fn tamper(&self, name: &str, alter: impl Fn(&mut Vec<u8>)) {
        let state = &mut *self.0.lock();
        if let Some(inode) = state.names.get(name).and_then(|number| state.inodes.get_mut(number)) {
            inode.tamper(alter);
        }
    }
}

impl State {
    fn tick(&mut self) -> u64 {
        self.clock += 1;
        self.clock
    }

    fn operate(&mut self) -> io::Result<()> {
        self.operations += 1;
        match self.fail_from {
            Some(last) if self.operations > last => Err(io::Error::other("the simulated disk failed")),
            _ => Ok(()),
        }
    }

    fn used(&self) -> u64 {
        self.names.values().map(|number| self.inodes[number].cached.len() as u64).sum()
    }

    fn make_room(&self, growth: u64) -> io::Result<()> {
        match self.capacity {
            Some(capacity) if growth > 0 && self.used() + growth > capacity => {
                Err(ErrorKind::StorageFull.into())
            }
            _ => Ok(()),
        }
    }

    fn create(&mut self, name: &str) -> u64 {
        let now = self.tick();
        self.inodes.insert(now, Inode::new(FileIdentity { inode: now, born: now }, Vec::new()));
        self.relink(vec![(name.into(), Some(now))]);
        now
    }

    fn relink(&mut self, relink: Relink) {
        apply(&mut self.names, &relink);
        self.unsynced_names.push(relink);
    }

    fn sync_names(&mut self) {
        self.unsynced_names.clear();
        self.durable_names.clone_from(&self.names);
    }

    fn forget_unnamed(&mut self) {
        self.inodes.retain(|number, _| self.names.values().any(|named| named == number));
    }
}

/// Draws the chance that each unsynced change survives a crash. Some crashes keep everything, some nothing,
/// and the rest a part.
fn draw_luck(random: &mut SmallRng) -> f64 {
    [0.0, 0.5, 0.9, 1.0][random.random_range(0..4)]
}

fn apply(names: &mut BTreeMap<String, u64>, relink: &Relink) {
    for (name, inode) in relink {
        match inode {
            Some(inode) => {
                // An inode has one name, even if the rename that took away its last was lost.
                names.retain(|_, other| other != inode);
                names.insert(name.clone(), *inode)
            }
            None => names.remove(name),
        };
    }
}
