//! A query gives the same rows with an index as without, also where a stock server does not.

use crate::mariadb::commit::write_sets::play;
use crate::mariadb::{ask, mariadb};

/// The index pads a `CHAR` with blanks, and a comparison does not.
#[tokio::test]
async fn a_range_over_a_char_key_without_padding_finds_every_row() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    for (collation, parts) in [
        ("utf8mb4_nopad_bin", ""),
        ("latin1_swedish_nopad_ci", ""),
        (
            "latin1_nopad_bin",
            "PARTITION BY RANGE COLUMNS (k) (PARTITION p VALUES LESS THAN ('a'), PARTITION q VALUES LESS THAN (MAXVALUE))",
        ),
    ] {
        let create = format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (k CHAR(4) COLLATE {collation} PRIMARY KEY) {parts}"
        );
        cluster.write(&format!(r"{create}; INSERT t VALUES (''), ('a'), ('a\t'), ('ab'), ('b')")).await;
        for (condition, count) in
            [(r"< 'a\t'", "2"), ("> 'a'", "3"), ("BETWEEN 'a' AND 'ab'", "3"), ("LIKE 'a%'", "3")]
        {
            let query = format!("SELECT COUNT(*) FROM t FORCE INDEX (PRIMARY) WHERE k {condition}");
            assert_eq!(ask(&mut session, &query).await, count, "{query} after {create}");
        }
    }
    // Other searches still use their indexes.
    cluster.write("CREATE TABLE u (k CHAR(4) COLLATE utf8mb4_nopad_bin KEY, b BINARY(4), c CHAR(4), KEY (b), KEY (c));
        INSERT u SELECT seq, seq, seq FROM seq_1_to_999").await;
    for condition in ["k IN ('1', '2')", "b > '998'", "c > '998'"] {
        let plan =
            ask(&mut session, &format!("EXPLAIN FORMAT = JSON SELECT * FROM u WHERE {condition}")).await;
        assert!(plan.contains(r#""access_type": "range""#), "{plan}");
    }
}

#[tokio::test]
async fn the_least_value_of_a_group_is_found_in_several_intervals() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    let dates = ["INT", "DOUBLE", "DECIMAL(9)", "CHAR(8)", "VARCHAR(8)", "DATE", "TIMESTAMP(3)"]
        .map(|it| (it, "2001010"));
    for (kind, start) in
        dates.into_iter().chain([("INET6", "::"), ("UUID", "00000000-0000-0000-0000-00000000000")])
    {
        let schema = format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, g INT, v {kind} NULL, KEY k (g, v));
            INSERT t SELECT seq, seq % 2, CONCAT('{start}', NULLIF(seq % 5, 0)) FROM seq_1_to_1000; ANALYZE TABLE t"
        );
        cluster.write(&schema).await;
        for condition in [format!("v IS NULL OR v <= '{start}2'"), format!("g = 0 AND v <> '{start}2'")] {
            let query = |hint| {
                let groups =
                    format!("SELECT g, MIN(v) AS least FROM t {hint} INDEX (k) WHERE {condition} GROUP BY g");
                format!("SELECT GROUP_CONCAT(g, ':', IFNULL(least, '') ORDER BY g) FROM ({groups}) AS found")
            };
            let right = ask(&mut session, &query("IGNORE")).await;
            assert_eq!(ask(&mut session, &query("FORCE")).await, right, "{condition} for {kind}");
        }
    }
}

