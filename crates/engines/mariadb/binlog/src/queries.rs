//! The queries about the binlog. The primary has none, and so cannot answer them as they are. Each is replaced by SQL that
//! works the answer out from `synod_position()`. So the primary's library says which position a session has, at the moment
//! when the statement runs, and this server need not know where transactions begin and end.

use std::ops::Range;

use synod_client::Outline;
use synod_mariadb_server::tokens;

use crate::coordinates::{Names, Point, file_ends, select_by_position};
use crate::error::Error;

/// The variables whose values are not the primary's.
const GTIDS: [&str; 3] = ["gtid_binlog_pos", "gtid_binlog_state", "gtid_current_pos"];
const SETTINGS: [&str; 4] = ["log_bin", "log_slave_updates", "server_id", "gtid_domain_id"];
const SNAPSHOT: [&str; 2] = ["binlog_snapshot_file", "binlog_snapshot_position"];

/// The words that end a `SELECT`'s list of columns.
const CLAUSES: [&str; 11] =
    ["from", "where", "group", "having", "order", "limit", "into", "union", "except", "intersect", "for"];

/// What stands for a piece of a request.
#[derive(Debug)]
enum Answer {
    Status,
    Files,
    GtidAt {
        file: String,
        offset: u64,
    },
    /// The start of a `SELECT` of these variables, up to its condition.
    Listing {
        table: String,
        names: Vec<&'static str>,
    },
    /// A column keeps its name by an alias.
    Variable {
        name: &'static str,
        alias: Option<String>,
    },
    Text(&'static str),
}

/// A request, and the pieces of it that are replaced, in order.
pub struct Query<'a> {
    sql: &'a [u8],
    words: Vec<&'a [u8]>,
    answers: Vec<(Range<usize>, Answer)>,
}

fn is(word: &[u8], keywords: &[&str]) -> bool {
    keywords.iter().any(|it| word.eq_ignore_ascii_case(it.as_bytes()))
}

fn spell(words: &[&[u8]], phrase: &str) -> bool {
    words.len() == phrase.split(' ').count() && words.iter().zip(phrase.split(' ')).all(|(a, b)| is(a, &[b]))
}

fn mentions(text: &[u8], name: &str) -> bool {
    text.windows(name.len()).any(|it| is(it, &[name]))
}

fn unquoted(word: &[u8]) -> String {
    String::from_utf8_lossy(word).trim_matches(['\'', '"', '`']).into()
}

impl<'a> Query<'a> {
    /// It fails if the request may ask for a position in a way that would get the primary's own, which is empty. A prepared
    /// statement is run later, so it gets no answer that holds only now.
    pub fn read(sql: &'a [u8], is_prepared: bool) -> Result<Self, Error> {
        let mut words = Vec::from_iter(tokens(sql));
        while words.pop_if(|it| *it == b";").is_some() {}
        let (mut query, mut is_stored) = (Self { sql, words: Vec::new(), answers: Vec::new() }, false);
        for statement in words.split(|it| *it == b";").filter(|it| !it.is_empty()) {
            // What follows may be the body of a program.
            is_stored |= is(statement[0], &["create", "alter"]);
            if is_stored || !query.read_whole(statement, is_prepared) {
                query.read_variables(statement, is_stored)?;
            }
        }
        Ok(Self { words, ..query })
    }

    /// Whether it asks for the time of day, in a replica's words.
    pub fn is_clock(&self) -> bool {
        spell(&self.words, "select unix_timestamp ( )")
    }

