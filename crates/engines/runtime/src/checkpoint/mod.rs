//! Checkpoint transfer: copying one store's rows to another that the log can no longer bring up to date.
//!
//! The *donor* has its engine make a checkpoint, which is a tree of files that never change, and the
//! *recipient* fetches them. Both keep the checkpoint and its manifest on disk under one ID, so after a crash
//! of either the transfer resumes at the byte that it had reached. Each file is checksummed from one disk to
//! the other, and the engine checks it for damage while the next ones arrive. Both also report the checkpoint's
//! position as needed, so that the log after it is not trimmed meanwhile.
//!
//! A backup reads a donor's checkpoint too, through a [`Download`].

mod donor;
mod download;
mod listing;
mod parts;
mod recipient;
mod room;
mod streaming;

use std::io::{self, Read};
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use synod_net::Connection;
use synod_types::Position;
use tokio::time::timeout;
use xxhash_rust::xxh3::Xxh3;

pub(crate) use self::donor::{Donor, Taker};
pub use self::download::Download;
pub use self::listing::Listing;
pub(crate) use self::recipient::{Fetched, Recipient};
pub use self::room::{check_room_for_copy, size_of_tree};
pub use self::streaming::Streaming;
use crate::folder;

/// The version of a stored manifest. One of another version is ignored, which costs a fresh start.
const VERSION: u32 = 2;

/// One message's worth of a file, and so about all that a transfer holds in memory.
const CHUNK_BYTES: usize = 1 << 20;

/// A donor that says nothing for this long is given up on. It sends keep-alives during long steps.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// The reason of a donor that needs a checkpoint itself, and has found none. Recipients go by these words.
const NO_ROWS: &str = "it is recovering itself, and has found no donor either";

/// The same from one whose rows are a copy of a stopped store's. A recipient with a worse copy leaves it to that one to go first.
const STOPPED_COPY: &str = "it has only a copy of a stopped store's files, and has found no donor either";

/// The reason of a donor that wants to [stream](Streaming) its rows.
const ASK_FOR_STREAM: &str = "it offers its rows as a stream";

/// How many chunks may wait between a disk and the link.
const QUEUED_CHUNKS: usize = 8;

/// What a checkpoint consists of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// Drawn at random: two checkpoints may have files of the same name and different content.
    pub id: u64,
    /// The checkpoint holds every transaction up to here.
    pub position: Position,
    /// The path of each subfolder, since some may be empty.
    pub folders: Vec<String>,
    /// The path and size of each file.
    pub files: Vec<(String, u64)>,
}

/// What the recipient sends.
#[derive(Debug, Serialize, Deserialize)]
enum Request {
    /// Asks for the [`Manifest`] of checkpoint `resume` if it still exists, or else of a new one.
    Open { resume: Option<u64> },
    /// Asks for the [`Piece`]s of the manifest's file number `index`.
    Read { index: usize, offset: u64 },
    /// The checkpoint is needed no more.
    Done,
    /// Asks for some [`Bytes`] of the manifest's file number `index`, at most a chunk.
    Range { index: usize, offset: u64, length: u64 },
    /// In place of `Open`. Asks for a [`Manifest`] that gives the stream's rough size and a position that it is sure to
    /// reach, and then for its [`Piece`]s.
    Stream,
    /// Follows a stream that was unpacked at this position, and asks for the [`Manifest`] of the remaining files.
    Supplement(Position),
}

/// What the donor sends.
#[derive(Debug, Serialize, Deserialize)]
enum Answer<T> {
    /// What was asked for.
    Ready(T),
    /// Why it cannot help.
    Declined(String),
    /// A keep-alive: the answer takes long, but the work on it is advancing.
    Working,
}

/// Part of a file.
#[derive(Debug, Serialize, Deserialize)]
enum Piece {
    Chunk(Bytes),
    /// Ends a file, with the checksum of all of it, whatever offset it was read from.
    End(u64),
}

/// Why a donor did not send what was asked for.
#[derive(Debug, thiserror::Error)]
pub enum TransferError {
    /// It may be back soon, with the same checkpoint.
    #[error(transparent)]
    Unreachable(#[from] synod_net::Error),
    /// It is of no use for now, for this reason.
    #[error("{0}")]
    Declined(String),
}

async fn receive<T: DeserializeOwned>(from: &mut Connection) -> Result<T, TransferError> {
    loop {
        match timeout(IDLE_TIMEOUT, from.receiver.recv()).await.unwrap_or(Err(synod_net::Error::TimedOut))? {
            Answer::Ready(answer) => return Ok(answer),
            Answer::Declined(why) => return Err(TransferError::Declined(why)),
            Answer::Working => {}
        }
    }
}

/// A folder that holds a manifest and, below it, the files.
#[derive(Clone)]
struct CheckpointDir(PathBuf);

impl CheckpointDir {
    fn files(&self) -> PathBuf {
        self.0.join("files")
    }

    fn manifest(&self) -> io::Result<Option<Manifest>> {
        let stored = folder::load::<(u32, Manifest)>(&self.0.join("manifest"))?;
        Ok(stored.filter(|(version, _)| *version == VERSION).map(|(_, manifest)| manifest))
    }

    fn save(&self, manifest: &Manifest) -> io::Result<()> {
        folder::save(&self.0.join("manifest"), &(VERSION, manifest))
    }

    /// Removes the manifest first, so that a crash cannot leave it with half of its files.
    fn clear(&self) -> io::Result<()> {
        match folder::rename(&self.0.join("manifest"), &self.0.join("void")) {
            Err(error) if !folder::is_missing(&error) => Err(error),
            _ => folder::remove(&self.0),
        }
    }
}

impl Manifest {
    /// The size of all files.
    pub fn bytes(&self) -> u64 {
        self.files.iter().fold(0, |sum, (_, size)| sum.saturating_add(*size))
    }

    /// Whether every name stays inside the folder that it is joined to.
    pub fn has_plain_names(&self) -> bool {
        let mut names = self.files.iter().map(|(name, _)| name).chain(&self.folders);
        let is_plain = |part| matches!(part, Component::Normal(_));
        names.all(|name| !name.is_empty() && Path::new(name).components().all(is_plain))
    }
}

/// Reads the next `length` bytes of `file` into `hash`, or all that is left if that is less.
fn hash_next(file: &std::fs::File, length: u64, hash: &mut Xxh3) -> io::Result<()> {
    let (mut next, mut buffer) = (file.take(length), vec![0; CHUNK_BYTES]);
    loop {
        match next.read(&mut buffer)? {
            0 => return Ok(()),
            read => hash.update(&buffer[..read]),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_donor_cannot_name_a_path_outside_the_checkpoint() {
        for (name, is_plain) in [("a", true), ("a/b", true), ("", false), ("/a", false), ("a/../../b", false)]
        {
            let empty = Manifest { id: 1, position: Position(1), folders: Vec::new(), files: Vec::new() };
            assert_eq!(Manifest { folders: vec![name.into()], ..empty.clone() }.has_plain_names(), is_plain);
            assert_eq!(Manifest { files: vec![(name.into(), 0)], ..empty }.has_plain_names(), is_plain);
        }
    }
}
