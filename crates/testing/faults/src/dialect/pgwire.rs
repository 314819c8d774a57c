//! PostgreSQL's protocol, through a client library that shares no code with the server or with Synod.
//!
//! The library is asynchronous, because its blocking form cannot give up on an answer. Each connection has a runtime of its
//! own, which runs only during a call.

use std::collections::HashMap;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::pin::pin;
use std::time::Duration;

use futures_util::TryStreamExt;
use tokio::runtime::{Builder, Runtime};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Config, NoTls, SimpleQueryMessage, Statement};

use crate::workload::session::{
    BUSY, Connection, DUPLICATE_KEY, Failure, Login, NOT_PRIMARY, Pipe, Results, SESSION_CLOSED,
    UNKNOWN_OUTCOME, Value,
};

/// The database that `synod up` makes. What the harness calls its database is a schema in there.
const DATABASE: &str = "synod";
/// The number for `query_canceled`, which is what a statement gets when its deadline passes.
pub(super) const CANCELLED: u16 = 1317;

/// See [`Dialect::connect`](super::Dialect::connect).
pub(super) fn connect(
    &Login { target, address, patience, extras }: &Login<'_>,
) -> Result<Box<dyn Connection>, Failure> {
    let mut config = Config::new();
    config.user(&target.user).password(&target.password).dbname(DATABASE);
    if extras.is_in_database {
        config.options(format!("-c search_path={},public", target.database));
    }
    let socket = TcpStream::connect_timeout(&address, patience).map_err(lost)?;
    socket.set_nodelay(true).and_then(|()| socket.set_nonblocking(true)).map_err(lost)?;
    let runtime = Builder::new_current_thread().enable_all().build().map_err(lost)?;
    let client = within(&runtime, patience, async {
        let stream = socket.try_clone().and_then(tokio::net::TcpStream::from_std).map_err(lost)?;
        let (client, connection) = config.connect_raw(stream, NoTls).await?;
        tokio::spawn(connection);
        Ok(client)
    })?;
    let mut connection =
        Postgres { runtime, client, socket, patience, prepared: HashMap::new(), affected_rows: 0, id: 0 };
    let mut results = Vec::new();
    connection.query_into("SELECT pg_backend_pid()", &mut results)?;
    connection.id = results.concat().concat().first().and_then(Value::parse).unwrap_or(0);
    Ok(Box::new(connection))
}

struct Postgres {
    runtime: Runtime,
    client: Client,
    /// A second descriptor of the client's socket.
    socket: TcpStream,
    patience: Duration,
    prepared: HashMap<String, Statement>,
    affected_rows: u64,
    id: u32,
}

impl Connection for Postgres {
    fn id(&self) -> u32 {
        self.id
    }

    fn query_into(&mut self, sql: &str, results: &mut Results) -> Result<(), Failure> {
        within(&self.runtime, self.patience, async {
            let (mut messages, mut rows) = (pin!(self.client.simple_query_raw(sql).await?), Vec::new());
            while let Some(message) = messages.try_next().await? {
                match message {
                    SimpleQueryMessage::Row(row) => rows
                        .push((0..row.len()).map(|column| Value(row.get(column).map(Into::into))).collect()),
                    SimpleQueryMessage::CommandComplete(count) => {
                        self.affected_rows = count;
                        results.push(std::mem::take(&mut rows));
                    }
                    _ => {}
                }
            }
            Ok(())
        })
    }

    /// Its parameters must be of the type `bigint`, and its columns of that or `integer`.
    fn execute(&mut self, sql: &str, parameters: &[i64]) -> Result<Vec<Vec<Value>>, Failure> {
        within(&self.runtime, self.patience, async {
            if !self.prepared.contains_key(sql) {
                let numbered = (1..=parameters.len())
                    .fold(sql.to_owned(), |sql, number| sql.replacen('?', &format!("${number}"), 1));
                self.prepared.insert(sql.into(), self.client.prepare(&numbered).await?);
            }
            let parameters: Vec<_> = parameters.iter().map(|it| it as &(dyn ToSql + Sync)).collect();
            let rows = self.client.query(&self.prepared[sql], &parameters).await?;
            let text = |number: Option<i64>| Value(number.map(|it| it.to_string().into()));
            let values = |row: &tokio_postgres::Row| {
                (0..row.len())
                    .map(|it| {
                        text(row.try_get(it).unwrap_or_else(|_| row.get::<_, Option<i32>>(it).map(i64::from)))
                    })
                    .collect()
            };
            Ok(rows.iter().map(values).collect())
        })
    }

