//! Keeps the outcomes complete and saved.
//!
//! They are recorded as entries are chosen. A restart, a skip or a damaged page leaves a gap, which is closed
//! from the cheapest source that has it: first this node's log, then a peer's outcomes, and last a peer's
//! log. A gap that cannot be closed yet holds up nothing beyond it.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use synod_segments::{Point, Seek, Span};
use synod_storage::{Completeness, Import, Read, Spans};
use synod_types::{Base, Entry, Epoch, MemberId, Position, Slot};

use crate::host::blocking_with;
use crate::peer::PeerConnection;
use crate::reader::{Fetched, Reader};
use crate::{Host, Request, Response, Shared, TICK};

/// How often the outcomes are saved. After a restart, up to this much history is read again to rebuild
/// them.
const SAVE_EVERY: Duration = Duration::from_secs(2);

/// How often they are saved when nothing is being chosen, which only serves to let pages expire.
const IDLE_SAVE_EVERY: Duration = Duration::from_secs(60);

/// The most gaps that a peer is asked about at once, which keeps the request small.
const MAX_GAPS: usize = 256;

pub async fn run(shared: &Arc<Shared<impl Host>>) -> io::Result<Infallible> {
    let (mut reader, mut saved_at, mut losses) = (None, shared.host.now(), 0);
    let mut consensus = shared.consensus.subscribe();
    loop {
        let outcomes = &shared.outcomes;
        if outcomes.through().index >= shared.files.chosen().0 {
            reader = None;
            *shared.unobtainable_outcomes.lock() = Spans::default();
            shared.rest(&mut consensus).await;
        } else {
            let has_advanced =
                advance(shared, reader.get_or_insert_with(|| Reader::new(shared.clone()))).await?;
            shared.publish();
            if !has_advanced {
                shared.host.sleep(5 * TICK).await;
            }
        }
        if outcomes.losses() > losses {
            losses += 1;
            shared.host.count_damage();
            tracing::warn!("a file of outcomes is damaged or missing; they will be mended or gathered again");
        }
        let idle_every = IDLE_SAVE_EVERY.min(shared.settings.outcome_retention);
        if shared.host.now() - saved_at
            >= if outcomes.saved() == outcomes.covered() { idle_every } else { SAVE_EVERY }
        {
            save_now(shared).await?;
            saved_at = shared.host.now();
        }
    }
}

/// Saves the outcomes to disk, and expires old ones. It blocks, so call it off the async threads.
pub fn save(shared: &Shared<impl Host>) -> io::Result<()> {
    shared.outcomes.save(shared.host.now(), shared.settings.outcome_retention)
}

/// Saves the outcomes on another thread, and tells consensus, since this node's vote may be waiting for them.
async fn save_now(shared: &Arc<Shared<impl Host>>) -> io::Result<()> {
    let moved = shared.clone();
    shared.host.blocking(move || save(&moved)).await?;
    shared.publish();
    Ok(())
}

/// Whether the outcomes can be counted on, as they must before this node votes or counts as a copy.
///
/// Those of `holes` cannot be worked out from these files, so they must be saved already, unless no other disk
/// could do better. And the entries from before this process started must have been recorded, since reading
/// them may yet find a hole.
pub fn are_safe(shared: &Shared<impl Host>, holes: &Spans) -> bool {
    let settled = shared.outcomes.saved().with(&shared.unobtainable_outcomes.lock());
    holes.without(&settled).is_empty() && first_unread(shared, holes) > shared.opened_at
}

/// The first slot that has not been recorded, and is not in one of `holes`.
fn first_unread(shared: &Shared<impl Host>, holes: &Spans) -> Slot {
    Slot(shared.outcomes.covered().with(holes).unbroken_through().index).next()
}

/// The gaps that these files cannot close.
fn missing(shared: &Shared<impl Host>) -> Spans {
    Spans::from(shared.files.holes()).without(&shared.outcomes.covered()).iter().take(MAX_GAPS).collect()
}

