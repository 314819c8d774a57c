//! `synod txn`.

use std::time::Duration;

use anyhow::{Result, bail};
use synod_config::units;
use synod_types::{Outcome, TxnId};
use tokio::time::Instant;

use super::Target;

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
        let outcome = remote.insist(args.wait, async |log| log.outcome(args.id, turn).await).await?;
        if outcome != Outcome::Pending || began.elapsed() >= args.wait {
            break outcome;
        }
        tokio::time::sleep(turn / 10).await;
    };
    say!("{outcome}");
    match outcome {
        Outcome::Committed | Outcome::Aborted | Outcome::Void => Ok(()),
        Outcome::Pending => bail!("it is not settled yet: ask again once `synod status` shows a primary"),
        Outcome::Forgotten => bail!("it is older than `log.outcome_retention`: look for its rows instead"),
    }
}
