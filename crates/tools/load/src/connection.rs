//! One session, in either protocol. Both get the same statements, in the same round trips.
//!
//! PostgreSQL's answers are put in MySQL's terms here, so that nothing else needs to tell the two apart.

use std::io;

use synod_mysql_protocol::client::{self as mysql, Error, Options, Reply};
use synod_mysql_protocol::{ServerError, Value, ValueRef};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio_postgres::error::SqlState;
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{NoTls, SimpleQueryMessage};

use crate::Protocol;

/// The error numbers that a run tells apart.
pub mod code {
    pub const CHANGED_SINCE_READ: u16 = 1020;
    pub const BUSY: u16 = 1040;
    pub const DUPLICATE_KEY: u16 = 1062;
    pub const OTHER: u16 = 1105;
    pub const OUTCOME_UNKNOWN: u16 = 1180;
    pub const WAIT_RAN_OUT: u16 = 1205;
    pub const DEADLOCK: u16 = 1213;
    pub const NOT_PRIMARY: u16 = 1290;
}

pub enum Connection {
    Mysql(Box<mysql::Connection>),
    Postgres {
        client: tokio_postgres::Client,
        /// The one task that owns the socket. Dropping it closes the socket, even during a request.
        driver: JoinSet<Result<(), tokio_postgres::Error>>,
    },
}

/// A statement that one connection has prepared.
pub enum Prepared {
    Mysql(synod_mysql_protocol::Prepared),
    Postgres(tokio_postgres::Statement),
}

impl Connection {
    /// On PostgreSQL, one that `is_wary` looks only in its user's own schema, and takes no settings from its database.
    pub async fn open(protocol: Protocol, options: &Options, is_wary: bool) -> Result<Self, Error> {
        if protocol == Protocol::Mysql {
            return Ok(Self::Mysql(mysql::Connection::open(options).await?.into()));
        }
        let socket = TcpStream::connect(&options.address).await?;
        socket.set_nodelay(true)?;
        let mut login = tokio_postgres::Config::new();
        login.user(&options.user).password(&options.password);
        login.dbname(options.database.as_deref().unwrap_or("postgres"));
        if is_wary {
            login.application_name(synod_postgres_shared::own_session::APPLICATION);
        }
        let (client, connection) = login.connect_raw(socket, NoTls).await.map_err(translate)?;
        let driver = JoinSet::from_iter([connection]);
        if is_wary {
            client.batch_execute(r#"SET search_path = "$user""#).await.map_err(translate)?;
        }
        Ok(Self::Postgres { client, driver })
    }

    pub async fn takes_writes(&mut self) -> Result<bool, Error> {
        let is_read_only = match self {
            Self::Mysql(_) => "SELECT @@read_only",
            Self::Postgres { .. } => "SELECT pg_is_in_recovery()::int",
        };
        Ok(self.query(is_read_only).await?.text() == [["0"]])
    }

    /// Runs one or more statements in one round trip, and returns the last reply with the rows of all.
    pub async fn query(&mut self, sql: impl AsRef<[u8]>) -> Result<Reply, Error> {
        let mut rows = Vec::new();
        let reply = self.query_each(sql, |row| rows.push(row.iter().map(Value::to_owned).collect())).await?;
        Ok(Reply { rows, ..reply })
    }

    /// Runs one or more statements in one round trip, and shows each row to `visit`.
    async fn query_each(
        &mut self,
        sql: impl AsRef<[u8]>,
        mut visit: impl FnMut(&[ValueRef<'_>]),
    ) -> Result<Reply, Error> {
        let client = match self {
            Self::Mysql(connection) => return connection.query_each(sql, visit).await,
            Self::Postgres { client, .. } => client,
        };
        let sql = str::from_utf8(sql.as_ref()).map_err(io::Error::other)?;
        let mut reply = Reply::default();
        for message in client.simple_query(sql).await.map_err(translate)? {
            match message {
                SimpleQueryMessage::Row(row) => {
                    visit(&Vec::from_iter((0..row.len()).map(|column| value(row.get(column)))));
                }
                SimpleQueryMessage::CommandComplete(rows) => reply.affected_rows = rows,
                _ => {}
            }
        }
        Ok(reply)
    }

    /// Prepares a statement for values of the same types as `values`, each of which is an integer or text.
    pub async fn prepare(&mut self, sql: &str, values: &[Value]) -> Result<Prepared, Error> {
        match self {
            Self::Mysql(connection) => connection.prepare(sql).await.map(Prepared::Mysql),
            Self::Postgres { client, .. } => {
                let type_of = |value: &Value| if value.as_str().is_some() { Type::TEXT } else { Type::INT8 };
                let types = Vec::from_iter(values.iter().map(type_of));
                client.prepare_typed(sql, &types).await.map(Prepared::Postgres).map_err(translate)
            }
        }
    }

    /// Runs a statement that this connection has prepared, and returns its rows, which may hold only integers.
    pub async fn execute(
        &mut self,
        statement: &Prepared,
        values: &[Value],
    ) -> Result<Vec<Vec<Value>>, Error> {
        match (self, statement) {
            (Self::Mysql(connection), Prepared::Mysql(statement)) => {
                Ok(connection.execute(*statement, values).await?.rows)
            }
            (Self::Postgres { client, .. }, Prepared::Postgres(statement)) => {
                let owned = Vec::from_iter(values.iter().map(parameter));
                let parameters = Vec::from_iter(owned.iter().map(Box::as_ref));
                let rows = client.query(statement, &parameters).await.map_err(translate)?;
                let integers = |row: &tokio_postgres::Row| {
                    (0..row.len())
                        .map(|column| row.try_get(column).map(Value::Int).map_err(translate))
                        .collect()
                };
                rows.iter().map(integers).collect()
            }
            _ => unreachable!("a run speaks one protocol"),
        }
    }

    /// Waits, on an idle connection, until the server closes it. Safe to cancel.
    pub async fn closed(&mut self) {
        match self {
            Self::Mysql(connection) => connection.closed().await,
            Self::Postgres { driver, .. } => drop(driver.join_next().await),
        }
    }
}

/// The library gives every column as text. A run's own text is all letters, so digits are a number.
fn value(text: Option<&str>) -> ValueRef<'_> {
    text.map_or(Value::Null, |text| text.parse().map_or(Value::Bytes(text.as_bytes()), Value::Int))
}

fn parameter(value: &Value) -> Box<dyn ToSql + Sync + '_> {
    match value.as_str() {
        Some(text) => Box::new(text),
        None => Box::new(value.as_i64()),
    }
}

fn translate(error: tokio_postgres::Error) -> Error {
    let Some(refusal) = error.as_db_error() else { return io::Error::other(error).into() };
    let number = match *refusal.code() {
        SqlState::T_R_SERIALIZATION_FAILURE => code::CHANGED_SINCE_READ,
        SqlState::TOO_MANY_CONNECTIONS | SqlState::CANNOT_CONNECT_NOW => code::BUSY,
        SqlState::UNIQUE_VIOLATION => code::DUPLICATE_KEY,
        SqlState::LOCK_NOT_AVAILABLE => code::WAIT_RAN_OUT,
        SqlState::T_R_DEADLOCK_DETECTED => code::DEADLOCK,
        SqlState::READ_ONLY_SQL_TRANSACTION => code::NOT_PRIMARY,
        _ => code::OTHER,
    };
    ServerError::new(number, refusal.code().code(), refusal.message()).into()
}
