//! `synod member force`: going on without a majority, which can lose acknowledged commits.

mod fence;

use std::collections::BTreeMap;
use std::io::{self, IsTerminal};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use synod_client::View;
use synod_net::{generation, revocation_list};
use synod_types::{
    Base, ForceRefused, Generation, Identity, MemberId, Membership, Recovery, StoreState, Survivor,
    Timestamp, TxnId,
};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::{Target, cert};
use crate::layout::record_revocations_beside;
use crate::remote::{ClusterPoll, Remote, list};

/// Longer than usual: a member that is merely slow must not be given up.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(60);
/// The members take up to two lease periods to see that they have no majority, and two for each of three elections.
const PERIODS_BEYOND_TIMEOUT: u32 = 9;
const IDS_PER_LINE: usize = 5;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// The members to give up, each of which you have powered off
    #[arg(long, value_name = "MEMBER,...", value_delimiter = ',')]
    fenced: Vec<MemberId>,
    /// Accept the loss without being asked
    #[arg(long)]
    yes: bool,
    /// Go on even though a store holds, or may hold, commits that the forced log lacks
    // It lets a forced recovery go on past such a store. It is off because that may hold the last copy of acknowledged
    // commits. Use it only if the store cannot be brought back, or its rows adopted. The gain was not measured. See
    // journal/bugs/force-throws-away-the-survivors-commits.md.
    #[arg(long)]
    give_up_rows: bool,
}

/// What the members that answer have said, and what follows from it.
struct Situation {
    poll: ClusterPoll,
    survivors: Vec<Survivor>,
    recovery: Recovery,
}

