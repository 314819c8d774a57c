//! What the server does instead of joining a cluster, when `synod restore` has started it.

use std::error::Error;

use synod_mariadb_server::Feed;
use synod_runtime::Engine;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::engine::MariaDb;
use crate::member::Member;

/// Applies all that comes from `feed`, makes it durable, and answers with the rows' tip.
pub async fn run(member: &'static Member, mut feed: Feed) -> Result<(), Box<dyn Error>> {
    let (sender, batches) = mpsc::channel(1);
    let reading = spawn_blocking(move || {
        while let Some(batch) = feed.receive()?
            && sender.blocking_send(batch).is_ok()
        {}
        Ok::<_, std::io::Error>(feed)
    });
    let engine = MariaDb::open(".".as_ref(), &member.config)?;
    let tip = synod_runtime::replay(&engine, batches).await?;
    let mut feed = reading.await??;
    spawn_blocking(move || member.keeper.flush_now(member, tip.position)).await??;
    Ok(feed.send(&tip)?)
}
