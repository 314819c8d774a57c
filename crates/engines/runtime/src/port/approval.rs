//! Lets a primary tell its possible successors that they may finish the schema change which it is running.
//!
//! An approval is kept only in memory, and nothing but a rebuild rests on it. The next primary's record alone says whether the
//! change counts.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use synod_client::{Client, Lease};
use synod_config::Config;
use synod_net::dial;
use synod_types::Tip;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::protocol::Call;
use crate::{Engine, Runtime};

/// How long the stores have to answer. All writes wait meanwhile.
const ANSWER_WAIT: Duration = Duration::from_secs(1);
/// How long the others have, once one has answered.
const GRACE: Duration = Duration::from_millis(100);

/// Says that a schema change is within its sender's rights, and about to take effect on the primary.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Approval {
    /// Its record.
    pub change: Tip,
    /// Whether it is quick only on a member that has [built](crate::SchemaBuild) it.
    pub needs_build: bool,
}

/// The newest approval that a store has been sent, and when.
#[derive(Default)]
pub(crate) struct LastApproval(Mutex<Option<(Approval, Instant)>>);

impl LastApproval {
    pub fn note(&self, new: Approval) {
        let (mut last, order) = (self.0.lock(), |it: Approval| (it.change.id.epoch, it.change.position));
        if last.map(|it| order(it.0)) < Some(order(new)) {
            *last = Some((new, Instant::now()));
        }
    }

    /// Forgets the approval of the record that `lease` begins after, unless no other primary has come in between. A statement that
    /// crashes the server must not reach every member.
    pub async fn keep_if_first(&self, log: &Client, lease: &Lease) {
        let change = lease.tip();
        if self.0.lock().is_none_or(|(it, _)| it.change != change) {
            return;
        }
        let outline = timeout(ANSWER_WAIT, log.outline()).await.ok().and_then(Result::ok);
        let predecessor = outline.and_then(|outline| {
            outline.epochs.into_iter().rfind(|it| it.primary.is_some() && it.epoch < lease.epoch())
        });
        if predecessor.is_none_or(|it| it.epoch != change.id.epoch) {
            *self.0.lock() = None;
        }
    }
}

impl<E: Engine> Runtime<E> {
    /// Sends `approval` to the stores that a failover would go to. Returns whether any has answered.
    pub async fn approve(&self, config: &Config, approval: Approval) -> bool {
        let mut calls = JoinSet::new();
        for (id, address) in self.successors(config) {
            let credentials = self.credentials().cloned();
            calls.spawn(timeout(ANSWER_WAIT, async move {
                let call = Call::Approval(approval);
                let mut connection = dial(&credentials?, &address?, Some(id), &call, None).await.ok()?;
                connection.receiver.recv::<()>().await.ok()
            }));
        }
        while let Some(answer) = calls.join_next().await {
            if matches!(answer, Ok(Ok(Some(())))) {
                let _ = timeout(GRACE, async { while calls.join_next().await.is_some() {} }).await;
                calls.detach_all();
                return true;
            }
        }
        false
    }

    /// The approval of the record at `change`, if one has come within `lifetime`. It is given out only once.
    pub fn take_approval(&self, change: Tip, lifetime: Duration) -> Option<Approval> {
        let (approval, came) = self.state.approval.0.lock().take()?;
        (approval.change == change && came.elapsed() <= lifetime).then_some(approval)
    }
}
