//! Holding a backup against what an older one, or the whole log, leads to.
//!
//! The members' comparison speaks only for the rows that a backup was copied from, and a replay alone for the copy. `restore`,
//! `backup verify` and `backup prune` all ask for one here, and all go by [`Backup::accepted_from`] if there is none.

use anyhow::{Context, Result, anyhow, bail, ensure};
use synod_backup::{Backup, Error, Proof, RestorePlan, Standing};
use synod_config::Config;
use synod_runtime::{Moment, RowSums};
use synod_types::Position;

use super::replay::{Replayed, Replayer, Trial, Unusable};
use crate::engines::driver;

/// What a replay has said of a backup.
pub enum Testimony {
    Agrees,
    /// The two differ, as this says.
    Contradicts(anyhow::Error),
    /// They could not be compared.
    Silent,
}

impl Trial {
    /// Whether this trial, of `older`, has ended with the rows with which `trial` of `newer` began.
    pub fn testify(&self, older: &Backup, newer: &Backup, trial: &Trial) -> Testimony {
        let sums = self.end.as_ref().zip(trial.start.as_ref()).filter(|_| self.position == newer.position);
        let (older, newer) = (older.name(), newer.name());
        let Some((replayed, copied)) = sums else {
            tracing::warn!("backup {newer} could not be compared with backup {older}");
            return Testimony::Silent;
        };
        let Some(difference) = difference(replayed, copied, replayed.first_wrong_object(copied)) else {
            return Testimony::Agrees;
        };
        Testimony::Contradicts(anyhow!(
            "backup {newer} {difference} backup {older} and the log lead to, so one of them is wrong"
        ))
    }
}

/// The middle of a sentence on the first table in which the two differ, or else on `object`.
fn difference(replayed: &RowSums, copied: &RowSums, object: Option<&str>) -> Option<String> {
    match replayed.first_difference(copied) {
        Some(table) => Some(format!("has other rows in {table}, or another definition of it, than")),
        None => object.map(|object| format!("differs in {object} from what")),
    }
}

