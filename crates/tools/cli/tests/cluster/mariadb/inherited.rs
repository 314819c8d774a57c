//! Known issues: tables that an earlier build has allowed keep their faults until an operator mends them.

use super::foreign_keys::inherit;
use super::write_sets::play;
use super::{ask, mariadb};

#[tokio::test]
#[should_panic(expected = "the server has gone")]
async fn a_cascade_into_a_virtual_index_crashes_no_server() {
    let cluster = mariadb(1).not_comparing().start().await;
    let tables = "CREATE TABLE p (id INT PRIMARY KEY); INSERT p VALUES (1);
        CREATE TABLE c (id INT PRIMARY KEY, a INT REFERENCES p (id) ON DELETE SET NULL); INSERT c VALUES (1, 1);
        CREATE TABLE g (id INT PRIMARY KEY, a INT REFERENCES c (a) ON UPDATE CASCADE, b INT, v INT AS (b + 1), KEY (v, a))";
    inherit(&cluster, tables).await;
    let mut session = cluster.connect(1).await;
    play(&mut session, "INSERT g (id, a, b) VALUES (1, 1, 1)").await;
    session.query("DELETE FROM p").await.expect("the server has gone");
}

#[tokio::test]
async fn a_range_over_a_key_of_32_parts_crashes_no_server() {
    let cluster = mariadb(1).not_comparing().start().await;
    let (columns, key) = (super::crashes::list(" INT DEFAULT 0", ", "), super::crashes::list("", ", "));
    for options in [
        format!("PRIMARY KEY ({key}, n))"),
        format!("PRIMARY KEY ({key}, n)) PARTITION BY HASH (n) PARTITIONS 2"),
        format!("PRIMARY KEY (n), KEY ({key}))"),
    ] {
        inherit(&cluster, &format!("CREATE OR REPLACE TABLE wide ({columns}, n INT, {options}")).await;
        super::crashes::assert_ranges_work(&mut cluster.connect(1).await).await;
    }
}

#[tokio::test]
async fn a_default_from_a_user_variable_reads_that_of_the_session_that_inserts() {
    let cluster = mariadb(1).not_comparing().start().await;
    for options in ["", "PARTITION BY HASH (id) PARTITIONS 2"] {
        inherit(
            &cluster,
            &format!("CREATE OR REPLACE TABLE t (id INT PRIMARY KEY, a TEXT DEFAULT @v) {options}"),
        )
        .await;
        for id in 0..20 {
            let insert = format!("INSERT t (id) VALUES ({id})");
            let script = match id % 4 {
                0 => insert,
                1 => format!("LOCK TABLES t WRITE | {insert} | UNLOCK TABLES"),
                2 => format!(
                    "PREPARE s FROM '{insert}' | EXECUTE s | DELETE FROM t WHERE id = {id} | EXECUTE s"
                ),
                _ => format!("{insert} | SELECT * FROM t"),
            };
            play(&mut cluster.connect(1).await, &format!("SET @v = 'v{id}' | {script}")).await;
        }
        let right = "SELECT COUNT(*) FROM t WHERE a = CONCAT('v', id)";
        assert_eq!(ask(&mut cluster.connect(1).await, right).await, "20");
    }
}
