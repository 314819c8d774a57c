//! Temporary: switches in `TRIAL`, and a trace of each commit in the file `TRACE`.
#![allow(clippy::all, clippy::undocumented_unsafe_blocks)]
use std::cell::{Cell, RefCell};
use std::io::Write;
use std::sync::LazyLock;

static TRIAL: LazyLock<String> = LazyLock::new(|| std::env::var("TRIAL").unwrap_or_default());
static TRACE: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("TRACE").ok());
thread_local! {
    static NOW: Cell<[u64; 8]> = const { Cell::new([0; 8]) };
    static ALL: RefCell<Vec<u8>> = RefCell::new(Vec::with_capacity(40 << 20));
}

pub fn is_on(name: &str) -> bool {
    TRIAL.contains(name)
}

fn clock(id: libc::clockid_t) -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(id, &mut time) };
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

/// 0 received, 1 has its turn, 2 first executes, 3 has committed, 4 has answered. 6 and 7 are the CPU's clock at 2 and 3.
pub fn stage(stage: usize) {
    if TRACE.is_none() {
        return;
    }
    let mut now = if stage == 0 { [0; 8] } else { NOW.get() };
    if now[stage] != 0 {
        return;
    }
    now[stage] = clock(libc::CLOCK_REALTIME);
    if stage == 2 || stage == 3 {
        now[stage + 4] = clock(libc::CLOCK_THREAD_CPUTIME_ID);
    }
    NOW.set(now);
    if stage == 4 && now[3] != 0 && now[2] != 0 {
        ALL.with_borrow_mut(|all| all.extend(now.iter().flat_map(|it| it.to_le_bytes())));
    }
}

pub fn save() {
    if let Some(mut file) = TRACE.as_ref().and_then(|it| std::fs::File::options().append(true).open(it).ok())
    {
        let _ = ALL.with_borrow(|all| file.write_all(all));
    }
}
