//! Archives that are written by hand, with no cluster. Transaction N is committed at time 10 N.

use std::fs;
use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use synod_types::{Batch, BatchBuilder, ClusterId, Epoch, MemberId, Position, Timestamp, Tip, TxnId};
use tempfile::TempDir;
use tokio::sync::mpsc;

use crate::pieces::Tree;
use crate::segment::Segment;
use crate::*;

const ROWS: &[u8] = b"0123456789";

struct Fixture {
    dir: TempDir,
    archive: Archive,
}

/// Transactions of the one history that most tests share. Their IDs have even numbers.
fn history(positions: RangeInclusive<u64>) -> Batch {
    fork(Tip::default(), Epoch(11), *positions.end()).split(Position(positions.start() - 1)).1.unwrap()
}

fn fork(after: Tip, epoch: Epoch, through: u64) -> Batch {
    let mut builder = BatchBuilder::new(epoch, after);
    for position in after.position.0 + 1..=through {
        builder.set_time(Timestamp(10 * position));
        builder.push(2 * position, b"payment");
    }
    builder.take().unwrap()
}

impl Fixture {
    /// Backups at 10 and 25, and the log from 1 to 40 in four segments.
    async fn new() -> Self {
        let this = Self::empty().await;
        for first in [1, 11, 21, 31] {
            this.add(history(first..=first + 9)).await;
        }
        this.back_up(10).await;
        this.back_up(25).await;
        this
    }

    async fn empty() -> Self {
        let dir = TempDir::new().unwrap();
        let place = Place::open(dir.path().to_str().unwrap()).unwrap();
        let archive =
            Archive::open_or_begin(place, ClusterId(7), async || Ok(Catalog::default())).await.unwrap();
        Self { dir, archive }
    }

    async fn add(&self, batch: Batch) {
        let (after, through) = (batch.after().position, batch.through());
        Segment::write(&self.archive, vec![batch], &[]).await.unwrap();
        let count = |catalog: &mut Catalog| {
            catalog.begin_stretch(after);
            catalog.extend(after, through);
        };
        self.archive.update(count).await.unwrap();
    }

    async fn back_up(&self, position: u64) {
        let backup = Backup {
            position: Position(position),
            member: MemberId::new(1),
            checkpoint: 0,
            witness: Tip::default(),
            taken_at: Timestamp(10 * position),
            bytes: ROWS.len() as u64,
            piece_bytes: 4,
            is_whole: true,
            skipped: Vec::new(),
            standing: Standing::Unconfirmed,
            confirmed_from: None,
            needs_witness: true,
            is_borne_out: false,
            source: None,
            unknown: Default::default(),
        };
        let files = [("a", 3), ("empty", 0), ("d/b", 7)].map(|(name, size)| (name.into(), size)).into();
        self.archive
            .write_json(&backup.manifest_file(), &Tree { folders: vec!["d".into()], files })
            .await
            .unwrap();
        for (file, range) in backup.pieces() {
            self.archive.write(&file, ROWS[range.start as usize..range.end as usize].into()).await.unwrap();
        }
        self.archive.update(|catalog| catalog.backups.push(backup.clone())).await.unwrap();
    }

    async fn inventory(&self) -> Result<Inventory> {
        Inventory::read(Archive::open(self.archive.place.clone()).await?).await
    }

    /// The position of the backup that was used, and the tip of the log that was sent after it.
    async fn restore(&self, point: Point) -> Result<(u64, Option<Tip>)> {
        let (inventory, target) = (self.inventory().await?, TempDir::new().unwrap());
        let position = inventory.locate(point).await?;
        let plan = inventory.plan(inventory.backups_for(position)?[0], position)?;
        plan.fetch_rows(target.path()).await?;
        assert_eq!(
            ["a", "empty", "d/b"].map(|name| fs::read(target.path().join(name)).unwrap()).concat(),
            ROWS
        );
        let (sender, mut batches) = mpsc::channel(100);
        let (tip, mut position) = (plan.send_log(sender).await?, plan.backup.position);
        while let Some(batch) = batches.recv().await {
            assert_eq!(std::mem::replace(&mut position, batch.through().position), batch.after().position);
        }
        assert_eq!(position, plan.position);
        Ok((plan.backup.position.0, tip))
    }

    async fn reached(&self, point: Point) -> u64 {
        let (backup, tip) = self.restore(point).await.unwrap();
        tip.map_or(backup, |tip| tip.position.0)
    }

