//! The store's folder: whose it is, and what lies where.
//!
//! ```text
//! identity      the format's version and the cluster's ID
//! engine/       the rows; a file `outvoted` among them says where a majority has others
//! binlog/       what this store sequenced as primary
//! incoming/     a checkpoint being fetched
//! outgoing/N/   a checkpoint being sent to member N; `outgoing/backup-P/` has the one for a backup to place P
//! repairs       how often this process has found damage, and rebuilt
//! retired/      rows that were replaced; removed once there are good ones again. `spare/` is taken back if no peer has any,
//!               and `damaged/` once an operator has renamed it to that
//! divergence    where the rows last diverged, until there are good ones again
//! comparison    how far the comparison with the other members has got, and what it has found
//! objections    the records at which other stores have stopped, until that is settled
//! diverged-T/   rows that the log or a majority contradicts; kept for the operator
//! ```
//!
//! Rows are replaced by renaming folders. A crash between two renames leaves no `engine/`, which
//! is an empty store and is rebuilt like any other.

use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use synod_config::Config;
use synod_segments::{Folder as _, FolderLock, RealFolder, reclaim};
use synod_types::{ClusterId, DiskSpace, Tip, codec};

use crate::Error;

const VERSION: u32 = 2;
const ENGINE: &str = "engine";
const DIVERGED: &str = "diverged-";
const SPARE: &str = "retired/spare";
const DAMAGED: &str = "retired/damaged";
const VERDICT: &str = "outvoted";

/// An engine puts this file among rows that somebody else has copied, and that may lack commits below their position.
/// It is empty if they look as a stop in good order leaves them. An operator vouches for the rows by removing it.
pub const DOUBTED: &str = "synod-origin-doubted";

/// Where a member's rows lie. Those that a cluster is founded with are put there before its first start.
pub fn engine_folder(config: &Config) -> PathBuf {
    config.store.dir.join(ENGINE)
}

/// Whether `path` is the folder of some cluster's store.
pub fn is_store_folder(path: &Path) -> bool {
    path.join("identity").is_file() && path.join(ENGINE).is_dir()
}

/// Copies the rows out of the folder of a store that is stopped, and changes nothing there.
pub fn copy_stopped_rows(store: &Path, to: &Path) -> io::Result<()> {
    let _lock = RealFolder::open(store)?.lock().map_err(|error| match error.kind() {
        io::ErrorKind::WouldBlock => io::Error::other("its store is running: stop that first"),
        _ => error,
    })?;
    if let Some(subject) = read_verdict(&store.join(ENGINE)) {
        return Err(io::Error::other(format!("a majority has outvoted those rows in {subject}")));
    }
    crate::copy_tree(&store.join(ENGINE), to)
}

/// Where the rows last diverged. It is kept on disk, because an engine may restart its process to change rows.
#[derive(Clone, Copy, serde::Serialize, serde::Deserialize)]
pub(crate) struct Divergence {
    pub tip: Tip,
    /// Those rows had themselves been made from the log after a divergence, and never caught up.
    pub is_repeated: bool,
}

/// Rows that a store has set aside for the operator.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct KeptRows {
    /// Their folder, on the member's machine.
    pub folder: String,
    /// The row or the definition in which a majority outvoted them. Without one, the log contradicted them.
    pub outvoted_in: Option<String>,
}

/// The folder, which no other process can take while this lives.
pub struct Folder {
    path: PathBuf,
    handle: RealFolder,
    _lock: FolderLock,
}

/// How often the rows have been repaired. An engine that starts over in order to change its folder, under the same
/// process ID, would lose these counts just when they matter. So they are kept on disk, until the process ends.
#[derive(Clone, Copy, Default, serde::Serialize, serde::Deserialize)]
pub struct Repairs {
    /// Times they were found damaged or diverged.
    pub damage: u64,
    /// Checkpoints installed.
    pub rebuilds: u64,
}

