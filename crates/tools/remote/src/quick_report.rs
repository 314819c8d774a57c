//! A cheap report on a cluster that is probably healthy.
//!
//! A poll makes two TLS handshakes for each member, and 200 polls at once are more than a small
//! machine can do in time. A leader already knows whether the log nodes are well, so it is asked first.

use std::time::Duration;

use synod_client::Status;
use synod_runtime::admin;
use synod_types::{Member, MemberKind};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout};

use super::{ArchiveReport, ClusterReport, Disks, Health, MemberReport, Remote, Role};

impl Remote {
    /// Reports from the status of the leader and of the stores if those show a healthy cluster, and otherwise polls every
    /// member. It takes at most `limit`.
    ///
    /// A leader may need half a lease period to notice that a member has fallen silent.
    pub async fn quick_report(&self, limit: Duration) -> ClusterReport {
        let began = Instant::now();
        let ask = async {
            self.look_up_names().await;
            let leader = self.ask_leader().await?;
            // It may have been removed itself, and have removed the others since. Only they can tell.
            if self.peers.keys().any(|&id| leader.view.membership.get(id).is_none()) {
                return None;
            }
            // A leader vouches only for members that could take over.
            let membership = &leader.view.membership;
            if membership.of_kind(MemberKind::Full).count() < membership.members().len() {
                return None;
            }
            let mut stores = JoinSet::new();
            for Member { id, addresses, .. } in leader.view.membership.members() {
                let (credentials, id) = (self.credentials.clone(), *id);
                let address = self.peers.get(&id).unwrap_or(addresses).store.clone();
                stores.spawn(async move { admin::status(&credentials, &address, id).await.ok() });
            }
            let mut engine = None;
            while let Some(store) = stores.join_next().await {
                // A leader hears of none of this.
                let store = store.ok()??;
                let is_flowing =
                    store.throttling.is_none() && store.holdup.is_none() && !store.refuses_logins;
                let is_alike =
                    store.disputes.is_empty() && store.comparison.is_none_or(|it| it.findings.is_empty());
                engine =
                    Some((is_flowing && is_alike && store.unreadable.is_empty()).then_some(store.engine)?);
            }
            self.vouched_by(&leader, engine?)
        };
        match timeout(limit / 2, ask).await.ok().flatten() {
            Some(report) => report,
            None => ClusterReport::of(&self.poll_within(limit.saturating_sub(began.elapsed())).await),
        }
    }

    async fn ask_leader(&self) -> Option<Status> {
        let ask = async |id| self.client(id, self.peers.get(&id)?).status().await.ok();
        let first = ask(*self.peers.keys().next()?).await?;
        if first.leader? == first.node.member { Some(first) } else { ask(first.leader?).await }
    }

    fn vouched_by(&self, leader: &Status, engine: String) -> Option<ClusterReport> {
        let names_nobody = leader.sick.is_empty()
            && leader.unreached.is_empty()
            && leader.wrong_clocks.is_empty()
            && leader.routers != Some(0);
        let primary = leader.view.primary.filter(|&primary| primary == leader.node.member && names_nobody)?;
        let own = (primary, leader.store?.applied);
        let vouch = |Member { id, addresses, .. }: &Member| {
            let &(_, applied) = leader.standbys.iter().chain([&own]).find(|(member, _)| member == id)?;
            let (is_primary, lag) = (*id == primary, leader.chosen.since(applied));
            Some(MemberReport {
                id: *id,
                role: if is_primary { Role::Primary } else { Role::Replica },
                kind: MemberKind::Full,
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
                refuses_logins: false,
                in_touch: true,
                log_build: is_primary.then(|| leader.build.clone()),
                store_build: None,
                server_version: None,
                awaited: None,
                sick: None,
                is_unreached: false,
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
            router_error: None,
            has_lost_routers: false,
            survives: None,
            members: leader.view.membership.members().iter().map(vouch).collect::<Option<_>>()?,
            advice: archives.iter().filter_map(ArchiveReport::advice).collect(),
            archives,
            differences: Vec::new(),
        })
    }
}
