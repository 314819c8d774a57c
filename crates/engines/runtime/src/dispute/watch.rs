//! Gathering the stores' votes, for as long as one of them has stopped.
//!
//! A store that has stopped keeps calling the others, and each call wakes the same loop there. So all of them count
//! for themselves, none has to lead, and without a dispute nothing is sent at all.
//!
//! Each store saves the objections that it has heard. So a restart forgets none, though those who made them are down.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::path::PathBuf;

use synod_config::Config;
use synod_net::{Credentials, dial};
use synod_types::{MemberId, Membership, Position};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::count::{self, Account};
use super::{Dispute, Mismatch, Verdict};
use crate::admin::StoreStatus;
use crate::error::blocking;
use crate::port::protocol::Call;
use crate::state::State;
use crate::{Engine, Lineage, Role, folder};

const ROUNDS_PER_PERIOD: u32 = 5;

/// Where the other stores have stopped, as far as that is not settled.
type Objections = BTreeMap<MemberId, Mismatch>;

/// Keeps the state's list of disputes up to date. It has those from before a restart by the first time that it yields.
pub(crate) async fn run<E: Engine>(
    state: &State<E>,
    config: &Config,
    credentials: &Credentials,
    file: PathBuf,
) -> Infallible {
    let (membership, saved): (Membership, Objections) =
        folder::load(&file).ok().flatten().unwrap_or_default();
    let silent = |mismatch: &Mismatch| Account { mismatch: Some(mismatch.clone()), ..Account::default() };
    let accounts = saved.iter().map(|(&id, mismatch)| (id, silent(mismatch))).collect();
    state.disputes.send_replace(count::disputes(&accounts, &membership));
    let mut watcher = Watcher { state, config, accounts, membership, file, saved };
    loop {
        watcher.publish().await;
        if state.disputes.borrow().is_empty() {
            watcher.accounts.clear();
            state.objection.notified().await;
        }
        watcher.round(credentials).await;
        sleep(config.lease / ROUNDS_PER_PERIOD).await;
    }
}

struct Watcher<'a, E: Engine> {
    state: &'a State<E>,
    config: &'a Config,
    accounts: BTreeMap<MemberId, Account>,
    /// The last that the log node reported.
    membership: Membership,
    /// It holds `saved`, and the membership by which that was counted.
    file: PathBuf,
    saved: Objections,
}

impl<E: Engine> Watcher<'_, E> {
    /// Asks every other store, and counts again after each answer, so that a frozen one delays no verdict.
    async fn round(&mut self, credentials: &Credentials) {
        self.publish().await;
        let call = if self.state.mismatch().is_some() { Call::Objection } else { Call::Status };
        let mut asking = JoinSet::new();
        let members = self.membership.members().iter().map(|it| it.id);
        for id in members.filter(|&id| id != self.config.member && self.membership.kind(id).has_store()) {
            let Some(addresses) = self.config.addresses_of(id, &self.membership) else { continue };
            let credentials = credentials.clone();
            let ask = async move {
                let mut connection = dial(&credentials, &addresses.store, Some(id), &call, None).await?;
                connection.receiver.recv::<StoreStatus>().await
            };
            let answer = timeout(self.config.lease, ask);
            asking.spawn(async move { (id, answer.await.ok().and_then(Result::ok)) });
        }
        while let Some(answer) = asking.join_next().await {
            let (id, status) = answer.expect("asking does not panic");
            let account = match status {
                Some(it) => account(it.role, it.applied, it.copied_through, it.lineage, it.mismatch),
                None => self.account_of_silent(id),
            };
            self.accounts.insert(id, account);
            self.publish().await;
        }
    }

    /// A silent member's mismatch is remembered until it is settled. After that it would only keep the others asking.
    fn account_of_silent(&mut self, id: MemberId) -> Account {
        let disputes = self.state.disputes.borrow();
        let is_unsettled =
            |mismatch: &Mismatch| !disputes.iter().any(|it| it.is_about(mismatch) && it.is_settled());
        let mismatch = self.accounts.remove(&id).and_then(|account| account.mismatch);
        Account { mismatch: mismatch.filter(is_unsettled), ..Account::default() }
    }

    async fn publish(&mut self) {
        let state = self.state;
        if let Some(view) = state.view.borrow().as_ref().filter(|it| !it.membership.members().is_empty()) {
            self.membership = view.membership.clone();
            self.accounts.retain(|&id, _| view.membership.get(id).is_some());
        }
        let copied_through = state.provenance.look(|it| it.copied_through);
        let lineage = Some(state.lineage());
        let own = account(state.role(), state.engine().position(), copied_through, lineage, state.mismatch());
        self.accounts.insert(self.config.member, own);
        let disputes = count::disputes(&self.accounts, &self.membership);
        self.save(&disputes).await;
        state.disputes.send_if_modified(|known| {
            for dispute in
                disputes.iter().filter(|it| it.verdict == Verdict::Deadlocked && !known.contains(it))
            {
                tracing::error!("no writes are taken: {dispute}; `synod status` says what to do");
            }
            let has_changed = *known != disputes;
            *known = disputes;
            has_changed
        });
    }

    /// If this fails, as on a full disk, the next count tries again.
    async fn save(&mut self, disputes: &[Dispute]) {
        let is_unsettled =
            |mismatch: &Mismatch| disputes.iter().any(|it| it.is_about(mismatch) && !it.is_settled());
        let others = self.accounts.iter().filter(|(id, _)| **id != self.config.member);
        let objections = Objections::from_iter(
            others.filter_map(|(&id, account)| Some((id, account.mismatch.clone().filter(is_unsettled)?))),
        );
        if objections != self.saved {
            let (file, content) = (self.file.clone(), (self.membership.clone(), objections.clone()));
            if blocking(move || folder::save(&file, &content)).await.is_ok() {
                self.saved = objections;
            }
        }
    }
}

impl Dispute {
    /// Whether it is about the same positions as `mismatch`.
    pub(crate) fn is_about(&self, mismatch: &Mismatch) -> bool {
        self.mismatch.position == mismatch.position && self.mismatch.through == mismatch.through
    }
}

/// A recovering store's rows may yet turn out to be given up, or to hold a void record. One that has stopped had checked.
fn account(
    role: Role,
    applied: Position,
    copied_through: Position,
    lineage: Option<Lineage>,
    mismatch: Option<Mismatch>,
) -> Account {
    // A store of an earlier build says only whether its rows are a copy.
    let lineage = lineage.or((copied_through > Position(0)).then(Lineage::unknown)).unwrap_or_default();
    let is_checked = role != Role::Recovering || mismatch.is_some();
    Account { applied: if is_checked { applied } else { Position(0) }, copied_through, lineage, mismatch }
}
