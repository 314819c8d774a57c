//! The client of one log node, and the questions that a database asks it.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use synod_net::{Connection, Credentials};
use synod_types::{Epoch, Generation, MemberId, Outcome, Position, Serial, Tip, TxnId};
use tokio::time::Instant;

use crate::Error;
use crate::confirm::Rounds;
use crate::protocol::{Answer, Call, Question};
use crate::queries::Queries;

/// How long the log node holds a question before it answers "not yet", after which the client asks again. So
/// the questions of callers that have given up do not pile up there.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// How long the log node holds the first request of a lookup. Each later wait is twice as long, so a request
/// that its caller has abandoned stays there little longer than the caller had waited.
const FIRST_LOOKUP_WAIT: Duration = Duration::from_millis(100);

/// Talks to one log node. Cheap to clone; clones share a connection. Needs a Tokio runtime.
#[derive(Clone)]
pub struct Client(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub endpoint: Endpoint,
    pub rounds: Rounds,
    queries: Queries,
}

#[derive(Clone)]
pub(crate) struct Endpoint {
    /// The certificate that the log node showed when it was last reached, and its generation if that was another.
    shown: Arc<Mutex<(Option<Serial>, Option<Generation>)>>,
    credentials: Credentials,
    address: String,
    member: Option<MemberId>,
}

impl Endpoint {
    pub async fn dial(
        &self,
        call: Call,
        user_timeout: Option<Duration>,
    ) -> Result<Connection, synod_net::Error> {
        let dialled =
            synod_net::dial(&self.credentials, &self.address, self.member, &call, user_timeout).await;
        match dialled {
            Ok(Connection { serial, .. }) => *self.shown.lock() = (serial, None),
            Err(synod_net::Error::OtherGeneration { theirs, shown, .. }) => {
                *self.shown.lock() = (shown, Some(theirs))
            }
            Err(_) => {}
        }
        dialled
    }
}

impl Client {
    /// A client of the log node at `address` (`host:port`). It connects when first used.
    pub fn new(credentials: Credentials, address: impl Into<String>) -> Self {
        Self::at(Endpoint { shown: Arc::default(), credentials, address: address.into(), member: None })
    }

    /// As [`new`](Self::new), but refuses to talk to any other log node than `member`'s.
    pub fn of_member(credentials: Credentials, address: impl Into<String>, member: MemberId) -> Self {
        Self::at(Endpoint {
            shown: Arc::default(),
            credentials,
            address: address.into(),
            member: Some(member),
        })
    }

    /// A client of another member's log node, with the same credentials.
    pub(crate) fn redirected(&self, member: MemberId, address: String) -> Self {
        Self::of_member(self.0.endpoint.credentials.clone(), address, member)
    }

    fn at(endpoint: Endpoint) -> Self {
        Self(Arc::new(Shared { endpoint, rounds: Rounds::default(), queries: Queries::default() }))
    }

    /// The credentials that it connects with.
    pub fn credentials(&self) -> &Credentials {
        &self.0.endpoint.credentials
    }

    /// The address that it dials.
    pub fn address(&self) -> &str {
        &self.0.endpoint.address
    }

    /// The certificate that the log node showed when it was last dialled, unless there is no TLS.
    pub fn shown(&self) -> Option<Serial> {
        self.0.endpoint.shown.lock().0
    }

    /// The generation that the log node was in when it was last reached, if that is later than this client's.
    pub fn later_generation(&self) -> Option<Generation> {
        self.0.endpoint.shown.lock().1.filter(|&theirs| theirs > self.credentials().generation())
    }

    /// The last position that got into the log before `epoch` was closed. Waits until it is.
    pub async fn closed_at(&self, epoch: Epoch) -> Result<Position, Error> {
        loop {
            match self.ask(&Question::ClosedAt { epoch, wait: ASK_AGAIN_AFTER }).await? {
                Answer::Position(position) => return Ok(position),
                Answer::NotYet => {}
                Answer::Forgotten => return Err(Error::Forgotten { epoch }),
                _ => return Err(Error::unexpected_answer()),
            }
        }
    }

    /// Whether a forced recovery, at or before `epoch`, went on without the once chosen transaction at `tip`.
    /// This goes by the epoch table, so it works however much of the log has been trimmed.
    pub async fn has_given_up(&self, Tip { id, position, .. }: Tip, epoch: Epoch) -> Result<bool, Error> {
        // Below level 4, members that a recovery gave up could commit in the very era in which it went on.
        if position == Position(0) || epoch <= id.epoch || !epoch.is_forced_since(Epoch(0)) {
            return Ok(false);
        }
        let before = Epoch(id.epoch.0.saturating_sub(1));
        match tokio::try_join!(self.closed_at(before), self.closed_at(id.epoch)) {
            Err(Error::Forgotten { .. }) if !epoch.is_forced_since(id.epoch) => Ok(false),
            known => known.map(|(began, ended)| position <= began || ended < position),
        }
    }

    /// Returns the positions of the local transactions that were never agreed.
    ///
    /// For a database that was primary in `epoch` and sequenced up to `last` in it, these are the
    /// positions to delete; the range is empty if all got in. The answer is final, so it comes
    /// only once the epoch is closed. The cluster sees to that by itself when the lease has ended.
    pub async fn unagreed(&self, epoch: Epoch, last: Position) -> Result<RangeInclusive<Position>, Error> {
        Ok(self.closed_at(epoch).await?.next()..=last)
    }

    /// Whether the transaction committed, or [`Outcome::Pending`] if that is not settled within
    /// `wait`. Asking about one that is not yet sequenced aborts it: see [`Fence`](crate::Fence).
    pub async fn outcome(&self, id: TxnId, wait: Duration) -> Result<Outcome, Error> {
        self.outcome_for(id, None, wait).await
    }

    /// Like [`outcome`](Self::outcome), but asks on behalf of one of the database's users, who may not
    /// abort another user's transaction.
    pub async fn outcome_for(&self, id: TxnId, user: Option<&str>, wait: Duration) -> Result<Outcome, Error> {
        let (began, mut longest) = (Instant::now(), FIRST_LOOKUP_WAIT);
        loop {
            let left = wait.saturating_sub(began.elapsed());
            let question = Question::Outcome { id, user: user.map(String::from), wait: left.min(longest) };
            match self.ask(&question).await? {
                Answer::Outcome(Outcome::Pending) if began.elapsed() < wait => {}
                Answer::Outcome(outcome) => return Ok(outcome),
                _ => return Err(Error::unexpected_answer()),
            }
            longest = (longest * 2).min(ASK_AGAIN_AFTER);
        }
    }

    /// Asks any question of the [protocol](crate::protocol).
    pub async fn ask(&self, question: &Question) -> Result<Answer, Error> {
        self.0.queries.ask(&self.0.endpoint, question).await
    }
}
