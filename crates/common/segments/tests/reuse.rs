//! Trimmed files are used again, and the log keeps its promises all the same.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use synod_segments::{Folder, Found, Log, Options, Point, RealFolder, Seek, SimDisk};

/// Six records to a segment.
const OPTIONS: Options = Options { owner: 7, segment_bytes: 4000 };

fn payload(index: u64) -> Vec<u8> {
    vec![index as u8; 700]
}

fn open(folder: Arc<dyn Folder>) -> Log {
    let log = Log::open(folder, OPTIONS).unwrap();
    log.segments().set_spare_budget(u64::MAX).unwrap();
    log
}

/// A new log of fifteen records: two full files, and half of a third.
fn start(folder: Arc<dyn Folder>) -> Log {
    let mut log = open(folder);
    log.cut(Point::default()).unwrap();
    append_to(&mut log, 15).unwrap();
    log
}

fn append_to(log: &mut Log, last: u64) -> io::Result<()> {
    for index in log.end().index + 1..=last {
        log.append(index, &payload(index))?;
        log.sync()?;
    }
    Ok(())
}

fn trim_and_zero(log: &Log, through: u64) -> io::Result<()> {
    log.segments().trim(through)?;
    while log.segments().has_spares_to_zero() {
        log.segments().zero_spares()?;
    }
    Ok(())
}

/// The records that cannot be read. All others must be right.
fn missing(log: &Log) -> Vec<u64> {
    let mut reader = log.segments().reader();
    let is_missing = |&index: &u64| match reader.read(Seek::Index(index), u64::MAX, 1).unwrap() {
        Found::Records(records) => {
            assert_eq!(records[0].payload, payload(index));
            false
        }
        _ => true,
    };
    (1..=log.end().index).filter(is_missing).collect()
}

fn named(disk: &SimDisk, part: &str) -> Vec<(String, u64)> {
    disk.files().into_iter().filter(|(name, _)| name.contains(part)).collect()
}

#[test]
fn a_trimmed_file_becomes_a_later_tail() {
    let disk = SimDisk::new(0);
    let identity = |part| disk.open(&named(&disk, part)[0].0).unwrap().unwrap().identity().unwrap();
    let mut log = start(Arc::new(disk.clone()));
    let oldest = identity(".seg");
    trim_and_zero(&log, 6).unwrap();
    append_to(&mut log, 19).unwrap();
    assert_eq!((identity(".tail"), log.segments().spare_bytes()), (oldest, 0));
}

#[test]
fn a_log_that_saves_bandwidth_writes_no_zeros_and_still_knows_a_torn_tail() {
    for seed in 0..50 {
        let disk = SimDisk::new(seed);
        let mut log = start(Arc::new(disk.clone()));
        log.segments().save_bandwidth(true);
        let before = disk.bytes_written();
        for last in 16..=75 {
            append_to(&mut log, last).unwrap();
            trim_and_zero(&log, last - 10).unwrap();
        }
        let times = (disk.bytes_written() - before) as f64 / (60 * payload(0).len()) as f64;
        assert!(times < 1.5, "each byte was written {times} times");

        log.append(76, &payload(76)).and_then(|()| log.flush()).unwrap();
        drop(log);
        disk.crash();
        let log = open(Arc::new(disk));
        assert!(
            log.is_end_certain() && log.end().index >= 75 && missing(&log).iter().all(|&index| index <= 65)
        );
    }
}

#[test]
fn spares_are_bounded_and_do_not_outlive_a_restart() {
    let disk = SimDisk::new(0);
    let mut log = start(Arc::new(disk.clone()));
    append_to(&mut log, 60).unwrap();
    log.segments().trim(60).unwrap();
    assert_eq!(named(&disk, "spare").len(), 4);
    log.segments().set_spare_budget(10_000).unwrap();
    assert_eq!(named(&disk, "spare").len(), 2);
    open(Arc::new(disk.clone()));
    assert_eq!(named(&disk, "spare"), []);
}

#[test]
fn a_crash_at_any_step_of_reuse_loses_nothing_and_looks_like_no_damage() {
    let reuse = |log: &mut Log, synced: &mut u64| {
        trim_and_zero(log, 12)?;
        for index in 16..=28 {
            append_to(log, index)?;
            *synced = index;
        }
        io::Result::Ok(())
    };
    for seed in 0..40 {
        for steps in 0.. {
            let (disk, mut synced) = (SimDisk::new(1000 * seed + steps), 15);
            let mut log = start(Arc::new(disk.clone()));
            disk.fail_after(steps);
            let is_done = reuse(&mut log, &mut synced).is_ok();
            disk.crash();

            let log = open(Arc::new(disk));
            let story = format!("seed {seed}, after {steps} steps");
            assert!(log.end().index >= synced && log.is_end_certain(), "{story}");
            assert!(missing(&log).iter().all(|&index| index <= 12), "{story}");
            assert_eq!(log.segments().take_damage(), [], "{story}");
            if is_done {
                break;
            }
        }
    }
}

