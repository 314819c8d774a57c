//! Everything that history needs from the world around it.
//!
//! The log node supplies a real clock, threads and sockets. The simulator supplies its own, and so
//! runs the same code deterministically. For that reason every `select!` in this crate is biased.

use std::time::Duration;

use synod_types::MemberId;

use crate::{Request, Response};

/// A clock, a place to do disk work, and a way to reach the other log nodes.
pub trait Host: Send + Sync + 'static {
    /// A connection to a peer's [`Session`](crate::Session).
    type Link: Link;

    /// A reading of the monotonic clock, from any origin.
    fn now(&self) -> Duration;

    /// Waits for so long.
    fn sleep(&self, time: Duration) -> impl Future<Output = ()> + Send;

    /// Runs `work` where it may wait for the disk. Once begun, it is finished even if the future is dropped.
    fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send;

    /// Connects to that member's log node. `None` if it cannot be reached.
    fn dial(&self, member: MemberId, address: &str) -> impl Future<Output = Option<Self::Link>> + Send;

    /// Counts a stretch of a file that was found damaged or missing.
    fn count_damage(&self);

    /// Counts bytes of entries that were fetched from a peer.
    fn count_filled(&self, bytes: u64);
}

/// The asking end of a connection to a peer.
pub trait Link: Send + 'static {
    /// Sends a request and waits for its response. `None` if the connection has failed.
    fn ask(&mut self, request: Request) -> impl Future<Output = Option<Response>> + Send;
}

/// Gives up on `work` after `limit`.
pub(crate) async fn timeout<T>(
    host: &impl Host,
    limit: Duration,
    work: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        biased;
        done = work => Some(done),
        () = host.sleep(limit) => None,
    }
}

/// Does disk work on a value, and then hands the value back.
pub(crate) async fn blocking_with<V: Send + 'static, T: Send + 'static>(
    host: &impl Host,
    mut value: V,
    work: impl FnOnce(&mut V) -> std::io::Result<T> + Send + 'static,
) -> std::io::Result<(V, T)> {
    host.blocking(move || work(&mut value).map(|result| (value, result))).await
}
