//! Schema changes are judged by the table that they would leave, and none of them costs a member its rows or a restart.

use crate::mariadb::commit::write_sets::{assert_agreement, play};
use crate::mariadb::schema::assert_no_rows_were_replaced;
use crate::mariadb::{ask, error_of, mariadb};
use crate::support::{Cluster, eventually, store, wait_until};

const TABLES: &str = "CREATE TABLE t (id INT PRIMARY KEY, v INT, u UUID DEFAULT UUID());
    INSERT INTO t VALUES (1, 1, NULL), (2, 2, NULL);
    CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.v = 0;
    CREATE TABLE parts (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2; INSERT INTO parts VALUES (1), (2);
    CREATE TABLE child (id INT PRIMARY KEY REFERENCES parent (id) ON DELETE CASCADE);
    CREATE TABLE history (id INT PRIMARY KEY) WITH SYSTEM VERSIONING; INSERT INTO history VALUES (1); DELETE FROM history;
    CREATE TABLE dice (id INT PRIMARY KEY, r DOUBLE AS (RAND())); INSERT INTO dice (id) VALUES (1);
    CREATE TABLE ranges (id INT PRIMARY KEY) PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN (9));
    CREATE FUNCTION spoil() RETURNS INT SQL SECURITY INVOKER BEGIN DELETE FROM t; RETURN 1; END;
    CREATE TABLE vacant (id INT PRIMARY KEY)";

/// The tables, their columns and their triggers.
const SCHEMA: &str = "SELECT CONCAT_WS(';',
    (SELECT GROUP_CONCAT(TABLE_NAME, '.', COLUMN_NAME, EXTRA, IS_NULLABLE ORDER BY 1, 3)
     FROM information_schema.COLUMNS WHERE TABLE_SCHEMA = 'synod'),
    (SELECT COUNT(*) FROM information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = 'synod'),
    (SELECT COUNT(*) FROM t), (SELECT COUNT(*) FROM parts))";

async fn start() -> Cluster {
    let cluster = mariadb(3).start().await;
    cluster.write(&format!("CREATE TABLE parent (id INT PRIMARY KEY); {TABLES}")).await;
    cluster
}

pub async fn assert_members_are_unharmed(cluster: &Cluster) {
    assert_no_rows_were_replaced(cluster, &cluster.members()).await;
    for member in cluster.members() {
        let starts = cluster.output(store(member)).matches("ready for connections.").count();
        assert_eq!(starts, 1, "member {member} has restarted");
    }
    cluster.synod("verify").await.ok();
}

/// No request shows the text of dynamic SQL.
fn hidden(statement: &str) -> String {
    let (start, end) = statement.split_at(9);
    format!("BEGIN NOT ATOMIC EXECUTE IMMEDIATE CONCAT('{start}', '{end}'); END")
}

