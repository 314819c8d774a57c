//! Finds what a schema change has done, by looking at the databases' files before and after it.
//!
//! Every file counts that does not belong to a storage engine, whatever its kind. The server syncs only some of them:
//! not a partitioned table's `.par`, nor a database's `db.opt`. The engines make their own files durable with their logs.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::{self, File, Metadata};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use crate::definitions::{SERVER_VERSION_AT, TABLE, UUID};

pub use synod_mariadb_audit::REHEARSAL;

/// The files of InnoDB, Aria, MyISAM and CSV.
const ROWS: [&str; 7] = ["ibd", "MAD", "MAI", "MYD", "MYI", "CSV", "CSM"];

/// The lines of a view's or a trigger's file that are the same on all members. The others hold times, and the text
/// as it was typed, which the server words anew for its replicas.
const SHARED_LINES: [&str; 9] = [
    "algorithm=",
    "definer_host=",
    "definer_user=",
    "definers=",
    "query=",
    "sql_modes=",
    // This is `SQL SECURITY INVOKER`. `DEFINER` has one number if it is spelled out, and another if it is not.
    "suid=0",
    "trigger_table=",
    "with_check_option=",
];

/// File times are coarse, so a file that is younger than this could be written again and keep its time.
const SETTLED: Duration = Duration::from_secs(2);

/// The databases' folders and files at one moment, by their paths within the data directory.
#[derive(Default)]
pub struct SchemaFiles(BTreeMap<PathBuf, Entry>);

#[derive(Clone, Default)]
struct Entry {
    /// Its inode and the time of its last change, if those prove that it need not be read again.
    identity: Option<(u64, i64, i64)>,
    /// A sum of all its bytes. Each version of a table's or a view's file has other bytes.
    version: u64,
    /// A sum of those that are the same on all members.
    meaning: u64,
    /// The bytes of a database's `db.opt`.
    options: Option<Vec<u8>>,
    defines_table: bool,
    /// The bytes of a file that defines a view or triggers.
    text: Option<Arc<[u8]>>,
    /// It defines a table, and InnoDB has no file for that. The server writes such a file before it turns to InnoDB, so
    /// it comes and goes on the primary alone for a `CREATE TABLE ... SELECT`, which is refused there.
    is_draft: bool,
}

