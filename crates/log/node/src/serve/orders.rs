//! Carrying out what only the leader can do: fences, switchovers and member changes. `vouch` is
//! here too, for when there can be no leader.
//!
//! An order that meets an election or another change is tried again, here or by whoever leads next.
//! All orders are harmless to repeat.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use synod_client::Cause;
use synod_client::Client;
use synod_client::protocol::{Answer, Order, Question, Refusal};
use synod_paxos::{Change, ChangeRefused};
use synod_types::{Epoch, MemberId, Ruling, TxnId};
use tokio::time::{Instant, sleep, timeout};
use tracing::{info, warn};

use super::vetting;
use crate::node::{Node, Shared};

/// How many lease periods an order may take: enough for a failover or two on the way.
const ORDER_PERIODS: u32 = 10;

/// How many periods the leader spends on one try.
const TRY_PERIODS: u32 = 3;

/// Clients of the other log nodes.
#[derive(Default)]
pub struct Relay(RefCell<BTreeMap<MemberId, Client>>);

impl Relay {
    /// Has `member`'s primary fence an ID, be it this node's or another's.
    pub async fn fence(&self, node: &Shared, member: MemberId, id: TxnId, user: Option<String>) -> Answer {
        if member == node.config.member {
            return fence(node, id, user).await;
        }
        let Some(client) = self.client(node, member) else { return Answer::NotYet };
        match timeout(node.config.lease * (TRY_PERIODS + 1), client.ask(&Question::Fence(id, user))).await {
            Ok(Ok(answer)) => answer,
            Ok(Err(_)) | Err(_) => Answer::NotYet,
        }
    }

    pub fn client(&self, node: &Shared, member: MemberId) -> Option<Client> {
        let peers = node.look(|state, _| state.peers(&node.config));
        let (_, address) = peers.into_iter().find(|(id, _)| *id == member)?;
        let mut clients = self.0.borrow_mut();
        clients.retain(|id, client| *id != member || client.address() == address);
        let dial = || Client::of_member(node.credentials.clone(), address, member);
        Some(clients.entry(member).or_insert_with(dial).clone())
    }
}

/// Tries an administrator's order until it is done or refused, or another node is known to lead.
pub async fn route(node: &Shared, order: Order) -> Result<Answer, Refusal> {
    let deadline = Instant::now() + node.config.lease * ORDER_PERIODS;
    while Instant::now() < deadline {
        let leader = node.look(|node, _| {
            let leader = node.core.membership().get(node.core.leader()?)?;
            Some((leader.id, leader.addresses.log.clone()))
        });
        match leader {
            Some((leader, address)) if leader != node.config.member => {
                return Ok(Answer::AskLeader(leader, address));
            }
            Some(_) => match carry_out(node, order.clone()).await.map_err(Refusal::OrderRefused)? {
                Answer::NotYet => {}
                answer => return Ok(answer),
            },
            None => {}
        }
        sleep(node.config.lease / 20).await;
    }
    Err(Refusal::OrderTimedOut)
}

/// Makes one attempt at an order on this node.
async fn carry_out(node: &Shared, order: Order) -> Result<Answer, String> {
    match order {
        Order::Switchover(to) => Ok(if switch_over(node, to).await? { done(node) } else { Answer::NotYet }),
        Order::Add(id, addresses) => change(node, Change::Add(id, addresses)).await,
        Order::AddAs(id, addresses, kind) => change(node, Change::AddAs(id, addresses, kind)).await,
        Order::Revoke(holder, keep) => change(node, Change::Revoke(holder, keep)).await,
        Order::Remove(id) => change(node, Change::Remove(id)).await,
        Order::Prefer(id, preference) => change(node, Change::Prefer(id, preference)).await,
        Order::Drain(id, is_drained) => change(node, Change::Drain(id, is_drained)).await,
        Order::Archive(place, state) => change(node, Change::Archive(place, state)).await,
        Order::Raise(level) => change(node, Change::Raise(level)).await,
        Order::Rule(ruling) => {
            // Only a leader whose epoch is open knows all that is chosen.
            if node.look(|node, _| node.core.base().epoch() != node.core.promised()) {
                return Ok(Answer::NotYet);
            }
            node.look(|node, _| vetting::check_ruling(node.core.base(), &ruling))?;
            let head = node.look(|node, now| node.core.status(now).tip.position);
            change(node, Change::Rule(ruling, head)).await
        }
    }
}

pub fn done(node: &Shared) -> Answer {
    Answer::Done(node.look(|state, now| state.status(now, node).view).into())
}

/// Has the local store fence `id`, if it is the primary of that ID's epoch.
pub async fn fence(node: &Shared, id: TxnId, user: Option<String>) -> Answer {
    let Some(asked) = node.update(|node, _| Some(node.store.as_mut()?.fence(id, user))) else {
        return Answer::NotYet;
    };
    match timeout(node.config.lease, asked).await {
        Ok(Ok(position)) => Answer::Position(position),
        _ => Answer::NotYet,
    }
}

