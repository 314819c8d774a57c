//! Finds damage in a running server's data directory.
//!
//! InnoDB notices a missing file or a bad page only when a statement needs it, and then fails that statement
//! and carries on. A member could serve such errors for ever, and count as a copy of the data meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::time::Duration;

use crate::session::{Session, literal, quote, texts};

const PAGE_BYTES: usize = 16 << 10;
const PAGES_PER_READ: usize = 64;

/// Where the first page of a file says how its pages are laid out.
const FLAGS_AT: usize = 54;
/// The flags of uncompressed 16 KiB pages that end in a CRC-32C of the rest, the default since MariaDB 10.5.
const USUAL_FLAGS: [u8; 4] = [0, 0, 0, 0x15];
/// Whatever its format, a page has its file's ID here. The first page repeats it four bytes later.
const FILE_ID_AT: usize = 34;
/// Where a page says what kind it is. An allocation map is of the eighth or the ninth.
const TYPE_AT: usize = 24;
/// Where a page of the older formats has the version of the key that encrypts it, or 0. The usual format starts with that.
const OLDER_KEY_AT: usize = 26;

/// The pages of `ibdata1` that hold copies of other files' pages, which may be in any format.
const DOUBLEWRITE_PAGES: std::ops::Range<u64> = 64..192;

/// Each run of this many pages starts with its allocation map, which has an entry for each extent of 64 pages.
const PAGES_PER_MAP: u64 = 16 << 10;
const EXTENTS_AT: usize = 150;
const EXTENT_BYTES: usize = 40;
/// In such an entry: the low byte of its state, and two bits for each page, of which the first is set if it is free.
const EXTENT_STATE_AT: usize = 23;
const EXTENT_BITS_AT: usize = 24;
const EXTENT_IN_USE: std::ops::RangeInclusive<u8> = 2..=4;
/// The state of an extent that one segment has to itself. Its entry then begins with that segment's ID.
const EXTENT_OF_SEGMENT: u8 = 4;

/// Where a file's first page names the first of its full pages of segments, and the first of the others.
const SEGMENT_LISTS_AT: [usize; 2] = [122, 138];
/// Where such a page names the next one of its list.
const NEXT_SEGMENTS_AT: usize = 44;
const NO_PAGE: u64 = u32::MAX as u64;
/// Each lists 85 segments, two for each index. An entry has an ID, and ends with the segment's single pages.
const SEGMENTS_AT: usize = 50;
const SEGMENT_BYTES: usize = 192;
const SEGMENT_PAGES_AT: usize = 64;
/// The kind of an index's page, and where that counts its records.
const INDEX_TYPE: [u8; 2] = [0x45, 0xbf];
const RECORDS_AT: usize = 54;
/// Where a root has the page and the offset of the entries of its two segments.
const ROOT_SEGMENTS_AT: [usize; 2] = [78, 88];

/// This bounds the memory of a scrub. Unwritten pages are in the buffer pool, and this is 16 GiB of them.
const MAX_BLANKS: usize = 1 << 20;

/// A page that is read while the server writes it looks torn. So it counts as damaged only once it has been
/// read this many more times, this far apart, with the same bytes each time.
const REREADS: u32 = 3;
const REREAD_AFTER: Duration = Duration::from_millis(100);

/// `ALTER TABLE ... DISCARD TABLESPACE` has removed the table's file on purpose.
const TABLESPACE_DISCARDED: u32 = 1814;

/// Names are in the form of paths. InnoDB's own tables, those of an unfinished ALTER, and those of a
/// [rehearsal](crate::REHEARSAL), of which a crash can leave a part, are left out.
const TABLES: &str = "SELECT name, space FROM information_schema.innodb_sys_tables
                      WHERE name LIKE '%/%' AND name NOT LIKE '%/#sql%' AND name NOT LIKE BINARY '%/FTS\\_%'
                      AND LOCATE(BINARY '/synod_rehearsal_', name) = 0";

