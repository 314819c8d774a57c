//! Refuses a schema change that would not do the same on every member.
//!
//! Rows are replicated as rows, but a schema change as its text, and a replica runs that without the session that
//! sent it. Whatever the statement takes from its session, its machine or chance would make members differ, or have
//! the replicas throw their rows away.

use synod_mariadb_server::tokens;
use wsrep::{Thread, Variable};

use crate::failure::{self, Failure};
use crate::session;

/// The functions that may be a column's default, and that give another value on each member. `NOW()` is not one,
/// since the statement's time is logged with it.
const UNREPEATABLE: &str = "connection_id database des_encrypt encrypt lastval nextval rand random_bytes schema \
    session_user setval sys_guid sysdate system_user user uuid uuid_short version";
/// The same, for those that are written without parentheses.
const UNREPEATABLE_WORDS: [&str; 7] =
    ["?", "@", ".currval", ".nextval", "current_role", "current_user", "sysdate"];

/// The fewest seconds for which a statement's text may have it wait for a lock. A replica frees any well within that.
const SHORTEST_WAIT: u64 = 60;

/// Checks the schema change that the thread is about to log as `events`.
pub fn check(thread: &Thread, events: &[u8]) -> Result<(), Failure> {
    let words = words_of(thread);
    let words: Vec<&str> = words.iter().map(String::as_str).collect();
    let is_about_table = thread.is_creating_table() || thread.is_altering_table();
    let objection = objection_to_quotes(thread)
        .or_else(|| objection_to_statement(&words))
        .or_else(|| objection_to_rewriting(thread, &words, events))
        .or_else(|| is_about_table.then(|| objection_to_table(&words))?)
        .or_else(|| thread.is_defining_event().then(|| objection_to_event(&words))?)
        .map(String::from)
        .or_else(|| objection_to_session(thread, &words, is_about_table));
    objection.map_or(Ok(()), |why| Err(refusal(&why)))
}

/// Stops `DISCARD TABLESPACE` and `IMPORT TABLESPACE`, which the server would run here alone, without asking.
pub fn check_unlogged(thread: &Thread) {
    if thread.is_remote()
        && !thread.is_changing_schema()
        && words_of(thread).iter().any(|word| word == "tablespace")
    {
        session::refuse(thread, refusal("it works on the files of one member"));
        thread.interrupt();
    }
}

/// Stops `ALTER PROCEDURE` and `ALTER FUNCTION`, which the server never logs, as they lock the table of routines.
pub fn check_routine(thread: &Thread) {
    if thread.is_altering_routine() {
        session::refuse(thread, refusal("it would change the routine on one member; use CREATE OR REPLACE"));
        thread.interrupt();
    }
}

/// Before it logs an `ALTER TABLE` or a `TRUNCATE`, the server opens the table to list its foreign keys. If that times
/// out, it does not log the statement, and yet runs it.
pub fn check_error(thread: &Thread, code: u32) {
    let goes_on = || thread.is_altering_table() || thread.is_truncating_table();
    if code == failure::TIMED_OUT && goes_on() && !thread.is_changing_schema() {
        thread.interrupt();
    }
}

fn refusal(why: &str) -> Failure {
    Failure::new(failure::NOT_SUPPORTED, format!("this cannot be replicated: {why}"))
}

fn words_of(thread: &Thread) -> Vec<String> {
    thread.with_query(words_in)
}

fn words_in(text: &[u8]) -> Vec<String> {
    tokens(text).map(|token| String::from_utf8_lossy(token).to_lowercase()).collect()
}

