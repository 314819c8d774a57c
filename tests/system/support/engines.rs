//! The engines that the general tests run on, and how each is asked for the same thing.
//!
//! ```ignore
//! for_each_engine!(a_member_comes_back);
//! async fn a_member_comes_back(engine: Engine) {
//!     let cluster = engine.cluster(3).start().await;
//! }
//! ```

use std::time::Duration;

use synod_mysql_protocol::client::Connection;

use super::{Cluster, Setup};

/// Makes a test `NAME::ENGINE` for each engine, from an `async fn NAME(engine: Engine)` beside it. PostgreSQL is included only with
/// `and_postgres`, because many tests rest on rows in the log or on MySQL's errors.
macro_rules! for_each_engine {
    ($test:ident) => {
        $crate::support::for_each_engine!($test: rowstore = ROW_STORE, mariadb = MARIADB);
    };
    ($test:ident, and_postgres) => {
        $crate::support::for_each_engine!($test: rowstore = ROW_STORE, mariadb = MARIADB, postgres = POSTGRES);
    };
    ($test:ident: $($name:ident = $engine:ident),+) => {
        mod $test {
            $(
                #[tokio::test]
                async fn $name() {
                    super::$test($crate::support::Engine::$engine).await;
                }
            )+
        }
    };
}
pub(crate) use for_each_engine;

/// What a general test must know of an engine. Each field follows the engine's documents.
#[derive(Clone, Copy)]
pub struct Engine {
    /// As `--engine` takes it.
    pub name: &'static str,
    /// Makes what a table's name is qualified with, unless it exists.
    pub create_database: fn(&str) -> String,
    /// Whether each position is a client's commit. Otherwise the server adds entries of its own between them.
    pub logs_only_commits: bool,
    /// Makes a session on a replica see every acknowledged commit.
    pub read_latest: &'static str,
    /// The least that a session can ask for, and still see every acknowledged commit.
    pub least_strong_read: &'static str,
    /// Lets a session on a replica read whatever its member has, unless it does so by default.
    pub read_local: Option<&'static str>,
    /// Asks that the session's waits for the log end after that long.
    pub limit_waits: fn(Duration) -> String,
    /// How long those waits last, if a session has no say.
    pub fixed_wait: Option<Duration>,
    /// Makes the next read see a position, or else fails after a wait.
    pub read_from: fn(u64, Duration) -> String,
    /// Whether `read_from` does the waiting itself, and does not leave that to the read.
    pub waits_in_read_from: bool,
    /// Whether each answer carries its position in the protocol.
    pub tracks_positions: bool,
    /// Whether a primary stores transactions before they are chosen, and so has to discard some.
    pub stores_unchosen: bool,
    /// Whether a member that is not fit to serve lets a client log in, and refuses its statements instead.
    pub admits_while_recovering: bool,
    /// Whether a store whose folder is a copy takes a peer's rows, even if the log could bring its own up to date.
    pub distrusts_copies: bool,
    /// Whether a deposed primary may close a session with requests unread.
    pub leaves_requests_unread: bool,
    /// Whether a deposed primary answers a commit with an error. Otherwise it only closes the connection.
    pub answers_when_deposed: bool,
}

impl Engine {
    /// Synod's own stand-in.
    pub const ROW_STORE: Self = Self {
        name: "rowstore",
        create_database: |name| format!("CREATE DATABASE IF NOT EXISTS {name}"),
        logs_only_commits: true,
        read_latest: "SET synod_read = 'latest'",
        least_strong_read: "SET synod_read = 'latest'",
        read_local: None,
        limit_waits: |wait| format!("SET synod_wait_ms = {}", wait.as_millis()),
        fixed_wait: None,
        read_from: |position, wait| {
            format!("SET synod_min_position = {position}; SET synod_wait_ms = {}", wait.as_millis())
        },
        waits_in_read_from: false,
        tracks_positions: true,
        stores_unchosen: true,
        admits_while_recovering: false,
        distrusts_copies: false,
        leaves_requests_unread: false,
        answers_when_deposed: true,
    };

