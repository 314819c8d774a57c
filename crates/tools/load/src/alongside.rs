//! Heavy work beside the payments: large transactions and long scans, each once a second.

use std::time::Duration;

use tokio::time::{MissedTickBehavior, interval};

use crate::drive::Run;
use crate::servers::RetryingClient;
use crate::workload::{OPENING_BALANCE, Random};
use crate::{Args, LoadReport};

const EVERY: Duration = Duration::from_secs(1);

/// How each kind of work went: how often it was done, and what went wrong.
#[derive(Default)]
pub struct Alongside {
    large_transactions: (u64, Option<String>),
    scans: (u64, Option<String>),
}

impl Alongside {
    pub async fn run(run: &Run, args: &Args) -> Self {
        let mut this = Self::default();
        let (tables, rows) = (&run.workload.tables, run.workload.large_transaction_rows);
        let change_all = async |client: &mut RetryingClient<'_>| {
            let mut sql = format!("UPDATE {} SET balance = balance + 1", tables.bulk).into_bytes();
            if let length @ 1.. = run.workload.large_row_bytes {
                sql.extend_from_slice(b", filler = '");
                Random::new(rand::random(), 0).letters(length, &mut sql);
                sql.push(b'\'');
            }
            let changed = client.query(str::from_utf8(&sql)?).await?;
            anyhow::ensure!(
                changed.affected_rows == rows,
                "it changed {} rows of {rows}",
                changed.affected_rows
            );
            Ok(())
        };
        // Payments only move money, so any one snapshot holds the opening total.
        let add_up = async |client: &mut RetryingClient<'_>| {
            let sum =
                client.query(&format!("SELECT SUM(balance) FROM {}", tables.accounts)).await?.text().concat();
            let total = args.accounts as i64 * OPENING_BALANCE;
            anyhow::ensure!(sum == [total.to_string()], "the balances added up to {sum:?}, not {total}");
            Ok(())
        };
        if run.started().await {
            let large = repeat(run, rows > 0, change_all, &mut this.large_transactions);
            let scans = repeat(run, args.scans, add_up, &mut this.scans);
            tokio::select! { _ = async { tokio::join!(large, scans) } => {}, () = run.ended() => {} }
        }
        this
    }

    pub fn conclude(self, report: &mut LoadReport) {
        (report.large_transactions, report.scans) = (self.large_transactions.0, self.scans.0);
        for (what, fault) in [("a large transaction", self.large_transactions.1), ("a scan", self.scans.1)] {
            fault.into_iter().for_each(|fault| report.check.fault(format!("{what} failed: {fault}")));
        }
    }
}

async fn repeat(
    run: &Run,
    wanted: bool,
    work: impl AsyncFn(&mut RetryingClient<'_>) -> anyhow::Result<()>,
    (done, fault): &mut (u64, Option<String>),
) {
    let (mut client, mut ticks) = (RetryingClient::new(&run.servers), interval(EVERY));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    while wanted && fault.is_none() {
        ticks.tick().await;
        match work(&mut client).await {
            Ok(()) => *done += 1,
            Err(error) => *fault = Some(error.to_string()),
        }
    }
}
