//! What cannot be made safe gets a clear error and harms nothing.

use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use super::support::{Session, create_with, data_directory, read_everywhere, setup, sql_address, start};
use crate::support::{contents, store};

#[tokio::test]
async fn a_store_refuses_programs_and_settings_that_it_cannot_make_safe_before_it_touches_the_rows() {
    let cluster = create_with(setup(), "");
    let (original, before) = (cluster.config(1), contents(&data_directory(&cluster, 1)));
    let refuses = async |words: &str| {
        cluster.spawn(store(1));
        assert_eq!(cluster.exit_status(store(1)).await.code(), Some(1));
        let output = cluster.output(store(1));
        assert!(output.lines().rev().take(3).any(|line| line.contains(words)), "wanted `{words}`: {output}");
    };

    let programs = cluster.folder.path().join("programs");
    std::fs::create_dir(&programs).unwrap();
    for tool in ["initdb", "pg_controldata", "pg_checksums", "psql", "pg_basebackup"] {
        symlink("postgres", programs.join(tool)).unwrap();
    }
    cluster.edit(1, |config| config.postgres.programs = Some(programs.clone()));
    let own = std::fs::read_to_string(data_directory(&cluster, 1).join("PG_VERSION")).unwrap();
    let other = if own.trim() == "16" { "17.2" } else { "16.4" };
    for (version, words) in
        [("14.9", "Synod runs PostgreSQL 15 to 18"), (other, "the rows belong to PostgreSQL")]
    {
        write_script(&programs.join("postgres"), &format!("echo 'postgres (PostgreSQL) {version}'"));
        refuses(words).await;
    }

    // One of the server's own modules stands for a library that loads, and has no hooks.
    let modules = crate::support::run("pg_config", &["--pkglibdir"]).await.ok();
    cluster.edit(1, |config| {
        config.postgres = original.postgres.clone();
        config.postgres.library = Some(Path::new(modules.trim()).join("plpgsql.so"));
    });
    refuses("without the barrier").await;
    assert!(contents(&data_directory(&cluster, 1)) == before, "the data directory was changed");

    cluster.edit(1, |config| config.postgres = original.postgres.clone());
    for (options, words) in
        [("wal_level = minimal\nmax_wal_senders = 0", "wal_level"), ("colour = red", "colour")]
    {
        std::fs::write(original.postgres.options_file.as_ref().unwrap(), options).unwrap();
        refuses(words).await;
    }
    assert!(!cluster.output(store(1)).contains("rebuil"));
}

fn write_script(path: &Path, line: &str) {
    std::fs::write(path, format!("#!/bin/sh\n{line}\n")).unwrap();
    std::fs::set_permissions(path, std::fs::Permissions::from_mode(0o755)).unwrap();
}

#[tokio::test]
async fn a_superuser_can_neither_promote_a_replica_nor_make_a_tablespace() {
    let cluster = start().await;
    let (primary, admin) =
        (cluster.primary().await, Session::of_admin(&cluster, cluster.ports.router()).await);
    assert_eq!(admin.error_of("CREATE TABLESPACE elsewhere LOCATION '/nonexistent'").await, "0A000");
    assert_eq!(admin.error_of("CREATE DATABASE numbered TEMPLATE template0 OID 50000").await, "0A000");
    admin.run("CREATE DATABASE unnumbered TEMPLATE template0").await;

    let replica = cluster.others(primary)[0];
    assert!(
        Session::of_admin(&cluster, sql_address(&cluster, replica))
            .await
            .try_run("SELECT pg_promote()")
            .await
            .is_err()
    );
    cluster.wait_for_output(store(replica), "promoted without the lease").await;
    Session::on_primary(&cluster).await.run("CREATE TABLE t AS SELECT 7").await;
    cluster.synod(&format!("switchover --to {}", cluster.others(primary)[1])).await.ok();
    assert_eq!(read_everywhere(&cluster, "TABLE t").await, ["7"]);
    assert!(!cluster.output(store(replica)).contains("rebuil"));
}
