//! Crashes, checkpoints and damaged files.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use synod_transactions::*;
use synod_types::Epoch;
use tempfile::TempDir;

use crate::bank::*;

const ROWS: i64 = 20_000;
const CRASH_DIR: &str = "SYNOD_STORE_CRASH_DIR";

/// Makes `dir/store` a closed store with accounts 1 to `ROWS`, each holding its own number.
async fn stored_bank() -> (TempDir, PathBuf) {
    let mut bank = Bank::open().await;
    bank.put(&(1..=ROWS).map(|id| (id, id)).collect::<Vec<_>>()).await;
    let dir = TempDir::new().unwrap();
    let path = dir.path().join("store");
    assert_eq!(bank.store().checkpoint(&path), Ok(bank.store().position()));
    bank.put(&[(1, -1)]).await;
    (dir, path)
}

fn open(path: &Path) -> Result<Store> {
    Store::open(path, Options::default())
}

fn table_file(path: &Path) -> PathBuf {
    let files = fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path());
    let tables = files.filter(|file| file.extension().is_some_and(|extension| extension == "sst"));
    tables.max_by_key(|file| file.metadata().unwrap().len()).unwrap()
}

fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 4;
    fs::write(file, bytes).unwrap();
}

fn is_corrupt<T>(result: Result<T>) -> bool {
    matches!(result, Err(Error::Fault(Fault::Corrupt(_))))
}

#[tokio::test]
async fn a_checkpoint_opens_cold_with_every_row_and_takes_writes() {
    let (_dir, path) = stored_bank().await;
    let store = open(&path).unwrap();
    let (accounts, term) = (Accounts::of(&store), store.promote(Epoch(21)));
    for id in (1..=ROWS).step_by(97) {
        assert_eq!(accounts.lock(&mut term.primary().begin(), id).await, Ok(Some(id)));
    }
    assert_eq!(store.scrub(&mut |_| true), Ok(()));
}

/// A store with the rows of `path`, whose file is open but in no cache.
async fn cold_copy(path: &Path) -> Option<(Store, TempDir)> {
    let dir = testing::folder_on_disk()?;
    for file in fs::read_dir(path).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), dir.path().join(file.file_name())).unwrap();
    }
    let store = open(dir.path()).unwrap();
    Accounts::of(&store).get(&mut store.begin(), 1).await.unwrap();
    testing::forget_cached_pages(dir.path());
    Some((store, dir))
}

#[tokio::test]
async fn warming_cold_rows_loses_no_update_and_leaves_no_lock() {
    const PAYERS: i64 = 8;
    let (_dir, path) = stored_bank().await;
    let Some((store, _dir)) = cold_copy(&path).await else { return };
    let (accounts, term) = (Accounts::of(&store), store.promote(Epoch(21)));
    let pairs = || (1..ROWS / 2).step_by(500).map(|id| [id, ROWS - id]);
    let pay = async |payer| {
        for ids in pairs() {
            let (mut txn, keys) = (term.primary().begin(), ids.map(|id| accounts.key(id)));
            match payer % 2 {
                0 => _ = would_wait(txn.warm(&keys)),
                _ => txn.warm(&keys).await.unwrap(),
            }
            for id in ids {
                accounts.add(&mut txn, id, 1).await.unwrap();
            }
            let _ = txn.commit(&mut None).await.unwrap();
        }
    };
    futures_util::future::join_all((0..PAYERS).map(pay)).await;
    assert!(store.is_cold());
    for id in pairs().flatten() {
        assert_eq!(accounts.lock(&mut term.primary().begin(), id).await, Ok(Some(id + PAYERS)));
    }
}