impl Replayer<'_> {
    /// Makes rows that are to be used. The backup must have those that an older one leads to, if there is one that can be
    /// replayed. A fault in one copy of a member's files can be in the later ones too. So the witness is the newest backup that is
    /// another member's or borne out. Otherwise it is the oldest, and the whole log is asked too.
    pub async fn run_witnessed(&self, plan: &RestorePlan) -> Result<Replayed> {
        let backup = &plan.backup;
        let is_apart = |older: &Backup| older.is_borne_out || older.member != backup.member;
        let (apart, alike): (Vec<_>, Vec<_>) =
            self.witnesses(backup, plan.position).into_iter().partition(|it| is_apart(it));
        let mut witnesses = apart.into_iter().rev().chain(alike);
        let (older, theirs) = loop {
            let Some(older) = witnesses.next() else { return self.run_first(plan).await };
            tracing::info!("first replaying backup {}, to compare; --backup skips that", older.name());
            match self.try_out(older, backup.position, &[Moment::End]).await {
                Ok(theirs) => break (older, theirs.into_trial()),
                Err(error) => tracing::warn!("backup {} cannot be compared: {error:#}", backup.name()),
            }
        };
        let replayed = self.run(plan, &[Moment::Start]).await?;
        let is_sure = older.is_trusted_at(backup.position);
        match theirs.testify(older, backup, &replayed.trial) {
            Testimony::Agrees if is_sure && is_apart(older) => Ok(replayed),
            Testimony::Agrees => self.hold_against_the_log(plan, replayed, is_sure).await,
            Testimony::Silent => self.hold_against_the_log(plan, replayed, false).await,
            Testimony::Contradicts(how) if is_sure && !backup.is_trusted_at(plan.position) => {
                Err(how.context(Unusable::of(backup)))
            }
            Testimony::Contradicts(how) => bail!("{how}: name the one to believe with --backup"),
        }
    }

    /// The same for a backup that no other can bear out.
    async fn run_first(&self, plan: &RestorePlan) -> Result<Replayed> {
        if self.plan_by_the_log(plan).await.is_none() {
            do_without_witness(&plan.backup, plan.position)?;
            return self.run(plan, &[]).await;
        }
        self.hold_against_the_log(plan, self.run(plan, &[Moment::Start]).await?, false).await
    }

    async fn plan_by_the_log(&self, plan: &RestorePlan) -> Option<RestorePlan> {
        let backup = Some(&plan.backup).filter(|it| self.can_ask_the_log(it))?;
        let by_log = self.plan_from_founding(backup, plan.position).await;
        by_log
            .inspect_err(|error| tracing::warn!("backup {} cannot be compared: {error:#}", backup.name()))
            .ok()?
    }

    /// Gives the rows `copied` by `plan`, or those of the whole log if it contradicts them. It may stay silent if a trusted
    /// backup has `agreed`.
    async fn hold_against_the_log(
        &self,
        plan: &RestorePlan,
        copied: Replayed,
        agreed: bool,
    ) -> Result<Replayed> {
        let backup = &plan.backup;
        if let Some(to_end) = self.plan_by_the_log(plan).await {
            match self.compare_with_the_log(backup, &copied).await {
                Testimony::Agrees => return Ok(copied),
                Testimony::Silent => {}
                Testimony::Contradicts(how) => {
                    tracing::warn!(
                        "{how}, so the log alone is restored; --backup restores the backup as it is"
                    );
                    let logged = self.founder(&copied).run(&to_end, &[]).await?;
                    let Config { founded_at, founding_epoch, .. } = logged.template;
                    let template = Config { founded_at, founding_epoch, ..copied.template };
                    return Ok(Replayed { template, options: copied.options, ..logged });
                }
            }
        }
        if !agreed {
            do_without_witness(backup, plan.position)?;
        }
        Ok(copied)
    }

    /// Fails unless `backup` can stand in for all before it: it must restore `position`, and must not contradict them.
    ///
    /// The oldest witness decides, since a fault in one copy of a member's files can be in the later ones too. Only a trusted
    /// backup of another member overrules it, or stands in for a sound one that could not be replayed.
    pub async fn prove(&self, backup: &Backup, position: Position) -> Result<Proof> {
        let witnesses = self.witnesses(backup, self.inventory.reach_of(backup));
        let is_compared = !witnesses.is_empty() || self.can_ask_the_log(backup);
        let copied = self.try_out(backup, position, is_compared.then_some(Moment::Start).as_slice()).await?;
        let (trial, mut objection) = self.ask_the_log(backup, copied).await?;
        let is_damaged = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(Error::Damaged { .. }));
        let is_log_unheard = self.can_ask_the_log(backup) && matches!(objection, Testimony::Silent);
        let (mut uncompared, mut is_one_unheard) = (None, false);
        // The log knows nothing of accounts, so these have a say even if it agrees.
        for older in witnesses {
            let is_sure = older.is_trusted_at(backup.position);
            let is_in_doubt = is_one_unheard || matches!(objection, Testimony::Contradicts(_));
            if is_in_doubt && (!is_sure || older.member == backup.member) {
                continue;
            }
            match self.try_out(older, backup.position, &[Moment::End]).await {
                Ok(replayed) => match replayed.trial.testify(older, backup, &trial) {
                    Testimony::Agrees if is_log_unheard && older.member == backup.member => {
                        (uncompared, is_one_unheard) = (None, true);
                    }
                    Testimony::Agrees if is_sure => return Ok(Proof::BorneOut),
                    Testimony::Agrees => {
                        uncompared = None;
                        break;
                    }
                    Testimony::Silent => uncompared = Some(older),
                    contradiction => objection = contradiction,
                },
                Err(error) if error.is::<Unusable>() => {
                    tracing::warn!("{error:#}");
                    if is_damaged(&error) || matches!(error.downcast_ref(), Some(Error::Missing(_))) {
                        continue;
                    }
                    // If its own files are sound, the replay may have lacked only room or memory.
                    if !self.has_ample_room(older)? || self.try_out(older, older.position, &[]).await.is_ok()
                    {
                        (uncompared, is_one_unheard) = (Some(older), true);
                    }
                }
                Err(error) if is_damaged(&error) => {
                    tracing::warn!("{error:#}");
                    uncompared = uncompared.or((older.standing > backup.standing).then_some(older));
                }
                Err(error) => return Err(error),
            }
        }
        match objection {
            Testimony::Agrees => return Ok(Proof::BorneOut),
            Testimony::Contradicts(how) => {
                bail!("{how}. Two members' confirmed backups that agree would settle that")
            }
            Testimony::Silent => {}
        }
        ensure!(backup.is_borne_out || backup.standing != Standing::Suspect, "{}", Backup::SUSPECT);
        match uncompared {
            Some(older) => bail!("it could not be compared with backup {}", older.name()),
            None if is_log_unheard => {
                tracing::warn!(
                    "the log before backup {} stays until it can be replayed, or two members' confirmed backups agree",
                    backup.name()
                );
                Ok(Proof::Postponed)
            }
            None => Ok(Proof::Unopposed),
        }
    }

    /// The older backups that have a say on the rows that `backup` gives at `position`, the oldest first.
    fn witnesses(&self, backup: &Backup, position: Position) -> Vec<&Backup> {
        let is_sure = |older: &Backup| older.is_trusted_at(backup.position);
        let mut witnesses = self.inventory.witnesses_of(backup);
        let takes_only_sure = backup.is_trusted_at(position) || witnesses.iter().any(|it| is_sure(it));
        witnesses.retain(|it| is_sure(it) || (!takes_only_sure && it.standing != Standing::Suspect));
        witnesses.retain(|_| !backup.is_borne_out);
        witnesses
    }

    /// Whether the log alone leads to `backup`, which it can if all members began with no rows, and has yet to be compared.
    pub fn can_ask_the_log(&self, backup: &Backup) -> bool {
        !backup.is_borne_out
            && driver(self.template.engine).founder().is_none()
            && self.inventory.plan_from_founding(backup, backup.position).is_some()
    }

    /// What the whole log says of `backup`, of which `copied` was made and summed. Those rows go first, to make room.
    pub async fn ask_the_log(&self, backup: &Backup, copied: Replayed) -> Result<(Trial, Testimony)> {
        std::fs::remove_dir_all(&copied.rows.dir)?;
        let testimony = self.compare_with_the_log(backup, &copied).await;
        Ok((copied.into_trial(), testimony))
    }

    /// The log counts as a trusted backup does. But the accounts at the founding are unknown, so a difference in accounts only
    /// keeps it from speaking for a suspect backup.
    async fn compare_with_the_log(&self, backup: &Backup, copied: &Replayed) -> Testimony {
        if !self.can_ask_the_log(backup) {
            return Testimony::Silent;
        }
        let name = backup.name();
        tracing::info!("also replaying the log from the founding, to compare it with backup {name}");
        let replay = async {
            let plan = self.plan_from_founding(backup, backup.position).await?;
            let plan =
                plan.context("the archive lacks the result of the schema change with which it ends")?;
            anyhow::Ok(self.founder(copied).run(&plan, &[Moment::End]).await?.trial.end)
        };
        let logged =
            replay.await.inspect_err(|error| tracing::warn!("backup {name} cannot be compared: {error:#}"));
        let Some((by_log, by_copy)) = logged.ok().flatten().zip(copied.trial.start.as_ref()) else {
            return Testimony::Silent;
        };
        match difference(&by_log, by_copy, by_log.first_wrong_program(by_copy)) {
            Some(how) => Testimony::Contradicts(anyhow!("backup {name} {how} the log leads to")),
            None if backup.standing == Standing::Suspect && by_log.first_wrong_object(by_copy).is_some() => {
                Testimony::Silent
            }
            None => Testimony::Agrees,
        }
    }

    /// Replays from the founding. The server needs the options that have come with the backup.
    fn founder(&self, copied: &Replayed) -> Self {
        let mut founder = self.clone();
        if let Some(options) = &copied.options {
            (options.name_in)(&mut founder.template, copied.rows.scratch.path().join(options.file_name));
        }
        founder
    }
}

/// Refuses to restore `position` from a backup that needs a replay to bear it out.
pub fn do_without_witness(backup: &Backup, position: Position) -> Result<()> {
    let until = match backup.accepted_from() {
        Some(from) if from <= position.max(backup.position) => return Ok(()),
        Some(from) => format!("before position {from} "),
        None => String::new(),
    };
    let refusal = anyhow!(
        "{until}it has the rows of one member, which neither the others nor a replay of the log have borne out. To restore it as it \
         is, add `--backup {}`",
        backup.name()
    );
    Err(refusal.context(Unusable::of(backup)))
}
