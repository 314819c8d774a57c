//! Stands between the server and InnoDB, to guard snapshots and to keep account of what each transaction changes.

pub(crate) mod cascades;
pub(crate) mod changes;
pub(crate) mod changing;
pub(crate) mod children;
pub(crate) mod chosen;
pub(crate) mod commits;
pub(crate) mod defaults;
pub(crate) mod denial;
pub(crate) mod footprint;
pub(crate) mod generated;
pub(crate) mod handler;
pub(crate) mod history;
pub(crate) mod images;
pub(crate) mod old_rows;
pub(crate) mod progress;
pub(crate) mod replaced;
pub(crate) mod retry;
pub(crate) mod row_locks;
pub(crate) mod sight;
pub(crate) mod snapshot;
pub(crate) mod spatial;
pub(crate) mod tally;
pub(crate) mod transaction;
pub(crate) mod xa;
