//! Keeps track of which member is the primary, for the router and the binlog server.
//!
//! Every log node pushes its view on a connection of its own. `views` says which of those count, and of them the highest
//! epoch wins. Once the router has found its bearings, nothing waits for an answer, so a frozen member delays nobody.

mod views;

use std::collections::BTreeMap;

use synod_client::{Credentials, View};
use synod_config::Peer;
use synod_telemetry::Health;
use synod_types::{Addresses, Epoch, Identity, Member, MemberId, Revocations};
use tokio::sync::watch;

use crate::views::{Views, Weighed};

/// The newest epoch that a reachable log node knows of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Route {
    /// The epoch.
    pub epoch: Epoch,
    /// Its primary, and that member's SQL address.
    pub primary: Option<(MemberId, String)>,
    /// The address of the log node of each member in that epoch, but for any that may have been removed.
    pub logs: Vec<(MemberId, String)>,
    /// The SQL address of each full member among those.
    pub stores: Vec<(MemberId, String)>,
    /// Those of them that are healthy replicas.
    pub readers: Vec<(MemberId, String)>,
    /// The highest epoch that any log node which is still believed has ever reported, once they have been weighed.
    pub highest: Option<Epoch>,
    /// What an operator must know, if a forced recovery keeps this process from every member.
    pub advice: Option<String>,
}

impl Route {
    /// Whether this route ends the sessions that went to `member` in `epoch`. It does not if the same
    /// member is primary again: that member closes its old sessions itself, and a session that we date to
    /// the old epoch may really belong to the new one.
    pub fn deposes(&self, member: MemberId, epoch: Epoch) -> bool {
        self.disowns(member, epoch) || (self.epoch > epoch && !self.leads_to(member))
    }

    /// Whether `member` in `epoch` has turned out to be no part of the cluster's history: it had been removed, or given up.
    /// The log may then not refuse its commits, so nothing that it says counts.
    pub fn disowns(&self, member: MemberId, epoch: Epoch) -> bool {
        let is_given_up = self.epoch.is_forced_since(epoch) && !self.leads_to(member);
        is_given_up || self.highest.is_some_and(|highest| highest < epoch)
    }

    fn leads_to(&self, member: MemberId) -> bool {
        self.primary.as_ref().is_some_and(|(primary, _)| *primary == member)
    }

    /// Whether there is a primary to lead to.
    pub fn health(&self) -> Health {
        match &self.primary {
            Some((member, sql)) => Ok(format!("member {member} at {sql} is primary in epoch {}", self.epoch)),
            None => {
                Err(self.advice.clone().unwrap_or_else(|| "no reachable log node knows of a primary".into()))
            }
        }
    }
}

/// Keeps `publish` up to date, for ever. Each list of members that comes from `unreached` is passed on to the log nodes.
pub async fn follow(
    credentials: Credentials,
    peers: &[Peer],
    publish: watch::Sender<Route>,
    unreached: watch::Receiver<Vec<MemberId>>,
) {
    let mut directory = Directory::new(peers);
    let mut views = Views::new(credentials.clone(), peers, unreached);
    loop {
        let mut route = Route::default();
        if let Some(Weighed { views: believed, readers, highest, advice }) = views.weigh() {
            credentials.revoke(&agreed_revocations(&believed));
            route = Route { highest: Some(highest), advice, ..directory.route(believed) };
            let is_reader = |(member, _): &&(MemberId, String)| readers.contains(&(*member, route.epoch));
            route.readers = route.stores.iter().filter(is_reader).cloned().collect();
        }
        if publish.borrow().health() != route.health() {
            tracing::info!("{}", route.health().unwrap_or_else(|none| none));
        }
        if *publish.borrow() != route {
            publish.send_replace(route);
        }
        views.watch(directory.dialled.iter().map(|(&member, addresses)| (member, addresses.log.clone())));
        views.changed().await;
    }
}

/// The revocations that at least two log nodes report. They last until the router stops, so one node's word is not
/// enough: it may be a removed member, which says that the others were removed.
fn agreed_revocations(views: &[View]) -> Revocations {
    Revocations::seconded(&views.iter().map(|view| view.membership.revoked()).collect::<Vec<_>>())
}

