//! A set of positions, as an operator is told of it.

use std::fmt;
use std::ops::RangeInclusive;

use synod_types::Position;

/// Ranges of positions, in order, no two of which overlap or touch.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(Vec<RangeInclusive<Position>>);

impl Coverage {
    /// Its ranges.
    pub fn ranges(&self) -> &[RangeInclusive<Position>] {
        &self.0
    }

    /// Whether `position` is in one of them.
    pub fn contains(&self, position: Position) -> bool {
        self.0.iter().any(|range| range.contains(&position))
    }
}

impl FromIterator<RangeInclusive<Position>> for Coverage {
    fn from_iter<I: IntoIterator<Item = RangeInclusive<Position>>>(ranges: I) -> Self {
        let mut ranges = Vec::from_iter(ranges);
        ranges.sort_by_key(|range| *range.start());
        let mut joined: Vec<RangeInclusive<Position>> = Vec::new();
        for range in ranges {
            match joined.last_mut() {
                Some(last) if *range.start() <= last.end().next() => {
                    *last = *last.start()..=*last.end().max(range.end());
                }
                _ => joined.push(range),
            }
        }
        Self(joined)
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let describe = |range: &RangeInclusive<Position>| {
            if range.start() == range.end() {
                format!("position {}", range.start())
            } else {
                format!("positions {} to {}", range.start(), range.end())
            }
        };
        f.write_str(&Vec::from_iter(self.0.iter().map(describe)).join(", and "))
    }
}
