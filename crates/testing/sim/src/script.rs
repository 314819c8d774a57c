//! Cores that a test drives by hand, one message at a time.
//!
//! Some races need five unlucky events in a row, and the simulator meets them in one seed of a
//! hundred thousand. A script spells such a race out. Nothing happens by itself here: a message
//! waits until it is delivered, and time passes only when the script says so. Disks are ideal, and
//! sync at once unless they are stalled.
//!
//! The [`Oracle`] judges every step, and a violation panics.

use std::collections::BTreeMap;
use std::time::Duration;

use synod_paxos::{
    Config, Core, Coverage, Envelope, Message, Output, Role, StoreReport, Ticket, Time, WriteId,
};
use synod_types::{
    Base, Batch, BatchBuilder, Durable, Generation, Incarnation, Level, MemberId, Membership, Position,
    Recovered, Revocations, Write,
};

use crate::{Oracle, ideal_disk};

/// The lease period of [`Cluster::config`].
pub const LEASE: Duration = Duration::from_secs(1);

/// How much time passes between two polls in [`Cluster::run_for`].
pub const TICK: Duration = Duration::from_millis(1);

/// Member 1.
pub const A: MemberId = MemberId::new(1);
/// Member 2.
pub const B: MemberId = MemberId::new(2);
/// Member 3.
pub const C: MemberId = MemberId::new(3);
/// Member 4.
pub const D: MemberId = MemberId::new(4);
/// Member 5.
pub const E: MemberId = MemberId::new(5);

/// One member: a core, its disk, and as much of a store as the core can see.
#[derive(Clone)]
pub struct Machine {
    /// Its core.
    pub core: Core,
    /// What a restart would find.
    pub disk: Recovered,
    /// While set, no write becomes durable.
    pub disk_is_stalled: bool,
    /// What the store reports at every step. A frozen store, `None`, neither reports nor renews.
    pub store: Option<StoreReport>,
    /// The position after which its files are said to have no hole, at every step.
    pub log_after: Option<Position>,
    /// All that the core has put out since it started, oldest first.
    pub outputs: Vec<Output>,
    unsynced: Vec<(WriteId, Write)>,
    /// The store's chain of transactions, from its last grant.
    chain: Option<BatchBuilder>,
}

/// Some machines, and the messages between them.
#[derive(Clone)]
pub struct Cluster {
    /// The time on every machine.
    pub now: Time,
    /// Sent and not yet delivered, oldest first, each with its receiver.
    pub in_flight: Vec<(MemberId, Envelope)>,
    /// The true log.
    pub oracle: Oracle,
    /// Unless this is set, probes are lost, so that the only elections are those in the script.
    pub sends_probes: bool,
    /// If this is set the oracle is not asked, since no promise holds once a member has lied.
    pub has_liar: bool,
    config: Config,
    machines: BTreeMap<MemberId, Machine>,
    /// Counts starts and new disks, so that no nonce or incarnation is used twice.
    drawn: u64,
}

impl Cluster {
    /// The settings that most scripts use. A restarted member votes at once.
    pub fn config() -> Config {
        // A script's stores apply nothing unless it says so.
        Config { ready_lag: Duration::MAX, ..Config::new(LEASE) }
    }

    /// A cluster of `size` founders that has just been created.
    pub fn new(size: u8, config: Config) -> Self {
        let members = (1..=size).map(MemberId::new);
        let founders = Membership::founding(members.clone().map(|member| (member, Default::default())))
            .raised_to(Level::SERVED);
        let (oracle, base) = (Oracle::new(founders.clone()), Base::founding(founders));
        let (now, in_flight, machines) = Default::default();
        let mut cluster =
            Self { now, in_flight, oracle, sends_probes: false, has_liar: false, config, machines, drawn: 1 };
        for member in members {
            let durable = Durable::new(member, Incarnation::FOUNDING, base.clone());
            cluster.start_on(member, Recovered { durable, entries: Vec::new(), verified: true });
        }
        cluster
    }

    /// A cluster whose primary is [`A`], in which every member knows all that is chosen.
    pub fn led_by_a(size: u8, config: Config) -> Self {
        let mut cluster = Self::new(size, config);
        let everyone = cluster.members();
        cluster.settle(&everyone);
        cluster.elect(A, &everyone);
        cluster.run_for(LEASE / 10, &everyone);
        cluster
    }

    /// Every machine that has been started.
    pub fn members(&self) -> Vec<MemberId> {
        self.machines.keys().copied().collect()
    }

    /// That member's core.
    pub fn core(&self, member: MemberId) -> &Core {
        &self.machines[&member].core
    }

