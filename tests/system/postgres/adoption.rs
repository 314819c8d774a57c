//! Taking over from an ordinary server while it runs.

use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Output};
use std::time::Instant;

use tempfile::TempDir;

use super::support::{MANY_SUBTRANSACTIONS, Session, read_everywhere};
use crate::support::{BINARY, Cluster, DATABASE, Home, PASSWORD, USER, eventually, run, wait_until};

/// A stock server without checksums, on its second timeline. It is stopped when this is dropped.
struct Origin(TempDir);

impl Origin {
    fn start(port: u16) -> Self {
        let origin = Self(TempDir::new().unwrap());
        std::fs::set_permissions(origin.0.path(), std::fs::Permissions::from_mode(0o777)).unwrap();
        origin.must(&format!(
            "echo secret > password; initdb --no-sync -U postgres -A scram-sha-256 --pwfile password
             pg_checksums --disable --no-sync || true
             printf '%s\\n' port={port} fsync=off \"unix_socket_directories=''\" \"listen_addresses='127.0.0.1'\" >> data/postgresql.conf
             touch data/standby.signal; pg_ctl -l log start; pg_ctl promote
             PGPASSWORD=secret createdb -h 127.0.0.1 -p {port} -U postgres {DATABASE}"
        ));
        origin
    }

    fn must(&self, script: &str) {
        let output = self.shell(script);
        assert!(output.status.success(), "{output:?}");
    }

    fn shell(&self, script: &str) -> Output {
        let mut command = Command::new("env");
        if rustix::process::geteuid().is_root() {
            command.args(["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups"]);
        }
        command.args(["sh", "-ec", &format!("PATH=$(pg_config --bindir):$PATH; {script}")]);
        command.env("PGDATA", "data").env("LC_ALL", "C.UTF-8").current_dir(self.0.path()).output().unwrap()
    }
}

impl Drop for Origin {
    fn drop(&mut self) {
        self.shell("pg_ctl stop -m immediate");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_server_is_adopted_with_every_row_that_it_has_acknowledged() {
    let cluster = Cluster::laid_out_in(Home::new(1), "cluster");
    // That is the SQL port of a member which this cluster lacks.
    let address = SocketAddr::from(([127, 0, 0, 1], cluster.ports.0 + 9));
    let origin = Origin::start(address.port());
    let adopt = async |url: &str, database: &str| {
        let line = format!(
            "PGPASSWORD=secret {BINARY} up --no-start --engine postgres --adopt {url} --dir {} --port {} --user {USER} \
             --password {PASSWORD} --database {database} --set store.memory=64MiB --set store.max_connections=100",
            cluster.folder, cluster.ports.0
        );
        run("env", &Vec::from_iter(line.split_whitespace())).await
    };
    let url = format!("postgresql://postgres@{address}/postgres");
    adopt("/nonexistent", DATABASE).await.fails(1, "takes a running primary");
    adopt(&url, "other").await.fails(1, "no such database");
    let open = async || Session::open_as(address, "postgres", "secret").await.unwrap();
    let (writer, watcher) = (open().await, open().await);
    watcher.run("CREATE TABLE t (id int)").await;
    watcher.run(MANY_SUBTRANSACTIONS).await;
    adopt(&url, DATABASE).await.ok();
    watcher.run("ROLLBACK; DROP TABLE t").await;

    writer.run("CREATE TABLE t (id int PRIMARY KEY); GRANT ALL ON t TO PUBLIC").await;
    let writing = tokio::spawn(async move {
        let mut acknowledged = 0;
        while writer.try_run(&format!("INSERT INTO t VALUES ({acknowledged} + 1)")).await.is_ok() {
            acknowledged += 1;
        }
        (acknowledged, Instant::now())
    });
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
    let followers = "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'";
    wait_until("the members to follow", async || watcher.run(followers).await == "3").await;

    origin.must("touch data/standby.signal; pg_ctl -l log restart");
    let (acknowledged, stopped) = writing.await.unwrap();
    let cut_over = format!(
        "PGPASSWORD=secret {BINARY} cut-over --dir {} --server {address} --user postgres",
        cluster.folder
    );
    run("env", &Vec::from_iter(cut_over.split_whitespace())).await.ok();
    let old_user = async || Session::open_as(cluster.ports.router(), "postgres", "secret").await.ok();
    let session = eventually("the cluster", old_user).await;
    session.run("INSERT INTO t VALUES (0)").await;
    println!("writes stopped for {:?}, after {acknowledged} rows", stopped.elapsed());

    wait_until("the functions", async || session.try_run("SELECT synod_txn_id()").await.is_ok()).await;
    let rows =
        read_everywhere(&cluster, &format!("SELECT count(*) - 1 FROM t WHERE id <= {acknowledged}")).await;
    assert_eq!(rows, [acknowledged.to_string()]);
    assert_eq!(read_everywhere(&cluster, "SHOW data_checksums").await, ["on"]);
    let insert = async |options| {
        let sql = "--command=INSERT INTO t VALUES (-1)";
        run(
            "env",
            &[
                "PGPASSWORD=secret",
                options,
                "psql",
                "--set=VERBOSITY=verbose",
                sql,
                &format!("postgresql://postgres@{address}/{DATABASE}"),
            ],
        )
        .await
    };
    insert("PGOPTIONS=").await.fails(2, "closed by synod cut-over");
    insert("PGOPTIONS=-c local_preload_libraries=").await.fails(1, "25006");
}
