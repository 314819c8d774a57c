//! Mends the text of an `ALTER EVENT` before it is logged.
//!
//! The scheduler disables an event after its last run, and only on the member that has run it. That makes no difference until the
//! event gets a new schedule, which would leave it disabled on some members and enabled on others.

use std::ops::Range;

use synod_mariadb_server::tokens;
use wsrep::{Sql, Thread};

use crate::catalog::Catalog;
use crate::client_error::{self, ClientError};
use crate::rules::expressions::is_listed;
use crate::schema::statement_of;

/// The same `events`, with the true text of a stored program's `ALTER EVENT`. After the definer, the server takes that from memory
/// which it has freed if an earlier request has parsed the program.
pub fn restore_text(thread: &Thread, events: &[u8]) -> Option<Vec<u8>> {
    if !thread.is_defining_event() || !thread.is_run_by_program() {
        return None;
    }
    let (typed, logged) = (thread.with_query(<[u8]>::to_vec), statement_of(events));
    let mut is_quoted = false;
    let quote = logged.strip_prefix(b"ALTER DEFINER=")?.first().filter(|it| **it == b'"').unwrap_or(&b'`');
    let definer = logged
        .strip_prefix(b"ALTER ")?
        .split(|&byte| {
            is_quoted ^= byte == *quote;
            byte == b' ' && !is_quoted
        })
        .next()?;
    let words = Vec::from_iter(tokens(&typed));
    let event = words.windows(2).find(|it| is_listed("event", it[1]) && !is_listed("= @", it[0]))?[1];
    let (head, rest) = typed.split_at(event.as_ptr().addr() - typed.as_ptr().addr());
    // Only an executable comment that is still open would swallow its end.
    let is_in_comment = tokens(&[head, b" */"].concat()).eq(tokens(head));
    let start: &[u8] = if is_in_comment { b"/*! ALTER" } else { b"ALTER" };
    let text = [start, definer, rest].join(&b' ');
    if tokens(&text).eq(tokens(&logged)) { None } else { synod_mariadb_record::with_text(events, &text) }
}

/// The same `events`, with this member's `ENABLE` or `DISABLE` if they give an event a new schedule and say neither.
pub fn spell_out(catalog: Catalog, thread: &Thread, events: Vec<u8>) -> Result<Vec<u8>, ClientError> {
    let (database, text) = synod_mariadb_record::statements(&events).pop().unwrap_or_default();
    let Some((name, place)) = thread.is_defining_event().then(|| find_gap(&text)).flatten() else {
        return Ok(events);
    };
    let question = [b"SHOW CREATE EVENT ", &text[name]].concat();
    let [mode, character_set] = thread.dialect();
    let show = move |sql: &mut Sql| {
        // The name may have a database of its own.
        let _ = sql.query(&format!("USE `{}`", String::from_utf8_lossy(&database).replace('`', "``")));
        sql.query(&format!(
            "SET character_set_client = '{character_set}', sql_mode = '{mode}', sql_quote_show_create = 1"
        ))?;
        match sql.query_bytes(&question) {
            Err(error) if NO_SUCH_EVENT.contains(&error.code) => Ok(None),
            rows => Ok(rows?.concat().swap_remove(3)),
        }
    };
    let unknown = || {
        ClientError::new(
            client_error::NOT_SUPPORTED,
            "Synod cannot read the event's status; say ENABLE or DISABLE",
        )
    };
    let Some(definition) = catalog.look(show).ok_or_else(unknown)? else { return Ok(events) };
    let words = tokens(&definition).skip_while(|word| *word != b"PRESERVE").skip(1);
    let status = Vec::from_iter(words.take_while(|word| !is_listed("comment do", word))).join(&b' ');
    let text = [&text[..place], &status, &text[place..]].join(&b' ');
    synod_mariadb_record::with_text(&events, &text).ok_or_else(unknown)
}

/// The server's errors for an event that it does not have, and for a name that none can have.
const NO_SUCH_EVENT: [u32; 2] = [1539, 1059];

/// Where an `ALTER EVENT` with a schedule and without a status has the event's name, and where the status belongs.
fn find_gap(text: &[u8]) -> Option<(Range<usize>, usize)> {
    let words = Vec::from_iter(tokens(text).take_while(|word| word != b";"));
    let start = |at: usize| words[at].as_ptr().addr() - text.as_ptr().addr();
    let end = |at: usize| start(at) + words[at].len();
    // Most of these words may also be names.
    let find = |from: usize, list| {
        (from..words.len()).find(|&at| is_listed(list, words[at]) && !is_listed("to .", words[at - 1]))
    };
    let name = find(1, "event")? + 1;
    let clauses = find(name + 1, "on comment disable do enable rename")?;
    let has_schedule = is_listed("on", words[clauses]) && is_listed("schedule", words.get(clauses + 1)?);
    let next = find(clauses, "comment disable do enable").unwrap_or(words.len());
    let has_status = words.get(next).is_some_and(|word| is_listed("disable enable", word));
    (is_listed("alter", words[0]) && has_schedule && !has_status)
        .then(|| (start(name)..end(clauses - 1), end(next - 1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_status_follows_the_schedule_and_any_new_name() {
        let cut =
            |text: &'static str| find_gap(text.as_bytes()).map(|(name, place)| (&text[name], &text[place..]));
        assert_eq!(cut("ALTER EVENT d.do ON SCHEDULE EVERY 1 DAY -- daily"), Some(("d.do", " -- daily")));
        assert_eq!(
            cut("ALTER EVENT e ON SCHEDULE AT NOW() RENAME TO enable DO DO 1"),
            Some(("e", " DO DO 1"))
        );
        assert_eq!(cut("ALTER EVENT e ON SCHEDULE EVERY 1 DAY DISABLE"), None);
        assert_eq!(cut("ALTER EVENT e DO ALTER EVENT e ON SCHEDULE EVERY 1 DAY"), None);
        assert_eq!(cut("ALTER EVENT e ON SCHEDULE EVERY 1 DAY; DO 1"), Some(("e", "; DO 1")));
        assert_eq!(cut("CREATE EVENT e ON SCHEDULE EVERY 1 DAY DO DO 1"), None);
    }
}
