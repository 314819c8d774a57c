//! A task for each connection that was let in. Who may call for what is settled by then: see
//! [`Call`].

mod cover;
mod force;
mod orders;
mod outcome;
mod priority;
mod questions;
mod store;
mod subscription;
mod vetting;
mod watch;

use std::rc::Rc;

use synod_client::protocol::Call;
use synod_net::{Caller, Connection, Error, Identity, Listener};
use tokio::task::spawn_local;
use tracing::warn;

pub use self::orders::{Relay, retire};
pub use self::watch::Routers;
use crate::links::Inbox;
use crate::node::Shared;

pub async fn accept(node: Shared, mut listener: Listener<Call>) {
    let relay = Rc::new(orders::Relay::default());
    loop {
        let (caller, call) = listener.accept().await;
        let (node, relay) = (node.clone(), relay.clone());
        spawn_local(async move {
            let identity = caller.identity;
            if let Err(error @ (Error::Frame(_) | Error::Refused(_))) = serve(node, relay, caller, call).await
            {
                warn!("dropped a connection from {identity}: {error}");
            }
        });
    }
}

/// Routers and history are served in the background, where they cannot delay a commit.
async fn serve(node: Shared, relay: Rc<orders::Relay>, caller: Caller, call: Call) -> Result<(), Error> {
    if node.contradicted.is_some() && call != Call::Ask {
        return if matches!(call, Call::Attach { .. }) {
            store::turn_away(caller.into_connection()).await
        } else {
            Ok(())
        };
    }
    // Questions are answered at once, or nodes that start together would wait for each other's answers.
    if call != Call::Ask {
        node.has_asked_peers.wait().await;
        // Its connection has been cut in that case, but its first messages may have arrived before.
        if caller.identity != node.credentials.identity()
            && caller.serial.is_some_and(|serial| node.credentials.is_revoked(caller.identity, serial))
        {
            return Ok(());
        }
    }
    match call {
        Call::Peer { bulk } => peer(&node, caller.into_connection(), bulk).await,
        Call::Attach { reads, process } => {
            store::attach(&node, caller.into_connection(), reads.unwrap_or_default(), process).await
        }
        Call::Append { attachment } => store::append(&node, caller.into_connection(), attachment).await,
        Call::Subscribe { after } => subscription::serve(&node, caller.into_connection(), after).await,
        Call::Ask => questions::serve(&node, &relay, caller).await,
        Call::Watch => {
            let views = node.look(|node, _| node.view.subscribe());
            if caller.identity != Identity::Router {
                return watch::serve(caller, views, None).await;
            }
            node.background.spawn(watch::serve(caller, views, Some(node.routers.admit())));
            Ok(())
        }
        Call::History => {
            let history = node.history.clone();
            node.background.spawn(async move { history.serve(caller.into_connection()).await });
            Ok(())
        }
    }
}

async fn peer(
    node: &Shared,
    Connection { peer, receiver, sender, .. }: Connection,
    bulk: bool,
) -> Result<(), Error> {
    let Identity::Member(member) = peer else { return Ok(()) };
    let sender = Rc::new(sender);
    node.update(|node, _| {
        node.links.greet(member, bulk, &sender);
        node.clocks.ask_soon();
    });
    Err(node.receive(member, receiver).await)
}
