//! `synod load-log`: the benchmark of the log alone.
//!
//! It starts log nodes of its own and plays their stores. One is primary, and keeps a fixed number
//! of transactions in flight; the others read every transaction back and check every byte.

mod floor;

use std::collections::VecDeque;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use hdrhistogram::Histogram;
use serde::Serialize;
use synod_client::{Client, Event, Lease, Report};
use synod_config::{Ports, units};
use synod_types::{BatchBuilder, MemberId, Position, Tip};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep_until, timeout};

use self::floor::Floor;
use super::options::parse_ports;
use super::up;
use crate::layout::{Folder, Plan, Process};
use crate::remote::Remote;

/// A store closes a batch at about this size too.
const BATCH_BYTES: usize = 128 << 10;
/// Not counted: the first files are still being made.
const WARM_UP: Duration = Duration::from_secs(1);
/// For the first election, and for the readers to finish.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, clap::Args)]
pub struct Args {
    /// A folder that does not exist yet, on the disk to be measured; it is removed afterwards
    #[arg(long, value_name = "D")]
    dir: PathBuf,
    /// How many log nodes
    #[arg(long, default_value_t = 3, value_name = "N", value_parser = clap::value_parser!(u8).range(2..=9))]
    members: u8,
    /// The first of 50 ports
    #[arg(long, default_value = "4450", value_parser = parse_ports)]
    port: Ports,
    /// How long to measure
    #[arg(long, default_value = "10s", value_parser = units::parse_duration)]
    duration: Duration,
    /// Transactions in flight; 1 measures a single client's latency
    #[arg(long, default_value_t = 8192, value_name = "N", value_parser = clap::value_parser!(u64).range(1..=1 << 20))]
    in_flight: u64,
    /// Transactions due each second; latency then counts from when each was due [default: as many as the log takes]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// The size of a transaction
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(8..=1 << 20))]
    bytes: u32,
    /// Encrypt nothing
    // The log alone made 1.89 to 1.97 million a second with it, against 1.68 to 1.79. It is off because clusters run
    // with TLS. Use it to see what that costs. See journal/log-node.md.
    #[arg(long)]
    no_tls: bool,
    /// Print the figures as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Figures {
    rate: f64,
    p50_ms: f64,
    p99_ms: f64,
    p999_ms: f64,
    /// Read back and checked, on each member but the primary's.
    checked: u64,
    floor: Floor,
}

pub async fn run(args: Args) -> Result<()> {
    ensure!(!args.dir.exists(), "{} exists: name a new folder", args.dir.display());
    let folder = Folder::new(&args.dir);
    up::create(&folder, &Plan { tls: !args.no_tls, ..Plan::local(args.members, args.port) })?;
    let logs: Vec<_> = folder.members().into_iter().map(Process::Log).collect();
    let measured = tokio::select! {
        measured = async { folder.start(&logs).await?; measure(&folder, &args).await } => measured,
        () = crate::system::termination()? => Err(anyhow::anyhow!("interrupted")),
    };
    folder.stop(&logs).await?;
    let figures = measured.with_context(|| format!("the log nodes' messages are in {folder}"))?;
    std::fs::remove_dir_all(&args.dir)?;
    if args.json {
        say!("{}", serde_json::to_string(&figures)?);
    } else {
        let Figures { rate, p50_ms, p99_ms, p999_ms, checked, floor } = figures;
        say!("{rate:.0} transactions/s, p50 {p50_ms:.3} ms, p99 {p99_ms:.3} ms, p99.9 {p999_ms:.3} ms");
        say!(
            "The median is {:.2} times the floor of one sync ({:.3} ms) and two round trips ({:.3} ms each).",
            p50_ms / floor.round_ms,
            floor.sync_ms,
            floor.round_trip_ms
        );
        say!("All {checked} were read back intact on each of {} followers.", args.members - 1);
    }
    Ok(())
}

async fn measure(folder: &Folder, args: &Args) -> Result<Figures> {
    let client = |member: MemberId| -> Result<Client> {
        let credentials = Remote::load(&folder.member_file(member))?.credentials;
        Ok(Client::new(credentials, folder.member(member)?.store.log))
    };
    let (members, end, mut readers) = (folder.members(), watch::Sender::new(None), JoinSet::new());
    for &member in &members[1..] {
        readers.spawn(read_back(client(member)?, args.bytes as usize, end.subscribe()));
    }
    let floor = Floor::measure(&args.dir).context("cannot measure the floor")?;
    let (tip, latencies) = write_on_own_thread(client(members[0])?, args.clone()).await?;
    end.send_replace(Some(tip));
    let checks = timeout(TIMEOUT, readers.join_all()).await.context("the followers did not catch up")?;
    checks.into_iter().collect::<Result<()>>()?;
    let milliseconds = |quantile| latencies.value_at_quantile(quantile) as f64 / 1e3;
    Ok(Figures {
        rate: latencies.len() as f64 / args.duration.as_secs_f64(),
        p50_ms: milliseconds(0.5),
        p99_ms: milliseconds(0.99),
        p999_ms: milliseconds(0.999),
        checked: tip.position.0,
        floor,
    })
}

