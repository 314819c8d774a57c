//! The stand-in database as an engine of [`synod_runtime`], which does everything between it and the log.
//!
//! [`RowStore`] adapts [`synod_transactions`] to the runtime's traits, and `binlog` records what it sequences as
//! primary. [`RowRuntime`] is the handle for the SQL layer.

mod binlog;
mod row_store;
mod snapshot;

pub use row_store::RowStore;
pub use synod_runtime::WaitError;

/// A running row store.
pub type RowRuntime = synod_runtime::Runtime<RowStore>;

/// A session's permission to use the row store in one role.
pub type Admission = synod_runtime::Admission<RowStore>;
