//! Archiving the log: subscribing to it, and writing what is chosen as one segment after another.
//!
//! The archiver keeps no state of its own. Each *session* starts from the catalog, and ends at the first thing that
//! goes wrong, so a restart, a failover and a failed write all take the same path. The cluster hears how far the
//! archive has got only after that is durable, and keeps the log from there on.
//!
//! Of two archivers, the one that loses a race for the catalog stands by for as long as the other advances.

use std::convert::Infallible;
use std::time::Duration;

use synod_client::{Client, Subscription};
use synod_remote::{ClusterPoll, Remote};
use synod_types::{ArchiveState, Batch, Position, Timestamp, Tip};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::cluster::{self, Complaints, RETRY_AFTER, SILENCE, ask};
use crate::segment::Segment;
use crate::{Archive, Backup, Catalog, Error, Place, Result, standing};

/// A segment is cut early once it holds this much. One is written while the next is collected.
const SEGMENT_BYTES: usize = 32 << 20;

/// Even a session that goes well ends after this long, because its log node may have fallen behind or become the
/// leader. The archiver of an idle cluster says this often that it is current.
const SESSION: Duration = Duration::from_secs(30);

/// Once it is told to stop, it archives what has been committed until then, unless it gets no further for this long.
const FINISH_WITHIN: Duration = Duration::from_secs(10);

const SHOW_EVERY: Duration = Duration::from_secs(10);

/// Archives the chosen log to `place` until `stop` completes. A transaction waits for at most `interval` before
/// its segment is written. It fails only for what needs an operator, such as another history in that place, or if it
/// must stop before it has archived all.
pub async fn follow(
    remote: &Remote,
    place: Place,
    interval: Duration,
    stop: impl Future<Output = ()>,
) -> Result<()> {
    let archive = cluster::open_archive(remote, place).await?;
    let archiver = Archiver::new(remote, archive, interval);
    tokio::select! {
        Err(error) = archiver.archive() => Err(error),
        Err(error) = archiver.report() => Err(error),
        finished = archiver.finish(stop) => finished,
    }
}

/// Returns once the archived log leads from `backup` to `position`. What no archiver writes, this does. It tells the cluster
/// nothing of that, so a place that only gets backups still holds no log back.
pub(crate) async fn archive_through(
    remote: &Remote,
    archive: &Archive,
    backup: &Backup,
    position: Position,
) -> Result<()> {
    let poll = cluster::poll(remote).await?;
    let known = cluster::best_log_node(&poll)?.1.view.membership.archives().get(archive.place.name());
    if known.is_some_and(|known| known.archived.is_some()) {
        // Its archiver goes first, since the loser of a race stands by for seconds.
        if has_reached(archive, backup, position, SILENCE).await? {
            return Ok(());
        }
    } else {
        // The cluster may know the place by another path, and keep the log for an archiver that is down.
        let trimmed =
            poll.members().filter_map(|(_, seen)| Some(seen.log.as_ref().ok()?.history.trimmed)).min();
        let begin = |catalog: &mut Catalog| {
            if catalog.archived() < trimmed {
                catalog.begin_stretch(backup.position);
            }
        };
        archive.update(begin).await?;
    }
    let archiver = Archiver::new(remote, archive.clone(), RETRY_AFTER);
    tokio::select! {
        Err(error) = archiver.archive() => Err(error),
        has_reached = has_reached(archive, backup, position, FINISH_WITHIN) => match has_reached? {
            true => Ok(()),
            false => Err(Error::unreachable(format!("the log up to position {position} cannot be archived"))),
        },
    }
}

/// Waits until the archived log leads from `backup` to `position`, or stands still for `patience`.
async fn has_reached(
    archive: &Archive,
    backup: &Backup,
    position: Position,
    patience: Duration,
) -> Result<bool> {
    let (mut before, mut moved) = (None, Instant::now());
    while moved.elapsed() < patience {
        let catalog = archive.catalog().await?;
        if catalog.reach_of(backup) >= position {
            return Ok(true);
        } else if catalog.log.last().is_some_and(|stretch| stretch.after > backup.position) {
            return Err(Error::Refused(format!(
                "it needs the log up to position {position}, of which a part is trimmed"
            )));
        } else if std::mem::replace(&mut before, catalog.archived()) != before {
            moved = Instant::now();
        }
        sleep(RETRY_AFTER).await;
    }
    Ok(false)
}

