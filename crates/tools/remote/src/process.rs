//! Naming a cluster's processes.

use std::fmt;

use synod_types::MemberId;

/// One of a cluster's processes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Process {
    /// A member's log node.
    Log(MemberId),
    /// A member's store.
    Store(MemberId),
    /// The router.
    Router,
    /// The binlog server of a MariaDB cluster.
    Binlog,
}

impl Process {
    /// Both of a member's processes.
    pub fn of(member: MemberId) -> [Self; 2] {
        [Self::Log(member), Self::Store(member)]
    }

    /// The command that runs it, which also names its files.
    pub fn command(self) -> &'static str {
        match self {
            Self::Log(_) => "log",
            Self::Store(_) => "store",
            Self::Router => "router",
            Self::Binlog => "binlog",
        }
    }
}

impl fmt::Display for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Log(member) => write!(f, "member {member}'s log node"),
            Self::Store(member) => write!(f, "member {member}'s store"),
            Self::Router => f.write_str("the router"),
            Self::Binlog => f.write_str("the binlog server"),
        }
    }
}
