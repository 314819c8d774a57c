//! Makes the files agree with a watermark that is already durable.
//!
//! Every step may be lost or repeated: opening the log runs them all again.

use std::io::{self, ErrorKind};

use super::Segments;
use super::catalog::Segment;
use crate::format::{Kind, Place, Salt, SparseIndex};
use crate::scan::{Scanner, Step};
use crate::{File, Point, Seek, Span};

/// About one stride of the sparse index.
const READ_AHEAD: usize = 256 << 10;

/// Leaves nothing beyond `sealed` but patches and the segment `spare`.
pub fn enforce(segments: &Segments, sealed: Point, spare: Option<u64>) -> io::Result<()> {
    let overhangs = |segment: &&Segment| match segment.kind {
        Kind::Tail => Some(segment.id) != spare,
        Kind::Sealed => segment.span.through.index > sealed.index,
        Kind::Patch => false,
        Kind::Draft => true,
    };
    let overhanging: Vec<_> = segments.catalog().segments.iter().filter(overhangs).cloned().collect();
    for segment in overhanging {
        if segment.kind == Kind::Draft || segment.span.after.index >= sealed.index {
            segments.catalog().remove(segment.id);
            segments.folder.remove(&segment.name())?;
        } else {
            let span = Span { through: sealed, ..segment.span };
            rename_sealed(segments, segment.id, span, shorten(segments, &segment, sealed)?)?;
        }
    }
    Ok(())
}

/// Ends a file at `through`, unless damage hides where that is: its name will say so anyway.
fn shorten(segments: &Segments, segment: &Segment, through: Point) -> io::Result<u64> {
    let Some(file) = segments.folder.open(&segment.name())? else { return Ok(0) };
    let salt = segments.salt(segment.span.after);
    let mut index = match &segment.open {
        Some((_, index)) => index.clone(),
        None => SparseIndex::read_footer(&*file, salt)?,
    };
    if let Some(place) = locate(&*file, salt, &index, through)? {
        index.truncate(through);
        index.write_footer(&*file, salt, place.offset)?;
        file.sync()?;
    }
    file.size()
}

/// Gives a segment the name of a sealed one that holds `span`.
pub fn rename_sealed(segments: &Segments, id: u64, span: Span, bytes: u64) -> io::Result<()> {
    let Some(name) = segments.catalog().get(id).map(|segment| segment.name()) else { return Ok(()) };
    match segments.folder.rename(&name, &Kind::Sealed.name(span)) {
        // Someone removed it. The first read will find the hole.
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        renamed => renamed?,
    }
    let mut catalog = segments.catalog();
    // A reader that missed a sealed file under its old name has seen no damage, but a tail is read
    // through its handle, so what is known of it stands.
    let tail = catalog.get(id).filter(|segment| segment.kind == Kind::Tail);
    let damage = tail.map(|tail| std::mem::take(&mut tail.damage)).unwrap_or_default();
    catalog.remove(id);
    catalog.add(Kind::Sealed, span, bytes).damage = damage;
    Ok(())
}

/// Where in a segment `point` lies, if it does and can be found.
pub fn locate(file: &dyn File, salt: Salt, index: &SparseIndex, point: Point) -> io::Result<Option<Place>> {
    let start = index.before(Seek::Index(point.index + 1)).unwrap_or(salt.start());
    let mut scanner = Scanner::new(file, salt, start, READ_AHEAD)?;
    while scanner.place().point.index < point.index && !matches!(scanner.step()?, Step::End) {}
    Ok(Some(scanner.place()).filter(|place| place.point == point))
}
