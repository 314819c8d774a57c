//! The append check: the gate between a primary and the log.
//!
//! A batch gets in only from the primary of this leader's epoch, while its lease lasts, and only if it
//! follows the log's last transaction. This shuts out a deposed primary, and makes resending harmless.

use synod_types::planted::{self, Bug};
use synod_types::{Batch, Record, TurnedAway};

use crate::{Core, Time};

impl Core {
    /// Offers the log a batch from the local store.
    ///
    /// `Ok` means that all of it is now in the leader's log, once, whether this send or an earlier
    /// one put it there. The next poll writes it and sends it. It is committed once the chosen prefix,
    /// [`base`](Self::base), covers it.
    pub fn append(&mut self, now: Time, batch: Batch) -> Result<(), TurnedAway> {
        // The lease comes first: a deposed primary may well name the right previous transaction.
        let (_, local) = self.check_lease(now, batch.epoch())?;
        if planted::is_on(Bug::NoPreviousIdCheck) {
            local.propose(Record::Batch(batch));
            return Ok(());
        }

        let tip = local.log.tip();
        if batch.after().position > tip.position {
            return Err(TurnedAway::OutOfOrder { tip });
        }
        // The running checksum ignores batch boundaries, so a resend is known however it is split.
        // One that reaches back beyond memory cannot be compared, but adds nothing either.
        let (resent, fresh) = batch.split(tip.position);
        let contradicts = |resent: &Batch| {
            local.log.tip_at(resent.through().position).is_some_and(|held| held != resent.through())
        };
        if resent.as_ref().is_some_and(contradicts) {
            return Err(TurnedAway::BrokenChain { tip });
        }
        let Some(fresh) = fresh else { return Ok(()) };
        if fresh.after() != tip {
            return Err(TurnedAway::BrokenChain { tip });
        }

        if local.log.unchosen_bytes().max(local.disk.unsynced_bytes()) >= local.config.backlog_bytes {
            return Err(TurnedAway::Overloaded);
        }
        local.propose(Record::Batch(fresh));
        Ok(())
    }
}
