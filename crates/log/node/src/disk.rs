//! The disk thread: it writes everything that is queued, syncs once, and says how far it got.
//!
//! So the size of a batch follows the speed of the disk, and no timer. The queue needs no bound of
//! its own: a leader takes in no more once `backlog_bytes` are unsynced, and sends a follower at most
//! four times that.

use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{io, thread};

use synod_net::Polling;
use synod_paxos::WriteId;
use synod_storage::{Error, Storage};
use synod_telemetry::Histogram;
use synod_types::{Entry, Record, Slot, Write};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};

/// Yields the last write of each sync, or the error that ended the thread. It holds at most one item
/// for each write.
pub type Synced = UnboundedReceiver<Result<WriteId, Error>>;

/// A disk is slow if its last round of writes took this long, or the present one has.
const SLOW: Duration = Duration::from_millis(100);

/// By how much a slow disk lets a file of entries pass its size, so that it seldom has to start a new one.
const OVERRUN_BYTES: u64 = 32 << 20;

/// What one poll of the core asks of the disk.
struct Job {
    writes: Vec<(WriteId, Write)>,
    /// The chosen point once those writes are made.
    chosen: Slot,
    /// How long to poll for the next job, instead of sleeping.
    polling: Polling,
}

/// The way to the disk thread, which ends when this is dropped.
pub struct Disk {
    jobs: mpsc::Sender<Job>,
    chosen: Slot,
}

impl Disk {
    pub fn start(mut storage: Storage, fsync: Histogram) -> io::Result<(Self, Synced)> {
        let (jobs, queue) = mpsc::channel::<Job>();
        let (tell, synced) = unbounded_channel();
        thread::Builder::new().name("log-disk".into()).spawn(move || {
            let (mut polling, mut is_slow) = (Polling::default(), false);
            while let Some(first) = polling.receive(&queue) {
                polling = first.polling;
                // The jobs are collected first, so that a steady stream of them cannot put the sync
                // off.
                let jobs: Vec<_> = std::iter::once(first).chain(queue.try_iter()).collect();
                let Some(outcome) = carry_out(&mut storage, jobs, &mut is_slow, &fsync).transpose() else {
                    continue;
                };
                let failed = outcome.is_err();
                if tell.send(outcome).is_err() || failed {
                    break;
                }
            }
        })?;
        Ok((Self { jobs, chosen: Slot(0) }, synced))
    }

    /// Queues writes, and after them the news that the log is chosen up to `chosen`.
    pub fn submit(&mut self, writes: Vec<(WriteId, Write)>, chosen: Slot, polling: Polling) {
        if !writes.is_empty() || chosen > self.chosen {
            self.chosen = chosen;
            // If the thread has ended, its error is on the way.
            let _ = self.jobs.send(Job { writes, chosen, polling });
        }
    }
}

/// A failover may be waiting for a save or an epoch record, so a slow disk starts no file beside those.
fn overrun_for(jobs: &[Job]) -> u64 {
    let opens_epoch = |entry: &Entry| matches!(entry.record, Record::Epoch { .. });
    let is_awaited = |(_, write): &(_, Write)| match write {
        Write::Append(entries) => entries.iter().any(opens_epoch),
        _ => true,
    };
    if jobs.iter().flat_map(|job| &job.writes).any(is_awaited) { 3 * OVERRUN_BYTES } else { OVERRUN_BYTES }
}

fn carry_out(
    storage: &mut Storage,
    jobs: Vec<Job>,
    is_slow: &mut bool,
    fsync: &Histogram,
) -> Result<Option<WriteId>, Error> {
    let (began, mut last, mut overrun) = (Instant::now(), None, None);
    let mut following = jobs.iter().flat_map(|job| &job.writes).skip(1);
    for job in &jobs {
        for (id, write) in &job.writes {
            // A save holds all that the one before it did, and each takes two syncs.
            if matches!((write, following.next()), (Write::Save(_), Some((_, Write::Save(_))))) {
                continue;
            }
            if *is_slow || began.elapsed() >= SLOW {
                overrun.get_or_insert_with(|| overrun_for(&jobs));
            }
            storage.allow_overrun(overrun.unwrap_or(0));
            storage.write(write)?;
            last = Some(*id);
        }
        storage.mark_chosen(job.chosen);
    }
    if last.is_some() {
        storage.sync()?;
        let took = began.elapsed();
        fsync.observe_duration(took);
        *is_slow = took >= SLOW;
    }
    Ok(last)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use synod_segments::SimDisk;
    use synod_storage::Options;
    use synod_telemetry::Metrics;
    use synod_types::{Base, ClusterId, Durable, Epoch, Incarnation, MemberId, Membership};

    use super::*;

    /// Saves these promises in one round. Returns how many operations that took, and the promise after a power cut.
    fn save(epochs: &[u64]) -> (u64, Epoch) {
        let (disk, member) = (SimDisk::new(0), MemberId::new(1));
        let options = Options {
            cluster: ClusterId(7),
            member,
            segment_bytes: 3000,
            generation: synod_types::Generation(0),
        };
        let base = Base::founding(Membership::founding([(member, Default::default())]));
        Storage::create(Arc::new(disk.clone()), &options, base).unwrap();
        let open = || Storage::open(Arc::new(disk.clone()), &options, Incarnation(9)).unwrap();
        let mut opened = open();
        let job = |&epoch: &u64| {
            let durable = Durable { promised: Epoch(epoch), ..opened.recovered.durable.clone() };
            let writes = vec![(WriteId(epoch), Write::Save(Box::new(durable)))];
            Job { writes, chosen: Slot(0), polling: Polling::default() }
        };
        let (jobs, before) = (epochs.iter().map(job).collect(), disk.operations());
        let fsync = Metrics::new().durations("fsync", "Time to sync");
        let last = carry_out(&mut opened.storage, jobs, &mut false, &fsync).unwrap();
        assert_eq!(last, epochs.last().copied().map(WriteId));
        let operations = disk.operations() - before;
        disk.crash();
        (operations, open().recovered.durable.promised)
    }

    /// A candidate that waits for a slow disk stands again every four periods.
    #[test]
    fn promises_that_have_queued_up_cost_no_more_than_the_last() {
        assert_eq!(save(&[12, 22, 32]), (save(&[32]).0, Epoch(32)));
    }
}
