//! Clusters of PostgreSQL, and sessions on them.

use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::path::PathBuf;
use std::sync::Arc;

use futures_util::StreamExt;
use parking_lot::Mutex;
use rustix::process::{Pid, PidfdFlags, Signal, kill_process, pidfd_open, pidfd_send_signal};
use synod_types::MemberId;
use tokio::net::TcpStream;
use tokio::task::JoinHandle;
use tokio_postgres::{AsyncMessage, Client, Config, NoTls, SimpleQueryMessage};

use crate::support::{Cluster, DATABASE, PASSWORD, Setup, USER, eventually, store, wait_until};

/// Lets a test freeze the primary's store for a moment without a failover, even on a busy machine.
pub const LONG_LEASE: &str = "lease=3s";

/// Leaves a transaction open that has written to `t` in more subtransactions than a checkpoint can list. A standby that starts
/// from that checkpoint admits no session until it has replayed a later list.
pub const MANY_SUBTRANSACTIONS: &str = "BEGIN; DO $$ BEGIN FOR id IN 1..100 LOOP
    BEGIN INSERT INTO t VALUES (-id); EXCEPTION WHEN unique_violation THEN END; END LOOP; END $$";

/// Three members, with few connections so that they start quickly.
pub fn setup() -> Setup {
    Cluster::of(3).options(&["--engine", "postgres"]).set("store.max_connections=60")
}

pub async fn start() -> Cluster {
    start_with(setup(), "").await
}

/// Starts a cluster whose servers read these lines of `postgresql.conf`, and returns once every member serves.
pub async fn start_with(setup: Setup, options: &str) -> Cluster {
    let cluster = create_with(setup, options);
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    Session::on_primary(&cluster).await;
    cluster.wait_until_settled().await;
    cluster
}

pub async fn wait_for_first_scrub(cluster: &Cluster) {
    wait_until("the primary's first scrub", async || {
        cluster.metric(store(cluster.primary().await), "synod_store_scrubs_total").await > 0.0
    })
    .await;
}

pub fn create_with(setup: Setup, options: &str) -> Cluster {
    let cluster = setup.create();
    let file = cluster.folder.path().join("options.conf");
    std::fs::write(&file, options).unwrap();
    for member in cluster.members() {
        cluster.edit(member, |config| config.postgres.options_file = Some(file.clone()));
    }
    cluster
}

pub fn sql_address(cluster: &Cluster, member: u8) -> SocketAddr {
    cluster.ports.sql(MemberId::new(member))
}

pub fn data_directory(cluster: &Cluster, member: u8) -> PathBuf {
    cluster.data(store(member)).join("engine/data")
}

pub fn postmaster(cluster: &Cluster, member: u8) -> String {
    let file = std::fs::read_to_string(data_directory(cluster, member).join("postmaster.pid")).unwrap();
    file.lines().next().unwrap().into()
}

/// Signals a member's postmaster, and none of its children.
pub fn signal_server(cluster: &Cluster, member: u8, signal: Signal) {
    kill_process(parse_pid(&postmaster(cluster, member)), signal).unwrap();
}

fn parse_pid(text: &str) -> Pid {
    Pid::from_raw(text.parse().unwrap()).unwrap()
}

/// An idle session waits in `epoll_wait`. The barrier and the server's own locks use a futex.
pub async fn wait_until_blocked(pid: &str) {
    wait_until("the session to wait", async || {
        std::fs::read_to_string(format!("/proc/{pid}/wchan")).unwrap().contains("futex")
    })
    .await;
}

/// A server's process that is stopped until this is dropped.
pub struct Frozen(OwnedFd);

impl Frozen {
    /// Gives `None` if the process has ended.
    pub fn new(pid: &str) -> Option<Self> {
        let process = pidfd_open(parse_pid(pid), PidfdFlags::empty()).ok()?;
        pidfd_send_signal(&process, Signal::STOP).ok().map(|()| Self(process))
    }
}

impl Drop for Frozen {
    fn drop(&mut self) {
        // Its store may have killed it.
        let _ = pidfd_send_signal(&self.0, Signal::CONT);
    }
}

/// How a request has failed.
#[derive(Debug, PartialEq, Eq)]
pub enum Failure {
    /// The server has sent an error, with this code and message.
    Error(String, String),
    /// The connection broke without a word.
    Silence,
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        error
            .as_db_error()
            .map_or(Self::Silence, |it| Self::Error(it.code().code().into(), it.message().into()))
    }
}

pub struct Session {
    pub client: Client,
    address: SocketAddr,
    /// The notices and notifications that have come, and any error between two requests.
    pub unasked: Arc<Mutex<Vec<String>>>,
}

impl Session {
    pub async fn open_as(address: SocketAddr, user: &str, password: &str) -> Result<Self, Failure> {
        Self::open_with(address, Config::new().user(user).password(password).dbname(DATABASE)).await
    }

