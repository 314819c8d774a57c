//! A folder that the store shares with the server.
//!
//! The server may run under an account that cannot reach the folder by its path, so it is given an open descriptor. And the
//! store may have more rights than the server, so it follows no link that the server could have put there.

use std::fs::{self, File, OpenOptions};
use std::io::{self, Write};
use std::os::fd::{AsRawFd, RawFd};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;
use synod_postgres_shared::Inheritance;

use crate::server::Account;

pub struct OpenFolder(File);

impl OpenFolder {
    pub fn open(path: &Path) -> io::Result<Self> {
        OpenOptions::new()
            .read(true)
            .custom_flags((OFlags::NOFOLLOW | OFlags::DIRECTORY).bits() as i32)
            .open(path)
            .map(Self)
    }

    /// Makes an empty folder for `account` alone, in place of any that is there.
    pub fn create(path: &Path, account: Account) -> io::Result<Self> {
        unless_missing(fs::remove_dir_all(path))?;
        fs::DirBuilder::new().mode(0o700).create(path)?;
        account.give(path)?;
        Self::open(path)
    }

    pub fn descriptor(&self) -> RawFd {
        self.0.as_raw_fd()
    }

    /// A path that works in this process, and in a child that inherits the descriptor.
    pub fn path(&self) -> PathBuf {
        Inheritance::path_of(self.descriptor())
    }

    pub fn join(&self, name: &str) -> PathBuf {
        self.path().join(name)
    }

    /// Opens one of its files, if that exists.
    pub fn file(&self, name: &str, options: &mut OpenOptions) -> io::Result<Option<File>> {
        unless_missing(options.custom_flags(OFlags::NOFOLLOW.bits() as i32).open(self.join(name)))
    }

    /// The text of one of its files, if that exists.
    pub fn read(&self, name: &str) -> io::Result<Option<String>> {
        self.file(name, File::options().read(true))?.map(io::read_to_string).transpose()
    }

    /// Puts a file there for `account` alone, at once but not durably.
    pub fn write(&self, name: &str, content: impl AsRef<[u8]>, account: Account) -> io::Result<()> {
        let draft = format!("{name}.draft");
        self.remove(&draft)?;
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(self.join(&draft))?;
        account.give_open(&file)?;
        file.write_all(content.as_ref())?;
        fs::rename(self.join(&draft), self.join(name))
    }

    /// Removes a file, if it exists.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        unless_missing(fs::remove_file(self.join(name))).map(drop)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_all()
    }
}

pub fn unless_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