/// A stock server takes an end of the index, which pads such a column.
#[tokio::test]
async fn the_least_char_without_padding_is_the_same_with_an_index() {
    let cluster = mariadb(1).start().await;
    let schema = r"CREATE TABLE t (id INT PRIMARY KEY, g INT, k CHAR(4) COLLATE utf8mb4_nopad_bin, c CHAR(4), KEY (k), KEY (g, k), KEY (c));
        INSERT t SELECT seq, 1, IF(seq % 2, 'a', 'a\t'), seq FROM seq_1_to_1000; ANALYZE TABLE t; CREATE VIEW v AS SELECT k FROM t";
    cluster.write(schema).await;
    let mut session = cluster.connect_primary().await;
    for rows in ["t", "v", "t WHERE k >= 'a'", "t WHERE g = 1", "t GROUP BY g"] {
        let query = format!("SELECT CONCAT(MIN(k), ',', MAX(k)) FROM {rows}");
        assert_eq!(ask(&mut session, &query).await, "a,a\t", "{query}");
    }
    let plan = ask(&mut session, "EXPLAIN FORMAT = JSON SELECT MIN(c) FROM t").await;
    assert!(plan.contains("optimized away"), "{plan}");
}

/// No column is asked about these two conditions.
#[tokio::test]
async fn the_least_value_of_a_group_is_found_if_it_may_or_may_not_be_null() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, g INT, v INT, KEY (g, v));
        INSERT t SELECT seq, seq % 2, NULLIF(seq % 5, 0) FROM seq_1_to_1000; ANALYZE TABLE t";
    cluster.write(schema).await;
    let mut session = cluster.connect_primary().await;
    for more in ["", "AND g >= 0"] {
        let groups =
            format!("SELECT MIN(v) AS least FROM t WHERE (v IS NULL OR v IS NOT NULL) {more} GROUP BY g");
        let count = format!("SELECT COUNT(least) FROM ({groups}) AS found");
        assert_eq!(ask(&mut session, &count).await, "2", "{groups}");
    }
    let plan = "EXPLAIN FORMAT = JSON SELECT MIN(v) FROM t WHERE v IS NOT NULL GROUP BY g";
    assert!(ask(&mut session, plan).await.contains("using_index_for_group_by"), "other loose scans go on");
}

/// A stock server compares the bounds in the session's collation, and then searches for the first alone.
#[tokio::test]
async fn a_between_whose_bounds_differ_only_for_its_column_finds_every_row() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    for kind in ["CHAR(4)", "VARCHAR(4)", "TEXT"] {
        let schema = format!(
            r"DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, k {kind} COLLATE utf8mb4_nopad_bin, KEY k (k(4)));
            INSERT t VALUES (1, 'a'), (2, 'a\t'), (3, 'b'), (4, 'A')"
        );
        cluster.write(&schema).await;
        for (bounds, count) in [("'A' AND 'a'", "2"), ("'a' AND 'a '", "2"), ("'a' AND 'a'", "1")] {
            let query = format!("SELECT COUNT(*) FROM t FORCE INDEX (k) WHERE k BETWEEN {bounds}");
            assert_eq!(ask(&mut session, &query).await, count, "{query} for {kind}");
        }
    }
    for kind in ["ENUM", "SET"] {
        let create = format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (k {kind}('A', 'B', 'a') COLLATE utf8mb4_bin PRIMARY KEY)"
        );
        cluster.write(&format!("{create}; INSERT t VALUES ('A'), ('B'), ('a')")).await;
        assert_eq!(
            ask(&mut session, "SELECT COUNT(*) FROM t WHERE k BETWEEN 'A' AND 'a'").await,
            "3",
            "{kind}"
        );
    }
}

/// A stock server takes the wrong end of the last part's interval.
#[tokio::test]
async fn a_range_over_parts_in_both_directions_finds_every_row() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    for key in ["a, b DESC, c", "a DESC, b, c DESC", "a, b, c DESC"] {
        let create = format!(
            "DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT, KEY k ({key}))"
        );
        cluster.write(&format!("{create}; INSERT t SELECT seq, 0, seq % 6, seq % 5 FROM seq_1_to_60")).await;
        for condition in ["a <= 0 AND c >= 0", "a >= 0 AND c >= 0", "a <= 0 AND c <= 4", "a = 0 AND c <= 4"] {
            let query = format!("SELECT COUNT(*) FROM t FORCE INDEX (k) WHERE b IN (4, 5) AND {condition}");
            assert_eq!(ask(&mut session, &query).await, "20", "{query} with ({key})");
        }
    }
}

