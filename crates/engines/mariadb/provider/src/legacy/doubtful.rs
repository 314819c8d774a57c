//! Accounts that a replay has made, and that may have been configured users on the primary.
//!
//! Below format level 3 a statement is logged without [the users](crate::accounts::configured) that it met. `GRANT ... IDENTIFIED BY`
//! makes an account that is missing, and nothing tells whether the primary made it too. If it was a configured user there, it
//! may have been removed since. So such an account is in doubt until a primary lists its accounts, as the first one at
//! level 3 does. A restore that ends before that locks it, and so does a cluster whose members are all in doubt.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use synod_mariadb_server::{DOUBTFUL_USERS, tokens};
use wsrep::{Sql, SqlError};

use crate::accounts::configured::{self, entries, hex, run, unhex};
use crate::rules::expressions::is_listed;
use crate::rules::variables::split_settings;
use crate::state::ProviderState;

/// Begins the line that lists a primary's accounts, after its configured users' rows.
const LIST: &str = "accounts";

/// Begins the line that lists the accounts which a reset locks, after their rows.
const RESET: &str = "reset";

/// Users' names, in hexadecimal.
type Names = BTreeSet<String>;

/// A member also has them in a table, which outlasts a restart and goes with a copy of its rows. A restore doubts only those
/// that it has made itself.
#[derive(Default)]
pub struct Doubtful(Mutex<Option<Names>>);

impl Doubtful {
    fn get(&self, provider: &ProviderState) -> Names {
        let load = || match provider.is_replaying {
            true => Vec::new(),
            false => run(provider, |sql| sql.cells(&format!("SELECT name FROM {DOUBTFUL_USERS}"))),
        };
        self.0.lock().get_or_insert_with(|| Names::from_iter(load())).clone()
    }

    fn set(&self, provider: &ProviderState, names: Names) {
        let before = self.get(provider);
        let (gone, new) = (&before - &names, &names - &before);
        let statements = Vec::from_iter(
            (gone.iter().map(|name| format!("DELETE FROM {DOUBTFUL_USERS} WHERE name = '{name}'")))
                .chain(new.iter().map(|name| format!("INSERT INTO {DOUBTFUL_USERS} VALUES ('{name}')"))),
        );
        if !provider.is_replaying && !statements.is_empty() {
            run(provider, move |sql| statements.iter().try_for_each(|it| sql.query(it).map(drop)));
        }
        *self.0.lock() = Some(names);
    }

    /// Has `apply` run `statement`, and notes the accounts that it makes.
    pub fn watch<T>(
        &self,
        provider: &ProviderState,
        statement: &[u8],
        has_users: bool,
        has_succeeded: bool,
        apply: impl FnOnce() -> T,
    ) -> T {
        let Some(needs_absence) = making_of(statement) else { return apply() };
        let is_sure = has_users || (needs_absence && has_succeeded);
        let names = self.get(provider);
        if is_sure && names.is_empty() {
            return apply();
        }
        let before = run(provider, unconfigured);
        let outcome = apply();
        let made = &run(provider, unconfigured) - &before;
        self.set(provider, if is_sure { &names - &made } else { &names | &made });
        outcome
    }

    /// Drops those that a primary's list lacks, and ends the doubt about the rest.
    pub fn settle(&self, provider: &ProviderState, logged: &[u8]) {
        let Some(theirs) = listed(logged, LIST) else { return };
        let names = &self.get(provider) - &theirs;
        for account in for_each(provider, names, |account| format!("DROP USER {account}")) {
            tracing::info!("dropping {account}, which was a configured user when a statement named it");
        }
        self.set(provider, Names::new());
    }

    /// The record of a primary that is in doubt, when no member knows better. It has the rows of the doubtful accounts.
    pub fn describe_reset(&self, provider: &ProviderState) -> Option<Vec<u8>> {
        let names = self.get(provider);
        provider.catalog().look(move |sql| {
            sql.query(configured::SESSION)?;
            let names = &names & &unconfigured(sql)?;
            Ok((configured::lines_of(sql, &Vec::from_iter(names.clone()))? + &line(RESET, names))
                .into_bytes())
        })
    }

    /// Ends a replay.
    pub fn lock_out(&self, provider: &ProviderState) {
        lock(provider, self.get(provider));
    }
}

/// Applies `logged` if it is a reset, and says whether it is. The configured users become what their entries say, and the
/// doubtful accounts are locked.
pub fn apply_reset(provider: &ProviderState, logged: &[u8]) -> bool {
    let Some(names) = listed(logged, RESET) else { return false };
    tracing::warn!(
        "no member could tell which old statements about accounts still hold, so the configured users have only the passwords \
         and rights of their entries; grant them anything else again"
    );
    configured::reset(provider, logged, names.clone());
    lock(provider, names);
    configured::end_bars(provider);
    crate::accounts::roster::note_reset(provider);
    true
}

fn lock(provider: &ProviderState, names: Names) {
    for account in for_each(provider, names, |account| format!("ALTER USER {account} ACCOUNT LOCK")) {
        tracing::warn!(
            "{account} is locked in these rows: the log does not tell whether it was a configured user that has been \
             removed. If it was not, run ALTER USER {account} ACCOUNT UNLOCK"
        );
    }
}

fn line(label: &str, names: Names) -> String {
    Vec::from_iter([label.to_owned()].into_iter().chain(names)).join(" ") + "\n"
}

/// Undoes [`line`], if `logged` has such a line.
fn listed(logged: &[u8], label: &str) -> Option<Names> {
    let logged = String::from_utf8_lossy(logged);
    let list = logged.lines().find_map(|line| line.strip_prefix(label))?;
    Some(list.split(' ').skip(1).map(String::from).collect())
}

/// The line for [`Doubtful::settle`].
pub fn list(sql: &mut Sql) -> Result<String, SqlError> {
    Ok(line(LIST, unconfigured(sql)?))
}

/// Runs a statement for each of `names` that is still an account and no configured user. Returns those accounts.
fn for_each(provider: &ProviderState, names: Names, statement: fn(&str) -> String) -> Vec<String> {
    if names.is_empty() {
        return Vec::new();
    }
    run(provider, move |sql| {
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
