//! Stand-ins for what the runbook assumes: machines, their names, a service account and systemd.
//!
//! A machine is a folder, and a command is run there by a shell once its system paths point into that
//! folder. Under root the services run as `nobody`, so that a missing `chown` shows. The stand-in for
//! `systemctl` goes by the unit files that were installed: their command, their user and their order.
//! It does not restart a process that exits, and has none of systemd's sandboxing.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use crate::support::*;

const NOBODY: u32 = 65534;
const SYSTEM_PATHS: [&str; 4] = ["/usr/local/bin", "/etc/systemd/system", "/usr/local/lib", "/var/lib/synod"];

/// Small enough to share a machine, and to be trimmed within seconds.
const SETTINGS: &str = "--set store.memory=64MiB --set store.threads=2 --set store.flush_interval=200ms \
    --set log.segment_size=256KiB --set log.retention_minimum=1MiB --set log.retention_budget=16MiB";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Machine {
    /// The operator's own, which has the folder `ledger`.
    Operator,
    Member(u8),
    Router,
}

pub struct Site {
    pub cluster: Cluster,
    root: PathBuf,
    pub founders: u8,
    /// Words to add to `synod init`.
    options: &'static str,
}

impl Site {
    /// Empty machines, on which `synod init` will make a cluster of that many members.
    pub fn new(founders: u8) -> Self {
        let home = Home::new(1);
        fs::set_permissions(home.path(), fs::Permissions::from_mode(0o755)).unwrap();
        let root = home.path().to_owned();
        let site =
            Self { cluster: Cluster::laid_out_in(home, "operator/ledger"), root, founders, options: "" };
        site.buy(Machine::Operator);
        symlink(BINARY, site.path(Machine::Operator, "/usr/local/bin/synod")).unwrap();
        site
    }

    pub fn with_mariadb(self) -> Self {
        Self { options: "--engine mariadb", ..self }
    }

    pub fn comparing_often(mut self) -> Self {
        self.cluster.may_differ = true;
        Self { options: "--set store.compare_interval=1s", ..self }
    }

