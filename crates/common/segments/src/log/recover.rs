//! Opens a log after any kind of stop, and tells a torn tail from damage.
//!
//! A bad record is the end of the log only if one of its sectors was never written, and neither the
//! watermark nor a later record says that it had been synced. Anything else is damage. No step
//! destroys that evidence before the watermark has it, so a crash here is harmless.

use std::io;
use std::sync::Arc;

use super::appender::Appender;
use super::catalog::{Segment, SegmentCatalog};
use super::watermark::{self, Watermark};
use super::{Log, Options, Segments, spares, tidy};
use crate::format::{self, Location, Salt, SegmentKind, SparseIndex};
use crate::scan::{Scanner, Step};
use crate::{File, Folder, Point, Span};

const CHUNK_BYTES: usize = 1 << 20;

pub fn open(folder: Arc<dyn Folder>, options: Options) -> io::Result<Log> {
    let (mut catalog, mut old_spares) = (SegmentCatalog::default(), Vec::new());
    for (name, bytes) in folder.list()? {
        if let Some((kind, span)) = SegmentKind::parse(&name) {
            catalog.add(kind, span, bytes);
        } else if name.starts_with(spares::PREFIX) {
            old_spares.push(name);
        }
    }
    let segments = Segments::new(folder, options, catalog);
    let (watermark_file, watermark) = recover_watermark(&segments)?;
    let (tail_id, file) = open_tail(&segments, &watermark)?;
    tidy::enforce(&segments, watermark.sealed, Some(tail_id))?;
    old_spares.iter().try_for_each(|name| segments.folder.remove(name))?;
    segments.folder.sync()?;

    let salt = segments.salt(watermark.tail);
    let scan = TailScan::of(&*file, salt, &watermark)?;
    rewrite(&*file, watermark.synced.offset, scan.end.offset)?;
    let watermark = Watermark {
        generation: watermark.generation.max(scan.generation),
        certain: watermark.certain && scan.is_end_clean && scan.generation <= watermark.generation,
        ..watermark
    };
    for &span in &scan.damage {
        segments.catalog().mark_damaged(tail_id, span);
    }
    let tail = Appender::resume(file, salt, scan.index, scan.end, options.segment_bytes);
    let mut log = Log { segments, tail, tail_id, watermark, watermark_file };
    if scan.damage.is_empty() {
        log.rewind(scan.end)?;
    } else {
        log.publish();
        log.move_tail(scan.end.point, scan.end.point)?;
    }
    Ok(log)
}

/// Reads the watermark, or makes the best guess at it if it is lost. Either way it is made durable before
/// anything depends on it.
fn recover_watermark(segments: &Segments) -> io::Result<(Arc<dyn File>, Watermark)> {
    let (folder, owner) = (&segments.folder, segments.options.owner);
    let mut files = segments.catalog().segments.clone();
    files.retain(|segment| matches!(segment.kind, SegmentKind::Tail | SegmentKind::Sealed));
    let mut found = None;
    if let Some(file) = folder.open(watermark::NAME)?
        && let Some(watermark) = Watermark::read(&*file, owner)?
    {
        // The watermark is an old copy if it says to remove a file that is newer than the watermark
        // itself.
        let doomed = files.iter().filter(|segment| segment.span.after >= watermark.sealed);
        found = (newest_generation(segments, doomed)? <= watermark.generation).then_some((file, watermark));
    }
    let (file, watermark) = match found {
        Some(found) => found,
        None => {
            let generation = newest_generation(segments, files.iter())?;
            let tail = files.iter().map(|segment| segment.span.through).max().unwrap_or_default();
            let synced = segments.salt(tail).start();
            let guess = Watermark { generation, sealed: tail, tail, synced, ready: false, certain: false };
            (folder.create(watermark::NAME)?, guess)
        }
    };
    watermark.write(&*file, owner)?;
    file.sync()?;
    Ok((file, watermark))
}

