//! Reads the rows at rest over and over, so that damage is found before a query meets it.

use std::time::{Duration, Instant};

use synod_telemetry::Counter;
use tokio::sync::oneshot;

use crate::Engine;
use crate::error::blocking;

/// At this rate a pass over 2 TB takes 17 hours, and takes little from a disk that serves commits.
const BYTES_PER_SECOND: f64 = 32e6;

/// Scrubs at once, since damage is likeliest after a stop, and then every `interval`.
/// What it finds, [`Engine::failed`] reports.
pub(crate) async fn run<E: Engine>(engine: E, interval: Duration, passes: Counter) {
    loop {
        let began = Instant::now();
        let (_wanted, cancelled) = oneshot::channel::<()>();
        let engine = engine.clone();
        match blocking(move || pass(&engine, cancelled)).await {
            Ok(()) => passes.inc(),
            Err(error) => tracing::warn!("the scrub stopped early: {error}"),
        }
        tokio::time::sleep(interval.saturating_sub(began.elapsed())).await;
    }
}

fn pass<E: Engine>(engine: &E, mut cancelled: oneshot::Receiver<()>) -> std::io::Result<()> {
    engine.scrub(&mut |bytes| {
        std::thread::sleep(Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND));
        cancelled.try_recv() == Err(oneshot::error::TryRecvError::Empty)
    })
}
