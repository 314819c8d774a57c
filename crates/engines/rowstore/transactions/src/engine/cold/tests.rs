use std::fs::{self, File};
use std::path::{Path, PathBuf};

use futures_util::FutureExt;
use futures_util::future::join_all;
use rustix::process::{Resource, getrlimit, setrlimit};
use tempfile::TempDir;

use super::try_fetch;
use crate::engine::{FirstFault, Put, Rocks, StorageEngine, Update, fetch, tuning};
use crate::testing::{folder_on_disk, forget_cached_pages};
use crate::{Error, Fault, Key, Options};

const ROWS: u32 = 20_000;

fn key(id: u32) -> Key {
    Key::from_bytes(&[&[1], &id.to_be_bytes()[..]].concat())
}

fn row(id: u32) -> Vec<u8> {
    id.to_string().repeat(50).into()
}

fn open(dir: &Path, options: &Options) -> Rocks {
    Rocks::open(dir, options, FirstFault::default()).unwrap()
}

fn table_files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension().is_some_and(|it| it == "sst")).collect()
}

/// An engine with one open file, whose rows no cache holds.
fn cold_engine() -> Option<(TempDir, Rocks)> {
    let dir = folder_on_disk()?;
    let (engine, rows) = (open(dir.path(), &Options::default()), Vec::from_iter((0..ROWS).map(row)));
    let put = |id| Put { key: key(id), position: Default::default(), row: Some(&rows[id as usize][..]) };
    let puts = (0..ROWS).map(put).collect();
    engine.write(&Update { tip: Default::default(), puts, catalog: None, dropped: Vec::new() }).unwrap();
    engine.flush().unwrap();
    forget_cached_pages(dir.path());
    Some((dir, engine))
}

#[tokio::test]
async fn more_cold_rows_than_the_gate_admits_at_once_are_all_read_directly() {
    let Some((_dir, engine)) = cold_engine() else { return };
    let rows = engine.newest();
    let read =
        async |id| assert_eq!(try_fetch(&*rows, &key(id)).await.unwrap().row.unwrap().as_bytes(), row(id));
    join_all((0..ROWS).rev().step_by(17).map(read)).await;
    assert!(rows.gate().has_read_directly());
    assert_eq!(try_fetch(&*rows, &key(ROWS)).await.unwrap().row, None);
}

#[tokio::test]
async fn a_row_in_the_page_cache_is_read_at_once() {
    let Some((dir, engine)) = cold_engine() else { return };
    fs::read(&table_files(dir.path())[0]).unwrap();
    let rows = engine.newest();
    let found = try_fetch(&*rows, &key(7)).now_or_never().flatten().unwrap();
    assert_eq!(found.row.unwrap().as_bytes(), row(7));
    assert!(!rows.gate().has_read_directly());
}

#[tokio::test]
async fn cancelled_reads_give_their_places_back() {
    let Some((_dir, engine)) = cold_engine() else { return };
    let rows = engine.newest();
    for id in (0..ROWS / 2).step_by(17) {
        _ = tokio::task::unconstrained(try_fetch(&*rows, &key(id))).now_or_never();
    }
    assert_eq!(try_fetch(&*rows, &key(ROWS - 1)).await.unwrap().row.unwrap().as_bytes(), row(ROWS - 1));
}

#[tokio::test]
async fn a_row_is_read_on_a_thread_if_its_file_cannot_be_opened_for_a_direct_read() {
    let Some((dir, engine)) = cold_engine() else { return };
    let rows = engine.newest();
    try_fetch(&*rows, &key(0)).await.unwrap();
    fs::rename(&table_files(dir.path())[0], dir.path().join("elsewhere")).unwrap();
    assert!(try_fetch(&*rows, &key(ROWS / 2)).await.is_none());
    assert_eq!(fetch(&rows, &key(ROWS / 2)).await.unwrap().row.unwrap().as_bytes(), row(ROWS / 2));
}

#[tokio::test]
async fn damage_on_the_disk_is_a_fault_and_never_a_row() {
    use std::os::unix::fs::FileExt;
    let overwrite = |file: &File, middle| file.write_all_at(b"damage", middle).unwrap();
    let cut_short = |file: &File, middle| file.set_len(middle).unwrap();
    for damage in [overwrite, cut_short] {
        let Some((dir, engine)) = cold_engine() else { return };
        let file = File::options().write(true).open(&table_files(dir.path())[0]).unwrap();
        damage(&file, file.metadata().unwrap().len() / 2);
        forget_cached_pages(dir.path());
        let (rows, mut faults) = (engine.newest(), 0);
        for id in (0..ROWS).step_by(5) {
            match fetch(&rows, &key(id)).await {
                Err(Error::Fault(Fault::Corrupt(_))) => faults += 1,
                found => assert_eq!(found.unwrap().row.unwrap().as_bytes(), row(id)),
            }
        }
        assert!(faults > 0 && rows.gate().has_read_directly());
    }
}

/// A lookup that has to open a file is several times slower, and cannot be attempted.
#[tokio::test]
async fn as_many_files_as_two_terabytes_have_all_stay_open() {
    let files = (2e12 / tuning::FILE_BYTES as f64) as u32;
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    setrlimit(Resource::Nofile, limit).unwrap();
    // The limit is systemd's default, and the memory is what the manual asks for. The files lie in memory, to save their syncs.
    let open_files = synod_config::Descriptors::under(524_288).engine;
    let options = Options { open_files, memory_bytes: 16 << 30, ..Options::default() };
    assert!(tuning::open_files(&options) > files as usize);
    let dir = TempDir::new_in("/dev/shm").unwrap();
    // A machine that has too few descriptors or too little room tries as many as it can.
    let room = rustix::fs::statvfs(dir.path()).unwrap().f_bavail / 4;
    // RocksDB keeps a quota for each shard of its list of open files, and they fill unevenly.
    let descriptors = limit.maximum.map_or(u64::MAX, |most| if most < 20_000 { most / 8 } else { most });
    let files = u64::from(files).min(room).min(descriptors) as u32;

    let mut one_row_each = rocksdb::Options::default();
    one_row_each.create_if_missing(true);
    one_row_each.set_max_open_files(64);
    one_row_each.set_target_file_size_base(1);
    let one_row_each =
        one_row_each.get_options_from_string("block_based_table_factory={block_size=1}").unwrap();
    let db = rocksdb::DB::open(&one_row_each, dir.path()).unwrap();
    for _overlapping_files in 0..2 {
        (0..2 * files).for_each(|id| db.put(key(id).as_bytes(), b"\0row").unwrap());
        db.flush().unwrap();
    }
    db.compact_range::<&[u8], &[u8]>(None, None);
    drop(db);
    assert!(table_files(dir.path()).len() >= files as usize);

    let rows = open(dir.path(), &options).newest();
    (0..2 * files).for_each(|id| assert!(rows.get(&key(id)).unwrap().row.is_some()));
    for id in 0..2 * files {
        assert!(try_fetch(&*rows, &key(id)).await.is_some(), "the file of row {id} was closed");
    }
}
