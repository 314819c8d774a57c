//! A local cluster of real processes, with the means to hurt it.
//!
//! `synod up` lays the cluster out. The harness then runs the processes itself, so that it sees each exit. Every
//! fault is undone when the value that its method returns is dropped, so faults can overlap freely.

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::command::tool;
use crate::disk::Disk;
use crate::network::{Network, Rule};
use crate::shim::Shim;
use crate::target::Target;
use crate::{Knob, Member, Process, Supervisor, Verdicts, relay};

/// Runs side by side each take a block of these ports, and hold the block by listening on its relay port.
const PORTS: std::ops::Range<u16> = 12000..13950;
const BLOCK: u16 = 51;
const USER: &str = "faults";
const PASSWORD: &str = "only-on-loopback";

/// What kind of cluster to make.
#[derive(Clone, Debug)]
pub struct Rig {
    /// The binary under test.
    pub synod: PathBuf,
    /// How many founders.
    pub members: Member,
    /// Drop real packets instead of relaying. Needs [`enter_namespaces`].
    pub packets: bool,
    /// Give each member a file system that can lose power. Needs [`enter_namespaces`].
    pub images: bool,
    /// Have every log node that is stopped come back as after a reboot.
    pub reboots: bool,
    /// The lease period, such as `1s`.
    pub lease: &'static str,
    /// Each is passed to `synod up --set`.
    pub settings: Vec<String>,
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
    fn new(undo: impl FnOnce() + 'a) -> Self {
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
    dir: PathBuf,
    port: u16,
    shim: Shim,
    network: Network,
}

impl Cluster {
    /// Makes a cluster in `run_dir/cluster`, and starts it. The processes' output goes into `run_dir`.
    pub fn create(rig: &Rig, run_dir: &Path, verdicts: Verdicts) -> Result<Cluster> {
        let dir = run_dir.join("cluster");
        let (port, listener) = reserve_ports()?;
        let network = Network { rules: Arc::default(), filtered_from: rig.packets.then_some(port) };
        let shim = Shim::install(&run_dir.join("shim"), port, (!rig.packets).then_some(port + BLOCK - 1))?;
        relay::serve(listener, port, network.rules.clone());
        let target = Arc::new(Target {
            synod: rig.synod.clone(),
            selector: ["--dir".into(), dir.clone().into()],
            user: USER.into(),
            password: PASSWORD.into(),
            database: "faults".into(),
            router: Some((Ipv4Addr::LOCALHOST, port).into()),
            members: Default::default(),
        });
        let supervisor = Supervisor::start(rig.synod.clone(), dir.clone(), shim.clone(), verdicts);
        let cluster = Cluster { target, supervisor, rig: rig.clone(), dir, port, shim, network };
        cluster.lay_out()?;
        cluster.supervisor.adopt(&[Process::Router]);
        (1..=rig.members).for_each(|member| cluster.run_member(member));
        Ok(cluster)
    }

    fn lay_out(&self) -> Result<()> {
        let (members, port) = (self.rig.members.to_string(), self.port.to_string());
        let mut up =
            vec!["up", "--members", &members, "--port", &port, "--user", USER, "--password", PASSWORD];
        let settings = ["log.dir=disk/log", "store.dir=disk/store"].into_iter();
        up.extend(
            settings
                .chain(self.rig.settings.iter().map(String::as_str))
                .flat_map(|setting| ["--set", setting]),
        );
        up.extend(["--lease", self.rig.lease, "--no-start"]);
        self.target.run(&up, Duration::from_secs(120)).context("synod up")?;
        // Files that were moved into an image would count as a copy, so the cluster is founded anew there.
        for member in (1..=self.rig.members).filter(|_| self.rig.images) {
            self.disk(member).format()?;
            let config = self.dir.join(format!("m{member}/synod.toml"));
            tool(Command::new(&self.rig.synod).args(["log", "--create", "--config"]).arg(config))?;
            tool(Command::new("sync").arg("--file-system").arg(&self.disk(member).0))?;
        }
        Ok(())
    }

    /// Gives a member that `synod member add` has configured a disk like the founders', and starts it.
    pub fn run_newcomer(&self, member: Member) -> Result<()> {
        let config = self.dir.join(format!("m{member}/synod.toml"));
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
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, self.port + u16::from(member)));
        self.target.members.write().insert(member, address);
    }

    /// The file that `--config` takes.
    pub fn admin_config(&self) -> PathBuf {
        self.dir.join("admin.toml")
    }

    /// A member's disk.
    pub fn disk(&self, member: Member) -> Disk {
        Disk(self.dir.join(format!("m{member}/disk")))
    }

    /// Ends processes by a signal, and holds them down.
    pub fn stop(&self, processes: &[Process], signal: i32) -> Undo<'_> {
        self.supervisor.stop(processes, signal);
        if self.rig.reboots {
            self.clear_memory(processes);
        }
        let processes = processes.to_vec();
        Undo::new(move || self.supervisor.release(&processes))
    }

    /// Takes from stopped log nodes what a reboot would: the receipts that they keep in `/dev/shm`.
    pub fn clear_memory(&self, processes: &[Process]) {
        let config = std::fs::read_to_string(self.admin_config()).unwrap_or_default();
        let Some(cluster) = config.lines().find_map(|line| line.strip_prefix("cluster = ")) else { return };
        for member in
            processes.iter().filter(|process| process.kind() == "log").filter_map(|log| log.member())
        {
            let name = format!("synod-{}-{member}-", cluster.trim_matches('"'));
            for file in std::fs::read_dir("/dev/shm").into_iter().flatten().flatten() {
                if file.file_name().to_string_lossy().starts_with(&name) {
                    let _ = std::fs::remove_file(file.path());
                }
            }
        }
    }

    /// Kills processes, and holds them down.
    pub fn kill(&self, processes: &[Process]) -> Undo<'_> {
        self.stop(processes, libc::SIGKILL)
    }

    /// Freezes processes.
    pub fn freeze(&self, processes: &[Process]) -> Undo<'_> {
        self.supervisor.signal(processes, libc::SIGSTOP);
        let processes = processes.to_vec();
        Undo::new(move || self.supervisor.signal(&processes, libc::SIGCONT))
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
        self.supervisor.kill_all();
        self.clear_memory(&Process::of(&Vec::from_iter(1..=9)));
        for disk in (1..=9).map(|member| self.disk(member)).filter(Disk::has_image) {
            let _ = disk.unmount();
        }
    }
}

fn reserve_ports() -> Result<(u16, TcpListener)> {
    let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
    let reserve = |first| {
        let relay = bind(first + BLOCK - 1)?;
        (first..first + BLOCK - 1).all(|port| bind(port).is_some()).then_some((first, relay))
    };
    PORTS
        .step_by(BLOCK.into())
        .find_map(reserve)
        .with_context(|| format!("no free block of ports in {PORTS:?}"))
}