const SEQUENCES: &str =
    "SELECT table_schema, table_name FROM information_schema.tables WHERE table_type = 'SEQUENCE'";

/// Names a file that InnoDB's own list of tables calls for, and that is empty or not in `datadir`. The answer means
/// nothing if a schema change ran meanwhile.
pub fn find_missing_file(sql: &mut dyn Session, datadir: &Path) -> io::Result<Option<String>> {
    let Some(missing) = first_missing_file(sql, datadir)? else { return Ok(None) };
    // An `OPTIMIZE TABLE` with `wsrep_on` off renames files too, for a moment, and is no schema change.
    for _ in 0..REREADS {
        std::thread::sleep(REREAD_AFTER);
        if first_missing_file(sql, datadir)?.as_ref() != Some(&missing) {
            return Ok(None);
        }
    }
    Ok(Some(missing))
}

fn first_missing_file(sql: &mut dyn Session, datadir: &Path) -> io::Result<Option<String>> {
    for [name, space] in texts(sql, TABLES)? {
        let exists = |file: &str| {
            unless_dropped(datadir.join(file).metadata()).map(|found| found.is_some_and(|it| it.len() > 0))
        };
        let table = name.split_once("#P#").map_or(&*name, |(table, _partition)| table);
        let (definition, rows) = (format!("{table}.frm"), format!("{name}.ibd"));
        if !exists(&definition)? {
            return Ok(Some(definition));
        }
        if space != "0" && !exists(&rows)? && !exists(&format!("{name}.isl"))? && !is_discarded(sql, table)? {
            return Ok(Some(rows));
        }
    }
    Ok(None)
}

fn is_discarded(sql: &mut dyn Session, path: &str) -> io::Result<bool> {
    let table = table_at(sql, path)?;
    let read = sql.query(&format!("SELECT 1 FROM {table} LIMIT 1"));
    Ok(read.is_err_and(|error| error.code == TABLESPACE_DISCARDED))
}

/// The quoted name of the table that InnoDB knows by `path`.
fn table_at(sql: &mut dyn Session, path: &str) -> io::Result<String> {
    let mut names = Vec::new();
    for part in path.split('/') {
        let decode = format!(
            "SELECT CONVERT(CONVERT({} USING filename) USING utf8mb3)",
            literal("binary", part.as_bytes())
        );
        names.extend(texts(sql, &decode)?.iter().map(|[name]| quote(name)));
    }
    Ok(names.join("."))
}

/// Has the server read the tables whose files [`find_damaged_page`] passes over, and names the first that it cannot read.
/// Some damage shows only in the server's messages. The reading goes through the buffer pool and cannot be paced, so it is not for a server that has clients.
pub fn find_unreadable_table(sql: &mut dyn Session, datadir: &Path) -> io::Result<Option<String>> {
    let mut passed_over = BTreeSet::new();
    for [name, space] in texts(sql, TABLES)? {
        let file = if space == "0" { "ibdata1".into() } else { format!("{name}.ibd") };
        let Some(file) = unless_dropped(File::open(datadir.join(file)))? else { continue };
        let mut start = [0; FLAGS_AT + USUAL_FLAGS.len()];
        file.read_exact_at(&mut start, 0)?;
        if is_of_another_format(&start) {
            passed_over.insert(name.split_once("#P#").map_or(&*name, |(table, _partition)| table).to_owned());
        }
    }
    let sequences = if passed_over.is_empty() { Vec::new() } else { texts(sql, SEQUENCES)? };
    let sequences = BTreeSet::from_iter(
        sequences.iter().map(|[database, name]| format!("{}.{}", quote(database), quote(name))),
    );
    for path in passed_over {
        let table = table_at(sql, &path)?;
        // The server does not check a sequence, which is one row.
        if sequences.contains(&table) {
            if sql.query(&format!("SELECT * FROM {table}")).is_ok_and(|rows| rows.len() == 1) {
                continue;
            }
            return Ok(Some(table));
        }
        // The check walks every index, and only the checksum reads the long values too.
        let is_checked = texts(sql, &format!("CHECK TABLE {table}"))
            .is_ok_and(|rows| rows.last().is_some_and(|[_, _, _, verdict]| verdict == "OK"));
        let is_summed = texts(sql, &format!("CHECKSUM TABLE {table}"))
            .is_ok_and(|rows| rows.iter().all(|[_, checksum]| !checksum.is_empty()));
        if !is_checked || !is_summed {
            return Ok(Some(table));
        }
    }
    Ok(None)
}

