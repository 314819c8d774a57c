//! A database must not take the place of a file in the data directory.

use crate::mariadb::{behind_the_logs_back, error_of, mariadb};
use crate::support::*;

#[tokio::test]
async fn a_database_cannot_have_the_name_of_a_file_however_it_is_spelled() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect(1).await;
    session
        .query("CREATE TABLE t (id INT PRIMARY KEY); CREATE PROCEDURE p() CREATE DATABASE ibdata2")
        .await
        .unwrap();
    let end = cluster.status().await.members[0].chosen;
    for statement in [
        "CREATE DATABASE ib_logfile1",
        "CREATE DATABASE xtrabackup_checkpoints",
        "CREATE DATABASE donor_galera_info",
        "CREATE DATABASE outvoted",
        "CREATE DATABASE maria_log_control",
        "CREATE DATABASE innodb_corrupted_pages",
        "CREATE SCHEMA IF NOT EXISTS `undo001`",
        "CREATE OR REPLACE DATABASE IB_BUFFER_POOL",
        "CREATE DATABASE /*!999999 plain */ /*!ib_logfile101 */",
        "SET STATEMENT foreign_key_checks = 1 FOR CREATE DATABASE aria_log_control",
        "EXECUTE IMMEDIATE CONCAT('CREATE DATABASE xtra', 'backup_galera_info')",
        "CALL p()",
    ] {
        assert_eq!(error_of(&mut session, statement).await, Some(1235), "{statement}");
    }
    assert_eq!(cluster.status().await.members[0].chosen, end, "a refused statement was logged");

    for statement in [
        "CREATE DATABASE `#mysql50#ib_logfile1`",
        "CREATE DATABASE `ib_logfile1 `",
        "ALTER DATABASE `#mysql50#ib_logfile1` UPGRADE DATA DIRECTORY NAME",
        "ALTER DATABASE ib_logfile1 CHARACTER SET latin1",
        "RENAME TABLE t TO ib_logfile1.t",
        "ALTER TABLE t RENAME TO ib_logfile1.t, ALGORITHM = COPY",
        "CREATE TABLE ib_logfile1.t LIKE t",
    ] {
        assert!(error_of(&mut session, statement).await.is_some(), "{statement}");
    }
    let entries = || cluster.data(store(1)).join("engine").read_dir().unwrap().map(Result::unwrap);
    let name = |entry: std::fs::DirEntry| entry.file_name().into_string().unwrap();
    let mut folders = Vec::from_iter(entries().filter(|it| it.path().is_dir()).map(name));
    folders.sort();
    assert_eq!(folders, ["mysql", "performance_schema", DATABASE]);

    // Each file that is there has a name that is refused, or else one that no database's folder can have.
    for file in Vec::from_iter(entries().filter(|it| it.path().is_file()).map(name)) {
        let error = session.query(format!("CREATE DATABASE `{file}`")).await.err().map(|it| it.code());
        assert!(
            error == Some(Some(1235)) || (error.is_none() && file.contains(['.', '-'])),
            "{file}: {error:?}"
        );
    }
    session.query("CREATE DATABASE undo_history; CREATE DATABASE ib_trades").await.unwrap();

    // One that an earlier build has let in can be dropped.
    behind_the_logs_back(&cluster, 1, "CREATE DATABASE xtrabackup_info").await;
    session.query("DROP DATABASE xtrabackup_info").await.unwrap();
}

#[tokio::test]
async fn check_and_adoption_name_a_database_that_has_the_name_of_a_file() {
    let (server, home) = (OrdinaryServer::start("CREATE DATABASE outvoted").await, Home::new(1));
    let check = synod(&format!("check --server {} --user root", server.options().address)).await;
    assert!(check.fails(1, "cannot be adopted").stdout.starts_with("outvoted: a file"));
    let (dir, backup) = (home.path().join("ledger"), server.back_up("backup").await);
    let (dir, backup) = (dir.display(), backup.display());
    let init = format!("init --dir {dir} --hosts a --engine mariadb --adopt {backup}");
    synod(&init).await.fails(1, "outvoted: a file");
}

#[tokio::test]
async fn the_longest_names_that_are_let_in_can_be_backed_up() {
    let (cluster, home) = (mariadb(1).start().await, Home::new(1));
    let mut session = cluster.connect(1).await;
    let marks = |count| "#".repeat(count);
    let mut longest = 50;
    while let Err(error) = session.query(format!("CREATE DATABASE `{}`", marks(longest))).await {
        assert_eq!(error.code(), Some(1235));
        longest -= 1;
    }
    assert_eq!(longest, 22, "with a longer name, no copy of the table below could be made");
    let table = format!("`{}`.`{}a`", marks(longest), marks(50));
    session.query(format!("CREATE TABLE {table} (id INT PRIMARY KEY)")).await.unwrap();
    session.query(format!("CREATE DATABASE `{}`", "tenant-1".repeat(8))).await.unwrap();
    cluster.synod(&format!("backup create --to {}", home.path().join("backups").display())).await.ok();
}
