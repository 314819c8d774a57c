//! Which files the data directory has, how long each is at least, and which of its pages have been [written].
//!
//! PostgreSQL takes a table's length from its file, and a zero in `pg_xact` for a transaction that never committed. So it
//! would serve fewer rows from damaged files without any error.
//!
//! The census says only what is durable, and the server announces what it [shrinks](shrunk) on purpose. So it holds after
//! any crash, and can be checked before the server starts. It grows at each checkpoint, since the WAL restores the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};
use synod_postgres_shared::written::{self, Written};
use synod_postgres_shared::{Lsn, PAGE_BYTES, shrunk};
use synod_segments::disk::write_back_gently;
use synod_types::codec::Added;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Error;
use crate::folder::open_folder::{OpenFolder, unless_missing};
use crate::folder::{DATA, sealed};
use crate::server::Account;
use crate::server::tools::ControlData;

const FILE: &str = "synod-census";
/// A file of `pg_xact` has two bits for each of so many transactions.
const XIDS_PER_FILE: u32 = 1 << 20;

pub struct Census {
    path: PathBuf,
    data: OpenFolder,
    account: Account,
    files: Files,
    is_saved: bool,
    /// The checkpoint after which it last grew in this run.
    checkpoint: Option<Lsn>,
    /// The files that may have more written pages than are known, each with the page at which to look next.
    unread: BTreeMap<String, u32>,
}

/// By their paths in the data directory.
type Files = BTreeMap<String, Counted>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Counted {
    length: u64,
    /// In `pg_xact`: how many of the file's first transactions have ended, and a hash of their outcomes.
    ended: u32,
    outcomes: u64,
    #[serde(default, with = "Added::<948>")]
    written: Written,
}

impl Census {
    /// That of the engine's folder `dir`. Rows that were just founded or copied have an empty one.
    pub fn load(dir: &Path, account: Account) -> Result<Self, Error> {
        let (path, data) = (dir.join(FILE), OpenFolder::open(&dir.join(DATA))?);
        let files = if fs::exists(&path)? { sealed::load(&path)? } else { Files::new() };
        let census =
            Self { path, data, account, files, is_saved: true, checkpoint: None, unread: BTreeMap::new() };
        // This makes room, if the disk is full.
        census.data.remove(written::FILE)?;
        census.show_to_server(&census.files)?;
        Ok(census)
    }

    /// Fails if a file has lost anything. If `control` shows a new checkpoint, all files are then counted anew. Blocks.
    pub fn renew(&mut self, control: Option<&ControlData>) -> Result<(), Error> {
        let (mut list, shrunk_before) = self.open_list()?;
        let control = control.filter(|it| Some(it.checkpoint) != self.checkpoint);
        let mut due = shrunk_before.clone();
        if control.is_some() {
            self.list_files("", &mut due)?;
        }
        let (mut files, mut unsynced) = (self.files.clone(), BTreeSet::new());
        files.retain(|path, _| !shrunk_before.contains(path));
        for path in &due {
            let Some(now) = self.count(path, files.get(path), control)? else { continue };
            if written::is_tracked(path)
                && now.written.others(0).next().is_some_and(|page| offset_of(page) < now.length)
            {
                self.unread.entry(path.clone()).or_default();
            }
            if files.insert(path.clone(), now.clone()) != Some(now) {
                unsynced.extend(Path::new(path).ancestors().filter_map(Path::to_str));
            }
        }
        // Recovery from an earlier checkpoint would blank pages of `pg_xact` before it filled them again.
        unsynced.extend(control.map(|_| "global/pg_control"));
        self.sync(&Vec::from_iter(unsynced))?;
        // This comes after the counting, so that damage in between is not taken over as the truth.
        let mut losses = Vec::new();
        for (path, before) in self.files.iter().filter(|(path, _)| !shrunk_before.contains(*path)) {
            losses.extend(self.loss_of(path, before)?.map(|loss| (path, loss)));
        }

        let _lock = shrunk::Lock::take(&self.data.path())?;
        if list.metadata()?.nlink() == 0 {
            return Ok(());
        }
        let shrunk_since = read_paths(&mut list)?;
        if let Some((path, loss)) = losses.into_iter().find(|(path, _)| !shrunk_since.contains(*path)) {
            return Err(Error::Damaged(format!("`{path}` {loss}")));
        }
        files.retain(|path, _| !shrunk_since.contains(path));
        self.save(files)?;
        self.checkpoint = control.map(|it| it.checkpoint).or(self.checkpoint);
        if list.metadata()?.len() > 0 {
            list.set_len(0)?;
        }
        Ok(())
    }

    /// Looks at up to `budget` pages that are not known to be written. The next renewal saves what it finds, and forgets it
    /// for any file that has shrunk meanwhile. Blocks.
    pub fn read_pages(&mut self, mut budget: usize) -> Result<(), Error> {
        while budget > 0
            && let Some((path, first)) = self.unread.pop_first()
        {
            let file = self.data.file(&path, File::options().read(true))?;
            let Some((file, counted)) = file.zip(self.files.get_mut(&path)) else { continue };
            let due = counted.written.others(first).take_while(|&page| offset_of(page) < counted.length);
            let due = Vec::from_iter(due.take(budget + 1));
            let mut found = Vec::new();
            for &page in due.iter().take(budget) {
                let mut bytes = [0; PAGE_BYTES as usize];
                file.read_at(&mut bytes, offset_of(page))?;
                found.extend((!written::is_blank(&bytes)).then_some(page));
            }
            if !found.is_empty() {
                write_back_gently(&file).and_then(|()| file.sync_data()).map_err(Error::Unsynced)?;
                found.into_iter().for_each(|page| counted.written.insert(page));
                self.is_saved = false;
            }
            self.unread.extend(due.get(budget).map(|&next| (path, next)));
            budget = budget.saturating_sub(due.len() + 1);
        }
        Ok(())
    }