    fn reset(&mut self) -> Result<(), Failure> {
        self.prepared.clear();
        ["ROLLBACK", "DISCARD ALL"].iter().try_for_each(|sql| self.query_into(sql, &mut Vec::new()))
    }

    fn affected_rows(&self) -> u64 {
        self.affected_rows
    }

    fn into_pipe(self: Box<Self>) -> io::Result<Box<dyn Pipe>> {
        // The library would take its leave only if the runtime ran once more.
        let Postgres { socket, patience, .. } = *self;
        socket.set_nonblocking(false)?;
        socket.set_read_timeout(Some(patience))?;
        socket.set_write_timeout(Some(patience))?;
        Ok(Box::new(PostgresPipe(socket)))
    }
}

fn within<T>(
    runtime: &Runtime,
    patience: Duration,
    work: impl Future<Output = Result<T, Failure>>,
) -> Result<T, Failure> {
    runtime.block_on(async { tokio::time::timeout(patience, work).await.map_err(lost)? })
}

fn lost(why: impl ToString) -> Failure {
    Failure::Lost(why.to_string())
}

/// In the words of MySQL's client library, by which the stories tell a closed connection from a garbled or a late answer.
fn closed(why: impl std::fmt::Display) -> Failure {
    lost(format!("IO error: {why}"))
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        let is_of_socket = std::error::Error::source(&error).is_some_and(|it| it.is::<io::Error>());
        match error.as_db_error() {
            Some(error) => failure_of(error.code().code(), error.message()),
            None if error.is_closed() || is_of_socket => closed(error),
            None => lost(error),
        }
    }
}

/// What the error with this SQLSTATE means. One that no correct client should meet gets the number 0.
fn failure_of(state: &str, message: &str) -> Failure {
    let number = match state {
        "25006" => NOT_PRIMARY,
        "23505" => DUPLICATE_KEY,
        "42P01" => 1146,
        "40P01" => 1213,
        "40001" => 1020,
        "55P03" => 1205,
        "57014" => CANCELLED,
        // A full disk, too many clients, and a member that is recovering.
        "53100" | "53300" | "57P03" => BUSY,
        "57P01" if message.contains("somebody has asked for its outcome") => SESSION_CLOSED,
        // The server is closing the connection, which says nothing of a commit.
        "57P01" | "57P02" => return closed(message),
        "08007" if message.contains("57P01") => return closed(message),
        "08007" => UNKNOWN_OUTCOME,
        _ => 0,
    };
    Failure::Error(number, format!("{state} {message}"))
}

/// What follows the login is too simple to need the library: queries out, and tags or errors back.
struct PostgresPipe(TcpStream);

impl Pipe for PostgresPipe {
    fn send(&mut self, sql: &str) -> io::Result<()> {
        let length = (sql.len() as u32 + 5).to_be_bytes();
        self.0.write_all(&[b"Q", &length[..], sql.as_bytes(), b"\0"].concat())
    }

    fn receive(&mut self) -> io::Result<Result<(), Failure>> {
        let mut answer = Ok(());
        loop {
            let mut header = [0; 5];
            self.0.read_exact(&mut header)?;
            let [kind, length @ ..] = header;
            let mut body = vec![0; (u32::from_be_bytes(length) as usize).saturating_sub(4)];
            self.0.read_exact(&mut body)?;
            let body = String::from_utf8_lossy(&body);
            let field = |name| body.split('\0').find_map(|it| it.strip_prefix(name)).unwrap_or_default();
            match kind {
                b'E' => answer = answer.and(Err(failure_of(field('C'), field('M')))),
                b'Z' => return Ok(answer),
                _ => {}
            }
        }
    }

    fn into_socket(self: Box<Self>) -> TcpStream {
        self.0
    }
}
