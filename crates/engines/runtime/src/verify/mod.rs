//! Compares the rows of all stores at one position, while writes continue.
//!
//! Nobody is paused. The stores are asked for a snapshot at a position that none has reached yet, and each
//! takes it in passing. They then hash their rows side by side, one range at a time, and a range that differs
//! is halved until one row is left.

mod serve;
mod snapshot;

use std::fmt;
use std::time::{Duration, Instant};

use serde::de::DeserializeOwned;
use synod_net::{Connection, Credentials, dial};
use synod_types::{MemberId, Position};

pub(crate) use self::serve::serve;
use self::serve::{Request, SnapshotState};
pub use self::snapshot::{RangeDigest, RowRange, Sample, Snapshot, TableList};
use crate::port::protocol::Call;

/// Rows hashed for one answer: tens of milliseconds of work for a round trip.
const RANGE_ROWS: usize = 1 << 15;

/// How long a store may be silent, or stay behind without advancing.
const TIMEOUT: Duration = Duration::from_secs(30);

/// What a comparison found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Comparison {
    /// The position at which the stores were compared.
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
    assert!(!stores.is_empty(), "a cluster has at least one store");
    let mut participants = Participants::call(credentials, stores).await?;
    let position = participants.take_snapshots().await?;
    let mut comparison = Comparison { position, members: participants.members(), rows: 0, difference: None };
    comparison.difference = participants.compare(&mut comparison.rows).await?;
    Ok(comparison)
}

/// The stores being compared. Each question goes to all of them at once.
struct Participants(Vec<(MemberId, Connection)>);

impl Participants {
    async fn call(credentials: &Credentials, stores: &[(MemberId, String)]) -> Result<Self, VerifyError> {
        let mut participants = Vec::new();
        for &(member, ref address) in stores {
            let connection = dial(credentials, address, Some(member), &Call::Verify, None).await;
            let unreachable = |error| VerifyError { member, why: format!("{address}: {error}") };
            participants.push((member, connection.map_err(unreachable)?));
        }
        Ok(Self(participants))
    }

    fn members(&self) -> Vec<MemberId> {
        self.0.iter().map(|(member, _)| *member).collect()
    }

    async fn ask<T: DeserializeOwned>(&mut self, request: &Request) -> Result<Vec<T>, VerifyError> {
        self.0.iter().for_each(|(_, connection)| connection.sender.post(request));
        let mut answers = Vec::new();
        for (member, connection) in &mut self.0 {
            let answer = tokio::time::timeout(TIMEOUT, connection.receiver.recv::<Result<T, String>>()).await;
            let answer = answer.unwrap_or(Err(synod_net::Error::TimedOut)).map_err(|error| error.to_string());
            answers.push(answer.flatten().map_err(|why| VerifyError { member: *member, why })?);
        }
        Ok(answers)
    }

    /// Has all stores take a snapshot at one position, which must be ahead of them all. If a store passes it
    /// before it is asked, the next try is further ahead. If writes stop short of it, the next try is where
    /// they stopped.
    async fn take_snapshots(&mut self) -> Result<Position, VerifyError> {
        let (mut target, mut margin) = (Position(0), 0);
        let (mut before, mut hindmost_moved) = ((Position(0), Position(0)), Instant::now());
        loop {
            let answers: Vec<(SnapshotState, Position)> = self.ask(&Request::Take(target)).await?;
            if answers.iter().all(|(state, _)| *state == SnapshotState::Taken) {
                return Ok(target);
            }
            let applied = || answers.iter().map(|(_, applied)| *applied).zip(self.members());
            let ((hindmost, member), (foremost, _)) =
                applied().min().zip(applied().max()).expect("not empty");
            if answers.iter().any(|(state, _)| *state == SnapshotState::Passed) {
                margin = if target == Position(0) { 0 } else { 2 * (margin + foremost.since(target)) };
                target = Position(foremost.0 + margin);
            } else if foremost < target && foremost == before.1 {
                (target, margin) = (foremost, 0);
            }
            if hindmost != before.0 {
                hindmost_moved = Instant::now();
            } else if hindmost_moved.elapsed() > TIMEOUT {
                let why =
                    format!("it is stuck at position {hindmost}, behind {foremost}; see `synod status`");
                return Err(VerifyError { member, why });
            }
            before = (hindmost, foremost);
        }
    }

