//! One SQL connection, whatever the engine's protocol.
//!
//! Errors go by MySQL's numbers. A [`Connection`] of another protocol gives each error the number that means the same.

use std::fmt;
use std::io;
use std::net::{SocketAddr, TcpStream};
use std::str::FromStr;
use std::time::Duration;

use synod_cluster::target::Target;

use crate::dialect;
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

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Failure::Error(code, message) => write!(f, "error {code}: {message}"),
            Failure::Lost(reason) => write!(f, "connection lost: {reason}"),
        }
    }
}

impl std::error::Error for Failure {}

/// One value in a row: its text, or none for NULL.
#[derive(Clone, PartialEq)]
pub struct Value(pub Option<Vec<u8>>);

impl Value {
    /// What its text stands for, unless it is NULL or of another type.
    pub fn parse<T: FromStr>(&self) -> Option<T> {
        str::from_utf8(self.0.as_ref()?).ok()?.parse().ok()
    }
}

/// This loses no byte.
impl fmt::Display for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.0.as_deref().unwrap_or(b"NULL").escape_ascii())
    }
}

impl fmt::Debug for Value {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// The rows of each statement of a request.
pub type Results = Vec<Vec<Vec<Value>>>;

/// Where to log in, and how.
pub struct Login<'a> {
    /// The cluster, which has the user, the password and the workload's database.
    pub target: &'a Target,
    /// The member or the router.
    pub address: SocketAddr,
    /// The longest wait for any answer.
    pub patience: Duration,
    /// What else the session needs.
    pub extras: Extras,
}

/// What only some sessions need.
#[derive(Clone, Copy, Debug, Default)]
pub struct Extras {
    /// It starts in the workload's database.
    pub is_in_database: bool,
    /// When the server asks for a local file, it sends the file's name as its contents.
    pub sends_files: bool,
    /// It asks for [positions in the protocol](dialect::Behaviour::tracks_positions).
    pub tracks_positions: bool,
    /// It logs in as this account of MariaDB's, whose password is its name.
    pub account: Option<&'static str>,
}

/// What a client library does for a [`Session`], whose methods of the same names say more.
pub trait Connection: Send {
    /// What the server calls it.
    fn id(&self) -> u32;
    /// Sends one request, and adds the rows of each statement that succeeds.
    fn query_into(&mut self, sql: &str, results: &mut Results) -> Result<(), Failure>;
    /// Runs a prepared statement, in which each `?` stands for a parameter.
    fn execute(&mut self, sql: &str, parameters: &[i64]) -> Result<Vec<Vec<Value>>, Failure>;
    /// Runs it for each row of parameters, in one request if the protocol has one for that.
    fn execute_batch(&mut self, sql: &str, rows: Vec<Vec<i64>>) -> Result<(), Failure> {
        rows.iter().try_for_each(|row| self.execute(sql, row).map(drop))
    }
    /// Resets it as a pool does.
    fn reset(&mut self) -> Result<(), Failure>;
    /// How many rows the last statement changed.
    fn affected_rows(&self) -> u64;
    /// Takes it from the library, without a word to the server.
    fn into_pipe(self: Box<Self>) -> io::Result<Box<dyn Pipe>>;
}

/// A connection on which any number of requests can be in flight. Client libraries do not allow that.
pub trait Pipe: Send {
    /// Sends a request of one or more statements.
    fn send(&mut self, sql: &str) -> io::Result<()>;
    /// Reads the answer to the oldest request. Each of its statements must return no rows, and change one at most.
    fn receive(&mut self) -> io::Result<Result<(), Failure>>;
    /// The bare socket.
    fn into_socket(self: Box<Self>) -> TcpStream;
}

/// A logged-in connection.
pub struct Session {
    connection: Box<dyn Connection>,
    /// The member at the other end, or none for the router.
    pub member: Option<Member>,
}

impl Session {
    /// Connects to a member, or to the router, and gives up on any answer that takes longer than `patience`.
    pub fn open(target: &Target, member: Option<Member>, patience: Duration) -> Result<Session, Failure> {
        Session::open_with(target, member, patience, Extras::default())
    }

    /// Like [`Session::open`], for a session that needs more.
    pub fn open_with(
        target: &Target,
        member: Option<Member>,
        patience: Duration,
        extras: Extras,
    ) -> Result<Session, Failure> {
        let address = member.map_or(target.router, |member| target.members.read().get(&member).copied());
        let address: SocketAddr = address.ok_or_else(|| Failure::Lost("no such member".into()))?;
        let connection = dialect::of(target.engine).connect(&Login { target, address, patience, extras })?;
        Ok(Session { connection, member })
    }

    /// What the server calls it.
    pub fn id(&self) -> u32 {
        self.connection.id()
    }

    /// Sends one request of one or more statements.
    pub fn query(&mut self, sql: &str) -> Result<Results, Failure> {
        let mut results = Vec::new();
        self.query_into(sql, &mut results)?;
        Ok(results)
    }

    /// Like [`Session::query`], but keeps the results of the statements before one that fails.
    pub fn query_into(&mut self, sql: &str, results: &mut Results) -> Result<(), Failure> {
        self.connection.query_into(sql, results)
    }

    /// Resets the connection, as a pool does before it lends it out again.
    pub fn reset(&mut self) -> Result<(), Failure> {
        self.connection.reset()
    }

    /// Runs a prepared statement.
    pub fn execute(&mut self, sql: &str, parameters: &[i64]) -> Result<Vec<Vec<Value>>, Failure> {
        self.connection.execute(sql, parameters)
    }

    /// Runs a prepared statement for each row of parameters.
    pub fn execute_batch(&mut self, sql: &str, rows: Vec<Vec<i64>>) -> Result<(), Failure> {
        self.connection.execute_batch(sql, rows)
    }

    /// How many rows the last statement changed.
    pub fn affected_rows(&self) -> u64 {
        self.connection.affected_rows()
    }

    /// The one value of a query, as text.
    pub fn text(&mut self, sql: &str) -> Result<String, Failure> {
        let results = self.query(sql)?;
        let value = results.iter().flatten().flatten().next();
        let text = value.and_then(Value::parse);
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

    /// Gives the connection up to a client that does not wait for answers.
    pub fn into_pipe(self) -> io::Result<Box<dyn Pipe>> {
        self.connection.into_pipe()
    }
}

/// An answer of the wrong shape. It has error number 0, so it counts as an undocumented error.
pub fn malformed(request: &str, answer: &impl fmt::Debug) -> Failure {
    Failure::Error(0, format!("{request} returned {answer:?}"))
}

/// A row of integer columns.
pub fn integers<const N: usize>(row: &[Value]) -> Result<[i64; N], Failure> {
    let values: Option<Vec<i64>> = row.iter().map(Value::parse).collect();
    values.and_then(|values| values.try_into().ok()).ok_or_else(|| malformed("a read", &row))
}
