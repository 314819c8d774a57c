//! The errors that clients get from Synod, with the meanings that `docs/using/transaction-ids.md` gives them.

use synod_types::{MAX_TXN_BYTES, NotAdmitted, TxnId};

pub const UNAVAILABLE: u32 = 1040;
pub const TOO_LARGE: u32 = 1041;
pub const DENIED: u32 = 1142;
pub const NO_PRIMARY_KEY: u32 = 1173;
pub const UNKNOWN_OUTCOME: u32 = 1180;
pub const TIMED_OUT: u32 = 1205;
pub const BAD_ARGUMENT: u32 = 1210;
pub const ABORTED: u32 = 1213;
pub const NOT_SUPPORTED: u32 = 1235;
pub const NOT_PRIMARY: u32 = 1290;
pub const INTERRUPTED: u32 = 1317;

/// What the server says to a statement before it is ready, and once it has begun to shut down.
pub const NOT_READY: u32 = 1047;
const WRITE_CONFLICT: u32 = 1020;
pub const STATEMENT_TIMEOUT: u32 = 1969;

/// Whether the error tells a client that nothing in its request was committed.
pub fn means_not_committed(code: u32) -> bool {
    [UNAVAILABLE, TOO_LARGE, TIMED_OUT, ABORTED, NOT_PRIMARY, INTERRUPTED, WRITE_CONFLICT, STATEMENT_TIMEOUT]
        .contains(&code)
}

/// Whether it is about a statement's syntax, or a limit of prepared statements.
pub fn forbids_preparing(code: u32) -> bool {
    [1064, 1295, 1390, 1461].contains(&code)
}

/// Whether it is the error of a file, such as the one that holds a large transaction's row changes until its commit is over.
pub fn is_about_file(code: u32) -> bool {
    const WRITE_FAILED: u32 = 1026;
    (1..1000).contains(&code) || code == WRITE_FAILED
}

/// Whether it says that the read, the write or the sync of a file has failed.
pub fn is_about_disk(code: u32) -> bool {
    [2, 3, 27, 1026].contains(&code)
}

/// Whether an applier's errors say that a disk, a table or a temporary file is full.
pub fn is_about_room(codes: &[u32], description: &[u8]) -> bool {
    // An error about a file has the system's number before its text in quotes.
    codes.iter().any(|code| [1021, 1114, 1878].contains(code))
        || String::from_utf8_lossy(description).contains(" 28 \"")
}

/// Whether the error tells a client that its open transaction is gone.
pub fn tells_of_abort(code: u32) -> bool {
    [ABORTED, WRITE_CONFLICT, UNKNOWN_OUTCOME, NOT_PRIMARY].contains(&code)
}

/// Whether it is one of the errors that the server puts in place of the provider's own, after a refusal.
pub fn stands_for_refusal(code: u32) -> bool {
    [ABORTED, UNKNOWN_OUTCOME, TIMED_OUT, STATEMENT_TIMEOUT].contains(&code)
}

#[derive(Clone, Debug)]
pub struct ClientError {
    pub code: u32,
    pub message: String,
}

impl ClientError {
    pub fn new(code: u32, message: impl Into<String>) -> Self {
        Self { code, message: message.into() }
    }

    pub fn outgrew_disk() -> Self {
        Self::new(
            TOO_LARGE,
            "the statement was stopped, since its sort or temporary files would fill the disk",
        )
    }

    pub fn recovering() -> Self {
        Self::new(UNAVAILABLE, synod_runtime::Recovering.to_string())
    }

    pub fn interrupted() -> Self {
        Self::new(INTERRUPTED, "the statement was interrupted")
    }

    /// Why the thread's statement must stop waiting, if it must.
    pub fn of_interruption(thread: &wsrep::Thread) -> Option<Self> {
        thread.is_interrupted().then(|| Self::interrupted_with(thread.interruption()))
    }

    /// For an interruption to which the server gives this error.
    pub fn interrupted_with(code: u32) -> Self {
        match code {
            STATEMENT_TIMEOUT => {
                Self::new(STATEMENT_TIMEOUT, "the statement was interrupted (max_statement_time exceeded)")
            }
            _ => Self::interrupted(),
        }
    }

    pub fn aborted() -> Self {
        Self::new(
            ABORTED,
            "the transaction was rolled back, for a deadlock or a schema change, or by KILL; try it again",
        )
    }

    pub fn cut_off() -> Self {
        Self::new(
            ABORTED,
            "the transaction was rolled back at an earlier error; send ROLLBACK, and try all of it again",
        )
    }

    pub fn denied_before() -> Self {
        let why =
            "the transaction was rolled back, since one of its statements ran out of time or was interrupted";
        Self::new(
            ABORTED,
            format!("{why}; after such an error send ROLLBACK, or ROLLBACK TO an earlier savepoint"),
        )
    }

    pub fn ended_by_kill() -> Self {
        Self::new(
            ABORTED,
            "the transaction was rolled back, since KILL or a refresh would commit it; send those outside a transaction",
        )
    }

    pub fn fenced() -> Self {
        Self::new(
            ABORTED,
            "the transaction was aborted by a lookup of its ID, and this session is being closed",
        )
    }

    pub fn dismissed() -> Self {
        Self::new(
            UNAVAILABLE,
            "this member was behind when the session chose its account or its database; connect again",
        )
    }

    pub fn not_admitted(why: NotAdmitted) -> Self {
        Self::new(UNAVAILABLE, format!("{why}, so nothing was committed"))
    }

    /// A schema change would not do the same on every member.
    pub fn unrepeatable(why: &str) -> Self {
        Self::new(NOT_SUPPORTED, format!("this cannot be replicated: {why}"))
    }

    pub fn temporary_tables() -> Self {
        Self::unrepeatable("replicas lack this session's temporary tables; drop them first")
    }

    pub fn too_large() -> Self {
        Self::new(
            TOO_LARGE,
            format!("a transaction's row changes may take at most {} MiB", MAX_TXN_BYTES >> 20),
        )
    }

    pub fn too_much_effort(
        wsrep::Effort { rows, entries, entry_bytes, .. }: wsrep::Effort,
        quick: wsrep::Effort,
    ) -> Self {
        let limit = format!(
            "a transaction may change at most {rows} rows, cascades included, with {entries} entries in indexes \
             (or more, for up to {} rows that InnoDB changes within {:?}), and with {} MiB of keys if it takes longer",
            quick.rows,
            quick.time,
            entry_bytes >> 20
        );
        Self::new(
            TOO_LARGE,
            format!("{limit}, or a failover would wait too long for it; split it, as with LIMIT"),
        )
    }

    pub fn unknown_outcome(id: TxnId) -> Self {
        let advice = format!("look it up with synod_txn_status('{id}')");
        Self::new(UNKNOWN_OUTCOME, format!("the outcome of transaction {id} is unknown; {advice}"))
    }

    /// The same failure, in a request that has committed `id` before it.
    pub fn after_commit(self, id: TxnId) -> Self {
        let Self { code, message } = self;
        let fate = if id == id.sequel() {
            "is unclear, a part or a later one was committed"
        } else {
            "was committed"
        };
        let story =
            format!("transaction {} {fate}, and then the request failed with error {code}", id.original());
        Self::new(UNKNOWN_OUTCOME, format!("{story}: {message}"))
    }
}
