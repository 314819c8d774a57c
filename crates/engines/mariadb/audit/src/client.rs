//! A session over the network.

use synod_mysql_protocol::Value;
use synod_mysql_protocol::client::{Connection, Error, Options};
use tokio::runtime::{Builder, Runtime};

use crate::{QueryError, Row, Session};

/// A [`Session`] with any server. It blocks, so it must not be used on an asynchronous task.
pub struct Client {
    connection: Connection,
    runtime: Runtime,
}

impl Client {
    /// Connects and logs in.
    pub fn open(options: &Options) -> Result<Self, Error> {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        Ok(Self { connection: runtime.block_on(Connection::open(options))?, runtime })
    }
}

impl Session for Client {
    fn query(&mut self, statement: &str) -> Result<Vec<Row>, QueryError> {
        let failed =
            |error: Error| QueryError { code: error.code().map_or(0, u32::from), message: error.to_string() };
        let reply = self.runtime.block_on(self.connection.query(statement)).map_err(failed)?;
        let bytes = |value| match value {
            Value::Null => None,
            Value::Bytes(bytes) | Value::Decimal(bytes) => Some(bytes),
            number => Some(number.to_string().into()),
        };
        Ok(reply.rows.into_iter().map(|row| row.into_iter().map(bytes).collect()).collect())
    }
}
