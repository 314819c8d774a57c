//! Statements that change rows or the schema.

use std::io::Write as _;

use synod_store::{Error as StoreError, SchemaChange};
use synod_types::Position;

use super::transaction::Open;
use super::{Call, Session};
use crate::error::{Error, Result};
use crate::run::{self, Counts};
use crate::syntax::ast::{self, Action, Define, TableName};
use crate::{Done, Sink, Value, plan};

impl Session {
    pub(super) async fn change(&mut self, change: &ast::Change<'_>, call: Call<'_, impl Sink>) -> Result<()> {
        self.check_writable()?;
        let mut open = self.enter();
        let result = self.write(&mut open, change, call.parameters).await;
        let (counts, position) = match result {
            Ok(counts) if !open.lasting => (counts, Some(self.commit_open(open).await?)),
            _ => {
                if !open.lasting {
                    self.spend_id();
                }
                self.leave(open, result.as_ref().err());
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

    /// Runs the statement whole or not at all, and returns once its answer may be sent.
    async fn write(
        &mut self,
        open: &mut Open,
        change: &ast::Change<'_>,
        parameters: &[Value<'_>],
    ) -> Result<Counts> {
        (open.locked, open.unconfirmed) = (true, true);
        open.txn.start_statement();
        let result = async {
            let plan = plan::change(&self.context(&self.seat.store().catalog(), Some(parameters)), change)?;
            let slots = self.call_functions(&plan.slots, None).await?;
            run::write(&mut open.txn, &plan, &slots).await
        };
        match result.await {
            // This answer promises nothing until the commit, which will wait for all that it rests on.
            Ok(counts) if counts.changed > 0 || !open.lasting => Ok(counts),
            Err(error) if error.ends_transaction() => Err(error),
            // "No such row", "already so" and "duplicate key" are things that the client learns.
            result => {
                if result.is_err() {
                    open.txn.undo_statement();
                }
                Box::pin(self.prove(open)).await.and(result)
            }
        }
    }

    pub(super) async fn define(&mut self, define: &Define<'_>) -> Result<Option<Position>> {
        self.commit_implicitly().await?;
        self.check_writable()?;
        let result = match define {
            Define::CreateDatabase { name, if_not_exists } => {
                self.create_database(name, *if_not_exists).await
            }
            Define::DropDatabase { name, if_exists } => self.drop_database(name, *if_exists).await,
            Define::CreateTable(create) => self.create_table(create).await,
            Define::DropTables { names, if_exists } => self.drop_tables(names, *if_exists).await,
        };
        self.spend_id();
        result
    }

    async fn create_database(&mut self, name: &str, if_not_exists: bool) -> Result<Option<Position>> {
        plan::check_database_name(name)?;
        match self.change_schema(SchemaChange::CreateDatabase(name.to_owned())).await? {
            Err(StoreError::DatabaseExists(_)) if if_not_exists => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    async fn drop_database(&mut self, name: &str, if_exists: bool) -> Result<Option<Position>> {
        let position = match self.change_schema(SchemaChange::DropDatabase(name.to_owned())).await? {
            Err(StoreError::NoSuchDatabase(_)) if if_exists => None,
            Err(StoreError::NoSuchDatabase(_)) => return Err(Error::no_database_to_drop(name)),
            result => Some(result?),
        };
        self.database.take_if(|current| current == name);
        Ok(position)
    }

    async fn create_table(&mut self, create: &ast::CreateTable<'_>) -> Result<Option<Position>> {
        let schema = plan::schema(&self.qualified(&create.name)?.0, create)?;
        match self.change_schema(SchemaChange::CreateTable(schema)).await? {
            Err(StoreError::TableExists(_)) if create.if_not_exists => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    async fn drop_tables(&mut self, names: &[TableName<'_>], if_exists: bool) -> Result<Option<Position>> {
        let mut tables = names.iter().map(|name| self.qualified(name)).collect::<Result<Vec<_>>>()?;
        tables.sort_unstable();
        if let Some(pair) = tables.windows(2).find(|pair| pair[0] == pair[1]) {
            return Err(Error::table_twice(&pair[0].1));
        }
        while !tables.is_empty() {
            match self.change_schema(SchemaChange::DropTables(tables.clone())).await? {
                // The store names a missing table only once the catalog shows that it is missing.
                Err(StoreError::NoSuchTable(_)) if if_exists => {
                    let catalog = self.seat.store().catalog();
                    tables.retain(|(database, table)| catalog.table(database, table).is_some());
                }
                Err(StoreError::NoSuchTable(name)) => return Err(Error::unknown_table(name)),
                result => return Ok(Some(result?)),
            }
        }
        Ok(None)
    }

    fn qualified(&self, name: &TableName<'_>) -> Result<(String, String)> {
        let database =
            name.database.as_deref().or(self.database.as_deref()).ok_or_else(Error::no_database)?;
        Ok((database.to_owned(), name.table.to_string()))
    }

    /// The inner error is the store's refusal, confirmed not to come from a stale catalog.
    async fn change_schema(
        &mut self,
        change: SchemaChange,
    ) -> Result<std::result::Result<Position, StoreError>> {
        match self.enter().txn.commit_schema(change, &mut self.reservation).await {
            Ok(commit) => self.acknowledge(&commit).await.map(|()| Ok(commit.position)),
            Err(refusal) => self.confirm().await.map(|()| Err(refusal)),
        }
    }
}

/// MySQL's summary line, which some drivers parse. It is built in `line`, to spare an allocation.
fn info<'l>(action: &Action<'_>, Counts { matched, changed }: Counts, line: &'l mut [u8; 80]) -> &'l str {
    let mut cursor = std::io::Cursor::new(&mut line[..]);
    match action {
        Action::Update { .. } => write!(cursor, "Rows matched: {matched}  Changed: {changed}  Warnings: 0"),
        Action::Insert { .. } if changed > 1 => {
            write!(cursor, "Records: {changed}  Duplicates: 0  Warnings: 0")
        }
        _ => Ok(()),
    }
    .expect("two numbers and their labels fit");
    let length = cursor.position() as usize;
    str::from_utf8(&line[..length]).expect("the line is ASCII")
}
