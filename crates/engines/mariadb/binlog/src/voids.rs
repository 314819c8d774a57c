//! Which readers may have applied a void record.
//!
//! A ruling *covers* the positions from its record to where the log ended then. A reader beyond those was served by
//! somebody who knew of it. One among them may have got the record whole. So the GTID of each position, and the offset of its
//! end, tell how many of the rulings that cover it were known when it was sent. Rulings only grow in number, so that count says which.

use std::ops::RangeInclusive;

use synod_types::{Position, Void, Voids};

use crate::error::Stranded;

/// The void records whose rulings cover `position`.
pub fn covering(voids: &Voids, position: Position) -> impl Iterator<Item = (&Position, &Void)> {
    voids.range(..=position).filter(move |(_, void)| position <= void.head)
}

/// What a stream knows of the rulings.
pub struct Heard {
    voids: Voids,
    /// How many of those that cover the reader's position it was served by.
    honoured: usize,
}

impl Heard {
    pub fn new(honoured: usize) -> Self {
        Self { voids: Voids::new(), honoured }
    }

    /// Adds `voids`, and fails if a reader that has all up to `sent` may have applied one.
    pub fn learn(&mut self, voids: &Voids, sent: Position) -> Result<(), Stranded> {
        if voids.len() <= self.voids.len() {
            return Ok(());
        }
        self.voids = voids.clone();
        let mut covering = Vec::from_iter(covering(voids, sent));
        covering.sort_by_key(|(_, void)| void.head);
        match covering.get(self.honoured) {
            Some(&(&position, void)) => Err(Stranded::Voided { void: position, head: void.head }),
            None => Ok(()),
        }
    }

    /// The reader has been sent all up to `sent`, by the rulings that are known now.
    pub fn advance(&mut self, sent: Position) {
        self.honoured = covering(&self.voids, sent).count();
    }

    /// Those that cover any of `positions`.
    pub fn bearing_on(&self, positions: RangeInclusive<Position>) -> Voids {
        let begun = self.voids.range(..=positions.end());
        begun.filter(|(_, void)| void.head >= *positions.start()).map(|(at, void)| (*at, *void)).collect()
    }
}
