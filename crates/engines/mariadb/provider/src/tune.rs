//! Temporary switches for measuring each change by itself. The file that `SYNOD_TUNE` names has `name=number` words.

use std::io::Write;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

pub struct Switch(AtomicU64);

impl Switch {
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

macro_rules! switches {
    ($($name:ident = $default:literal,)*) => {
        $(pub static $name: Switch = Switch(AtomicU64::new($default));)*
        static ALL: &[(&str, &Switch, u64)] = &[$((stringify!($name), &$name, $default)),*];
    };
}

switches! { OFF = 0, FORCE = 0, N = 0, POLL = 200, PERMITS = 32, AWAKE = 4, HOME = 0, WAIT = 3, TURN = 100, }

pub static COUNTS: [AtomicU64; 7] = [const { AtomicU64::new(0) }; 7];
static EVENTS: parking_lot::Mutex<String> = parking_lot::Mutex::new(String::new());

pub fn add(which: usize, n: u64) {
    COUNTS[which].fetch_add(n, Relaxed);
}

pub fn event(name: &str, ms: u64) {
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    EVENTS.lock().push_str(&format!("{now} {name} {ms}\n"));
}

pub fn gap(which: usize, name: &str) {
    static LAST: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    if LAST[which].load(Relaxed) < now && let ms @ 7.. = now.saturating_sub(LAST[which].fetch_max(now, Relaxed)) {
        event(name, ms);
    }
}

pub fn start() {
    let Ok(path) = std::env::var("SYNOD_TUNE") else { return };
    std::thread::spawn(move || {
        let mut last = String::new();
        let mut slow = std::fs::File::options().append(true).create(true).open(format!("{path}.slow")).unwrap();
        loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            let events = std::mem::take(&mut *EVENTS.lock());
            let _ = slow.write_all(events.as_bytes());
            if text != last && !text.is_empty() {
                for (name, switch, default) in ALL {
                    let mut words = text.split_whitespace().filter_map(|it| it.split_once('='));
                    let word = words.find(|it| it.0.eq_ignore_ascii_case(name));
                    switch.0.store(word.and_then(|it| it.1.parse().ok()).unwrap_or(*default), Relaxed);
                }
                let [c, r, e, u, k, l, s] = COUNTS.each_ref().map(|it| it.swap(0, Relaxed));
                if r > 0 {
                    let _ = std::fs::write(format!("{path}.stats"), format!("r{}% {}us {}% k{k} l{l} s{s}", r * 100 / c.max(1), e / r, u * 100 / e.max(1)));
                }
                last = text;
            }
            std::thread::sleep(Duration::from_millis(50));
        }
    });
}
