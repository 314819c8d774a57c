//! Damage to a member's files.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use synod_postgres_shared::page_notes::Notes;

use super::payments::Payments;
use super::support::{
    Failure, LONG_LEASE, Session, data_directory, read_everywhere, setup, sql_address, start, start_with,
};
use crate::support::{Cluster, run, store, wait_until};

#[tokio::test]
async fn a_page_that_fails_its_checksum_gets_its_member_rebuilt_and_a_faked_error_does_not() {
    let cluster = start().await;
    let session = Session::on_primary(&cluster).await;
    assert_eq!(session.error_of("DO $$ BEGIN RAISE data_corrupted; END $$").await, "XX001");
    let file = table_at_rest(&cluster).await;
    let member = cluster.others(cluster.primary().await)[0];

    cluster.stop(store(member)).await;
    let file =
        std::fs::File::options().write(true).open(data_directory(&cluster, member).join(file)).unwrap();
    file.write_all_at(b"harm", 8000).unwrap();
    cluster.restart(store(member)).await;
    let answer = Session::on(&cluster, member).await.try_run(ROWS).await;
    assert_eq!(answer, Err(Failure::Silence));
    cluster.wait_for_output(store(member), "rebuilt from a checkpoint").await;
    assert_eq!(read_everywhere(&cluster, ROWS).await, [ALL_ROWS]);
}

const ROWS: &str = "SELECT count(*), sum(id) FROM t";
const ALL_ROWS: &str = "10000|50005000";

/// Makes a table that no member could restore from its WAL, and returns its file.
async fn table_at_rest(cluster: &Cluster) -> String {
    let session = Session::on_primary(cluster).await;
    session
        .run("CREATE TABLE t WITH (autovacuum_enabled = off) AS SELECT generate_series(1, 10000) id")
        .await;
    // The first read of a page would otherwise put all of it in the WAL.
    session.run("VACUUM FREEZE t").await;
    checkpoint_everywhere(cluster).await;
    session.run("SELECT pg_relation_filepath('t')").await
}

async fn checkpoint_everywhere(cluster: &Cluster) {
    let primary = cluster.primary().await;
    for member in [primary].into_iter().chain(cluster.others(primary)) {
        read_everywhere(cluster, "SELECT").await;
        Session::of_admin(cluster, sql_address(cluster, member)).await.run("CHECKPOINT").await;
    }
}

fn overwrite(file: &Path, at: u64, bytes: &[u8]) {
    File::options().write(true).open(file).unwrap().write_all_at(bytes, at).unwrap();
}

fn cut_short(file: &Path) {
    File::options().write(true).open(file).unwrap().set_len(8192).unwrap();
}

async fn wait_until_counted(cluster: &Cluster, member: u8, file: &str) {
    let data = data_directory(cluster, member);
    wait_until("the census", async || {
        Notes::open(&data, file).unwrap().is_some_and(|notes| notes.is_counted().unwrap())
    })
    .await;
}

#[tokio::test]
async fn a_member_that_lost_part_of_its_files_while_it_was_down_is_rebuilt_before_it_answers() {
    let cluster = start().await;
    let (file, member) = (table_at_rest(&cluster).await, cluster.others(cluster.primary().await)[0]);
    let data = data_directory(&cluster, member);
    let harms: [(&dyn Fn(), &str); 3] = [
        (&|| cut_short(&data.join(&file)), "has 8192 of its"),
        (&|| std::fs::remove_file(data.join(&file)).unwrap(), "` is missing"),
        (&|| overwrite(&data.join("pg_xact/0000"), 0, &[0; 8192]), "has other outcomes"),
    ];
    for (harm, words) in harms {
        checkpoint_everywhere(&cluster).await;
        wait_until_counted(&cluster, member, &file).await;
        // A member that has just been rebuilt may not have taken in that checkpoint yet, unless it is stopped in good order.
        if words.contains("outcomes") {
            cluster.stop(store(member)).await;
        } else {
            cluster.kill(store(member));
        }
        harm();
        cluster.restart(store(member)).await;
        assert_eq!(Session::on(&cluster, member).await.run(ROWS).await, ALL_ROWS);
        cluster.wait_for_output(store(member), words).await;
    }
}

