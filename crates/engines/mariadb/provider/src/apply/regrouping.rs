//! Tells each applier what the unfinished jobs before its own will change, so that it can apply all else meanwhile.
//!
//! [`Regrouped`] has the rules. `journal/applying-payments.md` says what each of them gains.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use synod_mariadb_record::{Footprint, Regrouped};
use synod_types::Position;

use crate::apply::table_keys::KeyCatalog;
use crate::catalog::Catalog;
use crate::commit::order::Order;
use crate::park::block_on;

/// A job that has been given out.
struct Known {
    last: Position,
    /// Its applier sets this before it applies anything. `None` stands for any row of any table.
    footprint: OnceLock<Option<Footprint>>,
}

/// The jobs that may be regrouped, and have been given out since anything else was.
#[derive(Default)]
pub struct Window {
    /// The position before the first of them. Nothing moves past that.
    barrier: Position,
    /// That of the last.
    end: Position,
    jobs: VecDeque<Arc<Known>>,
}

/// A job's place in the [`Window`].
pub struct Place {
    barrier: Position,
    earlier: Vec<Arc<Known>>,
    own: Arc<Known>,
}

impl Window {
    /// Adds the job that goes from after `previous` up to `last`. A schema change, a write set with a cascade, or a session's
    /// own commit is never added, and so leaves a gap.
    pub fn add(&mut self, previous: Position, last: Position, committed: Position) -> Place {
        if std::mem::replace(&mut self.end, last) != previous {
            self.barrier = previous;
        }
        self.jobs.retain(|job| job.last > committed.max(self.barrier));
        let own = Arc::new(Known { last, footprint: OnceLock::new() });
        let earlier = self.jobs.iter().cloned().collect();
        self.jobs.push_back(own.clone());
        Place { barrier: self.barrier, earlier, own }
    }
}

impl Place {
    /// Returns the job's events in two parts. The first may be applied at once, and the second when `needed` is committed,
    /// which is the last position that the job conflicts with. `None` means that it must be applied as it was logged.
    pub fn regroup<'a>(
        self,
        order: &Order,
        catalog: Catalog,
        write_sets: impl Iterator<Item = &'a [u8]>,
        needed: Position,
    ) -> Option<[Vec<u8>; 2]> {
        // Every job conflicts with the last schema change, so the catalog is the job's own after this.
        block_on(order.reached(self.barrier.min(needed)));
        let regrouped =
            KeyCatalog::current(catalog).and_then(|it| Regrouped::of(write_sets, |names| it.keys_of(names)));
        let (regrouped, footprint) = regrouped.unzip();
        self.own.footprint.set(footprint).expect("a job is regrouped once");
        let (regrouped, mut unfinished) = (regrouped?, Vec::new());
        for job in self.earlier.iter().filter(|job| job.last.min(needed) > order.position()) {
            match job.footprint.wait() {
                Some(footprint) => unfinished.push(footprint),
                None => block_on(order.reached(job.last.min(needed))),
            }
        }
        Some(regrouped.parts(&unfinished))
    }
}
