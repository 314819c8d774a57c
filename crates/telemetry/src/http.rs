//! Just enough HTTP for Prometheus and load balancers: one request a connection, nothing changed.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

use crate::Metrics;

/// Scrapers and health checks are few. A newcomer beyond this many evicts the oldest connection,
/// so that idle sockets cannot make a healthy primary look dead to its load balancer.
const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: u64 = 8192;
const REQUEST_TIME: Duration = Duration::from_secs(10);
/// Accepting fails when the process is out of files; trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A health endpoint's answer: `Ok` is status 200, `Err` is 503, each with a line saying why.
pub type Health = Result<String, String>;

/// What a process serves over HTTP: `/metrics`, and its health checks.
pub struct Endpoints {
    metrics: Metrics,
    checks: BTreeMap<&'static str, Box<dyn Fn() -> Health + Send + Sync>>,
}

/// [`Endpoints`] with a port.
pub struct HttpServer {
    listener: TcpListener,
    endpoints: Arc<Endpoints>,
}

impl Endpoints {
    /// Serves `metrics` at `/metrics`.
    pub fn new(metrics: Metrics) -> Self {
        Self { metrics, checks: BTreeMap::new() }
    }

    /// Answers requests for `path` with `check`, which must not block.
    pub fn check(mut self, path: &'static str, check: impl Fn() -> Health + Send + Sync + 'static) -> Self {
        self.checks.insert(path, Box::new(check));
        self
    }

    /// Takes the port. Must be called inside a Tokio runtime.
    pub fn bind(self, address: SocketAddr) -> io::Result<HttpServer> {
        let listener = std::net::TcpListener::bind(address).map_err(|error| {
            let advice = "free the port, or change `metrics` in the configuration";
            io::Error::new(error.kind(), format!("cannot serve metrics on {address}: {error}; {advice}"))
        })?;
        listener.set_nonblocking(true)?;
        Ok(HttpServer { listener: TcpListener::from_std(listener)?, endpoints: Arc::new(self) })
    }

    async fn converse(self: Arc<Self>, mut stream: TcpStream) -> io::Result<()> {
        let mut lines = BufReader::new((&mut stream).take(MAX_REQUEST_BYTES)).lines();
        let request = lines.next_line().await?.unwrap_or_default();
        // Closing with headers unread would reset the connection, and lose the answer.
        while lines.next_line().await?.is_some_and(|header| !header.is_empty()) {}

        let mut words = request.split([' ', '?']);
        let (method, path) = (words.next().unwrap_or_default(), words.next().unwrap_or_default());
        let (status, body) = self.answer(method, path).await?;
        let reply = format!(
            "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4; charset=utf-8\r\n\
             Content-Length: {}\r\nConnection: close\r\n\r\n{}",
            body.len(),
            if method == "HEAD" { "" } else { &body }
        );
        stream.write_all(reply.as_bytes()).await
    }

    async fn answer(&self, method: &str, path: &str) -> io::Result<(&'static str, String)> {
        // OPTIONS is what HAProxy's health checks send unless told otherwise.
        if !matches!(method, "GET" | "HEAD" | "OPTIONS") {
            return Ok(("405 Method Not Allowed", "use GET\n".into()));
        }
        if path == "/metrics" {
            let metrics = self.metrics.clone();
            return Ok(("200 OK", tokio::task::spawn_blocking(move || metrics.render()).await?));
        }
        Ok(match self.checks.get(path).map(|check| check()) {
            Some(Ok(why)) => ("200 OK", why + "\n"),
            Some(Err(why)) => ("503 Service Unavailable", why + "\n"),
            None => {
                let known = self.checks.keys().fold("/metrics".into(), |all, path| format!("{all}, {path}"));
                ("404 Not Found", format!("try {known}\n"))
            }
        })
    }
}

impl HttpServer {
    /// The address it listens on.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Answers requests until dropped.
    pub async fn serve(self) {
        let mut conversations = JoinSet::new();
        let mut by_age = VecDeque::<AbortHandle>::new();
        loop {
            let Ok((stream, _)) = self.listener.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            while conversations.try_join_next().is_some() {}
            by_age.retain(|conversation| !conversation.is_finished());
            if by_age.len() == MAX_CONNECTIONS {
                by_age.pop_front().inspect(AbortHandle::abort);
            }
            let conversation = self.endpoints.clone().converse(stream);
            by_age.push_back(conversations.spawn(tokio::time::timeout(REQUEST_TIME, conversation)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn start() -> SocketAddr {
        let endpoints = Endpoints::new(Metrics::new())
            .check("/health", || Ok("up".into()))
            .check("/health/primary", || Err("a replica".into()));
        let server = endpoints.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = server.local_addr().unwrap();
        tokio::spawn(server.serve());
        address
    }

    async fn ask(address: SocketAddr, request: &str) -> String {
        let mut stream = TcpStream::connect(address).await.unwrap();
        stream.write_all(format!("{request} HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes()).await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        reply
    }

    #[tokio::test]
    async fn each_request_gets_its_status() {
        let address = start();
        for (request, status, ending) in [
            ("GET /health?from=balancer", 200, "up\n"),
            ("HEAD /health", 200, "\r\n\r\n"),
            ("GET /health/primary", 503, "a replica\n"),
            ("GET /metrics", 200, "synod_log_lines_dropped_total 0.0\n"),
            ("GET /", 404, "try /metrics, /health, /health/primary\n"),
            ("\0\u{1}garbage", 405, "use GET\n"),
        ] {
            let reply = ask(address, request).await;
            assert!(reply.starts_with(&format!("HTTP/1.1 {status}")) && reply.ends_with(ending), "{reply}");
        }
    }

    #[tokio::test]
    async fn silent_connections_are_evicted_for_newcomers() {
        let address = start();
        let mut silent = Vec::new();
        for _ in 0..MAX_CONNECTIONS {
            silent.push(TcpStream::connect(address).await.unwrap());
        }
        assert!(ask(address, "GET /health").await.ends_with("up\n"));
        let evicted = tokio::time::timeout(REQUEST_TIME / 2, silent[0].read_u8()).await;
        assert!(evicted.expect("the oldest connection is still open").is_err());
    }
}
