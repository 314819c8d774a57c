//! `synod txn`.

use std::time::Duration;

use anyhow::{Result, bail};
use synod_client::{Client, Error};
use synod_config::units;
use synod_types::{Outcome, Position, TxnId};
use tokio::time::Instant;

use super::Target;
use crate::engines::{self, RecordKind, driver};
use crate::remote::{ANSWER_WITHIN, Remote};

#[derive(clap::Args)]
pub struct Args {
    /// The transaction's ID, as synod_txn_id() or error 1180 gave it, such as 21-4711
    id: TxnId,
    #[command(flatten)]
    target: Target,
    /// How long to wait for a final answer
    #[arg(long, default_value = "5s", value_parser = units::parse_duration)]
    wait: Duration,
}

pub async fn run(args: Args) -> Result<()> {
    let remote = args.target.remote()?;
    let began = Instant::now();
    // Each request waits only a short time, so that a log node which is cut off does not use up the whole
    // wait.
    let turn = args.wait.min(Duration::from_secs(1));
    let outcome = loop {
        let answer = remote.insist(args.wait, async |log| ask_log(log, args.id, turn).await).await?;
        let outcome = match answer {
            // A schema change that has failed is in the log too, and only the stores list those.
            Answer::Known(Outcome::Committed)
                if ask_stores(&remote, args.id, Position(0)).await == Outcome::Void =>
            {
                Outcome::Void
            }
            Answer::Known(outcome) => outcome,
            Answer::MayBeVoid { chosen } => ask_stores(&remote, args.id, chosen).await,
        };
        if outcome != Outcome::Pending || began.elapsed() >= args.wait {
            break outcome;
        }
        tokio::time::sleep(turn / 10).await;
    };
    say!("{outcome}");
    match outcome {
        Outcome::Committed | Outcome::Aborted | Outcome::Void => Ok(()),
        Outcome::Pending => bail!("it is not settled yet: ask again once `synod status` shows a primary"),
        Outcome::Unclear => bail!("its session committed a part of it, or something else: look at the rows"),
        Outcome::Forgotten => bail!("it is older than `log.outcome_retention`: look for its rows instead"),
    }
}

enum Answer {
    Known(Outcome),
    /// It was chosen, and the log, which ends at `chosen`, no longer shows whether it is a void schema change.
    MayBeVoid {
        chosen: Position,
    },
}

async fn ask_log(log: &Client, id: TxnId, wait: Duration) -> Result<Answer, Error> {
    match log.outcome(id, wait).await? {
        Outcome::Committed => match outcome_of_chosen(log, id).await {
            Err(Error::Trimmed { .. } | Error::Forgotten { .. }) => {
                let chosen = log.status().await?.chosen;
                let is_safe = has_no_void_changes(log, chosen).await;
                Ok(if is_safe { Answer::Known(Outcome::Committed) } else { Answer::MayBeVoid { chosen } })
            }
            outcome => outcome.map(Answer::Known),
        },
        outcome => Ok(Answer::Known(outcome)),
    }
}

/// Whether the record at `position` shows that the log is of an engine whose schema changes are never void.
async fn has_no_void_changes(log: &Client, position: Position) -> bool {
    let batch = async { log.subscribe(position.previous()).await?.next().await }.await;
    batch.is_ok_and(|batch| {
        batch.txns().any(|txn| !driver(engines::of_record(txn.payload)).announces_schema_changes())
    })
}

/// A schema change that is the last record of its epoch is void, unless the next primary has kept it.
async fn outcome_of_chosen(log: &Client, id: TxnId) -> Result<Outcome, Error> {
    let status = log.status().await?;
    let end = if status.view.epoch > id.epoch { log.closed_at(id.epoch).await? } else { status.chosen };
    let batch = log.subscribe(end.previous()).await?.next().await?;
    let is_change = |payload| engines::kind_of(payload) == RecordKind::Announcement;
    if !batch.txns().next().is_some_and(|last| last.id == id && is_change(last.payload)) {
        return Ok(Outcome::Committed);
    }
    if status.chosen <= end {
        return Ok(Outcome::Pending);
    }
    let mut later = log.subscribe(end).await?;
    let batch = later.next().await?;
    let is_void =
        batch.txns().next().is_some_and(|result| engines::kind_of(result.payload) == RecordKind::VoidResult);
    Ok(if is_void && !later.voids().contains_key(&end.next()) { Outcome::Void } else { Outcome::Committed })
}

/// Stores remember the void changes that they have passed. So only one that is past the ID's epoch can tell.
async fn ask_stores(remote: &Remote, id: TxnId, chosen: Position) -> Outcome {
    let poll = remote.poll(ANSWER_WITHIN).await;
    let stores = Vec::from_iter(poll.0.values().filter_map(|member| member.store.as_ref().ok()));
    if stores.iter().any(|store| store.void_changes.contains(&id)) {
        Outcome::Void
    } else if stores.iter().any(|store| store.tip.id.epoch > id.epoch || store.applied >= chosen) {
        Outcome::Committed
    } else {
        Outcome::Pending
    }
}
