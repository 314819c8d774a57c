//! What the store does for the server's sessions: it lets them in, has their reads confirmed, and answers their calls.

use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use rustix::process::Signal;
use synod_config::Config;
use synod_postgres_shared::{Answer, Bell, Call, Door};
use synod_runtime::{Admission, Fault, Runtime};
use synod_telemetry::{Counter, Metrics};
use synod_types::codec;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{UnixListener, UnixStream};
use tokio::runtime::Handle;
use tokio::signal::unix::{SignalKind, signal};
use tokio::task::JoinSet;

use crate::instance::Instance;
use crate::{Error, Postgres};

const MOST_CALL_BYTES: u64 = 256;
/// The pause after a call could not be accepted, as for lack of descriptors.
const ACCEPT_AGAIN_AFTER: Duration = Duration::from_millis(50);
const NEWS_EVERY: Duration = Duration::from_millis(100);
const IDLE_WAKE_EVERY: Duration = Duration::from_secs(1);

/// Sessions that wake each other gain only if they find idle cores. See journal/postgres-tail.md.
static HAS_CORES_FOR_RELAYS: LazyLock<bool> =
    LazyLock::new(|| std::thread::available_parallelism().is_ok_and(|cores| cores.get() >= 16));

/// Runs a member's store until `stop` completes, or until it cannot go on.
pub async fn serve(config: &Config, stop: impl Future<Output = ()>) -> Result<(), synod_runtime::Error> {
    let metrics = Metrics::new();
    let denied = metrics.counter("synod_sql_denied_logins_total", "Wrong names or passwords");
    let runtime = Runtime::<Postgres>::start(config, metrics).await?;
    tokio::select! {
        // Sessions are served until the lease is handed over, so that every commit in flight is answered.
        stopped = async { stop.await; runtime.shut_down().await } => stopped,
        failure = runtime.failed() => Err(failure),
        Err(error) = follow_roles(&runtime, config, &denied) => Err(error.into()),
    }
}

async fn follow_roles(
    runtime: &Runtime<Postgres>,
    config: &Config,
    denied: &Counter,
) -> io::Result<Infallible> {
    let (mut roles, mut hangups, mut stretch) = (runtime.watch_role(), signal(SignalKind::hangup())?, 0_u32);
    loop {
        let Ok(admission) = runtime.admit() else {
            roles.changed().await.expect("the runtime has the sender");
            continue;
        };
        let instance = admission.engine().instance().expect("a store without rows serves nothing");
        stretch = stretch.wrapping_add(1);
        // A primary's door was opened as its term began, and this does not change it.
        instance.server.memory().set_door(Door::Replica(stretch));
        instance.spawn("confirmer", {
            let (runtime, admission, tasks) = (runtime.clone(), admission.clone(), Handle::current());
            move |it| confirm_reads(it, &runtime, &admission, &tasks)
        });
        let reload_on_hangups = async {
            while hangups.recv().await.is_some() {
                reload(instance, config);
            }
        };
        tokio::select! {
            () = admission.ended() => {}
            Err(error) = take_calls(instance, runtime, &admission) => instance.fail(Error::from(error).into()),
            () = reload_on_hangups => {}
            () = exchange_news(instance, runtime, denied) => {}
        }
        instance.server.memory().set_door(Door::Closed);
        admission.ended().await;
    }
}

/// Tells the server which member is the primary, if any, and counts the logins that it has denied.
async fn exchange_news(instance: &Instance, runtime: &Runtime<Postgres>, denied: &Counter) {
    let memory = instance.server.memory();
    loop {
        let follows_another = runtime.lease_holder().is_some_and(|(member, _)| member != instance.member);
        memory.lacks_primary.store((!follows_another).into(), SeqCst);
        let text = runtime.primary().map(|it| format!("the primary is member {} at {}", it.member, it.sql));
        memory.primary.set(&text.unwrap_or_default());
        denied.add(memory.denied_logins.swap(0, SeqCst));
        tokio::time::sleep(NEWS_EVERY).await;
    }
}

/// Gives the server the current certificate and options.
fn reload(instance: &Instance, config: &Config) {
    match instance.server.run.write_settings(config) {
        Ok(()) => instance.server.signal(Signal::HUP),
        Err(error) => tracing::warn!("PostgreSQL keeps its settings: {error}"),
    }
}

