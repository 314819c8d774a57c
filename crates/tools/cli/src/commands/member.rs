//! `synod member add`, `remove`, `replace`, `wait`, `prefer`, `bar` and `allow`.
//!
//! Each step is harmless to repeat, so a command that was interrupted is simply run again.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use synod_client::{Client, Error};
use synod_config::{Config, ConfigFile, Ports, units};
use synod_types::{Addresses, Identity, Member, MemberId, MemberKind, Preference};

use super::options::parse_ports;
use super::unfinished::{Notes, Request};
use super::{Target, Usage, cert, force, stranded, switchover, vouch};
use crate::layout::{Folder, Host, Process};
use crate::remote::{ANSWER_WITHIN, ClusterPoll, ClusterReport, MemberReport, Remote};

/// For one change of membership to be chosen, through a failover or two.
const TIMEOUT: Duration = Duration::from_secs(60);
/// For a majority to answer, through a failover or two.
const CONFIRM_PERIODS: u32 = 10;
const SHOW_PROGRESS_EVERY: Duration = Duration::from_secs(2);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add a member; it catches up as a learner, and then gets its vote by itself
    ///
    /// With --dir this also writes its folder, and starts it if the cluster is on this machine.
    Add {
        /// Its number [default: the next after the highest]
        member: Option<MemberId>,
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        newcomer: Newcomer,
    },
    /// Remove a member; if it is primary, it hands over first
    ///
    /// It waits until a majority of the remaining voters hold a copy of the data each, and says what it
    /// is waiting for. With --dir this also stops its processes on this machine, and sets its folder aside.
    Remove {
        /// Its number
        member: MemberId,
        #[command(flatten)]
        target: Target,
        /// How long to wait for the remaining members to hold enough copies of the data
        #[arg(long, default_value = "24h", value_parser = units::parse_duration)]
        wait: Duration,
    },
    /// Add a new member, wait until it votes, and remove the old one
    ///
    /// A member that has only lost its disk needs no replacing: start it, and it catches up.
    Replace {
        /// The member that is to go
        member: MemberId,
        /// The new member's number [default: the next after the highest]
        #[arg(long, value_name = "MEMBER")]
        with: Option<MemberId>,
        #[command(flatten)]
        target: Target,
        #[command(flatten)]
        newcomer: Newcomer,
    },
    /// Wait until a member votes, serves and is up to date, as after a restart
    Wait {
        /// Its number
        member: MemberId,
        #[command(flatten)]
        target: Target,
        /// How long to wait
        #[arg(long, default_value = "24h", value_parser = units::parse_duration)]
        timeout: Duration,
    },
    /// Make a member the primary whenever it is fit to be
    Prefer(Wish),
    /// Keep a member from being the primary, unless no other healthy member can be
    ///
    /// It goes on voting and serving reads. If it is the primary, it hands over.
    Bar(Wish),
    /// Neither prefer a member nor bar it
    Allow(Wish),
    /// Say that no member's disk was restored, so that a majority goes on after a power cut
    ///
    /// After a reboot a member cannot tell whether its disk went back to a snapshot, and may wait for members
    /// that are down. If no disk did, this loses nothing. If one did, it can lose acknowledged commits.
    Vouch {
        #[command(flatten)]
        target: Target,
        /// Members whose log nodes you know not to be running. The command says if it needs any
        // It lets a member vote without a peer that was up when it stopped. It is off because a peer that is only cut
        // off would still take a copy of that disk for current. Use it when the command asks, and that peer is powered
        // off. See journal/orderly-reboots.md.
        #[arg(long, value_name = "MEMBER,...", value_delimiter = ',')]
        fenced: Vec<MemberId>,
    },
    /// Go on when no majority can form; acknowledged commits may be lost
    ///
    /// The last resort, for when most members' disks are gone for good. The cluster goes on from the best
    /// log among the members that answer, and removes the others. It says what may be lost, and asks, before it changes anything.
    Force(force::Args),
    /// List the transactions that a forced recovery has left behind in an old member's log
    ///
    /// It prints a line of JSON for each, as `synod tail` does. It reads the log's files, so keep the old members
    /// stopped. The last few lines may be of commits that were never acknowledged.
    Stranded(stranded::Args),
}

