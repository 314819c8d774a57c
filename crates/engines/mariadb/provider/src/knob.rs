//! Temporary switches, from the file that `X_KNOBS` names.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

static KNOBS: [AtomicU64; 26] = [const { AtomicU64::new(0) }; 26];

pub fn get(name: u8) -> u64 {
    KNOBS[usize::from(name - b'a')].load(Relaxed)
}

pub fn or(name: u8, default: u64) -> u64 {
    Some(get(name)).filter(|&it| it > 0).unwrap_or(default)
}

pub fn start() {
    let Ok(path) = std::env::var("X_KNOBS") else { return };
    std::thread::spawn(move || {
        loop {
            let text = std::fs::read_to_string(&path).unwrap_or_default();
            for (knob, name) in KNOBS.iter().zip('a'..).filter(|_| !text.is_empty()) {
                let value = text.split_whitespace().find_map(|it| it.strip_prefix(name)?.parse().ok());
                knob.store(value.unwrap_or(0), Relaxed);
            }
            let sums = *SUMS.lock();
            if sums[6][0] > 0 {
                let name = format!("{path}.sums");
                let _ = std::fs::write(format!("{name}~"), format!("{sums:?}"))
                    .and_then(|()| std::fs::rename(format!("{name}~"), name));
            }
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    });
}

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::Instant;

static START: LazyLock<Instant> = LazyLock::new(Instant::now);
const N: usize = 9;
thread_local! { static MARKS: Cell<[u64; N]> = const { Cell::new([0; N]) }; }
static CHOSEN: [AtomicU64; 65536] = [const { AtomicU64::new(0) }; 65536];
static SUMS: parking_lot::Mutex<[[u64; N + 2]; 8]> = parking_lot::Mutex::new([[0; N + 2]; 8]);

/// What the comparison does: 1 holds the order, 2 reads the catalog, 3 accounts, 4 other rows, 5 has just ended.
static PHASE: [AtomicU64; 3] = [const { AtomicU64::new(0) }; 3];

pub fn phase(phase: u64) {
    match phase {
        1 => PHASE[1].store(now(), Relaxed),
        _ => PHASE[0].store(phase, Relaxed),
    }
    PHASE[2].store(now(), Relaxed);
}

fn now() -> u64 {
    START.elapsed().as_micros() as u64 + 1
}

pub fn chosen(position: u64) {
    CHOSEN[position as usize % 65536].store(now(), Relaxed);
}

/// 0 began, 1 first write, 2 permit, 3 boarded, 4 wants the turn, 5 has it, 6 committed, 7 chosen, 8 woken.
pub fn mark(stage: usize) {
    let mut marks = MARKS.get();
    if marks[stage] == 0 {
        marks[stage] = now();
        MARKS.set(marks);
    }
}

pub fn end(position: u64) {
    let mut marks = MARKS.take();
    marks[7] = CHOSEN[position as usize % 65536].load(Relaxed).max(marks[6]);
    marks[8] = now();
    if marks.contains(&0) || !marks.is_sorted() {
        return;
    }
    let mut sums = SUMS.lock();
    let log = marks[7] - marks[6];
    let is_slow = marks[8] - marks[0] - log > 4000;
    let phase = match PHASE.each_ref().map(|it| it.load(Relaxed)) {
        [_, held, _] if held + 3000 > marks[0] && held < marks[6] => 1,
        [5, _, since] if since + 100_000 < marks[8] => 0,
        [phase, ..] => phase as usize,
    };
    for row in [Some(6), is_slow.then_some(7), Some(phase)].into_iter().flatten() {
        let sum = &mut sums[row];
        sum[0] += 1;
        (1..N).for_each(|at| sum[at] += marks[at] - marks[at - 1]);
        sum[N] += u64::from(is_slow);
        sum[N + 1] += u64::from(log > 5000);
    }
}

pub fn forget() {
    MARKS.take();
}
