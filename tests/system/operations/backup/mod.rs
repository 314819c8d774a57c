//! `synod backup` and `synod restore`, on real clusters. The archive's own logic is tested in its crate.

mod confirming;
mod damage;
mod interruptions;
mod obstacles;
mod recipes;
mod replaying;
mod restoring;
mod secrets;
mod summing;
mod texts;
mod voids;
mod witnesses;

use std::fs::File;
use std::path::PathBuf;
use std::process::Stdio;

use rand::distr::{Alphanumeric, SampleString};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use synod_types::Position;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::support::*;

/// Somewhere to back up to, and the commands that use it.
pub struct Place {
    pub name: String,
    environment: Vec<String>,
    dir: TempDir,
}

/// A command that runs in the background, and is killed when this is dropped.
pub struct Background {
    child: Child,
    output: PathBuf,
}

impl Place {
    pub fn folder() -> Self {
        let dir = TempDir::with_prefix("synod-test-archive-").unwrap();
        Self { name: dir.path().join("archive").display().to_string(), environment: Vec::new(), dir }
    }

    /// A folder that holds an archive already.
    pub fn at(folder: &std::path::Path) -> Self {
        Self { name: folder.display().to_string(), ..Self::folder() }
    }

    /// A prefix in an S3 server, which runs for as long as the second value is kept.
    async fn bucket() -> (Self, impl Sized) {
        let ports = PortBlock::claim(1);
        let (port, script) =
            (ports.ports.0, concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/s3-server"));
        run(script, &[]).await.ok();
        let server = Command::new(script)
            .arg(port.to_string())
            .stderr(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .unwrap();
        let bucket = format!("http://127.0.0.1:{port}/backups");
        wait_until("a bucket", async || {
            run("curl", &["--fail", "--noproxy", "*", "-X", "PUT", &bucket]).await.code == Some(0)
        })
        .await;
        let environment = [
            &format!("AWS_ENDPOINT_URL=http://127.0.0.1:{port}"),
            "AWS_ACCESS_KEY_ID=id",
            "AWS_SECRET_ACCESS_KEY=key",
            "NO_PROXY=127.0.0.1",
        ];
        let place = Self {
            name: "s3://backups/ledger".into(),
            environment: environment.map(String::from).into(),
            ..Self::folder()
        };
        (place, (server, ports))
    }

    /// Runs `synod` with the words of `line`, in which PLACE stands for this place.
    pub async fn synod(&self, line: &str) -> Run {
        run("env", &Vec::from_iter(self.words(line).iter().map(String::as_str))).await
    }

    fn spawn(&self, line: &str) -> Background {
        let output = self.dir.path().join(format!("{}.out", rand::random::<u64>()));
        let mut command = Command::new("env");
        command.args(self.words(line)).stdout(Stdio::null()).stderr(File::create(&output).unwrap());
        Background { child: command.kill_on_drop(true).spawn().unwrap(), output }
    }

    fn words(&self, line: &str) -> Vec<String> {
        let words = line.split_whitespace().map(|word| word.replace("PLACE", &self.name));
        self.environment.iter().cloned().chain([BINARY.into()]).chain(words).collect()
    }

    pub async fn back_up(&self, cluster: &Cluster) -> String {
        self.synod(&format!("backup create --dir {} --to PLACE", cluster.folder)).await.ok()
    }

    /// The same without the comparison of the members, so that the backup may have wrong rows.
    pub async fn back_up_unconfirmed(&self, cluster: &Cluster) -> String {
        self.synod(&format!("backup create --dir {} --to PLACE --no-compare", cluster.folder)).await.ok()
    }

    /// Starts an archiver, and returns once it has archived all that is committed by now.
    pub async fn follow(&self, cluster: &Cluster) -> Background {
        let archiver =
            self.spawn(&format!("backup follow --dir {} --to PLACE --interval 50ms", cluster.folder));
        self.catch_up(cluster).await;
        archiver
    }

    /// Waits until the cluster knows that all that is committed by now is archived.
    pub async fn catch_up(&self, cluster: &Cluster) {
        let end = Some(end_of_log(cluster).await);
        let has_it = |report: &ClusterReport| {
            report.archives.iter().any(|it| it.place == self.name && it.archived >= end)
        };
        cluster.wait_for("the archive to catch up", has_it).await;
    }

    async fn list(&self) -> Value {
        serde_json::from_str(&self.synod("backup list --json --from PLACE").await.stdout).unwrap_or_default()
    }

    /// A cluster of that many members that is restored with `options`, and not started.
    pub async fn try_restore(&self, members: u8, options: &str) -> (Cluster, Run) {
        let new = Cluster::laid_out_in(Home::new(1), "restored");
        let modest = "--set store.memory=64MiB --set store.threads=2 --set log.segment_size=4MiB";
        let layout =
            format!("--dir {} --port {} --members {members} --password {PASSWORD}", new.folder, new.ports.0);
        let run = self.synod(&format!("restore --from PLACE {layout} {modest} {options}")).await;
        (new, run)
    }

    pub async fn restore(&self, members: u8, options: &str) -> Cluster {
        let (new, run) = self.try_restore(members, options).await;
        run.ok();
        new.synod("up").await.ok();
        new
    }
}

impl Background {
    fn output(&self) -> String {
        std::fs::read_to_string(&self.output).unwrap()
    }

    async fn wait_for_output(&self, words: &str) {
        wait_until(&format!("a command to say `{words}`"), async || self.output().contains(words)).await;
    }

    fn signal(&self, signal: Signal) {
        kill_process(Pid::from_raw(self.child.id().unwrap() as i32).unwrap(), signal).unwrap();
    }

    async fn kill(mut self) {
        self.child.kill().await.unwrap();
    }

    /// Waits for its end, and returns its exit status and its messages.
    async fn finish(mut self) -> Run {
        let code = tokio::time::timeout(PATIENCE, self.child.wait()).await.expect("it ends").unwrap().code();
        Run { code, stdout: String::new(), stderr: self.output() }
    }

    pub async fn stop(self) {
        self.signal(Signal::TERM);
        self.finish().await.ok();
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("---- a command in the background ----\n{}", self.output());
        }
    }
}

async fn end_of_log(cluster: &Cluster) -> Position {
    cluster.remote().insist(PATIENCE, async |log| log.confirm().await).await.unwrap()
}

/// The lines of `synod tail`.
async fn tail(cluster: &Cluster, from: Position) -> Vec<Value> {
    let lines = cluster.synod(&format!("tail --from {from}")).await.ok();
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Adds rows of about a MiB each, which do not compress, to the table `ballast`.
async fn add_ballast(cluster: &Cluster, rows: std::ops::Range<u32>) {
    cluster.write("CREATE TABLE IF NOT EXISTS ballast (id INT PRIMARY KEY, text LONGTEXT)").await;
    for id in rows {
        let text = Alphanumeric.sample_string(&mut rand::rng(), 1 << 20);
        let row = format!("DELETE FROM ballast WHERE id = {id}; INSERT INTO ballast VALUES ({id}, '{text}')");
        cluster.write(&format!("BEGIN; {row}; COMMIT")).await;
    }
}

async fn scalar(cluster: &Cluster, sql: &str) -> String {
    cluster.write(sql).await.text().remove(0).remove(0)
}
