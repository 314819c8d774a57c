//! What Synod can tell about a MariaDB server by looking at it. One ordinary server is enough for these.

use std::collections::BTreeSet;
use std::sync::mpsc;

use synod_mariadb_audit::{
    Client, Rows, Session, begin_snapshot, find_damaged_page, find_missing_file, prepare_session,
    serve_snapshot,
};
use synod_runtime::{RowRange, Snapshot, TableList};
use tokio::task::spawn_blocking;

use crate::support::*;

const EVERY_TYPE: &str = include_str!("../../../../crates/engines/mariadb/record/tests/every_type.sql");

/// Types of key, each with three values that are close together or awkward to write down.
pub const KEYS: [(&str, &str); 16] = [
    ("BIGINT UNSIGNED", "0, 18446744073709551614, 18446744073709551615"),
    ("DECIMAL(65, 30)", "-1, 1.000000000000000000000000000001, 1.000000000000000000000000000002"),
    ("FLOAT", "0.1, 1.0000001, 1.0000002"),
    ("DOUBLE", "-1e300, 0.1, 0.10000000000000002"),
    ("BIT(64)", "0, 0xfffffffffffffffe, 0xffffffffffffffff"),
    ("YEAR", "0, 1999, 2001"),
    ("ENUM('z', '9', 'a')", "1, 2, 3"),
    ("SET('z', 'a')", "1, 2, 3"),
    ("VARCHAR(9) CHARSET utf8mb4", "'', 'B\\'', '🙂'"),
    ("CHAR(9) CHARSET latin1 COLLATE latin1_german2_ci", "'a', 'Ü', 'z'"),
    ("VARCHAR(9) CHARSET utf16", "'a', 'B', 'é'"),
    ("VARBINARY(9)", "x'', x'00', x'ff27'"),
    ("TIME(6)", "'-1:00:00', '0:00:00.000001', '100:00:00'"),
    ("TIMESTAMP(3)", "0, '2030-01-01 00:00:00.001', '2030-01-01 00:00:00.002'"),
    ("INET6", "'::2', '::10', 'ffff::'"),
    ("UUID", "'00000000-0000-1000-8000-00000000000f', 'ffffffff-0000-1000-8000-000000000000', UUID()"),
];

pub fn snapshot(server: &OrdinaryServer) -> Rows {
    let (mut client, (deliver, delivered)) = (Client::open(&server.options()).unwrap(), mpsc::channel());
    prepare_session(&mut client).unwrap();
    begin_snapshot(&mut client).unwrap();
    std::thread::spawn(move || {
        serve_snapshot(&mut client, &|| true, &|_| Ok(Default::default()), |rows| deliver.send(rows).unwrap())
    });
    delivered.recv().unwrap()
}

pub fn first_rows(table: &(String, String), rows: usize) -> RowRange {
    RowRange { table: table.clone(), after: None, rows, is_as_stored: true, wants_parts_as_stored: true }
}

/// Goes through a table one row at a time, and returns each row's name and hash.
fn walk(rows: &Rows, table: &(String, String)) -> Vec<(String, u64)> {
    let (mut range, mut seen) = (first_rows(table, 1), Vec::new());
    while let Some(sample) = rows.first_row(&range).unwrap() {
        let digest = rows.digest(&range).unwrap();
        assert!(digest.last == Some(sample.key) && seen.len() < 100, "{table:?} never ends: {seen:?}");
        seen.push((sample.name, digest.hash));
        range.after = digest.last;
    }
    seen
}

#[tokio::test]
async fn a_comparison_meets_each_row_once_whatever_the_type_of_its_key() {
    let mut script = format!("{EVERY_TYPE} CREATE DATABASE `the keys`; USE `the keys`;");
    for (number, (kind, values)) in KEYS.iter().enumerate() {
        let values = values.split(", ").flat_map(|value| [1, 2].map(|part| format!("({value}, {part})")));
        script += &format!("CREATE TABLE t{number} (`a``` {kind}, b INT, PRIMARY KEY (`a```, b DESC));");
        script += &format!("INSERT INTO t{number} VALUES {};", values.collect::<Vec<_>>().join(", "));
    }
    script += "CREATE TABLE unique_key (a INT NOT NULL, b INT, KEY (b), UNIQUE (a)) SELECT seq AS a, 0 AS b FROM seq_1_to_6;
        CREATE TABLE versioned (a INT PRIMARY KEY, b INT) WITH SYSTEM VERSIONING SELECT seq AS a FROM seq_1_to_6;
        UPDATE versioned SET b = 1;
        CREATE TABLE with_cascade (a INT PRIMARY KEY, b INT REFERENCES unique_key (a) ON DELETE SET NULL) WITH SYSTEM VERSIONING;
        INSERT INTO with_cascade (a) SELECT seq FROM seq_1_to_6; SET timestamp = 2e9; UPDATE with_cascade SET b = 1;
        CREATE TABLE prefix (a TEXT, PRIMARY KEY (a(2))) SELECT CONCAT(seq, 'long') AS a FROM seq_1_to_6;";
    let server = OrdinaryServer::start(&script).await;
    let check = move || {
        let rows = snapshot(&server);
        let tables = rows.tables().unwrap().tables;
        assert_eq!(tables.len(), 1 + KEYS.len() + 3 + 4, "{tables:?}");
        for table in &tables[1..] {
            let seen = walk(&rows, table);
            let distinct = seen.iter().map(|(_, hash)| hash).collect::<BTreeSet<_>>().len();
            let wanted = match &*table.1 {
                "numbers" => 2,
                "versioned" => 12,
                "strings" | "times" => 1,
                _ => 6,
            };
            assert_eq!((seen.len(), distinct), (wanted, wanted), "{table:?}: {seen:?}");
        }
        let injected = synod_types::codec::encode(&[Some(&b"0 OR SLEEP(9)"[..]), Some(b"1")][..]);
        assert!(rows.digest(&RowRange { after: Some(injected), ..first_rows(&tables[2], 1) }).is_err());
    };
    spawn_blocking(check).await.unwrap();
}

