//! The server's WAL files. The store changes them only while the server is stopped.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use synod_postgres_shared::{Lsn, SEGMENT_BYTES};

use super::open_folder::OpenFolder;
use super::saved::Saved;
use crate::progress::Mark;
use crate::server::Account;
use crate::wal::{Cutter, Timeline};

const READ_BYTES: u64 = 1 << 20;

pub struct PgWal(OpenFolder);

impl PgWal {
    pub fn of(data: &OpenFolder) -> io::Result<Self> {
        OpenFolder::open(&data.join("pg_wal")).map(Self)
    }

    /// Leaves nothing that the log has not chosen, and returns where the rest ends.
    pub fn keep_chosen(&self, Saved { mark, timelines, .. }: &Saved, checkpoint: Lsn) -> io::Result<Lsn> {
        let last = timelines.last();
        self.remove_timelines_after(last.number)?;
        let mut parent = mark.timeline;
        while let Some(timeline) = timelines.after(parent) {
            self.fill_up_to_fork(parent, timeline)?;
            parent = timeline.number;
        }
        let end = self.end_of_records(last.number, mark.lsn.max(last.start).max(checkpoint))?;
        self.erase_after(last.number, end).map(|()| end)
    }

    /// Has these files, which reach `from` at least, end exactly at `to`. What they lack comes from `source`.
    pub fn end_at(&self, from: Lsn, to: Mark, source: &Self, account: Account) -> io::Result<()> {
        let mut start =
            source.copy_segments(from, to, |name, segment| self.0.write(name, segment, account))?;
        while fs::exists(self.0.join(&segment_name(to.timeline, start)))? {
            self.0.remove(&segment_name(to.timeline, start))?;
            start = start + SEGMENT_BYTES;
        }
        Ok(())
    }

    /// Gives `write` the name and the content of each segment from `from` on, with nothing beyond `to`. Returns where the next
    /// segment starts.
    pub fn copy_segments(
        &self,
        from: Lsn,
        to: Mark,
        mut write: impl FnMut(&str, &[u8]) -> io::Result<()>,
    ) -> io::Result<Lsn> {
        let mut start = from.segment_start();
        while start < to.lsn {
            let mut segment = self
                .read(to.timeline, start, to.lsn.min(start + SEGMENT_BYTES))?
                .ok_or(io::ErrorKind::NotFound)?;
            segment.resize(SEGMENT_BYTES as usize, 0);
            write(&segment_name(to.timeline, start), &segment)?;
            start = start + SEGMENT_BYTES;
        }
        Ok(start)
    }

    /// Removes what a promotion has left that the log never chose. Its number may since have gone to another timeline.
    fn remove_timelines_after(&self, last: u32) -> io::Result<()> {
        for file in fs::read_dir(self.0.path())? {
            let name = file?.file_name().to_string_lossy().into_owned();
            if name.get(..8).and_then(|digits| u32::from_str_radix(digits, 16).ok()) > Some(last) {
                self.0.remove(&name)?;
            }
        }
        self.0.sync()
    }

    /// Copies the WAL before the fork into the first file of `timeline`, if the standby has made that.
    ///
    /// The standby makes the file once it has flushed all of `parent`, and then receives the segment again from its start.
    /// If that is interrupted, it would still prefer the new file, fail to read the older records in it, and stop for good.
    fn fill_up_to_fork(&self, parent: u32, Timeline { number, start, .. }: Timeline) -> io::Result<()> {
        if let Some(file) = self.0.file(&segment_name(number, start), File::options().write(true))?
            && let Some(wal) = self.read(parent, start.segment_start(), start)?
        {
            file.write_all_at(&wal, 0)?;
            file.sync_data()?;
        }
        Ok(())
    }

    /// Where the whole records end that follow `from`, which is the start or the end of one.
    pub fn end_of_records(&self, timeline: u32, from: Lsn) -> io::Result<Lsn> {
        let mut cutter = Cutter::of_stored(from);
        while let Some(bytes) = self.read(timeline, cutter.fed(), (cutter.fed() + 1).round_up(READ_BYTES))? {
            if cutter.feed(&bytes).is_err() {
                break;
            }
            while cutter.pop().is_some() {}
        }
        Ok(cutter.whole())
    }