fn objection_to_statement(words: &[&str]) -> Option<&'static str> {
    let has_settings = words.starts_with(&["set", "statement"]);
    let settings = &words[..words.iter().position(|word| has_settings && *word == "for").unwrap_or(0)];
    let kind =
        words.iter().find(|word| ["event", "function", "procedure", "table", "trigger"].contains(word));
    let is_brief = |seconds: &str| seconds.parse::<u64>().is_ok_and(|seconds| seconds < SHORTEST_WAIT);
    let may_time_out = words.contains(&"nowait")
        || words.windows(2).any(|it| it[0] == "wait" && is_brief(it[1]))
        || settings.windows(3).any(|it| it[0] == "lock_wait_timeout" && is_brief(it[2]));
    if may_time_out {
        Some("a reader on a replica would make it fail there; SET lock_wait_timeout in the session instead")
    } else if ["@", "?", "sql_mode"].iter().any(|it| settings.contains(it)) {
        Some(
            "replicas would read this SET STATEMENT otherwise; give it constants, and SET sql_mode in the session",
        )
    } else {
        // The server takes a savepoint for the start of the statement, whose earlier rows would then outlive a failure.
        (matches!(kind, Some(&"function" | &"trigger")) && words.contains(&"savepoint"))
            .then_some("a function or a trigger must not set a savepoint")
    }
}

/// The server logs some statements in words of its own, which do not always mean the same.
fn objection_to_rewriting(thread: &Thread, words: &[&str], events: &[u8]) -> Option<&'static str> {
    let statements = synod_mariadb_record::statements(events);
    let logged: Vec<String> = statements.iter().flat_map(|(_, text)| words_in(text)).collect();
    let logged: Vec<&str> = logged.iter().map(String::as_str).collect();
    // It writes those words in UTF-8, and replicas read them in the client's character set.
    let is_misread = |word: &&str| !word.is_ascii() && !words.contains(word);
    match logged[..] {
        ["alter", ..] if logged.windows(3).any(|it| matches!(it, ["security", _, "view"])) => {
            Some("replicas would not keep the view's options; use CREATE OR REPLACE VIEW")
        }
        ["create", "algorithm", ..] if has(words, &["view", "if", "not", "exists"]) => {
            Some("replicas would not get IF NOT EXISTS; use CREATE OR REPLACE VIEW")
        }
        ["drop", "table", next, ..] if next != "if" && has(words, &["if", "exists"]) => {
            Some("replicas would not get IF EXISTS; drop the temporary tables by themselves")
        }
        _ => (logged.iter().any(is_misread) && !thread.speaks_utf8())
            .then_some("replicas would misread what is not ASCII; first SET NAMES utf8mb4"),
    }
}

fn objection_to_session(thread: &Thread, words: &[&str], is_about_table: bool) -> Option<String> {
    let names_sequence = is_about_table
        && (words.contains(&"nextval") || words.contains(&".nextval") || has(words, &["value", "for"]));
    if (thread.is_renaming_tables() || names_sequence) && thread.has_temporary_tables() {
        return Some("replicas lack this session's temporary tables; drop them first".into());
    }
    // A limit in the text would hold on the replicas too. And a statement that drops tables may be stopped halfway.
    let may_drop =
        thread.is_dropping_tables() || (thread.is_creating_table() && has(words, &["or", "replace"]));
    if thread.has_time_limit() && (may_drop || words.contains(&"max_statement_time")) {
        return Some("it might time out on some members only; first SET max_statement_time = 0".into());
    }
    let is_left_behind = |it: &Variable| it.is_overridden(thread) && !has(words, &[it.name(), "="]);
    let name = Variable::UNLOGGED.into_iter().filter(|_| is_about_table).find(is_left_behind)?.name();
    Some(format!("replicas lack this session's {name}; use SET STATEMENT {name} = ... FOR"))
}

