//! Settings and privileges that would break a promise.

use synod_config::{Access, User};
use synod_mysql_protocol::client::{Connection, Options, Tls};

use crate::mariadb::{as_owner, ask, error_of, mariadb};
use crate::operations::runbook::document::Section;
use crate::support::{run, store, wait_until};

#[tokio::test]
async fn an_operators_settings_count_unless_they_would_break_a_promise() {
    let cluster = mariadb(1).start().await;
    let file = cluster.folder.path().join("own.cnf");
    cluster.edit(1, |config| config.mariadb.options_file = Some(file.clone()));
    cluster.stop(store(1)).await;
    for (option, complaint) in [("skip-wsrep-on", "could then bypass the log"), ("no_such = 1", "no_such")] {
        std::fs::write(&file, format!("[mysqld]\n{option}\n")).unwrap();
        cluster.spawn(store(1));
        assert!(!cluster.exit_status(store(1)).await.success());
        assert!(cluster.output(store(1)).contains(complaint), "{option}");
    }
    for name in ["wsrep_sst_auth", "no_such_password"] {
        std::fs::write(&file, format!("[mysqld]\n{name} = hunter2\n")).unwrap();
        cluster.spawn(store(1));
        assert!(!cluster.exit_status(store(1)).await.success());
        let output = cluster.output(store(1));
        assert!(output.contains(name) && !output.contains("hunter2"), "{output}");
    }
    std::fs::write(&file, "[mysqld]\nmax_heap_table_size = 1M\n").unwrap();
    cluster.restart(store(1)).await;
    assert!(!cluster.output(store(1)).contains("rebuilding them"), "a typing mistake has cost the rows");
    let mut session = cluster.connect_primary().await;
    assert_eq!(ask(&mut session, "SELECT @@max_heap_table_size").await, "1048576");

    as_owner(&cluster, 1, "SET GLOBAL wsrep_mode = '', GLOBAL wsrep_sync_wait = 0").await.ok();
    let restored = async || cluster.metric(store(1), "synod_mariadb_restored_settings_total").await;
    wait_until("both to be put back", async || restored().await >= 2.0).await;
    wait_until("strong reads", async || ask(&mut session, "SELECT @@global.wsrep_sync_wait").await == "15")
        .await;
    assert_eq!(restored().await, 2.0);
}

/// That option is the usual way to satisfy an application that checks for MySQL.
#[tokio::test]
async fn the_router_finds_a_primary_whose_version_does_not_name_mariadb() {
    let cluster = mariadb(1).start().await;
    let file = cluster.folder.path().join("own.cnf");
    std::fs::write(&file, "[mysqld]\nversion = 8.0.36\n").unwrap();
    cluster.edit(1, |config| config.mariadb.options_file = Some(file.clone()));
    cluster.restart(store(1)).await;
    let mut session = cluster.connect_primary().await;
    assert_eq!(ask(&mut session, "SELECT CONCAT_WS(' ', @@version, synod_role())").await, "8.0.36 primary");
}

#[tokio::test]
async fn a_member_serves_with_its_logs_in_tables() {
    let cluster = mariadb(1).start().await;
    let file = cluster.folder.path().join("own.cnf");
    let options = "general_log = 1\nslow_query_log = 1\nlong_query_time = 0\nlog_output = TABLE";
    std::fs::write(&file, format!("[mysqld]\n{options}\n")).unwrap();
    cluster.edit(1, |config| config.mariadb.options_file = Some(file.clone()));
    cluster.restart(store(1)).await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1)").await;
    let logged = "SELECT COUNT(*) > 0 FROM mysql.general_log WHERE argument LIKE '%INSERT INTO t %'";
    assert_eq!(as_owner(&cluster, 1, logged).await.ok(), "1\n");
}

