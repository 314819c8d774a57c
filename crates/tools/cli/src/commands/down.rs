//! `synod down`.

use std::path::PathBuf;

use anyhow::Result;

use crate::layout::Folder;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `synod up` was given
    #[arg(long, value_name = "D")]
    dir: PathBuf,
}

pub async fn run(args: Args) -> Result<()> {
    let folder = Folder::open(args.dir)?;
    match folder.stop(&folder.processes()).await? {
        0 => say!("Nothing was running in {folder}."),
        count => {
            say!("Stopped {count} processes. The data stays; `synod up --dir {folder}` starts them again.")
        }
    }
    Ok(())
}
