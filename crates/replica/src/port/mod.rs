//! The store's own port, for peers and operators. Only holders of the cluster's certificates get
//! in, and only members may fetch rows in bulk.

pub mod admin;
pub(crate) mod protocol;

use std::sync::Arc;
use std::time::Duration;

use synod_net::{Connection, Identity, Listener};
use tokio::task::JoinSet;

use self::admin::StoreStatus;
use self::protocol::Call;
use crate::checkpoint::Lender;
use crate::state::State;
use crate::verify;

/// A verify pins a snapshot, and a loan a thread. Callers beyond this are hung up on.
const MAX_CALLS: usize = 64;

/// How often checkpoints that nobody fetches any more are looked for.
const EXPIRE_EVERY: Duration = Duration::from_secs(10);

/// Answers calls until dropped.
pub(crate) async fn serve(mut listener: Listener<Call>, state: Arc<State>, lender: Arc<Lender>) {
    let mut calls = JoinSet::new();
    let mut expiry = tokio::time::interval(EXPIRE_EVERY);
    loop {
        tokio::select! {
            (connection, call) = listener.accept() => if calls.len() < MAX_CALLS {
                calls.spawn(answer(connection, call, state.clone(), lender.clone()));
            },
            Some(_) = calls.join_next() => {}
            _ = expiry.tick(), if lender.oldest().is_some() => lender.expire().await,
        }
    }
}

async fn answer(connection: Connection, call: Call, state: Arc<State>, lender: Arc<Lender>) {
    // The caller sees a broken connection too, and is the one who can do something about it.
    let _ = match (call, connection.peer) {
        (Call::Status, _) => connection.sender.send(&status(&state)).await,
        (Call::Verify, _) => verify::serve(connection, state.store()).await,
        (Call::Borrow, Identity::Member(borrower)) => lender.serve(connection, borrower, &state).await,
        (Call::Borrow, _) => Ok(()),
    };
}

fn status(state: &State) -> StoreStatus {
    let (store, lag, pressure) = (state.store(), state.lag.lock(), state.pressure.lock());
    StoreStatus {
        role: state.role(),
        applied: store.position(),
        tip: store.applied(),
        flushed: store.flushed(),
        is_fresh: lag.is_fresh,
        catch_up: (!lag.is_fresh && lag.meter.left() > 0).then(|| lag.meter.progress()),
        regained: lag.regained,
        rebuild: state.rebuild.lock().as_ref().map(|rebuild| rebuild.meter.progress()),
        lacks_lender: *state.unlent_at.lock() == Some(store.position()),
        disk: pressure.disk,
        throttling: pressure.throttling(),
    }
}
