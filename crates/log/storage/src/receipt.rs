//! The receipt: what the disk held at its last sync, kept in the machine's memory.
//!
//! A disk that was restored from a snapshot looks like any other, so a log node that starts must
//! ask its peers before it votes. The receipt spares it that after a mere restart of the process.
//! It is written after each sync and before anyone is told of that sync, so a disk that holds all
//! that its receipt names has forgotten nothing that it said on this machine.
//!
//! It compares contents, and so does not care how a disk may have gone back: a snapshot, a loop
//! device, `dd`, or `cp` over the files. A missing receipt costs only the survey of the peers.
//!
//! A receipt knows nothing of what the disk said on *another* machine or in another container.
//! Peers cover that: see [`Durable::next_boot`].

use std::io;

use serde::{Deserialize, Serialize};
use synod_segments::{Folder, MEMORY_BYTES, Memory, Wrapper};
use synod_types::{Durable, Entry, Epoch, NodeId, Slot, codec};

use crate::Options;

const WRAPPER: Wrapper = Wrapper { magic: b"SynodRct", version: 1 };

/// How far the state and the log had got.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Receipt {
    pub state: StateVersion,
    /// The last slot and its epoch. Two logs that share those share everything before them.
    pub end: (Slot, Epoch),
}

/// Identifies one save of the state files.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StateVersion {
    node: NodeId,
    cold_boots: u64,
    sequence: u64,
    promised: Epoch,
}

impl StateVersion {
    pub fn of(durable: &Durable, sequence: u64) -> Self {
        Self { node: durable.node, cold_boots: durable.cold_boots(), sequence, promised: durable.promised }
    }
}

/// Whether a disk is up to date, as far as its receipt tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Freshness {
    /// The disk holds all that the receipt names.
    Current,
    /// The disk lacks some of it.
    Old,
    /// There is no receipt for this disk, or the disk has been in use elsewhere since.
    Unknown,
}

/// Where the receipt is kept.
pub struct Receipts {
    memory: io::Result<Box<dyn Memory>>,
    last: Option<Receipt>,
}

impl Receipts {
    pub fn open(folder: &dyn Folder, options: &Options) -> Self {
        let memory = folder.memory(&format!("synod-{}-{}", options.cluster, options.member));
        let read = |memory: &dyn Memory| codec::decode(WRAPPER.open(&memory.read().ok()?).ok()??).ok();
        Self { last: memory.as_deref().ok().and_then(read), memory }
    }

    /// Why receipts cannot be kept on this machine, if they cannot.
    pub fn error(&self) -> Option<&io::Error> {
        self.memory.as_ref().err()
    }

    /// Judges a disk by the state and the entries that were found on it.
    pub fn judge(&self, durable: &Durable, sequence: u64, entries: &[Entry]) -> Freshness {
        let Some(Receipt { state, end }) = self.last else { return Freshness::Unknown };
        if durable.node != state.node || durable.cold_boots() > state.cold_boots {
            return Freshness::Unknown;
        }
        let has_state = durable.cold_boots() == state.cold_boots
            && sequence >= state.sequence
            && durable.promised >= state.promised;
        let has_log =
            end.0 <= durable.base.slot || entries.iter().any(|entry| (entry.slot, entry.epoch) == end);
        if has_state && has_log { Freshness::Current } else { Freshness::Old }
    }

    /// Replaces the receipt, or withdraws it if given `None`. Everything that it names must be durable
    /// already.
    pub fn put(&mut self, receipt: Option<Receipt>) -> io::Result<()> {
        self.last = receipt;
        let Ok(memory) = &self.memory else { return Ok(()) };
        let mut bytes = [0; MEMORY_BYTES];
        if let Some(receipt) = receipt {
            let wrapped = WRAPPER.wrap(&codec::encode(&receipt));
            bytes[..wrapped.len()].copy_from_slice(&wrapped);
        }
        memory.write(&bytes)
    }

    /// Call this before the log is cut back to `end`, or a crash after the cut would pass for a rollback.
    pub fn cut(&mut self, end: (Slot, Epoch)) -> io::Result<()> {
        match self.last {
            Some(last) if last.end.0 > end.0 => self.put(Some(Receipt { end, ..last })),
            _ => Ok(()),
        }
    }
}
