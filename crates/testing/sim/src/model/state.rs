//! The states of the model, and the steps between them.

use std::time::Duration;

use synod_paxos::{Change, Coverage, Envelope, Message, Output, Role};
use synod_types::{
    Base, BatchBuilder, Durable, Epoch, Incarnation, Level, MemberId, Membership, NodeId, Position, Recovered,
};

use super::Bounds;
use super::node::{NOW, Node, Shared};
use super::rollback::Rollbacks;
use crate::Oracle;

/// How often a leader may go back and resend to one follower. Without a bound, each resend could be reordered
/// and cause another, without end.
const MAX_BACK_UPS: u32 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Deliver(usize),
    /// The two members talk until neither has a message for the other.
    Exchange(MemberId, MemberId),
    Sync(MemberId),
    Stand(MemberId),
    Append(MemberId),
    Read(MemberId),
    /// The member loses power, and this many of its unsynced writes survive.
    Crash(MemberId, usize),
    Wipe(MemberId),
    Snapshot(MemberId),
    /// The member reboots from the snapshot with that index.
    RollBack(MemberId, usize),
    Stop(MemberId),
    /// A member that is stopping waits no longer for tokens.
    StopWaiting(MemberId),
    /// A member that has stopped starts again, on a machine that has stayed up.
    Restart(MemberId),
    Reboot(MemberId),
    Outage,
    Vouch,
    /// The first member adds the second to the cluster, or removes it if it is a member.
    Toggle(MemberId, MemberId),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    nodes: Vec<Shared<Node>>,
    /// The messages in flight. They are sorted by hash, so that states which differ only in the order of
    /// sending are equal. With `in_order` they are sorted by connection only.
    messages: Vec<Shared<(MemberId, Envelope)>>,
    oracle: Shared<Oracle>,
    rollbacks: Shared<Rollbacks>,
    left: Bounds,
    has_heartbeats: bool,
    pub(super) violation: Option<String>,
}

fn index(member: MemberId) -> usize {
    usize::from(member.get() - 1)
}

/// The connection that carries a message. Each way between two members there are two.
fn connection((to, envelope): &(MemberId, Envelope)) -> (MemberId, MemberId, bool) {
    (envelope.from.node.member, *to, envelope.message.is_bulk())
}

impl State {
    pub(super) fn new(bounds: Bounds) -> Self {
        let founders =
            Membership::founding((1..=bounds.members).map(|n| (MemberId::new(n), Default::default())))
                .raised_to(if bounds.stops > 0 { Level::NEWEST } else { Level::SERVED });
        let disk = |n| match n <= bounds.members {
            true => Durable::new(MemberId::new(n), Incarnation::FOUNDING, Base::founding(founders.clone())),
            false => Durable::new(MemberId::new(n), Incarnation(2), Base::default()),
        };
        let machines = 1..=bounds.members + bounds.spares;
        let mut state = Self {
            nodes: machines.map(|n| Shared::new(Node::on_new_disk(disk(n)))).collect(),
            messages: Vec::new(),
            oracle: Shared::new(Oracle::new(founders)),
            rollbacks: Shared::new(Rollbacks::default()),
            left: Bounds { crashes: 0, ..bounds },
            has_heartbeats: bounds.reads > 0,
            violation: None,
        };
        for member in state.members() {
            state.change(member, |_, _| Some(()));
        }
        if bounds.led {
            state.stand(MemberId::new(1));
            while !state.messages.is_empty() {
                state.apply(Action::Deliver(0));
            }
        }
        Self { left: bounds, ..state }
    }

    fn members(&self) -> impl Iterator<Item = MemberId> + use<> {
        (1..=self.nodes.len() as u8).map(MemberId::new)
    }

    pub(super) fn has_done_all(&self, bounds: &Bounds) -> bool {
        let base = self.oracle.base();
        let Bounds { members, spares, led, in_order, in_pairs, vouches_blindly, .. } = *bounds;
        self.left == Bounds { members, spares, led, in_order, in_pairs, vouches_blindly, ..Bounds::default() }
            && base.tip.position.0 == u64::from(bounds.appends)
            && !base.epochs.is_empty()
            && self.members().all(|member| !self.oracle.is_reading(member))
    }

