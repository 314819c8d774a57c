//! What became of a transaction. The log says whether it was chosen, but a schema change that was chosen and then failed, or
//! lost its primary, may be void.

use std::time::Duration;

use synod_mariadb_record::Record;
use synod_mariadb_server::VoidChanges;
use synod_runtime::{Fault, Runtime};
use synod_types::{Outcome, TxnId};
use tokio::time::{sleep, timeout};

use crate::engine::MariaDb;
use crate::park::WAIT;
use crate::state::ProviderState;

/// A member that does not lag applies what is chosen sooner than this, which spares reading it from the log.
const USUAL_LAG: Duration = Duration::from_millis(50);

pub async fn outcome(
    provider: &ProviderState,
    runtime: &Runtime<MariaDb>,
    id: TxnId,
    user: Option<&str>,
) -> Outcome {
    let outcome = runtime.outcome(id, user, WAIT).await;
    if outcome != Outcome::Committed {
        return outcome;
    }
    let settled = async {
        while may_lack_result(provider, runtime, id).await.unwrap_or(true) {
            sleep(USUAL_LAG).await;
        }
    };
    match timeout(WAIT, settled).await {
        Ok(()) => VoidChanges::outcome(&provider.void_changes.lock(), id),
        Err(_) => Outcome::Pending,
    }
}

/// Whether `id`, which is chosen, is a schema change whose result this member has yet to pass.
async fn may_lack_result(provider: &ProviderState, runtime: &Runtime<MariaDb>, id: TxnId) -> Option<bool> {
    if provider.order.tip().id.epoch > id.epoch {
        return Some(false);
    }
    let end = runtime.end_of(id.epoch).await?;
    if timeout(USUAL_LAG, provider.order.reached(end)).await.is_ok() {
        let tip = provider.order.tip();
        let is_held = provider.schema.outcome_at(tip.position).is_some();
        // After a restart the tip lacks its ID's number, and only the log has that.
        if !is_held || tip.id.number != 0 {
            return Some(is_held && tip.id == id);
        }
    }
    let applied = provider.order.tip().position;
    let mut next = if provider.schema.outcome_at(applied).is_some() { applied } else { applied.next() };
    let mut rest = runtime.read_from(next).await?;
    while next <= end {
        for txn in rest.next().await.ok()?.txns() {
            if txn.id == id {
                return Some(matches!(Record::decode(txn.payload), Ok(Record::SchemaChange { .. })));
            }
            next = next.next();
        }
    }
    Some(false)
}

/// The change with this ID has failed, and has changed nothing. It is in the log, but must not read `committed`.
pub fn note_failure(provider: &ProviderState, id: TxnId) {
    set_void(provider, id, true);
}

/// The member is about to apply the change with this ID. It may have seen that fail as the primary, before a successor ran it.
pub fn forget_failure(provider: &ProviderState, id: TxnId) {
    if provider.void_changes.lock().contains(&id) {
        set_void(provider, id, false);
    }
}

/// The member is about to pass over the change with this ID, whose epoch has ended without its result.
pub fn note_void(provider: &ProviderState, id: TxnId) {
    set_void(provider, id, true);
}

fn set_void(provider: &ProviderState, id: TxnId, is_void: bool) {
    // A change under a sequel leaves its ID `unclear`, whatever its result.
    if id != id.original() {
        return;
    }
    let mut voids = VoidChanges(provider.void_changes.lock().clone());
    voids.0.retain(|it| *it != id);
    voids.0.extend(is_void.then_some(id));
    voids.trim();
    if let Err(error) = voids.write(".".as_ref()) {
        provider.process.fail(Fault::Disk(format!("cannot record a void schema change: {error}")));
    }
    *provider.void_changes.lock() = voids.0;
}
