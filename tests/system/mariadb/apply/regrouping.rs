//! Appliers move and merge the rows of the transactions that they commit as one, and members stay the same.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::mariadb::commit::write_sets::assert_agreement;
use crate::mariadb::{ask, behind_the_logs_back, mariadb};
use crate::operations::backup::Place;
use crate::support::{Cluster, store};

const SCHEMA: &str = "CREATE TABLE currency (code CHAR(3) PRIMARY KEY, rate INT);
    CREATE TABLE account (id INT PRIMARY KEY, name VARCHAR(9) UNIQUE, balance INT, KEY (balance));
    CREATE TABLE payment (id INT AUTO_INCREMENT PRIMARY KEY, token VARCHAR(9) UNIQUE, state INT DEFAULT 0,
        payer INT, KEY (payer, state), FOREIGN KEY (payer) REFERENCES account (id) ON DELETE CASCADE,
        currency CHAR(3) REFERENCES currency (code), refund INT REFERENCES payment (id) ON DELETE SET NULL);
    CREATE TABLE entry (id UUID DEFAULT UUID() PRIMARY KEY, owner VARCHAR(9), amount INT, twice INT AS (2 * amount),
        FOREIGN KEY (owner) REFERENCES account (name) ON UPDATE CASCADE ON DELETE SET NULL);
    CREATE TABLE total (name VARCHAR(9) PRIMARY KEY, n INT) PARTITION BY KEY () PARTITIONS 3;
    CREATE TABLE ticket (id INT PRIMARY KEY, number INT AUTO_INCREMENT, KEY (number));
    CREATE TABLE past (id INT PRIMARY KEY, n INT) WITH SYSTEM VERSIONING;
    CREATE TABLE note (id INT PRIMARY KEY, body TEXT, FULLTEXT (body));
    CREATE TRIGGER counted AFTER INSERT ON entry FOR EACH ROW
        INSERT total VALUES (NEW.owner, 1) ON DUPLICATE KEY UPDATE n = n + 1;
    INSERT currency VALUES ('eur', 1); INSERT ticket VALUES (1, 1);
    INSERT account SELECT seq, CONCAT('n', seq), 0 FROM seq_0_to_299";

/// `$a` and `$b` are accounts, of which a few are hot, and `$n` is new each time.
const USUAL: [&str; 5] = [
    "UPDATE account SET balance = balance + 1 WHERE id IN ($a, $b)",
    "UPDATE account SET balance = $n WHERE id = $a; INSERT IGNORE payment (token, payer) VALUES ('t$n', $a)",
    "UPDATE account SET balance = $n WHERE id = $a; INSERT IGNORE entry (owner, amount) VALUES ('n$a', $n)",
    "INSERT total VALUES ('N$a ', 1), ('x$n', 1) ON DUPLICATE KEY UPDATE n = n + 1",
    "UPDATE ticket SET number = 10 * $n; UPDATE ticket SET number = 1",
];

const RARE: [&str; 13] = [
    "INSERT IGNORE payment (token, payer, currency, refund) VALUES ('T$b', $a, 'EUR', $b)",
    "INSERT IGNORE entry (owner, amount) VALUES ('N$a', 0)",
    "UPDATE currency SET rate = $n",
    "UPDATE entry SET amount = amount + 1 WHERE owner = 'n$a'",
    "UPDATE payment SET state = state + 1 WHERE payer = $a",
    "UPDATE payment SET token = NULL WHERE token = 't$b'; INSERT IGNORE payment (token) VALUES ('T$b')",
    "UPDATE IGNORE account SET name = 'm$n' WHERE id = $a; UPDATE IGNORE account SET name = 'N$a' WHERE id = $b",
    "DELETE FROM account WHERE id = $a; INSERT IGNORE account VALUES ($a, 'n$a', 0)",
    "DELETE FROM total WHERE name = 'n$a'",
    "SET STATEMENT foreign_key_checks = 0 FOR INSERT payment (payer) VALUES (1000 + $a)",
    "INSERT IGNORE account VALUES (1000 + $a, NULL, 0)",
    "INSERT past VALUES ($a, 0) ON DUPLICATE KEY UPDATE n = n + 1",
    "INSERT note VALUES ($n, 'word'); COMMIT; UPDATE note SET id = -id WHERE id = $n",
];

