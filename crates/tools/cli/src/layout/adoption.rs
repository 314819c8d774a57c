//! Founding a cluster with rows: those of an existing database, or those that a restore has made.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Context, Result, ensure};
use rand::distr::{Alphanumeric, SampleString};
use synod_config::Config;
use synod_types::{Epoch, MemberId, Position, Tip};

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

    /// Copies a founder's rows to `to`, if it has never run here. They lie beside its store, so that a later export that is
    /// copied over a running member changes none of its rows.
    pub fn export_founding_rows(&self, member: MemberId, to: &Folder) -> Result<()> {
        let (rows, copy) = (synod_runtime::engine_folder(&self.member(member)?), to.founding_rows(member));
        if !rows.is_dir() || self.has_log(member) || to.has_log(member) || copy.exists() {
            return Ok(());
        }
        let draft = copy.with_extension("draft");
        let _ = fs::remove_dir_all(&draft);
        synod_runtime::copy_tree(&rows, &draft)
            .and_then(|()| fs::set_permissions(&draft, Permissions::from_mode(0o700)))
            .and_then(|()| fs::rename(&draft, &copy))
            .with_context(|| format!("cannot write {}", copy.display()))
    }

    /// Moves such rows into the store of a member that is about to be created.
    pub fn take_founding_rows(&self, member: MemberId) -> Result<()> {
        let (config, rows) = (self.member(member)?, self.founding_rows(member));
        if !rows.exists() || self.has_log(member) || synod_runtime::engine_folder(&config).exists() {
            return Ok(());
        }
        synod_runtime::give_rows(&rows, &[config]).context("cannot give the member its rows")
    }

    fn founding_rows(&self, member: MemberId) -> PathBuf {
        self.member_folder(member).join("founding-rows")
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
