//! What the two SQL targets share: one store for the whole run, put back in order after each input.

use std::sync::LazyLock;

use synod_rowstore::RowRuntime;
use synod_sql::{
    Column, ColumnType, Disconnected, Done, Error, Limits, Login, Session, Sessions, Sink, Status, Value,
};
use synod_telemetry::Metrics;
use synod_transactions::{Options, Store};
use synod_types::Position;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Mutex;

const SCHEMA: &str = "CREATE DATABASE d; USE d;
    CREATE TABLE t (a INT PRIMARY KEY, b BIGINT NOT NULL DEFAULT 0, c DECIMAL(38,10), s VARCHAR(8), x BLOB);
    INSERT INTO t VALUES (1, 9223372036854775807, 1e27, 'é', x'ff'), (2, -1, -0.5, '7', NULL), (3, 0, NULL, NULL, '');
    CREATE TABLE u (s CHAR(3), c DECIMAL(4,2), a BIGINT, x VARBINARY(3), PRIMARY KEY (s, c, a));
    INSERT INTO u VALUES ('', 0, 0, ''), ('a', 1.5, 1, 'a'), ('a', 1.5, 2, NULL), ('b', -99.99, -1, x'00')";

/// A primary whose commits are chosen at once.
pub struct Fixture {
    /// One thread, so that an input does the same each time.
    pub tokio_runtime: Runtime,
    pub runtime: RowRuntime,
    pub store: Store,
    sessions: Sessions,
    /// The position at which the store last held just [`SCHEMA`].
    tidy_at: Mutex<Option<Position>>,
}

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let tokio_runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let store = Store::open(&tempfile::tempdir().unwrap().keep(), Options::default()).unwrap();
    let runtime = tokio_runtime.block_on(async { RowRuntime::solo(store.clone()) });
    let sessions = Sessions::new(Limits::default(), &Metrics::new());
    Fixture { tokio_runtime, runtime, store, sessions, tidy_at: Mutex::default() }
});

impl Fixture {
    pub fn session(&self) -> Session {
        Session::open(self.runtime.clone(), self.runtime.admit().unwrap(), Login::default(), &self.sessions)
    }

    /// Undoes whatever the last input committed. That this works shows that it left no lock behind.
    pub async fn tidy(&self) {
        let mut tidy_at = self.tidy_at.lock().await;
        if *tidy_at == Some(self.store.position()) {
            return;
        }
        let catalog = self.store.catalog();
        let drops = catalog.databases().map(|name| format!("DROP DATABASE `{}`;", name.replace('`', "``")));
        let mut answers = Answers::default();
        self.session().query((drops.collect::<String>() + SCHEMA).as_bytes(), true, &mut answers).await;
        assert_eq!(answers.error, None);
        *tidy_at = Some(self.store.position());
    }
}

/// Checks that answers come in the order that [`Sink`] promises, with values of the types declared.
#[derive(Default)]
pub struct Answers {
    columns: Option<Vec<Column>>,
    pub error: Option<Error>,
    pub finished: bool,
}

impl Sink for Answers {
    fn ok(&mut self, done: &Done<'_>) {
        assert!(!self.finished && self.columns.is_none());
        self.finished = !done.status.more_results;
    }

    fn columns(&mut self, columns: &[Column], _: Status) {
        assert!(!self.finished && !columns.is_empty() && self.columns.replace(columns.to_vec()).is_none());
    }

    fn row(&mut self, values: &[Value<'_>]) {
        use ColumnType::*;
        let columns = self.columns.as_ref().expect("a heading comes before the rows");
        assert_eq!(values.len(), columns.len());
        for (value, column) in values.iter().zip(columns) {
            let fits = match (value, column.kind) {
                (Value::Null, _) => column.nullable,
                (Value::Int(int), Int) => i32::try_from(*int).is_ok(),
                (Value::Decimal(decimal), Decimal { scale, .. }) => {
                    decimal.to_string().split_once('.').map_or(0, |(_, digits)| digits.len())
                        == usize::from(scale)
                }
                (Value::Double(double), Double) => double.is_finite(),
                (Value::Int(_), BigInt) => true,
                (Value::Bytes(_), Char(_) | VarChar(_) | VarBinary(_) | Text(_) | Blob(_)) => true,
                _ => false,
            };
            assert!(fits, "{value:?} in {column:?}");
        }
    }

    fn end(&mut self, done: &Done<'_>) {
        assert!(self.columns.take().is_some());
        self.ok(done);
    }

    fn error(&mut self, error: &Error) {
        // 1815 would mean that the store was handed something that SQL should have refused.
        assert!(!self.finished && error.state.len() == 5 && error.code != 1815, "{error}");
        (self.finished, self.error) = (true, Some(error.clone()));
    }

    fn mark(&mut self) {}

    fn retract(&mut self) {
        self.columns = None;
    }

    fn is_full(&self) -> bool {
        false
    }

    async fn flush(&mut self) -> Result<(), Disconnected> {
        Ok(())
    }
}
