//! Ordinary migrations beside cascading writes, on members that have lived different lives.

use std::cell::Cell;

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::server::copies::outgrow_the_log;
use crate::mariadb::{ask, mariadb};
use crate::support::*;

const SCHEMA: &str = "CREATE TABLE customers (id INT PRIMARY KEY, name VARCHAR(20), profile JSON);
    CREATE TABLE orders (id INT AUTO_INCREMENT PRIMARY KEY, customer INT NOT NULL, day DATE, code VARCHAR(9),
        label VARCHAR(40) AS (CONCAT(DATE_FORMAT(day, '%M'), code)), payload JSON,
        FOREIGN KEY (customer) REFERENCES customers (id) ON DELETE CASCADE ON UPDATE CASCADE);
    CREATE TABLE items (id INT AUTO_INCREMENT PRIMARY KEY, `order` INT, price INT, gross INT AS (price * 2) STORED,
        CONSTRAINT of_order FOREIGN KEY (`order`) REFERENCES orders (id) ON DELETE SET NULL)";

/// These end with the schema that they began with, so they can be repeated.
const MIGRATIONS: [&str; 18] = [
    "ALTER TABLE orders ADD memo VARCHAR(40) NOT NULL DEFAULT '' COMMENT 'free text'",
    "ALTER TABLE orders RENAME COLUMN payload TO details",
    "CREATE INDEX by_memo ON orders (memo, day)",
    "ALTER TABLE customers MODIFY name VARCHAR(300), CHANGE profile settings JSON",
    "ALTER TABLE items ADD CONSTRAINT is_priced CHECK (price >= 0)",
    "CREATE TABLE archive LIKE orders",
    "CREATE TRIGGER tidy BEFORE INSERT ON orders FOR EACH ROW SET NEW.code = UPPER(NEW.code)",
    "CREATE OR REPLACE VIEW recent AS SELECT o.id, o.label, c.name FROM orders o JOIN customers c ON c.id = o.customer",
    "ALTER TABLE items DROP FOREIGN KEY of_order",
    "ALTER TABLE items FORCE",
    "RENAME TABLE archive TO old_orders",
    "ALTER DATABASE synod COMMENT 'The shop. '",
    "OPTIMIZE TABLE customers",
    "DROP TRIGGER tidy; DROP TABLE old_orders",
    "ALTER TABLE orders DROP INDEX by_memo, DROP memo, RENAME COLUMN details TO payload",
    "ALTER TABLE customers MODIFY name VARCHAR(20), CHANGE settings profile JSON",
    "ALTER TABLE items DROP CONSTRAINT is_priced",
    "SET foreign_key_checks = 0; ALTER TABLE items ADD CONSTRAINT of_order FOREIGN KEY (`order`) REFERENCES orders (id) ON DELETE SET NULL;
     SET foreign_key_checks = 1",
];

#[tokio::test]
async fn migrations_leave_alike_a_restarted_a_rebuilt_and_a_much_read_member() {
    let cluster = mariadb(4).trimming().set("store.compare_interval=1s").start().await;
    cluster.write(SCHEMA).await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let [restarted, rebuilt, read] = cluster.others(primary)[..] else { unreachable!() };
    outgrow_the_log(&cluster).await;

    let (commits, is_paused) = (Cell::new(0), Cell::new(false));
    let write = async |first: u32, names: &str| {
        let mut session = cluster.connect(primary).await;
        play(&mut session, &format!("SET NAMES {names}")).await;
        for id in first.. {
            let purchase = format!(
                "BEGIN; INSERT customers (id, name) VALUES ({id}, 'x');
                 INSERT orders (customer, day, code) VALUES ({id}, '2020-01-01', 'a');
                 INSERT items (`order`, price) VALUES (LAST_INSERT_ID(), 5);
                 UPDATE customers SET id = -id WHERE id = {id} - 1; DELETE FROM customers WHERE id = 3 - {id}; COMMIT"
            );
            match session.query(purchase).await {
                Ok(_) => commits.set(commits.get() + 1),
                Err(error) => {
                    assert!(matches!(error.code(), Some(1205 | 1213)), "{error}");
                    play(&mut session, "ROLLBACK").await;
                }
            }
            // At full speed the writes would outrun the little log that a rebuild has to catch up from.
            tokio::time::sleep(std::time::Duration::from_millis(if is_paused.get() { 100 } else { 5 })).await;
        }
    };
    let browse = async {
        for names in ["latin1", "utf8", "ascii", "utf8mb4 COLLATE utf8mb4_bin"].into_iter().cycle() {
            let mut session = cluster.connect(read).await;
            play(&mut session, &format!("SET NAMES {names}, wsrep_sync_wait = 0")).await;
            let join = "SELECT * FROM customers c JOIN orders o ON o.customer = c.id JOIN items i ON i.order = o.id LIMIT 9";
            for _ in 0..20 {
                // A schema change may abort a read.
                let _ = session.query(join).await;
            }
        }
    };
    let migrate = async {
        let mut session = cluster.connect(primary).await;
        for (round, names) in ["utf8mb4", "utf8", "latin1"].into_iter().enumerate() {
            play(&mut session, &format!("SET NAMES {names}")).await;
            for (step, migration) in MIGRATIONS.into_iter().enumerate() {
                let before = commits.get();
                wait_until("more writes", async || commits.get() > before + 1).await;
                session.query(migration).await.unwrap_or_else(|error| panic!("{migration}: {error}"));
                if (round, step) == (0, 7) {
                    is_paused.set(true);
                    cluster.wait_until_settled().await;
                    cluster.kill(store(rebuilt));
                    std::fs::remove_dir_all(cluster.data(store(rebuilt))).unwrap();
                    cluster.restart(store(rebuilt)).await;
                    cluster.wait_for_output(store(rebuilt), "its rows have been replaced").await;
                    cluster.wait_until_settled().await;
                    is_paused.set(false);
                } else if (round, step) == (1, 12) {
                    cluster.stop(store(restarted)).await;
                    cluster.restart(store(restarted)).await;
                }
            }
        }
    };
    tokio::select! {
        () = write(1_000_000, "utf8mb4") => {},
        () = write(2_000_000, "latin1") => {},
        () = browse => {},
        () = migrate => {},
    }

    cluster.wait_until_settled().await;
    cluster.synod("verify").await.ok();
    let cascaded = "SELECT MIN(customer) < 0 AND COUNT(*) < MAX(id) FROM orders";
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, cascaded).await, "1");
        let output = cluster.output(store(member));
        for alarm in ["cannot apply", "members differ", "outvoted", "diverged", "damaged", "is tried again"] {
            assert!(!output.contains(alarm), "member {member} says `{alarm}`: {output}");
        }
        assert_eq!(output.matches("the checkpoint has arrived").count(), usize::from(member == rebuilt));
    }
}
