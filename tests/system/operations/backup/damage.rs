//! Archives whose files are lost, damaged or out of date, and backups of rows that were damaged already.

use std::fs;
use std::path::{Path, PathBuf};

use futures_util::{StreamExt, stream};
use rustix::process::Signal;
use serde_json::{Value, json};

use super::{Place, add_ballast, end_of_log, scalar};
use crate::support::*;

const CATALOGS: [&str; 2] = ["catalog", "catalog-copy"];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Missing,
    Damaged,
    Older,
}

/// An archive with two backups, and segments before, between and after them.
struct Small {
    place: Place,
    /// The same archive as it was before its second backup.
    earlier: Place,
    oldest: u64,
    newest: u64,
    end: u64,
}

impl Place {
    fn path(&self, file: impl AsRef<Path>) -> PathBuf {
        Path::new(&self.name).join(file)
    }

    fn copy(&self) -> Self {
        let copy = Self::folder();
        copy_folder(self.name.as_ref(), copy.name.as_ref());
        copy
    }

    fn files(&self) -> Vec<PathBuf> {
        let files = files_in(self.name.as_ref())
            .into_iter()
            .filter(|file| !file.ends_with(".lock") && !file.ends_with(".reserve"));
        files.map(|file| file.strip_prefix(&self.name).unwrap().to_owned()).collect()
    }
}

impl Small {
    async fn on(engine: Engine) -> Self {
        let (cluster, place) = (engine.cluster(1).start().await, Place::folder());
        cluster.write("CREATE TABLE IF NOT EXISTS t (id INT PRIMARY KEY)").await;
        let add_segment = async |id| {
            cluster
                .write(&format!("BEGIN; DELETE FROM t WHERE id = {id}; INSERT INTO t VALUES ({id}); COMMIT"))
                .await;
            place.follow(&cluster).await.stop().await;
            end_of_log(&cluster).await.0
        };
        let oldest = add_segment(1).await;
        place.back_up(&cluster).await;
        add_segment(2).await;
        let earlier = place.copy();
        let newest = add_segment(3).await;
        place.back_up(&cluster).await;
        add_segment(4).await;
        let end = add_segment(5).await;
        Self { place, earlier, oldest, newest, end }
    }

    /// Harms one file of a copy, and holds each command to what it must then say and do.
    async fn harm(&self, file: &Path, harm: Harm) {
        let (case, name) = (format!("{harm:?} {file:?}"), file.to_str().unwrap());
        let place = self.place.copy();
        match harm {
            Harm::Missing => delete(&place.path(file)),
            Harm::Damaged => flip_a_bit(&place.path(file)),
            Harm::Older => drop(fs::copy(self.earlier.path(file), place.path(file)).unwrap()),
        }

        let segment = name.strip_prefix("log/").map(|name| {
            let numbers: Vec<_> = name.split('_').collect();
            (numbers[0].parse::<u64>().unwrap(), numbers[2].parse::<u64>().unwrap())
        });
        let is_in_backup = |position| name.starts_with(&format!("backups/{position}-"));
        let survives = |position: &u64| match segment {
            Some((after, _)) if after >= self.newest => *position <= after,
            Some((after, through)) if through > self.oldest => *position <= after || *position >= self.newest,
            _ => !is_in_backup(self.oldest) || *position >= self.newest,
        };
        let surviving: Vec<u64> = (self.oldest..=self.end).filter(survives).collect();

        // A listing shows what is missing, and it takes a reading to show what is damaged.
        let listed = positions(&place.list().await["covered"]);
        let expected =
            if harm == Harm::Missing { surviving.clone() } else { (self.oldest..=self.end).collect() };
        assert_eq!(listed, expected, "{case}");
        let checked = place.synod("backup verify --checksums-only --from PLACE").await;
        // The copy is behind during every change, so that alone is no sign of harm.
        let is_noticed = (harm, name) != (Harm::Older, "catalog-copy");
        assert_eq!(checked.code, Some(is_noticed.into()), "{case}: {checked:?}");
        assert!(!checked.stdout.to_lowercase().contains("restorable"), "{case}: {checked:?}");

        let last = *surviving.last().unwrap();
        let (_, mut restore) = place.try_restore(1, "").await;
        if last < self.end {
            assert_eq!(restore.code, Some(1), "{case}: the restore has stopped short: {restore:?}");
            restore = place.try_restore(1, &format!("--position {last}")).await.1;
        } else if is_in_backup(self.newest) || (is_noticed && CATALOGS.contains(&name)) {
            assert!(restore.stderr.contains(name), "{case}: {restore:?}");
        }
        assert!(restore.stdout.contains(&format!("Restored up to position {last} ")), "{case}: {restore:?}");
    }
}

