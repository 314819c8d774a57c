//! Sequences, whose steps are logged as rows, but belong to no transaction and no snapshot.
//!
//! The server crashes at such a row in a `BINLOG` statement. So a step is sent as `SETVAL()`, which does no harm if it is repeated.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use synod_mariadb_audit::{Session, quote, sequences, texts};

use crate::Error;

/// A sequence's row has this many bytes. It starts with its next value, and ends with its round.
const ROW_BYTES: usize = 57;

/// The database and the name of each.
pub struct Sequences(Vec<[String; 2]>);

impl Sequences {
    pub fn read(sql: &mut dyn Session) -> Result<Self, Error> {
        Ok(Self(sequences(sql)?))
    }

    /// The quoted name of this table, if it is a sequence.
    pub fn find(&self, table: [&[u8]; 2]) -> Option<String> {
        self.0.iter().find(|it| it.each_ref().map(String::as_bytes) == table).map(quoted)
    }

    /// Fails unless each is in the same state on both servers, which must stand still.
    pub fn compare(&self, old: &mut dyn Session, new: &mut dyn Session) -> Result<(), Error> {
        let select = |it| format!(" UNION ALL SELECT next_not_cached_value, cycle_count FROM {}", quoted(it));
        let query =
            format!("SELECT 0, 0 FROM DUAL WHERE FALSE{}", String::from_iter(self.0.iter().map(select)));
        let states = texts::<2>(old, &query)?.into_iter().zip(texts(new, &query)?);
        match self.0.iter().zip(states).find(|(_, (old, new))| old != new) {
            Some((name, ([old, _], [new, _]))) => Err(Error::Refused(format!(
                "the sequence {} is at {old} on the old server, and at {new} in the cluster",
                name.join(".")
            ))),
            None => Ok(()),
        }
    }
}

/// The highest and the lowest value of each sequence in its latest round. Steps are logged as their statements end, so the last
/// need not be the furthest.
#[derive(Default)]
pub struct Steps(BTreeMap<String, [Step; 2]>);

/// A round, and the next value.
type Step = (i64, i64);

impl Steps {
    /// Adds the last of these `rows` of the sequence `name`.
    pub fn add(&mut self, name: &str, rows: &[u8]) -> Option<()> {
        let row = rows.last_chunk::<ROW_BYTES>()?;
        let step = Step::from([row.last_chunk()?, row.first_chunk()?].map(|it| i64::from_le_bytes(*it)));
        let [highest, lowest] = self.0.entry(name.into()).or_insert([step; 2]);
        *highest = step.max(*highest);
        *lowest = std::cmp::max_by_key(step, *lowest, |&(round, next)| (round, Reverse(next)));
        Some(())
    }

    /// Empties it, and gives the statements. `SETVAL()` passes over a step that leads backwards.
    pub fn take(&mut self) -> impl Iterator<Item = String> {
        std::mem::take(&mut self.0).into_iter().flat_map(|(name, steps)| {
            steps.map(|(round, next)| format!("DO SETVAL({name}, {next}, 0, {round})"))
        })
    }
}

fn quoted([database, name]: &[String; 2]) -> String {
    format!("{}.{}", quote(database), quote(name))
}