#[tokio::test]
async fn a_primary_whose_file_is_cut_short_as_it_runs_gives_way() {
    let cluster = start().await;
    let (file, primary) = (table_at_rest(&cluster).await, cluster.primary().await);
    wait_until_counted(&cluster, primary, &file).await;
    cut_short(&data_directory(&cluster, primary).join(file));
    cluster.wait_for_output(store(primary), "rebuilt from a checkpoint").await;
    assert_eq!(read_everywhere(&cluster, ROWS).await, [ALL_ROWS]);
}

#[tokio::test]
async fn a_page_that_the_disk_has_blanked_is_never_served_and_one_that_the_server_left_blank_is() {
    let cluster = start_with(setup().set("store.compare_interval=0s"), "").await;
    // The server extends a hash index by many pages at once, and fills them in as it needs them.
    let sparse = "CREATE TABLE sparse (id int); CREATE INDEX holes ON sparse USING hash (id);
        INSERT INTO sparse SELECT generate_series(1, 20000); CREATE EXTENSION pg_prewarm; SELECT pg_relation_filepath('holes')";
    let holes = Session::of_admin(&cluster, cluster.ports.router()).await.run(sparse).await;
    let (file, member) = (table_at_rest(&cluster).await, cluster.others(cluster.primary().await)[0]);
    let data = data_directory(&cluster, member);
    assert!(std::fs::read(data.join(holes)).unwrap().chunks(8192).any(|page| page == [0; 8192]));
    Session::of_admin(&cluster, sql_address(&cluster, member))
        .await
        .run("SELECT pg_prewarm('holes', 'read')")
        .await;

    cluster.kill(store(member));
    overwrite(&data.join(file), 3 * 8192, &[0; 8192]);
    cluster.restart(store(member)).await;
    // The scrub may come to that page first.
    let answer = Session::on(&cluster, member).await.try_run(ROWS).await;
    assert!(answer == Err(Failure::Silence) || answer == Ok(vec![ALL_ROWS.into()]), "{answer:?}");
    cluster.wait_for_output(store(member), "has become blank").await;
    cluster.wait_for_output(store(member), "rebuilt from a checkpoint").await;
    assert_eq!(read_everywhere(&cluster, ROWS).await, [ALL_ROWS]);
}

/// The kernel reports a lost write to only the first who syncs that file. If that were the store, the server's next checkpoint would succeed.
#[tokio::test]
async fn the_census_of_a_running_server_neither_opens_nor_syncs_its_files() {
    let cluster = start_with(setup().set(LONG_LEASE), "").await;
    let primary = cluster.primary().await;
    let data = data_directory(&cluster, primary);
    // A pipe cannot be synced, and the store follows no link. The server never looks at either.
    run("mkfifo", &[data.join("global/99998").to_str().unwrap()]).await.ok();
    let _ends = File::options().read(true).write(true).open(data.join("global/99998")).unwrap();
    std::os::unix::fs::symlink("nowhere", data.join("global/99999")).unwrap();
    let admin = Session::of_admin(&cluster, sql_address(&cluster, primary)).await;
    admin.run("CHECKPOINT").await;
    for file in ["global/99998", "global/99999"] {
        wait_until_counted(&cluster, primary, file).await;
    }
    admin.run("CHECKPOINT").await;
}

#[tokio::test]
async fn the_empty_file_that_marks_an_unlogged_table_is_missed_too() {
    let cluster = start().await;
    let member = cluster.others(cluster.primary().await)[0];
    // Only older and adopted rows have such tables.
    let mark = data_directory(&cluster, member).join("base/4/99999_init");
    File::create(&mark).unwrap();
    checkpoint_everywhere(&cluster).await;
    wait_until_counted(&cluster, member, "base/4/99999_init").await;
    std::fs::remove_file(mark).unwrap();
    cluster.wait_for_output(store(member), "99999_init` is missing").await;
}

