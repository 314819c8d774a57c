//! Founding a cluster with an existing MariaDB database.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use synod_config::{Config, EngineKind};
use synod_mariadb_server::Adopted;
use synod_types::Position;
use tempfile::TempDir;

use super::Folder;
use crate::system;

/// Rows that have been checked, and wait for the members' folders to be written.
pub(super) struct Adoption {
    rows: Adopted,
    _scratch: TempDir,
}

impl Folder {
    /// Copies and checks `backup`, for members that are configured like `template`.
    pub(super) fn adopt(&self, template: &Config, backup: &Path) -> Result<Adoption> {
        ensure!(template.engine == EngineKind::MariaDb, "--adopt needs --engine mariadb");
        // On the same disk as the members, so that the last of them needs no copy.
        let root = std::path::absolute(self.path())?;
        let scratch =
            std::fs::create_dir_all(&root).and_then(|()| TempDir::with_prefix_in("adopting-", &root));
        let scratch = scratch.with_context(|| format!("cannot write in {self}"))?;
        let rows =
            Adopted::from_backup(template, backup, &scratch.path().join("rows"), system::die_with_parent)?;
        if !rows.privileged.is_empty() {
            let accounts = rows.privileged.join(", ");
            eprintln!(
                "warning: these accounts could bypass the log, so keep them from applications: {accounts}"
            );
        }
        Ok(Adoption { rows, _scratch: scratch })
    }
}

impl Adoption {
    pub fn position(&self) -> Position {
        self.rows.position
    }

    /// Puts the rows in every member's store.
    pub fn finish(self, folder: &Folder) -> Result<()> {
        let founders: Vec<_> =
            folder.members().into_iter().map(|id| folder.member(id)).collect::<Result<_>>()?;
        Ok(self.rows.give_to(&founders)?)
    }
}
