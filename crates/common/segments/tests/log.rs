//! The log's promises, one story each, and then all of them under seeded crashes.

use std::io::{self, ErrorKind};
use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use synod_segments::{Folder, Found, Log, Options, Point, RealFolder, Seek, SimDisk, Span, Wrapper};

const OPTIONS: Options = Options { owner: 7, segment_bytes: 4000 };

fn open(disk: &SimDisk) -> Log {
    Log::open(Arc::new(disk.clone()), OPTIONS).unwrap()
}

fn point(index: u64) -> Point {
    Point { index, key: 10 * index }
}

fn payload(index: u64) -> Vec<u8> {
    vec![index as u8; 300]
}

/// A synced log of `count` records, twelve to a segment, whose process has gone.
fn disk_with(count: u64) -> SimDisk {
    let disk = SimDisk::new(count);
    let mut log = open(&disk);
    log.cut(Point::default()).unwrap();
    for index in 1..=count {
        log.append(point(index).key, &payload(index)).unwrap();
        log.sync().unwrap();
    }
    disk.kill();
    disk
}

fn tail_of(disk: &SimDisk) -> (String, u64) {
    disk.files().into_iter().find(|(name, _)| name.ends_with(".tail")).unwrap()
}

/// Every record's payload, or `None` where there is a hole.
fn contents(log: &Log) -> Vec<Option<Vec<u8>>> {
    let mut reader = log.segments().reader();
    let read = |index| match reader.read(Seek::Index(index), u64::MAX, 1).unwrap() {
        Found::Records(records) => Some(records[0].payload.to_vec()),
        Found::Hole => None,
        Found::End => panic!("record {index} lies before the end"),
    };
    (1..=log.end().index).map(read).collect()
}

fn missing(log: &Log) -> Vec<u64> {
    let right = |(index, found): &(u64, Option<Vec<u8>>)| {
        found.as_ref().inspect(|found| assert_eq!(**found, payload(*index))).is_some()
    };
    (1..).zip(contents(log)).filter(|record| !right(record)).map(|(index, _)| index).collect()
}

#[test]
fn a_flipped_bit_costs_at_most_its_own_record() {
    let original = disk_with(30);
    for (name, size) in original.files().into_iter().filter(|(name, _)| name != "watermark") {
        for byte in (0..size).step_by(7) {
            let disk = original.copy();
            disk.flip_bit(&name, byte * 8 + byte % 8);
            let log = open(&disk);
            let missing = missing(&log);
            assert!(log.end() == point(30) && missing.len() <= 1, "{name} at {byte}: {missing:?}");
            let holes = missing.iter().map(|&index| Span { after: point(index - 1), through: point(index) });
            assert_eq!(log.segments().holes(), holes.collect::<Vec<_>>());
        }
    }
}

#[test]
fn a_tail_truncated_anywhere_does_not_pass_for_a_torn_one() {
    let original = disk_with(30);
    let (name, _) = tail_of(&original);
    // The last record ends in four bytes of padding.
    for length in 0..open(&original).segments().list()[2].bytes - 4 {
        let disk = original.copy();
        disk.truncate(&name, length);
        drop(open(&disk));
        let log = open(&disk);
        assert_eq!((log.end(), missing(&log).last()), (point(30), Some(&30)), "cut to {length}");
    }
}

/// The power is cut before the watermark reaches the disk, and then the tail is damaged.
#[test]
fn no_damage_to_the_last_sync_before_a_power_cut_passes_for_a_torn_write() {
    let (original, stale) = (disk_with(0), SimDisk::new(0));
    let mut log = open(&original);
    stale.overwrite_with(&original);
    // Zeros and lone bits, in records that end at many places in a sector.
    let records = [vec![0; 1100], vec![], vec![1], [vec![0; 700], vec![1]].concat(), vec![0; 41]];
    records.iter().for_each(|record| log.append(0, record).unwrap());
    log.sync().unwrap();
    let (name, size) = tail_of(&original);
    stale.delete(&name);
    original.overwrite_with(&stale);

    let is_noticed = |harm: &dyn Fn(&SimDisk)| {
        let disk = original.copy();
        harm(&disk);
        drop(open(&disk));
        let log = open(&disk);
        let found = contents(&log);
        !log.is_end_certain() || found.contains(&None) || found.into_iter().flatten().eq(records.clone())
    };
    assert!(is_noticed(&|disk| disk.delete(&name)));
    for length in 0..size {
        assert!(is_noticed(&|disk| disk.truncate(&name, length)), "cut to {length}");
    }
    for bit in 0..8 * size {
        assert!(is_noticed(&|disk| disk.flip_bit(&name, bit)), "bit {bit}");
    }
}

