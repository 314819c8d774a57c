//! The one place where the commands meet a database engine.
//!
//! Each engine has a file here that implements [`Driver`], and a line in [`driver`]. No other module of the CLI names
//! an engine. The log, the backups and `remote` treat an engine's records and files as plain bytes.

mod mariadb;
mod mysql;
mod postgres;
mod postgres_log;
mod rowstore;
mod store;

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use async_trait::async_trait;
use serde_json::Value as Json;
use synod_config::{Config, EngineKind, Login};
use synod_types::{Batch, Epoch, Position, Tip, Txn};
use tokio::sync::mpsc;

pub use self::store::{Options, Store};
use crate::layout::{Folder, PidFile};

/// The driver of `engine`.
pub fn driver(engine: EngineKind) -> &'static dyn Driver {
    match engine {
        EngineKind::RowStore => &rowstore::RowStoreDriver,
        EngineKind::MariaDb => &mariadb::MariaDbDriver,
        EngineKind::Postgres => &postgres::PostgresDriver,
    }
}

/// The engine that wrote the record `payload`.
///
/// The record has to tell, because the log must be readable while every store is down, and the log nodes know no engine.
/// The row store has no tag, so it gets every record that no other engine claims, and reports those that are not its own.
pub fn of_record(payload: &[u8]) -> EngineKind {
    EngineKind::ALL.into_iter().find(|&it| driver(it).has_tagged(payload)).unwrap_or(EngineKind::RowStore)
}

/// The engine whose files are in `dir`. As with [`of_record`], that is the row store unless another claims them.
pub fn of_rows(dir: &Path) -> EngineKind {
    EngineKind::ALL.into_iter().find(|&it| driver(it).has_files_in(dir)).unwrap_or(EngineKind::RowStore)
}

/// What the record `payload` is, whichever engine wrote it.
pub fn kind_of(payload: &[u8]) -> RecordKind {
    driver(of_record(payload)).kind_of(payload)
}

/// All that the commands need from an engine. A method has a default if an engine can do without that feature.
#[async_trait(?Send)]
pub trait Driver: Sync {
    // Laying out a cluster, and running it.

    /// Its name in a sentence.
    fn title(&self) -> &'static str;

    /// What each member's machine needs beyond the `synod` binary.
    fn requirements(&self) -> Option<&'static str> {
        None
    }

    /// Fails if this machine lacks a program that a store with `config` needs.
    fn check_programs(&self, _config: &Config) -> Result<()> {
        Ok(())
    }

    /// Whether its clusters have a binlog server.
    fn has_binlog_server(&self) -> bool {
        false
    }

    /// Changes the configuration of a new cluster to suit it, before the operator's own settings are applied.
    fn adjust_defaults(&self, _template: &mut Config) {}

    /// Runs a member's store in the foreground. `claim` must be held for as long as the store runs.
    fn serve(&self, store: &Store, claim: Option<PidFile>) -> Result<()>;

    /// How to connect to it.
    fn client(&self) -> &'static dyn SqlClient;

    // Rows that belong to no cluster yet. Each method that ends at a founding tip leaves them ready to be given to founders.

    /// Whether `dir` holds files that only this engine makes.
    fn has_files_in(&self, _dir: &Path) -> bool {
        false
    }

    /// Set if its members must all start from copies of one database, which therefore is made as the cluster is laid out.
    fn founder(&self) -> Option<Founder> {
        None
    }

    /// Makes the rows that a store starts with in a new cluster.
    fn create(&self, store: &Store) -> Result<()>;

    /// Makes empty rows in `dir`, at the founding tip of `template`.
    fn create_at_founding(&self, _dir: &Path, _template: &Config) -> Result<()> {
        bail!("--after is only for --engine rowstore")
    }

    /// Checks every page of the rows, applies `batches` except for the records at `voids`, and ends at the store's founding tip.
    /// Returns the tip that the rows had reached before that.
    async fn replay(
        &self,
        store: &Store,
        voids: &BTreeSet<Position>,
        batches: mpsc::Receiver<Batch>,
    ) -> Result<Tip>;

    /// Whether a setting can make the server ignore the case of tables' names.
    fn may_fold_case(&self) -> bool {
        false
    }

    /// The statements that have not committed in the replayed rows in `dir`, but have had an effect on them.
    fn early_effects(&self, _dir: &Path, _config: &Config) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    /// Fails if the rows in another cluster's `store_folder` cannot be trusted to be whole.
    fn check_origin(&self, _store_folder: &Path) -> Result<()> {
        Ok(())
    }

    /// Recovers and checks a copy of a stopped store's rows. Tells `found_at` their tip, and ends at the founding tip that
    /// it returns.
    fn salvage(&self, store: &Store, found_at: &mut dyn FnMut(Tip) -> Result<Tip>) -> Result<()>;

    /// Copies and checks the `backup` of an ordinary server into `dir`. Tells `found_at` the last epoch and position that
    /// it holds, and ends at the founding tip that it returns. `follower` is the password for [`follow`](Self::follow), if that is to come.
    fn adopt(
        &self,
        _config: &Config,
        _backup: &Path,
        _dir: &Path,
        _follower: Option<&str>,
        _found_at: &mut dyn FnMut(Epoch, Position) -> Result<Tip>,
    ) -> Result<()> {
        bail!("--adopt needs --engine mariadb or postgres")
    }

    /// Prints what would keep the database of an ordinary server from being adopted, and fails if anything would.
    fn check(&self, _server: &OutsideServer) -> Result<()> {
        bail!("{} cannot adopt a database, so there is nothing to check", self.title())
    }

    /// Applies what `server` commits to the cluster that has adopted it, apart from what is `skipped`, until the cut-over.
    fn follow(&self, _cluster: &Folder, _server: &OutsideServer, _skipped: &[String]) -> Result<()> {
        bail!("only a MariaDB cluster needs this command")
    }

    /// Makes that cluster take the writes in place of `server`, if both have the same data.
    fn cut_over(&self, _cluster: &Folder, _server: &OutsideServer) -> Result<()> {
        bail!("only a MariaDB or PostgreSQL cluster needs this command")
    }

    /// The operator's options that lie in a store's folder or in a checkpoint, unless `config` names others.
    fn read_options(&self, _dir: &Path, _config: &Config) -> Result<Option<Options>> {
        Ok(None)
    }

    /// The same, and removes them from the checkpoint in `dir`.
    fn take_options(&self, _dir: &Path, _config: &Config) -> Result<Option<Options>> {
        Ok(None)
    }

    // Records of the log.

    /// Whether `payload` starts with a tag that only this engine writes.
    fn has_tagged(&self, _payload: &[u8]) -> bool {
        false
    }

    /// Whether a replay can sum the rows before its first transaction. Otherwise that takes a replay of its own.
    fn sums_before_replay(&self) -> bool {
        true
    }

    /// Whether it writes any [`RecordKind::Announcement`]. If so, a change that the log has chosen can still turn out void.
    fn announces_schema_changes(&self) -> bool {
        false
    }

    /// What one of its records is.
    fn kind_of(&self, _payload: &[u8]) -> RecordKind {
        RecordKind::Other
    }

    /// Whether its stores can pass over a record and apply those after it.
    fn can_void(&self) -> bool {
        true
    }

    /// What a `schema` change, as `synod tail` prints it, does to tables. The `next` record may say that it did nothing.
    fn effects(&self, _schema: &Json, _next: Option<&[u8]>) -> Vec<Effect> {
        Vec::new()
    }

    /// Something that turns its records into what `synod tail` prints.
    fn describer(&self) -> Box<dyn Describer>;
}

