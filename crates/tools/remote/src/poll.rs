//! Polls a cluster: it asks every process for its status at once, within one time limit.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, anyhow};
use synod_client::{Client, Error, Status};
use synod_runtime::admin::{StatusConnection, StoreStatus};
use synod_types::{Addresses, Epoch, Member, MemberId, MemberKind, Membership, Position, Revocations};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::Remote;

/// What every member that we know of had to say.
pub struct ClusterPoll(pub BTreeMap<MemberId, PolledMember>);

/// One member's answers, or why there was none.
#[derive(Clone)]
pub struct PolledMember {
    /// Where it was asked.
    pub addresses: Addresses,
    /// The way to its log node.
    pub client: Client,
    /// Its log node's answer.
    pub log: Result<Status, String>,
    /// Its store's answer.
    pub store: Result<StoreStatus, String>,
    /// Whether its log node has stopped because a peer's log contradicts its own.
    pub is_contradicted: bool,
}

/// The connections to each member's log node and store, which a poll leaves open for the next one.
#[derive(Default)]
pub(crate) struct Connections(BTreeMap<MemberId, (Addresses, Client, StatusConnection)>);

#[allow(clippy::large_enum_variant, reason = "there are two of these for each member")]
enum PollAnswer {
    Log(Result<Status, String>),
    Store(Result<StoreStatus, String>),
}

impl Remote {
    /// Asks the members in the file or in the last poll, and any others that they name. One that
    /// [has been removed](synod_types::Hearsay) counts as giving no answer. It takes at most `limit`, once the names have
    /// been looked up.
    pub async fn poll(&self, limit: Duration) -> ClusterPoll {
        self.look_up_names().await;
        self.poll_within(limit).await
    }

    /// The same within `limit`, however slow the name servers are.
    pub(crate) async fn poll_within(&self, limit: Duration) -> ClusterPoll {
        self.poll_over(&mut Connections::default(), limit).await
    }

    /// Waits for the first lookup of each name in the file. Later ones can fall back on its answer.
    pub(crate) async fn look_up_names(&self) {
        let look_up_all = async || {
            let addresses = self.peers.values().flat_map(|it| [&it.log, &it.store, &it.sql]).cloned();
            let look_up = |address: String| async move { drop(synod_net::look_up(&address).await) };
            JoinSet::from_iter(addresses.map(look_up)).join_all().await;
        };
        self.looked_up.get_or_init(look_up_all).await;
    }

    pub(crate) async fn poll_over(&self, connections: &mut Connections, limit: Duration) -> ClusterPoll {
        let deadline = Instant::now() + limit;
        // A recovery may have been recorded since this process began. If the file is unreadable, the members still tell of it.
        let _ = self.credentials.reload_generation();
        let (mut asked, mut asking) = (Vec::<(MemberId, PolledMember)>::new(), JoinSet::new());
        for (&id, addresses) in &self.peers {
            asked.push((id, self.ask(id, addresses, asked.len(), connections, &mut asking)));
        }
        let (known_in, known) = self.last_found.lock().clone();
        for Member { id, addresses, .. } in known.iter().filter(|it| !self.peers.contains_key(&it.id)) {
            asked.push((*id, self.ask(*id, addresses, asked.len(), connections, &mut asking)));
        }
        // A log-only member's machine may drop calls to a store, which must not hold up the poll.
        let (mut awaited_stores, mut log_only) = (BTreeSet::from_iter(0..asked.len()), BTreeSet::new());
        while asking.len()
            > awaited_stores.iter().filter(|&&index| log_only.contains(&asked[index].0)).count()
            && let Ok(Some(Ok((index, answer)))) = timeout_at(deadline, asking.join_next()).await
        {
            // A newcomer is asked at every address that is given for it, since the first may be a removed member's lie.
            if let PollAnswer::Log(Ok(status)) = &answer {
                log_only.extend(
                    status.view.membership.of_kind(MemberKind::LogOnly).filter(|&id| id == asked[index].0),
                );
                for Member { id, addresses, .. } in status.view.membership.members() {
                    let is_asked = asked.iter().any(|(other, it)| other == id && it.addresses == *addresses);
                    if !is_asked && !self.peers.contains_key(id) {
                        awaited_stores.insert(asked.len());
                        asked.push((*id, self.ask(*id, addresses, asked.len(), connections, &mut asking)));
                    }
                }
            }
            let polled = &mut asked[index].1;
            match answer {
                // Nothing else that such a node says can be relied on, so it counts as one that gave no answer.
                PollAnswer::Log(Ok(Status { contradicted: Some(why), .. })) => {
                    polled.log = Err(why);
                    polled.is_contradicted = true;
                }
                PollAnswer::Log(answer) => polled.log = answer,
                PollAnswer::Store(answer) => {
                    polled.store = answer;
                    awaited_stores.remove(&index);
                }
            }
        }
        for (_, PolledMember { addresses, log, .. }) in &mut asked {
            if log.is_err() && synod_net::awaits_lookup(&addresses.log) {
                *log = Err(format!("the lookup of {} is slow: check the name servers", addresses.log));
            }
        }
        self.memory.lock().weigh(&self.credentials, self.peers.keys().copied().collect(), &mut asked);
        // Of several answers for one member the last is kept, so the newest goes there.
        asked.sort_by_key(|(_, polled)| polled.log.as_ref().ok().map(|status| status.view.epoch));
        let poll = ClusterPoll(asked.into_iter().collect());
        if let Some(membership) = poll.membership().filter(|_| poll.epoch() >= known_in) {
            *self.last_found.lock() = (poll.epoch(), membership.members().to_vec());
        }
        poll
    }