async fn switch_over(node: &Shared, to: Option<MemberId>) -> Result<bool, String> {
    let (me, lease) = (node.config.member, node.config.lease);
    let Some(epoch) = node.look(|node, _| node.lease()) else { return Ok(false) };
    if to == Some(me) {
        return Ok(true);
    }
    // A member that has only just stopped being the primary needs time to rejoin and stand again.
    let deadline = Instant::now() + lease;
    while !begin_handover(node, epoch, to) {
        if node.look(|node, _| node.lease()) != Some(epoch) {
            return Ok(false);
        } else if Instant::now() >= deadline {
            let who = to.map_or("no other member is".into(), |to| format!("member {to} is not"));
            return Err(format!("{who} ready to take over: it takes a vote, and a store that has caught up"));
        }
        sleep(lease / 50).await;
    }
    let next = node
        .wait_for(lease * TRY_PERIODS, |node, now| node.core.primary(now).filter(|(new, _)| *new > epoch));
    Ok(next.await.is_some_and(|(_, primary)| to.map_or(primary != me, |to| primary == to)))
}

/// Names the successor, and asks the store to finish its commits and release. False if there is no successor.
fn begin_handover(node: &Shared, epoch: Epoch, to: Option<MemberId>) -> bool {
    node.update(|node, now| {
        let successor = to.or(node.core.successor(now)).filter(|_| node.lease() == Some(epoch));
        let Some(successor) = successor.filter(|&successor| node.core.prefer(now, successor)) else {
            return false;
        };
        info!("handing the lease of epoch {epoch} over to member {successor}");
        node.failovers.handing_over(Cause::Switchover);
        node.store.iter().for_each(|store| store.ask_to_hand_over());
        true
    })
}

/// A disk that is stuck must not keep the process from stopping.
const SAVE_TOKENS_WITHIN: Duration = Duration::from_secs(10);

/// Hands over any lease before the process stops. It gives up on that after one lease period, which is what a
/// crash would cost. Then it stops the core, which may save tokens for the next start.
pub async fn retire(node: &Shared) {
    node.update(|node, _| node.core.expect_stop());
    if let Some(epoch) = node.look(|node, _| node.lease())
        && begin_handover(node, epoch, None)
    {
        node.wait_for(node.config.lease, |node, _| (node.core.base().epoch() > epoch).then_some(())).await;
    }
    info!("stopping");
    let asking = node.update(|node, now| {
        node.core.stop(now);
        node.core.config().stop_timeout()
    });
    node.wait_for(asking + SAVE_TOKENS_WITHIN, |node, _| node.core.has_stopped().then_some(())).await;
}

async fn change(node: &Shared, change: Change) -> Result<Answer, String> {
    match node.update(|node, now| node.core.change_membership(now, change.clone())) {
        Ok(()) => {}
        Err(ChangeRefused::NotLeader { .. } | ChangeRefused::Busy) => return Ok(Answer::NotYet),
        // An archiver would take a refusal for final, and nobody is there to run it again.
        Err(ChangeRefused::NoMajority) if matches!(change, Change::Archive(_, Some(_))) => {
            return Ok(Answer::NotYet);
        }
        Err(ChangeRefused::TooFewCopies) => return Ok(Answer::TooFewCopies),
        Err(refused) => return Err(refused.to_string()),
    }
    let is_made = |node: &Node, _| {
        (change.is_made_in(&node.core.base().membership) && node.core.has_saved_removals()).then_some(())
    };
    if node.wait_for(node.config.lease, is_made).await.is_none() {
        return Ok(Answer::NotYet);
    }
    match change {
        Change::Add(id, _) | Change::AddAs(id, ..) => info!("member {id} is in the cluster"),
        Change::Revoke(holder, keep) => {
            info!("the certificates of {holder} before {keep} are revoked")
        }
        Change::Remove(id) => info!("member {id} is out of the cluster"),
        Change::Prefer(id, preference) => info!("member {id}'s preference as the primary is {preference:?}"),
        Change::Drain(id, true) => info!("member {id} is drained"),
        Change::Drain(id, false) => info!("member {id} is no longer drained"),
        Change::Archive(place, None) => info!("the archive in {place} is released"),
        Change::Archive(_, Some(_)) => {}
        Change::Raise(level) => info!("the cluster's format level is {level} or higher"),
        Change::Rule(Ruling::Void(records), _) => {
            for (position, id) in records {
                warn!("an operator has voided transaction {id} at position {position}");
            }
        }
        Change::Rule(Ruling::Trust(position, member), _) => {
            warn!("an operator trusts member {member}'s rows in the dispute at position {position}")
        }
    }
    Ok(done(node))
}

pub fn vouch(node: &Shared, fenced: &[MemberId]) -> Answer {
    warn!("an operator says that this disk has not been rolled back");
    node.update(|node, _| {
        node.core.vouch();
        fenced.iter().for_each(|&member| node.core.handle_fenced(member));
    });
    done(node)
}
