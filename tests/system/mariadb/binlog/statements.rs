//! A stock replica follows every kind of statement that is logged, whether it succeeds, fails, or fails halfway, and must
//! have the cluster's definitions and rows after each.

use synod_config::PasswordHash;
use synod_mysql_protocol::client::{Connection, Options};

use super::Replica;
use crate::mariadb::{as_owner, error_of, mariadb};
use crate::operations::runbook::document::Section;
use crate::support::*;

/// What is there before the seed is taken.
const SEEDED: &str = "
    CREATE TABLE parent (id INT PRIMARY KEY); INSERT INTO parent VALUES (1), (2);
    CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id)); INSERT INTO child VALUES (1);
    CREATE TABLE stopped (id INT PRIMARY KEY, a INT);
    CREATE VIEW seeded_view AS SELECT id FROM parent;
    CREATE PROCEDURE seeded_procedure() SELECT 1;
    CREATE FUNCTION seeded_function() RETURNS INT DETERMINISTIC RETURN 1;
    CREATE TRIGGER seeded_trigger BEFORE INSERT ON parent FOR EACH ROW SET @a = 1;
    CREATE EVENT seeded_event ON SCHEDULE EVERY 1 YEAR STARTS '2036-01-01' DO SELECT 1";

/// Each line is the error that a request ends in, or 0, and the request. A `#` before it gives it to the machine's owner.
const STATEMENTS: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../tests/system/mariadb/binlog/statements.txt");

const DEFINITIONS: &str = "
    SELECT schema_name, default_collation_name, schema_comment FROM information_schema.schemata
        WHERE schema_name RLIKE '^(synod|other)' ORDER BY 1;
    SELECT table_schema, table_name, table_type FROM information_schema.tables
        WHERE table_schema RLIKE '^(synod|other)' ORDER BY 1, 2;
    SELECT table_name, definer, view_definition FROM information_schema.views WHERE table_schema = 'synod' ORDER BY 1;
    SELECT db, name, type, definer, security_type, param_list, body, sql_mode FROM mysql.proc
        WHERE db RLIKE '^(synod|other)' ORDER BY 1, 2, 3;
    SELECT trigger_name, event_object_table, definer, action_statement FROM information_schema.triggers
        WHERE trigger_schema = 'synod' ORDER BY 1;
    SELECT event_name, definer, event_definition, starts, interval_value FROM information_schema.events ORDER BY 1";

const ACCOUNTS: &str =
    "SELECT user, is_role, select_priv, default_role, authentication_string FROM mysql.user
    WHERE user LIKE 'made%' ORDER BY 1";

/// The events' status is left out, since a replica does not run them.
async fn contents(session: &mut Connection) -> Vec<Vec<String>> {
    let response = session.query_all(DEFINITIONS).await.unwrap();
    assert_eq!(response.error, None);
    let mut all = Vec::from_iter(response.replies.iter().flat_map(|reply| reply.text()));
    for table in response.replies[1].text() {
        let name = format!("`{}`.`{}`", table[0], table[1].replace('`', "``"));
        if table[2] != "VIEW" {
            all.extend(session.query(format!("SHOW CREATE TABLE {name}")).await.unwrap().text());
            all.extend(session.query(format!("SELECT * FROM {name} ORDER BY 1")).await.unwrap().text());
        }
    }
    all
}

async fn assert_alike(cluster: &Cluster, replica: &mut Replica, after: &str) {
    println!("after {after}");
    replica.catch_up(cluster).await;
    let (theirs, ours) =
        (contents(&mut replica.session).await, contents(&mut cluster.connect_primary().await).await);
    let only_in = |these: &[Vec<String>], those: &[Vec<String>]| {
        Vec::from_iter(these.iter().filter(|it| !those.contains(it)).cloned())
    };
    assert!(
        theirs == ours,
        "after {after}\nreplica: {:?}\ncluster: {:?}",
        only_in(&theirs, &ours),
        only_in(&ours, &theirs)
    );
}

