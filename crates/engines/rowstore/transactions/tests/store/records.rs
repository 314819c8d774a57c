//! Change records are a format that others read, and that outlives any one build.

use serde_json::json;
use synod_transactions::record::{Decoded, Decoder};
use synod_transactions::*;
use synod_types::{Batch, Epoch, Position, Timestamp, Txn, TxnId};

use crate::bank::*;

/// Account 1 goes from 10 to -11, account 2 is deleted, and account 3 is inserted.
const FORMAT_2: &[u8] = b"\x02\x00\x15\x02\x02\x09\x55\x02\x51\x1a\x11\xa1\x01\x10\x19\x01";

/// The same with its table map.
const MAPPED: &[u8] = b"\x02\x80\x1e\x1d\x02\x04bank\x08accounts\x02\x02id\x07balance\x01\x00\
    \x15\x02\x02\x09\x55\x02\x51\x1a\x11\xa1\x01\x10\x19\x01";

fn decode(payload: &[u8]) -> Result<Decoded> {
    let txn = Txn { id: TxnId::default(), position: Position(4), time: Timestamp(5), payload };
    Decoder::default().decode(txn)
}

/// What a reader makes of the first transaction of a log that is trimmed up to `position`.
pub fn read_oldest(log: &[Batch], position: Position) -> Option<serde_json::Value> {
    read(log, position, position)
}

/// What a reader that starts at `position` makes of that transaction, if the log starts at `oldest`.
pub fn read(log: &[Batch], oldest: Position, position: Position) -> Option<serde_json::Value> {
    let held = || log.iter().flat_map(Batch::txns).filter(|txn| txn.position >= oldest);
    let (mut decoder, txn) = (Decoder::default(), held().find(|txn| txn.position == position).unwrap());
    if let Decoded::Needs(others) = decoder.decode(txn).unwrap() {
        held().filter(|txn| others.contains(&txn.position)).for_each(|txn| decoder.learn(txn).unwrap());
    }
    if let Decoded::Json(json) = decoder.decode(txn).unwrap() { Some(json) } else { None }
}

#[tokio::test]
async fn the_bytes_of_a_record_are_those_of_format_2() {
    let mut bank = Bank::open().await;
    let mut txn = bank.begin();
    for (id, balance) in [(1, Some(-11)), (2, None), (3, Some(0)), (4, Some(0)), (4, None)] {
        bank.set(&mut txn, id, balance).await.unwrap();
    }
    bank.commit(txn).await.unwrap();
    assert_eq!(bank.log.last().unwrap().txns().next().unwrap().payload, FORMAT_2);
}

#[tokio::test]
async fn a_record_is_read_without_a_store() {
    let change = |op, id, before: Option<i64>, after: Option<i64>| {
        let image = |balance| json!({ "id": id, "balance": balance });
        let (before, after) = (before.map(image), after.map(image));
        json!({ "op": op, "table": "bank.accounts", "key": { "id": id }, "before": before, "after": after })
    };
    let changes = [
        change("update", 1, Some(10), Some(-11)),
        change("delete", 2, Some(20), None),
        change("insert", 3, None, Some(0)),
    ];
    let time = "1970-01-01T00:00:00.000005Z";
    let line = json!({ "position": 4, "id": "0-0", "time": time, "changes": changes });
    assert_eq!(decode(MAPPED), Ok(Decoded::Json(line)));

    let create = read_oldest(&Bank::open().await.log, Position(2)).unwrap();
    assert_eq!((&create["schema"]["op"], &create["schema"]["key"]), (&json!("create table"), &json!(["id"])));
}

#[tokio::test]
async fn names_are_found_wherever_the_log_is_trimmed_even_after_a_drop_or_a_failover() {
    let mut bank = Bank::open().await;
    let mut written = Vec::new();
    for (name, is_dropped) in [("kept", false), ("dropped", true), ("last", false)] {
        bank.alter(create_table(name, ColumnType::BigInt)).await;
        let table = Accounts(bank.store().catalog().table("bank", name).unwrap().clone());
        for id in 0..300 {
            // Each table is busy at first, and is then left alone while another goes on.
            let (table, name) =
                if id < 150 || name != "kept" { (&table, name) } else { (&*bank, "accounts") };
            let mut txn = bank.begin();
            table.set(&mut txn, id, -1).await.unwrap();
            written.push((bank.commit(txn).await.unwrap(), format!("bank.{name}")));
        }
        if is_dropped {
            bank.alter(drop_table(name)).await;
        }
    }
    bank.term().depose();
    let successor = bank.store().promote(Epoch(22));
    let mut txn = successor.primary().begin();
    bank.set(&mut txn, 1, 5).await.unwrap();
    let _ = txn.commit(&mut None).await.unwrap();
    bank.log.extend(successor.take_batch());

    for (position, table) in written {
        assert_eq!(read_oldest(&bank.log, position).unwrap()["changes"][0]["table"], table);
        let so_far: Vec<_> = bank.log.iter().filter_map(|batch| batch.split(position).0).collect();
        assert_eq!(read(&so_far, Position(1), position).unwrap()["changes"][0]["table"], table);
    }
    let bytes: usize = bank.log.iter().map(|batch| batch.body().len()).sum();
    assert!(bytes < 900 * 20, "{bytes} bytes, so the maps are not rare");
}

#[tokio::test]
async fn keys_and_before_images_are_rebuilt_from_a_row_of_any_shape() {
    let mut bank = Bank::open().await;
    let (text, money) = (ColumnType::VarChar(9), ColumnType::Decimal { precision: 9, scale: 2 });
    let note = Column { nullable: true, ..column("note", text) };
    let columns = vec![note, column("price", money), column("n", ColumnType::Int), column("name", text)];
    let schema = Schema { database: "bank".into(), name: "odd".into(), columns, key: vec![3, 1] };
    bank.alter(SchemaChange::CreateTable(schema)).await;
    let table = bank.store().catalog().table("bank", "odd").unwrap().clone();

    let (price, name) = (Value::Decimal(Decimal { units: -150, scale: 2 }), Value::Bytes("a\0b".into()));
    let (key, mut before) = (table.key(&[name.clone(), price.clone()]).unwrap(), None);
    let long = || Value::Bytes("long".into());
    for values in
        [Some((Value::Null, 1)), Some((long(), 300)), Some((long(), 2)), Some((Value::Null, 2)), None]
    {
        let row =
            values.map(|(note, n)| table.row(&[note, price.clone(), Value::Int(n), name.clone()]).unwrap());
        let mut txn = bank.begin();
        let lock = txn.lock(&table, key.clone()).await.unwrap();
        txn.write(lock, row.clone()).unwrap();
        let position = bank.commit(txn).await.unwrap();

        assert_eq!(bank.begin().get(&table, &key).await.unwrap(), row);
        let change = &read(&bank.log, Position(1), position).unwrap()["changes"][0];
        let after = row.map(|row| table.to_json(&row));
        assert_eq!((&change["before"], &change["after"]), (&json!(before), &json!(after)));
        before = after;
    }
}

#[test]
fn a_mangled_record_never_panics_and_a_newer_format_is_named() {
    for at in 0..MAPPED.len() {
        _ = decode(&MAPPED[..at]);
        for byte in 0..=u8::MAX {
            _ = decode(&[&MAPPED[..at], &[byte], &MAPPED[at + 1..]].concat());
        }
    }
    assert!(decode(&MAPPED[..MAPPED.len() - 1]).is_err());
    assert!(decode(b"\x03").unwrap_err().to_string().contains("format 3"));
}
