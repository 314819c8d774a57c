//! The file which says that this member has been the primary since a forced recovery.
//!
//! A recovery that was broken off can be abandoned, by taking the member's generation file and its log away. The operator cannot
//! tell whether it has taken writes by then. This file lies beside those, and keeps the member from going back if it may have.

use std::path::PathBuf;

use anyhow::Result;
use synod_client::protocol::Call;
use synod_config::Config;
use synod_net::{Credentials, Listener, generation};
use synod_segments::RealFolder;
use synod_storage::stored_generation;
use synod_telemetry::Metrics;
use synod_types::Generation;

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

/// The generation in which the member has served, if it would go on in an earlier one.
pub fn abandoned(config: &Config, credentials: &Credentials) -> Result<Option<Generation>> {
    let Some(file) = file(credentials) else { return Ok(None) };
    let served = generation::read(&file)?;
    if served <= credentials.generation() {
        return Ok(None);
    }
    // Opening would make the folder, in the way of the one that is to be put back.
    let dir = &config.log.dir;
    let stored = if dir.exists() { stored_generation(&RealFolder::open(dir)?)? } else { None };
    Ok((stored < Some(served)).then_some(served))
}

/// Does nothing but tell each caller of the generation in which the member has `served`. If it merely seemed to be down, an
/// operator would be advised to vouch for the members that were given up.
pub async fn refuse(
    config: &Config,
    credentials: &Credentials,
    metrics: &Metrics,
    served: Generation,
) -> Result<()> {
    tracing::error!(
        "this member has been the primary since a forced recovery, and abandoning that would lose its commits. Power off the \
         members that were given up, stop this one, put its `log` and `store` back, and start it. Then copy its \
         `generation-*` to your own folder, and run `synod member force` again"
    );
    credentials.advance_to(served);
    let mut listener = Listener::<Call>::bind(credentials, &config.log.listen.to_string(), metrics).await?;
    loop {
        listener.accept().await;
    }
}
