//! `synod follow` and `synod cut-over`.

use std::path::PathBuf;

use anyhow::Result;

use super::check::Server;
use crate::engines::driver;
use crate::layout::Folder;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that `synod up` or `synod init` wrote with --adopt, and for MariaDB with --follow
    #[arg(long, value_name = "D")]
    dir: PathBuf,
    #[command(flatten)]
    server: Server,
}

#[derive(clap::Args)]
pub struct FollowArgs {
    #[command(flatten)]
    ends: Args,
    /// Leave out the transaction at which an earlier run has stopped. `synod cut-over` finds any difference that this makes
    // It gets the follower past what the cluster refuses. It is off because the rows then differ. Use it once you have
    // made that change by hand. See journal/adopting-a-running-mariadb.md.
    #[arg(long, value_name = "FILE:OFFSET")]
    skip: Vec<String>,
}

pub fn follow(FollowArgs { ends: Args { dir, server }, skip }: FollowArgs) -> Result<()> {
    let folder = Folder::open(dir)?;
    driver(folder.engine()?).follow(&folder, &server.into(), &skip)
}

pub fn cut_over(Args { dir, server }: Args) -> Result<()> {
    let folder = Folder::open(dir)?;
    driver(folder.engine()?).cut_over(&folder, &server.into())
}
