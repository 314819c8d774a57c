//! A primary without a cluster, and clients that get their answers as text.

use std::pin::Pin;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use synod_rowstore::RowRuntime;
use synod_sql::{Column, Disconnected, Done, Error, Limits, Login, Session, Sessions, Sink, Status, Value};
use synod_telemetry::Metrics;
use synod_transactions::{Options, Store};
use tempfile::TempDir;
use tokio::sync::watch;

pub struct Server {
    pub runtime: RowRuntime,
    pub sessions: Sessions,
    metrics: Metrics,
    ids: AtomicU32,
    store: Store,
    gate: watch::Sender<bool>,
    _folder: TempDir,
}

impl Server {
    /// With the table `bank.accounts`, in which accounts 1, 2 and 3 hold 100 each.
    pub async fn start() -> Self {
        Self::with(Limits::default()).await
    }

    pub async fn with(limits: Limits) -> Self {
        Self::open(limits, Options::default()).await
    }

    /// Every row that can be shared is, and the accounts are in memory already.
    pub async fn hot() -> Self {
        let server =
            Self::open(Limits::default(), Options { meetings_until_hot: 0, ..Options::default() }).await;
        server.client().await.ok("SELECT * FROM accounts FOR UPDATE").await;
        server
    }

    async fn open(limits: Limits, options: Options) -> Self {
        let (folder, (gate, open)) = (TempDir::new().unwrap(), watch::channel(true));
        let store = Store::open(folder.path(), options).unwrap();
        let runtime = RowRuntime::solo_with_gate(store.clone(), open);
        let metrics = Metrics::new();
        let sessions = Sessions::new(limits, &metrics);
        let server =
            Self { runtime, sessions, metrics, ids: AtomicU32::new(1), store, gate, _folder: folder };
        let schema = "CREATE DATABASE bank; USE bank; CREATE TABLE accounts (id INT PRIMARY KEY, balance BIGINT NOT NULL)";
        server
            .login()
            .ok(&format!("{schema}; INSERT INTO accounts VALUES (1, 100), (2, 100), (3, 100)"))
            .await;
        server
    }

    fn login(&self) -> Client {
        let session = Session::open(
            self.runtime.clone(),
            self.runtime.admit().unwrap(),
            Login { connection_id: self.ids.fetch_add(1, Relaxed), ..Login::default() },
            &self.sessions,
        );
        Client { session, answers: Answers::default() }
    }

    pub async fn client(&self) -> Client {
        let mut client = self.login();
        client.session.use_database(b"bank").await.unwrap();
        client
    }

    pub fn plan_cache_misses(&self) -> u64 {
        let text = self.metrics.render();
        let value = text.lines().find_map(|line| line.strip_prefix("synod_sql_plan_cache_misses_total "));
        value.unwrap().parse().unwrap()
    }

    /// From now on commits are sequenced, but not chosen.
    pub fn stop_choosing(&self) {
        self.gate.send_replace(false);
    }

    pub fn resume_choosing(&self) {
        self.gate.send_replace(true);
    }

    /// Refuses whatever is not chosen.
    pub async fn depose(&self) {
        self.runtime.shut_down().await.unwrap();
    }
}

impl Drop for Server {
    /// RocksDB's threads must be gone before the process exits.
    fn drop(&mut self) {
        _ = self.store.close();
    }
}

pub struct Client {
    pub session: Session,
    /// To the last query.
    pub answers: Answers,
}

impl Client {
    /// The last statement's rows, as `1 100, 2 100`, or its count as `changed 1`; or else `error 1062`.
    pub async fn ask(&mut self, sql: &str) -> String {
        self.answers = Answers::default();
        self.session.query(sql.as_bytes(), true, &mut self.answers).await;
        self.answers.last.clone()
    }

    pub async fn ok(&mut self, sql: &str) -> String {
        let answer = self.ask(sql).await;
        assert!(!answer.starts_with("error"), "{sql}: {}", self.answers.message);
        answer
    }

    /// Sends a query whose answer must be held back, and returns the wait for that answer.
    pub async fn held(&mut self, sql: &str) -> Pin<Box<impl Future<Output = String> + Send>> {
        let mut answer = Box::pin(self.ask(sql));
        let early = tokio::time::timeout(Duration::from_millis(50), &mut answer).await;
        assert!(early.is_err(), "`{sql}` was answered at once: {early:?}");
        answer
    }

    /// Asserts each statement's answer in turn.
    pub async fn expect(&mut self, script: &[(&str, &str)]) {
        for (sql, wanted) in script {
            assert_eq!(self.ask(sql).await, *wanted, "{sql}: {}", self.answers.message);
        }
    }
}

#[derive(Default)]
pub struct Answers {
    pub last: String,
    pub message: String,
    pub headings: Vec<String>,
    pub position: Option<u64>,
    /// The sink is full at this many rows; zero for never.
    pub capacity: usize,
    /// How many flushes succeed before the client is gone.
    pub flushes_left: usize,
    pub rows: usize,
    /// How many of those rows had been flushed.
    pub sent: usize,
    pub marked: usize,
}

impl Sink for Answers {
    fn ok(&mut self, done: &Done<'_>) {
        self.last = format!("changed {}", done.affected);
        self.end(done);
    }

    fn columns(&mut self, columns: &[Column], _: Status) {
        self.last.clear();
        self.headings = columns.iter().map(|column| column.name.clone()).collect();
    }

    fn row(&mut self, values: &[Value<'_>]) {
        let text = |value: &Value<'_>| {
            let mut text = if *value == Value::Null { b"NULL".to_vec() } else { Vec::new() };
            value.write_text(&mut text);
            String::from_utf8_lossy(&text).into_owned()
        };
        self.last += if self.last.is_empty() { "" } else { ", " };
        self.last += &values.iter().map(text).collect::<Vec<_>>().join(" ");
        self.rows += 1;
    }

    fn end(&mut self, done: &Done<'_>) {
        self.position = done.position.map(|position| position.0);
    }

    fn error(&mut self, error: &Error) {
        (self.last, self.message) = (format!("error {}", error.code), error.message.clone());
    }

    fn mark(&mut self) {
        self.marked = self.rows;
    }

    fn retract(&mut self) {
        assert!(self.sent <= self.marked, "a row that was sent is retracted");
        self.rows = self.marked;
    }

    fn is_full(&self) -> bool {
        self.capacity > 0 && self.rows.is_multiple_of(self.capacity)
    }

    async fn flush(&mut self) -> Result<(), Disconnected> {
        self.flushes_left = self.flushes_left.checked_sub(1).ok_or(Disconnected)?;
        self.sent = self.rows;
        Ok(())
    }
}