    /// MariaDB, whose reads are strong by default.
    pub const MARIADB: Self = Self {
        name: "mariadb",
        create_database: |name| format!("CREATE DATABASE IF NOT EXISTS {name}"),
        logs_only_commits: true,
        read_latest: "DO 0",
        least_strong_read: "SET wsrep_sync_wait = 1",
        read_local: Some("SET wsrep_sync_wait = 0"),
        limit_waits: |_| "DO 0".into(),
        fixed_wait: Some(Duration::from_secs(5)),
        read_from: |position, wait| format!("SELECT synod_wait({position}, {})", wait.as_millis()),
        waits_in_read_from: true,
        tracks_positions: false,
        stores_unchosen: false,
        admits_while_recovering: true,
        distrusts_copies: true,
        leaves_requests_unread: true,
        answers_when_deposed: true,
    };

    /// PostgreSQL, through a [bridge](super::bridge). What the tests call a database is a schema there.
    pub const POSTGRES: Self = Self {
        name: "postgres",
        create_database: |name| {
            format!(
                "DO $$ BEGIN CREATE SCHEMA {name}; CREATE DOMAIN {name}.longtext AS text; \
                 EXCEPTION WHEN duplicate_schema THEN END $$"
            )
        },
        logs_only_commits: false,
        read_latest: super::bridge::LATEST,
        least_strong_read: super::bridge::LATEST,
        read_local: None,
        limit_waits: |_| "RESET lock_timeout".into(),
        admits_while_recovering: false,
        distrusts_copies: false,
        answers_when_deposed: false,
        ..Self::MARIADB
    };

    /// Begins the set-up of a cluster with that many members.
    pub fn cluster(self, members: u8) -> Setup {
        Cluster::of(members).options(&["--engine", self.name])
    }

    /// Sends `sql`, which must commit, and gives the position of that commit.
    pub async fn commit(self, session: &mut Connection, sql: &str) -> u64 {
        let reply = session.query(sql).await.unwrap();
        match self.tracks_positions {
            true => reply.position.expect("the answer has no position"),
            false => session.scalar("SELECT synod_last_commit()").await.unwrap().to_string().parse().unwrap(),
        }
    }
}

impl Cluster {
    /// What a member runs.
    pub fn engine(&self, member: u8) -> Engine {
        let name = self.config(member).engine.to_string();
        [Engine::ROW_STORE, Engine::MARIADB, Engine::POSTGRES]
            .into_iter()
            .find(|engine| engine.name == name)
            .unwrap()
    }

    /// A session on a replica that reads whatever that member has.
    pub async fn connect_for_local_reads(&self, member: u8) -> Connection {
        let mut session = self.connect(member).await;
        if let Some(sql) = self.engine(member).read_local {
            session.query(sql).await.unwrap();
        }
        session
    }

    /// Asserts that a member is not fit to serve, and so shows nothing of `table` to any kind of read.
    pub async fn assert_serves_nobody(&self, member: u8, table: &str) {
        let engine = self.engine(member);
        // PostgreSQL's server comes and goes some time after its store, and nothing answers meanwhile.
        let has_server_of_its_own = engine.name == Engine::POSTGRES.name;
        let log_in = async || match Connection::open(&self.options(member)).await {
            Err(silence) if has_server_of_its_own && silence.code().is_none() => None,
            answer => Some(answer),
        };
        let mut session = match super::eventually("an answer to a login", log_in).await {
            Ok(session) => session,
            Err(refusal) => return assert_eq!(refusal.code(), Some(1040), "{refusal}"),
        };
        assert!(engine.admits_while_recovering, "it serves too early");
        assert_eq!(session.scalar("SELECT synod_role()").await.unwrap().to_string(), "recovering");
        let select = format!("SELECT * FROM {table}");
        for sql in
            [select.clone()].into_iter().chain(engine.read_local.map(|local| format!("{local}; {select}")))
        {
            let refusal = session.query(sql).await.expect_err("it serves too early");
            assert_eq!(refusal.code(), Some(1040), "{refusal}");
        }
    }
}
