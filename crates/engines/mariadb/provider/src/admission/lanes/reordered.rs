//! The wait of a reordered request, whose statement fails if it finds its row locked in InnoDB.
//!
//! Such a request takes its rows in another order than its client has, so it can meet a transaction that comes the other way. It
//! looks for that circle itself, and then gives way by going on without the baton. Otherwise it stays until the row is free,
//! even if it is urgent.
//!
//! It holds its cooler rows meanwhile, so it queues ahead of the others. Behind a long queue it would meet many circles, and each
//! would make that queue longer, by a request that runs as it came.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::{Duration, Instant};

use super::{Entrant, Handle, Lane, Lanes, Patience, SPIN, find};

/// So many at the front of a queue may spin. These holders are done several times faster than a thread wakes.
const AWAKE: usize = 4;

/// Nobody wakes a waiter that is urgent already, so it looks for a circle after this long, and then ever more seldom.
const RECHECK: Duration = Duration::from_millis(1);

/// A longer circle ends when the row has stood still for too long, as does one through a lock that no lane knows of.
const LONGEST_CIRCLE: usize = 8;

/// The other waiters get one turn in about so many.
const SHARE_OF_OTHERS: u64 = 4;

impl Lane {
    /// Moves the waiter that has just arrived to the end of those who go first.
    fn favour_last(&mut self) {
        let waiter = self.queue.pop_back().expect("it has just joined");
        waiter.is_favoured.store(true, Relaxed);
        self.queue.insert(self.first_unfavoured(), waiter);
    }

    fn first_unfavoured(&self) -> usize {
        self.queue.iter().take_while(|it| it.is_urgent() || it.is_favoured.load(Relaxed)).count()
    }
}

impl Lanes {
    /// Waits until `row` is free, or the entrant should give up. `may_sleep` is asked before each sleep.
    pub fn enter_without_innodb(&self, entrant: &mut Entrant, row: u64, mut may_sleep: impl FnMut() -> bool) {
        let Some(mut lanes) = self.join(entrant, row) else { return };
        let (me, bucket, arrived) = (&entrant.handle, self.bucket(row), Instant::now());
        let mut patience = Patience::new(self.limits, arrived, find(&mut lanes, row).releases);
        let (mut is_tired, mut gives_up) = (false, false);
        find(&mut lanes, row).favour_last();
        loop {
            let (lane, is_urgent) = (find(&mut lanes, row), me.is_urgent());
            let place = lane.place_of(me, is_urgent);
            // The baton does not show all who have gone on to wait in InnoDB.
            let is_free = lane.users == lane.queue.len();
            if is_free && (is_tired || gives_up || lane.is_next(place)) {
                if lane.releases.is_multiple_of(SHARE_OF_OTHERS)
                    && let Some(other) = lane.queue.get(lane.first_unfavoured())
                {
                    other.is_favoured.store(true, Relaxed);
                }
                return lane.give_baton(place);
            }
            if gives_up || patience.is_over(lane.releases) {
                return drop(lane.queue.remove(place));
            }
            let spins = !is_tired && (is_free || place < AWAKE && lane.usual_hold < SPIN);
            let (urged, changes) = (lane.urge(), bucket.changes.load(Relaxed));
            me.is_asleep.store(!spins, SeqCst);
            drop(lanes);
            urged.iter().flatten().for_each(|it| it.wake());
            let has_news = || bucket.changes.load(Relaxed) != changes || me.is_urgent() != is_urgent;
            if (is_urgent && self.leads_back(row, me)) || !(spins || may_sleep()) {
                gives_up = true;
            } else if spins {
                is_tired = !self.spin(Instant::now() + SPIN, has_news);
            } else if !has_news() {
                let limit = patience.next_check.saturating_duration_since(Instant::now());
                crate::runners::sleep(Some(if is_urgent {
                    limit.min(arrived.elapsed().max(RECHECK))
                } else {
                    limit
                }));
                // It spins again only if the row has moved.
                is_tired = !has_news();
            }
            me.is_asleep.store(false, SeqCst);
            lanes = bucket.lock();
        }
    }

    /// Whether the owner of `row` waits for `me`, perhaps through others.
    fn leads_back(&self, row: u64, me: &Arc<Handle>) -> bool {
        let owner_of =
            |row| Some(self.bucket(row).lock().iter().find(|it| it.row == row)?.owner.as_ref()?.0.clone());
        let next =
            |owner: &Arc<Handle>| Some(owner.wanted.load(SeqCst)).filter(|&row| row != 0).and_then(owner_of);
        std::iter::successors(owner_of(row), next).take(LONGEST_CIRCLE).any(|it| it.is(me))
    }
}
