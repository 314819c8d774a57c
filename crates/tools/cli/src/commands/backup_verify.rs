//! `synod backup verify`, which calls a position restorable only after it has replayed it.

use anyhow::{Result, bail};
use synod_backup::{Backup, Coverage, Inventory, Standing};
use synod_runtime::Moment;
use synod_types::Position;

use super::backup::{GAP, Source};
use super::replay::{Trial, TrialOptions, Unusable};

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

/// Restores each of `backups`, the newest first, and replays the log from it up to the next that was good. So the log is
/// replayed once in all. It must then have the rows of that one. Returns the positions that were passed through, from
/// backups that nothing contradicts.
async fn restore_each(
    inventory: &Inventory,
    options: &TrialOptions,
    backups: &[Backup],
    failures: &mut Vec<String>,
) -> Result<Coverage> {
    let replayer = options.replayer(inventory)?;
    let mut restored = Vec::new();
    let mut contradicted = Vec::new();
    let mut next_good: Option<(&Backup, Trial)> = None;
    let mut next = Position(u64::MAX);
    for backup in backups {
        // If the next backup has failed, the fault may lie in the log after it. Then the log before it is still of use.
        let reach = inventory.reach_of(backup);
        let mut targets =
            vec![next_good.as_ref().map_or(reach, |(it, _)| reach.min(it.position)), reach.min(next)];
        targets.dedup();
        for target in targets {
            let meets = next_good.as_ref().filter(|(newer, _)| newer.position == target);
            let is_met = backups.last() != Some(backup) && !inventory.witnesses_of(backup).is_empty();
            let summed = is_met.then_some(Moment::Start).into_iter().chain(meets.map(|_| Moment::End));
            match replayer.try_out(backup, target, &Vec::from_iter(summed)).await {
                Ok(trial) => {
                    let reached = trial.position;
                    say!("Restored backup {}, and replayed the log up to position {reached}.", backup.name());
                    if let Some((newer, theirs)) = meets
                        && let Err(error) = trial.bears_out(backup, newer, theirs)
                    {
                        failures.push(error.to_string());
                        contradicted.extend([backup, newer]);
                    }
                    restored.push((backup, reached));
                    next_good = Some((backup, trial));
                    break;
                }
                Err(error) if error.is::<Unusable>() => failures.push(format!("{error:#}")),
                Err(error) => return Err(error),
            }
        }
        next = backup.position;
    }
    restored.retain(|(backup, _)| backup.is_confirmed_at(backup.position) || !contradicted.contains(backup));
    Ok(restored.into_iter().map(|(backup, reached)| backup.position..=reached).collect())
}
