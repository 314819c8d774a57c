//! Stock clients, unchanged, through the router: the `mariadb` command, sysbench, PyMySQL,
//! MariaDB Connector/J and sqlx.

use crate::support::*;

const HERE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/system/rowstore/clients");
const TRANSFER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../bench/peers/transfer.lua");

/// Debian's own, which sees Debian's Python packages whatever else is on the path.
pub const PYTHON: &str = "/usr/bin/python3";
pub const CONNECTOR_J: &str = "/usr/share/java/mariadb-java-client.jar";

fn authority(cluster: &Cluster) -> String {
    cluster.config(1).tls.unwrap().ca.display().to_string()
}

async fn mariadb(cluster: &Cluster, options: &[&str], sql: &str) -> Run {
    let login =
        format!("--no-defaults -h127.0.0.1 -P{} -u{USER} -p{PASSWORD}", cluster.ports.router().port());
    let args: Vec<&str> = login.split(' ').chain(options.iter().copied()).chain(["-NBe", sql]).collect();
    run("mariadb", &args).await
}

async fn sysbench(script: &str, port: u16, command: &str) -> String {
    let line = format!(
        "--db-driver=mysql --mysql-host=127.0.0.1 --mysql-port={port} --mysql-user={USER} \
         --mysql-password={PASSWORD} --mysql-db={DATABASE} {command}"
    );
    run("sysbench", &[script].into_iter().chain(line.split(' ')).collect::<Vec<_>>()).await.ok()
}

/// Runs one of the programs beside this file, which make their own assertions.
async fn program(command: &[&str]) {
    let cluster = Cluster::start().await;
    let (port, authority) = (cluster.ports.router().port().to_string(), authority(&cluster));
    let args = [&command[1..], &[&port, USER, PASSWORD, DATABASE, &authority]].concat();
    assert_eq!(run(command[0], &args).await.ok(), "ok\n");
}

#[tokio::test]
async fn the_mariadb_command() {
    let cluster = Cluster::start().await;
    let session = "CREATE DATABASE shop; USE shop; \
        CREATE TABLE items (id INT PRIMARY KEY, name VARCHAR(20), price DECIMAL(6,2)); \
        INSERT INTO items VALUES (1, 'tea', 2.5), (2, NULL, 4); \
        BEGIN; UPDATE items SET price = price * 2; ROLLBACK; \
        SHOW TABLES; SELECT * FROM items; SELECT DATABASE(), synod_role()";
    let shown = mariadb(&cluster, &["--skip-ssl"], session).await.ok();
    assert_eq!(shown, "items\n1\ttea\t2.50\n2\tNULL\t4.00\nshop\tprimary\n");

    let verified = ["--ssl-verify-server-cert", "--ssl-ca", &authority(&cluster), "shop"];
    let status = mariadb(&cluster, &verified, "status").await.ok();
    assert!(status.contains("Cipher in use") && status.contains("shop"), "{status}");

    for method in ["--default-auth=caching_sha2_password", "--default-auth=sha256_password"] {
        assert_eq!(mariadb(&cluster, &[method], "SELECT 1").await.ok(), "1\n");
    }
    mariadb(&cluster, &["-pwrong"], "SELECT 1").await.fails(1, "ERROR 1045 (28000)");
    mariadb(&cluster, &["nowhere"], "SELECT 1").await.fails(1, "ERROR 1049 (42000)");
    mariadb(&cluster, &[], "SELEKT 1").await.fails(1, "ERROR 1064 (42000)");
}

#[tokio::test]
async fn sysbench_pays_in_every_skew_and_style_and_every_member_agrees() {
    let cluster = Cluster::start().await;
    let router = cluster.ports.router().port();
    sysbench(TRANSFER, router, "--accounts=5000 prepare").await;
    for skew in ["uniform", "zipf", "hot"] {
        for style in ["oneshot", "interactive"] {
            let command = format!(
                "--accounts=5000 --skew={skew} --style={style} --threads=8 --time=0 --events=500 run"
            );
            sysbench(TRANSFER, router, &command).await;
        }
    }

    cluster.wait_until_settled().await;
    for member in cluster.members() {
        let verdict =
            sysbench(TRANSFER, cluster.config(member).store.sql.port(), "--accounts=5000 verify").await;
        assert!(verdict.contains("OK: 5000 accounts match 3000 payments from 6 runs"), "{verdict}");
    }
}

