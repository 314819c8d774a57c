//! Decides which records carry table maps. For a small transaction they would be as long as its rows.
//!
//! The log is divided into *stretches* of [`POSITIONS`] positions. A reader that starts anywhere finds the
//! map of every table that a record changes in two places nearby:
//!
//! - Behind: in that record, or in an earlier one of its stretch.
//! - Ahead, in case the log is trimmed in the middle of the stretch: in the first record of the next one,
//!   or sooner in a schema change, which may be the drop of that table.
//!
//! Under a steady load these are the same maps, so each is written once a stretch. Where records are large, they are also
//! written after every [`BYTES`], since the log may be trimmed within its last stretch.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use synod_types::Position;

use super::{Envelope, ROWS, SCHEMA};
use crate::data::varint;
use crate::{Catalog, Table, TableId};

/// Maps then add one or two bytes to a payment, and a reader has little to search.
const POSITIONS: u64 = 128;

/// A quarter of the smallest segment of the log, and about a stretch of payments.
const BYTES: usize = 16 << 10;

/// A record that is this many times as long as a map always carries it. That costs little, and keeps
/// stretches that depend on their maps much smaller than the least that the log retains.
const ALWAYS_CARRIED_RATIO: usize = 32;

/// The most that a new primary writes to make up for what its predecessor may have owed.
const MAX_INHERITED_BYTES: usize = 256 << 10;

/// The tables that the current stretch has described.
pub(crate) struct Stretch {
    tables: BTreeMap<TableId, Described>,
    is_new_term: bool,
    /// The size of the records since `tables` last started over.
    bytes: usize,
}

struct Described {
    map: Bytes,
    /// Whether a record has gone without the map since it was last written.
    is_owed: bool,
}

impl Stretch {
    /// For a new primary. It cannot tell which maps are owed, so it takes them all to be.
    pub fn new(catalog: &Catalog) -> Self {
        let mut bytes = 0;
        let inherited = catalog.all_tables().take_while(|table| {
            bytes += table.table_map().len();
            bytes <= MAX_INHERITED_BYTES
        });
        let owed =
            inherited.map(|table| (table.id(), Described { map: table.table_map().clone(), is_owed: true }));
        Self { tables: owed.collect(), is_new_term: true, bytes: 0 }
    }

    pub(super) fn starts_at(position: Position) -> bool {
        position.0.is_multiple_of(POSITIONS)
    }

    /// The positions that hold the maps for the record at `position`.
    pub(super) fn around(position: Position) -> RangeInclusive<Position> {
        let start = position.0 - position.0 % POSITIONS;
        Position(start.max(1))..=Position(start.saturating_add(POSITIONS))
    }

    /// Adds the maps that are due to the record for `position`, which changes `tables`. It must be called
    /// for every position in turn.
    pub fn add_maps<'a>(
        &mut self,
        position: Position,
        record: &'a [u8],
        tables: &[&Arc<Table>],
    ) -> Cow<'a, [u8]> {
        let envelope = Envelope::open(record).expect("this store wrote the record");
        let mut maps = Vec::new();
        let starts_over = Self::starts_at(position) || self.bytes + record.len() > BYTES;
        if starts_over {
            self.tables.retain(|_, table| table.is_owed);
            self.bytes = 0;
        }
        self.bytes += record.len();
        if std::mem::take(&mut self.is_new_term) || starts_over || envelope.kind == SCHEMA {
            for table in self.tables.values_mut().filter(|table| table.is_owed) {
                varint::put_bytes(&mut maps, &table.map);
                table.is_owed = false;
            }
        }
        for table in tables {
            let map = table.table_map();
            let is_small = envelope.kind == ROWS && record.len() < ALWAYS_CARRIED_RATIO * map.len();
            match self.tables.get_mut(&table.id()) {
                Some(known) if is_small => known.is_owed = true,
                _ => {
                    varint::put_bytes(&mut maps, map);
                    self.tables.insert(table.id(), Described { map: map.clone(), is_owed: false });
                }
            }
        }
        if maps.is_empty() { record.into() } else { Envelope { table_maps: &maps, ..envelope }.seal().into() }
    }
}
