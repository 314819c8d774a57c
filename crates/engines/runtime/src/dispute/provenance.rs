//! What the rows cannot tell of themselves: where they came from, what they have passed over, and where they stopped.
//!
//! The file lies in the engine's folder, so it is set aside, replaced and backed up together with the rows.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use synod_types::{ClusterId, Epoch, Position};

use super::Mismatch;
use crate::folder;

const FILE: &str = "synod-provenance";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Provenance {
    /// The position of the checkpoint that the rows were rebuilt from, or 0.
    pub copied_through: Position,
    /// The void records that the rows have never applied and never will, each with the epoch in which the store heard
    /// of that. Rows that have passed any other void record have applied it.
    pub skipped: BTreeMap<Position, Epoch>,
    /// The record that they could not apply.
    pub mismatch: Option<Mismatch>,
}

/// The provenance of a store's current rows.
#[derive(Default)]
pub(crate) struct ProvenanceFile {
    rows: PathBuf,
    cluster: Option<ClusterId>,
    current: Mutex<Provenance>,
}

impl ProvenanceFile {
    /// For the engine's folder `rows`. Nothing is read until [`reload`](Self::reload).
    pub fn new(rows: PathBuf, cluster: ClusterId) -> Self {
        Self { rows, cluster: Some(cluster), current: Mutex::default() }
    }

    /// Reads the file, for rows that have just been opened at `position`.
    pub fn reload(&self, position: Position) {
        *self.current.lock() = self.read_in(&self.rows, position);
    }

    pub fn look<T>(&self, look: impl FnOnce(&Provenance) -> T) -> T {
        look(&self.current.lock())
    }

    /// Makes a change, durably. Only the supervisor calls this.
    pub fn update(&self, change: impl FnOnce(&mut Provenance)) -> io::Result<()> {
        let mut changed = self.look(Provenance::clone);
        change(&mut changed);
        // An engine need not make its folder until it has something to store.
        folder::create(&self.rows)?;
        self.write_in(&self.rows, &changed)?;
        *self.current.lock() = changed;
        Ok(())
    }

    /// What a copy of the rows inherits. Take it before the copy is begun, since the rows may be replaced meanwhile.
    pub fn for_copy(&self) -> Self {
        let inherited = Provenance { skipped: self.look(|it| it.skipped.clone()), ..Provenance::default() };
        Self { rows: PathBuf::new(), cluster: self.cluster, current: Mutex::new(inherited) }
    }

    /// Adds the file to a copy of the rows in `dir`, if it has anything to say.
    pub fn save_with_copy(&self, dir: &Path) -> io::Result<()> {
        let inherited = self.look(Provenance::clone);
        if inherited == Provenance::default() { Ok(()) } else { self.write_in(dir, &inherited) }
    }

    /// Notes that the rows in `dir`, which are at `position`, are a copy of another store's.
    pub fn mark_as_copy(&self, dir: &Path, position: Position) -> io::Result<()> {
        let skipped = self.read_in(dir, position).skipped;
        self.write_in(dir, &Provenance { copied_through: position, skipped, mismatch: None })
    }

    /// The provenance of the rows in `dir`, which are at `position`.
    fn read_in(&self, dir: &Path, position: Position) -> Provenance {
        let path = dir.join(FILE);
        if self.cluster.is_none() || !path.exists() {
            return Provenance::default();
        }
        match folder::load::<(Option<ClusterId>, Provenance)>(&path) {
            Ok(Some((cluster, provenance))) if cluster == self.cluster => provenance,
            // The rows were restored from another cluster's backup, and this one was founded with them.
            Ok(Some(_)) => Provenance::default(),
            // Without the file the rows have no say in a dispute, and count as having applied every void record.
            Ok(None) | Err(_) => Provenance { copied_through: position, ..Provenance::default() },
        }
    }

    fn write_in(&self, dir: &Path, provenance: &Provenance) -> io::Result<()> {
        folder::save(&dir.join(FILE), &(self.cluster, provenance))
    }
}
