//! The waits that stand between what a store holds and what a client may be told.
//!
//! A plain read waits *before* it takes its snapshot, which holds only chosen data. A statement
//! that locks sees the newest versions, which may be unchosen, so it waits *afterwards*: until they
//! are chosen, and until a majority confirms that no other primary has written newer ones.

use std::sync::Arc;
use std::time::Duration;

use synod_replica::WaitError;
use synod_store::{Catalog, Error as StoreError};
use synod_types::Position;

use super::Session;
use super::transaction::{Open, State};
use crate::error::{Error, Result};

/// Every read on the primary needs one round to a majority. That is no wait for the member to catch
/// up, so a session that will not wait for locks or positions is still allowed this long for it.
const PRIMARY_ROUND: Duration = Duration::from_secs(1);

impl Session {
    /// Waits until a snapshot taken now would be as fresh as the session asks.
    pub(super) async fn catch_up(&self) -> Result<()> {
        self.reach_min_position().await?;
        self.confirm().await
    }

    /// The same, unless the open transaction already has its snapshot.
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
        let reached = self.replica.wait_position(wanted, self.variables.wait);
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
        let confirmed = self.replica.wait_latest(self.variables.wait.max(least));
        self.while_in_role(confirmed, || "no majority has confirmed that this member is up to date".into())
            .await
    }

    /// The wait that follows a statement that locked rows, before its answer.
    pub(super) async fn prove(&self, open: &mut Open) -> Result<()> {
        let (settled, confirmed) = tokio::join!(open.txn.settle(), self.confirm());
        settled?;
        confirmed?;
        open.unconfirmed = false;
        Ok(())
    }

    /// A wait that succeeds after the role has ended proves nothing: the new primary may have
    /// answered it, or another store than this session's may have got there.
    async fn while_in_role<T>(
        &self,
        wait: impl Future<Output = std::result::Result<T, WaitError>>,
        timed_out: impl FnOnce() -> String,
    ) -> Result<()> {
        let result = tokio::select! {
            biased;
            result = wait => result,
            () = self.admission.ended() => Err(WaitError::Stopped),
        };
        match result {
            _ if self.is_deposed() => Err(StoreError::NotPrimary.into()),
            Ok(_) if !self.admission.is_over() => Ok(()),
            Err(WaitError::TimedOut) => Err(Error::wait_timeout(timed_out())),
            _ => Err(Error::recovering()),
        }
    }

    /// The catalog; if `has` finds something missing, the latest one that can be had in time.
    /// A client that creates a database and connects to a replica should not have to wait between.
    pub(super) async fn catalog_with(&self, has: impl FnOnce(&Catalog) -> bool) -> Arc<Catalog> {
        if !has(&self.admission.engine().catalog()) {
            // If this fails, the caller reports what is missing, which is true of this member.
            self.wait_latest().await.ok();
        }
        self.admission.engine().catalog()
    }
}
