//! The file which says that this member has been the primary since a forced recovery.
//!
//! A recovery that was broken off can be abandoned, by taking the member's generation file and its log away. The operator cannot
//! tell whether it has taken writes by then. This file lies beside those, and keeps the member from going back if it may have.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use synod_config::Config;
use synod_net::{Credentials, generation};

fn file(credentials: &Credentials) -> Option<PathBuf> {
    Some(credentials.generation_file()?.with_file_name(format!("served-{}", credentials.cluster())))
}

/// Comes before the store gets a lease. It writes once in each generation but the first.
pub fn note(credentials: &Credentials) {
    let current = credentials.generation();
    if let Some(file) = file(credentials).filter(|_| current.0 > 0)
        && let Err(error) = generation::record(&file, current)
    {
        tracing::warn!("{error}: the forced recovery takes writes from now on, so never abandon it");
    }
}

/// Fails if the member would begin a new log in a generation before one in which it has served.
pub fn check(config: &Config, credentials: &Credentials) -> Result<()> {
    let has_log = config.log.dir.read_dir().is_ok_and(|mut files| files.next().is_some());
    let Some(file) = file(credentials).filter(|_| !has_log) else { return Ok(()) };
    ensure!(
        generation::read(&file)? <= credentials.generation(),
        "this member has been the primary since a forced recovery, and abandoning that would lose its commits. Power off the \
         members that were given up, put its `log` and `store` back, and start it. Then copy its `generation-*` to your own \
         folder, and run `synod member force` again"
    );
    Ok(())
}
