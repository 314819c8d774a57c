//! Tells whether rows that a crash has left inside a schema change without a [`Footprint`] can be used after all.
//!
//! Such rows are set aside, and a peer's are fetched. But every member may have met the same crash. So before a change of
//! tables, all definitions and InnoDB's dictionary are summed. If both are the same after the recovery, the rows hold no part
//! of the change. And if only a `SET STATEMENT` has hidden its kind, the footprint of the rest tells the same as any other.
//!
//! The rows are then exactly the log's up to some position, so it does no harm if several members take theirs back.

use std::path::Path;
use std::{fs, io};

use synod_types::Position;

use crate::footprint::{is_about_tables, sum};
use crate::founding::replace_file;
use crate::{Footprint, Marker, REHEARSAL, Stamp, definitions, tokens};

const FILE: &str = "synod-before-change";

/// How the files end that define databases, tables, views, partitions and triggers.
const DEFINITIONS: [&[u8]; 5] = [b".opt", b".frm", b".par", b".TRG", b".TRN"];

/// A table that is made anew has another ID, so this also shows what has moved or removed rows. Another session's
/// [rehearsal](crate::REHEARSAL) may make tables at any time, so those do not count, and nor do those of a full-text index.
const SUM_DICTIONARY: &str = "WITH tables AS (SELECT * FROM information_schema.INNODB_SYS_TABLES \
    WHERE name NOT RLIKE '(?-i)/(synod_rehearsal_|FTS_[0-9a-f]{16}_)') \
    SELECT SUM(CRC32(entry)) FROM (\
    SELECT CONCAT_WS(' ', table_id, HEX(name), n_cols, space) AS entry FROM tables UNION ALL \
    SELECT CONCAT_WS(' ', index_id, HEX(name), table_id) FROM information_schema.INNODB_SYS_INDEXES \
    WHERE table_id IN (SELECT table_id FROM tables) UNION ALL \
    SELECT CONCAT_WS(' ', table_id, HEX(name), pos, prtype, len) FROM information_schema.INNODB_SYS_COLUMNS \
    WHERE table_id IN (SELECT table_id FROM tables) UNION ALL \
    SELECT CONCAT_WS(' ', HEX(id), HEX(for_name), HEX(ref_name), type) FROM information_schema.INNODB_SYS_FOREIGN \
    WHERE LOCATE(BINARY '/synod_rehearsal_', for_name) = 0) AS entries";

/// The sums take about a second for this many, while writes wait. A primary that stands still for five gives up its lease.
const MOST_TABLES: usize = 5000;

/// A data directory as it was before a change.
pub struct Before {
    change: Position,
    files: u64,
    dictionary: u64,
    /// That of the statement without its `SET STATEMENT`. With one, the sums are not taken.
    footprint: Option<Footprint>,
}

impl Before {
    /// Looks at the data directory `dir` before `statement` runs, and durably notes what it has seen. `ask` gives the number
    /// that a query selects.
    pub fn note(
        dir: &Path,
        stamp: Stamp,
        statement: &[u8],
        ask: impl Fn(&'static str) -> Option<u64>,
    ) -> io::Result<()> {
        let statement = without_settings(statement);
        // Other statements write the server's own tables, which these sums would not show.
        if !is_about_tables(statement) {
            return Self::forget(dir);
        }
        let footprint =
            Footprint::take(dir, stamp, statement)?.and_then(|it| it.with_dictionary(statement, &ask));
        let text = if let Some(footprint) = footprint {
            format!("0 0\n{footprint}")
        } else if definitions::all(dir)?.len() <= MOST_TABLES
            && let Some(dictionary) = ask(SUM_DICTIONARY)
        {
            format!("{} {dictionary}\n", sum_files(dir)?)
        } else {
            return Self::forget(dir);
        };
        replace_file(dir, FILE, &format!("{} {text}\n", stamp.position.0))
    }

    /// If the rows in `dir`, which the server has recovered to `recovered`, may yet be usable, this sets their marker so that
    /// the next recovery can tell, and returns true. `holds` says whether a condition in SQL holds for them.
    pub(crate) fn mend(
        dir: &Path,
        recovered: Position,
        holds: impl FnOnce(&str) -> io::Result<bool>,
    ) -> io::Result<bool> {
        let (Some(before), Some(marker)) = (Self::read(dir), Marker::read(dir)?) else { return Ok(false) };
        let (Marker::Started(change) | Marker::Finished(change, ..)) = marker;
        if change != before.change || change != recovered.next() {
            return Ok(false);
        }
        if before.footprint.is_some() {
            marker.write(dir, before.footprint.as_ref())?;
        } else if sum_files(dir)? == before.files
            && holds(&format!("({SUM_DICTIONARY}) = {}", before.dictionary))?
        {
            Marker::remove(dir)?;
        } else {
            return Ok(false);
        }
        // Rows that fail once more are not tried again.
        Self::forget(dir)?;
        Ok(true)
    }

    fn read(dir: &Path) -> Option<Self> {
        let text = fs::read_to_string(dir.join(FILE)).ok()?;
        let (sums, footprint) = text.split_once('\n')?;
        let sums: Vec<u64> = sums.split(' ').map(|it| it.parse().ok()).collect::<Option<_>>()?;
        let [change, files, dictionary] = sums.try_into().ok()?;
        Some(Self {
            change: Position(change),
            files,
            dictionary,
            footprint: Footprint::parse(footprint.trim_end()),
        })
    }

    fn forget(dir: &Path) -> io::Result<()> {
        match fs::remove_file(dir.join(FILE)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        }
    }
}

fn sum_files(dir: &Path) -> io::Result<u64> {
    let is_definition = |name: &[u8]| {
        DEFINITIONS.iter().any(|end| name.ends_with(end)) && !name.starts_with(REHEARSAL.as_bytes())
    };
    let mut files = definitions::find(dir, is_definition)?;
    files.retain(|path| path.is_file());
    sum(dir, &files)
}

/// What follows the `FOR` of a `SET STATEMENT`.
fn without_settings(statement: &[u8]) -> &[u8] {
    let mut words = tokens(statement);
    let mut skip = |word: &[u8]| words.next().is_some_and(|it| it.eq_ignore_ascii_case(word));
    let has_settings = skip(b"set") && skip(b"statement");
    match words.find(|it| it.eq_ignore_ascii_case(b"for")).filter(|_| has_settings) {
        Some(word) => &statement[word.as_ptr_range().end.addr() - statement.as_ptr().addr()..],
        None => statement,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dictionary_that_would_take_too_long_is_not_summed() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("bank")).unwrap();
        Before::note(dir.path(), Stamp::default(), b"DROP TABLE a, b", |_| Some(7)).unwrap();
        assert_eq!(Before::read(dir.path()).unwrap().dictionary, 7);

        (0..=MOST_TABLES).for_each(|it| fs::write(dir.path().join(format!("bank/t{it}.frm")), "").unwrap());
        let note = |statement: &str| {
            Before::note(dir.path(), Stamp::default(), statement.as_bytes(), |_| panic!("it is summed"))
                .unwrap();
            Before::read(dir.path())
        };
        assert!(note("DROP TABLE a, b").is_none());
        assert!(note("SET STATEMENT lock_wait_timeout = 1 FOR DROP TABLE a").unwrap().footprint.is_some());
    }
}
