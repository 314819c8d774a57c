//! From a statement to a plan: names resolved, types checked, seeks worked out.
//!
//! A statement is planned either for one execution, with each parameter as the literal that it stands for, or
//! once for the [`PlanCache`], knowing only its parameters' types. Both plans give the same answers.

mod bind;
mod cache;
mod define;
mod expr;
mod increments;
mod rows;
mod seek;
mod types;

use std::sync::Arc;

use synod_transactions::{Catalog, Table};

pub use bind::Register;
pub use cache::{MAX_CACHED_REQUEST_BYTES, PlanCache, Planned, Template};
pub use define::{check_database_name, collate, schema};
pub use expr::{Expr, Scope, order_of_like};
pub use increments::increments;
pub use rows::{Change, RowSelection, Select, Write, change, constant, select};
pub use seek::{KeySpan, SeekPlan, exact_key};
pub use types::table_column;

use crate::Value;
use crate::error::{Error, Result};
use crate::syntax::ast::TableName;

/// Where `@@name` gets its value.
pub trait Variables: Sync {
    fn variable(&self, name: &str, global: bool) -> Result<Value<'static>>;

    /// Whether MariaDB would compare the session's literals otherwise than as bytes.
    fn has_other_collation(&self) -> bool;
}

/// What gives a statement's names their meaning. Plans borrow from `'q` only.
pub struct Context<'c, 'q> {
    pub catalog: &'c Catalog,
    pub database: Option<&'c str>,
    pub variables: &'c dyn Variables,
    pub parameters: Binding<'c, 'q>,
}

/// What planning knows of a statement's parameters.
#[derive(Clone, Copy)]
pub enum Binding<'c, 'q> {
    /// The statement is being prepared, and each parameter counts as `NULL`.
    Unknown,
    /// The plan is for one execution, with these values.
    Values(&'q [Value<'q>]),
    /// The plan must serve any values that have the same types as these, in any session.
    TypesOf(&'c [Value<'c>]),
}

impl<'c> Context<'c, '_> {
    pub fn database_of<'n>(&self, name: &'n TableName<'_>) -> Result<&'n str>
    where
        'c: 'n,
    {
        name.database.as_deref().or(self.database).ok_or_else(Error::no_database)
    }

    pub fn table(&self, name: &TableName<'_>) -> Result<&'c Arc<Table>> {
        let database = self.database_of(name)?;
        let table = self.catalog.table(database, &name.table);
        table.ok_or_else(|| Error::no_such_table(format_args!("{database}.{}", name.table)))
    }
}

/// What [`same_column`] is taken to cost.
const NAME_COMPARISON: usize = 16;

/// Column names ignore case; the names of tables and databases do not.
fn same_column(left: &str, right: &str) -> bool {
    let folded = |name| str::chars(name).flat_map(char::to_lowercase);
    left.eq_ignore_ascii_case(right) || (!left.is_ascii() && folded(left).eq(folded(right)))
}
