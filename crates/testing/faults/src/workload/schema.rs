//! The workload's tables: making them, the SQL for each effect, and reading them whole.

use std::time::Duration;

use anyhow::{Context, Result};

use super::Context as RunContext;
use super::session::{Failure, Session, integers};
use crate::history::{Answer, Dump, Effect, Key, Mark, Member, Position, Row, Table, Transaction};

/// Few enough that payments collide and deadlock, and that one read can cover them all.
pub const ACCOUNTS: i64 = 24;
/// Payments are of up to this much too, so that many are declined.
pub const OPENING_BALANCE: i64 = 100;
/// A transaction's payment rows have the IDs from `mark * PAYMENT_IDS` on.
pub const PAYMENT_IDS: i64 = 1000;

/// How long a member may take to reach a position that the others have. It is the stand-in's default.
const CATCH_UP: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_secs(60);

/// The first payment row of a transaction.
pub fn payment_key(mark: Mark) -> Key {
    Key(Table::Payments, mark as i64 * PAYMENT_IDS)
}

/// The statement that has `effect`. Inserts carry `padding` bytes, which make the log grow.
pub fn statement(database: &str, mark: Mark, (key, effect): (Key, Effect), padding: usize) -> String {
    let (table, id) = (format!("{database}.{}", key.0.name()), key.1);
    let update =
        |amount: String| format!("UPDATE {table} SET amount = {amount}, writer = {mark} WHERE id = {id}");
    match effect {
        Effect::Add(sum) if sum < 0 => update(format!("amount - {}", -sum)),
        Effect::Add(sum) => update(format!("amount + {sum}")),
        Effect::Debit(sum) => update(format!("amount - {sum}")) + &format!(" AND amount >= {sum}"),
        Effect::Set(amount) => update(amount.to_string()),
        Effect::Insert(amount) => {
            format!("INSERT INTO {table} VALUES ({id}, {amount}, {mark}, '{:x<padding$}')", "")
        }
        Effect::Delete => format!("DELETE FROM {table} WHERE id = {id}"),
    }
}

/// A whole transaction as one request.
pub fn one_request(database: &str, mark: Mark, writes: &[(Key, Effect)], padding: usize) -> String {
    let statements: String =
        writes.iter().map(|&write| statement(database, mark, write, padding) + "; ").collect();
    format!("BEGIN; {statements}COMMIT")
}

/// Makes the tables and opens the accounts, which is the history's first transaction.
pub fn create(context: &RunContext) -> Result<()> {
    let RunContext { target, recorder, .. } = context;
    let primary = target.primary(PATIENCE).context("the cluster has no primary")?;
    let mut session = Session::open(target, Some(primary), PATIENCE)?;
    recorder.history().start = session.number("SELECT synod_position()")?;
    let database = &target.database;
    session.query(&context.dialect().create_database(database))?;
    for table in Table::ALL.map(Table::name) {
        session.query(&format!(
            "CREATE TABLE {database}.{table} (id BIGINT NOT NULL PRIMARY KEY, amount BIGINT NOT NULL, \
             writer BIGINT NOT NULL, padding VARCHAR(2000) NOT NULL)"
        ))?;
    }
    let (mark, began) = (recorder.new_mark(), recorder.now());
    let writes: Vec<_> =
        (1..=ACCOUNTS).map(|id| (Key(Table::Accounts, id), Effect::Insert(OPENING_BALANCE))).collect();
    session.query(&one_request(database, mark, &writes, 0))?;
    let span = recorder.since(began);
    let answer = Answer::Committed(Some(session.number("SELECT synod_last_commit()")?));
    recorder.transaction(Transaction {
        mark,
        member: Some(primary),
        span,
        id: None,
        findings: vec![],
        writes,
        answer,
    });
    Ok(())
}

/// All of a member's own rows, from one snapshot at `minimum` or later.
pub fn dump(context: &RunContext, member: Member, minimum: Position) -> Result<Dump, Failure> {
    let mut session = Session::open(&context.target, Some(member), PATIENCE)?;
    session.query(&context.dialect().read_from(minimum, CATCH_UP))?;
    let position = begin_local_snapshot(context, &mut session)?;
    let mut rows = Vec::new();
    for table in Table::ALL {
        rows.extend(select(context, &mut session, table, "")?);
    }
    Ok(Dump { member, position, rows })
}

/// Starts a transaction that reads the member's own rows, and returns its position. On some engines that is a lower
/// bound, which is exact once the clients have stopped.
pub fn begin_local_snapshot(context: &RunContext, session: &mut Session) -> Result<Position, Failure> {
    let (dialect, database) = (context.dialect(), &context.target.database);
    session.number(&format!("{}; {}", dialect.read_local(), dialect.begin_at_position(database)))
}

/// The rows of a table that pass `filter`.
pub fn select(
    context: &RunContext,
    session: &mut Session,
    table: Table,
    filter: &str,
) -> Result<Vec<(Key, Row)>, Failure> {
    let sql = format!("SELECT id, amount, writer FROM {}.{} {filter}", context.target.database, table.name());
    let row = |[id, amount, writer]: [i64; 3]| (Key(table, id), Row { amount, writer: writer as Mark });
    session.query(&sql)?.iter().flatten().map(|values| integers(values).map(row)).collect()
}
