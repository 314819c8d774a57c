//! The errors that the library has the server raise.

/// An error for the client, or for the server's log if there is no client.
pub struct Refusal {
    pub state: SqlState,
    pub message: String,
    /// Whether it also ends the session.
    pub is_fatal: bool,
}

/// One of the server's five-character error codes.
#[derive(Clone, Copy)]
pub struct SqlState(pub &'static [u8; 5]);

impl SqlState {
    pub const NOT_SUPPORTED: Self = Self(b"0A000");
    pub const BAD_ARGUMENT: Self = Self(b"22023");
    pub const READ_ONLY: Self = Self(b"25006");
    pub const SERIALIZATION_FAILURE: Self = Self(b"40001");
    pub const OUT_OF_RESOURCES: Self = Self(b"53000");
    pub const DISK_FULL: Self = Self(b"53100");
    pub const TOO_MANY_CONNECTIONS: Self = Self(b"53300");
    pub const NOT_READY: Self = Self(b"55000");
    pub const TIMED_OUT: Self = Self(b"55P03");
    pub const TERMINATED: Self = Self(b"57P01");
    pub const CANNOT_CONNECT_NOW: Self = Self(b"57P03");
    pub const SNAPSHOT_TOO_OLD: Self = Self(b"72000");
    pub const DATA_CORRUPTED: Self = Self(b"XX001");

    /// That of a failed write or sync.
    pub fn of_disk(error: &std::io::Error) -> Self {
        match error.raw_os_error() {
            Some(libc::ENOSPC | libc::EDQUOT) => Self::DISK_FULL,
            _ => Self(b"58030"),
        }
    }

    /// As the server stores it.
    pub fn packed(self) -> i32 {
        self.0.iter().rev().fold(0, |code, character| code << 6 | i32::from(character - b'0'))
    }
}

impl Refusal {
    /// Fails the statement.
    pub fn error(state: SqlState, message: impl Into<String>) -> Self {
        Self { state, message: message.into(), is_fatal: false }
    }

    /// Ends the session, or keeps the server from starting.
    pub fn fatal(state: SqlState, message: impl Into<String>) -> Self {
        Self { is_fatal: true, ..Self::error(state, message) }
    }

    /// Keeps a server from starting that the library cannot make safe.
    pub fn unfit(why: impl std::fmt::Display) -> Self {
        Self::fatal(SqlState::NOT_SUPPORTED, format!("Synod cannot run this server: {why}"))
    }
}
