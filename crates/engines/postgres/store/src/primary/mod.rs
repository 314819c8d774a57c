//! One term as primary: promotes the server, sequences what its tap sends, and tells it what is chosen.

mod intake;
mod overdue;
mod sequencer;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use synod_postgres_shared::Fencing;
use synod_runtime::{Fault, Term};
use synod_types::{Batch, CommitClock, Epoch, Position, Tip, TxnId};
use tokio::sync::Notify;

use self::sequencer::Sequencer;
use crate::instance::Instance;
use crate::wal::Timeline;

/// How long a deposed primary's sessions wait to hear which commits were chosen. Then they lose their connections, so that
/// the clients of a member that is cut off do not wait for ever.
const WAIT_FOR_VERDICTS: Duration = Duration::from_secs(3);

/// The runtime's side of a term. The server is started again once this is dropped, since its memory may hold changes that
/// will never be chosen.
pub struct WalTerm(Arc<Shared>);

/// What the runtime's thread and the intake's share.
struct Shared {
    instance: Arc<Instance>,
    /// The timeline that this term begins.
    timeline: Timeline,
    sequencer: Mutex<Sequencer>,
    /// Wakes the intake, whenever anything that it waits for may have changed.
    has_changed: Condvar,
    has_queued: Notify,
}

impl WalTerm {
    pub fn begin(instance: Arc<Instance>, epoch: Epoch, tip: Tip) -> Self {
        let end = instance.feed.backlog.lock().received();
        assert!(end.tip.is_same_chain(tip), "only a replica that has applied the whole log is promoted");
        let timeline = Timeline { number: end.timeline + 1, epoch, start: end.lsn };
        let sequencer = Mutex::new(Sequencer::new(timeline, tip));
        let shared = Arc::new(Shared {
            instance,
            timeline,
            sequencer,
            has_changed: Condvar::new(),
            has_queued: Notify::new(),
        });
        shared.instance.server.memory().begin_term(epoch, end.lsn);
        let for_intake = shared.clone();
        shared.instance.spawn("intake", move |_| intake::run(&for_intake));
        shared.instance.spawn("checkpoint", |instance| {
            if let Err(error) = overdue::hurry_checkpoint(&instance.server) {
                tracing::warn!("the first checkpoint of this term is left to PostgreSQL: {error}");
            }
            Ok(())
        });
        Self(shared)
    }

    fn change<T>(&self, change: impl FnOnce(&mut Sequencer) -> T) -> T {
        let result = change(&mut self.0.sequencer.lock());
        self.0.has_changed.notify_one();
        result
    }
}

impl Term for WalTerm {
    fn sequenced(&self) -> Position {
        self.0.sequencer.lock().sequenced()
    }

    fn take_batch(&self) -> Option<Batch> {
        self.change(|sequencer| {
            let batch = sequencer.take_batch()?;
            self.0.instance.progress.propose(batch.through().position);
            self.0.instance.server.memory().publish_proposed(sequencer.sequenced_end());
            Some(batch)
        })
    }

    async fn next_batch(&self) -> Option<Batch> {
        loop {
            match self.take_batch() {
                None => self.0.has_queued.notified().await,
                batch => return batch,
            }
        }
    }

    fn chosen(&self, through: Position) -> Result<(), Fault> {
        let safe = self.change(|sequencer| {
            sequencer.choose(through, &self.0.instance.progress);
            sequencer.safe()
        });
        // Waking the sessions takes long, and the intake must not wait for the lock meanwhile.
        self.0.instance.server.memory().publish_chosen(safe);
        Ok(())
    }

    fn fence(&self, id: TxnId, user: Option<&str>) -> Option<Position> {
        // A session names its role by the OID. No session belongs to anybody who is named otherwise.
        let asker = user.map(|role| role.parse().unwrap_or(0));
        // The lock keeps the store from being between drawing a number and sequencing it.
        let sequencer = self.0.sequencer.lock();
        let fencing = self.0.instance.server.memory().fence(id.original().number, asker);
        (fencing == Fencing::Closed).then(|| sequencer.sequenced())
    }

    fn throttle(&self, headroom: u64, elapsed: Duration) -> bool {
        self.0.instance.server.memory().set_disk_full(headroom == 0);
        self.change(|sequencer| sequencer.refill(headroom, elapsed))
    }

    /// No member of this engine ever objects to a record: one on which the WAL fails is rebuilt.
    fn set_disputed(&self, _: bool) {}

    fn set_clock(&self, clock: CommitClock) {
        self.0.sequencer.lock().clock = clock;
    }

    fn make_last_call(&self) -> bool {
        self.0.instance.server.memory().make_last_call()
    }

    fn depose(&self) {
        if !self.change(|sequencer| std::mem::replace(&mut sequencer.is_deposed, true)) {
            self.0.instance.spawn("last answers", |instance| {
                std::thread::sleep(WAIT_FOR_VERDICTS);
                instance.server.memory().end();
                Ok(())
            });
        }
    }

    /// The sessions that wait for the rest hear nothing, and lose their connections.
    fn settle(&self, last_chosen: Position) -> Result<u64, Fault> {
        self.chosen(last_chosen)?;
        Ok(self.sequenced().since(last_chosen))
    }
}

impl Drop for WalTerm {
    fn drop(&mut self) {
        self.depose();
        self.0.instance.fail(Fault::Restart("its term as primary has ended".into()));
    }
}
