//! `synod tail`.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::io::{self, BufWriter, Write};
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use serde_json::{Value as Json, json};
use synod_client::{Client, Error, Status};
use synod_config::EngineKind;
use synod_types::{Batch, Epoch, MemberId, Position, Txn};
use tokio::time::{sleep, timeout};

use super::Target;
use crate::engines::{self, Description, driver};
use crate::remote::{ANSWER_WITHIN, Remote};

/// A quiet log cannot be told from a frozen log node, so after this much silence the best log node is
/// looked for again.
const SILENCE: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A majority may take this long to say where the log ends, which allows for a failover.
const CONFIRM_WITHIN: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The first position to print [default: the oldest that the log still has]
    #[arg(long, value_name = "POSITION")]
    from: Option<u64>,
    /// Go on with each transaction as it is chosen, through any failover
    #[arg(long, short)]
    follow: bool,
    /// Read only this member's log node, as far as it knows the log to be chosen
    #[arg(long)]
    member: Option<MemberId>,
}

pub async fn run(args: Args) -> Result<()> {
    let remote = args.target.remote()?;
    let (mut log, status) = source(&remote, args.member).await?;
    let printed = args.from.map_or(status.history.trimmed, |from| Position(from).previous());
    let end = match (args.follow, args.member) {
        (true, _) => Some(Position(u64::MAX)),
        (false, Some(_)) => Some(status.chosen),
        (false, None) => timeout(CONFIRM_WITHIN, confirmed_end(&remote, &mut log)).await.ok(),
    };
    let mut tail = Tail {
        start: printed,
        printed,
        epoch: status.view.epoch,
        end: end.unwrap_or(status.chosen),
        may_skip: args.from.is_none(),
        voids: BTreeSet::new(),
        describer: Describer::default(),
    };
    loop {
        let relayed = tokio::select! {
            relayed = tail.relay(&log) => relayed,
            never = keep_track_of_members(&remote) => match never {},
        };
        let Err(error) = relayed else {
            ensure!(
                end.is_some(),
                "no majority has confirmed that the log ends at position {}, so later commits may be missing. \
                 To read only what one member knows, give --member",
                tail.end
            );
            return Ok(());
        };
        match error.downcast_ref() {
            None if error
                .downcast_ref::<io::Error>()
                .is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe) =>
            {
                return Ok(());
            }
            Some(Error::Trimmed { oldest }) => {
                bail!(
                    "position {} is trimmed: the first that the log still has is {}",
                    tail.printed.next(),
                    oldest.next()
                )
            }
            Some(Error::Disconnected(_)) => sleep(RETRY_AFTER).await,
            _ if error.is::<tokio::time::error::Elapsed>() => {}
            _ => return Err(error),
        }
        // The last log node is not simply tried again: it may have been removed since.
        log = loop {
            match source(&remote, args.member).await {
                Ok((better, _)) => break better,
                Err(error) if !args.follow => return Err(error),
                Err(_) => sleep(RETRY_AFTER).await,
            }
        };
    }
}

/// A follower may not have heard yet of the latest commits. This moves on to a log node that can ask a majority.
async fn confirmed_end(remote: &Remote, log: &mut Client) -> Position {
    loop {
        if let Ok(Ok(end)) = timeout(ANSWER_WITHIN, log.confirm()).await {
            return end;
        }
        sleep(RETRY_AFTER).await;
        if let Ok((better, _)) = source(remote, None).await {
            *log = better;
        }
    }
}

/// Those that the file lists may all be replaced while the log is never quiet.
async fn keep_track_of_members(remote: &Remote) -> Infallible {
    loop {
        sleep(SILENCE).await;
        remote.poll(ANSWER_WITHIN).await;
    }
}

async fn source(remote: &Remote, member: Option<MemberId>) -> Result<(Client, Status)> {
    // A tail outlives its certificate. If the files are being replaced just now, the next try reads them.
    let _ = remote.credentials.reload();
    let Some(member) = member else {
        return remote
            .poll(ANSWER_WITHIN)
            .await
            .best_log_node()
            .map(|(log, status)| (log.clone(), status.clone()));
    };
    let seen = remote.poll(ANSWER_WITHIN).await.member(member)?.clone();
    Ok((
        seen.client,
        seen.log.map_err(|error| anyhow!("member {member}'s log node does not answer: {error}"))?,
    ))
}

