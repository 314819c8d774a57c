//! Expressions that are deep enough to overflow the server's stack.

use crate::mariadb::{ask, error_of, mariadb};

/// Each of these goes before and after a column, many times.
const NESTINGS: [(&str, &str); 9] = [
    ("", "+1"),
    ("~", ""),
    ("BINARY ", ""),
    ("", " IS NULL"),
    ("", " AND 1 XOR 1"),
    ("", "+1 /*!999999 , */"),
    ("", "+CASE WHEN 1 THEN 1 END"),
    ("ABS(", ")"),
    ("1 OR 1 AND (", ")"),
];

#[tokio::test]
async fn an_expression_that_is_too_deep_is_refused_and_crashes_nobody() {
    let cluster = mariadb(1).start().await;
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY)").await;
    let mut session = cluster.connect(1).await;
    let before = ask(&mut session, "SELECT synod_position()").await;
    for (open, close) in NESTINGS {
        for statement in [
            "ALTER IGNORE TABLE t ADD CHECK (# > 0)",
            "ALTER TABLE t ADD v INT AS (#)",
            "ALTER TABLE t ALTER id SET DEFAULT (#)",
            "ALTER TABLE t PARTITION BY HASH (#)",
            "CREATE TABLE u (id INT PRIMARY KEY, v INT DEFAULT (#))",
            "CREATE TEMPORARY TABLE u (id INT, CHECK (#))",
            "CREATE TEMPORARY TABLE u (id INT, v INT CHECK (#))",
            "CREATE PROCEDURE p() CREATE TABLE u (id INT PRIMARY KEY, v INT DEFAULT (#))",
            "CREATE VIEW w AS SELECT # AS v FROM t",
        ] {
            for levels in [1900, 6000] {
                let deep = format!("{}id{}", open.repeat(levels), close.repeat(levels));
                let sql = statement.replace('#', &deep);
                for request in [format!("EXECUTE IMMEDIATE '{sql}'"), sql] {
                    // The parser has a limit of its own, and partitions allow only some operators.
                    let error = error_of(&mut session, &request).await;
                    assert!(
                        matches!(error, Some(1436 | 1064 | 1564)),
                        "{error:?}: {statement} {open}{close} {levels}"
                    );
                }
            }
        }
    }
    assert_eq!(ask(&mut session, "SELECT synod_position()").await, before, "one was logged");
    for (open, close) in
        [("(1, ", ")"), ("SUM(", ")"), ("", " + INTERVAL 1 OR 1 DAY"), ("CASE WHEN end THEN ", " END")]
    {
        let deep = format!("{}id{}", open.repeat(6000), close.repeat(6000));
        for statement in [
            "CREATE VIEW w AS SELECT # AS v FROM (SELECT 1 id, 1 end) a",
            "ALTER TABLE t ADD end INT, ADD CHECK (#)",
        ] {
            let error = error_of(&mut session, &statement.replace('#', &deep)).await;
            assert!(matches!(error, Some(1436 | 1064)), "{error:?}: {statement} {open}{close}");
        }
    }

    let many = |part: &str| String::from_iter((0..1500).map(|number| part.replace('#', &number.to_string())));
    for sql in [
        format!("ALTER TABLE t ADD CHECK (id{} > 0)", "+1".repeat(300)),
        format!("ALTER TABLE t ADD CHECK (id IN (0{}))", many(",-#")),
        format!("CREATE VIEW a AS SELECT id FROM t WHERE 0{}", many(" OR id BETWEEN # AND # + 1")),
        format!("CREATE VIEW b AS SELECT CASE{} END AS v FROM t", many(" WHEN id = # THEN -#")),
        format!("CREATE VIEW c AS SELECT 1{}", many(" UNION ALL SELECT -#")),
        format!("CREATE VIEW d AS SELECT id FROM t WHERE 0{}", many(" OR id > NOW() - INTERVAL # DAY")),
        format!(
            "CREATE VIEW e AS SELECT CASE id{} END AS v FROM t",
            many(" WHEN # THEN CASE WHEN id THEN 1 END")
        ),
        format!("CREATE VIEW f AS SELECT 1{}", many(" UNION ALL SELECT CASE WHEN # THEN 1 END")),
        format!("CREATE PROCEDURE p() BEGIN {} END", many("SET @v = @v + #;")),
    ] {
        session.query(&sql).await.unwrap_or_else(|error| panic!("{sql:.80}: {error}"));
    }
}