#[derive(clap::Args)]
pub struct Wish {
    /// Its number
    member: MemberId,
    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct Newcomer {
    /// The new member's machine [default: this one, for a cluster on loopback]
    #[arg(long)]
    host: Option<Host>,
    /// More names for its certificate, beside the aliases that the other members have
    #[arg(long = "alias", value_name = "HOST,...", value_delimiter = ',', conflicts_with = "config")]
    aliases: Vec<Host>,
    /// With --config: the first of the cluster's 50 ports [default: 4400]
    #[arg(long, value_parser = parse_ports, conflicts_with = "dir")]
    port: Option<Ports>,
    /// It votes and holds the log, but has no store [default: like the member that it replaces]
    // Such a member saves a server and a copy of the rows. It is off because fewer members can then be primary or
    // donate rows. Use it for a small machine that breaks ties. See journal/log-only-members.md.
    #[arg(long)]
    log_only: bool,
    /// It follows the log and serves reads, but never votes [default: like the member that it replaces]
    // A standby keeps a copy far away, and no commit waits for it. It is off because it adds nothing to a majority. Use
    // it to outlast the loss of a region. See journal/standbys.md.
    #[arg(long, conflicts_with = "log_only")]
    standby: bool,
    /// Leave starting its processes to me
    #[arg(long)]
    no_start: bool,
    /// How long to wait for it to get its vote; it goes on catching up regardless
    #[arg(long, default_value = "24h", value_parser = units::parse_duration)]
    wait: Duration,
}

impl Newcomer {
    fn kind(&self) -> Option<MemberKind> {
        self.log_only.then_some(MemberKind::LogOnly).or(self.standby.then_some(MemberKind::Standby))
    }

    fn request(&self, replaces: Option<MemberId>) -> Request {
        Request { replaces, host: self.host.as_ref().map(Host::to_string), kind: self.kind() }
    }
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { member, target, newcomer } => grow(&target, member, &newcomer).await,
        Command::Remove { member, target, wait } => {
            remove(&target, member, wait).await?;
            notes(&target)?.remove(member);
            Ok(())
        }
        Command::Replace { member, with, target, newcomer } => {
            replace(&target, member, with, &newcomer).await
        }
        Command::Wait { member, target, timeout } => {
            wait_for_vote(&target.remote()?, member, timeout).await?;
            notes(&target)?.remove(member);
            Ok(())
        }
        Command::Prefer(wish) => set_preference(wish, Preference::Preferred).await,
        Command::Bar(wish) => set_preference(wish, Preference::Barred).await,
        Command::Allow(wish) => set_preference(wish, Preference::Normal).await,
        Command::Vouch { target, fenced } => vouch::run(target, &fenced).await,
        Command::Stranded(args) => stranded::run(args).await,
        Command::Force(args) => force::run(args).await,
    }
}

fn notes(target: &Target) -> Result<Notes> {
    Ok(Notes { admin_file: target.file()? })
}

async fn grow(target: &Target, wanted: Option<MemberId>, newcomer: &Newcomer) -> Result<()> {
    let (notes, request) = (notes(target)?, newcomer.request(None));
    let begun = notes.find(&request, wanted, &poll(&target.remote()?).await?)?;
    let wanted = wanted.or(begun.map(|(id, _)| id));
    let (id, is_started) = add(target, wanted, newcomer.kind(), newcomer, &request).await?;
    if is_started {
        wait_for_vote(&target.remote()?, id, newcomer.wait).await?;
    }
    notes.remove(id);
    Ok(())
}

