//! The memory that a server shares with its store. Each run of a server gets a new one, all zeros.
//!
//! A run begins as a standby, and is promoted at most once. So nothing here is ever reset for another term.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};

use synod_types::Epoch;

use crate::aliases::Aliases;
use crate::lsn::SharedLsn;
use crate::{Bell, Fencing, Hint, Lsn, LsnBells, RecentCommits, Slot, SlotSet, Turns};

/// PostgreSQL never has more processes than this. Slots that are not used take no memory.
pub(crate) const SLOTS: usize = 1 << 18;

/// All fields are atomics, and a process may die between any two steps. So there are no locks.
#[repr(C)]
pub struct Memory {
    /// The epoch of the term as primary, or 0 before it.
    epoch: AtomicU64,
    /// Where the log ended when that term began, or 0 before it.
    pub fork: SharedLsn,
    /// Every record that ends at or before this is chosen. It may lie inside a record that is still being inserted.
    chosen: SharedLsn,
    /// Where the last whole record ends that the store has given to the log.
    proposed: SharedLsn,
    /// These ring for the LSNs that `chosen` passes.
    pub chosen_bells: LsnBells,
    /// The highest LSN that any process waits for. The tap looks for WAL only while it is short of this.
    pub wanted: SharedLsn,
    /// Wakes the tap.
    pub tap_bell: Bell,
    tap_sleeps: AtomicU32,
    /// Counts the tap's steps, apart from those in which it finds a record or a commit stuck.
    pub heartbeat: AtomicU64,
    has_pulse: AtomicU32,
    /// How far a primary's own `pg_wal` is durable.
    pub flushed: SharedLsn,
    /// How far a standby had replayed when the tap last looked. It moves even before the standby admits sessions.
    pub replayed: SharedLsn,
    /// How often in a row replay has rejected the record after that.
    pub rejections: AtomicU32,
    /// Set while a member knows of no other that is the primary. A standby outside a cluster never has it.
    pub lacks_primary: AtomicU32,
    /// Set once the server itself takes logins. A standby does only when it knows all transactions that are open.
    pub takes_logins: AtomicU32,

    /// The last round of confirming the epoch that a session needs. Rounds are numbered from 1, and do not overlap.
    pub asked: AtomicU64,
    /// Wakes the store to begin that round.
    pub asked_bell: Bell,
    /// The last round that has begun.
    pub confirming: AtomicU64,
    /// The last round in which a majority has vouched for the epoch.
    pub confirmed: AtomicU64,
    /// Rings when `confirmed` moves, on that round's channel.
    pub confirmed_bell: Bell,

    /// Says which other member is the primary, as far as the store knows.
    pub primary: Hint,
    door: AtomicU64,
    is_over: AtomicU32,
    is_disk_full: AtomicU32,
    /// The value of `store.disk_reserve`.
    pub disk_reserve: AtomicU64,
    is_last_call: AtomicU32,
    /// The code of the first error that brought the server down, as PostgreSQL packs it.
    pub fatal_error: AtomicU32,
    /// Set if that error came from replaying the WAL.
    pub has_failed_in_redo: AtomicU32,
    /// Set once a checkpoint has written all pages that were replayed after the last crash.
    pub has_whole_pages: AtomicU32,

    /// The wrong names and passwords that the store has yet to count.
    pub denied_logins: AtomicU64,
    /// Counts the logins that were refused because all connections were taken.
    pub refused_logins: AtomicU64,
    /// Set if a session has committed a write since the tap last looked.
    pub has_committed: AtomicU32,
    /// How long some write has been waiting for a lock, with no commit meanwhile.
    pub locked_ms: AtomicU64,
    /// How long one login after another has been refused, with no commit meanwhile.
    pub crowded_ms: AtomicU64,

    /// Evidence for the trial of the hooks: how far the barrier has let WAL through.
    pub barrier_passed: SharedLsn,
    /// Evidence for the same trial: how many new relations have waited for the log.
    pub creations: AtomicU64,

    /// The last number that was given to a transaction of this epoch, by a session or by the store.
    last_number: AtomicU64,
    /// Tells the tap that a session may have been fenced, and is to be ended.
    pub has_fenced: AtomicU32,
    /// The processes whose commit may be in the WAL, and is not yet visible to others.
    pub committing: SlotSet,
    /// The queue of writers.
    pub turns: Turns,
    /// Where the latest commits are in the WAL.
    pub recent_commits: RecentCommits,
    pub(crate) aliases: Aliases,
    slots_used: AtomicU32,
    slots: [Slot; SLOTS],
}

/// Which sessions the server may have. A session that was let in under one value is closed under any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Door {
    /// None, since the member is recovering.
    Closed,
    /// Readers. The number tells this stretch as a replica from earlier ones.
    Replica(u32),
    /// Readers and writers. This never changes again: the gate is what silences a deposed primary.
    Primary,
}

impl Door {
    const PRIMARY: u64 = u64::MAX;

    pub(crate) fn encode(self) -> u64 {
        match self {
            Self::Closed => 0,
            Self::Replica(stretch) => u64::from(stretch) + 1,
            Self::Primary => Self::PRIMARY,
        }
    }
}

impl Memory {
    /// Who is let in now.
    pub fn door(&self) -> Door {
        match self.door.load(SeqCst) {
            0 => Door::Closed,
            Door::PRIMARY => Door::Primary,
            stretch => Door::Replica((stretch - 1) as u32),
        }
    }

