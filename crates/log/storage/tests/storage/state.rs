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
