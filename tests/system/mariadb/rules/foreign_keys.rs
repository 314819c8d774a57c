//! No statement leaves a foreign key that does not fit its parent, and replicas cascade just as the primary did.

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::{ask, behind_the_logs_back, mariadb};
use crate::support::{Cluster, store};

const FAMILY: &str = "SET foreign_key_checks = 0 | DROP TABLE IF EXISTS p, c, x, y
    | CREATE TABLE c (id INT PRIMARY KEY, a CHAR(9), KEY by_a (a), CONSTRAINT k FOREIGN KEY (a) REFERENCES p (k))
    | CREATE TABLE p (id INT PRIMARY KEY, k CHAR(9), KEY by_k (k))";

/// Makes on each member what an earlier build has allowed. The members differ meanwhile, so they must not compare by themselves.
pub async fn inherit(cluster: &Cluster, sql: &str) {
    assert!(cluster.config(1).store.compare_interval.is_zero());
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        behind_the_logs_back(cluster, member, sql).await;
    }
    // Members look at the tables again after a schema change.
    cluster.write("CREATE OR REPLACE VIEW inherited AS SELECT 1").await;
}

#[tokio::test]
async fn no_statement_leaves_a_key_that_does_not_fit() {
    let cluster = mariadb(3).start().await;
    let unfit = "(id INT PRIMARY KEY, k CHAR(9) COLLATE utf8mb4_bin, KEY (k))";
    let orphan = format!("DROP TABLE p | CREATE TABLE x {unfit}");
    let mut session = cluster.connect_primary().await;
    for script in [
        &format!("1235 CREATE OR REPLACE TABLE p {unfit} | SELECT * FROM p | TRUNCATE c | OPTIMIZE TABLE c"),
        &format!("CREATE TABLE IF NOT EXISTS p {unfit} | 1050 CREATE TABLE p {unfit}"),
        &format!(
            "{orphan} PARTITION BY LIST (id) (PARTITION a VALUES IN (1), PARTITION b VALUES IN (2)) | INSERT x VALUES (1, 1)
            | 1025 ALTER TABLE x CONVERT PARTITION a TO TABLE p | SELECT * FROM x PARTITION (a)
            | RENAME TABLE x TO p | 1235 ALTER TABLE p REMOVE PARTITIONING"
        ),
        // A stock server keeps the column too, and so do replicas of an earlier build.
        &format!("{orphan} | 1180 ALTER TABLE x ADD v INT, RENAME TO p | SELECT v FROM x"),
        &format!(
            "{orphan} | 1235 CREATE TABLE p {unfit} | 1235 CREATE TABLE synod.`p` LIKE x | 1235 CREATE SEQUENCE p NOCACHE
            | 1235 CREATE TABLE p (id INT PRIMARY KEY, k CHAR(9), KEY (k(3))) | 1235 CREATE TABLE p (id INT PRIMARY KEY)
            | 1025 RENAME TABLE x TO p | 1025 RENAME TABLE x TO y, y TO p | 1025 ALTER TABLE x RENAME TO p
            | 1025 ALTER TABLE x ADD v INT, RENAME TO p, ALGORITHM = COPY | SELECT * FROM x
            | ALTER TABLE x MODIFY k VARCHAR(20) | RENAME TABLE x TO p"
        ),
        "1553 ALTER TABLE c DROP INDEX by_a, ALGORITHM = COPY | 1553 DROP INDEX by_a ON c | 1553 DROP INDEX by_k ON p
        | 1553 ALTER TABLE c DROP CONSTRAINT k, DROP INDEX by_a, ALGORITHM = COPY
        | 1235 ALTER TABLE p MODIFY k CHAR(9) COLLATE utf8mb4_bin | 1235 ALTER TABLE c MODIFY a INT
        | ALTER TABLE c DROP INDEX by_a, ADD INDEX wider (a, id) | ALTER TABLE p RENAME COLUMN k TO j
        | ALTER TABLE p CHANGE j k CHAR(9), ADD v INT FIRST | ALTER TABLE p FORCE, ALGORITHM = COPY
        | LOCK TABLES c WRITE | ALTER TABLE c FORCE, ALGORITHM = COPY | UNLOCK TABLES
        | ALTER TABLE c DROP FOREIGN KEY k, DROP INDEX wider, ALGORITHM = COPY
        | ALTER TABLE c ADD CONSTRAINT k FOREIGN KEY (a) REFERENCES p (k) | ALTER TABLE c DROP CONSTRAINT K, DROP INDEX k
        | ALTER TABLE c ADD FOREIGN KEY (a) REFERENCES p (k)",
        "SET NAMES utf8mb4 | CREATE TABLE `c é` (id INT PRIMARY KEY REFERENCES `p é` (id))
        | 1235 CREATE TABLE `p é` (id INT UNSIGNED PRIMARY KEY) | CREATE TABLE `p é` (id INT PRIMARY KEY)
        | 1235 CREATE OR REPLACE TABLE `p é` (id BIGINT PRIMARY KEY) | SELECT * FROM `p é`",
    ] {
        play(&mut session, &format!("{FAMILY} | {script}")).await;
    }
    let replica = cluster.others(cluster.primary().await)[0];
    cluster.kill(store(replica));
    cluster.restart(store(replica)).await;
    let rows = "SET foreign_key_checks = 1 | 1452 INSERT c VALUES (1, 5) | INSERT p VALUES (1, 5) | INSERT c VALUES (1, 5)
        | 1451 DELETE FROM p";
    play(&mut cluster.connect_primary().await, rows).await;
    assert_agreement(&cluster, 0).await;
}

