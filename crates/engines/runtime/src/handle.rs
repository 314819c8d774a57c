//! The handle through which an engine's sessions reach the runtime.

use std::sync::Arc;
use std::time::Duration;

use synod_client::{Client, Confirmation, Credentials, PeerStore, Subscription};
use synod_config::Config;
use synod_types::{Epoch, Level, MemberId, Outcome, Position, TxnId};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

use crate::admin::{self, StoreStatus};
use crate::state::{Admission, State};
use crate::{Engine, Error, Role};

/// The pause before a log node that could not be reached is called again.
pub(crate) const RETRY_AFTER: Duration = Duration::from_millis(25);

/// The log node has the whole wait to settle an outcome; its answer gets this long to arrive.
const ANSWER_SLACK: Duration = Duration::from_millis(250);

/// A running store: an engine, and the runtime that drives it. Cheap to clone.
#[derive(Clone)]
pub struct Runtime<E: Engine> {
    pub(crate) member: MemberId,
    pub(crate) state: Arc<State<E>>,
    pub(crate) log: Log,
}

/// Who answers the questions that only the log can.
#[derive(Clone)]
pub(crate) enum Log {
    Node(Client),
    #[cfg(feature = "solo")]
    Solo(crate::solo::Log),
}

/// Who is primary, and where clients find it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PrimaryAddress {
    /// Its number.
    pub member: MemberId,
    /// Its MySQL address.
    pub sql: String,
}

/// The store takes no sessions for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this member is still recovering; try again, or use another member")]
pub struct Recovering;

/// Why a position was not reached.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WaitError {
    /// The wait ran out.
    #[error("the wait for a log position ran out")]
    TimedOut,
    /// The session's admission is over.
    #[error("the store has stopped serving")]
    Stopped,
}

impl<E: Engine> Runtime<E> {
    /// The member's credentials, unless it runs without a log node.
    pub fn credentials(&self) -> Option<&Credentials> {
        match &self.log {
            Log::Node(client) => Some(client.credentials()),
            #[cfg(feature = "solo")]
            Log::Solo(_) => None,
        }
    }

    /// This member's number.
    pub fn member(&self) -> MemberId {
        self.member
    }

    /// The role now.
    pub fn role(&self) -> Role {
        self.state.role()
    }

    /// Whether it is the primary, or a replica that hears from one and keeps up.
    pub fn is_current(&self) -> bool {
        self.role() == Role::Primary || (self.role() == Role::Replica && self.state.lag.lock().is_fresh)
    }

    /// A user who may write has been refused, since all connections are taken. Status says so if that stops all writes.
    pub fn note_refused_login(&self) {
        self.state.refusals.lock().note(self.state.engine().position());
    }

    /// The role, as it changes.
    pub fn watch_role(&self) -> watch::Receiver<Role> {
        self.state.watch_role()
    }

    /// The primary as the local log node knows it: a hint for clients, which proves nothing.
    pub fn primary(&self) -> Option<PrimaryAddress> {
        let view = self.state.view.borrow();
        let view = view.as_ref()?;
        let member = view.primary.filter(|&member| member != self.member || self.role() == Role::Primary)?;
        Some(PrimaryAddress { member, sql: view.primary_addresses()?.sql.clone() })
    }

    /// Who holds the lease, and in which epoch, as the local log node knows it. That member may still be
    /// catching up. This too is only a hint.
    pub fn lease_holder(&self) -> Option<(MemberId, Epoch)> {
        self.state.view.borrow().as_ref().and_then(|view| Some((view.primary?, view.epoch)))
    }

    /// The newest epoch that the local log node is known to have seen chosen. All before it are closed.
    pub fn known_epoch(&self) -> Option<Epoch> {
        self.state.view.borrow().as_ref().map(|view| view.epoch)
    }

    /// The other members' stores, without standbys, if the local log node leads and answers within `wait`. This too is only a hint.
    pub async fn peer_stores(&self, wait: Duration) -> Vec<PeerStore> {
        match &self.log {
            Log::Node(client) => {
                let Ok(Ok(status)) = timeout(wait, client.status()).await else { return Vec::new() };
                let stores = status.followers.into_iter().zip(status.peer_stores);
                stores.filter(|(id, _)| status.view.membership.kind(*id).may_vote()).map(|it| it.1).collect()
            }
            #[cfg(feature = "solo")]
            Log::Solo(_) => Vec::new(),
        }
    }

    /// What each store that a failover would go to says of itself, if it answers within `wait`.
    pub async fn successor_statuses(&self, config: &Config, wait: Duration) -> Vec<Option<StoreStatus>> {
        let Some(credentials) = self.credentials() else { return Vec::new() };
        let mut asking = JoinSet::new();
        for (id, address) in self.successors(config) {
            let credentials = credentials.clone();
            asking.spawn(async move {
                timeout(wait, admin::status(&credentials, &address?, id)).await.ok()?.ok()
            });
        }
        asking.join_all().await
    }

