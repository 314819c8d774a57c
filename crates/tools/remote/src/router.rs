//! Whether the router answers. Its clients get no write through without it, and a member can only tell that all routers have left.

use std::path::{Path, PathBuf};
use std::time::Duration;

use synod_config::{ConfigFile, RouterConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::{ClusterReport, Health, Remote};

/// The router's file beside an operator's, if a router has been started there. Otherwise it is for other machines.
pub(crate) fn beside(admin_file: &Path) -> Option<PathBuf> {
    let has_run = ["router.pid", "router.out"].iter().any(|name| admin_file.with_file_name(name).exists());
    has_run.then(|| admin_file.with_file_name("router.toml"))
}

/// The address for reads in the router's file beside an operator's. One on every interface is taken to be on `host`.
pub(crate) fn reader_beside(admin_file: &Path, host: &str) -> Option<String> {
    let reader = RouterConfig::load(admin_file.with_file_name("router.toml")).ok()?.reader?;
    Some(if reader.ip().is_unspecified() { format!("{host}:{}", reader.port()) } else { reader.to_string() })
}

impl Remote {
    /// Adds to `report` whether the router of this folder answers within `limit`.
    pub async fn with_router(
        &self,
        limit: Duration,
        report: impl Future<Output = ClusterReport>,
    ) -> ClusterReport {
        let (report, trouble) = tokio::join!(report, self.router_trouble(limit));
        report.with_router(trouble)
    }

    pub(crate) async fn router_trouble(&self, limit: Duration) -> Option<String> {
        let RouterConfig { listen, metrics, .. } = RouterConfig::load(self.router.as_ref()?).ok()?;
        let ask = async {
            let mut stream = TcpStream::connect(metrics.unwrap_or(listen)).await?;
            // The kernel takes connections for a frozen process too.
            if metrics.is_some() {
                stream.write_all(b"GET /health HTTP/1.1\r\nHost: router\r\n\r\n").await?;
                stream.read_u8().await?;
            }
            Ok::<_, std::io::Error>(())
        };
        match timeout(limit, ask).await {
            Ok(answer) => answer.err().map(|_| format!("it is down at {listen}")),
            Err(_) => Some(format!("it is frozen at {listen}")),
        }
    }
}

impl ClusterReport {
    /// Adds the `trouble` of the router in this folder, or else that the members have lost theirs.
    pub(crate) fn with_router(mut self, trouble: Option<String>) -> Self {
        // Without a primary there is more urgent advice.
        if let Some(trouble) = trouble.filter(|_| self.primary.is_some()) {
            self.health = Health::Unavailable;
            self.advice.insert(
                0,
                format!("No writes through the router: {trouble}. Start it again, as `synod up` does, or remove `router.out` and \
                     `router.pid` if none is meant to run here."),
            );
            self.router_error = Some(trouble);
        } else if self.has_lost_routers && self.primary.is_some() {
            // Clients may reach the members by themselves, so this is not known to be an outage.
            self.health = self.health.min(Health::Degraded);
            self.advice.insert(
                0,
                "No writes through the router: the log nodes have had one, and none is connected now. Start it again. If none \
                 is meant to run, this ends once each log node has restarted."
                    .into(),
            );
        }
        self
    }
}
