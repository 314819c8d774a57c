//! What a store does about a record that does not fit its rows, and about an operator's rulings.
//!
//! ```text
//! a mismatch --> open the rows again, and apply the records one at a time --> they fit after all: go on
//!                    | one does not
//!                    v
//!                 Stopped --> it is void: open the rows again, and pass over it
//!                    | outvoted, or another member is trusted
//!                    v
//!                 fetch a checkpoint, and only then set the rows aside <-- Overruled: they have applied a void record
//! ```

use std::convert::Infallible;

use synod_client::{Attachment, View};
use synod_types::{Position, Voids};
use tokio::time::sleep;

use super::{Carryover, Interruption, Supervisor};
use crate::dispute::{Dispute, Mismatch, Verdict};
use crate::state::Condition;
use crate::{Engine, Error};

impl<E: Engine> Supervisor<E> {
    /// Records that the engine could not apply `position`, or one of the records that it was given with it.
    pub(super) async fn object(
        &self,
        carryover: &mut Carryover,
        position: Position,
        why: String,
        is_of_void_change: bool,
    ) -> Result<(), Error> {
        let state = &self.state;
        state.withdraw();
        carryover.forget_engine();
        let was_alone = state.mismatch().is_some_and(|earlier| position <= earlier.through);
        let through = if was_alone { position } else { position.max(*state.given.lock()) };
        let mismatch = Mismatch { position, through, why: why.clone(), is_of_void_change };
        state.provenance.update(|it| it.mismatch = Some(mismatch))?;
        state.objection.notify_one();
        if was_alone {
            tracing::error!(
                "cannot apply the record at position {position} ({why}); stopping there, and keeping the rows \
                 until it is settled who is wrong"
            );
            *state.condition.lock() = Condition::Stopped;
            return Ok(());
        }
        tracing::warn!("cannot apply position {position} ({why}); trying the records again, one at a time");
        // An engine may restart the process to open its rows, which can take long. The primary should hear first.
        sleep(self.config.lease / 2).await;
        self.reopen().await
    }

    /// Waits for the verdict on the record at which this store has stopped, and carries it out.
    pub(super) async fn settle(
        &self,
        carryover: &mut Carryover,
        attachment: &mut Attachment,
    ) -> Result<(), Interruption> {
        let mismatch = self.state.mismatch().expect("a store stops only at a mismatch");
        let dispute = tokio::select! {
            dispute = self.interruptible(self.until_settled(&mismatch)) => dispute?,
            // The store must stay attached, so that its reports keep the log from being trimmed.
            Err(lost) = drain(attachment) => return Err(lost.into()),
        };
        let mut donors = self.peers(carryover);
        match dispute.verdict {
            Verdict::Void => {
                carryover.forget_engine();
                return self.reopen().await.map_err(Interruption::Fatal);
            }
            // Once the trusted member has been removed, the others' rows are the nearest thing to its own.
            Verdict::Trusted(member) if donors.iter().all(|(id, _)| *id != member) => {}
            Verdict::Trusted(member) => donors.retain(|(id, _)| *id == member),
            Verdict::Outvoted => donors.retain(|(id, _)| dispute.applied.contains(id)),
            Verdict::Open | Verdict::Deadlocked => unreachable!("the dispute is settled"),
        }
        self.rebuild(carryover, mismatch.position, donors).await
    }

    async fn until_settled(&self, mismatch: &Mismatch) -> Dispute {
        let find =
            |all: &Vec<Dispute>| all.iter().find(|it| it.is_about(mismatch) && it.is_settled()).cloned();
        let mut disputes = self.state.disputes.subscribe();
        let all = disputes.wait_for(|all| find(all).is_some()).await.expect("the state holds the sender");
        find(&all).expect("it was waited for")
    }

    pub(super) async fn reopen(&self) -> Result<(), Error> {
        self.state.replace_engine(self.files.restart(self.state.engine()).await?);
        Ok(())
    }

