//! A copy of the rows that goes straight to a peer, and so needs no room on this member's disk.
//!
//! The stream is two tar archives. The first is the server's base backup, with its WAL. The second has the WAL from there to a
//! position of the log, and the store's record of that position.

use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Component, Path};

use synod_postgres_shared::page_notes::{self, Kind, Notes};
use synod_types::{DiskSpace, Position};
use tar::{Archive, Builder, EntryType, Header};

use super::pg_wal::PgWal;
use super::saved::{self, Saved};
use super::{DATA, checkpoint, sealed};
use crate::Error;
use crate::damage::census;
use crate::instance::Instance;
use crate::server::tools;

const BUFFER_BYTES: usize = 1 << 20;
/// The base backup sends its WAL last. This keeps that WAL until the session ends.
const KEEP_WAL: &str =
    "SELECT pg_create_physical_replication_slot('synod_stream_' || pg_backend_pid(), true, true)";
/// What `pg_basebackup --verbose` says before the LSN at which the backup ends.
const END_LABEL: &str = "write-ahead log end point: ";

/// Writes the stream. It gives up if the WAL that must be kept meanwhile takes half of the disk's reserve.
pub fn send(instance: &Instance, sink: &mut dyn Write) -> Result<(), Error> {
    // A session that stayed in `template1` would be in the way of `CREATE DATABASE`.
    let mut keeper = instance.server.session("postgres").or_else(|_| instance.server.any_session())?;
    keeper.batch_execute(KEEP_WAL)?;
    let (end, saved) = checkpoint::around_base_backup(instance, || {
        let options = ["--checkpoint=fast", "--wal-method=fetch", "--verbose"];
        let messages = tools::stream_base_backup(&instance.programs, &instance.server, &options, |bytes| {
            check_room(&instance.server.data.path(), instance.disk_reserve)?;
            sink.write_all(bytes)
        })?;
        let end = messages.lines().find_map(|line| line.split_once(END_LABEL)?.1.trim().parse().ok());
        end.ok_or_else(|| Error::Refused(checkpoint::NO_END.into()))
    })?;
    let mut rest = Builder::new(sink);
    let mut add = |path: &str, content: &[u8]| {
        let mut header = Header::new_ustar();
        header.set_size(content.len() as u64);
        rest.append_data(&mut header, path, content)
    };
    let wal = PgWal::of(&instance.server.data)?;
    wal.copy_segments(end, saved.mark, |name, segment| add(&format!("pg_wal/{name}"), segment))?;
    add(saved::FILE, &sealed::encode(&saved))?;
    Ok(rest.finish()?)
}

fn check_room(data: &Path, reserve: u64) -> io::Result<()> {
    let disk = rustix::fs::statvfs(data)?;
    let space = DiskSpace::new(disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize, reserve);
    space.allows_catching_up().then_some(()).ok_or_else(|| io::Error::other("its disk is nearly full"))
}

/// Makes the engine's folder `dir` from a peer's stream, and returns the position from which the log must go on.
pub fn unpack(stream: &mut dyn Read, dir: &Path) -> Result<Position, Error> {
    let (data, mut folders) = (dir.join(DATA), fs::DirBuilder::new());
    fs::create_dir(dir)?;
    folders.recursive(true).mode(0o700).create(data.join(page_notes::FOLDER))?;
    let mut archive = Archive::new(stream);
    archive.set_ignore_zeros(true);
    for entry in archive.entries()? {
        let mut entry = entry?;
        let name = entry.path()?.into_owned();
        let is_inside = name.components().all(|it| matches!(it, Component::Normal(_) | Component::CurDir));
        match entry.header().entry_type() {
            EntryType::Directory if is_inside => folders.create(data.join(name))?,
            EntryType::Regular if is_inside => {
                let file = File::options()
                    .write(true)
                    .create(true)
                    .truncate(true)
                    .mode(0o600)
                    .open(data.join(&name))?;
                let mut file = BufWriter::with_capacity(BUFFER_BYTES.min(entry.size() as usize), file);
                let path = name.to_str().unwrap_or_default().trim_start_matches("./");
                if let Some(kind) = Kind::of(path) {
                    let pages = census::copy_noting(kind, &mut entry, &mut file)?;
                    // An unlogged relation's files are not sent, and nothing is used before all of it is synced.
                    let notes =
                        Notes::create(&data, path)?.ok_or(io::Error::from(io::ErrorKind::NotFound))?;
                    notes.write(0, pages).and_then(|()| notes.count())?;
                } else {
                    io::copy(&mut entry, &mut file)?;
                }
                file.flush()?;
            }
            _ => {
                return Err(Error::Refused(format!(
                    "{} is no plain file or folder of the rows",
                    name.display()
                )));
            }
        }
    }
    fs::rename(data.join(saved::FILE), dir.join(saved::FILE))?;
    synod_runtime::sync_tree(dir)?;
    Ok(Saved::load(dir)?.mark.tip.position)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stream_can_neither_leave_its_folder_nor_make_a_link() {
        for (name, kind) in [("../../x", EntryType::Regular), ("x", EntryType::Symlink)] {
            let (dir, mut header) = (tempfile::tempdir().unwrap(), Header::new_old());
            header.as_old_mut().name[..name.len()].copy_from_slice(name.as_bytes());
            header.set_entry_type(kind);
            header.set_size(0);
            header.set_cksum();
            let error = unpack(&mut &header.as_bytes()[..], &dir.path().join("engine")).unwrap_err();
            assert!(error.to_string().contains("no plain file"), "{error}");
            assert!(!dir.path().join("x").exists());
        }
    }
}