    pub(super) fn actions(&self, actions: &mut Vec<Action>) {
        if !self.left.in_pairs {
            actions.extend((0..self.messages.len()).map(Action::Deliver));
        }
        if self.left.outages > 0 {
            actions.push(Action::Outage);
        }
        let is_true = self.rollbacks.forgetful.is_empty();
        let is_needed = self.nodes.iter().any(|node| node.core.awaited().is_some());
        if self.left.vouches > 0
            && self.left.outages == 0
            && is_needed
            && (is_true || self.left.vouches_blindly)
        {
            actions.push(Action::Vouch);
        }
        for (member, node) in self.members().zip(&self.nodes) {
            let (left, leads) = (self.left, node.core.leader() == Some(member));
            let mut offer = |allowed: bool, action| actions.extend(allowed.then_some(action));
            offer(!node.unsynced.is_empty(), Action::Sync(member));
            offer(left.elections > 0 && node.core.membership().get(member).is_some(), Action::Stand(member));
            offer(left.appends > 0 && leads, Action::Append(member));
            offer(left.reads > 0, Action::Read(member));
            offer(left.wipes > 0, Action::Wipe(member));
            let snapshots = &self.rollbacks.snapshots;
            offer(snapshots.len() < left.rollbacks.into(), Action::Snapshot(member));
            for (index, snapshot) in snapshots.iter().enumerate() {
                let is_own = snapshot.durable.node.member == member;
                offer(is_own && self.rollbacks.allows(member), Action::RollBack(member, index));
            }
            let (is_stopping, has_stopped) = (node.stopping_for.is_some(), node.core.has_stopped());
            offer(left.stops > 0 && !is_stopping && node.core.awaited().is_none(), Action::Stop(member));
            offer(is_stopping && !has_stopped, Action::StopWaiting(member));
            offer(has_stopped, Action::Restart(member));
            offer(has_stopped, Action::Reboot(member));
            self.members()
                .for_each(|other| offer(left.in_pairs && member < other, Action::Exchange(member, other)));
            (0..=node.unsynced.len()).for_each(|kept| offer(left.crashes > 0, Action::Crash(member, kept)));
            self.members().for_each(|other| offer(left.changes > 0 && leads, Action::Toggle(member, other)));
        }
    }

    pub(super) fn after(&self, action: Action) -> Option<Self> {
        let mut next = self.clone();
        next.apply(action).map(|()| next)
    }

    /// Takes one step. Returns `None` if the core turns the action down, so that it uses up no bound.
    fn apply(&mut self, action: Action) -> Option<()> {
        match action {
            Action::Deliver(at) => {
                let message = self.messages.remove(at);
                if self.left.in_order {
                    // On an ordered connection, the messages that this one has overtaken are lost.
                    let first =
                        self.messages.partition_point(|other| connection(other) < connection(&message));
                    self.messages.drain(first..at);
                }
                let (to, envelope) = (*message).clone();
                self.deliver(to, envelope)
            }
            Action::Exchange(a, b) => self.exchange(a, b),
            Action::Sync(member) => self.change(member, |node, _| {
                node.persist(node.unsynced.len()).map(|id| node.core.handle_synced(node.now(), id))
            }),
            Action::Stand(member) => {
                self.left.elections -= 1;
                self.stand(member)
            }
            Action::Append(member) => {
                self.left.appends -= 1;
                self.change(member, |node, _| {
                    let (epoch, tip) = node.term.as_mut()?;
                    let mut builder = BatchBuilder::new(*epoch, *tip);
                    *tip = builder.push(tip.position.next().0, &[]);
                    node.core.append(NOW, builder.take()?).ok()
                })
            }
            Action::Read(member) => {
                self.left.reads -= 1;
                self.change(member, |node, oracle| {
                    oracle.read(member, node.core.confirm());
                    Some(())
                })
            }
            Action::Crash(member, kept) => {
                self.left.crashes -= 1;
                let mut node = (*self.nodes[index(member)]).clone();
                node.persist(kept);
                self.restart(member, node.disk)
            }
            Action::Snapshot(member) => {
                let (mut rollbacks, node) = ((*self.rollbacks).clone(), &self.nodes[index(member)]);
                rollbacks.take_snapshot(&node.disk);
                self.rollbacks = Shared::new(rollbacks);
                Some(())
            }
            Action::RollBack(member, snapshot) => {
                self.left.rollbacks -= 1;
                let mut rollbacks = (*self.rollbacks).clone();
                let disk = rollbacks.roll_back(member, snapshot);
                self.rollbacks = Shared::new(rollbacks);
                self.restart(member, disk)
            }
            Action::Stop(member) => {
                self.left.stops -= 1;
                self.change(member, |node, _| {
                    node.core.stop(NOW);
                    node.stopping_for = Some(Duration::ZERO);
                    Some(())
                })
            }
            Action::StopWaiting(member) => self.change(member, |node, _| {
                node.stopping_for = Some(node.core.config().stop_timeout());
                Some(())
            }),
            Action::Restart(member) | Action::Reboot(member) => {
                let disk = self.nodes[index(member)].disk.clone();
                self.restart(member, Recovered { verified: action == Action::Restart(member), ..disk })
            }
            Action::Vouch => {
                self.left.vouches -= 1;
                self.members().try_for_each(|member| {
                    self.change(member, |node, _| {
                        node.core.vouch();
                        Some(())
                    })
                })
            }
            Action::Outage => {
                self.left.outages -= 1;
                self.members().try_for_each(|member| {
                    let disk = self.nodes[index(member)].disk.clone();
                    self.restart(member, Recovered { verified: false, ..disk })
                })
            }
            Action::Wipe(member) => {
                self.left.wipes -= 1;
                let incarnation = Incarnation(3 + u64::from(self.left.wipes));
                self.change(member, |node, oracle| {
                    *node = Node::on_new_disk(Durable::new(member, incarnation, Base::default()));
                    oracle.forget_reads(member);
                    Some(())
                })
            }
            Action::Toggle(member, other) => {
                self.left.changes -= 1;
                self.change(member, |node, _| {
                    let change = match node.core.membership().get(other) {
                        Some(_) => Change::Remove(other),
                        None => Change::Add(other, Default::default()),
                    };
                    node.core.change_membership(NOW, change).ok()
                })
            }
        }
    }

