//! The one way in which a server that replays cannot be like a member: it does not know the configured users.
//!
//! Each member makes those from its own file, outside the log, so a backup has only the users and rights of its own time.
//! The restored cluster has its own. What the log does to such a user thus need not work here, but what the user has
//! defined must.

use synod_mariadb_audit::Row;
use synod_runtime::Fault;

use crate::audit;
use crate::member::Member;

/// The errors that say only that an account, a role or a grant does or does not exist.
const ABOUT_ACCOUNTS: [u32; 10] = [1133, 1141, 1147, 1269, 1396, 1403, 1410, 1959, 1961, 1962];

/// The errors of a statement that opens a view or a function whose definer is missing, or lacks a right.
const ABOUT_DEFINERS: [u32; 6] = [1044, 1142, 1143, 1356, 1370, 1449];

/// The definers of views and routines, each with its account's entry if it has one. A configured user's host is always `%`.
const DEFINERS: &str = "
    SELECT definer, HEX(Priv) FROM (
        SELECT BINARY definer AS definer FROM information_schema.views UNION SELECT BINARY definer FROM mysql.proc
    ) AS definers LEFT JOIN mysql.global_priv ON definer = BINARY CONCAT(User, '@', Host)
    WHERE RIGHT(definer, 2) = '@%'";

/// Whether `errors` here and the primary's `expected` error, where 0 is success, differ only in which accounts exist.
pub fn differ_in_accounts(errors: &[u32], expected: u32) -> bool {
    let is_so_here = errors.is_empty() || errors.iter().any(|error| ABOUT_ACCOUNTS.contains(error));
    is_so_here && (expected == 0 || ABOUT_ACCOUNTS.contains(&expected))
}

/// Runs a schema change that has ended with `expected` on the primary. A statement that opens a view or a function needs
/// its definer's rights, and fails before it has changed anything without them. The definer had them on the primary, so
/// the statement is run again while every definer has an account with all rights.
pub fn run_with_definers(member: &'static Member, expected: u32, run: impl Fn() -> Vec<u32>) -> Vec<u32> {
    let errors = run();
    if errors.contains(&expected) || !errors.iter().any(|error| ABOUT_DEFINERS.contains(error)) {
        return errors;
    }
    let definers: Vec<Definer> = query(member, DEFINERS.into()).iter().map(Definer::from_row).collect();
    for definer in &definers {
        definer.lend_rights(member);
    }
    let errors = run();
    for definer in &definers {
        definer.take_rights_back(member);
    }
    errors
}

struct Definer {
    name: String,
    /// Its row in `mysql.global_priv` in hexadecimal, which holds its global rights. It has none if it has no account.
    entry: Option<String>,
}

impl Definer {
    fn from_row(row: &Row) -> Self {
        let text = |index: usize| row[index].as_deref().map(|it| String::from_utf8_lossy(it).into_owned());
        let definer = text(0).unwrap_or_default();
        let name = definer.strip_suffix("@%").expect("only such definers are selected");
        Self { name: name.into(), entry: text(1) }
    }

    fn account(&self) -> String {
        format!("`{}`@`%`", self.name.replace('`', "``"))
    }

    fn lend_rights(&self, member: &'static Member) {
        query(member, format!("CREATE USER IF NOT EXISTS {} ACCOUNT LOCK", self.account()));
        query(member, format!("GRANT ALL ON *.* TO {}", self.account()));
    }

    fn take_rights_back(&self, member: &'static Member) {
        let Some(entry) = &self.entry else {
            query(member, format!("DROP USER {}", self.account()));
            return;
        };
        let name: String = self.name.bytes().map(|byte| format!("{byte:02x}")).collect();
        let is_this = format!("Host = '%' AND BINARY User = x'{name}'");
        query(member, format!("UPDATE mysql.global_priv SET Priv = x'{entry}' WHERE {is_this}"));
        query(member, "FLUSH PRIVILEGES".into());
    }
}

fn query(member: &'static Member, statement: String) -> Vec<Row> {
    let session = audit::in_session(member, "synod-accounts", move |sql| sql.query(&statement));
    match session.and_then(|session| Ok(session.join().expect("a panic ends the process")?)) {
        Ok(rows) => rows,
        Err(error) => member.fail(Fault::Diverged(format!("cannot stand in for a definer: {error}"))),
    }
}
