//! Reads ahead the rows of a cascade, which no write set names.
//!
//! One reader becomes the write set's *scout*. It lists each parent's children from the foreign key's index, and has the other
//! readers fetch their pages. It reads what is not committed, so it sees those rows go, and keeps its distance by that.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use synod_mariadb_record::ChangedRows;

use super::readers::{MAX_READERS, Readers, Session, Ticket};
use super::targets::{Cause, Target};
use super::{Batch, KEYS_PER_LOOKUP};
use crate::apply::table_keys::KeyCatalog;

/// A scout rests once the server has read nothing from the disk for this long.
const LINGER: Duration = Duration::from_millis(100);
/// How often a scout that is far enough ahead looks at its applier.
const PAUSE: Duration = Duration::from_millis(1);
/// A step has one page for each so many bytes of InnoDB's memory. With longer steps, pages were evicted before they were used.
const MEMORY_PER_PAGE: usize = 512 << 10;
/// A list is first cut to this many rows, since a longer one costs a new session.
const FEW_ROWS: usize = 32;
/// No transaction has more.
const ALL_ROWS: usize = 500_000;
/// InnoDB refuses a deeper cascade.
const MAX_DEPTH: usize = 15;

/// The children of one row by one foreign key.
struct Family {
    /// The number of the write set's row that the cascade comes from.
    row: usize,
    cause: Cause,
    /// The foreign key's index.
    target: Arc<Target>,
    condition: String,
}

impl Family {
    /// Other rows of the same cascade.
    fn within(&self, target: &Arc<Target>, condition: String) -> Self {
        Self { target: target.clone(), condition, ..*self }
    }
}

/// The cascades of one write set, in their order.
pub struct Cascades {
    catalog: Arc<KeyCatalog>,
    families: Vec<Family>,
    /// The number of the row that the applier is changing.
    applying: Arc<AtomicUsize>,
}

impl Cascades {
    /// Gives `None` if no row of `events` can cascade.
    pub fn of(catalog: Arc<KeyCatalog>, events: &[u8], applying: &Arc<AtomicUsize>) -> Option<Self> {
        let (mut rows, mut families) = (ChangedRows::of(events), Vec::new());
        let (mut table, mut targets) = (<[String; 2]>::default(), Default::default());
        for number in 0.. {
            let Ok(Some(row)) = rows.next_row() else { break };
            if table != row.table() {
                (table, targets) = (row.table().map(String::from), catalog.children_of(row.table()));
            }
            let mut images = None;
            for target in targets.iter() {
                let images = images.get_or_insert_with(|| row.values());
                let cause = if images[1].is_some() { Cause::Update } else { Cause::Deletion };
                if target.children().is_changed_by(cause)
                    && let Some(condition) = target.conditions(&row, images).pop()
                {
                    families.push(Family { row: number, cause, target: target.clone(), condition });
                }
            }
        }
        (!families.is_empty()).then_some(Self { catalog, families, applying: applying.clone() })
    }

    /// Goes through all of them. Gives `None` if the ticket is cancelled first.
    pub fn scout(&self, readers: &Arc<Readers>, session: &mut Session, ticket: &Ticket) -> Option<()> {
        let mut scout = Scout {
            cascades: self,
            readers,
            session,
            ticket,
            step: 0,
            unmarked: 0,
            mark: None,
            read: (wsrep::bytes_read_by_server(), None),
        };
        scout.wait_until(|scout| Some(scout.is_cold()))?;
        scout.step = scout.choose_step()?;
        scout.visit_all(&self.families, 0)
    }

    fn has_passed(&self, row: usize) -> bool {
        row < self.applying.load(Relaxed)
    }
}

/// Each of its methods gives `None` once the ticket is cancelled.
struct Scout<'a, 's> {
    cascades: &'a Cascades,
    readers: &'a Arc<Readers>,
    session: &'a mut Session<'s>,
    ticket: &'a Ticket,
    /// It is one to two steps of so many pages ahead.
    step: usize,
    /// The pages that it has asked for since its last mark.
    unmarked: usize,
    /// The last child of its latest step.
    mark: Option<Family>,
    /// How much the server has read from the disk, and when that was last seen to grow.
    read: (u64, Option<Instant>),
}

impl Scout<'_, '_> {
    fn is_cold(&mut self) -> bool {
        let bytes = wsrep::bytes_read_by_server();
        if bytes > self.read.0 {
            self.read = (bytes, Some(Instant::now()));
        }
        self.read.1.is_some_and(|then| then.elapsed() < LINGER)
    }