#[tokio::test]
async fn a_server_of_another_series_is_never_run_on_the_rows() {
    let cluster = mariadb(1).start().await;
    let server = cluster.folder.path().join("mariadbd");
    let script = format!(
        "printf '#!/bin/sh\\necho mariadbd  Ver 11.8.2-MariaDB' > {0}; chmod +x {0}",
        server.display()
    );
    run("sh", &["-c", &script]).await.ok();
    cluster.stop(store(1)).await;
    cluster.edit(1, |config| config.mariadb.server = Some(server.clone()));
    cluster.spawn(store(1));
    assert!(!cluster.exit_status(store(1)).await.success());
    assert!(cluster.output(store(1)).contains("needs MariaDB 10.11"));
}

#[tokio::test]
async fn users_follow_the_configuration_and_none_can_bypass_the_log() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let user = |name, access| User { access, ..User::new(name, "secret") };
    cluster.edit(1, |config| {
        config.users.extend([user("o'reader", Access::ReadOnly), user("boss", Access::Admin)])
    });
    cluster.restart(store(1)).await;
    cluster.connect_primary().await;
    let trust = Tls::trusting(&std::fs::read(cluster.config(1).tls.unwrap().ca).unwrap()).unwrap();
    let login = |name: &str| Options { user: name.into(), password: "secret".into(), ..cluster.options(1) };

    let mut reader = Connection::open(&login("o'reader").tls(trust)).await.unwrap();
    assert_eq!(ask(&mut reader, "SELECT COUNT(*) FROM t").await, "0");
    assert_eq!(error_of(&mut reader, "INSERT INTO t VALUES (1)").await, Some(1142));
    let mut boss = Connection::open(&login("boss")).await.unwrap();
    boss.query("CREATE DATABASE another; KILL USER 'o''reader'").await.unwrap();
    reader.closed().await;
    for bypass in [
        "SET sql_log_bin = 0",
        "SET GLOBAL read_only = 0",
        "SET GLOBAL wsrep_on = 0",
        "SET wsrep_on = 0; INSERT INTO t VALUES (1)",
        "SET wsrep_osu_method = RSU; DROP TABLE t",
        "UPDATE mysql.global_priv SET Priv = '{}'",
        "DROP FUNCTION synod_role",
        "DROP DATABASE mysql",
        "CREATE TABLE m (id INT PRIMARY KEY) ENGINE = MyISAM",
    ] {
        let mut boss = Connection::open(&login("boss")).await.unwrap();
        assert!(boss.query(bypass).await.is_err(), "{bypass}");
    }

    cluster.edit(1, |config| config.users.retain(|user| user.name != "boss"));
    cluster.restart(store(1)).await;
    cluster.connect_primary().await;
    // The server hides that a name is unknown by answering as it would for some other account.
    assert!(matches!(Connection::open(&login("boss")).await.err().unwrap().code(), Some(1045 | 1698)));
}

#[tokio::test]
async fn statements_about_configured_accounts_outlast_a_restart_and_a_change_of_the_entry() {
    let cluster = mariadb(3).create();
    let names = ["granted", "dropped", "renamed"];
    for member in cluster.members() {
        cluster.edit(member, |config| config.users.extend(names.map(|name| User::new(name, "old"))));
    }
    cluster.synod("up").await.ok();
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let statements = "GRANT RELOAD ON *.* TO granted; CREATE ROLE auditor; GRANT auditor TO granted;
        ALTER USER granted WITH MAX_USER_CONNECTIONS 7; DROP USER dropped; RENAME USER renamed TO other";
    as_owner(&cluster, primary, statements).await.ok();
    let mut session = cluster.connect_primary().await;
    for own in ["SET PASSWORD = PASSWORD('new')", "SET DEFAULT ROLE NONE"] {
        assert_eq!(error_of(&mut session, own).await, Some(1235));
    }

    let show = "SELECT user FROM mysql.global_priv ORDER BY 1; SHOW GRANTS FOR granted; SELECT * FROM mysql.roles_mapping";
    let expected = as_owner(&cluster, primary, show).await.ok();
    let replica = cluster.others(primary)[0];
    cluster.wait_until_settled().await;
    cluster.restart(store(replica)).await;
    cluster.wait_until_settled().await;
    assert_eq!(as_owner(&cluster, replica, show).await.ok(), expected);
    cluster.synod("verify").await.ok();

    cluster.edit(replica, |config| {
        let user = config.users.iter_mut().find(|user| user.name == "granted").unwrap();
        *user = User { access: Access::ReadOnly, ..User::new("granted", "new") };
    });
    cluster.restart(store(replica)).await;
    cluster.wait_until_settled().await;
    let login = Options { user: "granted".into(), password: "new".into(), ..cluster.options(replica) };
    let grants =
        Connection::open(&login).await.unwrap().query("SHOW GRANTS").await.unwrap().text().concat().concat();
    assert!(
        grants.contains("RELOAD") && grants.contains("auditor") && !grants.contains("ALL PRIVILEGES"),
        "{grants}"
    );
}