pub async fn run(args: Args) -> Result<()> {
    // An attempt that failed may have left the members in several generations.
    let mut remote = args.target.remote()?;
    remote.credentials = remote.credentials.across_generations();
    match Situation::of(&remote).await {
        Ok(situation) => situation.check_logs().await?,
        Err(refusal) => return conclude_again(&args, &remote, refusal).await,
    }
    let mut situation = Situation::of(&remote).await?;
    explain(&situation.recovery, &situation.source().log);
    situation.check(&args).await?;
    if !args.yes {
        ensure!(is_confirmed("force")?, "nothing was changed; to accept the loss, repeat with --yes");
        // The operator may have thought for a long time, and a member may have come back meanwhile.
        let agreed = std::mem::replace(&mut situation, Situation::of(&remote).await?).recovery;
        let (again, end) = (&situation.recovery, |it: &Recovery| it.safe.0 + it.in_doubt.len() as u64);
        let is_same = again.keep == agreed.keep && end(again) == end(&agreed) && again.safe >= agreed.safe;
        ensure!(is_same, "the members that answer have changed: run this again");
        situation.check(&args).await?;
    }

    let Situation { poll, survivors, recovery } = situation;
    let (keep, since_1970) = (kept(&recovery), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
    let generation = recovery.generation(&survivors, remote.credentials.generation(), since_1970);
    let file = generation_file(&remote);
    // No member can leave the new generation, so this must not turn out afterwards.
    tempfile::tempfile_in(std::path::absolute(&file)?.with_file_name("."))
        .with_context(|| format!("nothing was changed: cannot write {}", file.display()))?;
    let found = async {
        enter(&poll, &keep, generation).await?;
        generation::record(&file, generation)?;
        anyhow::Ok(poll.0[&recovery.source].client.force(generation, keep.clone()).await?)
    };
    let limit = TIMEOUT + poll.best_log_node()?.1.view.lease * PERIODS_BEYOND_TIMEOUT;
    let founded = timeout(limit, found).await.context("there was no answer in time").and_then(|it| it);
    let view = founded.context("the recovery may be half done: run this again")?;
    conclude(&args.target, &remote, &view, &recovery.give_up).await
}

fn generation_file(remote: &Remote) -> PathBuf {
    remote.credentials.generation_file().expect("they came from a file")
}

/// Tells the operator what is left to do, and brings the files here up to date.
async fn conclude(target: &Target, remote: &Remote, view: &View, given_up: &[MemberId]) -> Result<()> {
    let voters = Vec::from_iter(view.membership.voters().map(|it| it.member));
    say!("The cluster goes on in epoch {}, with the votes of {}.", view.epoch, list(&voters));
    say!(
        "Copy {} beside the configuration file of every router, binlog server,",
        generation_file(remote).display()
    );
    say!("archiver and operator that has another folder. Until then they reach no member.");
    let recorded = record(target, &view.membership, given_up).await;
    recorded.context("the recovery is done, but these files are not up to date: run this again")
}

/// An earlier run may have been broken off after its election. This does the rest of that, or else fails with `refusal`.
async fn conclude_again(args: &Args, remote: &Remote, refusal: anyhow::Error) -> Result<()> {
    let generation = remote.credentials.generation();
    let has_majority = matches!(refusal.downcast_ref(), Some(ForceRefused::HasMajority { .. }));
    if !has_majority || generation == Generation(0) {
        return Err(refusal);
    }
    let poll = remote.poll(ANSWER_WITHIN).await;
    let view = &poll.best_log_node()?.1.view;
    let forced = &view.membership;
    let was_removed = |id: &MemberId| forced.revoked().oldest_valid(Identity::Member(*id)).generation > 0;
    let given_up = Vec::from_iter(args.fenced.iter().copied().filter(was_removed));
    let is_done = forced.generation() == generation && args.fenced.iter().all(|&id| forced.get(id).is_none());
    if !is_done || given_up.is_empty() {
        return Err(refusal);
    }
    conclude(&args.target, remote, view, &given_up).await
}

/// Takes the kept members into the new generation, and so away from all others.
async fn enter(poll: &ClusterPoll, keep: &[MemberId], generation: Generation) -> Result<()> {
    let entries =
        keep.iter().map(|&member| {
            let log = poll.0[&member].client.clone();
            async move {
                log.enter(generation).await.with_context(|| format!("member {member} stays where it was"))
            }
        });
    JoinSet::from_iter(entries).join_all().await.into_iter().try_for_each(|entered| entered.map(drop))
}

/// Gives the kept members' folders the generation, and does to the operator's files what `synod member remove` would.
async fn record(target: &Target, forced: &Membership, given_up: &[MemberId]) -> Result<()> {
    let remote = target.remote()?;
    if let Some(folder) = target.folder()? {
        let mut kept = folder.members().into_iter().filter(|&id| forced.get(id).is_some());
        kept.try_for_each(|id| folder.pass_on_generation(&folder.member_folder(id)))?;
        for &id in given_up {
            cert::revoke_removed(&folder, &remote, id).await?;
            // `synod up` must not start it.
            if let Some(retired) = folder.retire_member(id)? {
                say!(
                    "Member {id}'s folder is now {}. Any data there may hold lost commits.",
                    retired.display()
                );
            }
        }
    } else if let Some(ca) = remote.credentials.authority_file().filter(|_| !given_up.is_empty()) {
        record_revocations_beside(&ca, forced.revoked())?;
        say!("{} now lists {} as removed.", revocation_list::beside(&ca).display(), list(given_up));
    }
    if !given_up.is_empty() {
        say!("Use `synod member add` to replace them. A machine of theirs can join only with empty folders.");
    }
    Ok(())
}

impl Situation {
    /// Asks every log node that is up what it holds, and decides from that and from what its store said.
    async fn of(remote: &Remote) -> Result<Self> {
        let poll = remote.poll(ANSWER_WITHIN).await;
        poll.best_log_node()?;
        let mut survivors = Vec::new();
        for (member, polled) in poll.0.iter().filter(|(_, polled)| polled.log.is_ok()) {
            let answer = timeout(ANSWER_WITHIN, polled.client.survivor()).await.ok().and_then(Result::ok);
            let survivor =
                answer.with_context(|| format!("member {member} has stopped answering: run this again"))?;
            let store =
                polled.store.as_ref().ok().map(|it| StoreState { applied: it.tip, flushed: it.flushed });
            survivors.push(Survivor { store, ..survivor });
        }
        let recovery = Recovery::plan(&survivors)?;
        let mut situation = Self { poll, survivors, recovery };
        // A store may well outlive its log node, and its member may have joined after the best log ends.
        let keep = kept(&situation.recovery);
        let others = situation.poll.0.iter().filter(|(member, _)| !keep.contains(member));
        let tips = others.filter_map(|(&member, polled)| Some((member, polled.store.as_ref().ok()?.tip)));
        let ahead = Vec::from_iter(tips.filter(|&(_, tip)| !situation.source().log.includes(tip)));
        situation.recovery.stores_ahead.extend(ahead.into_iter().map(|(member, tip)| (member, tip.position)));
        Ok(situation)
    }

    fn source(&self) -> &Survivor {
        self.survivors.iter().find(|it| it.node.member == self.recovery.source).expect("it is a survivor")
    }

    /// Has the kept members read the log files that the plan counts on, so that the next plan knows of any damage.
    async fn check_logs(&self) -> Result<()> {
        say!("Checking the log files after position {}.", self.recovery.flushed);
        for member in kept(&self.recovery) {
            let checked = self.poll.0[&member].client.check_log(self.recovery.flushed).await;
            checked.with_context(|| format!("member {member} could not check its log"))?;
        }
        Ok(())
    }

    /// Fails unless the recovery can go ahead as the operator has asked.
    async fn check(&self, args: &Args) -> Result<()> {
        let keep = kept(&self.recovery);
        for (member, polled) in self.poll.0.iter().filter(|(member, _)| keep.contains(member)) {
            let mut builds =
                polled.log.iter().map(|it| &it.build).chain(polled.store.iter().map(|it| &it.build));
            ensure!(
                builds.all(|build| build.level >= Generation::LEVEL),
                "nothing was changed: member {member} runs an older release. Restart both of its processes with this one"
            );
        }
        check_stores(args, &self.poll, &self.recovery)?;
        fence::check_names(&args.fenced, &keep, &self.recovery.give_up)?;
        // Members that the best log has never heard of could be part of a majority of the others too.
        let listed = self.source().log.membership.members().iter().map(|it| (it.id, it.addresses.clone()));
        let polled = self.poll.0.iter().map(|(&id, polled)| (id, polled.addresses.clone()));
        fence::check_ports(BTreeMap::from_iter(listed.chain(polled).filter(|(id, _)| !keep.contains(id))))
            .await
    }
}

/// Commits that are still at hand are not given up with the same word as those that are gone.
fn check_stores(args: &Args, poll: &ClusterPoll, recovery: &Recovery) -> Result<()> {
    if args.give_up_rows {
        return Ok(());
    }
    if let Some((member, reaches)) = recovery.stores_ahead.iter().max_by_key(|(_, reaches)| reaches) {
        bail!(
            "nothing was changed: member {member}'s store holds commits up to position {reaches} that would be lost. To keep \
             them, stop that store with SIGTERM, and give its folder to `synod init --adopt`. To lose them, \
             repeat with --give-up-rows"
        );
    }
    let silent = Vec::from_iter(
        kept(recovery)
            .into_iter()
            .filter(|member| poll.0[member].store.is_err() && poll.kind(*member).has_store()),
    );
    ensure!(
        silent.is_empty(),
        "nothing was changed: the store of {} does not answer, and may hold commits that are in no log. Start it, or \
         repeat with --give-up-rows",
        list(&silent)
    );
    Ok(())
}

fn explain(recovery: &Recovery, log: &Base) {
    let Recovery { source, give_up, safe, in_doubt, stores_ahead, .. } = recovery;
    // First, because there may be thousands, and the rest must stay on the screen.
    if !in_doubt.is_empty() {
        say!("Transactions in doubt:");
        for ids in in_doubt.chunks(IDS_PER_LINE) {
            say!("    {}", ids.iter().map(TxnId::to_string).collect::<Vec<_>>().join(" "));
        }
        say!("");
    }
    say!("No majority can form. The cluster would go on with {},", list(&kept(recovery)));
    say!("from the log of member {source}.\n");
    say!("Safe:        every commit up to position {safe}. The kept stores and logs hold them all.");
    if !in_doubt.is_empty() {
        say!(
            "In doubt:    the {} listed above will be COMMITTED. Their clients may have been told",
            in_doubt.len()
        );
        say!("             that they were refused, and have paid again. Keep the list, and check each.");
    }
    say!("May be lost: any later commit, even if it was acknowledged. How many there are cannot be known");
    say!("             from here. Their IDs will read as aborted, and their positions will be used again.");
    if log.tip.time > Timestamp(0) {
        say!("             The last commit that is kept was made at {}.", log.tip.time);
    }
    say!("             If an old log turns up, `synod member stranded` lists what it has beyond that.");
    for (member, reaches) in stores_ahead {
        say!(
            "Lost:        member {member}'s store holds commits, as far as position {reaches}, that are in no log."
        );
        if kept(recovery).contains(member) {
            say!("             It will keep those rows in `store/diverged-*`, and be rebuilt.");
        }
    }
    let promoted =
        Vec::from_iter(kept(recovery).into_iter().filter(|&id| !log.membership.kind(id).may_vote()));
    if !promoted.is_empty() {
        say!("Promoted:    {}, from standby to full member.", list(&promoted));
    }
    if !give_up.is_empty() {
        say!(
            "Given up:    {}, for good. If those disks can be brought back, do that instead.",
            list(give_up)
        );
    }
}

fn kept(recovery: &Recovery) -> Vec<MemberId> {
    recovery.keep.iter().map(|node| node.member).collect()
}

/// Whether an operator at a terminal types `word`.
pub fn is_confirmed(word: &str) -> Result<bool> {
    if !io::stdin().is_terminal() {
        return Ok(false);
    }
    eprint!("\nType `{word}` to go on: ");
    Ok(io::stdin().lines().next().transpose()?.is_some_and(|line| line.trim() == word))
}
