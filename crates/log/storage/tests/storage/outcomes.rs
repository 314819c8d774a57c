//! An ID is called absent only where that is certain, whatever happens to the files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use synod_segments::{Point, SimDisk, Span};
use synod_storage::{FOUNDING, Lookup, Outcomes, Spans, span_of};
use synod_types::*;

use crate::support::*;

/// Bits in two rows of a page, which its parity cannot mend.
const BEYOND_REPAIR: [u64; 2] = [300, 812];
const DAY: Duration = Duration::from_secs(24 * 3600);

fn hour(hours: u64) -> Duration {
    Duration::from_secs(1_000_000_000 + hours * 3600)
}

fn outcomes_of(disk: &SimDisk) -> Arc<Outcomes> {
    Arc::new(open(disk).storage.history().open_outcomes().unwrap())
}

/// The outcomes of a folder that holds all of `chain`, with none recorded yet.
fn beside(chain: &Chain) -> (SimDisk, Arc<Outcomes>) {
    let disk = chain.on_disk(chain.end());
    let outcomes = outcomes_of(&disk);
    (disk, outcomes)
}

/// Records an entry an hour, from hour 2 on.
fn record_hourly(outcomes: &Outcomes, chain: &Chain) {
    for entry in &chain.0 {
        outcomes.record(entry);
        outcomes.save(hour(entry.slot.0), DAY).unwrap();
    }
}

fn lookup(outcomes: &Outcomes, number: u64) -> Lookup {
    outcomes.lookup(TxnId { epoch: Epoch(11), number }).unwrap()
}

fn absent(through: u64) -> Lookup {
    Lookup::Absent { through: Position(through) }
}

/// Every entry that there could be, less those whose IDs are known.
fn lacking(outcomes: &Outcomes) -> Spans {
    let all = Span { after: FOUNDING, through: Point { index: u64::MAX, key: u64::MAX } };
    Spans::from_iter([all]).without(&outcomes.covered())
}

fn transfer(from: &Arc<Outcomes>, to: &Arc<Outcomes>, now: Duration) -> std::io::Result<()> {
    let repair = to.begin_repair();
    let mut export = from.export(&lacking(to));
    let Some(import) = repair.import(export.header()) else { return Ok(()) };
    while let Some(page) = export.next_page()? {
        import.add_page(page, now)?;
    }
    import.finish(export.completeness());
    Ok(())
}

#[test]
fn a_gap_limits_what_is_called_absent_until_it_is_closed() {
    let (chain, outcomes) = (Chain::through(20), outcomes_of(&created(0)));
    chain.between(1, 5).iter().chain(&chain.between(10, 20)).for_each(|entry| outcomes.record(entry));
    assert_eq!(
        [6, 14, 40].map(|number| lookup(&outcomes, number)),
        [Lookup::Committed, absent(6), Lookup::Committed]
    );
    chain.between(5, 10).iter().for_each(|entry| outcomes.record(entry));
    assert_eq!([14, 99].map(|number| lookup(&outcomes, number)), [Lookup::Committed, absent(36)]);
}

#[test]
fn outcomes_last_for_the_retention_and_then_leave_the_disk() {
    let chain = Chain::through(100);
    let (disk, outcomes) = beside(&chain);
    for entry in &chain.0 {
        outcomes.record(entry);
        outcomes.save(hour(entry.slot.0), DAY).unwrap();
    }
    disk.crash();
    let outcomes = outcomes_of(&disk);
    assert_eq!(
        [2 * 70, 2 * 76].map(|number| lookup(&outcomes, number)),
        [Lookup::Forgotten, Lookup::Committed]
    );
    assert!(disk.files().iter().filter(|(name, _)| name.starts_with("outcomes")).count() < 26);
}