/// InnoDB's list of keys cuts both names to the same.
#[tokio::test]
async fn a_long_name_hides_no_key_that_does_not_fit() {
    let cluster = mariadb(1).start().await;
    let long = "漢".repeat(40);
    let script = format!(
        "SET NAMES utf8mb4, foreign_key_checks = 0
        | CREATE TABLE {long}c (id INT PRIMARY KEY, CONSTRAINT k FOREIGN KEY (id) REFERENCES {long}p (id))
        | 1235 CREATE TABLE {long}p (id BIGINT PRIMARY KEY)"
    );
    play(&mut cluster.connect_primary().await, &script).await;
}

/// InnoDB itself judges a key that is made after its parent.
#[tokio::test]
async fn a_parent_is_refused_just_if_innodb_would_refuse_its_child() {
    let cluster = mariadb(1).not_comparing().start().await;
    let kinds = "TINYINT;TINYINT UNSIGNED;YEAR;ENUM('a');SET('a');SMALLINT;MEDIUMINT;DATE;INT;INT UNSIGNED;BIGINT;FLOAT;\
        DOUBLE;DECIMAL(9, 2);BIT(9);DATETIME;TIMESTAMP(3) NULL;TIME;UUID;INET6;BINARY(16);VARBINARY(300);CHAR(9);\
        VARCHAR(300);CHAR(36) CHARSET latin1;CHAR(9) COLLATE utf8mb4_bin;CHAR(9) COLLATE utf8mb4_uca1400_ai_ci";
    let kinds = Vec::from_iter(kinds.split(';'));
    let mut session = cluster.connect_primary().await;
    let children = kinds.iter().enumerate().map(|(n, kind)| {
        format!("CREATE TABLE c{n} (id INT PRIMARY KEY, a {kind}, FOREIGN KEY (a) REFERENCES p{n} (k))")
    });
    play(&mut session, &format!("SET foreign_key_checks = 0 | {}", Vec::from_iter(children).join("|"))).await;
    let parent = |kind| format!("(id INT PRIMARY KEY, k {kind}, KEY (k))");
    for (m, kind) in kinds.iter().enumerate() {
        play(&mut session, &format!("CREATE TABLE q{m} {}", parent(kind))).await;
    }
    // Each kind meets its two neighbours, and one of each of the two largest families.
    for (n, own) in kinds.iter().enumerate() {
        for m in [n.saturating_sub(1), (n + 1) % kinds.len(), 1, 20] {
            let child =
                format!("CREATE TABLE c (id INT PRIMARY KEY, a {own}, FOREIGN KEY (a) REFERENCES q{m} (k))");
            let fits = session.query(format!("{child}; DROP TABLE c")).await.is_ok();
            let made = session.query(format!("CREATE TABLE p{n} LIKE q{m}; DROP TABLE p{n}")).await;
            assert_eq!(
                made.err().map(|it| it.code()),
                (!fits).then_some(Some(1235)),
                "{own} and {}",
                kinds[m]
            );
        }
    }
}

