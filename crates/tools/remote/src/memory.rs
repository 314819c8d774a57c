//! What earlier polls have heard. An archiver runs for months, and those who told it of a removal or of a forced recovery
//! may be silent just when it asks again.

use std::collections::BTreeMap;

use synod_client::View;
use synod_types::{Epoch, Hearsay, MemberId, Serial};

use crate::PolledMember;

/// By member and by the address of its log node.
#[derive(Default)]
pub(crate) struct Memory(BTreeMap<(MemberId, String), Heard>);

struct Heard {
    /// The epoch of its first answer. The rest is from the answer with the highest.
    first: Epoch,
    view: View,
    shown: Option<Serial>,
}

impl Memory {
    /// Notes the answers, and strikes out those of removed members. Those from before a forced recovery are struck out too,
    /// if no later one is left to outrank them, and so are those that have outbid one.
    pub fn weigh(&mut self, asked: &mut [(MemberId, PolledMember)]) {
        asked.iter().for_each(|(member, polled)| self.note(*member, polled));
        let hearsay = self.0.iter().map(|(&(member, _), Heard { shown, view, .. })| Hearsay {
            member,
            shown: *shown,
            revoked: view.membership.revoked(),
        });
        let mut believed = Vec::new();
        for (((id, log), heard), is_believed) in
            self.0.iter().zip(Hearsay::believed(&Vec::from_iter(hearsay)))
        {
            if is_believed {
                believed.push(&heard.view);
                continue;
            }
            let answers = asked.iter_mut().filter(|(_, polled)| polled.log.is_ok());
            for (_, polled) in answers.filter(|(member, polled)| member == id && polled.addresses.log == *log)
            {
                strike_out(polled, format!("another member says that member {id} was removed"));
            }
        }
        let recovery = believed.iter().map(|view| view.recovery_in_use).max().unwrap_or_default();
        believed.retain(|view| !view.has_outbid(recovery));
        let latest = believed.iter().map(|view| view.epoch).max().unwrap_or_default();
        for (id, polled) in asked.iter_mut() {
            if polled.log.as_ref().is_ok_and(|status| status.view.has_outbid(recovery)) {
                polled.rival_rows = polled.store.as_ref().ok().map(|store| store.tip);
                strike_out(
                    polled,
                    format!("member {id} has gone on without the recovery of epoch {recovery}"),
                );
            }
        }
        let mut answers = asked.iter().filter_map(|(_, polled)| polled.log.as_ref().ok());
        if answers.all(|status| latest.is_forced_since(status.view.epoch)) {
            for (id, polled) in asked.iter_mut().filter(|(_, polled)| polled.log.is_ok()) {
                strike_out(
                    polled,
                    format!("member {id} knows nothing of the recovery that led to epoch {latest}"),
                );
            }
        }
    }

    /// Whether `member` was heard before the recovery that led to `epoch`.
    pub fn has_seen_forced(&self, member: MemberId, epoch: Epoch) -> bool {
        self.0.iter().any(|((other, _), heard)| *other == member && epoch.is_forced_since(heard.first))
    }

    fn note(&mut self, member: MemberId, polled: &PolledMember) {
        let Ok(status) = &polled.log else { return };
        let (place, epoch, shown) =
            ((member, polled.addresses.log.clone()), status.view.epoch, polled.client.shown());
        // A successor may have the number and the address of a removed member.
        let generation = |shown: Option<Serial>| shown.map(|it| it.generation);
        let before = self.0.get(&place).filter(|it| generation(it.shown) == generation(shown));
        if before.is_none_or(|before| before.view.epoch <= epoch) {
            let first = before.map_or(epoch, |before| before.first);
            self.0.insert(place, Heard { first, view: status.view.clone(), shown });
        }
    }
}

fn strike_out(polled: &mut PolledMember, why: String) {
    (polled.log, polled.store) = (Err(why.clone()), Err(why));
}
