//! Finding MariaDB and Synod's library on this machine.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use synod_config::Config;

use crate::Error;
use crate::error::at;

pub(crate) const LIBRARY: &str = "libsynod_wsrep.so";
const INSTALL_MARIADB: &str = "install Debian's mariadb-server-core, or set `mariadb.server`";

/// Where the parts are.
pub struct Programs {
    /// `mariadbd`.
    pub server: PathBuf,
    /// Synod's provider.
    pub library: PathBuf,
}

impl Programs {
    /// For a member that the `synod` at `binary` runs.
    pub fn find(config: &Config, binary: &Path) -> Result<Self, Error> {
        let server = server(config)?;
        // A member without it would seem healthy until the day that a peer needs its rows.
        backup_tool(config)?;
        // In a build folder the newest library is in `deps`: `cargo test` does not copy it up.
        let beside = |folder| binary.with_file_name(folder).join(LIBRARY);
        let advice = "put it beside the synod binary, or in ../lib/synod from there; `make build` builds it";
        let library = first_of(["deps", ".", "../lib/synod"].map(beside));
        Ok(Self { server, library: library.ok_or(Error::Missing { what: LIBRARY, advice })? })
    }

    /// The SQL that creates the system tables. The help texts and the `sys` schema are left out, since they take
    /// most of the time of a full install.
    pub(crate) fn system_tables(&self) -> Result<String, Error> {
        const SCRIPTS: [&str; 3] =
            ["mysql_system_tables.sql", "mysql_performance_tables.sql", "mysql_system_tables_data.sql"];
        let find = |script| {
            let places = ["share/mysql", "share/mariadb", "share"].map(|it| self.installed(it).join(script));
            let path = first_of(places).ok_or(Error::Missing { what: script, advice: INSTALL_MARIADB })?;
            fs::read_to_string(&path).map_err(at(&path))
        };
        SCRIPTS.into_iter().map(find).collect()
    }

    /// Fills `dir` with links to the server's plugins and to the library. The server loads SQL functions from
    /// one folder only, and this way nothing has to be installed into its own.
    pub(crate) fn link_plugins(&self, dir: &Path) -> Result<(), Error> {
        let own =
            first_of(["lib/mysql/plugin", "lib64/mariadb/plugin", "lib/plugin"].map(|it| self.installed(it)));
        let plugins = own.and_then(|own| fs::read_dir(own).ok()).into_iter().flatten().flatten();
        for plugin in plugins.filter(|plugin| plugin.file_name() != LIBRARY) {
            symlink(plugin.path(), dir.join(plugin.file_name())).map_err(at(dir))?;
        }
        symlink(&self.library, dir.join(LIBRARY)).map_err(at(dir))
    }

    fn installed(&self, path: &str) -> PathBuf {
        self.server.with_file_name("..").join(path)
    }
}

/// The `mariadbd` that a member runs.
pub(crate) fn server(config: &Config) -> Result<PathBuf, Error> {
    let found = match &config.mariadb.server {
        Some(server) => first_of([server.clone()]),
        None => on_path("mariadbd"),
    };
    found.ok_or(Error::Missing { what: "mariadbd", advice: INSTALL_MARIADB })
}

/// The `mariadb-backup` that came with that server, or else any.
pub(crate) fn backup_tool(config: &Config) -> Result<PathBuf, Error> {
    const NAME: &str = "mariadb-backup";
    let found = first_of([server(config)?.with_file_name("../bin").join(NAME)]).or_else(|| on_path(NAME));
    found.ok_or(Error::Missing { what: NAME, advice: "install Debian's mariadb-backup" })
}

/// The command-line client.
pub(crate) fn client() -> Result<PathBuf, Error> {
    on_path("mariadb").ok_or(Error::Missing { what: "mariadb", advice: "install Debian's mariadb-client" })
}

/// The program that turns a time zone's file into SQL.
pub(crate) fn zone_converter() -> Result<PathBuf, Error> {
    const NAME: &str = "mariadb-tzinfo-to-sql";
    on_path(NAME).ok_or(Error::Missing { what: NAME, advice: "install Debian's mariadb-client" })
}

fn on_path(program: &str) -> Option<PathBuf> {
    let path = std::env::var_os("PATH").unwrap_or_default();
    // An ordinary user's PATH leaves out the folder that Debian puts the server in.
    first_of(std::env::split_paths(&path).chain(["/usr/sbin".into()]).map(|folder| folder.join(program)))
}

fn first_of(paths: impl IntoIterator<Item = PathBuf>) -> Option<PathBuf> {
    paths.into_iter().find_map(|path| path.canonicalize().ok())
}