#[test]
fn a_missing_file_is_a_hole_even_if_it_was_the_newest() {
    let original = disk_with(30);
    for ((name, _), lost) in original.files().into_iter().zip([1..=12, 13..=24, 25..=30]) {
        let disk = original.copy();
        disk.delete(&name);
        let log = open(&disk);
        let hole = Span { after: point(lost.start() - 1), through: point(*lost.end()) };
        assert_eq!((log.end(), log.segments().holes()), (point(30), vec![hole]));
    }
}

#[test]
fn later_records_prove_damage_that_a_stale_watermark_would_miss() {
    let (disk, earlier) = (SimDisk::new(1), SimDisk::new(2));
    let mut log = open(&disk);
    earlier.overwrite_with(&disk);
    for index in 1..=3 {
        log.append(point(index).key, &payload(index)).unwrap();
        log.sync().unwrap();
    }
    let (name, _) = tail_of(&disk);
    earlier.delete(&name);
    disk.overwrite_with(&earlier);
    disk.flip_bit(&name, 8 * 100);
    let log = open(&disk);
    assert_eq!((log.end(), missing(&log)), (point(3), vec![1]));
}

#[test]
fn without_its_watermark_a_log_keeps_its_records_and_admits_its_doubt_until_it_is_cut() {
    let disk = disk_with(30);
    disk.delete("watermark");
    drop(open(&disk));
    let mut log = open(&disk);
    assert_eq!((log.end(), missing(&log), log.is_end_certain()), (point(30), vec![], false));
    log.cut(log.end()).unwrap();
    assert!(open(&disk).is_end_certain());
}

#[test]
fn records_that_were_cut_stay_cut_when_the_watermark_is_lost() {
    for count in 26..36 {
        let disk = disk_with(count);
        open(&disk).cut(point(25)).unwrap();
        disk.crash();
        disk.delete("watermark");
        assert_eq!(open(&disk).end(), point(25));
    }
}

#[test]
fn an_old_watermark_does_not_remove_newer_segments() {
    let (disk, old) = (disk_with(30), disk_with(5));
    old.delete(&tail_of(&old).0);
    disk.overwrite_with(&old);
    let log = open(&disk);
    assert_eq!((log.end(), missing(&log), log.is_end_certain()), (point(30), vec![], false));
}

/// A record of a lower generation than the one before it counts as cut.
#[test]
fn an_old_watermark_does_not_cost_the_records_that_are_added_later() {
    let disk = disk_with(2);
    let old = disk.copy();
    old.delete(&tail_of(&old).0);
    for index in 3..=6 {
        if index == 6 {
            disk.overwrite_with(&old);
        }
        let mut log = open(&disk);
        log.append(point(index).key, &payload(index)).unwrap();
        log.sync().unwrap();
    }
    let log = open(&disk);
    assert_eq!((log.end(), missing(&log), log.is_end_certain()), (point(6), vec![], false));
}

#[test]
fn a_patch_fills_a_hole_and_outlives_a_restart() {
    let disk = disk_with(30);
    disk.flip_bit(&disk.files()[0].0, 8 * 500);
    let log = open(&disk);
    assert_eq!(missing(&log), [2]);
    let mut patch = log.segments().patch(point(1)).unwrap();
    patch.append_with(point(2).key, |buffer| buffer.extend(payload(2))).unwrap();
    patch.finish().unwrap();
    assert_eq!((missing(&log), log.segments().holes()), (vec![], vec![]));
    disk.crash();
    assert_eq!(missing(&open(&disk)), []);
}

#[test]
fn keys_may_jump_by_any_amount() {
    let mut log = open(&disk_with(1));
    log.append(u64::MAX - 1, &payload(2)).unwrap();
    log.sync().unwrap();
    assert_eq!(missing(&log), []);
}

#[test]
fn files_of_another_owner_never_validate_and_those_of_another_version_are_refused() {
    let disk = disk_with(20);
    let log = Log::open(Arc::new(disk.copy()), Options { owner: 8, ..OPTIONS }).unwrap();
    assert!(!log.is_end_certain() && contents(&log).iter().all(Option::is_none));

    let future = Wrapper { magic: b"SynodEnd", version: 99 }.wrap(b"");
    disk.create("watermark").unwrap().write_at(&future, 0).unwrap();
    assert_eq!(Log::open(Arc::new(disk), OPTIONS).err().unwrap().kind(), ErrorKind::Unsupported);
}

/// A build that took such a segment for damaged would replace it, and a later build would miss it.
#[test]
fn a_segment_names_its_version_and_one_of_another_version_is_refused() {
    let disk = disk_with(5);
    let tail = disk.open(&tail_of(&disk).0).unwrap().unwrap();
    let future = Wrapper { magic: b"SynodSeg", version: 99 };
    assert_eq!(future.open(&tail.read_all().unwrap()).unwrap_err().kind(), ErrorKind::Unsupported);

    tail.write_at(&future.wrap(b""), 0).unwrap();
    assert_eq!(Log::open(Arc::new(disk), OPTIONS).err().unwrap().kind(), ErrorKind::Unsupported);
}