/// The mode changes at any record, also while a spare is partly zeroed. Damage then comes with a watermark that is one sync old.
#[test]
fn across_changes_of_mode_a_torn_tail_and_damage_are_told_apart() {
    for modes in 0..256 {
        let (disk, last) = (SimDisk::new(modes), 32 + modes % 5);
        let mut log = start(Arc::new(disk.clone()));
        let (watermark, mut stale) = (disk.open("watermark").unwrap().unwrap(), Vec::new());
        for index in 16..=last {
            log.segments().save_bandwidth(modes >> (index % 8) & 1 == 1);
            log.segments().trim(index - 10).unwrap();
            if log.segments().has_spares_to_zero() {
                log.segments().zero_spares().unwrap();
            }
            stale = watermark.read_all().unwrap().to_vec();
            append_to(&mut log, index).unwrap();
        }
        watermark.write_at(&stale, 0).unwrap();
        let (tail, size) = &named(&disk, ".tail")[0];
        for byte in (modes % 97..*size).step_by(97) {
            let damaged = disk.copy();
            damaged.flip_bit(tail, 8 * byte);
            let log = open(Arc::new(damaged));
            assert!(log.end().index == last || !log.is_end_certain(), "modes {modes}, byte {byte}");
        }

        log.append(last + 1, &payload(last + 1)).and_then(|()| log.flush()).unwrap();
        drop(log);
        disk.crash();
        let log = open(Arc::new(disk));
        assert!(log.is_end_certain() && log.end().index >= last, "modes {modes}");
        assert!(missing(&log).iter().all(|&index| index <= last - 10), "modes {modes}");
        assert_eq!(log.segments().take_damage(), [], "modes {modes}");
    }
}

/// The power is cut before the watermark reaches the disk, and then the tail is damaged.
#[test]
fn damage_to_the_last_sync_in_a_reused_file_does_not_pass_for_a_torn_write() {
    let original = SimDisk::new(0);
    let mut log = start(Arc::new(original.clone()));
    trim_and_zero(&log, 6).unwrap();
    append_to(&mut log, 19).unwrap();
    let watermark = original.open("watermark").unwrap().unwrap();
    let stale = watermark.read_all().unwrap();
    append_to(&mut log, 20).unwrap();
    watermark.write_at(&stale, 0).unwrap();

    let (tail, size) = &named(&original, ".tail")[0];
    for byte in 0..*size {
        let (flipped, truncated) = (original.copy(), original.copy());
        flipped.flip_bit(tail, 8 * byte + byte % 8);
        truncated.truncate(tail, byte);
        for disk in [flipped, truncated] {
            let log = open(Arc::new(disk));
            assert!(log.end().index == 20 || !log.is_end_certain(), "byte {byte}");
            missing(&log);
        }
    }
}

#[test]
fn a_spare_that_is_harmed_at_any_step_costs_no_record() {
    type Harm = fn(&SimDisk, &str);
    let harms: [Harm; 3] =
        [SimDisk::delete, |disk, name| disk.truncate(name, 900), |disk, name| disk.flip_bit(name, 8000)];
    for (harm, steps) in harms.into_iter().flat_map(|harm| (0..=3).map(move |steps| (harm, steps))) {
        let disk = SimDisk::new(steps);
        let mut log = start(Arc::new(disk.clone()));
        log.segments().trim(6).unwrap();
        (0..steps).for_each(|_| log.segments().zero_spares().unwrap());
        harm(&disk, &named(&disk, "spare")[0].0);
        trim_and_zero(&log, 6).unwrap();
        append_to(&mut log, 21).unwrap();
        disk.crash();
        let log = open(Arc::new(disk));
        assert_eq!((log.end().index, missing(&log), log.is_end_certain()), (21, (1..=6).collect(), true));
    }
}

#[test]
fn a_reader_whose_file_is_reused_under_it_finds_its_record_or_a_hole() {
    for (reads, appended) in (0..5).flat_map(|reads| [15, 20, 26].map(|last| (reads, last))) {
        let disk = SimDisk::new(0);
        let mut log = start(Arc::new(disk.clone()));
        let (segments, overtaken) = (log.segments().clone(), Arc::new(AtomicU64::new(0)));
        let count = overtaken.clone();
        disk.before_read(reads, move || {
            trim_and_zero(&log, 6).unwrap();
            append_to(&mut log, appended).unwrap();
            count.fetch_add(1, Relaxed);
        });
        match segments.reader().read(Seek::Index(2), u64::MAX, 1).unwrap() {
            Found::Records(records) => assert!(records[0].payload == payload(2) && reads > 3),
            found => assert_eq!((found, overtaken.load(Relaxed)), (Found::Hole, 1)),
        }
        assert_eq!(segments.take_damage(), []);
    }
}

#[test]
fn a_backup_by_hard_links_is_not_zeroed() {
    let directory = tempfile::tempdir().unwrap();
    let (path, backup) = (directory.path().join("log"), directory.path().join("backup"));
    let folder = Arc::new(RealFolder::open(&path).unwrap());
    let mut log = start(folder.clone());
    std::fs::hard_link(path.join(&folder.list().unwrap()[0].0), &backup).unwrap();
    let before = std::fs::read(&backup).unwrap();
    trim_and_zero(&log, 12).unwrap();
    append_to(&mut log, 30).unwrap();
    assert_eq!((std::fs::read(&backup).unwrap(), missing(&log)), (before, (1..=12).collect()));
}

#[test]
fn a_file_that_a_backup_is_still_reading_is_not_zeroed() {
    let directory = tempfile::tempdir().unwrap();
    let folder = Arc::new(RealFolder::open(directory.path()).unwrap());
    let mut log = start(folder.clone());
    let being_copied = folder.open(&folder.list().unwrap()[0].0).unwrap().unwrap();
    let before = being_copied.read_all().unwrap();
    trim_and_zero(&log, 12).unwrap();
    assert!(being_copied.read_all().unwrap() == before);
    assert!(log.segments().spare_bytes() > 0, "the file that nobody reads is kept");
    append_to(&mut log, 30).unwrap();
    assert!(being_copied.read_all().unwrap() == before);
}
