//! No client can take the file descriptors that a store needs for its own files.

use std::os::unix::process::CommandExt;
use std::time::Duration;

use rustix::process::{Resource, Rlimit, setrlimit};
use synod_mysql_protocol::client::Connection;
use synod_mysql_protocol::command;
use tokio::net::TcpStream;

use crate::support::*;

const LIMIT: u64 = 256;

#[tokio::test]
async fn sessions_logins_and_closing_sockets_together_leave_the_store_its_files() {
    let cluster = Cluster::of(1).set("store.flush_interval=50ms").start().await;
    cluster.kill(store(1));
    cluster.spawn_with(store(1), |command| {
        let limit = || Rlimit { current: Some(LIMIT), maximum: Some(LIMIT) };
        // SAFETY: this is one system call, which may be made between fork and exec.
        unsafe { command.pre_exec(move || Ok(setrlimit(Resource::Nofile, limit())?)) };
    });
    let mut writer = cluster.connect_primary().await;
    writer.query("CREATE TABLE t (id INT PRIMARY KEY)").await.unwrap();

    // First sessions that the store ends, then ones that stay, then strangers. Nobody closes a socket.
    let (options, mut sessions, mut strangers) = (cluster.options(1), Vec::new(), Vec::new());
    for n in 0..2 * LIMIT {
        let Ok(mut session) = Connection::open(&options).await else { break };
        if n < LIMIT {
            session.send_command(command::CHANGE_USER, b"");
            session.receive().await.unwrap();
        }
        sessions.push(session);
    }
    for _ in 0..LIMIT {
        strangers.push(TcpStream::connect(&options.address).await.unwrap());
    }

    // Each flush opens a new file.
    for id in 0..20 {
        writer.query(format!("INSERT INTO t VALUES ({id})")).await.unwrap();
        tokio::time::sleep(Duration::from_millis(30)).await;
    }
    let pid = cluster.pid(store(1)).expect("the store has stopped").as_raw_nonzero();
    let held = std::fs::read_dir(format!("/proc/{pid}/fd")).unwrap().count() as u64;
    assert!(held < LIMIT * 3 / 4, "{held} descriptors");
    assert!(cluster.output(store(1)).contains("the limit on open files leaves room for"));
}
