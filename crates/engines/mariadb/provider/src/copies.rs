//! Copying this member's rows for a peer or a backup, into a folder or as a stream.

use std::cell::Cell;
use std::io::{self, Read, Write};
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use synod_mariadb_server::{self as server, Error};
use synod_runtime::{Engine, Streaming};
use synod_types::Position;

use crate::engine::MariaDb;
use crate::park::{WAIT, wait_up_to};

impl MariaDb {
    /// Runs `copy`, and gives it the question whether it holds up a failover.
    pub(crate) fn copy<T>(&self, copy: impl FnOnce(&dyn Fn() -> bool) -> Result<T, Error>) -> io::Result<T> {
        self.check_texts()?;
        // A copy that begins without a primary is not given up, or none could be made until there is one.
        let (had_primary, is_given_up) = (self.0.standing.follows_another(), Cell::new(false));
        let holds_up_a_failover = || {
            is_given_up.set(
                had_primary && self.0.is_paused_as_replica.load(SeqCst) && !self.0.standing.follows_another(),
            );
            is_given_up.get()
        };
        copy(&holds_up_a_failover).map_err(|error| {
            // The backup checks every page that it copies, so damage is one of the reasons for which it fails.
            if !is_given_up.get() {
                self.0.inspections.suspect_damage();
            }
            io::Error::other(error)
        })
    }

    /// Removes `dir` if the copy, which is at `position`, may not be used.
    pub(crate) fn approve_copy(&self, dir: &Path, position: Position) -> io::Result<Position> {
        self.check_texts().inspect_err(|_| drop(std::fs::remove_dir_all(dir)))?;
        // A restore to that very position would have the change, even if it turns out to be void.
        let lacks_result = || self.position() <= position && self.0.schema.outcome_at(position).is_some();
        wait_up_to(WAIT, || !lacks_result());
        if lacks_result() {
            std::fs::remove_dir_all(dir)?;
            return Err(io::Error::other("the rows end with a schema change that has no result yet"));
        }
        Ok(position)
    }

    fn check_texts(&self) -> io::Result<()> {
        match self.0.schema.find_altered_text() {
            Some(file) => Err(io::Error::other(format!(
                "{} is not as its last schema change left it: drop that view or those triggers and make them anew, or \
                 replace this member",
                file.display()
            ))),
            None => Ok(()),
        }
    }
}

impl Streaming for MariaDb {
    fn stream_bytes(&self) -> u64 {
        server::stream_bytes(&self.0.config)
    }

    fn send(&self, sink: &mut (dyn Write + Send)) -> io::Result<()> {
        let is_paused = || !self.0.pauses.read().is_empty();
        self.copy(|holds_up_a_failover| server::stream(&self.0.config, sink, &is_paused, holds_up_a_failover))
    }

    fn unpack(&self, stream: &mut dyn Read, dir: &Path) -> io::Result<Position> {
        server::unpack(&self.0.config, stream, dir).map_err(io::Error::other)
    }

    fn supplement(&self, dir: &Path, position: Position) -> io::Result<Position> {
        self.approve_copy(dir, server::supplement(&self.0.config, dir, position).map_err(io::Error::other)?)
    }
}
