//! Temporary switches for measuring each change by itself. The file that `SYNOD_TUNE` names has `name=number` words.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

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
    LANES = 1,
    SPIN = 500,
    AWAKE = 2,
    JUMP = 1,
    YIELD = 1,
    PERMITS = 32,
}

#[repr(align(128))]
struct Counts([AtomicU64; 4]);
static COUNTS: Counts = Counts([const { AtomicU64::new(0) }; 4]);

pub fn count(which: usize, amount: u64) {
    COUNTS.0[which].fetch_add(amount, Relaxed);
}

pub fn start() {
    let Ok(path) = std::env::var("SYNOD_TUNE") else { return };
    let follow = move || {
        let mut last = String::new();
        loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            if text != last {
                for (name, switch, default) in ALL {
                    let mut words = text.split_whitespace().filter_map(|it| it.split_once('='));
                    let word = words.find(|it| it.0.eq_ignore_ascii_case(name));
                    switch.0.store(word.and_then(|it| it.1.parse().ok()).unwrap_or(*default), Relaxed);
                }
                let [holds, micros, urgent, stalled] = COUNTS.0.each_ref().map(|it| it.swap(0, Relaxed));
                if holds > 0 {
                    let _ = std::fs::write(
                        format!("{path}.stats"),
                        format!("h{} u{urgent} s{stalled}", micros / holds),
                    );
                }
                last = text;
            }
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
    };
    std::thread::spawn(follow);
}
