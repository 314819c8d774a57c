//! Refuses a schema change whose text, as the server logs it, does not say what the session's statement does.
//!
//! No parsed result shows these faults, since they lie in how the server words a statement for its replicas.

use synod_mariadb_server::tokens;
use wsrep::{Subject, Thread};

use crate::expressions::{are_repeatable, is_listed};
use crate::failure::Failure;

/// Checks the schema change that the thread is about to log as `events`.
pub fn check(thread: &Thread, events: &[u8]) -> Result<(), Failure> {
    let typed = thread.with_query(<[u8]>::to_ascii_lowercase);
    let typed: Vec<&[u8]> = tokens(&typed).collect();
    let statements = synod_mariadb_record::statements(events);
    let logged: Vec<Vec<u8>> = statements.iter().map(|(_, text)| text.to_ascii_lowercase()).collect();
    let logged: Vec<&[u8]> = logged.iter().flat_map(|text| tokens(text)).collect();

    let is_view = thread.subject() == Some(Subject::ViewOrTrigger);
    // The server's own words are in UTF-8, and replicas read them in the client's character set.
    let is_misread = |token: &&[u8]| !token.is_ascii() && !typed.contains(token);
    let why = if logged.contains(&&b"?"[..]) {
        "replicas would not get the parameters; put their values in the statement"
    } else if is_view && logged.first() == Some(&&b"alter"[..]) {
        "replicas would not keep the view's options; use CREATE OR REPLACE VIEW"
    } else if is_view && has(&typed, "view if not exists") && !has(&logged, "view if not exists") {
        "replicas would not get IF NOT EXISTS; use CREATE OR REPLACE VIEW"
    } else if thread.is_dropping_tables() && has(&typed, "if exists") && !has(&logged, "if exists") {
        "replicas would not get IF EXISTS; drop the temporary tables by themselves"
    } else if logged.iter().any(is_misread) && !thread.speaks_utf8() {
        "replicas would misread what is not ASCII; first SET NAMES utf8mb4"
    } else if thread.is_defining_event() && !is_schedule_repeatable(&logged) {
        "replicas would work out the event's schedule anew; give it as constants"
    } else {
        return Ok(());
    };
    Err(Failure::unrepeatable(why))
}

fn is_schedule_repeatable(tokens: &[&[u8]]) -> bool {
    let Some(start) = tokens.windows(2).position(|pair| has(pair, "on schedule")) else { return true };
    let schedule =
        tokens[start + 2..].iter().take_while(|it| !is_listed("on rename enable disable comment do", it));
    are_repeatable(&Vec::from_iter(schedule.copied().filter(|it| !is_listed("at every starts ends", it))))
}

fn has(tokens: &[&[u8]], phrase: &str) -> bool {
    let phrase: Vec<&[u8]> = phrase.split(' ').map(str::as_bytes).collect();
    tokens.windows(phrase.len()).any(|window| window == phrase)
}
