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
        "BEGIN NOT ATOMIC DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN CALL {AFTER}(); RESIGNAL; END; BEGIN CALL {BEFORE}(); "
    );
    [start.as_bytes(), statement, format!("\n; CALL {AFTER}(); END; END").as_bytes()].concat()
}
