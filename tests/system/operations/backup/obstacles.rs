//! Commands that meet a full disk, a place that does not answer, or what is left of an earlier run.

use std::fs::{self, File};
use std::path::Path;

use rand::distr::{Alphanumeric, SampleString};
use rustix::process::Signal;
use tokio::time::timeout;

use super::{Place, scalar};
use crate::operations::runbook::disputes::{ACCOUNTS, OPENING};
use crate::promises::filling_disks::SmallDisk;
use crate::support::*;

#[tokio::test]
async fn prune_makes_room_in_a_full_place() {
    if !SmallDisk::may_mount().await {
        return;
    }
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    let _disk = SmallDisk::mount(place.name.clone().into(), 8 << 20).await;
    // The second round needs what the first has used up.
    for (round, change) in [ACCOUNTS, OPENING].into_iter().enumerate() {
        if round == 0 {
            place.back_up(&cluster).await;
        }
        cluster.write(change).await;
        place.back_up(&cluster).await;
        let filler = Path::new(&place.name).join("filler");
        assert!(fs::write(&filler, vec![1; 8 << 20]).is_err());
        assert!(place.synod("backup prune --from PLACE --keep 1").await.ok().contains("dropped: 1"));
        fs::remove_file(filler).unwrap();
    }
    assert_eq!(scalar(&place.restore(1, "").await, "SELECT COUNT(*) FROM account").await, "3");
}

#[tokio::test]
async fn an_archiver_that_must_leave_commits_out_exits_with_1() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    let archiver = place.follow(&cluster).await;
    let lock = File::open(Path::new(&place.name).join(".lock")).unwrap();
    lock.lock().unwrap();
    cluster.write(ACCOUNTS).await;
    archiver.signal(Signal::TERM);
    archiver.wait_for_output("the log may reach further").await;
    drop(lock);
    archiver.finish().await.fails(1, "the log may reach further");
}

#[tokio::test]
async fn a_restore_that_ends_while_it_writes_the_members_starts_over() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    cluster.write(&format!("{ACCOUNTS}; {OPENING}")).await;
    place.back_up(&cluster).await;
    let new = Cluster::laid_out_in(Home::new(1), "restored");
    let layout = format!("--dir {} --port {} --members 2 --password {PASSWORD}", new.folder, new.ports.0);
    let restore = format!("restore --from PLACE {layout} --set store.memory=64MiB --set store.threads=2");
    // This ends it after the members have their rows, and it cleans up no more than if it were killed.
    fs::create_dir_all(new.folder.router_file()).unwrap();
    place.synod(&restore).await.fails(1, "router.toml");
    fs::remove_dir(new.folder.router_file()).unwrap();
    assert_eq!(new.folder.members().len(), 2);

    place.synod(&restore).await.ok();
    place.synod(&restore).await.fails(1, "already holds a cluster");
    new.synod("up").await.ok();
    assert_eq!(scalar(&new, "SELECT COUNT(*) FROM account").await, "3");
}

/// The link needs over six seconds for the transaction, and three of silence end a subscription.
#[tokio::test]
async fn a_transaction_that_is_long_on_its_way_is_archived_and_printed() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    cluster.write("CREATE TABLE t (id INT PRIMARY KEY, text LONGTEXT)").await;
    let text = Alphanumeric.sample_string(&mut rand::rng(), 256 << 10);
    cluster.write(&format!("INSERT INTO t VALUES (1, '{text}')")).await;
    let near = cluster.folder.address(log(1)).unwrap();
    let (far, file) = (thin_link_to(near).await, cluster.folder.admin_file().with_file_name("far.toml"));
    let config = fs::read_to_string(cluster.folder.admin_file()).unwrap();
    assert!(config.contains(&near.to_string()));
    fs::write(&file, config.replace(&near.to_string(), &far.to_string())).unwrap();

    let _archiver = place.spawn(&format!("backup follow --config {} --to PLACE", file.display()));
    let tail = format!("tail --config {} --from 1", file.display());
    let ((), printed) = tokio::join!(place.catch_up(&cluster), timeout(PATIENCE, synod(&tail)));
    assert!(printed.expect("it never got past the transaction").ok().contains(&text));
}
