//! Follows the cluster's binlog with the stock `mariadb-binlog`, and copies what it prints into the history.
//!
//! The reader is killed every few seconds, and resumes after the last transaction that it had whole: by GTID, and by
//! file and offset, in turn. It may skip ahead only when it is told that the log has been trimmed.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context as _, Result, bail};
use synod_cluster::command::{drain, end_with_thread, finish};
use synod_cluster::wait_until;

use super::{Context, HEALTH_PATIENCE};
use crate::history::{Change, Group, Key, Position, Row, Stream, Table};
use crate::promise::Promise;

/// How long one process reads. Most faults take less, so many connections live through a whole failover.
const LIFETIME: Duration = Duration::from_secs(4);
const PAUSE: Duration = Duration::from_millis(50);

/// The end of a transaction, in both forms.
#[derive(Clone, Default)]
struct Place {
    gtid: String,
    file: String,
    offset: String,
}

impl Place {
    fn position(&self) -> Position {
        self.gtid.rsplit('-').next().and_then(|number| number.parse().ok()).unwrap_or(0)
    }
}

pub struct Reader<'a> {
    context: &'a Context,
    login: [String; 5],
    first: Place,
    /// The last position that it has read, or skipped to.
    reached: AtomicU64,
}

impl<'a> Reader<'a> {
    /// A reader that starts at the present end of the binlog.
    pub fn new(context: &'a Context, address: &str) -> Result<Self> {
        let (host, port) = address.rsplit_once(':').context("the binlog's address has no port")?;
        let (user, password) = (&context.target.user, &context.target.password);
        let login = [
            "--no-defaults".into(),
            format!("-h{host}"),
            format!("-P{port}"),
            format!("-u{user}"),
            format!("-p{password}"),
        ];
        let mut reader = Self { context, login, first: Place::default(), reached: AtomicU64::default() };
        reader.first = reader.find_end()?;
        Ok(reader)
    }

    /// Reads until the run is over.
    pub fn run(&self) {
        let result = self.read_all().map_err(|error| format!("the binlog reader: {error:#}"));
        self.context.recorder.observe(Promise::Binlog, result);
    }

    /// Requires the reader to get as far as the last acknowledged commit.
    pub fn demand_end(&self) {
        let (recorder, reached) = (&self.context.recorder, || self.reached.load(Relaxed));
        let end = recorder.highest_acknowledged();
        wait_until(HEALTH_PATIENCE, PAUSE, || reached() >= end || recorder.has_failed(Promise::Binlog));
        recorder.require(Promise::Binlog, reached() >= end, || {
            format!("the binlog stops at {}, before {end}", reached())
        });
    }

    fn is_over(&self) -> bool {
        self.context.last_position.load(Relaxed) == 0
    }

    fn read_all(&self) -> Result<()> {
        let (mut place, mut by_gtid) = (self.first.clone(), false);
        self.begin_stream(&place);
        while !self.is_over() {
            by_gtid = !by_gtid;
            let complaint = self.read_once(&mut place, by_gtid)?;
            if complaint.contains("has been trimmed") {
                self.context.recorder.say(&format!("the binlog reader skips ahead: {}", complaint.trim()));
                place = self.find_end()?;
                self.begin_stream(&place);
            } else if ["binlog position", "end of the log", "gave it up", "Offset"]
                .iter()
                .any(|it| complaint.contains(it))
            {
                bail!("it is refused after position {}: {complaint}", place.position());
            }
            std::thread::sleep(PAUSE);
        }
        Ok(())
    }

    fn begin_stream(&self, place: &Place) {
        self.context.recorder.history().streams.push(Stream { after: place.position(), groups: Vec::new() });
        self.reached.store(place.position(), Relaxed);
    }

    /// The end of the binlog. A snapshot makes the two answers name the same place.
    fn find_end(&self) -> Result<Place> {
        let sql = "START TRANSACTION WITH CONSISTENT SNAPSHOT; SELECT @@gtid_binlog_pos; SHOW MASTER STATUS";
        let mut said = Ok(String::new());
        wait_until(HEALTH_PATIENCE, PAUSE, || {
            let ran = finish(Command::new("mariadb").args(&self.login).args(["-N", "-e", sql]), LIFETIME);
            said = ran.and_then(|output| output.into_result());
            said.is_ok()
        });
        let said = said.context("the binlog's end cannot be found")?;
        let [gtid, file, offset] =
            Vec::from_iter(said.split_whitespace().map(String::from)).try_into().ok().context(said)?;
        Ok(Place { gtid, file, offset })
    }

