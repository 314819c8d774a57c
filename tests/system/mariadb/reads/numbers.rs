//! Numbers at the edges of their types give the same answer under every plan, also where a stock server's do not.

use synod_mysql_protocol::client::Connection;

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::{ask, mariadb};
use crate::support::Cluster;

/// It is above 2^53, so as a `DOUBLE` it equals both of its neighbours.
const LARGE: &str = "9007199254740996";

/// Each of the three wide columns has 500 numbers in a row, and `x` has one of those.
async fn with_large_numbers() -> (Cluster, Connection) {
    let cluster = mariadb(1).start().await;
    let schema = format!(
        "CREATE TABLE t (id INT KEY, i BIGINT, n DECIMAL(25, 2), b BIT(64), UNIQUE i (i), KEY n (n), KEY b (b));
        INSERT t SELECT seq, v, v, v FROM (SELECT seq, {LARGE} - 9 + seq AS v FROM seq_1_to_500) AS numbers;
        CREATE TABLE x (id INT KEY, d DOUBLE, s VARCHAR(30)); INSERT x VALUES (1, {LARGE}, {LARGE}), (2, 1, 1); ANALYZE TABLE t, x"
    );
    cluster.write(&schema).await;
    let session = cluster.connect_primary().await;
    (cluster, session)
}

/// A stock server searches the index for one of the numbers that equal the `DOUBLE`.
#[tokio::test]
async fn an_index_finds_every_number_that_equals_a_double() {
    let (_cluster, mut session) = with_large_numbers().await;
    let mut wrong = Vec::new();
    for column in ["i", "n", "b"] {
        for statement in [
            "SELECT COUNT(*) FROM t $ WHERE v = #e0",
            "SELECT COUNT(*) FROM t $ WHERE v IN (1e0, #e0)",
            "SELECT COUNT(*) FROM t $ WHERE v BETWEEN #e0 AND #e0",
            "SELECT MAX(v) + 0 FROM t $ WHERE v <= #e0",
            "SELECT COUNT(*) FROM t $ WHERE v = (SELECT MAX(d) FROM x)",
            "SELECT COUNT(*) FROM x JOIN t $ ON v = d",
            "SELECT COUNT(*) FROM x JOIN t $ ON v = d WHERE x.id = 1",
            "SELECT COUNT(*) FROM x JOIN t $ ON v <= d",
            "SELECT COUNT(*) FROM x LEFT JOIN t $ ON v <=> d",
            "SELECT SUM(d IN (SELECT v FROM t $ WHERE t.id = 8)) FROM x",
            "SELECT COUNT(*) FROM x WHERE NOT EXISTS (SELECT 1 FROM t $ WHERE v = d AND t.id + 0 = 8)",
            "BEGIN; DELETE t FROM x JOIN t $ ON v = d; SELECT COUNT(*) FROM t",
        ] {
            let statement =
                statement.replace("v ", &format!("{column} ")).replace("(v)", &format!("({column})"));
            let mut answers = Vec::new();
            for hint in ["IGNORE", "FORCE"] {
                let sql = statement.replace('#', LARGE).replace('$', &format!("{hint} INDEX ({column})"));
                answers.push(ask(&mut session, &sql).await);
                play(&mut session, "ROLLBACK").await;
            }
            wrong.extend((answers[0] != answers[1]).then(|| format!("{statement} gives {answers:?}")));
        }
    }
    assert!(wrong.is_empty(), "{} statements depend on the index:\n{}", wrong.len(), wrong.join("\n"));
}

/// A stock server stores -1 as all bits and 5 as the year 2005, and searches from there.
#[tokio::test]
async fn a_range_that_another_column_bounds_finds_every_row() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT KEY, b BIT(64), y YEAR, KEY b (b), KEY y (y));
        INSERT t SELECT seq, IF(seq = 1, 18446744073709551615, seq), 1950 + seq % 99 FROM seq_1_to_500;
        CREATE TABLE x (i INT KEY, d DOUBLE); INSERT x VALUES (-1, 2), (5, 5); ANALYZE TABLE t, x";
    cluster.write(schema).await;
    let mut session = cluster.connect_primary().await;
    let mut wrong = Vec::new();
    for (index, condition) in [("b", "b > i"), ("b", "b < d"), ("y", "y < i"), ("y", "y > i * 19")] {
        let count =
            |hint| format!("SELECT COUNT(*) FROM x STRAIGHT_JOIN t {hint} INDEX ({index}) ON {condition}");
        let without = ask(&mut session, &count("IGNORE")).await;
        wrong.extend((ask(&mut session, &count("FORCE")).await != without).then_some(condition));
    }
    assert_eq!(wrong, [""; 0]);
}

