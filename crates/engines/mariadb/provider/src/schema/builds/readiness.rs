//! Decides when the replicas have built enough for the primary to log its statement again.
//!
//! A replica without a finished build stands still at that record for as long as it needs. A failover must not wait for that,
//! so one replica that can succeed the primary must be ready. This costs only time if it is wrong.

use std::time::{Duration, Instant};

use synod_runtime::Role;
use synod_runtime::admin::StoreStatus;
use synod_types::Position;
use wsrep::Thread;

use crate::client_error::{self, ClientError};
use crate::park::{RECHECK_PERIOD, WAIT, block_on_unless};
use crate::state::ProviderState;

/// How long an urgent build waits for the other replicas, once one is ready.
const GRACE: Duration = Duration::from_millis(500);
/// How long a store has to answer.
const ANSWER_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, PartialEq)]
enum Peer {
    Absent,
    /// It serves, and has lost its build or could not begin one.
    Unprepared,
    /// It builds, or has yet to come to the first record.
    Building,
    Ready,
}

impl Peer {
    fn of(status: Option<StoreStatus>, first: Position) -> Self {
        let Some(status) = status else { return Self::Absent };
        match status.schema_build.filter(|it| it.change == first) {
            Some(build) if build.is_ready => Self::Ready,
            Some(_) => Self::Building,
            None if status.role != Role::Replica || status.mismatch.is_some() => Self::Absent,
            None if status.applied < first => Self::Building,
            None => Self::Unprepared,
        }
    }
}

pub struct Readiness {
    /// The position of the first record.
    first: Position,
    /// Whether writers wait for as long as the build does.
    is_urgent: bool,
    /// Whether a crash in the swap would leave this member its rows.
    is_safe: bool,
    began: Option<Instant>,
    /// Since when no replica has had a build.
    hopeless_since: Option<Instant>,
    ready_since: Option<Instant>,
    is_reached: bool,
}

impl Readiness {
    pub fn new(first: Position, is_urgent: bool, is_safe: bool) -> Self {
        Self {
            first,
            is_urgent,
            is_safe,
            began: None,
            hopeless_since: None,
            ready_since: None,
            is_reached: false,
        }
    }

    /// Waits until enough replicas are ready, or until the thread `has_work`.
    pub fn wait(
        &mut self,
        provider: &'static ProviderState,
        thread: &Thread,
        has_work: &dyn Fn() -> bool,
    ) -> Result<(), ClientError> {
        let began = *self.began.get_or_insert_with(Instant::now);
        while !self.is_reached && !has_work() {
            self.is_reached = self.look(provider, thread)?;
            if self.is_reached {
                tracing::info!(
                    "the build of position {} has waited {:?} for replicas",
                    self.first,
                    began.elapsed()
                );
            } else {
                std::thread::sleep(RECHECK_PERIOD);
                ClientError::of_interruption(thread).map_or(Ok(()), Err)?;
            }
        }
        Ok(())
    }

    fn look(&mut self, provider: &'static ProviderState, thread: &Thread) -> Result<bool, ClientError> {
        let (runtime, config) = (provider.standing.runtime().expect("it is the primary"), &provider.config);
        let give_up = || ClientError::of_interruption(thread);
        let asking = provider.tasks.spawn(runtime.successor_statuses(config, ANSWER_WAIT));
        let statuses = block_on_unless(asking, give_up)?.expect("asking does not panic");
        let peers = Vec::from_iter(statuses.into_iter().map(|it| Peer::of(it, self.first)));
        let has = |peer| peers.contains(&peer);
        let since = |holds: bool, start: Option<Instant>| holds.then(|| start.unwrap_or_else(Instant::now));
        self.ready_since = since(has(Peer::Ready), self.ready_since);
        self.hopeless_since = since(!has(Peer::Ready) && !has(Peer::Building), self.hopeless_since);
        if self.hopeless_since.is_none_or(|since| since.elapsed() < WAIT) {
            let is_enough =
                |since: Instant| !has(Peer::Building) || (self.is_urgent && since.elapsed() >= GRACE);
            return Ok(peers.is_empty() || self.ready_since.is_some_and(is_enough));
        }
        // With no replica at all, a failover has to wait for one anyway.
        let asking = provider.tasks.spawn(runtime.oldest_useful_copy(config.founded_at, config.lease));
        let is_last_copy = block_on_unless(asking, give_up)?.expect("asking does not panic").is_some();
        if !has(Peer::Unprepared) && (!is_last_copy || self.is_safe) {
            return Ok(true);
        }
        let why = "no replica has built this change, so it was undone; try again once a replica runs";
        Err(ClientError::new(client_error::TIMED_OUT, why))
    }
}
