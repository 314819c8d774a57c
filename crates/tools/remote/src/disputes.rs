//! What the stores say of records that some of them cannot apply, and what to do about that.

use synod_runtime::{Dispute, Role, Verdict};

use super::ClusterPoll;

impl ClusterPoll {
    /// The disputes that any store knows of, by position.
    pub fn disputes(&self) -> Vec<Dispute> {
        let mut stores = Vec::from_iter(self.members().filter_map(|(_, seen)| seen.store.as_ref().ok()));
        // Each store counts for itself. The primary's count is the one that stops writes, so it is preferred.
        stores.sort_by_key(|store| store.role != Role::Primary);
        let mut disputes = Vec::from_iter(stores.iter().flat_map(|store| store.disputes.iter().cloned()));
        disputes.sort_by_key(|it| (it.mismatch.position, it.mismatch.through));
        disputes.dedup_by_key(|it| (it.mismatch.position, it.mismatch.through));
        // Writes go on until the primary has heard.
        let is_deadlocked = |dispute: &Dispute| dispute.verdict == Verdict::Deadlocked;
        if stores.iter().any(|store| store.role == Role::Primary && !store.disputes.iter().any(is_deadlocked))
        {
            for dispute in disputes.iter_mut().filter(|it| is_deadlocked(it)) {
                dispute.verdict = Verdict::Open;
            }
        }
        disputes
    }
}

pub(super) fn advice(dispute: &Dispute) -> String {
    let mismatch = &dispute.mismatch;
    let opening = if dispute.verdict == Verdict::Deadlocked { "No writes" } else { "Members differ" };
    let outlook = match dispute.verdict {
        _ if mismatch.position != mismatch.through => {
            "Those records are being tried again, one at a time.".into()
        }
        Verdict::Open | Verdict::Deadlocked => format!(
            "No majority says who is wrong, so all rows stay where they are. A recent copy and its donor count as \
             one. Start any store that is down, or decide yourself: `synod dispute show {}` names the ways on.",
            mismatch.position
        ),
        Verdict::Outvoted => "That is a majority, from which the outvoted rows are being replaced.".into(),
        Verdict::Trusted(member) => {
            format!("An operator trusts member {member}, whose rows are being copied.")
        }
        Verdict::Void => "An operator has voided the record, and it is being passed over.".into(),
    };
    format!("{opening}: {dispute} ({}). {outlook}", mismatch.why)
}
