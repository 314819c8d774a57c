//! Hands the writes over from the old server to the cluster. At no time do both take any.
//!
//! The cluster is opened only after the old server is closed, and the old server is reopened only if the cluster surely is not
//! open. A command that is killed in between leaves both closed, and the next one sorts that out.

use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};
use std::{fs, io};

use synod_mariadb_audit::{Client, Comparison, Session, begin_snapshot, compare_catalogs, one_row, texts};
use synod_mariadb_server::following::{ACCOUNT, TABLE};
use synod_mariadb_server::replace_file;
use synod_types::{ClusterId, Position, TxnId};

use crate::closing::{Closing, check_alone, check_grants, end_of_binlog, is_sealed, take_turn};
use crate::error::{NO_SUCH_COLUMN, NO_SUCH_TABLE};
use crate::follower::{Follower, LATE_CHANGE, find_primary};
use crate::mark::{LOCK, Mark, count_changes};
use crate::programs::{WAITING_EVENTS, copy_creators_grants, settle_events};
use crate::sequences::Sequences;
use crate::unlogged::{Counting, Watch};
use crate::{Ends, Error, Place, REPORT_EVERY, connect};

const REOPENING_SCRIPT: &str = "reopen-old-server.sql";

/// For how long a failover or a restart is waited out.
const OUTAGE: Option<Duration> = Some(Duration::from_secs(60));
/// For how long another session of the operator's account may linger.
const LINGERING: Option<Duration> = Some(Duration::from_secs(3));
/// How long one pair of snapshots is read. Longer ones would hold up the old server's purge and its schema changes.
const SNAPSHOT_TIME: Duration = Duration::from_secs(2);
/// The old server is closed only once the cluster has caught up within this time.
const CLOSE_BEHIND: Duration = Duration::from_millis(300);
/// It is reopened unless the cluster has all of its commits this soon.
const CLOSED_AT_MOST: Duration = Duration::from_secs(4);
/// How long it may take to disable the cluster's events while the old server still takes writes.
const SETTLING: Duration = Duration::from_secs(600);
/// More rows than this cannot be compared in that time, so writes are not stopped to try.
const ROWS_WHILE_CLOSED: u64 = 1_000_000;
/// A schema change can look like a difference, since no snapshot covers it. A real one shows so many times in a row.
const SIGHTINGS: u32 = 3;

