//! Who gets in: removed members, certificates over their life, and crowds at the ports.

mod certificates;
mod crowds;
mod messages;
mod older_recoveries;
mod removal;
mod stale_member;
pub mod strays;

use std::path::Path;

use serde::{Deserialize, Serialize};
use synod_client::protocol::Call;
use synod_client::{Credentials, Identity};
use synod_config::TlsFiles;
use synod_net::{Purpose, dial};
use synod_types::Position;

use crate::support::*;

/// The store's protocol as an intruder would write it down.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum StoreCall {
    Status,
    Verify,
    Checkpoint,
}

impl Purpose for StoreCall {
    const PROTOCOL: &'static str = "store/2";

    fn permits(&self, _: Identity, _: Identity) -> bool {
        true
    }
}

/// The certificate in `folder` as it is now, whatever becomes of the files.
fn credentials_in(cluster: &Cluster, identity: Identity, folder: impl AsRef<Path>) -> Credentials {
    let TlsFiles { ca, cert, key } = TlsFiles::in_folder(cluster.folder.path().join(folder));
    let id = cluster.folder.admin().unwrap().cluster;
    Credentials::load(id, identity, Some([&ca, &cert, &key]), Some(cluster.folder.path())).unwrap()
}

/// The calls with which `caller` is let into either of a member's ports.
async fn open_ports(cluster: &Cluster, caller: &Credentials, member: u8) -> Vec<String> {
    let config = cluster.config(member);
    let (log, store) = (config.log.listen.to_string(), config.store.listen.to_string());
    let mut open = Vec::new();
    let subscribe = Call::Subscribe { after: Position(0) };
    for call in [Call::Peer { bulk: false }, Call::History, subscribe, Call::Watch, Call::Ask] {
        open.extend(dial(caller, &log, None, &call, None).await.map(|_| format!("{call:?}")));
    }
    for call in [StoreCall::Status, StoreCall::Verify, StoreCall::Checkpoint] {
        open.extend(dial(caller, &store, None, &call, None).await.map(|_| format!("{call:?}")));
    }
    open
}

async fn wait_until_shut_out(cluster: &Cluster, caller: &Credentials, members: &[u8]) {
    for &member in members {
        let is_shut_out = async || open_ports(cluster, caller, member).await.is_empty();
        wait_until(&format!("member {member} to refuse {caller:?}"), is_shut_out).await;
    }
}

/// Whether the stock client logs in through the router over TLS, with that CA file.
async fn logs_in_trusting(cluster: &Cluster, ca: &Path) -> bool {
    let (port, password) = (format!("-P{}", cluster.ports.router().port()), format!("-p{PASSWORD}"));
    let ca = format!("--ssl-ca={}", ca.display());
    let args = [
        "--no-defaults",
        "-h127.0.0.1",
        &port,
        "-u",
        USER,
        &password,
        &ca,
        "--ssl-verify-server-cert",
        "-eSELECT 1",
    ];
    run("mysql", &args).await.code == Some(0)
}
