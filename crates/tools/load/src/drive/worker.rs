//! One sending thread: it releases its share of the payments as they fall due, to whichever of its
//! connections is free, and keeps those connections pointed at the server that takes writes.

use std::cell::{Cell, RefCell};
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::MutexGuard;
use synod_net::Timer;
use tokio::sync::{Notify, Semaphore};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{sleep, timeout};

use super::pace::Share;
use super::payer::Payer;
use super::{POLL_EVERY, Run};
use crate::tally::{PaymentState, PaymentStates, Tally};

/// Payments due within this long of each other share one wake-up. The delay counts against them.
const SHORTEST_SLEEP: Duration = Duration::from_micros(100);

/// How long after the end of the run the payments that are overdue are still sent.
const BACKLOG_GRACE: Duration = Duration::from_secs(1);

/// How long after that the payments in flight are tried, before they are left unknown.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(30);

/// When nothing has been acknowledged for this long, the other servers are asked if they take writes.
const SUSPICIOUS: Duration = Duration::from_millis(30);

/// A silence this long is an outage and not a failover, so the servers are asked less often. Each question
/// takes a new connection, and a closed connection holds one of this machine's ports for a minute.
const OUTAGE: Duration = Duration::from_secs(2);
const ASK_IN_OUTAGE_EVERY: Duration = Duration::from_millis(100);

/// An overloaded run's unsent payments go into the histogram in about this many groups.
const UNSENT_GROUPS: u64 = 10_000;

pub struct Worker {
    pub run: Arc<Run>,
    pub share: Share,
    pub outcomes: RefCell<PaymentStates>,
    /// Whether a connection waits to hear that the current server takes writes again.
    is_awaited: Cell<bool>,
    reopened: Notify,
    /// One permit for each payment that is due and not yet taken. Closed at the end.
    backlog: Semaphore,
    taken: Cell<u64>,
}

/// A payment that a connection has taken on.
#[derive(Clone, Copy)]
pub struct DuePayment {
    pub index: u64,
    pub at: Duration,
}

/// Returns the outcomes of this thread's payments, and how many were due but never sent.
pub async fn work(run: Arc<Run>, share: Share) -> io::Result<(PaymentStates, u64)> {
    let mut timer = Timer::new()?;
    let worker = Rc::new(Worker {
        run,
        share,
        outcomes: RefCell::default(),
        is_awaited: Cell::new(false),
        reopened: Notify::new(),
        backlog: Semaphore::new(0),
        taken: Cell::new(0),
    });
    spawn_local(worker.clone().poll_servers());
    let mut payers = JoinSet::new();
    for _ in (share.thread..worker.run.args.connections.into()).step_by(share.threads as usize) {
        payers.spawn_local(Payer::new(worker.clone()).run());
    }
    if !worker.run.started().await {
        return Ok((PaymentStates::default(), 0));
    }

    let unsent = match worker.run.args.rate.per_second() {
        Some(rate) => worker.release_on_schedule(rate, &mut timer).await?,
        None => worker.release_freely().await,
    };
    // Whatever is still in flight after this stays unknown in the ledger.
    let _ = timeout(SETTLE_TIMEOUT, payers.join_all()).await;
    Ok((worker.outcomes.take(), unsent))
}

