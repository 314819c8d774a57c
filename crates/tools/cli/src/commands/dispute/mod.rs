//! `synod dispute`: the operator's ways on from a record that some stores cannot apply.

mod archives;
mod stakes;
mod undone;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use synod_runtime::{Dispute, Verdict};
use synod_types::{MemberId, Position, Ruling, Rulings};
use tokio::time::{Instant, sleep};

use self::stakes::Stakes;
use super::Target;
use super::force::is_confirmed;
use crate::engines::driver;
use crate::remote::{ClusterPoll, PolledMember, Remote, list};

/// Longer than usual: a store that is merely slow may hold the rows that matter.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(60);
const POLL_EVERY: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print the record, who stands where, and what each way on would lose
    Show(Record),
    /// Let the record stand, and rebuild the members that cannot apply it from one that has
    ///
    /// Their rows are set aside, and kept. No acknowledged transaction is undone.
    Trust {
        #[command(flatten)]
        record: Record,
        /// The member whose rows are right
        #[arg(long)]
        member: MemberId,
        /// Accept the loss without being asked
        #[arg(long)]
        yes: bool,
    },
    /// Rule for good that the record changes no row, though its commit may have been acknowledged
    ///
    /// It stays in the log. Members that have applied it are rebuilt, and keep their old rows aside. This needs a
    /// majority of the log nodes, but no primary and no store.
    Void {
        #[command(flatten)]
        record: Record,
        /// Also void the later transactions that change the same rows or rest on its schema change, and those that depend on them in turn
        // One ruling then does for a hot row, whose later payments would each stop the members again. It is off because
        // it voids more acknowledged commits than the one that was named. Use it when such later ones are listed. The
        // gain was not measured. See journal/disputes.md.
        #[arg(long)]
        with_dependents: bool,
        /// Void it although no store says that it cannot apply it, as when stores crash on it
        ///
        /// If every store has applied it after all, none of them serves again.
        // It gets a cluster past a record that no store lives to report. It is off because a wrong position leaves only
        // a restore. Use it only when stores crash on that record. The gain was not measured. See journal/defaults.md.
        #[arg(long)]
        without_dispute: bool,
        /// Accept the loss without being asked
        #[arg(long)]
        yes: bool,
    },
}

#[derive(clap::Args)]
pub struct Record {
    /// The record's position, as `synod status` names it
    #[arg(value_parser = clap::value_parser!(u64).range(1..))]
    position: u64,
    /// MariaDB's setting of this name. It is asked for if the log does not show whether two names are one table's
    #[arg(long, value_name = "0|1", value_parser = clap::value_parser!(u8).range(0..=1))]
    lower_case_table_names: Option<u8>,
    #[command(flatten)]
    target: Target,
}

pub async fn run(command: Command) -> Result<()> {
    let (Command::Show(record) | Command::Trust { record, .. } | Command::Void { record, .. }) = &command;
    let (remote, position) = (record.target.remote()?, Position(record.position));
    let poll = remote.poll(ANSWER_WITHIN).await;
    if poll.best_log_node()?.1.view.membership.rulings().voids.contains_key(&position) {
        ensure!(
            !matches!(command, Command::Trust { .. }),
            "the record at position {position} is void, and that is final"
        );
        say!("The record at position {position} is void already.");
        return match command {
            Command::Void { .. } => archives::tell(&remote).await,
            _ => Ok(()),
        };
    }
    let stakes = Stakes::read(&poll, position, record.lower_case_table_names.map(|it| it == 1)).await?;
    if let Some(dispute) = dispute_at(&poll, position) {
        say!("In dispute: {dispute}.\nThe reason: {}.\n", dispute.mismatch.why);
    }
    stakes.explain_record();
    match command {
        Command::Show(_) => show(&poll, &stakes),
        Command::Trust { member, yes, .. } => trust(&remote, &poll, position, member, yes).await,
        Command::Void { with_dependents, without_dispute, yes, .. } => {
            void(&remote, &poll, &stakes, with_dependents, without_dispute, yes).await
        }
    }
}

fn show(poll: &ClusterPoll, stakes: &Stakes) -> Result<()> {
    let position = stakes.position;
    if let Some(dispute) = dispute_at(poll, position)
        && let Some(member) = dispute.applied.first()
    {
        say!("If the record is right:  synod dispute trust {position} --member {member}");
        explain_trust(&dispute, *member);
    }
    match check_void(poll, stakes, false) {
        Ok(()) => {
            let option = if stakes.dependents.is_empty() { "" } else { " --with-dependents" };
            say!("If the record is wrong:  synod dispute void {position}{option}");
            explain_void(poll, stakes, true);
        }
        Err(refusal) => say!("It cannot be voided: {refusal}."),
    }
    Ok(())
}

