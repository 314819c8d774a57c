//! Which requests can tell a client that its transaction was aborted.
//!
//! On a stock server only a statement that uses rows can lose a transaction. So drivers hide the errors of pings,
//! preparations and their own queries, and would go on to commit the rest. And the server drops the request that finds the
//! abort, so what a driver has sent before or behind that one would go to another statement.

use std::collections::HashSet;

use synod_mariadb_server::tokens;

use crate::rules::expressions::is_listed;

const TEXT: u8 = 3;
pub const PING: u8 = 14;
/// The server notes the types of its values even if it drops it. It does not for a batch, whose retry leaves them out.
const EXECUTION: u8 = 23;

/// Whether an error in answer to this request reaches the program, and leaves nothing behind.
pub fn is_heard(command: u8, text: &[u8], database: &[u8], has_sent_values: bool) -> bool {
    const VERBS: &str = "begin call commit delete execute insert load replace savepoint start update";
    if command != TEXT {
        return command == EXECUTION && !has_sent_values;
    }
    let mut words = tokens(text).take_while(|word| word != b";");
    let verb = words.find(|word| word != b"(").unwrap_or_default();
    if is_listed("rollback", verb) {
        // On its way back to a savepoint a framework has another error to pass on, which the program may handle.
        return !words.any(|word| is_listed("to", word));
    }
    is_listed(VERBS, verb)
        || (is_listed("select with", verb)
            && is_programs_query(&Vec::from_iter(std::iter::once(verb).chain(words)), database))
}

/// Whether a query calls one of Synod's functions, or has a program's own table after a `FROM`. Any doubt counts as "no".
fn is_programs_query(words: &[&[u8]], database: &[u8]) -> bool {
    const DRIVERS_DATABASES: &str = "information_schema mysql performance_schema sys";
    const NO_TABLES: &str = "{ dual json_table select values with";
    // These include every name that a `WITH` defines.
    let has_with = words.windows(2).any(|it| is_listed("with", it[0]) && !is_listed("rollup ties", it[1]));
    let defined: HashSet<_> = (1..words.len())
        .filter(|&at| {
            is_listed("with recursive", words[at - 1]) || (has_with && words[..at].ends_with(&[b")", b","]))
        })
        .map(|at| unquoted(words[at]).to_ascii_lowercase())
        .collect();
    let is_own_table = |source: &[&[u8]]| {
        let mut source = source.iter().skip_while(|word| **word == b"(");
        let name = unquoted(source.next().copied().unwrap_or(b"dual"));
        if source.next().is_some_and(|word| word.starts_with(b".")) {
            return !is_listed(DRIVERS_DATABASES, name);
        }
        !(is_listed(DRIVERS_DATABASES, database)
            || is_listed(NO_TABLES, name)
            || defined.contains(&name.to_ascii_lowercase()))
    };
    // Whether each open parenthesis has a `SELECT`. Functions such as `EXTRACT` have a `FROM` too.
    let mut has_select = vec![false];
    words.iter().enumerate().any(|(place, &word)| {
        match word {
            b"(" => has_select.push(false),
            b")" => drop(has_select.pop()),
            _ if is_listed("select", word) => has_select.last_mut().into_iter().for_each(|it| *it = true),
            _ => {}
        }
        word.to_ascii_lowercase().starts_with(b"synod_")
            || (is_listed("from", word)
                && has_select.last() == Some(&true)
                && is_own_table(&words[place + 1..]))
    })
}

fn unquoted(name: &[u8]) -> &[u8] {
    match name {
        [b'`' | b'"', inside @ .., _] => inside,
        _ => name,
    }
}
