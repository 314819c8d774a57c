//! The processes that a process has started, such as the database server that a PostgreSQL store runs.

use std::fs;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

/// They are held by descriptors, so a signal cannot reach a stranger that has since got the same ID.
#[derive(Default)]
pub struct Offspring(Vec<OwnedFd>);

impl Offspring {
    /// The children of `ancestors`, their children, and so on.
    pub fn of(ancestors: &[libc::pid_t]) -> Offspring {
        if ancestors.is_empty() {
            return Offspring::default();
        }
        let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
        let parents: Vec<_> = processes.filter_map(|it| with_parent(it.file_name().to_str()?)).collect();
        let (mut family, mut next) = (ancestors.to_vec(), 0);
        while let Some(&parent) = family.get(next) {
            family.extend(parents.iter().filter(|it| it.1 == parent).map(|it| it.0));
            next += 1;
        }
        Offspring(family[ancestors.len()..].iter().filter_map(|&pid| open(pid)).collect())
    }

    /// Signals those that still run.
    pub fn signal(&self, signal: i32) {
        for process in &self.0 {
            // SAFETY: the descriptor is open, and the call takes a null pointer for the signal's details.
            unsafe { libc::syscall(libc::SYS_pidfd_send_signal, process.as_raw_fd(), signal, 0_usize, 0) };
        }
    }

    /// Whether all have ended.
    pub fn are_gone(&self) -> bool {
        self.0.iter().all(|process| {
            let mut ending = libc::pollfd { fd: process.as_raw_fd(), events: libc::POLLIN, revents: 0 };
            // SAFETY: it is given one live structure.
            unsafe { libc::poll(&mut ending, 1, 0) == 1 }
        })
    }
}

/// The ID of the process whose folder in `/proc` has this name, and that of its parent.
fn with_parent(name: &str) -> Option<(libc::pid_t, libc::pid_t)> {
    let pid = name.parse().ok()?;
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some((pid, stat.rsplit_once(") ")?.1.split(' ').nth(1)?.parse().ok()?))
}

fn open(pid: libc::pid_t) -> Option<OwnedFd> {
    // SAFETY: a plain system call, whose result is a new descriptor unless it is negative.
    unsafe {
        let descriptor = libc::syscall(libc::SYS_pidfd_open, pid, 0);
        (descriptor >= 0).then(|| OwnedFd::from_raw_fd(descriptor as i32))
    }
}