/// Makes a new database in `dir` unless one was restored or adopted there, and leaves it at the founding tip of `template`. It gets the administrator's `login`, and the
/// operator's own `user` with its password, if that is another.
pub type Founder = fn(dir: &Path, template: &Config, login: &Login, user: Option<(&str, &str)>) -> Result<()>;

/// The records that a command must treat specially.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecordKind {
    /// A schema change that was logged before it ran. Only the next record, its result, tells whether to run it.
    Announcement,
    /// The result that says that the schema change before it is void.
    VoidResult,
    /// Any other record, or one that cannot be read.
    Other,
}

/// What a schema change does to the table `database.name`. With an empty name, that stands for the database and all in it.
#[derive(Debug)]
pub enum Effect {
    /// It needs the table as it is defined, and rows that are written later would fit without the change.
    Uses(String),
    /// It makes a foreign key to these columns of the table, which are in lower case.
    Refers(String, Vec<String>),
    /// It changes the table's columns or partitions. The words, in lower case, include each column that it names for that.
    Alters(String, Vec<String>),
    /// It keeps the table's rows, and may divide them among other partitions.
    Divides(String),
    /// It removes all of the table's rows.
    Empties(String),
    /// It creates the table, or exchanges its rows for others.
    Replaces(String),
    /// It removes the table.
    Drops(String),
    /// It gives the first table the second name.
    Renames(String, String),
}

impl Effect {
    /// Names the tables as a server does that ignores their case.
    pub fn fold_case(&mut self) {
        use Effect::{Alters, Divides, Drops, Empties, Refers, Renames, Replaces, Uses};
        if let Renames(_, to) = self {
            *to = to.to_lowercase();
        }
        let (Uses(it)
        | Refers(it, _)
        | Alters(it, _)
        | Divides(it)
        | Empties(it)
        | Replaces(it)
        | Drops(it)
        | Renames(it, _)) = self;
        *it = it.to_lowercase();
    }
}

/// Turns consecutive transactions of one engine into JSON.
pub trait Describer {
    /// Describes the next transaction.
    fn describe(&mut self, txn: Txn<'_>) -> Result<Description>;

    /// Takes note of a transaction that a [`Description::Needs`] has asked for.
    fn learn(&mut self, _txn: Txn<'_>) -> Result<()> {
        Ok(())
    }
}

/// What a [`Describer`] makes of a transaction.
pub enum Description {
    /// The line to print.
    Json(Json),
    /// It can be described only once the describer has learned these others.
    Needs(RangeInclusive<Position>),
}

/// Connects by the protocol that an engine speaks.
#[async_trait(?Send)]
pub trait SqlClient: Sync {
    /// Tries once to reach a primary at `address`, and has it create the login's database if that is missing. With an
    /// `authority`, which is in PEM, it insists on TLS.
    async fn ensure_database(
        &self,
        address: &str,
        login: &Login,
        authority: Option<&[u8]>,
    ) -> Result<(), LoginFailure>;

    /// The statement that an operator runs to create `database`.
    fn create_database(&self, database: &str) -> String;

    /// The shell command that opens a session. `quoted_password` is as a shell must be given it. If it is empty, the
    /// client is to ask.
    fn command(&self, address: SocketAddr, user: &str, quoted_password: &str, database: &str) -> String;
}

/// Why [`SqlClient::ensure_database`] failed.
pub enum LoginFailure {
    /// Another attempt may succeed, as when there is no primary yet.
    Passing(anyhow::Error),
    /// No attempt will succeed, as when the password is wrong.
    Lasting(anyhow::Error),
}

/// A database server that is no member of a cluster, and how to log in to it.
pub struct OutsideServer {
    /// Its host and port.
    pub address: String,
    /// A user who may read every table.
    pub user: String,
    /// That user's password.
    pub password: String,
    /// The authority to trust, if TLS is wanted.
    pub ca: Option<PathBuf>,
}
