//! Known issues: tables that an earlier build has allowed keep their faults until an operator mends them.

use super::foreign_keys::inherit;
use super::mariadb;
use super::write_sets::play;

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
#[should_panic(expected = "the server has gone")]
async fn a_range_over_a_key_of_32_parts_crashes_no_server() {
    let cluster = mariadb(1).not_comparing().start().await;
    let list =
        |suffix: &str, between: &str| Vec::from_iter((0..31).map(|n| format!("c{n}{suffix}"))).join(between);
    let (columns, key) = (list(" INT DEFAULT 0", ", "), list("", ", "));
    inherit(&cluster, &format!("CREATE TABLE wide ({columns}, n INT, PRIMARY KEY ({key}, n))")).await;
    cluster.write("INSERT INTO wide (n) SELECT seq FROM seq_1_to_200").await;
    let range = format!("SELECT COUNT(*) FROM wide WHERE {} AND n > 5", list(" = 0", " AND "));
    cluster.connect(1).await.query(range).await.expect("the server has gone");
}