async fn replace(target: &Target, old: MemberId, with: Option<MemberId>, newcomer: &Newcomer) -> Result<()> {
    ensure!(with != Some(old), Usage("--with must name another member".into()));
    let (remote, notes, request) = (target.remote()?, notes(target)?, newcomer.request(Some(old)));
    let poll = poll(&remote).await?;
    let begun = notes.find(&request, with, &poll)?;
    let is_out = match is_out(target, &poll, old) {
        // Not even the files have the old member any more.
        Err(_) if begun.is_some() => None,
        is_out => Some(is_out?),
    };
    let with = with.or(begun.map(|(id, _)| id));
    // A command that was run elsewhere has added a member already.
    if is_out == Some(true) && with.is_none() {
        return remove(target, old, newcomer.wait).await;
    }
    let present = with.filter(|&id| poll.member(id).is_ok()).map(|id| poll.kind(id));
    let kind = newcomer.kind().or(begun.map(|(_, kind)| kind)).or(present).unwrap_or(poll.kind(old));
    let is_in = is_out == Some(false);
    ensure!(
        kind.may_vote() || !is_in || !poll.kind(old).may_vote(),
        "a standby never votes, so it cannot replace member {old}: add a full member. To do with one voter fewer, use \
         `synod member remove {old}`"
    );
    // One more log-only member may be too many even for a moment, and the full ones are a majority by themselves.
    let is_new = present.is_none() || with == Some(old);
    let removes_first = !is_in || (is_new && !kind.has_store() && !poll.kind(old).has_store());
    let with = with.or(next_number(&poll)).or(removes_first.then_some(old));
    if let Some(id) = with.filter(|_| removes_first && is_out.is_some()) {
        if is_new {
            choose_host(target.folder()?.as_ref(), &poll, newcomer)?;
        }
        notes.write(&request, id, kind, &poll);
        remove(target, old, newcomer.wait).await?;
    }
    let (id, _) = add(target, with, Some(kind), newcomer, &request).await?;
    wait_for_vote(&remote, id, newcomer.wait).await?;
    if !removes_first {
        remove(target, old, newcomer.wait).await?;
    }
    notes.remove(id);
    Ok(())
}

async fn set_preference(Wish { member, target }: Wish, preference: Preference) -> Result<()> {
    let remote = target.remote()?;
    poll(&remote).await?.member(member)?;
    let view = remote.insist(TIMEOUT, async |log| log.prefer(member, preference).await).await?;
    match preference {
        Preference::Preferred => say!("Member {member} is preferred, and takes over whenever it is fit to."),
        Preference::Barred => say!("Member {member} is barred, and is the primary only if no other can be."),
        Preference::Normal => say!("Member {member} is neither preferred nor barred."),
    }
    if view.membership.candidacy(member).is_drained {
        say!("It is drained too, which bars it until `synod fleet balance`.");
    }
    Ok(())
}

/// Polls the members, and fails unless one of them knows the membership.
async fn poll(remote: &Remote) -> Result<ClusterPoll> {
    let poll = remote.poll(ANSWER_WITHIN).await;
    poll.best_log_node()?;
    poll.membership().context("no log node that answers has caught up yet: see `synod status`")?;
    Ok(poll)
}

/// The same, with a membership that a majority has just confirmed. A removed member goes on telling of the one that it
/// knew, and its own files may lead to nobody else.
async fn confirmed_poll(remote: &Remote) -> Result<ClusterPoll> {
    let lease = poll(remote).await?.best_log_node()?.1.view.lease;
    let confirmation = remote.insist(CONFIRM_PERIODS * lease, async |log| log.confirm().await).await;
    confirmation
        .context("no majority confirms who the members are; are these the files of a removed member?")?;
    poll(remote).await
}

/// Returns the newcomer's number, and whether its processes were started here.
async fn add(
    target: &Target,
    wanted: Option<MemberId>,
    kind: Option<MemberKind>,
    newcomer: &Newcomer,
    request: &Request,
) -> Result<(MemberId, bool)> {
    let (remote, folder) = (target.remote()?, target.folder()?);
    let poll = confirmed_poll(&remote).await?;
    let id = wanted.or(next_number(&poll)).context("a cluster has at most 9 members: remove one first")?;
    let addresses = match poll.member(id) {
        Ok(seen) => {
            let is_same_host =
                newcomer.host.as_ref().is_none_or(|host| *host == Host::of(&seen.addresses.log));
            ensure!(
                is_same_host,
                "member {id} exists already, at {}: choose another number",
                seen.addresses.log
            );
            ensure!(
                kind.is_none_or(|kind| kind == poll.kind(id)),
                "member {id} exists already, and cannot change its kind: remove it first, or choose another number"
            );
            if let Some(folder) = &folder {
                check_not_revoked(folder, &poll, id)?;
            }
            say!("Member {id} belongs to the cluster already.");
            seen.addresses.clone()
        }
        Err(_) => {
            let kind = kind.unwrap_or_default();
            check_layout(&poll, id, kind)?;
            let addresses = prepare(folder.as_ref(), &poll, id, kind, newcomer)?;
            notes(target)?.write(request, id, kind, &poll);
            remote.insist(TIMEOUT, async |log| log.add_member_as(id, addresses.clone(), kind).await).await?;
            say!(
                "Member {id} is a {}, at {}.",
                if kind.may_vote() { "learner" } else { "standby" },
                addresses.log
            );
            addresses
        }
    };

    let host = Host::of(&addresses.log);
    let Some(folder) = folder else {
        if let Some(file) = remote.credentials.generation_file().filter(|file| file.exists()) {
            say!("It needs a copy of {} beside its synod.toml.", file.display());
        }
        return Ok((id, false));
    };
    if host.is_loopback() && !newcomer.no_start {
        folder.start(&folder.processes_of(id)).await?;
        return Ok((id, true));
    }
    let own = folder.member_folder(id);
    let commands =
        Vec::from_iter(folder.processes_of(id).iter().map(|it| format!("`synod {}`", it.command())));
    let commands = commands.join(" and ");
    say!("Run {commands} (without --create) on {host}, from {}.", own.display());
    say!(
        "Then copy {} to each router's machine. A router that starts finds the cluster only through the members in that file.",
        folder.router_file().display()
    );
    Ok((id, false))
}

