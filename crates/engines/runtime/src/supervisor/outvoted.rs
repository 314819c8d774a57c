//! What a store does once it has seen that a majority of the voters has other rows.

use std::time::{Duration, Instant};

use synod_types::{MemberId, MemberKind, Position};
use tokio::time::{sleep, timeout};

use super::{Carryover, Supervisor};
use crate::error::blocking;
use crate::folder::Divergence;
use crate::verify::{Difference, Sweep};
use crate::{Engine, Error, Fault};

/// How often a store that waits for the operator looks whether its old rows are gone.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A comparison of the donors goes on without one that has made it fail, once failures have cost this much time.
const WAIT_FOR_FAILING_DONOR: Duration = Duration::from_secs(20);
/// Nor does it outlast a pass of the continuous comparison, unless that takes less than this.
const COMPARE_FOR_AT_LEAST: Duration = Duration::from_secs(10 * 60);
/// Each attempt reads the donors' rows from the start.
const WAIT_AFTER_DIFFERENCE: Duration = Duration::from_secs(30);
const COMPARE_AGAIN_AFTER: Duration = Duration::from_millis(100);

impl<E: Engine> Supervisor<E> {
    /// Sets the rows aside, and has the next cycle fetch a peer's. Applying the log again could repeat what went wrong.
    pub(super) async fn give_way(&self, carryover: &mut Carryover) -> Result<(), Error> {
        let subject = self.state.comparison.outvoted().await;
        self.state.withdraw();
        carryover.forget_engine();
        carryover.alike_donors = None;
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

    /// Those of the `donors` that may be copied, or `None` for now. If the rows that are to be replaced were outvoted, the
    /// full members are compared first. The vote was on one row, and a donor may be wrong in a later one, which this store had right.
    pub(super) async fn trusted_donors(
        &self,
        carryover: &mut Carryover,
        mut donors: Vec<(MemberId, MemberKind, String)>,
    ) -> Option<Vec<(MemberId, MemberKind, String)>> {
        let (files, interval) = (self.files.clone(), self.config.store.compare_interval);
        let kept = blocking(move || files.folder().kept_rows()).await.unwrap_or_default();
        let was_outvoted =
            self.state.engine().position() == Position(0) && kept.iter().any(|it| it.outvoted_in.is_some());
        if !was_outvoted || interval.is_zero() {
            return Some(donors);
        }
        if carryover.alike_donors.is_none() {
            let full = donors.iter().filter(|(_, kind, _)| kind.is_full());
            let mut full = Vec::from_iter(full.map(|(id, _, address)| (*id, address.clone())));
            let majority = carryover.membership.voters().count() / 2 + 1;
            match timeout(interval.max(COMPARE_FOR_AT_LEAST), self.sift(&mut full, majority)).await {
                Ok(true) => {}
                Ok(false) => return None,
                Err(_) => {
                    tracing::warn!("the donors could not be compared in time, and no difference was found")
                }
            }
            carryover.alike_donors = Some(full.into_iter().map(|(id, _)| id).collect());
        }
        // One alone has been compared with nobody, and so is no better than the rest.
        if let Some(alike) = carryover.alike_donors.as_ref().filter(|it| it.len() > 1) {
            donors.retain(|(id, ..)| alike.contains(id));
        }
        Some(donors)
    }

    /// Compares all rows of the `donors`, and drops each that cannot be compared or differs from a `majority`. Returns false
    /// if they differ without one, or if only one can be compared.
    async fn sift(&self, donors: &mut Vec<(MemberId, String)>, majority: usize) -> bool {
        while let [(first, _), _, ..] = donors[..] {
            tracing::info!("comparing the rows of {} members before one of them is copied", donors.len());
            let (mut sweep, mut lost) = (Sweep::of(first), Duration::ZERO);
            loop {
                let (began, steps) = (Instant::now(), sweep.steps());
                match sweep.run(&self.credentials, donors, true).await {
                    Ok(Ok(_)) => return true,
                    Ok(Err(Difference { subject, versions })) => {
                        let count = |text: &String| versions.iter().filter(|(_, it)| it == text).count();
                        let right = versions.iter().filter(|(_, text)| count(text) >= majority);
                        let right = Vec::from_iter(right.map(|(id, _)| *id));
                        // Rows that differ can be shown alike.
                        if right.is_empty() || right.len() == donors.len() {
                            tracing::error!(
                                "the other members differ in {subject}: copying none until they agree"
                            );
                            *self.state.no_donor_at.lock() = Some(self.state.engine().position());
                            sleep(WAIT_AFTER_DIFFERENCE).await;
                            return false;
                        }
                        break donors.retain(|(id, _)| right.contains(id));
                    }
                    Err(error) => {
                        sleep(COMPARE_AGAIN_AFTER).await;
                        lost += if sweep.steps() == steps { began.elapsed() } else { COMPARE_AGAIN_AFTER };
                        // The one that is left may be wrong where this store and the failing one are right.
                        if lost > WAIT_FOR_FAILING_DONOR && donors.len() == 2 {
                            tracing::error!(
                                "a donor cannot be compared ({error}): copying none until it can. If it is lost, \
                                 remove that member, or move this store's `diverged-*` folders away"
                            );
                            *self.state.no_donor_at.lock() = Some(self.state.engine().position());
                            return false;
                        } else if lost > WAIT_FOR_FAILING_DONOR {
                            tracing::warn!("a donor cannot be compared: {error}");
                            break donors.retain(|(id, _)| *id != error.member);
                        }
                    }
                }
            }
        }
        true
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
