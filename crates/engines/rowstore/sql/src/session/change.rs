//! Statements that change rows or the schema.

use synod_transactions::{Catalog, Error as StoreError, SchemaChange};
use synod_types::Position;

use super::transaction::{Open, State};
use super::{Session, StatementCall};
use crate::error::{Error, Result};
use crate::limits::work;
use crate::plan::{Binding, Planned};
use crate::run::{self, Counts};
use crate::syntax::Parameters;
use crate::syntax::ast::{self, Action, Define, Statement, TableName};
use crate::{Done, Sink, plan};

/// How many statements, and keys in all, are read ahead: more than any payment has.
const MAX_AHEAD: usize = 16;

impl Session {
    /// Runs an `INSERT`, `UPDATE` or `DELETE`. In autocommit mode it also commits it, before it answers.
    pub(super) async fn change(
        &mut self,
        change: &ast::Change<'_>,
        call: StatementCall<'_, impl Sink>,
    ) -> Result<()> {
        self.check_writable().inspect_err(|_| self.note_unrun_write())?;
        let mut open = self.enter();
        let result = self.write(&mut open, change, call.planned, call.parameters).await;
        let (counts, position) = match result {
            Ok(counts) if !open.lasting => (counts, Some(self.commit_open(open).await?)),
            _ => {
                self.leave(open);
                (result?, None)
            }
        };
        let mut line = [0; 80];
        call.sink.ok(&Done {
            affected: counts.changed,
            matched: counts.matched,
            info: info(&change.action, counts, &mut line),
            status: self.status_in(&call),
            position,
            database: None,
        });
        Ok(())
    }

