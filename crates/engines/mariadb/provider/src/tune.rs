//! Temporary switches for measuring each change by itself. The file that `SYNOD_TUNE` names has `name=number` words.

use std::cell::Cell;
use std::io::Write;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

pub struct Switch(AtomicU64);

impl Switch {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }

    pub fn is_on(&self) -> bool {
        self.get() != 0
    }
}

macro_rules! switches {
    ($($name:ident = $default:literal,)*) => {
        $(pub static $name: Switch = Switch(AtomicU64::new($default));)*
        static ALL: &[(&str, &Switch, u64)] = &[$((stringify!($name), &$name, $default)),*];
    };
}

switches! {
    RE = 1,
    AWAKE = 4,
    PAUSE = 1,
    BATCH = 1,
    PERMITS = 32,
    RUNNERS = 0,
    POLL = 1000,
    TEXT = 0,
    DATA = 0,
    DEFER = 1,
    OPP = 0,
    DOORS = 0,
    FAV = 1,
    PRIO = 0,
    LOOK = 0,
    TURN = 100,
}

pub fn pause() {
    if PAUSE.is_on() {
        std::hint::spin_loop();
    }
}

#[repr(align(128))]
struct Counts([AtomicU64; 3]);
const NAMES: [&str; 7] = ["exec", "turn", "log", "hold", "gap", "redo", "plan"];
static COUNTS: [Counts; 7] = [const { Counts([const { AtomicU64::new(0) }; 3]) }; 7];

thread_local!(static MARK: Cell<Instant> = Cell::new(Instant::now()));

pub fn begin() {
    MARK.set(Instant::now());
}

pub fn mark(which: usize) {
    let now = Instant::now();
    count(which, now - MARK.replace(now));
}

pub fn count(which: usize, time: Duration) {
    let ([count, sum, max], time) = (&COUNTS[which].0, time.as_micros() as u64);
    count.fetch_add(1, Relaxed);
    sum.fetch_add(time, Relaxed);
    max.fetch_max(time, Relaxed);
}

pub fn start() {
    let Ok(path) = std::env::var("SYNOD_TUNE") else { return };
    let follow = move || {
        let mut last = String::new();
        let mut slow = std::fs::File::options().append(true).create(true).open(format!("{path}.slow")).unwrap();
        loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            for (name, counts) in NAMES.iter().zip(&COUNTS) {
                let max = counts.0[2].swap(0, Relaxed);
                if max > 8000 {
                    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
                    let _ = slow.write_all(format!("{now} {name} {}\n", max / 1000).as_bytes());
                }
            }
            if text != last {
                for (name, switch, default) in ALL {
                    let mut words = text.split_whitespace().filter_map(|it| it.split_once('='));
                    let word = words.find(|it| it.0.eq_ignore_ascii_case(name));
                    switch.0.store(word.and_then(|it| it.1.parse().ok()).unwrap_or(*default), Relaxed);
                }
                let all = COUNTS.each_ref().map(|it| it.0.each_ref().map(|it| it.swap(0, Relaxed)));
                if all[0][0] > 0 {
                    let [e, t, l, h, g, _, p] = all.map(|it| it[1] / it[0].max(1));
                    let _ = std::fs::write(format!("{path}.stats"), format!("p{p} e{e} t{t} l{l} h{h}+{g} w{}", all[5][0]));
                }
                if TEXT.is_on() { wsrep::huge::huge_text() }
                if DATA.is_on() { wsrep::huge::huge_data() }
                last = text;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    std::thread::spawn(follow);
}
