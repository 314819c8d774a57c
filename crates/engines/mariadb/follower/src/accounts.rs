//! The statements that keep the old server's accounts from writing, and those that undo them. Each may be repeated.
//!
//! They edit the grant tables. `ALTER USER` and `REVOKE` would rewrite a whole entry, and a later comparison would take that for
//! a difference.

use synod_mariadb_audit::{Client, one_row};

use crate::Error;

pub const FLUSH: &str = "FLUSH LOCAL PRIVILEGES";

const OWN_ACCOUNT: &str =
    "SELECT CURRENT_USER(), QUOTE(User), CONCAT(QUOTE(User), ', ', QUOTE(Host)), JSON_VALUE(Priv, '$.access')
    FROM mysql.global_priv WHERE BINARY CONCAT(User, '@', Host) = CURRENT_USER()";

/// The bits of `INSERT`, `UPDATE`, `DELETE`, `CREATE`, `DROP`, `INDEX`, `ALTER`, `EXECUTE` and `DELETE HISTORY`.
const WRITING: u64 = 0b11111 << 1 | 0b11 << 12 | 1 << 18 | 1 << 29;
/// All privileges of an entry that names no release. A new server's root has every bit set, and just some of those are invalid.
const ALL_OF_NO_RELEASE: u64 = (1 << 30) - 1;

const EDIT: &str = "UPDATE mysql.global_priv SET Priv =";
/// A mark tells our locks from those of an administrator.
const IS_OURS: &str = "JSON_EXISTS(Priv, '$.synod_closed')";
const UNLOCKED: &str = "JSON_REMOVE(JSON_REMOVE(Priv, '$.account_locked'), '$.synod_closed')";
const LIMIT: &str = "'$.max_user_connections'";
/// Any negative limit admits nobody, and an administrator writes -1.
const NO_CONNECTIONS: i32 = -77;

/// Each grant table, and those of its rows that give rights to the user `{own}` beyond what it needs.
const FURTHER_GRANTS: [(&str, &str); 6] = [
    ("global_priv", "User = 'PUBLIC'"),
    ("db", "User IN ('PUBLIC', '') OR User = {own} AND Db <> 'mysql'"),
    ("tables_priv", "User IN ('PUBLIC', {own})"),
    ("columns_priv", "User IN ('PUBLIC', {own})"),
    ("procs_priv", "User IN ('PUBLIC', {own})"),
    ("roles_mapping", "User IN ('PUBLIC', {own})"),
];
/// With this before its user's name, a grant is nobody's.
const HIDDEN: &str = "'synod_closed_'";

/// The account that closes the server. It stays open, with just what it needs to reopen that or to make it a replica.
pub struct Closer {
    /// As `user@host`.
    pub name: String,
    /// Its user, as SQL.
    pub user: String,
    /// Its user and its host, as SQL.
    key: String,
    access: String,
}

impl Closer {
    pub fn read(old: &mut Client) -> Result<Self, Error> {
        let [name, user, key, access] = one_row(old, OWN_ACCOUNT)?;
        Ok(Self { name, user, key, access })
    }

    /// In this order the account can always [`unlock`](Self::unlock), wherever either is interrupted.
    pub fn lock(&self) -> Vec<String> {
        let key = &self.key;
        let bits = self.access.parse().ok().filter(|&it| it != u64::MAX).unwrap_or(ALL_OF_NO_RELEASE);
        vec![
            format!(
                "{EDIT} JSON_SET(Priv, '$.account_locked', TRUE, '$.synod_closed', TRUE) WHERE (User, Host) <> ({key}) \
                 AND NOT JSON_EXTRACT(Priv, '$.is_role') <=> 'true' AND NOT JSON_EXTRACT(Priv, '$.account_locked') <=> 'true'"
            ),
            restore_limits(),
            format!(
                "INSERT IGNORE mysql.db (User, Host, Db, Update_priv, Delete_priv) VALUES ({key}, 'mysql', 'Y', 'Y')"
            ),
            self.set_access(&(bits & !WRITING).to_string()),
            FLUSH.into(),
        ]
    }

    /// Takes away what else it has, such as through `PUBLIC`. It needs a [`FLUSH`].
    pub fn hide_further_grants(&self) -> Vec<String> {
        let hide = |(table, rows): (_, &str)| {
            format!(
                "UPDATE mysql.{table} SET User = CONCAT({HIDDEN}, User) WHERE {}",
                rows.replace("{own}", &self.user)
            )
        };
        FURTHER_GRANTS.map(hide).into()
    }

    pub fn unlock(&self) -> Vec<String> {
        let own = [
            restore_limits(),
            format!("{EDIT} {UNLOCKED} WHERE {IS_OURS}"),
            self.set_access(&self.access),
            format!("DELETE FROM mysql.db WHERE (User, Host, Db) = ({}, 'mysql')", self.key),
            FLUSH.into(),
        ];
        restore_further_grants().into_iter().chain(own).collect()
    }

    fn set_access(&self, access: &str) -> String {
        format!("{EDIT} JSON_SET(Priv, '$.access', {access}) WHERE (User, Host) = ({})", self.key)
    }
}

/// Makes ready for a statement that comes from the cluster. Our locks go, so that one which it sets will show. In case of a
/// crash, those accounts are allowed no connections until they are locked again.
pub fn expose() -> Vec<String> {
    let limit = format!("CAST(IFNULL(JSON_VALUE(Priv, {LIMIT}), 0) AS SIGNED)");
    let swap = format!(
        "{EDIT} JSON_SET(JSON_INSERT({UNLOCKED}, '$.synod_limit', {limit}), {LIMIT}, {NO_CONNECTIONS}) WHERE {IS_OURS}"
    );
    restore_further_grants().into_iter().chain([FLUSH.into(), swap]).collect()
}

fn restore_limits() -> String {
    let limit = format!(
        "IFNULL(NULLIF(JSON_VALUE(Priv, {LIMIT}), '{NO_CONNECTIONS}'), JSON_VALUE(Priv, '$.synod_limit'))"
    );
    format!(
        "{EDIT} JSON_SET(JSON_REMOVE(Priv, '$.synod_limit'), {LIMIT}, CAST({limit} AS SIGNED)) WHERE JSON_EXISTS(Priv, '$.synod_limit')"
    )
}

fn restore_further_grants() -> [String; 6] {
    FURTHER_GRANTS.map(|(table, _)| {
        format!("UPDATE IGNORE mysql.{table} SET User = SUBSTRING(User, LENGTH({HIDDEN}) + 1) WHERE INSTR(User, {HIDDEN}) = 1")
    })
}
