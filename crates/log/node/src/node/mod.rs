//! The state that the loop thread owns. `shared` has the loop itself, `outputs` what it does at each
//! turn, and `attached_store` what it tells the local store.

mod attached_store;
mod outputs;
mod shared;

use std::time::Duration;

use synod_client::{Confirmation, PeerStore, Report, Status, View};
use synod_config::Config;
use synod_net::{BusyPoll, Credentials};
use synod_paxos::{Core, Halt, Output, StoreProgress, StoreReport, Ticket, Time};
use synod_types::{Build, Epoch, Holdings, MemberId, Position, Recovered, Slot, Timestamp};
use tokio::runtime::Handle;
use tokio::sync::{SetOnce, watch};

pub use self::attached_store::AttachedStore;
pub use self::shared::Shared;
use crate::clocks::{Clocks, Readings};
use crate::disk::Disk;
use crate::failovers::Failovers;
use crate::history::History;
use crate::links::Links;
use crate::meters::Meters;
use crate::serve::Routers;

/// The parts of the node that every task may use, and that are never replaced.
pub struct Context {
    pub config: Config,
    pub credentials: Credentials,
    /// Set once the node has [asked its peers](crate::revocations) for revocations, and may deal with them.
    pub has_asked_peers: SetOnce<()>,
    /// Why this node [stays out of the cluster](crate::contradicted), if it does. Its core is then never polled.
    pub contradicted: Option<String>,
    pub history: History,
    pub meters: Meters,
    pub routers: Routers,
    /// For work that must not hold up the loop thread.
    pub background: Handle,
}

pub struct Node {
    pub core: Core,
    pub links: Links,
    /// The local store, while one is attached.
    pub store: Option<AttachedStore>,
    /// The chosen position, for subscriptions to wait on.
    pub chosen: watch::Sender<Position>,
    /// The newest ticket answered, and its confirmed position.
    pub confirmed: watch::Sender<(Ticket, Confirmation)>,
    pub view: watch::Sender<View>,
    pub failovers: Failovers,
    /// Why the next poll must stop the node, if that was found outside the core.
    halt: Option<Halt>,
    pub clocks: Clocks,
    disk: Disk,
    busy_poll: BusyPoll,
    confirmation_poll: BusyPoll,
    /// The core's outputs. The vector is kept between polls to save allocating it.
    outputs: Vec<Output>,
    /// When links, facts and metrics are next brought up to date.
    refresh_at: Time,
    /// The chosen point when they last were.
    refreshed_through: Slot,
}

impl Node {
    fn new(config: &Config, recovered: Recovered, disk: Disk) -> Self {
        let core =
            Core::new(synod_paxos::Config::new(config.lease), recovered, rand::random(), Duration::ZERO);
        Self {
            links: Links::default(),
            store: None,
            chosen: watch::Sender::new(core.base().tip.position),
            confirmed: watch::Sender::default(),
            view: watch::Sender::new(view_of(&core, Duration::ZERO)),
            failovers: Failovers::new(core.config().lease_validity()),
            halt: None,
            clocks: Clocks::default(),
            disk,
            busy_poll: BusyPoll::default(),
            confirmation_poll: BusyPoll::default(),
            outputs: Vec::new(),
            refresh_at: Time::ZERO,
            refreshed_through: Slot(0),
            core,
        }
    }

    pub fn status(&self, now: Time, context: &Context) -> Status {
        let mut followers = self.core.status(now).peers;
        followers.retain(|it| it.live);
        let readiness = self.core.readiness(now);
        let is_ready = |member| readiness.iter().any(|(id, it)| *id == member && it.is_ready);
        Status {
            node: self.core.node(),
            view: view_of(&self.core, now),
            voter: self.is_voter() && context.contradicted.is_none(),
            awaited: self.core.awaited().filter(|_| context.contradicted.is_none()),
            leader: self.core.leader(),
            promised: self.core.promised(),
            chosen: self.core.base().tip.position,
            store: self.store.as_ref().and_then(AttachedStore::report),
            followers: followers.iter().map(|it| it.member).collect(),
            peer_stores: followers.iter().map(|it| peer_store(it.store, is_ready(it.member))).collect(),
            standbys: self.core.standbys(now).collect(),
            sick: self.core.sick_members().to_vec(),
            wrong_clocks: self.read_clocks(now).wrong(),
            certificate: context.credentials.status(),
            history: context.history.status(),
            holdings: Holdings {
                flushed: self.store.as_ref().and_then(AttachedStore::report).unwrap_or_default().flushed,
                log: context.history.positions(self.core.base().tip.position),
            },
            failovers: self.failovers.list(),
            build: Build::this(),
            contradicted: context.contradicted.clone(),
            readiness,
            routers: context.routers.count(),
            unreached: self.core.unreached(now),
            is_out_of_reach: self.core.is_out_of_reach(now),
            token_issuers: self.core.token_issuers(),
        }
    }

    /// The log node of every other member, as far as this node has heard of any.
    pub fn peers(&self, config: &Config) -> Vec<(MemberId, String)> {
        let memberships = [self.core.membership(), &self.core.base().membership];
        // A node that its own log does not list is new or has been removed, so it uses its
        // configuration file.
        let is_outsider = self.core.membership().get(config.member).is_none();
        let address = |id| {
            let from_log = memberships.iter().find_map(|membership| Some(&membership.get(id)?.addresses.log));
            let from_file =
                config.peer(id).map(|peer| &peer.log).filter(|_| is_outsider || from_log.is_some());
            Some((id, from_file.or(from_log)?.clone()))
        };
        (1..=MemberId::MAX).map(MemberId::new).filter(|&id| id != config.member).filter_map(address).collect()
    }

    /// The epoch whose lease the local store holds, if it does.
    pub fn lease(&self) -> Option<Epoch> {
        self.store.as_ref()?.lease()
    }

    fn read_clocks(&self, now: Time) -> Readings {
        let me = self.core.node().member;
        let members = self.core.membership().members().iter().map(|member| member.id);
        let peers = Vec::from_iter(members.filter(|&id| id != me));
        self.clocks.read(now, (Timestamp::now(), me), &peers, |id| self.core.membership().kind(id).may_vote())
    }

    fn is_voter(&self) -> bool {
        self.core.membership().is_voter(self.core.node())
    }
}

fn view_of(core: &Core, now: Time) -> View {
    View {
        epoch: core.base().epoch(),
        primary: core.primary(now).map(|(_, member)| member),
        membership: core.base().membership.clone(),
        lease: core.config().lease,
        last_recovery: core.last_recovery(),
        is_fit_to_read: false,
    }
}

fn peer_store(StoreProgress { report, live }: StoreProgress, stands: bool) -> PeerStore {
    let StoreReport { applied, flushed, needed, is_full, .. } = report;
    PeerStore { report: Report { applied, flushed, needed, is_full, reserve: 0 }, is_live: live, stands }
}
