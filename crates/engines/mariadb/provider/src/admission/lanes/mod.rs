//! Lets the transactions that want one row take turns before they ask InnoDB for it.
//!
//! InnoDB hands a row to a thread that sleeps, so the row idles while that wakes. It also serves in order of arrival, and each
//! arrival and release costs it more as the queue grows. So each row in use has a *lane*, with a queue and one *baton*. Whoever
//! has the baton goes on to InnoDB.
//!
//! - The first few in the queue stay awake, if the row is held only briefly and there are cores to spare.
//! - A transaction is *urgent* once another waits for one of its rows. It then goes first, and never sleeps here. So a circle of
//!   waits moves to InnoDB at once, whose detector of deadlocks breaks it.
//! - A transaction may hold a lock that no lane knows of, such as that of a foreign key or of another index. So it sleeps only
//!   after it has seen somebody else have the row, which shows that it is not in their way.
//! - If the row does not change hands, a waiter takes the baton from the slow holder, and waits in InnoDB.

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::task::Waker;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};

use crate::park::spin_for;
use crate::runners;

const BUCKETS: usize = 4096;

/// A transaction's further rows have no lanes.
const MAX_ROWS: usize = 32;

/// The longest that a waiter spins. It does not begin if the row is usually held for longer.
const SPIN: Duration = Duration::from_micros(500);

/// So many at the front of a queue may spin. A thread can take as long to wake as a holder takes to commit.
const AWAKE: usize = 2;

const LIMITS: Limits =
    Limits { stall: [Duration::from_millis(50), Duration::from_millis(200)], wait: Duration::from_secs(1) };

/// When a waiter gives up.
#[derive(Clone, Copy)]
struct Limits {
    /// The row must change hands within the first of these. The limit doubles each time that it has, up to the second, so that
    /// a hiccup does not send a long queue into InnoDB.
    stall: [Duration; 2],
    /// The whole wait. InnoDB's own timeout begins only after it.
    wait: Duration,
}

pub struct Lanes {
    buckets: Box<[Bucket]>,
    /// How many more threads may spin.
    spare_cores: AtomicUsize,
    limits: Limits,
}

#[derive(Default)]
#[repr(align(64))]
struct Bucket {
    lanes: Mutex<Vec<Lane>>,
    /// Counts the changes to its lanes. A thread that spins watches this.
    changes: AtomicU32,
}

#[derive(Default)]
struct Lane {
    row: u64,
    /// How many transactions have entered it and not left.
    users: usize,
    baton: Option<Arc<Handle>>,
    /// To whom InnoDB has given the row, and when.
    owner: Option<(Arc<Handle>, Instant)>,
    /// How often an owner has released the row, and for how long the last few have had it.
    releases: u64,
    usual_hold: Duration,
    queue: VecDeque<Arc<Handle>>,
}

/// The part of an [`Entrant`] that other threads see.
struct Handle {
    waker: Waker,
    is_urgent: AtomicBool,
    is_asleep: AtomicBool,
}

/// One thread's part in the lanes.
pub struct Entrant {
    handle: Arc<Handle>,
    /// The lanes that it has entered.
    rows: Vec<u64>,
    /// Whether InnoDB has yet to give it the last of those rows.
    is_searching: bool,
    to_wake: Vec<Arc<Handle>>,
}

impl Default for Entrant {
    fn default() -> Self {
        let handle = Handle { waker: runners::waker(), is_urgent: false.into(), is_asleep: false.into() };
        Self { handle: handle.into(), rows: Vec::new(), is_searching: false, to_wake: Vec::new() }
    }
}

impl Handle {
    fn is(self: &Arc<Self>, other: &Arc<Self>) -> bool {
        Arc::ptr_eq(self, other)
    }

    fn is_urgent(&self) -> bool {
        self.is_urgent.load(SeqCst)
    }

    fn wake(&self) {
        if self.is_asleep.load(SeqCst) {
            self.waker.wake_by_ref();
        }
    }
}

impl Lane {
    /// Finds a waiter in the queue, and moves an urgent one ahead of those that are not.
    fn place_of(&mut self, waiter: &Arc<Handle>, is_urgent: bool) -> usize {
        let mut place = self.queue.iter().position(|it| it.is(waiter)).expect("only it leaves the queue");
        if is_urgent {
            self.queue.remove(place);
            place = self.queue.iter().take(place).take_while(|it| it.is_urgent()).count();
            self.queue.insert(place, waiter.clone());
        }
        place
    }

