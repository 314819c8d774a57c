//! What a restored cluster holds.

use serde_json::Value;
use synod_client::Client;
use synod_mysql_protocol::client::Connection;
use synod_types::Position;

use super::{Place, add_ballast, end_of_log, scalar, tail};
use crate::support::*;

for_each_engine!(a_table_that_is_dropped_under_load_comes_back_with_every_payment);
/// On the way, the primary and the archiver are each killed.
async fn a_table_that_is_dropped_under_load_comes_back_with_every_payment(engine: Engine) {
    let (cluster, place) = (engine.cluster(3).start().await, Place::folder());
    let payments = cluster.pay().await;
    let archiver = place.follow(&cluster).await;
    place.back_up(&cluster).await;
    cluster.write("CREATE TABLE IF NOT EXISTS later (id INT PRIMARY KEY)").await;
    let former = cluster.primary().await;
    cluster.kill_member(former);
    cluster.primary_other_than(former).await;
    payments.wait_for_more(100).await;
    place.catch_up(&cluster).await;
    archiver.kill().await;
    payments.wait_for_more(100).await;
    let archiver = place.follow(&cluster).await;

    payments.expect_errors();
    cluster.write("DROP TABLE IF EXISTS payments").await;
    let ledger = payments.finish().await;
    cluster.write("CREATE TABLE IF NOT EXISTS too_late (id INT PRIMARY KEY)").await;
    place.catch_up(&cluster).await;
    archiver.stop().await;
    place.synod("backup verify --from PLACE").await.ok();

    let lines = tail(&cluster, Position(1)).await;
    let text = |line: &Value, key: &str| line[key].as_str().unwrap().to_owned();
    assert!(lines.is_sorted_by_key(|line| text(line, "time")), "commit times went backward");
    let drop =
        lines.iter().position(|line| line["schema"].to_string().to_lowercase().contains("drop")).unwrap();
    let restored = place.restore(3, &format!("--before {}", text(&lines[drop], "id"))).await;
    assert_eq!(end_of_log(&restored).await, Position(drop as u64));
    ledger.check(&restored).await;
    assert_eq!(restored.write("SHOW TABLES").await.text().concat(), ["accounts", "later", "payments"]);

    // It is a cluster of its own, which fails over and takes writes, and takes no old ID for one of its own.
    restored.kill_member(restored.primary().await);
    restored.write("BEGIN; DELETE FROM later; INSERT INTO later VALUES (1); COMMIT").await;
    for id in [&lines[0], &lines[drop - 1], &lines[drop]].map(|line| text(line, "id")) {
        assert_eq!(scalar(&restored, &format!("SELECT synod_txn_status('{id}')")).await, "forgotten");
    }
    let old_primary = cluster.config(cluster.primary().await).log.listen.to_string();
    let refusal = Client::new(restored.credentials(former), old_primary).status().await.unwrap_err();
    assert!(matches!(refusal, synod_client::Error::Handshake(_)), "{refusal}");
    let mix = format!("backup create --dir {} --to PLACE", restored.folder);
    place.synod(&mix).await.fails(1, "give each cluster its own place");
}

#[tokio::test]
async fn a_large_transaction_is_restored_whole_or_not_at_all() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    add_ballast(&cluster, 0..4).await;
    place.back_up(&cluster).await;
    let first = end_of_log(&cluster).await.next();
    cluster.write("UPDATE ballast SET text = 'short'").await;
    place.follow(&cluster).await.stop().await;
    let parts = tail(&cluster, first).await;
    assert!(parts.len() > 3, "it was not sent in parts");

    let [middle, last] = [&parts[parts.len() / 2], &parts[parts.len() - 1]];
    for (point, changed) in [
        (format!("--position {}", middle["position"]), "0"),
        (format!("--before {}", last["id"].as_str().unwrap()), "0"),
        (format!("--time {}", last["time"].as_str().unwrap()), "4"),
    ] {
        let restored = place.restore(1, &point).await;
        let count = "SELECT COUNT(*) FROM ballast WHERE text = 'short'";
        assert_eq!(scalar(&restored, count).await, changed, "{point}");
        restored.write("UPDATE ballast SET text = 'short'").await;
        assert_eq!(scalar(&restored, count).await, "4", "the parts that were cut off are in the way");
        restored.synod("tail").await.ok();
    }
}

