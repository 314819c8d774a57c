//! A supervised cluster, with the means to hurt it.
//!
//! `synod up` lays the cluster out. The harness then runs the processes itself, so that it sees each exit. Every
//! fault is undone when the value that its method returns is dropped, so faults can overlap freely.

use std::io::Write;
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use tempfile::TempDir;

use crate::command::tool;
use crate::disk::Disk;
use crate::network::{Network, Rule, relay};
use crate::offspring::Offspring;
use crate::shim::Shim;
use crate::target::Target;
use crate::{
    Check, Folder, Knob, MEMBER_NUMBERS, Member, PortBlock, Process, Setup, Supervisor, Verdicts, cores,
    wait_until,
};

const USER: &str = "faults";
const PASSWORD: &str = "only-on-loopback";
/// How long a server may outlive its store.
const ORPHAN_PATIENCE: Duration = Duration::from_secs(30);

/// What kind of cluster to make.
#[derive(Clone, Debug)]
pub struct Rig {
    /// What `synod up` is asked for.
    pub setup: Setup,
    /// Drop real packets instead of relaying. Needs [`enter_namespaces`].
    pub packets: bool,
    /// Give each member a file system that can lose power. Needs [`enter_namespaces`].
    pub images: bool,
    /// Have every log node that is stopped come back as after a reboot.
    pub reboots: bool,
}

/// Gives this process a network and mounts of its own, so that nothing it does to either can outlive it or touch
/// anybody else. It must have no threads yet.
pub fn enter_namespaces() -> Result<()> {
    // SAFETY: a plain system call.
    let result = unsafe { libc::unshare(libc::CLONE_NEWNET | libc::CLONE_NEWNS) };
    ensure!(
        result == 0,
        "this run needs namespaces of its own; run it as root ({})",
        std::io::Error::last_os_error()
    );
    tool(Command::new("mount").args(["--make-rprivate", "/"]))?;
    tool(Command::new("ip").args(["link", "set", "lo", "up"]))
}

/// Undoes a fault when dropped.
#[must_use]
pub struct Undo<'a>(Option<Box<dyn FnOnce() + 'a>>);

impl<'a> Undo<'a> {
    /// Calls `undo` when dropped.
    pub fn new(undo: impl FnOnce() + 'a) -> Self {
        Undo(Some(Box::new(undo)))
    }
}

impl Drop for Undo<'_> {
    fn drop(&mut self) {
        if let Some(undo) = self.0.take() {
            undo();
        }
    }
}

/// The running cluster. Dropping it kills its processes.
pub struct Cluster {
    /// How outsiders reach it.
    pub target: Arc<Target>,
    /// Its processes.
    pub supervisor: Arc<Supervisor>,
    rig: Rig,
    folder: Folder,
    block: PortBlock,
    shim: Shim,
    /// Unlike the run's own folder, this is one that every account can reach.
    _shim_dir: TempDir,
    network: Network,
}

impl Cluster {
    /// Makes a cluster in `run_dir/cluster`, and starts it. The processes' output goes into `run_dir`.
    pub fn create(rig: &Rig, run_dir: &Path, verdicts: Verdicts) -> Result<Cluster> {
        let (dir, block) = (run_dir.join("cluster"), PortBlock::claim(1));
        let setup = rig.setup.clone().options(&["--user", USER, "--password", PASSWORD]);
        let setup = setup.set("log.dir=disk/log").set("store.dir=disk/store");
        let processes = setup.create(&dir, block.ports)?.with_output_in(run_dir);

        let (port, listener) = (block.ports.0, TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?);
        let network = Network { rules: Arc::default(), filtered_from: rig.packets.then_some(port) };
        let relay_port = (!rig.packets).then_some(listener.local_addr()?.port());
        let shim_dir = TempDir::with_prefix("synod-shim-")?;
        let shim = Shim::install(shim_dir.path(), port, relay_port)?;
        relay::serve(listener, port, network.rules.clone());

        let target = Arc::new(Target {
            synod: rig.setup.synod.clone(),
            selector: ["--dir".into(), dir.clone().into()],
            engine: rig.setup.engine,
            user: USER.into(),
            password: PASSWORD.into(),
            database: "faults".into(),
            router: Some(block.ports.router()),
            members: Default::default(),
        });
        let supervisor = Supervisor::start(processes, shim.clone(), verdicts);
        let cluster = Cluster {
            target,
            supervisor,
            rig: rig.clone(),
            folder: Folder(dir),
            block,
            shim,
            _shim_dir: shim_dir,
            network,
        };
        if rig.images {
            cluster.found_in_images()?;
        }
        cluster.supervisor.adopt(&Vec::from_iter(
            cluster.folder.processes().into_iter().filter(|it| it.member().is_none()),
        ));
        (1..=setup.members).for_each(|member| cluster.run_member(member));
        Ok(cluster)
    }