/// These modes change where a quoted text ends, so that the other checks would misread all that follows it.
fn objection_to_quotes(thread: &Thread) -> Option<&'static str> {
    let has = |pair: &[u8]| thread.with_query(|query| query.windows(2).any(|it| it == pair));
    let is_misread = (has(br#"\""#) && thread.has_sql_mode("ANSI_QUOTES"))
        || ((has(br#"\""#) || has(br"\'")) && thread.has_sql_mode("NO_BACKSLASH_ESCAPES"));
    let is_checked = thread.is_creating_table() || thread.is_altering_table() || thread.is_defining_event();
    (is_checked && is_misread).then_some("a backslash before a quote is not understood in this sql_mode")
}

fn objection_to_event(words: &[&str]) -> Option<&'static str> {
    let start = words.windows(2).position(|pair| pair == ["on", "schedule"])?;
    let mut schedule = (start..words.len()).take_while(|&at| words[at] != "do");
    schedule.any(|at| starts_unrepeatable(&words[at..])).then_some("give the event's schedule as constants")
}

fn objection_to_table(words: &[&str]) -> Option<&'static str> {
    if words.contains(&"?") {
        return Some("replicas would not get the parameters; put their values in the statement");
    }
    if has(words, &["data", "directory"]) {
        return Some("it names a folder of one member");
    }
    let changes_rows = has(words, &["on", "update", "cascade"])
        || ["cascade", "set"].iter().any(|action| has(words, &["on", "delete", action]))
        || has(words, &["on", "update", "set"]);
    if (changes_rows && has(words, &["system", "versioning"])) || has(words, &["system_time", "limit"]) {
        return Some(
            "each member would keep another history; version it without cascades, and partition it by INTERVAL",
        );
    }
    if numbers_rows_from_old_counter(words) {
        return Some("each member would number the rows from its own counter; add AUTO_INCREMENT = 1");
    }
    clauses(words)
        .find_map(|clause| {
            let mut is_default = false;
            let is_added = clause.contains(&"add")
                && (0..clause.len()).any(|at| {
                    is_default = clause[at] == "default"
                        || (is_default && !["references", "check"].contains(&clause[at]));
                    is_default && starts_unrepeatable(&clause[at..])
                });
            is_added.then_some(
                "each member would fill the column otherwise; add it, UPDATE it, and then SET DEFAULT",
            )
        })
        .or_else(|| {
            let mut columns = words.split(|word| *word == ",");
            let is_by_id =
                columns.any(|column| column.contains(&"bigint") && has(column, &["as", "row", "start"]));
            is_by_id.then_some("transaction IDs differ between members; version the table by timestamps")
        })
}

/// Whether it adds an `AUTO_INCREMENT` column, and may take away the one that the table had.
fn numbers_rows_from_old_counter(words: &[&str]) -> bool {
    let adds = |clause: &[&str]| {
        clause.contains(&"add") && (clause.contains(&"auto_increment") || clause.contains(&"serial"))
    };
    let takes_away = |clause: &[&str]| {
        ["change", "drop", "modify"].iter().any(|it| clause.contains(it))
            && !has(clause, &["drop", "primary"])
    };
    clauses(words).any(adds) && clauses(words).any(takes_away) && !has(words, &["auto_increment", "="])
}

/// Whether `words` start with something that differs between members. A function's name may be quoted too.
fn starts_unrepeatable(words: &[&str]) -> bool {
    match words {
        [word, ..] if UNREPEATABLE_WORDS.contains(word) => true,
        [name, "(", ..] => UNREPEATABLE.split_whitespace().any(|it| it == name.trim_matches(['`', '"'])),
        ["next" | "previous", "value", "for", ..] => true,
        _ => false,
    }
}

/// Splits at the commas that are outside parentheses.
fn clauses<'a>(words: &'a [&'a str]) -> impl Iterator<Item = &'a [&'a str]> {
    let mut depth = 0;
    words.split(move |word| {
        depth += i32::from(*word == "(") - i32::from(*word == ")");
        depth == 0 && *word == ","
    })
}

fn has(words: &[&str], phrase: &[&str]) -> bool {
    words.windows(phrase.len()).any(|window| window == phrase)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_default_that_fills_no_rows_is_allowed() {
        for statement in [
            "create table t (id uuid default uuid() primary key)",
            "alter table t add u uuid, alter u set default uuid()",
            "alter table t add user int default 0 references user (id), add v text default 'rand()' after user",
            "alter table t add v int default (user + next)",
            "alter table t modify u uuid default uuid(), add at datetime(6) default now(6)",
        ] {
            let words: Vec<_> =
                tokens(statement.as_bytes()).map(|word| str::from_utf8(word).unwrap()).collect();
            assert_eq!(objection_to_table(&words), None, "{statement}");
        }
    }
}
