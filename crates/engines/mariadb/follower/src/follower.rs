//! Sends batches to the primary, and starts again from the cluster's own mark after any failure.

use std::time::{Duration, Instant, UNIX_EPOCH};

use synod_mariadb_audit::{Client, Session, one_row};

use crate::batch::{Batch, HEARTBEAT};
use crate::error::{
    ACCESS_DENIED, NO_ANSWER, NO_SUCH_ROUTINE_GRANT, NO_SUCH_TABLE, ROLLED_BACK, TOO_LARGE, UNKNOWN_OUTCOME,
};
use crate::mark::{HAS_MOVED, LOCK, Mark};
use crate::sequences::Sequences;
use crate::statement::Statement;
use crate::stream::Stream;
use crate::{Ends, Error, Place, REQUEST_TIMEOUT, connect};

/// How long a step waits for its first event.
const IDLE_STEP: Duration = Duration::from_millis(20);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// A batch that is rolled back so many times in a row is refused, and not just unlucky.
const MAX_ROLLBACKS: u32 = 5;

pub const LATE_CHANGE: &str = "a schema change came after the comparison";

pub struct Follower<'a> {
    ends: &'a Ends,
    skipped: &'a [Place],
    link: Option<Link<'a>>,
    /// Whether it keeps all other followers waiting.
    pub is_exclusive: bool,
    /// Whether it has ever found the cluster's mark.
    pub has_followed: bool,
    /// How many of the old server's transactions it has applied, and how old the last one was then.
    pub transactions: u64,
    pub lag: Duration,
    /// A batch that reached this place has failed. Up to here each transaction goes alone, to find the one that is to blame.
    suspect: Option<Place>,
    /// Where the last transaction begins that the cluster has refused for its size.
    oversized: Option<Place>,
    /// Whether writes are stopped, so that there is no time for a schema change.
    is_hurried: bool,
    rollbacks: u32,
    /// How long a batch may take. It doubles when one does not finish, since the primary may be slow and not frozen.
    timeout: Duration,
}

/// What lasts until the next failure.
struct Link<'a> {
    primary: Client,
    /// The primary's place in [`Ends::members`].
    member: usize,
    max_request_bytes: usize,
    stream: Stream,
    stored: Mark,
    batch: Batch<'a>,
}

impl<'a> Follower<'a> {
    pub fn new(ends: &'a Ends, skipped: &'a [Place]) -> Self {
        Self {
            ends,
            skipped,
            link: None,
            is_exclusive: false,
            has_followed: false,
            transactions: 0,
            lag: Duration::ZERO,
            suspect: None,
            oversized: None,
            is_hurried: false,
            rollbacks: 0,
            timeout: REQUEST_TIMEOUT,
        }
    }