async fn trust(
    remote: &Remote,
    poll: &ClusterPoll,
    position: Position,
    member: MemberId,
    yes: bool,
) -> Result<()> {
    explain_trust(&check_trust(poll, position, member)?, member);
    ensure!(yes || is_confirmed("trust")?, "nothing was changed; to accept the loss, repeat with --yes");
    // The operator may have thought for a long time.
    check_trust(&remote.poll(ANSWER_WITHIN).await, position, member)?;
    order(remote, Ruling::Trust(position, member)).await?;
    say!(
        "Member {member} is trusted. Take a new backup: an older one may not be able to apply the record either."
    );
    Ok(())
}

fn check_trust(poll: &ClusterPoll, position: Position, member: MemberId) -> Result<Dispute> {
    let dispute = dispute_at(poll, position)
        .with_context(|| format!("no store has stopped at position {position}; see `synod status`"))?;
    ensure!(dispute.verdict != Verdict::Outvoted, "a majority has applied the record, which settles it");
    ensure!(
        !dispute.stopped.contains(&member),
        "member {member} cannot apply the record, so to trust its rows, run `synod dispute void {position}`"
    );
    ensure!(
        dispute.applied.contains(&member) || dispute.copied.contains(&member),
        "member {member}'s store is not known to have applied the record; start it if it is down"
    );
    Ok(dispute)
}

fn explain_trust(dispute: &Dispute, member: MemberId) {
    say!("Lost:      the rows of {}, wherever they differ from member {member}'s.", list(&dispute.stopped));
    say!("           They are kept in `store/diverged-*`. No transaction is undone.\n");
}

async fn void(
    remote: &Remote,
    poll: &ClusterPoll,
    stakes: &Stakes,
    with_dependents: bool,
    without_dispute: bool,
    yes: bool,
) -> Result<()> {
    // Voiding it keeps the rows of a store that holds the change. Without such a store, no rows would be left to go on with.
    ensure!(
        !(stakes.is_void_result && without_dispute),
        "the record only says that a schema change is void, so no store crashes on it; leave out --without-dispute"
    );
    check_void(poll, stakes, without_dispute)?;
    explain_void(poll, stakes, with_dependents);
    ensure!(
        with_dependents || !stakes.needs_dependents(),
        "nothing was changed: later transactions were written for tables as this schema change left them. To void those \
         too, repeat with --with-dependents"
    );
    let mut records = vec![(stakes.position, stakes.id)];
    if with_dependents {
        ensure!(
            stakes.dependents.len() < Rulings::MAX_RECORDS,
            "too many transactions depend on it: trust a member, or restore with `--before {}`",
            stakes.id
        );
        records.extend(&stakes.dependents);
    }
    ensure!(yes || is_confirmed("void")?, "nothing was changed; to accept the loss, repeat with --yes");
    let poll = remote.poll(ANSWER_WITHIN).await;
    check_void(&poll, stakes, without_dispute)?;
    ensure!(
        !stakes.undone.has_tables() || stakes.latecomers(&poll).await?.is_empty(),
        "nothing was changed: transactions that depend on this schema change are still being committed. Stop the \
         primary's store, and run this again"
    );
    order(remote, Ruling::Void(records.clone())).await?;
    for (position, id) in records {
        say!("Transaction {id} at position {position} is void.");
    }
    let (is_whole, told) = tokio::join!(check_none_came_late(remote, stakes), archives::tell(remote));
    if let (Err(_), Err(error)) = (&is_whole, &told) {
        eprintln!("error: {error:#}");
    }
    is_whole.and(told)
}