impl Folder {
    /// Takes the folder at `path`, creating it if need be.
    pub fn take(path: &Path, cluster: ClusterId) -> Result<Self, Error> {
        let handle = RealFolder::open(path)?;
        let lock = handle.lock().map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => Error::InUse(path.into()),
            _ => error.into(),
        })?;
        let folder = Self { path: path.into(), handle, _lock: lock };
        folder.claim(cluster)?;
        Ok(folder)
    }

    /// Checks that the folder belongs to this cluster. An identity file that is missing or damaged is simply
    /// written again, because it only serves to explain a mix-up. It is the running checksum that keeps
    /// another cluster's rows from being served.
    fn claim(&self, expected: ClusterId) -> Result<(), Error> {
        let path = self.path.join("identity");
        match load::<(u32, ClusterId)>(&path)? {
            Some((VERSION, found)) if found == expected => Ok(()),
            Some((VERSION, found)) => Err(Error::Foreign { folder: self.path.clone(), found, expected }),
            Some((version, _)) => {
                Err(Error::Incompatible(format!("{} has format version {version}", self.path.display())))
            }
            None => Ok(save(&path, &(VERSION, expected))?),
        }
    }

    /// The file system that it lies on, of which `reserve` bytes are to be kept free.
    pub fn disk(&self, reserve: u64) -> Option<DiskSpace> {
        self.handle.space().ok().map(|space| DiskSpace::new(space.total, space.free, reserve))
    }

    /// Where the engine keeps its files.
    pub fn engine(&self) -> PathBuf {
        self.path.join(ENGINE)
    }

    pub(crate) fn binlog(&self) -> PathBuf {
        self.path.join("binlog")
    }

    pub(crate) fn incoming(&self) -> PathBuf {
        self.path.join("incoming")
    }

    pub(crate) fn outgoing(&self) -> PathBuf {
        self.path.join("outgoing")
    }

    pub(crate) fn divergence(&self) -> io::Result<Option<Divergence>> {
        load(&self.path.join("divergence"))
    }

    pub(crate) fn set_divergence(&self, divergence: Divergence) -> io::Result<()> {
        save(&self.path.join("divergence"), &divergence)
    }

    /// If this fails, the next divergence only costs a checkpoint that the log could have saved.
    pub(crate) fn forget_divergence(&self) {
        let _ = fs::remove_file(self.path.join("divergence"));
    }

    pub(crate) fn comparison(&self) -> PathBuf {
        self.path.join("comparison")
    }

    pub(crate) fn objections(&self) -> PathBuf {
        self.path.join("objections")
    }

    /// Where a majority has outvoted the rows, if it has.
    pub(crate) fn verdict(&self) -> Option<String> {
        read_verdict(&self.engine())
    }

    /// Notes that the rows are outvoted in `subject`. The note lies among them, so one rename sets both aside.
    pub(crate) fn set_verdict(&self, subject: &str) -> io::Result<()> {
        create(&self.engine())?;
        replace(&self.engine().join(VERDICT), subject.as_bytes())
    }

    /// Whether the rows are [doubted](DOUBTED).
    pub(crate) fn is_doubted(&self) -> bool {
        self.mark_of_doubt().exists()
    }

    pub(crate) fn mark_of_doubt(&self) -> PathBuf {
        self.engine().join(DOUBTED)
    }

    /// Whether they are doubted, but look stopped. Few such copies lack anything.
    pub(crate) fn is_stopped_copy(&self) -> bool {
        self.mark_of_doubt().metadata().is_ok_and(|mark| mark.len() == 0)
    }

    pub(crate) fn end_doubt(&self) -> io::Result<()> {
        fs::remove_file(self.mark_of_doubt())?;
        fs::File::open(self.engine())?.sync_all()
    }

    pub(crate) fn kept_rows(&self) -> io::Result<Vec<KeptRows>> {
        let mut kept = Vec::new();
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(DIVERGED) {
                let path = entry.path();
                kept.push(KeptRows { folder: path.display().to_string(), outvoted_in: read_verdict(&path) });
            }
        }
        kept.sort_by(|a, b| a.folder.cmp(&b.folder));
        Ok(kept)
    }

    /// The repairs by this process.
    pub(crate) fn repairs(&self) -> Repairs {
        let stored = load::<(String, Repairs)>(&self.path.join("repairs")).ok().flatten();
        stored.filter(|(process, _)| *process == this_process()).unwrap_or_default().1
    }

    /// Counts a repair. The counts are only for metrics, so a failure to store them is no reason to stop.
    pub fn count_repair(&self, count: fn(&mut Repairs)) {
        let mut repairs = self.repairs();
        count(&mut repairs);
        let _ = save(&self.path.join("repairs"), &(this_process(), repairs));
    }

    /// Moves the rows out of the way. They are not removed yet, in case no peer has any.
    pub fn retire_engine(&self) -> io::Result<()> {
        self.retire(&self.engine()).map(drop)
    }

    /// Retires rows that are in doubt, but that the engine could judge for itself. They come back if no peer has any.
    pub fn retire_as_spare(&self) -> io::Result<()> {
        let spare = self.path.join(SPARE);
        self.retire(&spare)?;
        rename(&self.retire(&self.engine())?, &spare)
    }

    pub(crate) fn spare(&self) -> Option<PathBuf> {
        Some(self.path.join(SPARE)).filter(|spare| spare.exists())
    }

    /// Retires rows that seem damaged. The first since the store last served keep a name by which an operator can vouch for them.
    pub(crate) fn retire_as_damaged(&self) -> io::Result<()> {
        let retired = self.retire(&self.engine())?;
        if retired.exists() && self.damaged().is_none() {
            rename(&retired, &self.path.join(DAMAGED))?;
        }
        Ok(())
    }

    pub(crate) fn damaged(&self) -> Option<PathBuf> {
        Some(self.path.join(DAMAGED)).filter(|damaged| damaged.exists())
    }

    /// Removes the retired rows that have no name, but for the oldest. The others have never served, and would fill the disk if
    /// one rebuild after another failed.
    pub(crate) fn remove_later_retired(&self) -> io::Result<()> {
        let mut unnamed = self.retired()?;
        unnamed.retain(|rows| !rows.ends_with(SPARE) && !rows.ends_with(DAMAGED));
        unnamed.sort();
        unnamed.iter().skip(1).try_for_each(|rows| remove(rows))
    }

    /// Moves the rows out of the way for good: they may hold commits that exist nowhere else.
    pub fn keep_diverged_engine(&self) -> io::Result<PathBuf> {
        let kept = self.path.join(format!("{DIVERGED}{}", timestamp()));
        // An engine need not make its folder until it has something to store.
        fs::create_dir_all(self.engine())?;
        rename(&self.engine(), &kept)?;
        Ok(kept)
    }

    /// Removes the rows. They are moved first, so that a crash cannot leave half of them in place.
    pub fn remove_engine(&self) -> io::Result<()> {
        remove(&self.retire(&self.engine())?)
    }

    /// Makes a complete checkpoint the store's rows.
    pub fn install(&self, checkpoint: &Path) -> io::Result<()> {
        self.retire_engine()?;
        rename(checkpoint, &self.engine())
    }

    /// Retires what remains of any transfer, and lists everything retired. Nothing will use those paths
    /// again, so they can be deleted at any time.
    pub fn leftovers(&self) -> io::Result<Vec<PathBuf>> {
        for named in [self.incoming(), self.path.join(SPARE), self.path.join(DAMAGED)] {
            self.retire(&named)?;
        }
        self.retired()
    }

    fn retired(&self) -> io::Result<Vec<PathBuf>> {
        match fs::read_dir(self.path.join("retired")) {
            Err(error) if is_missing(&error) => Ok(Vec::new()),
            entries => entries?.map(|entry| Ok(entry?.path())).collect(),
        }
    }

    /// Moves `folder`, if it exists, to a new path, which it returns.
    fn retire(&self, folder: &Path) -> io::Result<PathBuf> {
        let retired = self.path.join("retired");
        let moved = retired.join(timestamp());
        if folder.exists() {
            fs::create_dir_all(&retired)?;
            rename(folder, &moved)?;
        }
        Ok(moved)
    }
}

