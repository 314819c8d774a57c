//! What the seeds of `grammars/accounts.txt` need besides their grammar: accounts to log in as, and a list of the server's own
//! tables, which the clients' user may not read.

use std::ops::Range;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use synod_cluster::Cluster;
use synod_cluster::command::finish;

use super::client::PATIENCE;
use super::contents::{Contents, lines, rows};
use crate::workload::session::{Failure, Session};

/// The seeds that send events and statements about accounts to MariaDB.
pub const SEEDS: Range<u64> = 2_000_000..3_000_000;

/// Each has its name for its password. The first has every right, and makes the others.
pub(super) const LOGINS: [&str; 4] = ["keeper", "maker", "tenant", "guest"];

/// The scheduler disables a finished event on the primary alone, and may drop one while the members are being read.
/// Replicas are known to store another grantor.
const OF_THE_OWNER: &str = "CREATE USER keeper IDENTIFIED BY 'keeper'; GRANT ALL ON *.* TO keeper WITH GRANT OPTION;
    CREATE DATABASE oversight; USE oversight; CREATE TABLE runs (id INT PRIMARY KEY, n INT);
    CREATE DEFINER = keeper PROCEDURE entries()
        SELECT CONCAT_WS(x'20', BINARY user, host, JSON_REMOVE(priv, '$.password_last_changed')) FROM mysql.global_priv
        UNION ALL SELECT CONCAT_WS(x'20', BINARY user, host, db, select_priv, insert_priv, event_priv, grant_priv) FROM mysql.db
        UNION ALL SELECT CONCAT_WS(x'20', BINARY user, host, db, table_name, table_priv, column_priv) FROM mysql.tables_priv
        UNION ALL SELECT CONCAT_WS(x'20', BINARY user, host, db, routine_name, proc_priv) FROM mysql.procs_priv
        UNION ALL SELECT CONCAT_WS(x'20', BINARY user, host, role, admin_option) FROM mysql.roles_mapping
        UNION ALL SELECT CONCAT_WS(x'20', BINARY db, name, body, definer, execute_at, interval_value, interval_field, starts, ends,
                sql_mode, comment, time_zone, character_set_client, collation_connection,
                IF(IFNULL(execute_at, ends) IS NULL, status, NULL))
            FROM mysql.event WHERE on_completion = 'PRESERVE' OR IFNULL(execute_at, ends) IS NULL";

/// Makes the first account and the procedure, as the machine's owner.
pub(super) fn prepare(cluster: &Cluster) -> Result<()> {
    let primary = cluster.target.primary(PATIENCE).context("there is no primary")?;
    let mut client = Command::new("mariadb");
    client.current_dir(cluster.disk(primary).0.join("store"));
    client.args(["--no-defaults", "--socket=mariadb.sock", "--execute", OF_THE_OWNER]);
    let errors = finish(&mut client, PATIENCE)?.stderr;
    ensure!(errors.is_empty(), "the owner cannot make the accounts: {errors}");
    Ok(())
}

/// Adds the member's accounts, grants and events, if the seed has made that procedure.
pub(crate) fn read(session: &mut Session, contents: &mut Contents) -> Result<(), Failure> {
    if !rows(session, "SHOW DATABASES LIKE 'oversight'")?.is_empty() {
        contents.define("accounts and events".into(), lines(rows(session, "CALL oversight.entries()")?));
    }
    Ok(())
}