    /// Wipes out the rest of the segment after the last whole record, which ends at `end`.
    ///
    /// A deposed primary may have written the first segments of a record that was never chosen. A standby would read
    /// those, and then wait for the rest at an LSN that the next timeline may never reach. That record need not begin at `end`,
    /// since a power cut can lose a page of the segment and keep later ones.
    fn erase_after(&self, timeline: u32, end: Lsn) -> io::Result<()> {
        let Some(file) = self.0.file(&segment_name(timeline, end), File::options().write(true))? else {
            return Ok(());
        };
        file.write_all_at(
            &vec![0; (end.segment_start() + SEGMENT_BYTES - end) as usize],
            end - end.segment_start(),
        )?;
        file.sync_data()
    }

    /// The bytes between two LSNs of one segment, unless its file is missing or too short.
    pub fn read(&self, timeline: u32, from: Lsn, to: Lsn) -> io::Result<Option<Vec<u8>>> {
        let open =
            |end| self.0.file(&(segment_name(timeline, from) + end), File::options().read(true)).transpose();
        // With `archive_mode`, a promotion renames the last segment of the timeline before.
        let Some(file) = open("").or_else(|| open(".partial")).transpose()? else { return Ok(None) };
        let mut bytes = vec![0; (to - from) as usize];
        match file.read_exact_at(&mut bytes, from - from.segment_start()) {
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            read => read.map(|()| Some(bytes)),
        }
    }

    /// Where the server says that `timeline` begins, if it has written that down.
    pub fn start_of(&self, timeline: u32) -> io::Result<Option<Lsn>> {
        Ok(self.forks_before(timeline)?.pop().map(|(_, lsn)| lsn))
    }

    /// The timelines that have led to `timeline`, each with its end.
    pub fn forks_before(&self, timeline: u32) -> io::Result<Vec<(u32, Lsn)>> {
        let history = self.0.read(&format!("{timeline:08X}.history"))?.unwrap_or_default();
        let fork = |line: &str| {
            let mut fields = line.split('\t');
            Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
        };
        Ok(history.lines().filter_map(fork).collect())
    }
}

fn segment_name(timeline: u32, lsn: Lsn) -> String {
    format!("{timeline:08X}{:08X}{:08X}", lsn.0 >> 32, u64::from(lsn.0 as u32) / SEGMENT_BYTES)
}

#[cfg(test)]
mod tests {
    use synod_types::{ClusterId, Epoch, Position, Tip};

    use super::*;
    use crate::wal::Timelines;

    const START: Lsn = Lsn(SEGMENT_BYTES);

    /// Gives each timeline a file of one segment, which is full of its byte in `fillings`. Returns how many bytes of each file
    /// are not zero after a start. The `forks` count from the start of that segment, and only that start was saved as flushed.
    fn bytes_after_start(fillings: &[u8], forks: &[u64]) -> Vec<usize> {
        let folder = tempfile::tempdir().unwrap();
        let path = |timeline| folder.path().join(segment_name(timeline, START));
        for (timeline, &byte) in (1..).zip(fillings) {
            fs::write(path(timeline), vec![byte; SEGMENT_BYTES as usize]).unwrap();
        }
        let forks = Vec::from_iter((1..).zip(forks.iter().map(|&offset| START + offset)));
        let saved = Saved {
            mark: Mark { tip: Tip::inherited(ClusterId(1), Epoch(1), Position(1)), lsn: START, timeline: 1 },
            timelines: Timelines::inherited(Epoch(1), &forks, forks.len() as u32 + 1),
            tried: 0,
        };
        PgWal(OpenFolder::open(folder.path()).unwrap()).keep_chosen(&saved, START).unwrap();
        let count = |timeline| fs::read(path(timeline)).unwrap().iter().filter(|&&byte| byte != 0).count();
        (1..=fillings.len() as u32).map(count).collect()
    }

    #[test]
    fn each_timeline_that_the_standby_has_begun_gets_the_wal_before_its_fork() {
        assert_eq!(bytes_after_start(&[7, 0], &[8192])[1], 8192);
        assert_eq!(bytes_after_start(&[7, 0], &[800, 9000])[1], 800, "it is not the last timeline");
        assert_eq!(bytes_after_start(&[7, 7, 0], &[800, 9000])[2], 9000);
        assert_eq!(bytes_after_start(&[7, 0], &[0])[1], 0);
    }

    #[test]
    fn nothing_is_left_in_the_segment_after_the_last_whole_record() {
        assert_eq!(bytes_after_start(&[7], &[]), [0]);
    }
}
