//! Taking a backup: copying a replica's checkpoint to the archive.
//!
//! The backup is entered in the catalog before its first piece is written, and marked whole after its last. The replica
//! keeps the checkpoint meanwhile. So after any interruption, of either end, the pieces that are there need not be
//! written again. A failover changes nothing, since a checkpoint holds only chosen transactions.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use synod_remote::{ANSWER_WITHIN, ClusterPoll, PolledMember, Remote};
use synod_runtime::{Download, Role, TransferError, admin};
use synod_types::{MemberId, Position, Timestamp};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::{self, Complaints, RETRY_AFTER, SILENCE};
use crate::confirm::confirm;
use crate::meter::Meter;
use crate::pieces::{IN_FLIGHT, Tree, position_of};
use crate::standing::{self, Source, Standing};
use crate::{Archive, Backup, Catalog, Error, Place, Result};

/// A backup of 2 TB has 250,000 pieces, and a kill wastes a few of them.
const PIECE_BYTES: u64 = 8 << 20;

/// The command fails once nothing has been copied for this long after a failure, besides any wait for a member to come back.
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);
/// A checkpoint can take much longer than that to make. So many such attempts may fail without counting.
const LONG_ATTEMPTS: u32 = 3;

/// Starting over with another replica throws away what has been copied. So a member that has gone is waited for about
/// as long as copying that took: at least long enough for a process to restart, and at most for a machine to reboot.
const MIN_WAIT_FOR_MEMBER: Duration = Duration::from_secs(5);
const MAX_WAIT_FOR_MEMBER: Duration = Duration::from_secs(10 * 60);

/// Takes a backup, or finishes the one that was begun in `place`, reading at most `rate` bytes a second. A new
/// backup holds every commit that was acknowledged before this call. If it `must_be_confirmed`, the members are then compared.
pub async fn create(remote: &Remote, place: Place, rate: u64, must_be_confirmed: bool) -> Result<Backup> {
    let archive = cluster::open_archive(remote, place).await?;
    let mut job = Job {
        remote,
        archive,
        rate,
        failing_since: None,
        due: None,
        attempts: 0,
        generation: remote.credentials.generation(),
    };
    let (mut complaints, mut long_attempts) = (Complaints::default(), 0);
    let (backup, download) = loop {
        let began = Instant::now();
        let outcome = job.attempt().await;
        if job.failing_since.is_some() && began.elapsed() > GIVE_UP_AFTER && long_attempts < LONG_ATTEMPTS {
            (job.failing_since, long_attempts) = (None, long_attempts + 1);
        }
        let failing_for = job.failing_since.get_or_insert_with(Instant::now).elapsed();
        match outcome {
            Err(error) if error.is_transient() && failing_for < GIVE_UP_AFTER => complaints.note(&error),
            done => break done?,
        }
        sleep(RETRY_AFTER).await;
    };
    let mut confirmed = Ok(());
    if must_be_confirmed {
        tracing::info!("backup {} is copied; comparing the members' rows, to confirm it", backup.name());
        confirmed = confirm(remote, &job.archive, &backup).await;
    }
    // Until now the checkpoint has kept the log that a confirmation may need.
    download.finish().await;
    confirmed?;
    let catalog = job.archive.catalog().await?;
    Ok(catalog.backups.into_iter().find(|it| it.name() == backup.name()).unwrap_or(backup))
}

struct Job<'a> {
    remote: &'a Remote,
    archive: Archive,
    rate: u64,
    /// When it first failed after it last got any further.
    failing_since: Option<Instant>,
    /// The position that a new backup must reach.
    due: Option<Position>,
    /// How often it has asked for a new checkpoint. The replicas take turns, in case one cannot make any.
    attempts: usize,
    /// The generation in which the last attempt began.
    generation: synod_types::Generation,
}

