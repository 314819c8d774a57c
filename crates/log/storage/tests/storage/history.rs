//! Reading, filling, scrubbing and trimming chosen entries.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use synod_segments::{RealFolder, Seek, Span};
use synod_storage::{FOUNDING, Read, Storage, span_of};
use synod_types::*;

use crate::support::*;

#[test]
fn only_chosen_entries_are_read_and_a_position_finds_its_batch() {
    let chain = Chain::through(40);
    let mut storage = open(&chain.on_disk(30)).storage;
    let mut reader = storage.history().reader();
    assert_eq!(reader.read(Seek::Key(56), 1 << 20).unwrap(), Read::Entries(chain.between(29, 30)));
    assert_eq!(reader.read(Seek::Key(57), 1 << 20).unwrap(), Read::End);
    storage.mark_chosen(Slot(31));
    assert_eq!(reader.read(Seek::Key(57), 1 << 20).unwrap(), Read::Entries(chain.between(30, 31)));
}

#[test]
fn a_skip_leaves_a_hole_that_only_the_chosen_entries_can_fill() {
    let (chain, disk) = (Chain::through(60), Chain::through(12).on_disk(5));
    let mut storage = open(&disk).storage;
    storage.write(&Write::Skip { keep: Slot(8), durable: chain.durable_at(60) }).unwrap();
    let history = storage.history();
    let hole = Span { after: span_of(&chain.0[7]).after, through: span_of(&chain.0[58]).through };
    assert_eq!(history.holes(), [hole]);

    let mut filler = history.filler();
    assert!(filler.push(&epoch_record(&chain.base_at(8), Epoch(22))).is_err());
    chain.between(8, 60).iter().for_each(|entry| filler.push(entry).unwrap());
    filler.finish().unwrap();
    disk.crash();
    assert_eq!(missing(&open(&disk).storage.history(), &chain), []);
}

#[test]
fn the_epochs_of_entries_chosen_since_the_saved_base_are_checked_too() {
    let chain = Chain::through(9);
    let mut storage = open(&chain.on_disk(1)).storage;
    storage.mark_chosen(Slot(9));
    let mut filler = storage.history().filler();
    assert!(filler.push(&epoch_record(&chain.base_at(4), Epoch(22))).is_err());
    assert!(filler.push(&chain.0[3]).is_ok());
}

#[test]
fn the_scrubber_finds_damage_that_nobody_reads() {
    let disk = Chain::through(60).on_disk(60);
    let history = open(&disk).storage.history();
    let files = disk.files();
    disk.flip_bit(&files[0].0, 8000);
    disk.delete(&files[2].0);
    disk.truncate(&files[4].0, 1000);
    assert_eq!(history.holes(), []);
    let mut scrubber = history.scrubber();
    while scrubber.step(500).unwrap() {}
    let damaged: Vec<_> = history.take_damage().into_iter().map(|(name, _)| name).collect();
    assert_eq!(damaged, [0, 2, 4].map(|at| files[at].0.clone()));
    assert_eq!(history.holes().len(), 3);
}

#[test]
fn a_tail_that_is_removed_under_the_writer_is_left_at_the_next_save() {
    let (chain, disk) = (Chain::through(8), Chain::through(5).on_disk(5));
    let mut storage = open(&disk).storage;
    disk.delete(&disk.files()[0].0);
    storage.write(&Write::Save(chain.durable_at(5))).unwrap();
    assert_eq!(missing(&storage.history(), &chain), [2, 3, 4, 5]);
    storage.write(&Write::Append(chain.between(5, 8))).unwrap();
    storage.sync().unwrap();
    disk.crash();
    assert_eq!(open(&disk).recovered.entries, chain.between(5, 8));
}

#[test]
fn trimming_stops_at_the_saved_base() {
    let (chain, disk) = (Chain::through(60), Chain::through(60).on_disk(30));
    let mut storage = open(&disk).storage;
    storage.mark_chosen(Slot(60));
    storage.history().trim(Slot(60)).unwrap();
    let holes = storage.history().holes();
    assert!(holes[0].after == FOUNDING && (20..=30).contains(&holes[0].through.index));
    disk.kill();
    assert_eq!(open(&disk).recovered.entries, chain.between(30, 60));
}