    fn ask(
        &self,
        id: MemberId,
        addresses: &Addresses,
        index: usize,
        connections: &mut Connections,
        asking: &mut JoinSet<(usize, PollAnswer)>,
    ) -> PolledMember {
        connections.0.retain(|member, (dialled, ..)| *member != id || dialled == addresses);
        let connect = || (addresses.clone(), self.client(id, addresses), StatusConnection::default());
        let (_, client, to_store) = connections.0.entry(id).or_insert_with(connect).clone();
        let (log, credentials, store) = (client.clone(), self.credentials.clone(), addresses.store.clone());
        asking.spawn(async move { (index, PollAnswer::Log(log.status().await.map_err(reason))) });
        asking.spawn(async move {
            (
                index,
                PollAnswer::Store(
                    to_store.status(&credentials, &store, id).await.map_err(|error| error.to_string()),
                ),
            )
        });
        let silent = |address: &str| format!("{address} is silent: frozen, or cut off");
        let (log, store) = (Err(silent(&addresses.log)), Err(silent(&addresses.store)));
        PolledMember { addresses: addresses.clone(), client, log, store, is_contradicted: false }
    }
}

/// Shortens an error for the advice, which says itself which process gave no answer.
fn reason(error: Error) -> String {
    match error {
        Error::Disconnected(reason) => reason,
        other => other.to_string(),
    }
}

impl ClusterPoll {
    /// The log node whose word counts: the leader of the highest epoch, or else the furthest ahead.
    pub fn best_log_node(&self) -> Result<(&Client, &Status)> {
        let answered = self.0.values().filter_map(|seen| Some((&seen.client, seen.log.as_ref().ok()?)));
        let rank = |status: &Status| {
            let is_caught_up = !status.view.membership.members().is_empty();
            (status.view.epoch, status.leader == Some(status.node.member), is_caught_up, status.chosen)
        };
        answered.max_by_key(|(_, status)| rank(status)).ok_or_else(|| {
            let reason = self.0.values().find_map(|seen| seen.log.clone().err()).unwrap_or_default();
            anyhow!("no log node answers ({reason}); if the cluster is stopped, `synod up` starts it")
        })
    }

    /// Whether the primary may only seem to be missing, because its name has not been found.
    pub(crate) fn lacks_names(&self) -> bool {
        let is_unresolved = |seen: &PolledMember| synod_net::is_unresolved(&seen.addresses.log);
        match self.best_log_node() {
            Ok((_, status)) => status.view.primary.and_then(|id| self.0.get(&id)).is_some_and(is_unresolved),
            Err(_) => 2 * self.0.values().filter(|seen| is_unresolved(seen)).count() > self.0.len(),
        }
    }

    /// The epoch that the best log node knows to be open.
    pub fn epoch(&self) -> Epoch {
        self.best_log_node().map(|(_, status)| status.view.epoch).unwrap_or_default()
    }

    /// The last position that any member knows to be chosen.
    pub fn head(&self) -> Position {
        self.members().filter_map(|(_, seen)| Some(seen.log.as_ref().ok()?.chosen)).max().unwrap_or_default()
    }

    /// The membership, according to that log node.
    pub fn membership(&self) -> Option<&Membership> {
        let (_, status) = self.best_log_node().ok()?;
        Some(&status.view.membership).filter(|membership| !membership.members().is_empty())
    }

    /// The revocations that at least two log nodes report. They are kept in files for good, so one
    /// node's word is not enough: it may be a removed member, which says that the others were removed.
    pub fn agreed_revocations(&self) -> Revocations {
        let answered = self.0.values().filter_map(|seen| seen.log.as_ref().ok());
        Revocations::seconded(&answered.map(|status| status.view.membership.revoked()).collect::<Vec<_>>())
    }

    /// Those in the membership, or if that is unknown, everyone who was asked.
    pub fn members(&self) -> impl Iterator<Item = (MemberId, &PolledMember)> {
        let membership = self.membership();
        let belongs = move |id| membership.is_none_or(|membership| membership.get(id).is_some());
        self.0.iter().map(|(&id, polled)| (id, polled)).filter(move |(id, _)| belongs(*id))
    }

    /// Those of them that have a store.
    pub fn stores(&self) -> impl Iterator<Item = (MemberId, &PolledMember)> {
        self.members().filter(|&(id, _)| self.kind(id).has_store())
    }

    /// What a member is for, according to the membership.
    pub fn kind(&self, id: MemberId) -> MemberKind {
        self.membership().map(|membership| membership.kind(id)).unwrap_or_default()
    }

    /// One member's answers, or an error that names the members there are.
    pub fn member(&self, id: MemberId) -> Result<&PolledMember> {
        self.members().find(|(other, _)| *other == id).map(|(_, polled)| polled).ok_or_else(|| {
            let members: Vec<String> = self.members().map(|(id, _)| id.to_string()).collect();
            anyhow!("there is no member {id}: choose from {}", members.join(", "))
        })
    }
}
