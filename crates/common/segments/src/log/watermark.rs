//! The watermark: one sector, in a file of its own, that says how far the log is known to reach.
//!
//! It is rewritten after every sync of the tail and before anyone is told of that sync, but is not
//! itself synced then. So it costs no disk write on the commit path and never claims too much; it
//! is exact unless the power failed. Up to it, records that cannot be read are known to be lost.
//!
//! When it is synced, it is also the single step that commits a cut, a skip or the move to a new tail.

use std::io;

use bytes::{Buf, BufMut};

use crate::format::{self, Location, put_point, take_point};
use crate::{File, Point, Wrapper};

pub const NAME: &str = "watermark";
const WRAPPER: Wrapper = Wrapper { magic: b"SynodEnd", version: format::VERSION };
const BODY_BYTES: usize = 70;

#[derive(Clone, Copy, Debug)]
pub struct Watermark {
    /// This rises at every opening, cut and new tail. Beyond `synced`, records of an older generation are not
    /// part of the log.
    pub generation: u32,
    /// Where the sealed segments end. Whatever they hold beyond this has been cut.
    pub sealed: Point,
    /// Where the tail starts.
    pub tail: Point,
    /// How far the tail is durable.
    pub synced: Location,
    /// Whether the tail's file exists, and holds only zeros after its records. No record is added until this
    /// is true.
    pub ready: bool,
    /// Whether the end of the log is certain. It becomes false when synced records may have been lost without
    /// trace, and stays so until the next cut or skip.
    pub certain: bool,
}

impl Watermark {
    pub fn read(file: &dyn File, owner: u64) -> io::Result<Option<Self>> {
        let bytes = file.read_all()?;
        let body = WRAPPER.open(&bytes)?.filter(|body| body.len() == BODY_BYTES);
        Ok(body.and_then(|body| body.strip_prefix(&owner.to_le_bytes())).map(|mut body| Self {
            generation: body.get_u32_le(),
            sealed: take_point(&mut body),
            tail: take_point(&mut body),
            synced: Location { offset: body.get_u64_le(), point: take_point(&mut body) },
            ready: body.get_u8() == 1,
            certain: body.get_u8() == 1,
        }))
    }

    pub fn write(&self, file: &dyn File, owner: u64) -> io::Result<()> {
        let mut body = Vec::with_capacity(BODY_BYTES);
        body.put_u64_le(owner);
        body.put_u32_le(self.generation);
        put_point(&mut body, self.sealed);
        put_point(&mut body, self.tail);
        body.put_u64_le(self.synced.offset);
        put_point(&mut body, self.synced.point);
        body.put_u8(self.ready.into());
        body.put_u8(self.certain.into());
        file.write_at(&WRAPPER.wrap(&body), 0)
    }
}
