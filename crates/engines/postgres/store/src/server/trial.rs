//! Proof that a server and a library work together, before they get any data that matters.
//!
//! A standby writes no WAL of its own, so its start cannot show that the barrier would hold. The trial runs both on a
//! throwaway database instead, and is repeated whenever either file has changed. The library checks the rest at each start.

use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use synod_postgres_shared::Lsn;
use synod_postgres_shared::page_notes::{self, Notes};
use synod_types::Epoch;

use super::link::Link;
use super::{Lock, Programs, RunFolder, tools};
use crate::Error;
use crate::damage::census;
use crate::folder::open_folder::{OpenFolder, unless_missing};

/// Runs the trial in the folder `scratch`, which it makes and removes.
pub fn run(programs: &Programs, scratch: &Path) -> Result<(), Error> {
    unless_missing(fs::remove_dir_all(scratch))?;
    fs::create_dir(scratch)?;
    let result = try_in(programs, scratch);
    fs::remove_dir_all(scratch)?;
    result.map_err(|error| match error {
        Error::Io(_) => error,
        _ => Error::Refused(format!(
            "PostgreSQL {} has failed its trial with Synod's library, so it gets no data. The library must be built for \
             that version, with PG_CONFIG set, and be readable by the server's account. {error}",
            programs.major
        )),
    })
}

fn try_in(programs: &Programs, scratch: &Path) -> Result<(), Error> {
    let data = tools::initdb(programs, &scratch.join("data"))?;
    let run = RunFolder::create(&scratch.join("run"), programs)?;
    let mut server = tools::alone(programs, &data, &run);
    let (link, _ends) = Link::attach(&mut server, programs, &run, Lock::take(&scratch.join("lock"))?, "")?;
    // There is no log here, so everything counts as chosen.
    link.memory.begin_term(Epoch(1), Lsn(u64::MAX));
    OpenFolder::create(&data.join(page_notes::FOLDER), programs.account)?;
    // The vacuum and the drop each shrink a file with another call.
    let sql = "CREATE TABLE cut AS SELECT 1;\nCREATE TABLE dropped AS SELECT 1;\nCHECKPOINT;\n\
        DELETE FROM cut;\nVACUUM cut;\nDROP TABLE dropped;\nCREATE ROLE last;\n";
    tools::run_alone(server, "postgres", sql)?;
    if link.memory.creations.load(SeqCst) == 0 {
        return Err(Error::Refused("It has created a table's file without the barrier.".into()));
    }
    let (passed, checkpoint) =
        (link.memory.barrier_passed.get(), tools::control_data(programs, &data)?.checkpoint);
    if passed <= checkpoint || passed - checkpoint > synod_postgres_shared::PAGE_BYTES {
        return Err(Error::Refused(format!(
            "Its WAL ends just after {checkpoint}, but the barrier saw it end at {passed}."
        )));
    }
    // Only the last checkpoint has written to the catalog of roles.
    if !Notes::open(&data.path(), "global/1260")?.map_or(Ok(false), |notes| notes.reach(0))? {
        return Err(Error::Refused("It has written a page without noting that.".into()));
    }
    census::check_lengths(&data)
}