/// Reads InnoDB's files in `datadir`, and names the first page whose checksum is wrong. Files with compressed
/// pages, or in a format from before MariaDB 10.5, are passed over. `pace` is told of the bytes read, and
/// returns whether to go on.
///
/// A page of zeros, or beyond the file's end, that its table counts as in use is lost, unless InnoDB has yet to write it. And a power cut can leave a page
/// torn that InnoDB does not use, or is about to write anew. So either is named only if it stays in use and as it is across
/// several calls of `flush`, which must have InnoDB write all of its pages.
pub fn find_damaged_page(
    datadir: &Path,
    pace: &mut dyn FnMut(u64) -> bool,
    flush: &mut dyn FnMut() -> io::Result<()>,
) -> io::Result<Option<String>> {
    let mut blanks = Vec::new();
    let mut pages = vec![0; PAGES_PER_READ * PAGE_BYTES];
    for path in tablespaces(datadir)? {
        let Some(file) = unless_dropped(File::open(&path))?.map(Rc::new) else { continue };
        let is_table = path.extension().is_some_and(|it| it == "ibd");
        let (is_system, mut number) = (path.ends_with("ibdata1"), 0);
        loop {
            let read = file.read_at(&mut pages, number * PAGE_BYTES as u64)?;
            if read < PAGE_BYTES || (number == 0 && is_of_another_format(&pages)) {
                // The file may have been cut short, also within a page.
                let last = if read < PAGE_BYTES && number > 0 { number + 1 } else { 0 };
                for number in number..=last {
                    if is_table && is_blank_in_use(&file, number)? {
                        blanks.push((path.clone(), file.clone(), number));
                    }
                }
                break;
            }
            for page in pages[..read].chunks_exact(PAGE_BYTES) {
                let is_copy = is_system && DOUBLEWRITE_PAGES.contains(&number);
                if !is_copy && !is_sound(page) && stays_damaged(&path, &file, number, page, flush)? {
                    return Ok(Some(format!("page {number} of {}", path.display())));
                }
                if is_table && blanks.len() < MAX_BLANKS && is_zeros(page) && is_blank_in_use(&file, number)?
                {
                    blanks.push((path.clone(), file.clone(), number));
                }
                number += 1;
            }
            if !pace(read as u64) {
                return Ok(None);
            }
        }
    }
    for round in 0..=REREADS {
        if round > 0 && !blanks.is_empty() {
            flush()?;
        }
        blanks.retain(|(path, file, number)| {
            is_blank_in_use(file, *number).unwrap_or(false) && is_current(path, file)
        });
    }
    for (path, file, number) in &blanks {
        // InnoDB may free such an index at any moment, so the page is looked at once more.
        if !is_in_unfinished_index(file, *number)? && is_blank_in_use(file, *number)? {
            return Ok(Some(format!("page {number} of {}", path.display())));
        }
    }
    Ok(None)
}

