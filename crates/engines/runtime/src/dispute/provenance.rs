//! What the rows cannot tell of themselves: where they came from, what they have passed over, and where they stopped.
//!
//! The file lies in the engine's folder, so it is set aside, replaced and backed up together with the rows.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;
use std::time::SystemTime;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use synod_types::codec::Added;
use synod_types::{ClusterId, Epoch, MemberId, Position};

use super::Mismatch;
use crate::{Lineage, folder};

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
    /// Whose copy they were when they arrived. An earlier build does not note that.
    #[serde(default, with = "Added::<250>")]
    lineage: Option<Lineage>,
}

impl Provenance {
    fn lineage(&self) -> Lineage {
        match &self.lineage {
            Some(lineage) => lineage.clone(),
            None if self.copied_through > Position(0) => Lineage::unknown(),
            None => Lineage::default(),
        }
    }
}

/// The provenance of a store's current rows.
#[derive(Default)]
pub(crate) struct ProvenanceFile {
    rows: PathBuf,
    cluster: Option<ClusterId>,
    current: Mutex<Provenance>,
    /// When the folder was made. That tells rows that were made afresh from the log from those before them.
    born: AtomicU64,
}

impl ProvenanceFile {
    /// For the engine's folder `rows`. Nothing is read until [`reload`](Self::reload).
    pub fn new(rows: PathBuf, cluster: ClusterId) -> Self {
        Self { rows, cluster: Some(cluster), ..Self::default() }
    }

    /// Reads the file, for rows that have just been opened at `position`.
    pub fn reload(&self, position: Position) {
        *self.current.lock() = self.read_in(&self.rows, position);
        let born = self.rows.metadata().and_then(|folder| folder.created()).ok();
        let born = born.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        self.born.store(born.unwrap_or_default().as_nanos() as u64, SeqCst);
    }

    /// As it was when the rows arrived. Only the comparison knows whether they have been cleared since.
    pub fn lineage(&self) -> Lineage {
        let lineage = self.look(Provenance::lineage);
        Lineage { id: lineage.id ^ self.born.load(SeqCst), ..lineage }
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
    pub fn for_copy(&self, lineage: Lineage) -> Self {
        let lineage = Some(lineage).filter(|it| !it.donors.is_empty());
        let inherited =
            Provenance { skipped: self.look(|it| it.skipped.clone()), lineage, ..Provenance::default() };
        Self { cluster: self.cluster, current: Mutex::new(inherited), ..Self::default() }
    }

    /// Adds the file to a copy of the rows in `dir`, if it has anything to say.
    pub fn save_with_copy(&self, dir: &Path) -> io::Result<()> {
        let inherited = self.look(Provenance::clone);
        if inherited == Provenance::default() { Ok(()) } else { self.write_in(dir, &inherited) }
    }

    /// Notes that the rows in `dir`, which are at `position`, are a copy of those of `donor`.
    pub fn mark_as_copy(&self, dir: &Path, position: Position, donor: MemberId) -> io::Result<()> {
        let inherited = self.read_in(dir, position);
        let donors = inherited.lineage().donors.into_iter().chain([donor]).collect();
        let (skipped, lineage) = (inherited.skipped, Some(Lineage { id: rand::random(), donors }));
        self.write_in(dir, &Provenance { copied_through: position, skipped, mismatch: None, lineage })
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
