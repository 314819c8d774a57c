//! Finds whichever server takes writes, and runs set-up and checking statements there, through any
//! failover.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, ensure};
use synod_mysql_protocol::ServerError;
use synod_mysql_protocol::client::{Error, Options, Reply, Tls};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::connection::{Connection, code};
use crate::{Args, Protocol, Target, block_on};

const OWN_DATABASE: &str = "synod_load";

/// How long to look for a server at the start, and so how long a wrong address takes to be reported.
const FIRST_CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// How long making or checking the tables waits for a cluster that is in trouble.
const RETRY_TIMEOUT: Duration = Duration::from_secs(60);

const RETRY: Duration = Duration::from_millis(50);

/// Connections that make and check the tables.
const CLIENTS: usize = 8;

/// Gives a row if a superuser has logged in to an ordinary role's database. That role could put its own tables and operators
/// in the way, and have their functions run as the superuser.
const IS_GUEST: &str = "SET search_path = pg_catalog;
    SELECT 1 FROM pg_database JOIN pg_roles owner ON owner.oid = datdba, pg_roles guest
    WHERE datname = current_database() AND NOT owner.rolsuper AND guest.rolname = session_user AND guest.rolsuper";

const MAKE_OWN_SCHEMA: &str = "SET search_path = pg_catalog; DO $$BEGIN
    CREATE SCHEMA IF NOT EXISTS AUTHORIZATION SESSION_USER;
    IF NOT EXISTS (SELECT FROM pg_namespace WHERE nspname = session_user AND pg_get_userbyid(nspowner) = nspname) THEN
        RAISE 'the schema % belongs to another role: log in as an ordinary one, with --user', session_user;
    END IF; END$$";

/// The servers that might take writes.
#[derive(Clone)]
pub struct Servers {
    addresses: watch::Receiver<Vec<String>>,
    protocol: Protocol,
    /// The options for logging in, which are the same for every server apart from the address.
    login: Options,
    /// See [`Connection::open`].
    is_wary: bool,
    /// The index of the one that took writes at the start.
    pub first: usize,
    /// How long any one answer may take.
    pub timeout: Duration,
}

impl Servers {
    /// Makes sure that one of them takes writes, and that there is a database to work in.
    pub async fn find(args: &Args, target: &Target) -> anyhow::Result<Self> {
        let protocol = args.protocol();
        ensure!(
            protocol == Protocol::Mysql || args.tls_ca.is_none(),
            "--tls-ca works only with MySQL's protocol"
        );
        let trust = |path| std::fs::read(path).and_then(|pem| Tls::trusting(&pem));
        let tls = args.tls_ca.as_ref().map(trust).transpose().context("cannot use the file in --tls-ca")?;
        let login = Options { tls, ..Options::new("", &target.user, &target.password) };
        let mut servers = Self {
            addresses: target.addresses.clone(),
            protocol,
            login,
            is_wary: true,
            first: 0,
            timeout: args.timeout,
        };
        let (first, connection) = servers.primary(FIRST_CONNECT_TIMEOUT).await.with_context(|| {
            let addresses = target.addresses.borrow().join(" or ");
            let protocol = crate::args::spelled(protocol);
            format!("cannot write at {addresses}; is the cluster up, and are the login and `--protocol {protocol}` right?")
        })?;
        servers.first = first;

        if protocol == Protocol::Postgres {
            servers.login.database.clone_from(&target.database);
            servers.is_wary = !RetryingClient::new(&servers).query(IS_GUEST).await?.rows.is_empty();
            if servers.is_wary {
                RetryingClient::new(&servers).query(MAKE_OWN_SCHEMA).await?;
            }
            return Ok(servers);
        }
        let database = target.database.as_deref().unwrap_or(OWN_DATABASE);
        let create = format!("CREATE DATABASE IF NOT EXISTS `{}`", database.replace('`', "``"));
        RetryingClient { servers: &servers, connection: Some(connection) }.query(&create).await?;
        servers.login.database = Some(database.into());
        Ok(servers)
    }

    /// Waits until there is a server with this index, which may be never.
    pub async fn wait_for(&self, index: usize) {
        if self.addresses.clone().wait_for(|addresses| index < addresses.len()).await.is_err() {
            std::future::pending().await
        }
    }