/// Compares the `cluster` with the old server, and makes it the one that takes writes. The script that reopens the old server is
/// written into `dir` before that is closed.
pub fn cut_over(ends: &Ends, cluster: ClusterId, dir: &Path) -> Result<(), Error> {
    let reopening = &dir.join(REOPENING_SCRIPT);
    let counting = Counting { ends, dir };
    let mut follower = Follower::new(ends, &[]);
    follower.is_exclusive = true;
    match follower.persist(OUTAGE, |it| it.primary().map(drop)) {
        Err(Error::NotFollowing) if reopening.exists() => return drop_account(ends, &mut follower),
        result => result?,
    }
    // The session of a command that was killed may still be closing the old server.
    let is_alone = follower.persist(LINGERING, |_| check_alone(&mut connect(&ends.old)?));
    if reopening.exists() {
        reopen(ends, &mut follower, reopening, "0")?;
        (ends.report)("An earlier cut-over was interrupted. The old server takes writes again.");
    }
    is_alone?;
    check_grants(&mut connect(&ends.old)?)?;
    come_close(ends, &mut follower)?;
    follower.persist(OUTAGE, |it| copy_creators_grants(&mut connect(&ends.old)?, it))?;
    // This look spares the operator a long wait for bad news, and the clients the end of their sessions.
    confirm(ends, &mut follower, |sides| compare_catalogs(sides, ACCOUNT, None))?;
    (ends.report)("ending the old server's sessions, since it does not show which of them bypass the binlog");
    let mut watch = follower.persist(OUTAGE, |it| Watch::begin(&counting, it.primary()?))?;
    // This leaves few events or none for when writes are stopped.
    follower.persist(OUTAGE, |it| settle_events(&mut connect(&ends.old)?, it, Instant::now() + SETTLING))?;
    let changes = compare_and_catch_up(ends, &mut follower, &mut watch)?;

    follower.persist(LINGERING, |_| check_alone(&mut connect(&ends.old)?))?;
    let mut old = connect(&ends.old)?;
    take_turn(&mut old)?;
    let [session] = one_row(&mut old, "SELECT CONNECTION_ID()")?;
    check_grants(&mut old)?;
    let (closing, sequences) = (Closing::plan(&mut old)?, Sequences::read(&mut old)?);
    come_close(ends, &mut follower)?;
    replace_file(dir, REOPENING_SCRIPT, &closing.reopening)?;
    let closed = Instant::now();
    let deadline = closed + CLOSED_AT_MOST;
    let prepared = closing.close(&mut old, deadline).and_then(|()| {
        let last = last_transactions(&mut old)?;
        follower.catch_up(&end_of_binlog(&mut old)?, Some(deadline))?;
        if count_changes(follower.primary()?)? != changes {
            return Err(Error::Refused(LATE_CHANGE.into()));
        }
        if let Some(doubt) = watch.doubt(&mut old, follower.primary()?)? {
            (ends.report)(&format!("comparing again while writes are stopped, since {doubt}"));
            let sides = [connect(&ends.old)?, follower.connect_again()?];
            compare_while_closed(sides, closing.account.name.clone(), deadline, doubt)?;
        }
        sequences.compare(&mut old, follower.primary()?)?;
        settle_events(&mut old, &mut follower, deadline)?;
        let events = texts::<1>(follower.primary()?, WAITING_EVENTS)?.concat();
        let start = latest_gtid(follower.primary()?, cluster)?;
        Ok((last, closing.seal(&mut old, &start)?, events))
    });
    let (last, start, events) = prepared.map_err(|error| {
        Error::Refused(match reopen(ends, &mut follower, reopening, &session) {
            Ok(()) => format!("{error}. Nothing was cut over, and the old server takes writes again"),
            Err(Error::NotFollowing) => {
                format!("{error}. Another cut-over has opened the cluster, so the old server stays closed")
            }
            Err(other) => format!("{error}. The old server cannot be reopened ({other}), so run this again"),
        })
    })?;

    follower.persist(OUTAGE, |it| open_cluster(ends, it, &last)).map_err(|error| {
        Error::Refused(format!(
            "{error}. The old server stays closed, since the cluster may be open. Run this again"
        ))
    })?;
    (ends.report)(&format!(
        "The cluster takes writes. They were stopped for {:.2} s.",
        closed.elapsed().as_secs_f64()
    ));
    (ends.report)(&format!(
        "The old server is closed, and can follow the cluster's binlog from {start}, its gtid_slave_pos."
    ));
    if !events.is_empty() {
        (ends.report)(&format!(
            "These events wait for ALTER EVENT ... ENABLE in the cluster: {}",
            events.join(", ")
        ));
    }
    drop_account(ends, &mut follower)
}

/// Repeats the comparison until no schema change has come since it began, because one may end otherwise on each side. Only the
/// tables that have changed are read again. Returns the cluster's count of schema changes.
fn compare_and_catch_up(ends: &Ends, follower: &mut Follower, watch: &mut Watch) -> Result<String, Error> {
    let count = |follower: &mut Follower| follower.persist(OUTAGE, |it| count_changes(it.primary()?));
    let mut rows = Comparison::default();
    loop {
        let changes = count(follower)?;
        compare(ends, follower, &mut rows, watch)?;
        come_close(ends, follower)?;
        if count(follower)? == changes {
            (ends.report)(&format!("Both have the same definitions, accounts and {} rows.", rows.rows()));
            return Ok(changes);
        }
        (ends.report)("comparing again, since the old server's schema has changed");
        rows.forget_recently_defined();
    }
}