/// The addresses of every member that the router has heard of, which is nine at most. A member that has
/// left is kept, since it costs only a dial now and then.
struct Directory {
    /// The addresses to dial. They come from the router's file, until the membership adds a member or
    /// changes its address.
    pub dialled: BTreeMap<MemberId, Addresses>,
    recorded: BTreeMap<MemberId, Addresses>,
}

impl Directory {
    pub fn new(peers: &[Peer]) -> Self {
        Self {
            dialled: peers.iter().map(|peer| (peer.id, peer.addresses())).collect(),
            recorded: BTreeMap::new(),
        }
    }

    /// Learns addresses from `views`, and picks the route that they point to.
    pub fn route(&mut self, views: Vec<View>) -> Route {
        // Within an epoch, a view that names a primary wins. If that member is primary no longer, its
        // greeting will say so.
        let rank = |view: &&View| (view.epoch, view.primary.is_some(), view.membership.members().len());
        let Some(best) = views.iter().max_by_key(rank) else { return Route::default() };
        for member in best.membership.members() {
            let before = self.recorded.insert(member.id, member.addresses.clone());
            if before.is_some_and(|before| before != member.addresses)
                || !self.dialled.contains_key(&member.id)
            {
                self.dialled.insert(member.id, member.addresses.clone());
            }
        }
        let primary = best.primary.and_then(|member| Some((member, self.dialled.get(&member)?.sql.clone())));
        // Below level 4, a recovery from a log that had missed a removal still lists that member, though without a vote.
        let may_be_removed = |member: &Member| {
            member.vote.is_none()
                && best.membership.revoked().oldest_valid(Identity::Member(member.id)).generation > 0
        };
        let logs = best.membership.members().iter().filter(|member| !may_be_removed(member));
        let stores = logs
            .clone()
            .filter(|member| best.membership.kind(member.id).is_full())
            .map(|member| (member.id, self.dialled[&member.id].sql.clone()))
            .collect();
        let logs = logs.map(|member| (member.id, self.dialled[&member.id].log.clone()));
        Route { epoch: best.epoch, primary, logs: logs.collect(), stores, ..Route::default() }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use synod_config::Ports;
    use synod_types::Membership;

    use super::*;

    const A: MemberId = MemberId::new(1);
    const B: MemberId = MemberId::new(2);

    #[test]
    fn only_a_later_epoch_with_another_primary_deposes() {
        let route = |epoch, member: Option<_>| Route {
            epoch: Epoch(epoch),
            primary: member.map(|id| (id, String::new())),
            ..Route::default()
        };
        assert!(route(22, Some(B)).deposes(A, Epoch(11)));
        assert!(route(22, None).deposes(A, Epoch(11)));
        assert!(!route(21, Some(A)).deposes(A, Epoch(11)));
        assert!(!Route::default().deposes(A, Epoch(11)));
    }

    #[test]
    fn the_highest_epoch_wins_and_the_file_holds_until_a_member_moves() {
        let view = |epoch, primary, port| {
            let members = [A, B].map(|id| (id, Peer::local(id, Ports(port)).addresses()));
            let (membership, lease) = (Membership::founding(members), Duration::from_secs(1));
            View {
                epoch: Epoch(epoch),
                primary: Some(primary),
                membership,
                lease,
                is_fit_to_read: false,
                last_recovery: None,
            }
        };
        let mut directory = Directory::new(&[Peer::local(A, Ports(1000))]);
        let mut leads_to = |views| directory.route(views).primary.unwrap().1;

        assert_eq!(leads_to(vec![view(11, A, 2000)]), "127.0.0.1:1001");
        assert_eq!(leads_to(vec![view(22, B, 2000), view(11, A, 2000)]), "127.0.0.1:2002");
        assert_eq!(leads_to(vec![view(31, A, 3000)]), "127.0.0.1:3001");
    }

    #[test]
    fn a_revocation_counts_once_two_log_nodes_report_it() {
        let both = Membership::founding([A, B].map(|id| (id, Default::default())));
        let without = |member| View {
            epoch: Epoch(11),
            primary: None,
            membership: both.removing(member),
            lease: Duration::from_secs(1),
            is_fit_to_read: false,
            last_recovery: None,
        };
        assert_eq!(agreed_revocations(&[without(A), without(B)]), Default::default());
        assert_eq!(&agreed_revocations(&[without(A), without(B), without(B)]), both.removing(B).revoked());
    }
}
