//! Prepared statements. They share the plan cache with text queries, and are planned at each execution only
//! if it has no plan for them.

use std::pin::pin;

use super::{KEY_ROOM_BYTES, Session, StatementCall};
use crate::error::{Error, Result};
use crate::limits::{Charge, work};
use crate::plan::{Binding, MAX_CACHED_REQUEST_BYTES, Planned};
use crate::syntax::ast::{Statement, TableName};
use crate::syntax::{Parameters, Parser};
use crate::{Column, Sink, Value, plan};

/// The errors for a statement that would fail as text too, whatever its values. After any other, a driver may send
/// that text and succeed.
const UNSOUND: [u16; 9] = [1046, 1054, 1110, 1111, 1136, 1146, 1193, 1367, 1582];
/// Those after which drivers do send it: of syntax, and the limits of prepared statements.
const NOT_PREPARABLE: [u16; 4] = [1064, 1295, 1390, 1461];

self_cell::self_cell! {
    /// A statement together with the text that it borrows from.
    struct Parsed {
        owner: Box<[u8]>,
        #[covariant]
        dependent: Statement,
    }
}

/// A statement that is ready to be executed, any number of times.
pub struct Prepared {
    parsed: Parsed,
    parameters: usize,
    columns: Vec<Column>,
    /// As in MySQL, its names keep the meaning that they had when it was prepared.
    database: Option<String>,
    _charge: Charge,
}

impl Prepared {
    /// How many `?` it has.
    pub fn parameters(&self) -> usize {
        self.parameters
    }

    /// What it returns. Each execution describes its columns again: their types may depend on the
    /// parameters.
    pub fn columns(&self) -> &[Column] {
        &self.columns
    }
}

impl Session {
    /// Parses `sql` and checks it against the schema.
    pub async fn prepare(&mut self, sql: &[u8]) -> Result<Prepared> {
        let mut may_write = true;
        let prepared =
            self.serve_other(sql, async |session| session.parse_and_check(sql, &mut may_write).await).await;
        if may_write && prepared.as_ref().is_err_and(|error| !NOT_PREPARABLE.contains(&error.code)) {
            self.note_possible_write();
        }
        prepared
    }

