//! Starting a store: its folder, ports and threads.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use synod_client::{Client, Credentials, Identity};
use synod_config::{Config, TlsFiles};
use synod_net::Listener;
use synod_telemetry::Metrics;

use crate::checkpoint::Donor;
use crate::compare::Comparer;
use crate::dispute::ProvenanceFile;
use crate::error::blocking;
use crate::folder::Folder;
use crate::handle::Log;
use crate::metrics::{Counters, endpoints};
use crate::state::State;
use crate::supervisor::{EngineFiles, Supervisor};
use crate::{Binlog, Engine, Error, Runtime, port};

impl<E: Engine> Runtime<E> {
    /// Opens the store's folder, its engine and its ports, and starts the supervisor. The store starts out
    /// [recovering](crate::Role::Recovering), and needs no log node yet. Call this on the Tokio runtime that
    /// will serve sessions, if there is one: a primary gives up its lease if that gets stuck.
    pub async fn start(config: &Config, metrics: Metrics) -> Result<Self, Error> {
        let (config, counters) = (Arc::new(config.clone()), Counters::new(&metrics));
        let credentials = credentials(&config)?;
        credentials.maintain(&metrics)?;
        let folder = Arc::new(Folder::take(&config.store.dir, config.cluster)?);
        let listener = Listener::bind(&credentials, &config.store.listen.to_string(), &metrics).await?;
        let files = EngineFiles::new(folder.clone(), config.clone(), counters.clone());
        let engine = files.open::<E>().await?;

        let log = || Client::of_member(credentials.clone(), &config.store.log, config.member);
        let views = log().watch();
        let provenance = ProvenanceFile::new(folder.engine(), config.cluster);
        let state = Arc::new(State::new(engine, views.clone(), provenance));
        state.comparison.load(&config, &folder);
        let stop = state.clone();
        let failed = move |error: std::io::Error| stop.finish(Err(error.into()));
        let binlog = E::Binlog::open(&folder.binlog(), &config, counters.damage.clone(), failed)?;
        let comparer = Comparer {
            config: config.clone(),
            credentials: credentials.clone(),
            state: state.clone(),
            folder: folder.clone(),
            bytes: counters.compared.clone(),
        };
        spawn_until_finished(&state, comparer.run());
        let donor = Arc::new(blocking(move || Donor::open(folder.outgoing())).await?);

        metrics.watch_disk(&config.store.dir);
        let endpoints = endpoints(metrics, &config, &state);
        if let Some(address) = config.store.metrics {
            let cannot = |error| Error::Setup(format!("cannot serve metrics on {address}: {error}"));
            spawn_until_finished(&state, endpoints.bind(address).map_err(cannot)?.serve());
        }
        spawn_until_finished(
            &state,
            port::serve(
                listener,
                credentials.clone(),
                views,
                state.clone(),
                donor.clone(),
                counters.commit_time.clone(),
            ),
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
    Credentials::load(
        config.cluster,
        identity,
        config.tls.as_ref().map(TlsFiles::paths),
        config.folder.as_deref(),
    )
}

fn spawn_until_finished<E: Engine>(state: &Arc<State<E>>, task: impl Future<Output = ()> + Send + 'static) {
    let state = state.clone();
    tokio::spawn(async move {
        tokio::select! { () = task => {}, _ = state.finished() => {} }
    });
}

/// The supervisor shares no thread with sessions, so no load on them can delay a renewal.
fn run_on_own_thread<E: Engine>(supervisor: Supervisor<E>) -> Result<(), Error> {
    let state = supervisor.state.clone();
    let run = move || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let end = runtime.map_err(cannot_start).and_then(|runtime| {
            // The host of an engine need not abort at a panic, and must not go on serving unsupervised.
            let end = catch_unwind(AssertUnwindSafe(|| runtime.block_on(supervisor.run())));
            runtime.shutdown_background();
            end.unwrap_or(Err(Error::Panicked))
        });
        state.withdraw();
        state.finish(end);
    };
    std::thread::Builder::new().name("supervisor".into()).spawn(run).map(drop).map_err(cannot_start)
}

fn cannot_start(error: std::io::Error) -> Error {
    Error::Setup(format!("cannot start the store's thread ({error}); raise the limits on tasks and files"))
}