/// The few rows of one batch are read by the caller, and the many of the other on threads.
#[tokio::test]
async fn a_replica_finds_a_wrong_row_among_those_that_it_reads_from_disk() {
    for step in [1999, 7] {
        let (_dir, path) = stored_bank().await;
        let Some((primary, _first)) = cold_copy(&path).await else { return };
        let (sound, _second) = cold_copy(&path).await.unwrap();
        testing::tamper(&path, "bank", "accounts");
        let (tampered, third) = cold_copy(&path).await.unwrap();
        tampered.close().unwrap();
        let tampered = open(third.path()).unwrap();
        testing::forget_cached_pages(third.path());

        let (accounts, term) = (Accounts::of(&primary), primary.promote(Epoch(21)));
        let mut txn = term.primary().begin();
        for id in (2..=ROWS).rev().step_by(step).chain([1]) {
            accounts.add(&mut txn, id, 1).await.unwrap();
        }
        let _ = txn.commit(&mut None).await.unwrap();
        let batch = term.take_batch().unwrap();
        assert_eq!(sound.apply(batch.clone()).await, Ok(()));
        let refused = tampered.apply(batch).await.unwrap_err().to_string();
        assert!(refused.contains("row id = 1 has balance = 0 here"), "{refused}");
    }
}

#[tokio::test]
async fn a_folder_has_one_store_and_closing_frees_it_despite_old_readers() {
    let (_dir, path) = stored_bank().await;
    let store = open(&path).unwrap();
    let (accounts, mut reader) = (Accounts::of(&store), store.begin());
    reader.snapshot().await.unwrap();
    assert!(open(&path).err().unwrap().to_string().contains("another store"));

    store.close().unwrap();
    assert_eq!(open(&path).unwrap().applied(), store.applied());
    assert_eq!(accounts.get(&mut reader, 1).await, Err(Error::Closed));
    assert_eq!(store.wait_applied(store.position().next()).await, Err(Error::Closed));
}

#[tokio::test]
async fn a_flipped_bit_is_an_error_and_never_a_row() {
    let (_dir, path) = stored_bank().await;
    flip_a_bit(&table_file(&path));
    let store = open(&path).unwrap();
    let (accounts, mut damaged) = (Accounts::of(&store), 0);
    for id in 1..=ROWS {
        match accounts.get(&mut store.begin(), id).await {
            Ok(balance) => assert_eq!(balance, Some(id)),
            error => damaged += usize::from(is_corrupt(error)),
        }
    }
    assert!(damaged > 0 && is_corrupt(store.snapshot().digest(&accounts.0.all(), usize::MAX)));
    assert!(matches!(store.failed().await, Fault::Corrupt(_)));
}

#[tokio::test]
async fn a_scrub_finds_damage_that_the_cache_hides() {
    let truncate = |file: &Path| fs::write(file, &fs::read(file).unwrap()[..1000]).unwrap();
    let remove = |file: &Path| fs::remove_file(file).unwrap();
    for damage in [&flip_a_bit as &dyn Fn(&Path), &truncate, &remove] {
        let (_dir, path) = stored_bank().await;
        let store = open(&path).unwrap();
        for id in 1..=ROWS {
            Accounts::of(&store).get(&mut store.begin(), id).await.unwrap();
        }
        damage(&table_file(&path));
        assert!(is_corrupt(store.scrub(&mut |_| true)));
        assert!(!would_wait(store.failed()));
    }
}

#[tokio::test]
async fn whatever_happens_to_any_file_the_store_is_corrupt_or_a_true_prefix() {
    let halve = |file: &Path| {
        let bytes = fs::read(file).unwrap();
        fs::write(file, &bytes[..bytes.len() / 2]).unwrap();
    };
    let remove = |file: &Path| fs::remove_file(file).unwrap();
    let (_dir, original) = stored_bank().await;
    let names: Vec<_> = fs::read_dir(&original).unwrap().map(|entry| entry.unwrap().file_name()).collect();
    for name in names.iter().filter(|name| original.join(name).metadata().unwrap().len() > 0) {
        for damage in [&flip_a_bit as &dyn Fn(&Path), &halve, &remove] {
            let copy = TempDir::new().unwrap();
            names.iter().for_each(|name| _ = fs::copy(original.join(name), copy.path().join(name)).unwrap());
            damage(&copy.path().join(name));
            let rows = open(copy.path()).and_then(|store| {
                let count = |table: &std::sync::Arc<Table>| store.snapshot().digest(&table.all(), usize::MAX);
                let digest = store.catalog().table("bank", "accounts").map(count).transpose()?;
                Ok((store.position().0, digest.map_or(0, |digest| digest.rows)))
            });
            let sound = matches!(rows, Ok((0..=2, 0) | (3, 2) | (4, 20_000)));
            assert!(sound || is_corrupt(rows.clone()), "{name:?}: {rows:?}");
        }
    }
}