    /// Repeats `work` on new connections while its errors may pass, for at most `patience` after the first.
    pub fn persist<T>(
        &mut self,
        patience: Option<Duration>,
        mut work: impl FnMut(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (mut first_failure, mut reported) = (None, String::new());
        loop {
            let error = match work(self) {
                Err(error) if error.is_passing() => error,
                result => return result,
            };
            self.link = None;
            if patience.is_some_and(|it| first_failure.get_or_insert_with(Instant::now).elapsed() > it) {
                return Err(error);
            }
            if std::mem::replace(&mut reported, error.to_string()) != reported {
                (self.ends.report)(&format!("trying again: {error}"));
            }
            std::thread::sleep(RETRY_AFTER);
        }
    }

    /// Its session on the primary.
    pub fn primary(&mut self) -> Result<&mut Client, Error> {
        Ok(&mut self.link()?.primary)
    }

    /// Opens another session there.
    pub fn connect_again(&mut self) -> Result<Client, Error> {
        let member = self.link()?.member;
        connect(&self.ends.members[member])
    }

    /// Applies all before `end`, and nothing after it. Returns the mark, which is beyond `end` if it was so before.
    pub fn catch_up(&mut self, end: &Place, deadline: Option<Instant>) -> Result<Mark, Error> {
        self.is_hurried = deadline.is_some();
        loop {
            let link = self.link()?;
            if link.batch.read >= *end {
                return Ok(link.stored.clone());
            }
            let left = deadline.map(|it| it.saturating_duration_since(Instant::now()));
            if left == Some(Duration::ZERO) {
                return Err(Error::Refused("the cluster has not caught up in time".into()));
            }
            self.timeout = left.unwrap_or(self.timeout);
            self.step(Some(end))?;
        }
    }

    /// Applies one batch, if any event comes soon. It stops at `end`.
    pub fn step(&mut self, end: Option<&Place>) -> Result<(), Error> {
        self.link()?;
        let mut link = self.link.take().expect("it has just been made");
        let is_alone = self.suspect.as_ref().is_some_and(|it| link.batch.read < *it);
        link.primary.timeout = self.timeout;
        link.batch.oversized.clone_from(&self.oversized);
        let began = Instant::now();
        let Err(error) = self.apply_batch(&mut link, end, is_alone) else {
            link.primary.timeout = REQUEST_TIMEOUT;
            self.link = Some(link);
            return Ok(());
        };
        if began.elapsed() >= self.timeout {
            self.timeout *= 2;
        }
        self.rollbacks += u32::from(error.code() == Some(ROLLED_BACK));
        let is_refused = error.code() == Some(ROLLED_BACK) && self.rollbacks >= MAX_ROLLBACKS;
        match error {
            Error::Query(_) if error.code() == Some(HAS_MOVED) => {
                Err(Error::Interrupted("another process follows too".into()))
            }
            Error::Query(_) if error.is_passing() && !is_refused => Err(error),
            Error::Query(_) | Error::Stuck { .. } if !is_alone => {
                self.suspect = Some(link.batch.read);
                Err(Error::Interrupted("a batch has failed, so its transactions go one by one".into()))
            }
            Error::Query(error)
                if error.code == TOO_LARGE && self.oversized.as_ref() != Some(&link.stored.place) =>
            {
                let place = self.oversized.insert(link.stored.place);
                Err(Error::Interrupted(format!(
                    "the transaction at {place} is too large, so it goes in parts"
                )))
            }
            Error::Query(error) => {
                if error.code == NO_SUCH_TABLE {
                    Mark::read(&mut link.primary)?;
                }
                Err(Error::Stuck { place: link.stored.place, why: error.message })
            }
            other => Err(other),
        }
    }

    fn apply_batch(&mut self, link: &mut Link, end: Option<&Place>, is_alone: bool) -> Result<(), Error> {
        let mut wait = IDLE_STEP;
        while let Some(event) = link.stream.next_within(wait).map_err(blame_old_server)? {
            if let Some(statement) = link.batch.add(&event)? {
                if self.is_hurried {
                    return Err(Error::Refused(LATE_CHANGE.into()));
                }
                self.commit(link)?;
                self.run(link, &statement)?;
                link.batch.sequences = Sequences::read(&mut link.primary)?;
                link.batch.pass();
                break;
            }
            let batch = &link.batch;
            if event.kind() == HEARTBEAT && batch.mark == link.stored {
                self.lag = Duration::ZERO;
                // This notices a cut-over while the old server is idle.
                Mark::read(&mut link.primary)?;
            }
            if batch.is_full()
                || (is_alone && batch.transactions > 0)
                || end.is_some_and(|it| batch.read >= *it)
            {
                break;
            }
            wait = if batch.is_open() { Duration::MAX } else { Duration::ZERO };
        }
        self.commit(link)
    }

    fn commit(&mut self, link: &mut Link) -> Result<(), Error> {
        if link.batch.mark == link.stored {
            return Ok(());
        }
        let transactions = link.batch.transactions;
        for request in link.batch.take_requests(&link.stored) {
            if request.len() >= link.max_request_bytes {
                let why = format!(
                    "one of its rows needs a max_allowed_packet of over {} on the members",
                    request.len()
                );
                return Err(Error::Stuck { place: link.stored.place.clone(), why });
            }
            link.primary.query(&request)?;
        }
        link.stored = link.batch.mark.clone();
        (self.transactions, self.rollbacks) = (self.transactions + transactions, 0);
        if transactions > 0 {
            self.lag =
                (UNIX_EPOCH + Duration::from_secs(link.batch.time.into())).elapsed().unwrap_or_default();
        }
        Ok(())
    }

    /// Runs a schema change exactly once. Its ID is stored in the mark before it is sent, so any follower can look it up.
    fn run(&mut self, link: &mut Link, statement: &Statement) -> Result<(), Error> {
        if !link.stored.sent.is_empty() {
            let [status] =
                one_row(&mut link.primary, &format!("SELECT synod_txn_status('{}')", link.stored.sent))?;
            match &*status {
                "committed" => return Ok(()),
                "aborted" | "void" => {}
                "pending" => return Err(Error::Interrupted("a schema change is still under way".into())),
                _ => {
                    let why = format!("it was sent once, and its outcome is {status}");
                    return Err(Error::Stuck { place: link.stored.place.clone(), why });
                }
            }
        }
        let mut session = connect(&self.ends.members[link.member])?;
        session.query(&statement.preparation)?;
        [link.batch.mark.sent] = one_row(&mut session, "SELECT synod_txn_id()")?;
        self.commit(link)?;
        session.is_patient = true;
        match session.query_bytes(&statement.text) {
            Err(error) if [NO_ANSWER, UNKNOWN_OUTCOME].contains(&error.code) => Err(error.into()),
            // The server logs the `REVOKE` of what a routine's creator has got by itself, but not the grant.
            Err(error) if error.code == NO_SUCH_ROUTINE_GRANT => Ok(()),
            Err(error) if error.code != statement.error => {
                // The ID of a change that has failed halfway reads `committed`.
                link.batch.mark.sent.clear();
                self.commit(link)?;
                Err(error.into())
            }
            _ => Ok(()),
        }
    }

    fn link(&mut self) -> Result<&mut Link<'a>, Error> {
        if self.link.is_none() {
            let (member, mut primary) = find_primary(self.ends)?;
            primary.query("SET sql_mode = 'STRICT_ALL_TABLES'")?;
            let lock = if self.is_exclusive {
                format!("GET_LOCK({LOCK}, 0)")
            } else {
                format!("IS_FREE_LOCK({LOCK})")
            };
            let [is_free, limit] = one_row(&mut primary, &format!("SELECT {lock}, @@max_allowed_packet"))?;
            let stored = Mark::read(&mut primary)?;
            self.has_followed = true;
            if is_free != "1" {
                return Err(Error::Interrupted("`synod cut-over` is following for now".into()));
            }
            let (stream, batch) = (
                Stream::open(&self.ends.old, &stored)?,
                Batch::after(&stored, self.skipped, Sequences::read(&mut primary)?),
            );
            (self.ends.report)(&format!("following {} from {}", self.ends.old.address, stored.place));
            let max_request_bytes = limit.parse().unwrap_or(usize::MAX);
            self.link = Some(Link { primary, member, max_request_bytes, stream, stored, batch });
        }
        Ok(self.link.as_mut().expect("it has just been made"))
    }
}

/// Keeps an error of the stream from being taken for the fault of a transaction.
fn blame_old_server(error: Error) -> Error {
    let why = format!("cannot read the old server's binlog: {error}");
    if error.is_passing() { Error::Interrupted(why) } else { Error::Refused(why) }
}

/// The primary's place among the members, and a session on it.
pub fn find_primary(ends: &Ends) -> Result<(usize, Client), Error> {
    let (mut denials, mut reasons) = (0, String::new());
    for (member, options) in ends.members.iter().enumerate() {
        match connect(options).and_then(|mut it| Ok((one_row(&mut it, "SELECT synod_role()")?, it))) {
            Ok(([role], session)) if role == "primary" => return Ok((member, session)),
            Ok(_) => {}
            Err(error) if error.code() == Some(ACCESS_DENIED) => denials += 1,
            Err(error) => reasons += &format!("; {error}"),
        }
    }
    // The account is dropped only after the cut-over.
    Err(if denials > 0 {
        Error::NotFollowing
    } else {
        Error::Interrupted(format!("no member is the primary{reasons}"))
    })
}
