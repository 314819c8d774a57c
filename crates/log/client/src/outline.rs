//! Which epoch wrote which positions. An epoch and a position together name one transaction and all before it, even
//! across a forced recovery, which uses positions again.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use synod_types::{Epoch, EpochStart, Position};

use crate::protocol::{Answer, Question};
use crate::{Client, Error};

/// The extent of the chosen log, and its epochs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outline {
    /// A [confirmed](Client::confirm) position.
    pub head: Position,
    /// The last position that this log node has trimmed. Others may keep more.
    pub trimmed: Position,
    /// The epoch table, which covers `head`. Its oldest rows may have been forgotten.
    pub epochs: Vec<EpochStart>,
}

impl Outline {
    /// Each epoch that has transactions up to the head, with their positions, oldest first.
    pub fn spans(&self) -> impl Iterator<Item = (Epoch, RangeInclusive<Position>)> {
        let ends = self.epochs.iter().skip(1).map(|next| next.after.min(self.head)).chain([self.head]);
        let spans = self.epochs.iter().zip(ends).map(|(start, end)| (start.epoch, start.after.next()..=end));
        spans.filter(|(_, positions)| !positions.is_empty())
    }

    /// The epoch of the transaction at `position`, unless that is forgotten or beyond the head. Position 0 has
    /// epoch 0.
    pub fn epoch_at(&self, position: Position) -> Option<Epoch> {
        let found = self.spans().find(|(_, positions)| positions.contains(&position));
        found.map(|(epoch, _)| epoch).or((position == Position(0)).then_some(Epoch(0)))
    }
}

impl Client {
    /// The outline of the log, with every commit that was acknowledged before this call. It waits for a majority,
    /// and for this log node to catch up.
    pub async fn outline(&self) -> Result<Outline, Error> {
        loop {
            match self.ask(&Question::Outline).await? {
                Answer::Outline(outline) => return Ok(outline),
                Answer::NotYet => {}
                _ => return Err(Error::unexpected_answer()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use synod_types::Slot;

    use super::*;

    #[test]
    fn a_position_belongs_to_the_epoch_that_wrote_it() {
        let start = |(epoch, after)| EpochStart {
            epoch: Epoch(epoch),
            slot: Slot(0),
            after: Position(after),
            primary: None,
            nonce: 0,
        };
        let epochs = [(11, 1), (22, 3), (33, 3), (41, 6)].map(start).into();
        let outline = Outline { head: Position(5), trimmed: Position(0), epochs };
        let found = [0, 1, 2, 3, 4, 5, 6].map(|at| outline.epoch_at(Position(at)).map(|epoch| epoch.0));
        assert_eq!(found, [Some(0), None, Some(11), Some(11), Some(33), Some(33), None]);
    }
}
