//! Keeping a store within its disk.
//!
//! A store applies more of the log only while there is room to flush and compact it. Something
//! else can still take that room. The store then waits, and goes on from its last flush when there is more.

use std::os::unix::fs::MetadataExt;
use std::path::Path;

use synod_types::DiskSpace;
use tokio::time::sleep;

use super::Supervisor;
use crate::error::blocking;
use crate::{Engine, Error};

impl<E: Engine> Supervisor<E> {
    /// Measures the store's own disk.
    pub(super) fn measure_disk(&self) -> Option<DiskSpace> {
        let pending = self.state.engine().pending_bytes();
        let disk = self.files.folder().disk(self.config.store.disk_reserve);
        let disk = disk.map(|disk| DiskSpace { pending, ..disk });
        self.state.pressure.lock().disk = disk;
        disk
    }

    pub(super) fn shares_disk_with_log(&self) -> bool {
        let device = |dir: &Path| dir.metadata().ok().map(|metadata| metadata.dev());
        device(&self.config.log.dir) == device(&self.config.store.dir)
    }

    /// Waits until the disk can take what is pending, and more. Filling it would stop a log node that shares
    /// the disk.
    pub(super) async fn wait_for_room(&self, purpose: &str) {
        if !self.has_room() {
            tracing::warn!("the disk is nearly full: waiting for room before {purpose}");
            while !self.has_room() {
                sleep(self.config.lease).await;
            }
        }
    }

    /// Closes an engine that has found the disk full, and opens it again once there is room. What it had not
    /// flushed is still in the log, as after a crash.
    pub(super) async fn reopen_with_room(&self) -> Result<E, Error> {
        let failed = self.state.engine();
        let _ = blocking(move || failed.close()).await;
        loop {
            // A quota can refuse writes on a disk that seems to have room, so each try waits first.
            sleep(self.config.lease).await;
            self.wait_for_room("opening the rows again").await;
            if let Some(engine) = self.files.reopen().await? {
                return Ok(engine);
            }
        }
    }

    /// Closes an engine and opens it again. Either step can be the first to find the disk full.
    pub(super) async fn restart_with_room(&self) -> Result<E, Error> {
        let engine = self.state.engine();
        let _ = blocking(move || engine.close()).await;
        match self.files.reopen().await? {
            Some(engine) => Ok(engine),
            None => {
                tracing::warn!("the disk is full; serving nothing until it has room");
                self.reopen_with_room().await
            }
        }
    }

    pub(super) fn has_room(&self) -> bool {
        self.measure_disk().is_none_or(DiskSpace::allows_catching_up)
    }
}
