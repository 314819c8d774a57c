//! What the server does instead of joining a cluster, when `synod restore` has started it.
//!
//! Where many transactions change a few hot rows, a replica's appliers have to take turns. But nobody sees the rows
//! of a replay until its end. So a long run of write sets is replaced by its [net changes](NetChanges), which are
//! fewer, and which the appliers can make side by side.

use std::collections::BTreeSet;
use std::error::Error;

use synod_mariadb_audit::{find_unreadable_table, tables_of_independent_rows, try_adopted_tables};
use synod_mariadb_record::{Draft, NetChanges, Record};
use synod_mariadb_server::Feed;
use synod_runtime::Moment;
use synod_types::{Batch, Position};
use tokio::task::spawn_blocking;
use wsrep::Flags;

use crate::apply::queue::Entry;
use crate::maintenance::inspect;
use crate::park::block_on;
use crate::state::ProviderState;

/// The most write sets that are summed up at a time, in bytes. It is about a second of payments at peak.
const WINDOW_BYTES: usize = 32 << 20;

/// A shorter run is applied as it is, since the appliers must fall idle before and after a sum.
const MIN_SUMMED: usize = 256;

/// The size of each applier's share of a sum.
const SHARE_BYTES: usize = 256 << 10;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

/// Reads every page of the rows, applies all that comes from `feed`, makes it durable, and answers with the rows' tip.
pub async fn run(provider: &'static ProviderState, feed: Feed) -> Result<()> {
    let replay = Replay { provider, independent: None, summed: Position(0) };
    tokio::select! {
        biased;
        fault = provider.process.fault.wait() => Err(fault.clone().into()),
        done = spawn_blocking(move || replay.run(feed)) => done?,
    }
}

struct Replay {
    provider: &'static ProviderState,
    /// The tables whose changes can be summed up, if they have been read since the last schema change.
    independent: Option<Vec<[String; 2]>>,
    /// Where the last sum ends. Any of its shares may hold a row, so all that follows waits for all of them.
    summed: Position,
}

impl Replay {
    fn run(mut self, mut feed: Feed) -> Result<()> {
        if feed.is_for_adoption() {
            let trying = inspect::in_session(self.provider, "synod-trial", try_adopted_tables)?;
            let problems = trying.join().expect("a panic ends the process")?;
            if !problems.is_empty() {
                return Err(problems.join("; ").into());
            }
        }
        read_all_pages(self.provider)?;
        let (provider, mut tip) = (self.provider, self.provider.order.tip());
        let (mut window, mut bytes) = (Vec::new(), 0);
        self.sum_rows(Moment::Start);
        let voids: BTreeSet<Position> = feed.receive()?.unwrap_or_default();
        while let Some(batch) = feed.receive::<Batch>()? {
            provider.order.note_chosen(batch.through().position);
            for entry in Entry::all_after(tip, &batch, |position| voids.contains(&position))? {
                (tip, bytes) = (entry.tip, bytes + entry.payload.len());
                let is_plain = entry.is_plain();
                if !is_plain || bytes > WINDOW_BYTES {
                    self.apply(&std::mem::take(&mut window))?;
                    bytes = entry.payload.len();
                }
                if is_plain {
                    window.push(entry);
                } else {
                    self.independent = None;
                    self.queue([entry]);
                }
            }
        }
        self.apply(&window)?;
        block_on(provider.order.reached(tip.position));
        provider.sql_thread.flush_now(provider, tip.position)?;
        self.sum_rows(Moment::End);
        provider.schema.doubtful.lock_out(provider);
        Ok(feed.send(&provider.order.tip())?)
    }

    fn sum_rows(&self, moment: Moment) {
        let provider = self.provider;
        block_on(
            moment.answer(&provider.config, || inspect::snapshot_at(provider, provider.order.position())),
        );
    }

    /// Queues consecutive write sets, with each long run that can be summed up as its sum.
    fn apply(&mut self, mut window: &[Entry]) -> Result<()> {
        if window.len() < MIN_SUMMED {
            self.queue(window.to_vec());
            return Ok(());
        }
        let independent = match self.independent.take() {
            Some(known) => known,
            None => {
                // A schema change runs only once something follows it in the queue.
                let first = window.split_off_first().expect("the window is long");
                self.queue([first.clone()]);
                block_on(self.provider.order.reached(first.tip.position));
                let reading =
                    inspect::in_session(self.provider, "synod-catalog", tables_of_independent_rows)?;
                reading.join().expect("a panic ends the process")?
            }
        };
        let mut net = NetChanges::new(&independent);
        while !window.is_empty() {
            let count = window.iter().take_while(|entry| net.add(events_of(entry))).count();
            let (run, shares) = (window.split_off(..count).expect("it is that long"), net.take(SHARE_BYTES));
            if count >= MIN_SUMMED && !shares.is_empty() {
                self.queue_sum(run, &shares);
            } else {
                self.queue(run.to_vec());
            }
            self.queue(window.split_off_first().cloned());
        }
        self.independent = Some(independent);
        Ok(())
    }

    /// Each entry needs a position of its own to commit at. The last takes all of the run's that are left.
    fn queue_sum(&mut self, run: &[Entry], shares: &[Vec<u8>]) {
        let (groups, end) = (shares.chunks(shares.len().div_ceil(run.len())), run[run.len() - 1].tip);
        let last = groups.len() - 1;
        let entries = Vec::from_iter(groups.enumerate().map(|(index, group)| {
            let mut draft = Draft::default();
            group.iter().for_each(|share| draft.append(share));
            let payload = draft.write_set(Position(0), Flags::PLAIN.0).to_vec().into();
            Entry { tip: if index == last { end } else { run[index].tip }, payload, ..run[index] }
        }));
        block_on(self.provider.order.reached(run[0].after));
        self.queue(entries);
        self.summed = end.position;
    }

    fn queue(&self, entries: impl IntoIterator<Item = Entry>) {
        let mut entries = entries.into_iter().peekable();
        if entries.peek().is_some() {
            block_on(self.provider.order.reached(self.summed));
            block_on(self.provider.queue.wait_for_room());
            self.provider.queue.push(entries);
        }
    }
}

/// The archive's checksums cannot show damage that the copy had before it was archived. The scrub is the one that a
/// member runs, and that would make the restored cluster set its rows aside.
fn read_all_pages(provider: &'static ProviderState) -> Result<()> {
    inspect::scrub(provider, &mut |_| true)?;
    if let Some(fault) = provider.process.fault.get() {
        return Err(fault.clone().into());
    }
    let reading =
        inspect::in_session(provider, "synod-scrub", |sql| find_unreadable_table(sql, ".".as_ref()))?;
    match reading.join().expect("a panic ends the process")? {
        Some(table) => Err(format!("table {table} is damaged").into()),
        None => Ok(()),
    }
}

fn events_of(entry: &Entry) -> &[u8] {
    let Record::WriteSet { events, .. } = entry.record() else {
        unreachable!("a window has only write sets")
    };
    events
}
