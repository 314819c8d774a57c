//! A folder stored byte for byte. If it no longer reads, a format has changed and needs a new version.

use std::fs;
use std::path::Path;

use synod_segments::{Folder, SimDisk};
use synod_storage::{Lookup, Reincarnation};
use synod_types::*;

use crate::support::*;

#[test]
fn a_stored_folder_is_still_read() {
    let disk = SimDisk::new(0);
    for file in fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixture")).unwrap() {
        let file = file.unwrap();
        let copy = disk.create(file.file_name().to_str().unwrap()).unwrap();
        copy.write_at(&fs::read(file.path()).unwrap(), 0).unwrap();
    }
    let (chain, opened) = (Chain::through(16), open(&disk));
    assert_eq!(opened.reincarnation, Some(Reincarnation::Copied));
    assert_eq!(opened.recovered.durable.base, chain.base_at(14));
    assert_eq!(opened.recovered.entries, chain.between(14, 16));
    assert_eq!(missing(&opened.storage.history(), &chain), []);

    let outcomes = opened.storage.history().open_outcomes().unwrap();
    let lookup = |number| outcomes.lookup(TxnId { epoch: Epoch(11), number }).unwrap();
    assert_eq!([6, 29].map(lookup), [Lookup::Committed; 2]);
    assert_eq!(lookup(30), Lookup::Absent { through: Position(24) });
}