#[tokio::test]
async fn sysbench_reads_and_writes_with_prepared_statements() {
    let cluster = Cluster::start().await;
    let router = cluster.ports.router().port();
    let table = "--table-size=1000 --auto_inc=off --create_secondary=off";
    sysbench("oltp_write_only", router, &format!("{table} prepare")).await;
    for script in ["oltp_write_only", "oltp_point_select"] {
        sysbench(script, router, &format!("{table} --db-ps-mode=auto --threads=4 --time=0 --events=400 run"))
            .await;
    }
    let rows = cluster.connect_primary().await.scalar("SELECT COUNT(*) FROM sbtest1").await.unwrap();
    assert_eq!(rows.as_i64(), Some(1000));
}

#[tokio::test]
async fn pymysql() {
    program(&[PYTHON, &format!("{HERE}/with_pymysql.py")]).await;
}

#[tokio::test]
async fn stock_clients_show_the_whole_of_an_error_in_place_of_the_greeting() {
    let cluster = Cluster::of(1).start().await;
    cluster.kill_member(1);
    let connect = format!("import pymysql; pymysql.connect(host='127.0.0.1', port={})", cluster.ports.0);
    run(PYTHON, &["-c", &connect]).await.fails(1, "(1040, 'The cluster has no primary");
    mariadb(&cluster, &["--skip-ssl"], "SELECT 1").await.fails(1, "1040 (08004): The cluster has no primary");
}

#[tokio::test]
async fn connector_j() {
    program(&["java", "-cp", CONNECTOR_J, &format!("{HERE}/WithConnectorJ.java")]).await;
}

#[tokio::test]
async fn synods_functions_return_text_to_every_driver_on_both_engines() {
    for engine in ["rowstore", "mariadb"] {
        let cluster = Cluster::of(1).options(&["--engine", engine]).start().await;
        let port = cluster.ports.router().port().to_string();
        let python = format!("{HERE}/text_results.py");
        assert_eq!(run(PYTHON, &[&python, &port, USER, PASSWORD, DATABASE, engine]).await.ok(), "ok\n");
        let java = format!("{HERE}/TextResults.java");
        let printed = run("java", &["-cp", CONNECTOR_J, &java, &port, USER, PASSWORD, DATABASE]).await.ok();
        assert_eq!(printed, "primary committed\n".repeat(2));
    }
}

#[tokio::test]
async fn sqlx_with_its_default_options() -> sqlx::Result<()> {
    let cluster = Cluster::start().await;
    let url = format!("mysql://{USER}:{PASSWORD}@{}/{DATABASE}", cluster.ports.router());
    let pool = sqlx::MySqlPool::connect(&url).await?;
    sqlx::raw_sql("CREATE TABLE accounts (id BIGINT PRIMARY KEY, name VARCHAR(20), note TEXT)")
        .execute(&pool)
        .await?;
    let insert = |id: i64| {
        sqlx::query("INSERT INTO accounts VALUES (?, ?, ?)").bind(id).bind("Ada").bind(None::<&str>)
    };

    let mut kept = pool.begin().await?;
    let id: String = sqlx::query_scalar("SELECT synod_txn_id()").fetch_one(&mut *kept).await?;
    insert(1).execute(&mut *kept).await?;
    kept.commit().await?;
    let mut undone = pool.begin().await?;
    insert(2).execute(&mut *undone).await?;
    undone.rollback().await?;

    let duplicate = insert(1).execute(&pool).await.unwrap_err();
    assert!(duplicate.as_database_error().is_some_and(|error| error.is_unique_violation()), "{duplicate}");
    let rows: Vec<(i64, String, Option<String>)> =
        sqlx::query_as("SELECT * FROM accounts").fetch_all(&pool).await?;
    assert_eq!(rows, [(1, "Ada".into(), None)]);
    let status: String = sqlx::query_scalar("SELECT synod_txn_status(?)").bind(id).fetch_one(&pool).await?;
    assert_eq!(status, "committed");
    Ok(())
}