    async fn is_whole(&self) -> bool {
        let Ok(mut inventory) = self.inventory().await else { return false };
        inventory.read_log(Position(0)).await;
        for backup in inventory.catalog.backups.clone() {
            inventory.read_backup(&backup).await;
        }
        inventory.problems.is_empty()
    }

    async fn prune(&self, keep: Keep) -> Result<Pruned> {
        let restore = async |inventory: &Inventory, backup: &Backup, position| {
            inventory
                .plan(backup, position)?
                .fetch_rows(TempDir::new()?.path())
                .await
                .map(|()| crate::Proof::Unopposed)
        };
        prune(&self.archive, keep, restore).await
    }

    fn path(&self, file: &str) -> PathBuf {
        self.dir.path().join(file)
    }

    async fn files(&self) -> Vec<PathBuf> {
        let files =
            self.archive.place.list("").await.unwrap().into_iter().filter(|file| !file.starts_with('.'));
        files.map(|file| self.dir.path().join(file)).collect()
    }
}

fn at(position: u64) -> Point {
    Point::Position(Position(position))
}

fn before(number: u64) -> Point {
    Point::Before(TxnId { epoch: Epoch(11), number })
}

#[tokio::test]
async fn every_point_is_restored_from_the_closest_backup() {
    let fixture = Fixture::new().await;
    for position in 10..=40 {
        let backup = if position < 25 { 10 } else { 25 };
        let tip = (position > backup).then(|| history(1..=position).through());
        assert_eq!(fixture.restore(at(position)).await.unwrap(), (backup, tip));
        assert_eq!(fixture.reached(Point::Time(Timestamp(10 * position))).await, position);
    }
    for position in 11..=40 {
        assert_eq!(fixture.reached(Point::Time(Timestamp(10 * position - 1))).await, position - 1);
        assert_eq!(fixture.reached(before(2 * position)).await, position - 1);
    }
    assert_eq!(fixture.reached(Point::Latest).await, 40);
}

#[tokio::test]
async fn a_point_that_is_not_held_is_refused_and_never_rounded() {
    let fixture = Fixture::new().await;
    let refusal = async |point| fixture.restore(point).await.unwrap_err();
    for point in [at(9), at(41), before(20), Point::Time(Timestamp(99))] {
        assert!(matches!(refusal(point).await, Error::NotRestorable { .. }), "{point:?}");
    }
    assert!(matches!(refusal(Point::Time(Timestamp(401))).await, Error::TimeTooLate { .. }));
    assert!(matches!(refusal(before(33)).await, Error::UnknownTransaction(_)));
}

/// Such rows were adopted or restored, and nothing says when they were committed.
#[tokio::test]
async fn the_rows_that_a_cluster_was_founded_with_are_not_taken_for_those_of_an_earlier_time() {
    let fixture = Fixture::empty().await;
    fixture.back_up(10).await;
    fixture.add(fork(Tip::inherited(ClusterId(7), Epoch::INHERITED, Position(10)), Epoch(11), 20)).await;
    assert!(matches!(fixture.restore(Point::Time(Timestamp(99))).await, Err(Error::TimeNotArchived(_))));
    assert_eq!(fixture.reached(Point::Time(Timestamp(100))).await, 10);
}

#[tokio::test]
async fn each_missing_cut_altered_or_swapped_file_is_found_and_never_restored() {
    let fixture = Fixture::new().await;
    let files = fixture.files().await;
    assert_eq!(files.len(), 14);
    for (index, file) in files.iter().enumerate() {
        let whole = fs::read(file).unwrap();
        let mut altered = whole.clone();
        altered[whole.len() / 2] ^= 1;
        let other = fs::read(&files[(index + 1) % files.len()]).unwrap();
        for damage in [None, Some(whole[..whole.len() - 1].to_vec()), Some(altered), Some(other)] {
            damage.map_or_else(|| fs::remove_file(file), |bytes| fs::write(file, bytes)).unwrap();
            assert!(!fixture.is_whole().await, "{file:?}");
            // Between them, these two need every file but the first segment and one of the catalog's.
            let is_refused =
                fixture.restore(at(24)).await.is_err() || fixture.restore(Point::Latest).await.is_err();
            let spare = [&first_segment(&fixture).await, "catalog", "catalog-copy"];
            assert_eq!(is_refused, !spare.iter().any(|spare| file.ends_with(spare)), "{file:?}");
            fs::write(file, &whole).unwrap();
        }
    }
    assert!(fixture.is_whole().await);
}

