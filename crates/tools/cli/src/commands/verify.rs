//! `synod verify`.

use anyhow::{Result, ensure};

use super::Target;
use crate::remote::ANSWER_WITHIN;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    /// Leave out the stores that are down or recovering, instead of failing
    // It lets the other stores be compared while one is dead. It is off because a pass would then say nothing of that
    // store. Use it when you know why that is down. The gain was not measured. See journal/following-the-runbook.md.
    #[arg(long)]
    skip_unready: bool,
}

pub async fn run(args: Args) -> Result<()> {
    let remote = args.target.remote()?;
    let poll = remote.poll(ANSWER_WITHIN).await;
    poll.best_log_node()?;
    let mut stores = Vec::new();
    for (id, seen) in poll.stores() {
        let is_ready = seen.store.as_ref().is_ok_and(|store| store.role != synod_runtime::Role::Recovering);
        if is_ready || !args.skip_unready {
            stores.push((id, seen.addresses.store.clone()));
        } else {
            eprintln!("note: member {id} is left out, since its store is down or recovering");
        }
    }
    ensure!(!stores.is_empty(), "no store is ready: see `synod status`");
    let verdict = synod_runtime::verify(&remote.credentials, &stores).await?;
    say!("{verdict}");
    ensure!(
        verdict.is_same(),
        "the stores differ: see \"Stores that differ\" in docs/operating/incidents.md"
    );
    Ok(())
}