fn positions(ranges: &Value) -> Vec<u64> {
    let range = |range: &Value| range["first"].as_u64().unwrap()..=range["last"].as_u64().unwrap();
    ranges.as_array().unwrap().iter().flat_map(range).collect()
}

for_each_engine!(no_one_file_costs_more_than_its_own_points_or_shortens_a_restore);
async fn no_one_file_costs_more_than_its_own_points_or_shortens_a_restore(engine: Engine) {
    let small = Small::on(engine).await;
    let Small { place, earlier, oldest, newest, end } = &small;
    let mut cases = Vec::new();
    for file in place.files() {
        cases.extend([(file.clone(), Harm::Missing), (file.clone(), Harm::Damaged)]);
        if fs::read(earlier.path(&file)).is_ok_and(|older| older != fs::read(place.path(&file)).unwrap()) {
            cases.push((file, Harm::Older));
        }
    }
    let changing = cases.iter().filter(|(_, harm)| *harm == Harm::Older).count();
    assert_eq!(changing, CATALOGS.len(), "every other file is written once, and has no older version");
    stream::iter(&cases).for_each_concurrent(2, async |(file, harm)| small.harm(file, *harm).await).await;

    let verify = "backup verify --from PLACE --set store.memory=64MiB";
    assert!(place.synod(verify).await.ok().contains(&format!("Restorable: positions {oldest} to {end}.")));
    let last = place.synod(&format!("{verify} --last 1")).await.ok();
    assert!(last.contains(&format!("Restorable: positions {newest} to {end}.")), "{last}");

    // With the newest backup and the newest segment both damaged, the older backup goes as far as the log does.
    let files = place.files();
    flip_a_bit(&place.path(files.iter().filter(|file| file.starts_with("log")).max().unwrap()));
    let is_newest = |file: &&PathBuf| file.to_str().unwrap().starts_with(&format!("backups/{newest}-"));
    flip_a_bit(&place.path(files.iter().find(is_newest).unwrap()));
    let said = place.synod(verify).await.fails(1, "problems: 2").stdout;
    assert!(said.contains(&format!("Restorable: positions {oldest} to {}.", end - 1)), "{said}");
    let restored = place.restore(1, &format!("--position {}", end - 1)).await;
    assert_eq!(scalar(&restored, "SELECT COUNT(*) FROM t").await, "4");
}