fn read_verdict(rows: &Path) -> Option<String> {
    fs::read(rows.join(VERDICT)).ok().map(|subject| String::from_utf8_lossy(&subject).into())
}

/// The process's ID and the time at which it started, since in a container the ID is always the same.
fn this_process() -> String {
    let status = fs::read_to_string("/proc/self/stat").unwrap_or_default();
    let started = status.rsplit_once(") ").and_then(|(_name, fields)| fields.split(' ').nth(19));
    format!("{} {}", std::process::id(), started.unwrap_or_default())
}

fn timestamp() -> String {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros().to_string()
}

/// How many files are synced at a time.
pub(crate) const SIDE_BY_SIDE: usize = 64;

/// Does `work` on many files at a time. Their fsyncs then share the disk's flushes, where a database of hundreds of small
/// files would otherwise wait for one flush after another.
pub fn side_by_side<T: Sync>(files: &[T], work: impl Fn(&T) -> io::Result<()> + Sync) -> io::Result<()> {
    files.chunks(SIDE_BY_SIDE).try_for_each(|files| {
        std::thread::scope(|scope| {
            let workers = Vec::from_iter(files.iter().map(|file| scope.spawn(|| work(file))));
            workers.into_iter().try_for_each(|worker| worker.join().expect("file operations do not panic"))
        })
    })
}

