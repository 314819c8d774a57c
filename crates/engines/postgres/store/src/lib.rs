//! An unpatched PostgreSQL server as an engine of the runtime. The log carries the server's physical WAL.
//!
//! The store process runs the runtime, and the server is its child. The library in `../library` keeps whatever is not
//! chosen away from the server's disk and its clients. This crate does the rest:
//!
//! - `wal` cuts a primary's WAL into log entries, and knows their format.
//! - `primary` promotes the server, sequences those entries, and tells the server what is chosen.
//! - `replica` poses as a WAL sender, so that a stock standby replays what is chosen.
//! - `progress` relates the server's LSNs to the log's positions.
//! - `instance` is one run of the server, and `engine` presents it to the runtime.
//! - `sessions` opens the door to clients and answers their calls.
//! - `damage` notices files that have lost something, and `pages` hashes the rows for a comparison.
//! - `offline` restores a backup, and adopts a running server.
//! - `server` starts and stops the programs, and `folder` has what they keep on disk.
//!
//! **Every start is a standby's, and every stop is a crash.** A deposed primary has unchosen changes in its memory and none
//! on its disk. So it is stopped without a checkpoint, recovers as after a power cut, and follows the log from there.
//!
//! `journal/postgres.md` has the reasons, and lists what is not built yet.

#![deny(unsafe_code)]

mod damage;
mod engine;
mod error;
mod folder;
mod instance;
mod offline;
mod pages;
mod primary;
mod progress;
mod replica;
mod server;
mod sessions;
mod wal;

pub use engine::Postgres;
pub use error::Error;
pub use folder::copies::refuse_copy;
pub use folder::founding::{Role, found};
pub use folder::holds_rows;
pub use offline::adoption::{Beginning, LogState, Origin, Point, cut_over, follow_origin};
pub use offline::restore::{replay, settle, unfinished_drops};
pub use server::Programs;
pub use server::session_options;
pub use sessions::serve;
pub use synod_postgres_shared::own_session::APPLICATION;
pub use wal::{Ending, Entry};