/// A union of indexes drops repeated rows only if each search gives them in the order of the primary key.
#[tokio::test]
async fn a_union_with_an_index_in_both_directions_gives_no_row_twice() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, c INT, KEY k (a, b DESC), KEY l (c));
        INSERT t SELECT seq, seq % 7, seq % 11, seq % 13 FROM seq_1_to_2002; ANALYZE TABLE t";
    cluster.write(schema).await;
    let mut session = cluster.connect_primary().await;
    let query = "SELECT COUNT(*) FROM t FORCE INDEX (k, l) WHERE a BETWEEN 1 AND 1 AND b = 3 OR c = 5";
    let plan = ask(&mut session, &format!("EXPLAIN FORMAT = JSON {query}")).await;
    assert!(plan.contains(r#""union""#), "{plan}");
    assert_eq!(ask(&mut session, query).await, "178");
}

/// A stock server cuts the bound to a date.
#[tokio::test]
async fn the_last_date_before_a_time_is_the_same_with_an_index() {
    let cluster = mariadb(1).start().await;
    cluster
        .write("CREATE TABLE t (d DATE PRIMARY KEY); INSERT t VALUES ('2020-01-01'), ('2020-01-02')")
        .await;
    let mut session = cluster.connect_primary().await;
    let last = |hint| format!("SELECT DAY(MAX(d)) FROM t {hint} WHERE d < '2020-01-02 10:00:00'");
    assert_eq!(ask(&mut session, &last("IGNORE INDEX (PRIMARY)")).await, "2");
    assert_eq!(ask(&mut session, &last("")).await, "2", "the index gives another value");
}

/// Each type has its rows, and values that it cannot hold or that are compared with it in another order.
const MISFITS: [(&str, &str, &[&str]); 13] = [
    ("INT", "2, 3, 4", &["3.4", "3.6", "'3.6'", "36e-1", "7 / 2", "(SELECT 3.4 FROM one)"]),
    ("TINYINT UNSIGNED", "0, 3, 255", &["-1", "256", "-0.4"]),
    ("BIGINT", "2, 3, 9223372036854775807", &["2.5", "9223372036854775808"]),
    ("DECIMAL(6, 2)", "1.25, 1.26, 2", &["1.251", "1.255", "'1.255'"]),
    ("DOUBLE(6, 2)", "1.25, 1.5, 2", &["1.251", "1.499"]),
    ("DATE", "20200101, 20200102", &["'2020-01-02 10:00:00'", "TIMESTAMP '2020-01-01 10:00:00'"]),
    ("DATETIME", "20200101, 20200102", &["'2020-01-02 00:00:00.4'"]),
    ("TIMESTAMP", "20200101, 20200102", &["'2020-01-02 00:00:00.4'"]),
    ("YEAR", "2020, 2021", &["2020.4", "9999"]),
    ("TIME", "100000, 100001", &["'10:00:00.4'"]),
    ("CHAR(4) COLLATE utf8mb4_nopad_bin", "'a', 'b'", &["'a '"]),
    ("VARCHAR(4)", "'10', '9', '09', 'B'", &["9", "'a' COLLATE utf8mb4_bin"]),
    ("ENUM('c', 'a', 'b')", "'a', 'b', 'c'", &["'b'", "'bb'"]),
];

/// A stock server rounds the value into the index's key, and does not compare again.
#[tokio::test]
async fn an_index_matches_no_value_that_its_column_cannot_hold() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    play(&mut session, "SET NAMES utf8mb4 | CREATE TABLE one (id INT PRIMARY KEY) | INSERT one VALUES (1)")
        .await;
    let mut wrong = Vec::new();
    for (number, (kind, rows, values)) in MISFITS.into_iter().enumerate() {
        let table = format!("t{number}");
        let schema = format!(
            "CREATE TABLE {table} (id INT AUTO_INCREMENT KEY, v {kind} NULL, KEY k (v)) | INSERT {table} (v) VALUES ({})",
            rows.replace(", ", "), (")
        );
        play(&mut session, &schema).await;
        for value in values {
            let mut conditions =
                Vec::from(["=", "<=>", "<", "<=", ">", ">="].map(|it| format!("v {it} {value}")));
            conditions.extend([
                format!("{value} > v"),
                format!("v BETWEEN {value} AND {value}"),
                "TRUE".into(),
            ]);
            let mut statements = Vec::new();
            for condition in conditions {
                let rows = format!("{table} $ WHERE {condition}");
                statements.extend([
                    format!("SELECT GROUP_CONCAT(id ORDER BY id) FROM {rows}"),
                    format!("SELECT MIN(v) FROM {rows}"),
                    format!("SELECT MAX(v) FROM {rows}"),
                    format!("BEGIN; DELETE IGNORE {table} FROM {rows}; SELECT COUNT(*) FROM {table}"),
                ]);
            }
            statements.extend([
                // This value is a constant only once the first table has been read.
                format!("SELECT COUNT(*) FROM one JOIN {table} $ ON v = IF(one.id = 1, {value}, NULL) WHERE one.id = 1"),
                format!("SELECT COUNT(v) FROM one LEFT JOIN {table} $ ON v = {value}"),
                format!("SELECT {value} IN (SELECT v FROM {table} $)"),
                format!("SELECT IF(id = 1, {value}, NULL) NOT IN (SELECT v FROM {table} $ WHERE id > 0) FROM one"),
                format!("SET @v = {value}; SELECT (@v, 1) IN (SELECT v, 1 FROM {table} $)"),
                format!("SELECT COUNT(*) FROM one WHERE {value} IN (SELECT v FROM {table} $)"),
                format!("SELECT COUNT(*) FROM one WHERE id = 0 OR {value} IN (SELECT v FROM {table} $)"),
                format!("SET @v = {value}; EXECUTE IMMEDIATE 'SELECT MAX(v) FROM {table} $ WHERE v <= ?' USING @v"),
                format!("SET @v = {value}; EXECUTE IMMEDIATE 'SELECT COUNT(*) FROM {table} $ WHERE v = ?' USING @v"),
            ]);
            for statement in statements {
                let right = ask(&mut session, &statement.replace('$', "IGNORE INDEX (k)")).await;
                play(&mut session, "ROLLBACK").await;
                let found = ask(&mut session, &statement.replace('$', "")).await;
                play(&mut session, "ROLLBACK").await;
                wrong.extend(
                    (found != right).then(|| format!("{kind}: {statement} gives {found}, not {right}")),
                );
            }
        }
    }
    assert!(wrong.is_empty(), "{} statements depend on the index:\n{}", wrong.len(), wrong.join("\n"));
}

