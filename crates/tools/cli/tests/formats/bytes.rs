//! The bytes of one commit's messages, and of what a member that is too old must recognise.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use synod_client::protocol::ToStore;
use synod_paxos::Envelope;
use synod_types::codec::{self, Reader};
use synod_types::{Batch, BatchBuilder, Entry, Epoch, Membership, Timestamp, Tip};

/// The value is given as JSON, so that it needs no change here when its type gains a field.
#[track_caller]
fn assert_bytes<T: Serialize + DeserializeOwned + PartialEq>(value: Value, hex: &str) {
    let value: T = serde_json::from_value(value).unwrap();
    let bytes = codec::encode(&value);
    assert_eq!(String::from_iter(bytes.iter().map(|byte| format!("{byte:02x}"))), hex.replace(' ', ""));
    assert!(codec::decode_as::<T>(Reader::Observer, &bytes).unwrap() == value);
}

fn batch() -> Value {
    let mut builder = BatchBuilder::new(Epoch(21), Tip::default());
    builder.set_time(Timestamp(5));
    builder.push(1, b"pay");
    json!(builder.take().unwrap())
}

fn entry() -> Value {
    json!({"slot": 300, "epoch": 21, "position": 1, "record": {"Batch": batch()}})
}

fn envelope(message: Value) -> Value {
    let (began, reached) = (json!({"promised": 11, "slot": 2}), json!({"promised": 21, "slot": 299}));
    let node = json!({"member": 1, "incarnation": 3});
    let from = json!({
        "node": node, "boot": 4, "nonce": 5, "surveyed": 2, "began": began, "reached": reached, "old": false,
    });
    json!({"from": from, "witnesses": [], "message": message})
}

const FROM: &str = "0103 04 05 02 0b02 15ab02 00 00";
const BATCH: &str = "0000000000 01150105a79cbeb5b2bfbdbe32 06 020503706179";

#[test]
fn an_append_and_its_entry_in_a_segment() {
    assert_bytes::<Batch>(batch(), BATCH);
    assert_bytes::<Entry>(entry(), &format!("ac02 15 01 02 {BATCH}"));
}

#[test]
fn an_accept() {
    let slice = json!({"after": 299, "after_epoch": 21, "entries": [entry()], "forks": []});
    let accept = json!({"Accept": {"epoch": 21, "attempt": 6, "chosen": 298, "slice": slice}});
    let hex = format!("{FROM} 08 15 06 aa02 00 ab02 15 01 ac02150102{BATCH} 00");
    assert_bytes::<Envelope>(envelope(accept), &hex);
}

#[test]
fn an_ack() {
    let store = json!({"report": {"stands": true, "applied": 9, "flushed": 8, "needed": 7, "is_full": false}, "live": true});
    let ack = json!({"Ack": {
        "epoch": 21, "round": 6, "matched": 301, "accepted": 300, "kept_after": 2, "headroom": -3,
        "store": store, "vitals": {"occasional": {"secs": 1, "nanos": 2}},
    }});
    let hex = format!("{FROM} 0a 15 06 ad02 ac02 0102 05 01 09 08 07 00 01 0001020000");
    assert_bytes::<Envelope>(envelope(ack), &hex);
}

#[test]
fn the_news_that_a_batch_is_chosen() {
    let chosen = json!({"Chosen": {"epoch": 21, "through": 300, "successor_applied": 7}});
    assert_bytes::<ToStore>(chosen, "03 15 ac02 0107");
}

#[test]
fn a_membership_at_a_later_level() {
    let membership = Membership::default().raised_to(synod_types::Level(9));
    assert_bytes::<Membership>(json!(membership), "00000000 01 0100 09 0109");
}