#[test]
fn a_reader_beside_a_writer_that_cuts_sees_chosen_entries_and_no_damage() {
    let (chain, directory) = (Chain::through(400), tempfile::tempdir().unwrap());
    let folder = Arc::new(RealFolder::open(&directory).unwrap());
    Storage::create(folder.clone(), &OPTIONS, founding()).unwrap();
    let mut storage = Storage::open(folder, &OPTIONS, FRESH).unwrap().storage;
    let history = storage.history();
    thread::scope(|scope| {
        let writer = scope.spawn(|| {
            let mut end = founding();
            for entry in &chain.0 {
                let mut doomed = end.clone();
                for _ in 0..3 {
                    let stale = batch(&doomed, [0], &[0; 900]);
                    doomed.advance(&stale);
                    storage.write(&Write::Append(vec![stale])).unwrap();
                }
                storage.write(&Write::Cut { after: end.slot }).unwrap();
                storage.write(&Write::Append(vec![entry.clone()])).unwrap();
                storage.mark_chosen(entry.slot);
                end.advance(entry);
            }
        });
        let mut reader = history.reader();
        while !writer.is_finished() {
            let slot = history.chosen().0;
            if slot > 1 {
                let read = reader.read_through(Seek::Index(slot), Slot(slot), 1 << 20).unwrap();
                assert_eq!(read, Read::Entries(chain.between(slot - 1, slot)));
            }
        }
    });
    assert_eq!((missing(&history, &chain), history.take_damage()), (vec![], vec![]));
}

#[test]
fn the_positions_held_leave_out_holes_and_what_is_not_chosen() {
    let chain = Chain::through(60);
    let mut storage = open(&Chain::through(12).on_disk(5)).storage;
    storage.write(&Write::Skip { keep: Slot(8), durable: chain.durable_at(20) }).unwrap();
    storage.write(&Write::Append(chain.between(20, 60))).unwrap();
    let held = |chosen| {
        let stretches = storage.history().positions(Position(chosen));
        stretches.into_iter().map(|(after, through)| (after.0, through.0)).collect::<Vec<_>>()
    };
    assert_eq!(held(100), [(0, 12), (36, 100)]);
    assert_eq!(held(36), [(0, 12)]);
}

#[test]
fn one_filler_fills_several_holes_from_the_first_slot_on_and_takes_nothing_unchosen() {
    let (chain, disk) = (Chain::through(21), created(0));
    let mut storage = open(&disk).storage;
    storage.write(&Write::Skip { keep: Slot(1), durable: chain.durable_at(20) }).unwrap();
    let history = storage.history();
    let mut filler = history.filler();
    assert!(filler.push(&chain.between(20, 21)[0]).is_err());
    assert!(filler.push(&Entry { slot: Slot(1), epoch: Epoch(0), ..chain.0[0].clone() }).is_err());

    chain.between(1, 5).iter().chain(&chain.between(8, 20)).for_each(|entry| filler.push(entry).unwrap());
    filler.finish().unwrap();
    assert_eq!(missing(&history, &chain), [6, 7, 8]);
    assert_eq!(
        disk.files().iter().filter(|(name, _)| name.ends_with(".patch")).count(),
        3,
        "the second is full"
    );
}

/// History keeps an epoch table of its own, so that its readers never wait for the core.
#[test]
fn entries_from_before_the_epoch_table_are_still_read_but_vouched_for_only_as_the_base_would() {
    for last in [Epoch(33), Epoch(22).forced_for(MEMBER, Duration::ZERO)] {
        let mut chain = Chain::through(5);
        for epoch in [Epoch(22), last] {
            chain.0.push(epoch_record(&chain.base_at(chain.end()), epoch));
        }
        let mut storage = open(&chain.on_disk(7)).storage;
        let mut durable = chain.durable_at(7);
        durable.base.forget_epochs(1, durable.base.tip.position);
        storage.write(&Write::Save(durable.clone())).unwrap();

        let history = storage.history();
        assert_eq!(missing(&history, &chain), []);
        for slot in (1..=8).map(Slot) {
            for epoch in [Epoch(0), Epoch(11), Epoch(22), last, last.next_for(MEMBER)] {
                let expected = durable.base.shares_chosen(slot, epoch);
                assert_eq!(history.includes(slot, epoch), expected, "slot {slot}, epoch {epoch}");
            }
        }
        assert!(!history.includes(Slot(6), last));
        assert!(history.filler().push(&Entry { epoch: last, ..chain.between(5, 6)[0].clone() }).is_err());
    }
}
