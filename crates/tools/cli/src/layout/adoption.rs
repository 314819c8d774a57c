//! Founding a cluster with rows: those of an existing MariaDB database, or those that a restore has made.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use synod_config::{Config, EngineKind};
use synod_mariadb_server::{Adopted, Founding};
use synod_rowstore::RowStore;
use synod_runtime::Engine;
use synod_types::{Epoch, Position};

use super::{Folder, Scratch};
use crate::system;

/// An engine's folder that is at a new cluster's founding tip, and waits for the members' folders to be written.
pub struct FoundingRows {
    /// Where it lies.
    pub dir: PathBuf,
    /// The [`Folder::scratch`] that it lies in.
    pub scratch: Scratch,
}

impl Folder {
    /// Copies and checks `backup`, and has `template` found the cluster with it.
    pub(super) fn adopt(&self, template: &mut Config, backup: &Path) -> Result<FoundingRows> {
        ensure!(template.engine == EngineKind::MariaDb, "--adopt needs --engine mariadb");
        let scratch = self.scratch()?;
        let dir = scratch.path().join("rows");
        let adopted = Adopted::from_backup(template, backup, &dir, system::die_with_parent)?;
        if !adopted.privileged.is_empty() {
            let accounts = adopted.privileged.join(", ");
            eprintln!(
                "warning: these accounts could bypass the log, so keep them from applications: {accounts}"
            );
        }
        template.founded_at = Some(adopted.position);
        // The rows may hold another cluster's commits, whose IDs this one must call forgotten, and never aborted.
        template.founding_epoch = Some(adopted.epoch.restored_at(SystemTime::UNIX_EPOCH.elapsed()?));
        Founding::begin(&dir, template.founding_tip())?;
        Ok(FoundingRows { dir, scratch })
    }

    /// Has `template` found the cluster without rows, but beyond another cluster's `epoch` and `position`. It then
    /// calls that cluster's transactions forgotten, and never mistakes their IDs for its own.
    pub(super) fn empty_after(
        &self,
        template: &mut Config,
        epoch: Epoch,
        position: Position,
    ) -> Result<FoundingRows> {
        ensure!(template.engine == EngineKind::RowStore, "--after is only for --engine rowstore");
        let scratch = self.scratch()?;
        let dir = scratch.path().join("rows");
        (template.founded_at, template.founding_epoch) =
            (Some(position.next()), Some(epoch.inherited_after()));
        RowStore::open(&dir, template)?.close_for_founding(template.founding_tip())?;
        Ok(FoundingRows { dir, scratch })
    }

    /// Puts the rows in every member's store.
    pub(super) fn give_to_founders(&self, rows: FoundingRows) -> Result<()> {
        let founders: Vec<_> = self.members().into_iter().map(|id| self.member(id)).collect::<Result<_>>()?;
        synod_runtime::give_rows(&rows.dir, &founders).context("cannot give the members their rows")
    }
}
