//! Refuses a schema change whose text, as the server logs it, does not say what the session's statement does.
//!
//! No parsed result shows these faults, since they lie in how the server words a statement for its replicas.

use synod_mariadb_server::{are_comments_run_everywhere, are_comments_set_apart, in_lower_case, tokens};
use wsrep::{Parsing, Subject, Thread};

use crate::client_error::ClientError;
use crate::rules::expressions::{UNITS, are_repeatable, is_listed};

/// The words in a partition's bound that mean the same at any time, in any zone, and under any variable that is not the parser's.
const TIMELESS: &str = "b date day maxvalue month null timestamp to_days to_seconds x year yearweek";

/// Checks the schema change that the thread is about to log as `events`.
pub fn check(thread: &Thread, events: &[u8]) -> Result<(), ClientError> {
    let typed = thread.with_query(in_lower_case);
    let typed: Vec<&[u8]> = tokens(&typed).collect();
    let statements = synod_mariadb_record::statements(events);
    let logged: Vec<Vec<u8>> = statements.iter().map(|(_, text)| in_lower_case(text)).collect();
    let logged: Vec<&[u8]> = logged.iter().flat_map(|text| tokens(text)).collect();

    let is_view = thread.subject() == Some(Subject::ViewOrTrigger);
    // The server's own words are in UTF-8, and replicas read them in the client's character set.
    // It puts two statements in the place of what was typed.
    let is_servers = (thread.is_setting() && has(&logged, "set default role"))
        || (thread.is_event() && thread.is_dropping_event());
    let is_misread = |token: &&[u8]| !token.is_ascii() && (is_servers || !typed.contains(token));
    let why = if let Some(why) = statements.iter().find_map(|(_, text)| ambiguity(thread, text)) {
        why
    } else if logged != typed && !thread.with_query(are_comments_set_apart) {
        "the server would join what is on both sides of a versioned comment's mark; take the SQL out of the comment"
    } else if has_parameters(thread, &logged) {
        "replicas would not get the parameters; put their values in the statement"
    } else if is_view && logged.first() == Some(&&b"alter"[..]) {
        "replicas would not keep the view's options; use CREATE OR REPLACE VIEW"
    } else if is_view && has(&typed, "view if not exists") && !has(&logged, "view if not exists") {
        "replicas would not get IF NOT EXISTS; use CREATE OR REPLACE VIEW"
    } else if thread.is_creating_view() && calls_benchmark(&logged) {
        "every member might run BENCHMARK while writes wait; call it outside the view"
    } else if thread.is_dropping_tables() && has(&typed, "if exists") && !has(&logged, "if exists") {
        "replicas would not get IF EXISTS; drop the temporary tables by themselves"
    } else if logged.iter().any(is_misread) && !thread.speaks_utf8() {
        "replicas would misread what is not ASCII; first SET NAMES utf8mb4"
    } else if thread.is_defining_event() && !is_schedule_repeatable(&logged) {
        "replicas would work out the event's schedule anew; give it as constants"
    } else if thread.is_defining_event() && thread.is_part_of_program() && has(&logged, "on schedule") {
        "replicas would lack any variable in the event's schedule; use EXECUTE IMMEDIATE"
    } else if thread.subject() == Some(Subject::Tables) && !is_interval_constant(&logged) {
        "replicas would work out the partitions' INTERVAL anew; give it as a constant"
    } else if thread.subject() == Some(Subject::Tables)
        && thread.parsing() != Parsing::Now
        && has(&logged, "system_time interval")
    {
        "the server has dated the first partition as it parsed the statement; use EXECUTE IMMEDIATE"
    } else if thread.subject() == Some(Subject::Tables) && may_have_other_bounds(thread, &logged) {
        "the server has worked out a partition's bound as it parsed the statement; give a number, or use EXECUTE IMMEDIATE"
    } else if thread.is_altering_table() && thread.has_temporary_tables() && has(&logged, "convert table") {
        "the server crashes if that table is a temporary one; drop this session's temporary tables first"
    } else if thread.subject() == Some(Subject::StoredProgram) && has_gained_escapes(thread, &typed, &logged)
    {
        "replicas would misread a backslash or a line break in its COMMENT or RETURNS; use the default sql_mode"
    } else {
        return Ok(());
    };
    Err(ClientError::unrepeatable(why))
}

