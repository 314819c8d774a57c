//! The store's MySQL server: it turns packets into calls on a [`synod_sql::Session`], and the
//! session's answers into packets.
//!
//! - Each request gets one answer, in order. A request that fits the buffers costs one read and one
//!   write, however many statements it holds.
//! - A session keeps the role that its greeting announced. When that role ends, the requests that
//!   have already arrived are answered, and then the connection is closed.
//! - Whatever ends a connection rolls back its open transaction.
//! - A packet that makes no sense gets an error and changes nothing.

mod connection;
mod denials;
mod errors;
mod link;
mod login;
mod peer;
mod server;
mod sink;
mod statements;
mod throttle;
mod tls;

pub use server::{Server, StartError};
