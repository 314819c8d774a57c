//! Tells by their text which statements need not wait for a majority before they start. Any other does.

use synod_mariadb_server::tokens;

use crate::reads::reads_no_rows;
use crate::rules::expressions::is_listed;

/// What is known of a session as its request arrives.
#[derive(Clone, Copy, Default)]
pub struct Circumstances {
    /// Its transaction has a snapshot that all its plain reads will use.
    pub has_snapshot: bool,
    /// It has asked for that with `WITH CONSISTENT SNAPSHOT`.
    pub is_at_chosen_moment: bool,
    pub has_temporary_tables: bool,
    pub is_on_primary: bool,
}

/// The first statement of a request that has no excuse.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Unexcused {
    /// How many statements come before it.
    pub after: usize,
    /// It asks for strong reads by `SET STATEMENT`, whatever its session wants.
    pub insists: bool,
}

pub fn first_unexcused(request: &[u8], mut circumstances: Circumstances) -> Option<Unexcused> {
    let mut all = tokens(request).peekable();
    let mut after = 0;
    while all.peek().is_some() {
        let words = Vec::from_iter(all.by_ref().take_while(|word| word != b";"));
        let (wish, words) = without_settings(&words);
        if wish != Some(false) && !is_excused(words, circumstances) {
            return Some(Unexcused { after, insists: wish.is_some() });
        }
        circumstances.has_snapshot &= is_query(words);
        circumstances.is_at_chosen_moment &= is_query(words);
        after += 1;
    }
    None
}

/// Takes a `SET STATEMENT ... FOR` off, and says whether that turns strong reads on or off.
fn without_settings<'a, 'b>(words: &'a [&'b [u8]]) -> (Option<bool>, &'a [&'b [u8]]) {
    let has_settings =
        matches!(words, [set, next, ..] if is_listed("set", set) && is_listed("statement", next));
    let Some(end) = words.iter().position(|it| is_listed("for", it)).filter(|_| has_settings) else {
        return (None, words);
    };
    let setting = words[..end].windows(3).find(|it| is_listed("wsrep_sync_wait", it[0]));
    (setting.map(|it| !matches!(it[2], [.., b'0' | b'2' | b'4' | b'6' | b'8'])), &words[end + 1..])
}

fn is_query(words: &[&[u8]]) -> bool {
    words.first().is_some_and(|verb| is_listed("( select with", verb))
}

fn is_excused(words: &[&[u8]], circumstances: Circumstances) -> bool {
    // These name no table and no routine, and some free a lock for which the log may be waiting.
    const CONTROLS: &str = "backup commit deallocate kill release rollback savepoint shutdown unlock xa";
    const SERVER_STATE: &str = "binlog count engine errors master processlist status variables warnings";
    // The primary runs these in the order of the log, and a replica refuses them.
    const CHANGES: &str = "alter create drop flush grant optimize rename repair revoke truncate";
    let [verb, rest @ ..] = words else { return true };
    let is = |verbs| is_listed(verbs, verb);
    let has = |wanted| rest.iter().any(|word| is_listed(wanted, word));
    if is("begin start") {
        rest.iter().all(|word| is_listed("work transaction read only write ,", word))
    } else if is("do select") && reads_no_rows(&joined(words)) {
        true
    } else if circumstances.is_at_chosen_moment && (is("show use") || is_query(words)) {
        is_plain_read(words)
    } else if is("show") {
        let subject = rest.iter().find(|word| !is_listed("full global local session", word));
        subject.is_some_and(|it| is_listed(SERVER_STATE, it)) && !may_call_routine(rest)
    } else if is("set") {
        // Drivers call built-in functions as they set system variables, and that must work without a majority.
        let sets_own_variable = matches!(rest, [b"@", name, ..] if name != b"@");
        !(has("select for role") || (sets_own_variable && has("(")) || may_call_routine(rest))
    } else if is(CHANGES) {
        // These look their names up first, and may end there.
        let may_miss_log = has("trigger view") || (is("optimize repair") && has("local no_write_to_binlog"));
        !(circumstances.has_temporary_tables
            || has("temporary")
            || (may_miss_log && circumstances.is_on_primary))
    } else if is("delete insert load replace update") {
        !(circumstances.has_temporary_tables || circumstances.is_on_primary)
    } else if is_query(words) && circumstances.has_snapshot {
        is_plain_read(words) && !has("information_schema `information_schema` \"information_schema\"")
    } else {
        is(CONTROLS)
    }
}