    /// Files that were moved into an image would count as a copy, so the cluster is founded anew there.
    fn found_in_images(&self) -> Result<()> {
        for member in 1..=self.rig.setup.members {
            let (disk, store) = (self.disk(member), Process::Store(member));
            if self.rig.setup.engine.is_founded_with_rows() {
                disk.back_up(store)?;
                disk.format()?;
                disk.erase(store)?;
                disk.restore(store)?;
            } else {
                disk.format()?;
            }
            let config = self.folder.member_file(member);
            tool(Command::new(&self.rig.setup.synod).args(["log", "--create", "--config"]).arg(config))?;
            tool(Command::new("sync").arg("--file-system").arg(&self.disk(member).0))?;
        }
        Ok(())
    }

    /// Gives a member that `synod member add` has configured a disk like the founders', and starts it.
    pub fn run_newcomer(&self, member: Member) -> Result<()> {
        let config = self.folder.member_file(member);
        std::fs::write(&config, std::fs::read_to_string(&config)?.replace("\ndir = \"", "\ndir = \"disk/"))?;
        if self.rig.images {
            self.disk(member).format()?;
        }
        self.run_member(member);
        Ok(())
    }

    /// Starts a member's processes, and shows it to the clients.
    fn run_member(&self, member: Member) {
        self.supervisor.adopt(&Process::of(&[member]));
        self.target.members.write().insert(member, self.block.ports.sql(member));
    }

    /// The file that `--config` takes.
    pub fn admin_config(&self) -> PathBuf {
        self.folder.admin_file()
    }

    /// The metrics of a member's log node, with the HTTP headers before them.
    pub fn log_metrics(&self, member: Member) -> Result<String> {
        let mut stream = TcpStream::connect(self.block.ports.log_metrics(member))?;
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n")?;
        Ok(std::io::read_to_string(stream)?)
    }

    /// A member's disk.
    pub fn disk(&self, member: Member) -> Disk {
        Disk(self.folder.member_file(member).with_file_name("disk"))
    }

