//! Accounts that a replay has made, and that may have been configured users on the primary.
//!
//! Below format level 3 a statement is logged without [the users](crate::configured) that it met. `GRANT ... IDENTIFIED BY`
//! makes an account that is missing, and nothing tells whether the primary made it too. If it was a configured user there, it
//! may have been removed since. So such an account is in doubt until a primary lists its accounts, as one does once the upgrade
//! is finished. A restore that ends before that locks it.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use synod_mariadb_server::tokens;
use wsrep::{Sql, SqlError};

use crate::configured::{entries, hex, run, unhex};
use crate::context::split_settings;
use crate::expressions::is_listed;
use crate::member::Member;

/// Begins the line that lists a primary's accounts, after its configured users' rows.
const LIST: &str = "accounts";

/// Users' names, in hexadecimal.
type Names = BTreeSet<String>;

#[derive(Default)]
pub struct Doubtful(Mutex<Names>);

impl Doubtful {
    /// Has `apply` run `statement`, and notes the accounts that it makes.
    pub fn watch<T>(
        &self,
        member: &Member,
        statement: &[u8],
        has_users: bool,
        has_succeeded: bool,
        apply: impl FnOnce() -> T,
    ) -> T {
        let Some(needs_absence) = making_of(statement) else { return apply() };
        let is_sure = has_users || (needs_absence && has_succeeded);
        if is_sure && self.0.lock().is_empty() {
            return apply();
        }
        let before = run(member, unconfigured);
        let outcome = apply();
        for name in run(member, unconfigured).difference(&before) {
            match is_sure {
                true => self.0.lock().remove(name),
                false => self.0.lock().insert(name.clone()),
            };
        }
        outcome
    }

    /// Drops those that a primary's list lacks, and ends the doubt about the rest.
    pub fn settle(&self, member: &Member, logged: &[u8]) {
        let logged = String::from_utf8_lossy(logged);
        let Some(list) = logged.lines().find_map(|line| line.strip_prefix(LIST)) else { return };
        let theirs = Names::from_iter(list.split(' ').skip(1).map(String::from));
        let names = &std::mem::take(&mut *self.0.lock()) - &theirs;
        for account in for_each(member, names, |account| format!("DROP USER {account}")) {
            tracing::info!("dropping {account}, which was a configured user when a statement named it");
        }
    }

    /// Ends a replay.
    pub fn lock_out(&self, member: &Member) {
        let names = std::mem::take(&mut *self.0.lock());
        for account in for_each(member, names, |account| format!("ALTER USER {account} ACCOUNT LOCK")) {
            tracing::warn!(
                "{account} is locked in these rows: the log does not tell whether it was a configured user of the old \
                 cluster. If it was not, run ALTER USER {account} ACCOUNT UNLOCK"
            );
        }
    }
}

/// The line for [`Doubtful::settle`].
pub fn list(sql: &mut Sql) -> Result<String, SqlError> {
    let words = Vec::from_iter([LIST.to_owned()].into_iter().chain(unconfigured(sql)?));
    Ok(words.join(" ") + "\n")
}

/// Runs a statement for each of `names` that is still an account and no configured user. Returns those accounts.
fn for_each(member: &Member, names: Names, statement: fn(&str) -> String) -> Vec<String> {
    if names.is_empty() {
        return Vec::new();
    }
    run(member, move |sql| {
        let quoted = |name: &String| format!("`{}`@`%`", unhex(name).replace('`', "``"));
        let accounts = Vec::from_iter(names.intersection(&unconfigured(sql)?).map(quoted));
        accounts.iter().try_for_each(|account| sql.query(&statement(account)).map(drop))?;
        Ok(accounts)
    })
}

/// A configured user's host is always `%`.
fn unconfigured(sql: &mut Sql) -> Result<Names, SqlError> {
    let configured = entries(sql)?;
    let all = sql.cells("SELECT User FROM mysql.global_priv WHERE Host = '%'")?;
    Ok(all.iter().map(|name| hex(name.as_bytes())).filter(|name| !configured.contains_key(name)).collect())
}

/// If `statement` can make an account: whether it fails for one that exists.
fn making_of(statement: &[u8]) -> Option<bool> {
    let all = Vec::from_iter(tokens(statement));
    let words = split_settings(&all).map_or(&all[..], |(_, words)| words);
    let starts_with = |start: &str| {
        let mut words = words.iter();
        start.split(' ').all(|keyword| words.next().is_some_and(|word| is_listed(keyword, word)))
    };
    if ["grant", "create or replace user", "create user if"].into_iter().any(starts_with) {
        return Some(false);
    }
    ["create user", "rename user"].into_iter().any(starts_with).then_some(true)
}
