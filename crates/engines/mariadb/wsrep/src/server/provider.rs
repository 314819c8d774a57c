//! What the server asks of a provider.

use std::sync::OnceLock;

use crate::sys::abi;
use crate::{Applier, Server, Step, Thread};

/// A transaction's name and place. InnoDB stores both fields in the same atomic write as its rows, and gives
/// back the pair with the highest `seqno` after a crash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Gtid {
    /// Any 16 bytes.
    pub uuid: [u8; 16],
    /// The place in the commit order.
    pub seqno: u64,
}

impl From<Gtid> for abi::Gtid {
    fn from(gtid: Gtid) -> Self {
        Self { uuid: gtid.uuid, seqno: gtid.seqno as i64 }
    }
}

/// What kind of write set this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flags(pub u32);

impl Flags {
    const END: u32 = 1;
    const ROLLBACK: u32 = 1 << 1;
    const ISOLATED: u32 = 1 << 2;
    const SERIAL: u32 = 1 << 3;
    const START: u32 = 1 << 6;

    /// A whole transaction, with nothing unusual about it.
    pub const PLAIN: Self = Self(Self::START | Self::END);
    /// A statement that runs while nothing else does.
    pub const SCHEMA_CHANGE: Self = Self(Self::PLAIN.0 | Self::ISOLATED);
    /// Applying this changes no row, and only stores its [`Gtid`].
    pub const NOTHING: Self = Self(Self::START | Self::ROLLBACK);

    /// Whether it is a whole transaction, and not a fragment or the first phase of XA.
    pub fn is_whole(self) -> bool {
        self.0 & (Self::PLAIN.0 | Self::ROLLBACK) == Self::PLAIN.0
    }

    /// Whether its keys do not show all that it conflicts with.
    pub fn must_be_serial(self) -> bool {
        self.0 & Self::SERIAL != 0
    }
}

/// The request must fail. The provider has told the client why, through [`Thread::raise`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Refusal;

/// A step of a session towards an exclusive lock on a row.
#[derive(Clone, Copy, Debug)]
pub enum Locking<'a> {
    /// Its statement is about to use a table whose rows it will lock so.
    Begins,
    /// It is about to search for a row.
    Wants {
        /// Stands for the table and its index, for as long as the table is in use.
        index: u64,
        /// The key, as the statement has spelled it.
        key: &'a [u8],
    },
    /// That search is over.
    Searched {
        /// Whether it has found a row, and locked it.
        has_row: bool,
    },
}

