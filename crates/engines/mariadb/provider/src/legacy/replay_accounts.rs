//! What is left to do for old statements, which may have been logged under other configured users.
//!
//! Each member makes those from its own file, outside the log. What such a user has defined must work though the user is gone.
//! And an earlier build has logged statements about accounts without [the users](crate::accounts::configured) that they met. What those do
//! to such a user need not work here, but what they do to other accounts must.

use synod_mariadb_audit::Row;
use synod_mariadb_record::{statements, with_text};
use synod_mariadb_server::tokens;
use synod_runtime::Fault;

use crate::maintenance::inspect;
use crate::rules::expressions::is_listed;
use crate::state::ProviderState;

/// The errors that say only that an account, a role or a grant does or does not exist.
const ABOUT_ACCOUNTS: [u32; 10] = [1133, 1141, 1147, 1269, 1396, 1403, 1410, 1959, 1961, 1962];

/// The errors of a statement that opens a view or a function whose definer is missing, or lacks a right.
const ABOUT_DEFINERS: [u32; 6] = [1044, 1142, 1143, 1356, 1370, 1449];

/// The definers of views and routines, each with its account's entry if it has one, and whether that is a configured user who
/// may call no function. Such a user's host is always `%`.
const DEFINERS: &str = "
    SELECT definer, HEX(Priv), JSON_EXISTS(Priv, '$.synod_configured')
        AND User NOT IN (SELECT User FROM mysql.db WHERE Host = '%' AND Db = '%' AND Execute_priv = 'Y')
    FROM (
        SELECT BINARY definer AS definer FROM information_schema.views UNION SELECT BINARY definer FROM mysql.proc
    ) AS definers LEFT JOIN mysql.global_priv ON definer = BINARY CONCAT(User, '@', Host)
    WHERE RIGHT(definer, 2) = '@%'";

/// Whether `errors` here and the primary's `expected` error, where 0 is success, differ only in which accounts exist.
pub fn differ_in_accounts(errors: &[u32], expected: u32) -> bool {
    let is_so_here = errors.is_empty() || errors.iter().any(|error| ABOUT_ACCOUNTS.contains(error));
    is_so_here && (expected == 0 || ABOUT_ACCOUNTS.contains(&expected))
}

/// A `GRANT` or a `REVOKE` stops at an account that is missing. If one that has succeeded on the primary has ended with such
/// `errors` here, this has `run` run it for each of its accounts alone.
pub fn run_for_each_account(events: &[u8], errors: &[u32], run: impl Fn(&[u8]) -> Vec<u32>) {
    if errors.iter().any(|error| ABOUT_ACCOUNTS.contains(error)) {
        let (_, text) = statements(events).pop().unwrap_or_default();
        for events in for_each_account(&text).iter().filter_map(|text| with_text(events, text)) {
            run(&events);
        }
    }
}

/// Gives the statement once for each account in its list, with blanks in place of the others.
fn for_each_account(text: &[u8]) -> Vec<Vec<u8>> {
    let start_of = |token: &[u8]| token.as_ptr().addr() - text.as_ptr().addr();
    let all = Vec::from_iter(tokens(text));
    let words = crate::rules::variables::split_settings(&all).map_or(&all[..], |(_, words)| words);
    let is_grant = words.first().is_some_and(|word| is_listed("grant revoke", word));
    let Some(before) = words.iter().position(|word| is_grant && is_listed("to from", word)) else {
        return Vec::new();
    };
    let ends_list =
        |pair: &[&[u8]]| is_listed("require with", pair[1]) && !is_listed("identified @", pair[0]);
    let list = Vec::from_iter(words[before..].windows(2).take_while(|it| !ends_list(it)).map(|it| it[1]));
    let span =
        |words: &[&[u8]]| Some(start_of(words.first()?)..start_of(words.last()?) + words.last()?.len());
    let only = |account: &[&[u8]]| {
        let (mut text, kept) = (text.to_vec(), span(account)?);
        span(&list)?.filter(|at| !kept.contains(at)).for_each(|at| text[at] = b' ');
        Some(text)
    };
    list.split(|word| *word == b",").filter_map(only).collect()
}