/// Neither a locking read nor a routine's body is inside a snapshot.
fn is_plain_read(words: &[&[u8]]) -> bool {
    let locks = |pair: &[&[u8]]| is_listed("for lock", pair[0]) && is_listed("update in", pair[1]);
    !(words.windows(2).any(locks) || may_call_routine(words))
}

/// The statement's text, without its comments.
fn joined(words: &[&[u8]]) -> Vec<u8> {
    let gap = |pair: &[&[u8]]| &b" "[..usize::from(pair[0].as_ptr_range().end != pair[1].as_ptr())];
    let rest = words.windows(2).flat_map(|pair| [gap(pair), pair[1]]);
    words[..1].iter().copied().chain(rest).flatten().copied().collect()
}

/// Whether a bracket follows anything but an operator, a reserved word, a common built-in function or one of Synod's.
fn may_call_routine(words: &[&[u8]]) -> bool {
    const BUILT_IN: &str = "cast coalesce concat concat_ws convert find_in_set greatest if ifnull in instr least locate \
        lower nullif replace trim upper = , ( + - * / < > % all and as avg between by count database distinct else exists \
        from group_concat having index join like max min not on or over partition schema select sum then union using when where";
    const FUNCTIONS: &str = "abs ascii ceil ceiling char char_length connection_id crc32 curdate current_date \
        current_time current_timestamp current_user curtime date date_add date_format date_sub datediff day dayofmonth dayofweek \
        dense_rank extract field first_value floor format from_unixtime hex hour isnull json_array json_arrayagg json_contains \
        json_extract json_length json_object json_objectagg json_unquote json_value lag last_day last_value lead left length lpad \
        ltrim md5 minute mod month now pow power quarter rand rank repeat reverse right round row_number rpad rtrim second sha1 \
        sha2 sign sqrt std stddev str_to_date substr substring substring_index time timediff timestamp timestampadd timestampdiff \
        truncate unhex unix_timestamp user utc_timestamp uuid variance version week year \
        synod_last_commit synod_position synod_role synod_snapshot synod_txn_id";
    (1..words.len()).filter(|&at| words[at] == b"(").any(|at| {
        // A stored function may have such a name, and is then called with its database, or with a blank before the bracket.
        let is_plain = !words[..at - 1].ends_with(&[b"."]);
        let touches = words[at - 1].as_ptr_range().end == words[at].as_ptr();
        !(is_plain
            && (is_listed(BUILT_IN, words[at - 1]) || (touches && is_listed(FUNCTIONS, words[at - 1]))))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_waits_before_its_first_statement_that_has_no_excuse() {
        for (request, without_snapshot, with_snapshot) in [
            ("SELECT @@session.tx_isolation, synod_role(); SHOW GLOBAL STATUS;", None, None),
            ("SET sql_mode = CONCAT(@@sql_mode, ';'); BEGIN; ROLLBACK", None, None),
            ("SET STATEMENT wsrep_sync_wait = 0 FOR CALL p()", None, None),
            ("SELECT * FROM t; SELECT f()", Some(0), Some(1)),
            ("SELECT ROUND(n), NOW(), synod_position() FROM t; SELECT d . round(1)", Some(0), Some(1)),
            ("SELECT now ()", Some(0), Some(0)),
            ("SELECT * FROM t; SELECT * FROM u", Some(0), None),
            ("COMMIT; SELECT * FROM t", Some(1), Some(1)),
            ("SELECT 1; SHOW WARNINGS; CALL p()", Some(2), Some(2)),
            ("SELECT * FROM information_schema.TABLES", Some(0), Some(0)),
            ("START TRANSACTION WITH CONSISTENT SNAPSHOT", Some(0), Some(0)),
            ("CREATE TEMPORARY TABLE own LIKE t", Some(0), Some(0)),
            ("BEGIN NOT ATOMIC DO 1; END", Some(0), Some(0)),
            ("SHOW TABLE STATUS", Some(0), Some(0)),
        ] {
            let found = [false, true].map(|has_snapshot| {
                first_unexcused(
                    request.as_bytes(),
                    Circumstances { has_snapshot, ..Circumstances::default() },
                )
                .map(|it| it.after)
            });
            assert_eq!(found, [without_snapshot, with_snapshot], "{request}");
        }
    }
}