/// The leader refuses the same, but only after the newcomer's files have been written.
fn check_layout(poll: &ClusterPoll, id: MemberId, kind: MemberKind) -> Result<()> {
    let current = poll.membership().cloned().unwrap_or_default();
    ensure!(
        kind.is_full() || current.level() >= MemberKind::LEVEL,
        "log-only members and standbys need format level {}: run `synod finish-upgrade` first",
        MemberKind::LEVEL
    );
    let next = current.with(Member { id, vote: None, addresses: Addresses::default() }).with_kind(id, kind);
    ensure!(
        kind.has_store() || next.has_enough_stores(),
        "full members must outnumber log-only ones: add a full member first"
    );
    Ok(())
}

/// An old copy of the cluster's folder has the files of the member that had this number before.
fn check_not_revoked(folder: &Folder, poll: &ClusterPoll, id: MemberId) -> Result<()> {
    let holder = Identity::Member(id);
    let oldest_valid = poll.membership().cloned().unwrap_or_default().revoked().oldest_valid(holder);
    ensure!(
        !folder.has_certificate(holder) || folder.certificate(holder)?.serial >= oldest_valid,
        "member {id} exists already, and the certificate in {} is revoked: use the cluster's current folder",
        folder.member_folder(id).display()
    );
    Ok(())
}

/// Old numbers are used again only when they must be: files on other machines may still give their address.
fn next_number(poll: &ClusterPoll) -> Option<MemberId> {
    let highest = poll.members().map(|(id, _)| id.get()).max()?;
    (highest + 1..=MemberId::MAX).chain(1..highest).map(MemberId::new).find(|&id| poll.member(id).is_err())
}

/// Settles where a new member will listen, and writes its files if there is a folder for them.
fn prepare(
    folder: Option<&Folder>,
    poll: &ClusterPoll,
    id: MemberId,
    kind: MemberKind,
    newcomer: &Newcomer,
) -> Result<Addresses> {
    let host = choose_host(folder, poll, newcomer)?;
    let Some(folder) = folder else {
        return Ok(host.peer(id, kind, newcomer.port.unwrap_or(Ports(4400))).addresses());
    };
    // The folder may know of a removal that a forced recovery undid, and the log of one made without --dir.
    let recorded = folder.record_revocations(&poll.agreed_revocations())?;
    let revoked = recorded.union(poll.membership().cloned().unwrap_or_default().revoked());
    let model = choose_model(folder, poll)?;
    folder.lay_out_member(
        id,
        kind,
        model,
        &host,
        &newcomer.aliases,
        revoked.oldest_valid(Identity::Member(id)),
    )?;
    Ok(host.peer(id, kind, folder.ports()?).addresses())
}

fn choose_host(folder: Option<&Folder>, poll: &ClusterPoll, newcomer: &Newcomer) -> Result<Host> {
    let is_local = poll.members().all(|(_, seen)| Host::of(&seen.addresses.log).is_loopback());
    let host = newcomer.host.clone().or((is_local && folder.is_some()).then(Host::loopback));
    Ok(host.ok_or_else(|| Usage("give the new member's machine with --host".into()))?)
}

