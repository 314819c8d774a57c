//! Connects to a store that shows itself to be the primary, or for a reader to a replica. The client has been sent nothing yet, so
//! any number of attempts may fail without its noticing.

use std::future::pending;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use synod_route::Route;
use synod_types::{Epoch, MemberId};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::Router;
use crate::protocol::Protocol;

/// How often a primary that is not ready yet is tried. This adds little to the pause of a switchover.
const RETRY: Duration = Duration::from_millis(2);

/// A replica that takes longer to answer is passed over.
const REPLICA_WITHIN: Duration = Duration::from_secs(1);

/// A connection to a store, on which nothing has been sent.
pub struct Upstream {
    pub socket: TcpStream,
    /// What has been read from it, and is due to the client.
    pub greeting: Vec<u8>,
    pub member: MemberId,
    pub epoch: Epoch,
    pub is_replica: bool,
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

    /// Connects to the next healthy replica in turn that answers, or else to the primary.
    pub(crate) async fn dial_for_reads(&self) -> Upstream {
        let Route { epoch, mut readers, .. } = self.route.borrow().clone();
        let first = self.readers_dialled.fetch_add(1, Relaxed) % readers.len().max(1);
        readers.rotate_left(first);
        for (member, address) in readers {
            let attempt = async { self.protocol.probe_replica(connect(&address).await?).await };
            if let Ok(Some((socket, greeting))) = timeout((self.lease / 2).min(REPLICA_WITHIN), attempt).await
            {
                return Upstream { socket, greeting, member, epoch, is_replica: true };
            }
        }
        self.dial().await
    }

    /// Sends each store `request` on a new connection, and waits until they hang up, which shows that they have acted on it.
    pub(crate) async fn tell_every_store(&self, request: &[u8]) {
        let stores = self.route.borrow().stores.clone();
        let calls = stores.into_iter().map(|(_, address)| {
            let request = request.to_vec();
            timeout(REPLICA_WITHIN, async move {
                let mut store = connect(&address).await?;
                store.write_all(&request).await.ok()?;
                store.read_u8().await.ok()
            })
        });
        JoinSet::from_iter(calls).join_all().await;
    }

    /// One connection keeps trying while the rest wait, so that a store which is still applying its
    /// backlog is not slowed by thousands of attempts.
    async fn dial_by(&self, route: &Route) -> Upstream {
        let Some((member, address)) = &route.primary else { return pending().await };
        let mut probing = None;
        loop {
            if let Some((socket, greeting)) = self.connect_if_primary(*member, address).await {
                return Upstream { socket, greeting, member: *member, epoch: route.epoch, is_replica: false };
            }
            sleep(RETRY).await;
            probing = probing.or_else(|| self.probe.try_write().ok());
            if probing.is_none() {
                drop(self.probe.read().await);
            }
        }
    }

    async fn connect_if_primary(&self, member: MemberId, address: &str) -> Option<(TcpStream, Vec<u8>)> {
        self.protocol.probe(member, connect(address).await?).await
    }
}

async fn connect(address: &str) -> Option<TcpStream> {
    let socket = synod_net::connect(address).await.ok()?;
    synod_mysql_protocol::tune(&socket).ok().map(|()| socket)
}
