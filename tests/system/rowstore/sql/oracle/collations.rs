//! Text compares as in MariaDB under the collation that its column, table or database names.

use synod_mysql_protocol::client::{Connection, Options};

use super::start_mariadb;
use crate::support::*;

const TEXTS: [&str; 16] =
    ["", " ", "a", "A", "a ", "a\t", "a \t", "a b", "a  b", "a!", "B", "_", "é", "E", "😀", "😁"];

async fn answer(session: &mut Connection, sql: &str) -> Result<Vec<Vec<String>>, Option<u16>> {
    session.query(sql).await.map(|it| it.text()).map_err(|it| it.code())
}

#[tokio::test]
async fn text_compares_by_its_collation_as_in_mariadb() {
    let (cluster, home) = (Cluster::start().await, Home::new(1));
    let _mariadb = start_mariadb(&home);
    let options = Options::new(format!("127.0.0.1:{}", home.port()), "root", "");
    let mut mariadb = eventually("MariaDB", async || Connection::open(&options).await.ok()).await;
    mariadb.query("SET NAMES utf8mb4 COLLATE utf8mb4_nopad_bin").await.unwrap();
    let mut same = async |synod: &mut Connection, sql: &str| {
        let wanted = answer(&mut mariadb, sql).await;
        assert!(wanted.is_ok() && answer(synod, sql).await == wanted, "{sql:.200}");
    };

    let tables = [
        ("plain.usual", "VARCHAR(4)", "CHARSET=utf8mb4"),
        ("plain.padded", "TEXT", "COLLATE=utf8mb4_bin"),
        ("plain.own", "CHAR(4) CHARACTER SET utf8mb4", "COLLATE=utf8mb4_nopad_bin"),
        ("plain.bytes", "VARCHAR(4)", ""),
        ("usual.inherited", "VARCHAR(4)", ""),
        ("usual.bytes", "VARCHAR(4)", "COLLATE=utf8mb4_nopad_bin"),
        ("usual.bin", "VARBINARY(4)", ""),
    ];
    let mut synod = cluster.connect_primary().await;
    same(&mut synod, "CREATE DATABASE plain; CREATE DATABASE usual CHARSET=utf8mb4").await;
    same(&mut synod, "CREATE TABLE plain.k (k CHAR(4) KEY) COLLATE=utf8mb4_bin").await;
    same(&mut synod, "INSERT INTO plain.k VALUES ('a'), ('A'), ('b')").await;
    // What follows needs the catalog as it was stored.
    for member in cluster.members() {
        cluster.restart(store(member)).await;
    }
    let mut synod = cluster.connect_primary().await;
    let keyed = "CREATE TABLE usual.k (k VARCHAR(4) KEY)";
    assert_eq!(answer(&mut synod, keyed).await, Err(Some(1235)));
    same(&mut synod, "SELECT k, k = 'a ', k > 'a ' FROM plain.k WHERE k IN ('a ', 'b  ') ORDER BY k").await;
    for (table, kind, clause) in tables {
        same(&mut synod, &format!("CREATE TABLE {table} (id INT KEY, v {kind}, b BLOB) {clause}")).await;
        let rows = Vec::from_iter(TEXTS.iter().zip(1..).map(|(text, id)| format!("({id}, '{text}', 'a')")));
        same(&mut synod, &format!("INSERT INTO {table} VALUES {}, (99, NULL, NULL)", rows.join(", "))).await;
        for text in TEXTS {
            let tests = "v = ?, v < ?, ? <=> v, v IN (?, 'b'), v IN (?, NULL), v BETWEEN ? AND 'b', v = b, \
                CONCAT(v, '') > ?, COALESCE(v, 'a') <> ?, CONCAT(v, b) = ?, ? IN (v, 'b')";
            let queries = format!(
                "SELECT {tests} FROM {table} ORDER BY id | SELECT COUNT(*), MIN(v), MAX(v), MAX(v) = ? FROM {table} WHERE v <= ?"
            );
            for query in queries.split('|') {
                same(&mut synod, &query.replace('?', &format!("'{text}'"))).await;
            }
        }
        same(&mut synod, &format!("DELETE FROM {table} WHERE v = 'a'; SELECT id FROM {table} ORDER BY id"))
            .await;
    }

    // The server's own strings ignore case. They yield to a column, and a literal yields to them.
    let tests = "DATABASE() < 'Q', DATABASE() = 'PLAIN ', DATABASE() = 'other', 'Plain' IN (SCHEMA(), 'b'), \
        DATABASE() BETWEEN 'P' AND 'Q', CONCAT(DATABASE(), 1) = 'PLAIN1', COALESCE(DATABASE(), '') = x'504c41494e', \
        CONCAT(USER(), 'a') = CONCAT(USER(), 'A'), @@tx_isolation = 'repeatable-read', @@tx_isolation IN ('a', 'b')";
    same(&mut synod, &format!("USE plain; SELECT {tests}")).await;
    same(&mut synod, "SELECT MAX(DATABASE()) = 'PLAIN' FROM bytes").await;
    same(&mut synod, "SELECT id, v < DATABASE(), CONCAT(v, @@tx_isolation) < 'a' FROM bytes ORDER BY id")
        .await;

    same(&mut synod, "INSERT INTO usual.inherited VALUES (50, ' 1', '')").await;
    same(&mut synod, "SELECT id, v IN (1, NULL) FROM usual.inherited ORDER BY id").await;

    // All characters are put in MariaDB's order, and each is held against the next.
    let weights = "SELECT seq, CONV(HEX(WEIGHT_STRING(CONVERT(CHAR(seq USING utf32) USING utf8mb4) \
        COLLATE utf8mb4_general_ci)), 16, 10) FROM plain.seq_0_to_65600 WHERE seq NOT BETWEEN 55296 AND 57343";
    let mut weights = Vec::from_iter(
        answer(&mut mariadb, weights)
            .await
            .unwrap()
            .iter()
            .map(|row| [&row[1], &row[0]].map(|number| char::from_u32(number.parse().unwrap()).unwrap())),
    );
    weights.sort_unstable();
    let hex = |letter: char| String::from_iter(letter.to_string().bytes().map(|byte| format!("{byte:02x}")));
    let rows = Vec::from_iter(weights.windows(2).zip(1..).map(|(pair, id)| {
        format!("({id}, 0x{}, 0x{}, {})", hex(pair[0][1]), hex(pair[1][1]), u8::from(pair[0][0] < pair[1][0]))
    }));
    synod.query("CREATE TABLE usual.pairs (id INT KEY, a TEXT, b TEXT, differ INT)").await.unwrap();
    for rows in rows.chunks(4000) {
        synod.query(format!("INSERT INTO usual.pairs VALUES {}", rows.join(", "))).await.unwrap();
    }
    let wrong = "SELECT a, b FROM usual.pairs WHERE a > b OR (a < b) <> differ";
    assert_eq!(answer(&mut synod, wrong).await, Ok(Vec::new()));
}
