//! Where the primary is.
//!
//! Every log node pushes its view on a connection of its own, and the highest epoch wins. Nothing
//! waits for an answer, so a frozen member delays nobody.

use std::collections::BTreeMap;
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
    pub epoch: Epoch,
    /// Its primary, and that member's SQL address.
    pub primary: Option<(MemberId, String)>,
}

impl Route {
    /// Whether this ends the sessions that went to `member` in `epoch`. A member that is primary
    /// again closes its old sessions itself, and may have newer ones that only look old to us.
    pub fn deposes(&self, member: MemberId, epoch: Epoch) -> bool {
        self.epoch > epoch && self.primary.as_ref().is_none_or(|(primary, _)| *primary != member)
    }

    pub fn health(&self) -> Health {
        match &self.primary {
            Some((member, sql)) => Ok(format!("member {member} at {sql} is primary in epoch {}", self.epoch)),
            None => Err("no reachable log node knows of a primary".into()),
        }
    }
}

/// Keeps `publish` up to date, for ever.
pub async fn follow(credentials: Credentials, peers: &[Peer], publish: watch::Sender<Route>) {
    let (mut directory, mut revoked) = (Directory::new(peers), Revocations::default());
    let mut watches = BTreeMap::<MemberId, (String, watch::Receiver<Option<View>>)>::new();
    loop {
        let views = watches.values_mut().filter_map(|(_, view)| view.borrow_and_update().clone());
        let views: Vec<View> = views.collect();
        learn_revocations(&mut revoked, &views);
        credentials.set_revoked(&revoked);
        let route = directory.route(views);
        if *publish.borrow() != route {
            tracing::info!("{}", route.health().unwrap_or_else(|none| none));
            publish.send_replace(route);
        }
        for (&member, Addresses { log, .. }) in &directory.dialled {
            if watches.get(&member).is_none_or(|(watched, _)| watched != log) {
                let views = Client::of_member(credentials.clone(), log, member).watch();
                watches.insert(member, (log.clone(), views));
            }
        }

        let mut changes: Vec<_> = watches.values_mut().map(|(_, view)| Box::pin(view.changed())).collect();
        poll_fn(|context| match changes.iter_mut().any(|change| change.as_mut().poll(context).is_ready()) {
            true => Poll::Ready(()),
            false => Poll::Pending,
        })
        .await;
    }
}

/// Adds the revocations that at least two log nodes report. A removed member could otherwise name
/// itself primary; and if one node's word were enough, it could say that the others were removed.
pub fn learn_revocations(known: &mut Revocations, views: &[View]) {
    for (holder, serial) in views.iter().flat_map(|view| view.membership.revoked().iter()) {
        let agree = views.iter().filter(|view| view.membership.revoked().oldest_valid(holder) >= serial);
        if agree.count() >= 2 {
            known.revoke_before(holder, serial);
        }
    }
}

/// Every member heard of, which is nine at most. One that has left stays: it costs a dial now and then.
pub struct Directory {
    /// From the router's file, until the membership adds that member or moves it.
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
        // Within an epoch, naming a primary wins: the greeting shows soon enough if it is one no more.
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
        Route { epoch: best.epoch, primary }
    }
}
