//! The system account under which the server's programs run.
//!
//! PostgreSQL refuses to run as root, because its superusers can read files and run programs. A store that runs as root
//! therefore runs it under another account, which owns the data directory and can reach nothing else of the member's.

use std::fs::{self, File};
use std::io;
use std::os::fd::{BorrowedFd, RawFd};
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown, lchown};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use rustix::io::{FdFlags, fcntl_setfd};
use rustix::process::{Signal, geteuid, set_parent_process_death_signal};

use crate::Error;

/// The account that PostgreSQL's packages create.
const USUAL_NAME: &str = "postgres";

/// A user and a group, or `None` for the store's own.
#[derive(Clone, Copy)]
pub struct Account(Option<(u32, u32)>);

impl Account {
    /// The store's own account, or if that is root, the one of this `name`.
    pub fn find(name: Option<&str>) -> Result<Self, Error> {
        if !geteuid().is_root() {
            return Ok(Self(None));
        }
        let name = name.unwrap_or(USUAL_NAME);
        let user =
            nix::unistd::User::from_name(name).map_err(io::Error::from)?.filter(|user| !user.uid.is_root());
        let user = user.ok_or_else(|| {
            Error::Refused(format!(
                "PostgreSQL does not run as root, and there is no other account named `{name}`: create it, set \
                 `postgres.account`, or run Synod as another user"
            ))
        })?;
        Ok(Self(Some((user.uid.as_raw(), user.gid.as_raw()))))
    }

    /// Makes it the owner of one file or folder.
    pub fn give(self, path: &Path) -> io::Result<()> {
        self.0.map_or(Ok(()), |(user, group)| lchown(path, Some(user), Some(group)))
    }

    pub fn give_open(self, file: &File) -> io::Result<()> {
        self.0.map_or(Ok(()), |(user, group)| fchown(file, Some(user), Some(group)))
    }

    /// Makes it the sole owner of a data directory that is not in use, as after a copy. The top folder is changed last, so
    /// it shows whether that is done.
    pub fn give_tree(self, path: &Path) -> io::Result<()> {
        let metadata = fs::symlink_metadata(path)?;
        if self.0.is_some_and(|(user, _)| metadata.uid() != user) {
            for entry in metadata.is_dir().then(|| fs::read_dir(path)).transpose()?.into_iter().flatten() {
                self.give_tree(&entry?.path())?;
            }
            self.give(path)?;
        }
        if metadata.is_dir() && metadata.mode() & 0o077 != 0 {
            fs::set_permissions(path, fs::Permissions::from_mode(0o700))?;
        }
        Ok(())
    }

    /// A command that runs under it, and that quits when the thread which has started it ends.
    pub fn command(self, program: &Path) -> Command {
        let mut command = Command::new(program);
        if let Some((user, group)) = self.0 {
            command.uid(user).gid(group);
        }
        // These are meant for the operator's own connections, and the store reads some of the output.
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"PG")) {
            command.env_remove(name);
        }
        command.env("LC_ALL", "C").env("HOME", "/nonexistent").current_dir("/").process_group(0);
        // SAFETY: it is one system call, which may be made between fork and exec. It comes after the change of user,
        // which would undo it.
        #[allow(unsafe_code)]
        unsafe {
            command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::QUIT))?))
        };
        command
    }
}

/// Lets the child of `command` inherit `descriptors`, under the same numbers. They must stay open until it has started.
pub fn pass_on<const N: usize>(command: &mut Command, descriptors: [RawFd; N]) {
    // SAFETY: the child makes only system calls, on descriptors that the caller keeps open.
    #[allow(unsafe_code)]
    unsafe {
        command.pre_exec(move || {
            Ok(descriptors
                .iter()
                .try_for_each(|&it| fcntl_setfd(BorrowedFd::borrow_raw(it), FdFlags::empty()))?)
        })
    };
}
