//! The one way in which a server that replays cannot be like a member: it does not know the configured users.
//!
//! Each member makes those from its own file, outside the log, so a backup has only the ones of its own time. The
//! restored cluster drops them all at its first start. What the log does to such a user thus need not work here, but what
//! the user has defined must.

use synod_mariadb_audit::Row;
use synod_runtime::Fault;

use crate::audit;
use crate::member::Member;

/// The errors that say only that an account, a role or a grant does or does not exist.
const ABOUT_ACCOUNTS: [u32; 10] = [1133, 1141, 1147, 1269, 1396, 1403, 1410, 1959, 1961, 1962];

const NO_SUCH_DEFINER: u32 = 1449;

/// The definers of views and routines that have no account here. A configured user's host is always `%`.
const MISSING_DEFINERS: &str = "
    SELECT definer FROM (
        SELECT BINARY definer AS definer FROM information_schema.views UNION SELECT BINARY definer FROM mysql.proc
    ) AS definers
    WHERE RIGHT(definer, 2) = '@%' AND definer NOT IN (SELECT BINARY CONCAT(User, '@', Host) FROM mysql.global_priv)";

/// Whether `errors` here and the primary's `expected` error, where 0 is success, differ only in which accounts exist.
pub fn differ_in_accounts(errors: &[u32], expected: u32) -> bool {
    let is_so_here = errors.is_empty() || errors.iter().any(|error| ABOUT_ACCOUNTS.contains(error));
    is_so_here && (expected == 0 || ABOUT_ACCOUNTS.contains(&expected))
}

/// Runs a schema change that has ended with `expected` on the primary. A statement that opens a view or a function needs
/// its definer, and fails before it has changed anything if there is none. The primary had that account, so the statement
/// is run again with accounts that stand in for the missing definers.
pub fn run_with_definers(member: &'static Member, expected: u32, run: impl Fn() -> Vec<u32>) -> Vec<u32> {
    let errors = run();
    if expected == NO_SUCH_DEFINER || !errors.contains(&NO_SUCH_DEFINER) {
        return errors;
    }
    let missing: Vec<String> = query(member, MISSING_DEFINERS.into()).iter().map(account_of).collect();
    for account in &missing {
        query(member, format!("CREATE USER {account} ACCOUNT LOCK"));
        query(member, format!("GRANT ALL ON `%`.* TO {account}"));
    }
    let errors = run();
    for account in &missing {
        query(member, format!("DROP USER {account}"));
    }
    errors
}

fn account_of(row: &Row) -> String {
    let definer = String::from_utf8_lossy(row[0].as_deref().unwrap_or_default());
    let name = definer.strip_suffix("@%").expect("only such definers are selected");
    format!("`{}`@`%`", name.replace('`', "``"))
}

fn query(member: &'static Member, statement: String) -> Vec<Row> {
    let session = audit::in_session(member, "synod-accounts", move |sql| sql.query(&statement));
    match session.and_then(|session| Ok(session.join().expect("a panic ends the process")?)) {
        Ok(rows) => rows,
        Err(error) => member.fail(Fault::Diverged(format!("cannot stand in for a definer: {error}"))),
    }
}
