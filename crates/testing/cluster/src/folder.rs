//! The folder in which `synod up` lays a cluster out, and what its processes leave outside it.

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::PathBuf;

use crate::{MEMBER_NUMBERS, Member, Process};

/// The folder of one cluster. It need not exist yet.
#[derive(Clone, Debug)]
pub struct Folder(pub PathBuf);

impl Folder {
    /// The members that have a configuration here.
    pub fn members(&self) -> Vec<Member> {
        MEMBER_NUMBERS.filter(|&member| self.member_file(member).exists()).collect()
    }

    /// Every process that has a configuration here.
    pub fn processes(&self) -> Vec<Process> {
        let mut processes = Process::of(&self.members());
        processes.extend(
            [Process::Router, Process::Binlog].into_iter().filter(|it| self.config_file(*it).exists()),
        );
        processes
    }

    /// The operator's configuration file.
    pub fn admin_file(&self) -> PathBuf {
        self.0.join("admin.toml")
    }

    /// A member's configuration file.
    pub fn member_file(&self, member: Member) -> PathBuf {
        self.0.join(format!("m{member}/synod.toml"))
    }

    /// A process's configuration file.
    pub fn config_file(&self, process: Process) -> PathBuf {
        process
            .member()
            .map_or(self.0.join(format!("{}.toml", process.kind())), |member| self.member_file(member))
    }

    /// Where `synod up` sends a process's messages.
    pub fn output_file(&self, process: Process) -> PathBuf {
        self.config_file(process).with_file_name(format!("{}.out", process.kind()))
    }

    /// The process that has the pid file locked. The number in the file is not believed: it outlives its process.
    pub fn pid(&self, process: Process) -> Option<libc::pid_t> {
        let file = File::open(self.output_file(process).with_extension("pid")).ok()?;
        let mut lock =
            libc::flock { l_type: libc::F_WRLCK as _, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
        // SAFETY: the descriptor is open, and this request reads and writes one `flock`.
        let result = unsafe { libc::fcntl(file.as_raw_fd(), libc::F_GETLK, &mut lock) };
        (result == 0 && lock.l_pid > 0).then_some(lock.l_pid)
    }

    /// Takes from a stopped log node what a reboot would: the receipt that it keeps in `/dev/shm`.
    pub fn clear_memory(&self, member: Member) {
        let config = fs::read_to_string(self.member_file(member));
        let config = config.or_else(|_| fs::read_to_string(self.admin_file())).unwrap_or_default();
        let Some(cluster) = config.lines().find_map(|line| line.strip_prefix("cluster = ")) else { return };
        let name = format!("synod-{}-{member}-", cluster.trim_matches('"'));
        for file in fs::read_dir("/dev/shm").into_iter().flatten().flatten() {
            if file.file_name().to_string_lossy().starts_with(&name) {
                let _ = fs::remove_file(file.path());
            }
        }
    }
}
