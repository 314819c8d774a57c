//! The one library inside an unpatched PostgreSQL server. It keeps every change that the log has not chosen away from the
//! server's disk and from its clients. It is named both in `LD_PRELOAD` and in `shared_preload_libraries`.
//!
//! - `tap` copies finished WAL from the server's buffers to the store process, which proposes it to the log.
//! - `barrier` lets only chosen WAL reach `pg_wal`. The server's own write-ahead rule then holds back all other files.
//! - `gate` holds a session's messages until all that they could reveal is chosen.
//! - `session` lets clients in, follows their transactions, and answers Synod's SQL functions.
//! - `turns` lets only a few writers run at once. `spinning` and `huge_pages` are also there only for speed.
//! - `pages` stops a server whose disk has lost a write, a page or the end of a file.
//! - `holdups` tells the store when writes wait for a lock or for a connection.
//! - `patience` ends a session that is in others' way while it waits for its client.
//! - `spilling` keeps temporary files out of the disk's reserve.
//! - `pulse` shows the store that the server is not frozen, and kills a postmaster that hangs.
//! - `store` is the link to the store process, with the waits that all of these use.
//! - `ffi` is the only unsafe code. It calls the server for the others, and passes the server's calls on to them.
//!
//! The server runs on one thread in each process, so state lies in thread-local cells. The server raises an error by jumping over the
//! stack. So no cell is borrowed, and no value with a destructor is alive, across a call that can raise one.

// It links only inside a server, so the system tests are its tests.
#![cfg(not(test))]
#![deny(unsafe_code)]

mod barrier;
#[allow(unsafe_code)]
mod ffi;
mod gate;
mod holdups;
mod huge_pages;
mod pages;
mod patience;
mod planted;
mod pulse;
mod refusal;
mod session;
mod spilling;
mod spinning;
mod store;
mod tap;
mod turns;