/// The writer waits for its own sockets, as the thread of a real primary's pipeline does.
async fn write_on_own_thread(client: Client, args: Args) -> Result<(Tip, Histogram<u64>)> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    tokio::task::spawn_blocking(move || runtime.block_on(write(client, &args))).await?
}

/// Returns the last transaction chosen, and the latency in microseconds of each that counts.
async fn write(client: Client, args: &Args) -> Result<(Tip, Histogram<u64>)> {
    let mut attachment = client.attach().await?;
    let lease =
        timeout(TIMEOUT, attachment.acquire(Report::default)).await.context("no lease was granted")??;
    let mut renewals = interval(attachment.period() / Lease::RENEWALS_PER_PERIOD);
    let mut batches = BatchBuilder::new(lease.epoch(), lease.tip());
    let (mut payload, mut chosen) = (vec![0; args.bytes as usize], lease.tip());
    let (mut sent, mut latencies) = (VecDeque::new(), Histogram::new(3)?);
    let (start, first) = (Instant::now(), chosen.position);
    let due_after = |tip: Tip| {
        let since_start = |rate| Duration::from_secs(tip.position.since(first)) / rate;
        args.rate.map(|rate| start + since_start(rate))
    };
    let counts_from = start + WARM_UP;
    let measured = counts_from..counts_from + args.duration;
    while Instant::now() < measured.end || !sent.is_empty() {
        let limit =
            Position(chosen.position.0 + if Instant::now() < measured.end { args.in_flight } else { 0 });
        let now = Instant::now();
        let may_follow = |tip: Tip| tip.position < limit && due_after(tip).is_none_or(|due| due <= now);
        while may_follow(batches.tip()) {
            let began = due_after(batches.tip()).unwrap_or_else(Instant::now);
            while may_follow(batches.tip()) && batches.bytes() < BATCH_BYTES {
                let number = batches.tip().position.next().0;
                batches.push(number, fill(&mut payload, number));
            }
            sent.push_back((batches.tip(), began));
            lease.append(batches.take().expect("something was pushed"))?;
        }
        let next_due = due_after(batches.tip()).filter(|_| batches.tip().position < limit);
        tokio::select! {
            () = sleep_until(next_due.unwrap_or(now).into()), if next_due.is_some() => {}
            _ = renewals.tick() => {
                lease.renew();
                attachment.reporter().report(flushed_at(chosen.position));
            }
            event = attachment.next() => {
                let Event::Chosen { through, .. } = event? else { bail!("the lease was lost") };
                let now = Instant::now();
                while let Some((tip, began)) = sent.pop_front_if(|(tip, _)| tip.position <= through) {
                    if measured.contains(&now) {
                        latencies.record_n((now - began).as_micros() as u64, tip.position.since(chosen.position))?;
                    }
                    chosen = tip;
                }
            }
        }
    }
    Ok((chosen, latencies))
}

async fn read_back(client: Client, bytes: usize, mut end: watch::Receiver<Option<Tip>>) -> Result<()> {
    let attachment = client.attach().await?;
    let mut reports = interval(attachment.period() / Lease::RENEWALS_PER_PERIOD);
    let mut subscription = client.subscribe(Position(0)).await?;
    let (mut expected, mut tip) = (vec![0; bytes], Tip::default());
    while *end.borrow_and_update() != Some(tip) {
        tokio::select! {
            _ = reports.tick() => attachment.reporter().report(flushed_at(tip.position)),
            changed = end.changed() => changed?,
            batch = subscription.next() => {
                let batch = batch?;
                for txn in batch.txns() {
                    let is_intact = txn.id.number == txn.position.0 && txn.payload == fill(&mut expected, txn.position.0);
                    ensure!(is_intact, "position {} does not hold what was written", txn.position);
                }
                tip = batch.through();
            }
        }
    }
    Ok(())
}

/// There is nothing to flush, so the log is trimmed as it would be under a store that keeps up.
fn flushed_at(position: Position) -> Report {
    Report { applied: position, flushed: position, needed: position, ..Report::default() }
}

/// Bytes that differ from one transaction to the next, and do not compress.
fn fill(payload: &mut [u8], number: u64) -> &[u8] {
    for (word, index) in payload.as_chunks_mut::<8>().0.iter_mut().zip(1u64..) {
        let mixed = (number << 17 | index).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        *word = (mixed ^ mixed >> 29).to_le_bytes();
    }
    payload
}
