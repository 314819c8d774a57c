//! Sends `tracing` events to standard error, through a thread of their own.
//!
//! A reader that stops reading must not cost the lease, so callers never wait: when the queue is
//! full, lines are dropped, and a later line says how many.

use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use tracing::level_filters::LevelFilter;

/// The most lines that wait to be written. A failover takes only a few, so this covers a long stall, in about
/// 200 KiB.
const QUEUED_LINES: usize = 1024;
/// How long a process that is ending waits for a reader that may never come.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(200);

/// Names the file that standard error is appended to, where no service manager keeps that small.
// It bounds a process's messages. It is unset by default, since only the starter knows where standard error goes;
// `synod up` sets it. Set it if you append that to a file yourself. The gain was not measured. See journal/defaults.md.
pub const ROTATE_VARIABLE: &str = "SYNOD_LOG_ROTATE";
/// The size at which the file is rotated, which is about 150,000 lines. One older file is kept, so a
/// process's messages take up to twice this.
const ROTATE_AT_BYTES: u64 = 16 << 20;

static QUEUE: OnceLock<Queue> = OnceLock::new();

/// Starts logging at the level that `SYNOD_LOG` names, `info` by default. Later calls do nothing.
pub fn init() {
    let level = std::env::var("SYNOD_LOG").ok().and_then(|name| name.parse().ok());
    let queue = QUEUE.get_or_init(|| match std::env::var_os(ROTATE_VARIABLE) {
        Some(path) => Queue::start(Rotating { out: io::stderr(), path: path.into(), limit: ROTATE_AT_BYTES }),
        None => Queue::start(io::stderr()),
    });
    let subscriber = tracing_subscriber::fmt().with_max_level(level.unwrap_or(LevelFilter::INFO));
    subscriber.with_target(false).with_writer(move || queue).try_init().ok();
}

/// Waits briefly for queued lines to be written. Call it before the process exits or aborts.
pub fn flush() {
    let deadline = Instant::now() + FLUSH_TIMEOUT;
    while QUEUE.get().is_some_and(|queue| queue.counts.unwritten.load(Relaxed) > 0)
        && Instant::now() < deadline
    {
        thread::sleep(Duration::from_millis(1));
    }
}

pub(crate) fn dropped() -> u64 {
    QUEUE.get().map_or(0, |queue| queue.counts.dropped.load(Relaxed))
}

struct Queue {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    unwritten: AtomicU64,
    dropped: AtomicU64,
}

impl Queue {
    fn start(out: impl Write + Send + 'static) -> Self {
        let (lines, queued) = mpsc::sync_channel(QUEUED_LINES);
        let counts = Arc::new(Counts::default());
        let shared = counts.clone();
        let writer = thread::Builder::new().name("logging".into());
        if let Err(error) = writer.spawn(move || drain(queued, out, &shared)) {
            // A panic's hook would wait for this very queue.
            writeln!(io::stderr(), "error: cannot start a thread ({error}); raise the limit on tasks").ok();
            std::process::exit(1);
        }
        Self { lines, counts }
    }
}

/// Write errors are ignored: there is nowhere left to report them.
fn drain(queued: Receiver<Vec<u8>>, mut out: impl Write, counts: &Counts) {
    let mut reported = 0;
    for line in queued {
        out.write_all(&line).ok();
        let dropped = counts.dropped.load(Relaxed);
        if dropped > reported {
            writeln!(out, "{} log lines were dropped: their reader is too slow", dropped - reported).ok();
            reported = dropped;
        }
        counts.unwritten.fetch_sub(1, Relaxed);
    }
}

/// Appends to a file, and moves what it holds to `FILE.1` whenever it reaches a limit.
struct Rotating<W> {
    /// Opened for appending, so it follows the file when that is emptied.
    out: W,
    path: PathBuf,
    limit: u64,
}

impl<W: Write> Write for Rotating<W> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if fs::metadata(&self.path).is_ok_and(|file| file.len() >= self.limit) {
            // It is emptied even if the copy fails, as it will on a full disk.
            fs::copy(&self.path, self.path.with_added_extension("1")).ok();
            fs::File::create(&self.path).ok();
        }
        self.out.write(line)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// The formatter hands over each event whole, in one write.
impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.counts.unwritten.fetch_add(1, Relaxed);
        if self.lines.try_send(line.to_vec()).is_err() {
            self.counts.unwritten.fetch_sub(1, Relaxed);
            self.counts.dropped.fetch_add(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blocked_pipe_costs_lines_but_stalls_nobody() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer);
        for _ in 0..100_000 {
            (&queue).write_all(b"a line that nobody reads\n").unwrap();
        }
        let dropped = queue.counts.dropped.load(Relaxed);
        drop(queue);

        let text = io::read_to_string(reader).unwrap();
        assert!(text.contains("log lines were dropped"));
        assert_eq!(text.matches("nobody reads").count() as u64 + dropped, 100_000);
    }
}
