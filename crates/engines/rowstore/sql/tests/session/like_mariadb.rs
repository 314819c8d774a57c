//! Corners of the subset in which an answer is MariaDB's, or a refusal.

use synod_sql::Value;

use crate::support::{Answers, Client, Server};

const REFUSED: &str = "error 1235";

async fn fresh_table(server: &Server) -> Client {
    let mut client = server.client().await;
    let table = "CREATE TABLE t (id INT PRIMARY KEY, a INT, b BIGINT, d DECIMAL(12, 2), v VARCHAR(4))";
    let rows = "INSERT INTO t VALUES (1, 10, 100, 1.25, 'a'), (2, 20, 9007199254740993, -2.50, 'b')";
    client.ok(&format!("DROP TABLE IF EXISTS t; {table}; {rows}")).await;
    client
}

#[tokio::test]
async fn small_cases_get_mariadbs_answer_or_are_refused() {
    let server = Server::start().await;
    let mut wrong = Vec::new();
    for (request, wanted) in [
        ("DELETE FROM t WHERE id = 1 /*!100000 AND a = 77 */", "changed 0"),
        ("DELETE FROM t WHERE id = 1 /*M! AND a = 77 */", "changed 0"),
        ("DELETE FROM t WHERE id = 1 /*M!80000 AND a = 77 */", "changed 0"),
        ("DELETE FROM t WHERE id = 1 /*!50700 OR id = 2 */ /*!80000 OR id = 2 */", "changed 1"),
        ("DELETE FROM t WHERE id = 1 /*!110000 OR id = 2 */ /*M!999999 OR id = 2 */", "changed 1"),
        (
            "SET autocommit = 0; DELETE FROM t; SET autocommit = 1, autocommit = 0; ROLLBACK; SELECT COUNT(*) FROM t",
            "0",
        ),
        ("SELECT id FROM t WHERE d / 3 IN (0.416667)", "1"),
        ("SELECT id FROM t WHERE d / 3 * 3 >= 1.25e0", ""),
        ("SELECT id FROM t WHERE id = 1.0000000000000000000000000000000000000001", ""),
        ("SET collation_connection = utf8mb4_general_ci; SELECT 'a' = 'A'", REFUSED),
        ("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci; SELECT id FROM t WHERE 'a' IN ('A', 'b')", REFUSED),
        ("SET NAMES utf8mb4 COLLATE utf8mb4_general_ci; SELECT id FROM t WHERE v = 'a' AND '' = ''", "1"),
        ("SELECT N'a' = N'A'", REFUSED),
        ("SELECT id FROM t WHERE CONCAT(id, N'a') = '1A'", REFUSED),
        (
            "SET collation_connection = utf8mb4_general_ci; SELECT id FROM t WHERE CONCAT(id, 'a') = '1A'",
            REFUSED,
        ),
        ("SELECT id FROM t WHERE CONCAT(id, 'a') = '1a'", "1"),
        ("SELECT id FROM t WHERE v = N'a'", "1"),
        ("SELECT N'😀'", REFUSED),
        ("SELECT _utf8 x'f09f9880'", REFUSED),
        ("SELECT CONCAT(_utf8mb4'😀', '😀')", "😀😀"),
        ("SELECT MAX(DATABASE()) < MAX('😀') FROM t", REFUSED),
        ("SELECT id FROM t WHERE USER() IN ('a', CONCAT(id, '😀'))", REFUSED),
        ("SELECT CONCAT(@@tx_isolation, COALESCE(a, '😀')) FROM t", REFUSED),
        ("SELECT id FROM t WHERE CONCAT(v, DATABASE(), '😀') <> 'é' AND DATABASE() <> '€'", "1, 2"),
        ("SELECT 9007199254740993.0 = '9007199254740992'", REFUSED),
        ("SELECT DATABASE() < COALESCE(MAX(a), MAX(NULL)) FROM t", REFUSED),
        ("SELECT COALESCE(d + NULL, d) FROM t WHERE id = 2", REFUSED),
        ("SELECT -(0 - 5) * 9223372036854775807", "46116860184273879035"),
        ("UPDATE t SET a = '1e-400' WHERE id = 1", REFUSED),
        ("UPDATE t SET v = 'abcd\\n' WHERE id = 1", REFUSED),
        ("UPDATE t SET id = DEFAULT WHERE id = 77", "error 1364"),
        ("SELECT id, a AS id FROM t ORDER BY id", REFUSED),
        ("SELECT id, id FROM t ORDER BY id", "1 1, 2 2"),
        ("SELECT COUNT(*) FROM t ORDER BY id", "error 1140"),
        ("SELECT 2 IN (2) * 5", "error 1064"),
        ("DELETE FROM t z WHERE z.id = 1", "error 1064"),
        ("SET TRANSACTION READ ONLY; COMMIT; DELETE FROM t", "changed 2"),
        ("SET TRANSACTION READ ONLY; ROLLBACK; DELETE FROM t", "changed 2"),
        ("SET sql_select_limit = 1; SHOW TABLES", "accounts"),
        ("SELECT 0b1000001", REFUSED),
        ("SELECT b'1'", REFUSED),
        ("SELECT DATE '2020-01-01'", REFUSED),
        ("SELECT CURRENT_DATE IS NULL", REFUSED),
        ("SELECT SQL_NO_CACHE a FROM t WHERE id = 1", REFUSED),
        ("SET sql_safe_updates = 1", REFUSED),
    ] {
        let found = fresh_table(&server).await.ask(request).await;
        if found != wanted {
            wrong.push(format!("{request}: {found}"));
        }
    }
    assert_eq!(wrong, [""; 0]);
}

