//! Which folders keep their vote, which lose it, and which are refused.

use std::process::Command;
use std::sync::Arc;

use synod_segments::{Folder, RealFolder, SimDisk, Wrapper};
use synod_storage::{Error, Opened, Options, Reincarnation, Storage};
use synod_types::*;

use crate::support::*;

fn tail_of(disk: &SimDisk) -> (String, u64) {
    disk.files().into_iter().find(|(name, _)| name.ends_with(".tail")).unwrap()
}

#[test]
fn an_empty_folder_knows_nothing_and_has_no_vote() {
    let disk = SimDisk::new(0);
    let opened = open(&disk);
    assert_eq!(opened.reincarnation, Some(Reincarnation::Empty));
    assert_eq!(opened.recovered.durable, Durable::new(MEMBER, FRESH, Base::default()));
    drop(opened);
    assert_eq!(open(&disk).reincarnation, None);
}

#[test]
fn a_copy_loses_its_vote_and_nothing_else() {
    let chain = Chain::through(40);
    let disk = chain.on_disk(30);
    let copy = disk.copy();
    drop(open(&disk));
    disk.overwrite_with(&copy);
    for (disk, reincarnation) in [(copy, Reincarnation::Copied), (disk, Reincarnation::RolledBack)] {
        let opened = open(&disk);
        assert_eq!(opened.reincarnation, Some(reincarnation));
        assert_eq!(
            (opened.recovered.durable.node.incarnation, opened.recovered.durable.promised),
            (FRESH, Epoch(11))
        );
        assert_eq!(opened.recovered.entries, chain.between(30, 40));
        assert_eq!(missing(&opened.storage.history(), &chain), []);
    }
}

/// A log with the same first `shared` slots as [`Chain::through`], and another epoch's after them.
fn branch(shared: u64, last: u64, payload_bytes: usize) -> Chain {
    let mut chain = Chain::through(shared);
    chain.0.push(epoch_record(&chain.base_at(shared), Epoch(22)));
    while chain.end() < last {
        chain.0.push(batch(&chain.base_at(chain.end()), [chain.end()], &vec![0; payload_bytes]));
    }
    chain
}

#[test]
fn entries_of_an_old_backup_copied_among_the_files_are_never_served_or_recovered_later() {
    for (shared, payload_bytes) in (3..30).flat_map(|shared| [(shared, 30), (shared, 400)]) {
        let chains = [Chain::through(60), branch(shared, 60, payload_bytes)];
        for (ours, backup) in [(0, 1), (1, 0)] {
            let disk = chains[ours].on_disk(2);
            disk.overwrite_with(&chains[backup].on_disk(2));
            let first = open(&disk).recovered;
            let mut opened = open(&disk);
            assert_eq!((opened.reincarnation, &opened.recovered), (None, &first));

            // Whichever it has recovered, the leader makes it hold ours, and that is chosen.
            let chain = &chains[ours];
            let same = 2 + first.entries.iter().zip(&chain.0[1..]).take_while(|(a, b)| a == b).count() as u64;
            opened.storage.write(&Write::Cut { after: Slot(same) }).unwrap();
            opened.storage.write(&Write::Append(chain.between(same, 60))).unwrap();
            opened.storage.mark_chosen(Slot(60));
            assert_eq!(missing(&opened.storage.history(), chain), []);
        }
    }
}

/// A real folder, `log`, and a shell beside it.
struct Real {
    root: tempfile::TempDir,
    options: Options,
}

impl Real {
    fn new() -> Self {
        // Receipts go by the cluster's ID, and the whole machine shares them.
        let options = Options { cluster: ClusterId(rand::random()), ..OPTIONS };
        let real = Self { root: tempfile::tempdir().unwrap(), options };
        Storage::create(real.folder(), &options, founding()).unwrap();
        real
    }

    fn folder(&self) -> Arc<RealFolder> {
        Arc::new(RealFolder::open(self.root.path().join("log")).unwrap())
    }

    /// Runs `line`, and then opens the folder.
    fn after(&self, line: &str) -> (Option<Reincarnation>, bool) {
        // Time stamps tick in milliseconds.
        let line = format!("sleep 0.02; {line}");
        assert!(Command::new("sh").args(["-ec", &line]).current_dir(&self.root).status().unwrap().success());
        let opened = Storage::open(self.folder(), &self.options, FRESH).unwrap();
        (opened.reincarnation, opened.recovered.verified)
    }

    fn reboot(&self) -> String {
        format!("rm -f /dev/shm/synod-{}-*", self.options.cluster)
    }
}

impl Drop for Real {
    fn drop(&mut self) {
        Command::new("sh").args(["-c", &self.reboot()]).status().ok();
    }
}