struct Tail {
    /// The position before the first that it prints.
    start: Position,
    printed: Position,
    /// The latest epoch whose log is known to pass through `printed`.
    epoch: Epoch,
    end: Position,
    /// Whether to pass over a transaction that is partly trimmed, because no position was asked for.
    may_skip: bool,
    /// The void records that it has heard of.
    voids: BTreeSet<Position>,
    describer: Describer,
}

impl Tail {
    async fn relay(&mut self, log: &Client) -> Result<()> {
        let end = self.end;
        if self.printed >= end {
            return Ok(());
        }
        self.check_history(log, timeout(SILENCE, log.status()).await??.view.epoch).await?;
        let mut subscription = timeout(SILENCE, log.subscribe(self.printed)).await??;
        let mut out = BufWriter::new(io::stdout());
        while self.printed < end {
            let batch = subscription.next_unless_silent(SILENCE).await??;
            for &position in subscription.voids().keys() {
                if self.voids.insert(position) && self.start < position && position <= self.printed {
                    bail!(
                        "position {position}, which was printed above, has been voided: undo it, and go on with --from {}",
                        self.printed.next()
                    );
                }
            }
            let Some(batch) = batch else { continue };
            for txn in batch.txns().take_while(|txn| txn.position <= end) {
                self.check_history(log, txn.id.epoch).await?;
                let mut line = self.describer.describe(log, txn, subscription.chosen()).await;
                if self.voids.contains(&txn.position) {
                    line = Ok(Some(as_void(txn, line.ok().flatten())));
                }
                match line? {
                    Some(json) => writeln!(out, "{json}")?,
                    None if self.may_skip => eprintln!("position {} is partly trimmed", txn.position),
                    None => return Err(Error::Trimmed { oldest: txn.position }.into()),
                }
                self.printed = txn.position;
            }
            out.flush()?;
        }
        Ok(())
    }

    /// Fails if the log of `epoch` does not go on from what has been printed.
    async fn check_history(&mut self, log: &Client, epoch: Epoch) -> Result<()> {
        if epoch.is_forced_since(self.epoch) {
            let kept = timeout(SILENCE, log.closed_at(self.epoch)).await??;
            ensure!(
                self.printed <= kept,
                "a forced recovery has lost the positions from {first} to {}, and later commits reuse them: \
                 undo those, and go on with --from {first}",
                self.printed,
                first = kept.next()
            );
        }
        self.epoch = self.epoch.max(epoch);
        Ok(())
    }
}

/// A void record has no changes. What it would have changed, if that can be read, is moved under `void`.
fn as_void(txn: Txn<'_>, mut logged: Option<Json>) -> Json {
    let mut void = json!({});
    for field in ["changes", "schema"] {
        if let Some(value) = logged.as_mut().and_then(|logged| logged.get_mut(field)) {
            void[field] = value.take();
        }
    }
    let (id, time) = (txn.id.to_string(), txn.time.to_string());
    json!({ "position": txn.position, "id": id, "time": time, "changes": [], "void": void })
}

/// Turns consecutive transactions of any engine into JSON.
#[derive(Default)]
pub struct Describer {
    of_engine: HashMap<EngineKind, Box<dyn engines::Describer>>,
}

impl Describer {
    /// Gives `None` if the transaction depends on others that the log no longer has.
    pub async fn describe(&mut self, log: &Client, txn: Txn<'_>, chosen: Position) -> Result<Option<Json>> {
        let mut description = self.for_record(txn).describe(txn)?;
        if let Description::Needs(others) = description {
            self.learn(log, *others.start()..=chosen.min(*others.end())).await?;
            description = self.for_record(txn).describe(txn)?;
        }
        Ok(if let Description::Json(json) = description { Some(json) } else { None })
    }

    fn for_record(&mut self, txn: Txn<'_>) -> &mut dyn engines::Describer {
        let engine = engines::of_record(txn.payload);
        self.of_engine.entry(engine).or_insert_with(|| driver(engine).describer()).as_mut()
    }

    /// Shows the engine's describer whatever the log still has of `positions`.
    async fn learn(&mut self, log: &Client, positions: RangeInclusive<Position>) -> Result<()> {
        let mut subscription = timeout(SILENCE, log.subscribe(positions.start().previous())).await??;
        while subscription.position() < *positions.end() {
            match subscription.next_unless_silent(SILENCE).await? {
                Err(Error::Trimmed { oldest }) => {
                    subscription = timeout(SILENCE, log.subscribe(oldest)).await??
                }
                batch => {
                    batch?.iter().flat_map(Batch::txns).try_for_each(|txn| self.for_record(txn).learn(txn))?
                }
            }
        }
        Ok(())
    }
}