/// Closes some of a gap, or learns more about one. Returns whether it could.
async fn advance<H: Host>(shared: &Arc<Shared<H>>, reader: &mut Reader<H>) -> io::Result<bool> {
    let holes = Spans::from(shared.files.holes());
    let unread = first_unread(shared, &holes);
    if unread <= shared.files.chosen() {
        match reader.read_local(Seek::Index(unread.0)).await? {
            Read::Entries(entries) => return Ok(record(shared, &entries)),
            Read::Hole if Spans::from(shared.files.holes()) != holes => return Ok(true),
            Read::Hole | Read::End => {}
        }
    }
    let gaps = missing(shared);
    let Some(gap) = gaps.iter().next() else { return Ok(false) };
    // Epoch records and member changes have no outcomes, so nobody need be asked for them.
    if gap.after.key == gap.through.key {
        return give_up(shared, &Spans::from_iter([gap])).await;
    }
    let Some(asked) = import_from_peers(shared, &gaps, &[]).await? else { return Ok(true) };
    // Each of these has just cost seconds of waiting, and would again at each further step.
    let silent = Vec::from_iter(shared.silent.lock().iter().copied());
    let is_nowhere = match reader.fetch(Seek::Index(gap.after.index + 1), &silent).await {
        Fetched::Entries(entries) => return Ok(record(shared, &entries)),
        Fetched::Nowhere => true,
        Fetched::Unlikely => false,
        Fetched::Unknown => return Ok(false),
    };
    if !lost_part(shared, &gaps, &asked, is_nowhere).is_empty() {
        // A peer trims no entry before it has its outcomes. So what it does not hold now, and has no outcomes
        // for afterwards, it never had.
        let Some(held) = held_by(shared, &asked.members).await else { return Ok(false) };
        let Some(asked) = import_from_peers(shared, &gaps, &silent).await? else { return Ok(true) };
        return give_up(shared, &lost_part(shared, &gaps.without(&held), &asked, is_nowhere)).await;
    }
    if !is_nowhere {
        *shared.unobtainable_outcomes.lock() = if asked.is_majority { gaps } else { Spans::default() };
    }
    Ok(false)
}

/// Returns whether there were any entries.
fn record(shared: &Shared<impl Host>, entries: &[Entry]) -> bool {
    entries.iter().for_each(|entry| shared.outcomes.record(entry));
    !entries.is_empty()
}

/// Which members have said that they have none of the missing outcomes. This node counts as one of them.
struct Asked {
    members: Vec<MemberId>,
    is_majority: bool,
    is_every_voter: bool,
    is_everyone: bool,
}

/// Imports the outcomes of `gaps` from the first peer that has any. If none has, returns which members said so.
/// The `silent` ones are not asked.
async fn import_from_peers(
    shared: &Arc<Shared<impl Host>>,
    gaps: &Spans,
    silent: &[MemberId],
) -> io::Result<Option<Asked>> {
    let (knows_all, peers, mut answered) = (shared.knows_every_peer(), shared.peers(), Vec::new());
    for address in peers.iter().filter(|(member, _)| !silent.contains(member)) {
        let Some(peer) = PeerConnection::dial(shared, address).await else { continue };
        match import_from(shared, peer, gaps).await? {
            Some(offered) if offered.is_empty() => answered.push(address.0),
            Some(_) => {
                tracing::info!("took over the outcomes of member {}", address.0);
                save_now(shared).await?;
                return Ok(None);
            }
            None => {}
        }
    }
    Ok(Some(Asked {
        is_majority: knows_all && shared.is_majority_with(&answered),
        is_every_voter: knows_all && shared.voters_besides(&answered) == 0,
        is_everyone: knows_all && answered.len() == peers.len(),
        members: answered,
    }))
}