async fn first_segment(fixture: &Fixture) -> String {
    let listed = fixture.archive.place.list("log").await.unwrap();
    let first = format!(
        "log/{:020}_{}_10_{}_100_11_2_20",
        0,
        Tip::default().checksum,
        history(1..=10).through().checksum
    );
    assert!(
        listed.len() < 4 || listed.contains(&first),
        "a segment's name is part of the format: {listed:?}"
    );
    first
}

#[tokio::test]
async fn a_missing_segment_costs_only_the_points_that_need_it() {
    let fixture = Fixture::new().await;
    fs::remove_file(fixture.dir.path().join(fixture.inventory().await.unwrap().segments[1].file())).unwrap();
    let refusal = fixture.restore(at(11)).await.unwrap_err();
    assert_eq!(refusal.to_string(), "the archived log is missing from position 11 to 20");
    assert_eq!([fixture.reached(at(10)).await, fixture.reached(Point::Latest).await], [10, 40]);
}

#[tokio::test]
async fn a_gap_is_never_crossed_and_a_new_backup_heals_it() {
    let fixture = Fixture::new().await;
    fixture.add(history(51..=60)).await;
    assert!(fixture.archive.catalog().await.unwrap().has_gap() && fixture.is_whole().await);
    assert!(matches!(fixture.restore(Point::Latest).await, Err(Error::EndNotRestorable { .. })));
    assert!(matches!(fixture.restore(at(55)).await, Err(Error::NotRestorable { .. })));
    assert!(matches!(fixture.restore(Point::Time(Timestamp(450))).await, Err(Error::TimeNotArchived(_))));

    fixture.back_up(52).await;
    let inventory = fixture.inventory().await.unwrap();
    assert_eq!(
        inventory.describe_coverage(),
        "the archive covers positions 10 to 40, and positions 52 to 60"
    );
    assert!(!inventory.catalog.has_gap());
    assert_eq!(fixture.reached(Point::Latest).await, 60);
}

/// An archiver was killed between writing a segment and counting it, and a forced recovery then gave its end up.
#[tokio::test]
async fn a_segment_that_was_never_counted_is_passed_over_once_the_log_has_gone_on_without_it() {
    let fixture = Fixture::new().await;
    Segment::write(&fixture.archive, vec![history(41..=50)], &[]).await.unwrap();
    assert_eq!(fixture.reached(Point::Latest).await, 50);
    fixture.add(history(41..=44)).await;
    assert_eq!(fixture.reached(Point::Latest).await, 44);
    let forced = fork(history(1..=44).through(), Epoch(2_000_011), 60);
    fixture.add(forced.clone()).await;
    let expected = forced.split(Position(50)).0.map(|batch| batch.through());
    assert_eq!(fixture.restore(at(50)).await.unwrap().1, expected);
}

#[tokio::test]
async fn pruning_keeps_every_point_that_it_lists_and_the_files_of_others() {
    let fixture = Fixture::new().await;
    fixture.add(history(51..=60)).await;
    fixture.back_up(55).await;
    fixture.back_up(70).await;
    fs::write(fixture.dir.path().join("backups/notes.txt"), "not Synod's").unwrap();
    let day = Duration::from_secs(86_400);
    for (keep, oldest, files) in [
        (Keep::Window(day * 36_500), 10, 23),
        (Keep::Backups(3), 25, 18),
        (Keep::Backups(2), 55, 12),
        (Keep::Window(day), 70, 7),
    ] {
        fixture.prune(keep).await.unwrap();
        let restorable = fixture.inventory().await.unwrap().coverage().ranges().to_vec();
        assert_eq!((restorable[0].start().0, fixture.files().await.len()), (oldest, files));
        for position in restorable.iter().flat_map(|range| range.start().0..=range.end().0) {
            assert_eq!(fixture.reached(at(position)).await, position);
        }
        assert!(fixture.is_whole().await);
    }
    fixture.add(history(61..=80)).await;
    assert_eq!(fixture.reached(Point::Latest).await, 80, "the archiver goes on where it was");
}

#[tokio::test]
async fn pruning_removes_only_the_archives_own_files_and_drafts() {
    let fixture = Fixture::new().await;
    let ours = ["backups/25-0000000000000000/00000001#1".into(), first_segment(&fixture).await + "#12"];
    let theirs = [
        "backups/old/ledger/payments#P#p2025.ibd",
        "backups/old/notes#1",
        "backups/10-0000000000000000/manifest#mine",
        "backups/10-0000000000000000/1",
        "backups/7-01/00000000",
        "backups/7-01/manifest",
        "log/#1",
        "log/old/mysqld.log#2",
    ];
    for file in ours.iter().map(String::as_str).chain(theirs).map(|file| fixture.path(file)) {
        fs::create_dir_all(file.parent().unwrap()).unwrap();
        fs::File::create(file).unwrap().set_modified(std::time::SystemTime::UNIX_EPOCH).unwrap();
    }
    assert_eq!(fixture.prune(Keep::Backups(1)).await.unwrap().backups, 1);
    assert_eq!(Vec::from_iter(theirs.into_iter().filter(|file| !fixture.path(file).exists())), [""; 0]);
    assert!(ours.iter().all(|file| !fixture.path(file).exists()));
}

