//! A change of a system-versioned row keeps the version before it, or fails.

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::{ask, mariadb};
use crate::support::wait_until;

const SCHEMA: &str = "CREATE TABLE price (id INT PRIMARY KEY, cents INT, seen INT WITHOUT SYSTEM VERSIONING) WITH SYSTEM VERSIONING;
    CREATE TABLE other (id INT PRIMARY KEY); INSERT other VALUES (1);
    CREATE TRIGGER reprice BEFORE UPDATE ON other FOR EACH ROW UPDATE price SET cents = 3 WHERE id = 1";
const VERSIONS: &str = "SELECT GROUP_CONCAT(cents ORDER BY row_start) FROM price FOR SYSTEM_TIME ALL";

/// Each way to end the version of row 1, and the version that it begins.
const CHANGES: [(&str, &str); 8] = [
    ("UPDATE price SET cents = 3 WHERE id = 1", ",3"),
    ("UPDATE price JOIN other USING (id) SET cents = 3", ",3"),
    ("UPDATE other SET id = 1", ",3"),
    ("INSERT price VALUES (1, 3, 0) ON DUPLICATE KEY UPDATE cents = 3", ",3"),
    ("INSERT price SELECT 1, 3, 0 ON DUPLICATE KEY UPDATE cents = 3", ",3"),
    ("DELETE FROM price", ""),
    ("DELETE price FROM price JOIN other USING (id)", ""),
    ("REPLACE price VALUES (1, 3, 0)", ",3"),
];

/// A session that fixes its time dates rows as a primary does whose clock is ahead.
#[tokio::test]
async fn a_row_that_is_dated_ahead_cannot_be_changed_until_its_time() {
    let cluster = mariadb(1).start().await;
    cluster.write(SCHEMA).await;
    let mut session = cluster.connect_primary().await;
    play(&mut session, "SET timestamp = UNIX_TIMESTAMP() + 3600 | INSERT price VALUES (1, 0, 0)").await;
    play(
        &mut session,
        "SET timestamp = @@timestamp + 1 | UPDATE price SET cents = 1 | SET timestamp = DEFAULT",
    )
    .await;
    for (change, _) in CHANGES {
        play(&mut session, &format!("1205 {change}")).await;
        assert_eq!(ask(&mut session, VERSIONS).await, "0,1", "{change}");
    }
    play(&mut session, "1205 UPDATE IGNORE price SET cents = 3 | 1205 DELETE IGNORE FROM price").await;

    play(&mut session, "UPDATE price SET seen = 1 | DELETE HISTORY FROM price").await;
    play(&mut session, "SET timestamp = UNIX_TIMESTAMP() + 3700 | UPDATE price SET cents = 2").await;
    assert_eq!(ask(&mut session, VERSIONS).await, "1,2");
}

#[tokio::test]
async fn a_statement_that_waits_for_a_row_keeps_the_version_that_was_made_meanwhile() {
    let cluster = mariadb(3).start().await;
    cluster.write(SCHEMA).await;
    let (mut holder, mut waiter) = (cluster.connect_primary().await, cluster.connect_primary().await);
    for (change, added) in CHANGES {
        play(&mut holder, "DELETE FROM price | DELETE HISTORY FROM price | INSERT price VALUES (1, 0, 0)")
            .await;
        // A scan waits at this old version. At the current one it would deadlock with the holder, whose history goes before that.
        play(&mut holder, "UPDATE price SET cents = 1 | BEGIN | SELECT * FROM price FOR UPDATE").await;
        let overtake = async {
            let waits = "SHOW GLOBAL STATUS LIKE 'Innodb_row_lock_current_waits'";
            wait_until("the wait", async || holder.query(waits).await.unwrap().text()[0][1] == "1").await;
            play(&mut holder, "UPDATE price SET cents = 2 | COMMIT").await;
        };
        // A `REPLACE` dates its row before it waits, so it has to be sent again.
        let steps = if change.starts_with("REPLACE") { &format!("1205 {change} | {change}") } else { change };
        tokio::join!(play(&mut waiter, steps), overtake);
        assert_eq!(ask(&mut waiter, VERSIONS).await, format!("0,1,2{added}"), "{change}");
        let overlaps = "SELECT COUNT(*) FROM price FOR SYSTEM_TIME ALL a, price FOR SYSTEM_TIME ALL b
            WHERE a.cents < b.cents AND a.row_end > b.row_start";
        assert_eq!(ask(&mut waiter, overlaps).await, "0", "{change}");
    }
    assert_agreement(&cluster, 0).await;
}

/// Two statements may begin in the same microsecond. Here the second learns the first one's time, and takes it.
#[tokio::test]
async fn a_version_is_kept_that_another_statement_has_dated_to_the_same_microsecond() {
    let cluster = mariadb(1).start().await;
    cluster.write(&format!("{SCHEMA}; CREATE TABLE clock (time DECIMAL(16, 6) PRIMARY KEY)")).await;
    let function = "CREATE FUNCTION one() RETURNS INT BEGIN
        INSERT IGNORE clock VALUES (UNIX_TIMESTAMP(NOW(6))); DO GET_LOCK('turn', 60), RELEASE_LOCK('turn'); RETURN 1; END";
    cluster.write(function).await;
    let (mut first, mut second) = (cluster.connect_primary().await, cluster.connect_primary().await);
    play(&mut second, "SET SESSION TRANSACTION ISOLATION LEVEL READ UNCOMMITTED").await;
    for steps in [
        "INSERT price VALUES (one(), 3, 0) ON DUPLICATE KEY UPDATE cents = 3",
        "1205 REPLACE price VALUES (one(), 3, 0) | REPLACE price VALUES (1, 3, 0)",
    ] {
        play(&mut second, "DELETE FROM clock | DELETE FROM price | DELETE HISTORY FROM price").await;
        play(&mut second, "INSERT price VALUES (1, 1, 0) | DO GET_LOCK('turn', 60)").await;
        let overtake = async {
            wait_until("the time", async || ask(&mut second, "SELECT COUNT(*) FROM clock").await == "1")
                .await;
            let time = ask(&mut second, "SELECT time FROM clock").await;
            play(&mut second, &format!("SET timestamp = {time}4 | UPDATE price SET cents = 2")).await;
            play(&mut second, "SET timestamp = DEFAULT | DO RELEASE_LOCK('turn')").await;
        };
        tokio::join!(play(&mut first, steps), overtake);
        assert_eq!(ask(&mut first, VERSIONS).await, "1,2,3", "{steps}");
    }
    // A statement may still replace its own version, and so may a session that has fixed its time.
    play(&mut first, "REPLACE price VALUES (1, 4, 0), (1, 5, 0) | SET timestamp = UNIX_TIMESTAMP() + 60")
        .await;
    let time = ask(&mut first, "UPDATE price SET cents = 6; SELECT @@timestamp").await;
    play(&mut second, &format!("SET timestamp = {time} | UPDATE price SET cents = 7")).await;
    assert_eq!(ask(&mut first, VERSIONS).await, "1,2,3,5,7");
}
