//! The chosen records that a former primary has left beside its rows, since InnoDB could not write them.
//!
//! A member gets them from the log again. The file is for `synod init --adopt`, when no log has them.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::Path;

use serde::de::DeserializeOwned;
use synod_net::frame;
use synod_types::{Batch, Position, Tip};

/// It has a frame with the last position, and then one for each batch.
const FILE: &str = "synod-unflushed";
const MAX_FIRST_FRAME_BYTES: u64 = 64;

/// Consecutive batches, and for each whether its records are void.
#[derive(Default)]
pub struct Unflushed(pub Vec<(Batch, bool)>);

impl Unflushed {
    /// Those in the data directory `dir`.
    pub fn read(dir: &Path) -> io::Result<Self> {
        let bytes = read_up_to(dir, u64::MAX)?;
        let (mut rest, mut batches) = (&bytes[..], Vec::<(Batch, bool)>::new());
        let end = if rest.is_empty() { None } else { Some(take::<Position>(&mut rest)?) };
        while batches.last().map(|(batch, _)| batch.through().position) != end {
            batches.push(take(&mut rest)?);
        }
        Ok(Self(batches))
    }

    /// Replaces them, atomically and durably, unless it has none.
    pub fn write(&self, dir: &Path) -> io::Result<()> {
        let Some((last, _)) = self.0.last() else { return Ok(()) };
        let (draft, mut bytes) = (dir.join(FILE).with_extension("draft"), Vec::new());
        frame::encode(&last.through().position, &mut bytes);
        let mut file = File::create(&draft)?;
        let written = self.0.iter().try_for_each(|batch| {
            frame::encode(batch, &mut bytes);
            file.write_all(&std::mem::take(&mut bytes))
        });
        written.and_then(|()| file.sync_all()).inspect_err(|_| drop(fs::remove_file(&draft)))?;
        fs::rename(draft, dir.join(FILE))?;
        File::open(dir)?.sync_all()
    }

    /// Removes those in `dir`, if rows that are durable up to `flushed` have got as far.
    pub fn remove_through(dir: &Path, flushed: Position) -> io::Result<()> {
        let start = read_up_to(dir, MAX_FIRST_FRAME_BYTES)?;
        if !start.is_empty() && take::<Position>(&mut &start[..])? <= flushed {
            fs::remove_file(dir.join(FILE))?;
        }
        Ok(())
    }

    /// The void positions and the batches that continue rows at `tip`. There are none if those have gone another way.
    pub fn after(self, tip: Tip) -> (BTreeSet<Position>, Vec<Batch>) {
        let void = self.0.iter().filter(|(_, is_void)| *is_void);
        let voids = void.flat_map(|(batch, _)| batch.txns().map(|txn| txn.position)).collect();
        let batches = Vec::from_iter(self.0.iter().filter_map(|(batch, _)| batch.split(tip.position).1));
        let continues = batches.first().is_some_and(|first| first.after().is_same_chain(tip));
        if continues { (voids, batches) } else { Default::default() }
    }
}

fn read_up_to(dir: &Path, limit: u64) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    match File::open(dir.join(FILE)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => {}
        file => _ = file?.take(limit).read_to_end(&mut bytes)?,
    }
    Ok(bytes)
}

fn take<T: DeserializeOwned>(rest: &mut &[u8]) -> io::Result<T> {
    let (message, size) = frame::decode(rest, frame::MAX_BODY_BYTES).ok().flatten().ok_or_else(|| {
        let why = format!("{FILE} is damaged; to give up the last commits, which it holds, remove it");
        io::Error::new(io::ErrorKind::InvalidData, why)
    })?;
    *rest = &rest[size..];
    Ok(message)
}