#[tokio::test]
async fn a_replica_has_the_clusters_definitions_and_rows_after_every_kind_of_statement() {
    let cluster = mariadb(1).create();
    let entry = Section::on_the_binlog("Logins")
        .code("toml")
        .replace("*...", &String::from(PasswordHash::of(PASSWORD)));
    let file = cluster.folder.member_file(cluster.config(1).member);
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap() + &entry).unwrap();
    cluster.synod("up").await.ok();
    let mut session = cluster.connect_primary().await;
    session.query(SEEDED).await.unwrap();

    let mut reader =
        Connection::open(&Options { user: "warehouse".into(), ..cluster.options(1) }).await.unwrap();
    for change in [
        "DROP TRIGGER seeded_trigger",
        "CREATE TRIGGER t BEFORE DELETE ON parent FOR EACH ROW SET @a = 1",
        "DROP EVENT seeded_event",
        "ALTER EVENT seeded_event DISABLE",
        "CREATE EVENT e ON SCHEDULE EVERY 1 YEAR DO SELECT 1",
    ] {
        assert_eq!(error_of(&mut reader, change).await, Some(1142), "{change}");
    }
    let mut replica = Replica::seed_as(&cluster, "warehouse", true).await;
    replica.session.query("SET time_zone = '+00:00'").await.unwrap();
    assert_alike(&cluster, &mut replica, "the seed").await;

    let statements = std::fs::read_to_string(STATEMENTS).unwrap();
    for line in statements.lines().filter(|line| !line.is_empty() && !line.starts_with("--")) {
        let (expected, sql) = line.split_once(' ').unwrap();
        if let Some(sql) = sql.strip_prefix("# ") {
            let ended = as_owner(&cluster, 1, sql).await;
            let is_as_expected = ended.stderr.contains(&format!("ERROR {expected} "))
                || (expected == "0" && ended.code == Some(0));
            assert!(is_as_expected, "{sql}: {ended:?}");
        } else {
            let error = session.query(sql).await.err();
            assert_eq!(
                error.as_ref().map_or(0, |it| it.code().unwrap()).to_string(),
                expected,
                "{sql}: {error:?}"
            );
        }
        assert_alike(&cluster, &mut replica, sql).await;
        if line.contains("made") {
            let rows = replica.server.connect().await.query(ACCOUNTS).await.unwrap().text();
            let printed = String::from_iter(rows.iter().map(|row| row.join("\t") + "\n"));
            assert_eq!(printed, as_owner(&cluster, 1, ACCOUNTS).await.ok(), "{sql}");
        }
    }

    // A replica that is stopped amid a statement with a setting does not run it twice.
    let (mut holder, mut stopper) = (replica.server.connect().await, replica.server.connect().await);
    holder.query(format!("BEGIN; SELECT * FROM {DATABASE}.stopped")).await.unwrap();
    session.query("SET STATEMENT innodb_strict_mode = 0 FOR ALTER TABLE stopped ADD KEY (a)").await.unwrap();
    let mut wait_for = async |state: &str| {
        let query = format!("SELECT 1 FROM information_schema.processlist WHERE state LIKE '{state}%'");
        wait_until(state, async || !replica.session.query(&query).await.unwrap().text().is_empty()).await;
    };
    wait_for("Waiting for table metadata lock").await;
    let release = async {
        wait_for("Killing slave").await;
        holder.query("COMMIT").await.unwrap();
    };
    tokio::join!(stopper.query("STOP SLAVE; START SLAVE"), release).0.unwrap();
    assert_alike(&cluster, &mut replica, "a stop").await;

    // The replica lacks the configured accounts.
    let filter = format!("STOP SLAVE; SET GLOBAL replicate_wild_do_table = '{DATABASE}.%'; START SLAVE");
    replica.session.query(filter).await.unwrap();
    as_owner(&cluster, 1, "GRANT RELOAD ON *.* TO warehouse; SET PASSWORD FOR warehouse = PASSWORD('x')")
        .await
        .ok();
    assert_alike(&cluster, &mut replica, "statements about a configured account").await;

    // With that filter it lacks the foreign key for which the cluster refuses this drop.
    let referred = "CREATE TABLE referred (id INT PRIMARY KEY); CREATE DATABASE unseen;
        CREATE TABLE unseen.t (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES synod.referred (id))";
    session.query(referred).await.unwrap();
    assert_eq!(error_of(&mut session, "DROP TABLE referred").await, Some(1451));
    assert_alike(&cluster, &mut replica, "a refused drop").await;

    // The filter holds for a statement that is sent with a setting, also on a replica with several appliers.
    let parallel = "STOP SLAVE; SET GLOBAL slave_parallel_threads = 4; CHANGE MASTER TO MASTER_PASSWORD = 'x'; START SLAVE";
    replica.session.query(parallel).await.unwrap();
    for table in ["unseen.lax", "lax"] {
        let lax = "SET STATEMENT innodb_strict_mode = 0 FOR";
        let sql = format!(
            "{lax} CREATE TABLE {table} (id INT PRIMARY KEY) KEY_BLOCK_SIZE = 3; INSERT INTO {table} VALUES (1)"
        );
        session.query(sql).await.unwrap();
        assert_alike(&cluster, &mut replica, table).await;
    }
}
