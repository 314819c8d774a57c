//! What readers are sent for a schema change. The log has what the primary was asked to do, where a binlog has what
//! it did.

use synod_mariadb_server::tokens;

/// The object of the statement does not exist, or the account exists already.
const WRONG_NAME: [u32; 10] = [1008, 1051, 1091, 1133, 1141, 1305, 1360, 1396, 1539, 4092];

/// Whether a statement that ended in `error` is sure to have changed nothing. `DROP TABLE a, b`, for one, may have
/// dropped `a`. A failed `CREATE TABLE` must never be sent, since a replica runs it as `CREATE OR REPLACE`.
pub fn has_failed_cleanly(statement: &[u8], error: u32) -> bool {
    if error == 0 {
        return false;
    }
    let lower = statement.to_ascii_lowercase();
    let all = Vec::from_iter(tokens(&lower));
    let mut words = &all[..];
    while let [b"set", b"statement", rest @ ..] = words {
        words = rest.splitn(2, |word| *word == b"for").nth(1).unwrap_or_default();
    }
    let is_atomic = matches!(words, [b"create" | b"alter" | b"rename" | b"truncate", ..])
        && !matches!(words, [b"create" | b"alter" | b"rename", b"or" | b"user" | b"role", ..]);
    is_atomic || (WRONG_NAME.contains(&error) && !words.contains(&&b","[..]))
}

/// Names the definer in a `CREATE PACKAGE` that does not, as the server does for other routines. A replica would make the
/// package run with its caller's rights. The event says who `CURRENT_USER` is.
pub fn with_definer(statement: &[u8]) -> Option<Vec<u8>> {
    let is = |word: &[u8], keyword: &str| word.eq_ignore_ascii_case(keyword.as_bytes());
    let mut words = tokens(statement);
    let mut word = words.next()?;
    while is(word, "set") {
        words.find(|word| is(word, "for"))?;
        word = words.next()?;
    }
    let kind = words.find(|word| !is(word, "or") && !is(word, "replace"))?;
    if !is(word, "create") || !is(kind, "package") {
        return None;
    }
    let (start, rest) = statement.split_at(kind.as_ptr().addr() - statement.as_ptr().addr());
    Some([start, b"DEFINER = CURRENT_USER ", rest].concat())
}

/// Spells out `copy`, which is a `CREATE TABLE ... LIKE` of the table that `temporary` defines. Readers lack that table.
pub fn with_columns_of(temporary: &[u8], copy: &[u8]) -> Option<Vec<u8>> {
    Some([&copy[..end_of_name(copy)?], b" ", &temporary[end_of_name(temporary)?..]].concat())
}

/// Where a `CREATE TABLE` goes on after the table's name.
fn end_of_name(statement: &[u8]) -> Option<usize> {
    let mut words = tokens(statement).skip_while(|word| !word.eq_ignore_ascii_case(b"table"));
    let next = words.find(|word| *word == b"(" || word.eq_ignore_ascii_case(b"like"))?;
    Some(next.as_ptr().addr() - statement.as_ptr().addr())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_statement_is_sent_only_if_it_may_have_done_a_part() {
        for (statement, error, is_sent) in [
            ("TRUNCATE orders", 1701, false),
            ("/*!40000 CREATE*/ DATABASE d", 1007, false),
            ("SET STATEMENT a = 1, b = 2 FOR DROP TABLE missing /* c, d */", 1051, false),
            ("DROP TABLE a, missing", 1051, true),
            ("CREATE -- it drops first\n OR REPLACE TABLE a (k INT KEY, k INT)", 1060, true),
            ("RENAME USER a TO b, missing TO c", 1396, true),
        ] {
            assert_eq!(has_failed_cleanly(statement.as_bytes(), error), !is_sent, "{statement}");
        }
    }
}