impl Worker {
    pub fn tally(&self) -> MutexGuard<'_, Tally> {
        self.run.tallies[self.share.thread as usize].lock()
    }

    pub fn is_finished(&self) -> bool {
        self.backlog.is_closed()
    }

    /// Waits until the server that refused a connection takes writes, or the run ends. One task polls it on
    /// behalf of all connections, which would otherwise use up this machine's ports in seconds.
    pub async fn wait_for_server(&self) {
        self.is_awaited.set(true);
        while timeout(ASK_IN_OUTAGE_EVERY, self.reopened.notified()).await.is_err() && self.is_awaited.get() {
            if self.is_finished() {
                return;
            }
        }
    }

    /// The oldest payment that is due, or `None` after the end. Safe to cancel.
    pub async fn take(&self) -> Option<DuePayment> {
        let permit = self.backlog.acquire().await.ok()?;
        let index = self.taken.replace(self.taken.get() + 1);
        let Some(rate) = self.run.args.rate.per_second() else {
            return Some(DuePayment { index, at: self.run.now() });
        };
        permit.forget();
        Some(DuePayment { index, at: self.share.due(index, rate) })
    }

    /// Notes that a payment was acknowledged just now.
    pub fn acknowledge(&self, due: DuePayment) {
        let now = self.run.now();
        let before = self.run.last_acknowledged.fetch_max(now.as_nanos() as u64, Relaxed);
        let mut tally = self.tally();
        tally.committed += 1;
        tally.record_latency(now.saturating_sub(due.at), 1);
        tally.record_gap(Duration::from_nanos(before), now);
    }

    /// Notes that a payment turned out to be there already. That is no sign that writes are flowing.
    pub fn recover(&self, due: DuePayment, believed: PaymentState) {
        self.run.resurrected.fetch_add((believed == PaymentState::Absent).into(), Relaxed);
        let mut tally = self.tally();
        tally.committed += 1;
        tally.recovered += 1;
        tally.record_latency(self.run.now().saturating_sub(due.at), 1);
    }

    async fn release_on_schedule(&self, rate: u64, timer: &mut Timer) -> io::Result<u64> {
        let start = *self.run.start.wait();
        timer.sleep_until(start).await?;
        let mut released = 0;
        loop {
            let (now, end) = (self.run.now(), self.run.end());
            let due =
                self.share.due_by(now.min(end.saturating_sub(Duration::from_nanos(1))), rate).max(released);
            self.backlog.add_permits((due - released) as usize);
            released = due;
            if now >= end {
                break;
            }
            let next = self.share.due(released, rate).clamp(now + SHORTEST_SLEEP, now + POLL_EVERY);
            timer.sleep_until(start + next).await?;
        }
        while self.taken.get() < released && self.run.now() < self.run.end() + BACKLOG_GRACE {
            sleep(POLL_EVERY).await;
        }
        self.backlog.close();
        Ok(self.abandon(released, rate))
    }

    /// Records each payment that was never sent, with its wait so far as its latency. Otherwise an overloaded
    /// run would look fast.
    fn abandon(&self, released: u64, rate: u64) -> u64 {
        let (now, unsent) = (self.run.now(), self.taken.get()..released);
        let group = (unsent.end - unsent.start).div_ceil(UNSENT_GROUPS).max(1);
        for first in unsent.clone().step_by(group as usize) {
            self.tally()
                .record_latency(now.saturating_sub(self.share.due(first, rate)), group.min(released - first));
        }
        unsent.end - unsent.start
    }

    async fn release_freely(&self) -> u64 {
        tokio::time::sleep_until((*self.run.start.wait()).into()).await;
        self.backlog.add_permits(self.run.args.connections as usize);
        self.run.ended().await;
        self.backlog.close();
        0
    }

    async fn poll_servers(self: Rc<Self>) {
        for server in 0.. {
            self.run.servers.wait_for(server).await;
            spawn_local(self.clone().poll_server(server));
        }
    }

    /// Moves all connections to `server` if it takes writes while the current one is silent. That
    /// is how a frozen primary is left long before any request to it times out.
    async fn poll_server(self: Rc<Self>, server: usize) {
        loop {
            let silence = || self.run.now().saturating_sub(self.run.last_acknowledged());
            sleep(if silence() > OUTAGE { ASK_IN_OUTAGE_EVERY } else { POLL_EVERY }).await;
            let is_worth_asking = match *self.run.server.borrow() == server {
                true => self.is_awaited.get(),
                false => self.run.start.get().is_none() || silence() > SUSPICIOUS,
            };
            if is_worth_asking && self.run.servers.connect(server).await.is_ok() {
                self.run.server.send_if_modified(|current| std::mem::replace(current, server) != server);
                self.is_awaited.set(false);
                self.reopened.notify_waiters();
            }
        }
    }
}
