//! Copies entries from peers' files into the holes that the policy wants filled.
//!
//! It copies one of a peer's files at a time, and chooses again after each. First come the entries that this
//! node needs in order to get its vote, then those that stores still need, oldest first, and last the rest,
//! newest first.

use std::convert::Infallible;
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::Duration;

use synod_paxos::Halt;
use synod_segments::{Seek, Span};
use synod_storage::{Filler, Read};
use synod_types::{Entry, Position, Slot};

use crate::host::blocking_with;
use crate::peer::PeerConnection;
use crate::policy::Policy;
use crate::{Host, Request, Response, Shared, TICK};

/// How long one round of filling lasts. The next asks the peers again what they hold, and checks again who
/// leads.
const ROUND: Duration = Duration::from_secs(5);

/// The longest pause between attempts at a hole that no peer can fill.
const MAX_PAUSE: Duration = Duration::from_secs(10);

/// The most that is written without a sync, and so the most that a commit's fsync can queue behind.
const SYNC_BYTES: usize = 4 << 20;

pub async fn run(shared: &Arc<Shared<impl Host>>) -> io::Result<Infallible> {
    let (mut failed_on, mut pause, mut next_attempt) = (Vec::new(), TICK, shared.host.now());
    let mut consensus = shared.consensus.subscribe();
    loop {
        let holes = wanted_holes(shared, &shared.policy());
        if holes.is_empty() || (holes == failed_on && shared.host.now() < next_attempt) {
            shared.rest(&mut consensus).await;
        } else if round(shared).await? {
            failed_on.clear();
        } else {
            // This node may need the entries to get its vote. In that case the pause stays short, so that a
            // peer that comes back is found soon.
            let can_wait = holes.iter().all(|hole| shared.is_flushed(Position(hole.through.key)));
            let longest = if can_wait { MAX_PAUSE } else { 5 * TICK };
            pause = if holes == failed_on { (2 * pause).min(longest) } else { TICK };
            (failed_on, next_attempt) = (holes, shared.host.now() + pause);
        }
    }
}

fn wanted_holes(shared: &Shared<impl Host>, policy: &Policy) -> Vec<Span> {
    let mut holes = shared.files.holes();
    holes.retain(|&hole| policy.has_room_to_fill() && shared.is_wanted(policy, hole));
    holes
}

/// Fills what it can from the first peer that has anything to offer. Returns whether one had.
async fn round(shared: &Arc<Shared<impl Host>>) -> io::Result<bool> {
    let (holes, mut is_answered) = (wanted_holes(shared, &shared.policy()), false);
    for address in shared.peers() {
        let Some(mut peer) = PeerConnection::dial(shared, &address).await else { continue };
        let Some(Response::Inventory(inventory)) = peer.ask(Request::Inventory).await else { continue };
        let (started, mut filled) = (shared.host.now(), None::<Span>);
        while shared.host.now() - started < ROUND
            && let Some(piece) = next_piece(shared, &inventory)
            && copy(shared, &mut peer, piece).await?
        {
            let Span { after, through } = filled.unwrap_or(piece);
            filled = Some(Span { after: after.min(piece.after), through: through.max(piece.through) });
            shared.publish();
        }
        if let Some(Span { after, through }) = filled {
            let (first, last) = (after.index + 1, through.index);
            tracing::info!("filled in history between slots {first} and {last} from member {}", peer.member);
            return Ok(true);
        }
        is_answered = true;
    }
    if is_answered {
        *shared.unobtainable.lock() = holes;
        shared.publish();
    }
    Ok(false)
}

fn next_piece(shared: &Shared<impl Host>, inventory: &[Span]) -> Option<Span> {
    let policy = shared.policy();
    let holes = wanted_holes(shared, &policy);
    let overlap =
        |a: &Span, b: &Span| Span { after: a.after.max(b.after), through: a.through.min(b.through) };
    let pieces = holes.iter().flat_map(|hole| inventory.iter().map(move |held| overlap(hole, held)));
    let pieces = pieces.filter(|&piece| shared.is_wanted(&policy, piece));
    let first_beyond = |limit: Position| pieces.clone().filter(|piece| piece.through.key > limit.0).min();
    first_beyond(policy.retention.flushed)
        .or_else(|| first_beyond(policy.retention.needed))
        .or_else(|| pieces.clone().max())
}

/// Copies as much of `piece` as the peer gives. Returns whether that was anything.
async fn copy<H: Host>(shared: &Shared<H>, peer: &mut PeerConnection<H>, piece: Span) -> io::Result<bool> {
    // Whoever sees a repair must be able to see its reason.
    shared.report_damage();
    let (first, last) = (Slot(piece.after.index).next(), Slot(piece.through.index));
    let (mut filler, mut next, mut unsynced) = (shared.files.filler(), first, 0);
    while next <= last {
        let (started, chosen) = (shared.host.now(), shared.files.chosen());
        let Read::Entries(entries) = peer.entries(Seek::Index(next.0), last).await else { break };
        let (count, bytes) = (entries.len() as u64, entries.iter().map(Entry::bytes).sum::<usize>());
        unsynced += bytes;
        let sync = unsynced >= SYNC_BYTES;
        let (files, is_first) = (shared.files.clone(), next == first);
        let check_and_write = move |filler: &mut Filler| {
            // The core matches a log that skips ahead by its epochs alone, so the checksums first meet here.
            if is_first && files.is_broken_by(&entries)? {
                return Err(io::Error::other(Halt::Differs { slot: first.previous() }));
            }
            write(filler, &entries, sync)
        };
        let taken;
        (filler, taken) = blocking_with(&shared.host, filler, check_and_write).await?;
        if !taken {
            break;
        }
        shared.host.count_filled(bytes as u64);
        (next, unsynced) = (Slot(next.0 + count), if sync { 0 } else { unsynced });
        // While commits flow, filling pauses half of the time, and leaves the disk and the network to them.
        if shared.files.chosen() != chosen {
            shared.host.sleep(TICK.min(shared.host.now() - started)).await;
        }
    }
    blocking_with(&shared.host, filler, Filler::finish).await?;
    Ok(next > first)
}

/// Returns whether the entries belong to this node's history.
fn write(filler: &mut Filler, entries: &[Entry], sync: bool) -> io::Result<bool> {
    match entries.iter().try_for_each(|entry| filler.push(entry)) {
        Err(error) if error.kind() == ErrorKind::InvalidInput => {
            tracing::warn!(%error, "a peer's history differs from ours");
            Ok(false)
        }
        Ok(()) if sync => filler.sync().map(|()| true),
        pushed => pushed.map(|()| true),
    }
}
