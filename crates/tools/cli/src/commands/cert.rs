//! `synod cert`: renewing and revoking certificates, and replacing the authority.
//!
//! Each step changes the files in the cluster's folder and reloads the processes on this machine. A
//! step that could lock a member out first asks every member whether the step before has reached it.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use synod_config::units;
use synod_net::{Authority, CertificateStatus, Identity};
use synod_types::{MemberId, Membership, Serial};

use super::{Target, Usage};
use crate::layout::{Folder, Host, record_revocations_beside};
use crate::remote::{ANSWER_WITHIN, ClusterPoll, Remote};

/// For a revocation to be chosen, through a failover or two.
const TIMEOUT: Duration = Duration::from_secs(60);

/// For a reload that was asked for a moment ago.
const RELOAD_WITHIN: Duration = Duration::from_secs(3);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the certificate that each process uses, and when it expires
    Status(Target),
    /// Issue new certificates and keys; the old ones stay valid until they expire or are revoked
    Renew {
        /// A member's number, `router`, `binlog` or `admin` [default: all of them]
        #[arg(value_parser = parse_holder)]
        holders: Vec<Identity>,
        /// How long the new certificates are valid
        #[arg(long, default_value = "365d", value_parser = units::parse_duration)]
        valid_for: Duration,
        #[command(flatten)]
        step: Step,
    },
    /// Refuse every certificate of a holder except the newest, and cut the connections that use one
    ///
    /// Renew and deploy first. Removing a member revokes all of its certificates by itself.
    Revoke {
        /// A member's number, `router`, `binlog` or `admin`
        #[arg(value_parser = parse_holder, required = true)]
        holders: Vec<Identity>,
        /// The folder that `synod up` or `synod init` wrote
        #[arg(long, value_name = "D")]
        dir: PathBuf,
    },
    /// Make a new authority, and trust it beside the old; then `renew`, and `drop-authority`
    NewAuthority {
        /// The folder that `synod up` or `synod init` wrote
        #[arg(long, value_name = "D")]
        dir: PathBuf,
    },
    /// Stop trusting every authority but the newest
    DropAuthority(Step),
}

#[derive(clap::Args)]
pub struct Step {
    /// The folder that `synod up` or `synod init` wrote
    #[arg(long, value_name = "D")]
    dir: PathBuf,
    /// Go on though a member is not ready; it is locked out until it has the new files
    // It lets an authority be replaced without waiting for every member. It is off because of that lockout, which costs
    // a vote. Use it if a stolen key cannot wait for a member that is down. The gain was not measured. See
    // journal/defaults.md.
    #[arg(long)]
    force: bool,
}

fn parse_holder(text: &str) -> Result<Identity, &'static str> {
    match text {
        "admin" => Ok(Identity::Admin),
        "router" => Ok(Identity::Router),
        "binlog" => Ok(Identity::Binlog),
        _ => text
            .parse()
            .map(Identity::Member)
            .map_err(|_| "give a member's number, `router`, `binlog` or `admin`"),
    }
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Status(target) => status(&target.remote()?).await,
        Command::Renew { holders, valid_for, step } => renew(holders, valid_for, &step).await,
        Command::Revoke { holders, dir } => revoke(&Folder::open(dir)?, &holders).await,
        Command::NewAuthority { dir } => new_authority(&Folder::open(dir)?),
        Command::DropAuthority(step) => drop_authority(&step).await,
    }
}

async fn status(remote: &Remote) -> Result<()> {
    let own = remote.credentials.status();
    ensure!(own.is_some(), "this cluster uses no certificates");
    let poll = remote.poll(ANSWER_WITHIN).await;
    let members = poll.certificates().map(|(_, process, status)| (process.to_string(), status.cloned()));
    say!("{:<20}  {:<12}  {:<20}  {:<16}  trusts", "process", "serial", "expires", "authority");
    for (process, status) in members.chain([("this command".into(), own)]) {
        let Some(CertificateStatus { own, trusted }) = status else {
            say!("{process:<20}  does not answer");
            continue;
        };
        let (serial, expires) = (own.serial.to_string(), humantime::format_rfc3339_seconds(own.expires));
        let trusted: Vec<String> = trusted.iter().map(ToString::to_string).collect();
        say!("{process:<20}  {serial:<12}  {expires}  {}  {}", own.issuer, trusted.join(" "));
    }
    for (holder, serial) in poll.membership().iter().flat_map(|membership| membership.revoked().iter()) {
        say!("Revoked: the certificates of {holder} before {serial}.");
    }
    Ok(())
}

