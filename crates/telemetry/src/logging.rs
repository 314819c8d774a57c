//! Sends `tracing` events to standard error, through `tracing-appender`'s queue and thread.
//!
//! A reader that stops reading must not cost the lease, so callers never wait: when the queue is
//! full, lines are dropped, and a later line says how many.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use tracing::level_filters::LevelFilter;
use tracing_appender::non_blocking::{ErrorCounter, NonBlocking, NonBlockingBuilder};

/// A failover takes a few lines, so this covers a long stall in about 200 KiB.
const QUEUED_LINES: usize = 1024;
/// How long [`flush`] waits for a reader that may never come.
const FLUSH_PATIENCE: Duration = Duration::from_millis(200);

/// Names the file that standard error is appended to, where no service manager keeps that small.
pub const ROTATE_VARIABLE: &str = "SYNOD_LOG_ROTATE";
/// About 150,000 lines. With the one older file that is kept, a process's messages take twice this.
const ROTATE_AT_BYTES: u64 = 16 << 20;

static QUEUE: OnceLock<Queue> = OnceLock::new();

/// Starts logging at the level that `SYNOD_LOG` names, `info` by default. Later calls do nothing.
pub fn init() {
    let level = std::env::var("SYNOD_LOG").ok().and_then(|name| name.parse().ok());
    let queue =
        QUEUE.get_or_init(|| Queue::start(io::stderr(), std::env::var_os(ROTATE_VARIABLE).map(Into::into)));
    let subscriber = tracing_subscriber::fmt().with_max_level(level.unwrap_or(LevelFilter::INFO));
    subscriber.with_target(false).with_writer(|| queue.writer_for_one_line()).try_init().ok();
}

/// Waits briefly for queued lines to be written. Call it before the process exits or aborts, and
/// after a line that a crash should not lose.
pub fn flush() {
    QUEUE.get().inspect(|queue| queue.flush());
}

pub(crate) fn dropped() -> usize {
    QUEUE.get().map_or(0, |queue| queue.counts.dropped())
}

struct Queue {
    lines: NonBlocking,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    offered: AtomicUsize,
    written: AtomicUsize,
    dropped: OnceLock<ErrorCounter>,
}

impl Counts {
    fn dropped(&self) -> usize {
        self.dropped.get().map_or(0, ErrorCounter::dropped_lines)
    }
}

impl Queue {
    fn start(out: impl Write + Send + 'static, rotated: Option<PathBuf>) -> Self {
        let counts = Arc::new(Counts::default());
        let sink = Sink { out, rotated, counts: counts.clone(), reported_drops: 0 };
        let builder = NonBlockingBuilder::default().lossy(true).buffered_lines_limit(QUEUED_LINES);
        let (lines, guard) = builder.thread_name("logging").finish(sink);
        // Dropping the guard is the library's way to flush. But that ends logging for good, and if
        // the queue is full it prints to standard output, which may be the same blocked pipe.
        std::mem::forget(guard);
        counts.dropped.get_or_init(|| lines.error_counter());
        Self { lines, counts }
    }

    /// The formatter asks for a writer for each event, and hands it the whole event in one write.
    fn writer_for_one_line(&self) -> NonBlocking {
        self.counts.offered.fetch_add(1, Relaxed);
        self.lines.clone()
    }

    fn flush(&self) {
        let (counts, deadline) = (&self.counts, Instant::now() + FLUSH_PATIENCE);
        while counts.written.load(Relaxed) + counts.dropped() < counts.offered.load(Relaxed)
            && Instant::now() < deadline
        {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

/// What the logging thread writes each line to.
struct Sink<W> {
    out: W,
    /// The file behind `out`, if it is ours to keep small.
    rotated: Option<PathBuf>,
    counts: Arc<Counts>,
    reported_drops: usize,
}

impl<W: Write> Write for Sink<W> {
    /// Errors are ignored, since there is nowhere left to report them.
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.rotated.as_deref().inspect(|file| rotate_if_full(file));
        self.out.write_all(line).ok();
        let unreported = self.counts.dropped() - self.reported_drops;
        if unreported > 0 {
            writeln!(self.out, "{unreported} log lines were dropped: their reader is too slow").ok();
            self.reported_drops += unreported;
        }
        self.counts.written.fetch_add(1, Relaxed);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}

/// Moves what a full file holds to `FILE.1`. Standard error was opened for appending, so it follows
/// the file when that is emptied.
fn rotate_if_full(file: &Path) {
    if fs::metadata(file).is_ok_and(|file| file.len() >= ROTATE_AT_BYTES) {
        // It is emptied even if the copy fails, as it will on a full disk.
        fs::copy(file, file.with_added_extension("1")).ok();
        fs::File::create(file).ok();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_blocked_pipe_costs_lines_but_stalls_nobody() {
        let (reader, writer) = io::pipe().unwrap();
        let queue = Queue::start(writer, None);
        for _ in 0..100_000 {
            queue.writer_for_one_line().write_all(b"a line that nobody reads\n").unwrap();
        }
        let dropped = queue.counts.dropped();

        // The logging thread never ends, so there is no end of file to wait for.
        let mut lines = io::BufRead::lines(io::BufReader::new(reader)).map(Result::unwrap);
        let mut notices = 0;
        for _ in dropped..100_000 {
            notices += lines.by_ref().take_while(|line| line.contains("log lines were dropped")).count();
        }
        assert!(notices > 0);
    }
}
