//! Runs one seed's statements on both servers, and stops at the first difference.

use std::collections::BTreeMap;

use rand::prelude::*;
use synod_mysql_protocol::Value;
use synod_mysql_protocol::client::{Connection, Error, Reply};

use super::random::Writer;
use super::statement::Sql;
use super::tables::Table;

const STATEMENTS: usize = 400;

/// Random statements seldom share a shape. So some are sent again with other values, often enough for the
/// plan cache to take them in even while it is flooded with new shapes.
const REPEAT_EVERY: usize = 16;
const REPEATS: i64 = 12;

/// What the two servers have to agree on.
#[derive(Debug, PartialEq)]
enum Answer {
    Rows(Vec<Vec<Value>>),
    Changed(u64),
    Error(u16),
}

impl Answer {
    fn of(result: Result<Reply, Error>) -> Self {
        match result {
            Ok(reply) if reply.columns.is_empty() => Self::Changed(reply.affected_rows),
            Ok(reply) => Self::Rows(reply.rows),
            Err(error) => {
                Self::Error(error.code().unwrap_or_else(|| panic!("the connection failed: {error}")))
            }
        }
    }

    /// Only MariaDB's answers get these allowances: from Synod, either would be a mistake.
    fn without_quirks(mut self) -> Self {
        match &mut self {
            Self::Rows(rows) => rows.iter_mut().flatten().for_each(drop_sign_of_zero),
            // Its second number for an overflow, which it gives for some uses of DIV.
            Self::Error(code @ 1916) => *code = 1690,
            _ => {}
        }
        self
    }

    /// For the tally, which shows that the statements reach what they are meant to.
    fn kind(&self) -> String {
        match self {
            Self::Rows(rows) => if rows.is_empty() { "no rows" } else { "rows" }.into(),
            Self::Changed(rows) => if *rows == 0 { "no change" } else { "change" }.into(),
            Self::Error(code) => code.to_string(),
        }
    }

    /// Leaves out the leading rows that `other` has too.
    fn show_beside(&self, other: &Self) -> String {
        let Self::Rows(rows) = self else { return format!("{self:?}") };
        let theirs = if let Self::Rows(theirs) = other { &theirs[..] } else { &[] };
        let same = rows.iter().zip(theirs).take_while(|(ours, theirs)| ours == theirs).count();
        let cell = |value: &Value| match value {
            Value::Bytes(bytes) => format!("'{}'", bytes.escape_ascii()),
            Value::Decimal(_) => format!("{value}d"),
            Value::Double(double) => format!("{double:e}"),
            _ => value.to_string(),
        };
        let shown = rows[same..].iter().take(3).map(|row| row.iter().map(cell).collect::<Vec<_>>().join(" "));
        format!("{} rows; after {same}: {}", rows.len(), shown.collect::<Vec<_>>().join(" | "))
    }
}

/// MariaDB prints some remainders and quotients as `-0.00`.
fn drop_sign_of_zero(value: &mut Value) {
    if let Value::Decimal(digits) = value
        && digits.iter().all(|digit| b"-0.".contains(digit))
    {
        digits.retain(|&digit| digit != b'-');
    }
}

async fn ask(connection: &mut Connection, sql: &Sql, prepared: bool) -> Answer {
    if !prepared {
        return Answer::of(connection.query(&sql.text).await);
    }
    let statement = match connection.prepare(&sql.template).await {
        Ok(statement) => statement,
        Err(error) => return Answer::of(Err(error)),
    };
    let answer = Answer::of(connection.execute(statement, &sql.parameters).await);
    connection.close_statement(statement);
    answer
}

pub struct Pair {
    pub synod: Connection,
    pub mariadb: Connection,
    /// How often each kind of answer came.
    pub tally: BTreeMap<String, u64>,
}

impl Pair {
    /// Returns a description of the first difference.
    pub async fn run(&mut self, seed: u64) -> Result<(), String> {
        let mut rng = StdRng::seed_from_u64(seed);
        let database = format!("seed{seed}");
        let start = format!("ROLLBACK; SET autocommit = 1; CREATE DATABASE {database}; USE {database}");
        self.both(&start.into(), false).await?;
        let (table, create) = loop {
            let (table, create) = Table::random(&mut rng, "t");
            if self.both(&create, false).await? == Answer::Changed(0) {
                break (table, create);
            }
        };
        let result = self.run_statements(&mut rng, &table).await;
        for connection in [&mut self.synod, &mut self.mariadb] {
            connection.query(format!("DROP DATABASE {database}")).await.unwrap();
        }
        result.map_err(|difference| format!("seed {seed}: {}\n{difference}", create.text))
    }

    async fn run_statements(&mut self, rng: &mut StdRng, table: &Table) -> Result<(), String> {
        let key: Vec<_> = table.key.iter().map(|column| column.name.as_str()).collect();
        let everything = Sql::from(format!("SELECT * FROM t ORDER BY {}", key.join(", ")));
        self.both(&"DESCRIBE t".into(), false).await?;
        for number in 0..STATEMENTS {
            let sql = Writer { rng, table }.statement();
            if sql.text.starts_with("CREATE TABLE bad") {
                // MariaDB commits before it finds some of these mistakes, and after it finds others.
                self.both(&"COMMIT".into(), false).await?;
            }
            let prepared = rng.random_ratio(1, 3);
            self.both(&sql, prepared).await?;
            if number % REPEAT_EVERY == 0 && !sql.parameters.is_empty() {
                for step in 1..=REPEATS {
                    self.both(&sql.with_larger_integers(step), prepared).await?;
                }
            }
            if !sql.text.starts_with("SELECT") {
                self.both(&everything, false)
                    .await
                    .map_err(|difference| format!("after {}\n{difference}", sql.text))?;
            }
        }
        Ok(())
    }

    async fn both(&mut self, sql: &Sql, prepared: bool) -> Result<Answer, String> {
        let plain = sql.without_hints();
        let (ours, theirs) =
            tokio::join!(ask(&mut self.synod, &plain, prepared), ask(&mut self.mariadb, sql, prepared));
        let theirs = theirs.without_quirks();
        if ours != theirs {
            let form = if prepared { "prepared" } else { "text" };
            let (ours, theirs) = (ours.show_beside(&theirs), theirs.show_beside(&ours));
            return Err(format!("{form}: {}\n  synod:   {ours}\n  mariadb: {theirs}", sql.text));
        }
        *self.tally.entry(ours.kind()).or_default() += 1;
        Ok(ours)
    }
}