/// Sleeps until a session asks for a confirmation. The rounds run as a task, on the thread at which their answers arrive.
fn confirm_reads(
    instance: &Instance,
    runtime: &Runtime<Postgres>,
    admission: &Admission<Postgres>,
    tasks: &Handle,
) -> Result<(), Fault> {
    let memory = instance.server.memory();
    while !admission.is_over() {
        let rings = memory.asked_bell.count();
        if memory.asked.load(SeqCst) == memory.confirmed.load(SeqCst) {
            memory.asked_bell.wait(rings, Bell::ALL, IDLE_WAKE_EVERY);
        } else if !tasks
            .block_on(tasks.spawn(run_rounds(runtime.clone(), admission.clone())))
            .unwrap_or(false)
        {
            break;
        }
    }
    Ok(())
}

/// Has a majority confirm the log, each time on behalf of all sessions that have asked so far. A primary must find its own epoch
/// there, and a replica must replay that far. Returns true once nobody waits, and false if the member's role has ended.
async fn run_rounds(runtime: Runtime<Postgres>, admission: Admission<Postgres>) -> bool {
    let instance = admission.engine().instance().expect("a store without rows serves nothing");
    let memory = instance.server.memory();
    loop {
        let asked = memory.asked.load(SeqCst);
        if asked == memory.confirmed.load(SeqCst) {
            return true;
        }
        // The task of the member's last role may still be ending.
        memory.confirming.fetch_max(asked, SeqCst);
        let is_confirmed = if admission.primary().is_none() {
            runtime.wait_latest(&admission, Duration::MAX).await.is_ok()
        } else {
            tokio::select! {
                (_, epoch) = runtime.confirm_in_epoch() => Some(epoch) == memory.epoch(),
                () = admission.ended() => false,
            }
        };
        if !is_confirmed {
            return false;
        }
        memory.confirmed.fetch_max(asked, SeqCst);
        if *HAS_CORES_FOR_RELAYS {
            memory.confirmed_bell.ring_in_relay(Bell::channel(asked));
        } else {
            memory.confirmed_bell.ring(Bell::channel(asked));
        }
    }
}

async fn take_calls(
    instance: &Arc<Instance>,
    runtime: &Runtime<Postgres>,
    admission: &Admission<Postgres>,
) -> io::Result<Infallible> {
    let listener = instance.sockets.calls.try_clone()?;
    listener.set_nonblocking(true)?;
    let (listener, mut calls) = (UnixListener::from_std(listener)?, JoinSet::new());
    loop {
        match listener.accept().await {
            Ok((socket, _)) => {
                drop(calls.spawn(take_call(socket, instance.clone(), runtime.clone(), admission.clone())))
            }
            Err(_) => tokio::time::sleep(ACCEPT_AGAIN_AFTER).await,
        }
        while calls.try_join_next().is_some() {}
    }
}

/// If this fails, the session finds its connection closed, and says that the member has stopped serving.
async fn take_call(
    mut socket: UnixStream,
    instance: Arc<Instance>,
    runtime: Runtime<Postgres>,
    admission: Admission<Postgres>,
) -> io::Result<()> {
    let (mut bytes, mut reader) = (Vec::new(), (&mut socket).take(MOST_CALL_BYTES));
    let call = loop {
        let is_at_end = reader.read_buf(&mut bytes).await? == 0;
        match codec::decode(&bytes) {
            Err(_) if !is_at_end => {}
            call => break call?,
        }
    };
    tokio::select! {
        answer = answer(call, &instance, &runtime, &admission) => socket.write_all(&codec::encode(&answer?)).await,
        // The session sends nothing more, so it has stopped waiting.
        _ = socket.read_u8() => Ok(()),
    }
}

async fn answer(
    call: Call,
    instance: &Instance,
    runtime: &Runtime<Postgres>,
    admission: &Admission<Postgres>,
) -> io::Result<Answer> {
    if admission.primary().is_some() && matches!(call, Call::PositionBy(_) | Call::Reach(..)) {
        // A replica may have reported any of these positions already. The gate would hold the answer for as long anyway.
        instance.progress.wait_applied(instance.progress.proposed()).await.map_err(io::Error::other)?;
    }
    Ok(match call {
        Call::Outcome { id, asker } => {
            let asker = asker.map(|role| role.to_string());
            Answer::Outcome(runtime.outcome(id, asker.as_deref(), Call::OUTCOME_WAIT).await)
        }
        Call::PositionOf(lsn) => Answer::Position(instance.progress.position_of(lsn)),
        Call::PositionBy(lsn) => Answer::Position(instance.progress.position_by(lsn)),
        Call::Reach(position, limit) => {
            let _ = runtime.wait_position(admission, position, limit).await;
            Answer::Position(instance.progress.applied().position)
        }
    })
}