    /// Those stores, with their addresses. They are the other voters', and barred ones only if there are no others.
    pub fn successors(&self, config: &Config) -> Vec<(MemberId, Option<String>)> {
        let view = self.state.view.borrow();
        let Some(membership) = view.as_ref().map(|view| &view.membership) else { return Vec::new() };
        let mut others = Vec::from_iter(membership.voting_stores().filter(|&id| id != self.member));
        let is_barred = |id: &MemberId| membership.candidacy(*id).is_barred();
        if !others.iter().all(is_barred) {
            others.retain(|id| !is_barred(id));
        }
        let address_of = |id| config.addresses_of(id, membership).map(|it| it.store.clone());
        others.into_iter().map(|id| (id, address_of(id))).collect()
    }

    /// The cluster's format level, as the local log node knows it.
    pub fn level(&self) -> Option<Level> {
        self.state.view.borrow().as_ref().map(|view| view.membership.level())
    }

    /// The epoch of the last primary to be replaced, and for how long it had surely been silent by then, if the local log node
    /// tells within `wait`. This too is only a hint.
    pub async fn last_silence(&self, wait: Duration) -> Option<(Epoch, Duration)> {
        match &self.log {
            Log::Node(client) => {
                let status = timeout(wait, client.status()).await.ok()?.ok()?;
                let last = status.failovers.last()?;
                // It may have lived on until its next renewal was due, and the heartbeat that passes that on.
                Some((last.from.1, last.gap.saturating_sub(status.view.lease / 5)))
            }
            #[cfg(feature = "solo")]
            Log::Solo(_) => None,
        }
    }

    /// How far another member's rows must be for the log to go on from them, in case this member loses its own. Gives `None` if
    /// all other members are standbys, or if the log alone can make the rows again. Without an answer within `wait`, no rows will do.
    pub async fn oldest_useful_copy(&self, founded_at: Option<Position>, wait: Duration) -> Option<Position> {
        let status = match &self.log {
            Log::Node(client) => timeout(wait, client.status()).await.ok().and_then(Result::ok),
            #[cfg(feature = "solo")]
            Log::Solo(_) => return None,
        };
        let Some(status) = status else { return Some(Position(u64::MAX)) };
        // `trimmed` moves only once the disk has removed the files, but the log has given them up before.
        let held_after = status.holdings.log.first().map(|(after, _)| *after);
        let oldest = status.history.trimmed.max(held_after.max(founded_at).unwrap_or_default());
        let membership = &status.view.membership;
        let count = membership.members().iter().filter(|it| membership.kind(it.id).may_vote()).count();
        (count > 1 && oldest > Position(0)).then_some(oldest)
    }

    /// Lets a session in.
    pub fn admit(&self) -> Result<Admission<E>, Recovering> {
        self.state.admission().ok_or(Recovering)
    }

    /// Waits until the session's engine shows every commit that was acknowledged, anywhere, before the
    /// call. Returns the position that covers them. A majority vouches for it; no clock does.
    pub async fn wait_latest(&self, admission: &Admission<E>, wait: Duration) -> Result<Position, WaitError> {
        reach(admission, self.confirm(), wait).await
    }

    /// Waits until the session's engine has applied `position`. Returns how far it has applied.
    pub async fn wait_position(
        &self,
        admission: &Admission<E>,
        position: Position,
        wait: Duration,
    ) -> Result<Position, WaitError> {
        reach(admission, std::future::ready(position), wait).await.map(|_| admission.engine().position())
    }

    /// Whether the transaction committed, or `Pending` if that is not settled within `wait`.
    /// Asking about one that is not yet sequenced aborts it; but a `user` can abort only its own.
    pub async fn outcome(&self, id: TxnId, user: Option<&str>, wait: Duration) -> Outcome {
        let began = Instant::now();
        let settled = async {
            loop {
                match self.ask_outcome(id, user, wait.saturating_sub(began.elapsed())).await {
                    Ok(outcome) => return outcome,
                    Err(_) => sleep(RETRY_AFTER).await,
                }
            }
        };
        timeout(wait.saturating_add(ANSWER_SLACK), settled).await.unwrap_or(Outcome::Pending)
    }

    /// Where `epoch` was closed, or else how far the local log node knows the log to be chosen.
    pub async fn end_of(&self, epoch: Epoch) -> Option<Position> {
        let client = self.client()?;
        let status = client.status().await.ok()?;
        if status.view.epoch > epoch { client.closed_at(epoch).await.ok() } else { Some(status.chosen) }
    }

