//! Telling the log node when this store's machine keeps it waiting, for its CPU or for its disk.
//!
//! Neither measurement touches the engine. A slow statement, a long schema change and overload all make the
//! engine slow, and would make any other primary's just as slow. So this times only a sleep and a small sync of
//! its own, in the same way on the primary and on the replicas. It does so only while the log grows, so an idle
//! store is not woken for it.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use synod_client::Reporter;
use synod_types::Symptom;
use tokio::task::{JoinHandle, spawn_blocking};

use super::Supervisor;
use crate::Engine;

const SLEEPS_PER_PERIOD: u32 = 10;
const SYNCS_PER_PERIOD: u32 = 4;

/// A shorter wait could not matter, and is not worth a message.
const NEGLIGIBLE: Duration = Duration::from_millis(10);

/// Measures for a lease period whenever the store has advanced, until it is dropped.
pub(super) fn run<E: Engine>(
    reporter: Reporter,
    period: Duration,
    supervisor: &Supervisor<E>,
) -> impl Future<Output = ()> + use<E> {
    let (state, folder) = (supervisor.state.clone(), supervisor.config.store.dir.clone());
    let mut probes = Probes { reporter, period, folder, file: None, sync: None };
    async move {
        let mut seen = state.engine().position();
        while state.engine().wait_applied(seen.next()).await.is_ok() {
            seen = state.engine().position();
            let Ok(idle) = spawn_blocking(move || probes.measure()).await else { return };
            probes = idle;
        }
    }
}

struct Probes {
    reporter: Reporter,
    period: Duration,
    folder: PathBuf,
    /// A file without a name in the store's folder, so that a crash leaves nothing behind.
    file: Option<Arc<File>>,
    /// When the last sync began, and its task.
    sync: Option<(Instant, JoinHandle<()>)>,
}

impl Probes {
    /// Blocks for a lease period. It has a thread to itself, so that only the scheduler can make it late.
    fn measure(mut self) -> Self {
        self.file = self.file.or_else(|| tempfile::tempfile_in(&self.folder).ok().map(Arc::new));
        let nap = self.period / SLEEPS_PER_PERIOD;
        for _ in 0..SLEEPS_PER_PERIOD {
            self.probe_disk();
            let began = Instant::now();
            sleep(nap);
            report(&self.reporter, Symptom::Cpu, began.elapsed().saturating_sub(nap));
        }
        self
    }

    /// Reports the sync that is under way, which may never end, or else starts one if that is due.
    fn probe_disk(&mut self) {
        match &self.sync {
            Some((began, task)) if !task.is_finished() => {
                report(&self.reporter, Symptom::StoreDisk, began.elapsed());
            }
            Some((began, _)) if began.elapsed() < self.period / SYNCS_PER_PERIOD => {}
            _ => {
                let Some(file) = self.file.clone() else { return };
                let (reporter, began) = (self.reporter.clone(), Instant::now());
                let sync = move || {
                    // A disk that fails or is full is for the engine to find out about, and to act on.
                    let _ = file.write_all_at(&[1], 0).and_then(|()| file.sync_data());
                    report(&reporter, Symptom::StoreDisk, began.elapsed());
                };
                self.sync = Some((began, spawn_blocking(sync)));
            }
        }
    }
}

fn report(reporter: &Reporter, symptom: Symptom, waited: Duration) {
    if waited > NEGLIGIBLE {
        reporter.waited(symptom, waited);
    }
}
