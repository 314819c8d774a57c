//! Puts together the records that are sent in [`Part`]s.
//!
//! Each part is copied into its record as it arrives, so that the commit has little left to do. It is also
//! written to the engine, under a key that no row has, until its record is committed or given up. So a
//! restart or a checkpoint between two parts needs no more of the log than it does anywhere else.

use std::collections::HashMap;
use std::ops::ControlFlow;

use bytes::Bytes;
use synod_types::{Batch, Position};

use crate::engine::{Put, ReadView, ScanLength};
use crate::record::{ChangeRecord, Part, assembled_changes, malformed};
use crate::{Direction, Fault, Key, KeyRange, Result};

const KEY_PREFIX: &[u8] = b"\0part";

/// The records of the current epoch that have begun and not ended, by first position. A clone shares their bytes.
#[derive(Clone, Default)]
pub(super) struct Assembly(HashMap<Position, Unfinished>);

#[derive(Clone)]
struct Unfinished {
    record: Bytes,
    length: usize,
    parts: Vec<Position>,
}

/// A part for the engine to keep, or to forget.
#[derive(Clone)]
pub(super) struct StoredPart {
    position: Position,
    payload: Option<Bytes>,
}

impl StoredPart {
    pub fn as_put(&self) -> Put<'_> {
        let key = Key::from_bytes(&[KEY_PREFIX, &self.position.0.to_be_bytes()].concat());
        Put { key, position: self.position, row: self.payload.as_deref() }
    }
}

impl Assembly {
    /// Takes up where the engine's rows end.
    pub fn recover(engine: &dyn ReadView) -> Result<Self> {
        let (mut assembly, mut is_intact) = (Self::default(), true);
        let start = Key::from_bytes(KEY_PREFIX);
        let keys = KeyRange { end: start.clone().beyond(), start };
        engine.scan(&keys, Direction::Forward, ScanLength::Long, &mut |key, payload| {
            is_intact &= match (key.last_chunk(), ChangeRecord::decode(payload)) {
                (Some(&position), Ok(ChangeRecord::Part(part))) => {
                    assembly.extend(Position(u64::from_be_bytes(position)), part).is_some()
                }
                _ => false,
            };
            ControlFlow::Continue(())
        })?;
        if is_intact {
            Ok(assembly)
        } else {
            Err(Fault::Corrupt("a stored part cannot be read".into()).into())
        }
    }

    /// Takes the `part` that is in `payload`, and adds to `stored` what the engine has to do about it. For a
    /// commit it returns the whole record, which is well formed.
    pub fn accept(
        &mut self,
        position: Position,
        part: Part<'_>,
        payload: Bytes,
        stored: &mut Vec<StoredPart>,
    ) -> Result<Option<Bytes>, Fault> {
        let (Part::Commit { first } | Part::Abandon { first }) = part else {
            stored.push(StoredPart { position, payload: Some(payload) });
            return self.extend(position, part).map(|()| None).ok_or_else(malformed);
        };
        let Unfinished { record, length, parts } = self.0.remove(&first).ok_or_else(malformed)?;
        stored.extend(forget(parts));
        match part {
            Part::Abandon { .. } => Ok(None),
            _ if record.len() == length && assembled_changes(&record)?.is_whole() => Ok(Some(record)),
            _ => Err(malformed()),
        }
    }

    /// The records that `batch` would commit, by the commit's position. It leaves out those that are malformed.
    pub fn preview(mut self, batch: &Batch) -> Vec<(Position, Bytes)> {
        let parts = Vec::from_iter(batch.txns().filter_map(|txn| match ChangeRecord::decode(txn.payload) {
            Ok(ChangeRecord::Part(part)) => Some((txn.position, part)),
            _ => None,
        }));
        if !parts.iter().any(|(_, part)| matches!(part, Part::Commit { .. })) {
            return Vec::new();
        }
        let accept = |(at, part)| Some((at, self.accept(at, part, Bytes::new(), &mut Vec::new()).ok()??));
        parts.into_iter().filter_map(accept).collect()
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// Gives up the record that began at `first`, if there is one.
    pub fn abandon(&mut self, first: Position, stored: &mut Vec<StoredPart>) {
        stored.extend(self.0.remove(&first).into_iter().flat_map(|unfinished| forget(unfinished.parts)));
    }

    /// Gives up every record, because their epoch is over.
    pub fn abandon_all(&mut self, stored: &mut Vec<StoredPart>) {
        stored.extend(self.0.drain().flat_map(|(_, unfinished)| forget(unfinished.parts)));
    }

    fn extend(&mut self, position: Position, part: Part<'_>) -> Option<()> {
        match part {
            Part::Begin { length } => {
                let record = Vec::with_capacity(length).into();
                self.0.insert(position, Unfinished { record, length, parts: vec![position] });
            }
            Part::Bytes { first, bytes } => {
                let unfinished = self.0.get_mut(&first)?;
                // Unless a clone shares the record, these conversions copy nothing.
                let mut record = Vec::from(std::mem::take(&mut unfinished.record));
                record.extend_from_slice(bytes);
                unfinished.record = record.into();
                unfinished.parts.push(position);
            }
            Part::Commit { .. } | Part::Abandon { .. } => return None,
        }
        Some(())
    }
}

fn forget(parts: Vec<Position>) -> impl Iterator<Item = StoredPart> {
    parts.into_iter().map(|position| StoredPart { position, payload: None })
}
