//! A record that would hold up other commits is sent ahead in parts, with those commits in between.
//!
//! Each part has a position and an ID like any transaction, so the log knows nothing of this. The parts
//! change no row. The transaction happens, whole, at the position of its [`Part::Commit`], and has that
//! one's ID. Parts that are abandoned, or whose epoch ends without their commit, never count.

use serde::{Deserialize, Serialize};
use synod_types::{MAX_TXN_BYTES, Position, codec};

use super::{PART, VERSION};

/// One step in sending a record. `first` is the position of its [`Begin`](Self::Begin), which names it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Part<'a> {
    Begin {
        length: usize,
    },
    Bytes {
        first: Position,
        #[serde(serialize_with = "as_bytes")]
        bytes: &'a [u8],
    },
    Commit {
        first: Position,
    },
    Abandon {
        first: Position,
    },
}

impl<'a> Part<'a> {
    pub(super) fn decode(body: &'a [u8]) -> Option<Self> {
        let is_too_long = |part: &Self| matches!(*part, Self::Begin { length } if length > MAX_TXN_BYTES);
        codec::decode(body).ok().filter(|part| !is_too_long(part))
    }

    pub fn encode(&self) -> Vec<u8> {
        codec::encode(&(VERSION, PART, self))
    }

    /// The name of the record that it belongs to, if it is itself at `position`.
    pub fn first(&self, position: Position) -> Position {
        match *self {
            Self::Begin { .. } => position,
            Self::Bytes { first, .. } | Self::Commit { first } | Self::Abandon { first } => first,
        }
    }
}

/// Copies the bytes in one go, where the default would go byte by byte.
fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}
