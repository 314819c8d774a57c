//! Asking the other members, at each start, whose certificates were revoked while this node was down.
//!
//! The log would tell it too, but only after the node had listened to a leader, and a removed member can pose
//! as one. So the node deals with no other member until it has asked. Like a router, it believes what two
//! members report, and so no single member can make it refuse the rest.

use std::collections::BTreeSet;

use synod_client::Client;
use synod_types::{MemberId, Revocations};
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::node::Shared;

/// Returns once every member that it can find has answered or failed to, or else after half a lease period.
pub async fn ask_peers(node: &Shared) {
    let mut found = node.look(|state, _| state.peers(&node.config));
    let (mut asked, mut calls) = (BTreeSet::new(), JoinSet::new());
    let mut lists: Vec<(MemberId, Revocations)> = Vec::new();
    let ask_all = async {
        loop {
            for (member, address) in found.drain(..).filter(|(member, _)| *member != node.config.member) {
                if asked.insert((member, address.clone())) {
                    let peer = Client::of_member(node.credentials.clone(), address, member);
                    calls.spawn_local(async move { (member, peer.status().await) });
                }
            }
            let Some(answer) = calls.join_next().await else { return };
            let Ok((member, Ok(status))) = answer else { continue };
            if lists.iter().any(|(earlier, _)| *earlier == member) {
                continue;
            }
            // The second report may have to come from a member that has joined since.
            let membership = status.view.membership;
            found.extend(membership.members().iter().map(|it| (it.id, it.addresses.log.clone())));
            lists.push((member, membership.revoked().clone()));
            node.credentials
                .revoke(&Revocations::seconded(&Vec::from_iter(lists.iter().map(|(_, list)| list))));
        }
    };
    // Without TLS nothing is ever revoked.
    if node.config.tls.is_some() {
        let _ = timeout(node.config.lease / 2, ask_all).await;
    }
    let _ = node.has_asked_peers.set(());
}