/// The member whose settings a newcomer gets. The folder may still have the file of one that was removed without it.
fn choose_model(folder: &Folder, poll: &ClusterPoll) -> Result<MemberId> {
    let mut present = folder.members().into_iter().filter(|&id| poll.member(id).is_ok()).collect::<Vec<_>>();
    // The settings of a store that never runs may have been left out of date.
    if present.iter().any(|&id| poll.kind(id).has_store()) {
        present.retain(|&id| poll.kind(id).has_store());
    }
    let mut present = present.into_iter();
    let model = present.next().with_context(|| format!("{folder} has no member to copy from"))?;
    let copied = Config::load_as_written(folder.member_file(model))?;
    for other in present {
        let theirs = Config::load_as_written(folder.member_file(other))?;
        if theirs.users != copied.users || !theirs.has_engine_settings_of(&copied) {
            say!(
                "The new member gets member {model}'s [[users]] and engine settings, but member {other}'s differ: check them."
            );
        }
    }
    for file in copied.named_files().filter(|file| file.is_absolute()) {
        say!("Its machine needs {}, which its settings name.", file.display());
    }
    Ok(model)
}

async fn wait_for_vote(remote: &Remote, id: MemberId, limit: Duration) -> Result<()> {
    let (began, mut shown) = (Instant::now(), Instant::now());
    loop {
        let report = remote.report().await;
        let member = report.member(id).with_context(|| format!("member {id} is not in the cluster"))?;
        // While nothing is committed, any member looks caught up.
        if member.is_healthy() && report.holdup().is_none() {
            say!("Member {id} has caught up, and {}.", if member.voter { "votes" } else { "serves reads" });
            if let Some(alarm) = report.alarm() {
                say!("But {alarm}: see `synod status`.");
            }
            return Ok(());
        }
        let cause = describe_wait(&report, member);
        ensure!(
            began.elapsed() < limit,
            "member {id} has not caught up yet: watch it with `synod status`. {cause}"
        );
        if shown.elapsed() >= SHOW_PROGRESS_EVERY {
            shown = Instant::now();
            say!("{cause}");
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

fn describe_wait(report: &ClusterReport, member: &MemberReport) -> String {
    let (id, error) = (member.id, member.log_error.as_ref().or(member.store_error.as_ref()));
    if let Some(holdup) = report.holdup() {
        return format!("Waiting: {holdup}.");
    }
    let obstacle = member.obstacle.and_then(|obstacle| obstacle.advice(id));
    let cause = match (obstacle, &member.progress, error) {
        (Some(advice), _, None) => advice,
        (_, Some(progress), _) => format!("Member {id} is {}.", member.describe_lag(progress)),
        (_, None, Some(error)) => format!("Waiting for member {id} to answer ({error})."),
        (None, None, None) => format!("Member {id} is {}.", member.trouble().unwrap_or_default()),
    };
    if report.lacks_successor { format!("{cause} No member could take over meanwhile.") } else { cause }
}

async fn remove(target: &Target, id: MemberId, limit: Duration) -> Result<()> {
    let (remote, folder) = (target.remote()?, target.folder()?);
    let poll = poll(&remote).await?;
    is_out(target, &poll, id)?;
    check_majority_without(&ClusterReport::of(&poll), id)?;
    let remaining = poll.membership().cloned().unwrap_or_default().removing(id);
    ensure!(
        poll.member(id).is_err() || !poll.kind(id).is_full() || remaining.has_enough_stores(),
        "full members must outnumber log-only ones: use `synod member replace {id}`, or remove a log-only member first"
    );
    leave(&remote, id, limit).await?;
    say!("Member {id} is out of the cluster.");
    let Some(folder) = folder else {
        return cert::record_removal(&remote, &poll.membership().cloned().unwrap_or_default(), id);
    };
    cert::revoke_removed(&folder, &remote, id).await?;
    retire(&folder, id).await
}

/// Whether the member has left the cluster, and the files here do not say so yet. Fails if there is nothing to remove.
fn is_out(target: &Target, poll: &ClusterPoll, id: MemberId) -> Result<bool> {
    let is_in_files = match target.folder()? {
        Some(folder) => folder.members().contains(&id),
        None => cert::lacks_removal(&target.remote()?, &poll.membership().cloned().unwrap_or_default(), id),
    };
    if !is_in_files {
        poll.member(id)?;
    }
    Ok(poll.member(id).is_err())
}

/// Removing a live member while another is down can leave too few votes even to undo it.
fn check_majority_without(report: &ClusterReport, id: MemberId) -> Result<()> {
    let others = report.members.iter().filter(|member| member.id != id && member.voter);
    let (voters, present) =
        (others.clone().count(), others.filter(|member| member.log_error.is_none()).count());
    ensure!(voters > 0, "member {id} is the only voter: add another first");
    ensure!(
        present > voters / 2,
        "without member {id}, only {present} of {voters} voters would answer: fix or remove those that are down first"
    );
    Ok(())
}

/// Waits for as long as the removal would leave too few copies, and says why.
async fn leave(remote: &Remote, id: MemberId, limit: Duration) -> Result<()> {
    let (began, mut shown) = (Instant::now(), None::<Instant>);
    while !try_to_leave(remote, id).await? {
        let is_over = began.elapsed() >= limit;
        if is_over || shown.is_none_or(|shown| shown.elapsed() >= SHOW_PROGRESS_EVERY) {
            say!("{}", awaited_copies(&remote.report().await, id));
            shown = Some(Instant::now());
        }
        ensure!(!is_over, "gave up on removing member {id}: the others hold too few copies of the data yet");
    }
    Ok(())
}

/// Makes one attempt at the removal, and returns false if there are too few copies. The member may become
/// primary at any moment, so after any other refusal it polls the cluster and tries again.
async fn try_to_leave(remote: &Remote, id: MemberId) -> Result<bool> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        let outcome = if ClusterReport::of(&remote.poll(ANSWER_WITHIN).await).primary == Some(id) {
            switchover::switch(remote, None).await
        } else {
            match remote.insist(TIMEOUT, async |log| keep_asking_to_remove(log, id).await).await {
                Ok(is_removed) => return Ok(is_removed),
                Err(refusal) => Err(refusal),
            }
        };
        if Instant::now() > deadline {
            outcome?;
            bail!("member {id} keeps becoming primary: stop its store, and try again");
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// The leader helps the copies to catch up only while it is being asked.
async fn keep_asking_to_remove(log: &Client, id: MemberId) -> Result<bool, Error> {
    for _ in 0..10 {
        match log.remove_member(id).await {
            Err(Error::TooFewCopies) => tokio::time::sleep(Duration::from_millis(50)).await,
            answer => return answer.map(|_| true),
        }
    }
    Ok(false)
}

/// What the removal of `id` is waiting for, and how long that may take.
fn awaited_copies(report: &ClusterReport, id: MemberId) -> String {
    let staying: Vec<_> = report.members.iter().filter(|member| member.id != id && member.voter).collect();
    let voters = staying.len();
    let staying = Vec::from_iter(staying.into_iter().filter(|member| member.kind.has_store()));
    let wanted = if staying.len() < voters { voters.div_ceil(2) } else { voters / 2 + 1 };
    let mut lines = vec![format!(
        "Member {id} can go once {wanted} of the {voters} remaining voters hold a copy of the data."
    )];
    lines.extend(staying.into_iter().filter_map(why_no_copy));
    if lines.len() == 1 {
        lines.push("Their stores have yet to flush, which takes at most `store.flush_interval`.".into());
    }
    lines.join("\n  ")
}

fn why_no_copy(member: &MemberReport) -> Option<String> {
    let id = member.id;
    if let Some(error) = member.log_error.as_ref().or(member.store_error.as_ref()) {
        return Some(format!("Member {id} does not answer ({error}), and counts only once it does."));
    }
    let behind = || format!("Member {id}'s store has yet to catch up with its log, and to flush.");
    (member.obstacle.and_then(|obstacle| obstacle.advice(id)))
        .or_else(|| member.progress.as_ref().map(|progress| format!("Member {id} is {progress}.")))
        .or_else(|| (member.copy != Some(true)).then(behind))
}

/// Stops a former member's processes, and sets its folder aside so that `synod up` leaves it alone.
async fn retire(folder: &Folder, id: MemberId) -> Result<()> {
    folder.stop(&Process::of(id)).await?;
    if let Some(retired) = folder.retire_member(id)? {
        say!("Its folder is now {}; delete that when you like.", retired.display());
    }
    Ok(())
}
