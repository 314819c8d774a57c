//! Ends a stream whose reader may have lost the right to it.
//!
//! The account's grants are read as the stream begins. Later this server can ask nobody, since it holds no password and a stream
//! outlives the primary. So it ends the stream at any statement in the log that may take the right away. A reader that still has
//! it connects again, and goes on.

use synod_mariadb_record::{Record, statements};
use synod_mariadb_server::tokens;
use synod_types::{Position, Txn};

use crate::error::Error;

pub struct Right {
    /// The account's name and those of the roles that it uses, in lower case.
    holders: Vec<Vec<u8>>,
    /// The grants were read after all up to here had been chosen.
    checked_at: Position,
    /// Whether the last record was such a statement.
    is_in_doubt: bool,
}

/// In lower case, and without quotes or escapes.
fn words(text: &[u8]) -> Vec<Vec<u8>> {
    let bare =
        |word: &[u8]| word.iter().filter(|it| !b"'\"`\\".contains(it)).map(u8::to_ascii_lowercase).collect();
    tokens(text).map(bare).collect()
}

fn find(words: &[Vec<u8>], phrase: &str) -> Option<usize> {
    let phrase = Vec::from_iter(phrase.split(' ').map(str::as_bytes));
    words.windows(phrase.len()).position(|it| it == phrase)
}

impl Right {
    /// `grants` are the lines of `SHOW GRANTS`. A session keeps its rights after they are revoked, but those do not.
    pub fn from_grants(grants: &[String], checked_at: Position) -> Result<Self, Error> {
        let (mut holders, mut has_right) = (Vec::new(), false);
        for line in grants.iter().map(|it| words(it.as_bytes())) {
            let Some(end) = find(&line, "on * . * to") else { continue };
            let mut rights = line[1..end].split(|it| it == b",").map(|it| it.join(&b' '));
            has_right |= rights.any(|it| it == b"replication slave" || it == b"all privileges");
            holders.extend(line.get(end + 5).cloned());
        }
        has_right.then_some(Self { holders, checked_at, is_in_doubt: false }).ok_or(Error::Denied)
    }

    /// Fails if the reader may not be sent `txn`. A statement has run only once its result is in the log.
    pub fn check(&mut self, txn: &Txn<'_>) -> Result<(), Error> {
        let was_in_doubt = std::mem::take(&mut self.is_in_doubt);
        match Record::decode(txn.payload) {
            Ok(Record::SchemaResult { is_void: true, .. }) => {}
            _ if was_in_doubt && txn.position > self.checked_at => return Err(Error::Revoked),
            Ok(Record::SchemaChange { events, .. }) => {
                self.is_in_doubt = statements(events).pop().is_some_and(|(_, text)| self.may_end_by(&text));
            }
            _ => {}
        }
        Ok(())
    }

    fn may_end_by(&self, statement: &[u8]) -> bool {
        let all = words(statement);
        let mut words = &all[..];
        while find(words, "set statement") == Some(0) {
            words = &words[find(words, "for").map_or(words.len(), |at| at + 1)..];
        }
        let has = |phrase| find(words, phrase).is_some();
        let begins = |phrases: &[&str]| phrases.iter().any(|it| find(words, it) == Some(0));
        let takes = begins(&[
            "drop user",
            "drop role",
            "rename user",
            "create or replace user",
            "create or replace role",
        ]) || (begins(&["revoke"]) && (!has("on") || has("on *")))
            || (begins(&["alter user"]) && has("lock"));
        // Any other name can be spelled in more ways than are known here.
        let is_plain = |name: &[u8]| {
            !name.is_empty() && name.iter().all(|it| it.is_ascii_alphanumeric() || b"_-.$".contains(it))
        };
        let is_named = self.holders.iter().any(|it| !is_plain(it) || words.contains(it));
        takes && (is_named || has("current_user") || has("current_role"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn right(grants: &[&str]) -> Option<Right> {
        Right::from_grants(&Vec::from_iter(grants.iter().map(|it| it.to_string())), Position(0)).ok()
    }

    #[test]
    fn only_what_may_take_the_right_ends_a_stream() {
        assert!(right(&["GRANT SELECT, REPLICATION SLAVE ADMIN ON *.* TO `reader`@`%`"]).is_none());
        let grants = [
            "GRANT `feed` TO `reader`@`%`",
            "GRANT USAGE ON *.* TO `reader`@`%` IDENTIFIED BY PASSWORD '*7B'",
            "GRANT RELOAD, REPLICATION SLAVE ON *.* TO `feed`",
        ];
        let right = right(&grants).unwrap();
        for sql in [
            "DROP USER other, 'reader'@'%'",
            "/*!50000 RENAME USER reader TO other */",
            "SET STATEMENT sql_notes = 0 FOR ALTER USER reader ACCOUNT LOCK",
            "REVOKE feed FROM reader",
            "REVOKE REPLICATION SLAVE ON *.* FROM feed",
            "REVOKE ALL, GRANT OPTION FROM CURRENT_USER",
            "DROP ROLE feed",
        ] {
            assert!(right.may_end_by(sql.as_bytes()), "{sql}");
        }
        for sql in [
            "DROP USER other",
            "GRANT RELOAD ON *.* TO reader",
            "REVOKE SELECT ON d.* FROM reader",
            "DROP TABLE reader",
        ] {
            assert!(!right.may_end_by(sql.as_bytes()), "{sql}");
        }
    }
}
