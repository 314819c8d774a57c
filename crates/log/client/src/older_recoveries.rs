//! Whom to believe in a cluster that a release below format level 4 may have forced.
//!
//! Such a recovery founded no generation, so no handshake keeps its sides apart. They differ only in the eras of their epochs,
//! and the operator's side is the one that [the files record](Credentials::forced_epoch).

use synod_types::{Epoch, Generation, MemberId};

use crate::{Credentials, View};

/// What a router or a command knows of such recoveries.
pub struct OlderRecoveries {
    recorded: Epoch,
    has_tls: bool,
    /// The members that its configuration file lists.
    filed: Vec<MemberId>,
    /// The highest epoch that each member has reported.
    heard: Vec<(MemberId, Epoch)>,
}

impl OlderRecoveries {
    /// `filed` are the members in the configuration file, and `heard` the highest epoch that each member has reported.
    pub fn new(credentials: &Credentials, filed: Vec<MemberId>, heard: Vec<(MemberId, Epoch)>) -> Self {
        let (recorded, has_tls) = (credentials.forced_epoch(), credentials.authority_file().is_some());
        Self { recorded, has_tls, filed, heard }
    }

    /// Why `member` is not believed, whatever its epoch.
    pub fn doubt(&self, member: MemberId, view: &View) -> Option<String> {
        self.outbidding(member, view).or_else(|| self.lone_recovery(member, view))
    }

    /// Members that were given up can promise a recovery's epoch without getting its log, and then elect a leader above it.
    /// An operator may have recorded a later election, which no log lists as a recovery.
    fn outbidding(&self, member: MemberId, view: &View) -> Option<String> {
        let recovery = self.recorded;
        let lacks_it = view.last_recovery.is_some_and(|last| recovery.is_forced_since(last));
        (recovery.can_be_forced() && view.epoch > recovery && lacks_it)
            .then(|| format!("member {member} has gone on without the recovery of epoch {recovery}"))
    }

    /// One member alone says that it was forced to vote alone. A removed member that somebody has forced says
    /// just that. Without TLS there is no record that could tell.
    fn lone_recovery(&self, member: MemberId, view: &View) -> Option<String> {
        let View { epoch, membership, .. } = view;
        let is_doubted = self.has_tls
            && membership.level() < Generation::LEVEL
            && membership.voters().count() == 1
            && epoch.is_forced_since(self.recorded)
            && self.filed.iter().any(|&other| other != member)
            && self.heard.iter().all(|&(other, theirs)| other == member || epoch.is_forced_since(theirs));
        is_doubted.then(|| {
            format!(
                "only member {member} says that it votes alone. If an operator made it so, write {epoch} to a file \
                 `forced-epoch` beside the CA file"
            )
        })
    }

    /// Why `member` is not believed, if its `epoch` is from before a recovery. That may have given it up. `highest` is the
    /// highest epoch that a member which is believed has reported.
    pub fn missed(&self, member: MemberId, epoch: Epoch, highest: Epoch) -> Option<String> {
        let latest = highest.max(self.recorded);
        let why = || format!("member {member} knows nothing of the recovery that led to epoch {latest}");
        latest.is_forced_since(epoch).then(why)
    }
}
