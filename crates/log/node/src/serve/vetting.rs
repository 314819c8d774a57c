//! Refusing an order that would lock out those whom the cluster needs, even from an administrator.

use std::time::Duration;

use synod_client::protocol::Order;
use synod_net::Identity;
use synod_types::{Addresses, ArchiveState, Base, Level, MemberId, Position, Ruling, Rulings, Serial, Tip};
use tokio::time::timeout;

use super::orders::Relay;
use crate::node::Shared;

/// The longest DNS name, and a port. Addresses travel in every membership, view and election.
const MAX_ADDRESS_BYTES: usize = 253 + 6;

/// Nobody can say which certificate the routers or a former member use, so one order may skip only so many,
/// beyond the serials that a clock can give. Thus no order uses them up.
const MAX_SKIPPED: u32 = 1000;

const ANSWER_WITHIN: Duration = Duration::from_secs(2);

/// `shown` is the serial of the administrator's own certificate.
pub async fn check(node: &Shared, relay: &Relay, shown: Option<Serial>, order: &Order) -> Result<(), String> {
    match *order {
        Order::Prefer(..) | Order::Drain(..) | Order::Rule(_) => Ok(()),
        Order::Switchover(_) | Order::Remove(_) | Order::Archive(_, None) => Ok(()),
        Order::Archive(ref place, Some(_)) => {
            let others = node.look(|node, _| {
                node.core.membership().archives().keys().filter(|other| *other != place).count()
            });
            if place.len() > ArchiveState::MAX_PLACE_BYTES {
                Err(format!("the name of a place may have {} bytes", ArchiveState::MAX_PLACE_BYTES))
            } else if others >= ArchiveState::MAX_ARCHIVES {
                Err(format!("the cluster has {others} archives already: `synod backup release` one"))
            } else {
                Ok(())
            }
        }
        Order::Raise(level) if level > Level::NEWEST => {
            Err(format!("member {} reads only up to format level {}", node.config.member, Level::NEWEST))
        }
        Order::Raise(_) => Ok(()),
        Order::Add(_, Addresses { ref log, ref store, ref sql })
        | Order::AddAs(_, Addresses { ref log, ref store, ref sql }, _) => {
            let is_address = |address: &&String| {
                let has_port = address.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
                has_port && address.len() <= MAX_ADDRESS_BYTES
            };
            let are_addresses = [log, store, sql].iter().all(is_address);
            are_addresses
                .then_some(())
                .ok_or_else(|| "each of a member's addresses must be a host:port".into())
        }
        Order::Revoke(holder, keep) => {
            let shown = shown.ok_or("this cluster uses no certificates")?;
            let oldest = node.look(|node, _| node.core.membership().revoked().oldest_valid(holder));
            let in_use = match holder {
                _ if keep <= oldest => return Ok(()),
                Identity::Admin => shown,
                Identity::Router | Identity::Binlog => {
                    let renewal = oldest.renewal.saturating_add(MAX_SKIPPED).max(Serial::LAST_SECOND);
                    Serial { renewal, ..oldest }
                }
                Identity::Member(member)
                    if node.look(|node, _| node.core.membership().get(member).is_none()) =>
                {
                    Serial { generation: oldest.generation.saturating_add(MAX_SKIPPED), renewal: 0 }
                }
                Identity::Member(member) => serial_in_use(node, relay, member).await.ok_or_else(|| {
                    format!(
                        "member {member} does not answer; if it is lost, removing it revokes its certificates"
                    )
                })?,
            };
            if keep > in_use {
                return Err(format!("that would revoke the certificate that {holder} still uses"));
            }
            Ok(())
        }
    }
}

/// A ruling is kept for good, so the leader checks that it is about records of its own `chosen` log.
pub fn check_ruling(chosen: &Base, ruling: &Ruling) -> Result<(), String> {
    let ruled = chosen.membership.with_ruling(ruling, chosen.tip.position);
    match *ruling {
        Ruling::Void(ref records) => {
            if records.len() > Rulings::FEW_RECORDS && ruled.rulings().voids.len() > Rulings::MAX_RECORDS {
                return Err(format!(
                    "beyond {} void records, a log takes at most {} at a time: trust a member, or void them one by \
                     one, without --with-dependents",
                    Rulings::MAX_RECORDS,
                    Rulings::FEW_RECORDS
                ));
            }
            for &(position, id) in records {
                if position == Position(0) || !chosen.includes(Tip { position, id, ..Tip::default() }) {
                    return Err(format!("the log has no transaction {id} at position {position}"));
                }
            }
        }
        Ruling::Trust(position, member) => {
            if chosen.membership.get(member).is_none() {
                return Err(format!("there is no member {member}"));
            }
            if position > chosen.tip.position {
                return Err(format!("the log ends before position {position}"));
            }
            if ruled.rulings().voids.contains_key(&position) {
                return Err(format!("the record at position {position} is void, and that is final"));
            }
        }
    }
    Ok(())
}

async fn serial_in_use(node: &Shared, relay: &Relay, member: MemberId) -> Option<Serial> {
    let certificate = if member == node.config.member {
        node.credentials.status()
    } else {
        let client = relay.client(node, member)?;
        timeout(ANSWER_WITHIN, client.status()).await.ok()?.ok()?.certificate
    };
    Some(certificate?.own.serial)
}