/// A stock server reads one row of each group, which has the rounded value and so fails the condition.
#[tokio::test]
async fn no_group_is_lost_to_a_value_that_its_column_cannot_hold() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, g INT, v DECIMAL(6, 2), KEY k (g, v));
        INSERT t SELECT seq, seq % 3, ELT(seq % 4, 1, 1.25, 2) FROM seq_1_to_1000; ANALYZE TABLE t";
    cluster.write(schema).await;
    let mut session = cluster.connect_primary().await;
    for condition in ["v = 1.251 OR v IS NULL", "v = 1.251 OR v = 2.00"] {
        let groups = format!("SELECT MIN(v) FROM t FORCE INDEX (k) WHERE {condition} GROUP BY g");
        assert_eq!(session.query(&groups).await.unwrap().text().len(), 3, "{groups}");
    }
}

/// A stock server does not search for `NULL` if it cannot store the value in the key.
#[tokio::test]
async fn a_value_beyond_a_columns_range_may_still_be_among_its_nulls() {
    let cluster = mariadb(1).start().await;
    let schema = "CREATE TABLE t (id INT PRIMARY KEY, v DECIMAL(6, 2), KEY k (v));
        INSERT t SELECT seq, NULLIF(9999.99, IF(seq = 1, 9999.99, 0)) FROM seq_1_to_100;
        CREATE TABLE u (x INT PRIMARY KEY); INSERT u VALUES (5), (100000)";
    cluster.write(schema).await;
    let mut session = cluster.connect_primary().await;
    for (rows, answers) in [("", "null,null"), ("WHERE id + 0 > 1", "0,0")] {
        let query = format!(
            "SELECT GROUP_CONCAT(IFNULL(x IN (SELECT v FROM t FORCE INDEX (k) {rows}), 'null')) FROM u"
        );
        assert_eq!(ask(&mut session, &query).await, answers, "{query}");
    }
}

