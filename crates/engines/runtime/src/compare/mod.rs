//! Members compare all their rows all the time, and one that a majority contradicts gives way.
//!
//! - `lead`: the primary takes all stores through their rows, a step of `verify` at a time.
//! - `pass`: where that has got to, and how it is paced.
//! - `notes`: after each step, the primary leaves its place and its findings with every store, for its successor.
//! - `trial`: a store that reads there that it is outvoted checks that for itself, at a new position. Nobody can order it.
//! - `clearing`: a store that has copied its rows has the next pass begin at once.
//!
//! None of this is in the log, and all of it can be found out again, so nothing ever waits for it.

mod clearing;
mod lead;
mod notes;
mod pass;
mod trial;

use std::sync::Arc;
use std::time::Duration;

use synod_config::Config;
use synod_net::Credentials;
use synod_telemetry::Counter;
use synod_types::{MemberId, MemberKind, Position};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub use self::notes::{ComparisonStatus, Finding};
pub(crate) use self::notes::{Notes, Shared};
use crate::error::blocking;
use crate::folder::{self, Folder};
use crate::state::State;
use crate::verify::{self, Budget, Cursor, Found, Outcome, Participants, Request, TableList, VerifyError};
use crate::{Engine, Role};

/// How long a store has to answer a call, before a step goes ahead without it.
const JOIN_WITHIN: Duration = Duration::from_secs(2);

/// How long the stores have to reach one position. Those that are there already keep their snapshots meanwhile.
const SNAPSHOTS_WITHIN: Duration = Duration::from_secs(10);

/// How often the store's folder is searched for rows that were set aside.
const LIST_KEPT_EVERY: Duration = Duration::from_secs(3);

/// A store's part in the continuous comparison.
pub(crate) struct Comparer<E: Engine> {
    pub config: Arc<Config>,
    pub credentials: Credentials,
    pub state: Arc<State<E>>,
    pub folder: Arc<Folder>,
    /// Counts what the steps that this store led have read.
    pub bytes: Counter,
}

impl<E: Engine> Comparer<E> {
    /// Runs until it is dropped.
    pub async fn run(self) {
        if self.config.store.compare_interval.is_zero() {
            return self.list_kept_rows().await;
        }
        tokio::join!(
            self.list_kept_rows(),
            self.store_notes(),
            self.lead_while_primary(),
            self.hasten_clearing(),
            self.stand_trials()
        );
    }

    async fn list_kept_rows(&self) {
        loop {
            let folder = self.folder.clone();
            if let Ok(kept) = blocking(move || folder.kept_rows()).await {
                *self.state.kept.lock() = kept;
            }
            sleep(LIST_KEPT_EVERY).await;
        }
    }

    async fn store_notes(&self) {
        let mut changes = self.state.comparison.watch();
        while changes.changed().await.is_ok() {
            let (path, notes) = (self.folder.comparison(), changes.borrow_and_update().clone());
            // If they are lost, the other members have them, or else the pass begins again.
            let _ = blocking(move || folder::jot(&path, &notes)).await;
        }
    }

    async fn lead_while_primary(&self) {
        let mut role = self.state.watch_role();
        while role.wait_for(|role| *role == Role::Primary).await.is_ok() {
            tokio::select! {
                () = lead::run(self) => {}
                _ = async { role.wait_for(|role| *role != Role::Primary).await.is_ok() } => {}
            }
        }
    }

    /// The members that have a vote and a store, as this member's own log node knows them.
    fn voters(&self) -> Vec<MemberId> {
        let view = self.state.view.borrow();
        view.iter().flat_map(|view| view.membership.voting_stores()).collect()
    }

    /// Calls the full members' stores, and exchanges notes with them. One that is down or recovering is left out. So is a
    /// standby, since the others would have to wait for it at each step.
    async fn gather(&self, except: Option<MemberId>) -> Participants {
        let membership = self.state.view.borrow().as_ref().map(|view| view.membership.clone());
        let membership = membership.unwrap_or_default();
        let mut calls = JoinSet::new();
        for member in membership.of_kind(MemberKind::Full).filter(|&id| Some(id) != except) {
            let Some(addresses) = self.config.addresses_of(member, &membership) else { continue };
            let (credentials, notes) = (self.credentials.clone(), self.state.comparison.notes());
            calls.spawn(timeout(JOIN_WITHIN, async move {
                let mut connection = verify::call(&credentials, member, &addresses.store).await.ok()?;
                connection.sender.post(&Request::Share(notes.into()));
                let theirs = connection.receiver.recv::<Result<Notes, String>>().await.ok()?.ok()?;
                Some((member, connection, theirs))
            }));
        }
        let mut participants = Participants::new(JOIN_WITHIN);
        for (member, connection, theirs) in calls.join_all().await.into_iter().flatten().flatten() {
            self.state.comparison.merge(theirs);
            participants.add(member, connection);
        }
        participants
    }

    async fn take_snapshots(&self, participants: &mut Participants) -> Result<Position, VerifyError> {
        match timeout(SNAPSHOTS_WITHIN, participants.take_snapshots()).await {
            Ok(taken) => taken,
            Err(_) => Err(VerifyError { member: participants.hindmost(), why: "it lags".into() }),
        }
    }
}

/// Compares the rows after `cursor`, and before the catalog the lists of tables. It steps over what comes from a member's
/// own configuration, which rightly differs while a change of that is rolled out.
async fn compare(
    participants: &mut Participants,
    cursor: &mut Cursor,
    budget: &mut Budget,
) -> Result<Outcome, VerifyError> {
    if cursor.table == TableList::catalog() {
        match participants.compare_table_lists().await? {
            Err(found) => return Ok(Outcome::Differs(found)),
            Ok(tables) if !tables.contains(&cursor.table) => return Ok(Outcome::TableDone),
            Ok(_) => {}
        }
    }
    loop {
        match participants.compare_rows(cursor, budget).await? {
            Outcome::Differs(Found { local_key: Some(key), .. }) => cursor.after = Some(key),
            outcome => return Ok(outcome),
        }
    }
}