#[tokio::test]
async fn a_row_altered_behind_its_back_changes_the_digest() {
    let (_dir, path) = stored_bank().await;
    let digest = || {
        let store = open(&path).unwrap();
        (store.applied(), store.snapshot().digest(&Accounts::of(&store).0.all(), 10).unwrap())
    };
    let before = digest();
    testing::tamper(&path, "bank", "accounts");
    let after = digest();
    assert!(after.0 == before.0 && after.1.hash != before.1.hash);
}

async fn wait_until_flushed(store: &Store) {
    let flushed = async {
        while store.flushed() < store.position() {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(30), flushed).await.expect("the store never flushed");
}

#[tokio::test]
async fn a_quiet_store_flushes_by_the_clock_even_after_a_flush_by_hand() {
    let mut bank =
        Bank::open_with(Options { flush_every: Duration::from_millis(10), ..Options::default() }).await;
    for round in 0..5 {
        // The writer is woken, and while it lingers its work is done for it.
        bank.put(&[(1, round)]).await;
        tokio::time::sleep(Duration::from_millis(5)).await;
        bank.store().flush().unwrap();
        tokio::time::sleep(Duration::from_millis(60)).await;

        bank.put(&[(2, round)]).await;
        wait_until_flushed(bank.store()).await;
    }
}

/// Runs this test again as a child, which writes until it is killed.
#[tokio::test]
async fn a_killed_store_comes_back_whole_at_or_after_its_flushed_position() {
    if let Ok(path) = std::env::var(CRASH_DIR) {
        write_until_killed(Path::new(&path)).await;
    }
    let (_dir, path) = stored_bank().await;
    let start = open(&path).unwrap().position().0;
    for flushes in 1..=6 {
        let mut child = Command::new(std::env::current_exe().unwrap());
        child.args(["a_killed_store_comes_back", "--nocapture"]).env(CRASH_DIR, &path).stdout(Stdio::piped());
        let mut child = child.spawn().unwrap();
        let lines = BufReader::new(child.stdout.as_mut().unwrap()).lines().map(Result::unwrap);
        let flushed =
            lines.filter_map(|line| line.split_once("flushed ")?.1.parse::<u64>().ok()).nth(flushes);
        child.kill().and_then(|()| child.wait()).unwrap();

        let store = open(&path).unwrap();
        assert!(store.position().0 >= flushed.unwrap());
        let payments = (store.position().0 - start) as i64;
        let rows = Accounts::of(&store).at(&store.snapshot());
        assert_eq!((rows[0], rows.len() as i64), ((1, 1 + payments), ROWS + payments));
    }
}

async fn write_until_killed(path: &Path) -> ! {
    let store = Store::open(path, Options { flush_log_bytes: 100_000, ..Options::default() }).unwrap();
    let (accounts, term) = (Accounts::of(&store), store.promote(Epoch(store.applied().id.epoch.0 + 10)));
    let mut flushed = store.flushed();
    loop {
        let mut txn = term.primary().begin();
        accounts.add(&mut txn, 1, 1).await.unwrap();
        accounts.set(&mut txn, ROWS + store.position().0 as i64, 0).await.unwrap();
        let _ = txn.commit(&mut None).await.unwrap();
        term.chosen(term.take_batch().unwrap().through().position).unwrap();
        if store.flushed() > flushed {
            flushed = store.flushed();
            println!("flushed {flushed}");
        }
    }
}
