//! Runs a log node's history: the real trimming, filling, scrubbing and keeping of outcomes.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use synod_history::{History, Trimmed};
use synod_paxos::Time;
use synod_storage::Opened;
use synod_types::{Entry, MemberId};

use super::host::{Call, Host, Reply};
use super::network::talk;
use super::plan::{LEASE, Plan, around};
use super::world::{Input, Step, World};
use crate::Verdict;

/// How often the core and history exchange what they know, as in a real log node.
const EXCHANGE_EVERY: Duration = Duration::from_millis(100);

type Task<T> = Pin<Box<dyn Future<Output = T> + Send>>;

/// A running log node's history.
pub(super) struct Upkeep {
    pub history: History<Host>,
    /// The store's request for entries that have left the core's memory.
    pub reading: Option<Task<Result<Vec<Entry>, Trimmed>>>,
    host: Host,
    work: Task<io::Error>,
    exchange_at: Time,
    /// The true time of the earliest poll that is scheduled.
    wakes_at: Duration,
}

impl Upkeep {
    pub fn start(plan: &Plan, opened: &Opened, now: Time) -> io::Result<Self> {
        let host = Host { notes: Arc::default(), disk_delay: plan.fsync };
        host.notes.lock().now = now;
        let history = History::open(host.clone(), plan.history, opened.storage.history())?;
        let work = Box::pin(history.clone().run());
        Ok(Self { history, reading: None, host, work, exchange_at: now, wakes_at: Duration::MAX })
    }
}

fn poll_once<T>(task: &mut Task<T>) -> Option<T> {
    match task.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
        Poll::Ready(done) => Some(done),
        Poll::Pending => None,
    }
}

impl World {
    /// Lets the core and history exchange what they know, if that is due. Call it after a poll, once the
    /// core's writes have been handed to the disk.
    pub(super) fn exchange_with_history(&mut self, member: MemberId) -> Verdict {
        let (true_now, everyone) = (self.now, self.members());
        let machine = self.machine(member);
        let now = machine.clock.read(true_now);
        let Some(process) = machine.process.as_mut().filter(|process| now >= process.upkeep.exchange_at)
        else {
            return Ok(());
        };
        process.upkeep.exchange_at = now + EXCHANGE_EVERY;
        if process.queued.is_empty() {
            process.storage.mark_chosen(process.core.base().slot);
        }
        // A node that is not in its own log's membership goes by its configuration file.
        let (latest, chosen) = (process.core.membership(), &process.core.base().membership);
        let is_peer =
            |&id: &MemberId| latest.get(member).is_none() || latest.get(id).or(chosen.get(id)).is_some();
        let peers = everyone.into_iter().filter(|&id| id != member).filter(is_peer);
        let peers = peers.map(|id| (id, String::new())).collect();
        process.upkeep.history.exchange_with(&mut process.core, peers);
        self.run_upkeep(member)
    }

    /// Lets history, and the store's reader, go on as far as they can now.
    pub(super) fn run_upkeep(&mut self, member: MemberId) -> Verdict {
        let true_now = self.now;
        let machine = self.machine(member);
        let Some(process) = &mut machine.process else { return Ok(()) };
        let upkeep = &mut process.upkeep;
        upkeep.host.notes.lock().now = machine.clock.read(true_now);
        let trimmed = upkeep.history.status().trimmed;
        if let Some(error) = poll_once(&mut upkeep.work) {
            return self.handle_disk_error(member, &error.into());
        }
        let has_trimmed = upkeep.history.status().trimmed > trimmed;
        let read = upkeep.reading.as_mut().and_then(poll_once);
        upkeep.reading.take_if(|_| read.is_some());

        let mut notes = upkeep.host.notes.lock();
        let (requests, bytes) =
            (std::mem::take(&mut notes.requests), std::mem::take(&mut notes.bytes_filled));
        let due = notes.wakes_at.take().map_or(Duration::MAX, |at| machine.clock.reaches(at));
        drop(notes);
        if due < upkeep.wakes_at || upkeep.wakes_at <= true_now {
            upkeep.wakes_at = due;
            self.input_in(due.saturating_sub(true_now), member, Input::Upkeep);
        }
        for (connection, request) in requests {
            self.send_call(Call { from: member, connection, request, reply: None });
        }
        self.counts.trims += u64::from(has_trimmed);
        self.counts.bytes_filled += bytes;
        self.refresh_contents(member);
        read.map_or(Ok(()), |read| self.apply_read(member, read))
    }

    fn send_call(&mut self, call: Call) {
        let delay = around(&mut self.random, self.plan.latency);
        self.schedule(self.now + delay, Step::Call(call));
    }

    /// Delivers a call or its reply. One that cannot get through is sent again while its caller still waits.
    pub(super) fn carry_call(&mut self, mut call: Call) -> Verdict {
        let (now, caller, callee) = (self.now, call.from, call.connection.lock().to);
        let (from, to) = if call.reply.is_some() { (callee, caller) } else { (caller, callee) };
        if Arc::strong_count(&call.connection) == 1 {
            return Ok(());
        }
        let [ours, theirs] = [from, to].map(|member| self.machine(member).options.generation);
        let is_open = self.network.is_open(now, from, to) && talk(ours, theirs);
        let machine = self.machine(to);
        let Some(process) = machine.process.as_ref().filter(|_| is_open && now >= machine.paused_until)
        else {
            self.schedule(now + LEASE / 5, Step::Call(call));
            return Ok(());
        };
        if call.reply.is_some() {
            call.connection.lock().reply = call.reply;
            return self.run_upkeep(caller);
        }
        let mut connection = call.connection.lock();
        call.reply = Some(match (call.request.take(), &mut connection.session) {
            (None, session) => {
                *session = Some((machine.starts, process.upkeep.history.session()));
                Reply::Connected
            }
            (Some(request), Some((start, session))) if *start == machine.starts => {
                session.answer(request).map_or(Reply::Reset, Reply::Answer)
            }
            (Some(_), _) => Reply::Reset,
        });
        drop(connection);
        self.send_call(call);
        Ok(())
    }
}
