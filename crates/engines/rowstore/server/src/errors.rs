//! The errors that arise before a request reaches the SQL session, under MySQL's numbers.

use std::net::IpAddr;

use synod_mysql_protocol::{Malformed, ServerError, TooLarge};

pub fn from_sql(error: &synod_sql::Error) -> ServerError {
    ServerError::new(error.code, error.state, &*error.message)
}

pub fn recovering() -> ServerError {
    ServerError::new(1040, "08004", "This member is recovering or changing its role; connect again")
}

pub fn too_many_connections() -> ServerError {
    ServerError::new(1040, "08004", "Too many connections; close some, or raise store.max_connections")
}

pub fn bad_handshake(why: Malformed) -> ServerError {
    ServerError::new(1043, "08S01", format!("Bad handshake: {}", why.0))
}

pub fn access_denied(user: &str, host: IpAddr, with_password: bool) -> ServerError {
    let used = if with_password { "YES" } else { "NO" };
    ServerError::new(
        1045,
        "28000",
        format!("Access denied for user '{user}'@'{host}' (using password: {used})"),
    )
}

pub fn unknown_command(command: u8) -> ServerError {
    ServerError::new(1047, "08S01", format!("Unknown command {command:#04x}"))
}

pub fn too_large(packet: TooLarge) -> ServerError {
    ServerError::new(1153, "08S01", format!("Got a packet bigger than {} bytes", packet.limit))
}

pub fn unsupported(why: &str) -> ServerError {
    ServerError::new(1235, "42000", format!("Synod doesn't support this: {why}; send it as a decimal"))
}

pub fn bad_arguments(why: &str) -> ServerError {
    ServerError::new(1210, "HY000", format!("Incorrect arguments to a prepared statement: {why}"))
}

pub fn unknown_statement(id: u32) -> ServerError {
    ServerError::new(1243, "HY000", format!("Unknown prepared statement handler ({id})"))
}

pub fn too_many_placeholders() -> ServerError {
    ServerError::new(1390, "HY000", "Prepared statement contains too many placeholders or columns")
}

pub fn too_many_statements(limit: usize) -> ServerError {
    ServerError::new(1461, "42000", format!("A connection can hold {limit} prepared statements; close some"))
}

pub fn malformed(why: Malformed) -> ServerError {
    ServerError::new(1835, "HY000", format!("Malformed communication packet: {}", why.0))
}

pub fn tls_required() -> ServerError {
    ServerError::new(3159, "HY000", "This server takes only TLS; pass --ssl, or your driver's equivalent")
}
