//! One SQL connection, through a MySQL client library that shares no code with the server.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsRawFd, BorrowedFd};
use std::time::Duration;

use mysql::prelude::Queryable;
use mysql::{Conn, OptsBuilder, Value};
use synod_cluster::target::Target;

use crate::history::Member;

/// Not the primary: not committed.
pub const NOT_PRIMARY: u16 = 1290;
/// The outcome is unknown.
pub const UNKNOWN_OUTCOME: u16 = 1180;
/// A lookup has aborted the session's transaction, and the session is closed.
pub const SESSION_CLOSED: u16 = 1927;
/// The key exists.
pub const DUPLICATE_KEY: u16 = 1062;
/// Overloaded or recovering: nothing was done.
pub const BUSY: u16 = 1040;
/// Deadlock, write conflict, wait ran out: the transaction is rolled back, and the session goes on.
pub const ROLLED_BACK: [u16; 3] = [1213, 1020, 1205];

/// Why a request has no result.
#[derive(Clone, Debug)]
pub enum Failure {
    /// The server answered with an error.
    Error(u16, String),
    /// The connection broke or timed out.
    Lost(String),
}

impl Failure {
    /// The error number, if the server gave one.
    pub fn code(&self) -> Option<u16> {
        match self {
            Failure::Error(code, _) => Some(*code),
            Failure::Lost(_) => None,
        }
    }

    /// The error number, if it is documented to mean that nothing was committed.
    pub fn refusal(&self) -> Option<u16> {
        self.code().filter(|code| {
            [NOT_PRIMARY, DUPLICATE_KEY, BUSY, SESSION_CLOSED].contains(code) || ROLLED_BACK.contains(code)
        })
    }

    /// Whether the interface says that a correct client may meet this.
    pub fn is_documented(&self) -> bool {
        self.code().is_none_or(|code| code == UNKNOWN_OUTCOME) || self.refusal().is_some()
    }

    /// Whether the session is worth keeping.
    pub fn spares_session(&self) -> bool {
        self.code().is_some_and(|code| code == DUPLICATE_KEY || ROLLED_BACK.contains(&code))
    }
}

impl From<mysql::Error> for Failure {
    fn from(error: mysql::Error) -> Self {
        match error {
            mysql::Error::MySqlError(error) => Failure::Error(error.code, error.message),
            other => Failure::Lost(other.to_string()),
        }
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Failure::Error(code, message) => write!(f, "error {code}: {message}"),
            Failure::Lost(reason) => write!(f, "connection lost: {reason}"),
        }
    }
}

impl std::error::Error for Failure {}

/// The rows of each statement of a request.
pub type Results = Vec<Vec<Vec<Value>>>;

/// A logged-in connection.
pub struct Session {
    connection: Conn,
    /// The member at the other end, or none for the router.
    pub member: Option<Member>,
}

impl Session {
    /// Connects to a member, or to the router, and gives up on any answer that takes longer than `patience`.
    pub fn open(target: &Target, member: Option<Member>, patience: Duration) -> Result<Session, Failure> {
        Session::open_with(target, member, patience, |options| options)
    }

    /// Like [`Session::open`], after `adjust` has changed the client library's options.
    pub fn open_with(
        target: &Target,
        member: Option<Member>,
        patience: Duration,
        adjust: impl FnOnce(OptsBuilder) -> OptsBuilder,
    ) -> Result<Session, Failure> {
        let address = member.map_or(target.router, |member| target.members.read().get(&member).copied());
        let address: SocketAddr = address.ok_or_else(|| Failure::Lost("no such member".into()))?;
        let options = OptsBuilder::new()
            .ip_or_hostname(Some(address.ip().to_string()))
            .tcp_port(address.port())
            .user(Some(&target.user))
            .pass(Some(&target.password))
            .prefer_socket(false)
            .max_allowed_packet(Some(64 << 20))
            .tcp_connect_timeout(Some(patience))
            .read_timeout(Some(patience))
            .write_timeout(Some(patience));
        Ok(Session { connection: Conn::new(adjust(options))?, member })
    }

    /// What the server calls it.
    pub fn id(&self) -> u32 {
        self.connection.connection_id()
    }

