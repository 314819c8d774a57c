//! Proof that a server and a library work together, before they get any data that matters.
//!
//! A standby writes no WAL of its own, so its start cannot show that the barrier would hold. The trial runs both on a
//! throwaway database instead, and is repeated whenever either file has changed. The library checks the rest at each start.

use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering::SeqCst;

use synod_postgres_shared::{Lsn, shrunk};
use synod_types::Epoch;

use super::link::Link;
use super::{Lock, Programs, RunFolder, tools};
use crate::Error;
use crate::folder::open_folder::unless_missing;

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
    data.write(shrunk::LIST, "", programs.account)?;
    let sql = "CREATE TABLE trial AS SELECT 1;\nDELETE FROM trial;\nVACUUM trial;\nDROP TABLE trial;\n";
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
    // The vacuum, the drop and the last checkpoint each use another call.
    if data.read(shrunk::LIST)?.unwrap_or_default().split_whitespace().count() < 3 {
        return Err(Error::Refused("It has shrunk a table's file without announcing that.".into()));
    }
    Ok(())
}
