//! Tells a replica whether to wait for the result of a schema change, or to run the change without one.
//!
//! That the change's epoch is over is not enough. A replica that lags may have read the change and not yet its result,
//! which may say that it is void. So the replica also asks a majority where the log ends.

use std::sync::Arc;

use parking_lot::Mutex;
use synod_types::{Position, Tip};

use crate::member::Member;

#[derive(Default)]
pub struct Awaited(Arc<Mutex<LogEnd>>);

#[derive(Default)]
struct LogEnd {
    /// The last answer.
    position: Position,
    is_being_asked: bool,
}

impl Awaited {
    /// Whether a result may still follow `change`, which is the last record that has arrived. This does not block, so
    /// the caller must ask again.
    pub fn may_get_result(&self, member: &Member, change: Tip) -> bool {
        // In a replay, something is sure to follow a schema change.
        if member.is_replaying {
            return true;
        }
        let Some(runtime) = member.runtime() else { return true };
        if runtime.lease_holder().is_some_and(|(_, epoch)| epoch == change.id.epoch) {
            return true;
        }
        let mut end = self.0.lock();
        if end.position < change.position && !end.is_being_asked {
            end.is_being_asked = true;
            let shared = self.0.clone();
            let runtime = runtime.clone();
            member.tasks.spawn(async move {
                let position = runtime.confirm().await;
                *shared.lock() = LogEnd { position, is_being_asked: false };
            });
        }
        end.position != change.position
    }
}