/// Runs a schema change that has ended with `expected` on the primary. A statement that opens a view or a function needs
/// its definer's rights, and fails before it has changed anything without them. The definer had them on the primary, so
/// the statement is run again while every definer has an account with all rights. A member has clients meanwhile, so it only
/// lets those read and call that its own entries leave out, or make read-only. The primary's may differ at any time.
pub fn run_with_definers(
    provider: &'static ProviderState,
    expected: u32,
    run: impl Fn() -> Vec<u32>,
) -> Vec<u32> {
    let errors = run();
    if errors.contains(&expected) || !errors.iter().any(|error| ABOUT_DEFINERS.contains(error)) {
        return errors;
    }
    let mut definers: Vec<Definer> = query(provider, DEFINERS.into()).iter().map(Definer::from_row).collect();
    definers.retain(|definer| provider.is_replaying || definer.entry.is_none() || definer.is_reader);
    provider.logins.bar(definers.iter().map(|definer| definer.name.clone()));
    for definer in &definers {
        definer.lend_rights(provider);
    }
    let errors = run();
    for definer in &definers {
        definer.take_rights_back(provider);
    }
    crate::accounts::configured::end_bars(provider);
    errors
}

struct Definer {
    name: String,
    /// Its row in `mysql.global_priv` in hexadecimal, which holds its global rights. It has none if it has no account.
    entry: Option<String>,
    is_reader: bool,
}

impl Definer {
    fn from_row(row: &Row) -> Self {
        let text = |index: usize| row[index].as_deref().map(|it| String::from_utf8_lossy(it).into_owned());
        let definer = text(0).unwrap_or_default();
        let name = definer.strip_suffix("@%").expect("only such definers are selected");
        Self { name: name.into(), entry: text(1), is_reader: text(2).is_some_and(|it| it == "1") }
    }

    fn account(&self) -> String {
        format!("`{}`@`%`", self.name.replace('`', "``"))
    }

    fn lend_rights(&self, provider: &'static ProviderState) {
        query(provider, format!("CREATE USER IF NOT EXISTS {} ACCOUNT LOCK", self.account()));
        let rights: &[&str] = match provider.is_replaying {
            true => &["ALL ON *.*"],
            // A session that is open gets no global right.
            false if self.is_reader => &["EXECUTE ON *.*"],
            false => &["SHOW VIEW ON mysql.*", "SELECT, SHOW VIEW, EXECUTE ON `%`.*"],
        };
        for right in rights {
            query(provider, format!("GRANT {right} TO {}", self.account()));
        }
        // The server has the rights in its memory now, and a crash must not leave them behind.
        if let Some(entry) = &self.entry {
            let name: String = self.name.bytes().map(|byte| format!("{byte:02x}")).collect();
            let is_this = format!("Host = '%' AND BINARY User = x'{name}'");
            query(provider, format!("UPDATE mysql.global_priv SET Priv = x'{entry}' WHERE {is_this}"));
        }
    }

    fn take_rights_back(&self, provider: &'static ProviderState) {
        match self.entry {
            Some(_) => query(provider, "FLUSH PRIVILEGES".into()),
            None => query(provider, format!("DROP USER {}", self.account())),
        };
    }
}

fn query(provider: &'static ProviderState, statement: String) -> Vec<Row> {
    let session = inspect::in_session(provider, "synod-accounts", move |sql| sql.query(&statement));
    match session.and_then(|session| Ok(session.join().expect("a panic ends the process")?)) {
        Ok(rows) => rows,
        Err(error) => {
            provider.process.fail(Fault::Diverged(format!("cannot stand in for a definer: {error}")))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_accounts_is_split_and_the_options_are_kept() {
        let split = |text: &str| {
            let words =
                |text: &Vec<u8>| Vec::from_iter(String::from_utf8_lossy(text).split_whitespace()).join(" ");
            Vec::from_iter(for_each_account(text.as_bytes()).iter().map(words))
        };
        assert_eq!(
            split("REVOKE a, b ON t FROM 'c,d'@'%',e"),
            ["REVOKE a, b ON t FROM 'c,d'@'%'", "REVOKE a, b ON t FROM e"]
        );
        assert_eq!(
            split("GRANT a ON t TO b IDENTIFIED WITH c, d WITH GRANT OPTION"),
            ["GRANT a ON t TO b IDENTIFIED WITH c WITH GRANT OPTION", "GRANT a ON t TO d WITH GRANT OPTION"]
        );
        assert!(split("RENAME USER a TO b, c TO d").is_empty());
    }
}
