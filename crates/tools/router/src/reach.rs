//! Finds the members whose SQL port this router cannot reach, so that the leader can move the lease.
//!
//! There may be thousands of routers, so none calls a store without cause. It has cause when clients have waited for a
//! while and the primary has answered none of them. It then tries every member's port, and goes on trying those that
//! fail. Only the TCP handshake counts: a store that is slow to answer is overloaded or frozen, and that is for its
//! lease to judge.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use synod_route::Route;
use synod_types::MemberId;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, timeout};

const LOOK_EVERY: Duration = Duration::from_secs(1);
const CONNECT_WITHIN: Duration = Duration::from_secs(1);

/// The turns of each client of the primary. The number is odd while the client waits, and grows with each answer.
#[derive(Default)]
pub struct Clients(Mutex<Vec<Client>>);

struct Client {
    turns: Arc<AtomicU64>,
    at_last_look: u64,
}

impl Clients {
    /// Adds a client that waits to be connected. It counts until its turns are dropped.
    pub fn add(&self) -> Arc<AtomicU64> {
        let turns = Arc::new(AtomicU64::new(1));
        self.0.lock().push(Client { turns: turns.clone(), at_last_look: 1 });
        turns
    }

    /// What has happened since the last look. Clients that have left meanwhile count once more.
    fn look(&self) -> Traffic {
        let (mut newcomers, mut sessions) = (Traffic::Idle, Traffic::Idle);
        self.0.lock().retain_mut(|client| {
            let is_here = Arc::strong_count(&client.turns) > 1;
            let turn = client.turns.load(Relaxed);
            let traffic = if client.at_last_look == 1 { &mut newcomers } else { &mut sessions };
            if turn / 2 > std::mem::replace(&mut client.at_last_look, turn) / 2 {
                *traffic = Traffic::Answered;
            } else if turn % 2 == 1 {
                *traffic = Traffic::Unanswered.max(*traffic);
            }
            is_here
        });
        // A firewall may let old connections go on.
        if newcomers == Traffic::Idle { sessions } else { newcomers }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Traffic {
    Idle,
    /// Some client waits, and none has had an answer.
    Unanswered,
    Answered,
}

/// Keeps `publish` up to date for ever, and repeats each list that is not empty.
pub async fn watch(clients: &Clients, route: &watch::Receiver<Route>, publish: watch::Sender<Vec<MemberId>>) {
    let mut looks = interval(LOOK_EVERY);
    looks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        looks.tick().await;
        let (Route { primary, mut stores, .. }, before) = (route.borrow().clone(), publish.borrow().clone());
        let (primary, traffic) = (primary.map(|(member, _)| member), clients.look());
        let doubts_primary = primary.is_some_and(|primary| match traffic {
            Traffic::Idle => before.contains(&primary),
            Traffic::Unanswered => true,
            Traffic::Answered => false,
        });
        stores.retain(|&(member, _)| doubts_primary || (before.contains(&member) && Some(member) != primary));
        let unreached = try_ports(stores).await;
        for member in unreached.iter().filter(|member| !before.contains(member)) {
            tracing::warn!("cannot reach the SQL port of member {member}");
        }
        if !before.is_empty() || !unreached.is_empty() {
            publish.send_replace(unreached);
        }
    }
}

/// Gives the members that take no connection.
async fn try_ports(stores: Vec<(MemberId, String)>) -> Vec<MemberId> {
    let attempts = stores.into_iter().map(|(member, address)| async move {
        let is_reached = matches!(timeout(CONNECT_WITHIN, synod_net::connect(&address)).await, Ok(Ok(_)));
        // A slow name server is no fault of the member's.
        (!is_reached && !synod_net::awaits_lookup(&address)).then_some(member)
    });
    JoinSet::from_iter(attempts).join_all().await.into_iter().flatten().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_cause_to_look_only_while_some_client_waits_and_none_is_answered() {
        let clients = Clients::default();
        let (waiting, served) = (clients.add(), clients.add());
        served.store(2, Relaxed);
        assert_eq!([clients.look(), clients.look()], [Traffic::Answered, Traffic::Unanswered]);
        drop(waiting);
        assert_eq!([clients.look(), clients.look()], [Traffic::Unanswered, Traffic::Idle]);
    }

    #[test]
    fn answers_to_old_sessions_do_not_excuse_a_port_that_takes_no_new_ones() {
        let clients = Clients::default();
        let old = clients.add();
        old.store(2, Relaxed);
        clients.look();
        let _new = clients.add();
        old.store(4, Relaxed);
        assert_eq!(clients.look(), Traffic::Unanswered);
    }
}
