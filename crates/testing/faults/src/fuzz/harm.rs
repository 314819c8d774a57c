//! The faults that a round may have. None harms what is stored, so none gives a member a reason to differ.

use std::collections::BTreeMap;
use std::ops::Range;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use synod_cluster::network::{Condition, Rule};
use synod_cluster::{Cluster, Member, Process};

use super::client::PATIENCE;

/// Longer than a lease, so that the primary is replaced.
const OUTAGE: Duration = Duration::from_millis(1500);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    Switchover,
    Restart,
    Freeze,
    CutOff,
    KillStore,
    Kill,
    PowerCut,
    PowerCutToAll,
}

/// The bytes of each store's output from the cut of its power to its death.
pub type Cuts = BTreeMap<Member, Range<usize>>;

/// One fault.
#[derive(Clone, Copy, Debug)]
pub struct Harm {
    kind: Kind,
    hits_primary: bool,
    after: Duration,
}

impl Harm {
    /// Draws a fault that begins `within` that time. Without `images` a power cut only kills.
    pub fn draw(within: Duration, images: bool, rng: &mut StdRng) -> Harm {
        let kind = match rng.random_range(0..10) {
            0..3 => Kind::Switchover,
            3 => Kind::Restart,
            4 => Kind::Freeze,
            5 => Kind::CutOff,
            6 => Kind::KillStore,
            7 | 8 if images => Kind::PowerCut,
            9 if images => Kind::PowerCutToAll,
            _ => Kind::Kill,
        };
        Harm { kind, hits_primary: rng.random_ratio(3, 4), after: within.mul_f64(rng.random()) }
    }

    /// Whether it can stop a server in the middle of a statement.
    pub fn is_crash(&self) -> bool {
        matches!(self.kind, Kind::KillStore | Kind::Kill | Kind::PowerCut | Kind::PowerCutToAll)
    }

    /// Waits for its time, does it and heals it.
    pub fn inflict(&self, cluster: &Cluster) -> Result<Cuts> {
        let primary = cluster.target.primary(PATIENCE);
        let members = cluster.target.member_list();
        let is_victim = |member: &Member| (Some(*member) == primary) == self.hits_primary;
        let victim = members.iter().copied().find(is_victim).unwrap_or(members[0]);
        let processes = Process::of(&[victim]);
        sleep(self.after);
        let mut cuts = Cuts::new();
        let mut cut_power = |members: &[Member]| {
            let said = |member| cluster.supervisor.output(Process::Store(member)).len();
            let before: Vec<_> = members.iter().map(|&member| (member, said(member))).collect();
            let _excused = cluster.excuse(&Process::of(members));
            let down = cluster.cut_power(members);
            cuts.extend(before.into_iter().map(|(member, start)| (member, start..said(member))));
            down
        };
        let _fault = match self.kind {
            Kind::Switchover => {
                // It may rightly be refused, as while replicas are behind.
                let _ = cluster.target.run(&["switchover"], PATIENCE);
                return Ok(Cuts::new());
            }
            Kind::Restart => cluster.stop(&processes, libc::SIGTERM),
            Kind::Freeze => cluster.freeze(&processes),
            Kind::CutOff => {
                cluster.impose(Rule::both_ways(&processes, &cluster.all_but(&[victim]), Condition::Cut))?
            }
            Kind::KillStore => cluster.kill(&[Process::Store(victim)]),
            Kind::Kill => cluster.kill(&processes),
            Kind::PowerCut => cut_power(&[victim])?,
            Kind::PowerCutToAll => cut_power(&members)?,
        };
        sleep(OUTAGE);
        Ok(cuts)
    }
}
