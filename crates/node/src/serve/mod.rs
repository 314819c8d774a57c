//! A task for each connection that was let in. Who may call for what is settled by then: see
//! [`Call`].

mod orders;
mod outcome;
mod questions;
mod store;
mod subscription;

use std::rc::Rc;

use synod_client::protocol::Call;
use synod_net::{Connection, Error, Identity, Listener};
use tokio::task::spawn_local;
use tokio::time::timeout;
use tracing::warn;

pub use self::orders::retire;
use crate::links::Inbox;
use crate::node::Shared;

/// Callers hold a certificate of this cluster, so this guards only against one that leaks
/// connections. Peers and the store are let in regardless.
const MAX_CLIENTS: usize = 512;

pub async fn accept(node: Shared, mut listener: Listener<Call>) {
    let (clients, relay) = (Rc::new(()), Rc::new(orders::Relay::default()));
    loop {
        let (connection, call) = listener.accept().await;
        let is_client = matches!(call, Call::Subscribe { .. } | Call::Watch | Call::Ask);
        if is_client && Rc::strong_count(&clients) > MAX_CLIENTS {
            continue;
        }
        let (node, relay, counted) = (node.clone(), relay.clone(), is_client.then(|| clients.clone()));
        spawn_local(async move {
            let caller = connection.peer;
            if let Err(error @ (Error::Frame(_) | Error::Refused(_))) =
                serve(node, relay, connection, call).await
            {
                warn!("dropped a connection from {caller}: {error}");
            }
            drop(counted);
        });
    }
}

async fn serve(
    node: Shared,
    relay: Rc<orders::Relay>,
    connection: Connection,
    call: Call,
) -> Result<(), Error> {
    match call {
        Call::Peer { bulk } => peer(&node, connection, bulk).await,
        Call::Attach => store::attach(&node, connection).await,
        Call::Append { attachment } => store::append(&node, connection, attachment).await,
        Call::Subscribe { after } => subscription::serve(&node, connection, after).await,
        Call::Watch => watch(&node, connection).await,
        Call::Ask => questions::serve(&node, &relay, connection).await,
        Call::History => {
            let history = node.history.clone();
            node.background.spawn(async move { history.serve(connection).await });
            Ok(())
        }
    }
}

async fn peer(
    node: &Shared,
    Connection { peer, receiver, sender }: Connection,
    bulk: bool,
) -> Result<(), Error> {
    let Identity::Member(member) = peer else { return Ok(()) };
    let sender = Rc::new(sender);
    node.update(|node, _| node.links.greet(member, bulk, &sender));
    Err(node.receive(member, receiver).await)
}

async fn watch(node: &Shared, mut connection: Connection) -> Result<(), Error> {
    let mut views = node.look(|node, _| node.view.subscribe());
    loop {
        let view = views.borrow_and_update().clone();
        connection.sender.send(&view).await?;
        tokio::select! {
            _ = timeout(view.lease, views.changed()) => {}
            hung_up = connection.receiver.recv::<()>() => return hung_up,
        }
    }
}
