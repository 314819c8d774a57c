//! A replica is a stock standby. The store poses as its WAL sender, and so it receives only what is chosen.

mod backlog;
mod sender;
mod wire;

use std::os::unix::net::UnixListener;
use std::sync::Arc;

use parking_lot::{Condvar, Mutex};
use synod_runtime::Fault;
use synod_types::Batch;
use tokio::sync::Notify;

pub use self::backlog::Backlog;
use crate::instance::Instance;

/// Applying waits while the standby has this much to replay.
const MOST_QUEUED_BYTES: u64 = 64 << 20;

/// The way from the log to the standby.
pub struct Feed {
    pub backlog: Mutex<Backlog>,
    /// Wakes the sender.
    has_grown: Condvar,
    has_shrunk: Notify,
}

impl Feed {
    pub fn new(backlog: Backlog) -> Self {
        Self { backlog: Mutex::new(backlog), has_grown: Condvar::new(), has_shrunk: Notify::new() }
    }
}

/// Queues a chosen batch for the standby.
pub async fn apply(instance: &Arc<Instance>, batch: Batch) -> Result<(), Fault> {
    let feed = &instance.feed;
    loop {
        let has_shrunk = feed.has_shrunk.notified();
        if feed.backlog.lock().unreplayed_bytes() < MOST_QUEUED_BYTES {
            break;
        }
        has_shrunk.await;
    }
    let Some(batch) = feed.backlog.lock().new_part_of(&batch)? else { return Ok(()) };
    let timeline = feed.backlog.lock().timeline_begun_by(&batch)?;
    if let Some(timeline) = timeline {
        let instance = instance.clone();
        let saving = tokio::task::spawn_blocking(move || instance.follow(timeline));
        saving.await.map_err(|error| Fault::Restart(error.to_string()))??;
    }
    feed.backlog.lock().push(&batch, &instance.progress)?;
    feed.has_grown.notify_all();
    Ok(())
}

/// Serves one connection of the standby after another, until `listener` is shut down.
pub fn serve_standby(instance: &Instance, listener: &UnixListener) {
    while let Ok((socket, _)) = listener.accept() {
        // The standby hangs up whenever it restarts its receiver, and then calls again.
        if let Err(error) = sender::serve(instance, socket) {
            tracing::debug!("the standby has hung up: {error}");
        }
    }
}
