//! The HTTP port, for Prometheus and load balancers. No request changes anything.
//!
//! `axum` routes and `hyper` speaks the protocol. The accept loop is ours, because anyone can reach
//! this port, and `axum::serve` bounds neither how many connections are open nor for how long.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::extract::State;
use axum::handler::Handler;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use hyper::server::conn::http1;
use hyper_util::rt::TokioIo;
use hyper_util::service::TowerToHyperService;
use prometheus_client::encoding::prometheus_text;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::{AbortHandle, JoinSet};

use crate::Metrics;

/// The most open connections. Scrapers and health checks are few. A newcomer beyond this many evicts the
/// oldest connection, so that idle sockets cannot make a healthy primary look dead to its load balancer.
const MAX_CONNECTIONS: usize = 64;
const MAX_REQUEST_BYTES: usize = 8192;
/// A connection carries one request, and is closed after this long however far it has got.
const REQUEST_TIME: Duration = Duration::from_secs(10);
/// Accepting fails when the process is out of files; trying again at once would spin.
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// A health endpoint's answer: `Ok` is status 200, `Err` is 503, each with a line saying why.
pub type Health = Result<String, String>;

/// What a process serves over HTTP: `/metrics`, and its health checks.
pub struct Endpoints {
    metrics: Metrics,
    routes: Router<Metrics>,
    paths: Vec<&'static str>,
}

/// Routes with a port, and with bounds on what callers can take up.
pub struct HttpServer {
    listener: TcpListener,
    routes: Router,
}

impl Endpoints {
    /// Serves `metrics` at `/metrics`.
    pub fn new(metrics: Metrics) -> Self {
        Self { metrics, routes: Router::new(), paths: Vec::new() }.route("/metrics", scrape)
    }

    /// Answers requests for `path` with `check`, which must not block.
    pub fn check(self, path: &'static str, check: impl Fn() -> Health + Send + Sync + 'static) -> Self {
        let check = Arc::new(check);
        self.route(path, async move || match check() {
            Ok(why) => (StatusCode::OK, why + "\n"),
            Err(why) => (StatusCode::SERVICE_UNAVAILABLE, why + "\n"),
        })
    }

    fn route<T: 'static>(mut self, path: &'static str, handler: impl Handler<T, Metrics>) -> Self {
        // OPTIONS is what HAProxy's health checks send unless told otherwise.
        self.routes = self.routes.route(path, get(handler.clone()).options(handler));
        self.paths.push(path);
        self
    }

    /// Takes the port. Must be called inside a Tokio runtime.
    pub fn bind(self, address: SocketAddr) -> io::Result<HttpServer> {
        let not_found = (StatusCode::NOT_FOUND, format!("try {}\n", self.paths.join(", ")));
        let routes = self.routes.fallback(not_found).with_state(self.metrics);
        HttpServer::bind(address, routes).map_err(|error| {
            let advice = "free the port, or change `metrics` in the configuration";
            io::Error::new(error.kind(), format!("cannot serve metrics on {address}: {error}; {advice}"))
        })
    }
}

async fn scrape(State(metrics): State<Metrics>) -> Result<impl IntoResponse, StatusCode> {
    let text = tokio::task::spawn_blocking(move || metrics.render()).await;
    let text = text.map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], text))
}

impl HttpServer {
    /// Takes the port. Must be called inside a Tokio runtime.
    pub fn bind(address: SocketAddr, routes: Router) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind(address)?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener: TcpListener::from_std(listener)?, routes })
    }

    /// The address it listens on.
    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    /// Answers requests until dropped.
    pub async fn serve(self) {
        self.serve_over(unwrapped).await
    }

    /// Like [`serve`](Self::serve), but first passes each connection through `handshake`, such as that of TLS.
    pub async fn serve_over<S, F>(self, handshake: impl Fn(TcpStream) -> F)
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
        F: Future<Output = io::Result<S>> + Send + 'static,
    {
        self.serve_within(REQUEST_TIME, handshake).await
    }

    async fn serve_within<S, F>(self, request_time: Duration, handshake: impl Fn(TcpStream) -> F)
    where
        S: AsyncRead + AsyncWrite + Unpin + Send + 'static,
        F: Future<Output = io::Result<S>> + Send + 'static,
    {
        let mut http = http1::Builder::new();
        // A script may shut down its sending half as soon as it has written its request.
        http.keep_alive(false).half_close(true).max_buf_size(MAX_REQUEST_BYTES);
        let mut connections = JoinSet::new();
        let mut by_age = VecDeque::<AbortHandle>::new();
        loop {
            let Ok((stream, _)) = self.listener.accept().await else {
                tokio::time::sleep(ACCEPT_PAUSE).await;
                continue;
            };
            while connections.try_join_next().is_some() {}
            by_age.retain(|connection| !connection.is_finished());
            if by_age.len() == MAX_CONNECTIONS {
                by_age.pop_front().inspect(AbortHandle::abort);
            }
            let (http, stream, routes) = (http.clone(), handshake(stream), self.routes.clone());
            let connection = async move {
                let stream = TokioIo::new(stream.await.ok()?);
                http.serve_connection(stream, TowerToHyperService::new(routes)).await.ok()
            };
            by_age.push_back(connections.spawn(tokio::time::timeout(request_time, connection)));
        }
    }
}

async fn unwrapped(stream: TcpStream) -> io::Result<TcpStream> {
    Ok(stream)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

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
            ("OPTIONS /health/primary", 503, "a replica\n"),
            ("POST /health", 405, "\r\n\r\n"),
            ("\0\u{1}garbage", 400, "\r\n\r\n"),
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

    #[tokio::test]
    async fn a_client_that_has_stopped_sending_still_gets_its_answer() {
        let mut stream = TcpStream::connect(start()).await.unwrap();
        stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.unwrap();
        stream.shutdown().await.unwrap();
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await.unwrap();
        assert!(reply.contains("text/plain; version=0.0.4") && reply.contains("process_open_fds"), "{reply}");
    }

    #[tokio::test]
    async fn an_endless_request_is_cut_off_at_once() {
        let mut stream = TcpStream::connect(start()).await.unwrap();
        stream.write_all(&[b'A'; 2 * MAX_REQUEST_BYTES]).await.unwrap();
        let ended = tokio::time::timeout(REQUEST_TIME / 2, stream.read_to_end(&mut Vec::new())).await;
        assert!(ended.is_ok(), "the server is still reading");
    }

    #[tokio::test]
    async fn a_slow_request_runs_out_of_time() {
        let server = Endpoints::new(Metrics::new()).bind(([127, 0, 0, 1], 0).into()).unwrap();
        let mut stream = TcpStream::connect(server.local_addr().unwrap()).await.unwrap();
        stream.write_all(b"GET /metrics HTTP/1.1\r\n").await.unwrap();
        tokio::spawn(server.serve_within(Duration::from_millis(100), unwrapped));
        // Too few headers for any limit on size to end the request.
        for _ in 0..90 {
            tokio::time::sleep(Duration::from_millis(20)).await;
            if stream.write_all(b"Slow: yes\r\n").await.is_err() {
                return;
            }
        }
        panic!("the connection is still open");
    }
}