    /// The options file may have given InnoDB less than the store's memory.
    fn choose_step(&mut self) -> Option<usize> {
        let rows = self.session.query(self.ticket, "SELECT @@innodb_buffer_pool_size LIMIT", 1)?;
        let memory: usize = String::from_utf8(rows.concat().pop()??).ok()?.parse().ok()?;
        Some((memory / MEMORY_PER_PAGE).clamp(1, MAX_READERS * KEYS_PER_LOOKUP))
    }

    fn visit_all(&mut self, families: &[Family], depth: usize) -> Option<()> {
        for step in families.chunks(self.step) {
            let (cascades, distance) = (self.cascades, self.step);
            let is_near = || step[0].row <= cascades.applying.load(Relaxed) + distance;
            self.wait_until(|scout| Some(is_near() && scout.is_cold()))?;
            let step = || step.iter().filter(|family| !cascades.has_passed(family.row));
            // The lists are made one after another, so their own pages are fetched side by side first.
            for family in step().skip(1).filter(|family| family.target.wants_row()) {
                self.fetch(&family.target, [family.condition.clone()].into_iter());
            }
            step().try_for_each(|family| self.visit(family, depth))?;
        }
        Some(())
    }

    fn visit(&mut self, family: &Family, depth: usize) -> Option<()> {
        let Family { cause, target, condition, .. } = family;
        let children = target.children();
        let mut keys = self.list(family, FEW_ROWS)?;
        if keys.len() == FEW_ROWS {
            keys = self.list(family, ALL_ROWS)?;
        }
        let is_deleted = children.is_deleted_by(*cause);
        let catalog = &self.cascades.catalog;
        let next = if is_deleted && depth < MAX_DEPTH {
            catalog.children_of(children.table())
        } else {
            Arc::default()
        };
        let indexes = children.indexes(is_deleted);
        for keys in keys.chunks(self.step.div_ceil(indexes.len())) {
            for index in indexes {
                let wanted = keys.iter().filter(|_| index.wants_row());
                self.fetch(index, wanted.filter_map(|key| children.condition(index, key)));
            }
            let mut families = Vec::new();
            for key in keys {
                for target in next.iter().filter(|it| it.children().is_changed_by(*cause)) {
                    families.extend(children.condition(target, key).map(|it| family.within(target, it)));
                }
            }
            self.visit_all(&families, depth + 1)?;
            self.unmarked += keys.len() * indexes.len();
            if self.unmarked >= self.step
                && let Some(last) = keys.last().and_then(|key| children.condition(children.primary(), key))
            {
                self.mark(family.within(target, format!("{condition} AND {last}")))?;
            }
        }
        Some(())
    }

    /// Ends a step, and waits for the applier to finish the one before it.
    fn mark(&mut self, last_child: Family) -> Option<()> {
        self.unmarked = 0;
        let Some(mark) = self.mark.replace(last_child) else { return Some(()) };
        // A child stays if its parent was changed without `foreign_key_checks`.
        self.wait_until(|scout| Some(scout.cascades.has_passed(mark.row) || scout.list(&mark, 1)?.is_empty()))
    }

    /// The primary keys of the children that are still there, as literals.
    fn list(&mut self, family: &Family, most: usize) -> Option<Vec<Vec<String>>> {
        let statement = family.target.listing(&family.condition, most);
        let rows = self.session.query(self.ticket, &statement, 2 * most)?;
        let literal = |hex: Option<Vec<u8>>| format!("X'{}'", hex.unwrap_or_default().escape_ascii());
        Some(rows.into_iter().map(|row| row.into_iter().map(literal).collect()).collect())
    }

    fn fetch(&self, target: &Arc<Target>, conditions: impl Iterator<Item = String>) {
        for conditions in Vec::from_iter(conditions).chunks(self.step.div_ceil(MAX_READERS)) {
            Batch { target: target.clone(), conditions: conditions.into() }.send(self.readers, self.ticket);
        }
    }

    fn wait_until(&mut self, mut is_so: impl FnMut(&mut Self) -> Option<bool>) -> Option<()> {
        while !self.ticket.is_cancelled() {
            if is_so(self)? {
                return Some(());
            }
            std::thread::sleep(PAUSE);
        }
        None
    }
}
