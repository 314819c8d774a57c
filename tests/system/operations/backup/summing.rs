//! On MariaDB, a restore writes only the last version of each row in a long run of transactions.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{Place, scalar};
use crate::mariadb::as_owner;
use crate::support::*;

/// More transactions than the shortest run that is summed up.
const RUN: u32 = 270;

const TABLES: &str = "
    CREATE TABLE hot (
        tag BINARY(3), money DECIMAL(21, 4), id INT, note VARCHAR(300), body MEDIUMTEXT, day DATE, span TIME(3),
        moment DATETIME(5), changed TIMESTAMP(6) DEFAULT NOW(6) ON UPDATE NOW(6), size ENUM('s', 'm'), bits BIT(11),
        ratio DOUBLE, year YEAR, twice INT AS (2 * id), PRIMARY KEY (id, tag), KEY (money)
    );
    CREATE TABLE tickets (id INT AUTO_INCREMENT PRIMARY KEY);
    CREATE TABLE seats (id INT PRIMARY KEY, seat INT);
    CREATE TABLE names (name VARCHAR(9) PRIMARY KEY);
    CREATE TABLE parents (id INT PRIMARY KEY);
    CREATE TABLE children (id INT PRIMARY KEY, parent INT REFERENCES parents (id));
    CREATE TABLE versions (id INT PRIMARY KEY, value INT) WITH SYSTEM VERSIONING;
    INSERT INTO seats VALUES (1, 1), (2, 2);
    INSERT INTO names VALUES ('a');
    INSERT INTO versions VALUES (1, 0)";

/// Inserts, updates, deletes and moves a few rows, some of them large enough to need several appliers.
fn churn(random: &mut SmallRng) -> String {
    let (id, other, n) =
        (random.random_range(-9..9), random.random_range(-9..9), random.random_range(1..999));
    let tag = ["x'00'", "x'0100'", "x'0001'"][n % 3];
    let change = match random.random_range(0..5) {
        0 | 1 => format!(
            "REPLACE INTO hot (tag, id, money, body, day, span, moment, size, bits, ratio, year)
             VALUES ({tag}, {id}, -{n} / 7, REPEAT('{n}', 20 * {n}), NOW(), 1.{n}, NOW(5), 'm', {n}, 1 / {n}, 2027)"
        ),
        2 => format!("UPDATE hot SET money = money + {n}, note = NULLIF({n} % 3, 0) WHERE id = {id}"),
        3 => format!("UPDATE IGNORE hot SET id = {other} WHERE id = {id}"),
        _ => format!("DELETE FROM hot WHERE id = {id}"),
    };
    format!("BEGIN; {change}; DELETE FROM tickets; INSERT INTO tickets VALUES (); COMMIT")
}

#[tokio::test]
async fn the_restored_rows_are_those_of_the_cluster_on_mariadb() {
    let (cluster, place) = (Cluster::of(1).options(&["--engine", "mariadb"]).start().await, Place::folder());
    let (mut session, random) = (cluster.connect_primary().await, &mut SmallRng::seed_from_u64(1));
    session.query(TABLES).await.unwrap();
    place.back_up(&cluster).await;

    // What comes before and after each run would go wrong if it were summed up with it. The first transaction after
    // a schema change never is.
    for (before, after) in [
        (
            "DELETE FROM versions; DELETE FROM names; INSERT INTO names VALUES ('A')",
            "INSERT INTO children VALUES (1, NULL); INSERT INTO parents VALUES (1); UPDATE children SET parent = 1",
        ),
        (
            "ALTER TABLE seats ADD UNIQUE (seat); INSERT INTO versions VALUES (2, 0);
             UPDATE seats SET seat = -seat; UPDATE seats SET seat = 3 + seat",
            "DELETE FROM tickets",
        ),
    ] {
        let run = Vec::from_iter((0..RUN).map(|_| churn(random))).join("; ");
        session.query(&format!("{before}; {run}; {after}")).await.unwrap();
    }
    place.follow(&cluster).await.stop().await;

    let restored = place.restore(1, "").await;
    for table in ["hot", "tickets", "seats", "names", "parents", "children", "versions FOR SYSTEM_TIME ALL"] {
        let all = format!("SELECT * FROM {table}");
        assert!(restored.write(&all).await.rows == cluster.write(&all).await.rows, "{table} differs");
    }
    let ticket = scalar(&restored, "INSERT INTO tickets VALUES () RETURNING id").await;
    assert!(ticket.parse::<u32>().unwrap() > 2 * RUN, "the number {ticket} is given out again");
}

/// A restore to a point just after the wrong record has too short a run to sum up, so it stops there.
#[tokio::test]
async fn a_sum_hides_no_record_that_does_not_fit_on_mariadb() {
    let (cluster, place) = (Cluster::of(1).options(&["--engine", "mariadb"]).start().await, Place::folder());
    let mut session = cluster.connect_primary().await;
    session.query("CREATE TABLE t (id INT PRIMARY KEY, v INT); INSERT INTO t VALUES (1, 100)").await.unwrap();
    place.back_up(&cluster).await;
    let updates = |count| vec!["UPDATE t SET v = v + 1"; count].join("; ");
    session.query(&updates(5)).await.unwrap();
    as_owner(&cluster, 1, "SET wsrep_on = OFF, sql_log_bin = OFF; UPDATE t SET v = 7").await.ok();
    session.query(&updates(RUN as usize)).await.unwrap();
    place.follow(&cluster).await.stop().await;

    let said = place.synod("backup verify --from PLACE").await.fails(1, "had 7 on the primary").stdout;
    assert!(!said.contains("Restorable"), "{said}");
}