    /// Sets up a new machine, with the binary and `deploy/` at hand. Any former one is gone.
    pub fn buy(&self, machine: Machine) {
        fs::remove_dir_all(self.path(machine, "")).ok();
        SYSTEM_PATHS[..2].iter().for_each(|path| fs::create_dir_all(self.path(machine, path)).unwrap());
        symlink(BINARY, self.path(machine, "synod")).unwrap();
        symlink(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../deploy"), self.path(machine, "deploy"))
            .unwrap();
    }

    /// Puts fresh copies of the machine's part of `ledger/` at hand there.
    pub async fn copy_files_to(&self, machine: Machine) {
        let files = match machine {
            Machine::Member(member) => format!("ledger/m{member}"),
            _ => "ledger/router.toml ledger/tls/router".into(),
        };
        let copy = format!("cp -r {files} {}", self.path(machine, "").display());
        self.shell(Machine::Operator, &copy).await.ok();
    }

    pub fn path(&self, machine: Machine, path: &str) -> PathBuf {
        let name = match machine {
            Machine::Operator => "operator".into(),
            Machine::Member(member) => format!("member-{member}"),
            Machine::Router => "router-host".into(),
        };
        self.root.join(name).join(path.trim_start_matches('/'))
    }

    /// Runs commands that must all succeed, and gives what they printed.
    pub async fn follow(&self, machine: Machine, commands: &[String]) -> String {
        let mut printed = String::new();
        for command in commands {
            println!("{machine:?}$ {command}");
            match command.strip_prefix("systemctl ") {
                Some(arguments) => self.systemctl(machine, arguments).await,
                None => printed += &self.attempt(machine, command).await.ok(),
            }
        }
        printed
    }

    /// Runs a command that may fail.
    pub async fn attempt(&self, machine: Machine, command: &str) -> Run {
        self.shell(machine, &self.adapt(machine, command)).await
    }

    async fn shell(&self, machine: Machine, command: &str) -> Run {
        let [home, binaries] = ["", SYSTEM_PATHS[0]].map(|path| self.path(machine, path));
        let script = format!("cd {}; PATH={}:$PATH:/usr/sbin; {command}", home.display(), binaries.display());
        run("bash", &["-e", "-o", "pipefail", "-c", &script]).await
    }

    /// All the ways in which what runs here differs from what the runbook says.
    fn adapt(&self, machine: Machine, command: &str) -> String {
        let (port, options) = (self.cluster.ports.0, self.options);
        let founders: Vec<_> = (1..=self.founders).map(|member| format!("db{member}")).collect();
        let mut changes = vec![
            ("db1,db2,db3".to_string(), founders.join(",")),
            (
                "--set store.memory=16GiB".into(),
                format!("{SETTINGS} {options} --port {port} --password {PASSWORD}"),
            ),
            ("$(cat ledger/password)".into(), PASSWORD.into()),
            ("-P 4400".into(), format!("-P {port}")),
            ("--database ledger".into(), format!("--database {DATABASE}")),
            ("DATABASE ledger".into(), format!("DATABASE {DATABASE}")),
            ("useradd".into(), "true".into()),
            ("-R synod:".into(), if is_root() { "-R nobody:" } else { "-R $(id -u)" }.into()),
            ("runuser -u synod --".into(), if is_root() { "runuser -u nobody --" } else { "" }.into()),
            ("ledger.example".into(), host_name(99)),
        ];
        changes.extend((1..=9).map(|number| (format!("db{number}"), host_name(number))));
        changes
            .extend(SYSTEM_PATHS.map(|path| (path.into(), self.path(machine, path).display().to_string())));
        if let Machine::Member(member) = machine {
            changes.extend([(" mN".into(), format!(" m{member}")), (" N ".into(), format!(" {member} "))]);
        }
        changes.iter().fold(command.into(), |command, (from, to)| command.replace(from, to))
    }

    async fn systemctl(&self, machine: Machine, arguments: &str) {
        let (units, verb): (Vec<_>, Vec<_>) = arguments.split(' ').partition(|word| word.contains('@'));
        let (stops, starts) = match verb[..] {
            ["start"] | ["enable", "--now"] => (false, true),
            ["reload"] => (false, false),
            ["stop"] => (true, false),
            ["restart"] => (true, true),
            _ => panic!("the stand-in for systemctl cannot {verb:?}"),
        };
        let mut units: Vec<_> = units.into_iter().map(|name| Unit::read(self, machine, name)).collect();
        units.sort_by_key(|unit| unit.values("After").any(|other| other.starts_with("synod-")));
        for unit in units.iter().rev().filter(|unit| stops && self.cluster.pid(unit.process).is_some()) {
            assert!(self.cluster.stop(unit.process).await.success(), "{} did not stop cleanly", unit.process);
        }
        for unit in units.iter().filter(|_| verb == ["reload"]) {
            let pid = self.cluster.pid(unit.process).unwrap().as_raw_nonzero();
            self.shell(machine, &format!("MAINPID={pid}; {}", unit.values("ExecReload").next().unwrap()))
                .await
                .ok();
        }
        for unit in units.iter().filter(|_| starts) {
            let line = self.adapt(machine, unit.values("ExecStart").next().unwrap());
            let output = self.cluster.folder.output_file(unit.process);
            self.cluster.spawn_command(unit.process, unit.command(&line, &output));
        }
    }
}

/// An installed unit file, with its instance's name filled in.
struct Unit {
    process: Process,
    text: String,
}

impl Unit {
    fn read(site: &Site, machine: Machine, name: &str) -> Self {
        let (template, instance) = name.split_once('@').unwrap();
        let file = site.path(machine, &format!("/etc/systemd/system/{template}@.service"));
        let text = fs::read_to_string(file).unwrap_or_else(|_| panic!("{name} is not installed"));
        let process = match (template, machine) {
            ("synod-log", Machine::Member(member)) => log(member),
            ("synod-store", Machine::Member(member)) => store(member),
            ("synod-router", Machine::Router) => Process::Router,
            ("synod-binlog", Machine::Router) => Process::Binlog,
            _ => panic!("{name} does not belong on {machine:?}"),
        };
        Self { process, text: text.replace("%i", instance) }
    }

    fn values(&self, key: &str) -> impl Iterator<Item = &str> {
        self.text.lines().filter_map(move |line| line.strip_prefix(key)?.strip_prefix('='))
    }

    fn command(&self, line: &str, output: &Path) -> Command {
        let output = fs::File::options().create(true).append(true).open(output).unwrap();
        let mut words = line.split(' ');
        let mut command = Command::new(words.next().unwrap());
        command.args(words).current_dir("/").stdin(Stdio::null());
        command.stdout(output.try_clone().unwrap()).stderr(output);
        if is_root() && self.values("User").eq(["synod"]) {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }
}

/// Synod takes this for another machine's name, and the resolver for an address on loopback.
fn host_name(number: u8) -> String {
    format!("0x7f0000{number:02x}")
}

fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}
