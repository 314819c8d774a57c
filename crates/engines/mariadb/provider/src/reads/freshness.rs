//! Makes reads strong, wherever the server asks for that or not.
//!
//! The rule: in a session that wants strong reads, no statement starts unless a majority has confirmed this member's position
//! since its request arrived. A few kinds have [excuses](super::excuses), and the primary's writes are
//! [confirmed later](crate::session::confirmation). Those go by the text, so [`before_table`] checks what a statement really does.

use std::mem::take;

use synod_mariadb_server::tokens;
use wsrep::{Sight, Thread};

use crate::client_error::ClientError;
use crate::reads;
use crate::reads::excuses::{Circumstances, Unexcused, first_unexcused};
use crate::session::{self, answers};
use crate::state::ProviderState;

/// What a request has waited for.
#[derive(Default)]
pub struct Freshness {
    /// It has waited for every commit that was acknowledged before it.
    is_fresh: bool,
    /// The server has not asked for a strong read since.
    has_spare_wait: bool,
    /// A wait [in hindsight](super::hindsight) has failed, so another would only double the limit.
    pub(super) has_given_up: bool,
    /// It found its session [at a chosen moment](is_at_chosen_moment). The server hides the transaction while it reads routines.
    began_at_chosen_moment: bool,
    /// Counted from the current statement.
    unexcused: Option<Unexcused>,
}

impl Freshness {
    pub fn note_wait(&mut self) {
        (self.is_fresh, self.has_spare_wait) = (true, true);
    }

    pub fn is_fresh(&self) -> bool {
        self.is_fresh
    }

    /// The server asks for a strong read. Says whether the request has just waited for one.
    pub fn take_spare_wait(&mut self) -> bool {
        take(&mut self.has_spare_wait)
    }
}

/// Whether the client has asked to see one moment, as a dump does. Definitions then need be no newer than that.
pub(super) fn is_at_chosen_moment(thread: &Thread) -> bool {
    thread.has_lasting_snapshot() && session::with(thread, |local| local.has_asked_for_snapshot)
}

/// A request's text, or its prepared statement, is about to run.
pub fn before_request(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    if !thread.is_remote() {
        return Ok(());
    }
    let circumstances = Circumstances {
        has_snapshot: thread.has_lasting_snapshot()
            && !thread.database().eq_ignore_ascii_case(b"information_schema"),
        is_at_chosen_moment: is_at_chosen_moment(thread),
        has_temporary_tables: thread.has_temporary_tables(),
        is_on_primary: provider.standing.term_of(thread).is_ok(),
    };
    let unexcused = thread.with_query(|text| first_unexcused(text, circumstances));
    session::with(thread, |local| {
        local.freshness.unexcused = unexcused;
        local.freshness.began_at_chosen_moment = circumstances.is_at_chosen_moment;
    });
    before_statement(provider, thread)
}

/// The next of the client's own statements is about to start.
pub fn before_statement(provider: &ProviderState, thread: &Thread) -> Result<(), ClientError> {
    let is_due = session::with(thread, |local| match &mut local.freshness.unexcused {
        Some(Unexcused { after: 0, insists }) => Some(take(insists)),
        Some(Unexcused { after, .. }) => {
            *after -= 1;
            None
        }
        None => None,
    });
    is_due.map_or(Ok(()), |insists| catch_up(provider, thread, insists))
}

/// A statement has locked a table, and has yet to read it. If that `is_system`, it holds definitions or accounts.
pub fn before_table(provider: &ProviderState, thread: &Thread, is_system: bool) {
    // The server takes any statement for a `SELECT` while it reads its own tables.
    let is_show = |text: &[u8]| tokens(text).next().is_some_and(|verb| verb.eq_ignore_ascii_case(b"show"));
    let is_excused = session::with(thread, |local| local.is_confirmed_later())
        || (thread.has_lasting_snapshot() && matches!(thread.sight(), Sight::Snapshot(_)))
        || (is_system
            && thread.with_query(is_show)
            && session::with(thread, |local| local.freshness.began_at_chosen_moment));
    if !is_excused && let Err(failure) = catch_up(provider, thread, false) {
        answers::refuse(thread, failure);
        thread.interrupt();
    }
}

fn catch_up(provider: &ProviderState, thread: &Thread, insists: bool) -> Result<(), ClientError> {
    let may_be_stale = session::with(thread, |local| local.session.is_remote && !local.freshness.is_fresh);
    if !may_be_stale || thread.is_changing_schema() {
        return Ok(());
    }
    if insists || thread.wants_strong_reads() {
        return reads::wait_for_latest(provider, thread).map(drop);
    }
    // Not even a local read is answered from rows that the member has yet to serve, or that are a later role's.
    let admission = session::with(thread, |local| local.session.admission(&provider.standing))?;
    if admission.is_over() { Err(provider.standing.role_changed(&admission)) } else { Ok(()) }
}
