//! What an engine has to tell an operator.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use synod_types::{Position, TxnId};

use crate::Holdup;

/// What an engine adds to a store's status, metrics and health checks. None of it changes what the runtime does, and the
/// default is that of an engine with nothing to tell.
#[derive(Clone, Debug, Default)]
pub struct EngineReport {
    /// Whether it is running a schema change, for which all later transactions wait.
    pub is_changing_schema: bool,
    /// The schema change that it is building while later transactions go on.
    pub schema_build: Option<SchemaBuild>,
    /// What keeps a primary's writes from getting as far as their commits, if anything does.
    pub holdup: Option<Holdup>,
    /// The tables on which reads are known to fail, each with the error. Damage that a rebuild would mend is for
    /// [`Engine::failed`](crate::Engine::failed) to report.
    pub unreadable_tables: BTreeMap<String, String>,
    /// Whether it is a replica that has caught up, and yet lets no client in. It can still take over.
    pub refuses_logins: bool,
    /// The latest schema changes that the log has chosen, and that are void because they lost their primary.
    pub void_changes: Vec<TxnId>,
}

/// A store's work on a schema change that has yet to take effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaBuild {
    /// The record that has announced it.
    pub change: Position,
    /// Whether the work is done.
    pub is_ready: bool,
}