#[tokio::test]
async fn each_change_to_a_definition_or_an_account_changes_one_entry_of_the_catalog() {
    let script = "CREATE DATABASE d; USE d; CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY); CREATE USER u; CREATE ROLE r";
    let changes = [
        ("INSERT INTO t VALUES (NULL)", None),
        ("ALTER TABLE t ADD c INT", Some("the definition of d.t")),
        ("ALTER DATABASE d COLLATE ascii_bin", Some("database d")),
        ("CREATE VIEW v AS SELECT id FROM t", Some("the definition of d.v")),
        ("CREATE SEQUENCE s NOCACHE", Some("the definition of d.s")),
        ("CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET @a = 1", Some("trigger d.g")),
        ("CREATE PROCEDURE p() DO 1", Some("routine d.p (PROCEDURE)")),
        ("CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DO 1", Some("event d.e")),
        ("ALTER USER u IDENTIFIED BY 'secret'", Some("account u@%")),
        ("GRANT SUPER ON *.* TO u", Some("account u@%")),
        ("GRANT SELECT ON d.* TO u", Some("grant to u@% on d.*")),
        ("GRANT DELETE ON d.t TO u", Some("grant to u@% on d.t")),
        ("GRANT EXECUTE ON PROCEDURE d.p TO u", Some("grant to u@% on PROCEDURE d.p")),
        ("GRANT r TO u", Some("grant to u@% of role r")),
    ];
    let server = OrdinaryServer::start(script).await;
    let check = move || {
        let catalog = || walk(&snapshot(&server), &TableList::catalog());
        let (mut client, mut before) = (Client::open(&server.options().database("d")).unwrap(), catalog());
        for (change, entry) in changes {
            client.query(change).unwrap();
            let after = catalog();
            let changed: Vec<_> =
                after.iter().filter(|it| !before.contains(it)).map(|(name, _)| &**name).collect();
            assert_eq!(changed, entry.as_slice(), "{change}");
            before = after;
        }
    };
    spawn_blocking(check).await.unwrap();
}

