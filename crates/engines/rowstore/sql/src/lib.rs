//! The store's SQL, without the sockets. docs/using/row-store.md is the reference for users.
//!
//! A statement passes through four layers, each of which knows only those before it:
//!
//! - `syntax` parses it, borrowing from the query's bytes;
//! - `plan` resolves its names, checks its types and works out which keys to seek;
//! - `run` carries the plan out inside a store transaction;
//! - `session` owns the transaction and the variables, and holds each answer back until what it
//!   shows is chosen.
//!
//! Beneath them, `value` has MySQL's rules for numbers and strings, and `limits` bounds the time and
//! memory that a session can take. A server makes one [`Session`] for each connection and gives it
//! a [`Sink`] to answer into.

mod error;
mod limits;
mod plan;
mod reply;
mod run;
mod session;
mod syntax;
mod value;

pub use error::Error;
pub use limits::work::is_panic_contained;
pub use limits::{Charge, ClientSocket, Limits, Sessions};
pub use reply::{Column, ColumnType, Disconnected, Done, Origin, Sink, Status};
pub use session::{Login, Prepared, Session};
pub use value::{Decimal, Value};

/// What clients are told. Drivers choose their dialect by the leading MySQL version.
pub const SERVER_VERSION: &str = concat!("8.0.36-Synod-", env!("CARGO_PKG_VERSION"));

/// The largest request: `@@max_allowed_packet`.
pub const MAX_PACKET_BYTES: usize = 64 << 20;
