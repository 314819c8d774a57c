//! What a log node and a store tell about themselves.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use synod_net::CertificateStatus;
use synod_types::codec::Added;
use synod_types::{
    Addresses, Build, Epoch, HistoryStatus, Holdings, MemberId, Membership, NodeId, Position, Readiness,
    Symptom,
};

use crate::Failover;

/// How far a store has got.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Everything up to here is applied. The log uses it to pick a successor and to pace the primary.
    pub applied: Position,
    /// Everything up to here survives a power cut without the log. The log uses it to decide what may be
    /// trimmed.
    pub flushed: Position,
    /// The log after here should be kept. This is `flushed`, or less while a checkpoint is in transit.
    pub needed: Position,
    /// Its disk has no room for writes. A primary that says so is asked to hand over to one that has.
    pub is_full: bool,
    /// The bytes that it needs free on its log node's disk, which is 0 unless they share one. Log that is kept only for
    /// members that lag leaves that much.
    #[serde(default, with = "Added::<60>")]
    pub reserve: u64,
}

/// What the leader has last heard of another member's store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStore {
    /// Its last report.
    pub report: Report,
    /// Whether that report is recent.
    pub is_live: bool,
    /// Whether it is [ready](Readiness::is_ready).
    pub stands: bool,
}

impl PeerStore {
    /// Whether it was fetching a checkpoint. It may be silent because it is starting over on that.
    pub fn is_rebuilding(&self) -> bool {
        self.report.needed > self.report.flushed
    }
}

/// Who is primary and where, as one log node knows. It may be out of date: among several that are
/// [believed](synod_types::Hearsay), the one with the highest epoch is the best guess.
/// Use it to find the primary, never to prove anything.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// The newest epoch whose record is known to be chosen.
    pub epoch: Epoch,
    /// Its primary, unless it is vacant or the lease is known to have ended.
    pub primary: Option<MemberId>,
    /// The newest membership known to be chosen. Empty on a node that has not caught up yet.
    pub membership: Membership,
    /// The lease period.
    pub lease: Duration,
    /// Below level 4, its log has no forced recovery later than this epoch.
    #[serde(default, with = "Added::<640>")]
    pub last_recovery: Option<Epoch>,
    /// Whether the store beside this node is a healthy replica that could take over. Only a watcher is told.
    #[serde(default, with = "Added::<816>")]
    pub is_fit_to_read: bool,
    // Tag 641 stays unused, since builds of level 3 send it here.
}

impl View {
    /// Where the primary is, according to the membership.
    pub fn primary_addresses(&self) -> Option<&Addresses> {
        Some(&self.membership.get(self.primary?)?.addresses)
    }
}

/// One log node's account of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Its member and disk.
    pub node: NodeId,
    /// What it knows of the cluster.
    pub view: View,
    /// Whether that disk holds a vote.
    pub voter: bool,
    /// While it casts no vote because its disk may be old, as after a reboot, these are the members that have
    /// yet to answer its survey. The list is empty while it fetches the highest log.
    pub awaited: Option<Vec<MemberId>>,
    /// The log node that it follows; itself if it leads.
    pub leader: Option<MemberId>,
    /// The highest epoch that it has promised.
    pub promised: Epoch,
    /// The last position that it knows to be chosen.
    pub chosen: Position,
    /// The last report of its store, if one is attached.
    pub store: Option<Report>,
    /// If it leads: the members that have answered it lately.
    pub followers: Vec<MemberId>,
    /// If it leads: the other members that could take over now, and how far their stores have applied.
    pub standbys: Vec<(MemberId, Position)>,
    /// If it leads: the stores beside its followers.
    pub peer_stores: Vec<PeerStore>,
    /// The members that are alive but much slower than a majority, as its leader last said.
    pub sick: Vec<(MemberId, Symptom)>,
    /// The members whose time of day is far from the median, and by how many seconds it is ahead.
    pub wrong_clocks: Vec<(MemberId, i64)>,
    /// The certificate that it uses, unless there is no TLS.
    pub certificate: Option<CertificateStatus>,
    /// The state of its log files and their disk.
    pub history: HistoryStatus,
    /// What its files and its store really hold.
    pub holdings: Holdings,
    /// The latest failovers that it has seen since it started, the oldest first.
    pub failovers: Vec<Failover>,
    /// What it runs.
    #[serde(default, with = "Added::<2>")]
    pub build: Build,
    /// How a peer's log has contradicted its own, if one has. It then answers nothing else, and casts no vote.
    #[serde(default, with = "Added::<42>")]
    pub contradicted: Option<String>,
    /// How ready its store is and, if it leads, each follower's. One that it has not heard from is left out.
    #[serde(default, with = "Added::<71>")]
    pub readiness: Vec<(MemberId, Readiness)>,
    /// How many routers are connected to it, unless none has been since it started.
    #[serde(default, with = "Added::<436>")]
    pub routers: Option<u32>,
    /// If it leads: the members whose stores are ready, and whose SQL port some router cannot reach.
    #[serde(default, with = "Added::<811>")]
    pub unreached: Vec<MemberId>,
    /// Whether it leads, and clients cannot reach its primary.
    #[serde(default, with = "Added::<812>")]
    pub is_out_of_reach: bool,
    /// If it stopped in order while no voter was to spare: the voters that were up. It must hear from them.
    #[serde(default, with = "Added::<1512>")]
    pub token_issuers: Vec<NodeId>,
}

impl Status {
    /// How ready that member's store is, if this node knows.
    pub fn readiness_of(&self, member: MemberId) -> Option<Readiness> {
        self.readiness.iter().find(|(id, _)| *id == member).map(|&(_, readiness)| readiness)
    }
}