#[tokio::test]
async fn a_named_collation_refuses_only_what_it_might_change() {
    let server = Server::start().await;
    let mut client = fresh_table(&server).await;
    client.ok("UPDATE t SET a = NULL WHERE id = 1; SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci").await;
    for (test, wanted) in [
        ("DATABASE() = 'other'", "0"),
        ("@@sql_mode <> ''", "1"),
        ("@@tx_isolation IN ('repeatable-read', 'b')", "1"),
        ("MAX(v) = 'a'", "1"),
        ("MAX(v) = 'A'", "0"),
        ("COALESCE(a, '') = ''", "1"),
        ("COALESCE(b, '') = ''", "0"),
        ("COALESCE(b, 'none') IN ('none', '100')", "1"),
        ("CONCAT(d, '') BETWEEN '-1' AND '2'", "1"),
        ("'paid' = 'open'", "0"),
        ("COALESCE(a, '') = ' '", REFUSED),
        ("COALESCE(a, '') = '\\0'", REFUSED),
        ("COALESCE(a, 'e') IN ('é', NULL)", REFUSED),
        ("CONCAT(id, '_') < '10'", REFUSED),
        ("'a' BETWEEN 'A' AND 'B'", REFUSED),
        ("'cy' = 'chi'", REFUSED),
    ] {
        assert_eq!(client.ask(&format!("SELECT {test} FROM t WHERE id = 1")).await, wanted, "{test}");
    }
}

#[tokio::test]
async fn no_new_table_keeps_apart_keys_that_its_collation_takes_for_one() {
    let server = Server::start().await;
    let mut client = server.client().await;
    for (definition, is_refused) in [
        ("(k VARCHAR(4) KEY) COLLATE=utf8mb4_bin", true),
        ("(k VARCHAR(4) KEY) CHARSET=utf8mb4", true),
        ("(i INT, k CHAR(4), PRIMARY KEY (i, K)) DEFAULT CHARACTER SET utf8", true),
        ("(k CHAR(4) CHARSET utf8mb4 KEY) COLLATE=utf8mb4_nopad_bin", true),
        ("(k VARCHAR(4) KEY)", false),
        ("(k VARCHAR(4) KEY) COLLATE=utf8mb4_nopad_bin CHARSET=utf8mb4", false),
        ("(k VARCHAR(4) COLLATE utf8mb4_nopad_bin KEY) CHARSET=utf8mb4", false),
        ("(k CHAR(4) KEY) CHARSET=utf8mb4 COLLATE=utf8mb4_bin", false),
        ("(k VARBINARY(4) KEY, v VARCHAR(4)) CHARSET=utf8mb4", false),
    ] {
        let answer = client.ask(&format!("DROP TABLE IF EXISTS c; CREATE TABLE c {definition}")).await;
        assert_eq!(answer, if is_refused { REFUSED } else { "changed 0" }, "{definition}");
    }
    client.ok("CREATE TABLE IF NOT EXISTS c (k VARCHAR(4) KEY) CHARSET=utf8mb4").await;
}

/// MariaDB pads with blanks, so there `'a\t'` comes before `'a'`.
#[tokio::test]
async fn a_padded_key_is_never_ordered_against_a_character_below_the_blank() {
    let server = Server::start().await;
    let mut client = server.client().await;
    client
        .ok("CREATE TABLE c (k CHAR(4) KEY, v CHAR(4)) COLLATE=utf8mb4_bin; CREATE TABLE b (k CHAR(4) KEY)")
        .await;
    for (request, wanted) in [
        ("INSERT INTO c VALUES ('a', 'a\t'), ('a b', '')", "changed 2"),
        ("INSERT INTO c VALUES ('b', ''), ('a\t', '')", REFUSED),
        ("UPDATE c SET k = v WHERE k = 'a'", REFUSED),
        ("DELETE FROM c WHERE k < 'a\t'", REFUSED),
        ("SELECT k FROM c WHERE k BETWEEN 'a\t' AND 'b'", REFUSED),
        ("SELECT k FROM c WHERE v < k", REFUSED),
        ("SELECT k FROM c WHERE k = 'a\t' OR k IN ('a\n', 'b')", ""),
        ("SELECT k FROM c WHERE k >= 'a ' AND k <> v ORDER BY k", "a, a b"),
        ("INSERT INTO b VALUES ('a'), ('a\t'); SELECT k FROM b WHERE k < 'a\t'", "a"),
    ] {
        assert_eq!(client.ask(request).await, wanted, "{request}");
    }
}

#[tokio::test]
async fn a_null_parameter_makes_no_number_approximate() {
    let server = Server::start().await;
    for sum in ["b + ?", "b + -?"] {
        let mut client = fresh_table(&server).await;
        let update = format!("UPDATE t SET b = COALESCE({sum}, b) WHERE id = 2");
        let update = client.session.prepare(update.as_bytes()).await.unwrap();
        let mut answers = Answers::default();
        client.session.execute(&update, &[Value::Null], &mut answers).await;
        assert_eq!(answers.message, "");
        assert_eq!(client.ok("SELECT b FROM t WHERE id = 2").await, "9007199254740993");
    }
}

#[tokio::test]
async fn an_unsigned_parameter_takes_no_number_below_zero() {
    let server = Server::start().await;
    let mut client = fresh_table(&server).await;
    let debit = client.session.prepare(b"UPDATE t SET a = a - ? WHERE id = ?").await.unwrap();
    for (amount, unsigned, answer) in [(20, 0, REFUSED), (10, 0, "changed 1"), (20, 1, "changed 1")] {
        let (values, mut answers) = ([Value::Int(amount), Value::Int(1)], Answers::default());
        client.session.execute_with_unsigned(&debit, &values, &[unsigned], &mut answers).await;
        assert_eq!(answers.last, answer);
    }
}