    async fn compare(&mut self, same_rows: &mut u64) -> Result<Option<Difference>, VerifyError> {
        let mut contents: Vec<TableList> = self.ask(&Request::TableList).await?;
        if !all_equal(&contents) {
            return Ok(Some(self.describe_schema(&contents)));
        }
        for table in contents.swap_remove(0).tables {
            let mut range = RowRange { table, after: None, rows: RANGE_ROWS };
            while range.rows > 0 {
                let mut digests: Vec<RangeDigest> = self.ask(&Request::Digest(range.clone())).await?;
                if all_equal(&digests) {
                    let RangeDigest { rows, last: Some(last), .. } = digests.swap_remove(0) else { break };
                    *same_rows += if range.table == TableList::catalog() { 0 } else { rows };
                    range.after = Some(last);
                } else if range.rows > 1 {
                    range.rows /= 2;
                } else {
                    return self.describe(range).await.map(Some);
                }
            }
        }
        Ok(None)
    }

    /// Names the first table that some store lacks, or else shows each store's whole list.
    fn describe_schema(&self, lists: &[TableList]) -> Difference {
        let has = |list: &TableList, table| list.tables.binary_search(table).is_ok();
        let tables = lists.iter().flat_map(|list| &list.tables);
        let odd = tables.filter(|table| !lists.iter().all(|list| has(list, table))).min();
        let version = |list| match odd {
            Some(table) => if has(list, table) { "it exists" } else { "no such table" }.into(),
            None => list.to_string(),
        };
        Difference {
            subject: odd.map_or("the schema".into(), |(database, name)| format!("table {database}.{name}")),
            versions: self.members().into_iter().zip(lists.iter().map(version)).collect(),
        }
    }

    /// Names the first row of `range`. A store whose first row has a later key lacks it.
    async fn describe(&mut self, range: RowRange) -> Result<Difference, VerifyError> {
        let samples: Vec<Option<Sample>> = self.ask(&Request::FirstRow(range.clone())).await?;
        let first = self.earliest(&range, &samples).await?;
        let key = first.map(|sample| &sample.key);
        let version = |sample: &Option<Sample>| match sample {
            Some(sample) if Some(&sample.key) == key => sample.row.clone(),
            _ => "no such row".into(),
        };
        let ((database, table), name) = (&range.table, first.map_or("unknown", |sample| &sample.name));
        let is_catalog = range.table == TableList::catalog();
        Ok(Difference {
            subject: if is_catalog { name.into() } else { format!("{database}.{table}, row {name}") },
            versions: self.members().into_iter().zip(samples.iter().map(version)).collect(),
        })
    }

    /// The earliest of the stores' first rows. Only the stores can order keys: a row is the earliest if every
    /// store that starts with another still starts with that one when it is asked for what comes after it.
    async fn earliest<'a>(
        &mut self,
        range: &RowRange,
        samples: &'a [Option<Sample>],
    ) -> Result<Option<&'a Sample>, VerifyError> {
        let key = |sample: &Option<Sample>| sample.as_ref().map(|sample| sample.key.clone());
        for candidate in samples.iter().flatten() {
            let after = Some(candidate.key.clone());
            let rest = Request::FirstRow(RowRange { after: after.clone(), ..range.clone() });
            let next: Vec<Option<Sample>> = self.ask(&rest).await?;
            if samples.iter().zip(&next).all(|(own, next)| key(own) == after || key(own) == key(next)) {
                return Ok(Some(candidate));
            }
        }
        // The keys are spelled differently, and sort as equal.
        Ok(samples.iter().flatten().next())
    }
}

fn all_equal<T: PartialEq>(answers: &[T]) -> bool {
    answers.windows(2).all(|pair| pair[0] == pair[1])
}
