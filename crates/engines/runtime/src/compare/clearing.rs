//! A store whose rows are a copy ends the rest before the next pass, since until that it [shares a vote](crate::lineage).

use std::time::Duration;

use tokio::time::sleep;

use super::Comparer;
use super::notes::now;
use crate::{Engine, Role};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// It gives up after this many passes. One may have begun before the copy, and one may be spoilt by the difference for
/// which it was made.
const MAX_PASSES: u64 = 3;

impl<E: Engine> Comparer<E> {
    pub(super) async fn hasten_clearing(&self) {
        let (shared, mut since) = (&self.state.comparison, None);
        loop {
            sleep(LOOK_EVERY).await;
            let lineage = self.state.lineage();
            if lineage.donors.is_empty() || self.state.role() == Role::Recovering {
                continue;
            }
            if since.is_none_or(|(id, _)| id != lineage.id) {
                // Its own notes may be old.
                self.gather(None).await;
                since = Some((lineage.id, shared.notes().passes));
            }
            let mut notes = shared.notes();
            let is_resting = !notes.pass.is_due(now(), self.config.store.compare_interval);
            let is_recent = since.is_some_and(|(_, passes)| notes.passes < passes + MAX_PASSES);
            if is_resting && is_recent && notes.findings.is_empty() && self.voters().len() > 1 {
                // If the primary has newer notes, those hold, and this is done again.
                notes.pass.end_rest();
                notes.revision = notes.revision.saturating_add(1);
                shared.merge(notes);
                self.gather(None).await;
            }
        }
    }
}
