//! Tells, after a crash, whether a schema change has taken effect.
//!
//! The server's own recovery leaves the common changes of tables either whole or undone, but does not say which. The
//! tables' definitions do: each is a file, and each version of it holds a new UUID. So those that the statement may
//! touch are summed before it runs, and again after the recovery.
//!
//! Foreign keys are not in those files, but in InnoDB's dictionary. The recovery of an `ALTER TABLE` can lose a table's foreign
//! keys, or keep a change of them beside the old definition. So they are summed too, and must be as they were.
//!
//! A `TRUNCATE` changes no definition, but InnoDB gives the table a new ID. So the highest is noted for that.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::{fmt, fs, io};

use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::half_drop::are_unknown;
use crate::{Stamp, definitions, tokens};

/// How the statements begin that the server makes atomic. Each changes a definition or a table's ID, or else no row.
const ALTERATIONS: [&str; 6] = [
    "alter table ",
    "alter online table ",
    "create index ",
    "create unique index ",
    "create spatial index ",
    "drop index ",
];
const OTHER_ATOMIC: [&str; 5] =
    ["create table ", "drop table ", "rename table ", "rename tables ", "truncate "];
/// With one of these, a statement may move rows between files and leave the definitions as they are.
const UNSEEN: [&str; 3] = ["partition", "partitioning", "tablespace"];

/// An `ALTER TABLE` with one of these may change foreign keys.
const FOREIGN_KEY_WORDS: [&str; 3] = ["constraint", "foreign", "references"];
/// Comes before their sum in a footprint's text. An earlier build takes that for one more word.
const FOREIGN_KEYS_LABEL: &str = "foreign-keys=";

/// Gives one number for all foreign keys, but for those of a rehearsal or of a copy that is being built.
pub const SUM_FOREIGN_KEYS: &str = "SELECT COALESCE(SUM(CRC32(CONCAT_WS(' ', id, for_name, ref_name, n_cols, type))), 0) \
    FROM information_schema.INNODB_SYS_FOREIGN WHERE for_name NOT RLIKE '(?-i)/(synod_rehearsal_|#sql-alter-)'";

/// Gives the ID of the table that InnoDB has made last. Another session's [rehearsal](crate::REHEARSAL) may make some during
/// any change, so those do not count, and nor do the tables of a full-text index or any that is being dropped.
const NEWEST_TABLE: &str = "SELECT COALESCE(MAX(table_id), 0) FROM information_schema.INNODB_SYS_TABLES \
    WHERE name NOT RLIKE '(?-i)/(synod_rehearsal_|FTS_[0-9a-f]{16}_|#sql)'";
const NEWEST_TABLE_LABEL: &str = "newest-table=";

/// The definitions that a schema change may touch, as they were before it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Footprint {
    /// The change.
    pub stamp: Stamp,
    /// The words of its statement. Its tables' names are among them.
    words: BTreeSet<String>,
    sum: u64,
    /// What [`SUM_FOREIGN_KEYS`] gave, if the change [alters a table](Self::alters_table).
    pub foreign_keys: Option<u64>,
    /// What [`NEWEST_TABLE`] gave, if the change is a `TRUNCATE`.
    newest_table: Option<u64>,
}

impl Footprint {
    /// Whether a crash leaves `statement` either whole or undone in the data directory `dir`, in a way that a footprint shows.
    pub fn covers(dir: &Path, statement: &[u8]) -> io::Result<bool> {
        Ok(Self::take(dir, Stamp::default(), statement)?.is_some_and(|it| !it.may_change_foreign_keys()))
    }