#[tokio::test]
async fn the_documented_command_gives_every_member_the_named_time_zones() {
    let cluster = mariadb(2).start().await;
    let command = Section::on_mariadb("Other software").inline("mariadb-tzinfo-to-sql").concat();
    // One region takes the same steps as the whole world, in less time.
    let command = command.replace("/usr/share/zoneinfo", "/usr/share/zoneinfo/Indian");
    let folder = cluster.data(store(cluster.primary().await));
    run("sh", &["-c", &format!("cd {} && {command}", folder.display())]).await.fails(1, "ERROR 4165");
    for member in cluster.members() {
        let convert = "SELECT CONVERT_TZ('2020-01-01 00:00:00', '+00:00', 'Maldives')";
        assert_eq!(ask(&mut cluster.connect(member).await, convert).await, "2020-01-01 05:00:00");
    }
}

#[tokio::test]
async fn a_member_with_a_named_time_zone_is_rebuilt_from_the_log() {
    let cluster = mariadb(2).start().await;
    let load = r#"cd "$0" && mariadb-tzinfo-to-sql /usr/share/zoneinfo/Asia/Tokyo Asia/Tokyo | mariadb --no-defaults --socket=mariadb.sock mysql"#;
    run("sh", &["-c", load, cluster.data(store(cluster.primary().await)).to_str().unwrap()]).await;
    cluster.wait_until_settled().await;
    let file = cluster.folder.path().join("own.cnf");
    for member in cluster.members() {
        cluster
            .connect(member)
            .await
            .query("SELECT COUNT(*) FROM information_schema.tables; SET time_zone = 'Asia/Tokyo'")
            .await
            .unwrap();
        cluster.edit(member, |config| config.mariadb.options_file = Some(file.clone()));
    }
    for member in cluster.members() {
        cluster.stop(store(member)).await;
    }
    std::fs::write(&file, "[mariadbd]\ndefault_time_zone = 'Europe/Oslo'\n").unwrap();
    cluster.spawn(store(1));
    assert!(!cluster.exit_status(store(1)).await.success(), "its peers lack that zone");

    std::fs::write(&file, "[mariadbd]\ndefault_time_zone = 'Asia/Tokyo'\n").unwrap();
    cluster.restart(store(1)).await;
    std::fs::remove_dir_all(cluster.data(store(2)).join("engine")).unwrap();
    cluster.restart(store(2)).await;
    let days = "CREATE TABLE IF NOT EXISTS days (id INT PRIMARY KEY, paid TIMESTAMP NULL, hour INT AS (HOUR(paid)), KEY (hour));
        REPLACE days (id, paid) VALUES (1, FROM_UNIXTIME(60))";
    cluster.write(days).await;
    cluster.wait_until_settled().await;
    let zones =
        "SELECT @@time_zone, hour, GROUP_CONCAT(Time_zone_id) FROM days, mysql.time_zone WHERE hour = 9";
    assert_eq!(as_owner(&cluster, 2, zones).await.ok(), "Asia/Tokyo\t9\t1\n");
    cluster.synod("verify").await.ok();
}
