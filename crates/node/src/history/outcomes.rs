//! Keeps the outcomes complete and saved.
//!
//! Consensus feeds them as entries are chosen. After a restart, a skip or a damaged page there is a
//! gap, which is closed from the cheapest source: these files, a peer's outcomes, a peer's files.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use synod_segments::{Seek, Span};
use synod_storage::Read;
use synod_types::Slot;
use tokio::time::{Instant, sleep};

use super::peer::{Part, Peer, Request};
use super::reader::{Fetched, Reader};
use super::{Shared, TICK, blocking, blocking_with, rest};

/// A restart reads this much history again, and the open page holds this much more than it should.
const SAVE_EVERY: Duration = Duration::from_secs(2);

/// With nothing new, saving only lets pages expire.
const IDLE_SAVE_EVERY: Duration = Duration::from_secs(60);

pub async fn run(shared: &Arc<Shared>) -> io::Result<Infallible> {
    let (mut reader, mut saved_at, mut losses) = (None, Instant::now(), 0);
    let mut facts = shared.facts.clone();
    loop {
        let outcomes = &shared.outcomes;
        if outcomes.through().index >= shared.files.chosen().0 {
            reader = None;
            rest(&mut facts).await;
        } else if !advance(shared, reader.get_or_insert_with(|| Reader::new(shared.clone()))).await? {
            sleep(5 * TICK).await;
        }
        if outcomes.losses() > losses {
            losses += 1;
            shared.damage.inc();
            tracing::warn!("a file of outcomes is damaged or missing; they will be gathered again");
        }
        let idle_every = IDLE_SAVE_EVERY.min(shared.config.outcome_retention);
        if saved_at.elapsed() >= if outcomes.saved() == outcomes.through() { idle_every } else { SAVE_EVERY }
        {
            let shared = shared.clone();
            blocking(move || save(&shared)).await?;
            saved_at = Instant::now();
        }
    }
}

/// Blocks.
pub fn save(shared: &Shared) -> io::Result<()> {
    shared.outcomes.save(now(), shared.config.outcome_retention)
}

fn now() -> Duration {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default()
}

/// Closes some of the gap. Returns whether it could.
async fn advance(shared: &Arc<Shared>, reader: &mut Reader) -> io::Result<bool> {
    let before = shared.outcomes.through();
    let from = Seek::Index(before.index + 1);
    let entries = match reader.read_local(from).await? {
        Read::Entries(entries) => entries,
        Read::End => Vec::new(),
        Read::Hole => {
            adopt(shared).await?;
            if shared.outcomes.through() != before {
                return Ok(true);
            }
            match (reader.fetch(from).await, reader.hole_at(from)) {
                (Fetched::Entries(entries), _) => entries,
                (Fetched::Nowhere, Some(hole)) => return give_up(shared, hole).await,
                _ => Vec::new(),
            }
        }
    };
    entries.iter().for_each(|entry| shared.outcomes.record(entry));
    Ok(shared.outcomes.through() != before)
}

/// Takes over the outcomes of the first peer that has got further. Returns whether all answered.
async fn adopt(shared: &Arc<Shared>) -> io::Result<bool> {
    let (before, mut all_answered) = (shared.outcomes.through(), shared.knows_every_peer());
    for address in shared.peers() {
        all_answered &= match Peer::dial(shared, &address).await {
            Ok(peer) => adopt_from(shared, peer).await?,
            Err(_) => false,
        };
        if shared.outcomes.through() != before {
            tracing::info!("took over the outcomes of member {}", address.0);
            break;
        }
    }
    Ok(all_answered)
}

async fn adopt_from(shared: &Shared, mut peer: Peer) -> io::Result<bool> {
    let mut adoption = shared.outcomes.adoption();
    let mut part = peer.ask(Request::Outcomes { after: adoption.after() }).await;
    loop {
        match part {
            Ok(Part::Page(page)) => {
                (adoption, ()) = blocking_with(adoption, |adoption| adoption.add_page(page, now())).await?;
            }
            Ok(Part::Summary(summary)) => {
                adoption.finish(summary);
                return Ok(true);
            }
            Err(_) => return Ok(false),
        }
        part = peer.receive().await;
    }
}

/// No peer has the entries of `hole`. If none has their outcomes either, they are lost for good.
async fn give_up(shared: &Arc<Shared>, hole: Span) -> io::Result<bool> {
    let (adoption, last) = (shared.outcomes.adoption(), Slot(hole.through.index));
    let chosen = shared.facts.borrow().chosen.clone();
    let is_lost =
        chosen.slot >= last && adopt(shared).await? && shared.outcomes.through() == adoption.after();
    if is_lost {
        let epoch = chosen.epoch_at(last);
        tracing::warn!(
            "no member has the outcomes up to slot {last}; IDs up to epoch {epoch} may be forgotten"
        );
        adoption.give_up(hole.through, epoch);
    }
    Ok(is_lost)
}
