//! Ports that no other test will take, even while the process that uses them is dead.

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::ops::Range;

use crate::Member;

/// Below the ports that the kernel hands to outgoing connections.
const RANGE: Range<u16> = 20_000..32_750;

/// A cluster's ports, by the first of them.
#[derive(Clone, Copy, Debug)]
pub struct Ports(pub u16);

impl Ports {
    /// How many a cluster takes.
    pub const SPAN: u16 = 50;

    /// Where the router serves SQL.
    pub fn router(self) -> SocketAddr {
        self.at(0)
    }

    /// Where a member serves SQL.
    pub fn sql(self, member: Member) -> SocketAddr {
        self.at(member)
    }

    /// Where a member's log node serves its metrics and health checks.
    pub fn log_metrics(self, member: Member) -> SocketAddr {
        self.at(30 + member)
    }

    /// Where a member's store serves its metrics and health checks.
    pub fn store_metrics(self, member: Member) -> SocketAddr {
        self.at(40 + member)
    }

    fn at(self, offset: u8) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, self.0 + u16::from(offset)).into()
    }
}

/// Blocks of ports in a row, claimed until this is dropped.
pub struct PortBlock {
    /// The first block.
    pub ports: Ports,
    /// No process of a cluster uses UDP, so holding a block's first port there is the claim to it.
    _claims: Vec<UdpSocket>,
}

impl PortBlock {
    /// Enough for that many clusters.
    pub fn claim(clusters: u16) -> Self {
        let bind = |port| UdpSocket::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let attempt = |_| {
            let last_start = RANGE.end - clusters * Ports::SPAN;
            let first = rand::random_range(RANGE.start..=last_start) / Ports::SPAN * Ports::SPAN;
            let claims = (0..clusters).map(|block| bind(first + block * Ports::SPAN));
            let claims = claims.collect::<Option<Vec<_>>>()?;
            // By connecting, since a socket that we bound could linger in another test's forked child.
            let is_free = |port| std::net::TcpStream::connect((Ipv4Addr::LOCALHOST, port)).is_err();
            (first..first + clusters * Ports::SPAN)
                .all(is_free)
                .then_some(Self { ports: Ports(first), _claims: claims })
        };
        (0..1000).find_map(attempt).expect("no block of ports is free")
    }
}
