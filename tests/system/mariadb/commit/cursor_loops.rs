//! A stored program never goes on with a row whose columns it has failed to learn from its cursor.

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::{ask, mariadb};
use crate::support::store;

const CLASH: &str = "SET @a = 'a' COLLATE utf8mb4_unicode_ci, @b = 'a' COLLATE utf8mb4_general_ci, @seen = 0";
const QUERY: &str = "SELECT @a = @b AS x";

#[tokio::test]
async fn a_handler_that_goes_on_after_a_cursor_has_failed_crashes_nothing() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY); INSERT t VALUES (1)").await;
    let mut session = cluster.connect_primary().await;
    session.query("SET NAMES utf8mb4").await.unwrap();
    for body in [
        format!("FOR r IN ({QUERY}) DO SET @seen = r.x; END FOR"),
        format!("BEGIN DECLARE c CURSOR FOR {QUERY}; FOR r IN c DO SET @seen = r.x; END FOR; END"),
        format!(
            "BEGIN DECLARE c CURSOR FOR {QUERY};
                BEGIN DECLARE r ROW TYPE OF c; SET r.x = 1; SET @seen = r.x; END;
            END"
        ),
    ] {
        // The first handler takes the cause away, the second does not, and the third leaves the block.
        for (handler, error, seen) in [
            ("CONTINUE HANDLER FOR SQLEXCEPTION SET @b = @a", None, "1"),
            ("CONTINUE HANDLER FOR SQLEXCEPTION SET @seen = @seen + 2", Some(1267), "2"),
            ("EXIT HANDLER FOR SQLEXCEPTION SET @seen = 3", None, "3"),
        ] {
            let block = format!("DECLARE {handler}; {body};");
            let programs = format!(
                "CREATE OR REPLACE PROCEDURE p() BEGIN {block} END |
                 CREATE OR REPLACE FUNCTION f() RETURNS INT BEGIN BEGIN {block} END; RETURN 1; END |
                 CREATE OR REPLACE TRIGGER g BEFORE UPDATE ON t FOR EACH ROW BEGIN {block} END"
            );
            play(&mut session, &programs).await;
            let anonymous = format!("BEGIN NOT ATOMIC {block} END");
            for request in [&anonymous, "CALL p()", "CALL p()", "SELECT f()", "UPDATE t SET id = id + 1"] {
                session.query(CLASH).await.unwrap();
                let answer = session.query(request).await.err().map(|error| error.code());
                assert_eq!(answer, error.map(Some), "{request}: {block}");
                assert_eq!(ask(&mut session, "SELECT @seen").await, seen, "{request}: {block}");
            }
        }
    }

    // This handler calls a procedure whose own handler never returns to its loop. The outer loop still gets only two tries.
    let each = format!("FOR r IN ({QUERY}) DO SET @seen = r.x; END FOR");
    let script = format!(
        "CREATE OR REPLACE PROCEDURE p() BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION RESIGNAL; {each}; END | {CLASH} |
         1267 BEGIN NOT ATOMIC
            DECLARE CONTINUE HANDLER FOR SQLEXCEPTION BEGIN
                DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET @seen = @seen + 1;
                CALL p();
                IF @seen > 9 THEN SET @b = @a; END IF;
            END;
            {each};
         END"
    );
    play(&mut session, &script).await;
    assert_eq!(ask(&mut session, "SELECT @seen").await, "1");

    // Some of these limits run out in the loop's first step, however fast the machine is.
    let block = "BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR SQLEXCEPTION SET @failed = 1;
        FOR r IN (SELECT id FROM t) DO SET @seen = r.id; END FOR; END";
    for step in 0..3000 {
        let limit = f64::from(1 + step % 500) / 1e6;
        for request in [&format!("SET max_statement_time = {limit:.6}"), block] {
            let answer = session.query(request).await;
            assert!(answer.as_ref().err().is_none_or(|error| error.code().is_some()), "{limit}: {answer:?}");
        }
    }
    assert!(!cluster.output(store(1)).contains("got signal"));
}
