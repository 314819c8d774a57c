//! Forcing: the operator's way out when no majority can form.
//!
//! It is an election in which the named members stand in for a majority, and so it is outside Paxos:
//! a commit that none of them holds is lost. Its epoch skips an era. By that a member which was given
//! up, and comes back, knows why the leader lacks entries that it has. It then stops without cutting
//! any of them, for they may be the only copy of an acknowledged commit. So does one that has since gone on
//! without the recovery, even in a higher epoch.

use std::time::Duration;

use synod_types::{Entry, Epoch, NodeId, Position, Revocations, Survivor};

use super::Forced;
use crate::{Accept, Core, Fork, Halt, Heartbeat, LogSlice, LogSummary, Message, Time};

impl Core {
    /// This node's account for [`Recovery::plan`](synod_types::Recovery::plan). `files` are the
    /// stretches of chosen transactions in its history.
    pub fn survivor(&self, files: Vec<(Position, Position)>) -> Survivor {
        let mut log = self.local.log.base().clone();
        self.local.log.unchosen().for_each(|entry| log.advance(entry));
        let txns = self.local.log.unchosen().filter_map(Entry::batch).flat_map(|batch| batch.txns());
        Survivor {
            node: self.local.me.node,
            is_waiting: !self.verified,
            log,
            chosen: self.local.log.chosen(),
            unchosen: txns.map(|txn| txn.id).collect(),
            files,
            store: None,
        }
    }

    /// The latest epoch that may have been a recovery in this log. The oldest row of the epoch table stands for all before
    /// it, be that forgotten or inherited.
    pub fn last_recovery(&self) -> Epoch {
        let oldest = self.base().epochs.first().map(|row| row.epoch);
        oldest.max(self.local.log.forks().last().map(|fork| fork.epoch)).unwrap_or_default()
    }

    /// The recovery that another log must have if it is not to be a [rival's](Self::is_of_a_rival), or epoch 0.
    pub fn recovery_in_use(&self) -> Epoch {
        let known = self.local.log.fork_in_use().filter(|fork| fork.from != Fork::FORGOTTEN);
        known.map_or(Epoch(0), |fork| fork.epoch)
    }

    /// Tries once to open an epoch with `voters` as the only voters, all of which must answer.
    /// `since_1970` is the time of day: see [`synod_types::Epoch::forced_for`].
    pub fn force(&mut self, now: Time, voters: Vec<NodeId>, since_1970: Duration) {
        self.force_revoking(now, voters, Revocations::default(), since_1970);
    }

    /// As [`force`](Self::force). The forced membership also has the revocations that the operator knows of.
    pub fn force_revoking(
        &mut self,
        now: Time,
        voters: Vec<NodeId>,
        revoked: Revocations,
        since_1970: Duration,
    ) {
        self.prepare(now, true, Some(Forced { voters, revoked, since_1970 }));
    }

    /// A survey would wait for the very members that are being given up, so a forced epoch ends it.
    /// That takes word from the epoch's leader. An attempt that fails must excuse no disk, because the
    /// operator may then bring the missing members back, and expect to have lost nothing.
    pub(crate) fn notice_force(&mut self, message: &Message) {
        match *message {
            Message::Prepare { epoch, forced: true, .. } if epoch > self.local.promised => {
                self.forced_epoch = Some(epoch);
            }
            Message::Accept(Accept { epoch, .. }) | Message::Heartbeat(Heartbeat { epoch, .. })
                if self.forced_epoch == Some(epoch) && epoch == self.local.promised =>
            {
                self.end_survey();
            }
            _ => {}
        }
    }

    /// A peer has promised `epoch`, and may have described its `log`.
    ///
    /// Members that were given up can be a majority of the old voters. If they outbid the recovery, they would overwrite its
    /// log. So an epoch of a later era counts only if that peer's log shows that the recovery has failed. Otherwise it is
    /// outbid only by a probe that has the peer's answer, and so is counted among the voters of its log.
    pub(crate) fn hear_epoch(&mut self, epoch: Epoch, log: Option<&LogSummary>) {
        let (timer, own) = (&mut self.election_timer, self.local.log.last_epoch());
        timer.highest_of_all = timer.highest_of_all.max(epoch);
        if !epoch.is_forced_since(own.max(self.local.promised))
            || log.is_some_and(|log| !log.last_epoch.is_forced_since(own))
        {
            timer.highest_seen = timer.highest_seen.max(epoch);
        }
    }

    /// Whether `slice` shows that a recovery was forced from a lower log than this one, and so perhaps
    /// without commits that are here. That cannot happen to a member that was kept.
    pub(crate) fn is_given_up_by(&self, slice: &LogSlice) -> bool {
        let log = &self.local.log;
        let missed = slice
            .forks
            .iter()
            .find(|fork| fork.epoch.is_forced_since(log.last_epoch()) || fork.is_missing_from(log.forks()));
        // A rival that is forced in its turn goes on from a higher log, which still lacks what this one has acknowledged.
        missed.is_some_and(|fork| fork.from < log.height())
            || log.fork_in_use().is_some_and(|own| own.is_passed_over_by(&slice.forks))
    }

    /// Whether `slice` is of a log that has gone on without a recovery which may have acknowledged commits.
    ///
    /// A member can promise a recovery's epoch without getting its log. It cannot tell that from a force that has failed,
    /// so it may lead the old voters to a higher epoch. Epochs then do not say which log counts. The recovery's does.
    pub(crate) fn is_of_a_rival(&self, slice: &LogSlice) -> bool {
        self.local.log.fork_in_use().is_some_and(|fork| fork.is_missing_from(&slice.forks))
    }

    /// Whether `message` offers a log whose last epoch has turned out to be a [rival's](Self::is_of_a_rival). It is
    /// then taken for lost, so this node stands, and its log stops that rival as one that was given up.
    pub(crate) fn offers_a_rival(&self, message: &Message) -> bool {
        match message {
            Message::Accept(Accept { epoch, .. })
            | Message::Heartbeat(Heartbeat { epoch, .. })
            | Message::Confirmed { epoch, .. }
            | Message::ProbeGranted { summary: LogSummary { last_epoch: epoch, .. } }
            | Message::Promise { summary: LogSummary { last_epoch: epoch, .. }, .. }
            | Message::Surveyed { summary: LogSummary { last_epoch: epoch, .. }, .. } => {
                self.rivals.contains(epoch)
            }
            _ => false,
        }
    }

    /// Why this node stops, now that it knows itself to be given up.
    pub(crate) fn given_up(&self) -> Halt {
        Halt::GivenUp { through: self.local.log.tip().position }
    }

    /// Why this node stops, now that the promised epoch's log has contradicted its own.
    pub(crate) fn divergence(&self) -> Halt {
        match self.local.promised.is_forced_since(self.local.log.last_epoch()) {
            true => self.given_up(),
            false => Halt::Diverged { chosen: self.local.log.chosen() },
        }
    }
}