/// A bucket has no lock, so a writer mends the catalog by compare-and-swap.
#[tokio::test]
async fn an_archiver_mends_either_catalog_file_in_a_bucket() {
    let cluster = Cluster::of(1).start().await;
    let (place, _server) = Place::bucket().await;
    place.back_up(&cluster).await;
    let first = end_of_log(&cluster).await;
    let endpoint = place.environment[0].split_once('=').unwrap().1;
    let older = place.dir.path().join("older").display().to_string();
    for file in CATALOGS {
        let url = format!("{endpoint}/backups/ledger/{file}");
        let curl = async |words: &[&str]| {
            let signed =
                ["--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "id:key", &url];
            run("curl", &[&signed, words].concat()).await.ok();
        };
        for harm in [Harm::Missing, Harm::Damaged, Harm::Older] {
            curl(&["--output", &older]).await;
            add_ballast(&cluster, 0..1).await;
            place.follow(&cluster).await.stop().await;
            match harm {
                Harm::Missing => curl(&["--request", "DELETE"]).await,
                Harm::Damaged => curl(&["--upload-file", "/etc/passwd"]).await,
                Harm::Older => curl(&["--upload-file", &older]).await,
            }
            let covered = json!([{"first": first, "last": end_of_log(&cluster).await}]);
            assert_eq!(place.list().await["covered"], covered, "{harm:?} {file}");
            let archiver = place.spawn(&format!("backup follow --dir {} --to PLACE", cluster.folder));
            let is_mended = async || place.synod("backup list --from PLACE").await.code == Some(0);
            wait_until("the file to be mended", is_mended).await;
            archiver.kill().await;
        }
    }
    place.synod("backup verify --from PLACE").await.ok();
}

#[tokio::test]
async fn a_place_that_is_empty_or_behind_is_refused_and_the_log_waits_for_the_real_one() {
    let (cluster, place) = (Cluster::of(1).start().await, Place::folder());
    add_ballast(&cluster, 0..1).await;
    place.follow(&cluster).await.stop().await;
    place.back_up(&cluster).await;
    let snapshot = place.copy();
    add_ballast(&cluster, 1..2).await;
    let archiver = place.follow(&cluster).await;
    let archived = Some(end_of_log(&cluster).await);
    let all_refuse = async |complaint| {
        for command in ["follow", "create"] {
            let line = format!("backup {command} --dir {} --to PLACE", cluster.folder);
            place.spawn(&line).finish().await.fails(1, complaint);
        }
        assert_eq!(cluster.status().await.archives[0].archived, archived);
    };

    // The place is exchanged for an older state of itself, under an archiver that runs.
    let unmounted = place.dir.path().join("unmounted");
    archiver.signal(Signal::STOP);
    fs::rename(&place.name, &unmounted).unwrap();
    fs::rename(&snapshot.name, &place.name).unwrap();
    archiver.signal(Signal::CONT);
    add_ballast(&cluster, 2..3).await;
    archiver.finish().await.fails(1, "ends earlier");
    all_refuse("ends earlier").await;
    fs::remove_dir_all(&place.name).unwrap();
    all_refuse("that place is empty").await;

    fs::remove_dir_all(&place.name).unwrap();
    fs::rename(&unmounted, &place.name).unwrap();
    place.follow(&cluster).await.stop().await;
    assert_eq!(scalar(&place.restore(1, "").await, "SELECT COUNT(*) FROM ballast").await, "3");

    // An operator who means to start again says so first.
    fs::remove_dir_all(&place.name).unwrap();
    place.synod(&format!("backup release --dir {} --to PLACE", cluster.folder)).await.ok();
    place.back_up(&cluster).await;
}

#[tokio::test]
async fn a_backup_of_a_damaged_page_is_not_restorable_and_costs_no_other() {
    archive_a_damaged_page(Engine::ROW_STORE, &[""]).await;
}

/// The scrub cannot check a compressed table's pages, so the server must.
#[tokio::test]
async fn a_backup_of_a_damaged_page_is_not_restorable_and_costs_no_other_on_mariadb() {
    archive_a_damaged_page(Engine::MARIADB, &["", "ALTER TABLE ballast ROW_FORMAT = COMPRESSED"]).await;
}

/// The page goes bad on the member's disk while its checkpoint waits to be read, so the archive's checksums are right.
async fn archive_a_damaged_page(engine: Engine, preparations: &[&str]) {
    let (cluster, place) = (engine.cluster(1).start().await, Place::folder());
    add_ballast(&cluster, 0..12).await;
    place.back_up(&cluster).await;
    let good = end_of_log(&cluster).await;
    for (round, preparation) in (0..).zip(preparations) {
        if !preparation.is_empty() {
            cluster.write(preparation).await;
        }
        add_ballast(&cluster, 12 + round..13 + round).await;
        place.follow(&cluster).await.stop().await;
        let slow = place.spawn(&format!("backup create --dir {} --to PLACE --rate 1MiB", cluster.folder));
        slow.wait_for_output("copying member").await;
        slow.kill().await;
        let unfinished = place.list().await["backups"].as_array().unwrap().last().unwrap()["name"].clone();
        fs::remove_dir_all(place.path("backups").join(unfinished.as_str().unwrap())).ok();
        damage_rows(&cluster.data(store(1)).join("outgoing"));
        place.back_up(&cluster).await;
        let end = end_of_log(&cluster).await;

        let modest = "--from PLACE --set store.memory=64MiB";
        place.synod("backup verify --checksums-only --from PLACE").await.ok();
        let said =
            place.synod(&format!("backup verify --last 1 {modest}")).await.fails(1, "has failed").stdout;
        assert!(!said.contains("Restorable"), "{said}");
        assert!(said.contains("ballast") || said.contains(".sst"), "it does not say what is damaged: {said}");
        place.synod(&format!("backup prune --keep 1 {modest}")).await.fails(1, "nothing was pruned");
        let (_, restore) = place.try_restore(1, "").await;
        assert!(restore.stderr.contains(&format!("fetching backup {good}-")), "{restore:?}");
        assert!(restore.ok().contains(&format!("up to position {end} ")));
    }
}

/// Damages the rows of `ballast` in a checkpoint. The file is replaced, since the row store's are links to its own.
fn damage_rows(outgoing: &Path) {
    let holds_rows =
        |file: &PathBuf| file.ends_with("ballast.ibd") || file.extension().is_some_and(|it| it == "sst");
    let file =
        files_in(outgoing).into_iter().filter(holds_rows).max_by_key(|it| it.metadata().unwrap().len());
    let file = file.unwrap();
    let mut bytes = fs::read(&file).unwrap();
    // A page of zeros is unused, and it would not matter.
    let used = (bytes.len() / 2..).find(|&at| bytes[at..at + 64].iter().all(|byte| *byte != 0)).unwrap();
    bytes[used] ^= 1;
    fs::remove_file(&file).unwrap();
    fs::write(&file, bytes).unwrap();
}