#[tokio::test]
async fn a_table_with_an_inherited_unfit_key_is_not_rebuilt_until_that_is_dropped() {
    let cluster = mariadb(3).not_comparing().start().await;
    play(&mut cluster.connect_primary().await, FAMILY).await;
    let parent =
        "SET foreign_key_checks = 0; DROP TABLE p; CREATE TABLE p (id INT PRIMARY KEY, k BIGINT, KEY (k))";
    inherit(&cluster, parent).await;
    let script = "1235 OPTIMIZE TABLE c | 1235 SET STATEMENT alter_algorithm = COPY FOR OPTIMIZE TABLE c | 1235 TRUNCATE c
        | 1235 ALTER TABLE c FORCE | 1235 ALTER TABLE c ADD d INT, ALGORITHM = COPY | 1235 ALTER TABLE p FORCE, ALGORITHM = COPY
        | 1452 INSERT c VALUES (1, 5) | 1451 DROP TABLE p | ALTER TABLE c DROP FOREIGN KEY k | TRUNCATE c | INSERT c VALUES (1, 5)";
    play(&mut cluster.connect_primary().await, script).await;
    assert_agreement(&cluster, 0).await;
}

#[tokio::test]
async fn no_cascade_leads_to_an_index_on_a_virtual_column() {
    let cluster = mariadb(1).start().await;
    let key = "CONSTRAINT k FOREIGN KEY (a) REFERENCES p (id)";
    let script = format!(
        "CREATE TABLE p (id INT PRIMARY KEY)
        | 1235 CREATE TABLE c (id INT PRIMARY KEY, a INT, v INT AS (id + 1), KEY (v), {key} ON DELETE CASCADE)
        | 1235 CREATE TABLE c (id INT PRIMARY KEY, a INT, n INT, UNIQUE (n) USING HASH, {key} ON UPDATE SET NULL)
        | CREATE TABLE c (id INT PRIMARY KEY, a INT, t TEXT, v INT AS (id + 1), s INT AS (id) STORED, KEY (s), {key} ON DELETE CASCADE)
        | 1235 CREATE INDEX v ON c (v) | 1235 ALTER TABLE c ADD UNIQUE (t) | 1235 ALTER TABLE c ADD KEY (a, v), ALGORITHM = COPY
        | 1235 ALTER TABLE c DROP FOREIGN KEY IF EXISTS other, DROP CONSTRAINT k, ADD KEY (v), ALGORITHM = COPY
        | 1235 ALTER TABLE c /*!DROP FOREIGN KEY k,*/ ADD KEY (v), ALGORITHM = COPY
        | 1235 ALTER TABLE c DROP/**/FOREIGN KEY k, ADD KEY (v), ALGORITHM = COPY
        | ALTER TABLE c DROP FOREIGN KEY IF EXISTS `k`, ADD KEY v (v), ALGORITHM = COPY /* a tag */
        | DROP INDEX v ON c | ALTER TABLE c ADD {key} ON DELETE CASCADE
        | ALTER TABLE c DROP FOREIGN KEY k, ADD KEY (v) | 1235 ALTER TABLE c ADD {key} ON UPDATE CASCADE | ALTER TABLE c ADD {key}"
    );
    play(&mut cluster.connect_primary().await, &script).await;
}

#[tokio::test]
async fn a_broken_trigger_on_a_child_stops_no_replica() {
    let cluster = mariadb(3).start().await;
    let script = "CREATE TABLE p (id INT PRIMARY KEY, n INT) | INSERT p VALUES (1, 0), (2, 0)
        | CREATE TABLE c (id INT PRIMARY KEY REFERENCES p (id) ON DELETE CASCADE) | INSERT c VALUES (1), (2)
        | CREATE TABLE r (id INT PRIMARY KEY) PARTITION BY LIST (id) (PARTITION a VALUES IN (1), PARTITION b VALUES IN (2))
        | CREATE VIEW v AS SELECT * FROM r PARTITION (a)
        | CREATE TRIGGER g BEFORE UPDATE ON c FOR EACH ROW SET @n = (SELECT COUNT(*) FROM v)
        | ALTER TABLE r DROP PARTITION a | UPDATE p SET n = 1 | DELETE FROM p WHERE id = 1";
    play(&mut cluster.connect_primary().await, script).await;
    for member in cluster.members() {
        assert_eq!(ask(&mut cluster.connect(member).await, "SELECT SUM(id) FROM c").await, "2");
    }
    assert_agreement(&cluster, 0).await;
}