/// Such a release shrinks files and leaves their notes. It is known by a file that it makes at each start.
#[tokio::test]
async fn notes_are_made_anew_after_a_release_that_does_not_keep_them() {
    let cluster = start().await;
    let (file, member) = (table_at_rest(&cluster).await, cluster.others(cluster.primary().await)[0]);
    let data = data_directory(&cluster, member);
    let outdated = std::fs::read(Notes::place(&data, &file)).unwrap();
    let session = Session::on_primary(&cluster).await;
    session.run("DELETE FROM t WHERE id > 1000").await;
    wait_until("a vacuum to cut the file", async || {
        session.run("VACUUM FREEZE t").await;
        session.run("SELECT pg_relation_size('t') < 10 * 8192").await == "t"
    })
    .await;
    checkpoint_everywhere(&cluster).await;
    cluster.stop(store(member)).await;
    std::fs::write(Notes::place(&data, &file), outdated).unwrap();
    std::fs::write(data.join("synod_written"), "").unwrap();
    cluster.restart(store(member)).await;
    assert_eq!(read_everywhere(&cluster, ROWS).await, ["1000|500500"]);
    assert!(!cluster.output(store(member)).contains("rebuil"), "{}", cluster.output(store(member)));

    cluster.stop(store(member)).await;
    cut_short(&data.join(file));
    cluster.restart(store(member)).await;
    cluster.wait_for_output(store(member), "has 8192 of its").await;
}

#[tokio::test]
async fn what_the_server_shrinks_itself_just_before_a_crash_is_no_damage() {
    let cluster = start().await;
    let session = Session::on_primary(&cluster).await;
    session.run("CREATE TABLE dropped AS SELECT 1; CREATE UNLOGGED TABLE unlogged AS SELECT 1").await;
    session.run("CREATE DATABASE other").await;
    let file = table_at_rest(&cluster).await;
    for statements in
        [&["DELETE FROM t WHERE id > 10", "VACUUM t", "DROP TABLE dropped"][..], &["DROP DATABASE other"]]
    {
        for member in cluster.members() {
            wait_until_counted(&cluster, member, &file).await;
        }
        let session = Session::on_primary(&cluster).await;
        for statement in statements {
            session.run(statement).await;
        }
        cluster.members().into_iter().for_each(|member| cluster.kill(store(member)));
        for member in cluster.members() {
            cluster.restart(store(member)).await;
        }
        assert_eq!(read_everywhere(&cluster, ROWS).await, ["10|55"]);
        checkpoint_everywhere(&cluster).await;
    }
    for member in cluster.members() {
        assert!(!cluster.output(store(member)).contains("damaged"), "{}", cluster.output(store(member)));
    }
}

#[tokio::test]
async fn the_scrub_finds_a_damaged_page_that_nobody_reads() {
    let cluster = start_with(setup().set("store.compare_interval=0s"), "").await;
    let member = cluster.others(cluster.primary().await)[0];
    cluster.stop(store(member)).await;
    // This is `pg_proc` in `template0`, which only the comparison would read.
    overwrite(&data_directory(&cluster, member).join("base/4/1255"), 8000, b"harm");
    cluster.restart(store(member)).await;
    checkpoint_everywhere(&cluster).await;
    cluster.wait_for_output(store(member), "damaged (checksum verification failed").await;
    cluster.wait_for_output(store(member), "rebuilt from a checkpoint").await;
}