    /// Runs one process, and returns what it said on leaving.
    fn read_once(&self, place: &mut Place, by_gtid: bool) -> Result<String> {
        let mut command = Command::new("mariadb-binlog");
        command.args(&self.login).args([
            "-R",
            "--stop-never",
            "--verify-binlog-checksum",
            "--skip-annotate-row-events",
        ]);
        command.args(["--verbose", "--base64-output=decode-rows", "--start-position"]);
        command.args([if by_gtid { &place.gtid } else { &place.offset }, &place.file]);
        end_with_thread(&mut command);
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
        let output = BufReader::new(child.stdout.take().context("no pipe")?);
        let copied = std::thread::scope(|scope| {
            let copier = scope.spawn(|| self.copy(output, place));
            wait_until(LIFETIME, Duration::from_millis(10), || copier.is_finished() || self.is_over());
            child.kill()?;
            copier.join().ok().context("the copier panicked")?
        });
        child.wait()?;
        copied.map(|()| drain(child.stderr.take()))
    }

    fn copy(&self, mut output: impl BufRead, place: &mut Place) -> Result<()> {
        let (mut next, mut rows, mut bytes) = (place.clone(), Vec::new(), Vec::new());
        // The last line of a killed process may be cut short.
        while output.read_until(b'\n', &mut bytes)? > 0 && bytes.ends_with(b"\n") {
            let line = String::from_utf8_lossy(&bytes);
            let word_after = |words| Some(line.split_once(words)?.1.split_whitespace().next()?.to_string());
            if let Some(row) = line.strip_prefix("### ") {
                rows.push(row.trim().chars().take(100).collect());
            } else if let Some(file) = word_after("\tRotate to ") {
                next.file = file;
            } else if let Some(gtid) = word_after("\tGTID ") {
                next.gtid = gtid;
                rows.clear();
            } else if line.contains("\tXid = ") || line.contains("\tQuery\t") {
                next.offset = word_after("end_log_pos ").context("an event has no offset")?;
                let group = Group { position: next.position(), changes: self.changes(&rows)? };
                self.context.recorder.history().streams.last_mut().context("no stream")?.groups.push(group);
                self.reached.store(next.position(), Relaxed);
                *place = next.clone();
            }
            bytes.clear();
        }
        Ok(())
    }

    /// Reads rows as `mariadb-binlog` prints them: a line that names the table, and then `WHERE` with the values before,
    /// `SET` with those after, or both.
    fn changes(&self, lines: &[String]) -> Result<Vec<Change>> {
        let mut changes = Vec::new();
        for row in lines
            .chunk_by(|_, line| !["INSERT", "UPDATE", "DELETE"].iter().any(|verb| line.starts_with(verb)))
        {
            let is_named = |table: &Table| {
                row[0].ends_with(&format!("`{}`.`{}`", self.context.target.database, table.name()))
            };
            let Some(table) = Table::ALL.into_iter().find(is_named) else { continue };
            let image = |clause| {
                row.iter().position(|line| line == clause).map(|at| parse_image(&row[at + 1..])).transpose()
            };
            let (before, after) = (image("WHERE")?, image("SET")?);
            let (id, _) = before.or(after).with_context(|| format!("no values in {row:?}"))?;
            let (before, after) = (before.map(|(_, row)| row), after.map(|(_, row)| row));
            changes.push(Change { key: Key(table, id), before, after });
        }
        Ok(changes)
    }
}

/// The ID and the row in lines such as `@2=-5 (18446744073709551611)`.
fn parse_image(lines: &[String]) -> Result<(i64, Row)> {
    let column = |index: usize| {
        let value = lines.get(index).and_then(|line| line.split(['=', ' ']).nth(1)?.parse::<i64>().ok());
        value.with_context(|| format!("no number in column {index} of {lines:?}"))
    };
    Ok((column(0)?, Row { amount: column(1)?, writer: column(2)? as u64 }))
}
