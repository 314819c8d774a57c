//! Reads the files at rest, slowly, so that damage is found while peers can still repair it.

use std::convert::Infallible;
use std::io;
use std::time::Duration;

use crate::host::blocking_with;
use crate::{Host, READ_BYTES, Shared};

/// The pause after each read, which keeps a scrub below 32 MiB/s.
const PACE: Duration = Duration::from_millis(32);

/// A small log is cheap to check, so it is checked more often than the configuration asks: the rest
/// between two passes is this many times the last pass.
const REST_FACTOR: u32 = 1000;

/// The shortest rest between two passes, and the rest before the first.
const MIN_REST: Duration = Duration::from_secs(30);

pub async fn run(shared: &Shared<impl Host>) -> io::Result<Infallible> {
    let mut took = Duration::ZERO;
    loop {
        shared
            .host
            .sleep(
                (took * REST_FACTOR).max(MIN_REST).min(shared.settings.scrub_interval.saturating_sub(took)),
            )
            .await;
        let started = shared.host.now();
        scrub_entries(shared).await?;
        scrub_outcomes(shared).await?;
        took = shared.host.now() - started;
    }
}

async fn scrub_entries(shared: &Shared<impl Host>) -> io::Result<()> {
    let (mut scrubber, mut more) = (shared.files.scrubber(), true);
    while more {
        (scrubber, more) =
            blocking_with(&shared.host, scrubber, |scrubber| scrubber.step(READ_BYTES)).await?;
        shared.host.sleep(PACE).await;
    }
    Ok(())
}

async fn scrub_outcomes(shared: &Shared<impl Host>) -> io::Result<()> {
    let (mut pages, mut more) = (shared.outcomes.export(&shared.outcomes.covered()), true);
    while more {
        (pages, more) = blocking_with(&shared.host, pages, |pages| Ok(pages.next_page()?.is_some())).await?;
        shared.host.sleep(PACE).await;
    }
    Ok(())
}