    /// Connects to the server with this index, if it takes writes.
    pub async fn connect(&self, index: usize) -> Result<Connection, Error> {
        let options = Options { address: self.addresses.borrow()[index].clone(), ..self.login.clone() };
        within(self.timeout, async {
            let mut connection = Connection::open(self.protocol, &options, self.is_wary).await?;
            match connection.takes_writes().await? {
                true => Ok(connection),
                false => Err(ServerError::new(code::NOT_PRIMARY, "HY000", "this server is read-only").into()),
            }
        })
        .await
    }

    /// Finds a server that takes writes. All are tried at once, so that a frozen one delays nothing.
    async fn primary(&self, limit: Duration) -> anyhow::Result<(usize, Connection)> {
        let (deadline, mut attempts) = (Instant::now() + limit, JoinSet::new());
        let attempt = |index| {
            let servers = self.clone();
            async move {
                loop {
                    match servers.connect(index).await {
                        Err(error) if may_pass(&error) && Instant::now() < deadline => sleep(RETRY).await,
                        outcome => return outcome.map(|connection| (index, connection)),
                    }
                }
            }
        };
        let (mut tried, mut last_error) = (0, anyhow!("no address was given"));
        loop {
            tokio::select! {
                biased;
                () = self.wait_for(tried) => {
                    attempts.spawn(attempt(tried));
                    tried += 1;
                }
                outcome = attempts.join_next() => match outcome.transpose()? {
                    Some(Ok(found)) => return Ok(found),
                    Some(Err(error)) => last_error = error.into(),
                    None => return Err(last_error),
                },
            }
        }
    }

    /// Cuts `all` into pieces of `step`, and has several clients do `work` on them.
    pub fn in_parallel(
        &self,
        all: Range<u64>,
        step: u64,
        work: impl AsyncFn(&mut RetryingClient<'_>, Range<u64>) -> anyhow::Result<()> + Sync,
    ) -> anyhow::Result<()> {
        let next = AtomicU64::new(all.start);
        let take_pieces = async || {
            let mut client = RetryingClient::new(self);
            while let Some(start) = Some(next.fetch_add(step, Ordering::Relaxed)).filter(|&at| at < all.end) {
                work(&mut client, start..all.end.min(start + step)).await?;
            }
            Ok(())
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = (0..CLIENTS).map(|_| scope.spawn(|| block_on(take_pieces()))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a client panicked"))
        })
    }
}

/// Runs statements that are harmless to repeat, on whichever server takes writes.
pub struct RetryingClient<'a> {
    servers: &'a Servers,
    connection: Option<Connection>,
}

impl<'a> RetryingClient<'a> {
    pub fn new(servers: &'a Servers) -> Self {
        Self { servers, connection: None }
    }

    pub async fn query(&mut self, sql: &str) -> anyhow::Result<Reply> {
        let deadline = Instant::now() + RETRY_TIMEOUT;
        loop {
            let mut connection = match self.connection.take() {
                Some(connection) => connection,
                None => self.servers.primary(RETRY_TIMEOUT).await?.1,
            };
            match within(RETRY_TIMEOUT, connection.query(sql)).await {
                Ok(reply) => {
                    self.connection = Some(connection);
                    return Ok(reply);
                }
                Err(error) if may_pass(&error) && Instant::now() < deadline => sleep(RETRY).await,
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Runs an insert. A duplicate key counts as success, since it means that an attempt whose answer was
    /// lost got in.
    pub async fn insert(&mut self, sql: &str) -> anyhow::Result<()> {
        match self.query(sql).await {
            Err(error) if error.downcast_ref().and_then(Error::code) != Some(code::DUPLICATE_KEY) => {
                Err(error)
            }
            _ => Ok(()),
        }
    }
}

/// Runs `request`, and reports a broken connection if there is no answer within `limit`.
pub async fn within<T>(limit: Duration, request: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    timeout(limit, request).await.map_err(|_| Error::Io(std::io::ErrorKind::TimedOut.into()))?
}

fn may_pass(error: &Error) -> bool {
    use code::*;
    matches!(
        error.code(),
        None | Some(CHANGED_SINCE_READ | BUSY | OUTCOME_UNKNOWN | WAIT_RAN_OUT | DEADLOCK | NOT_PRIMARY)
    )
}
