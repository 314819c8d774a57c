//! A folder stored byte for byte. If it no longer reads, a format has changed and needs a new version.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use synod_segments::{Folder, SimDisk};
use synod_storage::{Lookup, Reincarnation};
use synod_types::*;

use crate::support::*;

fn fixture() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixture")
}

#[test]
#[ignore = "it replaces the fixture, which is right only when a version has been raised"]
fn write_the_fixture() {
    let chain = Chain::through(16);
    let disk = chain.on_disk(14);
    let outcomes = open(&disk).storage.history().open_outcomes().unwrap();
    for entry in chain.between(1, 14) {
        outcomes.record(&entry);
        outcomes.save(Duration::from_secs(entry.slot.0 * 600), Duration::from_secs(24 * 3600)).unwrap();
    }
    fs::remove_dir_all(fixture()).unwrap();
    fs::create_dir(fixture()).unwrap();
    for (name, size) in disk.files() {
        let mut bytes = vec![0; size as usize];
        disk.open(&name).unwrap().unwrap().read_at(&mut bytes, 0).unwrap();
        fs::write(fixture().join(name), bytes).unwrap();
    }
}

#[test]
fn a_stored_folder_is_still_read() {
    let disk = SimDisk::new(0);
    for file in fs::read_dir(fixture()).unwrap() {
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
