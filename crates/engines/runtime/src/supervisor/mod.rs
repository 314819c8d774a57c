//! The supervisor, which moves a store between its roles.
//!
//! It runs one cycle over and over: rejoin, attach to the log node, follow the log, and serve as the primary
//! if the lease is granted. Whatever interrupts a cycle, the next one starts from the top, so a restart, a
//! lost lease, a switchover and a lost log node all take the same path. Each cycle has its own attachment.
//! Dropping that releases any lease, and keeps the events of an earlier epoch from reaching a later cycle.

mod doubts;
mod follow;
mod joined;
mod outvoted;
mod pacing;
mod primary;
mod rejoin;
mod repair;
mod report;
mod settle;
mod space;
mod stalls;
mod vetting;
mod vitals;
mod watchdog;

use std::sync::Arc;
use std::time::{Duration, Instant};

use synod_client::{Attachment, Client, Credentials, View};
use synod_config::Config;
use synod_types::{Addresses, DiskSpace, Level, MemberId, Membership, Position};
use tokio::sync::SetOnce;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

pub(crate) use self::repair::EngineFiles;
use crate::checkpoint::{Donor, Fetched, Recipient};
use crate::error::blocking;
use crate::folder::Divergence;
use crate::handle::RETRY_AFTER;
use crate::metrics::Counters;
use crate::state::{Condition, State};
use crate::{Binlog, Closed, Engine, Error, Fault, Role, Verdict, dispute, scrub};

/// How long to wait after no peer could send a checkpoint, before trying the log and then the peers again.
const REBUILD_RETRY_AFTER: Duration = Duration::from_millis(500);

/// A peer that restarts is back in this time, and its rows are to be had sooner than those of a replay of the whole log.
const WAIT_FOR_SILENT_DONORS: Duration = Duration::from_secs(10);

/// A store that has waited this long for the cluster's level says so.
const LEVEL_RAISED_WITHIN: Duration = Duration::from_secs(5);

/// Everything that the supervisor's cycles work with.
pub(crate) struct Supervisor<E: Engine> {
    pub config: Arc<Config>,
    pub credentials: Credentials,
    pub log: Client,
    pub state: Arc<State<E>>,
    pub files: EngineFiles,
    pub binlog: E::Binlog,
    pub donor: Arc<Donor>,
    pub counters: Counters,
    /// The Tokio runtime that sessions run on.
    pub sessions: tokio::runtime::Handle,
}

/// What one cycle leaves for the next.
#[derive(Default)]
struct Carryover {
    /// The binlog's unagreed tail has been discarded since the store was last the primary.
    has_rejoined: bool,
    /// The log has been checked to hold the same transactions that the rows were made from.
    is_chain_checked: bool,
    /// The store may stand for primary: it has caught up, and has not been granted a lease since.
    may_stand: bool,
    /// Set when the log cannot bring the rows to this position, so that the next cycle rebuilds them.
    needs_checkpoint_at: Option<Position>,
    /// When doubted rows first found no donor.
    lacks_donor_since: Option<Instant>,
    /// Since when the rebuild that is under way has waited for a full member's rows.
    donor_awaited_since: Option<Instant>,
    /// The donors that it has found alike, if it had to compare them.
    alike_donors: Option<Vec<MemberId>>,
    /// The last membership that the log node reported.
    membership: Membership,
    /// The task that scrubs the current rows. It stops when this is dropped.
    scrubber: JoinSet<()>,
    stalls: stalls::Stalls,
}

/// Why a cycle ended.
enum Interruption {
    /// The connection to the local log node failed.
    LogLost(synod_client::Error),
    /// The lease is gone, for whatever reason.
    LeaseEnded,
    /// The log no longer holds what the store needs next.
    Behind { oldest: Position },
    /// The rows cannot be used any more.
    Fault(Fault),
    /// A majority of the voters has other rows.
    Outvoted,
    /// The rows contradict an operator's ruling, in this way.
    Overruled(String),
    /// The process is stopping.
    Stop,
    /// The process cannot go on.
    Fatal(Error),
}

impl From<synod_client::Error> for Interruption {
    fn from(error: synod_client::Error) -> Self {
        match error {
            synod_client::Error::Trimmed { oldest } => Self::Behind { oldest },
            other => Self::LogLost(other),
        }
    }
}