    /// If all that it does is to start a consistent snapshot, this is the statement without that clause.
    pub fn snapshot_start(&self) -> Option<&'static str> {
        let has = |word| self.words.iter().any(|it| is(it, &[word]));
        let is_start = spell(self.words.get(..2)?, "start transaction") && has("snapshot") && !has(";");
        is_start.then(|| if has("only") { "START TRANSACTION READ ONLY" } else { "START TRANSACTION" })
    }

    pub fn is_about_binlog(&self) -> bool {
        !self.answers.is_empty()
    }

    fn range(&self, words: &[&[u8]]) -> Range<usize> {
        let offset = |at: *const u8| at.addr() - self.sql.as_ptr().addr();
        offset(words[0].as_ptr())..offset(words[words.len() - 1].as_ptr_range().end)
    }

    /// Whether the statement is one of those that are replaced as a whole.
    fn read_whole(&mut self, words: &[&[u8]], is_prepared: bool) -> bool {
        let shows =
            |phrases: &[&str]| is(words[0], &["show"]) && phrases.iter().any(|it| spell(&words[1..], it));
        let answer = match words {
            _ if shows(&["master status", "binlog status", "binary log status"]) => Answer::Status,
            _ if shows(&["binary logs", "master logs"]) && !is_prepared => Answer::Files,
            [call @ .., file, b",", offset, b")"]
                if spell(call, "select binlog_gtid_pos (") && !is_prepared =>
            {
                Answer::GtidAt { file: unquoted(file), offset: unquoted(offset).parse().unwrap_or(u64::MAX) }
            }
            _ => return self.read_listing(words).is_some(),
        };
        self.answers.push((self.range(words), answer));
        true
    }

    /// Reads `SHOW VARIABLES`, or a `SHOW STATUS` that may list the snapshot's position.
    fn read_listing(&mut self, words: &[&[u8]]) -> Option<()> {
        let start = 2 + usize::from(is(words.get(1)?, &["global", "session", "local"]));
        let (head, condition) = words.split_at_checked(start).filter(|_| is(words[0], &["show"]))?;
        let scope = if is(head[1], &["global"]) { "GLOBAL" } else { "SESSION" };
        let is_about_others = matches!(condition, [_, [b'\'', first, ..]] if first.is_ascii_alphabetic() && !b"bB".contains(first));
        let (kind, names) = match head[start - 1] {
            kind if is(kind, &["variables"]) => ("VARIABLES", [&GTIDS[..], &SETTINGS].concat()),
            kind if is(kind, &["status"]) && !is_about_others => ("STATUS", SNAPSHOT.into()),
            _ => return None,
        };
        let listing = Answer::Listing { table: format!("{scope}_{kind}"), names };
        self.answers.push((self.range(head), listing));
        if condition.first().is_some_and(|it| is(it, &["like"])) {
            self.answers.push((self.range(&condition[..1]), Answer::Text(" WHERE Variable_name LIKE ")));
        }
        let end = self.range(words).end;
        self.answers.push((end..end, Answer::Text(" ORDER BY 1")));
        Some(())
    }

    fn read_variables(&mut self, words: &[&[u8]], is_stored: bool) -> Result<(), Error> {
        let is_setting = is(words[0], &["set"]);
        let (mut at, mut depth, mut is_in_list, mut may_be_alias) = (0, 0, false, false);
        while let Some(&word) = words.get(at) {
            if let Some((length, name)) = variable(&words[at..]) {
                let (spelling, next) = (&words[at..at + length], words.get(at + length));
                let is_assigned = is_setting && next.is_some_and(|it| is(it, &["=", ":"]));
                if !is_stored && !is_assigned {
                    let is_column = (is_in_list && depth == 0 && is(words[at - 1], &["select", ","]))
                        && next.is_none_or(|it| *it == b"," || is(it, &CLAUSES));
                    let alias =
                        is_column.then(|| String::from_utf8_lossy(&spelling.concat()).replace('`', "``"));
                    self.answers.push((self.range(spelling), Answer::Variable { name, alias }));
                } else if GTIDS.contains(&name) {
                    return Err(Error::Spelling(name));
                }
                (at, may_be_alias) = (at + length, true);
                continue;
            }
            // Text may be run, or be looked up in `information_schema`.
            let is_text = matches!(word[0], b'\'' | b'"') && !may_be_alias;
            if let Some(name) = GTIDS.iter().chain(&SNAPSHOT).find(|name| is_text && mentions(word, name)) {
                return Err(Error::Spelling(name));
            }
            depth += i32::from(word == b"(") - i32::from(word == b")");
            if depth == 0 {
                is_in_list = is(word, &["select"]) || (is_in_list && !is(word, &CLAUSES));
            }
            (at, may_be_alias) = (at + 1, is(word, &["as"]));
        }
        Ok(())
    }

    /// The request that the primary is to run in its place.
    pub fn rewrite(&self, names: Names, outline: &Outline) -> Vec<u8> {
        let (mut sql, mut copied) = (Vec::new(), 0);
        for (range, answer) in &self.answers {
            sql.extend(&self.sql[copied..range.start]);
            sql.extend(answer.sql(names, outline).bytes());
            copied = range.end;
        }
        sql.extend(&self.sql[copied..]);
        sql
    }
}

/// The variable of ours with which `words` begin, and how many of them spell it.
fn variable(words: &[&[u8]]) -> Option<(usize, &'static str)> {
    let is_scope = |word| is(word, &["global", "session", "local"]);
    let (length, name) = match words {
        [b"@", b"@", scope, b".", name, ..] if is_scope(scope) => (5, *name),
        [b"@", b"@", scope, name, ..] if is_scope(scope) => (4, name.strip_prefix(b".")?),
        [b"@", b"@", name, ..] => (3, *name),
        _ => return None,
    };
    let name = unquoted(name);
    Some((length, GTIDS.into_iter().chain(SETTINGS).find(|it| it.eq_ignore_ascii_case(&name))?))
}