    /// Sends one request of one or more statements.
    pub fn query(&mut self, sql: &str) -> Result<Results, Failure> {
        let mut results = Vec::new();
        self.query_into(sql, &mut results)?;
        Ok(results)
    }

    /// Like [`Session::query`], but keeps the results of the statements before one that fails.
    pub fn query_into(&mut self, sql: &str, results: &mut Results) -> Result<(), Failure> {
        let mut response = self.connection.query_iter(sql)?;
        while let Some(rows) = response.iter() {
            results.push(rows.map(|row| row.map(mysql::Row::unwrap)).collect::<Result<_, _>>()?);
        }
        Ok(())
    }

    /// Resets the connection, as a pool does before it lends it out again.
    pub fn reset(&mut self) -> Result<(), Failure> {
        Ok(self.connection.reset()?)
    }

    /// Runs a prepared statement.
    pub fn execute(&mut self, sql: &str, parameters: &[i64]) -> Result<Vec<Vec<Value>>, Failure> {
        let rows: Vec<mysql::Row> = self.connection.exec(sql, parameters.to_vec())?;
        Ok(rows.into_iter().map(mysql::Row::unwrap).collect())
    }

    /// How many rows the last statement changed.
    pub fn affected_rows(&self) -> u64 {
        self.connection.affected_rows()
    }

    /// The one value of a query, as text.
    pub fn text(&mut self, sql: &str) -> Result<String, Failure> {
        let results = self.query(sql)?;
        let value = results.iter().flatten().flatten().next();
        let text = value.and_then(|value| mysql::from_value_opt(value.clone()).ok());
        text.ok_or_else(|| malformed(sql, &results))
    }

    /// The one value of a query, as a number.
    pub fn number(&mut self, sql: &str) -> Result<u64, Failure> {
        let text = self.text(sql)?;
        text.parse().map_err(|_| malformed(sql, &text))
    }

    /// Whether the other end calls itself the primary.
    pub fn is_primary(&mut self) -> Result<bool, Failure> {
        Ok(self.text("SELECT synod_role()")? == "primary")
    }

    /// The bare socket, for pipelining, which the library cannot do.
    pub fn into_socket(self) -> io::Result<TcpStream> {
        // SAFETY: the connection owns the descriptor and outlives the borrow.
        let socket = unsafe { BorrowedFd::borrow_raw(self.connection.as_raw_fd()) }.try_clone_to_owned()?;
        // Dropping the connection would send COM_QUIT, so first point its descriptor at nothing.
        let nowhere = std::fs::File::options().write(true).open("/dev/null")?;
        // SAFETY: both descriptors are open, and the replaced one stays owned by the connection.
        unsafe { libc::dup2(nowhere.as_raw_fd(), self.connection.as_raw_fd()) };
        Ok(socket.into())
    }
}

/// Sends a query on a [bare socket](Session::into_socket).
pub fn send_query(socket: &mut TcpStream, sql: &str) -> io::Result<()> {
    const COM_QUERY: u8 = 3;
    // Three bytes of length and a sequence number of 0.
    let header = (sql.len() as u32 + 1).to_le_bytes();
    socket.write_all(&[&header, &[COM_QUERY][..], sql.as_bytes()].concat())
}

/// Reads one packet from a [bare socket](Session::into_socket).
pub fn read_packet(socket: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut header = [0; 4];
    socket.read_exact(&mut header)?;
    let mut packet = vec![0; u32::from_le_bytes([header[0], header[1], header[2], 0]) as usize];
    socket.read_exact(&mut packet)?;
    Ok(packet)
}

/// An answer of the wrong shape. It has error number 0, so it counts as an undocumented error.
pub fn malformed(request: &str, answer: &impl std::fmt::Debug) -> Failure {
    Failure::Error(0, format!("{request} returned {answer:?}"))
}

/// A row of integer columns.
pub fn integers<const N: usize>(row: &[Value]) -> Result<[i64; N], Failure> {
    let values: Option<Vec<i64>> =
        row.iter().map(|value| mysql::from_value_opt(value.clone()).ok()).collect();
    values.and_then(|values| values.try_into().ok()).ok_or_else(|| malformed("a read", &row))
}
