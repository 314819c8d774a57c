//! Setting a cluster up, and doing harm to it.

use std::path::PathBuf;
use std::process::{Command, ExitStatus};

use rustix::process::Pid;
use synod::layout::{self, Folder};
use synod_cluster::Processes;
use synod_cluster::network::{Links, Proxy};
use synod_config::{Config, Ports};
use synod_types::MemberId;

use super::{
    BINARY, DATABASE, Engine, Home, Link, PASSWORD, Process, USER, eventually, log, store, wait_until,
};

/// Small enough for many clusters to share a small machine.
const MODEST: [&str; 3] = ["store.memory=64MiB", "store.threads=2", "log.segment_size=4MiB"];

/// A cluster to be.
#[must_use]
pub struct Setup {
    setup: synod_cluster::Setup,
    is_proxied: bool,
    may_differ: bool,
}

impl Setup {
    /// Passes more words to `synod up`.
    pub fn options(self, words: &[&str]) -> Self {
        Self { setup: self.setup.options(words), ..self }
    }

    /// Changes a key of every `synod.toml`, as in `log.segment_size=64KiB`.
    pub fn set(self, setting: &str) -> Self {
        self.options(&["--set", setting])
    }

    /// Keeps only a few MiB of log, however far a member lags.
    pub fn trimming(self) -> Self {
        self.set("log.segment_size=256KiB")
            .set("log.retention_minimum=1MiB")
            .set("log.retention_budget=4MiB")
            .set("store.flush_interval=200ms")
    }

    /// Leaves a difference that the test plants where it is.
    pub fn not_comparing(self) -> Self {
        self.set("store.compare_interval=0s")
    }

    /// Lets the members find a difference. In any other test that is a bug, which they must not mend in silence.
    pub fn expecting_differences(self) -> Self {
        Self { may_differ: true, ..self }
    }

    /// Does without certificates.
    pub fn no_tls(self) -> Self {
        self.options(&["--no-tls"])
    }

    /// Puts a proxy on every [`Link`].
    pub fn proxied(self) -> Self {
        Self { is_proxied: true, ..self }
    }

    /// Creates the cluster, and starts nothing.
    pub fn create(self) -> Cluster {
        let home = Home::new(1);
        let processes = self.setup.create(home.path(), synod_cluster::Ports(home.port())).unwrap();
        let links =
            if self.is_proxied { Links::insert(&processes.folder).unwrap() } else { Links::default() };
        let mut cluster = Cluster::new(home, processes, links, self.may_differ);
        cluster.needs_bridge = cluster.engine(1).name == Engine::POSTGRES.name;
        cluster
    }

    /// Starts only the log nodes, and returns once they listen.
    pub async fn start_logs(self) -> Cluster {
        let cluster = self.create();
        for member in cluster.members() {
            cluster.restart(log(member)).await;
        }
        cluster
    }

    /// Starts everything, and returns once every member serves and has the database.
    pub async fn start(self) -> Cluster {
        let cluster = self.create();
        cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
        cluster.write(&(cluster.engine(1).create_database)(DATABASE)).await;
        cluster.wait_until_settled().await;
        cluster
    }
}

/// Real processes in a folder that `synod up` laid out. Members go by their numbers.
pub struct Cluster {
    /// Its files.
    pub folder: Folder,
    /// Its addresses.
    pub ports: Ports,
    /// See [`Setup::expecting_differences`].
    pub may_differ: bool,
    /// Whether a MySQL client reaches it only through a bridge.
    pub(super) needs_bridge: bool,
    processes: Processes,
    links: Links,
    _home: Home,
}

impl Cluster {
    /// Begins the set-up of a cluster with that many members.
    pub fn of(members: u8) -> Setup {
        let setup =
            synod_cluster::Setup::new(BINARY, members).options(&["--user", USER, "--password", PASSWORD]);
        MODEST.into_iter().fold(Setup { setup, is_proxied: false, may_differ: false }, Setup::set)
    }

    /// The cluster that is, or will be, laid out in a folder within `home`, on its ports.
    pub fn laid_out_in(home: Home, folder: &str) -> Self {
        let processes = Processes::adopt(BINARY, home.path().join(folder));
        Self::new(home, processes, Links::default(), false)
    }

    fn new(home: Home, processes: Processes, links: Links, may_differ: bool) -> Self {
        let (folder, ports) = (Folder::new(&processes.folder.0), Ports(home.port()));
        Self { folder, ports, processes, links, may_differ, needs_bridge: false, _home: home }
    }

    /// Three members and a router, ready for writes.
    pub async fn start() -> Self {
        Self::of(3).start().await
    }

    /// The members that have a folder.
    pub fn members(&self) -> Vec<u8> {
        self.processes.folder.members()
    }

    /// The members other than `member`.
    pub fn others(&self, member: u8) -> Vec<u8> {
        self.members().into_iter().filter(|&other| other != member).collect()
    }

    /// A member's configuration, with absolute paths.
    pub fn config(&self, member: u8) -> Config {
        self.folder.member(MemberId::new(member)).unwrap()
    }

    /// Changes one member's file. Its processes notice when they next start.
    pub fn edit(&self, member: u8, change: impl FnOnce(&mut Config)) {
        layout::edit(&self.folder.member_file(MemberId::new(member)), change).unwrap();
    }

