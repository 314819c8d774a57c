//! `synod load`: an open-loop payment benchmark that checks its answers.
//!
//! A run makes tables of its own, offers payments on a fixed schedule, and then reads everything
//! back. It needs nothing but plain SQL, so it can drive MariaDB and PostgreSQL as well as Synod.
//!
//! - Latency counts from when a payment was *due*, so a stall is charged to every payment that it
//!   held up, and not just to those in flight.
//! - A payment is tried until it commits, always under the same primary key. That makes a retry
//!   safe, and settles an attempt whose answer was lost.
//! - A payment follows from its number and the seed. The run remembers two bits about each, and a
//!   backlog is only a count, so memory stays small however long or overloaded the run.

mod alongside;
mod args;
mod check;
mod connection;
mod drive;
mod report;
mod servers;
mod tally;
mod workload;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use anyhow::{Context, bail};
use tokio::signal::unix::{SignalKind, signal};

pub use crate::args::{Args, PaymentKind, Protocol, Rate, Skew, Style, Target};
pub use crate::check::CheckResult;
pub use crate::report::{Gap, Latency, LoadReport, Second};
use crate::servers::Servers;
use crate::workload::Workload;

/// The whole command. It blocks, prints, and fails if the check does. Ctrl-C ends the payments early.
pub fn run(args: &Args, target: &Target) -> anyhow::Result<()> {
    static INTERRUPTED: AtomicBool = AtomicBool::new(false);
    std::thread::spawn(|| {
        block_on(async {
            let Ok(mut interrupts) = signal(SignalKind::interrupt()) else { return };
            while interrupts.recv().await.is_some() && !INTERRUPTED.swap(true, Ordering::Relaxed) {
                eprintln!("Stopping and checking; press Ctrl-C again to quit at once");
            }
            std::process::exit(1);
        })
    });

    let report = measure(args, target, &INTERRUPTED)?;
    match args.json {
        true => println!("{}", serde_json::to_string(&report)?),
        false => println!("{report}"),
    }
    if !report.check.ok {
        bail!("the check failed; the data is in the tables {}_*", report.tables);
    }
    Ok(())
}

/// Makes the tables, pays for the duration or until `stop` is set, and checks. It blocks, on
/// runtimes of its own: call it from a plain thread.
pub fn measure(args: &Args, target: &Target, stop: &AtomicBool) -> anyhow::Result<LoadReport> {
    let progress = |line: String| {
        if !args.quiet {
            eprintln!("{line}");
        }
    };
    let workload = Arc::new(Workload::new(args));
    let servers = block_on(Servers::find(args, target))?;

    progress(format!("Making {} accounts in {}", args.accounts, workload.tables.accounts));
    let opening = workload.create_tables(&servers).context("cannot make the tables")?;

    let (mut report, ledger) = drive::pay(args, &workload, &servers, stop, &progress)?;

    progress("Reading everything back".into());
    let began = Instant::now();
    check::check(&workload, &servers, &ledger, &opening, &mut report.check)
        .context("cannot read the payments back")?;
    progress(format!("Checked in {:.1} s", began.elapsed().as_secs_f64()));
    if args.drop && report.check.ok {
        block_on(workload.drop_tables(&servers))?;
    }
    Ok(report)
}

/// Runs `future` on this thread alone, so that what it shares needs no locks.
fn block_on<T>(future: impl Future<Output = T>) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    tokio::task::LocalSet::new().block_on(&runtime.expect("a runtime needs only a few descriptors"), future)
}