#[test]
fn ten_million_ids_take_a_few_kilobytes_in_a_row_and_about_a_bit_each_with_gaps() {
    for (gaps, limit) in [(0.0, 10_000), (0.3, 1_400_000)] {
        let (disk, mut random) = (created(0), SmallRng::seed_from_u64(0));
        let (mut storage, mut end) = (open(&disk).storage, Chain::through(2).base_at(2));
        let outcomes = storage.history().open_outcomes().unwrap();
        for first in (0..10_000_000).step_by(100_000) {
            let entry = batch(&end, (first..first + 100_000).filter(|_| !random.random_bool(gaps)), b"");
            end.advance(&entry);
            let durable = Durable::new(MEMBER, Incarnation::FOUNDING, end.clone()).into();
            storage.write(&Write::Skip { keep: Base::FOUNDING_SLOT, durable }).unwrap();
            outcomes.record(&entry);
            outcomes.save(hour(0), DAY).unwrap();
        }
        assert_eq!(outcomes.saved(), outcomes.covered());
        let files = disk.files().into_iter().filter(|(name, _)| name.starts_with("outcomes"));
        let bytes: u64 = files.map(|(_, size)| size).sum();
        println!("{bytes} bytes with {gaps} of the numbers missing");
        assert!(bytes < limit);
    }
}

#[test]
fn a_damaged_page_is_fetched_again_from_a_peer() {
    let chain = Chain::through(20);
    let ((disk, ours), (_, theirs)) = (beside(&chain), beside(&chain));
    for entry in &chain.0 {
        for outcomes in [&ours, &theirs] {
            outcomes.record(entry);
            outcomes.save(hour(entry.slot.0), DAY).unwrap();
        }
    }
    BEYOND_REPAIR.iter().for_each(|&bit| disk.flip_bit("outcomes-00000001", bit));
    assert_eq!(lookup(&ours, 6), absent(0));
    transfer(&theirs, &ours, hour(20)).unwrap();
    assert_eq!([6, 99].map(|number| lookup(&ours, number)), [Lookup::Committed, absent(36)]);
}

/// After a force there may be no peer to ask.
#[test]
fn outcomes_outlast_a_flipped_bit_anywhere_in_each_of_their_files() {
    let chain = Chain::through(6);
    let (disk, outcomes) = beside(&chain);
    record_hourly(&outcomes, &chain);
    let answers = |outcomes: &Outcomes| Vec::from_iter((0..20).map(|number| lookup(outcomes, number)));
    let (right, files) = (answers(&outcomes), disk.files());
    for (name, size) in files.iter().filter(|(name, _)| name.starts_with("outcomes")) {
        for bit in 0..size * 8 {
            disk.flip_bit(name, bit);
            assert_eq!(answers(&outcomes_of(&disk)), right, "bit {bit} of {name}");
            disk.flip_bit(name, bit);
        }
    }
    // The damage is reported all the same, and once.
    disk.flip_bit("outcomes-00000001", 300);
    assert_eq!((answers(&outcomes), outcomes.losses()), (right, 1));
}

#[test]
fn no_mix_of_gaps_crashes_damage_and_snapshots_makes_a_chosen_id_absent() {
    let chain = Chain::through(60);
    let txns = chain.0.iter().filter_map(Entry::batch).flat_map(Batch::txns);
    let positions: BTreeMap<_, _> = txns.map(|txn| (txn.id.number, txn.position)).collect();
    for seed in 0..500 {
        let (mut random, disks) = (SmallRng::seed_from_u64(seed), [created(seed), created(!seed)]);
        for disk in &disks {
            let mut storage = open(disk).storage;
            storage.write(&Write::Append(chain.0.clone())).unwrap();
            storage.write(&Write::Save(chain.durable_at(60))).unwrap();
        }
        let mut nodes = disks.each_ref().map(outcomes_of);
        for now in (0..100).map(hour) {
            let at = random.random_range(0..2);
            let (disk, node) = (&disks[at], nodes[at].clone());
            match random.random_range(0..12) {
                0..5 => {
                    let next = node.through().index as usize - 1;
                    let from = if random.random() { next } else { random.random_range(0..60) };
                    chain.0.iter().skip(from).take(3).for_each(|entry| node.record(entry));
                }
                5..9 => node.save(now, 2 * DAY).unwrap(),
                9 => transfer(&nodes[1 - at], &node, now).unwrap(),
                10 => {
                    let files = disk.files();
                    let mut ours = files.iter().filter(|(name, _)| name.starts_with("outcomes")).cycle();
                    ours.nth(random.random_range(0..9))
                        .inspect(|(name, _)| [200, 712].iter().for_each(|&bit| disk.flip_bit(name, bit)));
                }
                _ => {
                    disk.fail_after(random.random_range(0..10));
                    let _ = node.save(now, 2 * DAY);
                    disk.crash();
                    nodes[at] = outcomes_of(disk);
                }
            }
            let number = random.random_range(0..130);
            match (lookup(&nodes[at], number), positions.get(&number)) {
                (Lookup::Committed, None) => panic!("seed {seed}: {number} was never chosen"),
                (Lookup::Absent { through }, Some(&position)) => assert!(through < position, "seed {seed}"),
                _ => {}
            }
        }
        chain.0.iter().for_each(|entry| nodes[0].record(entry));
        assert_eq!(nodes[0].through(), span_of(&chain.0[58]).through);
    }
}