    /// Only a failed sync can have lost a write, so it is told apart from a file that could not be opened.
    fn sync(&self, paths: &[&str]) -> Result<(), Error> {
        // A table that has grown since the checkpoint can have hundreds of megabytes to write, while commits go on.
        for path in paths {
            if let Some(file) = self.data.file(path, File::options().read(true))? {
                write_back_gently(&file).map_err(Error::Unsynced)?;
            }
        }
        let failed_sync = OnceLock::new();
        let opened = synod_runtime::side_by_side(paths, |path| {
            if let Some(file) = self.data.file(path, File::options().read(true))?
                && let Err(error) = file.sync_all()
            {
                failed_sync.get_or_init(|| error);
            }
            Ok(())
        });
        match failed_sync.into_inner() {
            Some(error) => Err(Error::Unsynced(error)),
            None => Ok(opened?),
        }
    }

    /// Reads what the server has shrunk so far. If it has voided the census, a new one begins.
    fn open_list(&mut self) -> io::Result<(File, BTreeSet<String>)> {
        let _lock = shrunk::Lock::take(&self.data.path())?;
        loop {
            if let Some(mut list) = self.data.file(shrunk::LIST, File::options().read(true).write(true))? {
                return read_paths(&mut list).map(|paths| (list, paths));
            }
            self.save(Files::new())?;
            self.checkpoint = None;
            self.data.write(shrunk::LIST, "", self.account)?;
        }
    }

    fn save(&mut self, files: Files) -> io::Result<()> {
        if files != self.files || !self.is_saved {
            self.show_to_server(&files)?;
            sealed::save(&self.path, &files)?;
            (self.files, self.is_saved) = (files, true);
        }
        Ok(())
    }

    fn show_to_server(&self, files: &Files) -> io::Result<()> {
        let pages = written::encode(files.iter().map(|(path, it)| (path, &it.written)).collect());
        self.data.write(written::FILE, pages, self.account)
    }

    fn list_files(&self, folder: &str, paths: &mut BTreeSet<String>) -> io::Result<()> {
        for entry in unless_missing(fs::read_dir(self.data.join(folder)))?.into_iter().flatten() {
            let entry = entry?;
            let path = format!("{folder}{}", entry.file_name().to_string_lossy());
            if unless_missing(entry.file_type())?.is_some_and(|kind| kind.is_dir()) {
                self.list_files(&format!("{path}/"), paths)?;
            } else if shrunk::is_counted(&path) {
                paths.insert(path);
            }
        }
        Ok(())
    }

    fn count(
        &self,
        path: &str,
        before: Option<&Counted>,
        control: Option<&ControlData>,
    ) -> io::Result<Option<Counted>> {
        let Some(length) = self.length_of(path)? else { return Ok(None) };
        // Replay empties these and writes them again.
        if path.starts_with("pg_twophase/") || path.ends_with("PG_VERSION") {
            return Ok(Some(Counted::default()));
        }
        let number = path.strip_prefix("pg_xact/").and_then(|name| u32::from_str_radix(name, 16).ok());
        let ended = number.zip(control.and_then(|it| it.oldest_running)).map_or(0, |(number, running)| {
            // The numbers of transactions wrap around.
            let distance = running.wrapping_sub(number.wrapping_mul(XIDS_PER_FILE)) as i32;
            (distance.max(0) as u32).min(XIDS_PER_FILE)
        });
        let ended = ended.max(before.map_or(0, |it| it.ended));
        let written = before.map(|it| it.written.clone()).unwrap_or_default();
        Ok(self.outcomes_in(path, ended)?.map(|outcomes| Counted { length, ended, outcomes, written }))
    }

    fn loss_of(&self, path: &str, before: &Counted) -> io::Result<Option<String>> {
        Ok(match self.length_of(path)? {
            None => Some("is missing".into()),
            Some(now) if now < before.length => Some(format!("has {now} of its {} bytes", before.length)),
            Some(_) => (self.outcomes_in(path, before.ended)? != Some(before.outcomes))
                .then(|| "has other outcomes for transactions that had ended".into()),
        })
    }

    fn length_of(&self, path: &str) -> io::Result<Option<u64>> {
        Ok(unless_missing(fs::symlink_metadata(self.data.join(path)))?.map(|file| file.len()))
    }

    /// A hash of the first `ended` outcomes in a file of `pg_xact`, unless it has fewer.
    fn outcomes_in(&self, path: &str, ended: u32) -> io::Result<Option<u64>> {
        if ended == 0 {
            return Ok(Some(0));
        }
        let Some(mut file) = self.data.file(path, File::options().read(true))? else { return Ok(None) };
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        // The last byte's high bits can belong to transactions that are still running.
        let running = ended.next_multiple_of(4) - ended;
        let bytes = bytes.get(..ended.div_ceil(4) as usize).and_then(<[u8]>::split_last);
        Ok(bytes.map(|(last, rest)| xxh3_64_with_seed(rest, (last << (2 * running)).into())))
    }
}

fn offset_of(page: u32) -> u64 {
    u64::from(page) * PAGE_BYTES
}

fn read_paths(list: &mut File) -> io::Result<BTreeSet<String>> {
    let mut bytes = Vec::new();
    list.read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes)
        .lines()
        .filter(|it| shrunk::is_counted(it))
        .map(String::from)
        .collect())
}
