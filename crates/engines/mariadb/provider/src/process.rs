//! The ways in which the server's process gives up: it reports a fault of its rows, starts over, or ends.

use std::path::PathBuf;
use std::process::Command;

use synod_mariadb_server::stop_preloading;
use synod_runtime::Fault;
use synod_telemetry::logging;
use tokio::sync::SetOnce;
use wsrep::Server;

use crate::park;

pub struct Process {
    server: Server,
    /// The `synod` binary and the configuration file.
    paths: [PathBuf; 2],
    /// Why the rows cannot be used any more. Only the first reason counts.
    pub fault: SetOnce<Fault>,
}

impl Process {
    pub fn new(server: Server, paths: [PathBuf; 2]) -> Self {
        Self { server, paths, fault: SetOnce::new() }
    }

    /// Reports that the rows cannot be used any more, and keeps the calling thread from making them worse.
    pub fn fail(&self, fault: Fault) -> ! {
        let _ = self.fault.set(fault);
        park::forever()
    }

    /// Starts over as `synod store`, under the same process ID. The rows are then recovered as after a crash.
    pub fn restart(&self, why: &str) -> ! {
        // The new program would know nothing of the signal.
        if self.server.is_shutting_down() {
            tracing::warn!("stopping at once, in place of a restart: {why}");
            logging::flush();
            wsrep::exit(0);
        }
        tracing::warn!("restarting the server: {why}");
        logging::flush();
        let [binary, config] = &self.paths;
        let mut command = Command::new(binary);
        stop_preloading(&mut command);
        let error = wsrep::replace_process(command.args(["store", "--config"]).arg(config).current_dir("/"));
        exit(&format!("cannot run {} ({error}); start the store again", binary.display()))
    }

    /// The thread that meets a fault never returns, and a server that shuts down would wait for it for ever.
    pub async fn exit_on_fault(&self) {
        match self.fault.wait().await {
            // The rows are whole up to there, and the next start tries the record again.
            Fault::Mismatch { position, .. } => {
                stop_at_once(&format!("an applier cannot finish position {position}"))
            }
            Fault::Full(why) => stop_at_once(why),
            // The way back ends the process, once the clients are answered.
            Fault::Restart(_) | Fault::Stalled { .. } => {}
            fault => exit(fault),
        }
    }
}

/// Ends a shutdown that would otherwise never end. The next start recovers the rows as after a crash.
pub fn stop_at_once(why: &str) -> ! {
    tracing::info!("stopping at once, since {why}");
    logging::flush();
    wsrep::exit(0)
}

/// Ends the process for a reason that only the operator can remove.
pub fn exit(why: &dyn std::fmt::Display) -> ! {
    tracing::error!("{why}");
    logging::flush();
    wsrep::exit(1)
}

/// A server that lived on without one of these threads might keep the lease and do nothing.
pub fn exit_on_panic() {
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!("this is a bug in Synod: {panic}\n{}", std::backtrace::Backtrace::force_capture());
        logging::flush();
        wsrep::exit(wsrep::EXIT_BUG);
    }));
}
