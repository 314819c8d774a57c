use synod_segments::SimDisk;
use synod_types::{BatchBuilder, Tip};

use super::*;

fn open(disk: &SimDisk) -> io::Result<Files> {
    Files::open(Arc::new(disk.clone()), Options { owner: 7, segment_bytes: 2048 }, Counter::default())
}

/// Appends `batches` of ten transactions each, none of them known to be chosen.
fn lead(files: &mut Files, epoch: u64, after: u64, batches: u64) {
    let mut builder = BatchBuilder::new(Epoch(epoch), Tip { position: Position(after), ..Tip::default() });
    for _ in 0..batches {
        for number in 0..10 {
            builder.push(number, b"a change record");
        }
        files.append(&builder.take().unwrap(), Position(after)).unwrap();
    }
    files.sync().unwrap();
}

fn rejoin(disk: &SimDisk, closed: u64) -> io::Result<u64> {
    let mut files = open(disk)?;
    files.audit()?;
    files.cut(Position(closed))
}

#[test]
fn only_the_last_epochs_unagreed_transactions_are_counted_and_cut() {
    // Where epoch 31 closed: before all of it, inside a batch, between two, and after all of it.
    for (closed, unagreed) in [(500, 300), (655, 145), (700, 100), (800, 0)] {
        let disk = SimDisk::new(closed);
        let mut files = open(&disk).unwrap();
        lead(&mut files, 11, 0, 3);
        lead(&mut files, 31, 500, 30);
        assert_eq!(files.audit().unwrap(), Some(Epoch(31)));
        assert_eq!(files.cut(Position(closed)).unwrap(), unagreed);
        disk.crash();
        assert_eq!(rejoin(&disk, closed).unwrap(), 0);
        assert_eq!(open(&disk).unwrap().log.end().key, if closed == 500 { 30 } else { closed });
    }
}

#[test]
fn a_power_cut_at_any_step_of_a_rejoin_leaves_all_or_none_of_the_unagreed() {
    for seed in 0..20 {
        for steps in 0.. {
            let disk = SimDisk::new(seed);
            lead(&mut open(&disk).unwrap(), 11, 0, 30);
            disk.kill();
            disk.fail_after(steps);
            let first = rejoin(&disk, 95);
            disk.crash();
            let mut files = open(&disk).unwrap();
            assert_eq!((files.audit().unwrap(), files.damage.get()), (Some(Epoch(11)), 0));
            let second = files.cut(Position(95)).unwrap();
            assert!((90..=95).contains(&files.log.end().key), "seed {seed}, step {steps}");
            assert!(second == 0 || (second == 205 && first.is_err()), "seed {seed}, step {steps}: {second}");
            if first.is_ok() {
                break;
            }
        }
    }
}

#[test]
fn damage_to_any_file_is_noticed_and_leaves_a_binlog_that_works() {
    let whole = SimDisk::new(1);
    lead(&mut open(&whole).unwrap(), 11, 0, 30);
    let segments: Vec<_> = whole.files().into_iter().filter(|(name, _)| name != "watermark").collect();
    let harms: [fn(&SimDisk, &str); 3] =
        [|disk, name| disk.flip_bit(name, 800), |disk, name| disk.truncate(name, 100), SimDisk::delete];
    for (harm, (name, _)) in harms.iter().flat_map(|harm| segments[1..].iter().map(move |file| (harm, file)))
    {
        let disk = whole.copy();
        harm(&disk, name);
        let mut files = open(&disk).unwrap();
        assert_eq!((files.audit().unwrap(), files.damage.get()), (None, 1), "{name}");
        lead(&mut files, 21, 400, 1);
        assert_eq!((files.audit().unwrap(), files.damage.get()), (Some(Epoch(21)), 1), "{name}");
    }
}

#[test]
fn files_are_trimmed_only_once_all_in_them_is_chosen() {
    let disk = SimDisk::new(1);
    let mut files = open(&disk).unwrap();
    lead(&mut files, 11, 0, 100);
    assert!(files.log.segments().holes().is_empty());
    lead(&mut files, 21, 1000, 1);
    assert_eq!(files.log.segments().list().len(), KEEP_FILES);
    assert_eq!((files.audit().unwrap(), files.damage.get()), (Some(Epoch(21)), 0));
}