/// Some drivers send every number as a `DOUBLE`.
#[tokio::test]
async fn a_double_that_equals_one_number_is_still_found_by_the_index() {
    let (_cluster, mut session) = with_large_numbers().await;
    for (rows, plan) in [
        (format!("t WHERE i = {LARGE}e0"), r#""access_type": "const""#),
        ("t WHERE n = 1.25e0".into(), r#""access_type": "ref""#),
        ("t WHERE n < 1e12".into(), r#""access_type": "range""#),
        ("x JOIN t ON t.id = d".into(), r#""access_type": "eq_ref""#),
        ("x JOIN t ON i = s".into(), r#""access_type": "eq_ref""#),
        ("x JOIN t ON i = d".into(), "range-checked-for-each-record"),
    ] {
        let found = ask(&mut session, &format!("EXPLAIN FORMAT = JSON SELECT * FROM {rows}")).await;
        assert!(found.contains(plan), "{rows}: {found}");
    }
}

/// A known issue, which a stock server has too. It compares the two as `DOUBLE`s, but searches an index for the exact number.
#[tokio::test]
#[should_panic(expected = "the index gives other rows")]
async fn a_long_decimal_equals_the_same_texts_with_an_index() {
    assert_same_in_list("n", &format!("'1', '{LARGE}'")).await;
}

/// The same known issue.
#[tokio::test]
#[should_panic(expected = "the index gives other rows")]
async fn a_large_integer_is_in_the_same_mixed_lists_with_an_index() {
    assert_same_in_list("i", &format!("0.1e0, {LARGE}e0")).await;
}

async fn assert_same_in_list(column: &str, list: &str) {
    let (_cluster, mut session) = with_large_numbers().await;
    let count = |hint| format!("SELECT COUNT(*) FROM t {hint} INDEX ({column}) WHERE {column} IN ({list})");
    let without = ask(&mut session, &count("IGNORE")).await;
    assert_eq!(ask(&mut session, &count("FORCE")).await, without, "the index gives other rows");
}

/// A stock server sends digits, unless the value has passed through a table of its own.
#[tokio::test]
async fn the_greatest_of_some_bits_comes_as_the_column_does() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT KEY, g INT, b BIT(15), w BIT(64), KEY k (g, b));
        INSERT t SELECT seq, 1, 0x4140 + NULLIF(seq % 3, 0), 0x4142434445464748 FROM seq_1_to_500; ANALYZE TABLE t";
    cluster.write(schema).await;
    let mut session = cluster.connect_primary().await;
    for (query, answer) in [
        ("b FROM t WHERE id = 2", "AB"),
        ("MAX(b) FROM t", "AB"),
        ("MIN(b) FROM t WHERE g = 1", "AA"),
        ("MAX(b) FROM t GROUP BY g", "AB"),
        ("MAX(b) FROM t IGNORE INDEX (k) GROUP BY g", "AB"),
        ("CONCAT(MIN(b), MAX(b)) FROM t GROUP BY g WITH ROLLUP LIMIT 1, 1", "AAAB"),
        ("(SELECT b FROM t WHERE id = 2)", "AB"),
        ("MAX(w) FROM t", "ABCDEFGH"),
        ("MAX(b) + 0 FROM t", "16706"),
        ("CONCAT(MAX(b)) IS NULL FROM t WHERE id + 0 = 3", "1"),
        ("MAX(id) FROM t", "500"),
    ] {
        assert_eq!(ask(&mut session, &format!("SELECT {query}")).await, answer, "{query}");
    }
}

/// A stock server copies the subquery's rows into a table, and says false if it cannot store the value in that table's key.
#[tokio::test]
async fn a_value_beyond_a_copied_columns_range_may_still_be_among_its_nulls() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    play(&mut session, "CREATE TABLE u (id INT KEY) | INSERT u VALUES (1), (2), (3)").await;
    for (kind, beyond, nearest) in [
        ("BIT(9)", "-id", "0"),
        ("INT UNSIGNED", "-id", "0"),
        ("TINYINT", "id * 5000", "127"),
        ("DECIMAL(4, 1)", "id * 5000.0", "999.9"),
    ] {
        let schema = format!(
            "DROP TABLE IF EXISTS t | CREATE TABLE t (id INT KEY, g INT, v {kind})
            | INSERT t SELECT seq, seq % 2, IF(seq % 2, NULL, {nearest}) FROM seq_1_to_500 | ANALYZE TABLE t"
        );
        play(&mut session, &schema).await;
        // The copy is in memory, or else Aria's.
        for size in ["DEFAULT", "0"] {
            play(&mut session, &format!("SET tmp_memory_table_size = {size}")).await;
            for (test, answers) in [
                ("$ IN (SELECT v FROM t)", "null,null,null"),
                ("$ IN (SELECT v FROM t WHERE g = 0)", "0,0,0"),
                ("($, id - 1) IN (SELECT v, g FROM t)", "0,null,0"),
                (&format!("IF(id = 2, {nearest}, $) IN (SELECT v FROM t)"), "null,1,null"),
            ] {
                let test = test.replace('$', beyond);
                let query = format!("SELECT GROUP_CONCAT(IFNULL({test}, 'null') ORDER BY id) FROM u");
                let plan = ask(&mut session, &format!("EXPLAIN FORMAT = JSON {query}")).await;
                assert!(plan.contains("materializ"), "{plan}");
                assert_eq!(ask(&mut session, &query).await, answers, "{query} for {kind}");
            }
        }
    }
}
