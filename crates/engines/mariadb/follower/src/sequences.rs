//! Sequences, whose steps are logged as rows, but belong to no transaction and no snapshot.
//!
//! The server crashes at such a row in a `BINLOG` statement. So a step is sent as `SETVAL()`, which does no harm if it is repeated.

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

/// The statement that moves the sequence `name` to the last of these `rows`.
pub fn step(name: &str, rows: &[u8]) -> Option<String> {
    let row = rows.last_chunk::<ROW_BYTES>()?;
    let [next, round] = [row.first_chunk()?, row.last_chunk()?].map(|it| i64::from_le_bytes(*it));
    Some(format!("DO SETVAL({name}, {next}, 0, {round})"))
}

fn quoted([database, name]: &[String; 2]) -> String {
    format!("{}.{}", quote(database), quote(name))
}