    pub async fn open_with(address: SocketAddr, login: &Config) -> Result<Self, Failure> {
        let socket = TcpStream::connect(address).await.map_err(|_| Failure::Silence)?;
        socket.set_nodelay(true).unwrap();
        let (client, mut connection) = login.connect_raw(socket, NoTls).await?;
        let unasked = Arc::new(Mutex::new(Vec::new()));
        let heard = unasked.clone();
        tokio::spawn(async move {
            let mut messages = futures_util::stream::poll_fn(|context| connection.poll_message(context));
            while let Some(message) = messages.next().await {
                match message.map_err(Failure::from) {
                    Ok(AsyncMessage::Notice(notice)) => heard.lock().push(notice.message().into()),
                    Ok(other) => heard.lock().push(format!("{other:?}")),
                    Err(Failure::Error(_, message)) => return heard.lock().push(message),
                    Err(Failure::Silence) => return,
                }
            }
        });
        Ok(Self { client, address, unasked })
    }

    pub async fn open(address: SocketAddr) -> Result<Self, Failure> {
        Self::open_as(address, USER, PASSWORD).await
    }

    /// On one member, once it serves.
    pub async fn on(cluster: &Cluster, member: u8) -> Self {
        eventually("a session", async || Self::open(sql_address(cluster, member)).await.ok()).await
    }

    /// Through the router, once there is a primary.
    pub async fn on_primary(cluster: &Cluster) -> Self {
        eventually("a session on the primary", async || Self::open(cluster.ports.router()).await.ok()).await
    }

    /// As a superuser.
    pub async fn of_admin(cluster: &Cluster, address: SocketAddr) -> Self {
        let login = cluster.folder.admin().unwrap().login.unwrap();
        eventually("a superuser's session", async || {
            Self::open_as(address, &login.user, &login.password).await.ok()
        })
        .await
    }

    /// Gives the rows of all statements, each with its values joined by `|`.
    pub async fn try_run(&self, sql: &str) -> Result<Vec<String>, Failure> {
        let rows = self.client.simple_query(sql).await?.into_iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => {
                Some(Vec::from_iter((0..row.len()).map(|at| row.get(at).unwrap_or("NULL"))).join("|"))
            }
            _ => None,
        });
        Ok(rows.collect())
    }

    /// Gives the last row, if there is any.
    pub async fn run(&self, sql: &str) -> String {
        self.try_run(sql)
            .await
            .unwrap_or_else(|failure| panic!("`{sql}`: {failure:?}"))
            .pop()
            .unwrap_or_default()
    }

    /// Gives the code of the error that `sql` must end in.
    pub async fn error_of(&self, sql: &str) -> String {
        match self.try_run(sql).await {
            Err(Failure::Error(code, _)) => code,
            other => panic!("`{sql}`: {other:?}"),
        }
    }

    pub async fn status_of(&self, id: &str) -> String {
        self.run(&format!("SELECT synod_txn_status('{id}')")).await
    }

    /// Sends the primary one statement that writes WAL. Freezes the session's process, and `others`, while that write waits for
    /// the log. The log then goes on.
    pub async fn freeze_at_barrier(
        self,
        cluster: &Cluster,
        sql: &'static str,
        others: &[&str],
    ) -> (Vec<Frozen>, JoinHandle<bool>) {
        let (primary, pid) = (cluster.primary().await, self.run("SELECT pg_backend_pid()").await);
        cluster.freeze(store(primary));
        let has_succeeded = tokio::spawn(async move { self.try_run(sql).await.is_ok() });
        wait_until_blocked(&pid).await;
        let frozen = others.iter().chain([&&*pid]).map(|pid| Frozen::new(pid).unwrap()).collect();
        cluster.wake(store(primary));
        (frozen, has_succeeded)
    }

    /// Asks for its statement to be cancelled, by the way that the session has come.
    pub async fn cancel(&self) {
        let socket = TcpStream::connect(self.address).await.unwrap();
        self.client.cancel_token().cancel_query_raw(socket, NoTls).await.unwrap();
    }
}

/// Runs a query on every member, once that has all commits so far, and gives the rows on which they must agree.
pub async fn read_everywhere(cluster: &Cluster, sql: &str) -> Vec<String> {
    cluster.wait_until_settled().await;
    let position = Session::on_primary(cluster).await.run("SELECT synod_position()").await;
    let mut answers = Vec::new();
    for member in cluster.members() {
        let session = Session::on(cluster, member).await;
        session.run(&format!("SELECT synod_wait({position}, 60000)")).await;
        answers.push(session.try_run(sql).await.unwrap());
    }
    assert!(answers.iter().all(|rows| *rows == answers[0]), "members differ on `{sql}`: {answers:?}");
    answers.remove(0)
}
