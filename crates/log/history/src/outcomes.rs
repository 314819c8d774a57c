//! Keeps the outcomes complete and saved.
//!
//! They are recorded as entries are chosen. A restart, a skip or a damaged page leaves a gap, which is closed
//! from the cheapest source that has it: first this node's log, then a peer's outcomes, and last a peer's
//! log.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use synod_segments::{Point, Seek, Span};
use synod_storage::{GapRepair, Import, Read};
use synod_types::{Base, Epoch, Slot};

use crate::host::blocking_with;
use crate::peer::PeerConnection;
use crate::reader::{Fetched, Reader};
use crate::{Host, Request, Response, Shared, TICK};

/// How often the outcomes are saved. After a restart, up to this much history is read again to rebuild
/// them.
const SAVE_EVERY: Duration = Duration::from_secs(2);

/// How often they are saved when nothing is being chosen, which only serves to let pages expire.
const IDLE_SAVE_EVERY: Duration = Duration::from_secs(60);

pub async fn run(shared: &Arc<Shared<impl Host>>) -> io::Result<Infallible> {
    let (mut reader, mut saved_at, mut losses) = (None, shared.host.now(), 0);
    let mut consensus = shared.consensus.subscribe();
    loop {
        let outcomes = &shared.outcomes;
        if outcomes.through().index >= shared.files.chosen().0 {
            reader = None;
            shared.outcomes_are_unobtainable.store(false, Relaxed);
            shared.rest(&mut consensus).await;
        } else if !advance(shared, reader.get_or_insert_with(|| Reader::new(shared.clone()))).await? {
            shared.host.sleep(5 * TICK).await;
        }
        if outcomes.losses() > losses {
            losses += 1;
            shared.host.count_damage();
            tracing::warn!("a file of outcomes is damaged or missing; they will be gathered again");
        }
        let idle_every = IDLE_SAVE_EVERY.min(shared.settings.outcome_retention);
        if shared.host.now() - saved_at
            >= if outcomes.saved() == outcomes.through() { idle_every } else { SAVE_EVERY }
        {
            let moved = shared.clone();
            shared.host.blocking(move || save(&moved)).await?;
            saved_at = shared.host.now();
        }
    }
}

/// Saves the outcomes to disk, and expires old ones. It blocks, so call it off the async threads.
pub fn save(shared: &Shared<impl Host>) -> io::Result<()> {
    shared.outcomes.save(shared.host.now(), shared.settings.outcome_retention)
}

/// Closes some of the gap. Returns whether it could.
async fn advance<H: Host>(shared: &Arc<Shared<H>>, reader: &mut Reader<H>) -> io::Result<bool> {
    let before = shared.outcomes.through();
    let from = Seek::Index(before.index + 1);
    let entries = match reader.read_local(from).await? {
        Read::Entries(entries) => entries,
        Read::End => Vec::new(),
        Read::Hole => {
            let asked = import_from_peers(shared).await?;
            if shared.outcomes.through() != before {
                return Ok(true);
            }
            match (reader.fetch(from).await, reader.hole_at(from)) {
                (Fetched::Entries(entries), _) => entries,
                (Fetched::Nowhere, Some(hole)) => return give_up(shared, hole).await,
                (Fetched::Unlikely, Some(hole)) if asked.is_every_voter && give_up_to_force(shared, hole) => {
                    return Ok(true);
                }
                (Fetched::Unlikely, _) => {
                    shared.outcomes_are_unobtainable.store(asked.is_majority, Relaxed);
                    Vec::new()
                }
                _ => Vec::new(),
            }
        }
    };
    if !entries.is_empty() {
        shared.outcomes_are_unobtainable.store(false, Relaxed);
    }
    entries.iter().for_each(|entry| shared.outcomes.record(entry));
    Ok(shared.outcomes.through() != before)
}

/// Which members have said that they have no more outcomes than this node. This node counts as one of
/// them.
#[derive(Default)]
struct Asked {
    is_majority: bool,
    is_every_voter: bool,
    is_everyone: bool,
}