/// A step in the life of a session.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event<'a> {
    /// It has logged in, and its first request has not been read yet.
    Connected,
    /// A request, or a statement of a stored program, is about to run.
    Began,
    /// The statement is about to fail with this error, unless the provider raises another first.
    Failing(u32),
    /// A login, or the protocol's own request for a default database, is about to be told that there is none of this name.
    MissingDatabase(&'a [u8]),
    /// A statement is over. This may be reported twice.
    StatementEnded {
        /// Whether it failed.
        failed: bool,
        /// Whether the request is over with it.
        ends_request: bool,
    },
    /// The statement is about to read or write a table that is not temporary.
    UsingTable {
        /// It is in one of the server's own databases, such as `mysql`, from which that also reads stored programs and time zones.
        is_servers: bool,
        /// It is one of those with accounts, stored programs or plugins, which schema changes write.
        is_system: bool,
        /// The statement, or one of its triggers or functions, may change the table or lock its rows for that.
        is_for_writing: bool,
        /// The table's database and name.
        names: [&'a [u8]; 2],
    },
    /// The statement has created a table that is not temporary.
    CreatedTable,
    /// The statement is about to alter a table.
    AlteringTable,
    /// The statement has dropped a table.
    DroppedTable {
        /// Its database, in UTF-8.
        database: &'a [u8],
        /// Its name, likewise.
        table: &'a [u8],
    },
    /// InnoDB has rolled back the whole of a transaction that had changed rows, or was not a single statement.
    RolledBack {
        /// Whether it had changed a row or finished a statement.
        had_work: bool,
    },
    /// InnoDB has committed what was [certified](Provider::certify), and has let its rows go. The thread holds no mutex, so the
    /// provider may wait here. An error that it raises is the client's answer.
    Committed,
    /// The server was about to commit changes without [`Provider::certify`]. They are rolled back, and the statement is
    /// about to fail.
    StoppedCommit,
    /// The server is about to go on without committing a transaction that is chosen. The provider must end the process.
    FailedChosen,
    /// The client has asked for a fresh session on the same connection.
    Reset,
    /// It is gone. This may be reported on another thread.
    Disconnected,
}

/// A wsrep provider. Each method is called on a thread of the server, and may block unless it says otherwise.
pub trait Provider: Sized + Send + Sync + 'static {
    /// What is collected about an open transaction.
    type WriteSet: Default + Send;

    /// The exported functions whose results [`return_text`](crate::return_text) turns from binary strings into text.
    const TEXT_FUNCTIONS: &[&str];

    /// The server is starting, with its rows at `recovered`. InnoDB is not open yet. An error stops it.
    fn load(server: Server, recovered: Option<Gtid>) -> Result<Self, String>;

    /// Replication is to start.
    fn connect(&self);

    /// Replication is to stop: the appliers must return.
    fn disconnect(&self);

    /// The whole life of one applier thread.
    fn run_applier(&self, applier: &Applier);

    /// The last transaction that is committed here.
    fn last_committed(&self) -> u64;

    /// The transaction has read or written the row or table that these parts name.
    fn append_key<'a>(
        thread: &Thread,
        write_set: &mut Self::WriteSet,
        parts: impl Iterator<Item = &'a [u8]>,
        is_write: bool,
    );

    /// The next piece of the transaction's binlog events.
    fn append_data(write_set: &mut Self::WriteSet, events: &[u8]);

    /// Decides whether the transaction commits. It holds its locks meanwhile, and is rolled back if refused.
    fn certify(
        &self,
        thread: &Thread,
        transaction: u64,
        write_set: &mut Self::WriteSet,
        flags: Flags,
    ) -> Result<Gtid, Refusal>;

    /// The thread is about to give a sequence a new row, which no rollback undoes and no write set has. Nobody can use the
    /// sequence until this returns, which it does after calling `write`, unless it refuses. `table` and `image` are as
    /// [`Version::new`](synod_mariadb_record::Version::new) takes them.
    fn log_sequence_step(
        &self,
        thread: &Thread,
        table: &[u8],
        image: &[u8],
        write: &mut dyn FnMut(),
    ) -> Result<(), Refusal>;

    /// Returns when it is the turn of `seqno` to commit, or to have its position stored without its rows.
    fn enter_commit_order(&self, thread: &Thread, seqno: u64);

    /// Readers can now see `seqno`. `error` describes the failure of a schema change that was applied.
    fn leave_commit_order(&self, seqno: u64, error: &[u8]);

    /// The server is done with this number. Its transaction is over, or has returned to a savepoint before its first table.
    fn release(&self, thread: &Thread, transaction: u64);

    /// Asks whether a transaction may be rolled back, for a `KILL` or because it is in the way of an applier or
    /// a schema change. The server holds locks of the victim's, so this must not block.
    fn may_abort(&self, transaction: u64) -> bool;

    /// Returns once this server may run the statement in `events`, with nothing beside it. `names` are those that the
    /// server gives for it: each of a database, and then of a table if it is about one.
    fn begin_schema_change(
        &self,
        thread: &Thread,
        events: &[u8],
        names: &[Vec<&[u8]>],
    ) -> Result<Gtid, Refusal>;

    /// That statement is over, and the server has stored its position.
    fn end_schema_change(&self, thread: &Thread);

    /// Decides whether a statement may take a step, which may be part of a schema change or not.
    fn check_step(&self, thread: &Thread, step: Step) -> Result<(), Refusal>;

    /// Waits until this server shows every acknowledged commit, and returns their last position. `None` lets the
    /// statement run without that; the server then asks again for the next one in the request.
    fn wait_for_latest(&self, thread: &Thread) -> Result<Option<u64>, Refusal>;

    /// Runs `take`, in which InnoDB takes a transaction's snapshot unless it has one. `take` waits for no row or table.
    /// Returns a position that a new snapshot includes.
    fn take_snapshot(&self, thread: &Thread, take: &mut dyn FnMut()) -> u64;

    /// Stops all commits, for a backup, and returns the last one.
    fn pause(&self) -> u64;

    /// Undoes [`pause`](Self::pause).
    fn resume(&self);

    /// Whether the server may send the last answer to a request, which is [`Thread::error`] or else OK. If not, the
    /// connection is closed.
    fn may_answer(&self, thread: &Thread) -> bool;

    /// The same for any part of an answer, of which this `is_last` or not. It may wait.
    fn may_send(&self, thread: &Thread, is_last: bool) -> bool;

    /// Whether the answer that is being written must show an open transaction, even if the server has none.
    fn awaits_end(&self, thread: &Thread) -> bool;

    /// The server is about to write the OK with which a request ends. An error that this raises takes its place.
    fn before_last_ok(&self, thread: &Thread);

    /// A client that came over TCP is about to be greeted. Returns the flags to add to the status in its greeting.
    fn greet(&self, thread: &Thread) -> u16;

    /// A client that came over TCP has given a password, which `is_right` or not. It has no answer until this returns.
    fn check_login(&self, thread: &Thread, is_right: bool) -> Result<(), Refusal>;

    /// Something has happened to a session.
    fn observe(&self, thread: &Thread, event: Event);

    /// A session is taking that step. It may be kept waiting.
    fn observe_locking(&self, thread: &Thread, step: Locking);
}

