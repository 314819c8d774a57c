//! The store's own port, for peers and operators. Only holders of the cluster's certificates get
//! in, and only members and administrators may fetch rows in bulk.

pub mod admin;
pub(crate) mod approval;
pub(crate) mod protocol;

use std::sync::Arc;
use std::time::Duration;

use synod_client::View;
use synod_net::{Connection, Credentials, Identity, Listener};
use synod_telemetry::Histogram;
use synod_types::{Build, Level, Position};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::timeout;

use self::admin::{CommitTimes, StoreStatus};
use self::protocol::Call;
use crate::checkpoint::{Donor, Taker};
use crate::state::State;
use crate::{Engine, verify};

/// The most comparisons, and the most transfers, at once: each comparison pins a snapshot, and each transfer
/// a thread. Further callers are disconnected. As many may keep a connection for the status; further ones get
/// one answer.
const MAX_CALLS: usize = 32;

/// A connection for the status is closed once nothing has been asked on it for this long.
const MONITOR_IDLE: Duration = Duration::from_secs(30);

/// How long a call for rows waits for the store to learn which certificates are revoked.
const WAIT_FOR_REVOCATIONS: Duration = Duration::from_secs(1);

/// How often checkpoints that nobody fetches any more are looked for.
const EXPIRE_EVERY: Duration = Duration::from_secs(10);

/// Answers calls until dropped.
pub(crate) async fn serve<E: Engine>(
    mut listener: Listener<Call>,
    credentials: Credentials,
    mut views: watch::Receiver<Option<View>>,
    state: Arc<State<E>>,
    donor: Arc<Donor>,
    commit_time: Histogram,
) {
    let (mut verifies, mut transfers, mut monitors) = (JoinSet::new(), JoinSet::new(), JoinSet::new());
    let status = {
        let (state, credentials) = (state.clone(), credentials.clone());
        move || status(&state, &credentials, &commit_time)
    };
    let may_give_rows = watch::Sender::new(false);
    let mut expiry = tokio::time::interval(EXPIRE_EVERY);
    loop {
        tokio::select! {
            (caller, call) = listener.accept() => {
                let connection = caller.into_connection();
                let calls = match call {
                    Call::Status => {
                        connection.sender.post(&status());
                        if monitors.len() < MAX_CALLS {
                            monitors.spawn(repeat_status(connection, status.clone()));
                        }
                        continue;
                    }
                    Call::Objection => {
                        connection.sender.post(&status());
                        state.objection.notify_one();
                        continue;
                    }
                    Call::Approval(approval) => {
                        state.approval.note(approval);
                        connection.sender.post(&());
                        continue;
                    }
                    Call::Verify => &mut verifies,
                    Call::Checkpoint | Call::Backup { .. } => &mut transfers,
                };
                if calls.len() < MAX_CALLS {
                    let may = may_give_rows.subscribe();
                    calls.spawn(give_rows(connection, call, credentials.identity(), may, state.clone(), donor.clone()));
                }
            }
            Ok(()) = views.changed() => {
                // A log node with an empty disk has no membership yet, and knows nothing of revocations.
                let membership = views.borrow_and_update().as_ref().map(|view| view.membership.clone());
                if let Some(membership) = membership.filter(|membership| !membership.members().is_empty()) {
                    credentials.revoke(membership.revoked());
                    may_give_rows.send_replace(membership.level() >= Level::SERVED);
                }
            }
            Some(_) = verifies.join_next() => {}
            Some(_) = transfers.join_next() => {}
            Some(_) = monitors.join_next() => {}
            _ = expiry.tick(), if donor.oldest().is_some() => donor.expire().await,
        }
    }
}

async fn repeat_status(mut connection: Connection, status: impl Fn() -> StoreStatus) {
    while let Ok(Ok(())) = timeout(MONITOR_IDLE, connection.receiver.recv()).await
        && connection.sender.drain_to(0).await.is_ok()
    {
        connection.sender.post(&status());
    }
}

async fn give_rows<E: Engine>(
    connection: Connection,
    call: Call,
    me: Identity,
    mut may_give_rows: watch::Receiver<bool>,
    state: Arc<State<E>>,
    donor: Arc<Donor>,
) {
    // Rows go out only once the revocations are known, for by then a removed member's connection has been
    // cut. Nor do they below the level at which stores serve.
    let known = timeout(WAIT_FOR_REVOCATIONS, may_give_rows.wait_for(|known| *known));
    if !known.await.is_ok_and(|known| known.is_ok()) {
        return;
    }
    // The caller sees a broken connection too, and is the one who can do something about it.
    let _ = match (call, connection.peer) {
        (Call::Verify, _) => verify::serve(connection, me, &state).await,
        (Call::Checkpoint, Identity::Member(member)) => {
            donor.serve(connection, Taker::Member(member), &state).await
        }
        (Call::Backup { place }, _) => donor.serve(connection, Taker::Backup { place }, &state).await,
        _ => Ok(()),
    };
}

fn status<E: Engine>(state: &State<E>, credentials: &Credentials, commit_time: &Histogram) -> StoreStatus {
    let (engine, lag, pressure) = (state.engine(), state.lag.lock(), state.pressure.lock());
    let (rebuild, flow) = (state.rebuild.lock(), *state.flow.lock());
    // These come first, so that the void changes and the last rewrite cover them.
    let (applied, tip) = (engine.position(), engine.applied());
    let report = engine.report();
    StoreStatus {
        engine: E::NAME.into(),
        server_version: engine.server_version(),
        build: Build::this(),
        role: state.role(),
        comparison: Some(state.comparison.status()),
        kept: state.kept.lock().clone(),
        applied,
        last_rewrite: Some(engine.last_rewrite()),
        tip,
        flushed: if state.may_never_serve() { Position(0) } else { engine.flushed() },
        mismatch: state.mismatch(),
        copied_through: state.provenance.look(|it| it.copied_through),
        lineage: Some(state.lineage()),
        skipped: state.provenance.look(|it| it.skipped.keys().copied().collect()),
        disputes: state.disputes.borrow().clone(),
        holdup: flow.holdup,
        is_paced: flow.is_paced,
        is_changing_schema: report.is_changing_schema,
        schema_build: report.schema_build,
        unreadable: report.unreadable_tables,
        refuses_logins: report.refuses_logins,
        void_changes: report.void_changes,
        doubts_its_accounts: engine.doubts_its_accounts(),
        is_fresh: lag.is_fresh,
        catch_up: (!lag.is_fresh && lag.meter.left() > 0).then(|| lag.meter.progress()),
        catch_up_bytes: lag.catch_up_bytes,
        certificate: credentials.status(),
        rebuild: rebuild.as_ref().map(|rebuild| rebuild.meter.progress()),
        lacks_donor: *state.no_donor_at.lock() == Some(engine.position()),
        lacks_room: rebuild.as_ref().is_some_and(|rebuild| rebuild.lacks_room),
        disk: pressure.disk,
        throttling: pressure.throttling(),
        commit_times: CommitTimes { buckets: commit_time.buckets(), sum: commit_time.sum() },
    }
}
