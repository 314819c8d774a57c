//! The links between a cluster's processes, and what is wrong with them. Clients' links are never touched.
//!
//! A [`Rule`] spoils all that some processes send to some others, on any connection, and needs the shim. The relay
//! enforces rules without privileges, can delay, and can cut one direction of a connection while the other flows. The
//! packet filter needs a network namespace, and has what a relay hides: retransmission timers, half-open connections,
//! and connections that are really refused.
//!
//! [`Links`] spoil the connections that one member dials to one port, and leave those dialled the other way alone.
//! They need no shim, and can stop a reply after so many bytes, but cover only the founders.

mod links;
mod proxy;
pub(crate) mod relay;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;

pub use self::links::{Link, Links};
pub use self::proxy::Proxy;
use crate::Process;
use crate::command::tool;

/// What is wrong with one direction of a link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Condition {
    /// Nothing arrives, until the link heals.
    Cut,
    /// Whatever is sent breaks its connection.
    Reset,
    /// Everything is late. The packet filter cannot delay, and loses a twentieth instead.
    Delay(Duration),
    /// This percentage of packets is lost. The relay stalls as a retransmission would.
    Loss(u8),
    /// Every byte is late by exactly this much, and none holds up the next. Only the relay can do this.
    Latency(Duration),
    /// Packets beyond a rate are dropped. Only the packet filter can do this.
    Bandwidth {
        /// The rate, which the connections that the senders have dialled share.
        kbit_s: u32,
    },
}

/// A condition for all that some processes send to some others.
#[derive(Clone, Debug)]
pub struct Rule {
    /// The senders.
    pub from: Vec<Process>,
    /// The receivers.
    pub to: Vec<Process>,
    /// What happens on the way.
    pub condition: Condition,
}

impl Rule {
    /// The two rules that make a condition hold in both directions.
    pub fn both_ways(one: &[Process], other: &[Process], condition: Condition) -> Vec<Rule> {
        [(one, other), (other, one)]
            .map(|(from, to)| Rule { from: from.into(), to: to.into(), condition })
            .into()
    }
}

/// The rules in force, by the fault that set them.
#[derive(Default)]
pub struct Rules(Mutex<BTreeMap<u64, Vec<Rule>>>);

impl Rules {
    /// The conditions from one process to another.
    pub fn between(&self, from: Process, to: Process) -> Vec<Condition> {
        let rules = self.0.lock();
        let matching =
            rules.values().flatten().filter(|rule| rule.from.contains(&from) && rule.to.contains(&to));
        matching.map(|rule| rule.condition).collect()
    }
}

/// A cluster's links.
pub struct Network {
    /// Read by the relay, if there is one.
    pub rules: Arc<Rules>,
    /// The cluster's first port, if the packet filter enforces the rules.
    pub filtered_from: Option<u16>,
}

impl Network {
    /// Puts rules in force, and returns the handle that lifts them.
    pub fn impose(&self, rules: Vec<Rule>) -> Result<u64> {
        let limits_rate = rules.iter().any(|rule| matches!(rule.condition, Condition::Bandwidth { .. }));
        ensure!(!limits_rate || self.filtered_from.is_some(), "the relay cannot limit a rate");
        let mut all = self.rules.0.lock();
        let handle = all.last_key_value().map_or(0, |(handle, _)| handle + 1);
        all.insert(handle, rules);
        self.filter(&all)?;
        Ok(handle)
    }

    /// Lifts rules.
    pub fn lift(&self, handle: u64) -> Result<()> {
        let mut all = self.rules.0.lock();
        all.remove(&handle);
        self.filter(&all)
    }

    fn filter(&self, all: &BTreeMap<u64, Vec<Rule>>) -> Result<()> {
        let Some(first_port) = self.filtered_from else { return Ok(()) };
        let mut script =
            "add table ip faults; add chain ip faults input { type filter hook input priority 0; }; \
                          flush chain ip faults input; "
                .to_string();
        for rule in all.values().flatten() {
            let drop_some = |percent| format!("numgen random mod 100 < {percent} drop");
            let action = match rule.condition {
                Condition::Cut => "drop".into(),
                Condition::Reset => "tcp flags & rst == 0 reject with tcp reset".into(),
                Condition::Delay(_) => drop_some(5),
                Condition::Loss(percent) => drop_some(percent),
                Condition::Latency(_) => bail!("the packet filter cannot delay"),
                // The burst lets the largest packet of the loopback device through.
                Condition::Bandwidth { kbit_s } => {
                    format!("limit rate over {} bytes/second burst 66000 bytes drop", kbit_s * 125)
                }
            };
            // A connection's dialling end is known by its address, and its listening end by its port.
            let (from, to) = (&rule.from, &rule.to);
            let dialled = format!("ip saddr {} tcp dport {}", addresses(from), ports(to, first_port));
            let answered = format!("ip daddr {} tcp sport {}", addresses(to), ports(from, first_port));
            write!(
                script,
                "add rule ip faults input {dialled} {action}; add rule ip faults input {answered} {action}; "
            )?;
        }
        tool(Command::new("nft").arg(script))
    }
}

fn addresses(processes: &[Process]) -> String {
    set(processes.iter().map(|process| format!("127.1.{}.0/24", process.number())))
}

fn ports(processes: &[Process], first_port: u16) -> String {
    let offsets = processes.iter().flat_map(|process| process.port_offsets());
    set(offsets.map(|offset| (first_port + u16::from(offset)).to_string()))
}

fn set(elements: impl Iterator<Item = String>) -> String {
    format!("{{ {} }}", elements.collect::<Vec<_>>().join(", "))
}