/// The highest generation among the first records of `files`.
fn newest_generation<'a>(segments: &Segments, files: impl Iterator<Item = &'a Segment>) -> io::Result<u32> {
    let mut newest = 0;
    for segment in files {
        let Some(file) = segments.folder.open(&segment.name())? else { continue };
        let salt = segments.salt(segment.span.after);
        if let Step::Record(header, _) = Scanner::new(&*file, salt, salt.start(), 0)?.step()? {
            newest = newest.max(header.generation);
        }
    }
    Ok(newest)
}

fn open_tail(segments: &Segments, watermark: &Watermark) -> io::Result<(u64, Arc<dyn File>)> {
    let span = Span { after: watermark.tail, through: watermark.tail };
    let name = SegmentKind::Tail.name(span);
    let file = match segments.folder.open(&name)? {
        Some(file) => file,
        None => segments.folder.create(&name)?,
    };
    format::check_preamble(&*file)?;
    file.write_at(&format::preamble(), 0)?;
    let mut catalog = segments.catalog();
    catalog.segments.retain(|segment| (segment.kind, segment.span) != (SegmentKind::Tail, span));
    Ok((catalog.add(SegmentKind::Tail, span, 0).id, file))
}

/// Makes a range durable. A sync alone would not: after one has failed, Linux keeps the pages
/// readable but counts them as written.
fn rewrite(file: &dyn File, from: u64, to: u64) -> io::Result<()> {
    for offset in (from..to).step_by(CHUNK_BYTES) {
        let mut bytes = vec![0; CHUNK_BYTES.min((to - offset) as usize)];
        let read = file.read_at(&mut bytes, offset)?;
        file.write_at(&bytes[..read], offset)?;
    }
    file.sync()
}

/// What a scan of the tail segment found.
struct TailScan {
    end: Location,
    /// Whether it is certain that whatever follows the end was never synced.
    is_end_clean: bool,
    index: SparseIndex,
    damage: Vec<Span>,
    /// The highest generation among its records.
    generation: u32,
}

/// A place where a record should start, and none does.
struct Break {
    at: Location,
    is_torn: bool,
    /// The point at which valid records resume, or `None` at the last break.
    resumes: Option<Point>,
}

impl TailScan {
    fn of(file: &dyn File, salt: Salt, watermark: &Watermark) -> io::Result<Self> {
        let mut scanner = Scanner::new(file, salt, salt.start(), CHUNK_BYTES)?;
        let (mut index, mut breaks) = (SparseIndex::default(), Vec::new());
        let (mut generation, mut synced) = (0, watermark.synced.offset);
        let mut note_break = |scanner: &mut Scanner<'_>, at: Location, resumes| {
            let is_torn = !watermark.ready || scanner.is_torn(at.offset)?;
            breaks.push(Break { at, is_torn, resumes });
            io::Result::Ok(())
        };
        let stop = loop {
            let at = scanner.location();
            let oldest = if at.offset >= watermark.synced.offset { watermark.generation } else { 0 };
            match scanner.step()? {
                Step::Record(header, _) if header.generation >= generation.max(oldest) => {
                    (generation, synced) = (header.generation, synced.max(header.synced));
                    index.note(scanner.location());
                }
                Step::Gap(span) => note_break(&mut scanner, at, Some(span.through))?,
                // A record of an older generation was cut off earlier, so it counts as the end.
                Step::Record(..) | Step::End => break at,
            }
        };
        if stop.offset < watermark.synced.offset {
            note_break(&mut scanner, stop, Some(watermark.synced.point))?;
            note_break(&mut scanner, watermark.synced, None)?;
        } else {
            note_break(&mut scanner, stop, None)?;
        }

        let clean = breaks.iter().position(|found| found.is_torn && found.at.offset >= synced);
        let last = clean.unwrap_or(breaks.len() - 1);
        let lost = |found: &Break| Some(Span { after: found.at.point, through: found.resumes? });
        let (end, damage) = (breaks[last].at, breaks[..last].iter().filter_map(lost).collect());
        index.truncate(end.point);
        Ok(Self { end, is_end_clean: clean.is_some(), index, damage, generation })
    }
}
