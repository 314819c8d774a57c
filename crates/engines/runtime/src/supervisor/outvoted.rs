//! What a store does once it has seen that a majority of the voters has other rows.

use super::{Carryover, Supervisor};
use crate::folder::Divergence;
use crate::{Engine, Error, Fault};

impl<E: Engine> Supervisor<E> {
    /// Sets the rows aside, and has the next cycle fetch a peer's. Applying the log again could repeat what went wrong.
    pub(super) async fn give_way(&self, carryover: &mut Carryover) -> Result<(), Error> {
        let subject = self.state.comparison.outvoted().await;
        self.state.withdraw();
        carryover.forget_engine();
        self.donor.end_all().await;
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
}
