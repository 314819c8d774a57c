//! Holding a backup against what an older one, or the whole log, leads to.
//!
//! The members' comparison speaks only for the rows that a backup was copied from, and a replay alone for the copy. `restore`,
//! `backup verify` and `backup prune` all ask for one here, and all go by [`Backup::accepted_from`] if there is none.

use anyhow::{Result, anyhow, bail, ensure};
use synod_backup::{Backup, RestorePlan, Standing};
use synod_config::Config;
use synod_runtime::Moment;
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
        let difference = if let Some(table) = replayed.first_difference(copied) {
            format!("has other rows in {table}, or another definition of it, than")
        } else if let Some(object) = replayed.first_wrong_object(copied) {
            format!("differs in {object} from what")
        } else {
            return Testimony::Agrees;
        };
        Testimony::Contradicts(anyhow!(
            "backup {newer} {difference} backup {older} and the log lead to, so one of them is wrong"
        ))
    }
}

impl Replayer<'_> {
    /// Makes rows that are to be used. The backup must have those that an older one leads to, if there is one that can be
    /// replayed. An older one that is not trusted may have the same wrong row, so it can only speak against the backup. The
    /// whole log is then asked.
    pub async fn run_witnessed(&self, plan: &RestorePlan) -> Result<Replayed> {
        let backup = &plan.backup;
        let is_sure = |older: &Backup| older.is_trusted_at(backup.position);
        let Some(older) = self.witnesses(backup, plan.position).pop() else {
            return self.run_first(plan).await;
        };
        tracing::info!("first replaying backup {}, to compare; --backup skips that", older.name());
        let theirs = match self.try_out(older, backup.position, &[Moment::End]).await {
            Ok(theirs) => theirs.into_trial(),
            Err(error) => {
                tracing::warn!("backup {} cannot be compared: {error:#}", backup.name());
                return self.run_first(plan).await;
            }
        };
        let replayed = self.run(plan, &[Moment::Start]).await?;
        match theirs.testify(older, backup, &replayed.trial) {
            Testimony::Agrees if is_sure(older) || !backup.needs_witness => Ok(replayed),
            Testimony::Agrees | Testimony::Silent => {
                drop(replayed);
                self.run_first(plan).await
            }
            Testimony::Contradicts(how) if is_sure(older) && !backup.is_trusted_at(plan.position) => {
                Err(how.context(Unusable::of(backup)))
            }
            Testimony::Contradicts(how) => bail!("{how}: name the one to believe with --backup"),
        }
    }

    /// The same for a backup that no other can bear out.
    async fn run_first(&self, plan: &RestorePlan) -> Result<Replayed> {
        let backup = &plan.backup;
        let to_end = self.inventory.plan_from_founding(backup, plan.position);
        let Some(to_end) = to_end.filter(|_| self.can_ask_the_log(backup)) else {
            do_without_witness(backup, plan.position)?;
            return self.run(plan, &[]).await;
        };
        let copied = self.run(plan, &[Moment::Start]).await?;
        match self.ask_the_log(backup, &copied).await {
            Testimony::Agrees => return Ok(copied),
            Testimony::Silent => return do_without_witness(backup, plan.position).map(|()| copied),
            Testimony::Contradicts(how) => {
                tracing::warn!("{how}, so the log alone is restored; --backup restores the backup as it is");
            }
        }
        let logged = self.founder(&copied).run(&to_end, &[]).await?;
        let Config { founded_at, founding_epoch, .. } = logged.template;
        let template = Config { founded_at, founding_epoch, ..copied.template };
        Ok(Replayed { template, options: copied.options, ..logged })
    }

    /// Fails unless `backup` can stand in for all before it: it must restore `position`, and must not contradict them. Gives
    /// whether the whole log or a trusted backup has borne it out.
    ///
    /// The oldest witness decides, since a fault in one copy of a member's files can be in the later ones too. Only a trusted
    /// backup of another member overrules it.
    pub async fn prove(&self, backup: &Backup, position: Position) -> Result<bool> {
        let witnesses = self.witnesses(backup, self.inventory.reach_of(backup));
        let is_compared = !witnesses.is_empty() || self.can_ask_the_log(backup);
        let copied = self.try_out(backup, position, is_compared.then_some(Moment::Start).as_slice()).await?;
        let mut objection = match self.ask_the_log(backup, &copied).await {
            // The log knows only of tables, so the other backups still have a say.
            Testimony::Agrees if witnesses.is_empty() => return Ok(true),
            testimony => testimony,
        };
        let trial = copied.into_trial();
        let is_in_the_log =
            |error: &anyhow::Error| matches!(error.downcast_ref(), Some(synod_backup::Error::Damaged { .. }));
        let mut uncompared = None;
        for older in witnesses {
            let is_sure = older.is_trusted_at(backup.position);
            if matches!(objection, Testimony::Contradicts(_)) && (!is_sure || older.member == backup.member) {
                continue;
            }
            match self.try_out(older, backup.position, &[Moment::End]).await {
                Ok(replayed) => match replayed.trial.testify(older, backup, &trial) {
                    Testimony::Agrees => return Ok(is_sure || matches!(objection, Testimony::Agrees)),
                    Testimony::Silent => uncompared = Some(older),
                    contradiction => objection = contradiction,
                },
                Err(error) if error.is::<Unusable>() => tracing::warn!("{error:#}"),
                Err(error) if is_in_the_log(&error) => {
                    tracing::warn!("{error:#}");
                    uncompared = uncompared.or((older.standing > backup.standing).then_some(older));
                }
                Err(error) => return Err(error),
            }
        }
        match objection {
            Testimony::Agrees => return Ok(true),
            Testimony::Contradicts(how) => {
                bail!("{how}. Two members' confirmed backups that agree would settle that")
            }
            Testimony::Silent => {}
        }
        ensure!(backup.is_borne_out || backup.standing != Standing::Suspect, "{}", Backup::SUSPECT);
        match uncompared {
            Some(older) => bail!("it could not be compared with backup {}", older.name()),
            None => Ok(backup.is_borne_out),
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

    /// What the whole log says of `backup`, of which `copied` was made and summed. It counts as a trusted backup does, but only
    /// tables are compared, since the accounts at the founding are unknown.
    pub async fn ask_the_log(&self, backup: &Backup, copied: &Replayed) -> Testimony {
        let plan = self.inventory.plan_from_founding(backup, backup.position);
        let Some(plan) = plan.filter(|_| self.can_ask_the_log(backup)) else { return Testimony::Silent };
        let name = backup.name();
        tracing::info!("also replaying the log from the founding, to compare it with backup {name}");
        let logged = self.founder(copied).run(&plan, &[Moment::End]).await.map(|it| it.trial.end);
        let logged =
            logged.inspect_err(|error| tracing::warn!("backup {name} cannot be compared: {error:#}"));
        let Some((by_log, by_copy)) = logged.ok().flatten().zip(copied.trial.start.as_ref()) else {
            return Testimony::Silent;
        };
        by_log.first_difference(by_copy).map_or(Testimony::Agrees, |table| {
            Testimony::Contradicts(anyhow!(
                "backup {name} has other rows in {table}, or another definition of it, than the log leads to"
            ))
        })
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
