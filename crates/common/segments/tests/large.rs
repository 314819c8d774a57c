//! Segments that are larger than the stride of their index and than one read of a scan.

use std::sync::Arc;

use synod_segments::{Folder, Found, Log, Options, Point, Seek, SimDisk};

const OPTIONS: Options = Options { owner: 7, segment_bytes: 3 << 20 };

/// A stride of the index, a few records, and what is read ahead of each. It is a quarter of a segment.
const SEEK_BYTES: u64 = 768 << 10;

fn open(disk: &SimDisk) -> Log {
    Log::open(Arc::new(disk.clone()), OPTIONS).unwrap()
}

fn point(index: u64) -> Point {
    Point { index, key: index }
}

/// Appends records of that size up to index `last`. Each begins with its index.
fn extend(log: &mut Log, last: u64, bytes: usize) {
    for index in log.end().index + 1..=last {
        log.append(index, &[&index.to_le_bytes()[..], &vec![0; bytes]].concat()).unwrap();
    }
    log.sync().unwrap();
}

/// Seeks each record with a new reader, and returns the most that one seek has read.
fn seek_each(disk: &SimDisk, log: &Log) -> u64 {
    let seek = |index: u64| {
        let before = disk.bytes_read();
        match log.segments().reader().read(Seek::Index(index), u64::MAX, 1).unwrap() {
            Found::Records(records) => assert!(records[0].payload.starts_with(&index.to_le_bytes())),
            other => panic!("record {index}: {other:?}"),
        }
        disk.bytes_read() - before
    };
    (1..=log.end().index).map(seek).max().unwrap()
}

/// An index that outlived a cut would point into the middle of the new records, which would pass for damaged.
#[test]
fn a_seek_reads_one_stride_in_a_sealed_segment_and_in_the_tail_before_and_after_a_cut() {
    for keep in [40, 110] {
        let disk = SimDisk::new(0);
        let mut log = open(&disk);
        extend(&mut log, 170, 30_000);
        assert!(seek_each(&disk, &log) < SEEK_BYTES);

        log.cut(point(keep)).unwrap();
        extend(&mut log, 200, 20_000);
        assert!(seek_each(&disk, &log) < SEEK_BYTES, "cut to {keep}");
        disk.kill();
        assert!(seek_each(&disk, &open(&disk)) < SEEK_BYTES, "cut to {keep}, and restarted");
    }
}

#[test]
fn a_damaged_index_costs_only_time() {
    let disk = SimDisk::new(0);
    extend(&mut open(&disk), 45, 80_000);
    let (name, size) = disk.files().swap_remove(0);
    // The offset of the last place in the index.
    disk.flip_bit(&name, 8 * (size - 32) + 9);
    assert!(seek_each(&disk, &open(&disk)) > SEEK_BYTES);
}

/// The search for the next header reads piece by piece, and a header may lie across two pieces.
#[test]
fn the_record_after_a_damaged_one_is_found_wherever_it_starts() {
    for bytes in (16_000..16_600).step_by(8).chain([100_000]) {
        let disk = SimDisk::new(0);
        let mut log = open(&disk);
        extend(&mut log, 1, bytes);
        extend(&mut log, 2, 0);
        disk.flip_bit(&disk.files()[0].0, 8 * 30);
        let found = log.segments().reader().read(Seek::Index(2), u64::MAX, 1).unwrap();
        assert!(matches!(found, Found::Records(_)), "after {bytes} bytes");
    }
}

#[test]
fn a_read_of_the_tail_stops_short_of_the_zeros_ahead_of_it() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk);
    extend(&mut log, 1, 100_000);
    let before = disk.bytes_read();
    log.segments().reader().read(Seek::Index(1), u64::MAX, 1 << 20).unwrap();
    assert!(disk.bytes_read() - before < 110_000);
}

#[test]
fn the_record_after_a_long_run_of_damaged_ones_is_found_even_if_it_is_empty() {
    for damaged in [1, 100] {
        let disk = SimDisk::new(0);
        let mut log = open(&disk);
        (0..=damaged).for_each(|_| log.append(0, b"").unwrap());
        log.sync().unwrap();
        let tail = disk.open(&disk.files()[0].0).unwrap().unwrap();
        tail.write_at(&vec![1; 48 * damaged as usize], 24).unwrap();
        let found = log.segments().reader().read(Seek::Index(damaged + 1), u64::MAX, 1).unwrap();
        assert!(matches!(found, Found::Records(_)), "after {damaged} records");
    }
}

#[test]
fn a_cut_within_the_tail_starts_no_new_file() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk);
    extend(&mut log, 50, 30_000);
    log.cut(point(25)).unwrap();
    assert_eq!(log.segments().list().len(), 1);
}

/// Each time that a write outgrows the file, it waits for a sync. A failover may be waiting for all of those.
#[test]
fn a_slow_disk_does_not_sync_again_and_again_to_grow_a_new_file() {
    const WRITES: u64 = 300;
    let disk = SimDisk::new(0);
    let mut log = open(&disk);
    log.allow_overrun(1 << 20);
    log.skip(point(0), point(1)).unwrap();
    let before = disk.operations();
    for index in 2..2 + WRITES {
        log.append(index, &[0; 8000]).unwrap();
        log.flush().unwrap();
    }
    assert_eq!(disk.operations() - before, WRITES);
}

/// With reads of a whole step, the record that crosses the step's end would fetch a second megabyte.
#[test]
fn a_scrub_reads_in_small_pieces() {
    let disk = SimDisk::new(0);
    let mut log = open(&disk);
    extend(&mut log, 4000, 1000);
    let before = disk.bytes_read();
    log.segments().reader().uncached().read(Seek::Index(1), u64::MAX, 1 << 20).unwrap();
    let read = disk.bytes_read() - before;
    assert!((1024 << 10..1100 << 10).contains(&read), "{read} bytes");
}