impl From<Fault> for Interruption {
    fn from(fault: Fault) -> Self {
        Self::Fault(fault)
    }
}

impl From<Closed> for Interruption {
    fn from(closed: Closed) -> Self {
        Self::Fatal(Error::Disk(closed.to_string()))
    }
}

impl<E: Engine> Supervisor<E> {
    /// Runs until the store is told to stop, or cannot go on.
    pub async fn run(self) -> Result<(), Error> {
        let objections = self.files.folder().objections();
        tokio::select! {
            end = self.run_cycles() => end,
            end = self.state.finished() => end,
            never = report::watch_lag(&self) => match never {},
            never = dispute::watch::run(&self.state, &self.config, &self.credentials, objections) => match never {},
        }
    }

    async fn run_cycles(&self) -> Result<(), Error> {
        let position = self.state.engine().position();
        let stuck =
            self.files.folder().divergence()?.filter(|it| it.is_repeated && position <= it.tip.position);
        let needs_checkpoint_at = stuck.map(|divergence| divergence.tip.position.next());
        if self.files.folder().is_doubted() {
            tracing::warn!(
                "the rows' files are a copy, which can lack commits; serving nothing until a peer has sent its own, or all have none. \
                 If a peer is gone for good, see the runbook's \"A lost or damaged disk\""
            );
        }
        let mut carryover = Carryover { needs_checkpoint_at, ..Carryover::default() };
        loop {
            if carryover.scrubber.is_empty() {
                let (interval, passes) = (self.config.store.scrub_interval, self.counters.scrubs.clone());
                carryover.scrubber.spawn(scrub::run(self.state.engine(), interval, passes));
            }
            match self.cycle(&mut carryover).await {
                Ok(()) | Err(Interruption::LeaseEnded) => {}
                Err(Interruption::LogLost(error)) => {
                    tracing::warn!("lost the log node: {error}");
                    sleep(RETRY_AFTER).await;
                }
                Err(Interruption::Behind { oldest }) => {
                    self.state.withdraw();
                    (carryover.needs_checkpoint_at, carryover.may_stand) = (Some(oldest), false);
                }
                Err(Interruption::Fault(Fault::Full(why))) => {
                    tracing::warn!("the disk is full ({why}); serving nothing until it has room");
                    self.state.withdraw();
                    carryover.forget_engine();
                    tokio::select! {
                        engine = self.reopen_with_room() => self.state.replace_engine(engine?),
                        () = self.state.stop_requested() => return Ok(()),
                    }
                }
                Err(Interruption::Fault(Fault::Restart(why))) => {
                    tracing::info!("starting the engine again: {why}");
                    self.state.withdraw();
                    carryover.forget_engine();
                    tokio::select! {
                        engine = self.restart_with_room() => self.state.replace_engine(engine?),
                        () = self.state.stop_requested() => return Ok(()),
                    }
                }
                Err(Interruption::Fault(Fault::Stalled { why, is_shortage })) => {
                    self.state.withdraw();
                    carryover.forget_engine();
                    let pause = carryover.stalls.count(self.state.engine().position());
                    if !is_shortage && self.stalls_alone(&mut carryover).await {
                        self.repair(&mut carryover, Fault::Corrupt(why)).await?;
                        continue;
                    }
                    tracing::warn!(
                        "cannot replay the log ({why}); keeping the rows, and trying again in {pause:?}"
                    );
                    tokio::select! {
                        engine = async { sleep(pause).await; self.restart_with_room().await } => self.state.replace_engine(engine?),
                        () = self.state.stop_requested() => return Ok(()),
                    }
                }
                Err(Interruption::Fault(Fault::Mismatch { position, why, is_of_void_change })) => {
                    self.object(&mut carryover, position, why, is_of_void_change).await?;
                }
                Err(Interruption::Overruled(why)) => self.overrule(&mut carryover, why)?,
                Err(Interruption::Fault(fault)) => self.repair(&mut carryover, fault).await?,
                Err(Interruption::Outvoted) => self.give_way(&mut carryover).await?,
                Err(Interruption::Stop) => return self.stop(carryover).await,
                Err(Interruption::Fatal(error)) => return Err(error),
            }
        }
    }

