//! The names of a cluster's processes, and the ports that each listens at.

use std::fmt;

use crate::Member;

/// One process of a cluster.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Process {
    /// The router.
    Router,
    /// A member's log node.
    Log(Member),
    /// A member's store.
    Store(Member),
    /// The binlog server of a MariaDB cluster.
    Binlog,
}

impl Process {
    /// Both processes of each of these members.
    pub fn of(members: &[Member]) -> Vec<Process> {
        members.iter().flat_map(|&member| [Process::Log(member), Process::Store(member)]).collect()
    }

    /// The offsets from the cluster's first port at which it listens, metrics aside.
    pub fn port_offsets(self) -> Vec<u8> {
        match self {
            Process::Router => vec![0],
            Process::Binlog => vec![20],
            Process::Log(member) => vec![10 + member],
            Process::Store(member) => vec![member, 20 + member],
        }
    }

    /// A number that is the process's own: the offset of its first port.
    pub fn number(self) -> u8 {
        self.port_offsets()[0]
    }

    /// Who listens at an offset.
    pub fn at_offset(offset: u8) -> Process {
        match (offset / 10, offset % 10) {
            (2 | 3, 0) => Process::Binlog,
            (_, 0) => Process::Router,
            (1 | 3, member) => Process::Log(member),
            (_, member) => Process::Store(member),
        }
    }

    /// Its `synod` subcommand, which also names its folder and its output file.
    pub fn kind(self) -> &'static str {
        match self {
            Process::Router => "router",
            Process::Binlog => "binlog",
            Process::Log(_) => "log",
            Process::Store(_) => "store",
        }
    }

    /// Its member.
    pub fn member(self) -> Option<Member> {
        match self {
            Process::Router | Process::Binlog => None,
            Process::Log(member) | Process::Store(member) => Some(member),
        }
    }
}

impl fmt::Debug for Process {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}{}", self.kind(), self.member().map(|member| member.to_string()).unwrap_or_default())
    }
}
