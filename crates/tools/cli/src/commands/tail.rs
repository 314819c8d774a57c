//! `synod tail`.

use std::io::{self, BufWriter, Write};
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use synod_client::{Client, Error, Status};
use synod_types::{Batch, MemberId, Position};
use tokio::time::{sleep, timeout};

use super::Target;
use crate::remote::{ANSWER_WITHIN, Remote};

/// A quiet log cannot be told from a frozen log node, so after this much silence the best log node is
/// looked for again.
const SILENCE: Duration = Duration::from_secs(3);
const RETRY_AFTER: Duration = Duration::from_millis(200);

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
    let mut printed = args.from.map_or(status.history.trimmed, |from| Position(from).previous());
    let end = match (args.follow, args.member) {
        (true, _) => Position(u64::MAX),
        (false, Some(_)) => status.chosen,
        // A follower may not have heard yet of the latest commits. Without a majority there are none.
        (false, None) => {
            timeout(ANSWER_WITHIN, log.confirm()).await.ok().and_then(Result::ok).unwrap_or(status.chosen)
        }
    };
    loop {
        let Err(error) = relay(&log, &mut printed, end).await else { return Ok(()) };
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
                    printed.next(),
                    oldest.next()
                )
            }
            Some(Error::Disconnected(_)) => sleep(RETRY_AFTER).await,
            _ if error.is::<tokio::time::error::Elapsed>() => {}
            _ => return Err(error),
        }
        match source(&remote, args.member).await {
            Ok((better, _)) => log = better,
            Err(error) if !args.follow => return Err(error),
            Err(_) => {}
        }
    }
}

async fn source(remote: &Remote, member: Option<MemberId>) -> Result<(Client, Status)> {
    let poll = remote.poll(ANSWER_WITHIN).await;
    let Some(member) = member else {
        return poll.best_log_node().map(|(log, status)| (log.clone(), status.clone()));
    };
    let seen = poll.member(member)?.clone();
    Ok((
        seen.client,
        seen.log.map_err(|error| anyhow!("member {member}'s log node does not answer: {error}"))?,
    ))
}

async fn relay(log: &Client, printed: &mut Position, end: Position) -> Result<()> {
    if *printed >= end {
        return Ok(());
    }
    let mut subscription = timeout(SILENCE, log.subscribe(*printed)).await??;
    while *printed < end {
        let batch = timeout(SILENCE, subscription.next()).await??;
        print(&batch, end)?;
        *printed = batch.through().position;
    }
    Ok(())
}

fn print(batch: &Batch, end: Position) -> Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    for txn in batch.txns().take_while(|txn| txn.position <= end) {
        let json = match synod_mariadb_record::is_record(txn.payload) {
            true => synod_mariadb_record::to_json(txn)?,
            false => synod_transactions::record::to_json(txn)?,
        };
        writeln!(out, "{json}")?;
    }
    Ok(out.flush()?)
}