/// A base backup would pass over the first, since the page claims to be newer than the backup.
#[tokio::test]
async fn the_scrub_finds_a_damaged_header_and_a_blanked_page_and_makes_no_checkpoint() {
    let only_scrubbing = setup().set("store.scrub_interval=1s").set("store.compare_interval=0s");
    let cluster = start_with(only_scrubbing.set(LONG_LEASE), "").await;
    let (primary, member) = (cluster.primary().await, cluster.others(cluster.primary().await)[0]);
    let data = data_directory(&cluster, member);
    for (harm, words) in
        [(&[0x7f; 8][..], "failed for page 0 of `base/4/1255`"), (&[0; 8192], "has become blank")]
    {
        checkpoint_everywhere(&cluster).await;
        overwrite(&data.join("base/4/1255"), 0, harm);
        cluster.wait_for_output(store(member), words).await;
        cluster.wait_until_settled().await;
    }

    checkpoint_everywhere(&cluster).await;
    let admin = Session::of_admin(&cluster, sql_address(&cluster, primary)).await;
    let checkpoint = async || admin.run("SELECT redo_lsn FROM pg_control_checkpoint()").await;
    let scrubs = async || cluster.metric(store(primary), "synod_store_scrubs_total").await;
    let before = (checkpoint().await, scrubs().await);
    wait_until("a whole scrub", async || scrubs().await >= before.1 + 2.0).await;
    assert_eq!(checkpoint().await, before.0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_comparison_passes_over_payments_in_flight_and_outvotes_a_primary_whose_disk_has_lost_a_write() {
    let cluster = start_with(setup().expecting_differences().set("store.compare_interval=0s"), "").await;
    let (file, member) = (table_at_rest(&cluster).await, cluster.others(cluster.primary().await)[0]);
    let notes = Notes::place(&data_directory(&cluster, member), &file);
    let file = data_directory(&cluster, member).join(file);
    let before = std::fs::read(&file).unwrap();
    // The page is full, so the row moves to another.
    for sql in ["UPDATE t SET id = id WHERE ctid = '(3,1)'", "VACUUM FREEZE t"] {
        Session::on_primary(&cluster).await.run(sql).await;
    }
    checkpoint_everywhere(&cluster).await;
    let payments = Payments::start(&cluster).await;
    assert!(cluster.synod("verify").await.ok().contains("3 stores hold the same"));
    payments.check(&cluster).await;

    cluster.stop(store(member)).await;
    overwrite(&file, 3 * 8192, &before[3 * 8192..4 * 8192]);
    // Otherwise the member would find the page before the comparison does.
    std::fs::remove_file(notes).unwrap();
    cluster.edit(member, |config| config.store.compare_interval = Duration::from_secs(3600));
    cluster.restart(store(member)).await;
    cluster.wait_until_settled().await;
    let verdict = cluster.synod("verify").await;
    assert!(verdict.code == Some(1) && verdict.stdout.contains("public.t, page 3"), "{}", verdict.stdout);

    // Only this member leads a comparison.
    wait_until("a switchover", async || {
        cluster.synod(&format!("switchover --to {member}")).await.code == Some(0)
    })
    .await;
    cluster.wait_for_output(store(member), "rebuilt from a checkpoint").await;
    assert_eq!(Session::on(&cluster, member).await.run(ROWS).await, ALL_ROWS);
}

/// An old version of a page has a valid checksum.
#[tokio::test]
async fn a_page_whose_last_write_the_disk_has_lost_is_never_served() {
    let cluster = start_with(setup().expecting_differences().set("store.compare_interval=0s"), "").await;
    let (file, member) = (table_at_rest(&cluster).await, cluster.others(cluster.primary().await)[0]);
    let file = data_directory(&cluster, member).join(file);
    let before = std::fs::read(&file).unwrap();
    for sql in ["DELETE FROM t WHERE id = 1", "VACUUM FREEZE t"] {
        Session::on_primary(&cluster).await.run(sql).await;
    }
    checkpoint_everywhere(&cluster).await;

    cluster.stop(store(member)).await;
    overwrite(&file, 0, &before[..8192]);
    cluster.restart(store(member)).await;
    let answer = Session::on(&cluster, member).await.try_run("SELECT min(id) FROM t").await;
    assert_ne!(answer, Ok(vec!["1".into()]), "the old page is served");
    cluster.wait_for_output(store(member), "is older than it was written").await;
    cluster.wait_for_output(store(member), "rebuilt from a checkpoint").await;
    assert_eq!(read_everywhere(&cluster, "SELECT min(id) FROM t").await, ["2"]);
}
