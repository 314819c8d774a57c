//! The queries about the binlog. The primary has none, and so cannot answer them as they are. Each is replaced by a
//! `SELECT` that gives the answer, which keeps the encoding of results, and their order, with the primary.

use std::sync::LazyLock;

use regex::bytes::{Captures, Regex, RegexBuilder};
use synod_client::Outline;
use synod_types::Position;

use crate::coordinates::{Names, Point, file_ends};
use crate::error::Stranded;

/// What a query means to the binlog server.
#[derive(Debug, PartialEq, Eq)]
pub enum Query {
    /// It starts a consistent snapshot. This is the statement without that clause.
    BeginSnapshot(&'static str),
    /// It ends any open transaction.
    EndSnapshot,
    /// It asks for the time of day, in a replica's words.
    Clock,
    /// It must be rewritten.
    Binlog(Question),
    Ordinary,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Question {
    Status,
    SnapshotStatus,
    Files,
    GtidAt { file: String, offset: u64 },
    ShowVariables { scope: &'static str, condition: String },
    SelectVariables(String),
}

/// The variables whose values are not the primary's.
const VARIABLES: &str =
    "log_bin|log_slave_updates|server_id|gtid_domain_id|gtid_binlog_pos|gtid_binlog_state|gtid_current_pos";

fn pattern(text: &str) -> Regex {
    let mut builder = RegexBuilder::new(&text.replace(' ', r"\s+"));
    builder
        .case_insensitive(true)
        .dot_matches_new_line(true)
        .unicode(false)
        .build()
        .expect("it is well formed")
}

fn group(found: &Captures<'_>, index: usize) -> String {
    found.get(index).map_or(String::new(), |group| String::from_utf8_lossy(group.as_bytes()).into())
}

type Meaning = fn(&Captures<'_>) -> Query;

/// Whole statements, as readers spell them.
static MEANINGS: LazyLock<[(Regex, Meaning); 9]> = LazyLock::new(|| {
    let meanings: [(&str, Meaning); 9] = [
        (r"START TRANSACTION ([^;]*WITH CONSISTENT SNAPSHOT[^;]*?)", |found| {
            let is_read_only = group(found, 1).to_ascii_uppercase().contains("ONLY");
            Query::BeginSnapshot(if is_read_only {
                "START TRANSACTION READ ONLY"
            } else {
                "START TRANSACTION"
            })
        }),
        (r"(?:BEGIN|COMMIT|ROLLBACK)(?: WORK)?|START TRANSACTION\b.*", |_| Query::EndSnapshot),
        (r"SELECT UNIX_TIMESTAMP\(\)", |_| Query::Clock),
        (r"SHOW (?:MASTER|BINLOG|BINARY LOG) STATUS", |_| Query::Binlog(Question::Status)),
        (r"SHOW (?:SESSION )?STATUS LIKE 'binlog\\?_snapshot\\?_?%'", |_| {
            Query::Binlog(Question::SnapshotStatus)
        }),
        (r"SHOW (?:BINARY|MASTER) LOGS", |_| Query::Binlog(Question::Files)),
        (r#"SELECT BINLOG_GTID_POS\(\s*['"]([^'"]*)['"]\s*,\s*['"]?(\d+)['"]?\s*\)"#, |found| {
            let offset = group(found, 2).parse().unwrap_or(u64::MAX);
            Query::Binlog(Question::GtidAt { file: group(found, 1), offset })
        }),
        (r"SHOW (?:(GLOBAL) |SESSION )?VARIABLES(?: (LIKE\b[^;]+?)| WHERE\b([^;]+?))?", |found| {
            let condition = match (group(found, 2), group(found, 3)) {
                (like, _) if !like.is_empty() => format!("Variable_name {like}"),
                (_, condition) if !condition.is_empty() => condition,
                _ => "TRUE".into(),
            };
            let scope = if found.get(1).is_some() { "GLOBAL" } else { "SESSION" };
            Query::Binlog(Question::ShowVariables { scope, condition })
        }),
        (&format!(r"(SELECT [\w@.,`\s]*@@(?:\w+\.)?(?:{VARIABLES})\b[\w@.,`\s]*?)"), |found| {
            Query::Binlog(Question::SelectVariables(group(found, 1)))
        }),
    ];
    meanings.map(|(text, meaning)| (pattern(&format!(r"^\s*(?:/\*[^!*]*\*/\s*)?(?:{text})[\s;]*$")), meaning))
});

/// A variable in a `SELECT`, and what shows that it has no alias.
static VARIABLE: LazyLock<Regex> =
    LazyLock::new(|| pattern(&format!(r"(@@(?:\w+\.)?({VARIABLES}))\b(\s*(?:,|$))?")));

impl Query {
    pub fn of(sql: &[u8]) -> Self {
        MEANINGS
            .iter()
            .find_map(|(regex, meaning)| Some(meaning(&regex.captures(sql)?)))
            .unwrap_or(Self::Ordinary)
    }
}

impl Question {
    /// A query that gives the answer. The binlog is said to reach to `end`, all of which the session's reads will see.
    pub fn rewrite(&self, names: Names, outline: &Outline, end: Position) -> Result<String, Stranded> {
        let end = Point::at(end, outline)?;
        let (file, offset) = (names.file(end.file()), end.offset());
        // As `SHOW` gives it, and as a literal for `SELECT`.
        let value = |variable: &str| match variable {
            "log_bin" | "log_slave_updates" => ("ON".into(), "1".into()),
            // Readers pick the GTID that has the server's own ID.
            "server_id" => (end.server_id(0).to_string(), end.server_id(0).to_string()),
            "gtid_domain_id" => (names.domain().to_string(), names.domain().to_string()),
            _ => (names.gtid(end), format!("'{}'", names.gtid(end))),
        };
        Ok(match self {
            Self::Status => {
                format!(
                    "SELECT '{file}' AS File, {offset} AS Position, '' AS Binlog_Do_DB, '' AS Binlog_Ignore_DB"
                )
            }
            Self::SnapshotStatus => format!(
                "SELECT 'Binlog_snapshot_file' AS Variable_name, '{file}' AS Value \
                 UNION ALL SELECT 'Binlog_snapshot_position', '{offset}'"
            ),
            Self::Files => {
                let row = |end: Point| format!("('{}', {})", names.file(end.file()), end.offset());
                let rows = Vec::from_iter(file_ends(outline).into_iter().map(row)).join(", ");
                format!("WITH files (Log_name, File_size) AS (VALUES {rows}) SELECT * FROM files")
            }
            Self::GtidAt { file, offset } => match names.start_by_file(file, *offset, outline) {
                Ok(start) => format!("SELECT '{}' AS gtid", names.gtid(start.after)),
                Err(_) => "SELECT NULL AS gtid".into(),
            },
            Self::ShowVariables { scope, condition } => {
                let case = |variable| format!("WHEN '{variable}' THEN '{}' ", value(variable).0);
                let cases: String = VARIABLES.split('|').map(case).collect();
                format!(
                    "SELECT * FROM (SELECT LOWER(variable_name) AS Variable_name, \
                     CASE variable_name {cases} ELSE COALESCE(variable_value, '') END AS Value \
                     FROM information_schema.{scope}_VARIABLES) AS variables WHERE {condition} ORDER BY 1"
                )
            }
            Self::SelectVariables(select) => {
                let replaced = VARIABLE.replace_all(select.as_bytes(), |found: &Captures<'_>| {
                    let alias = found.get(3).map(|_| format!(" AS `{}`{}", group(found, 1), group(found, 3)));
                    value(&group(found, 2).to_ascii_lowercase()).1 + &alias.unwrap_or_default()
                });
                String::from_utf8_lossy(&replaced).into()
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use synod_types::ClusterId;

    use super::*;

    #[test]
    fn only_variables_are_replaced_and_they_keep_their_names() {
        let outline = Outline { head: Position(0), trimmed: Position(0), epochs: Vec::new() };
        let Query::Binlog(question) =
            Query::of(b"select @@GLOBAL.log_bin, @@log_bin_index, @@gtid_domain_id d;")
        else {
            panic!("it is not rewritten")
        };
        assert_eq!(
            question.rewrite(Names(ClusterId(7)), &outline, Position(0)).unwrap(),
            "select 1 AS `@@GLOBAL.log_bin`, @@log_bin_index, 8 d"
        );
        for sql in ["SELECT '@@log_bin'", "ROLLBACK TO SAVEPOINT sp", "SELECT 'SHOW MASTER STATUS'"] {
            assert_eq!(Query::of(sql.as_bytes()), Query::Ordinary, "{sql}");
        }
    }
}
