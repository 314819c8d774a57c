//! Reads the server's files while it runs, and checks every page.
//!
//! A base backup would check them too, but it begins with a checkpoint, after which each page is logged whole once more. See
//! `journal/bad-seconds.md`.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use synod_postgres_shared::PAGE_BYTES;
use synod_postgres_shared::page_notes::{Kind, Notes, is_blank, judge_page};

use super::checksum::{self, Checksums};
use crate::Error;
use crate::folder::open_folder::{OpenFolder, unless_missing};
use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// The first pass waits so long for a checkpoint, which an idle cluster never makes.
const WAIT_FOR_CHECKPOINT: Duration = Duration::from_secs(600);
/// A read can meet half of a write. So a page is damaged only if it fails so many looks in a row.
const LOOKS: usize = 25;
/// The most that is asked of the disk at once, since a commit's sync may have to wait behind it.
const STEP_BYTES: usize = 128 << 10;
const PAGE: usize = PAGE_BYTES as usize;

/// See [`Engine::scrub`](synod_runtime::Engine::scrub).
pub fn run(instance: &Instance, pace: &mut dyn FnMut(u64) -> bool) -> io::Result<()> {
    let (began, patience) = (Instant::now(), instance.scrub_interval.min(WAIT_FOR_CHECKPOINT));
    while !(instance.admits_sessions() && (instance.has_whole_pages() || began.elapsed() >= patience)) {
        pause(pace)?;
    }
    // Replay has caught up, so each page that the last crash has torn is whole in the server's memory.
    let mend = &|database| instance.has_whole_pages() || instance.server.flush(database).is_ok();
    let result =
        Pass { data: &instance.server.data, checksums: instance.checksums, pace, mend }.read_folder("");
    if let Err(Error::Damaged(why)) = &result {
        instance.fail(Error::Damaged(why.clone()).into());
    }
    result.map_err(io::Error::other)
}

/// Holds every page of a server that does not run against its note. Blocks.
pub fn check_at_rest(data: &OpenFolder) -> Result<(), Error> {
    Pass { data, checksums: None, pace: &mut |_| true, mend: &|_| true }.read_folder("")
}

/// Runs a base backup, and has the member rebuilt if that meets a damaged page.
pub fn judged<T>(instance: &Instance, base_backup: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    let has_whole_pages = instance.has_whole_pages();
    base_backup().inspect_err(|error| {
        let complaint = error.to_string();
        let damage =
            complaint.lines().find_map(|line| Some(&line[line.find("checksum verification failed")?..]));
        if let Some(damage) = damage.filter(|_| has_whole_pages) {
            instance.fail(Error::Damaged(damage.into()).into());
        }
    })
}

fn pause(pace: &mut dyn FnMut(u64) -> bool) -> io::Result<()> {
    std::thread::sleep(LOOK_EVERY);
    go_on(pace, 0)
}

fn go_on(pace: &mut dyn FnMut(u64) -> bool, bytes_read: usize) -> io::Result<()> {
    pace(bytes_read as u64).then_some(()).ok_or(io::ErrorKind::Interrupted.into())
}

struct Pass<'a> {
    data: &'a OpenFolder,
    checksums: Option<Checksums>,
    pace: &'a mut dyn FnMut(u64) -> bool,
    /// Tries to replace the pages of a database that a crash has torn, and says whether none is left.
    mend: &'a dyn Fn(u32) -> bool,
}

