//! A small MySQL client, for Synod's own tools and tests. It also speaks to MariaDB.
//!
//! ```no_run
//! # async fn example() -> Result<(), synod_mysql_protocol::client::Error> {
//! use synod_mysql_protocol::client::{Connection, Options};
//!
//! let options = Options::new("127.0.0.1:4400", "root", "secret").database("bank");
//! let mut connection = Connection::open(&options).await?;
//! let commit = connection.query("BEGIN; UPDATE accounts SET balance = 0 WHERE id = 7; COMMIT").await?;
//! println!("committed at {:?}", commit.position);
//! # Ok(()) }
//! ```
//!
//! It has no timeouts, and never reconnects or retries. A connection may be used again after
//! [`Error::Server`]; after any other error, or a call that was cancelled, drop it.

mod login;
mod response;

use std::io;

use bytes::{BufMut, Bytes};

pub use self::login::{Options, Tls};
pub use self::response::{Reply, Response};
use crate::{
    Execute, Greeting, Inbox, Malformed, Outbox, Prepared, RowFormat, ServerError, Stream, TooLarge, Value,
    ValueRef, command, status,
};

/// Why a request did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The server answered with an error.
    #[error(transparent)]
    Server(#[from] ServerError),
    /// The connection failed, so the request may or may not have taken effect.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The server's answer made no sense.
    #[error(transparent)]
    Malformed(#[from] Malformed),
    /// The server's answer was too large.
    #[error(transparent)]
    TooLarge(#[from] TooLarge),
}

impl Error {
    /// The server's error number, if the server answered.
    pub fn code(&self) -> Option<u16> {
        match self {
            Self::Server(error) => Some(error.code),
            _ => None,
        }
    }
}

/// One logged-in session.
#[derive(Debug)]
pub struct Connection {
    stream: Stream,
    inbox: Inbox,
    outbox: Outbox,
    greeting: Greeting,
    status: u16,
}

impl Connection {
    /// Runs one or more statements, and returns the last one's reply or the first error.
    pub async fn query(&mut self, sql: impl AsRef<[u8]>) -> Result<Reply, Error> {
        self.query_all(sql).await?.last()
    }

    /// Runs one or more statements, and returns every reply up to the first error.
    pub async fn query_all(&mut self, sql: impl AsRef<[u8]>) -> Result<Response, Error> {
        self.send(sql);
        self.receive().await
    }

    /// The first value that the last statement gives, or null if it gives no row.
    pub async fn scalar(&mut self, sql: impl AsRef<[u8]>) -> Result<Value, Error> {
        let rows = self.query(sql).await?.rows;
        Ok(rows.into_iter().flatten().next().unwrap_or(Value::Null))
    }

    /// Like [`query`](Self::query), but shows each row to `visit` as it arrives and keeps none.
    pub async fn query_each(
        &mut self,
        sql: impl AsRef<[u8]>,
        mut visit: impl FnMut(&[ValueRef<'_>]),
    ) -> Result<Reply, Error> {
        self.send(sql);
        loop {
            let reply = self.read_reply(RowFormat::Text, &mut visit).await?;
            if !self.has_more_replies() {
                return Ok(reply);
            }
        }
    }

    /// Queues a query without waiting for earlier answers. Each needs one [`receive`](Self::receive).
    pub fn send(&mut self, sql: impl AsRef<[u8]>) {
        self.send_command(command::QUERY, sql.as_ref());
    }

    /// Queues any command at all, with `body` after its first byte.
    pub fn send_command(&mut self, command: u8, body: &[u8]) {
        self.outbox.set_sequence(0);
        self.outbox.packet(|out| {
            out.put_u8(command);
            out.put_slice(body);
        });
    }

    /// Sends what is queued.
    pub async fn flush(&mut self) -> Result<(), Error> {
        Ok(self.stream.send(&mut self.outbox).await?)
    }

    /// Sends what is queued, then reads the answer to the oldest request that has none yet.
    pub async fn receive(&mut self) -> Result<Response, Error> {
        self.read_response(RowFormat::Text).await
    }

    /// Prepares a statement with `?` for its values.
    pub async fn prepare(&mut self, sql: &str) -> Result<Prepared, Error> {
        self.send_command(command::STMT_PREPARE, sql.as_bytes());
        let prepared = Prepared::decode(&self.read_packet().await?)?;
        for _ in 0..u32::from(prepared.parameters) + u32::from(prepared.columns) {
            self.read_packet().await?;
        }
        Ok(prepared)
    }

    /// Runs a prepared statement.
    pub async fn execute(&mut self, statement: Prepared, values: &[Value]) -> Result<Reply, Error> {
        self.outbox.set_sequence(0);
        self.outbox.packet(|out| Execute::encode(statement.id, values, out));
        self.read_response(RowFormat::Binary).await?.last()
    }

    /// Frees a prepared statement, along with the next request.
    pub fn close_statement(&mut self, statement: Prepared) {
        self.send_command(command::STMT_CLOSE, &statement.id.to_le_bytes());
    }

    /// Checks that the server answers.
    pub async fn ping(&mut self) -> Result<(), Error> {
        self.send_command(command::PING, &[]);
        self.receive().await?.last().map(drop)
    }

    /// Rolls back, and forgets the session's settings and prepared statements, as a pool does.
    pub async fn reset(&mut self) -> Result<(), Error> {
        self.send_command(command::RESET_CONNECTION, &[]);
        self.receive().await?.last().map(drop)
    }

    /// Says goodbye. Dropping the connection has the same effect on the session.
    pub async fn close(mut self) -> Result<(), Error> {
        self.send_command(command::QUIT, &[]);
        self.flush().await
    }

    /// Waits, on an idle connection, until the server closes it. Safe to cancel.
    pub async fn closed(&mut self) {
        while self.stream.receive(&mut self.inbox).await.is_ok() {}
    }

    /// What the server said of itself.
    pub fn greeting(&self) -> &Greeting {
        &self.greeting
    }

    /// Whether a transaction was open after the last statement that succeeded.
    pub fn in_transaction(&self) -> bool {
        self.status & status::IN_TRANS != 0
    }

    /// The next packet, unless it is an error.
    pub async fn read_packet(&mut self) -> Result<Bytes, Error> {
        self.flush().await?;
        read_packet(&mut self.stream, &mut self.inbox, &mut self.outbox).await
    }
}

async fn read_packet(stream: &mut Stream, inbox: &mut Inbox, outbox: &mut Outbox) -> Result<Bytes, Error> {
    loop {
        if let Some(packet) = inbox.next_packet()? {
            outbox.set_sequence(packet.next_sequence);
            return match packet.payload.first() {
                Some(&ServerError::MARKER) => Err(ServerError::decode(&packet.payload)?.into()),
                _ => Ok(packet.payload),
            };
        }
        stream.receive(inbox).await?;
    }
}