/// The methods of the [`Provider`] that the hooks call. The wsrep interface has no entry for these.
pub(crate) struct Calls {
    pub check_step: fn(&Thread, Step) -> Result<(), Refusal>,
    pub observe: fn(&Thread, Event),
    pub observe_locking: fn(&Thread, Locking),
    pub take_snapshot: fn(&Thread, &mut dyn FnMut()) -> u64,
    pub log_sequence_step: LogSequenceStep,
    pub may_answer: fn(&Thread) -> bool,
    pub awaits_end: fn(&Thread) -> bool,
    pub before_last_ok: fn(&Thread),
    pub may_send: fn(&Thread, bool) -> bool,
    pub greet: fn(&Thread) -> u16,
    pub check_login: fn(&Thread, bool) -> Result<(), Refusal>,
}

type LogSequenceStep = fn(&Thread, &[u8], &[u8], &mut dyn FnMut()) -> Result<(), Refusal>;

static CALLS: OnceLock<Calls> = OnceLock::new();

/// Leads the hooks to the provider, which has been loaded.
pub(crate) fn connect_hooks(calls: Calls) {
    let _ = CALLS.set(calls);
}

/// Whether there is a provider. Some runs of the server load this library and no provider.
pub(crate) fn has_provider() -> bool {
    CALLS.get().is_some()
}

pub(crate) fn calls() -> &'static Calls {
    CALLS.get().expect("the provider is loaded first")
}

/// Asks whether the current thread's statement may take a step. If not, the provider has told the client why.
pub(crate) fn allows(step: Step) -> bool {
    CALLS.get().is_none_or(|it| (it.check_step)(&Thread::current(), step).is_ok())
}

/// Tells the provider what has happened to a session.
pub(crate) fn tell(thread: &Thread, event: Event) {
    (calls().observe)(thread, event);
}