    /// That member's machine. A change to it takes effect at its next step.
    pub fn machine(&mut self, member: MemberId) -> &mut Machine {
        self.machines.get_mut(&member).expect("the member has been started")
    }

    /// What that member is doing.
    pub fn role(&self, member: MemberId) -> Role {
        self.core(member).status(self.now).role
    }

    /// The last position that anyone has called chosen.
    pub fn committed(&self) -> Position {
        self.oracle.base().tip.position
    }

    /// Cuts the member's power, and starts it again on `disk`.
    pub fn start_on(&mut self, member: MemberId, disk: Recovered) {
        self.drawn += 1;
        let core = Core::new(self.config.clone(), disk.clone(), self.drawn << 32, self.now);
        let log_after = (disk.durable.base != Base::default()).then_some(Position(0));
        let store = Some(StoreReport { stands: true, ..StoreReport::default() });
        let (outputs, unsynced, chain) = Default::default();
        let machine =
            Machine { core, disk, disk_is_stalled: false, store, log_after, outputs, unsynced, chain };
        self.machines.insert(member, machine);
        self.oracle.forget_reads(member);
        self.poll(member);
    }

    /// Cuts the member's power, so that its unsynced writes are lost, and starts it again.
    pub fn restart(&mut self, member: MemberId) {
        self.start_on(member, self.machines[&member].disk.clone());
    }

    /// Starts the member on an empty disk. It gets no vote until it has [filled](Self::fill) its log.
    pub fn start_empty(&mut self, member: MemberId) {
        let durable = Durable::new(member, Incarnation(self.drawn), Base::default());
        self.start_on(member, Recovered { durable, entries: Vec::new(), verified: true });
    }

    /// The member enters a generation, and starts again. What was on its way to it or from it is lost.
    pub fn enter(&mut self, member: MemberId, generation: Generation) {
        self.step(member, |core, now| core.enter(now, generation));
        self.in_flight.retain(|(to, sent)| *to != member && sent.from.node.member != member);
        self.restart(member);
    }

    /// `source` stands in a forced election, with `kept` as the only members.
    pub fn force(&mut self, source: MemberId, kept: &[MemberId]) {
        let voters = kept.iter().map(|&member| self.core(member).node()).collect();
        self.step(source, |core, now| core.force(now, voters, Revocations::default()));
    }

    /// The member has fetched all the history that it lacked.
    pub fn fill(&mut self, member: MemberId) {
        self.machine(member).log_after = Some(Position(0));
        self.poll(member);
    }

    /// Stalls the member's disk, or lets it go on and sync all that has waited.
    pub fn stall_disk(&mut self, member: MemberId, is_stalled: bool) {
        self.machine(member).disk_is_stalled = is_stalled;
        self.poll(member);
    }

    /// Makes a call on the member's core, and then polls it and carries out what it asks for.
    pub fn step<T>(&mut self, member: MemberId, call: impl FnOnce(&mut Core, Time) -> T) -> T {
        // Connections between generations are refused.
        let is_foreign = |(_, it): &(_, &Machine)| it.core.generation() != self.core(member).generation();
        let foreign = Vec::from_iter(self.machines.iter().filter(is_foreign).map(|(&member, _)| member));
        let (now, machine) = (self.now, self.machines.get_mut(&member).expect("the member has been started"));
        let Machine { core, disk, unsynced, .. } = machine;
        if let Some(report) = machine.store {
            core.handle_store(now, Some(report));
        }
        let result = call(core, now);
        loop {
            let mut outputs = Vec::new();
            core.handle_coverage(Coverage { after: machine.log_after, as_of: core.base().slot });
            core.poll(now, &mut outputs);
            if !self.has_liar {
                self.oracle.observe(core, &outputs).unwrap_or_else(|why| panic!("{why}"));
            }
            machine.outputs.extend(outputs.iter().cloned());
            for output in outputs {
                match output {
                    Output::Send { envelope: Envelope { message: Message::Probe { .. }, .. }, .. }
                        if !self.sends_probes => {}
                    Output::Send { to, .. } if foreign.contains(&to) => {}
                    Output::Send { to, envelope } => self.in_flight.push((to, envelope)),
                    Output::Write { id, write } => unsynced.push((id, write)),
                    Output::Granted { epoch, tip } => machine.chain = Some(BatchBuilder::new(epoch, tip)),
                    _ => {}
                }
            }
            let Some(&(last, _)) = unsynced.last().filter(|_| !machine.disk_is_stalled) else {
                return result;
            };
            unsynced.drain(..).for_each(|(_, write)| ideal_disk::write(disk, write));
            core.handle_synced(now, last);
        }
    }

