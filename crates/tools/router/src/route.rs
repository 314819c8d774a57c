//! Keeps track of which member is the primary.
//!
//! Every log node pushes its view on a connection of its own, and the highest epoch wins. Nothing
//! waits for an answer, so a frozen member delays nobody.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::task::Poll;

use synod_client::{Client, Credentials, View};
use synod_config::Peer;
use synod_telemetry::Health;
use synod_types::{Addresses, Epoch, MemberId, Revocations};
use tokio::sync::watch;

/// The newest epoch that a reachable log node knows of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Route {
    /// The epoch.
    pub epoch: Epoch,
    /// Its primary, and that member's SQL address.
    pub primary: Option<(MemberId, String)>,
    /// The address of the log node of each member in that epoch.
    pub logs: Vec<(MemberId, String)>,
}

impl Route {
    /// Whether this route ends the sessions that went to `member` in `epoch`. It does not if the same
    /// member is primary again: that member closes its old sessions itself, and a session that we date to
    /// the old epoch may really belong to the new one.
    pub fn deposes(&self, member: MemberId, epoch: Epoch) -> bool {
        self.epoch > epoch && self.primary.as_ref().is_none_or(|(primary, _)| *primary != member)
    }

    /// Whether there is a primary to lead to.
    pub fn health(&self) -> Health {
        match &self.primary {
            Some((member, sql)) => Ok(format!("member {member} at {sql} is primary in epoch {}", self.epoch)),
            None => Err("no reachable log node knows of a primary".into()),
        }
    }
}

/// Keeps `publish` up to date, for ever.
pub async fn follow(credentials: Credentials, peers: &[Peer], publish: watch::Sender<Route>) {
    let mut directory = Directory::new(peers);
    let mut watches = Watches::new();
    loop {
        let views = newest_views(&mut watches);
        credentials.revoke(&agreed_revocations(&views));
        let route = directory.route(views);
        if publish.borrow().health() != route.health() {
            tracing::info!("{}", route.health().unwrap_or_else(|none| none));
        }
        if *publish.borrow() != route {
            publish.send_replace(route);
        }
        // The addresses in the router's file stay watched, whatever a view says. Otherwise a removed
        // member that answers first could give false addresses for all the others, and the router would
        // never hear of its removal.
        let learned = directory.dialled.iter().map(|(&member, addresses)| (member, addresses.log.clone()));
        let wanted: BTreeSet<_> =
            peers.iter().map(|peer| (peer.id, peer.log.clone())).chain(learned).collect();
        watches.retain(|watched, _| wanted.contains(watched));
        for watched in wanted {
            let watch =
                |(member, log): &(_, String)| Client::of_member(credentials.clone(), log, *member).watch();
            watches.entry(watched).or_insert_with_key(watch);
        }

        let mut changes: Vec<_> = watches.values_mut().map(|view| Box::pin(view.changed())).collect();
        poll_fn(|context| match changes.iter_mut().any(|change| change.as_mut().poll(context).is_ready()) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await;
    }
}

/// What each member's log node last said, by member and address.
type Watches = BTreeMap<(MemberId, String), watch::Receiver<Option<View>>>;

/// Picks one view for each member, so that a member which answers at two addresses is not counted as two
/// witnesses.
fn newest_views(watches: &mut Watches) -> Vec<View> {
    let heard = watches
        .iter_mut()
        .filter_map(|((member, _), view)| Some((*member, view.borrow_and_update().clone()?)));
    let mut heard: Vec<_> = heard.collect();
    heard.sort_by_key(|(member, view)| (*member, Reverse(view.epoch)));
    heard.dedup_by_key(|(member, _)| *member);
    heard.into_iter().map(|(_, view)| view).collect()
}

/// The revocations that at least two log nodes report. A removed member could otherwise name
/// itself primary; and if one node's word were enough, it could say that the others were removed.
pub(crate) fn agreed_revocations(views: &[View]) -> Revocations {
    Revocations::seconded(&views.iter().map(|view| view.membership.revoked()).collect::<Vec<_>>())
}

/// The addresses of every member that the router has heard of, which is nine at most. A member that has
/// left is kept, since it costs only a dial now and then.
pub(crate) struct Directory {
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
        let logs =
            best.membership.members().iter().map(|member| (member.id, self.dialled[&member.id].log.clone()));
        Route { epoch: best.epoch, primary, logs: logs.collect() }
    }
}
