//! Calls off a `SET DEFAULT ROLE` whose role may have been taken away while it waited for its turn.
//!
//! The server looks at the grant before it offers the statement, and not again. Replicas look at the statement's place in the log.

use std::cell::Cell;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use synod_mariadb_server::tokens;
use wsrep::{Subject, Thread};

use crate::client_error::{self, ClientError};
use crate::rules::expressions::is_listed;
use crate::schema::statement_of;

/// How many of the sessions' changes may have taken a role from an account.
static LOSSES: AtomicU64 = AtomicU64::new(0);

thread_local! {
    /// That count when the current statement began.
    static LOSSES_BEFORE: Cell<u64> = const { Cell::new(0) };
}

pub fn begin_statement() {
    LOSSES_BEFORE.set(LOSSES.load(SeqCst));
}

/// The thread's schema change has had all its effects.
pub fn end_change(thread: &Thread) {
    let may_take = |text: &[u8]| tokens(text).any(|word| is_listed("drop rename replace revoke", word));
    if thread.subject() == Some(Subject::Accounts) && thread.with_query(may_take) {
        LOSSES.fetch_add(1, SeqCst);
    }
    // The server reports no beginning for a later statement of the same request.
    begin_statement();
}

/// Judges the change that is logged as `events`, and has its turn.
pub fn check(thread: &Thread, events: &[u8]) -> Result<(), ClientError> {
    let sets_role = || tokens(&statement_of(events)).nth(1).is_some_and(|word| is_listed("default", word));
    if thread.is_setting() && LOSSES.load(SeqCst) != LOSSES_BEFORE.get() && sets_role() {
        let why = "another statement may have taken the role away meanwhile; try it again";
        return Err(ClientError::new(client_error::ABORTED, why));
    }
    Ok(())
}