    /// Rather than leave the row idle, a waiter overtakes those who have yet to wake.
    fn is_next(&self, place: usize) -> bool {
        self.queue.iter().take(place.min(4)).all(|it| it.is_asleep.load(Relaxed))
    }

    fn give_baton(&mut self, place: usize) {
        self.baton =
            self.queue.remove(place).inspect(|it| _ = it.is_urgent.fetch_or(!self.queue.is_empty(), SeqCst));
    }

    /// Makes those urgent for whom the queue waits. Gives the ones that were not, which must be woken.
    fn urge(&self) -> [Option<Arc<Handle>>; 2] {
        let ahead = [self.baton.as_ref(), self.owner.as_ref().map(|it| &it.0)];
        ahead.map(|it| it.filter(|it| !it.is_urgent() && !it.is_urgent.swap(true, SeqCst)).cloned())
    }
}

impl Bucket {
    fn lock(&self) -> MutexGuard<'_, Vec<Lane>> {
        spin_for(&self.lanes).unwrap_or_else(|| self.lanes.lock())
    }
}

fn find(lanes: &mut [Lane], row: u64) -> &mut Lane {
    lanes.iter_mut().find(|lane| lane.row == row).expect("a lane stays while it has users")
}

impl Lanes {
    pub fn new(cores: usize) -> Self {
        // On up to eight cores, spinning gains nothing: see journal/mariadb-hot-rows.md.
        Self {
            buckets: (0..BUCKETS).map(|_| Bucket::default()).collect(),
            spare_cores: (cores.saturating_sub(8) / 3).into(),
            limits: LIMITS,
        }
    }

    fn bucket(&self, row: u64) -> &Bucket {
        &self.buckets[row as usize % BUCKETS]
    }

    /// Waits until the entrant should ask InnoDB for `row`. `may_sleep` is asked before each sleep.
    pub fn enter(&self, entrant: &mut Entrant, row: u64, may_sleep: impl FnMut() -> bool) {
        if let Some(lanes) = self.join(entrant, row) {
            self.wait_for_baton(lanes, &entrant.handle, row, may_sleep);
        }
    }

