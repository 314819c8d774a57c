//! Sets of log entries, as the stretches that they take.

use serde::{Deserialize, Serialize};
use synod_segments::{Point, Span};

use crate::FOUNDING;

/// Stretches of one log. They are in order, and none is empty or touches the next.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<Span>")]
pub struct Spans(Vec<Span>);

impl Spans {
    /// The stretches, in order.
    pub fn iter(&self) -> impl Iterator<Item = Span> {
        self.0.iter().copied()
    }

    /// Whether there are no entries.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// How far they reach from the start of the log without a gap.
    pub fn unbroken_through(&self) -> Point {
        self.0.first().filter(|first| first.after <= FOUNDING).map_or(FOUNDING, |first| first.through)
    }

    /// Whether every entry of `span` is among them.
    pub fn contains(&self, span: Span) -> bool {
        self.iter().any(|own| own.after.index <= span.after.index && span.through.index <= own.through.index)
    }

    /// Whether any entry of `span` is among them.
    pub fn overlaps(&self, span: Span) -> bool {
        self.iter().any(|own| own.after.index < span.through.index && span.after.index < own.through.index)
    }

    /// Adds the entries of `span`.
    pub fn insert(&mut self, span: Span) {
        if span.is_empty() {
            return;
        }
        let first = self.0.partition_point(|own| own.through.index < span.after.index);
        let end = self.0.partition_point(|own| own.after.index <= span.through.index);
        let joined = self.0[first..end].iter().fold(span, |joined, own| Span {
            after: joined.after.min(own.after),
            through: joined.through.max(own.through),
        });
        self.0.splice(first..end, [joined]);
    }

    /// Takes the entries of `span` out.
    pub fn remove(&mut self, span: Span) {
        *self = self.without(&Self::from_iter([span]));
    }

    /// The entries that are in either.
    pub fn with(&self, other: &Self) -> Self {
        self.iter().chain(other.iter()).collect()
    }

    /// The entries that are not in `other`.
    pub fn without(&self, other: &Self) -> Self {
        self.iter().flat_map(|span| span.without(&other.0)).collect()
    }

    /// The entries that are in `other` too.
    pub fn within(&self, other: &Self) -> Self {
        self.without(&self.without(other))
    }
}

impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let mut all = Self::default();
        spans.into_iter().for_each(|span| all.insert(span));
        all
    }
}

impl From<Vec<Span>> for Spans {
    fn from(spans: Vec<Span>) -> Self {
        spans.into_iter().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The entries whose bits are set, counting from the first of the log.
    fn spans(bits: u64) -> Spans {
        let point = |bit| Point { index: FOUNDING.index + bit, key: bit / 2 };
        let set = (0..6).rev().filter(|bit| bits >> bit & 1 == 1);
        set.map(|bit| Span { after: point(bit), through: point(bit + 1) }).collect()
    }

    #[test]
    fn spans_behave_as_sets_of_entries() {
        for (a, b) in (0..64).flat_map(|a| (0..64).map(move |b| (a, b))) {
            let (left, right) = (spans(a), spans(b));
            assert_eq!(left.with(&right), spans(a | b));
            assert_eq!(left.without(&right), spans(a & !b));
            assert_eq!(left.within(&right), spans(a & b));
            assert_eq!(right.iter().all(|span| left.contains(span)), a & b == b);
            assert_eq!(right.iter().any(|span| left.overlaps(span)), a & b != 0);
            assert_eq!(left.unbroken_through().index, FOUNDING.index + u64::from(a.trailing_ones()));
        }
    }
}