/// No receipt outlives the reboot, so only the identities of the files can tell.
#[test]
fn real_copying_tools_that_make_new_files_are_caught_even_after_a_reboot() {
    for restore in ["rm -r log; cp -a old log", "cp old/state-a x; mv x log/state-a"] {
        for reboots in [false, true] {
            let real = Real::new();
            assert_eq!(real.after("cp -a log old").0, None, "being copied from changes nothing");
            let line = if reboots { format!("{restore}; {}", real.reboot()) } else { restore.into() };
            assert_eq!(real.after(&line).0, Some(Reincarnation::Copied), "{line}");
        }
    }
}

#[test]
fn real_copying_tools_that_write_in_place_are_caught_by_the_receipt() {
    for restore in [
        "cp -a old/* log/",
        "cd old; for file in *; do dd if=$file of=../log/$file conv=notrunc status=none; done",
    ] {
        let real = Real::new();
        assert_eq!(real.after("cp -a log old").0, None, "being copied from changes nothing");
        assert_eq!(real.after(restore).0, Some(Reincarnation::RolledBack), "{restore}");
    }
}

#[test]
fn tools_that_change_no_byte_take_no_vote_even_after_a_reboot() {
    for line in [
        "chown -R $(id -u) log",
        "chmod -R go-rwx log",
        "touch log log/*",
        "cp -al log links",
        "mv log x; mv x log",
    ] {
        let real = Real::new();
        assert_eq!(real.after(line), (None, true), "{line}");
        assert_eq!(real.after(&format!("rm -rf links; {line}; {}", real.reboot())), (None, false), "{line}");
    }
}

/// A snapshot is taken before each kind of write, and put back under the running machine after it.
#[test]
fn a_receipt_exposes_the_loss_of_any_synced_write() {
    let (chain, other) = (Chain::through(40), branch(20, 25, 30));
    for writes in [
        vec![Write::Append(Chain::through(41).between(40, 41))],
        vec![Write::Save(chain.durable_at(10))],
        vec![Write::Cut { after: Slot(20) }, Write::Append(other.between(20, 25))],
        vec![Write::Skip { keep: Slot(10), durable: Chain::through(50).durable_at(50) }],
    ] {
        let disk = chain.on_disk(10);
        let mut storage = open(&disk).storage;
        let snapshot = disk.snapshot();
        writes.iter().for_each(|write| storage.write(write).unwrap());
        storage.sync().unwrap();
        disk.kill();
        snapshot.take_place_of(&disk);
        assert_eq!(open(&snapshot).reincarnation, Some(Reincarnation::RolledBack), "{writes:?}");
        assert!(matches!(
            open(&disk),
            Opened { reincarnation: None, recovered: Recovered { verified: true, .. }, .. }
        ));
    }
}

/// The receipt cannot know what it has said on the other machine. A disk with fewer cold boots is simply old.
#[test]
fn a_disk_that_has_booted_cold_since_its_receipt_keeps_its_vote_but_is_not_verified() {
    let chain = Chain::through(20);
    let disk = chain.on_disk(10);
    let (moved, backup) = (disk.snapshot(), disk.snapshot());
    let mut durable = chain.durable_at(10);
    durable.boots = durable.next_boot(false);
    let mut storage = open(&moved).storage;
    for write in [Write::Save(durable), Write::Verified] {
        storage.write(&write).unwrap();
    }
    moved.kill();

    backup.take_place_of(&moved);
    assert_eq!(open(&backup).reincarnation, Some(Reincarnation::RolledBack));
    moved.take_place_of(&disk);
    let opened = open(&moved);
    assert_eq!((opened.reincarnation, opened.recovered.verified), (None, false));
}

#[test]
fn losing_the_last_accepted_entry_costs_the_vote_and_keeps_the_others() {
    let chain = Chain::through(40);
    let disk = chain.on_disk(30);
    let used = open(&disk).storage.history().files().pop().unwrap().bytes;
    disk.flip_bit(&tail_of(&disk).0, 8 * (used - 20));
    let opened = open(&disk);
    assert_eq!(opened.reincarnation, Some(Reincarnation::EntryLost(Slot(40))));
    assert_eq!(opened.recovered.entries, chain.between(30, 39));
}

#[test]
fn one_lost_state_file_or_damaged_history_does_not_cost_the_vote() {
    let chain = Chain::through(40);
    let disk = chain.on_disk(40);
    for name in ["state-a", "state-b", &disk.files()[0].0] {
        disk.delete(name);
        let opened = open(&disk);
        assert_eq!((opened.reincarnation, opened.recovered.durable), (None, *chain.durable_at(40)));
    }
}

