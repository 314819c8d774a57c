//! Sleeping until an LSN is reached.

use std::num::NonZeroU32;

use crate::{Bell, Lsn, PAGE_BYTES};

const BELLS: u64 = 64;
const CHANNEL_BYTES: u64 = PAGE_BYTES / 32;

/// Each page of WAL has a bell, and each 256 bytes of it a channel. So hardly anybody is woken too early, which would cost the
/// ringer as many microseconds as any other waking.
#[repr(C, align(64))]
pub struct LsnBells([Bell; BELLS as usize]);

impl LsnBells {
    /// The bell and the channel that ring when `lsn` is reached.
    pub fn of(&self, lsn: Lsn) -> (&Bell, NonZeroU32) {
        (&self.0[bell_of(lsn)], channel_of(lsn))
    }

    /// Wakes all who wait for an LSN after `from`, and up to `to`.
    pub fn ring(&self, from: Lsn, to: Lsn) {
        rings(from, to).for_each(|(bell, channels)| self.0[bell].ring(channels));
    }

    /// Wakes everybody.
    pub fn ring_all(&self) {
        self.0.iter().for_each(|bell| bell.ring(Bell::ALL));
    }
}

fn bell_of(lsn: Lsn) -> usize {
    (lsn.0 / PAGE_BYTES % BELLS) as usize
}

fn channel_of(lsn: Lsn) -> NonZeroU32 {
    Bell::channel(lsn.0 / CHANNEL_BYTES)
}

fn rings(from: Lsn, to: Lsn) -> impl Iterator<Item = (usize, NonZeroU32)> {
    let pages = (from.page_start().0..=to.0).step_by(PAGE_BYTES as usize).take(BELLS as usize).map(Lsn);
    let up_to_the_last = channel_of(to) | (channel_of(to).get() - 1);
    pages.map(move |page| (bell_of(page), if page == to.page_start() { up_to_the_last } else { Bell::ALL }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn wakes(from: u64, to: u64, sleeper: u64) -> bool {
        let (bell, channel) = (bell_of(Lsn(sleeper)), channel_of(Lsn(sleeper)).get());
        rings(Lsn(from), Lsn(to)).any(|it| it.0 == bell && it.1.get() & channel != 0)
    }

    #[test]
    fn all_whose_lsn_is_reached_are_woken_and_none_of_those_just_beyond() {
        let lap = BELLS * PAGE_BYTES;
        for from in [0, 255, 256, PAGE_BYTES - 1, lap - 8, lap + 4000] {
            for length in [1, 256, 700, PAGE_BYTES, lap - PAGE_BYTES, lap - 1, lap, lap + 300, 3 * lap] {
                let to = from + length;
                assert!((from + 1..=to).rev().step_by(97).all(|it| wakes(from, to, it)), "{from} to {to}");
                let mut beyond = (to + CHANNEL_BYTES..to + 4 * PAGE_BYTES).step_by(97);
                assert!(length > PAGE_BYTES || !beyond.any(|it| wakes(from, to, it)), "{from} to {to}");
            }
        }
    }
}
