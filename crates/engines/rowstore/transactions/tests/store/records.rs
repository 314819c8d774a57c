//! Change records are a format that others read, and that outlives any one build.

use serde_json::json;
use synod_transactions::record::to_json;
use synod_transactions::*;
use synod_types::{Position, Timestamp, Txn, TxnId};

use crate::bank::*;

/// Account 1 goes from 10 to -11, account 2 is deleted, and account 3 is inserted.
const FORMAT_1: &[u8] = b"\x01\x00\x1e\x1d\x02\x04bank\x08accounts\x02\x02id\x07balance\x01\x00\
    \x04\x81\x02\x81\x01\x02\x09\x51\x02\x09\x55\
    \x04\x81\x02\x81\x02\x03\x11\xa1\x01\x00\
    \x04\x81\x02\x81\x03\x00\x02\x19\x01";

fn decode(payload: &[u8]) -> Result<serde_json::Value> {
    to_json(Txn { id: TxnId::default(), position: Position(4), time: Timestamp(5), payload })
}

#[tokio::test]
async fn the_bytes_of_a_record_are_those_of_format_1() {
    let mut bank = Bank::open().await;
    let mut txn = bank.begin();
    for (id, balance) in [(1, Some(-11)), (2, None), (3, Some(0)), (4, Some(0)), (4, None)] {
        bank.set(&mut txn, id, balance).await.unwrap();
    }
    bank.commit(txn).await.unwrap();
    assert_eq!(bank.log.last().unwrap().txns().next().unwrap().payload, FORMAT_1);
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
    assert_eq!(
        decode(FORMAT_1).unwrap(),
        json!({ "position": 4, "id": "0-0", "time": "1970-01-01T00:00:00.000005Z", "changes": changes })
    );

    let create = to_json(Bank::open().await.log[0].txns().nth(1).unwrap()).unwrap();
    assert_eq!((&create["schema"]["op"], &create["schema"]["key"]), (&json!("create table"), &json!(["id"])));
}

#[test]
fn a_mangled_record_never_panics_and_a_newer_format_is_named() {
    for at in 0..FORMAT_1.len() {
        _ = decode(&FORMAT_1[..at]);
        for byte in 0..=u8::MAX {
            _ = decode(&[&FORMAT_1[..at], &[byte], &FORMAT_1[at + 1..]].concat());
        }
    }
    assert!(decode(&FORMAT_1[..FORMAT_1.len() - 1]).is_err());
    assert!(decode(b"\x02").unwrap_err().to_string().contains("format 2"));
}
