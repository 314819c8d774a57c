//! The part of the log that readers see: the engine's rows, under the chosen layers that have not been
//! written to the engine yet.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use synod_types::{Position, Tip};
use tokio::sync::oneshot;

use super::assembly::{Assembly, StoredPart};
use super::snapshot::{Sources, View};
use super::{Layer, Snapshot};
use crate::engine::ReadView;
use crate::record::{ChangeRecord, Changes, malformed};
use crate::{Catalog, Fault, TableId};

pub(super) struct Prefix {
    pub tip: Tip,
    pub catalog: Arc<Catalog>,
    /// No table has been dropped after this position.
    pub last_drop: Position,
    /// A view of the engine, frozen at the position where `unwritten` begins.
    pub base: Arc<dyn ReadView>,
    pub unwritten: VecDeque<Unwritten>,
    pub assembly: Assembly,
    /// The snapshot at `tip`, once someone has asked for it.
    snapshot: Option<Snapshot>,
    /// The callers that are waiting for a snapshot at a position that has not been applied yet.
    snapshot_requests: BTreeMap<Position, Vec<oneshot::Sender<Snapshot>>>,
}

pub(super) struct Unwritten {
    pub layer: Arc<Layer>,
    /// The catalog after the layer.
    pub catalog: Arc<Catalog>,
    /// The tables that the layer dropped.
    pub dropped: Vec<TableId>,
    pub parts: Vec<StoredPart>,
    /// The snapshot at the layer's end, while anyone holds one.
    pub view: Weak<View>,
}

impl Prefix {
    pub fn new(tip: Tip, catalog: Arc<Catalog>, base: Arc<dyn ReadView>) -> crate::Result<Self> {
        Ok(Self {
            assembly: Assembly::recover(&*base)?,
            tip,
            last_drop: catalog.position(),
            catalog,
            base,
            unwritten: VecDeque::new(),
            snapshot: None,
            snapshot_requests: BTreeMap::new(),
        })
    }

    pub fn sources(&self) -> Sources {
        let layers = self.unwritten.iter().map(|unwritten| unwritten.layer.clone()).collect();
        Sources { engine: self.base.clone(), layers }
    }

    pub fn snapshot(&mut self) -> Snapshot {
        if let Some(snapshot) = &self.snapshot {
            return snapshot.clone();
        }
        let snapshot = Snapshot::new(self.tip.position, self.catalog.clone(), self.sources());
        if let Some(last) = self.unwritten.back_mut() {
            last.view = snapshot.watch();
        }
        self.snapshot.insert(snapshot).clone()
    }

    /// Returns a channel that gets the snapshot at `position`, which must not be behind the tip.
    pub fn request_snapshot(&mut self, position: Position) -> oneshot::Receiver<Snapshot> {
        self.snapshot_requests.retain(|_, waiting| {
            waiting.retain(|sender| !sender.is_closed());
            !waiting.is_empty()
        });
        let (sender, receiver) = oneshot::channel();
        self.snapshot_requests.entry(position).or_default().push(sender);
        self.keep_appointments();
        receiver
    }

    pub fn cancel_appointments(&mut self) {
        self.snapshot_requests.clear();
    }

    /// Adds whatever part of `layer` is new.
    pub fn extend(&mut self, mut layer: Arc<Layer>) -> Result<(), Fault> {
        while layer.through() > self.tip.position {
            if layer.batch().after().position < self.tip.position {
                let new = layer.batch().split(self.tip.position).1.expect("the batch ends after the tip");
                layer = Arc::new(Layer::new(new));
            }
            self.require_tip(layer.batch().after())?;
            // A snapshot can only be taken between layers.
            let piece = match self.snapshot_requests.keys().next() {
                Some(&due) if due < layer.through() => Arc::new(Layer::new(
                    layer.batch().split(due).0.expect("requested snapshots lie after the tip"),
                )),
                _ => layer.clone(),
            };
            self.push(piece)?;
            self.keep_appointments();
        }
        if layer.through() == self.tip.position {
            self.require_tip(layer.batch().through())?;
        }
        Ok(())
    }

    fn require_tip(&self, claimed: Tip) -> Result<(), Fault> {
        let describe =
            |tip: Tip| format!("{} at position {} (checksum {})", tip.id, tip.position, tip.checksum);
        if claimed == self.tip {
            return Ok(());
        }
        Err(Fault::Diverged(format!("it ends with {}, not {}", describe(self.tip), describe(claimed))))
    }

    fn push(&mut self, mut layer: Arc<Layer>) -> Result<(), Fault> {
        let (mut catalog, mut dropped) = (self.catalog.clone(), Vec::new());
        let (mut parts, mut assembled) = (Vec::new(), Vec::new());
        if layer.batch().epoch() != self.tip.id.epoch {
            self.assembly.abandon_all(&mut parts);
        }
        for txn in layer.batch().txns() {
            // A record of a later version is no mismatch: the rows are right, and a newer build can go on with them.
            let unfit = |fault: Fault| match fault {
                _ if fault == malformed() => Fault::Mismatch(txn.position, "the record is malformed".into()),
                other => other,
            };
            let record = ChangeRecord::decode(txn.payload);
            if layer.is_void {
                if let Ok(ChangeRecord::Part(part)) = record {
                    self.assembly.abandon(part.first(txn.position), &mut parts);
                }
                continue;
            }
            match record.map_err(unfit)? {
                ChangeRecord::Rows(changes) if changes.is_whole() => {
                    require_tables(&catalog, changes, txn.position)?
                }
                ChangeRecord::Rows(_) => return Err(unfit(malformed())),
                ChangeRecord::Part(part) => {
                    let payload = layer.batch().body().slice_ref(txn.payload);
                    let record =
                        self.assembly.accept(txn.position, part, payload, &mut parts).map_err(unfit)?;
                    if let Some(record) = record {
                        require_tables(&catalog, Changes::of(&record), txn.position)?;
                        assembled.push((txn.position, record));
                    }
                }
                ChangeRecord::Schema(change) => {
                    let fails =
                        |error| Fault::Mismatch(txn.position, format!("the schema change fails: {error}"));
                    let next = catalog.with(&change, txn.position).map_err(fails)?;
                    dropped.extend(catalog.dropped_by(&change).iter().map(|table| table.id()));
                    catalog = Arc::new(next);
                }
            }
        }
        if !assembled.is_empty() {
            layer = Arc::new(Layer::with_assembled(layer.batch().clone(), assembled));
        }
        self.tip = layer.batch().through();
        if !dropped.is_empty() {
            self.last_drop = catalog.position();
        }
        self.catalog = catalog.clone();
        self.snapshot = None;
        self.unwritten.push_back(Unwritten { layer, catalog, dropped, parts, view: Weak::new() });
        Ok(())
    }

    fn keep_appointments(&mut self) {
        for sender in self.snapshot_requests.remove(&self.tip.position).unwrap_or_default() {
            _ = sender.send(self.snapshot());
        }
    }
}

/// A table's ID is the position that created it. If that is void, its rows would be stored where nobody finds them.
fn require_tables(catalog: &Catalog, mut changes: Changes<'_>, position: Position) -> Result<(), Fault> {
    let Some(change) = changes.find(|change| !catalog.has_table(change.table)) else { return Ok(()) };
    let why = format!(
        "the table that position {} created is missing here, and was there on the primary",
        change.table.0
    );
    Err(Fault::Mismatch(position, why))
}