    /// Looks at the data directory `dir` before `statement` runs. Gives `None` if a crash could leave half of it.
    pub fn take(dir: &Path, stamp: Stamp, statement: &[u8]) -> io::Result<Option<Self>> {
        if !is_of_atomic_kind(statement) {
            return Ok(None);
        }
        let words = words(statement);
        let tables = named(dir, &words)?;
        // The server's recovery leaves any change of a partitioned table half done, even after a kill.
        if tables.iter().any(|table| may_name(statement, table) && table.with_extension("par").exists()) {
            return Ok(None);
        }
        Ok(Some(Self { stamp, sum: sum(dir, &tables)?, words, foreign_keys: None, newest_table: None }))
    }

    /// Adds what only InnoDB's dictionary shows of `statement`. `ask` gives the number that a query selects.
    pub fn with_dictionary(
        mut self,
        statement: &[u8],
        ask: impl Fn(&'static str) -> Option<u64>,
    ) -> Option<Self> {
        if Self::alters_table(statement) {
            self.foreign_keys = Some(ask(SUM_FOREIGN_KEYS)?);
        } else if start_of(statement).starts_with(b"truncate ") {
            self.newest_table = Some(ask(NEWEST_TABLE)?);
        }
        Some(self)
    }

    /// For a `TRUNCATE`, a condition in SQL that holds if it has taken effect.
    pub(crate) fn sign_of_truncation(&self) -> Option<String> {
        self.newest_table.map(|id| format!("({NEWEST_TABLE}) > {id}"))
    }

    /// Whether the server runs `statement` as an `ALTER TABLE`, which may copy the table.
    pub fn alters_table(statement: &[u8]) -> bool {
        let start = start_of(statement);
        ALTERATIONS.iter().any(|it| start.starts_with(it.as_bytes()))
    }

    /// Whether an `ALTER TABLE` is only the `DISABLE KEYS` or `ENABLE KEYS` that dumps send, and that InnoDB ignores.
    pub fn only_toggles_keys(alteration: &[u8]) -> bool {
        let text = crate::in_lower_case(alteration);
        // These marks are a part of the table's name, or end the statement or a comment around it.
        let is_word = |token: &&[u8]| !b"`.*/;".contains(&token[0]);
        let words = Vec::from_iter(tokens(&text).skip(3).filter(is_word));
        start_of(&text).starts_with(b"alter table ") && matches!(words[..], [b"disable" | b"enable", b"keys"])
    }

    /// If an `ALTER TABLE` may, a crash near its end costs the rows, as it does in a statement without a footprint.
    pub fn may_change_foreign_keys(&self) -> bool {
        self.words.contains("alter") && FOREIGN_KEY_WORDS.iter().any(|word| self.words.contains(*word))
    }

    /// Whether any of the definitions has changed, come or gone.
    pub fn has_changed(&self, dir: &Path) -> io::Result<bool> {
        Ok(sum(dir, &named(dir, &self.words)?)? != self.sum)
    }

    /// Durably removes the file of a table that the change has dropped. A kill after InnoDB's commit can leave that, and it
    /// would block the table's name. `holds` says whether a condition in SQL holds for the rows in `dir`.
    pub(crate) fn remove_left_file(
        &self,
        dir: &Path,
        holds: impl Fn(&str) -> io::Result<bool>,
    ) -> io::Result<()> {
        let files = definitions::find(dir, |name| name.ends_with(b".ibd") && !name.contains(&b'#'))?;
        for file in files.iter().filter(|it| self.words.contains("drop") && is_named(it, &self.words)) {
            let table = file.strip_prefix(dir).expect("it was found there").with_extension("");
            if !file.with_extension("frm").exists() && holds(&are_unknown(&[table.display().to_string()]))? {
                fs::remove_file(file)?;
                fs::File::open(file.parent().expect("it is in a database"))?.sync_all()?;
            }
        }
        Ok(())
    }

    /// Undoes `to_string`, unless the line is damaged.
    pub(crate) fn parse(line: &str) -> Option<Self> {
        let (checksum, body) = line.split_once(' ')?;
        let mut parts = body.split(' ').peekable();
        let (stamp, sum) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let [foreign_keys, newest_table] = [FOREIGN_KEYS_LABEL, NEWEST_TABLE_LABEL]
            .map(|label| parts.next_if(|part| part.starts_with(label))?[label.len()..].parse().ok());
        let is_whole = checksum.parse() == Ok(xxh3_64(body.as_bytes()));
        is_whole.then(|| Self {
            stamp,
            sum,
            foreign_keys,
            newest_table,
            words: parts.map(String::from).collect(),
        })
    }
}

impl fmt::Display for Footprint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [foreign_keys, newest_table] =
            [(FOREIGN_KEYS_LABEL, self.foreign_keys), (NEWEST_TABLE_LABEL, self.newest_table)]
                .map(|(label, number)| number.map(|it| format!(" {label}{it}")).unwrap_or_default());
        let start = format!("{} {}{foreign_keys}{newest_table}", self.stamp, self.sum);
        let body = self.words.iter().fold(start, |text, it| text + " " + it);
        write!(f, "{} {body}", xxh3_64(body.as_bytes()))
    }
}