struct Archiver<'a> {
    remote: &'a Remote,
    archive: Archive,
    interval: Duration,
    /// What the cluster should be told.
    state: watch::Sender<ArchiveState>,
    /// The position that it has been told.
    reported: watch::Sender<Option<Position>>,
    is_stopping: SetOnce<()>,
}

impl<'a> Archiver<'a> {
    fn new(remote: &'a Remote, archive: Archive, interval: Duration) -> Self {
        let (state, reported) = (watch::Sender::default(), watch::Sender::default());
        Self { remote, archive, interval, state, reported, is_stopping: SetOnce::new() }
    }

    async fn archive(&self) -> Result<Infallible> {
        let mut complaints = Complaints::default();
        loop {
            match self.session().await {
                Ok(()) => complaints = Complaints::default(),
                Err(error) if error.is_transient() => {
                    complaints.note(&error);
                    sleep(RETRY_AFTER).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    async fn session(&self) -> Result<()> {
        // An archiver outlives its certificate. If the files are being replaced just now, the next session reads them.
        let _ = self.remote.credentials.reload();
        let mut catalog = self.archive.settled_catalog().await?;
        let polled_at = Timestamp::now();
        let poll = cluster::poll(self.remote).await?;
        cluster::check_place(&poll, &self.archive).await?;
        cluster::check_history(&poll, catalog.witnesses()).await?;
        catalog = cluster::note_voids(&poll, &self.archive, catalog).await?;
        catalog = standing::note(&poll, &self.archive, catalog).await?;
        let (_, best) = cluster::best_log_node(&poll)?;
        if catalog.log.is_empty() {
            let after = catalog.backups.iter().map(|it| it.position).min().unwrap_or(best.history.trimmed);
            catalog = self
                .archive
                .update(|it| {
                    if it.log.is_empty() {
                        it.begin_stretch(after)
                    }
                })
                .await?;
        }
        let stretch = catalog.log.last().expect("a stretch has begun");
        let known = best.view.membership.archives().get(self.archive.place.name());
        self.publish(&catalog, known.map(|known| known.current_at).unwrap_or(polled_at))?;
        if best.view.primary.is_some() && poll.head() <= stretch.through() {
            self.note_idle(polled_at);
        }
        if known != Some(&*self.state.borrow()) {
            self.state.send_modify(|_| {});
        }

        let subscription = ask(source(&poll, stretch.through())?.subscribe(stretch.through())).await?;
        let mut reader = Reader { subscription, tip: stretch.last, next_epoch: None, end: None };
        self.copy(&mut reader).await?;
        match reader.end {
            Some(End::Failed(synod_client::Error::Trimmed { oldest })) => {
                self.skip(reader.subscription.position(), oldest).await
            }
            Some(End::Failed(error)) => Err(error.into()),
            Some(End::Forked(position)) => Err(Error::Forked(position)),
            Some(End::Silent) | None => Ok(()),
        }
    }

    /// Writes each segment while the next is collected, until the reader or the session ends.
    async fn copy(&self, reader: &mut Reader) -> Result<()> {
        let (session_ends, mut shown) = (Instant::now() + SESSION, None::<Instant>);
        let mut segment = reader.collect(self.interval, &self.is_stopping).await;
        while let Some(through) = segment.last().map(Batch::through) {
            let lag = reader.subscription.chosen().since(through.position);
            let voids = Vec::from_iter(reader.subscription.voids().keys().copied());
            let collect = async {
                let is_over = Instant::now() >= session_ends;
                Ok(if is_over { Vec::new() } else { reader.collect(self.interval, &self.is_stopping).await })
            };
            let is_counted;
            (is_counted, segment) = tokio::try_join!(self.write(segment, &voids), collect)?;
            if !is_counted {
                return self.stand_by().await;
            }
            if shown.is_none_or(|shown| shown.elapsed() >= SHOW_EVERY) {
                let Tip { position, time, .. } = through;
                tracing::info!(
                    "archived the log up to position {position}, committed at {time}; {lag} behind"
                );
                shown = Some(Instant::now());
            }
        }
        Ok(())
    }

    /// Returns whether the segment is now the end of the archived log. If not, another archiver was first.
    /// The `voids` are counted with it, so that no restore gets beyond a ruling without knowing of it.
    async fn write(&self, batches: Vec<Batch>, voids: &[Position]) -> Result<bool> {
        let (after, through) = (batches[0].after().position, batches[batches.len() - 1].through());
        Segment::write(&self.archive, batches, voids).await?;
        let count = |catalog: &mut Catalog| {
            catalog.extend(after, through);
            catalog.voids.extend(voids);
        };
        let catalog = self.archive.update(count).await?;
        self.publish(&catalog, Timestamp::default())?;
        Ok(catalog.log.last().is_some_and(|stretch| stretch.last == Some(through)))
    }

    async fn stand_by(&self) -> Result<()> {
        tracing::warn!("another archiver is writing to {}; standing by", self.archive.place.name());
        loop {
            let before = self.state.borrow().archived;
            sleep(self.interval + SILENCE).await;
            self.publish(&self.archive.settled_catalog().await?, Timestamp::default())?;
            if self.state.borrow().archived == before {
                return Ok(());
            }
        }
    }

    /// Goes on after `oldest`, since the log has lost what follows `archived`.
    async fn skip(&self, archived: Position, oldest: Position) -> Result<()> {
        let begin = |catalog: &mut Catalog| {
            // Otherwise another archiver has got further, and perhaps in time.
            if catalog.archived() == Some(archived) {
                catalog.begin_stretch(oldest);
            }
        };
        let catalog = self.archive.update(begin).await?;
        if catalog.archived() == Some(oldest) {
            let advice = if catalog.has_gap() {
                "; nothing later can be restored until `synod backup create` has run"
            } else {
                ""
            };
            tracing::error!(
                "positions {} to {oldest} were trimmed before they were archived{advice}",
                archived.next()
            );
        }
        Ok(())
    }

    /// Has the cluster told of `catalog`. The archive is known to have been current at `current_at`.
    fn publish(&self, catalog: &Catalog, current_at: Timestamp) -> Result<()> {
        // The archived log never gets shorter, so the place has been exchanged under this process.
        if let Some(reported) = self.state.borrow().archived.filter(|it| catalog.archived() < Some(*it)) {
            return Err(Error::Behind { place: self.archive.place.name().into(), reported });
        }
        self.state.send_if_modified(|state| {
            let new = catalog.state();
            let new =
                ArchiveState { current_at: new.current_at.max(state.current_at).max(current_at), ..new };
            std::mem::replace(state, new) != new
        });
        Ok(())
    }

    /// Without this, the first transaction after a quiet hour would look an hour late until it is archived.
    fn note_idle(&self, now: Timestamp) {
        if now.since(self.state.borrow().current_at) >= SESSION {
            self.state.send_modify(|state| state.current_at = now);
        }
    }

    /// Tells the leader of each new state. While there is no leader nothing is trimmed, so this may wait.
    async fn report(&self) -> Result<Infallible> {
        let (mut states, mut complaints) = (self.state.subscribe(), Complaints::default());
        let mut leader = None;
        loop {
            states.changed().await.expect("the archiver holds the sender");
            let state = *states.borrow_and_update();
            match self.report_once(&mut leader, state).await {
                Ok(()) => drop(self.reported.send_replace(state.archived)),
                Err(error) if error.is_transient() => {
                    complaints.note(&error);
                    states.mark_changed();
                    sleep(RETRY_AFTER).await;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// `leader` keeps the connection for as long as its epoch lasts.
    async fn report_once(
        &self,
        leader: &mut Option<(Client, synod_types::Epoch)>,
        state: ArchiveState,
    ) -> Result<()> {
        let (log, epoch) = match leader.take() {
            Some(known) => known,
            None => {
                let poll = cluster::poll(self.remote).await?;
                (cluster::best_log_node(&poll)?.0.clone(), poll.epoch())
            }
        };
        let view = ask(log.set_archive(self.archive.place.name(), Some(state))).await?;
        *leader = (view.epoch == epoch).then_some((log, epoch));
        Ok(())
    }

    async fn finish(&self, stop: impl Future<Output = ()>) -> Result<()> {
        stop.await;
        let _ = self.is_stopping.set(());
        let catch_up = async {
            loop {
                match self.catch_up().await {
                    Err(error) if error.is_transient() => sleep(RETRY_AFTER).await,
                    ended => return ended,
                }
            }
        };
        let archived = || self.state.borrow().archived.unwrap_or_default();
        let (mut catch_up, mut before) = (std::pin::pin!(catch_up), archived());
        loop {
            match timeout(FINISH_WITHIN, &mut catch_up).await {
                Ok(ended) => break ended?,
                Err(_) if archived() > before => before = archived(),
                Err(_) => return Err(Error::StoppedEarly(before)),
            }
        }
        tracing::info!("stopping at position {}, with all that was committed archived", archived());
        Ok(())
    }

    /// Waits until all that is committed by now is archived.
    async fn catch_up(&self) -> Result<()> {
        let end = cluster::confirm(&cluster::poll(self.remote).await?).await?;
        let mut reported = self.reported.subscribe();
        reported
            .wait_for(|reported| *reported >= Some(end))
            .await
            .map(drop)
            .expect("the archiver holds the sender");
        // A ruling adds no transaction to wait for.
        let (catalog, poll) = (self.archive.catalog().await?, cluster::poll(self.remote).await?);
        cluster::check_history(&poll, catalog.witnesses()).await?;
        let catalog = cluster::note_voids(&poll, &self.archive, catalog).await?;
        let catalog = standing::note(&poll, &self.archive, catalog).await?;
        if catalog.voids.is_empty() {
            Ok(())
        } else {
            cluster::report(self.remote, &self.archive, &catalog).await
        }
    }
}

/// The log node to read: a follower of the leader if one is at hand, so that the leader's time goes to commits.
fn source(poll: &ClusterPoll, archived: Position) -> Result<&Client> {
    let (leader, best) = cluster::best_log_node(poll)?;
    let others = poll.members().filter_map(|(_, seen)| Some((&seen.client, seen.log.as_ref().ok()?)));
    let followers =
        others.filter(|(_, it)| best.followers.contains(&it.node.member) && it.view.epoch == best.view.epoch);
    let useful =
        followers.filter(|(_, it)| it.node != best.node && it.chosen >= best.chosen.min(archived.next()));
    Ok(useful.max_by_key(|(_, it)| it.chosen).map_or(leader, |(client, _)| client))
}

/// Cuts a subscription into segments.
struct Reader {
    subscription: Subscription,
    /// What the next batch must follow, if that is known.
    tip: Option<Tip>,
    /// A batch that did not belong in the last segment.
    next_epoch: Option<Batch>,
    end: Option<End>,
}

enum End {
    /// The cluster is idle, or the log node is frozen.
    Silent,
    Failed(synod_client::Error),
    /// The log has another transaction at this position than the archive.
    Forked(Position),
}

impl Reader {
    /// The batches of the next segment. There are none only once the reader has ended.
    async fn collect(&mut self, interval: Duration, is_stopping: &SetOnce<()>) -> Vec<Batch> {
        let mut batches = Vec::from_iter(self.next_epoch.take());
        if batches.is_empty() {
            batches.extend(self.next().await);
        }
        let (due, mut bytes) =
            (Instant::now() + interval, batches.iter().map(|it| it.body().len()).sum::<usize>());
        let mut is_due = std::pin::pin!(async {
            tokio::select! {
                () = sleep_until(due) => {}
                _ = is_stopping.wait() => sleep(RETRY_AFTER / 5).await,
            }
        });
        while let Some(epoch) = batches.first().map(Batch::epoch).filter(|_| bytes < SEGMENT_BYTES) {
            let batch = tokio::select! {
                biased;
                () = &mut is_due => None,
                batch = self.next() => batch,
            };
            match batch {
                Some(batch) if batch.epoch() == epoch => {
                    bytes += batch.body().len();
                    batches.push(batch);
                }
                other => {
                    self.next_epoch = other;
                    break;
                }
            }
        }
        batches
    }

    /// Safe to cancel.
    async fn next(&mut self) -> Option<Batch> {
        while self.end.is_none() {
            self.end = match self.subscription.next_unless_silent(SILENCE).await {
                Ok(Ok(Some(batch))) if self.tip.is_none_or(|tip| tip == batch.after()) => {
                    self.tip = Some(batch.through());
                    return Some(batch);
                }
                Ok(Ok(Some(batch))) => Some(End::Forked(batch.after().position)),
                Ok(Ok(None)) => None,
                Ok(Err(error)) => Some(End::Failed(error)),
                Err(_) => Some(End::Silent),
            };
        }
        None
    }
}