impl Job<'_> {
    async fn attempt(&mut self) -> Result<(Backup, Download)> {
        let catalog = self.archive.catalog().await?;
        let poll = cluster::poll(self.remote).await?;
        // A forced recovery may have given up the position that was due.
        let generation = self.remote.credentials.generation();
        if std::mem::replace(&mut self.generation, generation) != generation {
            self.due = None;
        }
        cluster::check_place(&poll, &self.archive).await?;
        cluster::check_history(&poll, catalog.witnesses()).await?;
        let catalog = cluster::note_voids(&poll, &self.archive, catalog).await?;
        let catalog = standing::note(&poll, &self.archive, catalog).await?;
        let (backup, mut download) = match self.resume(&catalog, &poll).await? {
            Some(resumed) => resumed,
            None => self.begin().await?,
        };
        self.copy(&backup, &mut download).await?;
        // The copy may have taken hours. If the cluster is out of reach by now, the backup is wanted all the more.
        let poll = self.remote.poll(ANSWER_WITHIN).await;
        if let Err(Error::Forked(_)) = cluster::check_history(&poll, [backup.witness].into_iter()).await {
            download.finish().await;
            self.due = None;
            return Err(Error::unreachable("a forced recovery has given up the rows that were being copied"));
        }
        let mark_whole = |catalog: &mut Catalog| {
            catalog.backups.iter_mut().for_each(|it| it.is_whole |= it.name() == backup.name());
        };
        cluster::note_voids(&poll, &self.archive, catalog).await?;
        let catalog = self.archive.update(mark_whole).await?;
        let catalog = standing::note(&poll, &self.archive, catalog).await?;
        if let Some(position) = catalog.void_in(&backup) {
            download.finish().await;
            return Err(Error::unreachable(format!(
                "the rows that were copied hold position {position}, which is void"
            )));
        }
        let whole = catalog.whole_backups().find(|it| it.name() == backup.name()).cloned();
        let whole = whole
            .ok_or_else(|| Error::Refused("a later backup to the same place has replaced this one".into()))?;
        if let Err(error) = cluster::report(self.remote, &self.archive, &catalog).await {
            tracing::warn!("the backup is whole, but `synod status` will not show it: {error}");
        }
        Ok((whole, download))
    }

    /// Opens the checkpoint of the backup that is unfinished, if there is one and it can still be had.
    async fn resume(&mut self, catalog: &Catalog, poll: &ClusterPoll) -> Result<Option<(Backup, Download)>> {
        let Some(backup) = catalog.backups.iter().rfind(|backup| !backup.is_whole) else { return Ok(None) };
        let Ok(member) = poll.member(backup.member) else { return Ok(None) };
        match cluster::check_history(poll, [backup.witness].into_iter()).await {
            Err(Error::Forked(_)) => return Ok(None),
            checked => checked?,
        }
        let copied = self.archive.place.list(&backup.folder()).await?.len() as u64 * backup.piece_bytes;
        let patience =
            Duration::from_secs(copied / self.rate).clamp(MIN_WAIT_FOR_MEMBER, MAX_WAIT_FOR_MEMBER);
        let (deadline, mut complaints) = (Instant::now() + patience, Complaints::default());
        let why = loop {
            match self.open(backup.member, member, Some(backup.checkpoint)).await {
                Ok(download) => return Ok(Some((backup.clone(), download))),
                Err(error @ TransferError::Unreachable(_)) if Instant::now() < deadline => {
                    complaints.note(&failure(backup.member, error));
                    sleep(RETRY_AFTER).await;
                }
                Err(error) => break failure(backup.member, error),
            }
        };
        tracing::warn!("starting over, since backup {} cannot be finished: {why}", backup.name());
        let forget = |it: &mut Catalog| it.backups.retain(|it| it.is_whole || it.name() != backup.name());
        let catalog = self.archive.update(forget).await?;
        self.failing_since = None;
        // The checkpoint is also gone if another command has finished this backup meanwhile.
        if catalog.whole_backups().all(|it| it.name() != backup.name()) {
            let mut files = self.archive.place.list(&backup.folder()).await?;
            files.retain(|file| position_of(file).is_some());
            self.archive.place.delete(files).await?;
        }
        Ok(None)
    }

    /// Has a replica make a checkpoint, and enters it in the catalog in place of any unfinished backup.
    async fn begin(&mut self) -> Result<(Backup, Download)> {
        let mut poll = cluster::poll(self.remote).await?;
        if self.due.is_none() {
            self.due = Some(cluster::confirm(&poll).await?);
            sleep(RETRY_AFTER).await;
            poll = cluster::poll(self.remote).await?;
        }
        let (member, seen) = self.choose_member(&poll)?;
        tracing::info!("member {member} is making a checkpoint");
        let taken_at = Timestamp::now();
        let download = self.open(member, seen, None).await.map_err(|error| failure(member, error))?;
        let status = timeout(SILENCE, admin::status(&self.remote.credentials, &seen.addresses.store, member));
        let (status, manifest) = (status.await.ok().and_then(Result::ok), download.manifest());
        let status = status.filter(|status| status.tip.position >= manifest.position);
        let status = status.ok_or_else(|| Error::unreachable(format!("member {member} has stopped")))?;
        let backup = Backup {
            position: manifest.position,
            member,
            checkpoint: manifest.id,
            witness: status.tip,
            skipped: seen.store.as_ref().map(|before| before.skipped.clone()).unwrap_or_default(),
            standing: Standing::Unconfirmed,
            confirmed_from: None,
            needs_witness: true,
            is_borne_out: false,
            source: seen.store.as_ref().ok().and_then(|before| Source::of(before, &status)),
            taken_at,
            bytes: manifest.bytes(),
            piece_bytes: PIECE_BYTES,
            is_whole: false,
            unknown: Default::default(),
        };
        let enter = |catalog: &mut Catalog| {
            catalog.backups.retain(|it| it.is_whole);
            catalog.backups.push(backup.clone());
        };
        self.archive.update(enter).await?;
        self.failing_since = None;
        Ok((backup, download))
    }

    /// A replica that has caught up. The primary is spared, unless it is the only full member. No comparison vouches for a standby.
    fn choose_member<'p>(&mut self, poll: &'p ClusterPoll) -> Result<(MemberId, &'p PolledMember)> {
        let full = || poll.members().filter(|&(id, _)| poll.kind(id).is_full());
        let wanted = if full().count() == 1 { Role::Primary } else { Role::Replica };
        let is_fit = |(_, seen): &(MemberId, &PolledMember)| {
            seen.store.as_ref().is_ok_and(|store| store.role == wanted && Some(store.applied) >= self.due)
        };
        let fit: Vec<_> = full().filter(is_fit).collect();
        self.attempts += 1;
        let chosen = fit.get((self.attempts - 1) % fit.len().max(1)).copied();
        chosen.ok_or_else(|| Error::unreachable("no replica is up to date; `synod status` says why"))
    }

    async fn open(
        &self,
        id: MemberId,
        member: &PolledMember,
        resume: Option<u64>,
    ) -> Result<Download, TransferError> {
        let place = xxh3_64(self.archive.place.name().as_bytes());
        Download::open(&self.remote.credentials, (id, &member.addresses.store), place, resume).await
    }

    /// Writes whichever of the backup's files are not in the archive yet.
    async fn copy(&mut self, backup: &Backup, download: &mut Download) -> Result<()> {
        let tree = Tree::of(download.manifest());
        self.archive.write_json(&backup.manifest_file(), &tree).await?;
        let held = BTreeSet::from_iter(self.archive.place.list(&backup.folder()).await?);
        let (done, missing): (Vec<_>, Vec<_>) = backup.pieces().partition(|(file, _)| held.contains(file));
        let done: u64 = done.iter().map(|(_, range)| range.end - range.start).sum();
        let verb = if done > 0 { "resuming" } else { "copying" };
        let task = format!("{verb} member {}'s rows at position {}", backup.member, backup.position);
        let (mut meter, mut writes) = (Meter::of_bytes(task, done, backup.bytes), JoinSet::new());
        let mut missing = missing.into_iter().peekable();
        while let Some((file, range)) = missing.next() {
            let piece =
                self.read(download, &tree, range).await.map_err(|error| failure(backup.member, error))?;
            let (archive, bytes) = (self.archive.clone(), piece.len() as u64);
            writes.spawn(async move { archive.write(&file, piece).await.map(|()| bytes) });
            while let Some(written) = match writes.len() == IN_FLIGHT || missing.peek().is_none() {
                true => writes.join_next().await,
                false => writes.try_join_next(),
            } {
                meter.add(written.expect("a panic ends the process")?);
                self.failing_since = None;
            }
        }
        Ok(())
    }

    /// Reads one piece, spreading the reads evenly. Time that is lost is not made up for with a burst.
    async fn read(
        &self,
        download: &mut Download,
        tree: &Tree,
        piece: Range<u64>,
    ) -> Result<Vec<u8>, TransferError> {
        let mut bytes = Vec::with_capacity((piece.end - piece.start) as usize);
        for extent in tree.extents(piece) {
            for offset in extent.bytes.clone().step_by(Download::MAX_READ_BYTES as usize) {
                let (began, length) =
                    (Instant::now(), Download::MAX_READ_BYTES.min(extent.bytes.end - offset));
                bytes.extend_from_slice(&download.read(extent.file, offset, length).await?);
                sleep_until(began + Duration::from_secs_f64(length as f64 / self.rate as f64)).await;
            }
        }
        Ok(bytes)
    }
}

fn failure(member: MemberId, error: TransferError) -> Error {
    Error::unreachable(format!("no checkpoint from member {member}: {error}"))
}
