//! Asking the log nodes how far the adoption of a PostgreSQL server has got.

use std::path::Path;

use anyhow::Result;
use synod_client::{Client, Error};
use synod_config::Config;
use synod_postgres::{Beginning, Entry, LogState, Point};
use synod_remote::{ANSWER_WITHIN, Remote};
use synod_types::Position;
use tokio::runtime::{Builder, Runtime};
use tokio::time::timeout;

pub struct LogWatch {
    runtime: Runtime,
    remote: Remote,
    founded_at: Position,
}

impl LogWatch {
    /// `file` is the operator's or a member's, and `config` any founder's.
    pub fn new(file: &Path, config: &Config) -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let remote = runtime.block_on(async { Remote::load(file) })?;
        Ok(Self { runtime, remote, founded_at: config.founding_tip().position })
    }

    /// Blocks.
    pub fn look(&self) -> LogState {
        self.runtime.block_on(async {
            let poll = self.remote.poll(ANSWER_WITHIN).await;
            let Ok((client, best)) = poll.best_log_node() else { return LogState::default() };
            let answers = || poll.members().filter_map(|(_, member)| member.log.as_ref().ok());
            let with_rows =
                answers().find(|it| it.store.as_ref().is_some_and(|it| it.applied >= self.founded_at));
            LogState {
                has_majority: 2 * answers().filter(|it| it.voter && it.awaited.is_none()).count()
                    > best.view.membership.voters().count(),
                taken_over: with_rows.map(|it| it.node.member),
                beginning: match best.chosen > self.founded_at {
                    true => timeout(ANSWER_WITHIN, self.beginning(client)).await.ok().flatten(),
                    false => None,
                },
            }
        })
    }

    async fn beginning(&self, client: &Client) -> Option<Beginning> {
        match async { client.subscribe(self.founded_at).await?.next().await }.await {
            Ok(batch) => {
                // The first primary has begun the next timeline.
                let first = Entry::decode(batch.txns().next()?.payload).ok()?;
                Some(Beginning::At(Point { timeline: first.timeline - 1, lsn: first.start }))
            }
            Err(Error::Trimmed { .. }) => Some(Beginning::Trimmed),
            Err(_) => None,
        }
    }
}
