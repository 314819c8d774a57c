//! What earlier polls have heard. An archiver runs for months, and those who told it of a removal or of a later generation
//! may be silent just when it asks again.

use std::collections::BTreeMap;

use synod_client::{Credentials, OlderRecoveries, View};
use synod_types::{Epoch, Generation, Hearsay, Identity, MemberId, Revocations, Serial};

use crate::PolledMember;

#[derive(Default)]
pub(crate) struct Memory {
    /// The generation in which all of it was heard.
    generation: Generation,
    /// By member and by the address of its log node.
    heard: BTreeMap<(MemberId, String), Heard>,
}

#[derive(Default)]
struct Heard {
    /// The view with the highest epoch that it has reported.
    view: Option<View>,
    shown: Option<Serial>,
    /// The later generation that it was in when it was last reached.
    later: Option<Generation>,
}

impl Memory {
    /// Notes the answers, and strikes out those of removed members. If a member that is believed has gone on to a later
    /// generation, it strikes out all: the others may have been given up. `filed` are the members in the configuration file.
    pub fn weigh(
        &mut self,
        credentials: &Credentials,
        filed: Vec<MemberId>,
        asked: &mut [(MemberId, PolledMember)],
    ) {
        if self.generation != credentials.generation() {
            *self = Self { generation: credentials.generation(), heard: BTreeMap::new() };
        }
        asked.iter().for_each(|(member, polled)| self.note(*member, polled));
        let is_revoked = |member, shown| credentials.is_revoked(Identity::Member(member), shown);
        self.heard.retain(|&(member, _), it| {
            it.later.is_none() || !it.shown.is_some_and(|shown| is_revoked(member, shown))
        });
        let nothing = Revocations::default();
        let hearsay = self.heard.iter().map(|(&(member, _), Heard { shown, view, .. })| Hearsay {
            member,
            shown: *shown,
            revoked: view.as_ref().map_or(&nothing, |view| view.membership.revoked()),
        });
        let epochs =
            self.heard.iter().filter_map(|(&(member, _), it)| Some((member, it.view.as_ref()?.epoch)));
        let (older, mut highest) = (OlderRecoveries::new(credentials, filed, epochs.collect()), Epoch(0));
        for (((id, log), heard), is_believed) in
            self.heard.iter().zip(Hearsay::believed(&Vec::from_iter(hearsay)))
        {
            let distrust = match is_believed {
                true => heard.view.as_ref().and_then(|view| older.doubt(*id, view)),
                false => Some(format!("another member says that member {id} was removed")),
            };
            if let Some(view) = heard.view.as_ref().filter(|_| distrust.is_none()) {
                highest = highest.max(view.epoch);
            }
            for (member, polled) in asked.iter_mut() {
                let has_answered = polled.log.is_ok() || heard.later.is_some();
                if let Some(later) = heard.later.filter(|_| is_believed) {
                    strike_out(polled, format!("at member {id}, {}", credentials.explain_generation(later)));
                } else if let Some(why) = &distrust
                    && member == id
                    && polled.addresses.log == *log
                    && has_answered
                {
                    strike_out(polled, why.clone());
                }
            }
        }
        // Such answers do no harm beside one that outranks them, and a newcomer's looks the same.
        let answers = asked.iter().filter_map(|(id, it)| Some((*id, it.log.as_ref().ok()?.promised)));
        if let Some((id, promised)) = answers.max_by_key(|&(_, promised)| promised)
            && let Some(why) = older.missed(id, promised, highest)
        {
            asked.iter_mut().for_each(|(_, polled)| strike_out(polled, why.clone()));
        }
    }

    fn note(&mut self, member: MemberId, polled: &PolledMember) {
        let (view, later) =
            (polled.log.as_ref().ok().map(|status| &status.view), polled.client.later_generation());
        if view.is_none() && later.is_none() {
            return;
        }
        let (heard, shown) =
            (self.heard.entry((member, polled.addresses.log.clone())).or_default(), polled.client.shown());
        // A successor may have the number and the address of a removed member.
        if heard.shown.map(|it| it.generation) != shown.map(|it| it.generation) {
            *heard = Heard::default();
        }
        (heard.shown, heard.later) = (shown, later);
        if let Some(view) = view.filter(|view| heard.view.as_ref().is_none_or(|it| it.epoch <= view.epoch)) {
            heard.view = Some(view.clone());
        }
    }
}

fn strike_out(polled: &mut PolledMember, why: String) {
    (polled.log, polled.store) = (Err(why.clone()), Err(why));
}