/// Its first three words in lower case, with a space after each.
fn start_of(statement: &[u8]) -> Vec<u8> {
    tokens(statement).take(3).flat_map(|it| [it, b" "].concat().to_ascii_lowercase()).collect()
}

/// Whether `statement` changes tables and nothing else, be it atomic or not.
pub fn is_about_tables(statement: &[u8]) -> bool {
    let (start, others) = (start_of(statement), ["alter ignore table ", "drop tables ", "optimize "]);
    ALTERATIONS.iter().chain(&OTHER_ATOMIC).chain(&others).any(|it| start.starts_with(it.as_bytes()))
}

fn is_of_atomic_kind(statement: &[u8]) -> bool {
    let start = start_of(statement);
    let is_listed = ALTERATIONS.iter().chain(&OTHER_ATOMIC).any(|it| start.starts_with(it.as_bytes()));
    let drops_several = start.starts_with(b"drop table ") && statement.contains(&b',');
    let is_unseen = words(statement).iter().any(|word| UNSEEN.contains(&word.as_str()));
    // The server's recovery of an `ALTER TABLE` looks for the table under its new name in the wrong database.
    let may_move = start.starts_with(b"alter ") && renames_table(statement) && statement.contains(&b'.');
    is_listed && !drops_several && !is_unseen && !may_move
}

fn renames_table(alteration: &[u8]) -> bool {
    let tokens = Vec::from_iter(tokens(alteration).map(<[u8]>::to_ascii_lowercase));
    tokens
        .windows(2)
        .any(|pair| pair[0] == b"rename" && !matches!(&pair[1][..], b"column" | b"index" | b"key"))
}

/// Includes those in quotes and comments, since one too many does no harm.
fn words(statement: &[u8]) -> BTreeSet<String> {
    let text = String::from_utf8_lossy(statement).to_ascii_lowercase();
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|it| !it.is_empty()).map(String::from).collect()
}

/// Leaves out the other tables, so that damage to one of those cannot pass for the statement's work.
fn named(dir: &Path, words: &BTreeSet<String>) -> io::Result<Vec<PathBuf>> {
    Ok(definitions::all(dir)?.into_iter().filter(|it| is_named(it, words)).collect())
}

/// The server writes a name's other characters as `@` and a code.
fn is_named(file: &Path, words: &BTreeSet<String>) -> bool {
    let table = file.file_stem().unwrap_or_default().to_string_lossy().to_ascii_lowercase();
    words.contains(&table) || table.contains('@')
}

/// However a statement spells a table's name, it has the characters that come before the first `@` in that of its file.
fn may_name(statement: &[u8], file: &Path) -> bool {
    let table = file.file_stem().unwrap_or_default().to_string_lossy().to_ascii_lowercase();
    let start = table.split('@').next().unwrap_or_default();
    String::from_utf8_lossy(statement).to_ascii_lowercase().contains(start)
}

