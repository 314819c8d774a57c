//! The same random statements go to Synod and to a real MariaDB, as text and prepared, and must
//! give the same rows, types, counts and error numbers. Where the two differ on purpose
//! (docs/using/row-store.md has the list), the generator says so and steers clear.
//!
//! `SYNOD_SQL_SEEDS=100..2000` runs other seeds.

mod collations;
mod compare;
mod random;
mod statement;
mod tables;

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::process::Stdio;

use futures_util::future::join_all;
use synod_mysql_protocol::client::{Connection, Options};
use tokio::process::{Child, Command};

use self::compare::Pair;
use crate::support::*;

const SEEDS: Range<u64> = 0..40;
const SESSIONS: u64 = 4;

/// The settings under which MariaDB means what Synod always means: strict, and comparing bytes.
const SETTINGS: [&str; 3] = [
    "--sql-mode=ONLY_FULL_GROUP_BY,STRICT_ALL_TABLES,ERROR_FOR_DIVISION_BY_ZERO",
    "--character-set-server=utf8mb4",
    "--collation-server=utf8mb4_nopad_bin",
];

/// Killed when dropped.
fn start_mariadb(home: &Home) -> Child {
    // Only root has its folder on the path.
    let program = Some("/usr/sbin/mariadbd").filter(|path| Path::new(path).exists()).unwrap_or("mariadbd");
    Command::new(program)
        .args([
            "--no-defaults",
            "--user=root",
            "--skip-grant-tables",
            "--bind-address=127.0.0.1",
            "--socket=socket",
        ])
        .args([
            "--innodb-flush-log-at-trx-commit=0",
            "--innodb-log-file-size=8M",
            "--innodb-file-per-table=0",
        ])
        .args([format!("--datadir={}", home.path().display()), format!("--port={}", home.port())])
        .arg(format!("--tmpdir={}", home.path().display()))
        .args(SETTINGS)
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .expect("mariadbd is installed: try `make test`")
}

fn seeds() -> Range<u64> {
    let Ok(text) = std::env::var("SYNOD_SQL_SEEDS") else { return SEEDS };
    let range = text.split_once("..").and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    range.expect("SYNOD_SQL_SEEDS looks like 100..2000")
}

#[tokio::test]
async fn random_statements_give_what_mariadb_gives() {
    let (cluster, home) = (Cluster::start().await, Home::new(1));
    let _mariadb = start_mariadb(&home);
    let options = Options::new(format!("127.0.0.1:{}", home.port()), "root", "");
    let session = async |lane| {
        let mut mariadb = eventually("MariaDB", async || Connection::open(&options).await.ok()).await;
        mariadb.query("SET NAMES utf8mb4 COLLATE utf8mb4_nopad_bin").await.unwrap();
        let mut pair = Pair { synod: cluster.connect_primary().await, mariadb, tally: BTreeMap::new() };
        for seed in seeds().filter(|seed| seed % SESSIONS == lane) {
            if let Err(difference) = pair.run(seed).await {
                panic!("{difference}\nreplay with SYNOD_SQL_SEEDS={seed}..{}", seed + 1);
            }
        }
        pair.tally
    };
    let mut tally = BTreeMap::<_, u64>::new();
    for (kind, count) in join_all((0..SESSIONS).map(session)).await.into_iter().flatten() {
        *tally.entry(kind).or_default() += count;
    }
    println!("{} answers agreed: {tally:?}", tally.values().sum::<u64>());
    if seeds() == SEEDS {
        let wanted = [
            "rows",
            "no rows",
            "change",
            "no change",
            "1048",
            "1062",
            "1264",
            "1364",
            "1365",
            "1366",
            "1406",
            "1690",
        ];
        assert!(wanted.iter().all(|kind| tally.get(*kind) >= Some(&5)), "the statements have grown tame");
    }
    cluster.synod("verify").await.ok();
}
