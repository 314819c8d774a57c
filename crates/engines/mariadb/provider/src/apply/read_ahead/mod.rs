//! Brings the pages that an applier is about to change into InnoDB's memory, many at a time.
//!
//! An applier reads one missing page after another. But its write set names every key beforehand, so other sessions look those
//! keys up a few hundred rows ahead of it. They take no row lock and no snapshot, and their results are thrown away. A lookup
//! that fails or goes astray therefore costs only time. `journal/reading-ahead.md` says what this gains.

mod cascades;
mod readers;
pub mod targets;

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use synod_mariadb_record::{ChangedRow, ChangedRows};
use synod_telemetry::Metrics;
use wsrep::Server;

use self::cascades::Cascades;
use self::readers::{Job, Readers, Ticket};
use self::targets::Target;
use crate::apply::table_keys::KeyCatalog;
use crate::catalog::Catalog;

/// A reader fetches the pages of one statement one after another, and each statement costs as much as several keys.
const KEYS_PER_LOOKUP: usize = 8;

/// The readers are given up to this many keys at once, and are one to two such steps ahead of each applier.
const MAX_STEP_KEYS: u64 = 256;
/// With little memory the steps are smaller, or the pages would be evicted before they are used.
const MEMORY_PER_KEY: u64 = 1 << 20;
/// A step also ends after this many rows, so that an index which turns cold is soon noticed.
const MAX_STEP_ROWS: usize = 1024;

thread_local! {
    /// That of the write set which this thread is applying.
    static TICKET: RefCell<Option<Ticket>> = const { RefCell::new(None) };
}

pub struct ReadAhead {
    readers: Arc<Readers>,
    step_keys: usize,
}

impl ReadAhead {
    pub fn new(server: Server, memory: u64, metrics: &Metrics) -> Self {
        let step_keys = (memory / MEMORY_PER_KEY).clamp(MAX_STEP_KEYS / 8, MAX_STEP_KEYS) as usize;
        Self { readers: Arc::new(Readers::new(server, metrics)), step_keys }
    }

    /// Runs `apply`, which applies `events`. While nothing comes from the disk, this only looks for cascades.
    pub fn during<T>(&self, catalog: Catalog, events: &[u8], apply: impl FnOnce() -> T) -> T {
        let (mut read, mut applied, mut walk) = (wsrep::bytes_read_from_disk(), 0_usize, None::<Walk>);
        let applying = self.scout(catalog, events);
        let mut look_at_disk = || {
            if std::mem::replace(&mut read, wsrep::bytes_read_from_disk()) < read {
                self.readers.note_miss();
            }
        };
        let mut advance = || {
            if walk.is_none() && applied % MAX_STEP_ROWS == 0 {
                if applied > 0 {
                    look_at_disk();
                }
                walk = self.readers.are_needed().then(|| Walk::begin(self, catalog, events)).flatten();
            }
            if let Some(walk) = &mut walk {
                walk.keep_ahead_of(applied);
            }
            applying.iter().for_each(|it| it.store(applied.saturating_sub(1), Relaxed));
            applied += 1;
        };
        // The job may wait for an earlier one before its first change.
        advance();
        let result = wsrep::counting_changes(&mut advance, apply);
        end();
        look_at_disk();
        result
    }

    /// Starts to read ahead for any cascades, and returns where to tell of the applier's progress. This cannot wait for a read from
    /// the disk, since a single row may take all the time.
    fn scout(&self, catalog: Catalog, events: &[u8]) -> Option<Arc<AtomicUsize>> {
        let (catalog, applying) =
            (KeyCatalog::current(catalog).filter(|it| it.has_cascades)?, Arc::default());
        let cascades = Cascades::of(catalog, events, &applying)?;
        self.readers.add(Job::Scouting(cascades), &ticket());
        Some(applying)
    }

    /// Ends the readers' sessions. No applier may be at work.
    pub fn join(&self) {
        self.readers.join();
    }
}

fn ticket() -> Ticket {
    TICKET.with_borrow_mut(|it| it.get_or_insert_default().clone())
}

/// Ends the reading for this thread's write set. It must come before the commit, so that a schema change which follows finds no
/// reader in its way.
pub fn end() {
    if let Some(ticket) = TICKET.take() {
        ticket.cancel();
    }
}

/// Goes through a write set ahead of its applier.
struct Walk<'a> {
    read_ahead: &'a ReadAhead,
    catalog: Arc<KeyCatalog>,
    ticket: Ticket,
    rows: ChangedRows<'a>,
    /// How many of them it has passed.
    passed: usize,
    /// The next step is taken when the applier gets to this row.
    next_step_at: usize,
    tables: Vec<([String; 2], Vec<Batch>)>,
}

/// The keys of one index that no reader has been given yet.
struct Batch {
    target: Arc<Target>,
    conditions: Vec<String>,
}

impl<'a> Walk<'a> {
    fn begin(read_ahead: &'a ReadAhead, catalog: Catalog, events: &'a [u8]) -> Option<Self> {
        let (catalog, ticket, rows) = (KeyCatalog::current(catalog)?, ticket(), ChangedRows::of(events));
        Some(Self { read_ahead, catalog, ticket, rows, passed: 0, next_step_at: 0, tables: Vec::new() })
    }

    fn keep_ahead_of(&mut self, applied: usize) {
        while applied >= self.next_step_at {
            self.next_step_at = self.passed;
            let (mut keys, last) = (0, self.passed + MAX_STEP_ROWS);
            while keys < self.read_ahead.step_keys && self.passed < last {
                let Ok(Some(row)) = self.rows.next_row() else {
                    self.next_step_at = usize::MAX;
                    break;
                };
                if self.passed > applied {
                    keys += self.add(&row);
                }
                self.passed += 1;
            }
            // For a few rows, the applier is as quick as a reader that must first be woken.
            if self.passed > KEYS_PER_LOOKUP {
                for batch in self.tables.iter_mut().flat_map(|(_, batches)| batches) {
                    batch.send(&self.read_ahead.readers, &self.ticket);
                }
            }
        }
    }

    /// Returns how many of the row's keys will be looked up.
    fn add(&mut self, row: &ChangedRow) -> usize {
        let names = row.table();
        let place = self.tables.iter().position(|(known, _)| *known == names).unwrap_or_else(|| {
            let targets = self.catalog.targets_of(names);
            let batches = targets.iter().map(|it| Batch { target: it.clone(), conditions: Vec::new() });
            self.tables.push((names.map(String::from), batches.collect()));
            self.tables.len() - 1
        });
        let (mut images, mut keys) = (None, 0);
        for batch in self.tables[place].1.iter_mut().filter(|it| it.target.wants_row()) {
            for condition in batch.target.conditions(row, images.get_or_insert_with(|| row.values())) {
                batch.conditions.push(condition);
                keys += 1;
            }
            if batch.conditions.len() >= KEYS_PER_LOOKUP {
                batch.send(&self.read_ahead.readers, &self.ticket);
            }
        }
        keys
    }
}

impl Batch {
    fn send(&mut self, readers: &Arc<Readers>, ticket: &Ticket) {
        if !self.conditions.is_empty() {
            let conditions = std::mem::take(&mut self.conditions);
            readers.add(Job::Lookup { target: self.target.clone(), conditions }, ticket);
        }
    }
}
