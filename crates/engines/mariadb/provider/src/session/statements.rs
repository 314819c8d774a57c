//! Tells what kind of statement a session runs, where the server does not say.

use std::ops::Range;

use synod_mariadb_server::tokens;
use wsrep::Thread;

use crate::client_error;
use crate::rules::expressions::is_listed;

/// Whether the statement has an error that asks for another try.
pub(super) fn has_denial(thread: &Thread) -> bool {
    client_error::means_not_committed(thread.error()) || client_error::tells_of_abort(thread.error())
}

/// The server gives `EXPLAIN UPDATE` the kind of an `UPDATE`.
pub(super) fn only_explains(statement: &[u8]) -> bool {
    tokens(statement)
        .take_while(|word| !is_listed("delete insert load replace update", word))
        .any(|word| is_listed("desc describe explain", word))
}

fn words(text: &[u8]) -> Vec<&[u8]> {
    Vec::from_iter(tokens(text).take(if text.contains(&b';') { usize::MAX } else { 3 }))
}

/// Whether `text` comes to a `COMMIT` before any other end or beginning of a transaction.
pub(super) fn is_commit(text: &[u8]) -> bool {
    let words = words(text);
    let mut verbs = words.split(|word| word == b";").filter_map(<[_]>::first);
    verbs.find(|it| is_listed("begin commit rollback start", it)).is_some_and(|it| is_listed("commit", it))
}

/// How many statements of `text` end a transaction in so many words. None counts if the text goes on to work in a
/// transaction that it leaves open.
pub(super) fn count_ends(text: &[u8], thread: &Thread) -> usize {
    let mut is_manual = !thread.is_autocommitting() && !thread.has_begun();
    let (mut ends, mut has_begun, mut has_work) = (0, false, false);
    for statement in words(text).split(|word| word == b";") {
        let [verb, rest @ ..] = statement else { continue };
        // The `BEGIN` of a block has a statement behind it.
        let begins = is_listed("start", verb)
            || (is_listed("begin", verb) && rest.iter().all(|it| is_listed("work", it)));
        if begins {
            (has_begun, has_work) = (true, false);
        } else if is_listed("commit rollback", verb) && !rest.iter().any(|it| is_listed("to", it)) {
            (ends, has_begun) = (ends + 1, false);
        } else if let Some(value) = autocommit_in(rest).filter(|_| is_listed("set", verb)) {
            let is_on = is_listed("1 on true", value);
            if is_on && is_manual {
                (ends, has_begun) = (ends + 1, false);
            }
            is_manual = !is_on && (is_manual || is_listed("0 off false", value));
        } else {
            has_work = true;
        }
    }
    if has_begun && has_work { 0 } else { ends + usize::from(has_begun) }
}

/// Whether `statement`, which is a `SET`, gives a value to the server's `autocommit`.
pub(super) fn sets_autocommit(statement: &[u8]) -> bool {
    autocommit_in(&Vec::from_iter(tokens(statement).take_while(|word| word != b";"))).is_some()
}

/// The first word of that value.
fn autocommit_in<'a>(words: &[&'a [u8]]) -> Option<&'a [u8]> {
    let (at, _) = words.windows(2).enumerate().find(|&(at, pair)| {
        let is_users = words[..at].ends_with(&[b"@"]) && !words[..at].ends_with(&[b"@", b"@"]);
        is_listed("autocommit .autocommit", pair[0]) && is_listed("= :", pair[1]) && !is_users
    })?;
    words[at + 2..].iter().copied().find(|word| word != b"=")
}

/// Whether the statement is a `ROLLBACK TO` or a `RELEASE` of a savepoint that does not exist.
pub(super) fn lacks_savepoint(thread: &Thread) -> bool {
    const MISSING: u32 = 1305;
    thread.error() == MISSING
        && thread
            .with_query(|text| tokens(text).next().is_some_and(|verb| is_listed("release rollback", verb)))
}

/// Whether a `SELECT` may put a value in a variable.
pub(super) fn assigns(statement: &[u8]) -> bool {
    tokens(statement).any(|word| is_listed(": into", word))
}

/// Whether a `SELECT` writes a file.
pub(super) fn exports(statement: &[u8]) -> bool {
    tokens(statement).any(|word| is_listed("dumpfile outfile", word))
}

/// Whether the statement is a batch's, and each row of values may be a transaction. Only a plain insert surely takes all at once.
pub(super) fn commits_row_by_row(thread: &Thread) -> bool {
    let is_plain = |text: &[u8]| !tokens(text).any(|word| is_listed("escape select", word));
    thread.is_in_batch()
        && thread.is_autocommitting()
        && !(thread.is_inserting_values() && thread.with_query(is_plain))
}

/// Whether a preparation has failed in a way after which drivers send the same statement as text.
pub(super) fn cannot_be_prepared(thread: &Thread) -> bool {
    (thread.is_in_prepare_request() || thread.is_in_batch())
        && client_error::forbids_preparing(thread.error())
}

/// Whether `text` has statements, and none of a kind that writes or begins a transaction.
pub(super) fn only_reads(text: &[u8]) -> bool {
    const READS: &str = "( desc describe do explain select set show use values with";
    let (mut words, mut is_read) = (tokens(text).peekable(), false);
    while let Some(verb) = words.next() {
        is_read = is_listed(READS, verb);
        if !is_read {
            break;
        }
        let has_settings = is_listed("set", verb) && words.next_if(|it| is_listed("statement", it)).is_some();
        words.find(|it| is_listed(if has_settings { "for" } else { ";" }, it));
    }
    is_read
}

/// Whether the error is about a write that is being prepared, and would also stop it as text. After any other, such as one of
/// syntax or about the number of prepared statements, a driver may send that text and succeed.
pub(super) fn is_unsound_write(thread: &Thread, code: u32) -> bool {
    const OF_NAMES_AND_RIGHTS: [u32; 11] = [1046, 1052, 1054, 1110, 1136, 1142, 1143, 1146, 1193, 1305, 1792];
    const OF_EXPRESSIONS: [u32; 6] = [1111, 1241, 1267, 1288, 1367, 1582];
    (OF_NAMES_AND_RIGHTS.contains(&code) || OF_EXPRESSIONS.contains(&code))
        && thread.is_in_prepare_request()
        && thread.is_writing()
        && !thread.with_query(only_explains)
}

pub(super) fn addresses(text: &[u8]) -> Range<usize> {
    let Range { start, end } = text.as_ptr_range();
    start.addr()..end.addr()
}
