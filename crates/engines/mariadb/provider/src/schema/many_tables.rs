//! Refuses to drop, rename or empty so many tables at once that a failover would wait too long for a replica to do the same.
//!
//! Such a statement cannot be undone halfway, so it is judged before it starts. Its time goes into syncs, several for each table,
//! and so the verdict goes by how long a sync takes just now.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::File;
use std::io::{self, Write};
use std::time::{Duration, Instant};

use rustix::fs::{Mode, OFlags};
use synod_mariadb_server::tokens;
use wsrep::{Subject, Thread};

use crate::client_error::{self, ClientError};
use crate::state::ProviderState;

/// This many tables are allowed on any disk, so that a program can know what is safe.
pub const FEW: usize = 50;
/// More are allowed if they are expected to take no longer than this.
const LIMIT: Duration = Duration::from_secs(7);
/// What dropping a table takes: see journal/bugs/failover-waits-for-a-large-drop.md.
const SYNCS_PER_TABLE: u32 = 13;
const WORK_PER_TABLE: Duration = Duration::from_millis(3);

/// Judges the thread's statement, for which the server has given these `names`. Without another store there is no failover.
pub fn check(provider: &ProviderState, thread: &Thread, names: &[Vec<&[u8]>]) -> Result<(), ClientError> {
    let tables = count(thread, names);
    let runtime = provider.standing.runtime();
    if tables <= FEW || runtime.is_none_or(|it| it.successors(&provider.config).is_empty()) {
        return Ok(());
    }
    // A disk that cannot be timed is judged by the work alone.
    let each = WORK_PER_TABLE + SYNCS_PER_TABLE * time_of_a_sync().unwrap_or_default();
    let most = (LIMIT.div_duration_f64(each) as usize).max(FEW);
    if tables <= most {
        return Ok(());
    }
    let advice = format!(
        "a failover would wait too long for a statement on {tables} tables, since this disk has time for about {most}. \
         Send {FEW} tables or partitions at a time, and drop a database when it is empty"
    );
    Err(ClientError::new(client_error::TOO_LARGE, advice))
}

/// How many tables the statement drops, renames or empties. A name takes most of that time even if it has no table, and a partition
/// takes half. A database's tables are told by their files, of which most have two.
pub fn count(thread: &Thread, names: &[Vec<&[u8]>]) -> usize {
    let files_in = |folder: &str| {
        Vec::from_iter(std::fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.file_name()))
    };
    if thread.subject() == Some(Subject::Database) {
        let replaces = || thread.with_query(|it| tokens(it).any(|it| it.eq_ignore_ascii_case(b"replace")));
        let database = names.iter().flatten().next().filter(|_| thread.is_dropping_tables() || replaces());
        return database.map_or(0, |it| files_in(&wsrep::file_name([it, b""])).len() / 2);
    }
    if !is_bulk(thread) && !thread.is_dropping_view() {
        return 0;
    }
    // The `names` lack views, and include the parents of foreign keys, which cost nothing.
    let listed = 1 + thread.with_query(|query| tokens(query).filter(|it| *it == b",").count());
    let (mut folders, mut partitions) = (HashMap::<_, Vec<OsString>>::new(), 0);
    for names in names.iter().filter_map(|it| <[&[u8]; 2]>::try_from(&it[..]).ok()) {
        let path = wsrep::file_name(names);
        let is_partitioned = std::fs::exists(format!("{path}.par")).unwrap_or(true);
        if let Some((folder, table)) = path.split_once('/').filter(|_| is_partitioned) {
            let (all, prefix) =
                (folders.entry(names[0]).or_insert_with(|| files_in(folder)), format!("{table}#"));
            partitions +=
                all.iter().filter(|it| it.as_encoded_bytes().starts_with(prefix.as_bytes())).count();
        }
    }
    listed + partitions / 2
}

/// Whether the statement drops, renames or empties tables that it names.
pub fn is_bulk(thread: &Thread) -> bool {
    thread.is_dropping_tables()
        || thread.is_dropping_sequences()
        || thread.is_renaming_tables()
        || thread.is_truncating_table()
}

/// The median of a few, in the data directory.
fn time_of_a_sync() -> io::Result<Duration> {
    let flags = OFlags::TMPFILE | OFlags::WRONLY | OFlags::CLOEXEC;
    let mut file = File::from(rustix::fs::open(".", flags, Mode::RUSR | Mode::WUSR)?);
    let mut times = [Duration::ZERO; 9];
    for time in &mut times {
        file.write_all(b".")?;
        let began = Instant::now();
        file.sync_all()?;
        *time = began.elapsed();
    }
    times.sort();
    Ok(times[times.len() / 2])
}
