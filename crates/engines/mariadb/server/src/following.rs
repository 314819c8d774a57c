//! What a cluster's rows hold while it follows the server that it is adopting. `synod-mariadb-follower` does the following.

use std::fs;
use std::path::Path;

use synod_config::PasswordHash;
use synod_mariadb_audit::{Session, literal};

use crate::Error;

/// The table whose one row says how far the old server's binlog is applied. While it exists, only [`ACCOUNT`] may write.
/// It is in the `mysql` database, where no configured user can make or drop one.
pub const TABLE: &str = "mysql.synod_following";

/// The follower's account. It has every privilege, since it repeats what any account of the old server did.
pub const ACCOUNT: &str = "synod_follower";

/// Whether the data directory `dir` may have [`TABLE`].
pub fn may_be_following(dir: &Path) -> bool {
    dir.join("mysql/synod_following.frm").try_exists().unwrap_or(true)
}

/// The statements that make such rows follow nobody, one a line. They may be repeated. Rows that hold only a part of a transaction
/// of the old server stay closed to writes.
pub(crate) fn ending_script() -> String {
    format!(
        "SET sql_mode = '', sql_safe_updates = 0, autocommit = 1, @is_whole = TRUE;
BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR 1146 DO 0; SET @is_whole = NOT EXISTS (SELECT 1 FROM {TABLE} WHERE applied <> resume); END;
DELETE FROM mysql.global_priv WHERE User = '{ACCOUNT}' AND @is_whole;
IF @is_whole THEN DROP TABLE IF EXISTS {TABLE}; END IF;
"
    )
}

/// The statements that make a copy of `backup` follow its server. They need no grant tables.
pub(crate) struct Start(String);

impl Start {
    /// Fails unless the backup says where it is in its server's binlog.
    pub fn after(backup: &Path, password: PasswordHash) -> Result<Self, Error> {
        let info = fs::read_to_string(backup.join("xtrabackup_binlog_info")).unwrap_or_default();
        let mut fields = info.trim_end().split('\t');
        let (Some(file), Some(Ok(offset))) = (fields.next(), fields.next().map(str::parse::<u32>)) else {
            let why = "its server wrote no binlog, so it cannot be followed; turn log_bin on, and take another backup";
            return Err(Error::CannotAdopt { backup: backup.into(), why: why.into() });
        };
        let [file, gtids] =
            [file, fields.next().unwrap_or_default()].map(|it| literal("binary", it.as_bytes()));
        Ok(Self(format!(
            "CREATE OR REPLACE TABLE {TABLE} (id INT PRIMARY KEY, file BLOB NOT NULL, resume BIGINT NOT NULL,
                applied BIGINT NOT NULL, gtid BLOB NOT NULL, sent BLOB NOT NULL, changes BIGINT NOT NULL)
                ENGINE = InnoDB STATS_PERSISTENT = 0;
            INSERT INTO {TABLE} VALUES (1, {file}, {offset}, {offset}, {gtids}, '', 0);
            REPLACE INTO mysql.global_priv VALUES ('%', '{ACCOUNT}',
                JSON_OBJECT('access', ~0, 'plugin', 'mysql_native_password', 'authentication_string', '{}'))",
            String::from(password)
        )))
    }

    pub fn run(&self, sql: &mut dyn Session) -> std::io::Result<()> {
        sql.query(&self.0)?;
        Ok(())
    }
}
