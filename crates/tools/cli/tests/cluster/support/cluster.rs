//! Setting a cluster up, and doing harm to it.

use std::collections::{BTreeMap, HashMap};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::time::Duration;

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use synod::layout::{self, Folder, Plan};
use synod_config::{Config, Ports};
use synod_types::MemberId;
use tempfile::TempDir;

use super::{
    BINARY, DATABASE, PASSWORD, PortBlock, Process, Proxy, USER, eventually, log, store, wait_until,
};

/// Small enough for many clusters to share a small machine.
const MODEST: [&str; 3] = ["store.memory=64MiB", "store.threads=2", "log.segment_size=4MiB"];

/// A connection that one process dials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Link {
    /// From the first member to the second's log node.
    Log(u8, u8),
    /// From the first member to the second's store, for checkpoints.
    Store(u8, u8),
    /// From a member's store to its own log node.
    Own(u8),
}

/// A cluster to be.
#[must_use]
pub struct Setup {
    plan: Plan,
    is_proxied: bool,
}

impl Setup {
    /// Changes a key of every `synod.toml`, as in `log.segment_size=64KiB`.
    pub fn set(mut self, setting: &str) -> Self {
        self.plan.settings.push(setting.parse().unwrap());
        self
    }

    /// Keeps only a few MiB of log, however far a member lags.
    pub fn trimming(self) -> Self {
        self.set("log.segment_size=256KiB")
            .set("log.retention_minimum=1MiB")
            .set("log.retention_budget=4MiB")
            .set("store.flush_interval=200ms")
    }

    /// Does without certificates.
    pub fn no_tls(mut self) -> Self {
        self.plan.tls = false;
        self
    }

    /// Puts a proxy on every [`Link`].
    pub fn proxied(self) -> Self {
        Self { is_proxied: true, ..self }
    }

    /// Creates the cluster, and starts nothing.
    pub fn create(self) -> Cluster {
        let (block, mut home) = (PortBlock::claim(1), TempDir::with_prefix("synod-test-").unwrap());
        home.disable_cleanup(std::env::var_os("SYNOD_TEST_KEEP").is_some());
        let folder = Folder::new(home.path());
        folder.lay_out(&Plan { ports: block.ports, ..self.plan }).unwrap();
        folder.members().into_iter().for_each(|member| folder.found(Path::new(BINARY), member).unwrap());
        let links = if self.is_proxied { insert_proxies(&folder) } else { BTreeMap::new() };
        Cluster { folder, ports: block.ports, children: Mutex::default(), links, _block: block, _home: home }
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
        cluster.write(&format!("CREATE DATABASE IF NOT EXISTS {DATABASE}")).await;
        cluster.wait_until_settled().await;
        cluster
    }
}

/// Real processes in a folder laid out as `synod up` does it. Members go by their numbers.
pub struct Cluster {
    /// Its files.
    pub folder: Folder,
    /// Its addresses.
    pub ports: Ports,
    children: Mutex<HashMap<Process, Child>>,
    links: BTreeMap<Link, Proxy>,
    _block: PortBlock,
    _home: TempDir,
}

impl Cluster {
    /// Begins the set-up of a cluster with that many members.
    pub fn of(members: u8) -> Setup {
        let plan =
            Plan { user: USER.into(), password: Some(PASSWORD.into()), ..Plan::local(members, Ports(0)) };
        MODEST.into_iter().fold(Setup { plan, is_proxied: false }, Setup::set)
    }

    /// The cluster that is, or will be, laid out in `folder` on the ports of `block`, within `home`.
    pub fn laid_out_in(folder: Folder, block: PortBlock, home: TempDir) -> Self {
        let (ports, children, links) = (block.ports, Mutex::default(), BTreeMap::new());
        Self { folder, ports, children, links, _block: block, _home: home }
    }

    /// Three members and a router, ready for writes.
    pub async fn start() -> Self {
        Self::of(3).start().await
    }

