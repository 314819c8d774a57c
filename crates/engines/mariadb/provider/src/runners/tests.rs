use std::sync::mpsc::{Sender, channel};

use super::pool::{Counters, MAX_WRITTEN_OFF};
use super::*;

const PATIENCE: Duration = Duration::from_secs(60);

fn pool(size: usize, is_governed: bool) -> &'static Pool {
    Pool::start(Lending::prove().unwrap(), size, is_governed, Counters::new(&Metrics::new())).unwrap()
}

/// Says whether a runner has come. On a crowded machine it may be too late.
fn try_to_board(pool: &'static Pool) -> bool {
    BOOKED.set(pool.is_open_to(usize::MAX).then_some(pool));
    board();
    wsrep::is_borrowed()
}

/// Starts a thread that does `work` on a runner. It returns once that has boarded, and the result waits for its end.
fn ride(pool: &'static Pool, work: impl FnOnce() + Send + 'static) -> impl FnOnce() {
    let (tell, news) = channel();
    thread::spawn(move || {
        while !try_to_board(pool) {
            thread::sleep(Duration::from_millis(1));
        }
        tell.send(()).unwrap();
        work();
        alight();
        let _ = tell.send(());
    });
    news.recv_timeout(PATIENCE).expect("it gets a runner");
    move || news.recv_timeout(PATIENCE).expect("its work ends")
}

fn goes_on_by_itself(pool: &'static Pool) -> bool {
    let (tell, news) = channel();
    thread::spawn(move || tell.send(try_to_board(pool)));
    news.recv_timeout(PATIENCE) == Ok(false)
}

/// Keeps a runner until the result is dropped.
fn block(pool: &'static Pool) -> Sender<()> {
    let (release, released) = channel();
    drop(ride(pool, move || _ = released.recv()));
    release
}

#[test]
fn blocked_runners_are_replaced_up_to_a_limit() {
    let pool = pool(1, false);
    let blocked = Vec::from_iter((0..MAX_WRITTEN_OFF).map(|_| block(pool)));
    let deadline = Instant::now() + PATIENCE;
    while !(0..50).all(|_| goes_on_by_itself(pool)) {
        assert!(Instant::now() < deadline, "the threads have no limit");
    }
    drop(blocked);
    ride(pool, || {})();
}

#[test]
fn a_session_goes_on_by_itself_if_no_runner_comes() {
    assert!(goes_on_by_itself(pool(0, false)));
}

#[test]
fn sleepers_keep_no_runner_and_miss_no_wake_up() {
    const SLEEPERS: usize = MAX_WRITTEN_OFF + 8;
    static WAKERS: [OnceLock<Waker>; SLEEPERS] = [const { OnceLock::new() }; SLEEPERS];
    static TURN: AtomicUsize = AtomicUsize::new(usize::MAX);
    let pass_to = |turn: usize| {
        TURN.store(turn, Relaxed);
        WAKERS[turn % SLEEPERS].wait().wake_by_ref();
    };
    let pool = pool(2, false);
    let take_turns = move |place: usize| {
        WAKERS[place].get_or_init(waker);
        for round in 0..30 {
            // It goes to sleep on a runner or by itself, and wakes in either way.
            BOOKED.set((round % 4 < 2).then_some(pool));
            while TURN.load(Relaxed) != round * SLEEPERS + place {
                sleep(None);
            }
            pass_to(round * SLEEPERS + place + 1);
        }
    };
    let sleepers = Vec::from_iter((0..SLEEPERS).map(|place| ride(pool, move || take_turns(place))));
    pass_to(0);
    sleepers.into_iter().for_each(|end| end());
}

#[test]
fn a_wake_up_counts_while_the_thread_is_falling_asleep() {
    let lending = Lending::prove().unwrap();
    let (tell, news) = channel();
    thread::spawn(move || {
        let seat = SEAT.with(Arc::clone);
        assert!(seat.begin(Nap { pool: None, until: None, has_begun: false }));
        waker().wake();
        lending.lend(|loan| seat.keep(loan));
        tell.send(())
    });
    news.recv_timeout(PATIENCE).unwrap();
}

#[test]
fn a_sleep_ends_at_its_limit() {
    ride(pool(1, false), || sleep(Some(Duration::from_millis(5))))();
}

#[test]
fn an_idle_pool_closes_and_leaves_nobody_asleep() {
    let pool = pool(1, true);
    for _ in 0..2 {
        ride(pool, || sleep(Some(PATIENCE * 2)))();
    }
}