#[tokio::test]
async fn a_refusal_changes_nothing_however_the_statement_is_written() {
    let cluster = start().await;
    let before = ask(&mut cluster.connect_primary().await, SCHEMA).await;
    let mut wrong = Vec::new();
    for (request, error) in [
        ("ALTER TABLE t ADD w UUID, ALTER w SET DEFAULT UUID()", 1235),
        ("ALTER TABLE t ADD w DOUBLE, MODIFY w DOUBLE DEFAULT RAND(), ALGORITHM = COPY", 1235),
        ("ALTER TABLE t DROP u, ADD u UUID DEFAULT UUID()", 1235),
        ("ALTER IGNORE TABLE t MODIFY u UUID NOT NULL DEFAULT UUID()", 1235),
        ("ALTER TABLE dice ADD w DOUBLE DEFAULT (r)", 4029),
        ("ALTER TABLE parts ADD w INT DEFAULT (RAND() < 0.01)", 1235),
        (
            "SET STATEMENT system_versioning_alter_history = KEEP FOR ALTER TABLE history ADD w UUID DEFAULT UUID()",
            1235,
        ),
        ("LOCK TABLES t WRITE; ALTER TABLE t ADD w UUID DEFAULT UUID()", 1235),
        ("ALTER TABLE t MODIFY id INT AUTO_INCREMENT", 1235),
        ("ALTER TABLE t DROP id, ADD w INT AS (1)", 1173),
        ("DROP INDEX `PRIMARY` ON history", 1173),
        ("CREATE OR REPLACE TABLE t (id INT, v INT AS (id))", 1173),
        ("CREATE OR REPLACE TABLE w LIKE information_schema.ENGINES", 1235),
        ("CREATE TABLE w (id INT KEY) PARTITION BY HASH (id) (PARTITION p DATA DIRECTORY '/nowhere')", 1235),
        ("ALTER TABLE parts ADD PARTITION (PARTITION p DATA DIRECTORY '/nowhere')", 1235),
        ("CREATE TABLE w (FTS_DOC_ID BIGINT UNSIGNED KEY, body TEXT, FULLTEXT (body))", 1235),
        ("CREATE TABLE w (id INT KEY, body TEXT, FULLTEXT (body)) WITH SYSTEM VERSIONING", 1235),
        ("ALTER TABLE child ADD SYSTEM VERSIONING", 1235),
        (
            "SET STATEMENT system_versioning_alter_history = KEEP FOR ALTER TABLE history ADD FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE",
            1235,
        ),
        ("ALTER TABLE history PARTITION BY SYSTEM_TIME INTERVAL 1 SECOND AUTO", 1235),
        (
            "CREATE TABLE w (id INT KEY, s BIGINT UNSIGNED AS ROW START, e BIGINT UNSIGNED AS ROW END, PERIOD FOR SYSTEM_TIME (s, e)) WITH SYSTEM VERSIONING",
            1235,
        ),
        ("SET default_regex_flags = DOTALL; ALTER TABLE t ADD w INT AS (v REGEXP '.') STORED", 1235),
        ("SET alter_algorithm = COPY; ALTER TABLE t ADD w INT", 1235),
        (
            "PREPARE s FROM 'ALTER TABLE t ADD w INT DEFAULT (1 || 0)'; SET sql_mode = PIPES_AS_CONCAT; EXECUTE s",
            1235,
        ),
        ("INSERT /*!99997 IGNORE */ INTO vacant SELECT 1000 * RAND()", 1235),
        ("CREATE OR REPLACE TABLE t (id INT PRIMARY KEY) ENGINE = MyISAM", 4165),
        ("CREATE OR REPLACE TABLE parts (id INT PRIMARY KEY) ENGINE = MyISAM", 4165),
        ("LOCK TABLES t WRITE; CREATE OR REPLACE TABLE t (id INT PRIMARY KEY) ENGINE = MyISAM", 4165),
        (&hidden("CREATE OR REPLACE TABLE t (PRIMARY KEY (id)) SELECT 1 AS id"), 1235),
        (&hidden("CREATE OR REPLACE TABLE parts (PRIMARY KEY (id)) ENGINE = Aria SELECT 1 AS id"), 1235),
        (&hidden("CREATE TABLE w (PRIMARY KEY (id)) PARTITION BY HASH (id) SELECT 1 AS id"), 1235),
        (
            &hidden("CREATE TABLE w (PRIMARY KEY (id)) ENGINE = Aria PARTITION BY HASH (id) SELECT 1 AS id"),
            1235,
        ),
        ("CREATE TABLE w (id INT KEY) PARTITION BY HASH (id) (PARTITION p ENGINE = MyISAM)", 1235),
        ("ALTER TABLE t PARTITION BY HASH (id) (PARTITION p ENGINE = MyISAM)", 1497),
        (
            "BEGIN NOT ATOMIC PREPARE s FROM 'ALTER TABLE t ADD w INT DEFAULT (1 || 0)'; END;
             SET sql_mode = PIPES_AS_CONCAT; EXECUTE s",
            1235,
        ),
        ("PREPARE s FROM 'ALTER TABLE t ADD w INT COMMENT \"é\"'; SET NAMES latin1; EXECUTE s", 1235),
        (
            "BEGIN NOT ATOMIC SET sql_mode = PIPES_AS_CONCAT; ALTER TABLE t ADD w INT DEFAULT (1 || 0); END",
            1235,
        ),
        (
            "CREATE TABLE w (id INT KEY, v INT, UNIQUE (v) USING HASH) PARTITION BY HASH (id) PARTITIONS 3",
            1235,
        ),
        ("CREATE OR REPLACE TABLE w (id INT KEY, v TEXT, UNIQUE (id, v)) PARTITION BY HASH (id)", 1235),
        ("CREATE OR REPLACE TABLE t (id INT) WITH SYSTEM VERSIONING", 1173),
        ("CREATE OR REPLACE TABLE t (id INT KEY, id INT)", 1060),
        ("CREATE OR REPLACE SEQUENCE w NOCACHE DATA DIRECTORY '/nowhere'", 1235),
        (
            "CREATE TABLE w (id INT KEY) WITH SYSTEM VERSIONING PARTITION BY KEY () (PARTITION p ENGINE = MyISAM)",
            1235,
        ),
        ("CREATE TABLE w (id INT KEY /*!99997 , only_here INT */)", 1235),
        // The rehearsal would read this as a `SELECT`, and run it with every privilege.
        (
            "CREATE TABLE w (id INT KEY) /*!99997 COMMENT '*/ ENGINE = MyISAM SELECT synod.spoil() AS id #' */",
            1235,
        ),
        (
            r"SET sql_mode = NO_BACKSLASH_ESCAPES;
              SET STATEMENT default_master_connection = '\' FOR CREATE OR REPLACE TABLE w (id INT COMMENT ' FOR TABLE x (')",
            1235,
        ),
        ("ALTER TABLE history PARTITION BY SYSTEM_TIME INTERVAL 1 DIV RAND() DAY", 1235),
        (
            "CREATE TEMPORARY TABLE x (id INT KEY); ALTER TABLE ranges CONVERT TABLE x TO PARTITION q VALUES LESS THAN (20)",
            1235,
        ),
    ] {
        let answer = cluster.connect_primary().await.query(request).await;
        if answer.as_ref().err().and_then(|it| it.code()) != Some(error) {
            wrong.push(format!("{request}: {:?}", answer.err()));
        }
        assert_eq!(ask(&mut cluster.connect_primary().await, SCHEMA).await, before, "{request} {wrong:?}");
    }
    assert!(wrong.is_empty(), "{wrong:?}");

    for request in [
        "ALTER TABLE t RENAME COLUMN u TO token, ADD INDEX (token), ALGORITHM = COPY",
        "ALTER TABLE t ADD w UUID, ADD note TEXT DEFAULT 'uuid()', ADD day DATE DEFAULT CURDATE()",
        "ALTER TABLE t ALTER w SET DEFAULT UUID()",
        "CREATE SEQUENCE s NOCACHE; DROP SEQUENCE s; CREATE OR REPLACE SEQUENCE s NOCACHE",
        "/*M! CREATE OR REPLACE TABLE fed (id INT DEFAULT 1 KEY) */; DROP TABLE fed; CREATE OR REPLACE TABLE fed LIKE t",
        "BEGIN NOT ATOMIC SET sql_mode = ''; PREPARE s FROM 'ALTER TABLE t FORCE'; EXECUTE s;
         SET sql_mode = DEFAULT; ALTER TABLE t FORCE; END",
        "PREPARE s FROM 'ALTER TABLE t FORCE'; EXECUTE s; EXECUTE IMMEDIATE 'ALTER TABLE t FORCE'",
        "CREATE OR REPLACE TABLE weeks (id INT KEY) WITH SYSTEM VERSIONING PARTITION BY SYSTEM_TIME INTERVAL 1 WEEK",
        "ALTER TABLE vacant ADD w UUID DEFAULT UUID(), MODIFY id INT AUTO_INCREMENT",
        "ALTER TABLE t DROP PRIMARY KEY, ADD PRIMARY KEY (v, id)",
        "ALTER TABLE parts ADD PARTITION PARTITIONS 1; OPTIMIZE TABLE parts, t",
        "SET STATEMENT alter_algorithm = COPY, innodb_strict_mode = 0 FOR ALTER TABLE t FORCE",
        "SET sort_buffer_size = 99999, wait_timeout = 99, sql_mode = ANSI, NAMES latin1; CREATE TABLE \"a b\" LIKE t",
        "DROP TABLE vacant; CREATE TABLE vacant (k ENUM ('a') COMMENT 'c' PRIMARY KEY CHECK (k > ''), at TIMESTAMP)",
        "CREATE TEMPORARY TABLE scratch SELECT 1 AS id; ALTER TABLE scratch ADD w UUID DEFAULT UUID()",
    ] {
        cluster.write(request).await;
    }
    assert_members_are_unharmed(&cluster).await;
}

/// The primary logs the statement and dies, so the replicas have no result to go by.
#[tokio::test]
async fn replicas_refuse_the_same_without_the_primary() {
    let cluster = start().await;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let mut holder = cluster.connect(primary).await;
    holder.query("LOCK TABLES t WRITE").await.unwrap();
    let mut session = cluster.connect(primary).await;
    session.send("DROP INDEX `PRIMARY` ON t");
    session.flush().await.unwrap();
    let running = async || cluster.metric(store(primary), "synod_mariadb_schema_change_running").await;
    wait_until("the change to be logged", async || running().await == 1.0).await;
    cluster.kill(store(primary));
    cluster.primary_other_than(primary).await;
    cluster.restart(store(primary)).await;
    assert_no_rows_were_replaced(&cluster, &cluster.members()).await;
    for member in cluster.members() {
        assert!(cluster.connect(member).await.query("SELECT 1 FROM t FORCE INDEX (PRIMARY)").await.is_ok());
    }
}

#[tokio::test]
async fn a_change_that_holds_up_writes_for_a_second_is_undone_unless_the_session_allows_it() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let rows = "INSERT INTO t SELECT seq, 'x' FROM seq_1_to_300000";
    session.query(format!("CREATE TABLE t (id INT PRIMARY KEY, pad TEXT); {rows}")).await.unwrap();
    // This takes many minutes on any machine.
    let slow = "ALTER TABLE t ADD sum CHAR(32) AS (MD5(REPEAT(pad, 1000000))) STORED";
    // The first holds up all writes, and the second only those of its table.
    for change in [&format!("{slow}, LOCK = EXCLUSIVE"), slow] {
        let writing = async {
            let mut writer = cluster.connect_primary().await;
            loop {
                let _ = writer
                    .query("UPDATE t SET pad = IF(pad = 'x', 'y', 'x') WHERE id = 1; DO SLEEP(0.05)")
                    .await;
            }
        };
        let error = tokio::select! { answer = session.query(change) => answer.unwrap_err(), never = writing => never };
        assert!(
            error.code() == Some(1969) && error.to_string().contains("pt-online-schema-change"),
            "{error}"
        );
    }
    session.query("ALTER TABLE t ADD instant INT; INSERT INTO t (id) VALUES (0)").await.unwrap();

    let began = std::time::Instant::now();
    assert_eq!(error_of(&mut session, &format!("SET max_statement_time = 2; {slow}")).await, Some(1969));
    assert!(began.elapsed().as_secs() >= 2, "the session's own limit does not count");
    assert_members_are_unharmed(&cluster).await;
}

