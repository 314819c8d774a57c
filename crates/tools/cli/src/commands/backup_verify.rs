//! `synod backup verify`, which calls a position restorable only after it has replayed it.

use std::ops::RangeInclusive;

use anyhow::{Result, bail};
use synod_backup::{Backup, Coverage, Inventory, Standing};
use synod_runtime::Moment;
use synod_types::Position;

use super::backup::{GAP, Source};
use super::replay::{Trial, TrialOptions, Unusable};
use super::witness::{Testimony, do_without_witness};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    from: Source,
    /// Take only the newest N backups, and the log from the oldest of them on [default: all]
    // At 2 TB with seven backups, `--last 2` restores 4 TB and a day's log instead of 14 TB and a week's. That was
    // worked out, not measured. It is off because it says nothing of older points. Use it for the daily check. See
    // journal/restorable.md.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    last: Option<u32>,
    /// Restore nothing, and only see whether the files are as they were written
    // It saves the restores and their scratch space; the time was not measured. It is off because checksums cannot show
    // that a server starts on the files, or that the log applies. Use it to look for rot between full checks. See
    // journal/restorable.md.
    #[arg(long, conflicts_with = "settings")]
    checksums_only: bool,
    #[command(flatten)]
    trial: TrialOptions,
}

pub async fn run(args: Args) -> Result<()> {
    let mut inventory = Inventory::read(args.from.archive().await?).await?;
    let count = args.last.map_or(usize::MAX, |count| count as usize);
    let backups: Vec<Backup> = inventory.backups().into_iter().take(count).cloned().collect();
    // The log is read first, so that each replay can go as far as the sound files reach.
    let start = backups.last().filter(|_| args.last.is_some()).map_or(Position(0), |it| it.position);
    inventory.read_log(start).await;

    for backup in backups.iter().filter(|it| it.standing == Standing::Suspect) {
        tracing::warn!("backup {} is suspect: {}", backup.name(), Backup::SUSPECT);
    }

    let mut failures = Vec::new();
    if args.checksums_only {
        for backup in &backups {
            inventory.read_backup(backup).await;
        }
    } else {
        let restored = restore_each(&inventory, &args.trial, &backups, &mut failures).await?;
        let restored = accepted(&inventory, &restored, &mut failures);
        if !restored.ranges().is_empty() {
            say!("Restorable: {restored}.");
        }
    }

    let problems: Vec<String> = inventory.problems.iter().map(ToString::to_string).chain(failures).collect();
    for problem in &problems {
        say!("Problem: {problem}");
    }
    if let Some(first) = problems.first() {
        bail!("the archive is not whole (problems: {}): {first}", problems.len());
    } else if backups.is_empty() {
        bail!("the archive has no whole backup; run `synod backup create`");
    } else if inventory.catalog.has_gap() {
        bail!("{GAP}");
    } else if args.checksums_only {
        say!("The files are as they were written. Only a restore shows whether what they hold is sound.");
    }
    Ok(())
}

/// A backup that has been restored.
struct Restored<'a> {
    backup: &'a Backup,
    trial: Trial,
    /// What the next older one has said of it, or the whole log if it has none.
    testimony: Testimony,
}

/// Restores each of `backups`, the newest first, and replays the log from it up to the next that was good. So the log is
/// replayed once in all. It must then have the rows of that one.
async fn restore_each<'a>(
    inventory: &Inventory,
    options: &TrialOptions,
    backups: &'a [Backup],
    failures: &mut Vec<String>,
) -> Result<Vec<Restored<'a>>> {
    let replayer = options.replayer(inventory)?;
    let mut restored: Vec<Restored<'a>> = Vec::new();
    let mut next = Position(u64::MAX);
    for backup in backups {
        // If the next backup has failed, the fault may lie in the log after it. Then the log before it is still of use.
        let reach = inventory.reach_of(backup);
        let mut targets =
            vec![restored.last().map_or(reach, |it| reach.min(it.backup.position)), reach.min(next)];
        targets.dedup();
        let is_first = inventory.witnesses_of(backup).is_empty();
        let is_met = if is_first { replayer.can_ask_the_log(backup) } else { backups.last() != Some(backup) };
        for target in targets {
            let meets = restored.last_mut().filter(|newer| newer.backup.position == target);
            let summed = [is_met.then_some(Moment::Start), meets.as_ref().map(|_| Moment::End)];
            match replayer.try_out(backup, target, &Vec::from_iter(summed.into_iter().flatten())).await {
                Ok(replayed) => {
                    let (name, reached) = (backup.name(), replayed.trial.position);
                    say!("Restored backup {name}, and replayed the log up to position {reached}.");
                    if let Some(newer) = meets {
                        newer.testimony = replayed.trial.testify(backup, newer.backup, &newer.trial);
                        if matches!(newer.testimony, Testimony::Silent) {
                            let newer = newer.backup.name();
                            failures.push(format!("backup {newer} could not be compared with backup {name}"));
                        }
                    }
                    let (trial, testimony) = if is_first {
                        replayer.ask_the_log(backup, replayed).await?
                    } else {
                        (replayed.into_trial(), Testimony::Silent)
                    };
                    restored.push(Restored { backup, trial, testimony });
                    break;
                }
                Err(error) if error.is::<Unusable>() => failures.push(format!("{error:#}")),
                Err(error) => return Err(error),
            }
        }
        next = backup.position;
    }
    Ok(restored)
}

/// The positions that were passed through, and that a restore would accept.
fn accepted(inventory: &Inventory, restored: &[Restored<'_>], failures: &mut Vec<String>) -> Coverage {
    let mut ranges: Vec<Option<RangeInclusive<Position>>> = Vec::new();
    // From where on the replay that has led to the next backup can be trusted.
    let mut trusted_from = None;
    for Restored { backup, trial, testimony } in restored.iter().rev() {
        let witnesses = inventory.witnesses_of(backup);
        let is_witness_sure =
            witnesses.is_empty() || trusted_from.is_some_and(|from| from <= backup.position);
        let from;
        (from, trusted_from) = match testimony {
            Testimony::Agrees if is_witness_sure => (Some(backup.position), Some(backup.position)),
            Testimony::Agrees | Testimony::Silent => {
                // A restore would also ask what `--last` has left out.
                let is_restored = |older: &&Backup| restored.iter().any(|it| it.backup == *older);
                let refusal = do_without_witness(backup, inventory.reach_of(backup)).err();
                failures.extend(
                    refusal.filter(|_| witnesses.iter().all(is_restored)).map(|it| format!("{it:#}")),
                );
                (backup.accepted_from(), backup.trusted_from())
            }
            Testimony::Contradicts(how) => {
                failures.push(how.to_string());
                // The older may be the wrong one, unless it is trusted.
                if let Some(older) = witnesses.last() {
                    let from = ranges.pop().flatten().map(|it| *it.start());
                    let from =
                        from.filter(|it| *it < backup.position && older.is_trusted_at(backup.position));
                    ranges.push(from.map(|from| from..=backup.position.previous()));
                }
                (None, None)
            }
        };
        ranges.push(from.filter(|from| *from <= trial.position).map(|from| from..=trial.position));
    }
    ranges.into_iter().flatten().collect()
}