    /// The folder with a log node's or a store's data.
    pub fn data(&self, process: Process) -> PathBuf {
        match process {
            Process::Log(member) => self.config(member.get()).log.dir,
            Process::Store(member) => self.config(member.get()).store.dir,
            Process::Router | Process::Binlog => panic!("{process} has no data"),
        }
    }

    /// Everything that a process has said, over all its runs.
    pub fn output(&self, process: Process) -> String {
        self.processes.output(untyped(process))
    }

    /// The ID of a process, if it is running.
    pub fn pid(&self, process: Process) -> Option<Pid> {
        self.processes.pid(untyped(process)).and_then(Pid::from_raw)
    }

    /// Starts a process that is not running, and does not wait for it.
    pub fn spawn(&self, process: Process) {
        self.spawn_with(process, |_| {});
    }

    /// As [`spawn`](Self::spawn), after `prepare` has set, say, the environment or a resource limit.
    pub fn spawn_with(&self, process: Process, prepare: impl FnOnce(&mut Command)) {
        let mut command = self.processes.command(untyped(process)).unwrap();
        prepare(&mut command);
        self.spawn_command(process, command);
    }

    /// Starts a process that is not running, with a command of the caller's own.
    pub fn spawn_command(&self, process: Process, command: Command) {
        self.processes.spawn(untyped(process), command).unwrap();
    }

    /// Kills a process if it is running, starts it, and waits until it listens.
    pub async fn restart(&self, process: Process) {
        self.kill(process);
        self.spawn(process);
        let address = self.folder.address(process).unwrap();
        wait_until(&format!("{process} to listen"), async || {
            assert!(self.pid(process).is_some(), "{process} stopped at once");
            tokio::net::TcpStream::connect(address).await.is_ok()
        })
        .await;
    }

    /// Sends SIGKILL if the process is running, and returns once it is gone.
    pub fn kill(&self, process: Process) {
        self.processes.kill(untyped(process));
    }

    /// Sends SIGTERM, and waits for the exit.
    pub async fn stop(&self, process: Process) -> ExitStatus {
        self.signal(process, libc::SIGTERM);
        self.exit_status(process).await
    }

    /// Waits for the exit of a process that this test started.
    pub async fn exit_status(&self, process: Process) -> ExitStatus {
        eventually(&format!("{process} to exit"), async || self.processes.exit_status(untyped(process))).await
    }

    /// Sends SIGSTOP, and returns once every thread has stopped.
    pub fn freeze(&self, process: Process) {
        assert!(self.processes.freeze(untyped(process)), "{process} is not running");
    }

    /// Sends SIGCONT.
    pub fn wake(&self, process: Process) {
        self.signal(process, libc::SIGCONT);
    }

    /// Kills both of a member's processes.
    pub fn kill_member(&self, member: u8) {
        [log(member), store(member)].into_iter().for_each(|process| self.kill(process));
    }

    /// Restarts both of a member's processes.
    pub async fn restart_member(&self, member: u8) {
        self.kill_member(member);
        self.restart(log(member)).await;
        self.restart(store(member)).await;
    }

    /// Takes from a stopped member what a reboot would: its log node's receipt.
    pub fn clear_memory(&self, member: u8) {
        self.processes.folder.clear_memory(member);
    }

    /// Freezes both of a member's processes.
    pub fn freeze_member(&self, member: u8) {
        [log(member), store(member)].into_iter().for_each(|process| self.freeze(process));
    }

    /// Wakes both of a member's processes.
    pub fn wake_member(&self, member: u8) {
        [log(member), store(member)].into_iter().for_each(|process| self.wake(process));
    }

    /// The proxy on one link of a [`proxied`](Setup::proxied) cluster.
    pub fn link(&self, link: Link) -> &Proxy {
        self.links.get(link)
    }

    /// Cuts every link between two members.
    pub fn cut(&self, a: u8, b: u8) {
        self.links.cut(a, b);
    }

    /// Cuts a member off from the others. Clients, the router and commands still reach it.
    pub fn isolate(&self, member: u8) {
        self.others(member).into_iter().for_each(|other| self.cut(member, other));
    }

    /// Heals every link.
    pub fn heal(&self) {
        self.links.heal();
    }

    fn signal(&self, process: Process, signal: i32) {
        assert!(self.processes.signal(untyped(process), signal), "{process} is not running");
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let has_bug = |&process: &_| self.processes.output(process).contains("this is a bug in Synod");
        let has_difference = |&process: &_| self.processes.output(process).contains("members differ: ");
        let processes = self.processes.kill_all();
        let panicked = processes.iter().copied().find(has_bug);
        let finder = processes.iter().copied().find(has_difference).filter(|_| !self.may_differ);
        assert!(std::thread::panicking() || finder.is_none(), "{}", self.processes.output(finder.unwrap()));
        assert!(std::thread::panicking() || panicked.is_none(), "{:?} panicked", panicked.unwrap());
    }
}

/// The same process for `synod-cluster`, which knows none of Synod's types.
fn untyped(process: Process) -> synod_cluster::Process {
    match process {
        Process::Log(member) => synod_cluster::Process::Log(member.get()),
        Process::Store(member) => synod_cluster::Process::Store(member.get()),
        Process::Router => synod_cluster::Process::Router,
        Process::Binlog => synod_cluster::Process::Binlog,
    }
}
