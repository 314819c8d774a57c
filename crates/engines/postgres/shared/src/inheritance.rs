//! What a store hands to the server that it starts.

use std::os::fd::RawFd;
use std::path::PathBuf;

use crate::PROTOCOL;

/// Descriptors that the server inherits. They are named in one environment variable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inheritance {
    /// The [`Memory`](crate::Memory).
    pub memory: RawFd,
    /// The reading end of a pipe. Only the store has the other, so it hangs up when the store dies.
    pub lifeline: RawFd,
    /// A locked file. The lock lasts until the server's last process is gone.
    pub lock: RawFd,
    /// The folder with the store's sockets.
    pub folder: RawFd,
}

impl Inheritance {
    /// The name of the environment variable.
    pub const VARIABLE: &str = "SYNOD_POSTGRES";
    /// The name by which the server finds the library. The SQL functions are stored with it, so it can never change.
    pub const LIBRARY: &str = "synod";
    /// The socket to which the tap sends WAL.
    pub const TAP_SOCKET: &str = "tap";
    /// The socket for [`Call`](crate::Call)s.
    pub const CALL_SOCKET: &str = "calls";

    /// The variable's value.
    pub fn encode(self) -> String {
        format!("{PROTOCOL} {} {} {} {}", self.memory, self.lifeline, self.lock, self.folder)
    }

    /// Gives `None` for the value of a store that speaks another protocol.
    pub fn decode(text: &str) -> Option<Self> {
        let numbers: Vec<RawFd> = text.split(' ').map(|word| word.parse().ok()).collect::<Option<_>>()?;
        let [protocol, memory, lifeline, lock, folder] = numbers[..] else { return None };
        (protocol == PROTOCOL as RawFd).then_some(Self { memory, lifeline, lock, folder })
    }

    /// A path to the open file or folder `descriptor`. It is short, and works whatever the permissions on the way there are.
    pub fn path_of(descriptor: RawFd) -> PathBuf {
        format!("/proc/self/fd/{descriptor}").into()
    }
}
