//! Times appending one record and syncing it, on the disk that holds a folder, and then opening the log.
//!
//! `cargo run --release --example sync_latency -- FOLDER RECORD_BYTES SECONDS`

use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, Instant};

use synod_segments::{Log, Options, RealFolder};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, folder, bytes, seconds] = &std::env::args().collect::<Vec<_>>()[..] else {
        return Err("usage: sync_latency FOLDER RECORD_BYTES SECONDS".into());
    };
    let scratch = tempfile::tempdir_in(folder)?;
    let folder = Arc::new(RealFolder::open(&scratch)?);
    let mut log = Log::open(folder.clone(), Options::default())?;
    let (record, mut times) = (vec![1; bytes.parse()?], Vec::new());
    let end = Instant::now() + Duration::try_from_secs_f64(seconds.parse()?)?;
    while times.is_empty() || Instant::now() < end {
        let began = Instant::now();
        log.append(0, &record)?;
        log.sync()?;
        times.push(began.elapsed().as_micros());
    }
    times.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| times[times.len() * rank / 1000]);
    let mean = times.iter().sum::<u128>() / times.len() as u128;

    drop(log);
    let began = Instant::now();
    let megabytes = Log::open(folder, Options::default())?.segments().bytes() / 1_000_000;
    println!(
        "mean {mean} p50 {p50} p99 {p99} p99.9 {p999} µs; {megabytes} MB opened in {:.0?}",
        began.elapsed()
    );
    Ok(())
}
