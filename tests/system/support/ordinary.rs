//! A MariaDB server that has nothing to do with Synod.

use std::path::{Path, PathBuf};
use std::process::Stdio;

use synod_mysql_protocol::client::{Connection, Options};
use tokio::process::{Child, Command};

use super::{Home, eventually, run};

const SMALL: [&str; 3] =
    ["--innodb-log-file-size=8M", "--innodb-buffer-pool-size=16M", "--innodb-flush-log-at-trx-commit=0"];

/// A freshly installed server, whose `root` has no password. It is killed when dropped.
pub struct OrdinaryServer {
    command: Command,
    process: Child,
    home: Home,
}

impl OrdinaryServer {
    /// Installs and starts one, and runs `script` on it.
    pub async fn start(script: &str) -> Self {
        Self::start_in(None, script).await
    }

    /// The same, on a machine that is in that time zone.
    pub async fn start_in(zone: Option<&str>, script: &str) -> Self {
        Self::start_with(zone, &[], script).await
    }

    /// The same, with more options.
    pub async fn start_with(zone: Option<&str>, options: &[&str], script: &str) -> Self {
        let home = Home::new(1);
        let datadir = format!("--datadir={}", home.path().join("data").display());
        // A server that starts deletes every temporary table in its `tmpdir`, even those of another.
        let tmpdir = format!("--tmpdir={}", home.path().display());
        let install = [
            "--no-defaults",
            &datadir,
            &tmpdir,
            "--auth-root-authentication-method=normal",
            "--skip-test-db",
        ];
        run("mariadb-install-db", &[&install[..], &SMALL].concat()).await.ok();
        // Only root has its folder on the path.
        let program =
            Some("/usr/sbin/mariadbd").filter(|path| Path::new(path).exists()).unwrap_or("mariadbd");
        let mut command = Command::new(program);
        command
            .args(["--no-defaults", &datadir, "--user=root", "--bind-address=127.0.0.1", "--socket=socket"])
            .arg(format!("--port={}", home.port()))
            .arg(tmpdir)
            .args(SMALL)
            .args(options)
            .envs(zone.map(|zone| ("TZ", zone)))
            .stderr(Stdio::null())
            .kill_on_drop(true);
        let process = command.spawn().expect("mariadbd is installed: try `make test`");
        let server = Self { command, process, home };
        server.connect().await.query(script).await.unwrap();
        server
    }

    /// Kills it, and starts it again.
    pub async fn restart(&mut self) {
        self.process.kill().await.unwrap();
        self.process = self.command.spawn().unwrap();
    }

    /// How `root` logs in.
    pub fn options(&self) -> Options {
        Options::new(format!("127.0.0.1:{}", self.home.port()), "root", "")
    }

    /// Opens a session.
    pub async fn connect(&self) -> Connection {
        eventually("MariaDB", async || Connection::open(&self.options()).await.ok()).await
    }

    /// Copies it with `mariadb-backup`, into a new folder of that name, and leaves the copy unprepared.
    pub async fn back_up(&self, name: &str) -> PathBuf {
        let (dir, port) = (self.home.path().join(name), format!("--port={}", self.home.port()));
        let target = format!("--target-dir={}", dir.display());
        run(
            "mariadb-backup",
            &["--no-defaults", "--backup", &target, "--host=127.0.0.1", &port, "--user=root"],
        )
        .await
        .ok();
        dir
    }

    /// Its data directory.
    pub fn datadir(&self) -> PathBuf {
        self.home.path().join("data")
    }
}
