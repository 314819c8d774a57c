//! Places in a log, and stretches of it.

use serde::{Deserialize, Serialize};

/// The place just after a record. The default is the start of a log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Point {
    /// The record's index. Indexes count from 1 and leave no gaps.
    pub index: u64,
    /// The record's key. A record covers all the keys above its predecessor's, up to and including its own.
    pub key: u64,
}

/// The records between two points.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Span {
    /// Just before the first record.
    pub after: Point,
    /// Just after the last.
    pub through: Point,
}

impl Span {
    /// Whether it holds no record.
    pub fn is_empty(&self) -> bool {
        self.through.index <= self.after.index
    }

    /// Whether it holds the record that `seek` names.
    pub fn covers(&self, seek: Seek) -> bool {
        seek.is_after(self.after) && !seek.is_after(self.through)
    }

    /// What is left of it once `parts`, which must be in order, are taken out.
    pub fn without(self, parts: &[Span]) -> Vec<Span> {
        let mut left = Vec::new();
        let mut after = self.after;
        for part in parts {
            left.push(Span { after, through: part.after.min(self.through) });
            after = after.max(part.through);
        }
        left.push(Span { after, through: self.through });
        left.retain(|span| !span.is_empty());
        left
    }
}

/// Names one record.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Seek {
    /// The record with this index, from 1.
    Index(u64),
    /// The record that holds this key, from 1: the first whose own key is at least as high.
    Key(u64),
}

impl Seek {
    /// Whether the record lies beyond `point`.
    pub fn is_after(self, point: Point) -> bool {
        match self {
            Self::Index(index) => index > point.index,
            Self::Key(key) => key > point.key,
        }
    }
}