impl SchemaFiles {
    /// Looks at the data directory `dir` again, and reads the files that may have changed.
    pub fn look_again(&self, dir: &Path) -> io::Result<Self> {
        let mut found = BTreeMap::new();
        for database in fs::read_dir(dir)? {
            let database = database?;
            if !database.path().is_dir() || database.file_name() == "lost+found" {
                continue;
            }
            let folder = PathBuf::from(database.file_name());
            let files = fs::read_dir(database.path())?.collect::<io::Result<Vec<_>>>()?;
            let paths = Vec::from_iter(files.iter().map(|file| folder.join(file.file_name())));
            let tablespaces = paths.iter().filter(|path| has_extension(path, &["ibd"]));
            let tables = HashSet::<&[u8]>::from_iter(tablespaces.map(|path| table_of(path)));
            for (file, path) in files.iter().zip(&paths) {
                if !is_part_of_schema(path) || !file.file_type().is_ok_and(|kind| kind.is_file()) {
                    continue;
                }
                let mut entry = match file.metadata().and_then(|metadata| self.entry(dir, path, &metadata)) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                    entry => entry?,
                };
                entry.is_draft = entry.defines_table && !tables.contains(table_of(path));
                found.insert(path.clone(), entry);
            }
            found.insert(folder, Entry::default());
        }
        Ok(Self(found))
    }

    fn entry(&self, dir: &Path, path: &Path, metadata: &Metadata) -> io::Result<Entry> {
        let identity = (metadata.ino(), metadata.ctime(), metadata.ctime_nsec());
        if let Some(known) = self.0.get(path).filter(|known| known.identity == Some(identity)) {
            return Ok(known.clone());
        }
        let changed_at = SystemTime::UNIX_EPOCH + Duration::from_secs(metadata.ctime().unsigned_abs());
        let is_settled = changed_at.elapsed().is_ok_and(|age| age > SETTLED);
        let bytes = fs::read(dir.join(path))?;
        Ok(Entry {
            identity: is_settled.then_some(identity),
            version: xxh3_64(&bytes),
            defines_table: has_extension(path, &["frm", "par"]) && !bytes.starts_with(b"TYPE="),
            text: bytes.starts_with(b"TYPE=").then(|| bytes[..].into()),
            is_draft: false,
            options: path.ends_with("db.opt").then(|| bytes.clone()),
            meaning: meaning(bytes),
        })
    }

    /// Writes back the options of each database that has lost them since. A `DROP DATABASE` deletes those first, and may then fail.
    pub fn restore_options(&self, dir: &Path) -> io::Result<()> {
        for (path, entry) in &self.0 {
            let Some(options) = &entry.options else { continue };
            let path = dir.join(path);
            if !path.exists() && path.parent().is_some_and(Path::exists) {
                fs::write(path, options)?;
            }
        }
        Ok(())
    }

    /// Durably writes back the files of views and triggers that have other bytes `now`. A `RENAME TABLE` that fails gives every
    /// table its name back, but words those files anew.
    pub fn restore_texts(&self, dir: &Path, now: &Self) -> io::Result<()> {
        for (path, entry) in &self.0 {
            let is_reworded = now.0.get(path).is_some_and(|it| it.version != entry.version);
            let Some(text) = entry.text.as_ref().filter(|_| is_reworded) else { continue };
            let path = dir.join(path);
            // A recovery removes such a draft, as it does the server's own.
            let mut draft = path.clone().into_os_string();
            draft.push("~");
            let mut file = File::create(&draft)?;
            file.write_all(text)?;
            file.sync_all()?;
            fs::rename(&draft, &path)?;
            File::open(path.parent().expect("it lies in a database"))?.sync_all()?;
        }
        Ok(())
    }

    /// The files of views and triggers, each with the sum of its bytes.
    pub fn texts(&self) -> BTreeMap<PathBuf, u64> {
        let texts = self.0.iter().filter(|(_, entry)| entry.text.is_some());
        texts.map(|(path, entry)| (path.clone(), entry.version)).collect()
    }

    /// The files of the views that have gone since `before`.
    pub fn views_gone_since(&self, before: &Self) -> Vec<PathBuf> {
        let texts = before.texts().into_keys();
        texts.filter(|path| has_extension(path, &["frm"]) && !self.0.contains_key(path)).collect()
    }

    /// What has come, gone or perhaps been written since `before`, and so must be synced.
    pub fn changes_since(&self, before: &Self) -> Changes {
        let mut changes = self.differences(before, |entry| Some(entry.version));
        // An `ALTER TABLE` replaces a `.par` even if its bytes stay the same. A new `.frm` always has other bytes.
        for (path, entry) in &self.0 {
            let is_folder = path.components().count() == 1;
            let is_same_file = entry.identity.is_some()
                && before.0.get(path).is_some_and(|old| old.identity == entry.identity);
            if !is_folder && !is_same_file && !has_extension(path, &["frm"]) {
                changes.0.insert(path.clone(), Some(entry.meaning));
            }
        }
        changes
    }

    /// What has come, gone or changed, without the tables that InnoDB lacks. Only that is sure to be the schema change's own.
    pub fn sure_changes_since(&self, before: &Self) -> Changes {
        self.differences(before, |entry| (!entry.is_draft).then_some(entry.version))
    }

    /// Those of them that mean something else than before. Whether a file has got other bytes for the same meaning depends on
    /// the member: a recovery may have worded it anew already.
    pub fn changes_of_meaning_since(&self, before: &Self) -> Changes {
        self.differences(before, |entry| (!entry.is_draft).then_some(entry.meaning))
    }

    /// Whether every file means what it did `before`, even that of a table for which InnoDB has none.
    pub fn mean_the_same_as(&self, before: &Self) -> bool {
        self.differences(before, |entry| Some(entry.meaning)).is_empty()
    }

    /// `state` gives what is compared of a file, or `None` if that counts as absent.
    fn differences(&self, before: &Self, state: fn(&Entry) -> Option<u64>) -> Changes {
        let mut changes = BTreeMap::new();
        for path in self.0.keys().chain(before.0.keys()) {
            let now = self.0.get(path).filter(|entry| state(entry).is_some());
            if now.and_then(state) != before.0.get(path).and_then(state) {
                changes.insert(path.clone(), now.map(|entry| entry.meaning));
            }
        }
        Changes(changes)
    }
}

/// Files and folders, each with its new meaning, or with `None` if it is gone.
#[derive(Default)]
pub struct Changes(BTreeMap<PathBuf, Option<u64>>);

impl Changes {
    /// The bits of a schema change's digest that stand for the server's release. The others are those of its [sum](Self::sum).
    pub const RELEASE_BITS: u64 = 0xffff;

    /// Whether `digest` is that of a change which has made none, with any release.
    pub fn are_none_in(digest: u64) -> bool {
        (digest ^ Self::default().sum()) & !Self::RELEASE_BITS == 0
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether any is the file that names a trigger's table.
    pub fn includes_trigger(&self) -> bool {
        self.0.keys().any(|path| has_extension(path, &["TRN"]))
    }

    /// Whether there are some, and all define tables or views.
    pub fn are_of_tables(&self) -> bool {
        !self.is_empty() && self.0.keys().all(|path| has_extension(path, &["frm", "par"]))
    }

    /// A sum that is the same on all members that have made the same changes, with the same release of the server.
    pub fn sum(&self) -> u64 {
        let mut sum = Xxh3::new();
        for (path, meaning) in &self.0 {
            sum.update(&xxh3_64(path.as_os_str().as_encoded_bytes()).to_le_bytes());
            sum.update(&meaning.unwrap_or(u64::MAX).to_le_bytes());
        }
        sum.digest()
    }

    /// Makes them survive a power cut.
    pub fn sync(&self, dir: &Path) -> io::Result<()> {
        let mut folders = BTreeSet::new();
        for (path, meaning) in &self.0 {
            if meaning.is_some() {
                match File::open(dir.join(path)) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    file => file?.sync_all()?,
                }
            }
            folders.insert(dir.join(path.parent().expect("it lies within the data directory")));
        }
        folders.iter().filter(|folder| folder.exists()).try_for_each(|folder| File::open(folder)?.sync_all())
    }
}