    async fn cycle(&self, carryover: &mut Carryover) -> Result<(), Interruption> {
        let folder = self.files.folder();
        *self.state.has_stopped_copy.lock() = folder.is_stopped_copy();
        *self.state.may_be_torn.lock() = folder.is_doubted() && !folder.is_stopped_copy();
        let attachment = self.interruptible(self.rejoin_and_attach(carryover)).await?;
        let (mut reports, counted) = (JoinSet::new(), Arc::new(SetOnce::new()));
        reports.spawn(report::run(attachment.reporter(), attachment.period(), self, counted.clone()));
        reports.spawn(vitals::run(attachment.reporter(), attachment.period(), self));
        let vetting = async {
            self.until_rows_count().await;
            let _ = counted.set(());
            std::future::pending().await
        };
        tokio::select! {
            end = self.run_attached(carryover, attachment) => end,
            never = vetting => never,
        }
    }

    async fn run_attached(
        &self,
        carryover: &mut Carryover,
        mut attachment: Attachment,
    ) -> Result<(), Interruption> {
        self.interruptible(self.until_level_is_served()).await?;
        let peers = self.peers(carryover);
        if self.files.folder().is_doubted() {
            // Rows that are ahead of the log are kept for the operator, and a rebuild would delete them.
            self.interruptible(follow::confirm_beyond_rows(self)).await??;
            return self.rebuild(carryover, Position(0), peers).await;
        }
        let condition = self.state.condition.lock().clone();
        match condition {
            Condition::Following => {}
            Condition::Stopped => return self.settle(carryover, &mut attachment).await,
            Condition::Overruled(_) => return self.rebuild(carryover, Position(0), peers).await,
        }
        if let Some(oldest) = carryover.needs_checkpoint_at.take() {
            return self.rebuild(carryover, oldest, peers).await;
        }
        let lease = self.interruptible(follow::until_granted(self, carryover, &mut attachment)).await??;
        carryover.has_rejoined = false;
        // A term as primary never just finishes, so `serve` returns what interrupted it.
        Err(primary::serve(self, carryover, attachment, lease).await)
    }

    /// Below [`Level::SERVED`] a member of an older build may still run, and would misread what this one writes.
    async fn until_level_is_served(&self) {
        let mut views = self.state.view.clone();
        let is_served =
            |view: &Option<View>| view.as_ref().is_some_and(|it| it.membership.level() >= Level::SERVED);
        if timeout(LEVEL_RAISED_WITHIN, views.wait_for(is_served)).await.is_err() {
            tracing::warn!(
                "waiting for the log node to reach format level {}: that takes a leader of this release, or `synod finish-upgrade`",
                Level::SERVED
            );
            let _ = views.wait_for(is_served).await;
        }
    }

    /// Runs `step`, unless the rows fail or are outvoted, or the process is told to stop first.
    async fn interruptible<T>(&self, step: impl Future<Output = T>) -> Result<T, Interruption> {
        let engine = self.state.engine();
        // Rows that have stopped or are overruled have had their fault, and wait to be replaced.
        let is_following = *self.state.condition.lock() == Condition::Following;
        tokio::select! {
            biased;
            () = self.state.stop_requested() => Err(Interruption::Stop),
            _ = self.state.comparison.outvoted() => Err(Interruption::Outvoted),
            fault = engine.failed(), if is_following => Err(Interruption::Fault(fault)),
            overruled = self.until_overruled() => Err(overruled),
            done = step => Ok(done),
        }
    }

    async fn rejoin_and_attach(&self, carryover: &mut Carryover) -> Attachment {
        if !carryover.has_rejoined {
            rejoin::discard_unagreed(self, carryover).await;
            carryover.has_rejoined = true;
        }
        let mut complaint = None;
        loop {
            match self.log.attach().await {
                Ok(attachment) => return attachment,
                Err(error) if complaint.as_ref() == Some(&error) => {}
                Err(error) => {
                    if error == synod_client::Error::Contradicted {
                        self.state.withdraw();
                        carryover.may_stand = false;
                    }
                    tracing::warn!("waiting for the log node at {}: {error}", self.log.address());
                    complaint = Some(error);
                }
            }
            sleep(RETRY_AFTER).await;
        }
    }