/// Compares definitions, accounts and rows, and goes on following meanwhile.
fn compare(
    ends: &Ends,
    follower: &mut Follower,
    rows: &mut Comparison,
    watch: &mut Watch,
) -> Result<(), Error> {
    let mut reported = Instant::now();
    loop {
        confirm(ends, follower, |sides| rows.advance(sides, Instant::now() + SNAPSHOT_TIME))?;
        follower.persist(OUTAGE, |it| match watch.doubt(&mut connect(&ends.old)?, it.primary()?)? {
            Some(doubt) if rows.rows() > ROWS_WHILE_CLOSED => Err(too_much_to_compare(doubt)),
            _ => Ok(()),
        })?;
        if rows.is_finished() {
            return confirm(ends, follower, |sides| compare_catalogs(sides, ACCOUNT, None));
        }
        if reported.elapsed() >= REPORT_EVERY {
            (ends.report)(&format!("{} rows are the same so far", rows.rows()));
            reported = Instant::now();
        }
    }
}

/// Compares everything once more, now that neither side takes writes.
fn compare_while_closed(
    mut sides: [Client; 2],
    closer: String,
    deadline: Instant,
    doubt: &str,
) -> Result<(), Error> {
    let mut compare = move || -> io::Result<_> {
        let mut rows = Comparison::default();
        sides.iter_mut().try_for_each(Comparison::prepare)?;
        let difference = match compare_catalogs(&mut sides, ACCOUNT, Some(&closer))? {
            None => rows.advance(&mut sides, deadline)?,
            found => found,
        };
        Ok((difference, rows.is_finished()))
    };
    // One statement may take any time, and the old server must be reopened at the deadline.
    let (sender, result) = mpsc::channel();
    std::thread::Builder::new().spawn(move || sender.send(compare()))?;
    match result.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok().transpose()? {
        Some((None, true)) => Ok(()),
        Some((Some(difference), _)) => Err(Error::Refused(format!("the two now differ in {difference}"))),
        _ => Err(too_much_to_compare(doubt)),
    }
}

fn too_much_to_compare(doubt: &str) -> Error {
    Error::Refused(format!(
        "the binlog may lack a write, since {doubt}. There is too much to compare again while writes are stopped, so \
         prevent that and run this again"
    ))
}

/// Has `look` read both sides at one place in the binlog, and fails if it keeps finding a difference.
fn confirm(
    ends: &Ends,
    follower: &mut Follower,
    mut look: impl FnMut(&mut [Client; 2]) -> io::Result<Option<String>> + Send,
) -> Result<(), Error> {
    let mut sightings = 0;
    loop {
        let found = follower.persist(OUTAGE, |follower| {
            let mut sides = snapshots(ends, follower)?;
            std::thread::scope(|scope| {
                let looking = scope.spawn(|| look(&mut sides));
                while !looking.is_finished() {
                    follower.step(None)?;
                }
                match looking.join().expect("a panic ends the process").map_err(Error::from) {
                    Err(error) if matches!(error.code(), Some(NO_SUCH_COLUMN | NO_SUCH_TABLE)) => {
                        Ok(Some(format!("their tables: {error}")))
                    }
                    found => found,
                }
            })
        })?;
        let Some(difference) = found else { return Ok(()) };
        sightings += 1;
        if sightings == SIGHTINGS {
            return Err(Error::Refused(format!(
                "nothing was cut over, since the two differ in {difference}"
            )));
        }
    }
}

/// A snapshot of the old server, and one of the cluster that has just the same transactions.
fn snapshots(ends: &Ends, follower: &mut Follower) -> Result<[Client; 2], Error> {
    let mut sides = [connect(&ends.old)?, follower.connect_again()?];
    sides.iter_mut().try_for_each(Comparison::prepare)?;
    let [old, new] = &mut sides;
    // Otherwise the old server would have to keep its snapshot for as long as the cluster is behind.
    let end = end_of_binlog(old)?;
    follower.catch_up(&end, None)?;
    begin_snapshot(old)?;
    let place = match &texts(old, "SHOW STATUS LIKE 'Binlog\\_snapshot\\_%'")?[..] {
        // The snapshot's own place is that of its last commit, and the backup's may lie beyond some remarks.
        _ if end_of_binlog(old)? == end => end,
        [[_, file], [_, offset]] => Place::new(file, offset)?,
        _ => {
            return Err(Error::Refused(
                "the old server does not say where its snapshot is in its binlog".into(),
            ));
        }
    };
    let mark = follower.catch_up(&place, None)?;
    begin_snapshot(new)?;
    // The old server sends a transaction a moment before its snapshots show that.
    if mark.place > place || !mark.is_whole() || Mark::read(new)? != mark {
        return Err(Error::Interrupted("the cluster was ahead of the old server's snapshot".into()));
    }
    Ok(sides)
}

