//! Reads the server's catalog, and tells when what was read is out of date. It can change nothing in the provider.

use std::collections::HashSet;
use std::io;

use synod_types::{Level, Position};
use wsrep::{NewTable, Server, Sql, SqlError};

use crate::commit::order::Order;
use crate::maintenance::inspect;
use crate::schema::Schema;
use crate::standing::Standing;

#[derive(Clone, Copy)]
pub struct Catalog<'a> {
    server: &'a Server,
    order: &'a Order,
    schema: &'a Schema,
    standing: &'a Standing,
}

impl<'a> Catalog<'a> {
    pub fn new(server: &'a Server, order: &'a Order, schema: &'a Schema, standing: &'a Standing) -> Self {
        Self { server, order, schema, standing }
    }

    /// Whether the cluster is known to have this format level or a later one.
    pub fn has_level(self, level: Level) -> bool {
        self.standing.runtime().is_some_and(|runtime| runtime.level() >= Some(level))
    }

    /// The position of the last schema change that has begun in this process, or 0.
    pub fn last_change(self) -> Position {
        self.schema.last_begun()
    }

    /// The [last change](Self::last_change), and whether it has ended.
    pub fn version(self) -> (Position, bool) {
        let change = self.last_change();
        (change, self.order.position() >= change)
    }

    /// The table that is being built beside the log, as it will be. A build begins a new [version](Self::version).
    pub fn built_table(self) -> Option<NewTable> {
        self.schema.builds.table()
    }

    /// Is false only if the query surely gives no row. The schema change may have locked its table even against readers.
    pub fn may_find(self, query: String) -> bool {
        self.look(move |sql| sql.query(&query)).is_none_or(|rows| !rows.is_empty())
    }

    /// Runs `read` in a session of its own. Gives `None` if that fails.
    pub fn look<T: Send + 'static>(
        self,
        read: impl FnOnce(&mut Sql) -> Result<T, SqlError> + Send + 'static,
    ) -> Option<T> {
        let work = move |sql: &mut Sql| {
            sql.query("SET NAMES utf8mb4, sql_mode = '', lock_wait_timeout = 1")?;
            read(sql)
        };
        Sql::spawn(self.server, "synod-rules", work).ok()?.join().expect("a panic ends the process").ok()
    }

    /// The columns of a table that are not generated. An applier may ask after the engine has been closed.
    pub fn plain_columns(self, table: [String; 2]) -> io::Result<HashSet<String>> {
        inspect::plain_columns(self.server, table)
    }
}

/// Spells the names of a database and of its table for a query.
pub fn quoted(names: &[String; 2]) -> String {
    names.each_ref().map(|part| format!("`{}`", part.replace('`', "``"))).join(".")
}