    /// Replaces failed rows with empty ones. If those diverge too before they catch up, then the log alone
    /// cannot bring them right, and only a checkpoint can take it past that.
    async fn repair(&self, carryover: &mut Carryover, fault: Fault) -> Result<(), Error> {
        self.state.withdraw();
        carryover.forget_engine();
        let failed = self.state.engine();
        let tip = failed.applied();
        let (folder, is_diverged) = (self.files.folder(), matches!(fault, Fault::Diverged(_)));
        let earlier = folder.divergence()?.filter(|_| is_diverged);
        if is_diverged {
            folder.set_divergence(Divergence { tip, is_repeated: earlier.is_some() })?;
            carryover.needs_checkpoint_at = earlier.map(|_| tip.position.next());
        }
        // An engine that applies several transactions as one need not stop at the same tip each time.
        let engine = if earlier.is_some_and(|earlier| earlier.tip == tip || earlier.is_repeated) {
            tracing::warn!("the rows have diverged after position {} again ({fault})", tip.position);
            self.files.discard(failed).await?
        } else {
            self.files.reset(failed, fault).await?
        };
        self.state.replace_engine(engine);
        Ok(())
    }

    /// Replaces the rows with a checkpoint of one of the `donors`, if one can be had. The store stays attached
    /// meanwhile, so that its reports keep the log after that checkpoint from being trimmed.
    async fn rebuild(
        &self,
        carryover: &mut Carryover,
        oldest: Position,
        donors: Vec<(MemberId, Addresses)>,
    ) -> Result<(), Interruption> {
        // A rebuild deletes the old rows in the end. If they might hold commits that a forced recovery gave
        // up, they must be treated as diverged instead, so that they are kept for the operator.
        let doubt = Interruption::Fault(Fault::Diverged(
            "`synod member force` may have given up some of them".into(),
        ));
        let check =
            async { follow::check_not_given_up(self, self.log.status().await?.view.epoch, Err(doubt)).await };
        self.interruptible(check).await??;
        let recipient = Recipient {
            credentials: &self.credentials,
            state: &self.state,
            incoming: self.files.folder().incoming(),
            // The rows that are being replaced take no more writes, so no room is kept for them.
            measure_disk: &|| self.measure_disk().map(|disk| DiskSpace { pending: 0, ..disk }),
            oldest,
        };
        let with_stores = donors.into_iter().filter(|(id, _)| carryover.membership.kind(*id).has_store());
        let donors =
            Vec::from_iter(with_stores.map(|(id, at)| (id, carryover.membership.kind(id), at.store)));
        let Some(donors) = self.interruptible(self.trusted_donors(carryover, donors)).await? else {
            return self.interruptible(sleep(REBUILD_RETRY_AFTER)).await;
        };
        let fetching = recipient.fetch(donors, &mut carryover.donor_awaited_since);
        let fetched = self.interruptible(fetching).await?.map_err(Interruption::Fatal)?;
        let Fetched::Checkpoint(checkpoint) = fetched else {
            carryover.alike_donors = None;
            if self.files.folder().is_doubted() {
                return self.do_without_donor(carryover, matches!(fetched, Fetched::NobodyHasRows)).await;
            }
            let engine = self.state.engine();
            if let Some(spare) = self.files.folder().spare().filter(|_| engine.position() == Position(0)) {
                carryover.forget_engine();
                let engine = self.files.take_back(engine, spare).await.map_err(Interruption::Fatal)?;
                self.state.replace_engine(engine);
            } else if let (Fetched::NobodyHasRows, Some(damaged)) = (fetched, self.files.folder().damaged()) {
                tracing::warn!(
                    "no peer has rows to send, and this member's seemed damaged; serving nothing. Restore from an archive if \
                     there is one. To vouch for them and have them tried again, rename {} to `spare`",
                    damaged.display()
                );
            }
            return self.interruptible(sleep(REBUILD_RETRY_AFTER)).await;
        };
        // A dispute may have begun during the transfer, or this store's own may have ended in its favour.
        let mut disputes = self.state.disputes.subscribe();
        self.interruptible(disputes.wait_for(|all| all.iter().all(|it| it.is_settled()))).await?.ok();
        let mismatch = self.state.mismatch();
        let is_void =
            |own| self.state.find_dispute(|it| it.is_about(own) && it.verdict == Verdict::Void).is_some();
        if mismatch.as_ref().is_some_and(is_void) {
            return Ok(());
        }
        // Whoever has decided against these rows may be wrong, so they are kept.
        let kept_because = match self.state.condition.lock().clone() {
            Condition::Overruled(why) => Some(why),
            _ if self.files.folder().is_doubted() && *self.state.has_denied_rows.lock() => {
                Some("they are a copy, but the donor's may come from one too".into())
            }
            _ => mismatch.map(|it| format!("position {} does not fit them: {}", it.position, it.why)),
        };
        carryover.forget_engine();
        let replacing = self.files.replace(self.state.engine(), checkpoint, kept_because);
        let engine = replacing.await.map_err(Interruption::Fatal)?;
        self.state.replace_engine(engine);
        *self.state.rebuild.lock() = None;
        Ok(())
    }