/// Works while the cluster cannot be reached, as when every certificate has expired.
async fn renew(holders: Vec<Identity>, lifetime: Duration, step: &Step) -> Result<()> {
    let (folder, authority) = open(step)?;
    let holders = if holders.is_empty() { folder.holders() } else { holders };
    check_known(&folder, &holders)?;
    if folder.is_replacing_authority()? && !step.force {
        let trusts = |status: &CertificateStatus| status.trusted.contains(&authority.id());
        require(&remote(&folder)?, None, "trust the new authority", trusts).await?;
    }
    let poll = match remote(&folder) {
        Ok(remote) => remote.poll(ANSWER_WITHIN).await,
        Err(_) => ClusterPoll(Default::default()),
    };
    let membership = poll.membership().cloned().unwrap_or_default();
    let revoked = folder.record_revocations(&poll.agreed_revocations())?.union(membership.revoked());
    for &holder in &holders {
        // A folder that a removed member has left here must not get back in by a renewal.
        let belongs = !matches!(holder, Identity::Member(id) if membership.get(id).is_none());
        let unused = shown_by(&poll, holder).map(Serial::renewed).unwrap_or_default();
        let at_least = if belongs { revoked.oldest_valid(holder).max(unused) } else { Default::default() };
        folder.renew(&authority, holder, at_least, lifetime)?;
        let new = folder.certificate(holder)?;
        let until = humantime::format_rfc3339_seconds(new.expires);
        say!("Issued certificate {} to {holder}, valid until {until}.", new.serial);
    }
    deploy(&folder, &holders)
}

/// The certificate that a member's log node has proved to hold. Another copy of the folder may have issued it.
fn shown_by(poll: &ClusterPoll, holder: Identity) -> Option<Serial> {
    let Identity::Member(id) = holder else { return None };
    poll.0.get(&id).filter(|seen| seen.log.is_ok())?.client.shown()
}

async fn revoke(folder: &Folder, holders: &[Identity]) -> Result<()> {
    check_known(folder, holders)?;
    let remote = remote(folder)?;
    let poll = remote.poll(ANSWER_WITHIN).await;
    for &holder in holders {
        let keep = folder.certificate(holder)?.serial;
        ensure!(keep.renewal > 0, "{holder} has had only one certificate: run `synod cert renew` first");
        ensure!(
            shown_by(&poll, holder).is_none_or(|shown| shown <= keep),
            "{holder} uses a newer certificate than {folder} has: run `synod cert renew` first"
        );
        if let Identity::Member(member) = holder {
            let uses_it = |status: &CertificateStatus| status.own.serial >= keep;
            require(&remote, Some(member), "use its newest certificate", uses_it).await?;
        }
        remote.insist(TIMEOUT, async |log| log.revoke(holder, keep).await).await?;
        folder.record_revocations(&[(holder, keep)].into_iter().collect())?;
        say!("The certificates of {holder} before {keep} are revoked.");
    }
    advise_to_deploy_revocations(folder)
}

/// Revokes every certificate that a member was issued, once it has been removed, and records that.
pub async fn revoke_removed(folder: &Folder, remote: &Remote, id: MemberId) -> Result<()> {
    if remote.credentials.status().is_none() {
        return Ok(());
    }
    let (holder, poll) = (Identity::Member(id), remote.poll(ANSWER_WITHIN).await);
    let mut keep = poll.membership().map(|it| it.revoked().oldest_valid(holder)).unwrap_or_default();
    // The removal revoked the generation that the log knew of. But a forced recovery may have made the
    // log forget the member, or an earlier holder of its number.
    if folder.has_certificate(holder) {
        keep = keep.max(folder.certificate(holder)?.serial.next_generation());
    }
    remote.insist(TIMEOUT, async |log| log.revoke(holder, keep).await).await?;
    folder.record_revocations(&poll.agreed_revocations().iter().chain([(holder, keep)]).collect())?;
    advise_to_deploy_revocations(folder)
}

/// Records a removal beside the operator's own CA file, where there is no folder. Later commands go by that, and so does a
/// forced recovery from a log that has missed it.
pub fn record_removal(remote: &Remote, before: &Membership, id: MemberId) -> Result<()> {
    let Some(ca) = remote.credentials.authority_file() else { return Ok(()) };
    let holder = Identity::Member(id);
    let revoked = [(holder, before.removing(id).revoked().oldest_valid(holder))].into_iter().collect();
    record_revocations_beside(&ca, &revoked).context(
        "the removal is not recorded here: run `synod cert renew` in the cluster's folder, and deploy it",
    )?;
    let file = synod_net::revocation_list::beside(&ca);
    say!("{} now lists it. Copy that into the tls folders of the members and the routers.", file.display());
    Ok(())
}