/// Follows until the cluster is [`CLOSE_BEHIND`].
fn come_close(ends: &Ends, follower: &mut Follower) -> Result<(), Error> {
    // Each try has its own session. One that has timed out would take the late answer for that of its next request.
    let time_to_catch_up = |follower: &mut Follower| {
        let (end, began) = (end_of_binlog(&mut connect(&ends.old)?)?, Instant::now());
        follower.catch_up(&end, None).map(|_| began.elapsed())
    };
    while follower.persist(OUTAGE, time_to_catch_up)? > CLOSE_BEHIND {}
    Ok(())
}

/// Where in the cluster's binlog the old server's rows stand.
fn latest_gtid(primary: &mut Client, cluster: ClusterId) -> Result<String, Error> {
    // This commit changes nothing that matters, and has a known epoch and position.
    let [id] = one_row(primary, "SELECT synod_txn_id()")?;
    let [position] =
        one_row(primary, &format!("UPDATE {TABLE} SET id = id + 1; SELECT synod_last_commit()"))?;
    let (Ok(TxnId { epoch, .. }), Ok(position)) = (id.parse(), position.parse()) else {
        return Err(Error::Refused(format!(
            "the primary has given `{id}` as an ID, and `{position}` as a position"
        )));
    };
    Ok(synod_binlog::gtid(cluster, epoch, Position(position)))
}

/// Lets everybody write, provided that the old server is still closed, and has logged nothing after the `last` transactions.
fn open_cluster(ends: &Ends, follower: &mut Follower, last: &str) -> Result<(), Error> {
    let primary = match follower.primary() {
        // An earlier try has lost only its answer.
        Err(Error::NotFollowing) => return Ok(()),
        primary => primary?,
    };
    let mut old = connect(&ends.old)?;
    if one_row(&mut old, "SELECT @@read_only + 0")? != ["1"] || last_transactions(&mut old)? != last {
        return Err(Error::Refused(
            "the old server has been restarted or written to since it was closed".into(),
        ));
    }
    // On its way back the old server runs this too, and has no such table.
    primary.query(&format!("DROP TABLE IF EXISTS {TABLE}"))?;
    Ok(())
}

/// Their GTIDs. The end of the binlog would not do, since a server that takes no writes may still log a checkpoint.
fn last_transactions(old: &mut Client) -> Result<String, Error> {
    Ok(one_row::<1>(old, "SELECT @@gtid_binlog_pos")?.concat())
}

fn drop_account(ends: &Ends, follower: &mut Follower) -> Result<(), Error> {
    let statement = format!("DROP USER IF EXISTS {ACCOUNT}");
    match follower.persist(OUTAGE, |_| Ok(find_primary(ends)?.1.query(&statement)?)) {
        Ok(_) | Err(Error::NotFollowing) => Ok(()),
        Err(error) => Err(Error::Refused(format!(
            "the cluster takes writes, but still has the account {ACCOUNT} ({error}). Run this again"
        ))),
    }
}

/// Reopens the old server, provided that no cut-over has opened the cluster. `closing` is the ID of our session that has closed it.
///
/// All goes through one session, which has the turn. So however long we pause, nobody gets between the look and the script.
fn reopen(ends: &Ends, follower: &mut Follower, script: &Path, closing: &str) -> Result<(), Error> {
    let mut old = connect(&ends.old)?;
    old.query(&format!(
        "BEGIN NOT ATOMIC DECLARE CONTINUE HANDLER FOR 1094 DO 0; IF IS_USED_LOCK({LOCK}) = {closing} THEN KILL {closing}; END IF; END"
    ))?;
    take_turn(&mut old)?;
    if is_sealed(&mut old)? {
        follower.persist(OUTAGE, |it| Mark::read(it.primary()?))?;
    }
    // The cluster has never been open, so it has no commits of its own.
    old.query(crate::caught_up::WAIVE)?;
    old.query(fs::read_to_string(script)?.trim_end())?;
    Ok(fs::remove_file(script)?)
}
