//! Makes reads strong where the server does not ask for that.
//!
//! The rule: a session that wants strong reads uses no table unless a majority has confirmed this member's position
//! since its request or its transaction began. [`before_table`] holds every statement to that, by what the session has
//! really waited for.
//!
//! The server asks before most statements, but not before `SET`, `DO`, `CALL`, `IF`, `HANDLER` or `LOCK TABLES`, nor
//! within a transaction, however that was opened.

use std::sync::atomic::Ordering::SeqCst;

use synod_mariadb_server::tokens;
use wsrep::Thread;

use crate::client_error::{self, ClientError};
use crate::reads;
use crate::rules::expressions::is_listed;
use crate::session::{self, answers};
use crate::state::ProviderState;

const NO_SUCH_TABLE: u32 = 1146;

/// What a session has already waited for.
#[derive(Default)]
pub struct Freshness {
    /// Its current request has waited for every commit that was acknowledged before it.
    is_request_fresh: bool,
    /// The last transaction that such a request left open.
    fresh_transaction: Option<u64>,
    /// The last `COM_FIELD_LIST` whose answer has been checked.
    checked_list: Option<u64>,
}

impl Freshness {
    pub fn note_wait(&mut self) {
        self.is_request_fresh = true;
    }

    pub fn note_transaction(&mut self, thread: &Thread) {
        self.fresh_transaction = thread.transaction();
    }

    pub fn has_waited(&self) -> bool {
        self.is_request_fresh
    }

    pub fn end_request(&mut self, thread: &Thread) {
        if std::mem::take(&mut self.is_request_fresh) {
            self.fresh_transaction = thread.transaction().filter(|_| !thread.is_autocommitting());
        }
    }

    fn is_fresh(&self, thread: &Thread) -> bool {
        self.is_request_fresh
            || self.fresh_transaction.is_some_and(|fresh| thread.transaction() == Some(fresh))
    }
}

/// A request is about to run.
pub fn before_request(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let is_unasked =
        !thread.has_begun() && thread.with_query(|it| names_objects_unasked(it) && !reads::reads_no_rows(it));
    if is_unasked { catch_up(provider, thread) } else { Ok(()) }
}

/// Whether the server may look up a table or a routine for `request` before it asks for a strong read. A replica could
/// then miss one that has just been made, or run a routine's former body.
fn names_objects_unasked(request: &[u8]) -> bool {
    const UNASKED: [&str; 13] = [
        "call", "case", "declare", "do", "execute", "for", "handler", "if", "lock", "loop", "repeat", "use",
        "while",
    ];
    let is = |word: &[u8], wanted: &str| word.eq_ignore_ascii_case(wanted.as_bytes());
    let mut words = tokens(request);
    while let Some(verb) = words.next() {
        if !["set", "commit", "rollback"].iter().any(|it| is(verb, it)) {
            let is_block = is(verb, "begin") && words.next().is_some_and(|word| is(word, "not"));
            return is_block || UNASKED.iter().any(|it| is(verb, it));
        }
        // Drivers call built-in functions as they set system variables, and that must work without a majority.
        let rest: Vec<_> = words.by_ref().take_while(|word| word != b";").collect();
        let has = |wanted| rest.iter().any(|word| is(word, wanted));
        let sets_own_variable = matches!(rest[..], [b"@", name, ..] if name != b"@");
        if has("wsrep_sync_wait") {
            return false;
        } else if has("select") || has("call") || (sets_own_variable && has("(")) || may_call_routine(&rest) {
            return true;
        }
    }
    false
}

/// Whether a `SET` calls anything but the built-in functions that drivers use there.
fn may_call_routine(words: &[&[u8]]) -> bool {
    const BUILT_IN: &str = "cast coalesce concat concat_ws convert find_in_set greatest if ifnull in instr least locate \
        lower nullif replace trim upper = , ( + - * /";
    words.windows(2).any(|pair| pair[1] == b"(" && !is_listed(BUILT_IN, pair[0]))
}

/// The server has looked for a client's default database without waiting, and found none. It is too late to look again, so
/// unless the database is really missing, the client is told to try again.
pub fn before_denying_database(
    provider: &ProviderState,
    thread: &Thread,
    name: &[u8],
) -> Result<(), ClientError> {
    if !thread.is_remote() || !thread.wants_strong_reads() {
        return Ok(());
    }
    let why = match reads::confirm(provider, thread) {
        Ok(_) if !provider.server.has_database(name) => return Ok(()),
        Ok(_) => "this member has only just made that database; try again",
        Err(_) => {
            "this member cannot tell yet whether that database exists; try again, or use another member"
        }
    };
    Err(ClientError::new(client_error::UNAVAILABLE, why))
}

/// The thread is raising the error `code`. Returns the true one, if that denies a table to `COM_FIELD_LIST`, for which the
/// server does not wait either. The thread has a lock on the name, so a change that makes the table interrupts this wait.
pub fn before_denying_table(provider: &ProviderState, thread: &Thread, code: u32) -> Option<ClientError> {
    let is_unasked = code == NO_SUCH_TABLE
        && thread.is_listing_fields()
        && thread.wants_strong_reads()
        && !session::with(thread, |local| local.freshness.is_fresh(thread));
    let why = "this member cannot tell yet whether that table exists; try again, or use another member";
    (is_unasked && reads::confirm(provider, thread).is_err())
        .then(|| ClientError::new(client_error::UNAVAILABLE, why))
}

/// Whether the thread may send its answer, or a part. A `COM_FIELD_LIST` that succeeds is first seen here, so it can only wait
/// afterwards. Its list is right if no change has been applied since it began. Otherwise the client is told to try again.
pub fn may_send_fields(provider: &ProviderState, thread: &Thread, is_last: bool) -> bool {
    let is_unchecked = |local: &mut session::Local| {
        let is_first_part =
            local.freshness.checked_list.replace(thread.statement()) != Some(thread.statement());
        is_first_part && local.session.is_remote && !local.freshness.is_fresh(thread)
    };
    let must_check = thread.is_listing_fields()
        && thread.error() == 0
        && thread.wants_strong_reads()
        && session::with(thread, is_unchecked);
    let is_right = || {
        reads::confirm(provider, thread).is_ok()
            && thread.statement() >= provider.schema.first_statement_after.load(SeqCst)
    };
    let why = "this member cannot tell yet which columns that table has; try again, or use another member";
    !must_check || is_right() || (is_last && thread.answer_with_error(client_error::UNAVAILABLE, why))
}

/// A statement is about to use a table.
pub fn before_table(provider: &ProviderState, thread: &Thread) {
    // A transaction that only writes is confirmed by its commit, or else before it is answered.
    if !session::with(thread, |local| local.is_confirmed_later())
        && let Err(failure) = catch_up(provider, thread)
    {
        answers::refuse(thread, failure);
        thread.interrupt();
    }
}

fn catch_up(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let may_be_stale =
        session::with(thread, |local| local.session.is_remote && !local.freshness.is_fresh(thread));
    if !may_be_stale || thread.is_changing_schema() {
        return Ok(());
    }
    if thread.wants_strong_reads() {
        reads::wait_for_latest(provider, thread)?;
    } else {
        // Not even a local read is answered from rows that the member has yet to serve.
        session::with(thread, |local| local.session.admission(&provider.standing))?;
    }
    Ok(())
}
