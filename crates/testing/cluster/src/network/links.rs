//! A [`Proxy`] on each link between members, put there by changing their configuration files.

use std::collections::BTreeMap;
use std::fs;

use anyhow::{Context, Result};
use toml::{Table, Value};

use super::Proxy;
use crate::{Folder, Member};

/// A connection that one process dials.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Link {
    /// From the first member to the second's log node.
    Log(Member, Member),
    /// From the first member to the second's store, for checkpoints.
    Store(Member, Member),
    /// From a member's store to its own log node.
    Own(Member),
}

/// The proxies of one cluster. Clients, the router and commands do not go through them.
#[derive(Default)]
pub struct Links(BTreeMap<Link, Proxy>);

impl Links {
    /// Puts a proxy on every link of a cluster that has not started.
    pub fn insert(folder: &Folder) -> Result<Links> {
        let mut links = Links::default();
        for member in folder.members() {
            let file = folder.member_file(member);
            let mut config: Table = fs::read_to_string(&file)?.parse()?;
            links.divert(Link::Own(member), &mut config["store"]["log"])?;
            for peer in config["peers"].as_array_mut().context("`peers` is not a list")? {
                let other = peer["id"].clone().try_into()?;
                if other != member {
                    links.divert(Link::Log(member, other), &mut peer["log"])?;
                    links.divert(Link::Store(member, other), &mut peer["store"])?;
                }
            }
            fs::write(&file, config.to_string())?;
        }
        Ok(links)
    }

    /// The proxy on one link, which must have one.
    pub fn get(&self, link: Link) -> &Proxy {
        self.0.get(&link).unwrap_or_else(|| panic!("{link:?} has no proxy"))
    }

    /// Cuts every link between two members.
    pub fn cut(&self, a: Member, b: Member) {
        for link in [Link::Log(a, b), Link::Log(b, a), Link::Store(a, b), Link::Store(b, a)] {
            self.get(link).cut();
        }
    }

    /// Heals every link.
    pub fn heal(&self) {
        self.0.values().for_each(Proxy::heal);
    }

    fn divert(&mut self, link: Link, address: &mut Value) -> Result<()> {
        let proxy = Proxy::to(address.as_str().context("an address is not a string")?);
        *address = proxy.address.to_string().into();
        self.0.insert(link, proxy);
        Ok(())
    }
}
