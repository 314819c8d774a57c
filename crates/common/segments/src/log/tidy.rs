//! Makes the files agree with a watermark that is already durable.
//!
//! Every step may be lost or repeated: opening the log runs them all again.

use std::io::{self, ErrorKind};

use super::Segments;
use super::catalog::Segment;
use crate::format::{Location, Salt, SegmentKind, SparseIndex};
use crate::scan::{Scanner, Step};
use crate::{File, Point, Seek, Span};

/// How much to read at a time when looking for a record. It is about one stride of the sparse index.
const READ_AHEAD: usize = 256 << 10;

/// Removes or shortens every segment that reaches beyond `sealed`, except for patches and the segment with
/// the ID `spare`.
pub fn enforce(segments: &Segments, sealed: Point, spare: Option<u64>) -> io::Result<()> {
    let overhangs = |segment: &&Segment| match segment.kind {
        SegmentKind::Tail => Some(segment.id) != spare,
        SegmentKind::Sealed => segment.span.through.index > sealed.index,
        SegmentKind::Patch => false,
        SegmentKind::Draft => true,
    };
    let overhanging: Vec<_> = segments.catalog().segments.iter().filter(overhangs).cloned().collect();
    for segment in overhanging {
        if segment.kind == SegmentKind::Draft || segment.span.after.index >= sealed.index {
            segments.catalog().remove(segment.id);
            segments.folder.remove(&segment.name())?;
        } else {
            shorten(segments, segment, sealed)?;
        }
    }
    Ok(())
}

/// Makes a segment end at `through`. If damage hides that record's offset, the file keeps its length and only
/// its name changes.
fn shorten(segments: &Segments, mut segment: Segment, through: Point) -> io::Result<()> {
    let Some(file) = segments.folder.open(&segment.name())? else {
        segments.catalog().remove(segment.id);
        return Ok(());
    };
    let (salt, span) = (segments.salt(segment.span.after), Span { through, ..segment.span });
    let mut index = match segment.open.take() {
        Some((_, index)) => index,
        None => SparseIndex::read_footer(&*file, salt)?,
    };
    // Readers go by this handle while the name changes, or they would take the file for missing.
    let id = segments.catalog().reissue(Segment { open: Some((file.clone(), index.clone())), ..segment });
    if let Some(location) = locate(&*file, salt, &index, through)? {
        index.truncate(through);
        index.write_footer(&*file, salt, location.offset)?;
        file.sync()?;
    }
    rename_sealed(segments, id, span, file.size()?)
}

/// Renames a segment as a sealed one that holds `span`. Readers must be using its open handle meanwhile.
pub fn rename_sealed(segments: &Segments, id: u64, span: Span, bytes: u64) -> io::Result<()> {
    let Some(name) = segments.catalog().get(id).map(|segment| segment.name()) else { return Ok(()) };
    match segments.folder.rename(&name, &SegmentKind::Sealed.name(span)) {
        // Someone has deleted the file. The first read will find the hole.
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        renamed => renamed?,
    }
    if let Some(segment) = segments.catalog().get(id) {
        (segment.kind, segment.span, segment.bytes, segment.open) = (SegmentKind::Sealed, span, bytes, None);
    }
    Ok(())
}

/// Where in a segment `point` lies, if it does and can be found.
pub fn locate(
    file: &dyn File,
    salt: Salt,
    index: &SparseIndex,
    point: Point,
) -> io::Result<Option<Location>> {
    let start = index.before(Seek::Index(point.index + 1)).unwrap_or(salt.start());
    let mut scanner = Scanner::new(file, salt, start, READ_AHEAD)?;
    while scanner.location().point.index < point.index && !matches!(scanner.step()?, Step::End) {}
    Ok(Some(scanner.location()).filter(|location| location.point == point))
}