/// Whether the page belongs to an index whose root is an empty leaf, so that nothing leads to it. InnoDB fills a new index from the
/// bottom, and a crash meanwhile leaves pages that it has allocated and will never write.
fn is_in_unfinished_index(file: &File, number: u64) -> io::Result<bool> {
    let index = number % PAGES_PER_MAP;
    let (pages, map) = (pages_of_segments(file)?, read_page(file, number - index)?);
    let extent = &map[EXTENTS_AT + index as usize / 64 * EXTENT_BYTES..];
    let has_page = |segment: &[u8]| match extent[EXTENT_STATE_AT] {
        EXTENT_OF_SEGMENT => segment[..8] == extent[..8],
        _ => segment[SEGMENT_PAGES_AT..].chunks_exact(4).any(|page| big(page) == number),
    };
    let segments = pages.values().flat_map(|page| page[SEGMENTS_AT..].chunks_exact(SEGMENT_BYTES));
    for segment in segments.filter(|it| !is_zeros(&it[..8])) {
        // A root is the first page of a segment.
        let root = read_page(file, big(&segment[SEGMENT_PAGES_AT..][..4]))?;
        let is_empty = root[TYPE_AT..][..2] == INDEX_TYPE && is_zeros(&root[RECORDS_AT..][..2]);
        let places = ROOT_SEGMENTS_AT.map(|at| (big(&root[at..][..4]), big(&root[at + 4..][..2]) as usize));
        let mut own = places.iter().filter_map(|(page, at)| pages.get(page)?.get(*at..at + SEGMENT_BYTES));
        if is_empty && own.any(has_page) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The pages that list the file's segments, by their numbers.
fn pages_of_segments(file: &File) -> io::Result<BTreeMap<u64, Vec<u8>>> {
    let (first, mut pages) = (read_page(file, 0)?, BTreeMap::new());
    for at in SEGMENT_LISTS_AT {
        let mut number = big(&first[at..][..4]);
        while number != NO_PAGE && !pages.contains_key(&number) {
            let page = pages.entry(number).or_insert(read_page(file, number)?);
            number = big(&page[NEXT_SEGMENTS_AT..][..4]);
        }
    }
    Ok(pages)
}

fn big(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |sum, &byte| sum << 8 | u64::from(byte))
}

/// InnoDB writes no more to the file of a table that has been dropped or rebuilt.
fn is_current(path: &Path, file: &File) -> bool {
    let id = |file: io::Result<fs::Metadata>| file.map(|it| it.ino()).ok();
    id(path.metadata()) == id(file.metadata())
}

/// Has InnoDB write every page that it has changed so far. It leaves a time limit on the session.
pub fn write_pages(sql: &mut dyn Session, is_unwanted: &dyn Fn() -> bool) -> io::Result<()> {
    /// A checkpoint adds a record of its own to the redo log, of at most this size.
    const CHECKPOINT_BYTES: u64 = 24;
    let status = |sql: &mut dyn Session, name| {
        let query = format!(
            "SELECT variable_value FROM information_schema.global_status WHERE variable_name = '{name}'"
        );
        texts(sql, &query).ok()?.first().and_then(|[value]| value.parse::<u64>().ok())
    };
    let changed =
        status(sql, "innodb_lsn_current").ok_or(io::Error::other("InnoDB does not show its redo log"))?;
    // Without a limit, the server makes one checkpoint after another until nobody writes.
    sql.query("SET max_statement_time = 0.1")?;
    while status(sql, "innodb_lsn_last_checkpoint").is_none_or(|written| written + CHECKPOINT_BYTES < changed)
    {
        if is_unwanted() {
            return Err(io::Error::other("the server is stopping"));
        }
        let _ = sql.query("SET GLOBAL innodb_log_checkpoint_now = 1");
    }
    Ok(())
}

/// Whether the page is all zeros, though the file's allocation map has it in use.
fn is_blank_in_use(file: &File, number: u64) -> io::Result<bool> {
    let is_in_use = match number % PAGES_PER_MAP {
        // A map that is lost cannot speak for itself, but the page after it is written together with it.
        0 => !is_zeros(&read_page(file, number + 1)?),
        _ => is_in_use(file, number)? == Some(true),
    };
    Ok(is_in_use && is_zeros(&read_page(file, number)?))
}

/// What the file's allocation map says of the page, if that makes sense.
fn is_in_use(file: &File, number: u64) -> io::Result<Option<bool>> {
    let index = number % PAGES_PER_MAP;
    Ok(is_mapped(&read_page(file, number - index)?, index as usize))
}

/// The same for the page that comes `index` pages after `map`.
fn is_mapped(map: &[u8], index: usize) -> Option<bool> {
    let extent = &map[EXTENTS_AT + index / 64 * EXTENT_BYTES..];
    let is_free = extent[EXTENT_BITS_AT + index % 64 / 4] >> (index % 4 * 2) & 1 == 1;
    let state = extent[EXTENT_STATE_AT];
    (state <= *EXTENT_IN_USE.end()).then_some(EXTENT_IN_USE.contains(&state) && !is_free)
}

/// Writes zeros over a page of InnoDB's file with this `id`, if that is at `path` and is sure not to use the page. Says whether
/// it has. No server may be running on the file, and its redo log must have been applied.
pub fn clear_free_page(path: &Path, id: u32, number: u64) -> io::Result<bool> {
    let Some(file) = unless_dropped(File::options().read(true).write(true).open(path))? else {
        return Ok(false);
    };
    let word = |page: &[u8], at: usize| u32::from_be_bytes(page[at..at + 4].try_into().expect("four bytes"));
    let first = read_page(&file, 0)?;
    let flags = word(&first, FLAGS_AT);
    // The older flags give the size of a table's compressed pages, and then that of all others unless it is the usual one.
    let (bytes, key_at) = match (flags & 0x1f, flags >> 1 & 0xf, flags >> 6 & 0xf) {
        (0x15, ..) => (PAGE_BYTES, 0),
        (_, 0, 0) => (PAGE_BYTES, OLDER_KEY_AT),
        (_, shift @ 1..=5, 0) => (512 << shift, OLDER_KEY_AT),
        _ => return Ok(false),
    };
    // A map covers as many pages as it has bytes.
    let (index, mut map) = (number % bytes as u64, vec![0; bytes]);
    file.read_exact_at(&mut map, (number - index) * bytes as u64)?;
    let is_plain = number == index || word(&map, key_at) == 0;
    let is_map = matches!(map[TYPE_AT..][..2], [0, 8 | 9]) && word(&map, FILE_ID_AT) == id && is_plain;
    if index == 0 || !is_map || is_mapped(&map, index as usize) != Some(false) {
        return Ok(false);
    }
    file.write_all_at(&vec![0; bytes], number * bytes as u64)?;
    file.sync_data().map(|()| true)
}

/// What lies beyond the file's end reads as zeros.
fn read_page(file: &File, number: u64) -> io::Result<Vec<u8>> {
    let mut page = vec![0; PAGE_BYTES];
    file.read_at(&mut page, number * PAGE_BYTES as u64).map(|_| page)
}

fn is_zeros(page: &[u8]) -> bool {
    page.iter().fold(0, |bits, byte| bits | byte) == 0
}

fn tablespaces(folder: &Path) -> io::Result<Vec<PathBuf>> {
    let mut found = Vec::new();
    for entry in unless_dropped(fs::read_dir(folder))?.into_iter().flatten() {
        let path = entry?.path();
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        // A table that an ALTER is still building may have pages that were never written whole.
        let is_table = name.ends_with(".ibd") && !name.starts_with("#sql");
        if path.is_dir() {
            found.extend(tablespaces(&path)?);
        } else if is_table || name == "ibdata1" || name.starts_with("undo0") {
            found.push(path);
        }
    }
    Ok(found)
}

fn unless_dropped<T>(opened: io::Result<T>) -> io::Result<Option<T>> {
    opened
        .map(Some)
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

/// Whether `path` is InnoDB's file with this `id`, and has uncompressed pages of 16 KiB.
pub fn has_usual_pages(path: &Path, id: u32) -> bool {
    let first = File::open(path).and_then(|file| read_page(&file, 0));
    first.is_ok_and(|it| it[FLAGS_AT..][..4] == USUAL_FLAGS && it[FILE_ID_AT..][..4] == id.to_be_bytes())
}

/// Whether a file's first page gives a format that we cannot check. A page of zeros has not been written yet,
/// and gives none. Garbage does not pass for another format, since its two IDs would differ.
fn is_of_another_format(page: &[u8]) -> bool {
    let word = |at: usize| &page[at..at + 4];
    word(FLAGS_AT) != USUAL_FLAGS && word(FILE_ID_AT) == word(FILE_ID_AT + 4)
}

fn is_sound(page: &[u8]) -> bool {
    let (body, checksum) = page.split_last_chunk().expect("a page is not empty");
    crc32c::crc32c(body) == u32::from_be_bytes(*checksum) || is_zeros(page)
}

/// Whether a `page` with a wrong checksum is one that InnoDB needs, and will not write.
fn stays_damaged(
    path: &Path,
    file: &File,
    number: u64,
    page: &[u8],
    flush: &mut dyn FnMut() -> io::Result<()>,
) -> io::Result<bool> {
    let may_be_free = !number.is_multiple_of(PAGES_PER_MAP);
    for _ in 0..REREADS {
        // If the map has yet to be written, and the page is in use after all, a later scrub finds that.
        if may_be_free && is_in_use(file, number)? == Some(false) {
            return Ok(false);
        }
        std::thread::sleep(REREAD_AFTER);
        flush()?;
        if read_page(file, number)? != page || !is_current(path, file) {
            return Ok(false);
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page(flags: [u8; 4]) -> Vec<u8> {
        let mut page = vec![7; PAGE_BYTES - 4];
        page[FLAGS_AT..FLAGS_AT + 4].copy_from_slice(&flags);
        [&page[..], &crc32c::crc32c(&page).to_be_bytes()].concat()
    }

    #[test]
    fn a_page_of_zeros_is_damage_only_if_it_is_in_use_and_a_flush_does_not_write_it() {
        let datadir = tempfile::tempdir().unwrap();
        let path = datadir.path().join("accounts.ibd");
        let scrub = |bits, flushed: Vec<u8>| {
            let mut map = page(USUAL_FLAGS)[..PAGE_BYTES - 4].to_vec();
            map[EXTENTS_AT + EXTENT_STATE_AT..][..2].copy_from_slice(&[2, bits]);
            map.extend(crc32c::crc32c(&map).to_be_bytes());
            fs::write(&path, [&map[..], &[0; PAGE_BYTES]].concat()).unwrap();
            let mut flush = || fs::write(&path, [&map[..], &flushed].concat());
            find_damaged_page(datadir.path(), &mut |_| true, &mut flush).unwrap().is_some()
        };
        let zeros = || vec![0; PAGE_BYTES];
        assert_eq!(
            [scrub(0b0101_0000, zeros()), scrub(0b0101_0100, zeros()), scrub(0b0101_0000, page(USUAL_FLAGS))],
            [true, false, false]
        );
        // The same holds for the third page, which lies beyond the file's end.
        assert_eq!(
            [scrub(0b0100_0100, zeros()), scrub(0b0100_0100, page(USUAL_FLAGS).repeat(2))],
            [true, false]
        );
    }

    #[test]
    fn only_a_free_page_is_cleared_whatever_its_size() {
        let datadir = tempfile::tempdir().unwrap();
        let path = datadir.path().join("accounts.ibd");
        for (flags, bytes) in [(0x15, PAGE_BYTES), (0x21, PAGE_BYTES), (0x29, 8 << 10), (0x23, 1 << 10)] {
            let mut file = [vec![0; bytes], vec![7; 3 * bytes]].concat();
            (file[TYPE_AT + 1], file[FILE_ID_AT + 3], file[FLAGS_AT + 3]) = (8, 5, flags);
            file[EXTENTS_AT + EXTENT_STATE_AT..][..2].copy_from_slice(&[2, 0b01_0000]);
            fs::write(&path, &file).unwrap();
            let clear = |(id, number)| clear_free_page(&path, id, number).unwrap();
            assert_eq!(
                [(5, 0), (5, 1), (5, 3), (6, 2), (5, 2)].map(clear),
                [false, false, false, false, true]
            );
            file[2 * bytes..3 * bytes].fill(0);
            assert!(fs::read(&path).unwrap() == file, "{bytes}");
        }
    }

    #[test]
    fn a_wrong_checksum_is_found_unless_the_format_is_unknown() {
        let datadir = tempfile::tempdir().unwrap();
        fs::create_dir(datadir.path().join("bank")).unwrap();
        let scrub = |flags, flipped: Option<usize>| {
            let mut file = [page(flags), vec![0; 70 * PAGE_BYTES], page(flags)].concat();
            flipped.into_iter().for_each(|at| file[at] ^= 1);
            fs::write(datadir.path().join("bank/accounts.ibd"), file).unwrap();
            find_damaged_page(datadir.path(), &mut |_| true, &mut || Ok(())).unwrap()
        };
        assert_eq!(scrub(USUAL_FLAGS, None), None);
        assert!(scrub(USUAL_FLAGS, Some(71 * PAGE_BYTES + 99)).unwrap().starts_with("page 71 of"));
        assert!(scrub(USUAL_FLAGS, Some(99)).unwrap().starts_with("page 0 of"));
        assert_eq!(scrub([0, 0, 0, 0x29], Some(71 * PAGE_BYTES + 99)), None);
    }

    #[test]
    fn a_blank_page_is_lost_only_once_its_index_is_finished() {
        let dir = tempfile::tempdir().unwrap();
        for (records, listed_on, is_lost) in [(0, 2, false), (1, 2, true), (0, 1, false), (1, 1, true)] {
            // Pages 2 and 1 list segments, page 3 is the root, and page 4 is blank.
            let mut pages = vec![vec![0; PAGE_BYTES]; 5];
            pages[0][SEGMENT_LISTS_AT[0] + 3] = 2;
            pages[0][SEGMENT_LISTS_AT[1]..][..4].fill(0xff);
            pages[2][NEXT_SEGMENTS_AT + 3] = 1;
            pages[1][NEXT_SEGMENTS_AT..][..4].fill(0xff);
            pages[0][FLAGS_AT..][..4].copy_from_slice(&USUAL_FLAGS);
            pages[0][EXTENTS_AT + EXTENT_STATE_AT] = 2;
            pages[0][EXTENTS_AT + EXTENT_BITS_AT + 1..][..15].fill(0xff);
            pages[0][EXTENTS_AT + EXTENT_BITS_AT + 1] = 0xfc;
            let segment = &mut pages[usize::from(listed_on)][SEGMENTS_AT..];
            (segment[7], segment[SEGMENT_PAGES_AT + 3], segment[SEGMENT_PAGES_AT + 7]) = (1, 3, 4);
            pages[3][TYPE_AT..][..2].copy_from_slice(&INDEX_TYPE);
            pages[3][ROOT_SEGMENTS_AT[1]..][..6].copy_from_slice(&[0, 0, 0, listed_on, 0, SEGMENTS_AT as u8]);
            pages[3][RECORDS_AT + 1] = records;
            for page in &mut pages[..4] {
                let (body, checksum) = page.split_last_chunk_mut().unwrap();
                *checksum = crc32c::crc32c(body).to_be_bytes();
            }
            fs::write(dir.path().join("t.ibd"), pages.concat()).unwrap();
            let found = find_damaged_page(dir.path(), &mut |_| true, &mut || Ok(())).unwrap();
            assert_eq!(found.is_some(), is_lost, "{found:?}");
        }
    }
}