/// A primary that has the schema change commits until it hears of the ruling.
async fn check_none_came_late(remote: &Remote, stakes: &Stakes) -> Result<()> {
    if !stakes.undone.has_tables() {
        return Ok(());
    }
    let deadline = Instant::now() + ANSWER_WITHIN;
    let poll = loop {
        let poll = remote.poll(ANSWER_WITHIN).await;
        let view = &poll.best_log_node()?.1.view;
        if view.epoch != stakes.epoch || view.primary.is_none() || Instant::now() > deadline {
            break poll;
        }
        sleep(POLL_EVERY).await;
    };
    let late =
        stakes.latecomers(&poll).await.context("the ruling stands, but the log after it cannot be read")?;
    let late =
        Vec::from_iter(late.iter().filter(|(_, id)| id.epoch == stakes.epoch).map(|(at, _)| at.to_string()));
    ensure!(
        late.is_empty(),
        "the ruling stands, but transactions that depend on it were committed just then. Before you start any store, \
         void these positions too: {}",
        late.join(" ")
    );
    Ok(())
}

/// Rows that have applied a void record are replaced, so some rows that have not must be left to replace them with.
/// Only a store that has stopped at the record proves that: one that is silent or merely behind may have applied it by now.
fn check_void(poll: &ClusterPoll, stakes: &Stakes, without_dispute: bool) -> Result<()> {
    let (position, engine) = (stakes.position, driver(stakes.engine));
    ensure!(
        engine.can_void(),
        "{} cannot pass over a record. Rebuild the members that cannot apply it from one that has, or else restore with \
         `--before {}`",
        engine.title(),
        stakes.id
    );
    ensure!(
        !stakes.is_ambiguous,
        "what rests on the record depends on whether names that differ only in case are one table's. Repeat with \
         --lower-case-table-names 0, or with 1 if the members' options set that"
    );
    if dispute_at(poll, position).is_some_and(|dispute| dispute.verdict != Verdict::Outvoted) {
        return Ok(());
    }
    let membership = poll.membership().context("no log node that answers knows the members")?;
    let applied = applied_by(poll, position);
    let votes = membership.voting_stores().filter(|id| applied.contains(id)).count();
    ensure!(
        votes <= membership.voting_stores().count() / 2,
        "a majority has applied the record; undo it with another transaction, or restore to the point before it"
    );
    ensure!(
        without_dispute,
        "no store says that it cannot apply the record; start those that are down, and see `synod status`. If they crash \
         on it, repeat with --without-dispute"
    );
    Ok(())
}

/// A frozen store's log node has its last report. Of a store that is down, nothing is known.
fn applied_by(poll: &ClusterPoll, position: Position) -> Vec<MemberId> {
    let has_applied = |seen: &PolledMember| match (&seen.store, &seen.log) {
        (Ok(store), _) => store.applied >= position,
        (Err(_), Ok(log)) => log.store.is_some_and(|report| report.applied >= position),
        (Err(_), Err(_)) => false,
    };
    poll.members().filter(|(_, seen)| has_applied(seen)).map(|(id, _)| id).collect()
}

fn explain_void(poll: &ClusterPoll, stakes: &Stakes, with_dependents: bool) {
    stakes.explain_loss(with_dependents);
    let applied = applied_by(poll, stakes.position);
    if !applied.is_empty() {
        say!(
            "Rebuilt:   {}, for having applied it. The old rows are kept in `store/diverged-*`.",
            list(&applied)
        );
    }
    let is_unknown = |(id, seen): &(MemberId, &PolledMember)| seen.store.is_err() && !applied.contains(id);
    let unknown = Vec::from_iter(poll.stores().filter(is_unknown).map(|(id, _)| id));
    if !unknown.is_empty() {
        say!(
            "Unknown:   no answer from the store of {}. Rows that have applied the record are never",
            list(&unknown)
        );
        say!("           served again, so make sure that some member's have not.");
    }
    say!("Readers:   a binlog reader that has had the record is stopped, and needs a new snapshot.\n");
}

/// The dispute about exactly this record.
fn dispute_at(poll: &ClusterPoll, position: Position) -> Option<Dispute> {
    poll.disputes().into_iter().find(|it| it.mismatch.position == position && it.mismatch.through == position)
}

/// Has the log choose `ruling`, and waits until the log nodes that follow the leader answer by it.
async fn order(remote: &Remote, ruling: Ruling) -> Result<()> {
    let view = remote.insist(TIMEOUT, async |log| log.rule(ruling.clone()).await).await?;
    let deadline = Instant::now() + ANSWER_WITHIN;
    while Instant::now() < deadline {
        let poll = remote.poll(ANSWER_WITHIN).await;
        let mut logs = poll.members().filter_map(|(_, seen)| seen.log.as_ref().ok());
        if logs.all(|log| log.view.membership.rulings() == view.membership.rulings()) {
            break;
        }
        sleep(POLL_EVERY).await;
    }
    Ok(())
}