/// The log has the statement before its result. A replay has every privilege, and would carry it out.
#[tokio::test]
async fn a_restore_that_ends_at_a_denied_statement_does_not_run_it_on_mariadb() {
    let (cluster, place) = (Cluster::of(1).options(&["--engine", "mariadb"]).start().await, Place::folder());
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY, v INT)").await;
    place.back_up(&cluster).await;
    let position = end_of_log(&cluster).await.next();
    let denied = "CREATE DEFINER = root@localhost TRIGGER r BEFORE INSERT ON t FOR EACH ROW SET NEW.v = 0";
    cluster.connect_primary().await.query(denied).await.unwrap_err();
    place.follow(&cluster).await.stop().await;
    let lines = tail(&cluster, position).await;
    assert_eq!(lines[0]["schema"]["op"], "statement", "{lines:?}");

    let (restored, run) = place.try_restore(1, &format!("--position {position}")).await;
    assert!(run.ok().contains(&format!("up to position {}", position.next())));
    let database = restored.data(store(1)).join("engine/synod");
    assert_eq!(["t.frm", "r.TRN"].map(|file| database.join(file).exists()), [true, false]);
}

/// `synod tail` has two lines for a schema change, and an operator may take the ID from either.
#[tokio::test]
async fn a_restore_to_before_the_result_of_a_drop_keeps_the_table_on_mariadb() {
    let (cluster, place) = (Cluster::of(1).options(&["--engine", "mariadb"]).start().await, Place::folder());
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;
    place.back_up(&cluster).await;
    let position = end_of_log(&cluster).await.next();
    cluster.write("DROP TABLE IF EXISTS t").await;
    place.follow(&cluster).await.stop().await;
    let result = tail(&cluster, position).await.remove(1);
    let (restored, run) = place.try_restore(1, &format!("--before {}", result["id"].as_str().unwrap())).await;
    run.ok();
    assert!(restored.data(store(1)).join("engine/synod/t.frm").exists());
}

/// The first restore turns out to be of the wrong point, after clients have used it.
#[tokio::test]
async fn a_second_restore_does_not_take_the_ids_of_the_first_for_its_own() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    add_ballast(&cluster, 0..1).await;
    place.back_up(&cluster).await;
    let delete = async |restored: &Cluster| {
        restored.write("DELETE FROM ballast").await;
        tail(restored, end_of_log(restored).await).await[0]["id"].as_str().unwrap().to_owned()
    };
    let id = delete(&place.restore(1, "").await).await;
    // Epochs are taken from the time of day, to the second.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let second = place.restore(1, "").await;
    delete(&second).await;
    assert_eq!(scalar(&second, &format!("SELECT synod_txn_status('{id}')")).await, "forgotten");
}

#[tokio::test]
async fn a_restore_that_fails_says_why_and_leaves_nothing_to_start() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    place.synod("backup list --from PLACE").await.fails(1, "holds no archive");
    place.back_up(&cluster).await;
    add_ballast(&cluster, 0..1).await;
    let aborted = scalar(&cluster, "BEGIN; DELETE FROM ballast; SELECT synod_txn_id()").await;
    place.follow(&cluster).await.stop().await;
    let refuses = async |options: &str, code, complaint| {
        let (restored, run) = place.try_restore(1, options).await;
        run.fails(code, complaint);
        assert!(!restored.folder.path().exists() || files_in(restored.folder.path()).is_empty(), "{options}");
    };
    refuses(&format!("--before {aborted}"), 1, "it was aborted").await;
    refuses("--time 2020-01-01T00:00:00Z", 1, "does not reach back").await;
    refuses("--time 2200-01-01T00:00:00Z", 1, "the archived log ends at").await;
    refuses("--position 1000", 1, "the archive covers positions 1 to").await;
    refuses("--engine mariadb", 2, "only on rowstore").await;

    let around = place.dir.path().display().to_string();
    for dir in ["PLACE", "PLACE/log/new", &around] {
        place.synod(&format!("restore --from PLACE --dir {dir}")).await.fails(2, "the archive's folder");
    }
    place.synod("backup verify --from PLACE --scratch PLACE/new").await.fails(2, "the archive's folder");

    let files = files_in(place.name.as_ref());
    for file in &files {
        use std::os::unix::fs::PermissionsExt;
        assert_eq!(file.metadata().unwrap().permissions().mode() & 0o077, 0, "others can read {file:?}");
    }
    flip_a_bit(files.iter().find(|file| file.parent().unwrap().ends_with("log")).unwrap());
    place.synod("backup verify --from PLACE").await.fails(1, "cut short or altered");
    refuses("", 1, "cut short or altered").await;
}

/// Its epochs look forced, and the files of its router and of its operator still list the member that has left.
#[tokio::test]
async fn a_restored_cluster_is_still_believed_when_one_voter_is_left() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;
    place.back_up(&cluster).await;
    let restored = place.restore(2, "").await;
    restored.wait_until_settled().await;
    restored.synod("member remove 2").await.ok();

    let through_router = async || Connection::open(&restored.router_options()).await.ok();
    eventually("a route", through_router).await.query("INSERT INTO t VALUES (1)").await.unwrap();
    Place::folder().back_up(&restored).await;
}
