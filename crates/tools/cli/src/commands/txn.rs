//! `synod txn`.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{Result, bail};
use synod_client::{Client, Error};
use synod_config::units;
use synod_mariadb_server::VoidChanges;
use synod_types::{Outcome, Position, TxnId};
use tokio::time::{Instant, timeout};

use super::Target;
use crate::engines::{self, RecordKind, driver};
use crate::remote::{ANSWER_WITHIN, Remote};

/// About how many records are searched for a transaction at first. The search widens while no store can tell whether it is void.
const FIRST_REACH: u64 = 10_000;

/// Records may be large, or lie only on a silent member. After this long the stores are asked, and then the search goes on.
const SEARCH_TURN: Duration = Duration::from_secs(1);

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
    let mut reach = FIRST_REACH;
    // The last position at which the transaction may lie.
    let latest = Cell::new(Position(u64::MAX));
    let outcome = loop {
        let answer =
            remote.insist(args.wait, async |log| ask_log(log, args.id, turn, reach, &latest).await).await?;
        let outcome = match answer {
            Answer::Known(outcome) => outcome,
            Answer::MayBeVoid => {
                reach = reach.saturating_mul(4);
                ask_stores(&remote, args.id, latest.get()).await
            }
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
        Outcome::Forgotten => bail!(
            "it is older than `log.outcome_retention`, or than 10,000 failed schema changes: look for its rows instead"
        ),
    }
}

enum Answer {
    Known(Outcome),
    /// It was chosen, and the log has not shown whether it is a void schema change.
    MayBeVoid,
}

async fn ask_log(
    log: &Client,
    id: TxnId,
    wait: Duration,
    reach: u64,
    latest: &Cell<Position>,
) -> Result<Answer, Error> {
    let outcome = log.outcome(id, wait).await?;
    if outcome != Outcome::Committed {
        return Ok(Answer::Known(outcome));
    }
    let chosen = log.status().await?.chosen;
    if has_no_void_changes(log, chosen).await {
        return Ok(Answer::Known(outcome));
    }
    latest.set(latest.get().min(chosen));
    match timeout(SEARCH_TURN, outcome_of_chosen(log, id, reach, latest)).await.unwrap_or(Ok(None)) {
        Ok(Some(outcome)) => Ok(Answer::Known(outcome)),
        Ok(None) | Err(Error::Trimmed { .. } | Error::Forgotten { .. }) => Ok(Answer::MayBeVoid),
        Err(error) => Err(error),
    }
}

/// Whether the record at `position` shows that the log is of an engine whose schema changes are never void.
async fn has_no_void_changes(log: &Client, position: Position) -> bool {
    let batch = async { log.subscribe(position.previous()).await?.next().await }.await;
    batch.is_ok_and(|batch| {
        batch.txns().any(|txn| !driver(engines::of_record(txn.payload)).announces_schema_changes())
    })
}

/// Looks for the transaction backwards from `latest`, in steps that grow to `reach` records. Each miss lowers `latest`.
async fn outcome_of_chosen(
    log: &Client,
    id: TxnId,
    reach: u64,
    latest: &Cell<Position>,
) -> Result<Option<Outcome>, Error> {
    let status = log.status().await?;
    if status.view.epoch > id.epoch {
        latest.set(latest.get().min(log.closed_at(id.epoch).await?));
    }
    let (mut found, mut step) = (None, 1);
    while found.is_none() && step <= reach && latest.get() > Position(0) {
        let end = latest.get();
        // The node's own records come first, since it must ask its peers for older ones.
        let floor = if end > status.history.whole_after { status.history.whole_after } else { Position(0) };
        let after = Position(end.0.saturating_sub(step)).max(floor);
        found = find(log, id, after, end).await?;
        latest.set(found.as_ref().map_or(after, |(position, _)| *position));
        step = step.saturating_mul(10);
    }
    Ok(match found {
        Some((change, RecordKind::Announcement)) if status.chosen <= change => Some(Outcome::Pending),
        Some((change, RecordKind::Announcement)) => Some(result_of(log, change).await?),
        found => found.map(|_| Outcome::Committed),
    })
}

async fn find(
    log: &Client,
    id: TxnId,
    mut after: Position,
    end: Position,
) -> Result<Option<(Position, RecordKind)>, Error> {
    let mut records = log.subscribe(after).await?;
    while after < end {
        for txn in records.next().await?.txns() {
            if txn.id == id {
                return Ok(Some((txn.position, engines::kind_of(txn.payload))));
            }
            after = txn.position;
        }
    }
    Ok(None)
}

/// The record after a schema change says whether it is void.
async fn result_of(log: &Client, change: Position) -> Result<Outcome, Error> {
    let mut later = log.subscribe(change).await?;
    let batch = later.next().await?;
    let is_void =
        batch.txns().next().is_some_and(|result| engines::kind_of(result.payload) == RecordKind::VoidResult);
    Ok(if is_void && !later.voids().contains_key(&change.next()) {
        Outcome::Void
    } else {
        Outcome::Committed
    })
}

/// Stores remember the void changes that they have passed. So only one that is past the transaction can tell.
async fn ask_stores(remote: &Remote, id: TxnId, latest: Position) -> Outcome {
    let poll = remote.poll(ANSWER_WITHIN).await;
    let stores = Vec::from_iter(poll.0.values().filter_map(|member| member.store.as_ref().ok()));
    // After a restart, a store's tip lacks its ID's number.
    let is_other = |tip: TxnId| tip != id && tip.number != 0;
    let any_says =
        |outcome| stores.iter().any(|store| VoidChanges::outcome(&store.void_changes, id) == outcome);
    if any_says(Outcome::Void) {
        Outcome::Void
    } else if any_says(Outcome::Forgotten) {
        Outcome::Forgotten
    } else if stores.iter().any(|store| {
        store.tip.id.epoch > id.epoch
            || store.applied > latest
            || (store.applied == latest && is_other(store.tip.id))
    }) {
        Outcome::Committed
    } else {
        Outcome::Pending
    }
}