/// Returns the part of `gaps` that the peer had, unless the transfer failed.
async fn import_from<H: Host>(
    shared: &Shared<H>,
    mut peer: PeerConnection<H>,
    gaps: &Spans,
) -> io::Result<Option<Spans>> {
    let (repair, request) = (shared.outcomes.begin_repair(), || Request::Outcomes { wanted: gaps.clone() });
    let Some(Response::Header(header)) = peer.ask(request()).await else { return Ok(None) };
    // Under load a peer is often a moment ahead of this node's files.
    let deadline = shared.host.now() + 5 * TICK;
    while !repair.can_import(header) && shared.host.now() < deadline {
        shared.host.sleep(TICK / 10).await;
    }
    let Some(mut import) = repair.import(header) else { return Ok(None) };
    loop {
        match peer.ask(request()).await {
            Some(Response::Page(page)) => {
                let now = shared.host.now();
                let add = move |import: &mut Import| import.add_page(page, now);
                (import, ()) = blocking_with(&shared.host, import, add).await?;
            }
            Some(Response::Completeness(completeness)) => {
                let covered = completeness.covered.within(gaps);
                import.finish(Completeness { covered: covered.clone(), ..completeness });
                return Ok(Some(covered));
            }
            _ => return Ok(None),
        }
    }
}

/// The entries that are in the files of any of `members`, unless one of them does not say.
async fn held_by(shared: &Arc<Shared<impl Host>>, members: &[MemberId]) -> Option<Spans> {
    let mut held = Spans::default();
    for address in shared.peers().iter().filter(|(member, _)| members.contains(member)) {
        let mut peer = PeerConnection::dial(shared, address).await?;
        let Response::Inventory(spans) = peer.ask(Request::Inventory).await? else { return None };
        held = held.with(&spans.into());
    }
    Some(held)
}

/// The part of `gaps` whose outcomes there is no use in waiting for. `is_nowhere` says whether every peer lacks
/// their first entry.
///
/// That is all of them if every member has said that it has nothing. If only the voters have, it is the part from
/// before a forced recovery, which was lost with the majority. Waiting for the lost members would leave every
/// later ID unsettled.
fn lost_part(shared: &Shared<impl Host>, gaps: &Spans, asked: &Asked, is_nowhere: bool) -> Spans {
    if is_nowhere && asked.is_everyone {
        return gaps.clone();
    }
    let chosen = &shared.consensus.borrow().chosen;
    let before_force = |gap: Span| {
        let forced = chosen.first_forced_after(Slot(gap.after.index + 1)).filter(|_| asked.is_every_voter)?;
        let end = Point { index: forced.slot.previous().0, key: forced.after.0 };
        Some(Span { through: gap.through.min(end), ..gap })
    };
    gaps.iter().filter_map(before_force).collect()
}

/// Closes `gaps` for good, without their outcomes. Returns whether it could close any.
async fn give_up(shared: &Arc<Shared<impl Host>>, gaps: &Spans) -> io::Result<bool> {
    let chosen = shared.consensus.borrow().chosen.clone();
    let known = chosen.slot.min(shared.files.chosen());
    let gaps: Vec<_> = gaps.iter().filter(|gap| gap.through.index <= known.0).collect();
    for &gap in &gaps {
        let (first, last) = (gap.after.index + 1, gap.through.index);
        let epoch =
            (gap.through.key > gap.after.key).then(|| latest_epoch_of(&chosen, Position(gap.through.key)));
        if let Some(epoch) = epoch {
            tracing::warn!(
                "no member has the outcomes of slots {first} to {last}; IDs up to epoch {epoch} may be forgotten"
            );
        }
        shared.outcomes.begin_repair().give_up(gap, epoch);
    }
    save_now(shared).await?;
    Ok(!gaps.is_empty())
}

/// The epoch of the transaction at `position`. If the table has dropped it, this is the highest that it can be.
fn latest_epoch_of(chosen: &Base, position: Position) -> Epoch {
    let start = chosen.epochs.iter().rfind(|start| start.after < position);
    start.map_or_else(|| Epoch(chosen.epochs[0].epoch.0 - 1), |start| start.epoch)
}