    /// Decides about copied rows that no peer has replaced. A stopped store's are used once all peers have said that they have
    /// none. Those that may be torn give way to a log that is still whole, and otherwise wait for a peer or for the operator.
    async fn do_without_donor(
        &self,
        carryover: &mut Carryover,
        nobody_has_rows: bool,
    ) -> Result<(), Interruption> {
        let (folder, engine) = (self.files.folder(), self.state.engine());
        let is_log_whole = self.interruptible(self.log.status()).await??.history.trimmed == Position(0);
        let may_be_torn = !folder.is_stopped_copy() && engine.position() > Position(0);
        let has_waited =
            carryover.lacks_donor_since.get_or_insert_with(Instant::now).elapsed() > WAIT_FOR_SILENT_DONORS;
        if !(nobody_has_rows || may_be_torn && is_log_whole && has_waited) {
            return self.interruptible(sleep(REBUILD_RETRY_AFTER)).await;
        }
        if may_be_torn && !is_log_whole {
            tracing::warn!(
                "no peer has rows to send, and these may be a torn copy that lacks acknowledged commits; serving nothing. \
                 Restore from an archive if there is one. To vouch for these rows and use them as they are, remove {}",
                folder.mark_of_doubt().display()
            );
            return self.interruptible(sleep(REBUILD_RETRY_AFTER)).await;
        }
        *self.state.no_donor_at.lock() = None;
        if may_be_torn {
            tracing::warn!("no peer has rows to send, so they are made anew from the log");
            carryover.forget_engine();
            self.state.replace_engine(self.files.keep_as_spare(engine).await.map_err(Interruption::Fatal)?);
            return Ok(());
        }
        tracing::warn!("no peer has rows to send, so the copied ones are used as they are");
        folder.end_doubt().map_err(|error| Interruption::Fatal(error.into()))
    }

    /// Starts serving reads, unless it does already.
    fn become_replica(&self) {
        if self.state.role() == Role::Recovering {
            self.state.serve(None);
            tracing::info!("caught up at position {}; serving as a replica", self.state.engine().position());
            *self.state.rebuild.lock() = None;
            self.files.remove_retired();
            self.files.folder().forget_divergence();
        }
    }

    /// The other members: those that the log last told of, or else those in the configuration.
    fn peers(&self, carryover: &mut Carryover) -> Vec<(MemberId, Addresses)> {
        if let Some(view) = &*self.state.view.borrow() {
            carryover.membership = view.membership.clone();
        }
        let ids: Vec<_> = match carryover.membership.members() {
            [] => self.config.peers.iter().map(|peer| peer.id).collect(),
            members => members.iter().map(|member| member.id).collect(),
        };
        let others = ids.into_iter().filter(|&id| id != self.config.member);
        others.filter_map(|id| Some((id, self.config.addresses_of(id, &carryover.membership)?))).collect()
    }

    async fn stop(&self, carryover: Carryover) -> Result<(), Error> {
        drop(carryover);
        self.state.withdraw();
        self.binlog.sync().await;
        let engine = self.state.engine();
        Ok(blocking(move || engine.close()).await?)
    }
}

impl Carryover {
    /// Forgets what is known about the rows, because they are about to be replaced.
    fn forget_engine(&mut self) {
        (self.is_chain_checked, self.may_stand) = (false, false);
        self.scrubber = JoinSet::new();
    }
}
