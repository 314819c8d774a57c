//! Finds the children that a statement must open, since an earlier build has left a cascade into an index on a virtual column.
//!
//! A client's statement opens those that a cascade from its tables could reach. An applier must open no others, or it could meet
//! a broken trigger that the primary has not met.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;
use synod_mariadb_record::Draft;
use synod_types::Position;

use crate::catalog::Catalog;
use crate::client_error::ClientError;
use crate::rules::foreign_keys::{self, CASCADES, is_listed_as, stored};

/// The child and the parent of each cascading key that leads to such an index, as InnoDB lists them.
pub struct Ways(Vec<[String; 2]>);

thread_local! {
    /// Those that begin at the rows which this applier updates or deletes. `None` stands for all.
    static TAKEN: RefCell<Option<Ways>> = const { RefCell::new(None) };
}

impl Ways {
    pub fn read(catalog: Catalog) -> Result<Self, ClientError> {
        let keys = foreign_keys::read(catalog, format!("TYPE & {CASCADES}"))?;
        let (mut ways, mut rest): (Vec<_>, Vec<_>) = (keys.into_iter().map(|key| key.tables))
            .partition(|[child, _]| stored(child).is_none_or(|it| it.has_virtual_key()));
        while let Some(at) = rest.iter().position(|[child, _]| ways.iter().any(|[_, parent]| parent == child))
        {
            ways.push(rest.swap_remove(at));
        }
        Ok(Self(ways))
    }

    pub fn lead_from(&self, table: &str) -> bool {
        self.0.iter().any(|[_, parent]| is_listed_as(table, parent))
    }

    fn lead_to(&self, names: [&[u8]; 2]) -> bool {
        self.0.iter().any(|[child, _]| is_listed_as(&wsrep::file_name(names), child))
    }

    /// Those that the rows of `events` can take.
    fn taken_by(&self, events: &[u8]) -> Option<Self> {
        let (mut draft, mut tables) = (Draft::default(), BTreeSet::new());
        draft.append(events);
        draft.for_each_old_row(|table| tables.extend([table.map(String::from)]))?;
        let mut reached =
            Vec::from_iter(tables.iter().map(|it| wsrep::file_name(it.each_ref().map(String::as_bytes))));
        let (mut taken, mut rest) = (Vec::new(), self.0.clone());
        while let Some(table) = reached.pop() {
            for way in rest.extract_if(.., |[_, parent]| is_listed_as(&table, parent)) {
                reached.push(way[0].clone());
                taken.push(way);
            }
        }
        Some(Self(taken))
    }
}

/// Call this before a statement opens children. Gives `None` if the keys cannot be read, and then all are opened.
pub fn prepare(catalog: Catalog) -> Option<Arc<Ways>> {
    type Known = ((Position, bool), Arc<Ways>);
    static KNOWN: Mutex<Option<Known>> = Mutex::new(None);
    let (mut known, version) = (KNOWN.lock(), catalog.version());
    if known.as_ref().is_none_or(|(then, _)| *then != version) {
        *known = Ways::read(catalog).ok().map(|ways| (version, Arc::new(ways)));
        wsrep::set_opened_children(known.clone().map(|(_, ways)| -> Box<wsrep::IsOpened> {
            Box::new(move |child| TAKEN.with_borrow(|taken| taken.as_ref().unwrap_or(&ways).lead_to(child)))
        }));
    }
    known.as_ref().map(|(_, ways)| ways.clone())
}

/// Call this before the thread applies `events`.
pub fn prepare_to_apply(catalog: Catalog, events: &[u8]) {
    TAKEN.set(prepare(catalog).filter(|ways| !ways.0.is_empty()).and_then(|ways| ways.taken_by(events)));
}
