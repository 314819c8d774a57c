//! Connects to a store that shows itself to be the primary. The client has been sent nothing yet, so
//! any number of attempts may fail without its noticing.

use std::future::pending;
use std::time::Duration;

use synod_route::Route;
use synod_types::{Epoch, MemberId};
use tokio::net::TcpStream;
use tokio::time::sleep;

use crate::Router;
use crate::protocol::Protocol;

/// How often a primary that is not ready yet is tried. This adds little to the pause of a switchover.
const RETRY: Duration = Duration::from_millis(2);

/// A connection to the primary, on which nothing has been sent.
pub struct Upstream {
    pub socket: TcpStream,
    /// What has been read from it, and is due to the client.
    pub greeting: Vec<u8>,
    pub member: MemberId,
    pub epoch: Epoch,
}

impl<P: Protocol> Router<P> {
    /// Connects to the primary, waiting for as long as that takes. An attempt on a frozen store is
    /// abandoned as soon as the route changes.
    pub(crate) async fn dial(&self) -> Upstream {
        let mut routes = self.route.clone();
        loop {
            let route = routes.borrow_and_update().clone();
            tokio::select! {
                upstream = self.dial_by(&route) => return upstream,
                Ok(()) = routes.changed() => {}
            }
        }
    }

    /// One connection keeps trying while the rest wait, so that a store which is still applying its
    /// backlog is not slowed by thousands of attempts.
    async fn dial_by(&self, route: &Route) -> Upstream {
        let Some((member, address)) = &route.primary else { return pending().await };
        let mut probing = None;
        loop {
            if let Some((socket, greeting)) = self.connect_if_primary(*member, address).await {
                return Upstream { socket, greeting, member: *member, epoch: route.epoch };
            }
            sleep(RETRY).await;
            probing = probing.or_else(|| self.probe.try_write().ok());
            if probing.is_none() {
                drop(self.probe.read().await);
            }
        }
    }

    async fn connect_if_primary(&self, member: MemberId, address: &str) -> Option<(TcpStream, Vec<u8>)> {
        let socket = TcpStream::connect(address).await.ok()?;
        synod_mysql_protocol::tune(&socket).ok()?;
        self.protocol.probe(member, socket).await
    }
}
