//! The waits that stand between what a store holds and what a client may be told.
//!
//! A plain read waits *before* it takes its snapshot, which holds only chosen data. A statement
//! that locks sees the newest versions, which may be unchosen, so it waits *afterwards*: until they
//! are chosen, and until a majority confirms that no other primary has written newer ones. Within a
//! request of several statements that wait can be [put off](super::withheld).

use std::sync::Arc;
use std::time::Duration;

use synod_rowstore::WaitError;
use synod_transactions::{Catalog, Error as StoreError};
use synod_types::Position;

use super::Session;
use super::transaction::{Open, State};
use crate::error::{Error, Result};

/// The least time that a read on the primary is allowed for its round trip to a majority. Every such read
/// needs one, so even a session that has asked not to wait for locks or positions gets this long.
const PRIMARY_ROUND: Duration = Duration::from_secs(1);

impl Session {
    /// Waits until a snapshot taken now would be as fresh as the session asks.
    pub(super) async fn catch_up(&self) -> Result<()> {
        self.reach_min_position().await?;
        self.confirm().await
    }

    /// Like [`catch_up`](Self::catch_up), unless the open transaction already has its snapshot.
    pub(super) async fn catch_up_for_snapshot(&self) -> Result<()> {
        let wanted = self.variables.min_position;
        match if let State::Open(open) = &self.state { open.txn.snapshot_position() } else { None } {
            None => self.catch_up().await,
            Some(snapshot) if snapshot >= wanted => Ok(()),
            Some(snapshot) => Err(Error::wait_timeout(format_args!(
                "this transaction reads at position {snapshot} and will never reach {wanted}; end it first"
            ))),
        }
    }

    pub(super) async fn reach_min_position(&self) -> Result<()> {
        let wanted = self.variables.min_position;
        if wanted == Position(0) || self.admission.engine().position() >= wanted {
            return Ok(());
        }
        let reached = self.runtime.wait_position(&self.admission, wanted, self.variables.wait);
        self.while_in_role(reached, || {
            format!("this member is at position {}, not yet {wanted}", self.admission.engine().position())
        })
        .await
    }

    /// If the session reads `latest`, waits until the store shows every commit acknowledged so far.
    pub(super) async fn confirm(&self) -> Result<()> {
        if self.variables.read_latest { self.wait_latest().await } else { Ok(()) }
    }

    async fn wait_latest(&self) -> Result<()> {
        let least = if self.admission.primary().is_some() { PRIMARY_ROUND } else { Duration::ZERO };
        let confirmed = self.runtime.wait_latest(&self.admission, self.variables.wait.max(least));
        self.while_in_role(confirmed, || "no majority has confirmed that this member is up to date".into())
            .await
    }

    /// Waits until what a locking statement saw is chosen and confirmed to be current. It must finish
    /// before the statement is answered.
    pub(super) async fn confirm_locked_rows(&mut self, open: &mut Open) -> Result<()> {
        let (chosen, confirmed) = tokio::join!(open.txn.wait_for_dependencies(), self.confirm());
        chosen?;
        confirmed?;
        (open.unconfirmed, self.progress.withheld) = (false, None);
        Ok(())
    }

    /// Runs one of the runtime's waits, which fail if this member's role ends first, and names the error.
    async fn while_in_role<T>(
        &self,
        wait: impl Future<Output = std::result::Result<T, WaitError>>,
        timed_out: impl FnOnce() -> String,
    ) -> Result<()> {
        match wait.await {
            _ if self.is_deposed() => Err(StoreError::NotPrimary.into()),
            Ok(_) => Ok(()),
            Err(WaitError::TimedOut) => Err(Error::wait_timeout(timed_out())),
            Err(WaitError::Stopped) => Err(Error::recovering()),
        }
    }

    /// Returns the catalog. If `has` finds something missing in it, this first waits to be up to date, so
    /// that a client can create a database and at once use it on a replica.
    pub(super) async fn catalog_with(&self, has: impl FnOnce(&Catalog) -> bool) -> Result<Arc<Catalog>> {
        // A session that reads locally is told what is true of this member.
        if !has(&self.admission.engine().catalog())
            && let Err(error) = self.wait_latest().await
            && self.variables.read_latest
        {
            return Err(error);
        }
        Ok(self.admission.engine().catalog())
    }
}
