//! PostgreSQL, which runs as a child of the store process.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use async_trait::async_trait;
use serde_json::json;
use synod_config::{Config, Login, host_of};
use synod_postgres::{Ending, Entry, Origin, Programs, Role};
use synod_types::{Batch, Epoch, Position, Tip, Txn};
use tempfile::NamedTempFile;
use tokio::process::Command;
use tokio::sync::mpsc;

use super::postgres_log::LogWatch;
use super::{Describer, Description, Driver, Founder, LoginFailure, OutsideServer, SqlClient, Store};
use crate::layout::{Folder, PidFile};
use crate::system;

/// They serve the store's port and the sessions' calls. The WAL has threads of its own.
const WORKERS: usize = 2;
/// The server sets memory aside for each connection that it allows, and a standby goes through all of them as it replays.
const MAX_CONNECTIONS: usize = 1100;

pub struct PostgresDriver;

#[async_trait(?Send)]
impl Driver for PostgresDriver {
    fn title(&self) -> &'static str {
        "PostgreSQL"
    }

    fn requirements(&self) -> Option<&'static str> {
        Some(
            "the same major version of PostgreSQL as this one, and libsynod_postgres_library.so beside the binary",
        )
    }

    fn check_programs(&self, config: &Config) -> Result<()> {
        Ok(Programs::find(config, None).map(drop)?)
    }

    fn adjust_defaults(&self, template: &mut Config) {
        template.store.max_connections = MAX_CONNECTIONS;
        template.users.clear();
    }

    fn serve(&self, store @ Store { config, .. }: &Store, _claim: Option<PidFile>) -> Result<()> {
        if let Some(origin) = Origin::of(&store.rows())? {
            let log = LogWatch::new(&store.config_file, config)?;
            synod_postgres::follow_origin(&origin, &store.rows(), config, &|| log.look().beginning)?;
        }
        system::run(WORKERS, async { Ok(synod_postgres::serve(config, system::termination()?).await?) })
    }

    fn client(&self) -> &'static dyn SqlClient {
        &Psql
    }

    fn has_files_in(&self, dir: &Path) -> bool {
        synod_postgres::holds_rows(dir)
    }

    fn founder(&self) -> Option<Founder> {
        Some(|dir, template, login, user| {
            let own = user.map(|(name, password)| Role { name, password, is_superuser: false });
            let administrator = Role { name: &login.user, password: &login.password, is_superuser: true };
            let roles = Vec::from_iter(own.into_iter().chain([administrator]));
            Ok(synod_postgres::found(dir, template, &roles, template.founding_tip())?)
        })
    }

    fn create(&self, _: &Store) -> Result<()> {
        bail!("PostgreSQL's log fits only the database that it was founded with, so a restore needs a backup")
    }

    fn sums_before_replay(&self) -> bool {
        false
    }

    async fn replay(
        &self,
        store: &Store,
        voids: &BTreeSet<Position>,
        batches: mpsc::Receiver<Batch>,
    ) -> Result<Tip> {
        Ok(synod_postgres::replay(store.rows(), store.config.clone(), voids.clone(), batches).await?)
    }

    fn early_effects(&self, dir: &Path, config: &Config) -> Result<Vec<String>> {
        Ok(synod_postgres::unfinished_drops(dir, config)?)
    }

    fn check_origin(&self, store_folder: &Path) -> Result<()> {
        synod_postgres::refuse_copy(&store_folder.join("engine"))
            .with_context(|| format!("cannot adopt {}", store_folder.display()))
    }

    fn salvage(&self, store: &Store, found_at: &mut dyn FnMut(Tip) -> Result<Tip>) -> Result<()> {
        found_at(on_own_thread(|| synod_postgres::settle(&store.rows(), &store.config))?).map(drop)
    }

    fn adopt(
        &self,
        config: &Config,
        origin: &Path,
        dir: &Path,
        _follower: Option<&str>,
        found_at: &mut dyn FnMut(Epoch, Position) -> Result<Tip>,
    ) -> Result<()> {
        let url = origin.to_string_lossy().into_owned();
        let login = url.strip_prefix("postgresql://").map(|rest| rest.split_once('@').unwrap_or_default().0);
        ensure!(
            login.is_some_and(|login| !login.contains(':')) && !url.contains("password="),
            "--adopt takes a running primary as postgresql://USER@HOST:PORT/postgres, with the password in PGPASSWORD"
        );
        let origin = Origin { url, password: std::env::var("PGPASSWORD").unwrap_or_default() };
        let tip = found_at(Epoch(1), Position(1))?;
        eprintln!(
            "note: that server will keep WAL in a slot named synod_N for each store; drop those if you give up"
        );
        Ok(on_own_thread(|| origin.copy(dir, config, tip))?)
    }

    fn cut_over(&self, cluster: &Folder, server: &OutsideServer) -> Result<()> {
        let mut configs = cluster.members().into_iter().filter_map(|member| cluster.member(member).ok());
        let config =
            configs.find(|it| !it.founders.is_empty()).context("that folder has no founder's files")?;
        let encode = |text: &str| String::from_iter(text.bytes().map(|byte| format!("%{byte:02X}")));
        let database = config.database.as_deref().unwrap_or("postgres");
        let mut url =
            format!("postgresql://{}@{}/{}", encode(&server.user), server.address, encode(database));
        if let Some(ca) = &server.ca {
            url += &format!(
                "?sslmode=verify-full&sslrootcert={}",
                encode(&std::path::absolute(ca)?.to_string_lossy())
            );
        }
        let password = match server.password.as_str() {
            "" => std::env::var("PGPASSWORD").unwrap_or_default(),
            given => given.into(),
        };
        let log = LogWatch::new(&cluster.admin_file(), &config)?;
        synod_postgres::cut_over(&Origin { url, password }, &config, &|| log.look(), &|news| say!("{news}"))?;
        say!("The cluster has taken over, with all that the old server has committed.");
        Ok(())
    }

    fn has_tagged(&self, payload: &[u8]) -> bool {
        Entry::is_tagged(payload)
    }

    /// A record is a piece of WAL, and all later WAL rests on it.
    fn can_void(&self) -> bool {
        false
    }

    fn describer(&self) -> Box<dyn Describer> {
        Box::new(WalDescriber)
    }
}

