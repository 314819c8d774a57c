//! Checksums for the files of views and triggers. These are text, with no version, and only a view's query has a checksum.
//!
//! Only schema changes write them. So each change notes what it has written, and any other difference is damage.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use md5::{Digest, Md5};
use synod_types::Position;
use xxhash_rust::xxh3::xxh3_64;

use crate::SchemaFiles;

const FILE: &str = "synod-texts";

type Sums = BTreeMap<PathBuf, u64>;

/// What each file should hold.
#[derive(Default)]
pub struct Texts {
    sums: Sums,
    /// What they held when the change began that runs now.
    before: Option<Sums>,
}

impl Texts {
    /// Stands for the last change where no marker names one, as after a change that has failed without effect.
    pub const NO_CHANGE: Position = Position(0);

    /// What was saved in the data directory `dir`, if that was for the last `change`. A crash or an earlier build may
    /// have ended a change without saving.
    pub fn load(dir: &Path, change: Position) -> Self {
        let text = fs::read_to_string(dir.join(FILE)).unwrap_or_default();
        let body = text.split_once('\n').filter(|(heading, body)| *heading == heading_of(change, body));
        let lines = body.map_or("", |(_, body)| body).lines().filter_map(|line| line.split_once(' '));
        let sums = lines.filter_map(|(sum, path)| Some((path.into(), sum.parse().ok()?))).collect();
        Self { sums, before: None }
    }

    /// Takes the files as they are if nothing is known of them, as after an upgrade or a rebuild. No change may be under way,
    /// nor be left for the server to recover.
    pub fn take_if_unknown(&mut self, dir: &Path, change: Position) {
        if self.sums.is_empty()
            && let Ok(files) = SchemaFiles::default().look_again(dir)
        {
            self.sums = files.texts();
            for (path, sum) in &mut self.sums {
                if fs::read(dir.join(path)).is_ok_and(|file| is_altered_view(&file)) {
                    *sum = !*sum;
                }
            }
            self.save(dir, change);
        }
    }

    /// A list that is torn, or that a full disk cannot take, is only made anew.
    pub fn save(&self, dir: &Path, change: Position) {
        let body =
            String::from_iter(self.sums.iter().map(|(path, sum)| format!("{sum} {}\n", path.display())));
        let _ = fs::write(dir.join(FILE), format!("{}\n{body}", heading_of(change, &body)));
    }

    /// What is saved must not outlast a change that a crash cuts short.
    pub fn remove(dir: &Path) {
        let _ = fs::remove_file(dir.join(FILE));
    }

    /// A change is about to run on these files.
    pub fn begin(&mut self, files: Sums) {
        self.before = Some(files);
    }

    /// It has left these. What it has made of a damaged file is damaged too.
    pub fn end(&mut self, mut files: Sums) {
        let before = self.before.take().unwrap_or_default();
        for (path, sum) in &mut files {
            if let Some(known) =
                self.sums.get(path).filter(|known| before.get(path).is_some_and(|it| it != *known))
            {
                *sum = *known;
            }
        }
        self.sums = files;
    }

    /// A file that is not as it should be. While a change runs, this goes by what that has found.
    pub fn find_altered(&self, dir: &Path) -> Option<PathBuf> {
        let sum_of = |path: &PathBuf| match &self.before {
            Some(before) => before.get(path).copied(),
            None => fs::read(dir.join(path)).ok().map(|bytes| xxh3_64(&bytes)),
        };
        // An upgrade of the server writes its own views anew.
        let mut own =
            self.sums.iter().filter(|(path, _)| !path.starts_with("mysql") && !path.starts_with("sys"));
        own.find(|(path, sum)| sum_of(path) != Some(**sum)).map(|(path, _)| path.clone())
    }
}

/// Whether `file` is that of a view whose query does not fit the MD5 that the server has written beside it.
fn is_altered_view(file: &[u8]) -> bool {
    let field = |name: &[u8]| file.split(|&byte| byte == b'\n').find_map(|line| line.strip_prefix(name));
    let Some((escaped, noted)) = field(b"query=").zip(field(b"md5=")) else { return false };
    let (mut bytes, mut query) = (escaped.iter().copied(), Vec::new());
    while let Some(byte) = bytes.next() {
        query.push(match (byte == b'\\').then(|| bytes.next()).flatten() {
            Some(b'n') => b'\n',
            Some(b'0') => 0,
            Some(b'z') => 26,
            escaped => escaped.unwrap_or(byte),
        });
    }
    let found = String::from_iter(Md5::digest(query).iter().map(|byte| format!("{byte:02x}")));
    file.starts_with(b"TYPE=VIEW") && noted.len() == found.len() && noted != found.as_bytes()
}

fn heading_of(change: Position, body: &str) -> String {
    format!("{change} {}", xxh3_64(body.as_bytes()))
}
