//! Two releases of the same types read each other's bytes.

use serde::{Deserialize, Serialize};
use synod_types::codec::{Added, Reader, Unreadable, decode, decode_as, decode_stored, encode};
use synod_types::{Level, Membership};

mod old {
    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub struct Item {
        pub number: u32,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum Message {
        List(Vec<Item>, String),
        Ping,
    }
}

mod new {
    use super::*;

    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    pub struct Item {
        #[serde(default, with = "Added::<900>")]
        pub label: String,
        pub number: u32,
        #[serde(default, with = "Added::<901>")]
        pub parts: Vec<Item>,
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    pub enum Message {
        List(Vec<Item>, String),
        Ping {
            #[serde(default, with = "Added::<902>")]
            reply: Option<Box<Message>>,
        },
        Pong,
    }

    pub fn item(number: u32, label: &str) -> Item {
        Item { label: label.into(), number, parts: Vec::new() }
    }
}

fn old_list() -> old::Message {
    old::Message::List([1, 2, 3].map(|number| old::Item { number }).into(), "end".into())
}

/// Only some items have the fields, and one has them within another.
fn new_list() -> new::Message {
    let nested = new::Item { parts: vec![new::item(8, ""), new::item(9, "inner")], ..new::item(2, "") };
    new::Message::List(vec![new::item(1, ""), nested, new::item(3, "outer")], "end".into())
}

#[test]
fn added_fields_take_no_bytes_until_they_are_set() {
    let unset = new::Message::List([1, 2, 3].map(|number| new::item(number, "")).into(), "end".into());
    assert_eq!(encode(&unset), postcard::to_stdvec(&old_list()).unwrap());
    assert_eq!(decode(&encode(&old_list())), Ok(unset));
    assert_eq!(decode(&encode(&old::Message::Ping)), Ok(new::Message::Ping { reply: None }));
}

#[test]
fn a_new_build_finds_each_field_in_its_place_and_an_old_one_passes_over_them() {
    let bytes = encode(&new_list());
    assert_eq!(decode(&bytes), Ok(new_list()));
    assert_eq!(decode(&bytes), Ok(old_list()));
}

#[test]
fn the_trailer_keeps_its_bytes() {
    assert_eq!(encode(&new::item(7, "hi")), [7, 1, 0x84, 7, 0, 1, 3, 2, b'h', b'i']);
}

#[test]
fn an_unknown_variant_is_malformed_unless_it_lies_in_a_field_that_may_be_dropped() {
    #[derive(Debug, PartialEq, Deserialize)]
    struct Reply(#[serde(with = "Added::<902>")] Option<old::Message>);

    assert!(matches!(decode::<old::Message>(&encode(&new::Message::Pong)), Err(Unreadable::Malformed(_))));
    let ping = new::Message::Ping { reply: Some(Box::new(new::Message::Pong)) };
    assert_eq!(decode(&encode(&ping)), Ok((1_u8, Reply(None))));
}

#[test]
fn a_level_that_is_too_new_is_refused_by_members_and_read_by_observers() {
    let level = Level(Level::NEWEST.0 + 1);
    let membership = Membership::default().raised_to(level);
    let bytes = encode(&membership);
    assert_eq!(decode::<Membership>(&bytes), Err(Unreadable::TooNew(level)));
    assert!(decode_stored::<Membership>(&bytes).is_err(), "it must not pass for damage");
    assert_eq!(decode_as(Reader::Observer, &bytes), Ok(membership));
}

#[test]
fn mangled_bytes_leave_nothing_behind_for_the_next_value() {
    let bytes = encode(&new_list());
    for bit in 0..bytes.len() * 8 {
        let mut altered = bytes.clone();
        altered[bit / 8] ^= 1 << (bit % 8);
        for mangled in [&altered[..], &bytes[..bit / 8]] {
            let _ = decode::<new::Message>(mangled);
            assert_eq!(encode(&new_list()), bytes);
        }
    }
    assert!(decode::<u8>(&[1, 0]).is_err(), "an empty trailer is never written");
}
