//! Strong reads. All sessions that wait share one round to a majority, and each is woken once, when this member has
//! committed the position that the round confirmed.

mod excuses;
pub mod freshness;
pub mod hindsight;
pub mod logins;
pub mod one_shot;
pub mod rounds;
pub mod snapshots;

use std::time::{Duration, Instant};

use synod_runtime::{Admission, Runtime};
use synod_types::Position;
use wsrep::Thread;

use crate::client_error::{self, ClientError};
use crate::engine::MariaDb;
use crate::park::WAIT;
use crate::reads::rounds::Round;
use crate::recheck::Recheck;
use crate::session;
use crate::state::ProviderState;

/// Runs one round after another, while there is anybody to wait for them.
pub async fn confirm_rounds(provider: &ProviderState, runtime: &Runtime<MariaDb>) {
    loop {
        let round = provider.rounds.begin().await;
        let (confirmed, epoch) = runtime.confirm_in_epoch().await;
        round.finish(&provider.order, provider.schema.needed_for_reads(confirmed, epoch));
    }
}

/// Waits until this member shows every commit that was acknowledged before the call.
pub fn wait_for_latest(provider: &ProviderState, thread: &Thread) -> Result<Position, ClientError> {
    let position = confirm(provider, thread)?;
    session::with(thread, |local| local.freshness.note_wait());
    Ok(position)
}

/// The same, where that does not count for the session's current request.
pub fn confirm(provider: &ProviderState, thread: &Thread) -> Result<Position, ClientError> {
    confirm_within(provider, thread, WAIT)
}

pub fn confirm_within(
    provider: &ProviderState,
    thread: &Thread,
    limit: Duration,
) -> Result<Position, ClientError> {
    let admission = session::with(thread, |local| local.session.admission(&provider.standing))?;
    wait_for_round(provider, &admission, &provider.rounds.join(), limit, || {
        ClientError::of_interruption(thread)
    })
}

/// Waits until this member shows all that `round` confirms. It fails if the role of `admission` is over by then.
pub fn wait_for_round(
    provider: &ProviderState,
    admission: &Admission<MariaDb>,
    round: &Round,
    limit: Duration,
    give_up: impl Fn() -> Option<ClientError>,
) -> Result<Position, ClientError> {
    let began = Instant::now();
    let role_changed = || admission.is_over().then(|| provider.standing.role_changed(admission));
    let position = round.wait(&provider.order, Recheck::with_limit(limit), || {
        let why = "this member cannot confirm that it has every commit; `SET wsrep_sync_wait = 0` reads what it has";
        role_changed()
            .or_else(&give_up)
            .or_else(|| (began.elapsed() > limit).then(|| ClientError::new(client_error::TIMED_OUT, why)))
    })?;
    role_changed().map_or(Ok(position), Err)
}

/// Whether `query` is a `SELECT` or a `DO` of nothing but variables, plain literals, and those of Synod's functions that read
/// no rows. It then needs no majority, so that a client can still ask a member that is cut off for its role.
pub fn reads_no_rows(query: &[u8]) -> bool {
    const HARMLESS: [&str; 8] = [
        "do",
        "select",
        "limit",
        "synod_last_commit",
        "synod_role",
        "synod_txn_id",
        "synod_txn_status",
        "synod_wait",
    ];
    let is_in_word = |byte: &u8| byte.is_ascii_alphanumeric() || b"_@.".contains(byte);
    let is_harmless = |word: &[u8]| {
        word.starts_with(b"@")
            || word.iter().all(u8::is_ascii_digit)
            || HARMLESS.iter().any(|harmless| word.eq_ignore_ascii_case(harmless.as_bytes()))
    };
    query.split(|byte| !is_in_word(byte)).all(is_harmless)
        && query.iter().all(|byte| is_in_word(byte) || b" \t\r\n(),'-?;".contains(byte))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_query_that_cannot_reach_a_table_goes_without_a_majority() {
        for query in ["SELECT synod_txn_status('21-7')", "select @@version_comment limit 1", "SELECT 1"] {
            assert!(reads_no_rows(query.as_bytes()), "{query}");
        }
        for query in
            ["SELECT 1 FROM t", "SELECT f()", "SELECT `1`()", "SELECT synod_position()", "SELECT 1 /*!x*/"]
        {
            assert!(!reads_no_rows(query.as_bytes()), "{query}");
        }
    }
}
