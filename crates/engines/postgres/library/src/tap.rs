//! A background worker that copies finished WAL from the server's buffers to the store.
//!
//! It takes no lock, so any number of rounds of the log can be in flight. The server reuses a buffer only after writing it,
//! and the barrier allows that only once the store has seen it. So the tap is never overtaken.

use std::os::unix::net::UnixStream;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use synod_postgres_shared::{Bell, Door, Inheritance, Lsn};

use crate::ffi::{process, server, wal};
use crate::holdups::Holdups;
use crate::session::visibility;
use crate::{planted, store};

/// The pause before the tap looks again at a record that it needs, and that is still being copied into the buffers.
const INSERTION_PAUSE: Duration = Duration::from_micros(50);
/// The pause before a fenced session that is still there is told again to end.
const SIGNAL_AGAIN_AFTER: Duration = Duration::from_millis(500);
/// How often the tap looks at all sessions.
const ROUND_EVERY: Duration = Duration::from_millis(100);

/// Runs for as long as the server does. On a standby it only shows that the server is alive, and clears the way for replay.
pub fn run() -> ! {
    let memory = store::memory();
    let socket = store::connect(Inheritance::TAP_SOCKET).unwrap_or_else(|_| process::vanish());
    let (mut sent, mut to, mut hidden) = (Lsn(0), Lsn(0), None);
    let mut signalled = None;
    let (mut holdups, mut has_served) = (Holdups::default(), false);
    let mut last_round = (memory.door(), Instant::now());
    loop {
        // All requests wait for a chosen commit that its process does not show.
        let was_hidden = std::mem::replace(&mut hidden, visibility::first_hidden_commit(memory.chosen()));
        let mut is_stuck = hidden.is_some() && hidden == was_hidden;
        let rings = memory.tap_bell.count();
        // Nobody wants anything before the promotion, until which the buffers are not in use.
        // A send can stop inside a record. That is always finished: before the first whole one, the store lets nothing be written.
        if memory.wanted.get().max(to) > sent {
            let from = sent.max(memory.fork.get());
            to = wal::finished().max(from);
            // A record stays unfinished, and not because it waits for the log.
            is_stuck |= to == from && memory.chosen() >= from;
            sent = send(&socket, from, to);
            if sent == from {
                store::vanish_if_over();
                std::thread::sleep(INSERTION_PAUSE);
            }
        } else {
            memory.announce_tap_sleep();
            if memory.wanted.get() <= sent {
                memory.tap_bell.wait(rings, Bell::ALL, store::CHECK_STORE_EVERY);
            }
            if memory.tap_bell.count() == rings || memory.is_over() {
                store::vanish_if_over();
                // The log is trimmed only up to what this member has flushed, and the server would leave the last few
                // records unflushed if no commit is among them.
                wal::flush_soon(sent);
                // Processes that queue behind a stuck write of WAL ask for nothing.
                if !server::is_in_recovery() && wal::finished() < wal::reserved() {
                    memory.want(wal::reserved());
                }
            }
        }
        memory.heartbeat.fetch_add((!is_stuck).into(), SeqCst);
        report_progress();
        end_fenced_sessions(&mut signalled);
        if last_round.0 != memory.door() || last_round.1.elapsed() >= ROUND_EVERY {
            last_round = (memory.door(), Instant::now());
            // They get no further answer, and would keep their connections from the writers.
            memory.outlived_sessions().for_each(process::terminate);
            memory.takes_logins.store(server::takes_logins().into(), SeqCst);
            holdups.look();
            // An operator's pause must keep the member neither from taking over, nor from catching up to take logins again.
            // Until a session has been let in, a pause is the server's own, for a limit that is too low.
            has_served |= memory.door() != Door::Closed;
            if has_served && (memory.lacks_primary.load(SeqCst) != 0 || memory.door() == Door::Closed) {
                server::resume_replay();
            }
        }
    }
}

/// Sends as much of the WAL between `from` and `to` as the store takes in a moment, and returns how far that is.
fn send(socket: &UnixStream, from: Lsn, to: Lsn) -> Lsn {
    match wal::send(socket, from, to) {
        Ok(bytes) => from + bytes,
        Err(error) if store::is_worth_retrying(&error) => from,
        Err(_) => process::vanish(),
    }
}

/// This also checks, for as long as the server runs, that all its WAL goes through the barrier.
fn report_progress() {
    if server::is_in_recovery() {
        store::memory().replayed.set(wal::replayed());
    } else {
        let (memory, flushed) = (store::memory(), wal::flushed());
        assert!(flushed <= memory.chosen() || planted::is_on("no-barrier"), "WAL has bypassed the barrier");
        memory.flushed.set(flushed);
    }
}

/// A fenced session can never commit again, so its locks only stand in the way of its client's next attempt. The store
/// leaves the signal to the server, because it may have more rights than the server should be able to borrow.
///
/// The session sends its last message before it rolls back. If its client does not read, only a further signal ends that write.
fn end_fenced_sessions(signalled: &mut Option<Instant>) {
    let is_overdue = signalled.is_some_and(|at| at.elapsed() >= SIGNAL_AGAIN_AFTER);
    if store::memory().has_fenced.swap(0, SeqCst) != 0 || is_overdue {
        *signalled = None;
        // A new session clears the fence before it gives its own process.
        let slots = store::memory().slots().iter();
        let fenced = slots.filter_map(|slot| Some(slot.pid.load(SeqCst)).filter(|_| slot.is_fenced()));
        for pid in fenced.filter(|&pid| pid != 0) {
            process::terminate(pid);
            *signalled = Some(Instant::now());
        }
    }
}