#[test]
fn a_crash_while_one_state_file_is_repaired_does_not_break_the_other() {
    for (seed, lost) in (0..2000).zip(["state-a", "state-b"].into_iter().cycle()) {
        let disk = created(seed);
        disk.delete(lost);
        disk.fail_after(seed / 2 % 25);
        drop(try_open(&disk));
        disk.crash();
        assert_eq!(open(&disk).reincarnation, None, "seed {seed}");
    }
}

#[test]
fn a_skip_that_only_one_state_file_knows_of_outlives_a_crash_while_it_is_finished() {
    let chain = Chain::through(20);
    for seed in 0..2000 {
        let disk = created(seed);
        let mut storage = open(&disk).storage;
        disk.fail_after(2);
        assert!(storage.write(&Write::Skip { keep: Slot(1), durable: chain.durable_at(20) }).is_err());
        disk.kill();
        disk.fail_after(seed % 40);
        drop(try_open(&disk));
        disk.crash();
        let opened = open(&disk);
        assert_eq!(
            (opened.reincarnation, opened.recovered.durable.base.slot),
            (None, Slot(20)),
            "seed {seed}"
        );
    }
}

#[test]
fn a_folder_that_is_taken_or_another_s_is_refused_and_left_alone() {
    let disk = Chain::through(9).on_disk(5);
    let (first, folder) = (open(&disk), Arc::new(disk.clone()));
    let operations = disk.operations();
    assert!(matches!(try_open(&disk), Err(Error::InUse { .. })));
    drop(first);
    let as_other = |options| Storage::open(folder.clone(), &options, FRESH);
    assert!(matches!(
        as_other(Options { cluster: ClusterId(1), ..OPTIONS }),
        Err(Error::OtherCluster { .. })
    ));
    assert!(matches!(
        as_other(Options { member: MemberId::new(2), ..OPTIONS }),
        Err(Error::OtherMember { .. })
    ));
    assert!(matches!(Storage::create(folder, &OPTIONS, founding()), Err(Error::NotEmpty { .. })));
    assert_eq!(disk.operations(), operations);
}

#[test]
fn a_full_disk_says_so_and_keeps_its_vote_once_repaired() {
    let (chain, disk) = (Chain::through(99), created(0));
    disk.set_capacity(Some(9000));
    let mut storage = open(&disk).storage;
    let mut append =
        |entry: &Entry| storage.write(&Write::Append(vec![entry.clone()])).and_then(|()| storage.sync());
    let (synced, error) =
        chain.0.iter().enumerate().find_map(|(at, entry)| Some((at, append(entry).err()?))).unwrap();
    assert!(matches!(error, Error::Full(_)));
    disk.kill();
    disk.set_capacity(None);
    let opened = open(&disk);
    // The entry that failed may have been written all the same.
    assert!([&chain.0[..synced], &chain.0[..=synced]].contains(&&opened.recovered.entries[..]));
    assert_eq!(opened.reincarnation, None);
}

#[test]
fn a_vote_is_lost_once_for_each_cause_and_the_cause_is_named() {
    let causes: [(fn(&SimDisk), _); 3] = [
        (|disk| ["state-a", "state-b"].iter().for_each(|name| disk.delete(name)), Reincarnation::StateLost),
        (|disk| disk.delete("watermark"), Reincarnation::EndUnknown),
        (|disk| drop(synod_segments::Folder::create(disk, "revoked").unwrap()), Reincarnation::Revoked),
    ];
    for (cause, named) in causes {
        let disk = Chain::through(9).on_disk(5);
        cause(&disk);
        assert_eq!(open(&disk).reincarnation, Some(named));
        assert_eq!(open(&disk).reincarnation, None);
    }
}

/// A forced recovery may give those slots to other entries, and the patch would then be taken for them.
#[test]
fn no_patch_outlives_the_log_that_it_was_part_of() {
    let (chain, disk) = (Chain::through(20), created(0));
    let mut storage = open(&disk).storage;
    storage.write(&Write::Skip { keep: Base::FOUNDING_SLOT, durable: chain.durable_at(20) }).unwrap();
    let mut filler = storage.history().filler();
    chain.between(10, 14).iter().for_each(|entry| filler.push(entry).unwrap());
    filler.finish().unwrap();
    drop((filler, storage));
    assert_eq!(open(&disk).storage.history().held().len(), 1);

    ["state-a", "state-b"].iter().for_each(|name| disk.delete(name));
    assert_eq!(open(&disk).storage.history().held(), []);
    disk.crash();
    assert!(disk.files().iter().all(|(name, _)| !name.ends_with(".patch")));
}

#[test]
fn a_folder_of_another_version_is_not_reported_as_a_failed_disk() {
    let (disk, future) = (created(0), Wrapper { magic: b"SynodSta", version: 99 });
    disk.create("state-a").unwrap().write_at(&future.wrap(b""), 0).unwrap();
    assert!(matches!(try_open(&disk), Err(Error::Version(_))));
}