    /// Forgets the mismatch once its records have been applied after all, or passed over.
    pub(super) async fn forget_mismatch_once_passed(&self) -> Result<(), Interruption> {
        let Some(mismatch) = self.state.mismatch() else { return Ok(()) };
        self.state.engine().wait_applied(mismatch.through).await?;
        tracing::info!("position {} is no longer in the way", mismatch.position);
        self.state
            .provenance
            .update(|it| it.mismatch = None)
            .map_err(|error| Interruption::Fatal(error.into()))
    }

    /// Notes that the rows will pass over those of `voids` that the engine has not been given yet, and returns the first
    /// for which it is too late. The note is durable before the rows get there.
    pub(super) fn honour(&self, voids: &Voids) -> Result<Option<Position>, Interruption> {
        let (state, given) = (&self.state, *self.state.given.lock());
        let epoch = state.view.borrow().as_ref().map(|view| view.epoch).unwrap_or_default();
        let is_new = |position: &Position| state.provenance.look(|it| !it.skipped.contains_key(position));
        let new = voids.iter().filter(|(position, _)| is_new(position));
        let (late, early): (Vec<_>, Vec<_>) = new.partition(|(position, _)| **position <= given);
        if !early.is_empty() {
            let skipped = early.into_iter().map(|(&position, void)| (position, epoch.max(void.id.epoch)));
            let noted = state.provenance.update(|it| it.skipped.extend(skipped));
            noted.map_err(|error| Interruption::Fatal(error.into()))?;
        }
        Ok(late.first().map(|(position, _)| **position))
    }

    /// Fails if the rows contradict the rulings that the log node knows of. It waits for that node to say which they are.
    pub(super) async fn check_rulings(&self) -> Result<(), Interruption> {
        let mut views = self.state.view.clone();
        let Ok(Some(view)) = views.wait_for(Option::is_some).await.map(|view| view.clone()) else {
            return Ok(());
        };
        let voids = &view.membership.rulings().voids;
        if let Some(position) = self.skipped_in_vain(&view) {
            let why =
                format!("they pass over position {position}, by a ruling that `synod member force` gave up");
            return Err(Interruption::Overruled(why));
        }
        let Some(position) = self.honour(voids)? else { return Ok(()) };
        // The engine may yet fail on the record, and then its rows are as they should be.
        self.state.engine().wait_applied(position).await?;
        Err(Interruption::Overruled(format!(
            "they have applied the record at position {position}, which is void"
        )))
    }

    fn skipped_in_vain(&self, view: &View) -> Option<Position> {
        let voids = &view.membership.rulings().voids;
        self.state.provenance.look(|provenance| {
            let mut skipped = provenance.skipped.iter();
            let lost = skipped
                .find(|(at, heard_in)| view.epoch.is_forced_since(**heard_in) && !voids.contains_key(at));
            lost.map(|(&position, _)| position)
        })
    }

    /// Checks the rows at each change of view, until they contradict a ruling.
    pub(super) async fn until_overruled(&self) -> Interruption {
        let mut views = self.state.view.clone();
        while !matches!(*self.state.condition.lock(), Condition::Overruled(_)) {
            views.mark_unchanged();
            let changed = tokio::select! {
                biased;
                Err(interruption) = self.check_rulings() => return interruption,
                changed = views.changed() => changed,
            };
            if changed.is_err() {
                break;
            }
        }
        std::future::pending().await
    }

    /// Stops serving rows that contradict a ruling. The next cycle replaces them.
    pub(super) fn overrule(&self, carryover: &mut Carryover, why: String) -> Result<(), Error> {
        tracing::warn!("the rows are overruled: {why}; serving nothing until a peer has sent its own");
        self.state.withdraw();
        carryover.forget_engine();
        *self.state.condition.lock() = Condition::Overruled(why);
        Ok(self.state.provenance.update(|it| it.mismatch = None)?)
    }
}

async fn drain(attachment: &mut Attachment) -> Result<Infallible, synod_client::Error> {
    loop {
        attachment.next().await?;
    }
}
