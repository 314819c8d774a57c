//! Reads change records without a store, from any position of the log.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;

use serde_json::{Value as Json, json};
use synod_types::{Epoch, Position, Txn, codec};

use super::{ChangeRecord, Changes, Envelope, Part, Stretch, assembled_changes, json, malformed};
use crate::data::{TableMap, varint};
use crate::{Result, TableId};

/// Turns consecutive transactions into JSON, remembering what each says that later ones need.
#[derive(Default)]
pub struct Decoder {
    tables: HashMap<TableId, TableMap>,
    epoch: Epoch,
    /// The records that are being sent in parts, by first position.
    parts: HashMap<Position, SeenParts>,
}

/// What has been seen of one record. A reader that goes back for its parts may be cut off, so any may be
/// missing.
#[derive(Default)]
struct SeenParts {
    length: Option<usize>,
    bytes: BTreeMap<Position, Vec<u8>>,
}

impl SeenParts {
    /// The record, if it is all here.
    fn join(self) -> Option<Vec<u8>> {
        let record = self.bytes.into_values().collect::<Vec<_>>().concat();
        (Some(record.len()) == self.length).then_some(record)
    }
}

/// What came of decoding a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Decoded {
    /// Its `position`, `id` and `time`, and either its row `changes` (each with `op`, `table`, `key`,
    /// `before` and `after`) or its `schema` change. A part of a large transaction has no changes, and
    /// `part_of` is the position of the first part. All the changes come with the commit.
    Json(Json),
    /// It depends on transactions that the decoder has not seen, as happens soon after a start. Pass those
    /// that the log has in this range to [`Decoder::learn`], and decode it again.
    Needs(RangeInclusive<Position>),
}

impl Decoder {
    /// Takes from a transaction what others may need. It may be given any, and again.
    pub fn learn(&mut self, txn: Txn<'_>) -> Result<()> {
        let mut maps = Envelope::open(txn.payload)?.table_maps;
        while !maps.is_empty() {
            let map = varint::take_bytes(&mut maps)
                .and_then(|map| codec::decode_as(codec::Reader::Observer, map).ok());
            let map: TableMap = map.ok_or_else(malformed)?;
            self.tables.insert(map.id, map);
        }
        match ChangeRecord::decode(txn.payload)? {
            ChangeRecord::Part(Part::Begin { length }) => {
                self.parts.entry(txn.position).or_default().length = Some(length);
            }
            ChangeRecord::Part(Part::Bytes { first, bytes }) => {
                self.parts.entry(first).or_default().bytes.insert(txn.position, bytes.into());
            }
            _ => {}
        }
        Ok(())
    }

    /// Describes the next transaction.
    pub fn decode(&mut self, txn: Txn<'_>) -> Result<Decoded> {
        if Stretch::starts_at(txn.position) {
            self.tables.clear();
        }
        if std::mem::replace(&mut self.epoch, txn.id.epoch) != txn.id.epoch {
            self.parts.clear();
        }
        self.learn(txn)?;
        let (id, time) = (txn.id.to_string(), txn.time.to_string());
        let mut line = json!({ "position": txn.position, "id": id, "time": time, "changes": [] });
        match ChangeRecord::decode(txn.payload)? {
            ChangeRecord::Schema(change) => line["schema"] = json::schema_change(&change),
            ChangeRecord::Rows(changes) => match self.changes(changes)? {
                Some(changes) => line["changes"] = changes,
                None => return Ok(Decoded::Needs(Stretch::around(txn.position))),
            },
            ChangeRecord::Part(Part::Commit { first }) => {
                let Some(record) = self.parts.remove(&first).and_then(SeenParts::join) else {
                    return Ok(Decoded::Needs(first..=txn.position));
                };
                line["changes"] = self.changes(assembled_changes(&record)?)?.ok_or_else(malformed)?;
            }
            ChangeRecord::Part(part) => {
                if let Part::Abandon { first } = part {
                    self.parts.remove(&first);
                }
                line["part_of"] = part.first(txn.position).0.into();
            }
        }
        Ok(Decoded::Json(line))
    }

    /// Gives `None` if a table's map is missing.
    fn changes(&self, changes: Changes<'_>) -> Result<Option<Json>> {
        if !changes.is_whole() {
            return Err(malformed().into());
        }
        let mut described = Vec::new();
        for change in changes {
            let Some(table) = self.tables.get(&change.table) else { return Ok(None) };
            described.push(json::row_change(table, &change).ok_or_else(malformed)?);
        }
        Ok(Some(described.into()))
    }
}
