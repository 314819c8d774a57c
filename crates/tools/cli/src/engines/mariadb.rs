//! MariaDB, whose server replaces the `synod` process and loads Synod as a library.

mod effects;

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use synod_config::{Config, PasswordHash, Ports};
use synod_mariadb_audit::{Client, check_tables};
use synod_mariadb_follower::{self as follower, Ends};
use synod_mariadb_record::Record;
use synod_mariadb_server::{self as server, Adopted, Founding, Launcher, Programs, Unflushed, following};
use synod_mysql_protocol::client::{self, Tls};
use synod_telemetry::logging;
use synod_types::{Batch, ClusterId, Epoch, MemberId, Position, Tip, Txn};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::mysql::MySqlClient;
use super::{Describer, Description, Driver, Effect, Options, OutsideServer, RecordKind, SqlClient, Store};
use crate::layout::{Folder, PidFile};
use crate::system;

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
            launch(&store, |launcher| launcher.end_following())?;
            Founding::begin(&store.rows(), store.config.founding_tip())?;
            Ok(reached)
        };
        spawn_blocking(replay).await?
    }

    fn check_origin(&self, store_folder: &Path) -> Result<()> {
        Ok(server::check_origin(store_folder)?)
    }

    fn salvage(&self, store: &Store, found_at: &mut dyn FnMut(Tip) -> Result<Tip>) -> Result<()> {
        let unflushed = Unflushed::read(&store.rows())?;
        Unflushed::remove_through(&store.rows(), Position(u64::MAX))?;
        let mut reached = launch(store, |launcher| launcher.replay(&BTreeSet::new(), std::iter::empty()))?;
        let (voids, batches) = unflushed.after(reached);
        if !batches.is_empty() {
            reached = launch(store, |launcher| launcher.replay(&voids, batches.into_iter()))?;
        }
        Ok(Founding::begin(&store.rows(), found_at(reached)?)?)
    }

    fn adopt(
        &self,
        config: &Config,
        backup: &Path,
        dir: &Path,
        follower: Option<&str>,
        found_at: &mut dyn FnMut(Epoch, Position) -> Result<Tip>,
    ) -> Result<()> {
        let adopted = Adopted::from_backup(
            config,
            backup,
            dir,
            follower.map(PasswordHash::of),
            system::die_with_parent,
        )?;
        if !adopted.privileged.is_empty() {
            let accounts = adopted.privileged.join(", ");
            eprintln!(
                "warning: these accounts could bypass the log, so keep them from applications: {accounts}"
            );
        }
        Ok(Founding::begin(dir, found_at(adopted.epoch, adopted.position)?)?)
    }

    fn check(&self, server: &OutsideServer) -> Result<()> {
        let mut client = Client::open(&login_to(server)?)?;
        let found = check_tables(&mut client)?;
        for finding in &found.findings {
            say!("{finding}");
        }
        let member = Config::local(ClusterId(0), MemberId::new(1), 0, Ports(0));
        for change in server::changes_of_behaviour(&mut client, &member)? {
            eprintln!("warning: {change}");
        }
        ensure!(found.findings.is_empty(), "the database cannot be adopted until these are mended");
        say!("All {} tables that {} can see can be replicated.", found.tables, server.user);
        Ok(())
    }

    fn follow(&self, cluster: &Folder, server: &OutsideServer, skipped: &[String]) -> Result<()> {
        let skipped: Result<Vec<_>, String> = skipped.iter().map(|it| it.parse()).collect();
        follower::follow(&ends(cluster, server)?, &skipped.map_err(anyhow::Error::msg)?)?;
        say!("The cluster has been cut over.");
        Ok(())
    }

    fn cut_over(&self, cluster: &Folder, server: &OutsideServer) -> Result<()> {
        let (ends, password_file) = (ends(cluster, server)?, cluster.follower_password_file());
        let lock = fs::File::open(&password_file)?;
        lock.try_lock().context("another `synod cut-over` is running")?;
        follower::cut_over(&ends, cluster.admin()?.cluster, cluster.path())?;
        Ok(fs::remove_file(password_file)?)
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

    fn may_fold_case(&self) -> bool {
        true
    }

    fn effects(&self, schema: &serde_json::Value, next: Option<&[u8]>) -> Vec<Effect> {
        effects::of(schema, next)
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

fn login_to(OutsideServer { address, user, password, ca }: &OutsideServer) -> Result<client::Options> {
    let trust = |ca: &Path| {
        fs::read(ca)
            .and_then(|pem| Tls::trusting(&pem))
            .with_context(|| format!("cannot use {}", ca.display()))
    };
    Ok(client::Options {
        tls: ca.as_deref().map(trust).transpose()?,
        ..client::Options::new(address, user, password)
    })
}

/// How the follower logs in to `server`, and to the members of `cluster`.
fn ends(cluster: &Folder, server: &OutsideServer) -> Result<Ends> {
    let (admin, file) = (cluster.admin()?, cluster.follower_password_file());
    ensure!(file.exists(), follower::Error::NotFollowing);
    let password = fs::read_to_string(&file).with_context(|| format!("cannot read {}", file.display()))?;
    let members = admin.peers.into_iter().map(|peer| {
        let ca = admin.tls.as_ref().map(|tls| tls.ca.clone());
        login_to(&OutsideServer {
            address: peer.sql,
            user: following::ACCOUNT.into(),
            password: password.trim().into(),
            ca,
        })
    });
    Ok(Ends {
        old: login_to(server)?,
        members: members.collect::<Result<_>>()?,
        report: |line| say!("{line}"),
    })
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
