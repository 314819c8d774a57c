//! `synod dashboard`: one live, read-only page for a cluster or a fleet.
//!
//! Each cluster has a task that polls it once a second (`fleet`), and keeps what it finds (`cluster`). Requests
//! are answered from that memory (`routes`). So a frozen member delays no page, and the members' load does not
//! depend on how many people are looking. Health and advice are those of `synod status`.
//!
//! The page is in `page/`, and is compiled into the binary. Nothing is stored: the plots start empty, and the
//! failovers are those that the log nodes remember.

mod access;
mod cluster;
mod failovers;
mod fleet;
mod routes;
mod samples;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use synod_telemetry::HttpServer;

pub use self::access::{Login, Tls};
use self::fleet::Fleet;

/// A cluster to show.
#[derive(Clone, Debug)]
pub struct Source {
    /// What to call it.
    pub name: String,
    /// Its `admin.toml`, or a member's `synod.toml`.
    pub file: PathBuf,
}

/// Why a dashboard cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error("cannot listen on {0} ({1}): free the port, or change --listen")]
    Listen(SocketAddr, std::io::Error),
    #[error("the password must have at least {} characters: try `openssl rand -hex 16`", Login::SHORTEST)]
    WeakPassword,
    #[error("cannot use {0} for TLS: {1}")]
    Tls(PathBuf, String),
}

/// A dashboard that has its port.
pub struct Dashboard {
    fleet: Arc<Fleet>,
    server: HttpServer,
    address: SocketAddr,
    tls: Option<Tls>,
}

impl Dashboard {
    /// Takes the port. Without a login it answers only requests that are addressed to loopback.
    pub fn bind(address: SocketAddr, login: Option<Login>, tls: Option<Tls>) -> Result<Self, Error> {
        let (fleet, cannot) = (Arc::<Fleet>::default(), |error| Error::Listen(address, error));
        let server = HttpServer::bind(address, routes::all(fleet.clone(), login)).map_err(cannot)?;
        Ok(Self { fleet, address: server.local_addr().map_err(cannot)?, server, tls })
    }

    /// Where a browser finds it.
    pub fn url(&self) -> String {
        format!("{}://{}/", if self.tls.is_some() { "https" } else { "http" }, self.address)
    }

    /// Watches the clusters that `find` names, and serves the page, until dropped. It calls `find` now and then,
    /// so that clusters can come and go.
    pub async fn serve(self, find: impl Fn() -> Vec<Source>) {
        let serve = async {
            match self.tls {
                Some(Tls(acceptor)) => self.server.serve_over(|stream| acceptor.accept(stream)).await,
                None => self.server.serve().await,
            }
        };
        tokio::join!(self.fleet.watch(find), serve);
    }
}