/// Whether the log has revoked a certificate of that member which the file beside the operator's CA file has not.
pub fn lacks_removal(remote: &Remote, membership: &Membership, id: MemberId) -> bool {
    let (holder, ca) = (Identity::Member(id), remote.credentials.authority_file());
    let recorded =
        ca.and_then(|ca| synod_net::revocation_list::read(&synod_net::revocation_list::beside(&ca)).ok());
    recorded.is_some_and(|it| it.oldest_valid(holder) < membership.revoked().oldest_valid(holder))
}

/// Running processes hear of a revocation from the log. The files matter at their next start.
fn advise_to_deploy_revocations(folder: &Folder) -> Result<()> {
    if folder.admin()?.peers.iter().any(|peer| !Host::of(&peer.log).is_loopback()) {
        say!("The tls folders in {folder} now list this. Copy them to the members and the routers.");
    }
    Ok(())
}

fn new_authority(folder: &Folder) -> Result<()> {
    ensure!(folder.has_authority(), "{folder} has no authority: use the folder that `synod init` wrote");
    let authority = folder.create_authority(folder.admin()?.cluster)?;
    folder.holders().into_iter().try_for_each(|holder| folder.hand_out_trust(holder))?;
    say!("Authority {} issues all certificates from now on.", authority.id());
    deploy(folder, &folder.holders())?;
    say!("Give SQL clients that verify the server the new ca.pem too. Then run `synod cert renew`.");
    Ok(())
}

async fn drop_authority(step: &Step) -> Result<()> {
    let (folder, authority) = open(step)?;
    for holder in folder.holders() {
        let is_new = folder.certificate(holder)?.issuer == authority.id();
        ensure!(is_new, "the certificate of {holder} is from an earlier authority: run `synod cert renew`");
    }
    if !step.force {
        let is_new = |status: &CertificateStatus| status.own.issuer == authority.id();
        require(&remote(&folder)?, None, "use a certificate of the new authority", is_new).await?;
    }
    folder.drop_earlier_authorities()?;
    folder.holders().into_iter().try_for_each(|holder| folder.hand_out_trust(holder))?;
    say!("Only authority {} is trusted now.", authority.id());
    deploy(&folder, &folder.holders())
}

fn open(step: &Step) -> Result<(Folder, Authority)> {
    let folder = Folder::open(&step.dir)?;
    let authority = folder.authority(folder.admin()?.cluster)?;
    Ok((folder, authority))
}

fn remote(folder: &Folder) -> Result<Remote> {
    Remote::load(&folder.admin_file())
}

fn check_known(folder: &Folder, holders: &[Identity]) -> Result<()> {
    match holders.iter().find(|holder| !folder.holders().contains(holder)) {
        Some(holder) => bail!(Usage(format!("{folder} has no certificate of {holder}"))),
        None => Ok(()),
    }
}

/// Fails unless all processes of `only`, or else of every member, say that they are ready.
async fn require(
    remote: &Remote,
    only: Option<MemberId>,
    what: &str,
    is_ready: impl Fn(&CertificateStatus) -> bool,
) -> Result<()> {
    let deadline = Instant::now() + RELOAD_WITHIN;
    loop {
        let poll = remote.poll(ANSWER_WITHIN).await;
        let mut asked = poll.certificates().filter(|(id, ..)| only.is_none_or(|only| only == *id));
        let Some((_, process, status)) = asked.find(|(.., status)| !status.is_some_and(&is_ready)) else {
            return Ok(());
        };
        if Instant::now() > deadline {
            match status {
                Some(_) => {
                    bail!("{process} does not {what} yet: copy its tls folder over, and send it SIGHUP")
                }
                None => bail!("{process} must {what} first, and does not answer: see `synod status`"),
            }
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Reloads the processes on this machine, and says what to do for the others.
fn deploy(folder: &Folder, holders: &[Identity]) -> Result<()> {
    let peers = folder.admin()?.peers;
    for &holder in holders {
        folder.reload(holder)?;
        let tls = folder.tls_folder(holder);
        let to = match holder {
            Identity::Member(id) => peers.iter().find(|peer| peer.id == id).map(|peer| Host::of(&peer.log)),
            Identity::Router | Identity::Binlog | Identity::Admin => None,
        };
        if let Some(host) = to.filter(|host| !host.is_loopback()) {
            say!("Copy {} to {host}, and send its processes there SIGHUP.", tls.display());
        } else if holder == Identity::Router {
            say!("Copy {} to any routers on other machines, and send them SIGHUP.", tls.display());
        } else if holder == Identity::Binlog {
            say!("Copy {} to any binlog servers on other machines, and send them SIGHUP.", tls.display());
        }
    }
    Ok(())
}
