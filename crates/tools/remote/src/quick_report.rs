//! A cheap report on a cluster that is probably healthy.
//!
//! A poll makes two TLS handshakes for each member, and 200 polls at once are more than a small
//! machine can do in time. A leader already knows whether all is well, so it is asked first.

use std::time::Duration;

use synod_client::Status;
use synod_runtime::admin;
use synod_types::Member;
use tokio::time::{Instant, timeout};

use super::{ArchiveReport, ClusterReport, Disks, Health, MemberReport, Remote, Role};

impl Remote {
    /// Reports from the leader's status alone if that shows a healthy cluster, and otherwise polls every
    /// member. It takes at most `limit`.
    ///
    /// A leader may need half a lease period to notice that a member has fallen silent.
    pub async fn quick_report(&self, limit: Duration) -> ClusterReport {
        let began = Instant::now();
        let ask = async {
            let leader = self.ask_leader().await?;
            // It may have been removed or given up itself, and have removed the others since. Only they can tell.
            if self.peers.keys().any(|&id| leader.view.membership.get(id).is_none()) {
                return None;
            }
            let id = leader.node.member;
            let store = admin::status(&self.credentials, &self.peers.get(&id)?.store, id).await.ok()?;
            if store.comparison.is_some_and(|comparison| !comparison.findings.is_empty()) {
                return None;
            }
            // Only the primary's store knows whether writes are held back.
            let is_flowing = store.throttling.is_none() && store.holdup.is_none();
            (is_flowing && store.disputes.is_empty() && store.unreadable.is_empty())
                .then(|| self.vouched_by(&leader, store.engine))?
        };
        match timeout(limit / 2, ask).await.ok().flatten() {
            Some(report) => report,
            None => ClusterReport::of(&self.poll(limit.saturating_sub(began.elapsed())).await),
        }
    }

    async fn ask_leader(&self) -> Option<Status> {
        let ask = async |id| self.client(id, self.peers.get(&id)?).status().await.ok();
        let first = ask(*self.peers.keys().next()?).await?;
        if first.leader? == first.node.member { Some(first) } else { ask(first.leader?).await }
    }

    fn vouched_by(&self, leader: &Status, engine: String) -> Option<ClusterReport> {
        let names_nobody = leader.sick.is_empty() && leader.wrong_clocks.is_empty();
        let primary = leader.view.primary.filter(|&primary| primary == leader.node.member && names_nobody)?;
        let own = (primary, leader.store?.applied);
        let vouch = |Member { id, addresses, .. }: &Member| {
            let &(_, applied) = leader.standbys.iter().chain([&own]).find(|(member, _)| member == id)?;
            let (is_primary, lag) = (*id == primary, leader.chosen.since(applied));
            Some(MemberReport {
                id: *id,
                role: if is_primary { Role::Primary } else { Role::Replica },
                voter: true,
                copy: None,
                sql: self.peers.get(id).unwrap_or(addresses).sql.clone(),
                chosen: is_primary.then_some(leader.chosen),
                applied: Some(applied),
                lag: Some(lag),
                lag_ms: leader.readiness_of(*id).map(|it| it.lag.as_millis() as u64),
                ready: !is_primary,
                holdup: None,
                is_paced: false,
                is_changing_schema: false,
                unreadable: Default::default(),
                in_touch: true,
                log_build: is_primary.then(|| leader.build.clone()),
                store_build: None,
                awaited: None,
                sick: None,
                clock_ahead_seconds: None,
                candidacy: leader.view.membership.candidacy(*id),
                log_bytes: is_primary.then_some(leader.history.bytes),
                disks: Disks::default(),
                log_error: None,
                store_error: None,
                progress: None,
                obstacle: None,
            })
        };
        let archives = ArchiveReport::all(leader);
        Some(ClusterReport {
            format_level: Some(leader.view.membership.level()),
            engine: Some(engine),
            epoch: leader.view.epoch,
            primary: Some(primary),
            lease_ms: Some(leader.view.lease.as_millis() as u64),
            health: Health::Healthy,
            lacks_successor: false,
            disputes: Vec::new(),
            survives: None,
            members: leader.view.membership.members().iter().map(vouch).collect::<Option<_>>()?,
            advice: archives.iter().filter_map(ArchiveReport::advice).collect(),
            archives,
            differences: Vec::new(),
        })
    }
}