/// Commits each of `transactions` while one replica stands still, so that it then has many to apply at once.
async fn commit_ahead_of(cluster: &Cluster, replica: u8, transactions: &[String]) {
    let mut session = cluster.connect_primary().await;
    cluster.wait_until_settled().await;
    cluster.freeze(store(replica));
    for sql in transactions {
        session.query(format!("BEGIN; {sql}; COMMIT")).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
    cluster.wake(store(replica));
}

#[tokio::test]
async fn a_replica_that_catches_up_on_hot_rows_ends_with_the_primarys_tables() {
    let cluster = mariadb(3).set("store.threads=8").start().await;
    cluster.write(SCHEMA).await;
    let (replica, mut random) = (cluster.others(cluster.primary().await)[0], StdRng::seed_from_u64(1));
    let transactions = Vec::from_iter((1..=3000).map(|number| {
        let mut account = || (300.0 * random.random::<f64>().powi(3)) as u32;
        let [one, other] = [account(), account()].map(|it| it.to_string());
        let sql = match number {
            1000 => "CREATE TABLE late (id INT PRIMARY KEY, n INT); INSERT late VALUES (1, 1), (2, 2)",
            // Merged as before the key was there, these updates would collide.
            2000 => {
                "ALTER TABLE late ADD UNIQUE (n); BEGIN; UPDATE late SET n = 3 WHERE id = 1;
                UPDATE late SET n = 1 WHERE id = 2; UPDATE late SET n = 2 WHERE id = 1"
            }
            _ if random.random_bool([0.005, 0.02, 0.2][number / 500 % 3]) => {
                RARE[random.random_range(..RARE.len())]
            }
            _ => USUAL[random.random_range(..USUAL.len())],
        };
        sql.replace("$a", &one).replace("$b", &other).replace("$n", &number.to_string())
    }));
    commit_ahead_of(&cluster, replica, &transactions).await;
    cluster.wait_until_settled().await;
    // A comparison of members looks at neither of these.
    let unseen = "SELECT CONCAT_WS(' ', (SELECT COUNT(*) FROM note WHERE MATCH (body) AGAINST ('word')), auto_increment)
        FROM information_schema.tables WHERE table_name = 'ticket'";
    let expected = ask(&mut cluster.connect_primary().await, unseen).await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, unseen).await, expected, "member {member}");
        // A member whose job has failed applies it again as it was logged, and might hide the failure so.
        let output = cluster.output(store(member));
        assert!(!output.contains("could not apply") && !output.contains("on the primary"), "{output}");
    }
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn a_replica_that_lacks_a_parent_takes_no_child_of_it() {
    let cluster = mariadb(3).not_comparing().start().await;
    cluster.write(SCHEMA).await;
    let replica = cluster.others(cluster.primary().await)[0];
    cluster.wait_until_settled().await;
    behind_the_logs_back(&cluster, replica, "DELETE FROM currency").await;
    let payments = "INSERT payment (payer, currency) VALUES (1, 'eur'), (1, 'eur')";
    cluster.write(&format!("BEGIN; UPDATE account SET balance = 1 WHERE id = 1; {payments}; COMMIT")).await;
    cluster.wait_for_output(store(replica), "a foreign key constraint fails").await;
    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
}

/// An undo record must fit a page. That of the first update has the four prefixes, and that of the second has `v`.
#[tokio::test]
async fn updates_that_are_too_large_to_merge_stop_no_replica_and_no_restore() {
    let (cluster, place) = (mariadb(3).start().await, Place::folder());
    let table = "CREATE TABLE t (id INT PRIMARY KEY, a BLOB, b BLOB, c BLOB, d BLOB, v VARBINARY(7000),
            KEY (a(3000)), KEY (b(3000)), KEY (c(3000)), KEY (d(3000)));
        SET @long = REPEAT('x', 9000); INSERT t VALUES (1, @long, @long, @long, @long, REPEAT('v', 7000))";
    cluster.write(table).await;
    place.back_up(&cluster).await;
    cluster
        .write("BEGIN; UPDATE t SET a = 'a'; UPDATE t SET v = 'v'; INSERT t (id) VALUES (2); COMMIT")
        .await;
    cluster.write("UPDATE t SET a = 'b', v = 'w' WHERE id = 2").await;
    let _archiver = place.follow(&cluster).await;
    place.catch_up(&cluster).await;
    let restored = place.restore(1, "").await;
    for cluster in [&cluster, &restored] {
        cluster.wait_until_settled().await;
        for member in cluster.members() {
            let rows = "SELECT GROUP_CONCAT(a, v ORDER BY id) FROM t";
            assert_eq!(ask(&mut cluster.connect(member).await, rows).await, "av,bw");
            assert!(!cluster.output(store(member)).contains("does not fit"), "member {member} has stopped");
        }
    }
}