/// Each of these goes through the rows in another way. None can do so within the limit, on any machine.
#[tokio::test]
async fn every_kind_of_change_that_goes_through_the_rows_has_the_time_limit() {
    let cluster = mariadb(3).start().await;
    let mut session = cluster.connect_primary().await;
    let tables = "CREATE TABLE t (id INT PRIMARY KEY, v INT NOT NULL, KEY (v)); CREATE TABLE u LIKE t;
        ALTER TABLE t PARTITION BY RANGE (id) (PARTITION p VALUES LESS THAN (1000000));
        INSERT INTO t SELECT seq, seq FROM seq_1_to_300000;
        INSERT INTO u SELECT seq, seq FROM seq_1000000_to_1300000;
        ALTER TABLE t ADD PARTITION (PARTITION q VALUES LESS THAN (2000000))";
    session.query(tables).await.unwrap();
    for change in [
        "OPTIMIZE TABLE u",
        "ALTER TABLE t OPTIMIZE PARTITION p",
        "ANALYZE TABLE u PERSISTENT FOR ALL",
        "ALTER TABLE t REBUILD PARTITION p",
        "ALTER TABLE t REORGANIZE PARTITION p INTO (PARTITION a VALUES LESS THAN (9), PARTITION b VALUES LESS THAN (1000000))",
        "ALTER TABLE t EXCHANGE PARTITION q WITH TABLE u",
        "SET STATEMENT alter_algorithm = COPY FOR DROP INDEX v ON u",
    ] {
        // A busy machine may need longer than the limit to log the change, which then has no position.
        let next = ask(&mut session, "SET max_statement_time = 0; SELECT synod_position() + 1").await;
        let result = eventually("the change to be logged", async || {
            // `OPTIMIZE` and `ANALYZE` give their errors as rows.
            let _ = session.query(format!("SET max_statement_time = 0.01; {change}")).await;
            let printed = cluster.synod(&format!("tail --from {next}")).await.ok();
            Some(printed.lines().last()?.to_string())
        })
        .await;
        assert!(
            result.contains(r#""error":1969"#) || result.contains(r#""error":1317"#),
            "{change}: {result}"
        );
    }
    assert_members_are_unharmed(&cluster).await;
}

/// The limit runs out while the statement, which has been logged, waits for a lock. It would then fail halfway.
#[tokio::test]
async fn a_sessions_time_limit_does_not_stop_a_logged_change() {
    let cluster = start().await;
    let mut holder = cluster.connect_primary().await;
    holder.query("LOCK TABLES vacant WRITE").await.unwrap();
    let mut session = cluster.connect_primary().await;
    session.query("SET max_statement_time = 0.5").await.unwrap();
    // A busy machine may need that long to log it.
    while let Err(error) = session.query("CREATE OR REPLACE DATABASE synod").await {
        assert_eq!(error.code(), Some(1969), "{error}");
    }
    assert_members_are_unharmed(&cluster).await;
}

/// A copy that fails would make the primary's InnoDB forget the key, and so drop a parent that the replicas keep.
#[tokio::test]
async fn a_table_is_not_copied_while_a_foreign_key_does_not_fit_its_parent() {
    let cluster = mariadb(3).not_comparing().start().await;
    let child = "SET NAMES utf8mb4, foreign_key_checks = 0
        | CREATE TABLE `c é` (id INT PRIMARY KEY, a INT, CONSTRAINT k FOREIGN KEY (a) REFERENCES `p é` (id))
        | ALTER TABLE `c é` FORCE, ALGORITHM = COPY";
    play(&mut cluster.connect_primary().await, child).await;
    let parent = "SET NAMES utf8mb4, foreign_key_checks = 0; CREATE TABLE `p é` (id VARCHAR(8) PRIMARY KEY)";
    crate::mariadb::rules::foreign_keys::inherit(&cluster, parent).await;
    let script = "SET NAMES utf8mb4, foreign_key_checks = 0
        | 1235 ALTER TABLE `c é` FORCE, ALGORITHM = COPY
        | SET foreign_key_checks = 1
        | 1235 ALTER TABLE `p é` FORCE, ALGORITHM = COPY
        | 1451 DROP TABLE `p é`
        | ALTER TABLE `c é` DROP FOREIGN KEY k
        | ALTER TABLE `p é` MODIFY id INT
        | ALTER TABLE `c é` ADD FOREIGN KEY (a) REFERENCES `p é` (id)
        | ALTER TABLE `p é` FORCE, ALGORITHM = COPY
        | LOCK TABLES `c é` WRITE | ALTER TABLE `c é` FORCE, ALGORITHM = COPY | UNLOCK TABLES";
    play(&mut cluster.connect_primary().await, script).await;
    assert_agreement(&cluster, 0).await;
}
