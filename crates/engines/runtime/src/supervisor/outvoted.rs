//! What a store does once it has seen that a majority of the voters has other rows.

use std::time::Duration;

use tokio::time::sleep;

use super::{Carryover, Supervisor};
use crate::error::blocking;
use crate::folder::Divergence;
use crate::{Engine, Error, Fault};

/// How often a store that waits for the operator looks whether its old rows are gone.
const LOOK_EVERY: Duration = Duration::from_secs(1);

impl<E: Engine> Supervisor<E> {
    /// Sets the rows aside, and has the next cycle fetch a peer's. Applying the log again could repeat what went wrong.
    pub(super) async fn give_way(&self, carryover: &mut Carryover) -> Result<(), Error> {
        let subject = self.state.comparison.outvoted().await;
        self.state.withdraw();
        carryover.forget_engine();
        self.donor.end_all().await;
        tokio::select! {
            waited = self.until_none_kept_for(&subject) => waited?,
            () = self.state.stop_requested() => return Ok(()),
        }
        let engine = self.state.engine();
        // This asks for a checkpoint after a restart too: one that reaches further than the empty rows do.
        let empty = Divergence { tip: Default::default(), is_repeated: true };
        self.files.folder().set_divergence(empty)?;
        carryover.needs_checkpoint_at = Some(empty.tip.position.next());
        let fault = Fault::Diverged(format!("a majority has other rows, first in {subject}"));
        self.state.replace_engine(self.files.reset(engine, fault).await?);
        self.state.comparison.set_verdict(None);
        Ok(())
    }

    /// Waits while the store keeps rows that were outvoted in the same place. Another rebuild might mend no more than the
    /// last did, and each fills the disk further.
    async fn until_none_kept_for(&self, subject: &str) -> Result<(), Error> {
        let mut has_told = false;
        loop {
            let files = self.files.clone();
            let kept = blocking(move || files.folder().kept_rows()).await?;
            let Some(kept) = kept.iter().find(|it| it.outvoted_in.as_deref() == Some(subject)) else {
                return Ok(());
            };
            if !std::mem::replace(&mut has_told, true) {
                tracing::error!(
                    "outvoted in {subject} again: serving nothing until {} is removed",
                    kept.folder
                );
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