/// InnoDB names no parent for a child that has none.
#[tokio::test]
async fn a_replica_removes_no_parent_before_an_earlier_orphan_of_its_key_is_gone() {
    let cluster = mariadb(3).start().await;
    // An applier that overtook would deadlock with the order of commits at the first, and fail at the second.
    for action in ["CASCADE", "RESTRICT"] {
        remove_orphans_and_their_parents(&cluster, action).await;
    }
}

async fn remove_orphans_and_their_parents(cluster: &Cluster, action: &str) {
    let schema = format!(
        "DROP TABLE IF EXISTS ballast, c, p;
        CREATE TABLE ballast (id INT PRIMARY KEY, pad LONGBLOB); CREATE TABLE p (id INT PRIMARY KEY);
        CREATE TABLE c (id INT PRIMARY KEY, a INT REFERENCES p (id) ON DELETE {action} ON UPDATE {action});
        SET STATEMENT foreign_key_checks = 0 FOR INSERT c SELECT seq, seq FROM seq_1_to_16"
    );
    cluster.write(&schema).await;
    cluster.wait_until_settled().await;
    // The pauses give the primary time to read its catalog.
    let removals = "FOR i IN 1..16 DO
        START TRANSACTION; REPLACE ballast VALUES (i, REPEAT(UUID(), 30000)); DELETE FROM c WHERE id = i; COMMIT;
        START TRANSACTION; INSERT p VALUES (i);
        IF i % 2 THEN DELETE FROM p WHERE id = i; ELSE UPDATE p SET id = -i WHERE id = i; END IF;
        COMMIT; DO SLEEP(0.1);
    END FOR";
    let mut session = cluster.connect_primary().await;
    let replica = cluster.others(cluster.primary().await)[0];
    cluster.freeze(store(replica));
    session.query(removals).await.unwrap();
    cluster.wake(store(replica));
    cluster.wait_until_settled().await;
    let output = cluster.output(store(replica));
    assert!(!output.contains("cannot apply"), "{output}");
    assert_agreement(cluster, 0).await;
}

/// An applier opens no child, and after a restart nobody else has.
#[tokio::test]
async fn a_cascade_reaches_children_that_a_replica_has_never_opened() {
    let cluster = mariadb(3).not_comparing().start().await;
    let schema = "CREATE TABLE p (k VARCHAR(9) PRIMARY KEY); INSERT p VALUES ('stale'), ('other');
        CREATE TABLE c (id SERIAL PRIMARY KEY, k VARCHAR(9), v INT AS (id + 1), KEY (k),
            FOREIGN KEY (k) REFERENCES p (k) ON UPDATE CASCADE ON DELETE SET NULL);
        CREATE TABLE f (id SERIAL PRIMARY KEY, k VARCHAR(9), v INT AS (id + 1), KEY (k), FULLTEXT (k),
            FOREIGN KEY (k) REFERENCES p (k) ON UPDATE CASCADE ON DELETE CASCADE);
        CREATE TABLE g (id SERIAL PRIMARY KEY, k VARCHAR(9) REFERENCES c (k) ON UPDATE CASCADE, v INT AS (id + 1));
        INSERT c (k) SELECT * FROM p; INSERT f (k) SELECT * FROM p; INSERT g (k) SELECT * FROM p";
    cluster.write(schema).await;
    let replica = cluster.others(cluster.wait_until_settled().await.primary.unwrap().get())[0];
    cluster.stop(store(replica)).await;
    cluster.write("UPDATE p SET k = 'fresh' WHERE k = 'stale'; DELETE FROM p WHERE k = 'other'").await;
    cluster.restart(store(replica)).await;
    cluster.wait_until_settled().await;
    let found = "SELECT COUNT(*) FROM c JOIN f USING (k) JOIN g USING (k) WHERE MATCH (f.k) AGAINST ('fresh stale other')";
    assert_eq!(ask(&mut cluster.connect(replica).await, found).await, "1");
    assert_agreement(&cluster, 0).await;
}
