//! An operator's rulings on records that some stores could not apply.
//!
//! They are part of the membership. So the log chooses them without any store, and keeps them in every base.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{MemberId, Position, TxnId};

/// What an operator can decide about a disputed record.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ruling {
    /// These records stay in the log, and change no row. That is final.
    Void(Vec<(Position, TxnId)>),
    /// The record at this position stands, and whoever cannot apply it is rebuilt from this member.
    Trust(Position, MemberId),
}

/// A record that changes no row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Void {
    /// Its transaction.
    pub id: TxnId,
    /// Where the log ended when it was voided. A reader that has got no further may not have heard of that.
    pub head: Position,
}

/// The void records of a log, by position. They only ever grow in number.
pub type Voids = BTreeMap<Position, Void>;

/// All the rulings of a log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rulings {
    /// The records that are void.
    pub voids: Voids,
    /// The records that stand unless they are void, each with the member that was last trusted.
    pub trusted: BTreeMap<Position, MemberId>,
}

impl Rulings {
    /// The most void records that a large ruling may leave. Rulings travel in every membership, view and election.
    pub const MAX_RECORDS: usize = 2000;

    /// A ruling on no more records than this always has room, since nothing else may be able to end a dispute.
    pub const FEW_RECORDS: usize = 100;

    /// Adds a ruling that is made when the log ends at `head`.
    pub fn add(&mut self, ruling: &Ruling, head: Position) {
        match ruling {
            Ruling::Void(records) => {
                for &(position, id) in records {
                    self.voids.entry(position).or_insert(Void { id, head });
                }
            }
            &Ruling::Trust(position, member) => {
                self.trusted.insert(position, member);
            }
        }
    }

    /// Whether that transaction is void.
    pub fn is_void(&self, id: TxnId) -> bool {
        self.voids.values().any(|void| void.id == id)
    }
}