impl Pass<'_> {
    fn read_folder(&mut self, folder: &str) -> Result<(), Error> {
        for entry in unless_missing(fs::read_dir(self.data.join(folder)))?.into_iter().flatten() {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            match unless_missing(entry.file_type())? {
                _ if ["pg_wal", "pgsql_tmp"].contains(&&*name) => {}
                Some(kind) if kind.is_dir() => self.read_folder(&format!("{folder}{name}/"))?,
                Some(kind) if kind.is_file() => self.read_file(folder, &name)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn read_file(&mut self, folder: &str, name: &str) -> Result<(), Error> {
        let path = format!("{folder}{name}");
        let Some(file) = self.data.file(&path, File::options().read(true))? else { return Ok(()) };
        let checksums = self.checksums.filter(|_| folder.starts_with("base/") || folder == "global/");
        let layout = checksums.and_then(|it| Some((it.page_bytes, it.first_page_of(name)?)));
        let mut step = Vec::with_capacity(STEP_BYTES);
        // A table can grow faster than it is read, so the pass ends at the length that it finds.
        for start in (0..file.metadata()?.len() as usize).step_by(STEP_BYTES) {
            step.clear();
            (&file).take(STEP_BYTES as u64).read_to_end(&mut step)?;
            go_on(self.pace, step.len())?;
            let pages = |length| (start / length..).zip(step.chunks_exact(length));
            if let Some((length, first)) = layout {
                for (index, page) in pages(length) {
                    self.check_page(&path, index, first.wrapping_add(index as u32), page)?;
                }
            }
            self.check_notes(&path, (start / PAGE) as u64, &mut step)?;
            if step.len() < STEP_BYTES {
                break;
            }
        }
        Ok(())
    }

    /// `index` counts in the file, and `number` in the table.
    fn check_page(&mut self, path: &str, index: usize, number: u32, page: &[u8]) -> Result<(), Error> {
        let is_sound = |page: &[u8]| is_blank(page) || checksum::is_right(page, number);
        if is_sound(page) {
            return Ok(());
        }
        let database =
            path.split('/').nth(1).filter(|_| path.starts_with("base/")).and_then(|it| it.parse().ok());
        while !(self.mend)(database.unwrap_or(0)) {
            pause(self.pace)?;
        }
        for _ in 0..LOOKS {
            pause(self.pace)?;
            if self.read_again(path, index, page.len())?.is_none_or(|page| is_sound(&page)) {
                return Ok(());
            }
        }
        Err(Error::Damaged(format!("checksum verification failed for page {index} of `{path}`")))
    }

    fn check_notes(&self, path: &str, first: u64, pages: &mut [u8]) -> Result<(), Error> {
        let Some(kind) = Kind::of(path) else { return Ok(()) };
        let Some(notes) = Notes::open(&self.data.path(), path)? else { return Ok(()) };
        let notes = notes.read(first..first + (pages.len() / PAGE) as u64)?;
        for ((number, page), note) in (first..).zip(pages.chunks_exact_mut(PAGE)).zip(notes) {
            if !kind.fits(page, note)
                && let Some(why) = judge_page(&self.data.path(), path, number, page)?
            {
                return Err(Error::Damaged(why));
            }
        }
        Ok(())
    }

    /// The page as it is now, unless the server has removed it.
    fn read_again(&self, path: &str, index: usize, length: usize) -> io::Result<Option<Vec<u8>>> {
        let Some(file) = self.data.file(path, File::options().read(true))? else { return Ok(None) };
        let mut page = vec![0; length];
        Ok((file.read_at(&mut page, (index * length) as u64)? == length).then_some(page))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Scrubs a file whose second page is torn, until `change` has its way with the file after the third look.
    fn scrub_torn_page(change: impl Fn(&File, &[u8])) -> Result<(), Error> {
        let (folder, mut page) = (tempfile::tempdir().unwrap(), [7; PAGE]);
        checksum::seal(&mut page, 201);
        fs::create_dir(folder.path().join("global")).unwrap();
        let file = File::create(folder.path().join("global/5.2")).unwrap();
        file.write_all_at(&page[PAGE / 2..], PAGE_BYTES * 3 / 2).unwrap();
        let mut looks = 0;
        let pace = &mut |_| {
            looks += 1;
            (looks == 4).then(|| change(&file, &page));
            true
        };
        let checksums = Some(Checksums { page_bytes: PAGE, pages_per_file: 100 });
        Pass { data: &OpenFolder::open(folder.path()).unwrap(), checksums, pace, mend: &|_| true }
            .read_folder("")
    }

    #[test]
    fn a_torn_page_is_damage_unless_the_server_finishes_or_removes_it() {
        scrub_torn_page(|file, page| file.write_all_at(page, PAGE_BYTES).unwrap()).unwrap();
        scrub_torn_page(|file, _| file.set_len(PAGE_BYTES).unwrap()).unwrap();
        let error = scrub_torn_page(|_, _| {}).unwrap_err();
        assert!(matches!(&error, Error::Damaged(why) if why.ends_with("page 1 of `global/5.2`")), "{error}");
    }
}