#[test]
fn a_clock_that_reads_differently_after_a_restart_forgets_nothing() {
    let chain = Chain::through(10);
    let (disk, outcomes) = beside(&chain);
    record_hourly(&outcomes, &chain);
    disk.crash();
    let outcomes = outcomes_of(&disk);
    (1000..1010).for_each(|now| outcomes.save(hour(now), DAY).unwrap());
    assert_eq!(lookup(&outcomes, 6), Lookup::Committed);
}

#[test]
fn restarts_do_not_keep_outcomes_for_ever() {
    let chain = Chain::through(10);
    let (disk, mut outcomes) = beside(&chain);
    chain.0.iter().for_each(|entry| outcomes.record(entry));
    // Each process runs for half an hour, and finds the clock where the last one did.
    for life in 1..=54 {
        for now in [hour(0), hour(0) + DAY / 48] {
            outcomes.save(now, DAY).unwrap();
        }
        disk.crash();
        outcomes = outcomes_of(&disk);
        assert!(life > 48 || lookup(&outcomes, 6) == Lookup::Committed, "forgotten in life {life}");
    }
    assert_eq!(lookup(&outcomes, 6), Lookup::Forgotten);
}

#[test]
fn a_sequel_expires_with_its_original_and_takes_no_later_id_with_it() {
    let sequel = |number| TxnId { epoch: Epoch(11), number }.sequel().number;
    let mut chain = Chain::through(3);
    chain.0.push(batch(&chain.base_at(3), [sequel(9), 8], b"note"));
    let (_, outcomes) = beside(&chain);
    record_hourly(&outcomes, &chain);
    assert_eq!([9, sequel(9)].map(|number| lookup(&outcomes, number)), [absent(4), Lookup::Committed]);
    for hours in [10, 50] {
        outcomes.save(hour(hours), DAY).unwrap();
    }
    assert_eq!([9, sequel(9)].map(|number| lookup(&outcomes, number)), [Lookup::Forgotten; 2]);
    assert_eq!([10, sequel(10)].map(|number| lookup(&outcomes, number)), [absent(4); 2]);
}

#[test]
fn pages_from_a_peer_keep_their_age_whatever_the_two_clocks_read() {
    let chain = Chain::through(20);
    let (_, theirs) = beside(&chain);
    record_hourly(&theirs, &chain);
    for now in [0, 1000] {
        let (_, ours) = beside(&chain);
        transfer(&theirs, &ours, hour(now)).unwrap();
        // The first page was closed 15 hours before the transfer.
        ours.save(hour(now + 8), DAY).unwrap();
        assert_eq!(lookup(&ours, 6), Lookup::Committed);
        ours.save(hour(now + 10), DAY).unwrap();
        assert_eq!([6, 30].map(|number| lookup(&ours, number)), [Lookup::Forgotten, Lookup::Committed]);
    }
}

