//! Talking to a cluster: commands, status, SQL, the log's own interface, and metrics.

use std::net::SocketAddr;
use std::time::Duration;

use synod::remote::Remote;
use synod_client::{Client, Credentials};
use synod_mysql_protocol::client::{Connection, Options, Reply};
use synod_types::{MemberId, Position};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::bridge::bridge_to;
use super::{
    Cluster, ClusterReport, DATABASE, Health, PASSWORD, Process, Run, USER, eventually, synod, wait_until,
};

/// A login or a simple statement that takes longer has met a frozen process, and is tried again.
const ATTEMPT: Duration = Duration::from_secs(5);

impl Cluster {
    /// Runs `synod` with the words of `line`, and `--dir` for this cluster.
    pub async fn synod(&self, line: &str) -> Run {
        synod(&format!("{line} --dir {}", self.folder)).await
    }

    /// What `synod status --json` says. It must exit with 1 exactly if that needs an operator at once, and members must agree.
    pub async fn status(&self) -> ClusterReport {
        let run = self.synod("status --json").await;
        let report: ClusterReport = serde_json::from_str(&run.stdout).unwrap();
        assert!(report.disputes.is_empty() && report.differences.is_empty(), "{}", run.stdout);
        match report.alarm() {
            Some(alarm) => drop(run.fails(1, alarm)),
            None => drop(run.ok()),
        }
        report
    }

    /// Waits until the status meets `condition`.
    pub async fn wait_for(&self, what: &str, condition: impl Fn(&ClusterReport) -> bool) -> ClusterReport {
        let remote = self.remote();
        eventually(what, async || Some(remote.report().await).filter(&condition)).await
    }

    /// Waits until there is a primary.
    pub async fn primary(&self) -> u8 {
        self.primary_other_than(0).await
    }

    /// Waits until a member other than `former` is primary.
    pub async fn primary_other_than(&self, former: u8) -> u8 {
        let is_new = |report: &ClusterReport| report.primary.is_some_and(|id| id.get() != former);
        self.wait_for("a primary", is_new).await.primary.unwrap().get()
    }

    /// Waits until every member votes, serves, and has applied all that is chosen by now.
    pub async fn wait_until_settled(&self) -> ClusterReport {
        let is_healthy = |report: &ClusterReport| report.health == Health::Healthy;
        let first = self.wait_for("every member to be healthy", is_healthy).await;
        let head: Option<Position> = first.members.iter().filter_map(|member| member.chosen).max();
        let has_applied = |report: &ClusterReport| {
            report.members.iter().all(|member| member.applied >= head || !member.kind.has_store())
        };
        self.wait_for("every member to catch up", |report| is_healthy(report) && has_applied(report)).await
    }

    /// Waits until every log node that runs has trimmed beyond `position`, from its files and from
    /// the recent entries that it keeps in memory.
    pub async fn wait_until_trimmed(&self, position: Position) {
        for member in self.members().into_iter().filter(|&member| self.pid(super::log(member)).is_some()) {
            let client = self.client(member);
            let is_trimmed = async || {
                let Ok(mut subscription) = client.subscribe(position).await else { return false };
                matches!(subscription.next().await, Err(synod_client::Error::Trimmed { .. }))
            };
            wait_until(&format!("member {member} to trim beyond {position}"), is_trimmed).await;
        }
    }

    /// The operator's way to the cluster.
    pub fn remote(&self) -> Remote {
        Remote::load(&self.folder.admin_file()).unwrap()
    }

    /// A member's own credentials.
    pub fn credentials(&self, member: u8) -> Credentials {
        Remote::load(&self.folder.member_file(MemberId::new(member))).unwrap().credentials
    }

    /// A client of a member's log node, as its own store would have: same certificate, same link.
    pub fn client(&self, member: u8) -> Client {
        Client::new(self.credentials(member), self.config(member).store.log)
    }

