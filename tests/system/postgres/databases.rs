//! Copying, renaming and dropping databases. The store's own sessions stand in nobody's way, and need no particular one.

use super::escapes::start_planted;
use super::support::{Frozen, Session, read_everywhere, sql_address, start_with, wait_for_first_scrub};
use crate::support::{Cluster, PASSWORD, store, wait_until};

#[tokio::test]
async fn the_stores_sessions_give_way_to_whoever_copies_renames_or_drops_their_database() {
    let setup = Cluster::of(1).options(&["--engine", "postgres"]).set("store.max_connections=60");
    let cluster = start_with(setup, "autovacuum = off").await;
    let address = sql_address(&cluster, 1);
    let (owner, admin) = (Session::on_primary(&cluster).await, Session::of_admin(&cluster, address).await);
    let back_up =
        async || cluster.synod(&format!("backup create --to {}/archive", cluster.folder)).await.ok();

    // Until then the checkpointer is at work, and might be frozen with a lock that every write needs.
    wait_for_first_scrub(&cluster).await;
    // A backup begins with a checkpoint, which can take minutes.
    let checkpointer =
        admin.run("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'").await;
    let checkpointer = Frozen::new(&checkpointer);
    tokio::join!(back_up(), async {
        let waiting = "SELECT count(*) FROM pg_stat_activity WHERE query = 'CHECKPOINT'";
        wait_until("the store's checkpoint", async || admin.run(waiting).await == "1").await;
        owner.run("CREATE DATABASE a").await;
        drop(checkpointer);
    });

    // These sessions stand for a comparison that takes long over one database.
    admin.run(&format!("ALTER ROLE synod_store PASSWORD '{PASSWORD}'")).await;
    for (database, statement) in [
        ("a", "CREATE DATABASE b TEMPLATE a"),
        ("a", "ALTER DATABASE a RENAME TO c"),
        ("c", "DROP DATABASE c"),
        ("b", "DROP DATABASE b WITH (FORCE)"),
    ] {
        let login = format!("user=synod_store password={PASSWORD} dbname={database}");
        let _session = Session::open_with(address, &login.parse().unwrap()).await.unwrap();
        owner.run(statement).await;
    }

    admin.run("ALTER DATABASE template1 RENAME TO old_template").await;
    back_up().await;
}

/// The planted primary stands for an adopted server or an earlier release, which write such records.
#[tokio::test]
async fn a_file_copy_in_the_wal_is_not_made_again_from_a_newer_template() {
    let cluster = start_planted(Some("file-copy")).await;
    let (primary, login) = (cluster.primary().await, cluster.folder.admin().unwrap().login.unwrap());
    let ask = async |member, database: &str, sql: &str| {
        let login = format!("user={} password={} dbname={database}", login.user, login.password);
        Session::open_with(sql_address(&cluster, member), &login.parse().unwrap())
            .await
            .unwrap()
            .run(sql)
            .await
    };
    let replica = cluster.others(primary)[0];
    for template in ["emptied", "dropped"] {
        ask(primary, "postgres", &format!("CREATE DATABASE {template}")).await;
        ask(primary, template, "CREATE TABLE t AS SELECT generate_series(1, 1000)").await;
        ask(primary, template, "VACUUM").await;
    }
    for member in [primary, replica] {
        ask(member, "postgres", "CHECKPOINT").await;
        read_everywhere(&cluster, "SELECT").await;
    }
    for template in ["emptied", "dropped"] {
        ask(
            primary,
            "postgres",
            &format!("CREATE DATABASE of_{template} TEMPLATE {template} STRATEGY file_copy"),
        )
        .await;
    }
    ask(primary, "emptied", "TRUNCATE t").await;
    ask(primary, "postgres", "DROP DATABASE dropped").await;
    read_everywhere(&cluster, "SELECT").await;
    for _ in 0..2 {
        cluster.kill(store(replica));
        cluster.restart(store(replica)).await;
        read_everywhere(&cluster, "SELECT").await;
        for copy in ["of_emptied", "of_dropped"] {
            assert_eq!(ask(replica, copy, "SELECT count(*) FROM t").await, "1000");
        }
    }
    assert!(!cluster.output(store(replica)).contains("rebuil"));
}
