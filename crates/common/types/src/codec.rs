//! The encoding of every message and stored value, which lets a struct gain fields.
//!
//! ```text
//! value   = body [trailer]                              both are postcard
//! trailer = count (tag occurrence level bytes)*         the added fields that are not at their default
//! ```
//!
//! Postcard has no names or lengths, so a reader cannot skip a field that it does not know. A field that is
//! added after a release is therefore marked with [`Added`], which keeps it out of the body, however deeply
//! it is nested, and puts it in the trailer. A build that knows the tag finds it there, and an older one
//! passes over it. A value in which no added field is set is plain postcard.
//!
//! `docs/reference/formats.md` has the rule for changing a type.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::io;

use serde::de::{DeserializeOwned, Error as _};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Level;

/// Why bytes cannot be decoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreadable {
    /// They hold a field that this build does not know and may not drop.
    #[error(
        "it needs format level {0}, and this build reads up to level {newest}; run a newer release",
        newest = Level::NEWEST
    )]
    TooNew(Level),
    /// They are no value of the expected type, or are one with a variant that this build does not know.
    #[error("{0}")]
    Malformed(#[from] postcard::Error),
}

/// What a reader does with the values that it decodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reader {
    /// It stores them or passes them on, so it refuses a value of which it would lose an essential part.
    #[default]
    Member,
    /// It only looks at them, as a router or a command does, so it may skip any field.
    Observer,
}

/// The bytes of `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::new();
    encode_into(value, &mut bytes);
    bytes
}

/// Adds the bytes of `value` to `out`. Whoever decodes them must know where they end.
#[inline]
pub fn encode_into<T: Serialize + ?Sized>(value: &T, out: &mut Vec<u8>) {
    postcard::to_io(value, &mut *out).expect("plain data encodes");
    if let Some(trailer) = TRAILER.take() {
        trailer.write(out);
    }
}

/// Decodes all of `bytes`, for a [`Reader::Member`].
#[inline]
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Unreadable> {
    decode_as(Reader::Member, bytes)
}

/// Decodes all of `bytes`.
#[inline]
pub fn decode_as<'a, T: Deserialize<'a>>(reader: Reader, bytes: &'a [u8]) -> Result<T, Unreadable> {
    match postcard::take_from_bytes(bytes)? {
        (value, []) => Ok(value),
        (_, trailer) => decode_with(reader, bytes, trailer),
    }
}

/// Decodes the start of a value whose rest may be unreadable, such as the number of an unknown question.
pub fn decode_start<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Unreadable> {
    Ok(postcard::from_bytes(bytes)?)
}

/// Decodes what was stored. Damage gives `None`, and may be repaired. A value that is too new is an error, so
/// that it is left as it is.
pub fn decode_stored<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> io::Result<Option<T>> {
    match decode(bytes) {
        Err(error @ Unreadable::TooNew(_)) => Err(error.into()),
        decoded => Ok(decoded.ok()),
    }
}

impl From<Unreadable> for io::Error {
    fn from(error: Unreadable) -> Self {
        Self::new(io::ErrorKind::Unsupported, format!("an intact file cannot be read: {error}"))
    }
}

/// Only the end of the body shows where the trailer begins, so a body that has one is decoded a second time.
#[cold]
fn decode_with<'a, T: Deserialize<'a>>(
    reader: Reader,
    bytes: &'a [u8],
    trailer: &[u8],
) -> Result<T, Unreadable> {
    let fields = match postcard::take_from_bytes::<Fields>(trailer)? {
        (fields, []) if !fields.is_empty() => fields,
        _ => return Err(postcard::Error::DeserializeBadEncoding.into()),
    };
    let needed = fields.values().map(|(level, _)| *level).max().unwrap_or_default();
    if reader == Reader::Member && needed > Level::NEWEST {
        return Err(Unreadable::TooNew(needed));
    }
    TRAILER.set(Some(Box::new(Trailer { fields, reader, ..Trailer::default() })));
    let value = postcard::from_bytes(bytes);
    TRAILER.take();
    Ok(value?)
}

/// Marks a field that was added after its type was released: `#[serde(default, with = "Added::<7>")]`.
///
/// `TAG` is a number that no other field has ever had. A build that does not know the field drops it, and
/// one that does gets the default from such a build. If dropping it would do harm, name the [`Level`] that
/// brings it, as in `Added::<7, 2>`, and leave it at its default until the cluster is at that level. An older
/// member then refuses the whole value.
///
/// In JSON and TOML the field is an ordinary one.
pub struct Added<const TAG: u16, const LEVEL: u16 = 1>;

impl<const TAG: u16, const LEVEL: u16> Added<TAG, LEVEL> {
    /// Puts the field in the trailer, unless it is at its default.
    pub fn serialize<T, S>(value: &T, serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        const { assert!(LEVEL <= Level::NEWEST.0, "raise Level::NEWEST with the field that needs it") };
        Self::serialize_at(Level(LEVEL), value, serializer)
    }

    pub(crate) fn serialize_at<T, S>(level: Level, value: &T, serializer: S) -> Result<S::Ok, S::Error>
    where
        T: Serialize + Default + PartialEq,
        S: Serializer,
    {
        if serializer.is_human_readable() {
            return value.serialize(serializer);
        }
        // While it is taken, the field's own value can have a trailer of its own.
        let mut trailer = TRAILER.take().unwrap_or_default();
        let key = trailer.next_key(TAG);
        if *value != T::default() {
            trailer.fields.insert(key, (level, encode(value)));
        }
        TRAILER.set(Some(trailer));
        serializer.serialize_unit()
    }

    /// Takes the field from the trailer. One that may be dropped is also dropped if it has an unknown variant.
    pub fn deserialize<'de, T, D>(deserializer: D) -> Result<T, D::Error>
    where
        T: DeserializeOwned + Default,
        D: Deserializer<'de>,
    {
        if deserializer.is_human_readable() {
            return T::deserialize(deserializer);
        }
        let Some(mut trailer) = TRAILER.take() else { return Ok(T::default()) };
        let key = trailer.next_key(TAG);
        let value =
            trailer.fields.remove(&key).map(|(level, bytes)| match decode_as(trailer.reader, &bytes) {
                Err(_) if level == Level::FIRST || trailer.reader == Reader::Observer => Ok(T::default()),
                decoded => decoded.map_err(D::Error::custom),
            });
        TRAILER.set(Some(trailer));
        value.unwrap_or_else(|| Ok(T::default()))
    }
}

/// A field's tag and which of its occurrences in the body this is; then the level that it needs, and its bytes.
type Fields = BTreeMap<(u16, u32), (Level, Vec<u8>)>;

#[derive(Default)]
struct Trailer {
    fields: Fields,
    /// How often each tag has occurred so far.
    occurrences: BTreeMap<u16, u32>,
    reader: Reader,
}

impl Trailer {
    #[cold]
    fn write(&self, out: &mut Vec<u8>) {
        if !self.fields.is_empty() {
            postcard::to_io(&self.fields, out).expect("plain data encodes");
        }
    }

    fn next_key(&mut self, tag: u16) -> (u16, u32) {
        let count = self.occurrences.entry(tag).or_default();
        *count += 1;
        (tag, *count - 1)
    }
}

thread_local! {
    /// The trailer of the value that this thread is encoding or decoding, since serde can pass no context
    /// down to a field. It is empty between calls, provided that nothing else gives these types to postcard.
    static TRAILER: Cell<Option<Box<Trailer>>> = const { Cell::new(None) };
}