    /// Gives the row's bucket if the entrant has had to queue.
    fn join(&self, entrant: &mut Entrant, row: u64) -> Option<MutexGuard<'_, Vec<Lane>>> {
        if entrant.rows.len() == MAX_ROWS || entrant.rows.contains(&row) {
            return None;
        }
        entrant.rows.push(row);
        entrant.is_searching = true;
        let (me, mut lanes) = (&entrant.handle, self.bucket(row).lock());
        let Some(lane) = lanes.iter_mut().find(|lane| lane.row == row) else {
            lanes.push(Lane { row, users: 1, baton: Some(me.clone()), ..Lane::default() });
            return None;
        };
        lane.users += 1;
        lane.queue.push_back(me.clone());
        Some(lanes)
    }

    fn wait_for_baton<'a>(
        &'a self,
        mut lanes: MutexGuard<'a, Vec<Lane>>,
        me: &Arc<Handle>,
        row: u64,
        mut may_sleep: impl FnMut() -> bool,
    ) {
        let (bucket, arrived) = (self.bucket(row), Instant::now());
        let mut patience = Patience::new(self.limits, arrived, find(&mut lanes, row).releases);
        let (mut is_out_of_the_way, mut is_tired, mut gives_up) = (false, false, false);
        let mut spin_until = arrived + SPIN;
        loop {
            let lane = find(&mut lanes, row);
            let is_urgent = me.is_urgent();
            let place = lane.place_of(me, is_urgent);
            is_out_of_the_way |= lane.owner.is_some() || lane.releases != patience.releases;
            let must_stay_awake = is_urgent || !is_out_of_the_way;
            let is_its_turn = lane.baton.is_none() && (is_tired || lane.is_next(place));
            let is_near = place < AWAKE || must_stay_awake;
            let spins = !is_tired && (lane.baton.is_none() || is_near && lane.usual_hold < SPIN);
            if is_its_turn || gives_up || patience.is_over(lane.releases) || (must_stay_awake && !spins) {
                return lane.give_baton(place);
            }
            let urged = lane.urge();
            let changes = bucket.changes.load(Relaxed);
            me.is_asleep.store(!spins, SeqCst);
            drop(lanes);
            urged.iter().flatten().for_each(|it| it.wake());
            if spins {
                is_tired = !self.spin(spin_until, || bucket.changes.load(Relaxed) != changes);
            } else {
                gives_up = !may_sleep();
                if !gives_up && !me.is_urgent() {
                    runners::sleep(Some(patience.next_check.saturating_duration_since(Instant::now())));
                }
                me.is_asleep.store(false, SeqCst);
                (is_tired, spin_until) = (false, Instant::now() + SPIN);
            }
            lanes = bucket.lock();
        }
    }

    /// Spins until there is a change. Returns false if none has come in time, or if no core is spare.
    fn spin(&self, until: Instant, has_changed: impl Fn() -> bool) -> bool {
        if self.spare_cores.fetch_update(Relaxed, Relaxed, |spare| spare.checked_sub(1)).is_err() {
            return false;
        }
        while !has_changed() && Instant::now() < until {
            std::hint::spin_loop();
        }
        self.spare_cores.fetch_add(1, Relaxed);
        Instant::now() < until
    }

    /// Lets an urgent entrant spin for something else than a row.
    pub fn spin_if_urgent(&self, entrant: &Entrant, limit: Duration, is_over: impl Fn() -> bool) {
        if entrant.handle.is_urgent() {
            self.spin(Instant::now() + limit, is_over);
        }
    }

    /// InnoDB has answered the search that followed [`enter`](Self::enter).
    pub fn note_search(&self, entrant: &mut Entrant, has_row: bool) {
        let Some(&row) = entrant.rows.last().filter(|_| std::mem::take(&mut entrant.is_searching)) else {
            return;
        };
        if has_row {
            let bucket = self.bucket(row);
            let mut lanes = bucket.lock();
            find(&mut lanes, row).owner = Some((entrant.handle.clone(), Instant::now()));
            bucket.changes.fetch_add(1, Relaxed);
        } else {
            entrant.rows.pop();
            self.leave_lane(entrant, row);
            entrant.to_wake.drain(..).for_each(|it| it.wake());
        }
    }

    /// Leaves all lanes, which is enough for those who spin. Those who sleep are woken only by [`leave`](Self::leave).
    pub fn pass(&self, entrant: &mut Entrant) {
        while let Some(row) = entrant.rows.pop() {
            self.leave_lane(entrant, row);
        }
    }

    /// The entrant's transaction is over.
    pub fn leave(&self, entrant: &mut Entrant) {
        self.pass(entrant);
        entrant.handle.is_urgent.store(false, Relaxed);
        entrant.to_wake.drain(..).for_each(|it| it.wake());
    }

    fn leave_lane(&self, Entrant { handle: me, to_wake, .. }: &mut Entrant, row: u64) {
        let bucket = self.bucket(row);
        let mut lanes = bucket.lock();
        let lane = find(&mut lanes, row);
        lane.users -= 1;
        if lane.users == 0 {
            return lanes.retain(|lane| lane.row != row);
        }
        lane.baton.take_if(|it| it.is(me));
        if let Some((_, since)) = lane.owner.take_if(|it| it.0.is(me)) {
            lane.releases += 1;
            // One hiccup must not keep the next waiters from spinning.
            lane.usual_hold = (lane.usual_hold * 3 + since.elapsed().min(SPIN * 2)) / 4;
        }
        bucket.changes.fetch_add(1, Relaxed);
        // One takes the baton, and the others get ready.
        let count = 1 + if lane.usual_hold < SPIN { AWAKE.min(self.spare_cores.load(Relaxed)) } else { 0 };
        to_wake.extend(lane.queue.iter().take(count).filter(|it| it.is_asleep.load(SeqCst)).cloned());
    }
}

/// Tells a waiter when to give up.
struct Patience {
    /// The lane's count of releases at the last check.
    releases: u64,
    next_check: Instant,
    stall_limit: Duration,
    longest_stall: Duration,
    end: Instant,
}

impl Patience {
    fn new(
        Limits { stall: [stall_limit, longest_stall], wait }: Limits,
        now: Instant,
        releases: u64,
    ) -> Self {
        Self {
            releases,
            next_check: now + stall_limit.min(wait),
            stall_limit,
            longest_stall,
            end: now + wait,
        }
    }

    fn is_over(&mut self, releases: u64) -> bool {
        let now = Instant::now();
        if now < self.next_check {
            return false;
        }
        self.stall_limit = (self.stall_limit * 2).min(self.longest_stall);
        self.next_check = (now + self.stall_limit).min(self.end);
        std::mem::replace(&mut self.releases, releases) == releases || now >= self.end
    }
}