/// The server's scratch tables begin with `#`, and a file that it has yet to rename ends in `~`.
fn is_part_of_schema(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let is_scratch = name.starts_with('#') || name.ends_with('~') || name.starts_with(REHEARSAL);
    !is_scratch && !has_extension(path, &ROWS)
}

fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    path.extension().is_some_and(|extension| extensions.iter().any(|it| extension == *it))
}

/// The start of a file's name that is its table's. A partition's name follows after a `#`.
fn table_of(path: &Path) -> &[u8] {
    let stem = path.file_stem().unwrap_or_default().as_encoded_bytes();
    stem.split(|&byte| byte == b'#').next().unwrap_or_default()
}

/// A sum of those bytes of a definition's file that are the same on all members.
pub fn meaning(mut bytes: Vec<u8>) -> u64 {
    if bytes.starts_with(b"TYPE=") {
        let is_shared = |line: &&[u8]| SHARED_LINES.iter().any(|start| line.starts_with(start.as_bytes()));
        let lines: Vec<&[u8]> = bytes.split_inclusive(|&byte| byte == b'\n').filter(is_shared).collect();
        return xxh3_64(&lines.concat());
    }
    // The server writes a database's empty comment again only if it has not got that from its cache.
    if bytes.starts_with(b"default-character-set=") && bytes.ends_with(b"\ncomment=\n") {
        bytes.truncate(bytes.len() - b"comment=\n".len());
    }
    if bytes.starts_with(&TABLE) && bytes.len() >= UUID.end {
        bytes[UUID].fill(0);
        bytes[SERVER_VERSION_AT..][..4].fill(0);
    }
    xxh3_64(&bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What writing `files` into an empty database comes to.
    fn changes_by(files: &[(&str, &str)]) -> Changes {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(dir.path().join("bank")).unwrap();
        let before = SchemaFiles::default().look_again(dir.path()).unwrap();
        for (name, text) in files {
            fs::write(dir.path().join("bank").join(name), text).unwrap();
        }
        before.look_again(dir.path()).unwrap().sure_changes_since(&before)
    }

    #[test]
    fn a_draft_counts_as_absent_and_other_words_for_the_same_as_no_change() {
        let dir = tempfile::tempdir().unwrap();
        let bank = dir.path().join("bank");
        let holding = |files: &[(&str, &str)]| {
            let _ = fs::remove_dir_all(&bank);
            fs::create_dir(&bank).unwrap();
            files.iter().for_each(|(name, text)| fs::write(bank.join(name), text).unwrap());
            SchemaFiles::default().look_again(dir.path()).unwrap()
        };
        let (table, draft, none) =
            (holding(&[("t.frm", ""), ("t.ibd", "")]), holding(&[("t.frm", "")]), holding(&[]));
        let sum = |after: &SchemaFiles, before| after.changes_of_meaning_since(before).sum();
        assert_eq!([sum(&draft, &table), sum(&table, &draft)], [sum(&none, &table), sum(&table, &none)]);
        assert!(!draft.sure_changes_since(&table).is_empty());

        let before = holding(&[("t.TRG", "TYPE=TRIGGERS\ntriggers='ON t'\n")]);
        let after = holding(&[("t.TRG", "TYPE=TRIGGERS\ntriggers='ON `t`'\n"), ("g.TRN~", "")]);
        assert!(
            after.changes_of_meaning_since(&before).is_empty()
                && !after.sure_changes_since(&before).is_empty()
        );
    }

    #[test]
    fn rows_and_times_do_not_count_and_a_file_of_an_unknown_kind_does() {
        assert!(changes_by(&[("t.ibd", "rows"), ("#sql-alter-1.frm", "draft")]).is_empty());
        assert!(!changes_by(&[("t.new", "")]).is_empty());
        assert!(changes_by(&[("t.frm", ""), ("t.par", ""), ("u.ibd", "")]).is_empty());
        assert!(!changes_by(&[("t.frm", ""), ("t#P#p0.ibd", "")]).is_empty());
        let view = |lines: &str| changes_by(&[("v.frm", &format!("TYPE=VIEW\n{lines}\n"))]).sum();
        assert_eq!(view("query=select 1\ntimestamp=1"), view("query=select 1\ntimestamp=2"));
        assert_ne!(view("query=select 1\ntimestamp=1"), view("query=select 2\ntimestamp=1"));
    }
}
