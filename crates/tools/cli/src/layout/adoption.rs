//! Founding a cluster with rows: those of an existing database, or those that a restore has made.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use synod_config::Config;
use synod_types::{Epoch, Position, Tip};

use super::certificates::write_secret;
use super::{Folder, Scratch};
use crate::engines::driver;

/// An engine's folder that is at a new cluster's founding tip, and waits for the members' folders to be written.
pub struct FoundingRows {
    /// Where it lies.
    pub dir: PathBuf,
    /// The [`Folder::scratch`] that it lies in.
    pub scratch: Scratch,
}

impl Folder {
    /// Copies and checks `backup`, and has `template` found the cluster with it.
    pub(super) fn adopt(&self, template: &mut Config, backup: &Path, follow: bool) -> Result<FoundingRows> {
        ensure!(
            !follow || driver(template.engine).has_binlog_server(),
            "--follow is only for --engine mariadb"
        );
        let follower = follow.then(|| Alphanumeric.sample_string(&mut rand::rng(), 20));
        let scratch = self.scratch()?;
        let dir = scratch.path().join("rows");
        driver(template.engine).adopt(
            &template.clone(),
            backup,
            &dir,
            follower.as_deref(),
            &mut |epoch, position| found_after(template, epoch, position),
        )?;
        follower.iter().try_for_each(|password| write_secret(&self.follower_password_file(), password))?;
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
        let scratch = self.scratch()?;
        let dir = scratch.path().join("rows");
        (template.founded_at, template.founding_epoch) =
            (Some(position.next()), Some(epoch.inherited_after()));
        driver(template.engine).create_at_founding(&dir, template)?;
        Ok(FoundingRows { dir, scratch })
    }

    /// Has `template` found the cluster with a new database, if its engine cannot make one on each member.
    pub(super) fn first_rows(&self, template: &mut Config) -> Result<Option<FoundingRows>> {
        if driver(template.engine).founder().is_none() {
            return Ok(None);
        }
        let scratch = self.scratch()?;
        template.founded_at = Some(Position(1));
        Ok(Some(FoundingRows { dir: scratch.path().join("rows"), scratch }))
    }

    /// Puts the rows in every member's store.
    pub(super) fn give_to_founders(&self, rows: FoundingRows) -> Result<()> {
        let mut founders: Vec<_> =
            self.members().into_iter().map(|id| self.member(id)).collect::<Result<_>>()?;
        founders.retain(Config::has_store);
        synod_runtime::give_rows(&rows.dir, &founders).context("cannot give the members their rows")
    }
}

/// Has `template` found the cluster with rows that reach `position` in `epoch`, and returns its founding tip.
pub(super) fn found_after(template: &mut Config, epoch: Epoch, position: Position) -> Result<Tip> {
    template.founded_at = Some(position);
    // The rows may hold another cluster's commits, whose IDs this one must call forgotten, and never aborted.
    template.founding_epoch = Some(epoch.restored_at(SystemTime::UNIX_EPOCH.elapsed()?));
    Ok(template.founding_tip())
}
