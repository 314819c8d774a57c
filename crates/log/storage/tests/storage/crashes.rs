//! The crash contract of `Write`, under seeded failures at every kind of step, recovery's included.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use synod_segments::SimDisk;
use synod_storage::{Error, Opened, Storage};
use synod_types::*;

use crate::support::*;

/// What a folder holds after some prefix of the writes.
#[derive(Clone)]
struct Model {
    chain: Chain,
    durable: Durable,
    /// Slots that have been skipped or may have been trimmed.
    excused: Vec<u64>,
}

impl Model {
    fn recovered(&self, verified: bool) -> Recovered {
        let entries = self.chain.between(self.durable.base.slot.0, self.chain.end());
        Recovered { durable: self.durable.clone(), entries, verified }
    }
}

struct Run {
    random: SmallRng,
    /// All that a crash may leave: the last state that was synced, and each since.
    states: Vec<Model>,
    epochs: u64,
}

impl Run {
    fn grow(&mut self, chain: &mut Chain) -> Entry {
        let end = chain.base_at(chain.end());
        let entry = if end.epoch() != Epoch(self.epochs) {
            epoch_record(&end, Epoch(self.epochs))
        } else {
            let payload = vec![self.random.random(); [10, 200, 700][self.random.random_range(0..3)]];
            batch(&end, [self.random.random()], &payload)
        };
        chain.0.push(entry.clone());
        entry
    }

    fn step(&mut self, storage: &mut Storage) -> Result<(), Error> {
        let mut next = self.states.last().unwrap().clone();
        let (base, end) = (next.durable.base.slot.0, next.chain.end());
        let slot = self.random.random_range(base..=end);
        let write = match self.random.random_range(0..20) {
            0..10 => {
                let first = self.grow(&mut next.chain);
                self.states.push(next.clone());
                Write::Append(vec![first, self.grow(&mut next.chain)])
            }
            10..14 => {
                storage.sync()?;
                self.states = vec![next];
                return Ok(());
            }
            14 => {
                self.states.iter_mut().for_each(|state| state.excused.extend(2..=base / 2));
                return Ok(storage.history().trim(Slot(base / 2))?);
            }
            15 | 16 => {
                next.chain.0.truncate(slot as usize - 1);
                self.epochs += 1;
                Write::Cut { after: Slot(slot) }
            }
            17 | 18 => {
                (next.durable.base, next.durable.promised) = (next.chain.base_at(slot), Epoch(self.epochs));
                Write::Save(Box::new(next.durable.clone()))
            }
            _ => {
                next.chain.0.truncate(slot as usize - 1);
                self.epochs += 1;
                for _ in 0..self.random.random_range(0..6) {
                    next.excused.push(self.grow(&mut next.chain).slot.0);
                }
                next.durable.base = next.chain.base_at(next.chain.end());
                Write::Skip { keep: Slot(slot), durable: Box::new(next.durable.clone()) }
            }
        };
        self.states.push(next);
        storage.write(&write).inspect_err(|_| assert!(storage.sync().is_err(), "an error is final"))
    }

    /// Checks an opened folder, and returns the state that it is in.
    fn check(&self, opened: &Opened, seed: u64) -> Model {
        assert_eq!(opened.reincarnation, None, "seed {seed}: a crash must not cost the vote");
        let state =
            self.states.iter().rfind(|state| state.recovered(opened.recovered.verified) == opened.recovered);
        let state = state.unwrap_or_else(|| panic!("seed {seed}: not a prefix of the writes"));
        for slot in missing(&opened.storage.history(), &state.chain) {
            assert!(state.excused.contains(&slot), "seed {seed}: slot {slot} is lost");
        }
        state.clone()
    }