#[test]
fn damage_in_the_tail_outlives_a_cut_only_if_it_lies_before_the_cut() {
    for (keep, lost) in [(25, vec![]), (26, vec![]), (28, vec![27])] {
        let disk = disk_with(30);
        let mut log = open(&disk);
        disk.flip_bit(&tail_of(&disk).0, 8 * 900);
        assert_eq!(missing(&log), [27]);
        log.cut(point(keep)).unwrap();
        for index in keep + 1..=30 {
            log.append(point(index).key, &payload(index)).unwrap();
        }
        log.sync().unwrap();
        let known: Vec<_> = log.segments().holes().iter().map(|hole| hole.through.index).collect();
        assert_eq!((known, missing(&log)), (lost.clone(), lost), "cut to {keep}");
    }
}

#[test]
fn a_file_of_another_log_makes_it_mixed_only_as_far_as_that_file_reaches() {
    let (disk, other) = (disk_with(30), SimDisk::new(0));
    let mut log = open(&other);
    (1..=7).for_each(|index| log.append(point(index).key, &[0; 650]).unwrap());
    [&tail_of(&other).0, "watermark"].iter().for_each(|name| other.delete(name));
    disk.overwrite_with(&other);
    let log = open(&disk);
    assert_eq!([5, 6].map(|index| log.is_mixed_after(point(index))), [true, false]);
}

#[test]
fn on_a_real_disk_every_key_is_found_and_trimming_takes_whole_files() {
    let directory = tempfile::tempdir().unwrap();
    let folder = Arc::new(RealFolder::open(directory.path().join("a/b")).unwrap());
    let _lock = folder.lock().unwrap();
    assert_eq!(folder.lock().err().unwrap().kind(), ErrorKind::WouldBlock);
    let options = Options { segment_bytes: 1 << 20, ..OPTIONS };
    let mut log = Log::open(folder.clone(), options).unwrap();
    for index in 1..=10_000 {
        log.append(point(index).key, &payload(index)).unwrap();
    }
    log.sync().unwrap();
    let [first_file, second_file, ..] = log.segments().list()[..] else { panic!("it has rolled") };
    log.segments().trim(second_file.span.through.index - 1).unwrap();

    let log = Log::open(folder, options).unwrap();
    let (mut reader, trimmed) = (log.segments().reader(), log.segments().holes()[0].through);
    assert_eq!(trimmed, first_file.span.through);
    for key in (1..=100_000).step_by(73) {
        match reader.read(Seek::Key(key), u64::MAX, 1).unwrap() {
            Found::Records(records) => assert_eq!(records[0].payload, payload(key.div_ceil(10))),
            other => assert!(other == Found::Hole && key <= trimmed.key),
        }
    }
    assert_eq!(reader.read(Seek::Key(100_001), u64::MAX, 1).unwrap(), Found::End);
    assert_eq!(reader.read(Seek::Index(9000), 8999, 1).unwrap(), Found::End);
}

type Contents = Vec<Option<Vec<u8>>>;

/// Takes one random step. `states` is all that a crash may leave: the last synced, and each since.
fn step(log: &mut Log, states: &mut Vec<Contents>, random: &mut SmallRng) -> io::Result<()> {
    let mut next = states.last().unwrap().clone();
    let end = next.len() as u64;
    match random.random_range(0..20) {
        0..12 => {
            // Few lengths, so that a record often lands exactly where a cut one lay.
            let bytes = vec![random.random(); [0, 300, 300, 1200][random.random_range(0..4)]];
            next.push(Some(bytes.clone()));
            states.push(next);
            return log.append(point(end + 1).key, &bytes);
        }
        12..15 => return log.flush(),
        15..18 => log.sync()?,
        _ => {
            let keep = end.saturating_sub(random.random_range(0..15));
            let resume = keep + [0, 0, 1, 9][random.random_range(0..4)];
            next.truncate(keep as usize);
            next.resize(resume as usize, None);
            states.push(next);
            log.skip(point(keep), point(resume))?;
        }
    }
    states.drain(..states.len() - 1);
    Ok(())
}

#[test]
fn every_crash_leaves_a_prefix_that_holds_all_that_was_synced() {
    for seed in 0..3000 {
        let (disk, mut random) = (SimDisk::new(seed), SmallRng::seed_from_u64(seed));
        open(&disk).cut(Point::default()).unwrap();
        let mut states = vec![Contents::new()];
        for _ in 0..12 {
            disk.fail_after(random.random_range(0..80));
            if let Ok(mut log) = Log::open(Arc::new(disk.clone()), OPTIONS) {
                let found = contents(&log);
                assert!(states.contains(&found) && log.is_end_certain(), "seed {seed}");
                assert_eq!(log.segments().take_damage(), [], "seed {seed}");
                states = vec![found];
                while step(&mut log, &mut states, &mut random).is_ok() {}
            }
            if random.random() { disk.crash() } else { disk.kill() }
        }
    }
}