#[tokio::test]
async fn a_backup_that_nothing_vouches_for_does_not_replace_a_better_one() {
    use Standing::*;
    for (standings, kept) in [
        ([Confirmed, Confirmed, Unconfirmed], 2),
        ([Confirmed, Unconfirmed, Suspect], 3),
        ([Suspect, Unconfirmed, Suspect], 2),
        ([Suspect, Suspect, Suspect], 3),
        ([Confirmed, Suspect, Confirmed], 1),
    ] {
        // No log leads from one to the next, so they cannot be compared.
        let fixture = Fixture::empty().await;
        for position in [10, 20, 30] {
            fixture.back_up(position).await;
        }
        let judge = |catalog: &mut Catalog| {
            catalog.backups.iter_mut().zip(standings).for_each(|(backup, it)| backup.standing = it);
        };
        fixture.archive.update(judge).await.unwrap();
        assert_eq!(3 - fixture.prune(Keep::Backups(1)).await.unwrap().backups, kept, "{standings:?}");
    }
}

/// MariaDB's copy may take hours, and has the rows as they are at its end.
#[tokio::test]
async fn a_backup_that_was_begun_before_the_window_and_ended_in_it_does_not_cover_it() {
    let fixture = Fixture::new().await;
    fixture.archive.update(|catalog| catalog.backups[1].witness.time = Timestamp::now()).await.unwrap();
    assert_eq!(fixture.prune(Keep::Window(Duration::from_secs(3600))).await.unwrap().backups, 0);
}

#[tokio::test]
async fn a_good_backup_is_not_pruned_for_one_that_cannot_be_restored() {
    let fixture = Fixture::new().await;
    fs::write(fixture.path("backups/25-0000000000000000/00000001"), "").unwrap();
    assert!(matches!(fixture.prune(Keep::Backups(1)).await, Err(Error::Unproven(_))));
    assert_eq!(fixture.files().await.len(), 14);
    assert_eq!(fixture.reached(at(24)).await, 24);
}

#[tokio::test]
async fn an_older_version_of_either_catalog_file_loses_nothing_and_the_next_change_mends_it() {
    for file in ["catalog", "catalog-copy"] {
        let fixture = Fixture::new().await;
        let older = fs::read(fixture.path(file)).unwrap();
        fixture.add(history(41..=50)).await;
        fixture.back_up(45).await;
        fs::write(fixture.path(file), older).unwrap();
        assert_eq!(fixture.restore(Point::Latest).await.unwrap().0, 45);

        fixture.add(history(51..=60)).await;
        assert!(fixture.is_whole().await);
        let other = if file == "catalog" { "catalog-copy" } else { "catalog" };
        fs::remove_file(fixture.path(other)).unwrap();
        assert_eq!(fixture.restore(Point::Latest).await.unwrap(), (45, Some(history(1..=60).through())));
    }
}

/// The place was copied while it was in use, say.
#[tokio::test]
async fn if_both_catalog_files_are_older_the_end_is_whole_or_refused_and_nothing_is_pruned() {
    let fixture = Fixture::new().await;
    let older = ["catalog", "catalog-copy"].map(|file| (file, fs::read(fixture.path(file)).unwrap()));
    fixture.add(history(41..=50)).await;
    fixture.add(history(51..=60)).await;
    for (file, bytes) in older {
        fs::write(fixture.path(file), bytes).unwrap();
    }
    assert_eq!(fixture.restore(Point::Latest).await.unwrap(), (25, Some(history(1..=60).through())));
    assert_eq!(fixture.reached(Point::Time(Timestamp(555))).await, 55);
    assert!(fixture.is_whole().await);
    assert!(matches!(fixture.prune(Keep::Backups(1)).await, Err(Error::StaleCatalog(_))));

    fs::remove_file(fixture.path(&fixture.inventory().await.unwrap().segments[4].file())).unwrap();
    assert!(matches!(fixture.restore(Point::Latest).await, Err(Error::StaleCatalog(Position(60)))));
    assert!(matches!(fixture.prune(Keep::Backups(1)).await, Err(Error::StaleCatalog(_))));
    assert!(!fixture.is_whole().await);
    assert_eq!(fixture.reached(at(40)).await, 40);
}