    /// Clears `may_write` as soon as it knows better.
    async fn parse_and_check(&mut self, sql: &[u8], may_write: &mut bool) -> Result<Prepared> {
        let (mut parameters, mut is_write) = (0, false);
        let parse = || {
            // Strings with escapes are held twice.
            work::allocate(2 * sql.len())?;
            is_write = Parser::new(sql).is_at_write();
            *may_write = is_write;
            Parsed::try_new(sql.into(), |text| {
                let (statement, count) = Parser::prepared(text)?;
                parameters = count;
                Ok::<_, Error>(statement)
            })
        };
        let (parsed, mut charge) = work::build(parse).await.inspect_err(|error| {
            if is_write && UNSOUND.contains(&error.code) {
                self.note_unrun_write();
            }
        })?;
        let statement = parsed.borrow_dependent();
        let columns = match statement {
            Statement::Select(select) => {
                let catalog = self.catalog_for(select.source.as_ref().map(|source| &source.name)).await?;
                work::step(|| Ok(plan::select(&self.context(&catalog, Binding::Unknown), select)?.columns))
                    .await?
            }
            Statement::Change(change) => {
                let catalog = self.catalog_for(Some(&change.source.name)).await?;
                let planned = work::step(|| {
                    plan::change(&self.context(&catalog, Binding::Unknown), change).map(|_| Vec::new())
                })
                .await;
                if planned.as_ref().is_err_and(|error| UNSOUND.contains(&error.code)) {
                    self.note_unrun_write();
                }
                planned?
            }
            Statement::Show(show) => self.shown_columns(show),
            _ => Vec::new(),
        };
        charge.grow(size_of::<Statement<'_>>() + columns.iter().map(Column::bytes).sum::<usize>())?;
        Ok(Prepared { parsed, parameters, columns, database: self.database.clone(), _charge: charge })
    }

    async fn catalog_for(
        &self,
        table: Option<&TableName<'_>>,
    ) -> Result<std::sync::Arc<synod_transactions::Catalog>> {
        if table.is_some() {
            self.catch_up().await?;
        }
        self.catalog_with(|catalog| {
            table.is_none_or(|table| self.context(catalog, Binding::Unknown).table(table).is_ok())
        })
        .await
    }

    /// Runs a prepared statement.
    pub async fn execute(&mut self, prepared: &Prepared, parameters: &[Value<'_>], sink: &mut impl Sink) {
        self.execute_with_unsigned(prepared, parameters, &[], sink).await;
    }

    /// The same, where the parameters with these numbers were sent as unsigned integers.
    pub async fn execute_with_unsigned(
        &mut self,
        prepared: &Prepared,
        parameters: &[Value<'_>],
        unsigned: &[usize],
        sink: &mut impl Sink,
    ) {
        let statement = prepared.parsed.borrow_dependent();
        let is_number = |value: &Value<'_>| !matches!(value, Value::Double(double) if !double.is_finite());
        let result = if parameters.len() == prepared.parameters && parameters.iter().all(is_number) {
            let moved = self.database != prepared.database && !matches!(statement, Statement::Use(_));
            let current = moved.then(|| std::mem::replace(&mut self.database, prepared.database.clone()));
            let text = prepared.parsed.borrow_owner();
            let result = self
                .control()
                .clone()
                .serve(text, pin!(self.run_prepared(prepared, parameters, unsigned, sink)))
                .await;
            if let Some(current) = current {
                self.database = current;
            }
            result
        } else {
            self.note_unrun(prepared);
            Err(Error::bad_arguments("mysqld_stmt_execute"))
        };
        self.end_request(result, sink);
    }

    async fn run_prepared(
        &mut self,
        prepared: &Prepared,
        values: &[Value<'_>],
        unsigned: &[usize],
        sink: &mut impl Sink,
    ) -> Result<()> {
        let (text, mut template) = (prepared.parsed.borrow_owner(), None);
        if text.len() <= MAX_CACHED_REQUEST_BYTES {
            let mut key = Vec::with_capacity(text.len() + KEY_ROOM_BYTES);
            key.extend_from_slice(text);
            template = self.template(key, values).await;
        }
        let own = Planned::without_plan(prepared.parsed.borrow_dependent());
        let planned = template.as_ref().map_or(&own, |template| &template.statements()[0]);
        let parameters = &Parameters { values, unsigned, lifted_from: None };
        self.run(StatementCall { planned, parameters, sink, more_results: false }).await
    }

    /// Fails an execution whose parameters could not be received, as if the statement itself had failed.
    pub fn refuse(&mut self, prepared: &Prepared, error: Error, sink: &mut impl Sink) {
        self.fail(&error, self.at_risk_in(prepared.parsed.borrow_dependent(), false));
        self.end_request(Err(error), sink);
    }

    /// An execution has failed for its parameters. If it was a write, that counts as an attempt under the session's ID.
    pub fn note_unrun(&mut self, prepared: &Prepared) {
        if matches!(prepared.parsed.borrow_dependent(), Statement::Change(_)) {
            self.note_unrun_write();
        }
    }

    /// The columns of a table in the default database, for `COM_FIELD_LIST`.
    pub async fn table_columns(&mut self, table: &[u8]) -> Result<Vec<Column>> {
        let name = TableName { database: None, table: crate::error::quote(table) };
        let catalog = self.serve_other(table, async |session| session.catalog_for(Some(&name)).await).await?;
        let table = self.context(&catalog, Binding::Unknown).table(&name)?;
        Ok((0..table.columns.len()).map(|index| plan::table_column(table, index)).collect())
    }
}
