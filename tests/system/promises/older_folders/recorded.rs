//! The stopped folders and the archives of earlier releases open whole. The script `record` tells what they hold.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::UNIX_EPOCH;

use synod_config::EngineKind;
use synod_segments::Wrapper;
use synod_types::{Level, codec};

use super::{FOLDER, accounts};
use crate::operations::backup::Place;
use crate::operations::runbook::disputes::kept;
use crate::support::*;

/// Unpacks a recording, and moves its cluster to ports of its own. Nothing is started.
///
/// An upgrade finds the very files that the old build wrote, so the notes that would expose these as copies are rewritten.
pub async fn unpack(commit: &str, engine: &str) -> (Cluster, Place) {
    let (home, file) = (Home::new(1), format!("{FOLDER}/{commit}-{engine}.tar.zst"));
    run(
        "tar",
        &["--extract", "--touch", "--no-same-owner", "--file", &file, "--directory", &home.to_string()],
    )
    .await
    .ok();
    let place = Place::at(&home.path().join("archive"));
    for path in files_in(&home.path().join("cluster")) {
        if path.extension().is_some_and(|it| it == "toml") {
            fs::write(&path, with_ports_from(home.port(), &fs::read_to_string(&path).unwrap())).unwrap();
        } else if path.ends_with("synod-origin") {
            let [inode, born] = identity(&path.with_file_name("ibdata1"));
            fs::write(&path, format!("{inode} {born}\n")).unwrap();
        }
    }
    for line in fs::read_to_string(home.path().join("identities")).unwrap().lines() {
        let [file, inode, born] = Vec::from_iter(line.split(' '))[..] else { panic!("{line}") };
        make_original(&home.path().join(file), [inode, born].map(|it| it.parse().unwrap()));
    }
    (Cluster::laid_out_in(home, "cluster"), place)
}

/// The same for a cluster that is to run. Log nodes keep receipts in this machine's memory under their cluster's ID, so only
/// one copy of a recording can run at a time: keep the lock for as long as the cluster.
pub async fn unpack_to_run(commit: &str, engine: &str) -> (File, Cluster) {
    let lock = File::create(std::env::temp_dir().join(format!("synod-test-{commit}-{engine}.lock"))).unwrap();
    lock.lock().unwrap();
    let (cluster, _) = unpack(commit, engine).await;
    cluster.members().into_iter().for_each(|member| cluster.clear_memory(member));
    (lock, cluster)
}

/// Each recording has used a block of 50 ports that begins at a multiple of 50.
fn with_ports_from(first: u16, config: &str) -> String {
    const HOST: &str = "\"127.0.0.1:";
    let moved = |line: &str| match line.split_once(HOST) {
        Some((key, port)) => {
            format!("{key}{HOST}{}\"\n", first + port.trim_end_matches('"').parse::<u16>().unwrap() % 50)
        }
        None => format!("{line}\n"),
    };
    config.lines().map(moved).collect()
}

/// The inode's number and its time of birth.
fn identity(file: &Path) -> [u64; 2] {
    let file = file.metadata().unwrap();
    let born = file.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    [file.ino(), born.unwrap_or_default().as_nanos() as u64]
}

/// Has a log node's state file name its own identity in place of the `recorded` one. All other bytes stay the old build's.
fn make_original(file: &Path, recorded: [u64; 2]) {
    const WRAPPER: Wrapper = Wrapper { magic: b"SynodSta", version: 7 };
    let mut body = WRAPPER.open(&fs::read(file).unwrap()).unwrap().unwrap().to_vec();
    let [old, new] = [recorded, identity(file)].map(|it| codec::encode(&it));
    let at = body.windows(old.len()).position(|it| it == old).expect("the file names its identity");
    body.splice(at..at + old.len(), new);
    fs::write(file, WRAPPER.wrap(&body)).unwrap();
}

pub fn start(cluster: &Cluster) {
    cluster.folder.processes().into_iter().for_each(|process| cluster.spawn(process));
}