#[tokio::test]
async fn segments_beyond_the_catalog_bring_their_voids_and_must_be_sound_and_of_one_history() {
    let fixture = Fixture::new().await;
    Segment::write(&fixture.archive, vec![history(41..=44)], &[]).await.unwrap();
    Segment::write(&fixture.archive, vec![history(41..=50)], &[Position(30)]).await.unwrap();
    assert_eq!(fixture.reached(Point::Latest).await, 50);
    let inventory = fixture.inventory().await.unwrap();
    assert_eq!(inventory.plan(inventory.backups()[0], Position(50)).unwrap().voids, [Position(30)].into());

    let last = fixture.path(&inventory.segments[4].file());
    let whole = fs::read(&last).unwrap();
    fs::write(&last, &whole[1..]).unwrap();
    assert!(matches!(fixture.restore(Point::Latest).await, Err(Error::StaleCatalog(Position(50)))));
    fs::write(&last, whole).unwrap();

    let forced = fork(history(1..=44).through(), Epoch(2_000_011), 48);
    Segment::write(&fixture.archive, vec![forced], &[]).await.unwrap();
    assert!(matches!(fixture.restore(Point::Latest).await, Err(Error::StaleCatalog(Position(50)))));
    assert!(!fixture.is_whole().await);
    assert_eq!(fixture.reached(at(40)).await, 40);
}

/// An archiver was killed before it counted a segment, a forced recovery gave that up, and only a backup was taken since.
#[tokio::test]
async fn a_segment_beyond_the_catalog_is_passed_over_if_a_backup_is_of_another_history() {
    let forced = fork(history(1..=40).through(), Epoch(2_000_011), 45);
    for (witness, end) in [(history(1..=45).through(), 50), (forced.through(), 45)] {
        let fixture = Fixture::new().await;
        Segment::write(&fixture.archive, vec![history(41..=50)], &[]).await.unwrap();
        fixture.back_up(45).await;
        fixture.archive.update(|catalog| catalog.backups[2].witness = witness).await.unwrap();
        assert_eq!(fixture.reached(Point::Latest).await, end);
    }
}

#[tokio::test]
async fn an_archive_from_before_the_catalog_had_a_copy_is_read_and_gets_one() {
    let fixture = Fixture::new().await;
    let mut old: serde_json::Value = fixture.archive.read_json("catalog").await.unwrap();
    old.as_object_mut().unwrap().remove("revision").unwrap();
    fixture.archive.write_json("catalog", &old).await.unwrap();
    fs::remove_file(fixture.path("catalog-copy")).unwrap();
    assert!(fixture.is_whole().await);
    assert_eq!(fixture.reached(Point::Latest).await, 40);

    fixture.archive.settled_catalog().await.unwrap();
    fs::remove_file(fixture.path("catalog")).unwrap();
    assert_eq!(fixture.reached(Point::Latest).await, 40);
}

#[tokio::test]
async fn another_cluster_may_not_write_there_even_once_the_catalog_is_lost() {
    let fixture = Fixture::new().await;
    let place = &fixture.archive.place;
    let begin =
        async || Archive::open_or_begin(place.clone(), ClusterId(8), async || Ok(Catalog::default())).await;
    assert!(matches!(begin().await, Err(Error::Foreign { .. })));
    fs::remove_file(fixture.path("catalog")).unwrap();
    assert!(matches!(begin().await, Err(Error::Foreign { .. })));
    fs::remove_file(fixture.path("catalog-copy")).unwrap();
    assert!(matches!(begin().await, Err(Error::Missing(_))));
}

#[tokio::test]
async fn changes_to_the_catalog_lose_neither_each_other_nor_a_later_releases_fields() {
    let fixture = Fixture::new().await;
    let mut grown: serde_json::Value = fixture.archive.read_json("catalog").await.unwrap();
    grown["key"] = "7".into();
    grown["backups"][0]["label"] = "audit".into();
    fixture.archive.write_json("catalog", &grown).await.unwrap();
    futures_util::future::join_all((30..40).map(|position| fixture.back_up(position))).await;
    let after: serde_json::Value = fixture.archive.read_json("catalog").await.unwrap();
    assert_eq!((&after["key"], &after["backups"][0]), (&grown["key"], &grown["backups"][0]));
    assert_eq!(after["backups"].as_array().unwrap().len(), 12);
}