#[tokio::test]
async fn a_value_that_its_column_can_hold_keeps_each_shortcut() {
    let cluster = mariadb(1).start().await;
    let schema =
        "CREATE TABLE t (id INT PRIMARY KEY, d DATE, c VARCHAR(9), n DECIMAL(6, 2), KEY (d), KEY (c, n));
        INSERT t SELECT seq, 20200101 + seq % 9, seq % 100, seq FROM seq_1_to_1000; ANALYZE TABLE t";
    cluster.write(schema).await;
    let mut session = cluster.connect_primary().await;
    for (query, shortcut) in [
        ("MAX(id) FROM t", "optimized away"),
        ("MAX(id) FROM t WHERE id < '500'", "optimized away"),
        ("MIN(d) FROM t WHERE d BETWEEN '2020-01-03' AND '2020-01-05 00:00:00'", "optimized away"),
        ("MAX(n) FROM t WHERE c = '7' AND n <= 500.5", "optimized away"),
        ("* FROM t WHERE id = 7", r#""access_type": "const""#),
        ("* FROM t WHERE c = '7' AND n = 7", r#""access_type": "ref""#),
    ] {
        let plan = ask(&mut session, &format!("EXPLAIN FORMAT = JSON SELECT {query}")).await;
        assert!(plan.contains(shortcut), "{query}: {plan}");
    }
}

/// A stock server takes "after this moment" for "from the next second on" when it chooses the partitions.
#[tokio::test]
async fn a_past_version_is_found_in_the_second_in_which_its_partition_ends() {
    let cluster = mariadb(1).start().await;
    let mut session = cluster.connect_primary().await;
    let now = ask(&mut session, "SELECT NOW()").await;
    let schema = format!(
        "CREATE TABLE t (id INT PRIMARY KEY, n INT) WITH SYSTEM VERSIONING
        PARTITION BY SYSTEM_TIME INTERVAL 1 SECOND STARTS '{now}' PARTITIONS 30; INSERT t VALUES (1, 0)"
    );
    cluster.write(&schema).await;
    let mut counts = Vec::new();
    // A version escapes that if a second ends just before it does.
    for n in 0..5 {
        let before = ask(&mut session, "SELECT NOW(6)").await;
        let after = ask(&mut session, "UPDATE t SET n = n + 1; SELECT NOW(6)").await;
        let periods = [
            format!("AS OF '{before}' WHERE id = 1"),
            format!("BETWEEN '{before}' AND '{after}' WHERE id = 1"),
            format!("ALL WHERE row_end < '{after}'"),
        ];
        counts.extend(periods.map(|it| format!("SELECT COUNT(*) FROM t FOR SYSTEM_TIME {it} AND n = {n}")));
    }
    // It is missed only once a later partition is in use.
    play(&mut session, "DO SLEEP(1) | UPDATE t SET n = n + 1").await;
    let mut wrong = Vec::new();
    for count in counts {
        wrong.extend((ask(&mut session, &count).await != "1").then_some(count));
    }
    assert_eq!(wrong, [""; 0]);
}
