//! Finding PostgreSQL and Synod's library on this machine.

use std::fs::{self, File};
use std::io::{self, Read, Seek};
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::Command;

use synod_config::Config;
use xxhash_rust::xxh3::Xxh3;

use super::Account;
use crate::Error;

const LIBRARY: &str = "libsynod_postgres_library.so";
const MAJOR_VERSIONS: RangeInclusive<u32> = 15..=18;
/// A member without the last would seem healthy until the day that a peer needs its rows.
const NEEDED: [&str; 6] = ["postgres", "initdb", "pg_controldata", "pg_checksums", "psql", "pg_basebackup"];

/// The programs of one PostgreSQL installation, and the library for it.
pub struct Programs {
    folder: PathBuf,
    pub(crate) major: u32,
    /// Such as `15.14`.
    pub(crate) release: String,
    /// It is kept open, so that the library which was tried is the one that is loaded.
    pub(crate) library: File,
    pub(crate) account: Account,
}

impl Programs {
    /// Those that a member with `config` runs. If it has rows, they are of the `major` version.
    pub fn find(config: &Config, major: Option<u32>) -> Result<Self, Error> {
        let debian = |major| PathBuf::from(format!("/usr/lib/postgresql/{major}/bin"));
        let usual = major.into_iter().chain(MAJOR_VERSIONS.rev()).map(debian);
        let path = std::env::var_os("PATH").unwrap_or_default();
        let found =
            || usual.chain(std::env::split_paths(&path)).find(|folder| folder.join("postgres").is_file());
        let advice = "install Debian's postgresql, or set `postgres.programs`";
        let folder = config.postgres.programs.clone().or_else(found);
        let folder = folder.ok_or_else(|| Error::Refused(format!("cannot find PostgreSQL: {advice}")))?;
        if let Some(name) = NEEDED.into_iter().find(|name| !folder.join(name).is_file()) {
            return Err(Error::Refused(format!("cannot find {name} in {}: {advice}", folder.display())));
        }
        let (installed, release) = version(&folder.join("postgres"))?;
        if let Some(major) = major.filter(|&major| major != installed) {
            return Err(Error::Refused(format!(
                "the rows belong to PostgreSQL {major}, but {} has version {installed}: install {major}, or set \
                 `postgres.programs`",
                folder.display()
            )));
        }
        let account = Account::find(config.postgres.account.as_deref())?;
        Ok(Self { folder, major: installed, release, library: open_library(config, installed)?, account })
    }

    /// A command that runs one of them under the server's account.
    pub(crate) fn command(&self, name: &str) -> Command {
        assert!(NEEDED.contains(&name), "each program is looked for at the start");
        self.account.command(&self.folder.join(name))
    }

    /// A number that changes whenever the server or the library does.
    pub(crate) fn fingerprint(&self) -> io::Result<u64> {
        let (mut hash, mut bytes) = (Xxh3::new(), Vec::new());
        for mut file in [&File::open(self.folder.join("postgres"))?, &self.library] {
            bytes.clear();
            file.rewind()?;
            file.read_to_end(&mut bytes)?;
            hash.update(&bytes);
        }
        Ok(hash.digest())
    }
}

/// The major version, and the whole release.
fn version(server: &Path) -> Result<(u32, String), Error> {
    let cannot = |error| Error::Refused(format!("cannot run {}: {error}", server.display()));
    let output = Command::new(server).arg("--version").output().map_err(cannot)?.stdout;
    let text = String::from_utf8_lossy(&output);
    let major = text.split(|it: char| !it.is_ascii_digit()).find_map(|digits| digits.parse().ok());
    let release = text.split_whitespace().find(|word| word.starts_with(|it: char| it.is_ascii_digit()));
    major.filter(|major| MAJOR_VERSIONS.contains(major)).zip(release.map(String::from)).ok_or_else(|| {
        let (oldest, newest) = MAJOR_VERSIONS.into_inner();
        Error::Refused(format!(
            "Synod runs PostgreSQL {oldest} to {newest}, and {} is `{}`",
            server.display(),
            text.trim()
        ))
    })
}

fn open_library(config: &Config, major: u32) -> Result<File, Error> {
    let binary = std::env::current_exe()?;
    // In a build folder the newest library is in `deps`: `cargo test` does not copy it up.
    let beside = ["deps", ".", &format!("../lib/synod/postgresql/{major}"), "../lib/synod"]
        .map(|folder| binary.with_file_name(folder).join(LIBRARY));
    let path = config
        .postgres
        .library
        .clone()
        .or_else(|| beside.into_iter().find(|path| fs::exists(path).unwrap_or(false)));
    let path = path.ok_or_else(|| {
        Error::Refused(format!(
            "cannot find {LIBRARY}: put it beside the synod binary, or in ../lib/synod from there; \
             `make build ENGINE=postgres` builds it"
        ))
    })?;
    File::open(&path).map_err(|error| Error::Refused(format!("cannot read {}: {error}", path.display())))
}