    /// Reads the rows that the coming changes of the open transaction name, before it takes any lock. This works out
    /// their keys twice, so it is only worth it for a client whose rows others want, or whose rows may be on disk.
    /// Whatever fails here fails again in its turn, and is reported then.
    pub(super) async fn read_ahead(&mut self, coming: &[Planned<'_>], parameters: &Parameters<'_>) {
        let mut keys = Vec::new();
        for planned in coming.iter().take(MAX_AHEAD) {
            let Statement::Change(change) = planned.statement else { break };
            let (context, most) =
                (self.context(&self.catalog, Binding::Values(parameters.values)), MAX_AHEAD - keys.len());
            let known = work::step(|| match planned.change(context.catalog.position()) {
                Some(plan) => run::known_keys(plan, parameters, most),
                None => run::known_keys(&plan::change(&context, change)?, parameters, most),
            });
            let Ok(known) = known.await else { break };
            keys.extend(known);
        }
        let State::Open(open) = &mut self.state else { return };
        if self.admission.engine().is_cold() {
            _ = open.txn.warm(&keys).await;
            return;
        }
        for key in keys {
            if open.txn.read_ahead(key).await.is_err() {
                return;
            }
        }
    }

    /// Runs the statement whole or not at all, and returns once its answer may be sent.
    async fn write(
        &mut self,
        open: &mut Open,
        change: &ast::Change<'_>,
        planned: &Planned<'_>,
        parameters: &Parameters<'_>,
    ) -> Result<Counts> {
        (open.has_tried_write, open.locked, open.unconfirmed) = (true, true, true);
        open.txn.start_statement();
        self.refresh_catalog();
        let result = async {
            let fresh;
            let plan = match planned.change(self.catalog.position()) {
                Some(cached) => cached,
                None => {
                    let context = self.context(&self.catalog, Binding::Values(parameters.values));
                    fresh = work::build(|| plan::change(&context, change)).await?;
                    &fresh.0
                }
            };
            let registers = match &plan.registers[..] {
                [] => Vec::new(),
                calls => Box::pin(self.call_functions(calls, parameters, None)).await?,
            };
            run::write(&mut open.txn, plan, parameters, &registers).await
        };
        match result.await {
            // This answer can be sent at once. It promises nothing until the commit, which waits until
            // all that the transaction has seen is chosen.
            Ok(counts) if counts.changed > 0 || !open.lasting => Ok(counts),
            Err(error) if error.ends_transaction() => Err(error),
            // "No such row", "nothing changed" and "duplicate key" tell the client about the data, so
            // they are not sent until that data is chosen.
            result => {
                if result.is_err() {
                    open.txn.undo_statement();
                }
                Box::pin(self.confirm_locked_rows(open)).await.and(result)
            }
        }
    }

    /// A statement that is wrong in itself leaves the open transaction alone.
    pub(super) async fn define(&mut self, define: &Define<'_>) -> Result<Option<Position>> {
        self.check_writable().inspect_err(|_| self.note_unrun_write())?;
        let catalog = self.admission.engine().catalog();
        let planned = work::build(|| self.schema_change(define, &catalog)).await;
        let ((change, tolerant), _charge) = planned.inspect_err(|_| self.note_unrun_write())?;
        self.commit_implicitly().await?;
        let result = self.change_schema(change, &catalog, tolerant).await;
        self.spend_id();
        if let (Define::DropDatabase { name, .. }, Ok(_)) = (define, &result) {
            self.database.take_if(|current| current == name);
        }
        result
    }

    /// The change that `define` asks for, and whether it is tolerant.
    fn schema_change(&self, define: &Define<'_>, catalog: &Catalog) -> Result<(SchemaChange, bool)> {
        Ok(match define {
            Define::CreateDatabase { name, if_not_exists, collation } => {
                plan::check_database_name(name)?;
                let collation = collation.unwrap_or_default();
                (SchemaChange::CreateDatabase(name.to_string(), collation), *if_not_exists)
            }
            Define::DropDatabase { name, if_exists } => {
                (SchemaChange::DropDatabase(name.to_string()), *if_exists)
            }
            Define::CreateTable(create) => {
                let mut schema = plan::schema(&self.qualified(&create.name)?.0, create)?;
                // Earlier builds have made such tables, and a program may send their statements at each start.
                if catalog.table(&schema.database, &schema.name).is_none() {
                    plan::collate(
                        create,
                        catalog.collation(&schema.database).unwrap_or_default(),
                        &mut schema,
                    )?;
                }
                (SchemaChange::CreateTable(schema), create.if_not_exists)
            }
            Define::DropTables { names, if_exists } => {
                (SchemaChange::DropTables(self.distinct(names)?), *if_exists)
            }
        })
    }

    /// If `tolerant`, finding the schema already as the change would leave it is no error.
    async fn change_schema(
        &mut self,
        mut change: SchemaChange,
        planned_in: &Catalog,
        tolerant: bool,
    ) -> Result<Option<Position>> {
        loop {
            self.control().begin_commit()?;
            let txn = self.enter().txn;
            let refusal = match txn
                .commit_planned_schema(change.clone(), Some(planned_in), &mut self.reservation)
                .await
            {
                Ok(commit) => return self.wait_chosen(&commit).await.map(|()| Some(commit.position)),
                Err(refusal) => refusal,
            };
            // A deposed primary may not know it yet, and its catalog may be out of date, so confirm that
            // this one is current.
            self.confirm().await?;
            match (refusal, &mut change) {
                (StoreError::DatabaseExists(_) | StoreError::TableExists(_), _) if tolerant => {
                    return Ok(None);
                }
                (StoreError::NoSuchDatabase(name), SchemaChange::DropDatabase(_)) => {
                    return if tolerant { Ok(None) } else { Err(Error::no_database_to_drop(&name)) };
                }
                (StoreError::NoSuchTable(_), SchemaChange::DropTables(tables)) if tolerant => {
                    // The store names a missing table only once the catalog shows it missing.
                    let catalog = self.admission.engine().catalog();
                    tables.retain(|(database, table)| catalog.table(database, table).is_some());
                    if tables.is_empty() {
                        return Ok(None);
                    }
                }
                (StoreError::NoSuchTable(name), _) => return Err(Error::unknown_table(name)),
                (refusal, _) => return Err(refusal.into()),
            }
        }
    }

    fn distinct(&self, names: &[TableName<'_>]) -> Result<Vec<(String, String)>> {
        let mut tables = names.iter().map(|name| self.qualified(name)).collect::<Result<Vec<_>>>()?;
        tables.sort_unstable();
        match tables.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(Error::table_twice(&pair[0].1)),
            None => Ok(tables),
        }
    }

    fn qualified(&self, name: &TableName<'_>) -> Result<(String, String)> {
        let database =
            name.database.as_deref().or(self.database.as_deref()).ok_or_else(Error::no_database)?;
        work::allocate(2 * size_of::<String>() + database.len() + name.table.len())?;
        Ok((database.to_owned(), name.table.to_string()))
    }
}

/// MySQL's summary line, which some drivers parse. It is built in `line`, to spare an allocation.
fn info<'l>(action: &Action<'_>, Counts { matched, changed }: Counts, line: &'l mut [u8; 80]) -> &'l str {
    match (action, matched, changed) {
        (Action::Update { .. }, 1, 1) => return "Rows matched: 1  Changed: 1  Warnings: 0",
        (Action::Insert { .. }, _, 1) => return "",
        _ => {}
    }
    let (mut first, mut second) = (itoa::Buffer::new(), itoa::Buffer::new());
    let pieces: &[&str] = match action {
        Action::Update { .. } => {
            &["Rows matched: ", first.format(matched), "  Changed: ", second.format(changed), "  Warnings: 0"]
        }
        Action::Insert { .. } => &["Records: ", first.format(changed), "  Duplicates: 0  Warnings: 0"],
        _ => &[],
    };
    let mut length = 0;
    for piece in pieces {
        line[length..][..piece.len()].copy_from_slice(piece.as_bytes());
        length += piece.len();
    }
    str::from_utf8(&line[..length]).expect("the line is ASCII")
}