#[test]
fn outcomes_are_saved_no_further_than_the_log_and_yet_keep_up_with_it() {
    let (chain, disk) = (Chain::through(20), created(0));
    let mut storage = open(&disk).storage;
    let outcomes = storage.history().open_outcomes().unwrap();
    for entry in &chain.0 {
        storage.write(&Write::Save(chain.durable_at(entry.slot.0 - 1))).unwrap();
        storage.write(&Write::Append(vec![entry.clone()])).unwrap();
        outcomes.record(entry);
        outcomes.save(hour(entry.slot.0), DAY).unwrap();
    }
    drop(storage);
    disk.crash();
    assert_eq!([38, 40].map(|number| lookup(&outcomes_of(&disk), number)), [Lookup::Committed, absent(34)]);
}

/// Trimming waits for saved outcomes, so whatever they trail by stays on the disk.
#[test]
fn outcomes_are_saved_right_up_to_a_base_that_is_saved_less_often() {
    let chain = Chain::through(20);
    let mut storage = open(&created(0)).storage;
    let outcomes = storage.history().open_outcomes().unwrap();
    for entry in &chain.0 {
        storage.write(&Write::Append(vec![entry.clone()])).unwrap();
        outcomes.record(entry);
        let is_base_due = entry.slot.0 % 5 == 0;
        if is_base_due {
            storage.write(&Write::Save(chain.durable_at(entry.slot.0 - 1))).unwrap();
        }
        outcomes.save(Duration::ZERO, DAY).unwrap();
        if is_base_due {
            assert_eq!(outcomes.saved().unbroken_through().index, entry.slot.0 - 1);
        }
    }
}

#[test]
fn outcomes_that_have_outlived_their_log_are_discarded() {
    let chain = Chain::through(20);
    let (disk, outcomes) = beside(&chain);
    record_hourly(&outcomes, &chain);
    ["state-a", "state-b"].iter().for_each(|name| disk.delete(name));
    assert_eq!(lookup(&outcomes_of(&disk), 6), absent(0));
}

#[test]
fn a_peer_s_outcomes_are_taken_only_if_this_log_has_their_entries() {
    let chain = Chain::through(20);
    let (_, theirs) = beside(&chain);
    record_hourly(&theirs, &chain);
    // The second log was forced to go on from slot 10, and has since grown longer than the peer's.
    let (mut forced, mut end) = (Chain::through(10), chain.base_at(10));
    for round in 2..20 {
        forced.0.push(epoch_record(&end, Epoch(10 * round + 1)));
        end.advance(forced.0.last().unwrap());
    }
    for log in [Chain::through(10), forced] {
        let (_, ours) = beside(&log);
        transfer(&theirs, &ours, hour(0)).unwrap();
        assert_eq!(lookup(&ours, 30), absent(0));
    }
}

fn pages_on(disk: &SimDisk) -> usize {
    disk.files().iter().filter(|(name, _)| name.starts_with("outcomes-")).count()
}

#[test]
fn a_page_is_closed_about_hourly_and_removed_when_it_expires() {
    let chain = Chain::through(30);
    let (disk, outcomes) = beside(&chain);
    for entry in &chain.0 {
        outcomes.record(entry);
        outcomes.save(Duration::from_secs(7 * 60 * entry.slot.0), DAY).unwrap();
    }
    assert_eq!(pages_on(&disk), 2);

    outcomes.save(DAY / 2, DAY).unwrap();
    outcomes.save(2 * DAY, DAY).unwrap();
    assert_eq!(pages_on(&disk), 0);
    assert_eq!([61, 62].map(|number| lookup(&outcomes, number)), [Lookup::Forgotten, absent(56)]);

    // With nothing left to age, a save writes nothing.
    let operations = disk.operations();
    outcomes.save(3 * DAY, DAY).unwrap();
    assert_eq!(disk.operations(), operations);
}

#[test]
fn the_newest_run_beyond_a_gap_need_not_be_recorded_again() {
    let (chain, outcomes) = (Chain::through(20), outcomes_of(&created(0)));
    for (after, through) in [(5, 8), (12, 20), (13, 14), (1, 12)] {
        chain.between(after, through).iter().for_each(|entry| outcomes.record(entry));
    }
    assert_eq!(outcomes.through().index, 20);
}

