//! Starting over where a command was killed while it laid out a cluster with rows.
//!
//! Such a layout begins with the file that becomes `admin.toml` in its last step. So while that file has its first name,
//! all else of the layout is of the same command, and nothing has run on it.

use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};
use synod_config::{AdminConfig, ConfigFile};
use synod_types::MemberId;

use super::Folder;

/// The lock on the file tells other commands that the layout is still being written.
pub(super) struct Unfinished {
    _lock: File,
}

impl Folder {
    /// Gives `None` if a store's folder is there already, which is not for a later command to remove.
    pub(super) fn begin_layout(&self) -> Result<Option<Unfinished>> {
        if self.in_members("store").any(|store| store.exists()) {
            return Ok(None);
        }
        let begin = || {
            let lock = File::create(self.unfinished_file())?;
            lock.try_lock()?;
            File::open(self.path())?.sync_all().map(|()| Some(Unfinished { _lock: lock }))
        };
        begin().with_context(|| format!("cannot write in {self}"))
    }

    pub(super) fn end_layout(&self, begun: Option<Unfinished>, admin: &AdminConfig) -> Result<()> {
        let Some(_begun) = begun else { return Ok(admin.save(self.admin_file())?) };
        admin.save(self.unfinished_file())?;
        fs::rename(self.unfinished_file(), self.admin_file())?;
        Ok(File::open(self.path())?.sync_all()?)
    }

    /// Removes a layout that was never finished, unless a member has been started from it all the same.
    pub fn remove_unfinished(&self) -> Result<()> {
        let Ok(lock) = File::open(self.unfinished_file()) else { return Ok(()) };
        if self.exists() || lock.try_lock().is_err() || self.in_members("log").any(|log| log.exists()) {
            return Ok(());
        }
        let of_members = ["synod.toml", "tls", "store"].into_iter().flat_map(|name| self.in_members(name));
        let others = [self.path().join("tls"), self.router_file(), self.binlog_file(), self.password_file()];
        for path in of_members.chain(others).chain([self.unfinished_file()]) {
            match if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) } {
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                removed => removed.with_context(|| format!("cannot remove {}", path.display()))?,
            }
        }
        Ok(())
    }

    fn unfinished_file(&self) -> PathBuf {
        self.path().join("admin.toml.unfinished")
    }

    fn in_members(&self, name: &str) -> impl Iterator<Item = PathBuf> {
        (1..=MemberId::MAX).map(move |id| self.member_folder(MemberId::new(id)).join(name))
    }
}
