//! How a command is told which cluster to address.

use std::path::PathBuf;

use anyhow::Result;

use crate::layout::Folder;
use crate::remote::Remote;

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Target {
    /// The folder that `synod up` or `synod init` wrote
    #[arg(long, value_name = "D")]
    dir: Option<PathBuf>,
    /// An admin.toml; or, for commands that change nothing, a member's synod.toml
    #[arg(long, value_name = "F")]
    config: Option<PathBuf>,
}

impl Target {
    pub fn folder(&self) -> Result<Option<Folder>> {
        self.dir.as_ref().map(Folder::open).transpose()
    }

    /// The file that says where the members are.
    pub fn file(&self) -> Result<PathBuf> {
        let file = self.folder()?.map(|folder| folder.admin_file()).or(self.config.clone());
        Ok(file.expect("the parser requires one of the two"))
    }

    pub fn remote(&self) -> Result<Remote> {
        Remote::load(&self.file()?)
    }
}
