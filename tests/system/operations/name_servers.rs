//! An operator's commands while name servers are silent. The test has a network and mounts of its own.

use std::fs;

use tokio::net::UdpSocket;

use crate::promises::filling_disks::SmallDisk;
use crate::support::*;

/// Answers that every name has the address 127.0.0.1, and no other.
async fn serve_names(socket: UdpSocket) {
    const HEADER: usize = 12;
    const RECORD: [u8; 16] = [0xc0, HEADER as u8, 0, 1, 0, 1, 0, 0, 0, 60, 0, 4, 127, 0, 0, 1];
    let mut query = [0; 512];
    while let Ok((_, asker)) = socket.recv_from(&mut query).await {
        let kind_at = HEADER + query[HEADER..].iter().position(|&byte| byte == 0).unwrap() + 1;
        let answers = u8::from(query[kind_at..kind_at + 2] == [0, 1]);
        let header = [query[0], query[1], 0x85, 0x80, 0, 1, 0, answers, 0, 0, 0, 0];
        let reply = [&header, &query[HEADER..kind_at + 4], &RECORD.repeat(answers.into())].concat();
        socket.send_to(&reply, asker).await.unwrap();
    }
}

#[tokio::test]
async fn commands_work_while_one_name_server_is_silent_and_status_claims_no_outage_while_all_are() {
    if !SmallDisk::may_mount().await {
        return;
    }
    // SAFETY: this changes only the network of the calling thread, and of what it starts.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNET) }, 0);
    run("ip", &["link", "set", "lo", "up"]).await.ok();
    let cluster = Cluster::start().await;
    let admin = cluster.folder.admin_file();
    fs::write(&admin, fs::read_to_string(&admin).unwrap().replace("127.0.0.1", "db.test")).unwrap();
    for (name, text) in
        [("resolv.conf", "nameserver 127.0.0.2\nnameserver 127.0.0.3\n"), ("nsswitch.conf", "hosts: dns\n")]
    {
        let file = cluster.folder.path().join(name);
        fs::write(&file, text).unwrap();
        run("mount", &["--bind", file.to_str().unwrap(), &format!("/etc/{name}")]).await.ok();
    }
    let _silent = UdpSocket::bind("127.0.0.2:53").await.unwrap();
    let second = tokio::spawn(serve_names(UdpSocket::bind("127.0.0.3:53").await.unwrap()));

    wait_until("a healthy status", async || cluster.synod("status").await.stdout.starts_with("healthy"))
        .await;
    cluster.synod("switchover").await.ok();

    second.abort();
    let said = cluster.synod("status").await.fails(1, "names cannot be looked up").stdout;
    assert!(said.starts_with("unknown") && said.contains("name servers"), "{said}");
}
