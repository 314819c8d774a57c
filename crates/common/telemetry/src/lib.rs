//! How a process shows what it is doing: log lines, Prometheus metrics and health endpoints.
//!
//! None of them can stall a caller. Recording a metric is an atomic addition or two, and a log
//! line is dropped, and counted, rather than waited for. While idle, nothing here wakes up.
//!
//! ```no_run
//! # async fn example() -> std::io::Result<()> {
//! use synod_telemetry::{Endpoints, Metrics};
//!
//! let metrics = Metrics::new();
//! let fsync = metrics.durations("synod_fsync_seconds", "Time that an fsync took");
//! let endpoints = Endpoints::new(metrics).check("/health", || Ok("up".into()));
//! tokio::spawn(endpoints.bind("127.0.0.1:4431".parse().unwrap())?.serve());
//!
//! fsync.observe_duration(std::time::Duration::from_micros(250));
//! # Ok(()) }
//! ```

mod histogram;
mod http;
pub mod logging;
mod metrics;
mod process;

pub use histogram::Histogram;
pub use http::{Endpoints, Health, HttpServer};
pub use metrics::{Counter, Gauge, Metrics};
