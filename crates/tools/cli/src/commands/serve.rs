//! `synod log`, `synod store`, `synod router` and `synod binlog`: one server each, in the foreground.
//!
//! Each runs until SIGTERM or SIGINT and then exits with 0, or until it cannot safely go on and
//! then exits with 1, having said why. SIGHUP makes it read its certificates again.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use synod_config::{Config, ConfigFile, EngineKind, RouterConfig, SqlProtocol};
use synod_router::protocol::{MySql, Postgres};
use synod_telemetry::logging;

use crate::engines::{Store, driver};
use crate::layout::PidFile;
use crate::system;

/// A log node's worker threads serve history and metrics. Consensus and the disk have threads of their
/// own.
const LOG_WORKERS: usize = 2;
/// For accepting and for following the primary. The router starts its own threads to relay.
const ROUTER_WORKERS: usize = 1;
/// A stream runs on one thread at a time, and one thread serves several readers at peak.
const BINLOG_WORKERS: usize = 4;

#[derive(clap::Args)]
pub struct Args {
    /// The configuration file, as docs/reference/configuration.md describes it
    #[arg(long, value_name = "F")]
    config: PathBuf,
}

#[derive(clap::Args)]
pub struct LogArgs {
    #[command(flatten)]
    server: Args,
    /// Write a founding member's first state, and exit. Only for a cluster that has never run: a
    /// member that has lost its disk is simply started, and catches up
    // It gives a new cluster its first votes. It is off because a member that had lost its disk would vote as if it had
    // promised nothing. Use it once for each founder. The gain was not measured. See journal/running-a-cluster.md.
    #[arg(long)]
    create: bool,
}

pub fn log(args: LogArgs) -> Result<()> {
    let config = Config::load(args.server.config)?;
    if args.create {
        let rows = synod_runtime::engine_folder(&config);
        ensure!(
            config.founded_at.is_none() || !config.has_store() || rows.is_dir(),
            "the cluster is founded with rows, and every founder needs them: {} is missing",
            rows.display()
        );
        return synod_node::create(&config);
    }
    let _claim = begin(config.log.pid_file.as_deref())?;
    system::make_private(&config.log.dir);
    match system::run(LOG_WORKERS, async { synod_node::run(config, system::termination()?).await }) {
        Err(why) if synod_node::must_restart(&why) => {
            tracing::warn!("{why}; starting again");
            Err(why.context(format!("cannot restart ({}): start it again", system::restart())))
        }
        ended => ended,
    }
}

pub fn store(args: Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    ensure!(
        config.has_store(),
        "member {} is log-only, and has no store: run only `synod log`",
        config.member
    );
    let claim = begin(config.store.pid_file.as_deref())?;
    system::make_private(&config.store.dir);
    let store = Store { config, config_file: std::path::absolute(args.config)? };
    for other in EngineKind::ALL.into_iter().filter(|&engine| engine != store.config.engine).map(driver) {
        ensure!(
            !other.has_files_in(&store.rows()),
            "{} holds a {} data directory; correct `engine` in the configuration",
            store.config.store.dir.display(),
            other.title()
        );
    }
    driver(store.config.engine).serve(&store, claim)
}

pub fn router(args: Args) -> Result<()> {
    let config = RouterConfig::load(args.config)?;
    let _claim = begin(config.pid_file.as_deref())?;
    system::run(ROUTER_WORKERS, async {
        match config.protocol {
            SqlProtocol::MySql => synod_router::run(config, MySql, system::termination()?).await,
            SqlProtocol::Postgres => synod_router::run(config, Postgres, system::termination()?).await,
        }
    })
}

pub fn binlog(args: Args) -> Result<()> {
    let config = RouterConfig::load(args.config)?;
    let _claim = begin(config.pid_file.as_deref())?;
    system::run(BINLOG_WORKERS, async { synod_binlog::run(config, system::termination()?).await })
}

fn begin(pid_file: Option<&Path>) -> Result<Option<PidFile>> {
    system::survive_hangups();
    logging::init();
    pid_file.map(PidFile::claim).transpose()
}
