//! Holds what the server learns from its disk against the notes.

use std::io;

use synod_postgres_shared::PAGE_BYTES;
use synod_postgres_shared::page_notes::{Kind, Notes, is_blank, judge_length, judge_page};

use super::{OpenFile, data, noting};
use crate::ffi::page_hooks::{is_buffer, is_buffer_with_wrong_checksum};
use crate::store;

/// The server has read `pages`, from the one with the number `first` on. With `is_at_end`, it had asked for more.
pub fn after_read(
    file: OpenFile<'_>,
    first: u64,
    mut pages: Vec<&mut [u8]>,
    is_at_end: bool,
) -> io::Result<()> {
    let (path, kind) = (file.path, file.kind);
    hold_against_notes(file, first, &mut pages, is_at_end)?;
    // The server checks this too, but any session's settings can have it use the page, blank it, or tell nobody.
    let segment = path.split_once('.').and_then(|(_, digits)| digits.parse().ok()).unwrap_or(0);
    for (number, page) in (first as u32..).zip(pages).filter(|_| kind == Kind::Relation) {
        if !is_blank(page) && is_buffer_with_wrong_checksum(page, segment, number) {
            store::stop_for_damage(&format!("checksum verification failed for page {number} of `{path}`"));
        }
    }
    Ok(())
}

fn hold_against_notes(
    file: OpenFile<'_>,
    first: u64,
    pages: &mut [&mut [u8]],
    is_at_end: bool,
) -> io::Result<()> {
    let (path, kind, end) = (file.path, file.kind, first + pages.len() as u64);
    let Some(notes) = file.notes()? else { return Ok(()) };
    for ((number, page), note) in (first..).zip(pages).zip(notes.read(first..end)?) {
        match kind {
            _ if kind.fits(page, note) => {}
            // The server then looks at the rows themselves, until a vacuum has set the bits again.
            Kind::Map => {
                // Any other reader only makes a copy, and may have met a write whose note is still to come.
                if is_buffer(page) {
                    noting::blank_map(path, notes, number)?;
                }
                page.fill(0);
            }
            _ => stop_for(judge_page(data(), path, number, page)?),
        }
    }
    if is_at_end && notes.reach(end)? { length_of(path) } else { Ok(()) }
}

/// The server has been told that the file has this `length`.
pub fn after_measuring(file: OpenFile<'_>, length: u64) -> io::Result<()> {
    let path = file.path;
    match file.notes()? {
        Some(notes) if notes.reach(length / PAGE_BYTES)? => length_of(path),
        _ => Ok(()),
    }
}

/// Returns only if the file at `path` is as long as it should be, or is rightly missing.
pub fn length_of(path: &str) -> io::Result<()> {
    if Notes::place(data(), path).exists() {
        stop_for(judge_length(data(), path)?);
    }
    Ok(())
}

fn stop_for(damage: Option<String>) {
    if let Some(why) = damage {
        store::stop_for_damage(&why);
    }
}