/// The engine's sessions block, which they may not do on a thread that runs a command's futures.
fn on_own_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(work).join()).expect("it does not panic")
}

/// Physical WAL names no rows, so this says only where it lies. `pg_waldump` can show the rest from a member's `pg_wal`.
struct WalDescriber;

impl Describer for WalDescriber {
    fn describe(&mut self, txn: Txn<'_>) -> Result<Description> {
        let entry = Entry::decode(txn.payload)?;
        let (start, end) = (entry.start.to_string(), entry.end().to_string());
        Ok(Description::Json(json!({
            "position": txn.position.0,
            "id": txn.id.to_string(),
            "time": txn.time.to_string(),
            "wal": { "timeline": entry.timeline, "start": start, "end": end, "is_part": entry.ending == Ending::Part },
        })))
    }
}

struct Psql;

#[async_trait(?Send)]
impl SqlClient for Psql {
    /// The database was made with the cluster, so this only waits for a primary.
    async fn ensure_database(
        &self,
        address: &str,
        login: &Login,
        authority: Option<&[u8]>,
    ) -> Result<(), LoginFailure> {
        let mut psql = Command::new("psql");
        let port = address.rsplit(':').next().unwrap_or_default();
        psql.args([
            "--no-psqlrc",
            "--no-password",
            "--host",
            host_of(address),
            "--port",
            port,
            "--username",
            &login.user,
        ]);
        // Only a primary hands out IDs, and its answers wait for a majority.
        psql.args(["--dbname", "postgres", "--command", "SELECT pg_catalog.synod_txn_id()"]);
        psql.env("PGOPTIONS", synod_postgres::session_options())
            .env("PGAPPNAME", synod_postgres::APPLICATION);
        psql.env("PGPASSWORD", &login.password).env("LC_ALL", "C").kill_on_drop(true);
        let trusted = authority.map(as_file).transpose().map_err(LoginFailure::Lasting)?;
        if let Some(file) = &trusted {
            psql.env("PGSSLMODE", "verify-ca").env("PGSSLROOTCERT", file.path());
        }
        let output = psql.output().await.context("cannot run psql: install Debian's postgresql-client");
        let output = output.map_err(LoginFailure::Lasting)?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        match output.status.success() {
            true => Ok(()),
            false if complaint.contains("authentication failed") => {
                Err(LoginFailure::Lasting(anyhow!("{}", complaint.trim())))
            }
            false => Err(LoginFailure::Passing(anyhow!("{}", complaint.trim()))),
        }
    }

    fn create_database(&self, database: &str) -> String {
        format!("CREATE DATABASE \"{database}\"")
    }

    fn command(&self, address: SocketAddr, user: &str, quoted_password: &str, database: &str) -> String {
        let password =
            if quoted_password.is_empty() { String::new() } else { format!("PGPASSWORD={quoted_password} ") };
        format!("{password}psql -h {} -p {} -U {user} {database}", address.ip(), address.port())
    }
}

fn as_file(content: &[u8]) -> Result<NamedTempFile> {
    let mut file = NamedTempFile::new()?;
    file.write_all(content)?;
    Ok(file)
}