    /// Changes who is let in, unless the server is a primary.
    pub fn set_door(&self, door: Door) {
        let value = door.encode();
        let _ = self.door.fetch_update(SeqCst, SeqCst, |old| (old != Door::PRIMARY).then_some(value));
    }

    /// The processes of the sessions that came in by an earlier door.
    pub fn outlived_sessions(&self) -> impl Iterator<Item = u32> {
        // A session gives its door before its process, and a door that a session has come by never returns.
        let sessions = self.slots().iter().map(|slot| (slot.pid.load(SeqCst), slot.door.load(SeqCst)));
        sessions
            .filter(|&(pid, door)| pid != 0 && door != 0 && door != self.door.load(SeqCst))
            .map(|(pid, _)| pid)
    }

    /// Allows the server to write WAL of `epoch` after `fork`.
    pub fn begin_term(&self, epoch: Epoch, fork: Lsn) {
        assert_eq!(self.epoch.swap(epoch.0, SeqCst), 0, "a server is promoted only once");
        self.set_door(Door::Primary);
        self.chosen.set(fork);
        self.fork.set(fork);
    }

    /// The epoch of the term, once that has begun.
    pub fn epoch(&self) -> Option<Epoch> {
        (self.fork.get() != Lsn(0)).then(|| Epoch(self.epoch.load(SeqCst)))
    }

    /// Every record that ends at or before this is chosen.
    pub fn chosen(&self) -> Lsn {
        self.chosen.get()
    }

    /// No member shows a record that ends after this. A replica can learn that a record is chosen before the primary does.
    pub fn proposed(&self) -> Lsn {
        self.proposed.get().max(self.chosen())
    }

    /// The store calls this before it gives the log the records up to `lsn`.
    pub fn publish_proposed(&self, lsn: Lsn) {
        self.proposed.set(lsn);
    }

    /// Moves [`chosen`](Self::chosen) forward, and wakes those who wait for that.
    pub fn publish_chosen(&self, lsn: Lsn) {
        let before = self.chosen.raise(lsn);
        if lsn > before {
            self.chosen_bells.ring(before, lsn);
        }
    }

    /// Has the tap send the WAL up to `lsn`.
    pub fn want(&self, lsn: Lsn) {
        self.wanted.raise(lsn);
        if self.tap_sleeps.swap(0, SeqCst) != 0 {
            self.tap_bell.ring(Bell::ALL);
        }
    }

    /// The tap calls this before it looks at [`wanted`](Self::wanted) for the last time. It is then woken by the next
    /// [`want`](Self::want), while a busy tap costs nobody a system call.
    pub fn announce_tap_sleep(&self) {
        self.tap_sleeps.store(1, SeqCst);
    }

    /// Says that nothing more will be chosen or confirmed. Any process that waits for that must exit without a word.
    pub fn end(&self) {
        self.is_over.store(1, SeqCst);
        self.chosen_bells.ring_all();
        for bell in [&self.tap_bell, &self.asked_bell, &self.confirmed_bell] {
            bell.ring(Bell::ALL);
        }
    }

    /// Whether [`end`](Self::end) has been called.
    pub fn is_over(&self) -> bool {
        self.is_over.load(SeqCst) != 0
    }

    /// Shows the store that the server is not frozen.
    pub fn give_pulse(&self) {
        self.has_pulse.store(1, SeqCst);
    }

    /// Whether the server has done that since the last call.
    pub fn take_pulse(&self) -> bool {
        self.has_pulse.swap(0, SeqCst) != 0
    }

    /// Has commits refused for lack of room, or ends that.
    pub fn set_disk_full(&self, is_full: bool) {
        self.is_disk_full.store(is_full.into(), SeqCst);
    }

    /// Whether commits are to be refused for lack of room.
    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full.load(SeqCst) != 0
    }

    /// Lets no further transaction begin, and says whether any session is still at work.
    pub fn make_last_call(&self) -> bool {
        self.is_last_call.store(1, SeqCst);
        self.slots().iter().any(|slot| slot.is_at_work.load(SeqCst) != 0)
    }

    /// Whether the primary is about to hand over.
    pub fn is_last_call(&self) -> bool {
        self.is_last_call.load(SeqCst) != 0
    }

    /// A number for a transaction that no other in this epoch has.
    pub fn draw_number(&self) -> u64 {
        self.last_number.fetch_add(1, SeqCst) + 1
    }

    pub(crate) fn last_number(&self) -> u64 {
        self.last_number.load(SeqCst)
    }

    /// The slot of the server process with this index, which no other live process has.
    pub fn take_slot(&self, index: usize) -> &Slot {
        let slot = &self.slots[index];
        self.slots_used.fetch_max(index as u32 + 1, SeqCst);
        slot
    }

    /// Every slot that has ever been taken.
    pub fn slots(&self) -> &[Slot] {
        &self.slots[..SLOTS.min(self.slots_used.load(SeqCst) as usize)]
    }

    /// Tries to make sure that no session commits under `number` from now on. An `asker` may stop only its own sessions.
    pub fn fence(&self, number: u64, asker: Option<u32>) -> Fencing {
        if number > self.last_number() {
            return Fencing::Open;
        }
        let fence = |number| self.slots().iter().find_map(|slot| slot.fence(number, asker));
        // A number has its alias before it leaves its slot.
        let result = fence(number).or_else(|| fence(self.aliases.get(number)?));
        if result == Some(Fencing::Closed) {
            self.has_fenced.store(1, SeqCst);
            self.tap_bell.ring(Bell::ALL);
        }
        result.unwrap_or(Fencing::Closed)
    }
}