    /// The members that have a folder.
    pub fn members(&self) -> Vec<u8> {
        self.folder.members().into_iter().map(MemberId::get).collect()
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
            Process::Router => panic!("a router has no data"),
        }
    }

    /// Everything that a process has said, over all its runs.
    pub fn output(&self, process: Process) -> String {
        String::from_utf8_lossy(&std::fs::read(self.folder.output_file(process)).unwrap_or_default()).into()
    }

    /// The ID of a process, if it is running.
    pub fn pid(&self, process: Process) -> Option<Pid> {
        let mut children = self.children.lock();
        let child = children
            .get_mut(&process)
            .and_then(|child| child.try_wait().unwrap().is_none().then(|| Pid::from_child(child)));
        child.or_else(|| self.folder.pid(process))
    }

    /// Starts a process that is not running, and does not wait for it.
    pub fn spawn(&self, process: Process) {
        self.spawn_with(process, |_| {});
    }

    /// As [`spawn`](Self::spawn), after `prepare` has set, say, the environment or a resource limit.
    pub fn spawn_with(&self, process: Process, prepare: impl FnOnce(&mut std::process::Command)) {
        let mut command = self.folder.command(Path::new(BINARY), process).unwrap();
        prepare(&mut command);
        self.spawn_command(process, command);
    }

    /// Starts a process that is not running, with a command of the caller's own.
    pub fn spawn_command(&self, process: Process, mut command: std::process::Command) {
        assert!(self.pid(process).is_none(), "{process} is running already");
        // It dies with the test's thread, so that even a test run that is killed leaves nothing behind.
        // SAFETY: this is one system call, which may be made between fork and exec.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        self.children.lock().insert(process, command.spawn().unwrap());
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
        self.pid(process).map(|pid| kill_process(pid, Signal::KILL));
        self.children.lock().remove(&process).map(|mut child| child.wait());
        while self.folder.pid(process).is_some() {
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    /// Sends SIGTERM, and waits for the exit.
    pub async fn stop(&self, process: Process) -> ExitStatus {
        self.signal(process, Signal::TERM);
        self.exit_status(process).await
    }

    /// Waits for the exit of a process that this test started.
    pub async fn exit_status(&self, process: Process) -> ExitStatus {
        let poll = || self.children.lock().get_mut(&process).expect("the test did not start it").try_wait();
        eventually(&format!("{process} to exit"), async || poll().unwrap()).await
    }

    /// Sends SIGSTOP, and returns once every thread has stopped. On a busy machine the others run on
    /// until the one that was handed the signal gets a core, which is long enough to accept a batch.
    pub fn freeze(&self, process: Process) {
        self.signal(process, Signal::STOP);
        while self.pid(process).is_some_and(has_running_thread) {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// Sends SIGCONT.
    pub fn wake(&self, process: Process) {
        self.signal(process, Signal::CONT);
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
        clear_memory(&self.folder, MemberId::new(member));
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
        self.links.get(&link).unwrap_or_else(|| panic!("{link:?} has no proxy: use `proxied()`"))
    }

    /// Cuts every link between two members.
    pub fn cut(&self, a: u8, b: u8) {
        for link in [Link::Log(a, b), Link::Log(b, a), Link::Store(a, b), Link::Store(b, a)] {
            self.link(link).cut();
        }
    }

    /// Cuts a member off from the others. Clients, the router and commands still reach it.
    pub fn isolate(&self, member: u8) {
        self.others(member).into_iter().for_each(|other| self.cut(member, other));
    }

    /// Heals every link.
    pub fn heal(&self) {
        self.links.values().for_each(Proxy::heal);
    }

    fn signal(&self, process: Process, signal: Signal) {
        kill_process(self.pid(process).unwrap_or_else(|| panic!("{process} is not running")), signal)
            .unwrap();
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let mut processes = self.folder.processes();
        processes.extend(self.children.lock().keys());
        processes.iter().for_each(|&process| self.kill(process));
        self.members().into_iter().for_each(|member| self.clear_memory(member));
        let has_bug = |process: &&Process| self.output(**process).contains("this is a bug in Synod");
        let panicked = processes.iter().find(has_bug);
        if std::thread::panicking() || panicked.is_some() {
            for process in self.folder.processes() {
                let output = self.output(process);
                let lines: Vec<&str> = output.lines().collect();
                let end = lines[lines.len().saturating_sub(60)..].join("\n");
                eprintln!("---- {} ----\n{end}", self.folder.output_file(process).display());
            }
        }
        assert!(std::thread::panicking() || panicked.is_none(), "{} panicked", panicked.unwrap());
    }
}

pub(super) fn clear_memory(folder: &Folder, member: MemberId) {
    let Ok(config) = folder.member(member) else { return };
    let name = format!("synod-{}-{member}-", config.cluster);
    for file in std::fs::read_dir("/dev/shm").into_iter().flatten().flatten() {
        if file.file_name().to_string_lossy().starts_with(&name) {
            std::fs::remove_file(file.path()).ok();
        }
    }
}

fn has_running_thread(pid: Pid) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero())).into_iter().flatten();
    let mut states =
        threads.filter_map(|thread| std::fs::read_to_string(thread.ok()?.path().join("stat")).ok());
    states.any(|stat| stat.rsplit_once(") ").is_some_and(|(_, rest)| !rest.starts_with(['T', 't', 'Z', 'X'])))
}

fn insert_proxies(folder: &Folder) -> BTreeMap<Link, Proxy> {
    let mut links = BTreeMap::new();
    let mut divert = |link, address: &mut String| {
        *address = links.entry(link).or_insert(Proxy::to(&address)).address.to_string();
    };
    for member in folder.members() {
        let divert_all = |config: &mut Config| {
            divert(Link::Own(member.get()), &mut config.store.log);
            for peer in config.peers.iter_mut().filter(|peer| peer.id != member) {
                divert(Link::Log(member.get(), peer.id.get()), &mut peer.log);
                divert(Link::Store(member.get(), peer.id.get()), &mut peer.store);
            }
        };
        layout::edit(&folder.member_file(member), divert_all).unwrap();
    }
    links
}
