//! MariaDB, whose server replaces the `synod` process and loads Synod as a library.

use std::collections::BTreeSet;
use std::os::unix::process::CommandExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use synod_config::Config;
use synod_mariadb_audit::{Client, Session, check_tables};
use synod_mariadb_record::Record;
use synod_mariadb_server::{self as server, Adopted, Founding, Launcher, Programs};
use synod_mysql_protocol::client::{self, Tls};
use synod_telemetry::logging;
use synod_types::{Batch, Epoch, Position, Tip, Txn};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::mysql::MySqlClient;
use super::{Describer, Description, Driver, Options, OutsideServer, RecordKind, SqlClient, Store};
use crate::layout::PidFile;
use crate::system;

/// Gives the server's time zone, unless it is UTC all year.
const OTHER_ZONE: &str = "SELECT IF(@@GLOBAL.time_zone = 'SYSTEM', @@system_time_zone, @@GLOBAL.time_zone) FROM \
    (SELECT UTC_TIMESTAMP() AS moment UNION SELECT UTC_TIMESTAMP() + INTERVAL 6 MONTH) AS seasons \
    WHERE CONVERT_TZ(moment, '+00:00', @@GLOBAL.time_zone) <> moment LIMIT 1";

pub struct MariaDbDriver;

#[async_trait(?Send)]
impl Driver for MariaDbDriver {
    fn title(&self) -> &'static str {
        "MariaDB"
    }

    fn requirements(&self) -> Option<&'static str> {
        Some("mariadb-server-core, mariadb-backup, and libsynod_wsrep.so beside `synod`")
    }

    fn check_programs(&self, config: &Config) -> Result<()> {
        Programs::find(config, &std::env::current_exe()?)?;
        Ok(())
    }

    fn has_binlog_server(&self) -> bool {
        true
    }

    /// Returns only on failure. The process keeps its ID, so the pid file and signals reach the server itself.
    fn serve(&self, store: &Store, claim: Option<PidFile>) -> Result<()> {
        let mut server = launch(store, |launcher| launcher.prepare())?;
        claim.iter().try_for_each(PidFile::keep_across_exec)?;
        logging::flush();
        Err(server.exec()).context("cannot run mariadbd")
    }

    fn client(&self) -> &'static dyn SqlClient {
        &MySqlClient
    }

    fn has_files_in(&self, dir: &Path) -> bool {
        server::is_data_directory(dir)
    }

    fn create(&self, store: &Store) -> Result<()> {
        launch(store, |launcher| launcher.prepare()).map(drop)
    }

    /// The server scrubs its own files.
    async fn replay(
        &self,
        store: &Store,
        voids: &BTreeSet<Position>,
        mut batches: mpsc::Receiver<Batch>,
    ) -> Result<Tip> {
        let (store, voids) = (store.clone(), voids.clone());
        let replay = move || {
            let batches = std::iter::from_fn(|| batches.blocking_recv());
            let reached = launch(&store, |launcher| launcher.replay(&voids, batches))?;
            Founding::begin(&store.rows(), store.config.founding_tip())?;
            Ok(reached)
        };
        spawn_blocking(replay).await?
    }

    fn check_origin(&self, store_folder: &Path) -> Result<()> {
        Ok(server::check_origin(store_folder)?)
    }

    fn salvage(&self, store: &Store, found_at: &mut dyn FnMut(Tip) -> Result<Tip>) -> Result<()> {
        let reached = launch(store, |launcher| launcher.replay(&BTreeSet::new(), std::iter::empty()))?;
        Ok(Founding::begin(&store.rows(), found_at(reached)?)?)
    }

    fn adopt(
        &self,
        config: &Config,
        backup: &Path,
        dir: &Path,
        found_at: &mut dyn FnMut(Epoch, Position) -> Result<Tip>,
    ) -> Result<()> {
        let adopted = Adopted::from_backup(config, backup, dir, system::die_with_parent)?;
        if !adopted.privileged.is_empty() {
            let accounts = adopted.privileged.join(", ");
            eprintln!(
                "warning: these accounts could bypass the log, so keep them from applications: {accounts}"
            );
        }
        Ok(Founding::begin(dir, found_at(adopted.epoch, adopted.position)?)?)
    }

    fn check(&self, server: &OutsideServer) -> Result<()> {
        let mut options = client::Options::new(&server.address, &server.user, &server.password);
        if let Some(ca) = &server.ca {
            let tls = std::fs::read(ca).and_then(|pem| Tls::trusting(&pem));
            options = options.tls(tls.with_context(|| format!("cannot use {}", ca.display()))?);
        }
        let mut client =
            Client::open(&options).with_context(|| format!("cannot log in to {}", server.address))?;
        let found = check_tables(&mut client)?;
        for finding in &found.findings {
            say!("{finding}");
        }
        for zone in client.query(OTHER_ZONE)?.into_iter().flatten().flatten() {
            eprintln!(
                "warning: the server's time zone is {}, and a member's is UTC. Unless `mariadb.options_file` sets `default_time_zone`, \
                 NOW() and every TIMESTAMP will read otherwise, and adoption refuses an index that was computed from one.",
                String::from_utf8_lossy(&zone)
            );
        }
        ensure!(found.findings.is_empty(), "the database cannot be adopted until these are mended");
        say!("All {} tables that {} can see can be replicated.", found.tables, server.user);
        Ok(())
    }

    fn read_options(&self, dir: &Path, config: &Config) -> Result<Option<Options>> {
        Ok(server::Options::read(dir)?.and_then(|found| options_for(config, &found)))
    }

    fn take_options(&self, dir: &Path, config: &Config) -> Result<Option<Options>> {
        Ok(server::Options::take(dir)?.and_then(|found| options_for(config, &found)))
    }

    fn has_tagged(&self, payload: &[u8]) -> bool {
        synod_mariadb_record::is_record(payload)
    }

    fn announces_schema_changes(&self) -> bool {
        true
    }

    fn kind_of(&self, payload: &[u8]) -> RecordKind {
        match Record::decode(payload) {
            Ok(Record::SchemaChange { .. }) => RecordKind::Announcement,
            Ok(Record::SchemaResult { is_void: true, .. }) => RecordKind::VoidResult,
            _ => RecordKind::Other,
        }
    }

    fn describer(&self) -> Box<dyn Describer> {
        Box::new(Self)
    }
}

/// Each record stands alone, so there is nothing to remember.
impl Describer for MariaDbDriver {
    fn describe(&mut self, txn: Txn<'_>) -> Result<Description> {
        Ok(Description::Json(synod_mariadb_record::to_json(txn)?))
    }
}

fn launch<T>(store: &Store, act: impl FnOnce(Launcher<'_>) -> Result<T, server::Error>) -> Result<T> {
    let (Store { config, config_file }, binary) = (store, &std::env::current_exe()?);
    Ok(act(Launcher { config, config_file, binary, tie: system::die_with_parent })?)
}

/// The options that were `found` beside some rows count only if the operator has named no others.
fn options_for(config: &Config, found: &server::Options) -> Option<Options> {
    config.mariadb.options_file.is_none().then(|| Options {
        file_name: server::Options::FILE,
        for_member: found.to_string(),
        for_replay: found.for_replay(config.store.memory),
        name_in: |config, file| config.mariadb.options_file = Some(file),
    })
}
