//! The row store, which runs inside the `synod` process.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use async_trait::async_trait;
use serde_json::Value as Json;
use synod_config::Config;
use synod_rowstore::{RowRuntime, RowStore};
use synod_runtime::{Engine, Moment};
use synod_telemetry::Metrics;
use synod_transactions::record::{Decoded, Decoder};
use synod_types::{Batch, Position, Tip, Txn};
use tokio::sync::mpsc;

use super::mysql::MySqlClient;
use super::{Describer, Description, Driver, Effect, SqlClient, Store};
use crate::layout::PidFile;
use crate::system;

pub struct RowStoreDriver;

#[async_trait(?Send)]
impl Driver for RowStoreDriver {
    fn title(&self) -> &'static str {
        "the row store"
    }

    fn serve(&self, Store { config, .. }: &Store, _claim: Option<PidFile>) -> Result<()> {
        system::run(config.store.thread_count(), async {
            let (terminated, metrics) = (system::termination()?, Metrics::new());
            let server = synod_sql_server::Server::bind(config)?;
            let runtime = RowRuntime::start(config, metrics.clone()).await?;
            let mut retired = Ok(());
            // Sessions stay open until the lease is handed over, so that every commit in flight is answered.
            let retire = async {
                terminated.await;
                retired = runtime.shut_down().await;
            };
            tokio::select! {
                () = server.serve(runtime.clone(), &metrics, retire) => Ok(retired?),
                failure = runtime.failed() => Err(failure.into()),
            }
        })
    }

    fn client(&self) -> &'static dyn SqlClient {
        &MySqlClient
    }

    fn create(&self, store: &Store) -> Result<()> {
        fs::create_dir_all(&store.config.store.dir)?;
        Ok(RowStore::open(&store.rows(), &store.config)?.close()?)
    }

    fn create_at_founding(&self, dir: &Path, template: &Config) -> Result<()> {
        Ok(RowStore::open(dir, template)?.close_for_founding(template.founding_tip())?)
    }

    async fn replay(
        &self,
        store: &Store,
        voids: &BTreeSet<Position>,
        batches: mpsc::Receiver<Batch>,
    ) -> Result<Tip> {
        let (config, rows) = (&store.config, open_scrubbed(store)?);
        Moment::Start.answer(config, || rows.snapshot_at(rows.position())).await;
        let reached = synod_runtime::replay(&rows, voids, batches).await?;
        Moment::End.answer(config, || rows.snapshot_at(rows.position())).await;
        let founding = config.founding_tip();
        ensure!(reached.position <= founding.position, "the backup lies beyond its position in the catalog");
        rows.close_for_founding(founding)?;
        Ok(reached)
    }

    fn salvage(&self, store: &Store, found_at: &mut dyn FnMut(Tip) -> Result<Tip>) -> Result<()> {
        let rows = open_scrubbed(store)?;
        let founding = found_at(rows.applied())?;
        Ok(rows.close_for_founding(founding)?)
    }

    fn effects(&self, schema: &Json, _: Option<&[u8]>) -> Vec<Effect> {
        let name = |name: &Json| name.as_str().unwrap_or_default().to_owned();
        match schema["op"].as_str() {
            Some("create database") => vec![Effect::Replaces(name(&schema["database"]) + ".")],
            Some("drop database") => vec![Effect::Drops(name(&schema["database"]) + ".")],
            Some("create table") => vec![Effect::Replaces(name(&schema["table"]))],
            _ => schema["tables"].as_array().into_iter().flatten().map(name).map(Effect::Drops).collect(),
        }
    }

    fn describer(&self) -> Box<dyn Describer> {
        Box::new(Decoder::default())
    }
}

/// A copy's checksums cannot show damage that the original had already, so every page is read first.
fn open_scrubbed(store: &Store) -> Result<RowStore> {
    // Subfolders hold no rows, only the links that a scrub has left.
    for (name, _) in synod_runtime::Listing::of(&store.rows())?.files.iter().filter(|it| !it.0.contains('/'))
    {
        RowStore::check_file(name, &store.rows().join(name))?;
    }
    RowStore::check_checkpoint(&store.rows())?;
    Ok(RowStore::open(&store.rows(), &store.config)?)
}

impl Describer for Decoder {
    fn describe(&mut self, txn: Txn<'_>) -> Result<Description> {
        Ok(match self.decode(txn)? {
            Decoded::Json(json) => Description::Json(json),
            Decoded::Needs(others) => Description::Needs(others),
        })
    }

    fn learn(&mut self, txn: Txn<'_>) -> Result<()> {
        Ok(Decoder::learn(self, txn)?)
    }
}