    /// Ends processes by a signal, and holds them down.
    pub fn stop(&self, processes: &[Process], signal: i32) -> Undo<'_> {
        let servers = self.servers_of(processes.iter().copied());
        self.supervisor.stop(processes, signal);
        // They must end by themselves, which those that another fault has frozen could not.
        servers.signal(libc::SIGCONT);
        let are_gone = wait_until(ORPHAN_PATIENCE, Duration::from_millis(1), || servers.are_gone());
        self.supervisor.require(Check::Stops, are_gone, || format!("the servers outlive {processes:?}"));
        if self.rig.reboots {
            self.clear_memory(processes);
        }
        let processes = processes.to_vec();
        Undo::new(move || self.supervisor.release(&processes))
    }

    /// The database servers that the stores among `processes` have started.
    fn servers_of(&self, processes: impl Iterator<Item = Process>) -> Offspring {
        let has_server = |it: &Process| self.rig.setup.engine.has_separate_server() && it.kind() == "store";
        Offspring::of(&self.supervisor.pids(&Vec::from_iter(processes.filter(has_server))))
    }

    /// Takes from stopped log nodes what a reboot would: the receipts that they keep in `/dev/shm`.
    pub fn clear_memory(&self, processes: &[Process]) {
        let logs = processes.iter().filter(|process| process.kind() == "log");
        logs.filter_map(|log| log.member()).for_each(|member| self.folder.clear_memory(member));
    }

    /// Kills processes, and holds them down.
    pub fn kill(&self, processes: &[Process]) -> Undo<'_> {
        self.stop(processes, libc::SIGKILL)
    }

    /// Takes from members all that they have not synced, and holds them down. Needs [`Rig::images`].
    pub fn cut_power(&self, members: &[Member]) -> Result<Undo<'_>> {
        let processes = Process::of(members);
        let frozen = self.freeze(&processes);
        members.iter().try_for_each(|&member| self.disk(member).cut_power())?;
        let down = self.kill(&processes);
        self.clear_memory(&processes);
        drop(frozen);
        members.iter().try_for_each(|&member| self.disk(member).remount(|_| Ok(())))?;
        Ok(down)
    }

    /// Freezes processes. A store's separate server is frozen only with its whole member, and otherwise runs on.
    pub fn freeze(&self, processes: &[Process]) -> Undo<'_> {
        self.supervisor.signal(processes, libc::SIGSTOP);
        let is_whole =
            |it: &Process| it.member().is_some_and(|member| processes.contains(&Process::Log(member)));
        let servers = self.servers_of(processes.iter().copied().filter(is_whole));
        servers.signal(libc::SIGSTOP);
        let processes = processes.to_vec();
        Undo::new(move || {
            servers.signal(libc::SIGCONT);
            self.supervisor.signal(&processes, libc::SIGCONT);
        })
    }

    /// Confines a member to a core of its own, which it must share with so many busy threads.
    pub fn crowd(&self, member: Member, neighbours: usize) -> Undo<'_> {
        cores::crowd(self.supervisor.pids(&Process::of(&[member])), member.into(), neighbours)
    }

    /// The ID of a process, if it is running.
    pub fn pid(&self, process: Process) -> Option<libc::pid_t> {
        self.folder.pid(process)
    }

    /// Allows processes to exit with an error.
    pub fn excuse(&self, processes: &[Process]) -> Undo<'_> {
        self.supervisor.excuse(processes, true);
        let processes = processes.to_vec();
        Undo::new(move || self.supervisor.excuse(&processes, false))
    }

    /// Turns a knob of processes' disks.
    pub fn turn(&self, processes: &[Process], knob: Knob, value: i32) -> Result<Undo<'_>> {
        let processes = processes.to_vec();
        let set = move |value| processes.iter().try_for_each(|&process| self.shim.set(process, knob, value));
        set(value)?;
        Ok(Undo::new(move || set(0).expect("the knob was just set")))
    }

    /// Spoils links.
    pub fn impose(&self, rules: Vec<Rule>) -> Result<Undo<'_>> {
        let handle = self.network.impose(rules)?;
        Ok(Undo::new(move || self.network.lift(handle).expect("rules were just set")))
    }

    /// The processes of all members but these.
    pub fn all_but(&self, members: &[Member]) -> Vec<Process> {
        let mut others = self.target.member_list();
        others.retain(|member| !members.contains(member));
        Process::of(&others)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.supervisor.check_outputs();
        let servers = self.servers_of(Process::of(&Vec::from_iter(MEMBER_NUMBERS)).into_iter());
        self.supervisor.kill_all();
        wait_until(ORPHAN_PATIENCE, Duration::from_millis(1), || servers.are_gone());
        for disk in MEMBER_NUMBERS.map(|member| self.disk(member)).filter(Disk::has_image) {
            let _ = disk.unmount();
        }
    }
}