pub async fn assert_has_all_rows(cluster: &Cluster, member: u8) {
    let ask = async |sql: &str| {
        eventually(sql, async || Some(cluster.connect(member).await.query(sql).await.ok()?.text())).await
    };
    let payments = (1..=1000).map(|id| [id.to_string(), (id % 2).to_string(), format!("payment {id}")]);
    assert_eq!(ask("SELECT * FROM payments ORDER BY id").await, Vec::from_iter(payments));
    assert_eq!(ask("SELECT * FROM accounts ORDER BY id").await, [["0", "250500"], ["1", "250000"]]);
    let kinds = [
        ["-9223372036854775808", "0.00000000000000000001", "tab\t, line\n, \\, \0, % and 💶 "],
        ["1", "-999999999999999999.99999999999999999999", "NULL"],
    ];
    assert_eq!(ask("SELECT id, amount, memo FROM kinds ORDER BY id").await, kinds);
    assert!(ask("SELECT * FROM `other db`.lines").await.is_empty());
    if cluster.config(member).engine == EngineKind::MariaDb {
        assert_eq!(ask("SELECT * FROM total").await, [["500500"]]);
        assert!(ask("SELECT * FROM kept").await.is_empty());
    }
}

async fn opens_whole(commit: &str, engine: &str) {
    let (_lock, cluster) = unpack_to_run(commit, engine).await;
    start(&cluster);
    cluster.connect_primary().await;
    let first_level = cluster.remote().report().await.format_level;
    let primary = cluster.wait_until_settled().await.primary.unwrap().get();
    let check = async |member| {
        assert_has_all_rows(&cluster, member).await;
        assert!(kept(&cluster, member).is_empty(), "{}", cluster.output(store(member)));
        if engine == "mariadb" {
            // 4d1d0fb made the configured users anew at each start, so a password of their own did not last.
            accounts::assert_as_recorded(&cluster, member, if commit == "4d1d0fb" { "first" } else { "own" })
                .await;
        }
    };
    for member in cluster.members() {
        check(member).await;
    }
    assert!(first_level >= Some(Level::SERVED), "a client is served below level 3");
    let has_voided = |member| cluster.output(store(member)).contains("has no result, and is void");
    assert_eq!(cluster.members().into_iter().any(has_voided), engine == "mariadb");
    cluster.synod("verify").await.ok();

    let member = cluster.others(primary)[0];
    cluster.stop(store(member)).await;
    fs::remove_dir_all(cluster.data(store(member))).unwrap();
    cluster.restart(store(member)).await;
    cluster.write("UPDATE words SET word = 'b'").await;
    cluster.wait_until_settled().await;
    check(member).await;
    cluster.synod("verify").await.ok();
}

async fn restores_whole(commit: &str, engine: &str) {
    let (_old, place) = unpack(commit, engine).await;
    let restored = place.restore(1, "").await;
    assert_has_all_rows(&restored, 1).await;
    if engine == "mariadb" {
        accounts::assert_no_old_login_works(&restored, 1).await;
    }
}

macro_rules! recordings {
    ($($name:ident: $commit:literal $engine:literal,)*) => {$(
        mod $name {
            #[tokio::test]
            async fn the_folders_open_whole() {
                super::opens_whole($commit, $engine).await;
            }

            #[tokio::test]
            async fn the_archive_restores_whole() {
                super::restores_whole($commit, $engine).await;
            }
        }
    )*};
}

recordings! {
    level_1_on_the_row_store: "4d1d0fb" "rowstore",
    level_1_on_mariadb: "4d1d0fb" "mariadb",
    level_2_on_the_row_store: "da5c29de" "rowstore",
    level_2_on_mariadb: "da5c29de" "mariadb",
    level_3_on_the_row_store: "0f3f3aec" "rowstore",
    level_3_on_mariadb: "0f3f3aec" "mariadb",
    level_4_on_the_row_store: "97bbc832" "rowstore",
    level_4_on_mariadb: "97bbc832" "mariadb",
}

/// A limit: neither the log nor the catalog has the old table's clause, so it cannot be told from a table without one.
#[tokio::test]
async fn a_row_store_table_from_below_level_3_goes_on_comparing_bytes_and_a_new_one_has_its_collation() {
    let (_lock, cluster) = unpack_to_run("da5c29de", "rowstore").await;
    start(&cluster);
    let create = |name| {
        format!(
            "CREATE TABLE IF NOT EXISTS {name} (id INT PRIMARY KEY, word VARCHAR(9)) DEFAULT CHARSET=utf8mb4"
        )
    };
    cluster
        .write(&format!(
            "{}; {}; DELETE FROM later; INSERT INTO later VALUES (1, 'a')",
            create("words"),
            create("later")
        ))
        .await;
    cluster.wait_until_settled().await;
    for member in cluster.members() {
        let mut session = cluster.connect(member).await;
        for (table, word, count) in [("words", 'a', 1), ("words", 'A', 0), ("later", 'A', 1)] {
            let sql = format!("SELECT id FROM {table} WHERE word = '{word}'");
            assert_eq!(session.query(&sql).await.unwrap().text().len(), count, "{sql} on member {member}");
        }
    }
}