    /// Chosen transactions, of which the first is the one at `position`.
    pub async fn read_from(&self, position: Position) -> Option<Subscription> {
        self.client()?.subscribe(position.previous()).await.ok()
    }

    fn client(&self) -> Option<&Client> {
        match &self.log {
            Log::Node(client) => Some(client),
            #[cfg(feature = "solo")]
            Log::Solo(_) => None,
        }
    }

    /// Waits for a failure that the store cannot repair. The process should then exit.
    pub async fn failed(&self) -> Error {
        match self.state.finished().await {
            Err(error) => error,
            Ok(()) => std::future::pending().await,
        }
    }

    /// Hands the lease over, if this store has it, then flushes the rows and stops.
    /// Keep SQL connections open until it returns, so that commits in flight get their answers.
    pub async fn shut_down(&self) -> Result<(), Error> {
        self.state.stopping.send_replace(true);
        self.state.finished().await
    }

    /// The first half of [`wait_latest`](Self::wait_latest), for an engine that does its own waiting: a
    /// position that covers every commit acknowledged before the call. It waits while there is no majority,
    /// and while the rows hold commits that a forced recovery has given up. The supervisor then replaces them.
    pub async fn confirm(&self) -> Position {
        self.confirm_in_epoch().await.0
    }

    /// The same, with the epoch whose leader has confirmed it.
    pub async fn confirm_in_epoch(&self) -> (Position, Epoch) {
        match &self.log {
            Log::Node(client) => loop {
                if let Ok(confirmation) = client.confirmation().await
                    && (self.is_checked(confirmation.epoch)
                        || Box::pin(self.is_borne_out(client, confirmation)).await == Ok(true))
                {
                    return (confirmation.position, confirmation.epoch);
                }
                sleep(RETRY_AFTER).await;
            },
            #[cfg(feature = "solo")]
            Log::Solo(_) => (self.state.engine().position(), Epoch(0)),
        }
    }

    /// Whether no recovery can have given up the rows between their last check and `epoch`. After one, any election can.
    fn is_checked(&self, epoch: Epoch) -> bool {
        !epoch.is_forced_since(Epoch(0)) || epoch <= *self.state.borne_out_by.lock()
    }

    /// Whether the rows, and what they have yet to apply, lie on the log in which a position was confirmed.
    async fn is_borne_out(
        &self,
        log: &Client,
        confirmation: Confirmation,
    ) -> Result<bool, synod_client::Error> {
        let Confirmation { position, epoch } = confirmation;
        // The local log may have been given up too, and would bear the rows out. One that has reached this epoch has not.
        match log.closed_at(Epoch(epoch.0 - 1)).await {
            Ok(_) | Err(synod_client::Error::Forgotten { .. }) => {}
            Err(error) => return Err(error),
        }
        for tip in self.state.tips() {
            let is_given_up = match log.has_given_up(tip, epoch).await {
                // Rows that fall short of the position meet the running checksum on their way there.
                Err(synod_client::Error::Forgotten { .. }) => tip.position > position,
                known => known?,
            };
            if is_given_up {
                return Ok(false);
            }
        }
        *self.state.borne_out_by.lock() = epoch;
        Ok(true)
    }

    async fn ask_outcome(
        &self,
        id: TxnId,
        user: Option<&str>,
        wait: Duration,
    ) -> Result<Outcome, synod_client::Error> {
        match &self.log {
            Log::Node(client) => client.outcome_for(id, user, wait).await,
            #[cfg(feature = "solo")]
            Log::Solo(log) => Ok(log.outcome(&self.state.engine(), id, user, wait).await),
        }
    }
}

/// Waits until the admission's engine has applied `position`. A wait that outlasts the admission fails, since
/// the position may then come from a new primary, whose writes this session's locks have not held back.
async fn reach<E: Engine>(
    admission: &Admission<E>,
    position: impl Future<Output = Position>,
    wait: Duration,
) -> Result<Position, WaitError> {
    let applied = async {
        let position = position.await;
        admission.engine().wait_applied(position).await.map(|()| position)
    };
    tokio::select! {
        biased;
        reached = timeout(wait, applied) => match reached {
            Ok(Ok(position)) if !admission.is_over() => Ok(position),
            Ok(_) => Err(WaitError::Stopped),
            Err(_) => Err(WaitError::TimedOut),
        },
        () = admission.ended() => Err(WaitError::Stopped),
    }
}

/// A confirmed position, however long the log node is away.
pub(crate) async fn confirm(log: &Client) -> Position {
    loop {
        match log.confirm().await {
            Ok(position) => return position,
            Err(_) => sleep(RETRY_AFTER).await,
        }
    }
}
