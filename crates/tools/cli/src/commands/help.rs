//! `synod completions` and `synod manual`. Both are made from the definitions that `--help` shows.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::CommandFactory;
use clap_complete::Shell;

use super::Cli;

#[derive(clap::Args)]
pub struct CompletionsArgs {
    /// The shell to complete commands in
    shell: Shell,
}

#[derive(clap::Args)]
pub struct ManualArgs {
    /// The folder to write them in
    #[arg(long, value_name = "FOLDER")]
    to: PathBuf,
}

pub fn completions(CompletionsArgs { shell }: CompletionsArgs) -> Result<()> {
    // The generator panics if it cannot write, so it is not given a pipe.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "synod", &mut script);
    say!("{}", String::from_utf8(script)?.trim_end());
    Ok(())
}

pub fn manual(ManualArgs { to }: ManualArgs) -> Result<()> {
    std::fs::create_dir_all(&to)
        .and_then(|()| clap_mangen::generate_to(Cli::command(), &to))
        .with_context(|| format!("cannot write in {}", to.display()))
}
