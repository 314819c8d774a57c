//! Whether the rows count as a copy of the data. Logs are trimmed, and members removed, on the word of those that do.
//!
//! They count only while they could serve. Each cycle decides that anew, since whatever condemns them ends the cycle.

use tokio::time::sleep;

use super::{Supervisor, follow};
use crate::Engine;
use crate::handle::RETRY_AFTER;

impl<E: Engine> Supervisor<E> {
    /// Returns once the rows count. It only looks: rows that fail are dealt with by the rest of the cycle.
    pub(super) async fn until_rows_count(&self) {
        while !self.do_rows_count().await {
            sleep(RETRY_AFTER).await;
        }
    }

    async fn do_rows_count(&self) -> bool {
        if self.state.may_never_serve() || self.state.mismatch().is_some() {
            return false;
        }
        let reach = self.state.engine().flushed();
        let Ok(log) = self.log.status().await else { return false };
        // A forced recovery may yet give up rows that are ahead of their own log node.
        reach <= log.chosen
            && follow::check_not_given_up(self, log.view.epoch, Ok(())).await.is_ok()
            && self.check_rulings().await.is_ok()
    }
}
