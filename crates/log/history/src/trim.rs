//! Removes the files that the policy no longer keeps. The outcomes of their transactions are saved first, so
//! that lookups still work afterwards.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use synod_segments::Point;
use synod_types::Slot;

use crate::{Host, Shared, outcomes};

pub async fn run(shared: &Arc<Shared<impl Host>>) -> io::Result<Infallible> {
    let mut consensus = shared.consensus.subscribe();
    loop {
        let policy = shared.policy();
        if let Some(spent) = policy.spent() {
            let (moved, is_over_budget) = (shared.clone(), policy.is_over_budget());
            shared.host.blocking(move || trim(&moved, spent, is_over_budget)).await?;
        }
        report_damage(shared);
        shared.publish();
        shared.rest(&mut consensus).await;
    }
}

fn trim(shared: &Shared<impl Host>, spent: Point, is_over_budget: bool) -> io::Result<()> {
    if shared.outcomes.saved() < spent {
        outcomes::save(shared)?;
    }
    // If the missing outcomes are only on a member that is away, waiting for them could fill the disk. So a
    // log that is over its budget is trimmed without them.
    let is_held_up = is_over_budget && shared.outcomes_are_unobtainable.load(Relaxed);
    let through = if is_held_up { spent } else { spent.min(shared.outcomes.saved()) };
    shared.trimmed.fetch_max(through.index, Relaxed);
    shared.files.trim(Slot(through.index))
}

fn report_damage(shared: &Shared<impl Host>) {
    for (file, span) in shared.files.take_damage() {
        shared.host.count_damage();
        let (first, last) = (span.after.index + 1, span.through.index);
        tracing::warn!(
            "log file {file} is damaged or missing at slots {first} to {last}; peers will supply them"
        );
    }
}
