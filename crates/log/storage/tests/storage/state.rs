//! What a save writes.

use synod_segments::Folder;
use synod_types::*;

use crate::support::*;

/// A byte that is spoilt on the disk shows whether a save has written over it.
#[test]
fn an_unchanged_epoch_table_is_rewritten_only_now_and_then() {
    let (mut chain, mut end) = (Chain::default(), founding());
    for epoch in 1..=2000 {
        chain.0.push(epoch_record(&end, Epoch(10 * epoch + 1)));
        end.advance(chain.0.last().unwrap());
    }
    let disk = chain.on_disk(chain.end());
    let (mut storage, mut durable) = (open(&disk).storage, chain.durable_at(chain.end()));
    let mut save = || {
        durable.boots += 100;
        storage.write(&Write::Save(durable.clone())).unwrap();
    };
    save();

    let (file, at) = (disk.open("state-a").unwrap().unwrap(), 5000);
    let good = file.read_all().unwrap()[at];
    file.write_at(&[!good], at as u64).unwrap();
    let saves = (1..=2000).find(|_| {
        save();
        file.read_all().unwrap()[at] != !good
    });
    assert!(saves.expect("damage is never repaired") > 100, "the table was rewritten after {saves:?} saves");
    drop(storage);
    assert_eq!(open(&disk).recovered.durable.base, end);
}

/// The record that raises the level is in the log for a while before any state file has it.
#[test]
fn a_folder_of_a_later_level_is_refused_and_never_taken_for_damaged() {
    let mut chain = Chain::through(4);
    let end = chain.base_at(4);
    let record = Record::Membership(end.membership.raised_to(Level(Level::NEWEST.0 + 1)));
    chain.0.push(Entry { slot: Slot(5), epoch: end.epoch(), position: end.tip.position, record });
    // Entries are read only after the end of the log has been found, and noted as at every start.
    for (saved_through, rewritten) in [(4, &["watermark"][..]), (5, &[])] {
        let disk = chain.on_disk(saved_through);
        let read = |(name, _): (String, u64)| (disk.open(&name).unwrap().unwrap().read_all().unwrap(), name);
        let contents = || Vec::from_iter(disk.files().into_iter().map(read));
        let before = contents();
        let error = try_open(&disk).err().expect("it is refused").to_string();
        assert!(error.contains("needs format level"), "{error}");
        let changed =
            Vec::from_iter(contents().into_iter().filter(|file| !before.contains(file)).map(|it| it.1));
        assert_eq!(changed, rewritten, "with the state saved through slot {saved_through}");
    }
}