#[test]
fn a_page_that_is_damaged_during_a_transfer_voids_the_transfer() {
    let chain = Chain::through(20);
    let ((disk, ours), (_, theirs)) = (beside(&chain), beside(&chain));
    record_hourly(&theirs, &chain);
    let repair = ours.begin_repair();
    let mut export = theirs.export(&lacking(&ours));
    let import = repair.import(export.header()).unwrap();
    while let Some(page) = export.next_page().unwrap() {
        import.add_page(page, hour(20)).unwrap();
    }
    BEYOND_REPAIR.iter().for_each(|&bit| disk.flip_bit("outcomes-00000001", bit));
    assert_eq!((ours.losses(), lookup(&ours, 6), ours.losses()), (0, absent(0), 1));

    import.finish(export.completeness());
    assert_eq!(lookup(&ours, 6), absent(0));
}

#[test]
fn outcomes_wait_for_a_log_whose_base_is_not_saved_however_often_they_are_saved() {
    let chain = Chain::through(20);
    let outcomes = outcomes_of(&chain.on_disk(5));
    record_hourly(&outcomes, &chain);
    assert_eq!(outcomes.saved().unbroken_through().index, 5);
}

#[test]
fn a_restart_keeps_how_far_outcomes_are_saved_which_log_they_are_of_and_their_age() {
    let chain = Chain::through(20);
    let (disk, theirs) = beside(&chain);
    record_hourly(&theirs, &chain);
    disk.crash();
    let theirs = outcomes_of(&disk);
    assert_eq!(theirs.saved().unbroken_through().index, 20);

    let (_, behind) = beside(&Chain::through(10));
    transfer(&theirs, &behind, hour(0)).unwrap();
    assert_eq!(lookup(&behind, 30), absent(0));

    let (_, ours) = beside(&chain);
    transfer(&theirs, &ours, hour(0)).unwrap();
    ours.save(hour(10), DAY).unwrap();
    assert_eq!(lookup(&ours, 6), Lookup::Forgotten);
}

#[test]
fn ids_that_nobody_can_supply_are_never_called_absent() {
    let chain = Chain::through(20);
    let (disk, outcomes) = beside(&chain);
    let gap = Span { after: FOUNDING, through: span_of(&chain.0[18]).through };
    outcomes.begin_repair().give_up(gap, Some(Epoch(11)));
    outcomes.save(hour(0), DAY).unwrap();
    assert_eq!((outcomes.through().index, lookup(&outcomes, 6)), (20, Lookup::Forgotten));

    // That too holds only of this log.
    ["state-a", "state-b"].iter().for_each(|name| disk.delete(name));
    assert_eq!(lookup(&outcomes_of(&disk), 6), absent(0));
}

#[test]
fn a_peer_sends_only_the_pages_beyond_what_is_here() {
    let chain = Chain::through(20);
    let ((_, ours), (_, theirs)) = (beside(&chain), beside(&chain));
    // A page is closed at every third entry, the last of them at slot 20.
    record_hourly(&theirs, &chain);
    chain.between(1, 17).iter().for_each(|entry| ours.record(entry));
    let mut export = theirs.export(&lacking(&ours));
    assert_eq!(std::iter::from_fn(|| export.next_page().unwrap()).count(), 1);
}

#[test]
fn a_full_page_is_closed_at_once_and_read_only_for_numbers_near_its_own() {
    let mut chain = Chain::through(2);
    let numbers = (0..1 << 20).chain([(1 << 20) + 1]);
    chain.0.push(batch(&chain.base_at(2), numbers, b""));
    let disk = created(0);
    let mut storage = open(&disk).storage;
    storage.write(&Write::Skip { keep: Base::FOUNDING_SLOT, durable: chain.durable_at(3) }).unwrap();
    let outcomes = storage.history().open_outcomes().unwrap();
    chain.0.iter().for_each(|entry| outcomes.record(entry));
    outcomes.save(hour(0), DAY).unwrap();
    assert_eq!((pages_on(&disk), lookup(&outcomes, 1 << 20)), (1, absent((1 << 20) + 1)));

    let before = disk.bytes_read();
    lookup(&outcomes, 1 << 21);
    assert_eq!(disk.bytes_read(), before);
}
