//! Each thread here stands for a session, and a sleep that nothing but a timeout could end would hang its test.

use std::sync::mpsc::channel;
use std::thread;

use super::*;

const NEVER: Duration = Duration::from_secs(3600);

fn lanes_without_timeouts(cores: usize) -> Lanes {
    Lanes { limits: Limits { stall: [NEVER; 2], wait: NEVER }, ..Lanes::new(cores) }
}

impl Lanes {
    /// A new transaction of this thread's, once it has these rows.
    fn lock(&self, rows: &[u64]) -> Entrant {
        let mut entrant = Entrant::default();
        for &row in rows {
            self.enter(&mut entrant, row, || true);
            self.note_search(&mut entrant, true);
        }
        entrant
    }

    fn wait_for_sleepers(&self, row: u64, count: usize) {
        let sleepers = |lane: &mut Lane| lane.queue.iter().filter(|it| it.is_asleep.load(SeqCst)).count();
        while sleepers(find(&mut self.bucket(row).lock(), row)) < count {
            thread::yield_now();
        }
    }

    fn is_empty(&self) -> bool {
        self.buckets.iter().all(|bucket| bucket.lock().is_empty())
    }
}

#[test]
fn nobody_is_left_asleep_in_whatever_order_rows_are_taken() {
    for cores in [1, 32] {
        let lanes = lanes_without_timeouts(cores);
        let pay = |number: u64| {
            let mut entrant = lanes.lock(&[number % 3, number % 5]);
            thread::yield_now();
            lanes.leave(&mut entrant);
        };
        thread::scope(|threads| (0..12).for_each(|_| drop(threads.spawn(|| (0..100).for_each(pay)))));
        assert!(lanes.is_empty());
    }
}

#[test]
fn sleepers_get_the_row_in_the_order_of_their_arrival() {
    let (lanes, (tell, order)) = (&lanes_without_timeouts(1), &channel());
    let mut holder = lanes.lock(&[7]);
    thread::scope(|threads| {
        for number in 1..=3 {
            threads.spawn(move || {
                let mut entrant = lanes.lock(&[7]);
                tell.send(number).unwrap();
                lanes.leave(&mut entrant);
            });
            lanes.wait_for_sleepers(7, number);
        }
        assert!(order.try_recv().is_err(), "the row is still held");
        lanes.leave(&mut holder);
    });
    assert_eq!(Vec::from_iter(order.try_iter()), [1, 2, 3]);
}

#[test]
fn both_sides_of_a_deadlock_go_on_to_innodb() {
    for cores in [1, 32] {
        let lanes = lanes_without_timeouts(cores);
        let mut first = lanes.lock(&[1]);
        let mut second = thread::scope(|threads| {
            let second = threads.spawn(|| lanes.lock(&[2, 1]));
            lanes.wait_for_sleepers(1, 1);
            lanes.enter(&mut first, 2, || true);
            second.join().unwrap()
        });
        lanes.leave(&mut first);
        lanes.leave(&mut second);
        assert!(lanes.is_empty());
    }
}

/// The second may have locked the row through another index, so that the first waits for it in InnoDB.
#[test]
fn nobody_sleeps_behind_one_who_has_not_got_the_row() {
    let lanes = lanes_without_timeouts(32);
    lanes.enter(&mut Entrant::default(), 7, || true);
    lanes.enter(&mut Entrant::default(), 7, || panic!("it is about to sleep"));
}

#[test]
fn a_search_that_finds_nothing_keeps_nobody_out() {
    let (lanes, mut entrant) = (lanes_without_timeouts(1), Entrant::default());
    lanes.enter(&mut entrant, 7, || true);
    lanes.note_search(&mut entrant, false);
    assert!(lanes.is_empty());
}

#[test]
fn a_wait_ends_at_either_limit_and_at_a_kill() {
    let soon = Duration::from_millis(1);
    for (stall, wait, may_sleep) in [(soon, NEVER, true), (NEVER, soon, true), (NEVER, NEVER, false)] {
        let lanes = Lanes { limits: Limits { stall: [stall; 2], wait }, ..Lanes::new(1) };
        let (_idle_holder, mut waiter) = (lanes.lock(&[7]), Entrant::default());
        lanes.enter(&mut waiter, 7, || may_sleep);
        // If InnoDB has aborted the idle holder, that delays only this one waiter.
        lanes.note_search(&mut waiter, true);
        lanes.leave(&mut waiter);
        lanes.enter(&mut waiter, 7, || panic!("it is about to sleep"));
    }
}
