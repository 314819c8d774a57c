//! Sleeping until an LSN is reached.

use std::num::NonZeroU32;

use crate::{Bell, Lsn, PAGE_BYTES};

const BELLS: u64 = 64;
const CHANNEL_BYTES: u64 = PAGE_BYTES / 32;

/// Each page of WAL has a bell, and each 256 bytes of it a channel. Waking a sleeper costs the ringer many microseconds, so hardly
/// any is woken too early.
#[repr(C, align(64))]
pub struct LsnBells([Bell; BELLS as usize]);

impl LsnBells {
    /// The bell and the channel that ring when `lsn` is reached.
    pub fn of(&self, lsn: Lsn) -> (&Bell, NonZeroU32) {
        (&self.0[(lsn.0 / PAGE_BYTES % BELLS) as usize], Bell::channel(lsn.0 / CHANNEL_BYTES))
    }

    /// Wakes all who wait for an LSN up to `to`, of which those up to `from` have been woken.
    pub fn ring(&self, from: Lsn, to: Lsn, relays: bool) {
        for (page, channels) in stretches(from, to) {
            if relays {
                self.of(page).0.ring_in_relay(channels);
            } else {
                self.of(page).0.ring(channels);
            }
        }
    }

    /// Temporary.
    pub fn relay(&self, own: Lsn, reached: Lsn) {
        let channels = if own.page_start() == reached.page_start() { up_to(reached) } else { Bell::ALL };
        self.of(own).0.relay(channels);
    }

    /// Wakes everybody.
    pub fn ring_all(&self) {
        self.0.iter().for_each(|bell| bell.ring(Bell::ALL));
    }
}

fn up_to(lsn: Lsn) -> NonZeroU32 {
    let last = Bell::channel(lsn.0 / CHANNEL_BYTES);
    last | (last.get() - 1)
}

/// Each page from that of `from` to that of `to`, with its channels up to `to`. No bell comes twice.
fn stretches(from: Lsn, to: Lsn) -> impl Iterator<Item = (Lsn, NonZeroU32)> {
    let pages = (from.page_start().0..=to.0).step_by(PAGE_BYTES as usize).take(BELLS as usize).map(Lsn);
    pages.map(move |page| (page, if page == to.page_start() { up_to(to) } else { Bell::ALL }))
}
