//! The node's main loop, [`Shared::drive`], and how tasks share the node with it.
//!
//! A task changes the node through [`Shared::update`], which wakes the loop to poll the core. They all
//! run on one thread, so this takes no lock.

use std::cell::RefCell;
use std::ops::Deref;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use synod_net::Receiver;
use synod_net::frame::BadFrame;
use synod_paxos::{Envelope, Halt, Message, Time};
use synod_types::codec::Unreadable;
use synod_types::{MemberId, Recovered};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::{Context, Node};
use crate::disk::{Disk, Synced};
use crate::links::Inbox;

/// How often a task that waits for something rare (an outcome, or an operator's order) checks again.
/// Waking such tasks at every poll would let a crowd of them slow the commit path.
pub const GLANCE_EVERY: Duration = Duration::from_millis(5);

/// A handle on the node, and on its [`Context`].
#[derive(Clone)]
pub struct Shared(Rc<Inner>);

struct Inner {
    context: Context,
    node: RefCell<Node>,
    needs_poll: Notify,
    origin: Instant,
}

impl Deref for Shared {
    type Target = Context;

    fn deref(&self) -> &Context {
        &self.0.context
    }
}

impl Shared {
    pub fn new(context: Context, recovered: Recovered, disk: Disk) -> Self {
        let node = RefCell::new(Node::new(&context.config, recovered, disk));
        Self(Rc::new(Inner { context, node, needs_poll: Notify::new(), origin: Instant::now() }))
    }

    /// Changes the node. The core is polled once the tasks that are ready now have had their turn.
    pub fn update<T>(&self, change: impl FnOnce(&mut Node, Time) -> T) -> T {
        self.0.needs_poll.notify_one();
        change(&mut self.0.node.borrow_mut(), self.0.origin.elapsed())
    }

    pub fn look<T>(&self, read: impl FnOnce(&Node, Time) -> T) -> T {
        read(&self.0.node.borrow(), self.0.origin.elapsed())
    }

    /// Looks now and then until `find` finds something, but no longer than `limit`.
    pub async fn wait_for<T>(&self, limit: Duration, find: impl Fn(&Node, Time) -> Option<T>) -> Option<T> {
        let began = Instant::now();
        loop {
            match self.look(&find) {
                None if began.elapsed() < limit => sleep(GLANCE_EVERY).await,
                found => return found,
            }
        }
    }

    /// Polls the core whenever there is cause, until the node has to stop.
    pub async fn drive(self, mut synced: Synced) -> anyhow::Error {
        let mut timer = pin!(sleep_until(self.0.origin));
        loop {
            let polling = self.look(|node, _| node.busy_poll.window().max(node.confirmation_poll.window()));
            tokio::select! {
                biased;
                Some(outcome) = synced.recv() => match outcome {
                    Ok(id) => self.0.node.borrow_mut().core.handle_synced(self.0.origin.elapsed(), id),
                    Err(error) => return error.into(),
                },
                () = self.0.needs_poll.notified() => {}
                () = &mut timer => {}
                never = polling.keep_awake() => match never {},
            }
            let next = match self.0.node.borrow_mut().poll(self.0.origin.elapsed(), &self) {
                Ok(next) => self.0.origin + next,
                Err(halt) => return halt.into(),
            };
            // Waking early is harmless, and cheaper than moving the timer at every poll.
            if timer.is_elapsed() || next < timer.deadline() {
                timer.as_mut().reset(next);
            }
        }
    }
}

impl Inbox for Shared {
    async fn receive(&self, from: MemberId, mut receiver: Receiver) -> synod_net::Error {
        loop {
            match receiver.recv_aside::<Envelope>(&self.background).await {
                Ok((rest, envelope)) if envelope.from.node.member == from => {
                    receiver = rest;
                    self.update(|node, now| {
                        if let Message::Heartbeat(_) = envelope.message {
                            node.confirmation_poll.note_confirmation(std::time::Instant::now());
                        }
                        node.core.handle_message(now, envelope);
                    });
                }
                Ok(_) => return synod_net::Error::Refused(format!("member {from} wrote in another's name")),
                Err(error) => {
                    if let synod_net::Error::Frame(BadFrame::Unreadable(Unreadable::TooNew(level))) = error {
                        self.update(|node, _| node.halt = Some(Halt::TooOld { level }));
                    }
                    return error;
                }
            }
        }
    }

    fn peer_down(&self, member: MemberId) {
        self.update(|node, now| {
            node.failovers.peer_down(now, member);
            node.core.handle_peer_down(now, member);
        });
    }
}
