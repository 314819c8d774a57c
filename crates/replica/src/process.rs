//! Starting a store: its folder, ports and threads.

use std::sync::Arc;

use synod_client::{Client, Credentials, Identity};
use synod_config::Config;
use synod_net::Listener;
use synod_segments::RealFolder;
use synod_telemetry::Metrics;

use crate::binlog::{Binlog, Files};
use crate::checkpoint::Donor;
use crate::error::blocking;
use crate::folder::Folder;
use crate::handle::Log;
use crate::metrics::{Counters, endpoints};
use crate::state::State;
use crate::supervisor::{EngineFiles, Supervisor};
use crate::{Error, Replica, port};

/// The binlog is read whole at each rejoin, and two or three files of this size take milliseconds.
const MAX_BINLOG_FILE_BYTES: u64 = 16 << 20;

impl Replica {
    /// Opens the store's folder and ports, and sets it going. It starts out
    /// [recovering](crate::Role::Recovering), and needs no log node yet. Call it on the runtime
    /// that will serve SQL: a primary gives up its lease if that gets stuck.
    pub async fn start(config: &Config, metrics: Metrics) -> Result<Self, Error> {
        let (config, counters) = (Arc::new(config.clone()), Counters::new(&metrics));
        let credentials = credentials(&config)?;
        credentials.maintain(&metrics)?;
        let folder = Arc::new(Folder::take(&config.store.dir, config.cluster)?);
        let listener = Listener::bind(&credentials, &config.store.listen.to_string(), &metrics).await?;
        let files = EngineFiles::new(folder.clone(), &config, counters.clone());
        let store = files.open().await?;

        let log = || Client::of_member(credentials.clone(), &config.store.log, config.member);
        let views = log().watch();
        let state = Arc::new(State::new(store, views.clone()));
        let binlog = start_binlog(&folder, &config, &counters, state.clone())?;
        let donor = Arc::new(blocking(move || Donor::open(folder.outgoing())).await?);

        metrics.watch_disk(&config.store.dir);
        let endpoints = endpoints(metrics, &state);
        if let Some(address) = config.store.metrics {
            let cannot = |error| Error::Setup(format!("cannot serve metrics on {address}: {error}"));
            spawn_until_finished(&state, endpoints.bind(address).map_err(cannot)?.serve());
        }
        spawn_until_finished(
            &state,
            port::serve(listener, credentials.clone(), views, state.clone(), donor.clone()),
        );

        let replica = Self { member: config.member, state: state.clone(), log: Log::Node(log()) };
        let (log, sessions) = (log(), tokio::runtime::Handle::current());
        run_on_own_thread(Supervisor {
            config,
            credentials,
            log,
            state,
            files,
            binlog,
            donor,
            counters,
            sessions,
        })?;
        Ok(replica)
    }
}

fn credentials(config: &Config) -> Result<Credentials, synod_net::Error> {
    let identity = Identity::Member(config.member);
    match &config.tls {
        Some(tls) => Credentials::from_files(config.cluster, identity, &tls.ca, &tls.cert, &tls.key),
        None => Ok(Credentials::plaintext(config.cluster, identity)),
    }
}

fn start_binlog(
    folder: &Folder,
    config: &Config,
    counters: &Counters,
    state: Arc<State>,
) -> Result<Binlog, Error> {
    let segment_bytes = config.log.segment_size.min(MAX_BINLOG_FILE_BYTES);
    let options = synod_segments::Options { owner: config.cluster.0, segment_bytes };
    let files = Files::open(Arc::new(RealFolder::open(folder.binlog())?), options, counters.damage.clone())?;
    Ok(Binlog::start(files, move |error| state.finish(Err(error.into())))?)
}

fn spawn_until_finished(state: &Arc<State>, task: impl Future<Output = ()> + Send + 'static) {
    let state = state.clone();
    tokio::spawn(async move {
        tokio::select! { () = task => {}, _ = state.finished() => {} }
    });
}

/// The supervisor shares no thread with sessions, so no load on them can delay a renewal.
fn run_on_own_thread(supervisor: Supervisor) -> Result<(), Error> {
    let state = supervisor.state.clone();
    let run = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let end = runtime.map_err(cannot_start).and_then(|runtime| {
            let end = runtime.block_on(supervisor.run());
            runtime.shutdown_background();
            end
        });
        state.finish(end);
    };
    std::thread::Builder::new().name("supervisor".into()).spawn(run).map(drop).map_err(cannot_start)
}

fn cannot_start(error: std::io::Error) -> Error {
    Error::Setup(format!("cannot start the store's thread ({error}); raise the limits on tasks and files"))
}
