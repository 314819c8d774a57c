//! Compares the rows of several stores, while writes continue.
//!
//! Nobody is paused, and no snapshot is kept for long. For each step, the stores are asked for a snapshot at a position
//! that none has reached yet, and each takes it in passing. They then sum a few ranges of rows side by side, and a range
//! that differs is halved until one row is left.
//!
//! [`verify`] runs one step after another, for an operator. The `compare` module paces the same steps, without end.

mod participants;
mod parts;
mod sequences;
mod serve;
mod snapshot;
mod step;
mod sweep;

use std::fmt;
use std::time::Duration;

use synod_net::Credentials;
use synod_types::{MemberId, Position};

pub(crate) use self::participants::{Participants, call};
pub(crate) use self::serve::{Request, serve};
pub use self::snapshot::{Definitions, Part, RangeDigest, RowRange, Sample, Sequences, Snapshot, TableList};
pub(crate) use self::step::{Budget, Cursor, Found, Outcome};
pub use self::sweep::Sweep;

/// How long [`verify`] lets a store be silent, or stay behind without advancing.
const PATIENCE: Duration = Duration::from_secs(30);

/// What a comparison found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comparison {
    /// The position at which the last rows were compared.
    pub position: Position,
    /// Whose stores they were.
    pub members: Vec<MemberId>,
    /// The rows found to be the same on all.
    pub rows: u64,
    /// The first difference, in order of table and key.
    pub difference: Option<Difference>,
}

/// Something that is not the same on all stores.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Difference {
    /// A row, named by its table and key, or the schema.
    pub subject: String,
    /// What each member has.
    pub versions: Vec<(MemberId, String)>,
}

/// A store could not take part, so nothing is known.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot compare member {member}'s store: {why}")]
pub struct VerifyError {
    /// Whose it is.
    pub member: MemberId,
    /// What went wrong.
    pub why: String,
}

impl Comparison {
    /// Whether all stores hold the same.
    pub fn is_same(&self) -> bool {
        self.difference.is_none()
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { position, members, rows, difference } = self;
        let Some(Difference { subject, versions }) = difference else {
            return write!(f, "{} stores hold the same {rows} rows at position {position}", members.len());
        };
        write!(f, "the stores differ at position {position}, first in {subject}")?;
        versions.iter().try_for_each(|(member, version)| write!(f, "\n  member {member}: {version}"))
    }
}

/// Compares `stores`, each given as its member and address.
///
/// # Panics
/// If there are none.
pub async fn verify(
    credentials: &Credentials,
    stores: &[(MemberId, String)],
) -> Result<Comparison, VerifyError> {
    let mut participants = connect(credentials, stores).await?;
    let position = participants.take_snapshots().await?;
    let mut comparison = Comparison { position, members: participants.members(), rows: 0, difference: None };
    // It is told only if the rows are the same.
    comparison.difference = participants.compare_settings().await?;
    let mut budget = Budget::default();
    let tables = match participants.compare_table_lists().await? {
        Ok(tables) => tables,
        Err(found) => return Ok(Comparison { difference: Some(found.difference), ..comparison }),
    };
    for table in tables {
        let mut cursor = Cursor::at_start_of(table);
        loop {
            match participants.compare_rows(&mut cursor, &mut budget).await? {
                Outcome::TableDone => break,
                Outcome::BudgetSpent => {
                    comparison.rows += budget.rows;
                    comparison.position = participants.take_snapshots().await?;
                    budget = Budget::default();
                }
                Outcome::Differs(found) => {
                    comparison.rows += budget.rows;
                    return Ok(Comparison { difference: Some(found.difference), ..comparison });
                }
            }
        }
    }
    comparison.rows += budget.rows;
    Ok(comparison)
}

async fn connect(
    credentials: &Credentials,
    stores: &[(MemberId, String)],
) -> Result<Participants, VerifyError> {
    assert!(!stores.is_empty(), "a cluster has at least one store");
    let mut participants = Participants::new(PATIENCE);
    for (member, address) in stores {
        let unreachable = |error| VerifyError { member: *member, why: format!("{address}: {error}") };
        let connection = tokio::time::timeout(PATIENCE, call(credentials, *member, address)).await;
        let connection = connection.unwrap_or(Err(synod_net::Error::TimedOut)).map_err(unreachable)?;
        participants.add(*member, connection);
    }
    Ok(participants)
}
