//! Which port each process of a cluster takes.

use std::net::{Ipv4Addr, SocketAddr};

use synod_types::MemberId;

/// A cluster's block of [`Ports::SPAN`] ports, named by its first. Each address is on loopback.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ports(pub u16);

impl Ports {
    /// How many ports a block has.
    pub const SPAN: u16 = 50;

    /// The router, which leads to the primary.
    pub fn router(self) -> SocketAddr {
        self.at(0)
    }

    /// The router's port for strong reads.
    pub fn reader(self) -> SocketAddr {
        self.at(10)
    }

    /// A store's MySQL port.
    pub fn sql(self, member: MemberId) -> SocketAddr {
        self.at(member.get())
    }

    /// A log node's port for peers, its store and administration.
    pub fn log(self, member: MemberId) -> SocketAddr {
        self.at(10 + member.get())
    }

    /// The binlog server of a MariaDB cluster.
    pub fn binlog(self) -> SocketAddr {
        self.at(20)
    }

    /// The binlog server's metrics and health.
    pub fn binlog_metrics(self) -> SocketAddr {
        self.at(30)
    }

    /// A store's port for checkpoints and administration.
    pub fn store(self, member: MemberId) -> SocketAddr {
        self.at(20 + member.get())
    }

    /// A log node's metrics and health.
    pub fn log_metrics(self, member: MemberId) -> SocketAddr {
        self.at(30 + member.get())
    }

    /// The router's metrics and health.
    pub fn router_metrics(self) -> SocketAddr {
        self.at(40)
    }

    /// A store's metrics and health.
    pub fn store_metrics(self, member: MemberId) -> SocketAddr {
        self.at(40 + member.get())
    }

    fn at(self, offset: u8) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.0.saturating_add(offset.into())).into()
    }
}