pub(crate) fn sum(dir: &Path, tables: &[PathBuf]) -> io::Result<u64> {
    let mut sum = Xxh3::new();
    for path in tables {
        let bytes = match fs::read(path) {
            // It was the draft of another session's statement, which has been refused.
            Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
            bytes => bytes?,
        };
        sum.update(path.strip_prefix(dir).expect("it was found there").as_os_str().as_encoded_bytes());
        sum.update(&xxh3_64(&without_time(bytes)).to_le_bytes());
    }
    Ok(sum.digest())
}

/// When the server's recovery undoes the renaming of a view, it writes the view's file anew.
fn without_time(definition: Vec<u8>) -> Vec<u8> {
    if !definition.starts_with(b"TYPE=VIEW") {
        return definition;
    }
    let lines = definition.split_inclusive(|&byte| byte == b'\n');
    lines.filter(|line| !line.starts_with(b"timestamp=")).flatten().copied().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_swap_shows_and_another_tables_damage_does_not() {
        let dir = tempfile::tempdir().unwrap();
        let define =
            |table: &str, text| fs::write(dir.path().join(format!("bank/{table}.frm")), text).unwrap();
        fs::create_dir(dir.path().join("bank")).unwrap();
        [("A", "first"), ("b", "second"), ("other", "third")]
            .into_iter()
            .for_each(|(it, text)| define(it, text));
        let swap = b"/* swap */ RENAME\n TABLE bank.`A` TO c, b TO A, c TO b";
        let mut before = Footprint::take(dir.path(), Stamp::default(), swap).unwrap().unwrap();
        (before.foreign_keys, before.newest_table) = (Some(7), Some(9));
        assert_eq!(Footprint::parse(&before.to_string()).as_ref(), Some(&before));
        assert_eq!(Footprint::parse(&before.to_string().replace("bank", "bunk")), None);

        define("other", "damaged");
        assert!(!before.has_changed(dir.path()).unwrap());
        [("A", "second"), ("b", "first")].into_iter().for_each(|(it, text)| define(it, text));
        assert!(before.has_changed(dir.path()).unwrap());
    }

    #[test]
    fn only_what_a_dump_sends_passes_for_a_toggle_of_keys() {
        for (statement, is_toggle) in [
            ("/*!40000 ALTER TABLE `t` DISABLE KEYS */", true),
            ("alter table bank.t enable keys", true),
            ("ALTER TABLE t FORCE, DISABLE KEYS", false),
            ("ALTER TABLE t DISABLE KEYS, ALGORITHM = COPY", false),
            ("ALTER TABLE t FORCE /*!999999 DISABLE KEYS */", false),
        ] {
            assert_eq!(Footprint::only_toggles_keys(statement.as_bytes()), is_toggle, "{statement}");
        }
    }

    #[test]
    fn a_statement_that_a_crash_can_split_has_none() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("bank")).unwrap();
        for extension in ["frm", "par"] {
            fs::write(dir.path().join(format!("bank/Audit@002dlog.{extension}")), "").unwrap();
        }
        for statement in [
            "DROP TABLE a, b",
            "DROP DATABASE bank",
            "/* CREATE TABLE */ CREATE OR REPLACE TABLE a (id INT PRIMARY KEY)",
            "ALTER TABLE a EXCHANGE PARTITION p WITH TABLE b",
            "ALTER TABLE a ADD v INT, RENAME TO archive.a",
            "ALTER ONLINE TABLE a RENAME TO archive.a",
            "TRUNCATE `Audit-log`",
            "GRANT SELECT ON bank.* TO reader",
        ] {
            let footprint = Footprint::take(dir.path(), Stamp::default(), statement.as_bytes()).unwrap();
            assert_eq!(footprint, None, "{statement}");
        }
        assert!(Footprint::covers(dir.path(), b"ALTER TABLE bank.a RENAME COLUMN v TO w").unwrap());
    }
}