impl Answer {
    fn sql(&self, names: Names, outline: &Outline) -> String {
        let select = |columns: &[(&str, &str)]| select_by_position(names, outline, columns);
        let value = |variable: &str| match variable {
            "log_bin" | "log_slave_updates" => "1".into(),
            "gtid_domain_id" => names.domain().to_string(),
            // Readers pick the GTID that has the server's own ID.
            "server_id" => format!("({})", select(&[("server", "server")])),
            "binlog_snapshot_file" => format!("({})", select(&[("file", "file")])),
            "binlog_snapshot_position" => format!("({})", select(&[("place", "place")])),
            _ => format!("({})", select(&[("gtid", "gtid")])),
        };
        match self {
            Self::Text(text) => (*text).into(),
            Self::Status => select(&[
                ("file", "File"),
                ("place", "Position"),
                ("''", "Binlog_Do_DB"),
                ("''", "Binlog_Ignore_DB"),
            ]),
            Self::Files => {
                let row = |end: Point| format!("('{}', {})", names.file(end.file()), end.offset());
                let rows = Vec::from_iter(file_ends(outline).into_iter().map(row)).join(", ");
                format!("WITH files (Log_name, File_size) AS (VALUES {rows}) SELECT * FROM files")
            }
            Self::GtidAt { file, offset } => match names.start_by_file(file, *offset, outline) {
                Ok(start) => format!("SELECT '{}' AS gtid", names.gtid(start.after)),
                Err(_) => "SELECT NULL AS gtid".into(),
            },
            Self::Listing { table, names } => {
                let case = |name: &&str| match name.starts_with("log_") {
                    true => format!("WHEN '{name}' THEN 'ON' "),
                    false => format!("WHEN '{name}' THEN CONVERT({} USING utf8mb3) ", value(name)),
                };
                let cases: String = names.iter().map(case).collect();
                let name = match table.ends_with("STATUS") {
                    true => "CONCAT(LEFT(variable_name, 1), LOWER(SUBSTR(variable_name, 2)))",
                    false => "LOWER(variable_name)",
                };
                // A replica that finds this variable, even switched off, expects a header before each event.
                let shown = "variable_name <> 'rpl_semi_sync_master_enabled'";
                format!(
                    "SELECT * FROM (SELECT {name} AS Variable_name, \
                     CASE variable_name {cases} ELSE COALESCE(variable_value, '') END AS Value \
                     FROM information_schema.{table} WHERE {shown}) AS variables "
                )
            }
            Self::Variable { name, alias: None } => format!("({})", value(name)),
            Self::Variable { name, alias: Some(alias) } => format!("({}) AS `{alias}`", value(name)),
        }
    }
}

#[cfg(test)]
mod tests {
    use synod_types::{ClusterId, Position};

    use super::*;

    fn rewritten(sql: &str) -> Option<String> {
        let outline = Outline { head: Position(0), trimmed: Position(0), epochs: Vec::new() };
        let query = Query::read(sql.as_bytes(), false).ok()?;
        Some(String::from_utf8(query.rewrite(Names(ClusterId(7)), &outline)).unwrap())
    }

    #[test]
    fn only_variables_are_replaced_and_they_keep_their_names() {
        assert_eq!(
            rewritten("select @@GLOBAL.log_bin, @@log_bin_index, @@gtid_domain_id d, IF(1, @@log_bin, 0);")
                .unwrap(),
            "select (1) AS `@@GLOBAL.log_bin`, @@log_bin_index, (8) d, IF(1, (1), 0);"
        );
        for sql in ["SELECT '@@log_bin'", "SET @@server_id = 5", "SELECT 'SHOW MASTER STATUS'", "", ";"] {
            assert_eq!(rewritten(sql).unwrap(), sql);
        }
    }

    #[test]
    fn a_position_that_cannot_be_replaced_is_refused() {
        for sql in [
            "EXECUTE IMMEDIATE 'SELECT @@gtid_binlog_pos'",
            "SELECT * FROM information_schema.global_variables WHERE variable_name = 'GTID_CURRENT_POS'",
            "CREATE PROCEDURE p() BEGIN DO 0; SELECT @@gtid_binlog_pos; END",
        ] {
            assert_eq!(rewritten(sql), None, "{sql}");
        }
        assert!(rewritten("SELECT @@gtid_binlog_pos AS 'gtid_binlog_pos'").is_some());
    }
}
