//! A primary's accounts become everybody's, so a store that [doubts its own](Engine::doubts_its_accounts) lets any other go first.

use std::time::Duration;

use synod_types::MemberKind;
use tokio::time::{sleep, timeout};

use super::Supervisor;
use crate::{Engine, admin};

const POLL: Duration = Duration::from_millis(100);

impl<E: Engine> Supervisor<E> {
    /// Returns once this store has no doubt, or every other member's has said that it has the same. One that is down may know
    /// better, so it is waited for until it is back or removed.
    pub(super) async fn defer_to_surer_members(&self) {
        let mut has_told = false;
        while self.state.engine().doubts_its_accounts() && !self.do_all_others_doubt().await {
            if !std::mem::replace(&mut has_told, true) {
                tracing::warn!(
                    "this member has replayed statements about accounts, and may have old passwords; admitting no client until \
                     another member is the primary, or all are in the same doubt. If one is gone for good, remove it"
                );
            }
            sleep(POLL).await;
        }
    }

    async fn do_all_others_doubt(&self) -> bool {
        let membership = self.state.view.borrow().as_ref().map(|view| view.membership.clone());
        let Some(membership) = membership else { return false };
        for id in membership.of_kind(MemberKind::Full).filter(|&id| id != self.config.member) {
            let Some(addresses) = self.config.addresses_of(id, &membership) else { return false };
            let status =
                timeout(self.config.lease, admin::status(&self.credentials, &addresses.store, id)).await;
            if !status.is_ok_and(|status| status.is_ok_and(|it| it.doubts_its_accounts)) {
                return false;
            }
        }
        true
    }
}
