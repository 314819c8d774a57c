//! A comparison that goes on through schema changes and failures, to show that one member has no wrong row.
//!
//! Tables come and go while it runs, and a rename can move rows behind it. So it ends only at a snapshot in which each of
//! that member's tables has been compared in the [version](super::Snapshot::versions) that it then has.

use synod_net::Credentials;
use synod_types::{MemberId, Position};

use super::{
    Budget, Cursor, Definitions, Difference, Found, Outcome, Request, TableList, VerifyError, connect,
};

/// How far such a comparison has got. It holds only for as long as the member keeps its rows.
pub struct Sweep {
    member: MemberId,
    compared: Definitions,
    cursor: Cursor,
    steps: u64,
}

impl Sweep {
    /// One for the rows of `member`.
    pub fn of(member: MemberId) -> Self {
        Self { member, compared: Definitions::new(), cursor: Cursor::default(), steps: 0 }
    }

    /// A number that grows whenever it gets further.
    pub fn steps(&self) -> u64 {
        self.steps
    }

    /// Goes on with `stores`, among which is the member's. Gives the position at which all its rows have been found on the
    /// others, or the next difference. A store of 0f3f3aec does not `know_versions`, so its definitions stand in.
    ///
    /// It passes over what comes from a member's own configuration, which rightly differs while a change is rolled out.
    pub async fn run(
        &mut self,
        credentials: &Credentials,
        stores: &[(MemberId, String)],
        knows_versions: bool,
    ) -> Result<Result<Position, Difference>, VerifyError> {
        let mut participants = connect(credentials, stores).await?;
        let request = if knows_versions { Request::Versions } else { Request::Definitions };
        'snapshots: loop {
            let position = participants.take_snapshots().await?;
            if self.steps == 0
                && let Err(found) = participants.compare_table_lists().await?
            {
                return Ok(Err(found.difference));
            }
            // A rename moves entries within the catalog, so that is compared under one snapshot.
            if self.cursor.table == TableList::catalog() {
                self.cursor = Cursor::default();
            }
            let versions: Definitions = participants.ask_one(self.member, &request).await?;
            let is_due = |(table, version): &(&_, &u64)| self.compared.get(*table) != Some(version);
            let mut due = Vec::from_iter(versions.iter().filter(is_due));
            // A large table is finished before another is begun.
            due.sort_by_key(|(table, _)| **table != self.cursor.table);
            let mut budget = Budget::default();
            for (table, &version) in due {
                if self.cursor.table != *table {
                    self.cursor = Cursor::at_start_of(table.clone());
                }
                self.cursor.check(&versions);
                loop {
                    match participants.compare_rows(&mut self.cursor, &mut budget).await? {
                        Outcome::TableDone => break,
                        Outcome::BudgetSpent => {
                            self.steps += 1;
                            continue 'snapshots;
                        }
                        Outcome::Differs(Found { local_key: Some(key), .. }) => self.cursor.after = Some(key),
                        Outcome::Differs(found) => return Ok(Err(found.difference)),
                    }
                }
                self.compared.insert(table.clone(), version);
                self.cursor = Cursor::at_start_of(TableList::catalog());
                self.steps += 1;
            }
            return Ok(Ok(position));
        }
    }
}
