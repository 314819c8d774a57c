//! What an operator asks of a cluster. Orders need an administrator's credentials.
//!
//! An order can be sent to any log node. One that does not lead names the leader, and the client goes there.

use std::time::Duration;

use synod_types::{
    Addresses, ArchiveState, Generation, Identity, Level, MemberId, MemberKind, Position, Preference, Ruling,
    Serial, Survivor,
};

use crate::protocol::{Answer, Order, Question};
use crate::{Client, Error, Status, View};

/// The most redirections in one order. It allows for several failovers, and ends a loop of nodes that name
/// each other.
const MAX_REDIRECTS: usize = 16;

const REDIAL_AFTER: Duration = Duration::from_millis(50);

impl Client {
    /// Returns this log node's own status. The node asks no other, so it answers without a majority.
    pub async fn status(&self) -> Result<Status, Error> {
        match self.ask(&Question::Status).await? {
            Answer::Status(status) => Ok(*status),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Has the primary finish its commits and hand the lease to `to`, or else to the member that
    /// is best placed. Returns once there is a new primary.
    pub async fn switchover(&self, to: Option<MemberId>) -> Result<View, Error> {
        self.carry_out(Question::Order(Order::Switchover(to))).await
    }

    /// Adds a learner, which gets its vote by itself once it has caught up. Returns once the
    /// change is chosen. Harmless to repeat.
    pub async fn add_member(&self, id: MemberId, addresses: Addresses) -> Result<View, Error> {
        self.carry_out(Question::Order(Order::Add(id, addresses))).await
    }

    /// As [`add_member`](Self::add_member), for any kind of member.
    pub async fn add_member_as(
        &self,
        id: MemberId,
        addresses: Addresses,
        kind: MemberKind,
    ) -> Result<View, Error> {
        match kind {
            MemberKind::Full => self.add_member(id, addresses).await,
            _ => self.carry_out(Question::Order(Order::AddAs(id, addresses, kind))).await,
        }
    }

    /// Removes a member other than the primary. Returns once the change is chosen, or with
    /// [`Error::TooFewCopies`] while it has to wait. Harmless to repeat.
    pub async fn remove_member(&self, id: MemberId) -> Result<View, Error> {
        self.carry_out(Question::Order(Order::Remove(id))).await
    }

    /// Revokes the certificates of `holder` that are older than `keep`, which the holder must be using
    /// already. Returns once the change is chosen. Harmless to repeat.
    pub async fn revoke(&self, holder: Identity, keep: Serial) -> Result<View, Error> {
        self.carry_out(Question::Order(Order::Revoke(holder, keep))).await
    }

    /// Says how much a member is wanted as the primary. Returns once the change is chosen; the lease moves a
    /// few periods later, if it should. Harmless to repeat.
    pub async fn prefer(&self, id: MemberId, preference: Preference) -> Result<View, Error> {
        self.carry_out(Question::Order(Order::Prefer(id, preference))).await
    }

    /// Bars a member for the time being, or ends that, and leaves its preference as it is. Otherwise it is
    /// like [`prefer`](Self::prefer).
    pub async fn drain(&self, id: MemberId, is_drained: bool) -> Result<View, Error> {
        self.carry_out(Question::Order(Order::Drain(id, is_drained))).await
    }

    /// Records how far the archive in `place` has got, so that the log is kept for it. `None` releases the
    /// archive. Returns once the change is chosen. Harmless to repeat.
    pub async fn set_archive(&self, place: &str, state: Option<ArchiveState>) -> Result<View, Error> {
        self.carry_out(Question::Order(Order::Archive(place.into(), state))).await
    }

    /// Raises the cluster's format level for good. A member that does not read that level stops, so ask them all
    /// first. Returns once the change is chosen. Harmless to repeat.
    pub async fn raise_level(&self, level: Level) -> Result<View, Error> {
        self.carry_out(Question::Order(Order::Raise(level))).await
    }

    /// Rules on a record that some stores could not apply. It needs no primary and no store. Returns once the
    /// ruling is chosen. Harmless to repeat.
    pub async fn rule(&self, ruling: Ruling) -> Result<View, Error> {
        self.carry_out(Question::Order(Order::Rule(ruling))).await
    }

    /// Has the log node read its files after a position, so that [`survivor`](Self::survivor) offers nothing
    /// there that is damaged. It takes as long as the disk needs.
    pub async fn check_log(&self, after: Position) -> Result<(), Error> {
        match self.ask(&Question::CheckLog { after }).await? {
            Answer::Position(_) => Ok(()),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// Says that this log node's disk has not been rolled back, so that a majority of the voters is enough to end
    /// its survey. **If the disk has been rolled back, commits can be lost.**
    pub async fn vouch(&self) -> Result<View, Error> {
        self.carry_out(Question::Vouch).await
    }

    /// As [`vouch`](Self::vouch), and also says that the `fenced` members' log nodes are not running. So this one need not
    /// hear from them, though they are its [token issuers](crate::Status::token_issuers).
    pub async fn vouch_fenced(&self, fenced: Vec<MemberId>) -> Result<View, Error> {
        self.carry_out(Question::VouchFenced(fenced)).await
    }

    /// What this log node has to offer to a forced recovery: see [`synod_types::Recovery::plan`].
    pub async fn survivor(&self) -> Result<Survivor, Error> {
        match self.ask(&Question::Survivor).await? {
            Answer::Survivor(survivor) => Ok(*survivor),
            _ => Err(Error::unexpected_answer()),
        }
    }

    /// The first step of a forced recovery: this log node leaves its generation for good, and starts again in `generation`.
    /// Returns once it has, and so needs credentials [that reach both](crate::Credentials::across_generations). It is
    /// refused if the node has a majority. Harmless to repeat.
    pub async fn enter(&self, generation: Generation) -> Result<View, Error> {
        loop {
            match self.carry_out(Question::Enter(generation)).await {
                Err(Error::Disconnected(_)) => tokio::time::sleep(REDIAL_AFTER).await,
                answer => return answer,
            }
        }
    }

    /// The second step. The members in `keep` must include this log node's, and must all be up and have
    /// [entered](Self::enter) `generation`. They become the only members, and go on with the best log among them. What the
    /// caller knows to be revoked stays so. **Commits that none of `keep` holds are lost.**
    pub async fn force(&self, generation: Generation, keep: Vec<MemberId>) -> Result<View, Error> {
        self.carry_out(Question::Force { keep, revoked: self.credentials().revoked(), generation }).await
    }

    async fn carry_out(&self, question: Question) -> Result<View, Error> {
        let mut asked = self.clone();
        for _ in 0..MAX_REDIRECTS {
            match asked.ask(&question).await? {
                Answer::Done(view) => return Ok(*view),
                Answer::TooFewCopies => return Err(Error::TooFewCopies),
                Answer::AskLeader(leader, address) => asked = self.redirected(leader, address),
                _ => return Err(Error::unexpected_answer()),
            }
        }
        Err(Error::Disconnected("the log nodes do not agree on who leads".into()))
    }
}
