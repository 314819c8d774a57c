//! Keeps the records that InnoDB has not flushed yet, and saves the chosen ones if it never will.
//!
//! One commit that is not chosen keeps a whole write of redo behind the [fence](wsrep::Fence), with all the chosen commits
//! in it. This member may be the last that holds those.

use std::collections::VecDeque;

use parking_lot::Mutex;
use synod_mariadb_server::Unflushed;
use synod_types::{Batch, Position};

use crate::commit::order::Order;

/// InnoDB flushes each second, so this matters only if nobody hears of that any more.
const MAX_BYTES: usize = 512 << 20;

struct Kept {
    batches: VecDeque<(Batch, bool)>,
    bytes: usize,
}

static KEPT: Mutex<Kept> = Mutex::new(Kept { batches: VecDeque::new(), bytes: 0 });
/// Held while the file is replaced or removed.
static FILE: Mutex<()> = Mutex::new(());

/// InnoDB is given `batch`. It takes the place of any records at its positions, which a deposed term may have left.
pub fn keep(batch: &Batch, is_void: bool) {
    let (kept, start) = (&mut *KEPT.lock(), batch.after().position);
    let mut before = None;
    while let Some((last, is_void)) = kept.batches.pop_back_if(|(it, _)| it.through().position > start) {
        kept.bytes -= last.body().len();
        before = last.split(start).0.map(|it| (it, is_void));
    }
    for entry in before.into_iter().chain([(batch.clone(), is_void)]) {
        kept.bytes += entry.0.body().len();
        kept.batches.push_back(entry);
    }
    while kept.bytes > MAX_BYTES
        && let Some((oldest, _)) = kept.batches.pop_front()
    {
        kept.bytes -= oldest.body().len();
    }
}

/// InnoDB is durable up to `flushed`.
pub fn forget_through(flushed: Position) {
    let mut kept = KEPT.lock();
    let count = kept.batches.partition_point(|(batch, _)| batch.through().position <= flushed);
    // They are freed only once commits can go on.
    let durable = Vec::from_iter(kept.batches.drain(..count));
    kept.bytes -= durable.iter().map(|(batch, _)| batch.body().len()).sum::<usize>();
    drop(kept);
    if let Some(_file) = FILE.try_lock() {
        // A file that stays does no harm.
        let _ = Unflushed::remove_through(".".as_ref(), flushed);
    }
}

/// Puts the chosen records beside the rows, if the fence holds them back.
pub fn save(order: &Order) {
    let _file = FILE.lock();
    if order.is_chosen(order.exposed()) {
        return;
    }
    let (position, batches) = (order.position(), KEPT.lock().batches.clone());
    let chosen = batches.into_iter().filter_map(|(batch, is_void)| Some((batch.split(position).0?, is_void)));
    // The server's working directory is its data directory, even after the runtime has set that aside.
    if let Err(error) = Unflushed(chosen.collect()).write(".".as_ref()) {
        tracing::warn!(
            "the last commits up to position {position} are only in the log, and cannot be saved: {error}"
        );
    }
}