    /// A client of a member's log node, with the administrator's certificate.
    pub fn admin(&self, member: u8) -> Client {
        Client::new(self.remote().credentials, self.config(member).log.listen.to_string())
    }

    /// How to log in to one member.
    pub fn options(&self, member: u8) -> Options {
        self.options_for(self.ports.sql(MemberId::new(member)))
    }

    /// How to log in to the primary, through the router.
    pub fn router_options(&self) -> Options {
        self.options_for(self.ports.router())
    }

    fn options_for(&self, server: SocketAddr) -> Options {
        let address = if self.needs_bridge { bridge_to(server) } else { server };
        Options::new(address, USER, PASSWORD).database(DATABASE)
    }

    /// A session on one member, once it serves.
    pub async fn connect(&self, member: u8) -> Connection {
        connect(&self.options(member)).await
    }

    /// A session on the primary, through the router, once there is one.
    pub async fn connect_primary(&self) -> Connection {
        connect(&self.router_options()).await
    }

    /// Runs SQL on the primary, again and again through any failover. It must be harmless to repeat.
    pub async fn write(&self, sql: &str) -> Reply {
        // The database may not exist yet. Once it does, MariaDB does not choose it for a session that names none.
        let without_database = Options { database: None, ..self.router_options() };
        let open = async || match Connection::open(&self.router_options()).await {
            Err(error) if error.code() == Some(1049) => Connection::open(&without_database).await,
            opened => opened,
        };
        let attempt = async || timeout(ATTEMPT, open()).await.ok()?.ok();
        eventually(sql, async || match attempt().await?.query(sql).await {
            Err(error) if matches!(error.code(), None | Some(1040 | 1180 | 1205 | 1290)) => None,
            answer => Some(answer.unwrap_or_else(|error| panic!("{sql}: {error}"))),
        })
        .await
    }

    /// The status and the body of the answer to a GET on a process's metrics port.
    pub async fn get(&self, process: Process, path: &str) -> (u16, String) {
        let address = match process {
            Process::Log(member) => self.ports.log_metrics(member),
            Process::Store(member) => self.ports.store_metrics(member),
            Process::Router => self.ports.router_metrics(),
            Process::Binlog => self.ports.binlog_metrics(),
        };
        eventually(&format!("{process} to serve {path}"), async || http_get(address, path).await.ok()).await
    }

    /// The sum of a process's samples whose name, labels included, starts with `name`.
    pub async fn metric(&self, process: Process, name: &str) -> f64 {
        let (_, text) = self.get(process, "/metrics").await;
        let samples = text.lines().filter(|line| line.starts_with(name));
        let values = samples.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap());
        values.reduce(|a, b| a + b).unwrap_or_else(|| panic!("{process} has no metric {name}"))
    }

    /// Waits until a process has said something that contains `words`.
    pub async fn wait_for_output(&self, process: Process, words: &str) {
        wait_until(&format!("{process} to say `{words}`"), async || self.output(process).contains(words))
            .await;
    }
}

async fn connect(options: &Options) -> Connection {
    let attempt = async || {
        let mut connection = Connection::open(options).await.ok()?;
        let role = connection.scalar("SELECT synod_role()").await.ok()?.to_string();
        (role != "recovering").then_some(connection)
    };
    eventually(&format!("{} to serve", options.address), async || timeout(ATTEMPT, attempt()).await.ok()?)
        .await
}

/// The status and the body of the answer to a GET.
pub async fn http_get(address: SocketAddr, path: &str) -> std::io::Result<(u16, String)> {
    let mut stream = TcpStream::connect(address).await?;
    stream.write_all(format!("GET {path} HTTP/1.1\r\nHost: {address}\r\n\r\n").as_bytes()).await?;
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await?;
    let parse = || Some((reply.split(' ').nth(1)?.parse().ok()?, reply.split_once("\r\n\r\n")?.1.into()));
    parse().ok_or_else(|| std::io::Error::other(format!("not HTTP: {reply}")))
}
