//! A guestbook, replicated by the runtime: `cargo run --release --example guestbook`.
//!
//! `engine.rs` is all that the guestbook supplies. This file starts three members and plays one failover:
//! the primary commits two lines, and freezes in the middle of a third. Another member takes over. The
//! first wakes up, has its line refused, and follows.

mod engine;

use std::net::TcpListener;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use synod_client::{Credentials, Identity};
use synod_config::{Config, ConfigFile, Ports};
use synod_runtime::Runtime;
use synod_telemetry::Metrics;
use synod_types::{ClusterId, MemberId, Outcome, TxnId};
use tokio::time::{sleep, timeout};

use self::engine::{Guestbook, Writer};

const CLUSTER: ClusterId = ClusterId(1);
const WAIT: Duration = Duration::from_secs(30);

#[tokio::main]
async fn main() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let (stores, addresses) = start_members(folder.path()).await?;

    let (first, writer) = primary(&stores, None).await?;
    let kept = sign(&writer, "Ada was here").await?;
    sign(&writer, "So was Grace").await?;

    // Renewing the lease takes the commit lock, so a session that never lets go of it costs the lease.
    let (wake, asleep) = mpsc::channel::<()>();
    let frozen = std::thread::spawn(move || {
        let mut sequencer = writer.sequencer.lock();
        let line = sequencer.push("Edsger was too late");
        let _ = asleep.recv();
        line
    });
    println!("member {first} has frozen");

    let (second, writer) = primary(&stores, Some(first)).await?;
    println!("member {second} has taken over");
    sign(&writer, "Leslie took over").await?;
    drop(wake);
    let lost = frozen.join().ok().flatten().context("the third line was not sequenced")?.id;

    for store in &stores {
        let lines = timeout(WAIT, read_latest(store)).await?;
        println!("member {} has {lines:?}", store.member());
        ensure!(lines == ["Ada was here", "So was Grace", "Leslie took over"]);
    }
    for (id, expected) in [(kept, Outcome::Committed), (lost, Outcome::Aborted)] {
        let outcome = stores[0].outcome(id, None, WAIT).await;
        println!("transaction {id} is {outcome}");
        ensure!(outcome == expected);
    }
    let comparison =
        synod_runtime::verify(&Credentials::plaintext(CLUSTER, Identity::Admin), &addresses).await?;
    println!("{comparison}");
    ensure!(comparison.is_same() && comparison.rows == 3);
    Ok(())
}

async fn sign(writer: &Writer, line: &str) -> Result<TxnId> {
    writer.sign(line).await.map_err(|_| anyhow!("{line:?} was not acknowledged"))
}

/// Reads every acknowledged line. A session that the store's change of role cuts short is opened again.
async fn read_latest(store: &Runtime<Guestbook>) -> Vec<String> {
    loop {
        if let Ok(admission) = store.admit()
            && store.wait_latest(&admission, WAIT).await.is_ok()
        {
            return admission.engine().lines();
        }
        sleep(Duration::from_millis(10)).await;
    }
}

/// Waits until a member other than `except` is the primary.
async fn primary(stores: &[Runtime<Guestbook>], except: Option<MemberId>) -> Result<(MemberId, Writer)> {
    let find = async {
        loop {
            let mut others = stores.iter().filter(|store| Some(store.member()) != except);
            match others.find_map(|store| Some((store.member(), store.admit().ok()?.primary()?.clone()))) {
                Some(found) => return found,
                None => sleep(Duration::from_millis(10)).await,
            }
        }
    };
    timeout(WAIT, find).await.context("no member became the primary")
}

/// Starts three log nodes and three stores in this process, and gives the stores with their addresses. In
/// production each member has a machine of its own, and its log node is a `synod log` process.
async fn start_members(folder: &Path) -> Result<(Vec<Runtime<Guestbook>>, Vec<(MemberId, String)>)> {
    let members = [1, 2, 3].map(MemberId::new);
    let is_free = |ports: &Ports| {
        let mut wanted = members.iter().flat_map(|&member| [ports.log(member), ports.store(member)]);
        wanted.all(|address| TcpListener::bind(address).is_ok())
    };
    let ports = (4500..5000).step_by(50).map(Ports).find(is_free).context("no free ports")?;
    let mut stores = Vec::new();
    for member in members {
        let mut config = Config::local(CLUSTER, member, 3, ports).rooted_at(&folder.join(member.to_string()));
        (config.log.metrics, config.store.metrics) = (None, None);
        synod_node::create(&config)?;
        stores.push(Runtime::start(&config, Metrics::new()).await?);
        tokio::spawn(synod_node::run(config, std::future::pending()));
    }
    Ok((stores, members.map(|member| (member, ports.store(member).to_string())).into()))
}

#[test]
fn the_guestbook_survives_a_failover() {
    main().unwrap();
}
