//! What a round of the log would cost if it were nothing but its sync and its two round trips.

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use serde::Serialize;

const SAMPLES: usize = 1000;
const BLOCK_BYTES: usize = 4096;

/// Medians, each measured alone.
#[derive(Clone, Copy, Serialize)]
pub struct Floor {
    /// Overwriting one block of a file, and syncing it.
    pub sync_ms: f64,
    /// A small message to another thread over loopback, and back.
    pub round_trip_ms: f64,
    /// One sync, a round trip between the store and its log node, and one between two log nodes.
    pub round_ms: f64,
}

impl Floor {
    /// Measures the disk that holds `dir`.
    pub fn measure(dir: &Path) -> io::Result<Self> {
        let [sync_ms, round_trip_ms] = [sync(dir)?, round_trip()?].map(|time| time.as_secs_f64() * 1e3);
        Ok(Self { sync_ms, round_trip_ms, round_ms: sync_ms + 2.0 * round_trip_ms })
    }
}

fn sync(dir: &Path) -> io::Result<Duration> {
    let file = std::fs::File::create(dir.join("floor"))?;
    let write = |block: usize| file.write_all_at(&[1; BLOCK_BYTES], (block * BLOCK_BYTES) as u64);
    // The blocks are allocated first, so that no timed sync has to write metadata.
    (0..SAMPLES).try_for_each(write)?;
    file.sync_all()?;
    median(|block| write(block).and_then(|()| file.sync_data()))
}

fn round_trip() -> io::Result<Duration> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let mut near = TcpStream::connect(listener.local_addr()?)?;
    let (mut far, _) = listener.accept()?;
    let mut message = [0; 256];
    // The thread ends when `near` is closed.
    thread::Builder::new().spawn(move || {
        while far.read_exact(&mut message).and_then(|()| far.write_all(&message)).is_ok() {}
    })?;
    median(|_| near.write_all(&message).and_then(|()| near.read_exact(&mut message)))
}

fn median(mut step: impl FnMut(usize) -> io::Result<()>) -> io::Result<Duration> {
    let timed = |sample| {
        let began = Instant::now();
        step(sample).map(|()| began.elapsed())
    };
    let mut times = (0..SAMPLES).map(timed).collect::<io::Result<Vec<_>>>()?;
    Ok(*times.select_nth_unstable(SAMPLES / 2).1)
}