    /// Polls the member's core without calling anything first.
    pub fn poll(&mut self, member: MemberId) {
        self.step(member, |_, _| ());
    }

    /// The member stands for an epoch above all promises, and everyone believes that the last leader is dead.
    pub fn campaign(&mut self, candidate: MemberId) {
        for Machine { core, .. } in self.machines.values_mut() {
            core.leader().into_iter().for_each(|leader| core.handle_peer_down(self.now, leader));
        }
        // Each attempt picks an epoch one round higher than the last. Only the last attempt's messages are
        // kept.
        let highest = self.machines.values().map(|machine| machine.core.promised()).max().unwrap_or_default();
        let sent_before = self.in_flight.len();
        let is_too_low = |(_, sent): &(_, Envelope)| matches!(sent.message, Message::Prepare { epoch, .. } if epoch <= highest);
        self.step(candidate, Core::campaign);
        while self.in_flight[sent_before..].iter().any(is_too_low) {
            self.in_flight.truncate(sent_before);
            self.step(candidate, Core::campaign);
        }
    }

    /// The member stands, and wins with nobody but `among` hearing of it.
    #[track_caller]
    pub fn elect(&mut self, candidate: MemberId, among: &[MemberId]) {
        self.campaign(candidate);
        self.settle(among);
        assert_eq!(self.role(candidate), Role::Leader, "member {candidate} was not elected");
    }

    /// The member's store sequences one more transaction, and does not send it.
    pub fn sequence(&mut self, member: MemberId, payload: &[u8]) -> Batch {
        let chain = self.machine(member).chain.as_mut().expect("the store was granted a lease");
        chain.push(chain.tip().position.next().0, payload);
        chain.take().expect("a transaction was pushed")
    }

    /// The primary appends one transaction, whose position is returned.
    #[track_caller]
    pub fn append(&mut self, primary: MemberId) -> Position {
        let batch = self.sequence(primary, b"a payment");
        let position = batch.through().position;
        self.step(primary, |core, now| core.append(now, batch)).expect("the append is taken");
        position
    }

    /// Begins a strong read.
    pub fn read(&mut self, member: MemberId) -> Ticket {
        let ticket = self.machine(member).core.confirm();
        self.oracle.read(member, ticket);
        self.poll(member);
        ticket
    }

    /// Takes what is on its way from one member to another out of the network, to arrive late or never.
    pub fn intercept(&mut self, from: MemberId, to: MemberId) -> Vec<Envelope> {
        let matches = |(receiver, sent): &mut (_, Envelope)| (sent.from.node.member, *receiver) == (from, to);
        self.in_flight.extract_if(.., matches).map(|(_, envelope)| envelope).collect()
    }

    /// These messages arrive, one by one.
    pub fn receive(&mut self, to: MemberId, envelopes: impl IntoIterator<Item = Envelope>) {
        for envelope in envelopes {
            self.step(to, |core, now| core.handle_message(now, envelope));
        }
    }

    /// Delivers what is on its way from one member to another.
    pub fn deliver(&mut self, from: MemberId, to: MemberId) {
        let envelopes = self.intercept(from, to);
        self.receive(to, envelopes);
    }

    /// Delivers what `asker` has sent to `other`, and then the answers.
    pub fn round_trip(&mut self, asker: MemberId, other: MemberId) {
        self.deliver(asker, other);
        self.deliver(other, asker);
    }

    /// Delivers messages among these members until none is left. All other messages are lost.
    pub fn settle(&mut self, among: &[MemberId]) {
        for _ in 0..if self.has_liar { 100 } else { 10_000 } {
            self.in_flight.retain(|(to, sent)| among.contains(to) && among.contains(&sent.from.node.member));
            if self.in_flight.is_empty() {
                return;
            }
            let (to, envelope) = self.in_flight.remove(0);
            self.receive(to, [envelope]);
        }
        // A follower that claims entries which it lacks goes on rejecting those that follow them.
        assert!(self.has_liar, "the members never stop talking");
        self.in_flight.clear();
    }

    /// Lets time pass for these members, which reach each other without delay. The rest are paused.
    /// A primary among them renews its lease.
    pub fn run_for(&mut self, time: Duration, among: &[MemberId]) {
        let end = self.now + time;
        while self.now < end {
            self.now = end.min(self.now + TICK);
            for &member in among {
                let renews = self.machines[&member].store.is_some();
                // A renewal is turned down unless the store holds the lease.
                self.step(member, |core, now| renews.then(|| core.renew(now, core.promised())));
            }
            self.settle(among);
        }
    }
}
