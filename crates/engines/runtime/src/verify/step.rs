//! What is compared under one snapshot, and how a difference is narrowed down and named.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use synod_types::MemberId;

use super::{
    Definitions, Difference, Participants, RangeDigest, Request, RowRange, Sample, TableList, VerifyError,
};

/// Rows summed for one answer: some milliseconds of work for a round trip.
const RANGE_ROWS: usize = 1 << 15;

/// A snapshot is kept until this much has been read under it, or for this long.
const STEP_BYTES: u64 = 32 << 20;
const STEP_TIME: Duration = Duration::from_millis(500);

/// A place between two rows of a table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Cursor {
    pub table: (String, String),
    /// The key before it, unless it is at the table's start.
    pub after: Option<Vec<u8>>,
    /// The table's definition when it was last [checked](Self::check).
    definition: u64,
}

/// What has been read under one snapshot.
pub(crate) struct Budget {
    began: Instant,
    pub rows: u64,
    pub bytes: u64,
}

/// Why the comparison of a table has stopped.
pub(crate) enum Outcome {
    TableDone,
    BudgetSpent,
    /// The cursor is just before the row.
    Differs(Found),
}

/// A difference, and who agrees with whom.
pub(crate) struct Found {
    pub difference: Difference,
    /// The members of each group hold the same.
    pub groups: Vec<Vec<MemberId>>,
    /// The row's key, if it [is local](Sample::is_local) on some member.
    pub local_key: Option<Vec<u8>>,
}

impl Cursor {
    pub fn at_start_of(table: (String, String)) -> Self {
        Self { table, after: None, definition: 0 }
    }

    /// Goes back to the table's start if that has been redefined, since the key may then mean nothing.
    pub fn check(&mut self, definitions: &Definitions) {
        let definition = definitions.get(&self.table).copied().unwrap_or_default();
        if definition != self.definition {
            self.definition = definition;
            self.after = None;
        }
    }

    fn range(&self, rows: usize) -> RowRange {
        RowRange {
            table: self.table.clone(),
            after: self.after.clone(),
            rows,
            is_as_stored: true,
            wants_parts_as_stored: true,
        }
    }
}

impl Default for Budget {
    fn default() -> Self {
        Self { began: Instant::now(), rows: 0, bytes: 0 }
    }
}

impl Budget {
    /// One that is spent already.
    pub fn for_one_range() -> Self {
        Self { bytes: STEP_BYTES, ..Self::default() }
    }

    pub fn elapsed(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn is_spent(&self) -> bool {
        self.bytes >= STEP_BYTES || self.elapsed() >= STEP_TIME
    }
}

impl Participants {
    /// The tables, if all stores have the same, and the same sequences. The snapshots may be later ones afterwards.
    pub async fn compare_table_lists(&mut self) -> Result<Result<Vec<(String, String)>, Found>, VerifyError> {
        let mut lists: Vec<TableList> = self.ask(&Request::TableList).await?;
        // No rebuild would change those.
        lists.iter_mut().for_each(|list| list.settings.clear());
        let sequences = Vec::from_iter(lists.iter_mut().map(|list| std::mem::take(&mut list.sequences)));
        let groups = self.groups(&lists);
        if groups.len() > 1 {
            return Ok(Err(Found { difference: self.describe_schema(&lists), groups, local_key: None }));
        }
        Ok(self.compare_sequences(&sequences).await?.map_or(Ok(lists.swap_remove(0).tables), Err))
    }

    /// The first setting that is not the same on all stores which name it.
    pub async fn compare_settings(&mut self) -> Result<Option<Difference>, VerifyError> {
        let lists: Vec<TableList> = self.ask(&Request::TableList).await?;
        Ok(lists.iter().flat_map(|list| &list.settings).find_map(|(name, value)| {
            let members = self.members().into_iter().zip(&lists);
            let versions =
                Vec::from_iter(members.filter_map(|(id, list)| Some((id, list.settings.get(name)?.clone()))));
            let differs = versions.iter().any(|(_, other)| other != value);
            differs.then(|| Difference { subject: format!("the setting {name}"), versions })
        }))
    }

    /// Moves `cursor` over the rows that all stores have alike. It reads at least one range, whatever the budget, and
    /// follows a difference to its row.
    pub async fn compare_rows(
        &mut self,
        cursor: &mut Cursor,
        budget: &mut Budget,
    ) -> Result<Outcome, VerifyError> {
        let mut rows = RANGE_ROWS;
        loop {
            let mut digests: Vec<RangeDigest> = self.ask(&Request::Sum(cursor.range(rows))).await?;
            if digests[0].parts.is_some() {
                match self.compare_parts(cursor.range(rows), digests).await? {
                    Ok(agreed) => digests = vec![agreed],
                    Err(found) => return Ok(Outcome::Differs(found)),
                }
            }
            let groups = self.groups(&digests);
            if groups.len() > 1 && rows == 1 {
                return self.describe(cursor.range(1), groups).await.map(Outcome::Differs);
            }
            if groups.len() > 1 {
                let most = digests.iter().map(|digest| digest.rows).max().unwrap_or_default();
                rows = (rows.min(most as usize) / 2).max(1);
                continue;
            }
            let digest = digests.swap_remove(0);
            if digest.last.is_none() {
                return Ok(Outcome::TableDone);
            }
            cursor.after = digest.last;
            budget.bytes += digest.bytes;
            if cursor.table != TableList::catalog() {
                budget.rows += digest.rows;
            }
            // The catalog is read whole for each snapshot, so nothing would be saved by stopping within it.
            if rows == RANGE_ROWS && budget.is_spent() && cursor.table != TableList::catalog() {
                return Ok(Outcome::BudgetSpent);
            }
        }
    }

    /// Sorts the members by their answers.
    pub(super) fn groups<T: PartialEq>(&self, answers: &[T]) -> Vec<Vec<MemberId>> {
        let mut groups: Vec<(&T, Vec<MemberId>)> = Vec::new();
        for (answer, member) in answers.iter().zip(self.members()) {
            match groups.iter_mut().find(|(theirs, _)| *theirs == answer) {
                Some((_, members)) => members.push(member),
                None => groups.push((answer, vec![member])),
            }
        }
        groups.into_iter().map(|(_, members)| members).collect()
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
    async fn describe(&mut self, range: RowRange, groups: Vec<Vec<MemberId>>) -> Result<Found, VerifyError> {
        let samples: Vec<Option<Sample>> = self.ask(&Request::FirstRow(range.clone())).await?;
        let first = self.earliest(&range, &samples).await?;
        let key = first.map(|sample| &sample.key);
        let version = |sample: &Option<Sample>| match sample {
            Some(sample) if Some(&sample.key) == key => sample.row.clone(),
            _ => "no such row".into(),
        };
        let ((database, table), name) = (&range.table, first.map_or("unknown", |sample| &sample.name));
        let is_catalog = range.table == TableList::catalog();
        let difference = Difference {
            subject: if is_catalog { name.into() } else { format!("{database}.{table}, row {name}") },
            versions: self.members().into_iter().zip(samples.iter().map(version)).collect(),
        };
        let is_local = samples.iter().flatten().any(|sample| sample.is_local && Some(&sample.key) == key);
        Ok(Found { difference, groups, local_key: key.filter(|_| is_local).cloned() })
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