    /// Runs a new folder through `lives` processes, each of which fails at a random operation.
    fn lives(seed: u64, lives: usize) -> (Self, SimDisk) {
        let durable = Durable::new(MEMBER, Incarnation::FOUNDING, founding());
        let states = vec![Model { chain: Chain::default(), durable, excused: Vec::new() }];
        let (mut run, disk) =
            (Self { random: SmallRng::seed_from_u64(seed), states, epochs: 1 }, created(seed));
        for _ in 0..lives {
            disk.fail_after(run.random.random_range(0..120));
            if let Ok(mut opened) = try_open(&disk) {
                run.states = vec![run.check(&opened, seed)];
                // Receipts must never take the work of a crash for a rollback.
                drop(opened.storage.write(&Write::Verified));
                while run.step(&mut opened.storage).is_ok() {}
            }
            if run.random.random() { disk.crash() } else { disk.kill() }
        }
        (run, disk)
    }
}

#[test]
fn every_crash_leaves_a_prefix_of_the_writes_and_the_vote() {
    for seed in 0..4000 {
        let (run, disk) = Run::lives(seed, 10);
        run.check(&open(&disk), seed);
    }
}

#[test]
fn after_a_power_cut_and_any_damage_a_folder_has_lost_either_nothing_or_its_vote() {
    damage_after(|_, disk, _| disk.crash());
}

/// Recovery vouches for the tail that it finds, though no writer had synced it.
#[test]
fn after_a_recovery_and_any_damage_a_folder_has_lost_either_nothing_or_its_vote() {
    damage_after(|run, disk, seed| run.states = vec![run.check(&open(disk), seed)]);
}

fn damage_after(prelude: fn(&mut Run, &SimDisk, u64)) {
    let mut reincarnated = 0;
    for seed in 0..6000 {
        let (mut run, disk) = Run::lives(seed, 3);
        prelude(&mut run, &disk, seed);
        for _ in 0..run.random.random_range(1..3) {
            let files = disk.files();
            let (name, size) = &files[run.random.random_range(0..files.len())];
            match run.random.random_range(0..3) {
                0 => disk.flip_bit(name, run.random.random_range(0..=size * 8)),
                1 => disk.truncate(name, run.random.random_range(0..=*size)),
                _ => disk.delete(name),
            }
        }
        // The evidence has to outlive a crash during recovery.
        disk.fail_after(run.random.random_range(0..40));
        drop(try_open(&disk));
        disk.crash();

        let Opened { storage, recovered, .. } = open(&disk);
        let has_vote = recovered.durable.node.incarnation == Incarnation::FOUNDING;
        let explains = |state: &&Model| match state.recovered(recovered.verified) {
            whole if has_vote => whole == recovered,
            whole => {
                whole.durable.base == recovered.durable.base && whole.entries.starts_with(&recovered.entries)
            }
        };
        match run.states.iter().rfind(explains) {
            Some(state) => drop(missing(&storage.history(), &state.chain)),
            None => assert!(!has_vote && recovered.durable.base == Base::default(), "seed {seed}"),
        }
        reincarnated += usize::from(!has_vote);
    }
    assert!((1000..5000).contains(&reincarnated), "both ends are reached: {reincarnated}");
}

/// A crash leaves the skip in one copy of the state. Another ends the recovery that finishes it, and then one copy is lost.
#[test]
fn a_skip_that_a_recovery_has_begun_is_not_forgotten_with_one_copy_of_the_state() {
    let chain = Chain::through(8);
    for (in_skip, in_recovery) in (0..12).flat_map(|first| (0..60).map(move |second| (first, second))) {
        for lost in ["state-a", "state-b"] {
            let disk = chain.on_disk(3);
            let mut storage = open(&disk).storage;
            disk.fail_after(in_skip);
            drop(storage.write(&Write::Skip { keep: Slot(5), durable: chain.durable_at(5) }));
            drop(storage);
            disk.crash();
            disk.fail_after(in_recovery);
            drop(try_open(&disk));
            disk.crash();
            disk.delete(lost);

            let Recovered { durable, entries, .. } = open(&disk).recovered;
            let is_whole = [(Slot(3), 5), (Slot(5), 0)].contains(&(durable.base.slot, entries.len()));
            let has_vote = durable.node.incarnation == Incarnation::FOUNDING;
            assert!(is_whole || !has_vote, "after {in_skip} and {in_recovery} steps, without {lost}");
        }
    }
}
