//! The server that a cut-over has closed may follow the cluster, and must stay closed meanwhile. A statement about accounts
//! could open it, so it gets each of those between calls of two procedures that the cut-over has left there.
//!
//! It is known by a GTID in a domain that no cluster has. A replica keeps that through a restart, and names it as it connects.

use synod_mariadb_server::tokens;

/// The GTID of a closed server.
pub const CLOSED: &str = "4294967295-1-1";
/// That of one which takes writes again. The cluster's rows would overwrite those, so it is sent nothing.
pub const REOPENED: &str = "4294967295-1-2";

/// The procedure that lets a statement find the accounts as the cluster has them.
pub const BEFORE: &str = "mysql.synod_before_accounts";
/// The one that closes the server again.
pub const AFTER: &str = "mysql.synod_after_accounts";

/// Whether the replica's filter lets statements about accounts through. It does not apply that inside a block.
const TAKES_ACCOUNTS: &str = "IFNULL(@@replicate_wild_do_table RLIKE '^$|(^|,)(mysql%?|%)[.]', TRUE)";

/// Whether a list of GTIDs has this one.
pub fn has_gtid(list: &str, gtid: &str) -> bool {
    list.split(',').any(|it| it.trim() == gtid)
}

/// Whether it changes accounts, roles or grants.
pub fn is_about_accounts(statement: &[u8]) -> bool {
    let mut words = tokens(statement).map(<[u8]>::to_ascii_lowercase);
    loop {
        let (verb, subject) = (words.next(), words.find(|it| it != b"or" && it != b"replace"));
        match (verb.as_deref().unwrap_or_default(), subject.as_deref().unwrap_or_default()) {
            (b"set", b"statement") => drop(words.find(|it| it == b"for")),
            (b"grant" | b"revoke", _) | (b"set", b"password" | b"default") | (_, b"user" | b"role") => {
                return true;
            }
            _ => return false,
        }
    }
}

/// What a closed server is sent for a statement about accounts. One that fails may have done a part of its work.
pub(crate) fn guarded(statement: &[u8]) -> Vec<u8> {
    let start = format!(
        "BEGIN NOT ATOMIC DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN CALL {AFTER}(); RESIGNAL; END; \
         BEGIN IF {TAKES_ACCOUNTS} THEN CALL {BEFORE}(); "
    );
    let end = format!("\n; CALL {AFTER}(); END IF; END; END");
    [start.as_bytes(), &without_versions(statement), end.as_bytes()].concat()
}

/// Blanks the marks of executable comments. Of a statement in a block, a server would log the closing one alone.
fn without_versions(statement: &[u8]) -> Vec<u8> {
    if !statement.windows(4).any(|it| it.starts_with(b"/*!") || it == b"/*M!") {
        return statement.into();
    }
    let mut plain = vec![b' '; statement.len()];
    for token in tokens(statement) {
        plain[token.as_ptr().addr() - statement.as_ptr().addr()..][..token.len()].copy_from_slice(token);
    }
    plain
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_is_not_sql_is_blanked() {
        for (statement, plain) in [
            ("/*!50000 DROP USER a@b */", "         DROP USER a@b   "),
            ("DROP /*M!100100 USER */ a -- b", "DROP            USER    a     "),
            ("SET PASSWORD = PASSWORD('/*! a */')", "SET PASSWORD = PASSWORD('/*! a */')"),
            ("DROP USER /* why */ a", "DROP USER /* why */ a"),
        ] {
            assert_eq!(without_versions(statement.as_bytes()), plain.as_bytes(), "{statement}");
        }
    }
}