#[tokio::test]
async fn the_scrub_passes_every_kind_of_sound_table_and_names_what_is_damaged() {
    let script = "CREATE DATABASE `a-b`; USE `a-b`;
        CREATE TABLE plain (id INT PRIMARY KEY, body TEXT, FULLTEXT (body)) SELECT seq AS id, 'x' AS body FROM seq_1_to_999;
        CREATE TABLE zipped (id INT PRIMARY KEY) ROW_FORMAT = COMPRESSED SELECT id FROM plain;
        CREATE TABLE sparse (id INT PRIMARY KEY) PAGE_COMPRESSED = 1 SELECT id FROM plain;
        CREATE TABLE parted (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 2;
        CREATE TABLE `gone#` (id INT PRIMARY KEY); ALTER TABLE `gone#` DISCARD TABLESPACE;
        FLUSH TABLES plain, zipped, sparse FOR EXPORT; UNLOCK TABLES";
    let server = OrdinaryServer::start(script).await;
    let check = move || {
        let (mut client, datadir) = (Client::open(&server.options()).unwrap(), server.datadir());
        // This prefix asks for a name to be used as a file's, unencoded. The server may refuse it.
        for name in ["`#mysql50#a#P#b`", "`#mysql50#a#b`", "`a#P#b`", "nul"] {
            let _ = client.query(&format!("CREATE TABLE `a-b`.{name} (id INT PRIMARY KEY)"));
        }
        // A crash can leave this much of a trial's table.
        let trial = format!("{}1", synod_mariadb_audit::REHEARSAL);
        client.query(&format!("CREATE TABLE mysql.{trial} LIKE `a-b`.parted")).unwrap();
        std::fs::remove_file(datadir.join(format!("mysql/{trial}.frm"))).unwrap();
        assert_eq!(find_missing_file(&mut client, &datadir).unwrap(), None);
        assert_eq!(find_damaged_page(&datadir, &mut |_| true, &mut || Ok(())).unwrap(), None);
        for name in ["a@002db/parted#P#p1.ibd", "a@002db/plain.frm"] {
            std::fs::rename(datadir.join(name), datadir.join("aside")).unwrap();
            assert_eq!(find_missing_file(&mut client, &datadir).unwrap().as_deref(), Some(name));
            std::fs::write(datadir.join(name), "").unwrap();
            assert_eq!(find_missing_file(&mut client, &datadir).unwrap().as_deref(), Some(name));
            std::fs::rename(datadir.join("aside"), datadir.join(name)).unwrap();
        }
        let path = datadir.join("a@002db/plain.ibd");
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[(3 << 14) + 200] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        let found = find_damaged_page(&datadir, &mut |_| true, &mut || Ok(())).unwrap();
        assert_eq!(found, Some(format!("page 3 of {}", path.display())));
    };
    spawn_blocking(check).await.unwrap();
}

#[tokio::test]
async fn a_check_names_each_table_that_cannot_be_replicated() {
    let script = "CREATE DATABASE shop; USE shop;
        CREATE TABLE good (id INT PRIMARY KEY); CREATE TABLE unique_key (id INT NOT NULL UNIQUE);
        CREATE VIEW a_view AS SELECT 1; CREATE SEQUENCE uncached NOCACHE; CREATE SEQUENCE cached;
        CREATE TABLE Good (id INT UNIQUE, v INT AS (id)); CREATE TABLE myisam (id INT PRIMARY KEY) ENGINE = MyISAM;
        CREATE TABLE by_ids (id INT PRIMARY KEY, a BIGINT UNSIGNED AS ROW START, z BIGINT UNSIGNED AS ROW END,
            PERIOD FOR SYSTEM_TIME (a, z)) WITH SYSTEM VERSIONING;
        CREATE TABLE child (id INT PRIMARY KEY REFERENCES good (id) ON DELETE CASCADE) WITH SYSTEM VERSIONING;
        SET GLOBAL mysql56_temporal_format = OFF; CREATE TABLE old_times (at DATETIME(3) PRIMARY KEY)";
    let server = OrdinaryServer::start(script).await;
    let check = async || synod(&format!("check --server {} --user root", server.options().address)).await;
    let said = check().await.fails(1, "cannot be adopted").stdout;
    let named: Vec<_> = said.lines().map(|line| line.split_once(':').unwrap().0).collect();
    assert_eq!(
        named,
        ["shop.Good", "shop.by_ids", "shop.cached", "shop.child", "shop.myisam", "shop.old_times"],
        "{said}"
    );

    let mend = "USE shop; ALTER TABLE Good ADD k SERIAL INVISIBLE PRIMARY KEY; DROP TABLE by_ids;
        ALTER SEQUENCE cached NOCACHE; ALTER TABLE myisam ENGINE = InnoDB; ALTER TABLE child DROP SYSTEM VERSIONING;
        SET GLOBAL mysql56_temporal_format = ON; ALTER TABLE old_times FORCE";
    server.connect().await.query(mend).await.unwrap();
    assert!(check().await.ok().starts_with("All 8 tables"));
}

#[tokio::test]
async fn a_check_names_unfit_foreign_keys_and_cascades_into_virtual_indexes() {
    let script = "CREATE DATABASE shop; USE shop; SET foreign_key_checks = 0;
        CREATE TABLE unfit (id BIGINT PRIMARY KEY REFERENCES p (id)); CREATE TABLE p (id INT PRIMARY KEY);
        CREATE TABLE orphan (id INT PRIMARY KEY REFERENCES missing (id));
        CREATE TABLE hashed (id INT PRIMARY KEY REFERENCES p (id) ON DELETE CASCADE, t TEXT UNIQUE);
        CREATE TABLE indexed (id INT PRIMARY KEY REFERENCES p (id) ON DELETE CASCADE, v INT AS (id) UNIQUE);
        CREATE TABLE kept (id INT PRIMARY KEY REFERENCES p (id) ON DELETE CASCADE, v INT AS (id), s INT AS (id) STORED UNIQUE);
        CREATE TABLE restricted (id INT PRIMARY KEY REFERENCES p (id), v INT AS (id) UNIQUE)";
    let server = OrdinaryServer::start(script).await;
    let check = synod(&format!("check --server {} --user root", server.options().address)).await;
    let said = check.fails(1, "cannot be adopted").stdout;
    let named: Vec<_> = said.lines().map(|line| line.split_once(':').unwrap().0).collect();
    assert_eq!(named, ["shop.hashed", "shop.indexed", "shop.unfit"], "{said}");
}