/// Imports the outcomes of the first peer that has got further. If none has, returns which members said so.
async fn import_from_peers(shared: &Arc<Shared<impl Host>>) -> io::Result<Asked> {
    let (before, knows_all, peers) = (shared.outcomes.through(), shared.knows_every_peer(), shared.peers());
    let mut answered = Vec::new();
    for address in &peers {
        let Some(peer) = PeerConnection::dial(shared, address).await else { continue };
        answered.extend(import_from(shared, peer).await?.then_some(address.0));
        if shared.outcomes.through() != before {
            tracing::info!("took over the outcomes of member {}", address.0);
            shared.outcomes_are_unobtainable.store(false, Relaxed);
            // They are saved at once, because this node may need them on disk to get its vote.
            let moved = shared.clone();
            shared.host.blocking(move || save(&moved)).await?;
            shared.publish();
            return Ok(Asked::default());
        }
    }
    Ok(Asked {
        is_majority: knows_all && shared.is_majority_with(&answered),
        is_every_voter: knows_all && shared.voters_besides(&answered) == 0,
        is_everyone: knows_all && answered.len() == peers.len(),
    })
}

async fn import_from<H: Host>(shared: &Shared<H>, mut peer: PeerConnection<H>) -> io::Result<bool> {
    let repair = shared.outcomes.begin_repair();
    let request = Request::Outcomes { after: repair.after() };
    let Some(Response::Header(header)) = peer.ask(request).await else { return Ok(false) };
    // Under load a peer is often a moment ahead of this node's files.
    let deadline = shared.host.now() + 5 * TICK;
    while !repair.can_import(header) && shared.host.now() < deadline {
        shared.host.sleep(TICK / 10).await;
    }
    let Some(mut import) = repair.import(header) else { return Ok(false) };
    loop {
        match peer.ask(request).await {
            Some(Response::Page(page)) => {
                let now = shared.host.now();
                let add = move |import: &mut Import| import.add_page(page, now);
                (import, ()) = blocking_with(&shared.host, import, add).await?;
            }
            Some(Response::Completeness(completeness)) => {
                import.finish(completeness);
                return Ok(true);
            }
            _ => return Ok(false),
        }
    }
}

/// Called when no peer has the entries of `hole`. If none has their outcomes either, those are given up for
/// good.
async fn give_up(shared: &Arc<Shared<impl Host>>, hole: Span) -> io::Result<bool> {
    let (repair, last) = (shared.outcomes.begin_repair(), Slot(hole.through.index));
    let chosen = shared.consensus.borrow().chosen.clone();
    let is_lost = chosen.slot >= last
        && import_from_peers(shared).await?.is_everyone
        && shared.outcomes.through() == repair.after();
    if is_lost && !give_up_to_force(shared, hole) {
        forget(repair, &chosen, hole.through);
    }
    Ok(is_lost)
}

/// Called when no voter has the outcomes of `hole`. If a recovery has been forced since, the outcomes from
/// before it were lost with the majority, and are given up. Waiting for the lost members would leave every
/// later ID unsettled, and in the end forgotten too. Returns whether any were given up.
fn give_up_to_force(shared: &Shared<impl Host>, hole: Span) -> bool {
    let (repair, chosen) = (shared.outcomes.begin_repair(), shared.consensus.borrow().chosen.clone());
    let next = Slot(repair.after().index + 1);
    let Some(forced) = chosen.first_forced_after(next).filter(|_| hole.covers(Seek::Index(next.0))) else {
        return false;
    };
    forget(repair, &chosen, hole.through.min(Point { index: forced.slot.previous().0, key: forced.after.0 }));
    true
}

fn forget(repair: GapRepair, chosen: &Base, through: Point) {
    // If the epoch table no longer has that slot's epoch, every epoch that it has dropped counts as
    // forgotten.
    let last = through.index;
    let epoch = chosen.epoch_at(Slot(last)).unwrap_or_else(|| Epoch(chosen.epochs[0].epoch.0 - 1));
    tracing::warn!("no member has the outcomes up to slot {last}; IDs up to epoch {epoch} may be forgotten");
    repair.give_up(through, epoch);
}