    fn deliver(&mut self, to: MemberId, envelope: Envelope) -> Option<()> {
        self.change(to, |node, _| {
            // A lease may seem to have run out at any moment.
            if let (Message::Prepare { .. }, Some(leader)) = (&envelope.message, node.core.leader()) {
                node.core.handle_peer_down(NOW, leader);
            }
            node.core.handle_message(NOW, envelope);
            Some(())
        })
    }

    fn exchange(&mut self, a: MemberId, b: MemberId) -> Option<()> {
        for (from, to) in [(a, b), (b, a)] {
            if let Some(survey) = self.nodes[index(from)].repeated_survey(to) {
                self.deliver(to, survey)?;
            }
        }
        let is_between = |message: &Shared<(MemberId, Envelope)>| {
            let (from, to, _) = connection(message);
            (from, to) == (a, b) || (from, to) == (b, a)
        };
        while let Some(at) = self.messages.iter().position(is_between) {
            self.apply(Action::Deliver(at))?;
        }
        Some(())
    }

    fn restart(&mut self, member: MemberId, disk: Recovered) -> Option<()> {
        let salt = self.left.rollbacks;
        self.change(member, |node, oracle| {
            *node = Node::start(disk, salt);
            oracle.forget_reads(member);
            Some(())
        })
    }

    fn stand(&mut self, member: MemberId) -> Option<()> {
        self.change(member, |node, _| {
            node.core.campaign(NOW);
            Some(())
        })
    }

