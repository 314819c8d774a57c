//! The clusters, and the tasks that poll them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use synod_remote::{ClusterReport, Monitor, Remote};
use tokio::task::{AbortHandle, JoinSet, spawn_blocking};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep};

use crate::Source;
use crate::cluster::{Cluster, Summary};

const POLL_EVERY: Duration = Duration::from_secs(1);
/// Clusters are first polled this far apart. Their handshakes would otherwise queue for longer than a member
/// has to answer, and healthy ones would show as down.
const STAGGER: Duration = Duration::from_millis(20);
/// How often the list of clusters is read again, and the files of one in which no log node answers.
const LOOK_AGAIN: Duration = Duration::from_secs(10);
/// How often any cluster's files are read again, for renewed certificates. It then makes new connections.
const RELOAD_EVERY: Duration = Duration::from_secs(600);

type Shared = Arc<Mutex<Cluster>>;

#[derive(Default)]
pub struct Fleet(Mutex<BTreeMap<String, (Shared, AbortHandle)>>);

impl Fleet {
    /// Keeps one task running for each cluster that `find` names.
    pub async fn watch(&self, find: impl Fn() -> Vec<Source>) {
        let mut tasks = JoinSet::new();
        loop {
            self.adopt(find(), &mut tasks);
            sleep(LOOK_AGAIN).await;
            while tasks.try_join_next().is_some() {}
        }
    }

    fn adopt(&self, mut sources: Vec<Source>, tasks: &mut JoinSet<()>) {
        let mut clusters = self.0.lock();
        let gone = clusters.extract_if(.., |name, _| !sources.iter().any(|source| source.name == *name));
        gone.for_each(|(_, (_, task))| task.abort());
        sources.retain(|source| !clusters.contains_key(&source.name));
        for (turn, source) in (0..).zip(sources) {
            let cluster = Arc::new(Mutex::new(Cluster::new(source.name.clone())));
            let task = tasks.spawn(poll(source.clone(), STAGGER * turn, cluster.clone()));
            clusters.insert(source.name, (cluster, task));
        }
    }

    pub fn get(&self, name: &str) -> Option<Shared> {
        self.0.lock().get(name).map(|(cluster, _)| cluster.clone())
    }

    /// Every cluster, the most urgent first.
    pub fn summaries(&self) -> Vec<Summary> {
        let mut all: Vec<_> = self.0.lock().values().map(|(cluster, _)| cluster.lock().summary()).collect();
        all.sort_by_key(Summary::rank);
        all
    }
}

async fn poll(source: Source, delay: Duration, cluster: Shared) {
    sleep(delay).await;
    let mut ticks = interval(POLL_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let (file, loaded_at) = (source.file.clone(), Instant::now());
        let Ok(loaded) = spawn_blocking(move || Remote::load(&file)).await else { return };
        let mut monitor = match loaded {
            Ok(remote) => Monitor::new(remote),
            Err(error) => {
                cluster.lock().record_unusable(ClusterReport::of_unusable(&error));
                ticks.tick().await;
                continue;
            }
        };
        let mut reload_after = RELOAD_EVERY;
        while loaded_at.elapsed() < reload_after {
            ticks.tick().await;
            let began = Instant::now();
            let (poll, report) = monitor.poll().await;
            reload_after = if poll.best_log_node().is_ok() { RELOAD_EVERY } else { LOOK_AGAIN };
            cluster.lock().record(began.into_std(), monitor.remote(), &poll, report);
        }
    }
}
