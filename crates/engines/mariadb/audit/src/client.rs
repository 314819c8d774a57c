//! A session over the network.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use synod_mysql_protocol::Value;
use synod_mysql_protocol::client::{Connection, Error, Options};
use tokio::runtime::{Builder, Runtime};

use crate::{QueryError, Row, Session};

/// How often a patient client looks whether its server is still there.
const PROBE_EVERY: Duration = Duration::from_secs(5);

/// A [`Session`] with any server. It blocks, so it must not be used on an asynchronous task.
pub struct Client {
    connection: Connection,
    runtime: Runtime,
    options: Options,
    /// Whether a request may outlast the timeout, for as long as the server still answers logins.
    pub is_patient: bool,
    /// How long it waits for each answer. Drop it once it has waited in vain.
    pub timeout: Duration,
}

impl Client {
    /// Connects and logs in.
    pub fn open(options: &Options) -> Result<Self, QueryError> {
        Self::open_within(options, Duration::MAX)
    }

    /// The same within a time. Its requests may then take any time.
    pub fn open_within(options: &Options, timeout: Duration) -> Result<Self, QueryError> {
        let open = || {
            let runtime =
                Builder::new_current_thread().enable_all().build().map_err(|it| failed(it.into()))?;
            let connection = wait(&runtime, timeout, Connection::open(options))?;
            Ok(Self {
                connection,
                runtime,
                options: options.clone(),
                is_patient: false,
                timeout: Duration::MAX,
            })
        };
        open().map_err(|QueryError { code, message }| QueryError {
            code,
            message: format!("cannot log in to {}: {message}", options.address),
        })
    }

    /// The same as [`Session::query`], for a statement in any character set.
    pub fn query_bytes(&mut self, statement: &[u8]) -> Result<Vec<Row>, QueryError> {
        let reply = wait(&self.runtime, if self.is_patient { Duration::MAX } else { self.timeout }, async {
            tokio::select! {
                reply = self.connection.query(statement) => reply,
                error = silence(&self.options, self.timeout), if self.is_patient => Err(error),
            }
        })?;
        let bytes = |value| match value {
            Value::Null => None,
            Value::Bytes(bytes) | Value::Decimal(bytes) => Some(bytes),
            number => Some(number.to_string().into()),
        };
        Ok(reply.rows.into_iter().map(|row| row.into_iter().map(bytes).collect()).collect())
    }

    /// Queues a command whose answer is a stream of packets.
    pub fn send_command(&mut self, command: u8, body: &[u8]) {
        self.connection.send_command(command, body);
    }

    /// The next packet of that stream.
    pub fn read_packet(&mut self) -> Result<Bytes, QueryError> {
        wait(&self.runtime, self.timeout, self.connection.read_packet())
    }
}

impl Session for Client {
    fn query(&mut self, statement: &str) -> Result<Vec<Row>, QueryError> {
        self.query_bytes(statement.as_bytes())
    }
}

/// Ends once the server has failed to answer a login within `timeout`. A refusal is an answer.
async fn silence(options: &Options, timeout: Duration) -> Error {
    loop {
        tokio::time::sleep(PROBE_EVERY).await;
        match tokio::time::timeout(timeout, Connection::open(options)).await {
            Ok(Err(error)) if error.code().is_none() => return error,
            Ok(_) => {}
            Err(_) => return io::Error::from(io::ErrorKind::TimedOut).into(),
        }
    }
}

fn wait<T>(
    runtime: &Runtime,
    timeout: Duration,
    work: impl Future<Output = Result<T, Error>>,
) -> Result<T, QueryError> {
    let result = runtime.block_on(async { tokio::time::timeout(timeout, work).await });
    result.unwrap_or_else(|_| Err(io::Error::from(io::ErrorKind::TimedOut).into())).map_err(failed)
}

fn failed(error: Error) -> QueryError {
    QueryError { code: error.code().map_or(0, u32::from), message: error.to_string() }
}