/// Renames durably.
pub(crate) fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    fs::File::open(to.parent().expect("it lies in a folder"))?.sync_all()
}

/// Makes a folder durably, in a parent that exists.
pub(crate) fn create(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    fs::File::open(folder.parent().expect("it lies in a folder"))?.sync_all()
}

/// Removes a folder with all that it holds, if it exists.
pub(crate) fn remove(folder: &Path) -> io::Result<()> {
    reclaim::remove_dir_all(folder).or_else(|error| if is_missing(&error) { Ok(()) } else { Err(error) })
}

pub(crate) fn is_missing(error: &io::Error) -> bool {
    error.kind() == io::ErrorKind::NotFound
}

/// Replaces a small file with a checksummed value, atomically and durably.
pub(crate) fn save(path: &Path, value: &impl serde::Serialize) -> io::Result<()> {
    replace(path, &checksummed(value))
}

/// Like [`save`], for a value that can be recomputed. It waits for no disk, and a crash may lose the file.
pub(crate) fn jot(path: &Path, value: &impl serde::Serialize) -> io::Result<()> {
    let draft = path.with_extension("draft");
    fs::write(&draft, checksummed(value))?;
    fs::rename(draft, path)
}

fn checksummed(value: &impl serde::Serialize) -> Vec<u8> {
    let body = codec::encode(value);
    [&xxhash_rust::xxh3::xxh3_64(&body).to_le_bytes(), &body[..]].concat()
}

pub(crate) fn replace(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("draft");
    let mut file = fs::File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    rename(&draft, path)
}

/// Undoes [`save`]. A file that is missing or damaged gives `None`.
pub(crate) fn load<T: serde::de::DeserializeOwned>(path: &Path) -> io::Result<Option<T>> {
    let bytes = match fs::read(path) {
        Err(error) if is_missing(&error) => return Ok(None),
        read => read?,
    };
    bytes
        .split_first_chunk()
        .filter(|(checksum, body)| u64::from_le_bytes(**checksum) == xxhash_rust::xxh3::xxh3_64(body))
        .map_or(Ok(None), |(_, body)| codec::decode_stored(body))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_serves_one_process_and_one_cluster() {
        let dir = tempfile::tempdir().unwrap();
        let first = Folder::take(dir.path(), ClusterId(7)).unwrap();
        assert!(matches!(Folder::take(dir.path(), ClusterId(7)), Err(Error::InUse(_))));
        drop(first);
        assert!(matches!(Folder::take(dir.path(), ClusterId(8)), Err(Error::Foreign { .. })));
        assert!(Folder::take(dir.path(), ClusterId(7)).is_ok());
    }

    #[test]
    fn a_damaged_identity_is_not_mistaken_for_another_clusters() {
        let dir = tempfile::tempdir().unwrap();
        drop(Folder::take(dir.path(), ClusterId(7)).unwrap());
        let path = dir.path().join("identity");
        let whole = fs::read(&path).unwrap();
        for at in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[at] ^= 2;
            fs::write(&path, damaged).unwrap();
            drop(Folder::take(dir.path(), ClusterId(7)).unwrap());
            assert_eq!(fs::read(&path).unwrap(), whole);
        }
    }
}
