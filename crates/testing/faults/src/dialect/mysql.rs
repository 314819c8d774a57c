//! MySQL's protocol, through a client library that shares no code with the server.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsRawFd, BorrowedFd};

use mysql::consts::CapabilityFlags;
use mysql::prelude::Queryable;
use mysql::{Conn, LocalInfileHandler, OptsBuilder};

use crate::workload::session::{Connection, Failure, Login, Pipe, Results, Value};

const MORE_RESULTS: u16 = 8;

/// See [`Dialect::connect`](super::Dialect::connect).
pub(super) fn connect(
    &Login { target, address, patience, extras }: &Login<'_>,
) -> Result<Box<dyn Connection>, Failure> {
    let tracking = CapabilityFlags::CLIENT_SESSION_TRACK | CapabilityFlags::CLIENT_DEPRECATE_EOF;
    let options = OptsBuilder::new()
        .ip_or_hostname(Some(address.ip().to_string()))
        .tcp_port(address.port())
        .user(Some(extras.account.unwrap_or(&target.user)))
        .pass(Some(extras.account.unwrap_or(&target.password)))
        .db_name(extras.is_in_database.then_some(&target.database))
        .local_infile_handler(
            extras.sends_files.then(|| LocalInfileHandler::new(|name, file| file.write_all(name))),
        )
        .additional_capabilities(if extras.tracks_positions { tracking } else { CapabilityFlags::empty() })
        .prefer_socket(false)
        .max_allowed_packet(Some(64 << 20))
        .tcp_connect_timeout(Some(patience))
        .read_timeout(Some(patience))
        .write_timeout(Some(patience));
    Ok(Box::new(MySql(Conn::new(options)?)))
}

struct MySql(Conn);

impl Connection for MySql {
    fn id(&self) -> u32 {
        self.0.connection_id()
    }

    fn query_into(&mut self, sql: &str, results: &mut Results) -> Result<(), Failure> {
        let mut response = self.0.query_iter(sql)?;
        while let Some(rows) = response.iter() {
            results.push(rows.map(|row| row.map(values_of)).collect::<Result<_, _>>()?);
        }
        Ok(())
    }

    fn execute(&mut self, sql: &str, parameters: &[i64]) -> Result<Vec<Vec<Value>>, Failure> {
        Ok(self.0.exec(sql, parameters.to_vec())?.into_iter().map(values_of).collect())
    }

    fn execute_batch(&mut self, sql: &str, rows: Vec<Vec<i64>>) -> Result<(), Failure> {
        Ok(self.0.exec_batch(sql, rows)?)
    }

    fn reset(&mut self) -> Result<(), Failure> {
        Ok(self.0.reset()?)
    }

    fn affected_rows(&self) -> u64 {
        self.0.affected_rows()
    }

    fn into_pipe(self: Box<Self>) -> io::Result<Box<dyn Pipe>> {
        // SAFETY: the connection owns the descriptor and outlives the borrow.
        let socket = unsafe { BorrowedFd::borrow_raw(self.0.as_raw_fd()) }.try_clone_to_owned()?;
        // Dropping the connection would send COM_QUIT, so first point its descriptor at nothing.
        let nowhere = std::fs::File::options().write(true).open("/dev/null")?;
        // SAFETY: both descriptors are open, and the replaced one stays owned by the connection.
        unsafe { libc::dup2(nowhere.as_raw_fd(), self.0.as_raw_fd()) };
        Ok(Box::new(MySqlPipe(socket.into())))
    }
}

fn values_of(row: mysql::Row) -> Vec<Value> {
    let text = |value| match value {
        mysql::Value::NULL => None,
        mysql::Value::Bytes(bytes) => Some(bytes),
        other => Some(other.as_sql(true).into_bytes()),
    };
    row.unwrap().into_iter().map(text).map(Value).collect()
}

impl From<mysql::Error> for Failure {
    fn from(error: mysql::Error) -> Self {
        match error {
            mysql::Error::MySqlError(error) => Failure::Error(error.code, error.message),
            other => Failure::Lost(other.to_string()),
        }
    }
}

/// What follows the login is too simple to need the library: queries out, and OK or error packets back.
struct MySqlPipe(TcpStream);

impl Pipe for MySqlPipe {
    fn send(&mut self, sql: &str) -> io::Result<()> {
        send_query(&mut self.0, sql)
    }

    fn receive(&mut self) -> io::Result<Result<(), Failure>> {
        loop {
            let packet = read_packet(&mut self.0)?;
            match packet[..] {
                [0xff, low, high, ..] => {
                    return Ok(Err(Failure::Error(u16::from_le_bytes([low, high]), String::new())));
                }
                // At most one row is affected and no ID generated, so both numbers take one byte.
                [0, 0 | 1, 0, low, high, ..] if u16::from_le_bytes([low, high]) & MORE_RESULTS != 0 => {}
                [0, 0 | 1, 0, ..] => return Ok(Ok(())),
                _ => return Err(io::Error::other(format!("unexpected packet {packet:?}"))),
            }
        }
    }

    fn into_socket(self: Box<Self>) -> TcpStream {
        self.0
    }
}

/// Sends a query on a [bare socket](Pipe::into_socket).
pub fn send_query(socket: &mut TcpStream, sql: &str) -> io::Result<()> {
    const COM_QUERY: u8 = 3;
    // Three bytes of length and a sequence number of 0.
    let header = (sql.len() as u32 + 1).to_le_bytes();
    socket.write_all(&[&header, &[COM_QUERY][..], sql.as_bytes()].concat())
}

/// Reads one packet from a [bare socket](Pipe::into_socket).
pub fn read_packet(socket: &mut TcpStream) -> io::Result<Vec<u8>> {
    let mut header = [0; 4];
    socket.read_exact(&mut header)?;
    let mut packet = vec![0; u32::from_le_bytes([header[0], header[1], header[2], 0]) as usize];
    socket.read_exact(&mut packet)?;
    Ok(packet)
}
