//! `synod fleet drain` and `synod fleet balance`.
//!
//! Both move primaries by planned switchovers, so no transaction is lost. Every step is harmless to repeat.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, stream};
use synod_types::{MemberId, Preference};

use super::spread::{self, Choice, Seat};
use super::{AT_ONCE, each};
use crate::layout::{Folder, Host};
use crate::remote::{ANSWER_WITHIN, ClusterReport, MemberReport, Remote};

/// For one order, through a failover or two.
const TIMEOUT: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).multiple(true))]
pub struct DrainArgs {
    /// The fleet's folder
    #[arg(long, value_name = "F")]
    dir: PathBuf,
    /// The machines to drain
    #[arg(long, value_name = "HOST,...", value_delimiter = ',', group = "what")]
    host: Vec<Host>,
    /// Every machine that `fleet init` was told is in this zone
    #[arg(long, group = "what")]
    zone: Option<String>,
}

#[derive(clap::Args)]
pub struct BalanceArgs {
    /// The fleet's folder
    #[arg(long, value_name = "F")]
    dir: PathBuf,
    /// Leave drained machines as they are, and spread the primaries over the others
    // It evens out the primaries in the middle of maintenance. It is off because `balance` is how draining ends. Use it
    // while a drained machine is still being worked on. The gain was not measured. See journal/defaults.md.
    #[arg(long)]
    keep_drained: bool,
}

/// One cluster, as one poll showed it.
struct Cluster {
    remote: Remote,
    report: ClusterReport,
    hosts: BTreeMap<MemberId, Host>,
}

pub async fn drain(DrainArgs { dir, host: mut drained, zone }: DrainArgs) -> Result<()> {
    let fleet = Fleet::poll(&dir).await?;
    for host in &drained {
        let is_known = fleet.reached().any(|(_, cluster)| cluster.hosts.values().any(|it| it == host));
        ensure!(
            is_known,
            "no cluster that answers has a member on {host}: spell it as `fleet init` was given it"
        );
    }
    if let Some(zone) = zone {
        drained.extend(hosts_in(&dir, &zone)?);
    }
    let plan = fleet.plan(|host| !drained.contains(host), spread::evict);
    let drain_one = async |folder: &Folder| {
        let cluster = fleet.cluster(folder)?;
        // The switchover comes first. A drained primary would hand over by itself, to a machine of its choice.
        let moved = cluster.switch_over(plan.get(folder.path())).await;
        for (&member, _) in cluster.hosts.iter().filter(|(_, host)| drained.contains(host)) {
            cluster.remote.insist(TIMEOUT, async |log| log.drain(member, true).await).await?;
        }
        moved?;
        // The log's word counts, since a store that has just been granted the lease may not have taken it yet.
        let status = cluster.remote.insist(TIMEOUT, async |log| log.status().await).await?;
        let host = Host::of(&status.view.primary_addresses().context("it has no primary")?.log);
        ensure!(
            !drained.contains(&host),
            "its primary is still on {host}: no member elsewhere is fit to take over"
        );
        Ok(())
    };
    each("have their primary elsewhere", fleet.folders(), drain_one).await?;
    say!("Primaries stay away until `synod fleet balance --dir {}`.", dir.display());
    Ok(())
}

pub async fn balance(BalanceArgs { dir, keep_drained }: BalanceArgs) -> Result<()> {
    let mut fleet = Fleet::poll(&dir).await?;
    let restore = async |folder: &Folder| {
        let cluster = fleet.cluster(folder)?;
        for member in cluster.report.members.iter().filter(|member| member.candidacy.is_drained) {
            cluster.remote.insist(TIMEOUT, async |log| log.drain(member.id, false).await).await?;
        }
        Ok(())
    };
    // A cluster that is down must not keep the others from being balanced.
    let mut restored = Ok(());
    if !keep_drained {
        restored = each("have no drained member", fleet.folders(), restore).await;
        fleet = Fleet::poll(&dir).await?;
    }
    let plan = fleet.plan(
        |_| true,
        |choices| {
            spread::evict(choices);
            spread::level(choices);
        },
    );
    let place = async |folder: &Folder| fleet.cluster(folder)?.switch_over(plan.get(folder.path())).await;
    each("have their primary in place", fleet.folders(), place).await.and(restored)?;
    let mut loads = BTreeMap::<&Host, usize>::new();
    plan.values().for_each(|(_, host)| *loads.entry(host).or_default() += 1);
    loads.iter().for_each(|(host, primaries)| say!("{primaries:>5}  {host}"));
    Ok(())
}