/// Why the session, a replica and [`tokens`] might not agree on where the quotes and comments of `text` end.
pub fn ambiguity(thread: &Thread, text: &[u8]) -> Option<&'static str> {
    let [mode, character_set] = thread.dialect();
    let has_plain_backslashes = |quote: u8| match quote {
        b'\'' => mode.contains("NO_BACKSLASH_ESCAPES"),
        b'"' => mode.contains("NO_BACKSLASH_ESCAPES") || mode.contains("ANSI_QUOTES"),
        _ => false,
    };
    let runs_past_its_end = |token: &[u8]| match token {
        [quote, inside @ .., _] => has_plain_backslashes(*quote) && inside.contains(quote),
        _ => false,
    };
    // In these character sets, a character's second byte can look like a backslash or a backquote.
    let has_false_marks =
        is_listed("big5 cp932 gbk sjis", character_set.as_bytes()) && may_have_false_marks(text);
    // The server takes DEL after two dashes for a blank, as it does some other bytes in some character sets.
    let may_be_blank = |token: &[u8]| {
        token == b"\x7f" || !(token.is_ascii() || b"'\"`".contains(&token[0]) || thread.speaks_utf8())
    };
    if !are_comments_run_everywhere(text) {
        Some("a replica might skip a comment of this version; take its text out of the comment")
    } else if tokens(text).any(may_be_blank) {
        Some("a character outside quotes may count as a blank; quote the name, or first SET NAMES utf8mb4")
    } else if tokens(text).any(|token| token == b"[") {
        Some("Synod cannot read a name in square brackets; put it in backquotes")
    } else if thread.with_block(|_| ()).is_some() && depends_on_dialect(text) {
        Some("its block may have been parsed in another sql_mode or character set; use EXECUTE IMMEDIATE")
    } else if tokens(text).any(runs_past_its_end) {
        Some("this sql_mode changes the meaning of a backslash before a quote; use the default one")
    } else if has_false_marks {
        Some("this character set hides where quotes end; first SET NAMES utf8mb4")
    } else {
        None
    }
}

/// In `ORACLE` mode a parameter may begin with a colon. The body of a program has other uses for that, and no parameters.
fn has_parameters(thread: &Thread, tokens: &[&[u8]]) -> bool {
    let may_have_body = matches!(thread.subject(), Some(Subject::ViewOrTrigger | Subject::StoredProgram));
    has(tokens, "?") || (!may_have_body && tokens.windows(2).any(|it| it[0] == b":" && it[1] != b"="))
}

/// Whether some `sql_mode` or character set has the quotes or comments of `text` end elsewhere than another.
fn depends_on_dialect(text: &[u8]) -> bool {
    let varies = |token: &[u8]| match token {
        [quote @ (b'\'' | b'"' | b'`'), inside @ .., _] => inside.contains(quote) || inside.ends_with(b"\\"),
        _ => !token.is_ascii(),
    };
    tokens(text).any(varies) || may_have_false_marks(text)
}

fn may_have_false_marks(text: &[u8]) -> bool {
    text.windows(2).any(|pair| !pair[0].is_ascii() && b"\\`".contains(&pair[1]))
}

/// The server words a routine's head anew for the log, and escapes its texts even in a mode that has no escapes.
fn has_gained_escapes(thread: &Thread, typed: &[&[u8]], logged: &[&[u8]]) -> bool {
    let has_backslash = |token: &&&[u8]| token[0] == b'\'' && token.contains(&b'\\');
    thread.dialect()[0].contains("NO_BACKSLASH_ESCAPES")
        && !typed.iter().filter(has_backslash).eq(logged.iter().filter(has_backslash))
}

/// The server takes a call of it for a cheap constant, and may evaluate that to learn a column's type.
fn calls_benchmark(view: &[&[u8]]) -> bool {
    let mut body = view.windows(2).skip_while(|pair| pair[0] != b"as");
    body.any(|pair| is_listed("benchmark `benchmark` \"benchmark\"", pair[0]) && pair[1] == b"(")
}

/// The server evaluates the expression as it parses it, and keeps only the value.
fn is_interval_constant(tokens: &[&[u8]]) -> bool {
    tokens.windows(4).filter(|window| has(&window[..2], "system_time interval")).all(|window| {
        let is_literal = matches!(window[2][0], b'0'..=b'9' | b'\'');
        is_literal && is_listed(UNITS, window[3])
    })
}

/// Whether a replica might get other `VALUES` for a partition than the parser did, if that was before the statement began.
fn may_have_other_bounds(thread: &Thread, tokens: &[&[u8]]) -> bool {
    let is_the_same = |token: &[u8], next: &[u8]| match token[0] {
        b'\'' | b'"' | b'_' | b'0'..=b'9' => next != b"(",
        b'`' => false,
        first if first.is_ascii_punctuation() => true,
        _ => is_listed(TIMELESS, token) || (token == b"unix_timestamp" && thread.is_in_zone_of_parsing()),
    };
    let may_differ = |bound: &[&[u8]]| {
        let mut depth = 0;
        let mut inside = bound.windows(2).take_while(|pair| {
            depth += i32::from(pair[0] == b"(") - i32::from(pair[0] == b")");
            depth > 0
        });
        !inside.all(|pair| is_the_same(pair[0], pair[1]))
    };
    let begins_bound = |before: &[&[u8]]| has(before, "less than") || has(before, "values in");
    thread.parsing() != Parsing::Now
        && (2..tokens.len()).any(|at| begins_bound(&tokens[at - 2..at]) && may_differ(&tokens[at..]))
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
