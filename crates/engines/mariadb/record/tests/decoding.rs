//! Decodes events that a real server wrote.

use serde_json::{Value, json};
use synod_mariadb_record::{Draft, Error, to_json};
use synod_types::{Position, Timestamp, Txn, TxnId};

/// A binlog file is four magic bytes, and then events.
const EVENTS: &[u8] = include_bytes!("every_type.binlog").split_at(4).1;

fn describe(payload: &[u8]) -> Result<Value, Error> {
    to_json(Txn { id: TxnId::default(), position: Position(7), time: Timestamp(0), payload })
}

fn write_set(events: &[u8]) -> Result<Value, Error> {
    let mut draft = Draft::default();
    draft.append(events);
    describe(draft.write_set(Position(0), 0))
}

#[test]
fn every_column_type_is_printed_as_it_was_written() {
    let printed = write_set(EVENTS).unwrap();
    let lines: Vec<_> = printed["changes"].as_array().unwrap().iter().map(|row| format!("{row}\n")).collect();
    let parse = |line: &str| serde_json::from_str::<Value>(line).unwrap();
    let expected: Vec<_> = include_str!("every_type.jsonl").lines().map(parse).collect();
    assert!(printed["changes"] == json!(expected), "it printed:\n{}", lines.concat());
    let sql = printed["schema"]["sql"].as_str().unwrap();
    assert!(sql.starts_with("CREATE TABLE strings") && sql.ends_with(')'), "{sql}");
    assert_eq!(printed["schema"]["database"], "types");
}

#[test]
fn the_result_of_a_schema_change_names_it() {
    let mut draft = Draft::default();
    draft.append(b"it exists");
    let printed = describe(draft.schema_result(Position(6), 1050, false)).unwrap();
    assert_eq!(printed["schema"], json!({ "op": "result", "of": 6, "error": 1050, "message": "it exists" }));
}

#[test]
fn damaged_events_never_cause_a_panic() {
    assert_eq!(write_set(&EVENTS[..EVENTS.len() - 1]), Err(Error::Events(Position(7))));
    for (index, flip) in (0..EVENTS.len()).flat_map(|index| [1, 0x10, 0xff].map(|flip| (index, flip))) {
        let mut events = EVENTS.to_vec();
        events[index] ^= flip;
        let _ = write_set(&events);
    }
}