/// The machines of one zone, of which there must be some.
fn hosts_in(fleet: &Path, zone: &str) -> Result<BTreeSet<Host>> {
    let mut hosts = BTreeSet::new();
    for admin in super::clusters(fleet)?.iter().filter_map(|folder| folder.admin().ok()) {
        let in_zone = admin.zones.iter().filter(|(_, its_zone)| *its_zone == zone);
        hosts.extend(in_zone.filter_map(|(host, _)| host.parse::<Host>().ok()));
    }
    ensure!(
        !hosts.is_empty(),
        "there is no machine in zone {zone}: see `[zones]` in the clusters' admin.toml"
    );
    Ok(hosts)
}

/// Every cluster, or why it could not be polled.
struct Fleet(Vec<(Folder, Result<Cluster, String>)>);

impl Fleet {
    async fn poll(dir: &Path) -> Result<Self> {
        let poll = async |folder: Folder| {
            let cluster = Cluster::poll(&folder).await.map_err(|error| format!("{error:#}"));
            (folder, cluster)
        };
        Ok(Self(stream::iter(super::clusters(dir)?).map(poll).buffered(AT_ONCE).collect().await))
    }

    fn folders(&self) -> Vec<Folder> {
        self.0.iter().map(|(folder, _)| folder.clone()).collect()
    }

    fn reached(&self) -> impl Iterator<Item = (&Folder, &Cluster)> {
        self.0.iter().filter_map(|(folder, cluster)| Some((folder, cluster.as_ref().ok()?)))
    }

    fn cluster(&self, folder: &Folder) -> Result<&Cluster> {
        let (_, cluster) = self.0.iter().find(|(it, _)| it.path() == folder.path()).expect("it was polled");
        cluster.as_ref().map_err(|why| anyhow::anyhow!("{why}"))
    }

    /// The next primary of each cluster that has one now.
    fn plan(&self, is_open: impl Fn(&Host) -> bool, planner: fn(&mut [Choice])) -> BTreeMap<&Path, Seat> {
        let choices = self.reached().filter_map(|(folder, cluster)| {
            Some((
                folder.path(),
                Choice { primary: cluster.primary()?, eligible: cluster.eligible(&is_open) },
            ))
        });
        let (paths, mut choices): (Vec<_>, Vec<_>) = choices.unzip();
        planner(&mut choices);
        paths.into_iter().zip(choices.into_iter().map(|choice| choice.primary)).collect()
    }
}

impl Cluster {
    async fn poll(folder: &Folder) -> Result<Self> {
        let remote = Remote::load(&folder.admin_file())?;
        let poll = remote.poll(ANSWER_WITHIN).await;
        poll.best_log_node()?;
        let hosts = poll.members().map(|(id, seen)| (id, Host::of(&seen.addresses.log))).collect();
        Ok(Self { report: ClusterReport::of(&poll), remote, hosts })
    }

    fn primary(&self) -> Option<Seat> {
        self.report.primary.map(|member| (member, self.hosts[&member].clone()))
    }

    /// The fit members on open machines that are wanted most. Any other would hand the lease on to one of them.
    fn eligible(&self, is_open: impl Fn(&Host) -> bool) -> Vec<Seat> {
        let is_fit = |it: &&MemberReport| {
            it.kind.is_full() && it.is_healthy() && it.sick.is_none() && is_open(&self.hosts[&it.id])
        };
        let fit = self.report.members.iter().filter(is_fit);
        let most = fit.clone().map(|it| it.candidacy.in_effect()).fold(Preference::Normal, Ord::max);
        fit.filter(|it| it.candidacy.in_effect() == most)
            .map(|it| (it.id, self.hosts[&it.id].clone()))
            .collect()
    }

    async fn switch_over(&self, to: Option<&Seat>) -> Result<()> {
        let &(to, _) = to.context("it has no primary")?;
        if self.report.primary != Some(to) {
            self.remote.insist(TIMEOUT, async |log| log.switchover(Some(to)).await).await?;
        }
        Ok(())
    }
}
