//! A store that is said to be outvoted checks that for itself.
//!
//! It calls the others, compares the row afresh at a new position, and counts the voters that its own log node knows. So
//! neither a wrong nor a stale primary can make it give up its rows. While it checks, it answers no other member. Whoever
//! gives way has therefore just heard from a majority of which none was about to, and a majority always keeps its rows.

use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use tokio::time::sleep;

use super::{Comparer, Finding, Notes, compare};
use crate::error::blocking;
use crate::verify::{Budget, Outcome};
use crate::{Engine, Role};

/// A store waits up to this long before it checks, so that two do not keep each other from a majority for ever.
const LONGEST_DELAY: Duration = Duration::from_secs(1);

impl<E: Engine> Comparer<E> {
    pub(super) async fn stand_trials(&self) {
        let shared = &self.state.comparison;
        let mut changes = shared.watch();
        loop {
            let charge = self.charge(&changes.borrow_and_update());
            let Some(charge) = charge else {
                changes.changed().await.expect("the sender is held here");
                continue;
            };
            sleep(LONGEST_DELAY.mul_f64(rand::random())).await;
            if self.state.role() != Role::Recovering {
                shared.is_checking.store(true, SeqCst);
                if let Some(finding) = self.confirm(charge).await {
                    self.accept(finding).await;
                }
                shared.is_checking.store(false, SeqCst);
            }
            sleep(LONGEST_DELAY).await;
        }
    }

    fn charge(&self, notes: &Notes) -> Option<Finding> {
        let is_against_me =
            |finding: &&Finding| finding.is_current && finding.outvoted.contains(&self.config.member);
        notes.findings.iter().find(is_against_me).cloned()
    }

    async fn confirm(&self, charge: Finding) -> Option<Finding> {
        let mut participants = self.gather(None).await;
        if !participants.members().contains(&self.config.member) {
            return None;
        }
        let position = self.take_snapshots(&mut participants).await.ok()?;
        let mut cursor = charge.cursor;
        let outcome = compare(&mut participants, &mut cursor, &mut Budget::for_one_range()).await.ok()?;
        let Outcome::Differs(found) = outcome else { return None };
        let finding = Finding::new(found, cursor, position, &self.voters(), &participants.lineages);
        let stands = finding.outvoted.contains(&self.config.member);
        Some(finding).filter(|_| stands && self.state.role() != Role::Recovering)
    }

    async fn accept(&self, finding: Finding) {
        tracing::error!("this member is outvoted: {finding}");
        let (folder, subject) = (self.folder.clone(), finding.subject.clone());
        if let Err(error) = blocking(move || folder.set_verdict(&subject)).await {
            tracing::warn!("cannot note among the rows that they are outvoted: {error}");
        }
        self.state.comparison.set_verdict(Some(finding.subject));
    }
}
