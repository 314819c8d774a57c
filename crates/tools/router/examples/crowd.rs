//! What many routers are to one log node, from a single process. `bench/crowds` runs it.
//!
//! `crowd ROUTER.TOML MEMBER COUNT` watches that member as COUNT routers would, prints a line once
//! all of them have been answered, and goes on until its standard input is closed.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use synod_client::{Client, Credentials, Identity};
use synod_config::{ConfigFile, RouterConfig};
use tokio::io::AsyncReadExt;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [file, member, count] = &args[..] else { bail!("usage: crowd ROUTER.TOML MEMBER COUNT") };
    let (config, member) = (RouterConfig::load(file)?, member.parse()?);
    let tls = config.tls.context("the cluster has no certificates")?;
    let credentials =
        Credentials::from_files(config.cluster, Identity::Router, &tls.ca, &tls.cert, &tls.key)?;
    let peer = config.peers.iter().find(|peer| peer.id == member).context("there is no such member")?;
    let client = Client::of_member(credentials, &peer.log, member);

    let (began, mut routers) = (Instant::now(), Vec::new());
    for _ in 0..count.parse()? {
        routers.push(client.watch());
        tokio::task::yield_now().await;
    }
    let (mut input, mut answered) = (tokio::io::stdin(), false);
    while tokio::time::timeout(Duration::from_millis(100), input.read_u8()).await.is_err() {
        if !answered && routers.iter().all(|views| views.borrow().is_some()) {
            println!("{:.1}", began.elapsed().as_secs_f64());
            answered = true;
        }
    }
    Ok(())
}