    /// Does something to one node, polls it, and carries out what it asks for.
    fn change(
        &mut self,
        member: MemberId,
        act: impl FnOnce(&mut Node, &mut Oracle) -> Option<()>,
    ) -> Option<()> {
        let (mut node, mut oracle) = ((*self.nodes[index(member)]).clone(), (*self.oracle).clone());
        act(&mut node, &mut oracle)?;
        loop {
            let mut outputs = Vec::new();
            // Holes and trimming are left to the simulator: here every log counts as complete.
            node.core.handle_coverage(Coverage { after: Some(Position(0)), as_of: node.core.base().slot });
            let (voters, chosen) = (node.core.membership().clone(), oracle.base().slot);
            node.core.poll(node.now(), &mut outputs);
            self.violation = self.violation.take().or(oracle.observe(&node.core, &outputs).err());
            // The poll may have changed the voters before it chose, or afterwards.
            let is_held = |voters| self.is_on_a_majority(oracle.base(), voters, &node);
            if oracle.base().slot > chosen && !is_held(&voters) && !is_held(node.core.membership()) {
                self.violation =
                    Some(format!("slot {} is chosen, and is on no majority's disks", oracle.base().slot));
            }
            for output in outputs {
                match output {
                    Output::Send { to, envelope } => self.messages.push(Shared::new((to, envelope))),
                    Output::Write { id, write } => node.unsynced.push((id, write)),
                    Output::Granted { epoch, tip } => node.term = Some((epoch, tip)),
                    _ => {}
                }
            }
            // Without a crash to come, a slow disk shows only as slow messages.
            let at_once = if self.left.crashes == 0 { node.unsynced.len() } else { 0 };
            let Some(id) = node.persist(at_once) else { break };
            node.core.handle_synced(node.now(), id);
        }
        if self.left.rollbacks > 0 || !self.rollbacks.forgetful.is_empty() {
            let mut rollbacks = (*self.rollbacks).clone();
            rollbacks.observe(&node.core, &oracle.base().membership);
            self.rollbacks = Shared::new(rollbacks);
        }
        (self.nodes[index(member)], self.oracle) = (Shared::new(node), Shared::new(oracle));
        let messages = std::mem::take(&mut self.messages);
        self.messages = messages.into_iter().filter(|message| self.matters(message.0, &message.1)).collect();
        match self.left.in_order || self.left.in_pairs {
            true => self.messages.sort_by_key(|message| connection(message)),
            false => self.messages.sort_by_key(|message| message.digest),
        }
        self.messages.dedup();
        Some(())
    }

    /// Whether the last entry of `chosen` is durable on a majority. `changed` is newer than its place
    /// in `nodes`. A disk that has been wiped or rolled back may have acknowledged the entry first.
    fn is_on_a_majority(&self, chosen: &Base, voters: &Membership, changed: &Node) -> bool {
        let holds = |voter: &NodeId| {
            let is_changed = voter.member == changed.core.node().member;
            let disk = if is_changed { &changed.disk } else { &self.nodes[index(voter.member)].disk };
            disk.durable.node != *voter
                || self.rollbacks.rolled_back.contains(&voter.member)
                || disk.durable.base.slot >= chosen.slot
                || disk.entries.iter().any(|entry| (entry.slot, entry.epoch) == (chosen.slot, chosen.epoch()))
        };
        voters.voters().filter(holds).count() > voters.voters().count() / 2
    }

    /// False for messages that are left out, and for those that their receiver will only ignore.
    /// Unless a disk may yet be lost, promises never go back, so a message of an epoch below the durable promise stays useless.
    fn matters(&self, to: MemberId, envelope: &Envelope) -> bool {
        let may_forget = self.left.wipes > 0 || self.left.rollbacks > 0;
        let promised = if may_forget { Epoch(0) } else { self.nodes[index(to)].disk.durable.promised };
        match &envelope.message {
            Message::Probe { .. } => false,
            // An exchange begins with a survey anyway, unless the receiver is a stranger to the sender.
            Message::Survey if self.left.in_pairs => {
                self.nodes[index(envelope.from.node.member)].core.membership().get(to).is_none()
            }
            Message::Heartbeat(_) => self.has_heartbeats,
            // A candidate may still count promises while it fetches.
            Message::Promise { epoch, .. } if *epoch == promised => {
                self.nodes[index(to)].core.status(NOW).role == Role::Candidate
            }
            Message::Prepare { epoch, .. } | Message::Promise { epoch, .. } => *epoch > promised,
            Message::Reject { attempt, .. } if *attempt >= MAX_BACK_UPS => false,
            Message::Ack(ack) => ack.epoch >= promised,
            Message::Reject { epoch, .. } | Message::Fetch { epoch, .. } | Message::Fetched { epoch, .. } => {
                *epoch >= promised
            }
            // This message can only make a leader resign, which is no different from its falling silent.
            Message::Preempted { .. } => false,
            _ => true,
        }
    }

    pub(super) fn describe(&self, action: Action) -> String {
        let Action::Deliver(at) = action else { return format!("{action:?}") };
        let (to, envelope) = &*self.messages[at];
        let message: String = format!("{:?}", envelope.message).chars().take(120).collect();
        format!("{} -> {to}: {message}", envelope.from.node)
    }
}
