//! Keeps a server that shares the store's account from Synod's own files, since its superusers can read files and run programs.
//!
//! The kernel's Landlock can only allow. So the server is allowed whatever lies beside the way from the root to each of those files.
//! What is made later directly in a folder on that way is closed to it too. It can look into no process that it has not started.

use std::collections::BTreeSet;
use std::fs;
use std::io;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::libc::{self, c_long};
use rustix::fs::{FileType, Mode, OFlags, fstat};
use synod_config::Config;

const WRITE: u64 = 1 << 1;
const READ: u64 = 1 << 2;
/// Removing and making entries of each kind, and moving them to another folder. The last came with version 2.
const CHANGE_ENTRIES: u64 = (1 << 14) - (1 << 4);
/// This came with version 3.
const TRUNCATE: u64 = 1 << 14;
const ASK_VERSION: c_long = 1;
const RULE_FOR_PATH: c_long = 1;

#[repr(C, packed)]
struct Rule {
    rights: u64,
    place: RawFd,
}

pub struct Sandbox {
    rules: OwnedFd,
    rights: u64,
}

impl Sandbox {
    /// One that closes the files of the member with `config`, and those of its cluster if they are beside them.
    pub fn new(config: &Config) -> io::Result<Self> {
        let (sandbox, closed) = (Self::empty()?, closed_paths(config));
        let ways = BTreeSet::from_iter(
            closed.iter().flat_map(|path| path.ancestors().skip(1)).chain([Path::new("/")]),
        );
        for way in ways.iter().filter(|way| !closed.iter().any(|path| way.starts_with(path))) {
            for entry in fs::read_dir(way)? {
                let path = entry?.path();
                if !closed.contains(&path) && !ways.contains(&*path) {
                    // It may have gone meanwhile. What a link leads to is allowed where that lies.
                    let flags = OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC;
                    let _ = rustix::fs::open(&path, flags, Mode::empty()).map(|it| sandbox.allow(it));
                }
            }
        }
        Ok(sandbox)
    }

    #[allow(unsafe_code)]
    fn empty() -> io::Result<Self> {
        // SAFETY: the first call takes no memory, and the second only reads `rights`. It gives a new descriptor.
        unsafe {
            let create = libc::SYS_landlock_create_ruleset;
            let rights = match checked(libc::syscall(create, 0 as c_long, 0 as c_long, ASK_VERSION))? {
                ..2 => return Err(io::ErrorKind::Unsupported.into()),
                2 => READ | WRITE | CHANGE_ENTRIES,
                _ => READ | WRITE | CHANGE_ENTRIES | TRUNCATE,
            };
            let rules = checked(libc::syscall(create, &raw const rights, size_of::<u64>(), 0 as c_long))?;
            Ok(Self { rules: OwnedFd::from_raw_fd(rules as RawFd), rights })
        }
    }

    /// Opens a file to the server, or a folder with all that is in it.
    #[allow(unsafe_code)]
    pub fn allow(&self, place: impl AsFd) -> io::Result<()> {
        let is_folder = FileType::from_raw_mode(fstat(&place)?.st_mode).is_dir();
        let rights = if is_folder { self.rights } else { self.rights & !CHANGE_ENTRIES };
        let (rule, rules) =
            (Rule { rights, place: place.as_fd().as_raw_fd() }, c_long::from(self.rules.as_raw_fd()));
        // SAFETY: the call only reads the rule, which has the kernel's layout.
        checked(unsafe {
            libc::syscall(libc::SYS_landlock_add_rule, rules, RULE_FOR_PATH, &raw const rule, 0 as c_long)
        })
        .map(drop)
    }

    /// Has the child of `command` enter it.
    #[allow(unsafe_code)]
    pub fn hold(self, command: &mut Command) {
        let [off, on]: [c_long; 2] = [0, 1];
        // SAFETY: the child makes only two system calls, which take no memory.
        unsafe {
            command.pre_exec(move || {
                checked(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, on, off, off, off).into())?;
                let rules = c_long::from(self.rules.as_raw_fd());
                checked(libc::syscall(libc::SYS_landlock_restrict_self, rules, off)).map(drop)
            })
        };
    }
}

fn checked(result: c_long) -> io::Result<c_long> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(result) }
}

/// The keys, and the files by whose change the server could have Synod hand them over.
fn closed_paths(config: &Config) -> BTreeSet<PathBuf> {
    let mut paths = vec![config.log.dir.clone(), config.store.dir.clone()];
    paths.extend(config.tls.iter().flat_map(|tls| tls.paths()).map(Path::to_owned));
    let store = config.store.dir.canonicalize().unwrap_or_default();
    if let Some(member) = store.parent() {
        paths.extend(["synod.toml", "tls"].map(|name| member.join(name)));
        if let Some(cluster) = member.parent().filter(|it| it.join("admin.toml").exists()) {
            paths.extend(["admin.toml", "router.toml", "password", "tls"].map(|name| cluster.join(name)));
            let folders = fs::read_dir(cluster).into_iter().flatten().flatten().map(|entry| entry.path());
            paths.extend(folders.filter(|it| it != member && it.join("synod.toml").exists()));
        }
    }
    paths.iter().filter_map(|path| path.canonicalize().ok()).collect()
}
